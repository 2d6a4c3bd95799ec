//! Hosts the replicas of many Raft groups on one write-ahead log.
//!
//! A [`RaftHost`] opens a [`Replica`] of a [`StateMachine`] for each group. A replica's *driver* runs
//! the Raft protocol, and its *applier* the state machine. All drivers and the log's writer share one
//! event loop, so their messages and writes are combined. Neither a costly command nor the disk can
//! delay a heartbeat.
//!
//! ```text
//! Replica::propose -> request queue -> driver -> applier -> completion callback
//!                                      |    |
//!                        write-ahead log    peers
//! ```
//!
//! Every restart is treated as a possible rollback of the disk (I9); `recovery.rs` has the rules.
//! Replicas compare their logs (`history.rs`) and their states (`agreement.rs`).
//! `crates/raft/README.md` describes the files.

mod agreement;
mod applier;
mod command_deadlines;
mod completion;
mod context;
mod driver;
mod heartbeat_gaps;
mod history;
mod host;
mod legacy;
mod log;
mod membership;
mod message;
mod options;
mod pacer;
mod recovery;
mod replica;
mod requests;
mod scrub;
mod snapshot;
mod startup;
mod state_guard;
mod state_machine;
mod successor;
mod survivor;
mod wal;

pub use command_deadlines::DeadlineGuard;
pub use host::RaftHost;
pub use options::RaftOptions;
pub use replica::{Leadership, Replica};
pub use requests::MAX_COMMAND_BYTES;
pub use startup::GroupOrigin;
pub use state_guard::StateGuard;
pub use state_machine::{DigestJob, SnapshotChunks, StateMachine};
