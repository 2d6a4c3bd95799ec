//! Which bytes a datatype selects, and in which order.

use std::ops::Range;

/// `count` rows of `length` bytes, of which row `i` starts at `offset + i * stride`. Neither is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    pub offset: i64,
    pub length: i64,
    pub stride: i64,
    pub count: i64,
}

impl Run {
    fn new_row(offset: i64, length: i64) -> Self {
        Self { offset, length, stride: length, count: 1 }
    }

    pub fn count_bytes(self) -> i64 {
        self.length * self.count
    }

    /// Returns the offset and the length of each row.
    pub fn list_rows(self) -> impl Iterator<Item = (i64, i64)> {
        (0..self.count).map(move |index| (self.offset + index * self.stride, self.length))
    }

    /// Returns this run, or each of its rows if they descend or overlap.
    pub fn list_ascending_runs(self) -> impl Iterator<Item = Self> {
        let whole = (self.stride >= self.length).then_some(self);
        let rows = self.list_rows().take_while(move |_| whole.is_none());
        whole.into_iter().chain(rows.map(|(offset, length)| Self::new_row(offset, length)))
    }

    fn shift(self, distance: i64) -> Self {
        Self { offset: self.offset + distance, ..self }
    }
}

/// Runs in the order of their data. Rows with a regular spacing share one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Runs(pub Vec<Run>);

impl Runs {
    pub fn push_row(&mut self, offset: i64, length: i64) {
        self.push_run(Run::new_row(offset, length));
    }

    /// Returns the smallest range that contains all rows.
    pub fn compute_bounds(&self) -> Range<i64> {
        let rows = self.0.iter().flat_map(|run| {
            [0, run.count - 1].map(|index| (run.offset + index * run.stride, run.length))
        });
        let start = rows.clone().map(|(offset, _)| offset).min().unwrap_or(0);
        start..rows.map(|(offset, length)| offset + length).max().unwrap_or(0)
    }

    fn push_run(&mut self, mut run: Run) {
        if run.count_bytes() == 0 {
            return;
        }
        if run.count == 1 || run.stride == run.length {
            run = Run::new_row(run.offset, run.count_bytes());
        }
        if let Some(last) = self.0.last_mut() {
            let distance = run.offset - last.offset;
            let stride = if last.count == 1 { distance } else { last.stride };
            if last.count == 1 && run.count == 1 && distance == last.length {
                *last = Run::new_row(last.offset, last.length + run.length);
                return;
            }
            if run.length == last.length
                && distance == stride * last.count
                && (run.count == 1 || run.stride == stride)
            {
                (last.stride, last.count) = (stride, last.count + run.count);
                return;
            }
        }
        self.0.push(run);
    }

    /// Appends `count` copies of `runs`, of which copy `i` is shifted by `offset + i * stride`.
    pub fn push_copies(&mut self, runs: &Self, offset: i64, stride: i64, count: i64) {
        match runs.0[..] {
            [] => {}
            [run] if run.count == 1 => self.push_run(Run { stride, count, ..run.shift(offset) }),
            [run] if run.stride * run.count == stride => {
                self.push_run(Run { count: run.count * count, ..run.shift(offset) });
            }
            _ => (0..count).for_each(|index| {
                runs.0.iter().for_each(|run| self.push_run(run.shift(offset + index * stride)));
            }),
        }
    }

    /// Appends the bytes `start..end` of the data of `run`.
    fn push_slice(&mut self, run: Run, mut start: i64, end: i64) {
        while start < end {
            let (row_index, skipped_bytes) = (start / run.length, start % run.length);
            let offset = run.offset + row_index * run.stride + skipped_bytes;
            let slice = match (end - start) / run.length {
                count if count > 0 && skipped_bytes == 0 => Run { offset, count, ..run },
                _ => Run::new_row(offset, (end - start).min(run.length - skipped_bytes)),
            };
            self.push_run(slice);
            start += slice.count_bytes();
        }
    }
}

/// A datatype, whose copies follow each other at the distance `extent`.
#[derive(Debug)]
pub struct Layout {
    pub runs: Runs,
    pub extent: i64,
    /// For each run, the length of the data up to its end.
    data_ends: Vec<i64>,
}

impl Layout {
    pub fn new(runs: Runs, extent: i64) -> Self {
        let data_ends = runs.0.iter().scan(0, |end, run| {
            *end += run.count_bytes();
            Some(*end)
        });
        Self { data_ends: data_ends.collect(), runs, extent }
    }

