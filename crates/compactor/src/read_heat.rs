//! Counts the recent reads of each block.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::BlockKey;

const HALF_LIFE: Duration = Duration::from_secs(15);
/// Further blocks count as unread until others have cooled down.
const MAX_BLOCK_COUNT: usize = 1 << 16;

pub(crate) struct ReadHeat {
    read_counts: FxHashMap<BlockKey, u32>,
    last_decay_time: Instant,
}

impl ReadHeat {
    pub fn new() -> Self {
        Self { read_counts: FxHashMap::default(), last_decay_time: Instant::now() }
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
