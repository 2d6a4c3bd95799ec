//! Finds the blocks that a copy must write if blocks of zeros become holes.

use std::ops::Range;

const BLOCK_BYTES: usize = 4096;
/// The most holes that may split a chunk, since each adds one of the version's limited ranges.
const MAX_INNER_HOLE_COUNT: usize = 32_768;

/// Returns the ranges of the chunk `data` without its blocks of zeros. All chunks of one version
/// share `inner_hole_count`, which starts at 0.
pub fn find_data_ranges(data: &[u8], inner_hole_count: &mut usize) -> Vec<Range<usize>> {
    let mut ranges = Vec::<Range<usize>>::new();
    let blocks = (0..).step_by(BLOCK_BYTES).zip(data.chunks(BLOCK_BYTES));
    for (start, block) in blocks.filter(|(_, block)| ![0; BLOCK_BYTES].starts_with(block)) {
        let end = start + block.len();
        match ranges.last_mut() {
            Some(last) if last.end == start || *inner_hole_count == MAX_INNER_HOLE_COUNT => {
                last.end = end;
            }
            last => {
                *inner_hole_count += usize::from(last.is_some());
                ranges.push(start..end);
            }
        }
    }
    ranges
}
