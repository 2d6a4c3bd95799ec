// The decomposition of a float grid [step][level][y][x], in which each cell holds its own index.

#include <assert.h>
#include <mpi.h>
#include <stdlib.h>
#include <string.h>

enum { STEP_COUNT = 2, LEVEL_COUNT = 3, Y_COUNT = 91, X_COUNT = 180 };

typedef struct {
    int shape[4], start[4], count[4];
    int cell_count;
    float *cells;
    const char *mode, *path;
} Block;

// The arguments are MODE and the paths of one file in several mounts, over which the ranks spread.
static Block create_block(int argument_count, char **arguments) {
    int rank, rank_count, block_counts[2] = {0, 0};
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    MPI_Dims_create(rank_count, 2, block_counts);

    Block block = {.shape = {STEP_COUNT, LEVEL_COUNT, Y_COUNT, X_COUNT},
                   .count = {STEP_COUNT, LEVEL_COUNT},
                   .mode = arguments[1],
                   .path = arguments[2 + rank % (argument_count - 2)]};
    int position[2] = {rank / block_counts[1], rank % block_counts[1]};
    for (int axis = 0; axis < 2; axis++) {
        int size = block.shape[2 + axis], start = position[axis] * size / block_counts[axis];
        block.start[2 + axis] = start;
        block.count[2 + axis] = (position[axis] + 1) * size / block_counts[axis] - start;
    }

    block.cells = malloc(sizeof(float) * STEP_COUNT * LEVEL_COUNT * block.count[2] * block.count[3]);
    for (int plane = 0; plane < STEP_COUNT * LEVEL_COUNT; plane++) {
        for (int y = block.start[2]; y < block.start[2] + block.count[2]; y++) {
            for (int x = block.start[3]; x < block.start[3] + block.count[3]; x++) {
                block.cells[block.cell_count++] = (plane * Y_COUNT + y) * X_COUNT + x;
            }
        }
    }
    return block;
}
