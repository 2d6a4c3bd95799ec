//! The delegations of one client, and their renewals, through which it learns of recalls.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use piecelog_proto::log::delegations::{
    DelegationToken, HeldDelegation, MAX_DELEGATION_COUNT, RenewDelegations,
};
use piecelog_proto::{FileKey, GroupId, Result, Version, format_error};
use piecelog_runtime::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::FileUsage;
use super::buffer::Phase;
use super::delegation::Delegation;
use crate::session::Session;
use crate::{Client, File, RequiredLocks};

/// Above this, each file buffers only one write at a time, and caches nothing.
const MAX_CHARGED_BYTES: u64 = 1 << 30;
/// A renewal that takes longer would extend the validity by too little.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(2);
const FAILED_RENEWAL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct DelegationTable {
    state: Mutex<State>,
    pub(super) charged_bytes: AtomicU64,
    pub(super) buffered_write_count: AtomicU64,
    pub(super) lost_buffer_count: AtomicU64,
    recall_count: AtomicU64,
}

#[derive(Default)]
struct State {
    holder: Option<u64>,
    usages: BTreeMap<FileKey, Weak<FileUsage>>,
    /// From before the acquisition until after the release.
    delegations: BTreeMap<FileKey, Arc<Delegation>>,
    /// The groups that have a running task for their renewals.
    renewed_groups: BTreeSet<GroupId>,
}

#[derive(Clone, Copy, Debug)]
pub struct WriteBackStatistics {
    pub delegation_count: u64,
    /// The memory of all buffers, including the committed data that they cache.
    pub buffer_bytes: u64,
    /// This and the following counts are totals since the start of the client.
    pub buffered_write_count: u64,
    pub recall_count: u64,
    pub lost_buffer_count: u64,
}

impl Client {
    /// Waits until all buffered writes are committed. Fails if any is lost meanwhile, or after the timeout.
    pub async fn commit_buffers(&self) -> Result<()> {
        let table = &self.session.delegations;
        let previous_count = table.lost_buffer_count.load(Relaxed);
        let delegations = table.list_delegations();
        let commits = delegations.iter().map(|delegation| delegation.commit_buffer());
        join_all(Vec::from_iter(commits)).await.into_iter().collect::<Result<()>>()?;
        match table.lost_buffer_count.load(Relaxed) - previous_count {
            0 => Ok(()),
            count => Err(format_error!(
                OutcomeUnknown,
                "the buffered writes to {count} files may be lost"
            )),
        }
    }

    pub fn get_write_back_statistics(&self) -> WriteBackStatistics {
        let table = &self.session.delegations;
        WriteBackStatistics {
            delegation_count: table.state.lock().delegations.len() as u64,
            buffer_bytes: table.charged_bytes.load(Relaxed),
            buffered_write_count: table.buffered_write_count.load(Relaxed),
            recall_count: table.recall_count.load(Relaxed),
            lost_buffer_count: table.lost_buffer_count.load(Relaxed),
        }
    }
}

impl DelegationTable {
    pub(super) fn get_holder(&self, session: &Session) -> u64 {
        *self.state.lock().holder.get_or_insert_with(|| session.environment.generate_random())
    }

    /// Commits any buffer of the file `key`, and returns the token with which to query its status.
    pub(crate) async fn commit_buffer(&self, key: FileKey) -> Result<Option<DelegationToken>> {
        let Some(delegation) = self.find_delegation(key) else { return Ok(None) };
        Box::pin(delegation.commit_buffer()).await?;
        Ok(Some(delegation.token))
    }

    /// Commits each buffer with writes whose locks satisfy `is_selected`, until the client's timeout.
    pub(crate) async fn commit_locked_writes(&self, is_selected: impl Fn(&RequiredLocks) -> bool) {
        let mut delegations = self.list_delegations();
        delegations.retain(|delegation| delegation.has_batch(&is_selected));
        join_all(Vec::from_iter(delegations.iter().map(|delegation| delegation.commit_buffer())))
            .await;
    }

    pub(crate) async fn release_delegations(&self) {
        let delegations = self.list_delegations();
        join_all(Vec::from_iter(delegations.iter().map(|delegation| delegation.end_and_wait())))
            .await;
    }

