//! The piecelog node: one process with the storage role, the log role or both.

pub mod compaction;
pub mod log;
pub mod storage;
