// Rank 0 fills a dataset, which rank 1 then writes and commits before rank 0 closes it.
// The arguments are the number of integers in one element, at most 3, and the two paths.

#include <assert.h>
#include <hdf5.h>
#include <stdlib.h>

#define CHECK(call) assert((call) >= 0)

int main(int argument_count, char **arguments) {
    int rank, fill_value[] = {-1, -2, -3}, values[3000];
    hsize_t element_count = 1000, member_count = atoi(arguments[1]);
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int index = 0; index < 3000; index++) {
        values[index] = index;
    }
    hid_t type = H5Tarray_create2(H5T_NATIVE_INT, 1, &member_count);
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_DATASET_CREATE);
    CHECK(H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL));
    CHECK(H5Pset_fill_value(creation, type, fill_value));

    hid_t file = H5Fcreate(arguments[2 + rank], H5F_ACC_TRUNC, H5P_DEFAULT, access);
    hid_t space = H5Screate_simple(1, &element_count, NULL);
    hid_t dataset = H5Dcreate2(file, "values", type, space, H5P_DEFAULT, creation, H5P_DEFAULT);
    if (rank == 1) {
        CHECK(H5Dwrite(dataset, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, values));
        // The read commits the batch of this rank.
        CHECK(H5Dread(dataset, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, values));
    }
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(H5Dclose(dataset));
    CHECK(H5Fclose(file));
    MPI_Finalize();
}
