// Intercepts the calls that open and close a file, and those that depend on the state of the layer:
// the view, the individual file pointer, and the failed writes.

#include "shim.h"

#include <stdatomic.h>
#include <string.h>
#include <unistd.h>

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

static void register_file(OpenFile fields) {
    OpenFile *file = allocate_array(1, sizeof *file);
    *file = fields;
    pthread_mutex_init(&file->position_mutex, NULL);
    pthread_mutex_lock(&open_files_mutex);
    file->next = open_files;
    open_files = file;
    pthread_mutex_unlock(&open_files_mutex);
}

// Data sieving rewrites the bytes between the written ones. It would undo a concurrent write of the
// layer through another handle, which takes no lock. Open MPI has no hint for a single file.
#ifdef OPEN_MPI
__attribute__((constructor)) static void disable_data_sieving(void) {
    setenv("OMPI_MCA_fbtl_posix_write_datasieving", "0", true);
}
#endif

// Returns a copy of `info` that disables the data sieving of ROMIO. The caller frees it.
static MPI_Info create_hints(MPI_Info info) {
    MPI_Info hints;
    info == MPI_INFO_NULL ? PMPI_Info_create(&hints) : PMPI_Info_dup(info, &hints);
    PMPI_Info_set(hints, "romio_ds_write", "disable");
    return hints;
}

static int open_writable_file(MPI_Comm communicator, const char *name, int mode, MPI_Info info, MPI_File *handle) {
    int error = FORWARD(open, communicator, name, mode, info, handle);
    if (error != MPI_SUCCESS) return error;

    // The ranks must agree, because the collective calls of the layer and the library differ.
    const char *path = remove_driver_prefix(name);
    NativeFile *native = NULL;
    if (!(mode & MPI_MODE_SEQUENTIAL)) error = convert_status(piecelog_mpiio_open(path, &native));
    struct {
        int error, lacks_native_file, is_on_mount;
    } result = {error, !native, native || piecelog_mpiio_is_on_mount(path)};
    PMPI_Allreduce(MPI_IN_PLACE, &result, 3, MPI_INT, MPI_MAX, communicator);
    if (result.lacks_native_file) piecelog_mpiio_close(native);
    if (result.error != MPI_SUCCESS) {
        // The handle has the error handler of MPI_FILE_NULL, which Open MPI refuses to call.
        raise_error(*handle, result.error);
        FORWARD(close, handle);
        return result.error;
    }
    if (!result.is_on_mount) return MPI_SUCCESS;

    OpenFile file = {.handle = *handle};
    if (!result.lacks_native_file) {
        file.native = native, file.is_readable = mode & MPI_MODE_RDWR;
        file.view = decode_datatype(MPI_BYTE), file.element_bytes = 1;
        FORWARD(get_position, *handle, &file.position);
        PMPI_Comm_dup(communicator, &file.communicator);
    }
    register_file(file);
    return PMPI_File_set_info(*handle, MPI_INFO_NULL);
}

// Returns a form of `name` that selects `version` and that the library accepts, or NULL. The caller frees it.
static char *find_version_name(const char *name, const VersionDescription version) {
    // Open MPI appends ".locktest." and the rank to a name, in a buffer of 256 bytes.
    enum { MAX_OPEN_MPI_NAME_BYTES = 235 };
    const char *path = remove_driver_prefix(name);
    char *version_path = piecelog_mpiio_find_version_path(path, version), *version_name = NULL;
    if (!version_path) return NULL;
    // ROMIO takes the text before the first colon for the name of a driver.
    bool needs_prefix = IS_ROMIO && path == name && strchr(version_path, ':');
    size_t prefix_bytes = needs_prefix ? strlen("ufs:") : path - name;
    size_t name_bytes = prefix_bytes + strlen(version_path);
    if (IS_ROMIO || name_bytes <= MAX_OPEN_MPI_NAME_BYTES) {
        version_name = allocate_array(name_bytes, 1);
        strcpy(mempcpy(version_name, needs_prefix ? "ufs:" : name, prefix_bytes), version_path);
    }
    free(version_path);
    return version_name;
}

static bool is_true_on_all_ranks(MPI_Comm communicator, int condition) {
    PMPI_Allreduce(MPI_IN_PLACE, &condition, 1, MPI_INT, MPI_LAND, communicator);
    return condition;
}

