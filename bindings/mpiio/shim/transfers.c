// Intercepts the reads and writes at an explicit offset or at the individual file pointer.
//
// Each one ends before its first call returns. The MPI library keeps those at the shared file pointer.

#include "shim.h"

typedef struct {
    bool is_write, is_collective;
    // NULL selects the individual file pointer.
    const MPI_Offset *offset;
    const void *address;
    MPI_Count count;
    MPI_Datatype datatype;
    bool is_nonblocking;
} Call;

static int transfer_independently(OpenFile *file, Call call, MPI_Count *byte_count) {
    if (call.count < 0) return MPI_ERR_COUNT;
    if (call.offset && *call.offset < 0) return MPI_ERR_ARG;
    if (!call.is_write && !file->is_readable) return MPI_ERR_ACCESS;
    if (call.count == 0) return MPI_SUCCESS;
    if (call.datatype == MPI_DATATYPE_NULL) return MPI_ERR_TYPE;
    MPI_Count size;
    PMPI_Type_size_x(call.datatype, &size);
    if (size == 0) return MPI_SUCCESS;
    // The standard forbids a partial element, but Open MPI transfers it.
    if (file->element_bytes == 0 || (IS_ROMIO && size * call.count % file->element_bytes != 0)) return MPI_ERR_IO;

    int is_atomic;
    PMPI_File_get_atomicity(file->handle, &is_atomic);
    Layout *datatype = decode_datatype(call.datatype);
    // ROMIO reports the end of the file only in a contiguous read. HDF5 relies on that, because it
    // clears the bytes that a count omits as if the buffer were contiguous.
    bool is_contiguous = piecelog_mpiio_is_contiguous(file->view) && piecelog_mpiio_is_contiguous(datatype);
    bool has_full_count = IS_ROMIO && (!is_contiguous || (call.is_nonblocking && is_atomic));
    if (!call.offset) pthread_mutex_lock(&file->position_mutex);
    MPI_Offset position = call.offset ? *call.offset * file->element_bytes : file->position;
    Transfer transfer = {file->view, file->displacement, position, call.address, call.count, datatype,
                         call.is_write, is_atomic, IS_ROMIO && !is_contiguous};
    int64_t transferred_bytes = 0;
    int error = convert_status(piecelog_mpiio_transfer(file->native, &transfer, &transferred_bytes));
    *byte_count = has_full_count && error == MPI_SUCCESS ? size * call.count : transferred_bytes;
    if (!call.offset) {
        // The pointer advances by the requested count, except after a contiguous read that ROMIO
        // completes within the call.
        bool stops_at_end = IS_ROMIO && is_contiguous && (!call.is_nonblocking || is_atomic);
        file->position += stops_at_end && error == MPI_SUCCESS ? transferred_bytes : size * call.count;
        pthread_mutex_unlock(&file->position_mutex);
    }
    piecelog_mpiio_free_layout(datatype);
    if (call.is_write && error != MPI_SUCCESS) file->unsynced_error = file->write_error = error;
    return error;
}

// The libraries synchronize the ranks before and after a collective call, and HDF5 and PnetCDF rely
// on that, for example to write fill values before data.
static int transfer_data(OpenFile *file, Call call, MPI_Count *byte_count) {
    *byte_count = 0;
    if (call.is_collective) PMPI_Barrier(file->communicator);
    int error = transfer_independently(file, call, byte_count);
    if (call.is_collective) PMPI_Allreduce(MPI_IN_PLACE, &error, 1, MPI_INT, MPI_MAX, file->communicator);
    return raise_error(file->handle, error);
}

static int fill_status(MPI_Status *status, MPI_Count byte_count) {
    if (status != MPI_STATUS_IGNORE) {
        PMPI_Status_set_elements_x(status, MPI_BYTE, byte_count);
        PMPI_Status_set_cancelled(status, 0);
    }
    return MPI_SUCCESS;
}

static int run_blocking_call(OpenFile *file, Call call, MPI_Status *status) {
    MPI_Count byte_count;
    int error = transfer_data(file, call, &byte_count);
    fill_status(status, byte_count);
    return error;
}

