// Writes the grid with MPI-IO and default hints. MODE is independent, collective or atomic.

#include "grid.h"

int main(int argument_count, char **arguments) {
    Block block = create_block(argument_count, arguments);
    MPI_Datatype view;
    MPI_Type_create_subarray(4, block.shape, block.count, block.start, MPI_ORDER_C, MPI_FLOAT, &view);
    MPI_Type_commit(&view);

    MPI_File file;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, block.path, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, 0, MPI_FLOAT, view, "native", MPI_INFO_NULL);
    MPI_File_set_atomicity(file, strcmp(block.mode, "atomic") == 0);
    if (strcmp(block.mode, "collective") == 0) {
        MPI_File_write_all(file, block.cells, block.cell_count, MPI_FLOAT, MPI_STATUS_IGNORE);
    } else {
        MPI_File_write(file, block.cells, block.cell_count, MPI_FLOAT, MPI_STATUS_IGNORE);
    }
    MPI_File_close(&file);
    MPI_Finalize();
}
