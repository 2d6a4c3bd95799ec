//! Compaction, which rewrites fragmented blocks as images.
//!
//! The leader of each log group runs a [`Scheduler`], which ranks blocks and spends a byte budget.
//! A storage node may run a worker, which takes tasks from the schedulers and performs them as an
//! ordinary client. An image changes no content, so neither has state that must survive a crash,
//! and a repeated or abandoned task only wastes work.

mod activity;
mod ranking;
mod scheduler;
mod survey;
mod worker;

use piecelog_proto::{FileId, Version};
pub use scheduler::{Scheduler, SchedulerOptions};
pub use worker::{WorkerOptions, start_worker};

/// A file and the index of one of its blocks.
type BlockKey = (FileId, u64);

/// The block and the version of an image. Those of one task are adjacent in the order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct ImageKey {
    file: FileId,
    /// `None` for the latest version.
    held_version: Option<Version>,
    block_index: u64,
}
