//! Remembers the version that each recently renamed file had, in the memory of the leader.
//!
//! A client that finds a file at the version of its hint knows that this version preceded its lookup,
//! and so need not confirm the path. Any hint is correct, because versions are never reused.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_proto::log::{Consistency, GetFileStatus};
use piecelog_proto::{FileKey, Version};
use tokio::time::timeout;

use super::RootService;

const MAX_HINT_COUNT: usize = 65_536;
/// A rename does not wait longer for its hint.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct VersionHints(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each with the `record_count` before it was recorded.
    versions: BTreeMap<FileKey, (Version, u64)>,
    record_count: u64,
    /// The keys of `versions`, oldest first.
    files: VecDeque<FileKey>,
}

impl VersionHints {
    pub(super) fn get_record_count(&self) -> u64 {
        self.0.lock().record_count
    }

    /// Ignores a hint that was recorded after [`Self::get_record_count`] returned `record_count`.
    pub(super) fn find_version(&self, file: FileKey, record_count: u64) -> Option<Version> {
        let &(version, number) = self.0.lock().versions.get(&file)?;
        (number < record_count).then_some(version)
    }

    fn record_version(&self, file: FileKey, version: Version) {
        let State { versions, files, record_count } = &mut *self.0.lock();
        if versions.insert(file, (version, *record_count)).is_none() {
            files.push_back(file);
        }
        *record_count += 1;
        if files.len() > MAX_HINT_COUNT
            && let Some(oldest) = files.pop_front()
        {
            versions.remove(&oldest);
        }
    }
}

impl RootService {
    pub(super) async fn fetch_version_hint(&self, file: FileKey) {
        let request = GetFileStatus { file, consistency: Consistency::Linearizable, token: None };
        let call = self.context.call_group(file.group, &request);
        if let Ok(Ok(status)) = timeout(STATUS_TIMEOUT, call).await {
            self.version_hints.record_version(file, status.version);
        }
    }
}
