//! Contiguous and strided ranges of a file.

use num_integer::Integer;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_FILE_BYTES;
use crate::{Result, format_error};

/// The bytes from `start` up to but excluding `end`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ByteRange {
    pub start: u64,
    pub end: u64,
}

impl ByteRange {
    pub fn new(start: u64, end: u64) -> Self {
        Self { start, end }
    }

    /// Builds a range from user input, which must end within the largest file size.
    pub fn from_offset(offset: u64, length: u64) -> Result<Self> {
        match offset.checked_add(length) {
            Some(end) if end <= MAX_FILE_BYTES => Ok(Self { start: offset, end }),
            _ => Err(format_error!(
                InvalidArgument,
                "offset {offset} plus length {length} exceeds the maximum file size {MAX_FILE_BYTES}"
            )),
        }
    }

    /// Checks that `ranges` are at most `max_count` non-empty, disjoint and ascending file ranges.
    pub fn validate_ascending(ranges: &[Self], max_count: usize) -> Result<()> {
        let count = ranges.len();
        if count > max_count {
            return Err(format_error!(
                InvalidArgument,
                "{count} ranges exceed the limit {max_count}"
            ));
        }
        let mut previous_end = 0;
        for &Self { start, end } in ranges {
            if start < previous_end || start >= end {
                return Err(format_error!(
                    InvalidArgument,
                    "range {start}..{end} is empty or starts below the previous end {previous_end}"
                ));
            }
            previous_end = Self::from_offset(start, end - start)?.end;
        }
        Ok(())
    }

    pub fn len(self) -> u64 {
        self.end.saturating_sub(self.start)
    }

    pub fn is_empty(self) -> bool {
        self.start >= self.end
    }

    /// Returns the smallest range that contains both ranges.
    #[must_use]
    pub fn span(self, other: Self) -> Self {
        Self { start: self.start.min(other.start), end: self.end.max(other.end) }
    }

    /// Returns the bytes in both ranges. The result may be empty.
    #[must_use]
    pub fn intersect(self, other: Self) -> Self {
        Self { start: self.start.max(other.start), end: self.end.min(other.end) }
    }
}

/// `count` rows of `length` bytes, of which row `i` starts at `offset + i * stride`.
///
/// A valid range has at least one row, no empty rows and `stride >= length`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StridedRange {
    pub offset: u64,
    pub length: u64,
    pub stride: u64,
    pub count: u32,
}

impl StridedRange {
    pub fn validate(&self) -> Result<()> {
        let Self { offset, length, stride, count } = *self;
        if length == 0 || count == 0 || stride < length {
            return Err(format_error!(
                InvalidArgument,
                "length {length} and count {count} must be positive, and stride {stride} must be \
                 at least the length"
            ));
        }
        let span = stride.saturating_mul(u64::from(count - 1)).saturating_add(length);
        ByteRange::from_offset(offset, span).map(drop)
    }

    /// Returns the total length of the rows.
    pub fn count_bytes(&self) -> u64 {
        self.length * u64::from(self.count)
    }

    pub fn get_row(&self, row_index: u32) -> ByteRange {
        let start = self.offset + u64::from(row_index) * self.stride;
        ByteRange::new(start, start + self.length)
    }

    /// Returns the range from the start of the first row to the end of the last.
    pub fn get_bounds(&self) -> ByteRange {
        ByteRange::new(self.offset, self.get_row(self.count - 1).end)
    }

    /// Returns the indexes of the rows that overlap `range`.
    pub fn find_rows(&self, range: ByteRange) -> std::ops::Range<u32> {
        let range = range.intersect(self.get_bounds());
        if range.is_empty() {
            return 0..0;
        }
        if self.count == 1 {
            return 0..1;
        }
        let first = (range.start - self.offset + self.stride - self.length) / self.stride;
        let end = (range.end - self.offset).div_ceil(self.stride);
        first as u32..end as u32
    }

    /// Returns bytes that lie in a row of both ranges, and adds the rows that it examines to
    /// `step_count`. Those are at most about the square root of the length of the common bounds.
    pub fn find_overlap(&self, other: &Self, step_count: &mut usize) -> Option<ByteRange> {
        let (sparse, dense) =
            if self.stride < other.stride { (other, self) } else { (self, other) };
        // The rows of `sparse` repeat their offsets within the stride of `dense` after this many.
        let period = dense.stride / sparse.stride.gcd(&dense.stride);
        // The first row may begin before `dense`, so it does not count toward the period.
        sparse.find_rows(dense.get_bounds()).take(period as usize + 1).find_map(|row_index| {
            *step_count += 1;
            let row = sparse.get_row(row_index);
            Some(dense.get_row(dense.find_rows(row).next()?).intersect(row))
        })
    }
}

impl From<ByteRange> for StridedRange {
    fn from(range: ByteRange) -> Self {
        Self { offset: range.start, length: range.len(), stride: range.len(), count: 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_rows_matches_a_linear_search() {
        for (length, stride, count) in [(1, 1, 1), (3, 3, 4), (2, 5, 4), (4, 9, 1)] {
            let rows = StridedRange { offset: 4, length, stride, count };
            for range in (0..30).flat_map(|start| (0..30).map(move |end| ByteRange { start, end }))
            {
                let expected: Vec<u32> = (0..count)
                    .filter(|&index| !rows.get_row(index).intersect(range).is_empty())
                    .collect();
                assert_eq!(rows.find_rows(range).collect::<Vec<_>>(), expected, "{range:?}");
            }
        }
    }

    #[test]
    fn find_overlap_matches_a_comparison_of_all_bytes() {
        let shapes =
            (1..8).flat_map(|stride| (1..=stride.min(3)).map(move |length| (length, stride)));
        let ranges = Vec::from_iter(shapes.flat_map(|(length, stride)| {
            let create_rows = move |offset, count| StridedRange { offset, length, stride, count };
            (0..9).flat_map(move |offset| [1, 2, 12].map(|count| create_rows(offset, count)))
        }));
        let to_bits = |range: ByteRange| (1_u128 << range.end) - (1 << range.start);
        let sum_bits = |rows: &StridedRange| -> u128 {
            (0..rows.count).map(|index| to_bits(rows.get_row(index))).sum()
        };
        for left in &ranges {
            for right in &ranges {
                let expected = sum_bits(left) & sum_bits(right);
                let actual = left.find_overlap(right, &mut 0).map_or(0, to_bits);
                assert!(
                    actual & !expected == 0 && (actual == 0) == (expected == 0),
                    "{left:?} {right:?}"
                );
            }
        }
    }

    #[test]
    fn overflowing_ranges_are_rejected() {
        assert!(ByteRange::from_offset(u64::MAX, 1).is_err());
        assert!(ByteRange::from_offset(MAX_FILE_BYTES, 1).is_err());
        assert!(ByteRange::from_offset(MAX_FILE_BYTES - 1, 1).is_ok());
        let rows = StridedRange { offset: 0, length: 1, stride: u64::MAX, count: 3 };
        assert!(rows.validate().is_err());
    }
}