    fn list_delegations(&self) -> Vec<Arc<Delegation>> {
        self.state.lock().delegations.values().cloned().collect()
    }

    pub(super) fn is_memory_low(&self) -> bool {
        self.charged_bytes.load(Relaxed) > MAX_CHARGED_BYTES
    }

    pub(super) fn find_delegation(&self, key: FileKey) -> Option<Arc<Delegation>> {
        self.state.lock().delegations.get(&key).cloned()
    }

    pub(super) fn acquire_usage(&self, file: &File) -> Arc<FileUsage> {
        let mut state = self.state.lock();
        let entry = state.usages.entry(file.key).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let (direct_writes, commits) = Default::default();
            let usage = Arc::new(FileUsage { file: file.clone(), direct_writes, commits });
            *entry = Arc::downgrade(&usage);
            usage
        })
    }

    /// Must follow the last close of the file `key`.
    pub(super) fn remove_usage(&self, key: FileKey) {
        let mut state = self.state.lock();
        if state.usages.get(&key).is_some_and(|usage| usage.strong_count() == 0) {
            state.usages.remove(&key);
            state.delegations.get(&key).inspect(|delegation| delegation.request_end());
        }
    }

    pub(super) fn record_sharing(&self, key: FileKey) {
        let usage = self.state.lock().usages.get(&key).and_then(Weak::upgrade);
        usage.inspect(|usage| usage.record_sharing());
    }

    /// Returns false if the client can have no further delegation of `file`.
    pub(super) fn start_delegation(&self, file: &File, version: Version) -> bool {
        let mut state = self.state.lock();
        if state.delegations.len() >= MAX_DELEGATION_COUNT
            || state.delegations.contains_key(&file.key)
        {
            return false;
        }
        let delegation = Arc::new(Delegation::new(file.clone()));
        state.delegations.insert(file.key, delegation.clone());
        drop(state);
        file.session.environment.spawn(delegation.run_lifetime(version)).detach();
        true
    }

    pub(super) fn remove_delegation(&self, key: FileKey) {
        self.state.lock().delegations.remove(&key);
    }

    pub(super) fn start_renewals(&self, File { session, key, .. }: &File) {
        if self.state.lock().renewed_groups.insert(key.group) {
            session.environment.spawn(renew_delegations(session.clone(), key.group)).detach();
        }
    }

    /// Returns the delegations in `group` that have been granted. If there are none, its task must end.
    fn list_renewals(&self, group: GroupId) -> Vec<Arc<Delegation>> {
        let mut state = self.state.lock();
        let is_granted = |delegation: &&Arc<Delegation>| {
            delegation.file.key.group == group && delegation.get_phase() > Phase::Acquiring
        };
        let delegations = Vec::from_iter(state.delegations.values().filter(is_granted).cloned());
        if delegations.is_empty() {
            state.renewed_groups.remove(&group);
        }
        delegations
    }
}

async fn renew_delegations(session: Arc<Session>, group: GroupId) {
    let table = &session.delegations;
    while let delegations = table.list_renewals(group)
        && !delegations.is_empty()
    {
        let held = delegations.iter().map(|delegation| HeldDelegation {
            file: delegation.file.key.id,
            token: delegation.token,
            is_ending: delegation.get_phase() >= Phase::Ending,
        });
        let request = RenewDelegations {
            group,
            holder: table.get_holder(&session),
            delegations: held.collect(),
        };
        let request_time = Instant::now();
        let renewal = session.router.poll_group(group, &request, request_time + RENEWAL_TIMEOUT);
        let Ok(ending_tokens) = renewal.await else {
            sleep_until(request_time + FAILED_RENEWAL_INTERVAL).await;
            continue;
        };
        for delegation in delegations {
            if !ending_tokens.contains(&delegation.token) {
                delegation.extend_validity(request_time);
            } else if delegation.get_phase() == Phase::Active {
                table.recall_count.fetch_add(1, Relaxed);
                table.record_sharing(delegation.file.key);
                delegation.request_end();
            }
        }
        sleep_until(request_time + MIN_RENEWAL_INTERVAL).await;
    }
}