// The state of a request is its number of bytes.
static int query_request(void *state, MPI_Status *status) { return fill_status(status, (intptr_t)state); }
static int free_request(void *state) { return MPI_SUCCESS; }
static int cancel_request(void *state, int is_complete) { return MPI_SUCCESS; }

static int run_nonblocking_call(OpenFile *file, Call call, MPI_Request *request) {
    MPI_Count byte_count;
    call.is_nonblocking = true;
    int error = transfer_data(file, call, &byte_count);
    *request = MPI_REQUEST_NULL;
    if (error != MPI_SUCCESS) return error;
    PMPI_Grequest_start(query_request, free_request, cancel_request, (void *)(intptr_t)byte_count, request);
    return PMPI_Grequest_complete(*request);
}

static int begin_split_call(OpenFile *file, Call call) {
    if (file->has_split_call) return raise_error(file->handle, MPI_ERR_IO);
    file->has_split_call = true;
    return file->split_error = transfer_data(file, call, &file->split_byte_count);
}

static int end_split_call(OpenFile *file, MPI_Status *status) {
    if (!file->has_split_call) return raise_error(file->handle, MPI_ERR_IO);
    file->has_split_call = false;
    fill_status(status, file->split_byte_count);
    return raise_error(file->handle, file->split_error);
}

#define EXPAND(...) __VA_ARGS__

// Defines one call with and one without an offset. `parameter` and `argument` are in parentheses, and
// are empty or start with a comma.
#define DEFINE_PAIR(name, name_at, Address, Count, is_write, is_collective, run, parameter, argument)     \
    INTERCEPT(name, MPI_File handle, Address address, Count count, MPI_Datatype type EXPAND parameter) {  \
        OpenFile *file = find_native_file(handle);                                                        \
        return file ? run(file, (Call){is_write, is_collective, NULL, address, count, type} EXPAND argument) \
                    : FORWARD(name, handle, address, count, type EXPAND argument);                        \
    }                                                                                                     \
    INTERCEPT(name_at, MPI_File handle, MPI_Offset offset, Address address, Count count,                  \
              MPI_Datatype type EXPAND parameter) {                                                       \
        OpenFile *file = find_native_file(handle);                                                        \
        return file ? run(file, (Call){is_write, is_collective, &offset, address, count, type} EXPAND argument) \
                    : FORWARD(name_at, handle, offset, address, count, type EXPAND argument);             \
    }

// A nonblocking collective call must not wait for other ranks, so it runs like an independent one.
#define DEFINE_CALLS(verb, suffix, Address, Count, is_write)                                              \
    DEFINE_PAIR(verb##suffix, verb##_at##suffix, Address, Count, is_write, false, run_blocking_call,      \
                (, MPI_Status *status), (, status))                                                       \
    DEFINE_PAIR(verb##_all##suffix, verb##_at_all##suffix, Address, Count, is_write, true,                \
                run_blocking_call, (, MPI_Status *status), (, status))                                    \
    DEFINE_PAIR(i##verb##suffix, i##verb##_at##suffix, Address, Count, is_write, false,                   \
                run_nonblocking_call, (, MPI_Request *request), (, request))                              \
    DEFINE_PAIR(i##verb##_all##suffix, i##verb##_at_all##suffix, Address, Count, is_write, false,         \
                run_nonblocking_call, (, MPI_Request *request), (, request))                              \
    DEFINE_PAIR(verb##_all_begin##suffix, verb##_at_all_begin##suffix, Address, Count, is_write, true,    \
                begin_split_call, (), ())

#define DEFINE_END(name, Address)                                                                         \
    INTERCEPT(name, MPI_File handle, Address address, MPI_Status *status) {                               \
        OpenFile *file = find_native_file(handle);                                                        \
        return file ? end_split_call(file, status) : FORWARD(name, handle, address, status);              \
    }

DEFINE_CALLS(read, , void *, int, false)
DEFINE_CALLS(write, , const void *, int, true)
#if MPI_VERSION >= 4
DEFINE_CALLS(read, _c, void *, MPI_Count, false)
DEFINE_CALLS(write, _c, const void *, MPI_Count, true)
#endif
DEFINE_END(read_all_end, void *)
DEFINE_END(read_at_all_end, void *)
DEFINE_END(write_all_end, const void *)
DEFINE_END(write_at_all_end, const void *)
