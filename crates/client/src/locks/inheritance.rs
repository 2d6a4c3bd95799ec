//! Lets one process continue the locks of another that was killed.
//!
//! A holder reports each lease before it sends a request under it, each grant before it returns, and
//! each release before it is sent. The log group therefore has at least the reported locks, unless
//! they are revoked, and it has them under the reported leases. It also reports each change under the
//! locks before it is sent, and the successor cancels those before it releases a lock.

use std::collections::BTreeMap;
use std::ops::Range;

use piecelog_proto::log::LeaseHandle;
use piecelog_proto::log::locks::{InheritLocks, LockKind, LockMode, REMOVAL_MARKER};
use piecelog_proto::{FileKey, Result};
use serde::{Deserialize, Serialize};

use super::LockHolder;
use super::holder::State;
use super::sent_changes::SavedChange;
use crate::lease::LeaseError;
use crate::{Client, File};

/// The state of a [`LockHolder`]. It contains the secrets of leases.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedHolder {
    file: FileKey,
    kind: LockKind,
    owner: u64,
    process_id: u32,
    ranges: Vec<(Range<u64>, LockMode)>,
    leases: Vec<LeaseHandle>,
    changes: Vec<SavedChange>,
}

impl SavedHolder {
    /// Makes the restored holder release all of its locks.
    pub fn discard_locks(&mut self) {
        self.ranges.clear();
    }
}

pub(super) type HolderObserver = Box<dyn Fn(SavedHolder) + Send + Sync>;

impl LockHolder {
    /// Like [`Self::new`]. `observer` receives each state that a successor needs, and must not call the holder.
    pub fn with_observer(
        file: &File,
        kind: LockKind,
        observer: impl Fn(SavedHolder) + Send + Sync + 'static,
    ) -> Self {
        let owner = file.session.environment.generate_random();
        Self::from_owner(file, kind, owner, Some(Box::new(observer)))
    }

    /// Rebuilds a holder without a request. [`Self::inherit_locks`] must precede its first use.
    pub fn from_saved(
        client: &Client,
        saved: SavedHolder,
        observer: impl Fn(SavedHolder) + Send + Sync + 'static,
    ) -> Self {
        let file = client.attach_file(saved.file, 0);
        let holder = Self::from_owner(&file, saved.kind, saved.owner, Some(Box::new(observer)));
        let mut state = holder.0.state.lock();
        state.ranges = saved.ranges.into_iter().collect();
        (state.process_id, state.used_leases) = (saved.process_id, saved.leases);
        state.sent_changes =
            saved.changes.into_iter().map(|change| (Default::default(), change)).collect();
        state.add_unreleased_range(0..REMOVAL_MARKER.range.start);
        drop(state);
        holder
    }

    /// Moves the locks of all restored `holders` of one client to its own leases, and ends the earlier
    /// leases with their pins and requests. It may be repeated after a failure.
    pub async fn inherit_locks(holders: &[Self]) -> Result<()> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for holder in holders {
            groups.entry(holder.0.file.key.group).or_default().push(holder);
        }
        for holders in groups.values() {
            // If the new lease ends, the next attempt takes another.
            while let Err(error) = inherit_group_locks(holders).await {
                if let LeaseError::Failed(error) = error {
                    return Err(error);
                }
            }
        }
        holders.iter().for_each(Self::cancel_inherited_changes);
        holders.iter().for_each(Self::spawn_releases);
        Ok(())
    }

    pub(super) fn record_lease(&self, lease: LeaseHandle) {
        let mut state = self.0.state.lock();
        if !state.used_leases.contains(&lease) {
            state.used_leases.push(lease);
            self.save_state(&state);
        }
    }

    pub(super) fn save_state(&self, state: &State) {
        let Some(observer) = &self.0.observer else { return };
        observer(SavedHolder {
            file: self.0.file.key,
            kind: self.0.kind,
            owner: self.0.owner,
            process_id: state.process_id,
            ranges: state.ranges.iter().map(|(range, &mode)| (range.clone(), mode)).collect(),
            leases: state.used_leases.clone(),
            changes: state.sent_changes.iter().map(|&(_, change)| change).collect(),
        });
    }
}

async fn inherit_group_locks(holders: &[&LockHolder]) -> Result<(), LeaseError> {
    let file = &holders[0].0.file;
    let (group, deadline) = (file.key.group, file.session.compute_deadline());
    let lease = file.acquire_lease(deadline).await?;
    let mut previous_leases = BTreeMap::new();
    for holder in holders {
        holder.record_lease(lease.get_handle());
        let state = holder.0.state.lock();
        previous_leases.extend(state.used_leases.iter().map(|&handle| (handle.id, handle)));
    }
    previous_leases.remove(&lease.id);
    for previous in previous_leases.into_values() {
        lease.send_request(deadline, |header| InheritLocks { header, group, previous }).await?;
    }
    Ok(())
}
