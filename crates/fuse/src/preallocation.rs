//! Recognizes the writes with which MPI-IO emulates `fallocate`, so that no batch delays them.
//!
//! In `MPI_File_preallocate`, one rank seeks to the end, writes back what it reads, and appends zeros. It
//! neither locks nor syncs, so its batch would later overwrite the data of ranks on other machines.

use bytes::Bytes;
use parking_lot::Mutex;
use piecelog_client::ByteRange;

/// Has a state from a seek to the end until the first write that is no part of a preallocation.
#[derive(Default)]
pub(crate) struct Preallocation(Mutex<Option<State>>);

struct State {
    initial_size: u64,
    last_read: Option<ByteRange>,
}

impl Preallocation {
    pub(crate) fn record_seek(&self, initial_size: u64) {
        *self.0.lock() = Some(State { initial_size, last_read: None });
    }

    pub(crate) fn record_read(&self, range: ByteRange) {
        if let Some(state) = &mut *self.0.lock() {
            state.last_read = Some(range);
        }
    }

    /// Returns whether the write of `chunks` to `range` may be part of a preallocation.
    pub(crate) fn record_write(&self, range: ByteRange, chunks: &[(u64, Bytes)]) -> bool {
        let is_zero = || chunks.iter().all(|(_, data)| data.iter().all(|&byte| byte == 0));
        let mut state = self.0.lock();
        state.take_if(|state| {
            state.last_read.take() != Some(range)
                && (range.start < state.initial_size || !is_zero())
        });
        state.is_some()
    }
}
