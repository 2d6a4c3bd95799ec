// Writes STEP_COUNT steps of a decomposed 720 x 361 x 20 float grid with MPI-IO, verifies them, and
// prints the write rate in MB/s. The ranks spread over the paths, which name one file in several mounts.
//
// Usage: mpiexec -n 16 ./a.out independent|collective STEP_COUNT PATH...

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argument_count, char **arguments) {
    int rank, rank_count, block_counts[2] = {0, 0}, step_count = atoi(arguments[2]);
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    MPI_Dims_create(rank_count, 2, block_counts);
    int shape[3] = {20, 361, 720}, start[3] = {0}, count[3] = {20};
    int position[2] = {rank / block_counts[1], rank % block_counts[1]};
    for (int axis = 0; axis < 2; axis++) {
        start[1 + axis] = position[axis] * shape[1 + axis] / block_counts[axis];
        count[1 + axis] = (position[axis] + 1) * shape[1 + axis] / block_counts[axis] - start[1 + axis];
    }
    MPI_Datatype view;
    MPI_Type_create_subarray(3, shape, count, start, MPI_ORDER_C, MPI_FLOAT, &view);
    MPI_Type_commit(&view);
    size_t cell_count = count[0] * count[1] * count[2], byte_count = step_count * cell_count * sizeof(float);
    float *cells = malloc(byte_count), *stored_cells = calloc(1, byte_count);
    srand(rank + 1);
    for (size_t index = 0; index < step_count * cell_count; index++) cells[index] = rand();

    MPI_File file;
    const char *path = arguments[3 + rank % (argument_count - 3)];
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_Barrier(MPI_COMM_WORLD);
    double start_time = MPI_Wtime();
    MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, 0, MPI_FLOAT, view, "native", MPI_INFO_NULL);
    for (int step = 0; step < step_count; step++) {
        (strcmp(arguments[1], "collective") == 0 ? MPI_File_write_all : MPI_File_write)(
            file, cells + step * cell_count, cell_count, MPI_FLOAT, MPI_STATUS_IGNORE);
    }
    MPI_File_sync(file);
    MPI_Barrier(MPI_COMM_WORLD);
    double seconds = MPI_Wtime() - start_time;

    MPI_File_read_at_all(file, 0, stored_cells, step_count * cell_count, MPI_FLOAT, MPI_STATUS_IGNORE);
    if (memcmp(cells, stored_cells, byte_count) != 0) MPI_Abort(MPI_COMM_WORLD, 1);
    MPI_File_close(&file);
    if (rank == 0) printf("%.1f\n", step_count * 4e-6 * shape[0] * shape[1] * shape[2] / seconds);
    MPI_Finalize();
}
