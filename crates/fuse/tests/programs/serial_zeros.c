// Writes data, zeros and data to the path in its argument. It links MPI, but never initializes it.

#include <assert.h>
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
    char zeros[64] = {0};
    int is_initialized, descriptor = open(arguments[1], O_WRONLY);
    MPI_Initialized(&is_initialized);
    assert(argument_count == 2 && !is_initialized);
    assert(pwrite(descriptor, "head", 4, 0) == 4);
    assert(pwrite(descriptor, zeros, 64, 4) == 64);
    assert(pwrite(descriptor, "tail", 4, 68) == 4);
    return close(descriptor);
}
