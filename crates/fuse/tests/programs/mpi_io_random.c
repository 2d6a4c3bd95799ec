// Runs a random legal sequence of MPI-IO calls on the file PATH, and prints each result that the MPI
// library defines. The arguments are PATH, SEED and the number of steps. All ranks draw the same numbers.

#include <mpi.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>

enum { MAX_COUNT = 12, MAX_OFFSET = 40, UNCHANGED = -1, MAX_LINE_BYTES = 1024 };
typedef enum { BLOCKING, NONBLOCKING, COLLECTIVE, SPLIT, SHARED, ORDERED, KIND_COUNT } Kind;

#ifdef OPEN_MPI
enum { IS_ROMIO = false };
#else
enum { IS_ROMIO = true };
#endif

static const char *path;
static int rank, rank_count, next_value = 1;
static unsigned seed;
static MPI_File file;
// With a common view, the ranks take turns. Otherwise, their views are disjoint.
static bool is_writable, has_common_view, is_atomic;
static int block_length, block_stride, displacement;
static char line[MAX_LINE_BYTES];
static int line_length;

static int choose(int minimum, int maximum) { return minimum + rand_r(&seed) % (maximum - minimum + 1); }

static int choose_for_rank(int minimum, int maximum) {
    int result = 0;
    for (int index = 0; index < rank_count; index++) {
        int value = choose(minimum, maximum);
        if (index == rank) result = value;
    }
    return result;
}

static void record(const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    line_length += vsnprintf(line + line_length, sizeof line - line_length, format, arguments);
    va_end(arguments);
}

static void set_view(void) {
    has_common_view = choose(0, 1);
    block_length = choose(1, 3), displacement = choose(0, 5);
    block_stride = has_common_view ? block_length + choose(0, 1) * choose(1, 3) : rank_count * block_length + choose(0, 2);
    if (!has_common_view) displacement += rank * block_length;
    MPI_Datatype block, file_type;
    MPI_Type_contiguous(block_length, MPI_INT, &block);
    MPI_Type_create_resized(block, 0, block_stride * sizeof(int), &file_type);
    MPI_Type_commit(&file_type);
    MPI_File_set_view(file, displacement * sizeof(int), MPI_INT, file_type, "native", MPI_INFO_NULL);
    MPI_File_seek_shared(file, 0, MPI_SEEK_SET);
    MPI_Type_free(&block), MPI_Type_free(&file_type);
    record("view of %d in %d from %d", block_length, block_stride, displacement);
}

static void open_file(int mode) {
    MPI_Offset position;
    is_writable = mode & MPI_MODE_RDWR, is_atomic = false;
    // These methods of ROMIO fill holes after the end of the file with arbitrary bytes.
    MPI_Info info;
    MPI_Info_create(&info);
    MPI_Info_set(info, "romio_ds_write", "disable");
    MPI_Info_set(info, "romio_cb_write", "disable");
    MPI_File_open(MPI_COMM_WORLD, path, mode, info, &file);
    MPI_Info_free(&info);
    MPI_File_get_position(file, &position);
    record("open with mode %d at %lld, ", mode, position);
    set_view();
}

static bool is_before_end(MPI_Offset offset, MPI_Offset size) {
    return (displacement + offset / block_length * block_stride + offset % block_length) * sizeof(int) < size;
}

#define DEFINE_CALL(verb)                                                                                       \
    static void verb##_data(Kind kind, const MPI_Offset *offset, int *data, int count, MPI_Datatype type,       \
                            MPI_Status *status) {                                                               \
        MPI_Request request;                                                                                    \
        if (kind == BLOCKING && offset) MPI_File_##verb##_at(file, *offset, data, count, type, status);         \
        if (kind == BLOCKING && !offset) MPI_File_##verb(file, data, count, type, status);                      \
        if (kind == NONBLOCKING && offset) MPI_File_i##verb##_at(file, *offset, data, count, type, &request);   \
        if (kind == NONBLOCKING && !offset) MPI_File_i##verb(file, data, count, type, &request);                \
        if (kind == NONBLOCKING) MPI_Wait(&request, status);                                                    \
        if (kind == COLLECTIVE && offset) MPI_File_##verb##_at_all(file, *offset, data, count, type, status);   \
        if (kind == COLLECTIVE && !offset) MPI_File_##verb##_all(file, data, count, type, status);              \
        if (kind == SPLIT && offset) MPI_File_##verb##_at_all_begin(file, *offset, data, count, type);          \
        if (kind == SPLIT && offset) MPI_File_##verb##_at_all_end(file, data, status);                          \
        if (kind == SPLIT && !offset) MPI_File_##verb##_all_begin(file, data, count, type);                     \
        if (kind == SPLIT && !offset) MPI_File_##verb##_all_end(file, data, status);                            \
        if (kind == SHARED) MPI_File_##verb##_shared(file, data, count, type, status);                          \
        if (kind == ORDERED) MPI_File_##verb##_ordered(file, data, count, type, status);                        \
    }
DEFINE_CALL(read)
DEFINE_CALL(write)

