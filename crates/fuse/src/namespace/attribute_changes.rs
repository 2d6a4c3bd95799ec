//! Stores the owner, the mode and the times of an inode.

use std::time::{Instant, SystemTime};

use fuser::asynchronous::RequestContext;
use fuser::{Errno, INodeNo, TimeOrNow};
use piecelog_client::{ErrorKind, Location};
use piecelog_proto::namespace::{
    AttributeChanges, ChangeOptions, ExpectedEntry, Inode, ModificationTime, NamespaceChange,
    Owner, Precondition,
};

use crate::caller::thread_status::ThreadStatus;
use crate::error::{Result, convert_error, convert_namespace_error};
use crate::files::handles::OpenFile;
use crate::kernel_cache::attributes::{VersionStatus, build_attributes};
use crate::kernel_cache::nodes::Node;
use crate::locks::change_checks::confirm_fence;
use crate::namespace::Namespace;
use crate::namespace::change_permissions::ChangePermissions;

const SETUID_BIT: u16 = libc::S_ISUID as u16;
const SETGID_BIT: u16 = libc::S_ISGID as u16;
const EXECUTABLE_SETGID_BITS: u16 = SETGID_BIT | libc::S_IXGRP as u16;

/// The times to set.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct TimeChanges {
    pub(crate) accessed: Option<TimeOrNow>,
    pub(crate) modified: Option<TimeOrNow>,
}

/// The attributes that a call sets.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct AttributeRequest {
    pub(crate) mode: Option<u16>,
    pub(crate) user_id: Option<u32>,
    pub(crate) group_id: Option<u32>,
    pub(crate) times: TimeChanges,
    /// Whether the times are the effect of a truncation, which the kernel has authorized.
    pub(crate) is_truncation: bool,
}

impl AttributeRequest {
    /// Fails unless `permissions` allow the request. `status` must be present with a modification time.
    fn build_changes(
        mut self,
        permissions: &ChangePermissions,
        status: Option<VersionStatus>,
    ) -> Result<AttributeChanges> {
        let (node, now) = (&permissions.node, Some(TimeOrNow::Now));
        let is_touch = self.times == TimeChanges { accessed: now, modified: now };
        let sets_times = self.times != TimeChanges::default() && !self.is_truncation;
        if self.mode.is_some() || sets_times && !is_touch {
            permissions.require_owner()?;
        } else if sets_times {
            permissions.require_writer()?;
        }
        let mut changes = AttributeChanges { mode: self.mode, ..Default::default() };
        if self.mode.is_some_and(|mode| mode & SETGID_BIT != 0) && !permissions.may_keep_setgid() {
            changes.mode = self.mode.map(|mode| mode & !SETGID_BIT);
        }
        if self.user_id.or(self.group_id).is_some() {
            let old_owner = node.get_owner();
            let owner = Owner {
                user_id: self.user_id.unwrap_or(old_owner.user_id),
                group_id: self.group_id.unwrap_or(old_owner.group_id),
            };
            permissions.require_owner_change(owner)?;
            changes.owner = Some(owner).filter(|&owner| owner != old_owner);
            changes.clears_privileges = true;
        }
        changes.clears_privileges |= self == Self::default() && permissions.is_owner();
        changes.is_outside_group =
            changes.clears_privileges && is_outside_setgid_group(permissions.context, node);
        if let Some((time, status)) = self.times.modified.zip(status) {
            let (unix_ns, version) = (convert_to_unix_ns(time)?, status.version);
            changes.modified = Some(ModificationTime { unix_ns, version });
            // An access time that was never set follows the modification time, but not this change.
            if node.entry.accessed_unix_ns.is_none() && matches!(time, TimeOrNow::SpecificTime(_)) {
                let accessed = build_attributes(node, status).atime;
                self.times.accessed.get_or_insert(TimeOrNow::SpecificTime(accessed));
            }
        }
        changes.accessed_unix_ns = self.times.accessed.map(convert_to_unix_ns).transpose()?;
        Ok(changes)
    }
}

impl Namespace {
    /// Stores `request`, and returns the updated node `number`. It also returns the latest status of the
    /// file, if it has needed that.
    pub(crate) async fn store_attributes(
        &self,
        context: &RequestContext,
        number: INodeNo,
        request: AttributeRequest,
    ) -> Result<(Node, Option<VersionStatus>)> {
        let node = self.kernel.get_node(number)?;
        let store = async {
            let status = match confirm_writable_open(&node).await? {
                None if request.times.modified.is_some() => {
                    Some(self.files.fetch_status(&node).await?)
                }
                status => status,
            };
            let build_change = |permissions: &ChangePermissions, location| {
                let changes = request.build_changes(permissions, status)?;
                Ok(NamespaceChange::SetAttributes { location, changes })
            };
            Ok((self.change_current_inode(context, number, build_change).await?, status))
        };
        let (inode, status) = store.await.map_err(|error| self.request_new_lookup(&node, error))?;
        Ok((Node { entry: inode, ..node }, status))
    }

