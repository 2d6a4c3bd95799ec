// Describes an MPI datatype to the core, without the constants and handles of the implementation.

#include "shim.h"

#if MPI_VERSION >= 4
typedef MPI_Count Length;
#define GET_ENVELOPE(type, n, combiner) PMPI_Type_get_envelope_c(type, n, n + 1, n + 2, n + 3, combiner)
#define GET_CONTENTS(type, n, integers, addresses, counts, types) \
    PMPI_Type_get_contents_c(type, n[0], n[1], n[2], n[3], integers, addresses, counts, types)
#else
typedef int Length;
#define GET_ENVELOPE(type, n, combiner) PMPI_Type_get_envelope(type, n, n + 1, n + 3, combiner)
#define GET_CONTENTS(type, n, integers, addresses, counts, types) \
    PMPI_Type_get_contents(type, n[0], n[1], n[3], integers, addresses, types)
#endif

// `lengths` receives the numbers of integers, addresses, large counts and types.
static Combiner find_combiner(MPI_Datatype datatype, Length lengths[4]) {
    int combiner;
    GET_ENVELOPE(datatype, lengths, &combiner);
    switch (combiner) {
        case MPI_COMBINER_DUP:
        case MPI_COMBINER_RESIZED: return UNCHANGED;
        case MPI_COMBINER_CONTIGUOUS: return CONTIGUOUS;
        case MPI_COMBINER_VECTOR: return VECTOR;
        case MPI_COMBINER_INDEXED: return INDEXED;
        case MPI_COMBINER_INDEXED_BLOCK: return INDEXED_BLOCK;
        case MPI_COMBINER_HINDEXED_BLOCK: return HINDEXED_BLOCK;
        case MPI_COMBINER_SUBARRAY: return SUBARRAY;
        case MPI_COMBINER_DARRAY: return DISTRIBUTED_ARRAY;
#ifdef MPICH
        case MPI_COMBINER_HVECTOR_INTEGER: return HVECTOR;
        case MPI_COMBINER_HINDEXED_INTEGER: return HINDEXED;
        case MPI_COMBINER_STRUCT_INTEGER: return STRUCT;
#endif
        case MPI_COMBINER_HVECTOR: return HVECTOR;
        case MPI_COMBINER_HINDEXED: return HINDEXED;
        case MPI_COMBINER_STRUCT: return STRUCT;
        default: return PREDEFINED;
    }
}

// Replaces the constants among the arguments of an array type.
static void translate_constants(Combiner combiner, int64_t *arguments, size_t count) {
    if (combiner == SUBARRAY || combiner == DISTRIBUTED_ARRAY) {
        arguments[count - 1] = arguments[count - 1] == MPI_ORDER_FORTRAN;
    }
    for (int64_t axis = 0; combiner == DISTRIBUTED_ARRAY && axis < arguments[2]; axis++) {
        int64_t *distribution = &arguments[3 + arguments[2] + axis], *argument = distribution + arguments[2];
        if (*argument == MPI_DISTRIBUTE_DFLT_DARG || *distribution == MPI_DISTRIBUTE_NONE) *argument = 0;
        *distribution = *distribution == MPI_DISTRIBUTE_CYCLIC;
    }
}

Layout *decode_datatype(MPI_Datatype datatype) {
    MPI_Count lower_bound, extent, size;
    PMPI_Type_get_extent_x(datatype, &lower_bound, &extent);
    PMPI_Type_size_x(datatype, &size);
    Length lengths[4] = {0};
    Combiner combiner = find_combiner(datatype, lengths);
    if (combiner == PREDEFINED || size == 0) {
        MPI_Count true_extent = 0;
        if (size > 0) PMPI_Type_get_true_extent_x(datatype, &lower_bound, &true_extent);
        return piecelog_mpiio_create_layout(PREDEFINED, (int64_t[]){size, true_extent}, 2, NULL, 0, extent);
    }

    int *integers = allocate_array(lengths[0], sizeof *integers);
    MPI_Aint *addresses = allocate_array(lengths[1], sizeof *addresses);
    MPI_Count *counts = allocate_array(lengths[2], sizeof *counts);
    MPI_Datatype *types = allocate_array(lengths[3], sizeof *types);
    GET_CONTENTS(datatype, lengths, integers, addresses, counts, types);

    // The large counts of an array type stand where its other constructor has these integers.
    Length leading_count = combiner == SUBARRAY ? 1 : combiner == DISTRIBUTED_ARRAY ? 3 : lengths[0];
    int64_t *arguments = allocate_array(lengths[0] + lengths[1] + lengths[2], sizeof *arguments);
    size_t count = 0;
    for (Length index = 0; index < leading_count; index++) arguments[count++] = integers[index];
    for (Length index = 0; index < lengths[2]; index++) arguments[count++] = counts[index];
    for (Length index = leading_count; index < lengths[0]; index++) arguments[count++] = integers[index];
    for (Length index = 0; index < lengths[1]; index++) arguments[count++] = addresses[index];
    translate_constants(combiner, arguments, count);

    Layout **children = allocate_array(lengths[3], sizeof *children);
    for (Length index = 0; index < lengths[3]; index++) {
        children[index] = decode_datatype(types[index]);
        if (find_combiner(types[index], (Length[4]){0}) != PREDEFINED) PMPI_Type_free(&types[index]);
    }
    Layout *layout = piecelog_mpiio_create_layout(combiner, arguments, count, children, lengths[3], extent);
    free(integers), free(addresses), free(counts), free(types), free(arguments), free(children);
    return layout;
}
