//! Checks the requests of restricted tokens against what the root group says about their files.
//!
//! A replica keeps each answer for [`VALIDITY_DURATION`], and renews it in the background while it is in
//! use. A denial, and the first request of a connection, always get a new answer. Without a majority of
//! the root group, the newest known answer stays in force, so that open files stay usable.
//!
//! The live mode of a file governs its history. A version that only directory tags retain also needs a
//! tag whose modes permit the read.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_proto::access::{Caller, FileAccess, FilePermissions, GetFilePermissions};
use piecelog_proto::{FileId, FileKey, GroupId, RpcError, Version, format_error};
use piecelog_rpc::ClientIdentity;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::LogGroup;

const VALIDITY_DURATION: Duration = Duration::from_secs(5);
/// With the two timeouts, a renewal ends within [`VALIDITY_DURATION`].
const RENEWAL_AGE: Duration = Duration::from_secs(3);
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(1);
const REPLICA_TIMEOUT: Duration = Duration::from_millis(500);
/// An answer that has not been renewed or extended for this long is never used again.
const MAX_FALLBACK_AGE: Duration = Duration::from_secs(600);
const MAX_ENTRY_COUNT: usize = 1 << 18;

/// By token ID and file.
#[derive(Default)]
pub(super) struct PermissionCache(Mutex<FxHashMap<(u64, FileId), CacheEntry>>);

struct CacheEntry {
    permissions: FilePermissions,
    /// When the request for `permissions` began.
    request_time: Instant,
    is_renewing: bool,
}

impl PermissionCache {
    /// Returns a confirmed `answer` itself, because one with a higher revision may be about another
    /// version. Otherwise it returns the newest known one.
    fn record_answer(
        &self,
        key: (u64, FileId),
        answer: Option<FilePermissions>,
        is_confirmed: bool,
        request_time: Instant,
    ) -> FilePermissions {
        let newest = self.merge_answer(key, answer.clone(), request_time);
        answer.filter(|_| is_confirmed).or(newest).unwrap_or_default()
    }

    /// Keeps the answer with the higher revision, and returns it.
    fn merge_answer(
        &self,
        key: (u64, FileId),
        answer: Option<FilePermissions>,
        request_time: Instant,
    ) -> Option<FilePermissions> {
        let mut entries = self.0.lock();
        let known =
            entries.remove(&key).filter(|old| old.request_time.elapsed() < MAX_FALLBACK_AGE);
        let known = known.map(|entry| entry.permissions);
        let permissions = known.into_iter().chain(answer).max_by_key(|answer| answer.revision)?;
        if entries.len() >= MAX_ENTRY_COUNT {
            entries.retain(|_, entry| entry.request_time.elapsed() < VALIDITY_DURATION);
            if entries.len() >= MAX_ENTRY_COUNT / 2 {
                entries.clear();
            }
        }
        let entry =
            CacheEntry { permissions: permissions.clone(), request_time, is_renewing: false };
        entries.insert(key, entry);
        Some(permissions)
    }
}

impl LogGroup {
    /// Returns false if the request must await [`Self::check_file_access`].
    pub(super) fn has_cached_permission(
        self: &Arc<Self>,
        client: &ClientIdentity,
        file: FileKey,
        access: FileAccess,
    ) -> bool {
        let held_version = self.find_held_version(&client.caller, file, access);
        let mut entries = self.permission_cache.0.lock();
        let Some(entry) = entries.get_mut(&(client.caller.token_id, file.id)) else { return false };
        let age = entry.request_time.elapsed();
        if age >= VALIDITY_DURATION
            || Some(entry.request_time) <= client.connection_time
            || !is_permitted(&entry.permissions, client, access, held_version)
        {
            return false;
        }
        if age >= RENEWAL_AGE && !std::mem::replace(&mut entry.is_renewing, true) {
            let (group, caller) = (self.clone(), client.caller.clone());
            let renewal =
                async move { group.fetch_permissions(&caller, file, access, held_version).await };
            self.context.environment.spawn(renewal).detach();
        }
        true
    }

    pub(super) async fn check_file_access(
        &self,
        client: &ClientIdentity,
        file: FileKey,
        access: FileAccess,
    ) -> Result<(), RpcError> {
        let held_version = self.find_held_version(&client.caller, file, access);
        let (permissions, is_confirmed) =
            self.fetch_permissions(&client.caller, file, access, held_version).await;
        if is_permitted(&permissions, client, access, held_version) {
            return Ok(());
        }
        let id = file.id;
        if !is_confirmed {
            let message =
                format!("the root group has not confirmed the access to the file with ID {id}");
            return Err(RpcError::Refused(message));
        }
        if !permissions.has_inode {
            return self.check_access_without_inode(&client.caller, id, access).await;
        }
        let action = match access {
            FileAccess::Stat if !permissions.has_path => return Err(describe_removal(id)),
            FileAccess::Stat => "look up",
            FileAccess::Lock => "lock",
            FileAccess::Read | FileAccess::ReadVersion(_) => "read",
            FileAccess::Write | FileAccess::WriteFromVersion(_) => "change",
        };
        Err(format_error!(
            PermissionDenied,
            "the token {:?} may not {action} the file with ID {id}",
            client.caller.token_name
        )
        .into())
    }