    pub fn count_bytes(&self) -> i64 {
        self.data_ends.last().copied().unwrap_or(0)
    }

    /// Returns whether copies of the datatype leave no hole.
    pub fn is_contiguous(&self) -> bool {
        matches!(self.runs.0[..], [Run { length, count: 1, .. }] if length == self.extent)
    }

    /// Returns how many bytes of the data of endless copies lie before `offset`. The rows must ascend.
    pub fn count_bytes_before(&self, offset: i64) -> i64 {
        let Some(first) = self.runs.0.first().filter(|_| self.extent > 0) else { return 0 };
        let copy_count = (offset - first.offset).max(0) / self.extent;
        let offset = offset - copy_count * self.extent;
        let count_run_bytes = |run: &Run| {
            let (distance, stride) = ((offset - run.offset).max(0), run.stride.max(1));
            run.count_bytes()
                .min(distance / stride * run.length + run.length.min(distance % stride))
        };
        copy_count * self.count_bytes() + self.runs.0.iter().map(count_run_bytes).sum::<i64>()
    }

    /// Returns the bytes `start..end` of the data of endless copies, the first at `displacement`.
    pub fn select_runs(&self, displacement: i64, mut start: i64, end: i64) -> Runs {
        let (mut runs, size) = (Runs::default(), self.count_bytes());
        while start < end && size > 0 {
            let (offset, position) = (displacement + start / size * self.extent, start % size);
            if position == 0 && end - start >= size {
                let count = (end - start) / size;
                runs.push_copies(&self.runs, offset, self.extent, count);
                start += count * size;
            } else {
                let index = self.data_ends.partition_point(|&data_end| data_end <= position);
                let (run, data_end) = (self.runs.0[index], self.data_ends[index]);
                let skipped_bytes = position - (data_end - run.count_bytes());
                let length = (end - start).min(data_end - position);
                runs.push_slice(run.shift(offset), skipped_bytes, skipped_bytes + length);
                start += length;
            }
        }
        runs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_bytes(rows: impl Iterator<Item = (i64, i64)>) -> Vec<i64> {
        rows.flat_map(|(offset, length)| offset..offset + length).collect()
    }

    #[test]
    fn every_range_of_a_view_selects_the_bytes_of_its_rows() {
        let row_lists: [&[(i64, i64)]; 5] = [
            &[(0, 20)],
            &[(3, 2)],
            &[(0, 2), (5, 2), (10, 2), (15, 2)],
            &[(0, 2), (2, 1), (4, 3), (8, 3), (12, 3), (15, 1), (18, 2)],
            &[(9, 2), (6, 2), (3, 2), (3, 2), (-4, 1)],
        ];
        for rows in row_lists {
            let mut runs = Runs::default();
            rows.iter().for_each(|&(offset, length)| runs.push_row(offset, length));
            let layout = Layout::new(runs, 20);
            let copy_rows =
                |index: i64| rows.iter().map(move |row| (100 + index * 20 + row.0, row.1));
            let expected = list_bytes((0..4).flat_map(copy_rows));
            for (start, end) in
                (0..expected.len()).flat_map(|end| (0..=end).map(move |start| (start, end)))
            {
                let runs = layout.select_runs(100, start as i64, end as i64);
                let bounds = runs.compute_bounds();
                let runs = Vec::from_iter(runs.0.into_iter().flat_map(Run::list_ascending_runs));
                assert!(runs.iter().all(|run| run.stride >= run.length), "{runs:?}");
                let actual = list_bytes(runs.into_iter().flat_map(Run::list_rows));
                assert_eq!(actual, expected[start..end], "{rows:?}, bytes {start}..{end}");
                assert_eq!(bounds.start, actual.iter().copied().min().unwrap_or(0));
                assert_eq!(bounds.end, actual.iter().max().map_or(0, |offset| offset + 1));
            }
        }
    }

    #[test]
    fn the_cost_of_regular_rows_is_independent_of_their_number() {
        let mut runs = Runs::default();
        runs.push_row(8, 4);
        let selected = Layout::new(runs, 16).select_runs(0, 0, 4 << 40);
        assert_eq!(selected.0, [Run { offset: 8, length: 4, stride: 16, count: 1 << 40 }]);
    }
}
