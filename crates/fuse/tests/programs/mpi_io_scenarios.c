// Runs the scenario NAME on the file PATH. The arguments are NAME and PATH.

#include <arpa/inet.h>
#include <assert.h>
#include <fcntl.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { THREAD_COUNT = 4, RECORD_COUNT = 20, OPEN_COUNT = 30 };

static const char *path;
static int rank;
static MPI_File file;

static void open_file(int mode) { assert(MPI_File_open(MPI_COMM_WORLD, path, mode, MPI_INFO_NULL, &file) == MPI_SUCCESS); }

static void close_file(void) { assert(MPI_File_close(&file) == MPI_SUCCESS); }

static MPI_Datatype resize_type(MPI_Datatype type, int integer_count) {
    MPI_Type_create_resized(type, 0, integer_count * sizeof(int), &type);
    MPI_Type_commit(&type);
    return type;
}

static void preallocate_after_write(void) {
    open_file(MPI_MODE_RDWR);
    MPI_File_write(file, (int[]){1, 2, 3}, 3, MPI_INT, MPI_STATUS_IGNORE);
    assert(MPI_File_preallocate(file, 8 * sizeof(int)) == MPI_SUCCESS);
    assert(MPI_File_preallocate(file, 1) == MPI_SUCCESS);
    MPI_File_write(file, (int[]){4}, 1, MPI_INT, MPI_STATUS_IGNORE);
    close_file();
}

static void *write_records(void *first_value) {
    for (int index = 0; index < RECORD_COUNT; index++) {
        MPI_File_write(file, &(int){(long)first_value + index}, 1, MPI_INT, MPI_STATUS_IGNORE);
    }
    return NULL;
}

static void write_from_threads(void) {
    pthread_t threads[THREAD_COUNT];
    open_file(MPI_MODE_WRONLY);
    for (long index = 0; index < THREAD_COUNT; index++) pthread_create(&threads[index], NULL, write_records, (void *)(1 + index * RECORD_COUNT));
    for (int index = 0; index < THREAD_COUNT; index++) pthread_join(threads[index], NULL);
    close_file();
}

