// Writes the grid as a record variable with PnetCDF. MODE is independent or collective.

#include <pnetcdf.h>

#include "grid.h"

#define CHECK(call) assert((call) == NC_NOERR)

int main(int argument_count, char **arguments) {
    Block block = create_block(argument_count, arguments);
    const char *names[4] = {"time", "level", "y", "x"};
    int file, variable, dimensions[4];
    MPI_Offset start[4], count[4];
    CHECK(ncmpi_create(MPI_COMM_WORLD, block.path, NC_64BIT_OFFSET, MPI_INFO_NULL, &file));
    for (int axis = 0; axis < 4; axis++) {
        MPI_Offset size = axis == 0 ? NC_UNLIMITED : block.shape[axis];
        CHECK(ncmpi_def_dim(file, names[axis], size, &dimensions[axis]));
        start[axis] = block.start[axis];
        count[axis] = block.count[axis];
    }
    CHECK(ncmpi_def_var(file, "grid", NC_FLOAT, 4, dimensions, &variable));
    CHECK(ncmpi_enddef(file));
    if (strcmp(block.mode, "collective") == 0) {
        CHECK(ncmpi_put_vara_float_all(file, variable, start, count, block.cells));
    } else {
        CHECK(ncmpi_begin_indep_data(file));
        CHECK(ncmpi_put_vara_float(file, variable, start, count, block.cells));
    }
    CHECK(ncmpi_close(file));
    MPI_Finalize();
}
