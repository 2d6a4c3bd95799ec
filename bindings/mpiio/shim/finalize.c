// Intercepts MPI_Finalize, which ends the leases of the process.
//
// These definitions also keep a linker with --as-needed from dropping the layer: a Fortran or HDF5
// program refers to no MPI_File function of C. Each one calls the next, which may be a profiler's.

#include "shim.h"

__attribute__((visibility("default"))) int MPI_Finalize(void) {
    int (*next)(void) = dlsym(RTLD_NEXT, "MPI_Finalize");
    int error = next ? next() : PMPI_Finalize();
    // HDF5 closes its remaining files during that call.
    piecelog_mpiio_disconnect();
    return error;
}

// The search misses a Fortran library that the program has loaded with RTLD_LOCAL. `error` is optional.
#define DEFINE_FORTRAN_FINALIZE(name)                                  \
    __attribute__((visibility("default"))) void name(MPI_Fint *error) { \
        void (*next)(MPI_Fint *) = dlsym(RTLD_NEXT, #name);            \
        MPI_Fint result = MPI_SUCCESS;                                 \
        if (next) next(&result);                                       \
        else result = PMPI_Finalize();                                 \
        piecelog_mpiio_disconnect();                                   \
        if (error) *error = result;                                    \
    }

DEFINE_FORTRAN_FINALIZE(mpi_finalize_)
DEFINE_FORTRAN_FINALIZE(mpi_finalize_f08_)