// Writes the integers 0, 2 and 4 of the file through the library.
static void write_strided_at_shared_pointer(int mode, int requests_sieving) {
    MPI_Info info = MPI_INFO_NULL;
    open_file(mode);
    if (requests_sieving) {
        MPI_Info_create(&info);
        MPI_Info_set(info, "romio_ds_write", "enable");
        MPI_File_set_info(file, info);
    }
    MPI_Offset displacement = mode & MPI_MODE_SEQUENTIAL ? MPI_DISPLACEMENT_CURRENT : 0;
    assert(MPI_File_set_view(file, displacement, MPI_INT, resize_type(MPI_INT, 2), "native", info) == MPI_SUCCESS);
    assert(MPI_File_write_shared(file, (int[]){1, 2, 3}, 3, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    close_file();
}

// Open MPI uses data sieving only in a collective call. The conversion reverses the bytes.
static void write_strided_external32(void) {
    open_file(MPI_MODE_RDWR);
    MPI_File_set_view(file, 0, MPI_INT, resize_type(MPI_INT, 2), "external32", MPI_INFO_NULL);
    assert(MPI_File_write_all(file, (int[]){htonl(1), htonl(2), htonl(3)}, 3, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    close_file();
}

// Stores the values 1 to 6 as a transposed 2 x 3 matrix. Each write spans two columns.
static void transpose_matrix(void) {
    MPI_Datatype column;
    int values[4] = {0};
    MPI_Type_vector(2, 1, 3, MPI_INT, &column);
    open_file(MPI_MODE_RDWR);
    assert(MPI_File_set_view(file, 0, MPI_INT, resize_type(column, 1), "native", MPI_INFO_NULL) == MPI_SUCCESS);
    assert(MPI_File_write(file, (int[]){1}, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    assert(MPI_File_write(file, (int[]){2, 3}, 2, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    // The first value lies after the end of the file, and the second before it.
    MPI_File_write_at(file, 4, (int[]){5}, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_read_at(file, 3, values, 2, MPI_INT, MPI_STATUS_IGNORE);
    assert(values[1] == 5);
    assert(MPI_File_write(file, (int[]){4, 5, 6}, 3, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    close_file();
}

static void write_partial_element(void) {
    open_file(MPI_MODE_WRONLY);
    MPI_File_set_view(file, 0, MPI_DOUBLE, MPI_DOUBLE, "native", MPI_INFO_NULL);
    assert(MPI_File_write(file, (int[]){1, 2, 3}, 3, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    assert(MPI_File_write(file, (int[]){4}, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    close_file();
}

// Reads across the end of the file like HDF5, which then clears what the count omits.
static void read_into_spaced_buffer(void) {
    int values[6] = {-1, -1, -1, -1, -1, -1}, byte_count;
    MPI_Status status;
    open_file(MPI_MODE_RDWR);
    MPI_File_write_at(file, 0, (int[]){1, 2}, 2, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_read_at_all(file, 0, values, 3, resize_type(MPI_INT, 2), &status);
    MPI_Get_count(&status, MPI_BYTE, &byte_count);
    memset((char *)values + byte_count, 0, 3 * sizeof(int) - byte_count);
    assert(memcmp(values, (int[]){1, -1, 2, -1, 0, -1}, sizeof values) == 0);
    close_file();
}

// The file has a quota of less than 1 MiB. Rank 0 exceeds it.
static void exceed_quota(void) {
    static char data[1 << 20];
    open_file(MPI_MODE_WRONLY);
    if (rank == 0) assert(MPI_File_write(file, data, sizeof data, MPI_BYTE, MPI_STATUS_IGNORE) == MPI_ERR_NO_SPACE);
    MPI_Offset position;
    MPI_File_get_position(file, &position);
    assert(position == (rank == 0 ? sizeof data : 0));
    assert(MPI_File_sync(file) == (rank == 0 ? MPI_ERR_NO_SPACE : MPI_SUCCESS));
    assert(MPI_File_sync(file) == MPI_SUCCESS);
    MPI_File_write_all_begin(file, data, rank == 0 ? sizeof data : 0, MPI_BYTE);
    assert(MPI_File_write_all_end(file, data, MPI_STATUS_IGNORE) == MPI_ERR_NO_SPACE);
    assert(MPI_File_close(&file) == MPI_ERR_NO_SPACE && file == MPI_FILE_NULL);
}

static void expect_refused_open(void) {
    assert(MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_RDWR, MPI_INFO_NULL, &file) == MPI_ERR_IO);
    assert(file == MPI_FILE_NULL);
}

// Each version of the file begins with another integer.
static void compare_read_only_versions(void) {
    for (int index = 0; index < OPEN_COUNT; index++) {
        int value = 0, first_value;
        open_file(MPI_MODE_RDONLY);
        assert(MPI_File_read_at(file, 0, &value, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
        close_file();
        first_value = value;
        MPI_Bcast(&first_value, 1, MPI_INT, 0, MPI_COMM_WORLD);
        assert(value > 0 && value == first_value);
    }
}

static void write_large_range_atomically(void) {
    static char data[2 << 20];
    open_file(MPI_MODE_RDWR);
    MPI_File_set_atomicity(file, 1);
    assert(MPI_File_write_at(file, 0, data, sizeof data, MPI_BYTE, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    close_file();
}

static void reopen_file(void) {
    for (int index = 0; index < OPEN_COUNT; index++) {
        open_file(MPI_MODE_WRONLY);
        MPI_File_write(file, &index, 1, MPI_INT, MPI_STATUS_IGNORE);
        close_file();
    }
}

// Prints the process ID, and then one line for each command of the input. The view selects every second byte.
static void run_commands(void) {
    char command[16], argument[4096];
    MPI_Datatype file_type;
    MPI_Type_create_resized(MPI_BYTE, 0, 2, &file_type);
    MPI_Type_commit(&file_type);
    open_file(MPI_MODE_RDWR);
    MPI_File_set_view(file, 0, MPI_BYTE, file_type, "native", MPI_INFO_NULL);
    setlinebuf(stdout);
    printf("%d\n", getpid());
    while (scanf("%15s %4095s", command, argument) == 2) {
        int error = 0, length = strlen(argument);
        if (!strcmp(command, "write")) error = MPI_File_write_at(file, 0, argument, length, MPI_BYTE, MPI_STATUS_IGNORE);
        if (!strcmp(command, "read")) error = MPI_File_read_at(file, 0, argument, length, MPI_BYTE, MPI_STATUS_IGNORE);
        if (!strcmp(command, "atomic")) error = MPI_File_set_atomicity(file, 1);
        if (!strcmp(command, "lock")) error = lockf(open(argument, O_RDWR | O_CREAT, 0644), F_LOCK, 0);
        printf("%s\n", error ? "failed" : strcmp(command, "read") ? "done" : argument);
    }
    MPI_File_close(&file);
}

int main(int argument_count, char **arguments) {
    int level;
    const char *name = arguments[1];
    MPI_Init_thread(NULL, NULL, strcmp(name, "threads") ? MPI_THREAD_SINGLE : MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    path = arguments[2];
    if (!strcmp(name, "preallocate")) preallocate_after_write();
    else if (!strcmp(name, "threads")) write_from_threads();
    else if (!strcmp(name, "shared")) write_strided_at_shared_pointer(MPI_MODE_RDWR, 0);
    else if (!strcmp(name, "sieving-hint")) write_strided_at_shared_pointer(MPI_MODE_RDWR, 1);
    else if (!strcmp(name, "sequential")) write_strided_at_shared_pointer(MPI_MODE_WRONLY | MPI_MODE_SEQUENTIAL, 0);
    else if (!strcmp(name, "external32")) write_strided_external32();
    else if (!strcmp(name, "transpose")) transpose_matrix();
    else if (!strcmp(name, "partial-element")) write_partial_element();
    else if (!strcmp(name, "spaced-buffer")) read_into_spaced_buffer();
    else if (!strcmp(name, "quota")) exceed_quota();
    else if (!strcmp(name, "refused-open")) expect_refused_open();
    else if (!strcmp(name, "read-only")) compare_read_only_versions();
    else if (!strcmp(name, "large-atomic-write")) write_large_range_atomically();
    else if (!strcmp(name, "reopen")) reopen_file();
    else if (!strcmp(name, "commands")) run_commands();
    else return 2;
    return MPI_Finalize();
}