// Returns MPI_FILE_NULL after a failure, which the error handler of the program does not see.
static MPI_File try_open_file(MPI_Comm communicator, const char *name, int mode, MPI_Info info) {
    MPI_File handle;
    MPI_Errhandler handler;
    PMPI_File_get_errhandler(MPI_FILE_NULL, &handler);
    bool has_handler = handler != MPI_ERRORS_RETURN;
    if (has_handler) PMPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_RETURN);
    int error = FORWARD(open, communicator, name, mode, info, &handle);
    if (has_handler) PMPI_File_set_errhandler(MPI_FILE_NULL, handler);
    if (error == MPI_SUCCESS) PMPI_File_set_errhandler(handle, handler);
    PMPI_Errhandler_free(&handler);
    return is_true_on_all_ranks(communicator, error == MPI_SUCCESS) ? handle : MPI_FILE_NULL;
}

// Replaces the handle of `file` with one of `version`, unless `name` has led to another file on some rank.
static void reopen_version(MPI_Comm communicator, const char *name, int mode, MPI_Info info,
                           const VersionDescription version, OpenFile *file) {
    char *version_name = find_version_name(name, version);
    if (is_true_on_all_ranks(communicator, version_name != NULL)) {
        MPI_File handle = file->unused_handle = try_open_file(communicator, version_name, mode, info);
        // After a rename, the same name selects a version of another file, which may be incomplete.
        char *confirmed_name = handle == MPI_FILE_NULL ? NULL : find_version_name(name, version);
        if (is_true_on_all_ranks(communicator, confirmed_name && strcmp(confirmed_name, version_name) == 0)) {
            file->unused_handle = file->handle;
            file->handle = handle;
        }
        free(confirmed_name);
    }
    free(version_name);
}

// Gives all ranks the version that rank 0 pins after their calls. Returns its descriptor on rank 0, or -1.
static int pin_common_version(MPI_Comm communicator, const char *name, VersionDescription version) {
    int rank, descriptor = -1;
    PMPI_Comm_rank(communicator, &rank);
    PMPI_Barrier(communicator);
    if (rank == 0) descriptor = piecelog_mpiio_pin_version(remove_driver_prefix(name), version);
    PMPI_Bcast(version, sizeof(VersionDescription), MPI_CHAR, 0, communicator);
    return descriptor;
}

static void release_read_only_file(OpenFile *file) {
    for (int index = 0; index < 2; index++) {
        if (file->pin_descriptors[index] >= 0) close(file->pin_descriptors[index]);
    }
    if (file->unused_handle != MPI_FILE_NULL) FORWARD(close, &file->unused_handle);
}

// Each rank selects a version by itself. If the version changes meanwhile, all ranks open the first one by its number.
static int open_read_only_file(MPI_Comm communicator, const char *name, int mode, MPI_Info info, MPI_File *handle) {
    int rank_count;
    PMPI_Comm_size(communicator, &rank_count);
    OpenFile file = {.is_read_only = true, .pin_descriptors = {-1, -1}, .unused_handle = MPI_FILE_NULL};
    VersionDescription version = {0}, later_version = {0};
    if (rank_count > 1) file.pin_descriptors[0] = pin_common_version(communicator, name, version);
    int error = FORWARD(open, communicator, name, mode, info, handle);
    if (error != MPI_SUCCESS) {
        release_read_only_file(&file);
        return error;
    }
    file.handle = *handle;
    if (version[0]) file.pin_descriptors[1] = pin_common_version(communicator, name, later_version);
    if (strcmp(version, later_version) != 0) reopen_version(communicator, name, mode, info, version, &file);
    if (version[0] || file.pin_descriptors[0] >= 0) register_file(file);
    *handle = file.handle;
    return MPI_SUCCESS;
}

INTERCEPT(open, MPI_Comm communicator, const char *name, int mode, MPI_Info info, MPI_File *handle) {
    if (!(mode & MPI_MODE_RDONLY)) return open_writable_file(communicator, name, mode, info, handle);
    int is_forwarded = !name || communicator == MPI_COMM_NULL || mode & MPI_MODE_DELETE_ON_CLOSE;
    if (!is_forwarded) PMPI_Comm_test_inter(communicator, &is_forwarded);
    return is_forwarded ? FORWARD(open, communicator, name, mode, info, handle)
                        : open_read_only_file(communicator, name, mode, info, handle);
}

