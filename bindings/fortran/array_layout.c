/* Accesses the elements of an assumed-type array, which Fortran itself cannot subscript.
 *
 * The layout of CFI_cdesc_t depends on the Fortran compiler, so this file must be compiled with
 * that compiler's ISO_Fortran_binding.h. */

#include <ISO_Fortran_binding.h>
#include <stdbool.h>
#include <string.h>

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
