//! Tracks the bytes that are certain while a file has too many possible contents to enumerate.

use super::replies::compare_bytes;
use crate::{Call, Data, Operation};

/// Disjoint `(offset, data)` pairs, from the acknowledged writes and the numbered reads since the
/// last version whose write is unknown.
#[derive(Default)]
pub struct KnownRanges(Vec<(u64, Data)>);

impl KnownRanges {
    pub fn apply_commit(&mut self, commit: &Operation) {
        match &commit.call {
            Call::Write { ranges, .. } => {
                ranges.iter().for_each(|(offset, data)| self.insert_range(*offset, data));
            }
            Call::Append { data } => {
                if let Some(size) = commit.reply().and_then(|reply| reply.size) {
                    self.insert_range(size.saturating_sub(data.len()), data);
                }
            }
            Call::Truncate { size } => self.remove_range(*size, u64::MAX),
            Call::Replace { data } => self.0 = vec![(0, data.clone())],
            _ => self.0.clear(),
        }
    }

    /// Compares the result `data` of a read with the known bytes, and adds it to them.
    pub fn check_read(&mut self, offset: u64, length: u64, data: &Data) -> Result<(), String> {
        let result = self.0.iter().try_for_each(|(known_offset, known_data)| {
            let start = offset.max(*known_offset);
            let max_length = length.saturating_sub(start - offset);
            let expected = known_data.slice(start - known_offset, max_length);
            compare_bytes(&data.slice(start - offset, expected.len()), &expected, start)
        });
        self.insert_range(offset, data);
        result
    }

    fn insert_range(&mut self, offset: u64, data: &Data) {
        self.remove_range(offset, offset.saturating_add(data.len()));
        self.0.push((offset, data.clone()));
    }

    fn remove_range(&mut self, start: u64, end: u64) {
        let parts = self.0.iter().flat_map(|&(offset, ref data)| {
            let suffix = data.slice(end.saturating_sub(offset), u64::MAX);
            [(offset, data.slice(0, start.saturating_sub(offset))), (end.max(offset), suffix)]
        });
        self.0 = parts.filter(|(_, data)| !data.is_empty()).collect();
    }
}