    /// Must precede each change of the content of the node `number`. It clears the setuid and setgid
    /// bits of the last known mode, unless the caller is root.
    pub(crate) async fn clear_privileges(
        &self,
        context: &RequestContext,
        number: INodeNo,
    ) -> Result<()> {
        let (mode, user_id) =
            (self.kernel.nodes.lock().get_node(number)?.entry.mode, context.uid());
        if mode & (SETUID_BIT | SETGID_BIT) == 0 || user_id == Some(0) {
            return Ok(());
        }
        let node = self.kernel.get_node(number)?;
        if mode & SETUID_BIT != 0
            || mode & EXECUTABLE_SETGID_BITS == EXECUTABLE_SETGID_BITS
            || is_outside_setgid_group(context, &node)
        {
            confirm_writable_open(&node).await?;
            let build_change = |permissions: &ChangePermissions, location| {
                let changes = AttributeChanges {
                    clears_privileges: true,
                    is_outside_group: is_outside_setgid_group(context, &permissions.node),
                    ..Default::default()
                };
                Ok(NamespaceChange::SetAttributes { location, changes })
            };
            self.change_current_inode(context, number, build_change).await?;
        }
        Ok(())
    }

    /// Applies the result of `build_change` to the inode of the node `number`, while that has the owner
    /// which `build_change` has seen. Returns the new inode.
    pub(crate) async fn change_current_inode(
        &self,
        context: &RequestContext,
        number: INodeNo,
        build_change: impl Fn(&ChangePermissions, Location) -> Result<NamespaceChange>,
    ) -> Result<Inode> {
        let node = self.kernel.get_node(number)?;
        let (location, key) = (Location::from(node.entry.id), node.entry.get_file());
        let locks = self.locks.table.list_change_locks(context.uid(), key.as_slice());
        let deadline = Instant::now() + self.client.options().timeout;
        let mut entry = match self.files.names.get_child(node.entry.id, &node.key).await {
            Err(error) if error.kind == ErrorKind::NotFound => node.entry,
            result => result.map_err(convert_error)?.0,
        };
        let inode = loop {
            let current = Node { entry, ..node.clone() };
            let is_owner_unchanged = current.get_owner() == node.get_owner();
            let permissions = ChangePermissions { context, node: current, is_owner_unchanged };
            let change = build_change(&permissions, location.clone())?;
            let mut options =
                ChangeOptions { author: self.files.names.get_id(), ..Default::default() };
            if self.client.router().get_map().has_format_version(5) {
                let expected = ExpectedEntry::Owner(entry.owner);
                options.preconditions.push(Precondition { location: location.clone(), expected });
            }
            match self.client.change_namespace_under_locks(change, options, &locks).await {
                Err(error) if error.kind == ErrorKind::Conflict && Instant::now() < deadline => {}
                result => break result.map_err(convert_namespace_error)?,
            }
            let result = self.client.resolve_location(&location.to_last_entry(), false).await;
            entry = result.map_err(convert_error)?.inode;
        };
        // `clear_privileges` needs the mode in the nodes of the file's writers too.
        let is_writer = |other: &OpenFile| Some(other.file.key()) == key && !other.is_snapshot();
        let writers = self.files.opens.list_items(is_writer);
        let mut nodes = self.kernel.nodes.lock();
        for &number in writers.iter().filter_map(|writer| writer.number.get()).chain([&number]) {
            if let Ok(node) = nodes.get_node(number) {
                node.record_inode(inode);
            }
        }
        Ok(inode)
    }
}

/// If `node` is open for the latest version, returns its status. Fails if a restore has fenced that
/// open, or if it has lost buffered writes.
async fn confirm_writable_open(node: &Node) -> Result<Option<VersionStatus>> {
    let Some(open_file) = OpenFile::from_node(node).filter(|file| !file.is_snapshot()) else {
        return Ok(None);
    };
    let status = confirm_fence(&open_file.file).await?;
    open_file.require_intact_buffer().map(|()| Some(status.into()))
}

/// Returns whether `node` has the setgid bit, and the caller is not known to be root or in its group.
fn is_outside_setgid_group(context: &RequestContext, node: &Node) -> bool {
    let group_id = || node.get_owner().group_id;
    node.entry.mode & SETGID_BIT != 0
        && context.uid() != Some(0)
        && context.gid() != Some(group_id())
        && !ThreadStatus::read(context.pid())
            .is_ok_and(|status| status.group_ids.contains(&group_id()))
}

fn convert_to_unix_ns(time: TimeOrNow) -> Result<i64> {
    let time = match time {
        TimeOrNow::SpecificTime(time) => time,
        // A later commit in the same millisecond must not get an earlier time.
        TimeOrNow::Now => {
            let unix_ns = convert_to_unix_ns(TimeOrNow::SpecificTime(SystemTime::now()))?;
            return Ok(unix_ns - unix_ns % 1_000_000);
        }
    };
    let unix_ns = match time.duration_since(SystemTime::UNIX_EPOCH) {
        Ok(distance) => distance.as_nanos() as i128,
        Err(error) => -(error.duration().as_nanos() as i128),
    };
    unix_ns.try_into().map_err(|_| Errno::EINVAL)
}
