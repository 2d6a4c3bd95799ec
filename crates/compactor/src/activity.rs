//! What the leader remembers of blocks beyond the replicated state: recent reads and images.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::BlockKey;

const HALF_LIFE: Duration = Duration::from_secs(15);
/// Further blocks count as unread until others have cooled down.
const MAX_BLOCK_COUNT: usize = 1 << 16;
const MAX_IMAGE_COUNT: usize = 4096;

pub(crate) struct Activity {
    read_counts: FxHashMap<BlockKey, u32>,
    last_decay_time: Instant,
    /// When blocks were last compacted. The second map is discarded when the first is full.
    image_times: [FxHashMap<BlockKey, Instant>; 2],
}

impl Activity {
    pub fn new() -> Self {
        Self {
            read_counts: FxHashMap::default(),
            last_decay_time: Instant::now(),
            image_times: Default::default(),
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

    pub fn record_image(&mut self, block: BlockKey) {
        let [newer, older] = &mut self.image_times;
        newer.insert(block, Instant::now());
        if newer.len() == MAX_IMAGE_COUNT {
            *older = std::mem::take(newer);
        }
    }

    pub fn get_image_age(&self, block: BlockKey) -> Option<Duration> {
        self.image_times.iter().find_map(|times| times.get(&block)).map(Instant::elapsed)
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
