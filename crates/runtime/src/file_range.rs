//! Data that stays in the page cache until it is sent.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

use crate::File;

/// A range has the bytes of its file at the time of sending, so a receiver must verify them.
#[derive(Clone)]
pub struct FileRange {
    pub file: Arc<dyn File>,
    pub offset: u64,
    pub length: usize,
}

impl fmt::Debug for FileRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("FileRange").field(&self.offset).field(&self.length).finish()
    }
}

#[derive(Clone, Debug)]
pub enum DataSource {
    Memory(Bytes),
    File(FileRange),
}

impl DataSource {
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Memory(buffer) => buffer.len(),
            Self::File(range) => range.length,
        }
    }
}
