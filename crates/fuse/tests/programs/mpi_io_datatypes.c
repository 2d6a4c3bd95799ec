// Writes and reads the file PATH through random datatypes, with each kind of call. A message
// to the same process tells which bytes a type selects. Prints the number of writes.

#include <assert.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { ROUND_COUNT = 150, COPY_COUNT = 3, MAX_EXTENT = 100000, DISPLACEMENT = 11 };

#ifdef OPEN_MPI
enum { IS_ROMIO = 0 };
#else
enum { IS_ROMIO = 1 };
#endif

// ROMIO refuses a view with large counts.
static int may_have_large_counts;

static int choose(int minimum, int maximum) { return minimum + rand() % (maximum - minimum + 1); }

static MPI_Aint get_extent(MPI_Datatype type) {
    MPI_Aint lower_bound, extent;
    MPI_Type_get_extent(type, &lower_bound, &extent);
    return extent;
}

// The result starts at 0, and its bytes ascend, as those of a file view must.
static MPI_Datatype create_type(int depth) {
    if (depth == 0) return (MPI_Datatype[]){MPI_BYTE, MPI_INT, MPI_DOUBLE, MPI_SHORT_INT}[choose(0, 3)];
    MPI_Datatype child = create_type(depth - 1), type;
    MPI_Aint extent = get_extent(child), addresses[] = {0, 3 * extent + 8, 7 * extent + 8};
    int lengths[] = {choose(1, 3), choose(1, 3), choose(1, 3)}, indexes[] = {0, choose(3, 4), choose(7, 9)};
    int sizes[] = {choose(4, 7), choose(4, 7)}, order = choose(0, 1) ? MPI_ORDER_C : MPI_ORDER_FORTRAN;
    switch (choose(0, 11)) {
        case 0: MPI_Type_contiguous(lengths[0], child, &type); break;
        case 1: MPI_Type_vector(lengths[0], lengths[1], indexes[1], child, &type); break;
        case 2: MPI_Type_create_hvector(lengths[0], lengths[1], addresses[1], child, &type); break;
        case 3: MPI_Type_indexed(3, lengths, indexes, child, &type); break;
        case 4: MPI_Type_create_hindexed(3, lengths, addresses, child, &type); break;
        case 5: MPI_Type_create_indexed_block(3, lengths[0], indexes, child, &type); break;
        case 6: MPI_Type_create_hindexed_block(3, lengths[0], addresses, child, &type); break;
        case 7:
            MPI_Type_create_struct(2, lengths, addresses, (MPI_Datatype[]){child, MPI_SHORT}, &type);
            // The explicit upper bound of a child would exclude the last member from the extent.
            MPI_Type_create_resized(type, 0, addresses[1] + 8, &type);
            break;
        case 8: MPI_Type_create_resized(child, 0, extent + 8 * choose(0, 2), &type); break;
        case 9: MPI_Type_dup(child, &type); break;
        case 10: {
            int starts[] = {choose(0, 1), choose(0, 1)};
#if MPI_VERSION >= 4
            if (may_have_large_counts) {
                MPI_Type_create_subarray_c(2, (MPI_Count[]){sizes[0], sizes[1]}, (MPI_Count[]){lengths[0], lengths[1]},
                                           (MPI_Count[]){starts[0], starts[1]}, order, child, &type);
                break;
            }
#endif
            MPI_Type_create_subarray(2, sizes, lengths, starts, order, child, &type);
            break;
        }
        default: {
            int distributions[] = {MPI_DISTRIBUTE_BLOCK, MPI_DISTRIBUTE_CYCLIC};
            int arguments[] = {MPI_DISTRIBUTE_DFLT_DARG, choose(0, 1) ? 2 : MPI_DISTRIBUTE_DFLT_DARG};
            MPI_Type_create_darray(4, choose(0, 3), 2, sizes, distributions, arguments, (int[]){2, 2}, order, child, &type);
        }
    }
    return type;
}

static MPI_Datatype create_small_type(int *size) {
    MPI_Datatype type;
    do type = create_type(choose(1, 3));
    while (get_extent(type) > MAX_EXTENT);
    MPI_Type_commit(&type);
    MPI_Type_size(type, size);
    return type;
}

