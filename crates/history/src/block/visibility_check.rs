//! Checks that no entry of a restored block understates its visible bytes, which would let a later
//! analysis archive it while it is visible.
//!
//! Every restart checks the whole index, so this sweeps over sorted rows. Replaying them into the
//! owner map takes several times as long.

use std::collections::BinaryHeap;

use super::Block;
use super::analysis::assign_rows;
use crate::owner_map::OwnerMap;

/// Bounds the memory of the sweep. A block with more rows is replayed.
const MAX_ROW_COUNT: usize = 1 << 16;

impl Block {
    /// The entries must lie within the block, and agree with `usage`.
    pub fn has_valid_visible_bytes(&self, block_bytes: u32) -> bool {
        if !self.usage.has_overlaps() && self.entries.len() == self.usage.run_count as usize {
            return true;
        }
        let mut new_entries = self.entries.iter().skip(self.analyzed_count);
        if new_entries.any(|entry| entry.visible_bytes < entry.count_bytes()) {
            return false;
        }
        let mut surplus_bytes = Vec::with_capacity(self.analyzed_count);
        let mut rows = Vec::with_capacity(self.analyzed_count);
        for (index, entry) in (0_u32..).zip(self.entries.iter().take(self.analyzed_count)) {
            if rows.len() + entry.row_count as usize > MAX_ROW_COUNT {
                return self.confirm_hidden_bytes(block_bytes);
            }
            surplus_bytes.push(i64::from(entry.visible_bytes));
            let starts = (0..entry.row_count).map(|row| entry.start + row * entry.stride);
            rows.extend(starts.map(|start| (start, start + entry.length, index)));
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

    /// Replays the analyzed entries until each has lost the bytes that it counts as hidden.
    fn confirm_hidden_bytes(&self, block_bytes: u32) -> bool {
        let entries = Vec::from_iter(self.entries.iter().take(self.analyzed_count));
        let mut unconfirmed_bytes =
            Vec::from_iter(entries.iter().map(|entry| entry.count_bytes() - entry.visible_bytes));
        let mut total_bytes: u64 = unconfirmed_bytes.iter().copied().map(u64::from).sum();
        let (mut owner_map, mut entries) = (None, entries.iter().enumerate());
        while total_bytes > 0
            && let Some((index, entry)) = entries.next()
        {
            let owner_map = owner_map.get_or_insert_with(|| OwnerMap::new(block_bytes));
            assign_rows(owner_map, entry, index, |owner, byte_count| {
                let byte_count = byte_count.min(unconfirmed_bytes[owner]);
                unconfirmed_bytes[owner] -= byte_count;
                total_bytes -= u64::from(byte_count);
            });
        }
        total_bytes == 0
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::{ByteRange, StridedRange, Version};

    use super::*;
    use crate::HistoryOptions;
    use crate::block::Entry;
    use crate::context::Context;

    #[test]
    fn understated_bytes_are_found_in_a_block_with_many_rows() {
        let context = &mut Context::new(HistoryOptions::default());
        let rows = StridedRange { offset: 100, length: 1, stride: 2, count: MAX_ROW_COUNT as u32 };
        let mut block = Block::default();
        for rows in [ByteRange::new(0, 100).into(), ByteRange::new(0, 10).into(), rows] {
            block.append_entry(Entry::from_zeros(rows), Version(1), context);
            block.analyze_entries(context);
        }
        assert!(block.has_valid_visible_bytes(context.options.block_bytes));
        block.entries.unpack_items()[0].visible_bytes -= 1;
        assert!(!block.has_valid_visible_bytes(context.options.block_bytes));
    }
}
