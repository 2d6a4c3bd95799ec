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
    bool is_write, is_atomic;
} Transfer;

Layout *piecelog_mpiio_create_layout(Combiner combiner, const int64_t *arguments, size_t argument_count,
                                     Layout *const *children, size_t child_count, int64_t extent);
void piecelog_mpiio_free_layout(Layout *layout);
int64_t piecelog_mpiio_count_bytes_before(const Layout *view, int64_t offset);
Status piecelog_mpiio_open(const char *path, NativeFile **file);
void piecelog_mpiio_close(NativeFile *file);
Status piecelog_mpiio_transfer(const NativeFile *file, const Transfer *transfer, int64_t *byte_count);
