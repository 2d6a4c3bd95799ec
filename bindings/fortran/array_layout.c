/* Accesses the elements of an assumed-type array, which Fortran itself cannot subscript.
 *
 * The layout of CFI_cdesc_t depends on the Fortran compiler, so this file must be compiled with
 * that compiler's ISO_Fortran_binding.h. */

#include <ISO_Fortran_binding.h>
#include <stdbool.h>
#include <stddef.h>
#include <string.h>

#ifdef CFI_type_kind_shift /* Only gfortran defines it. */
#define IS_GFORTRAN true
#else
#define IS_GFORTRAN false
#endif

/* gfortran's own array descriptor, whose layout is part of the ABI since version 8. */
struct gfortran_descriptor {
    void *base_address;
    size_t offset, element_bytes;
    int version;
    signed char rank, type;
    short attribute;
    /* The unit of the strides, in bytes. */
    ptrdiff_t span;
    struct {
        ptrdiff_t stride, lower_bound, upper_bound;
    } dimensions[];
};

/* gfortran marks an assumed-size array by a last upper bound of -1. The result of an expression has
 * the bounds 0 to n - 1, so an empty one has the descriptor of `x(0:*)`. Only an expression that is
 * empty at compile time differs, by its null address. */
bool piecelog_is_empty_expression_(const struct gfortran_descriptor *array) {
    return IS_GFORTRAN && array->base_address == NULL;
}

/* For a polymorphic array, gfortran passes the size of the declared type, and that of the dynamic
 * type only as the span. A pointer to a derived-type component has the same descriptor. */
bool piecelog_has_known_element_size_(const struct gfortran_descriptor *array) {
    if (!IS_GFORTRAN) return true;
    enum { BT_INTEGER = 1, BT_COMPLEX = 4, BT_CHARACTER = 6, BT_VOID = 10 };
    /* A `class(*)` pointer to a component arrives as a copy with the descriptor of `c_ptr x(0:n)`. */
    if (array->type == BT_VOID && array->dimensions[0].lower_bound == 0) return false;
    const bool is_intrinsic =
        (array->type >= BT_INTEGER && array->type <= BT_COMPLEX) || array->type == BT_CHARACTER;
    const ptrdiff_t element_bytes = array->element_bytes;
    return is_intrinsic ? array->span >= element_bytes : array->span == element_bytes;
}

/* Returns the number of leading dimensions that are contiguous, and their size in `run_bytes`. */
static int count_contiguous_dimensions(const CFI_cdesc_t *array, size_t *run_bytes) {
    int count = 0;
    for (*run_bytes = array->elem_len; count < array->rank; count++) {
        const CFI_dim_t *dimension = &array->dim[count];
        if (dimension->extent > 1 && dimension->sm != (CFI_index_t)*run_bytes) break;
        *run_bytes *= dimension->extent;
    }
    return count;
}

bool piecelog_is_contiguous(const CFI_cdesc_t *array) {
    size_t run_bytes;
    return count_contiguous_dimensions(array, &run_bytes) == array->rank;
}

/* Copies the elements of the nonempty `array`, in array element order, to `packed` or, with
 * `is_unpacking`, from it. */
void piecelog_copy_elements(const CFI_cdesc_t *array, char *packed, bool is_unpacking) {
    size_t run_bytes;
    const int first_axis = count_contiguous_dimensions(array, &run_bytes);
    CFI_index_t indices[CFI_MAX_RANK] = {0};
    for (char *run = array->base_addr;; packed += run_bytes) {
        memcpy(is_unpacking ? run : packed, is_unpacking ? packed : run, run_bytes);
        int axis = first_axis;
        for (; axis < array->rank && indices[axis] == array->dim[axis].extent - 1; axis++) {
            run -= indices[axis] * array->dim[axis].sm;
            indices[axis] = 0;
        }
        if (axis == array->rank) return;
        indices[axis]++;
        run += array->dim[axis].sm;
    }
}