static void transfer_data(bool is_write) {
    Kind kind = choose(0, has_common_view ? KIND_COUNT - 1 : SPLIT);
    bool is_shared = kind >= SHARED, is_collective = kind == COLLECTIVE || kind == SPLIT || kind == ORDERED;
    bool has_offset = choose(0, 2) == 0 && !is_shared, has_turn = choose(0, rank_count - 1) == rank;
    int count = choose_for_rank(1, MAX_COUNT), spacing = choose(1, 2), data[2 * MAX_COUNT];
    MPI_Offset offset = choose_for_rank(0, MAX_OFFSET), size;
    if (has_common_view && kind != ORDERED && !has_turn && (is_write || is_shared)) count = 0;
    if (!has_offset) (is_shared ? MPI_File_get_position_shared : MPI_File_get_position)(file, &offset);
    if (kind == ORDERED) {
        int preceding_count = 0;
        MPI_Exscan(&count, &preceding_count, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        offset += rank > 0 ? preceding_count : 0;
    }
    MPI_File_get_size(file, &size);
    int available_count = 0;
    while (available_count < count && is_before_end(offset + available_count, size)) available_count++;
    // What a collective read reports at the end of the file depends on the library's algorithm.
    if (is_collective && !is_write && kind != ORDERED) count = available_count;
    // There, a nonblocking read of Open MPI 4.1 never completes.
    if (kind == NONBLOCKING && !is_write && !IS_ROMIO) count = available_count;
    MPI_Barrier(MPI_COMM_WORLD);
    if (count == 0 && !is_collective) return;

    MPI_Datatype type;
    MPI_Type_create_resized(MPI_INT, 0, spacing * sizeof(int), &type);
    MPI_Type_commit(&type);
    for (int index = 0; index < 2 * MAX_COUNT; index++) data[index] = is_write ? next_value++ * rank_count + rank : UNCHANGED;
    MPI_Status status;
    (is_write ? write_data : read_data)(kind, has_offset ? &offset : NULL, data, count, type, &status);
    MPI_Type_free(&type);
    record("%s of kind %d, %d spaced by %d at %s%lld:", is_write ? "write" : "read", kind, count, spacing,
           has_offset ? "offset " : "", offset);
    int actual_count;
    MPI_Get_count(&status, MPI_INT, &actual_count);
    if (count > 0) record(" count %d;", actual_count);
    for (int index = 0; !is_write && index < 2 * MAX_COUNT; index++) {
        bool is_after_end = index % spacing == 0 && index / spacing >= available_count && index / spacing < count;
        if (!is_after_end) record(" %d", data[index]);
    }
}

static void seek_pointer(void) {
    MPI_Offset position;
    MPI_File_get_position(file, &position);
    int target = choose_for_rank(0, MAX_OFFSET), origin = choose(0, 1) ? MPI_SEEK_SET : MPI_SEEK_CUR;
    MPI_File_seek(file, origin == MPI_SEEK_CUR ? target - position : target, origin);
    record("seek to %d", target);
}

static void resize_file(void) {
    MPI_Offset old_size, size = choose(0, 4 * MAX_OFFSET) * sizeof(int);
    MPI_File_get_size(file, &old_size);
    MPI_Barrier(MPI_COMM_WORLD);
    // The ranks of Open MPI 4.1 can disagree on whether a preallocation must extend the file.
    if (choose(0, 1) || !IS_ROMIO) {
        MPI_File_set_size(file, size);
        record("set the size %lld", size);
        return;
    }
    MPI_File_preallocate(file, size);
    MPI_Offset new_size;
    MPI_File_get_size(file, &new_size);
    record("preallocate %lld of %lld", size, new_size);
    // The content of the new bytes is undefined.
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_File_set_size(file, old_size);
}

static void run_step(void) {
    int choice = choose(0, 19);
    if (choice < 7) transfer_data(is_writable);
    else if (choice < 13) transfer_data(false);
    else if (choice < 15) seek_pointer();
    else if (choice < 17) set_view();
    else if (choice == 17 && is_writable) resize_file();
    else if (choice == 18 && is_writable) {
        MPI_File_set_atomicity(file, is_atomic = !is_atomic);
        record("set the atomicity %d", is_atomic);
    } else {
        MPI_File_close(&file);
        MPI_Barrier(MPI_COMM_WORLD);
        int access = is_writable && choose(0, 2) == 0 ? MPI_MODE_RDONLY : MPI_MODE_RDWR;
        open_file(access | choose(0, 1) * MPI_MODE_APPEND);
    }
}

static void finish_step(int step) {
    if (is_writable) MPI_File_sync(file);
    MPI_Barrier(MPI_COMM_WORLD);
    if (is_writable) MPI_File_sync(file);
    MPI_Offset size, position;
    MPI_File_get_size(file, &size);
    MPI_File_get_position(file, &position);
    record(" -> size %lld, position %lld", size, position);
    char lines[rank_count][MAX_LINE_BYTES];
    MPI_Allgather(line, sizeof line, MPI_CHAR, lines, sizeof line, MPI_CHAR, MPI_COMM_WORLD);
    for (int index = 0; rank == 0 && index < rank_count; index++) printf("step %d, rank %d: %s\n", step, index, lines[index]);
    line_length = 0;
}

int main(int argument_count, char **arguments) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    setlinebuf(stdout);
    path = arguments[1], seed = atoi(arguments[2]);
    open_file(MPI_MODE_CREATE | MPI_MODE_RDWR);
    finish_step(0);
    for (int step = 1; step <= atoi(arguments[3]); step++) {
        run_step();
        finish_step(step);
    }
    MPI_File_close(&file);
    MPI_Finalize();
}