// Defines a function that transfers `count` items at `offset` with one of eight kinds of call.
#define DEFINE_TRANSFER(verb)                                                                              \
    static int verb##_data(MPI_File file, MPI_Offset offset, void *data, int count, MPI_Datatype type) {  \
        MPI_Status status;                                                                                 \
        MPI_Request request = MPI_REQUEST_NULL;                                                            \
        int kind = choose(0, 7), size;                                                                     \
        MPI_File_seek(file, offset, MPI_SEEK_SET);                                                         \
        if (kind == 0) MPI_File_##verb(file, data, count, type, &status);                                  \
        if (kind == 1) MPI_File_##verb##_at(file, offset, data, count, type, &status);                     \
        if (kind == 2) MPI_File_##verb##_all(file, data, count, type, &status);                            \
        if (kind == 3) MPI_File_##verb##_at_all(file, offset, data, count, type, &status);                 \
        if (kind == 4) MPI_File_i##verb(file, data, count, type, &request);                                \
        if (kind == 5) MPI_File_i##verb##_at_all(file, offset, data, count, type, &request);               \
        if (kind == 6) MPI_File_##verb##_all_begin(file, data, count, type);                               \
        if (kind == 6) MPI_File_##verb##_all_end(file, data, &status);                                     \
        if (kind == 7) MPI_File_##verb##_at_all_begin(file, offset, data, count, type);                    \
        if (kind == 7) MPI_File_##verb##_at_all_end(file, data, &status);                                  \
        if (request != MPI_REQUEST_NULL) MPI_Wait(&request, &status);                                      \
        MPI_Get_count(&status, MPI_BYTE, &size);                                                           \
        MPI_Offset position;                                                                               \
        MPI_File_get_position(file, &position);                                                            \
        int type_size;                                                                                     \
        MPI_Type_size(type, &type_size);                                                                   \
        int distance = IS_ROMIO && kind != 4 ? size : count * type_size;                                   \
        assert(position == offset + (kind % 2 ? 0 : distance));                                            \
        return size;                                                                                       \
    }
DEFINE_TRANSFER(write)
DEFINE_TRANSFER(read)

// MPI_Pack of MPICH 4.0 can omit the last bytes of a contiguous type.
static char *pack_data(const char *data, int count, MPI_Datatype type) {
    int size;
    MPI_Type_size(type, &size);
    char *packed = calloc(count, size);
    MPI_Sendrecv(data, count, type, 0, 0, packed, count * size, MPI_PACKED, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    return packed;
}

// Checks that `count` items of `type` hold `expected` from `offset`, and that all other bytes are 0.
static void check_bytes(const char *data, int count, MPI_Datatype type, int offset, const char *expected, int size) {
    int nonzero_count = 0;
    char *packed = pack_data(data, count, type);
    for (MPI_Aint index = 0; index < count * get_extent(type); index++) nonzero_count += data[index] != 0;
    assert(nonzero_count == size && memcmp(packed + offset, expected, size) == 0);
    free(packed);
}

static void check_round(MPI_File file, int descriptor) {
    int view_size, memory_size;
    MPI_Datatype view;
    may_have_large_counts = 0;
    // Open MPI refuses some valid views.
    do view = create_small_type(&view_size);
    while (MPI_File_set_view(file, DISPLACEMENT, MPI_BYTE, view, "native", MPI_INFO_NULL) != MPI_SUCCESS);
    may_have_large_counts = 1;
    MPI_Datatype memory_type = create_small_type(&memory_size);
    int offset = choose(0, 2 * view_size), size = COPY_COUNT * memory_size;
    int view_count = (offset + size) / view_size + 1;
    size_t memory_bytes = COPY_COUNT * get_extent(memory_type), file_bytes = DISPLACEMENT + view_count * get_extent(view);
    char *memory = malloc(memory_bytes);
    for (size_t index = 0; index < memory_bytes; index++) memory[index] = choose(1, 255);
    char *packed = pack_data(memory, COPY_COUNT, memory_type);

    MPI_File_set_size(file, 0);
    assert(write_data(file, offset, memory, COPY_COUNT, memory_type) == size);
    char *content = calloc(1, file_bytes), *read_memory = calloc(2, memory_bytes);
    assert(pread(descriptor, content, file_bytes, 0) > 0);
    check_bytes(content + DISPLACEMENT, view_count, view, offset, packed, size);
    MPI_Offset end;
    MPI_File_seek(file, 0, MPI_SEEK_END);
    MPI_File_get_position(file, &end);
    assert(end == offset + size);

    // The read asks for one item beyond the end of the file, which ROMIO counts unless both types are contiguous.
    int is_contiguous = view_size == get_extent(view) && memory_size == get_extent(memory_type);
    int expected_size = IS_ROMIO && !is_contiguous ? size + memory_size : size;
    assert(read_data(file, offset, read_memory, COPY_COUNT + 1, memory_type) == expected_size);
    check_bytes(read_memory, COPY_COUNT + 1, memory_type, 0, packed, size);
    free(memory), free(packed), free(content), free(read_memory);
}

int main(int argument_count, char **arguments) {
    MPI_Init(NULL, NULL);
    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, arguments[1], MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    int descriptor = open(arguments[1], O_RDWR);
    for (int round = 0; round < ROUND_COUNT; round++) check_round(file, descriptor);
    MPI_File_close(&file);
    printf("%d\n", ROUND_COUNT);
    MPI_Finalize();
}
