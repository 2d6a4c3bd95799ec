// Opens the file argv[1], and after a line of input writes 64 KiB of 'w' to it with MPI-IO.
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    static char buffer[65536];
    MPI_File file;
    MPI_Init(&argc, &argv);
    MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    memset(buffer, 'w', sizeof buffer);
    printf("%d\n", getpid());
    fflush(stdout);
    getchar();
    int result = MPI_File_write_at(file, 0, buffer, sizeof buffer, MPI_BYTE, MPI_STATUS_IGNORE);
    result |= MPI_File_close(&file);
    return result | MPI_Finalize();
}
