//! The piece store: the immutable pieces of one storage node.
//!
//! Pieces lie in two kinds of files, both called *containers*. A *volume* holds shards and all but
//! the smallest copies in 4 KiB blocks, which are reused in place. A *segment* packs small pieces,
//! and a cleaner moves the live ones out of sparse segments. Each disk has writers that commit all
//! waiting pieces with one fsync, and a scheduler for its background work. One in-memory index
//! locates every piece, and is rebuilt at startup. `crates/storage/README.md` describes the layout.
//!
//! Invariants:
//! - The index refers only to durable records, and space is reused only when the index no longer
//!   refers to it.
//! - Every byte returned was verified against the checksums of the client that wrote it.
//! - A corrupt piece stays in the index until it is replaced or deleted (I7).

mod appender;
mod bad_sectors;
mod catalog;
mod cleaner;
mod cleaning_policy;
mod disk;
mod disk_list;
mod disk_set;
mod fifo_cache;
mod health;
mod index;
mod inventory;
mod maintenance_timer;
mod options;
mod piece;
mod readahead;
mod reader;
mod recovery;
mod scheduler;
mod segment;
mod space_manager;
mod store;
mod verification;
mod volume;
mod writer;

pub use disk_set::StoreDirectory;
pub use health::{is_disk_failure, report_slow_opening, report_unusable_disk};
pub use index::Partition;
pub use options::StoreOptions;
pub use piece::{PartId, Piece, PieceError, PieceInfo, PutCause, VerifiedChunks};
pub use store::{OpenedFragment, PieceFilter, PieceStore, SlotFragment, StoreStatistics};
#[doc(hidden)]
pub use volume::generator::generate_volume_metadata;
