//! Removes the temporary files of writers that have ended, on the root leader.
//!
//! A writer locks its file right after creating it, and the lock ends with its lease. A file without
//! a lock in two consecutive scans is therefore abandoned. A writer that was paused for that long
//! gets an error, because only the rename of the file acknowledges its data. The staging
//! directory of a clone is abandoned once its temporary file is gone.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use piecelog_namespace::Namespace;
use piecelog_proto::log::locks::{FindLockConflict, Lock, LockKind, LockMode};
use piecelog_proto::namespace::{
    ChangeNamespace, EntryKey, Location, NamespaceChange, WRITER_LOCK_RANGE,
};
use piecelog_proto::path::is_temporary_name;
use piecelog_proto::{FileKey, LeaseId, RpcError};

use super::RootService;

const MAX_CONCURRENT_CHECKS: usize = 64;
/// A pause of this process counts as one tick.
const TICKS_PER_SCAN: u32 = 8;
/// No writer has this owner, so the query conflicts with the locks of every lease.
const QUERY_LOCK: Lock = Lock {
    kind: LockKind::Fcntl,
    owner: 0,
    process_id: 0,
    range: WRITER_LOCK_RANGE,
    mode: LockMode::Exclusive,
    is_ofd_wait: false,
};

impl RootService {
    pub(super) async fn remove_abandoned_files(&self) {
        let mut unlocked_files = BTreeSet::new();
        loop {
            let timeout = self.context.cluster_router.get_enforced_lease_timeout();
            for _ in 0..TICKS_PER_SCAN {
                tokio::time::sleep(timeout / TICKS_PER_SCAN).await;
            }
            let Ok(tree) = self.read_namespace(|namespace| namespace.tree.clone()) else { return };
            let checks = stream::iter(tree.list_temporary_files())
                .map(|(file, entry)| self.check_file(file, entry, unlocked_files.contains(&file)));
            let results: Vec<_> = checks.buffer_unordered(MAX_CONCURRENT_CHECKS).collect().await;
            unlocked_files = results.into_iter().flatten().collect();
            let list_directories =
                |namespace: &Namespace| namespace.tree.list_abandoned_directories();
            for entry in self.read_namespace(list_directories).unwrap_or_default() {
                self.remove_abandoned_entry(&entry).await;
            }
        }
    }

    /// Returns `file` if it is known to have no lock, and removes it if it also `was_unlocked`.
    async fn check_file(
        &self,
        file: FileKey,
        entry: EntryKey,
        was_unlocked: bool,
    ) -> Option<FileKey> {
        let query = FindLockConflict { file, lease: LeaseId(0), lock: QUERY_LOCK };
        let Ok(None) = self.context.call_group(file.group, &query).await else { return None };
        if was_unlocked {
            self.remove_abandoned_entry(&entry).await;
        }
        Some(file)
    }

    async fn remove_abandoned_entry(&self, entry: &EntryKey) {
        let error = self.remove_entry(entry).await.err();
        tracing::info!(?entry, ?error, "removing an abandoned temporary entry");
    }

    async fn remove_entry(&self, entry: &EntryKey) -> Result<(), RpcError> {
        let location = Location::from_name(entry.directory, &entry.name)?;
        let request = ChangeNamespace {
            request_id: self.context.environment.generate_random().into(),
            known_result_count: self
                .read_namespace(|namespace| namespace.results.get_total_count())?,
            change: match is_temporary_name(&entry.name) {
                true => NamespaceChange::Remove { location },
                false => NamespaceChange::RemoveTree { location },
            },
            options: Default::default(),
            leases: Vec::new(),
        };
        self.change_namespace(request).await.map(drop)
    }
}
