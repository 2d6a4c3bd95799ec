// The functions of libpiecelog_mpiio.so, which src/lib.rs documents.

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

typedef struct Layout Layout;
typedef struct NativeFile NativeFile;

typedef enum { SUCCESS, NO_SPACE, PERMISSION_DENIED, OTHER_FAILURE } Status;

typedef enum {
    PREDEFINED, UNCHANGED, CONTIGUOUS, VECTOR, HVECTOR, INDEXED, HINDEXED, INDEXED_BLOCK,
    HINDEXED_BLOCK, STRUCT, SUBARRAY, DISTRIBUTED_ARRAY,
} Combiner;

typedef struct {
    const Layout *view;
    int64_t displacement, position;
    const void *address;
    int64_t count;
    const Layout *datatype;
    bool is_write, is_atomic, pads_with_zeros;
} Transfer;

typedef char VersionDescription[128];

Layout *piecelog_mpiio_create_layout(Combiner combiner, const int64_t *arguments, size_t argument_count,
                                     Layout *const *children, size_t child_count, int64_t extent);
void piecelog_mpiio_free_layout(Layout *layout);
int64_t piecelog_mpiio_count_bytes_before(const Layout *view, int64_t offset);
bool piecelog_mpiio_is_contiguous(const Layout *layout);
Status piecelog_mpiio_open(const char *path, NativeFile **file);
void piecelog_mpiio_close(NativeFile *file);
void piecelog_mpiio_disconnect(void);
Status piecelog_mpiio_extend(const NativeFile *file, int64_t size);
bool piecelog_mpiio_is_on_mount(const char *path);
int piecelog_mpiio_pin_version(const char *path, VersionDescription version);
char *piecelog_mpiio_find_version_path(const char *path, const VersionDescription version);
Status piecelog_mpiio_transfer(const NativeFile *file, const Transfer *transfer, int64_t *byte_count);
