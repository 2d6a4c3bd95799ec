// Writes the grid as a chunked dataset with parallel HDF5. MODE is independent or collective.

#include <hdf5.h>

#include "grid.h"

#define CHECK(call) assert((call) >= 0)

int main(int argument_count, char **arguments) {
    Block block = create_block(argument_count, arguments);
    hsize_t shape[4], start[4], count[4], chunk_shape[4] = {1, 1, 32, 64};
    for (int axis = 0; axis < 4; axis++) {
        shape[axis] = block.shape[axis];
        start[axis] = block.start[axis];
        count[axis] = block.count[axis];
    }
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_DATASET_CREATE);
    hid_t transfer = H5Pcreate(H5P_DATASET_XFER);
    int is_collective = strcmp(block.mode, "collective") == 0;
    CHECK(H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL));
    CHECK(H5Pset_chunk(creation, 4, chunk_shape));
    CHECK(H5Pset_dxpl_mpio(transfer, is_collective ? H5FD_MPIO_COLLECTIVE : H5FD_MPIO_INDEPENDENT));

    hid_t file = H5Fcreate(block.path, H5F_ACC_TRUNC, H5P_DEFAULT, access);
    hid_t file_space = H5Screate_simple(4, shape, NULL);
    hid_t memory_space = H5Screate_simple(4, count, NULL);
    hid_t dataset =
        H5Dcreate2(file, "grid", H5T_NATIVE_FLOAT, file_space, H5P_DEFAULT, creation, H5P_DEFAULT);
    CHECK(H5Sselect_hyperslab(file_space, H5S_SELECT_SET, start, NULL, count, NULL));
    CHECK(H5Dwrite(dataset, H5T_NATIVE_FLOAT, memory_space, file_space, transfer, block.cells));
    CHECK(H5Dclose(dataset));
    CHECK(H5Fclose(file));
    MPI_Finalize();
}
