//! Lets compaction complete the files that it has been working on.
//!
//! When small writes stop, each block has the pieces written since its last image, which are often
//! too few to pay for another. Every image that pays therefore earns its file as many bytes of such
//! images, which at most doubles the cost of compaction.

use piecelog_proto::FileId;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// The bytes of each file, and the time at which they expire.
#[derive(Default)]
pub(crate) struct ByteBudgets(FxHashMap<FileId, (i64, Instant)>);

impl ByteBudgets {
    pub fn has_budget(&self, file: FileId) -> bool {
        self.0.get(&file).is_some_and(|&(byte_count, _)| byte_count > 0)
    }

    pub fn add_bytes(&mut self, file: FileId, byte_count: i64, expiry_time: Instant) {
        let budget = self.0.entry(file).or_insert((0, expiry_time));
        *budget = (budget.0 + byte_count, expiry_time);
    }

    pub fn remove_expired(&mut self) {
        let now = Instant::now();
        self.0.retain(|_, (_, expiry_time)| *expiry_time > now);
    }
}