    /// A file without an inode may be spare, an incomplete clone, or about to be deleted. Once it is
    /// deleted, only pinned versions remain, and a repeated change must still get its stored result (I2).
    async fn check_access_without_inode(
        &self,
        caller: &Caller,
        id: FileId,
        access: FileAccess,
    ) -> Result<(), RpcError> {
        self.replica.wait_for_read_barrier().await?;
        if !self.replica.read_state().is_deleted(id) {
            return Err(RpcError::Refused(format!("the file with ID {id} has no inode")));
        }
        match access {
            FileAccess::Stat
            | FileAccess::Lock
            | FileAccess::Write
            | FileAccess::WriteFromVersion(_) => Ok(()),
            FileAccess::ReadVersion(version)
                if self.list_token_pins(caller, id).contains(&version) =>
            {
                Ok(())
            }
            FileAccess::Read | FileAccess::ReadVersion(_) => Err(describe_removal(id)),
        }
    }

    /// Also returns whether a majority of the root group has confirmed the permissions.
    async fn fetch_permissions(
        &self,
        caller: &Caller,
        file: FileKey,
        access: FileAccess,
        held_version: Option<Version>,
    ) -> (FilePermissions, bool) {
        let scope = caller.scope.clone().expect("only a restricted token is checked");
        let version = if let FileAccess::ReadVersion(version) = access {
            Some(version)
        } else {
            held_version
        };
        let holding_trees = held_version.map_or(Vec::new(), |version| {
            let tree_holds = self.replica.read_state().tree_holds().clone();
            tree_holds.list_holding_trees(file.id, version)
        });
        let mut request =
            GetFilePermissions { scope, file, version, holding_trees, allow_stale: false };
        let (context, request_time) = (&self.context, Instant::now());
        let deadline = request_time + MAJORITY_TIMEOUT;
        let mut answer = context.call_group_until(GroupId::ROOT, &request, deadline).await.ok();
        let is_confirmed = answer.is_some();
        if !is_confirmed {
            request.allow_stale = true;
            let deadline = Instant::now() + REPLICA_TIMEOUT;
            answer = context.call_group_directly(GroupId::ROOT, &request, deadline).await.ok();
        }
        let add_pinned_versions = |permissions: &mut FilePermissions| {
            if permissions.is_readable && request.holding_trees.is_empty() {
                permissions.readable_versions.extend(held_version);
            } else if permissions.is_readable || !permissions.has_path {
                permissions.readable_versions.extend(self.list_token_pins(caller, file.id));
            }
            permissions.readable_versions.sort_unstable();
            permissions.readable_versions.dedup();
        };
        answer.iter_mut().for_each(add_pinned_versions);
        let key = (caller.token_id, file.id);
        let mut permissions =
            self.permission_cache.record_answer(key, answer, is_confirmed, request_time);
        if !is_confirmed && permissions.is_readable {
            add_pinned_versions(&mut permissions);
        }
        (permissions, is_confirmed)
    }

    /// Returns the version of `access` if only pins and trees retain it, and modes bind `caller`.
    fn find_held_version(
        &self,
        caller: &Caller,
        file: FileKey,
        access: FileAccess,
    ) -> Option<Version> {
        let (FileAccess::ReadVersion(version) | FileAccess::WriteFromVersion(version)) = access
        else {
            return None;
        };
        caller.scope.as_ref()?.user.as_ref().filter(|user| user.user_id != 0)?;
        let is_held = self.replica.read_state().is_only_held(file.id, version);
        // A root leader of format version 4 ignores `holding_trees`.
        (is_held && self.context.cluster_router.get_map().has_format_version(5)).then_some(version)
    }

    fn list_token_pins(&self, caller: &Caller, file: FileId) -> Vec<Version> {
        let scanner = self.replica.read_state().create_pin_scanner();
        scanner.list_token_pins(file, caller.token_id)
    }
}

fn is_permitted(
    permissions: &FilePermissions,
    client: &ClientIdentity,
    access: FileAccess,
    held_version: Option<Version>,
) -> bool {
    let is_exempt = client.checks_modes && permissions.is_owned;
    permissions.permits(access, client.checks_modes)
        && held_version
            .is_none_or(|version| is_exempt || permissions.readable_versions.contains(&version))
}

fn describe_removal(id: FileId) -> RpcError {
    format_error!(NotFound, "the file with ID {id} has been removed").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newer_answer_about_the_status_denies_no_confirmed_read_of_a_tagged_version() {
        let (cache, key, time) = (PermissionCache::default(), (1, FileId(1)), Instant::now());
        let for_status = FilePermissions { revision: 8, ..Default::default() };
        let for_read = FilePermissions {
            revision: 7,
            readable_versions: vec![Version(3)],
            ..Default::default()
        };
        cache.record_answer(key, Some(for_status.clone()), true, time);
        assert_eq!(cache.record_answer(key, Some(for_read.clone()), true, time), for_read);
        assert_eq!(cache.record_answer(key, Some(for_read), false, time), for_status);
    }
}
