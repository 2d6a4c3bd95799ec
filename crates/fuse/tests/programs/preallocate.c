// Rank 0 preallocates SIZE bytes, and stays idle until rank 1 has filled them through its own PATH.
// The arguments are SIZE and the two paths.

#include <mpi.h>
#include <stdlib.h>
#include <string.h>

int main(int argument_count, char **arguments) {
    int rank, size = atoi(arguments[1]);
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);

    MPI_File file;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_SELF, arguments[2 + rank], MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    if (rank == 0) {
        MPI_File_preallocate(file, size);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
        MPI_File_write_at(file, 0, memset(malloc(size), 'n', size), size, MPI_BYTE, MPI_STATUS_IGNORE);
        MPI_File_sync(file);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_File_close(&file);
    MPI_Finalize();
}
