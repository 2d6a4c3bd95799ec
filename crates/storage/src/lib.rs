//! The piece store: the immutable pieces of one storage node, in append-only segments.
//!
//! Each disk has writers that commit all waiting pieces with one fsync, and a cleaner that moves
//! live pieces out of sparse segments. One in-memory index locates every piece, and is rebuilt from
//! segment footers at startup. `docs/formats/pieces.md` describes the layout.
//!
//! Invariants:
//! - The index refers only to durable records, and a segment is recycled only when the index no
//!   longer refers to it.
//! - Every byte returned was verified against the checksums of the client that wrote it.
//! - A corrupt piece stays in the index until it is replaced or deleted (I7).

mod appender;
mod catalog;
mod cleaner;
mod cleaning_policy;
mod disk;
mod index;
mod options;
mod piece;
mod readahead;
mod reader;
mod record;
mod recovery;
mod store;
mod unverified_reader;
mod writer;

pub use options::StoreOptions;
pub use piece::{Piece, PieceError, PieceInfo, PutCause, VerifiedChunks};
pub use store::{PieceStore, SlotFragment, StoreStatistics};
