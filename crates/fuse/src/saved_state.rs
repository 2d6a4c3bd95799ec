//! The state with which a successor process resumes a killed mount.
//!
//! It is a log of records in a memory file that the holder process shares. The file begins with the
//! offset of the first record. Each record is its length, its key and any value; the last one of a key
//! counts. A record must be saved before the kernel or the cluster can depend on it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::RangeBounds;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;

use fuser::FileHandle;
use parking_lot::Mutex;
use piecelog_proto::codec;
use rustix::fs::{FallocateFlags, FlockOperation, MemfdFlags, fallocate, fcntl_lock, memfd_create};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// No process counts beyond 2^40 nodes, handles or reports.
const COUNTER_BITS: u32 = 40;
const HEADER_BYTES: u64 = 8;
/// The log is rewritten once its superseded records exceed the current ones by this much.
const MAX_GARBAGE_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum StateKey {
    Generation,
    /// The ID under which the root group records the open files.
    HoldOwner,
    Session,
    Directory {
        number: u64,
    },
    /// The last request of an owner of locks, or the state of its holder.
    Lock {
        number: u64,
        is_holder: bool,
    },
    Open {
        handle: u64,
        part: OpenPart,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum OpenPart {
    File,
    /// Replaces `File` if the open cannot continue.
    Lost,
    Failure,
    /// Present once the open has buffered a write. It is true while any is uncommitted or lost.
    Buffer,
    Write {
        thread_id: u32,
    },
}

impl StateKey {
    pub(crate) fn for_open(handle: FileHandle, part: OpenPart) -> Self {
        Self::Open { handle: handle.0, part }
    }

    pub(crate) fn select_open(handle: FileHandle) -> impl RangeBounds<Self> {
        let last_part = OpenPart::Write { thread_id: u32::MAX };
        Self::for_open(handle, OpenPart::File)..=Self::for_open(handle, last_part)
    }
}

pub(crate) struct SavedState {
    file: File,
    log: Mutex<Log>,
}

#[derive(Default)]
struct Log {
    /// The last record of each key that has a value, with its length.
    records: BTreeMap<StateKey, Vec<u8>>,
    record_bytes: u64,
    start: u64,
    end: u64,
}

impl SavedState {
    pub(crate) fn create() -> io::Result<Self> {
        let file = File::from(memfd_create("piecelog-mount", MemfdFlags::empty())?);
        file.write_all_at(&HEADER_BYTES.to_le_bytes(), 0)?;
        Self::acquire(file)
    }

    /// Waits until no other process uses the state in `file`, and reads it.
    pub(crate) fn acquire(file: File) -> io::Result<Self> {
        rustix::io::retry_on_intr(|| fcntl_lock(&file, FlockOperation::LockExclusive))?;
        let mut header = [0; HEADER_BYTES as usize];
        file.read_exact_at(&mut header, 0)?;
        let start = u64::from_le_bytes(header);
        let mut content = vec![0; (file.metadata()?.len() - start) as usize];
        file.read_exact_at(&mut content, start)?;
        let (mut log, mut remainder) = (Log { start, end: start, ..Log::default() }, &content[..]);
        while let Some(length) = remainder.first_chunk().copied().map(u32::from_le_bytes)
            && let Some(record) = remainder.split_off(..length as usize)
        {
            let (key, value) = parse_record(record)?;
            log.apply_record(key, record.to_vec(), !value.is_empty());
        }
        // A kill may have ended the last write early.
        file.set_len(log.end)?;
        Ok(Self { file, log: Mutex::new(log) })
    }

    /// Must be called once by each successor.
    pub(crate) fn begin_generation(&self) {
        self.save_value(StateKey::Generation, &(self.get_generation() + 1));
    }

    /// Returns the number of earlier processes of the mount.
    pub(crate) fn get_generation(&self) -> u64 {
        self.find_value(StateKey::Generation).unwrap_or(0)
    }

    /// Returns the initial value of a counter, which exceeds its values in all earlier processes.
    pub(crate) fn get_counter_start(&self) -> u64 {
        self.get_generation() << COUNTER_BITS
    }

    /// Changes the value of `key`, unless it has none.
    pub(crate) fn update_value<T: Serialize + DeserializeOwned>(
        &self,
        key: StateKey,
        update: impl FnOnce(&mut T),
    ) {
        let mut log = self.log.lock();
        if let Some(mut value) = log.find_value(key) {
            update(&mut value);
            self.append_record(&mut log, key, build_record(key, Some(&value)), true);
        }
    }

    pub(crate) fn list_handles(&self, selected_part: OpenPart) -> Vec<FileHandle> {
        let select_handle = |key: &StateKey| match *key {
            StateKey::Open { handle, part } if part == selected_part => Some(FileHandle(handle)),
            _ => None,
        };
        let log = self.log.lock();
        let keys = log.records.range(StateKey::for_open(FileHandle(0), OpenPart::File)..);
        keys.filter_map(|(key, _)| select_handle(key)).collect()
    }

    pub(crate) fn save_value(&self, key: StateKey, value: &impl Serialize) {
        let record = build_record(key, Some(value));
        self.append_record(&mut self.log.lock(), key, record, true);
    }

    pub(crate) fn remove_values(&self, keys: impl RangeBounds<StateKey>) {
        let mut log = self.log.lock();
        for key in Vec::from_iter(log.records.range(keys).map(|(&key, _)| key)) {
            self.append_record(&mut log, key, build_record(key, None::<&()>), false);
        }
    }

    pub(crate) fn find_value<T: DeserializeOwned>(&self, key: StateKey) -> Option<T> {
        self.log.lock().find_value(key)
    }

    pub(crate) fn list_keys(&self, keys: impl RangeBounds<StateKey>) -> Vec<StateKey> {
        self.log.lock().records.range(keys).map(|(&key, _)| key).collect()
    }

    /// A failure ends the process, and its successor continues from the earlier records.
    fn append_record(&self, log: &mut Log, key: StateKey, record: Vec<u8>, has_value: bool) {
        self.file.write_all_at(&record, log.end).expect("the memory file can grow");
        log.apply_record(key, record, has_value);
        if log.end - log.start > 2 * log.record_bytes + MAX_GARBAGE_BYTES {
            self.rewrite_log(log).expect("the memory file can grow");
        }
    }

    /// Appends all current records again, so that a kill at any point leaves the same values.
    fn rewrite_log(&self, log: &mut Log) -> io::Result<()> {
        let content = Vec::from_iter(log.records.values().flatten().copied());
        self.file.write_all_at(&content, log.end)?;
        (log.start, log.end) = (log.end, log.end + content.len() as u64);
        self.file.write_all_at(&log.start.to_le_bytes(), 0)?;
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(fallocate(&self.file, flags, HEADER_BYTES, log.start - HEADER_BYTES)?)
    }
}

impl AsFd for SavedState {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl Log {
    fn find_value<T: DeserializeOwned>(&self, key: StateKey) -> Option<T> {
        let (_, value) = parse_record(self.records.get(&key)?).expect("the key has been decoded");
        Some(codec::decode(value).expect("a successor runs the executable that saved the value"))
    }

    fn apply_record(&mut self, key: StateKey, record: Vec<u8>, has_value: bool) {
        self.end += record.len() as u64;
        self.record_bytes -= self.records.remove(&key).map_or(0, |record| record.len() as u64);
        if has_value {
            self.record_bytes += record.len() as u64;
            self.records.insert(key, record);
        }
    }
}

fn build_record(key: StateKey, value: Option<&impl Serialize>) -> Vec<u8> {
    let mut record = vec![0; size_of::<u32>()];
    codec::encode_into(&key, &mut record);
    value.inspect(|value| codec::encode_into(value, &mut record));
    let length = record.len() as u32;
    record[..size_of::<u32>()].copy_from_slice(&length.to_le_bytes());
    record
}

fn parse_record(record: &[u8]) -> io::Result<(StateKey, &[u8])> {
    let mut value = &record[size_of::<u32>()..];
    Ok((codec::take(&mut value).map_err(io::Error::other)?, value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn successor_reads_the_last_values_despite_rewrites_and_a_partial_record() {
        let (state, key) = (SavedState::create().unwrap(), |number| StateKey::Directory { number });
        for index in 0..5000 {
            state.save_value(key(index % 3), &format!("{index:1000}"));
        }
        state.remove_values(key(1)..=key(1));
        let (start, end) = Some(state.log.lock()).map(|log| (log.start, log.end)).unwrap();
        assert!(start > 3 * MAX_GARBAGE_BYTES);
        state.file.write_all_at(&build_record(key(0), Some(&"partial"))[..20], end).unwrap();

        let state = SavedState::acquire(state.file).unwrap();
        state.save_value(key(3), &"3");
        let state = SavedState::acquire(state.file).unwrap();
        let values = [0, 1, 2, 3].map(|number| state.find_value::<String>(key(number)));
        let values = values.each_ref().map(|value| value.as_deref().map(str::trim));
        assert_eq!(values, [Some("4998"), None, Some("4997"), Some("3")]);
    }
}
