//! Recyclable append-only segment files, which hold the write-ahead log and the pieces.
//!
//! A [`SegmentDirectory`] creates a [`SegmentWriter`], which appends batches and finally seals the
//! segment with a footer. After a restart, a [`SegmentReader`] reads the footer or scans the
//! batches. `crates/segment/README.md` describes the layout.
//!
//! Invariants (I7):
//! - A writer refuses every operation after one that failed or was cancelled.
//! - A segment has one writer in its life, so a batch behind a torn one never becomes valid.
//! - Everything that recovery returns is durable, even if an fsync failed before the restart.

mod directory;
mod format;
mod reader;
mod salvage;
mod writer;

pub use directory::{SegmentDirectory, build_numbered_path, parse_numbers};
pub use format::{ALIGNMENT_BYTES, FIRST_BATCH_OFFSET, compute_batch_length};
pub use reader::{Batch, SegmentReader, SegmentScan};
pub use salvage::{SalvagingFile, read_with_retries};
pub use writer::{Durability, SegmentWriter};
