//! Selects the blocks of zeros that an upload omits, within the limit of runs per version.

use std::ops::Range;

use piecelog_proto::limits::{MAX_PIECE_BYTES, MAX_RUNS_PER_VERSION};

use crate::ClientOptions;

const BLOCK_BYTES: usize = 4096;
/// The runs that the largest version does not need for its pieces.
const MIN_SPARE_RUN_COUNT: usize = 32_768;

pub struct HoleFinder {
    /// The further runs that holes inside chunks may add.
    spare_run_count: usize,
}

impl HoleFinder {
    /// `size` is that of the input, if known.
    pub fn new(size: Option<u64>) -> Self {
        let size = size.unwrap_or(u64::MAX) as usize;
        // Each chunk and each piece starts a run. Consecutive pieces together exceed `piece_bytes`.
        let piece_count = size.div_ceil(ClientOptions::default().piece_bytes / 2);
        let run_count = size.div_ceil(MAX_PIECE_BYTES) + piece_count;
        let spare_run_count = MAX_RUNS_PER_VERSION.saturating_sub(run_count);
        Self { spare_run_count: spare_run_count.max(MIN_SPARE_RUN_COUNT) }
    }

    /// Returns ranges that cover every nonzero byte of `chunk`.
    pub fn find_data_ranges(&mut self, chunk: &[u8]) -> Vec<Range<usize>> {
        let mut ranges = Vec::<Range<usize>>::new();
        for range in find_nonzero_ranges(chunk) {
            let is_in_run = is_strided(&ranges, &range);
            match ranges.last_mut() {
                Some(last) if !is_in_run && self.spare_run_count == 0 => last.end = range.end,
                last => {
                    self.spare_run_count -= usize::from(last.is_some() && !is_in_run);
                    ranges.push(range);
                }
            }
        }
        ranges
    }
}

fn find_nonzero_ranges(chunk: &[u8]) -> Vec<Range<usize>> {
    let mut ranges = Vec::<Range<usize>>::new();
    let blocks = (0..).step_by(BLOCK_BYTES).zip(chunk.chunks(BLOCK_BYTES));
    for (start, block) in blocks.filter(|(_, block)| ![0; BLOCK_BYTES].starts_with(block)) {
        let end = start + block.len();
        match ranges.last_mut() {
            Some(last) if last.end == start => last.end = end,
            _ => ranges.push(start..end),
        }
    }
    ranges
}

/// Returns whether `next` repeats the length and the stride of the last two `ranges`.
fn is_strided(ranges: &[Range<usize>], next: &Range<usize>) -> bool {
    ranges.last_chunk().is_some_and(|[first, second]| {
        [first.len(), second.len()] == [next.len(); 2]
            && second.start - first.start == next.start - second.start
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the blocks that an upload stores beyond those with data, if each of `chunk_count`
    /// chunks has data in the blocks that `has_data` selects.
    fn count_stored_zero_blocks(
        size: Option<u64>,
        chunk_count: usize,
        has_data: impl Fn(usize) -> bool,
    ) -> usize {
        let mut chunk = vec![0; MAX_PIECE_BYTES];
        let blocks = Vec::from_iter((0..MAX_PIECE_BYTES / BLOCK_BYTES).filter(|&i| has_data(i)));
        let offsets = Vec::from_iter(blocks.iter().map(|index| index * BLOCK_BYTES));
        offsets.iter().for_each(|&offset| chunk[offset] = 1);
        let mut finder = HoleFinder::new(size);
        let count_blocks = |_| {
            let ranges = finder.find_data_ranges(&chunk);
            let stored = ranges.into_iter().flat_map(|range| range.step_by(BLOCK_BYTES));
            let (data, zeros): (Vec<_>, Vec<_>) = stored.partition(|&offset| chunk[offset] == 1);
            assert_eq!(data, offsets);
            zeros.len()
        };
        (0..chunk_count).map(count_blocks).sum()
    }

    /// Selects 410 blocks of a chunk, with alternating strides.
    fn is_irregular_data_block(index: usize) -> bool {
        [0, 2].contains(&(index % 5))
    }

    #[test]
    fn strided_holes_are_all_omitted() {
        assert_eq!(count_stored_zero_blocks(None, 100, |index| index % 2 == 0), 0);
    }

    #[test]
    fn irregular_holes_of_a_file_are_omitted_up_to_the_limit_of_runs() {
        assert_eq!(count_stored_zero_blocks(Some(100 << 30), 100, is_irregular_data_block), 0);
    }

    #[test]
    #[should_panic = "zeros are stored"]
    fn irregular_holes_of_a_pipe_are_all_omitted() {
        let zero_count = count_stored_zero_blocks(None, 100, is_irregular_data_block);
        assert_eq!(zero_count, 0, "zeros are stored");
    }

    #[test]
    fn an_input_that_may_have_the_largest_size_keeps_its_runs_for_the_data() {
        for size in [None, Some(1800 << 30)] {
            assert_eq!(count_stored_zero_blocks(size, 80, is_irregular_data_block), 0);
            assert_ne!(count_stored_zero_blocks(size, 81, is_irregular_data_block), 0);
        }
    }
}
