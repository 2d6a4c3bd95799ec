//! Computes the bytes of a derived datatype from the arguments of its constructor.

use crate::layout::{Layout, Runs};

/// The constructors of MPI. `core.h` repeats these values.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub enum Combiner {
    /// Has the size and the true extent as its arguments.
    Predefined,
    /// A duplicate, or a type with another extent.
    Unchanged,
    Contiguous,
    Vector,
    HVector,
    Indexed,
    HIndexed,
    IndexedBlock,
    HIndexedBlock,
    Struct,
    /// The order is 1 for Fortran and 0 for C, as in a `DistributedArray`.
    Subarray,
    /// A distribution is 1 if it is cyclic. Its argument is 0 for the default.
    DistributedArray,
}

/// `arguments` are the integers and then the addresses that `MPI_Type_get_contents` returns.
pub fn compute_runs(combiner: Combiner, arguments: &[i64], children: &[Box<Layout>]) -> Runs {
    use Combiner::*;
    let mut runs = Runs::default();
    let unit = match combiner {
        Vector | Indexed | IndexedBlock => children[0].extent,
        _ => 1,
    };
    let mut push_block = |child: &Layout, displacement: i64, length| {
        runs.push_copies(&child.runs, displacement * unit, child.extent, length);
    };
    match (combiner, arguments) {
        (Predefined, &[size, true_extent]) if size == true_extent => runs.push_row(0, size),
        // Only a pair such as MPI_SHORT_INT has a hole, which precedes its `int`.
        (Predefined, &[size, true_extent]) => {
            runs.push_row(0, size - 4);
            runs.push_row(true_extent - 4, 4);
        }
        (Unchanged, _) => push_block(&children[0], 0, 1),
        (Contiguous, &[count]) => push_block(&children[0], 0, count),
        (Vector | HVector, &[count, length, stride]) => {
            let mut block = Runs::default();
            block.push_copies(&children[0].runs, 0, children[0].extent, length);
            runs.push_copies(&block, 0, stride * unit, count);
        }
        (Indexed | HIndexed | Struct, [count, rest @ ..]) => {
            let (lengths, displacements) = rest.split_at(*count as usize);
            for ((&length, &displacement), child) in
                lengths.iter().zip(displacements).zip(children.iter().cycle())
            {
                push_block(child, displacement, length);
            }
        }
        (IndexedBlock | HIndexedBlock, [_, length, displacements @ ..]) => {
            displacements.iter().for_each(|&offset| push_block(&children[0], offset, *length));
        }
        (Subarray, [dimension_count, rest @ .., order]) => {
            let count = *dimension_count as usize;
            let axes = (0..count).map(|index| {
                let [size, length, start] = [0, 1, 2].map(|array| rest[array * count + index]);
                Axis { size, start, length, period: size }
            });
            return select_elements(&children[0], axes.collect(), *order == 1);
        }
        (DistributedArray, [process_count, rank, dimension_count, rest @ .., order]) => {
            let (count, mut rank_stride) = (*dimension_count as usize, *process_count);
            let axes = (0..count).map(|index| {
                let [size, is_cyclic, argument, grid_size] =
                    [0, 1, 2, 3].map(|array| rest[array * count + index]);
                let length = match (argument, is_cyclic) {
                    (0, 1) => 1,
                    (0, _) => (size + grid_size - 1) / grid_size,
                    _ => argument,
                };
                rank_stride /= grid_size;
                let start = rank / rank_stride % grid_size * length;
                Axis { size, start, length, period: length * grid_size }
            });
            return select_elements(&children[0], axes.collect(), *order == 1);
        }
        _ => unreachable!("MPI describes a {combiner:?} type by the arguments {arguments:?}"),
    }
    runs
}

/// Selects `length` indexes from `start`, and again after each `period`, up to `size`.
struct Axis {
    size: i64,
    start: i64,
    length: i64,
    period: i64,
}

fn select_elements(element: &Layout, mut axes: Vec<Axis>, is_column_major: bool) -> Runs {
    if !is_column_major {
        axes.reverse();
    }
    let (mut runs, mut stride) = (element.runs.clone(), element.extent);
    for Axis { size, start, length, period } in axes {
        let inner_runs = std::mem::take(&mut runs);
        for start in (start..size).step_by(period.max(1) as usize) {
            runs.push_copies(&inner_runs, start * stride, stride, length.min(size - start));
        }
        stride *= size;
    }
    runs
}
