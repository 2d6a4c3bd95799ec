//! What the leader remembers of blocks beyond the replicated state: recent reads and images.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::Instant;

use crate::BlockKey;

const HALF_LIFE: Duration = Duration::from_secs(15);
/// Further blocks count as unread until others have cooled down.
const MAX_BLOCK_COUNT: usize = 1 << 16;
const MAX_PROVISIONAL_BLOCK_COUNT: usize = 4096;

pub(crate) struct Activity {
    read_counts: FxHashMap<BlockKey, u32>,
    last_decay_time: Instant,
    /// The blocks that were last compacted while their file was busy, so without a base image.
    /// The second set is discarded when the first is full.
    provisional_blocks: [FxHashSet<BlockKey>; 2],
}

impl Activity {
    pub fn new() -> Self {
        Self {
            read_counts: FxHashMap::default(),
            last_decay_time: Instant::now(),
            provisional_blocks: Default::default(),
        }
    }

    pub fn record_read(&mut self, block: BlockKey) {
        if let Some(count) = self.read_counts.get_mut(&block) {
            *count = count.saturating_add(1);
        } else if self.read_counts.len() < MAX_BLOCK_COUNT {
            self.read_counts.insert(block, 1);
        }
    }

    pub fn get_read_count(&self, block: BlockKey) -> u32 {
        self.read_counts.get(&block).copied().unwrap_or(0)
    }

    pub fn record_compaction(&mut self, block: BlockKey, is_provisional: bool) {
        let [newer, older] = &mut self.provisional_blocks;
        if !is_provisional {
            newer.remove(&block);
            older.remove(&block);
        } else if newer.insert(block) && newer.len() == MAX_PROVISIONAL_BLOCK_COUNT {
            *older = std::mem::take(newer);
        }
    }

    pub fn is_provisional(&self, block: BlockKey) -> bool {
        self.provisional_blocks.iter().any(|blocks| blocks.contains(&block))
    }

    /// Halves the counts if a half-life has passed.
    pub fn decay_counts(&mut self) {
        if self.last_decay_time.elapsed() >= HALF_LIFE {
            self.last_decay_time = Instant::now();
            self.read_counts.retain(|_, count| {
                *count /= 2;
                *count > 0
            });
        }
    }
}
