//! The part of a version that has not reached its blocks yet.

use std::ops::Range;

use piecelog_proto::codec::compact;
use piecelog_proto::{FileId, Version};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use triomphe::Arc;

use crate::block::Entry;
use crate::chunked_queue::ChunkedQueue;
use crate::context::Context;

/// `(block index, entry)`, sorted by block index. Their piece references have been counted.
type RecordEntries = Arc<ChunkedQueue<(u64, Entry)>>;

/// What lies beneath the record of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum CopySource {
    Zeros,
    /// A version of the same file.
    Restore(Version),
    Clone(FileId, Version),
    /// The previous version, so only the record is copied.
    Previous,
}

/// Gives `version` the content of `source`, overlaid with `record`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PendingCopy {
    pub source: CopySource,
    pub version: Version,
    /// The blocks that maintenance has yet to visit. Those with a write from `version` are complete.
    pub(super) blocks: Range<u64>,
    #[serde(serialize_with = "serialize_record", deserialize_with = "deserialize_record")]
    pub(super) record: RecordEntries,
    /// The index memory that is charged for the remaining blocks. A snapshot encodes it separately.
    #[serde(skip)]
    pub reserved_bytes: u64,
}

impl PendingCopy {
    /// Returns a copy of all blocks, without a record.
    pub fn new(source: CopySource, version: Version) -> Self {
        Self { source, version, blocks: 0..u64::MAX, record: Arc::default(), reserved_bytes: 0 }
    }

    pub fn reserve_bytes(&mut self, byte_count: u64, context: &mut Context) {
        if context.has_feature_level(2) {
            self.reserved_bytes += byte_count;
            context.reserved_index_bytes += byte_count;
        }
    }

    pub(super) fn release_bytes(&mut self, max_count: u64, context: &mut Context) {
        let byte_count = max_count.min(self.reserved_bytes);
        self.reserved_bytes -= byte_count;
        context.reserved_index_bytes -= byte_count;
    }

    /// Returns whether `source` has yet to replace a block whose last write is `last_version`.
    pub(super) fn replaces_block(&self, block_index: u64, last_version: Version) -> bool {
        let first_replaced = match self.source {
            CopySource::Zeros => Version(1),
            CopySource::Restore(source) => source.next(),
            CopySource::Clone(..) => Version(0),
            CopySource::Previous => return false,
        };
        self.blocks.contains(&block_index) && (first_replaced..self.version).contains(&last_version)
    }

    /// Iterates over the entries of the record in the unvisited blocks from `min_index`.
    pub fn iter_record_from(&self, min_index: u64) -> impl Iterator<Item = (u64, Entry)> {
        let min_index = min_index.max(self.blocks.start);
        let is_skipped = |(index, _)| index < min_index;
        // Maintenance always asks for the first entry.
        let needs_search = self.record.first().is_some_and(is_skipped);
        self.record.iter_from(if needs_search {
            self.record.partition_point(is_skipped)
        } else {
            0
        })
    }

    /// Marks the blocks up to `block_index` as visited, and frees their entries of the record.
    pub(super) fn skip_blocks(&mut self, block_index: u64) {
        self.blocks.start = block_index + 1;
        let visited = self.record.iter_from(0).take_while(|&(index, _)| index <= block_index);
        let end = self.record.get_indexes().start + visited.count() as u64;
        Arc::make_mut(&mut self.record).remove_before(end);
    }

    /// Returns the first unvisited block from `min_index` that the record writes.
    pub(super) fn find_record_block(&self, min_index: u64) -> Option<u64> {
        Some(self.iter_record_from(min_index).next()?.0)
    }

    /// Iterates over the entries of the record in a block, unless maintenance has visited it.
    pub(super) fn iter_record_entries(&self, block_index: u64) -> impl Iterator<Item = Entry> {
        let entries = self.iter_record_from(block_index);
        entries.map_while(move |(index, entry)| (index == block_index).then_some(entry))
    }
}

fn serialize_record<S: Serializer>(
    record: &RecordEntries,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    compact::serialize(&Vec::from_iter(record.iter_from(0)), serializer)
}

fn deserialize_record<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<RecordEntries, D::Error> {
    let mut record = ChunkedQueue::default();
    record.extend(compact::deserialize::<Vec<_>, _>(deserializer)?);
    Ok(Arc::new(record))
}
