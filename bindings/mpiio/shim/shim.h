// What the files of the shim share.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <pthread.h>
#include <stdlib.h>

#include "core.h"

// Starts the definition of MPI_File_NAME. It also replaces PMPI_File_NAME, which the Fortran
// bindings of Open MPI call, and through which a profiler reaches the layer.
#define INTERCEPT(name, ...)                                                                      \
    __attribute__((weak, alias("PMPI_File_" #name), visibility("default"))) int MPI_File_##name(__VA_ARGS__); \
    __attribute__((visibility("default"))) int PMPI_File_##name(__VA_ARGS__)

// Calls the function of the MPI library that INTERCEPT has replaced.
#define FORWARD(name, ...)                                                                        \
    ({                                                                                            \
        static __typeof__(PMPI_File_##name) *_Atomic original;                                    \
        if (!original) original = dlsym(RTLD_NEXT, "PMPI_File_" #name);                           \
        (*original)(__VA_ARGS__);                                                                 \
    })

// Where the results of the libraries differ, the layer gives those of the one that it is built for.
#ifdef OPEN_MPI
enum { IS_ROMIO = false };
#else
enum { IS_ROMIO = true };
#endif

// A file of a mount. The MPI library has it open too, and keeps its shared file pointer.
typedef struct OpenFile {
    struct OpenFile *next;
    MPI_File handle;
    bool is_read_only;
    // What a read-only open has opened besides `handle`, or -1 and MPI_FILE_NULL. They stay open,
    // because a close releases the fcntl locks of the process.
    int pin_descriptors[2];
    MPI_File unused_handle;
    // NULL if the MPI library does all transfers. The following fields are then unused.
    NativeFile *native;
    MPI_Comm communicator;
    bool is_readable;
    // NULL while the data representation is not "native". The MPI library then does all transfers.
    Layout *view;
    MPI_Offset displacement;
    MPI_Count element_bytes;
    // The individual file pointer, in bytes of the view. ROMIO miscalculates its own in some views.
    MPI_Offset position;
    // Held during each use of `position`, including the transfer.
    pthread_mutex_t position_mutex;
    // The error of the last failed write, for the close. A sync reports it once.
    _Atomic int write_error, unsynced_error;
    // The result of the split collective call that has begun, if any.
    bool has_split_call;
    int split_error;
    MPI_Count split_byte_count;
} OpenFile;

// Returns NULL if the MPI library must do the transfers of `handle`.
OpenFile *find_native_file(MPI_File handle);
Layout *decode_datatype(MPI_Datatype datatype);
int convert_status(Status status);
// Calls the error handler of `handle` unless `error` is MPI_SUCCESS, and returns `error`.
int raise_error(MPI_File handle, int error);
// Like calloc, but ends the process instead of returning NULL.
void *allocate_array(size_t count, size_t element_bytes);
