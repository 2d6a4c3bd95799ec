// Changes a file during its read-only open, and prints the first byte that each rank reads.
// The arguments are a working directory and the name to open there, which must lead to TARGET.
//
// Rank 1 writes "b" to TARGET before the library opens the name. If RENAMING_RANK is set, that
// rank renames "new" to TARGET before the library opens "grid@2".

#undef _FORTIFY_SOURCE
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static const char *name;
static int rank;

// Replaces the function of the C library, which the MPI library calls.
int open(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = flags & O_CREAT ? va_arg(arguments, int) : 0;
    va_end(arguments);
    if (name && rank == 1 && !strcmp(path, name)) {
        int descriptor = openat(AT_FDCWD, getenv("TARGET"), O_WRONLY);
        assert(write(descriptor, "b", 1) == 1 && close(descriptor) == 0);
    }
    const char *renaming_rank = getenv("RENAMING_RANK");
    if (renaming_rank && rank == atoi(renaming_rank) && !strcmp(basename(path), "grid@2")) rename("new", getenv("TARGET"));
    return openat(AT_FDCWD, path, flags, mode);
}

int main(int argument_count, char **arguments) {
    MPI_File file;
    MPI_Errhandler handler;
    char value = '?', values[2];
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    assert(chdir(arguments[1]) == 0);
    name = arguments[2];
    MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
    MPI_File_get_errhandler(file, &handler);
    assert(handler == MPI_ERRORS_ARE_FATAL);
    MPI_File_read_at(file, 0, &value, 1, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    MPI_Gather(&value, 1, MPI_CHAR, values, 1, MPI_CHAR, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("%.2s", values);
    return MPI_Finalize();
}
