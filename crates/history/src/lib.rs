//! The sans-IO state machine of a log group: file versions, the block index, leases, pins, tags
//! and piece liveness.
//!
//! [`LogState`] is a deterministic function of the [`Command`]s applied to it, also across a
//! snapshot. Its collections are copy-on-write, so taking a snapshot costs constant time. Work that
//! can be deferred, such as pruning, is done in budgeted steps by commits and by
//! [`Command::AdvanceClock`].

mod accounts;
mod block;
mod change_log;
mod chunked_queue;
mod command;
mod command_limits;
mod context;
mod dead_chunks;
mod deaths;
mod file;
mod file_table;
mod index;
#[cfg(test)]
mod invariant_tests;
mod leases;
mod options;
mod owner_map;
mod packs;
mod paged_map;
mod pieces;
mod prefetch;
mod seal_planner;
mod state;
mod versions;

pub use block::{BLOCKS_PER_EXTENT, BlockMask};
pub use change_log::IndexChanges;
pub use command::{Command, CommitInline, Output};
pub use dead_chunks::{DeadChunkFinder, IndexSnapshot};
pub use file::CommitStep;
pub use options::HistoryOptions;
pub use seal_planner::{Rewrite, SealPlan, SealPlanner, SealRound};
pub use state::{
    ColdBlocks, DIGEST_VERSION, FileStatistics, ImageInputs, ImageKey, ImageVersion, LogState,
    PinScanner, Revisions, Shortage, TreeHolds,
};
