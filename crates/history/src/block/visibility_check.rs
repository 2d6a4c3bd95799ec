//! Checks that no entry of a restored block understates its visible bytes, which would let a later
//! analysis archive it while it is visible.
//!
//! Every restart checks the whole index, so this sweeps over sorted rows. Replaying them into the
//! owner map takes several times as long.

use std::collections::BinaryHeap;

use super::Block;

/// Bounds the time and memory of the check. A block with more rows is accepted.
const MAX_ROW_COUNT: usize = 1 << 16;

impl Block {
    /// The entries must lie within the block, and agree with `usage`.
    pub fn has_valid_visible_bytes(&self) -> bool {
        if !self.usage.has_overlaps() && self.entries.len() == self.usage.run_count as usize {
            return true;
        }
        let mut surplus_bytes = Vec::with_capacity(self.analyzed_count);
        let mut rows = Vec::with_capacity(self.analyzed_count);
        for (index, entry) in (0_u32..).zip(self.entries.iter()) {
            if index as usize >= self.analyzed_count {
                if entry.visible_bytes < entry.count_bytes() {
                    return false;
                }
            } else if rows.len() + entry.row_count as usize > MAX_ROW_COUNT {
                return true;
            } else {
                surplus_bytes.push(i64::from(entry.visible_bytes));
                let starts = (0..entry.row_count).map(|row| entry.start + row * entry.stride);
                rows.extend(starts.map(|start| (start, start + entry.length, index)));
            }
        }
        rows.sort_unstable_by_key(|row| row.0);
        // The top of the heap is the newest row that has started by `offset`.
        let (mut started_rows, mut offset) = (BinaryHeap::<(u32, u32)>::new(), 0);
        for (next_start, next_end, next_index) in rows.into_iter().chain([(u32::MAX, 0, 0)]) {
            while offset < next_start
                && let Some(&(index, end)) = started_rows.peek()
            {
                let visible_end = end.clamp(offset, next_start);
                surplus_bytes[index as usize] -= i64::from(visible_end - offset);
                offset = visible_end;
                if end <= offset {
                    started_rows.pop();
                }
            }
            offset = next_start;
            started_rows.push((next_index, next_end));
        }
        surplus_bytes.into_iter().all(|byte_count| byte_count >= 0)
    }
}
