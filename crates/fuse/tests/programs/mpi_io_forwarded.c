// Mixes the calls of the MPI-IO layer with those that it leaves to the MPI library. Four ranks write
// the integers 0 to 15 to PATH, of which the last four are big-endian.

#include <assert.h>
#include <mpi.h>
#include <stddef.h>

int main(int argument_count, char **arguments) {
    int rank;
    MPI_File file;
    MPI_Offset size;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, arguments[1], MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_write_ordered(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_write_at_all(file, 4 * (4 + rank), &(int){4 + rank}, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_get_size(file, &size);
    assert(size == 32);
    MPI_File_set_view(file, 48, MPI_INT, MPI_INT, "external32", MPI_INFO_NULL);
    MPI_File_write_at(file, rank, &(int){12 + rank}, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_set_view(file, 32, MPI_INT, MPI_INT, "native", MPI_INFO_NULL);
    MPI_File_write_at(file, rank, &(int){8 + rank}, 1, MPI_INT, MPI_STATUS_IGNORE);

    MPI_File_set_errhandler(file, MPI_ERRORS_RETURN);
    assert(MPI_File_read_at(file, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_ERR_ACCESS);
    assert(MPI_File_write_at(file, -1, &rank, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_ERR_ARG);
    assert(MPI_File_write_at_all(file, 0, &rank, -rank, MPI_INT, MPI_STATUS_IGNORE) == MPI_ERR_COUNT);
    assert(MPI_File_write_at(file, 1LL << 55, &rank, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_ERR_IO);
    MPI_File_close(&file);
    MPI_Finalize();
}