INTERCEPT(close, MPI_File *handle) {
    OpenFile *file = handle ? find_file(*handle, true) : NULL;
    if (!file) return FORWARD(close, handle);
    int write_error = file->write_error;
    if (file->native) {
        // This also keeps MPI_MODE_DELETE_ON_CLOSE from removing the file while another rank transfers data.
        PMPI_Allreduce(MPI_IN_PLACE, &write_error, 1, MPI_INT, MPI_MAX, file->communicator);
        PMPI_Comm_free(&file->communicator);
        piecelog_mpiio_close(file->native);
        piecelog_mpiio_free_layout(file->view);
    }
    if (file->is_read_only) release_read_only_file(file);
    pthread_mutex_destroy(&file->position_mutex);
    free(file);
    raise_error(*handle, write_error);
    int error = FORWARD(close, handle);
    return write_error != MPI_SUCCESS ? write_error : error;
}

INTERCEPT(sync, MPI_File handle) {
    int error = FORWARD(sync, handle);
    OpenFile *file = find_file(handle, false);
    if (error != MPI_SUCCESS || !file) return error;
    return raise_error(handle, atomic_exchange(&file->unsynced_error, MPI_SUCCESS));
}

// The libraries read the file and write it again. Open MPI does so at its own individual file pointer.
INTERCEPT(preallocate, MPI_File handle, MPI_Offset size) {
    OpenFile *file = find_file(handle, false);
    if (!file || !file->native) return FORWARD(preallocate, handle, size);
    int rank, error = size < 0 ? MPI_ERR_ARG : MPI_SUCCESS;
    PMPI_Comm_rank(file->communicator, &rank);
    PMPI_Barrier(file->communicator);
    if (rank == 0 && size > 0) error = convert_status(piecelog_mpiio_extend(file->native, size));
    PMPI_Allreduce(MPI_IN_PLACE, &error, 1, MPI_INT, MPI_MAX, file->communicator);
    return raise_error(handle, error);
}

INTERCEPT(set_info, MPI_File handle, MPI_Info info) {
    OpenFile *file = find_file(handle, false);
    if (!file || file->is_read_only) return FORWARD(set_info, handle, info);
    MPI_Info hints = create_hints(info);
    int error = FORWARD(set_info, handle, hints);
    PMPI_Info_free(&hints);
    return error;
}

INTERCEPT(set_view, MPI_File handle, MPI_Offset displacement, MPI_Datatype element_type,
          MPI_Datatype file_type, const char *representation, MPI_Info info) {
    OpenFile *file = find_file(handle, false);
    bool needs_hints = file && !file->is_read_only && info != MPI_INFO_NULL;
    if (needs_hints) info = create_hints(info);
    int error = FORWARD(set_view, handle, displacement, element_type, file_type, representation, info);
    if (needs_hints) PMPI_Info_free(&info);
    if (error != MPI_SUCCESS || !file || !file->native) return error;
    bool is_native = strcasecmp(representation, "native") == 0;
    // A collective write of the library would undo a concurrent write of the layer.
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
    pthread_mutex_lock(&file->position_mutex);
    *position = file->element_bytes > 0 ? file->position / file->element_bytes : 0;
    pthread_mutex_unlock(&file->position_mutex);
    return MPI_SUCCESS;
}

INTERCEPT(seek, MPI_File handle, MPI_Offset offset, int origin) {
    OpenFile *file = find_native_file(handle);
    if (!file) return FORWARD(seek, handle, offset, origin);
    if (origin == MPI_SEEK_END && file->element_bytes > 0) {
        MPI_Offset size;
        int error = PMPI_File_get_size(handle, &size);
        if (error != MPI_SUCCESS) return error;
        int64_t byte_count = piecelog_mpiio_count_bytes_before(file->view, size - file->displacement);
        offset += (byte_count + file->element_bytes - 1) / file->element_bytes;
    }
    pthread_mutex_lock(&file->position_mutex);
    if (origin == MPI_SEEK_CUR && file->element_bytes > 0) offset += file->position / file->element_bytes;
    bool is_valid = offset >= 0 && (origin == MPI_SEEK_SET || origin == MPI_SEEK_CUR || origin == MPI_SEEK_END);
    if (is_valid) file->position = offset * file->element_bytes;
    pthread_mutex_unlock(&file->position_mutex);
    return raise_error(handle, is_valid ? MPI_SUCCESS : MPI_ERR_ARG);
}
