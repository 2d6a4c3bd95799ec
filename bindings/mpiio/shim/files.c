// Intercepts the calls that open and close a file, and those about its view and its individual pointer.

#include "shim.h"

#include <pthread.h>
#include <string.h>

static OpenFile *open_files;
static pthread_mutex_t open_files_mutex = PTHREAD_MUTEX_INITIALIZER;

void *allocate_array(size_t count, size_t element_bytes) {
    void *array = calloc(count + 1, element_bytes);
    if (!array) abort();
    return array;
}

int convert_status(Status status) {
    return (int[]){MPI_SUCCESS, MPI_ERR_NO_SPACE, MPI_ERR_ACCESS, MPI_ERR_IO}[status];
}

int raise_error(MPI_File handle, int error) {
    if (error != MPI_SUCCESS) PMPI_File_call_errhandler(handle, error);
    return error;
}

static OpenFile *find_file(MPI_File handle, bool should_remove) {
    pthread_mutex_lock(&open_files_mutex);
    OpenFile **link = &open_files;
    while (*link && (*link)->handle != handle) link = &(*link)->next;
    OpenFile *file = *link;
    if (file && should_remove) *link = file->next;
    pthread_mutex_unlock(&open_files_mutex);
    return file;
}

OpenFile *find_native_file(MPI_File handle) {
    OpenFile *file = find_file(handle, false);
    return file && file->view ? file : NULL;
}

// ROMIO accepts the name of a driver, such as "ufs:", before the path.
static const char *remove_driver_prefix(const char *name) {
    return strncmp(name, "ufs:", 4) == 0 || strncmp(name, "nfs:", 4) == 0 ? name + 4 : name;
}

INTERCEPT(open, MPI_Comm communicator, const char *name, int mode, MPI_Info info, MPI_File *handle) {
    int error = FORWARD(open, communicator, name, mode, info, handle);
    if (error != MPI_SUCCESS || mode & (MPI_MODE_RDONLY | MPI_MODE_SEQUENTIAL)) return error;

    // The ranks must agree, because the collective calls of the layer and the library differ.
    NativeFile *native = NULL;
    int results[2] = {convert_status(piecelog_mpiio_open(remove_driver_prefix(name), &native))};
    results[1] = native == NULL;
    PMPI_Allreduce(MPI_IN_PLACE, results, 2, MPI_INT, MPI_MAX, communicator);
    if (results[1]) {
        piecelog_mpiio_close(native);
        if (results[0] != MPI_SUCCESS) FORWARD(close, handle);
        return raise_error(MPI_FILE_NULL, results[0]);
    }

    OpenFile *file = allocate_array(1, sizeof *file);
    *file = (OpenFile){.handle = *handle, .native = native, .is_readable = mode & MPI_MODE_RDWR,
                       .view = decode_datatype(MPI_BYTE), .element_bytes = 1};
    FORWARD(get_position, *handle, &file->position);
    PMPI_Comm_dup(communicator, &file->communicator);
    pthread_mutex_lock(&open_files_mutex);
    file->next = open_files;
    open_files = file;
    pthread_mutex_unlock(&open_files_mutex);
    return MPI_SUCCESS;
}

INTERCEPT(close, MPI_File *handle) {
    OpenFile *file = handle ? find_file(*handle, true) : NULL;
    if (file) {
        // MPI_MODE_DELETE_ON_CLOSE must not remove the file while another rank transfers data.
        PMPI_Barrier(file->communicator);
        PMPI_Comm_free(&file->communicator);
        piecelog_mpiio_close(file->native);
        piecelog_mpiio_free_layout(file->view);
        free(file);
    }
    return FORWARD(close, handle);
}

INTERCEPT(set_view, MPI_File handle, MPI_Offset displacement, MPI_Datatype element_type,
          MPI_Datatype file_type, const char *representation, MPI_Info info) {
    int error = FORWARD(set_view, handle, displacement, element_type, file_type, representation, info);
    OpenFile *file = find_file(handle, false);
    if (error != MPI_SUCCESS || !file) return error;
    bool is_native = strcasecmp(representation, "native") == 0;
    // The data sieving of the library would undo a concurrent write of the layer, which takes no lock.
    if (is_native != (file->view != NULL)) PMPI_Barrier(file->communicator);
    piecelog_mpiio_free_layout(file->view);
    file->view = is_native ? decode_datatype(file_type) : NULL;
    file->displacement = displacement;
    file->position = 0;
    PMPI_Type_size_x(element_type, &file->element_bytes);
    return MPI_SUCCESS;
}

INTERCEPT(get_position, MPI_File handle, MPI_Offset *position) {
    OpenFile *file = find_native_file(handle);
    if (!file) return FORWARD(get_position, handle, position);
    *position = file->position;
    return MPI_SUCCESS;
}

INTERCEPT(seek, MPI_File handle, MPI_Offset offset, int origin) {
    OpenFile *file = find_native_file(handle);
    if (!file) return FORWARD(seek, handle, offset, origin);
    if (origin == MPI_SEEK_CUR) offset += file->position;
    if (origin == MPI_SEEK_END && file->element_bytes > 0) {
        MPI_Offset size;
        int error = PMPI_File_get_size(handle, &size);
        if (error != MPI_SUCCESS) return error;
        int64_t byte_count = piecelog_mpiio_count_bytes_before(file->view, size - file->displacement);
        offset += (byte_count + file->element_bytes - 1) / file->element_bytes;
    }
    if (offset < 0 || (origin != MPI_SEEK_SET && origin != MPI_SEEK_CUR && origin != MPI_SEEK_END)) {
        return raise_error(handle, MPI_ERR_ARG);
    }
    file->position = offset;
    return MPI_SUCCESS;
}
