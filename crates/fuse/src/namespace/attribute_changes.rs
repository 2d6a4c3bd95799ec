//! Stores the owner, the mode and the times of an inode.

use std::time::SystemTime;

use fuser::asynchronous::RequestContext;
use fuser::{Errno, INodeNo, TimeOrNow};
use piecelog_proto::namespace::{AttributeChanges, Inode, ModificationTime, NamespaceChange};

use crate::caller::thread_status::ThreadStatus;
use crate::error::Result;
use crate::files::handles::OpenFile;
use crate::kernel_cache::attributes::{VersionStatus, build_attributes};
use crate::kernel_cache::nodes::Node;
use crate::locks::change_checks::confirm_fence;
use crate::namespace::Namespace;

const SETUID_BIT: u16 = libc::S_ISUID as u16;
const SETGID_BIT: u16 = libc::S_ISGID as u16;
const EXECUTABLE_SETGID_BITS: u16 = SETGID_BIT | libc::S_IXGRP as u16;

/// The times to set.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct TimeChanges {
    pub(crate) accessed: Option<TimeOrNow>,
    pub(crate) modified: Option<TimeOrNow>,
}

impl Namespace {
    /// Stores `changes` and `times`, and returns the updated node `number`. It also returns the
    /// latest status of the file, if it has needed that.
    pub(crate) async fn store_attributes(
        &self,
        user_id: Option<u32>,
        number: INodeNo,
        changes: AttributeChanges,
        times: TimeChanges,
    ) -> Result<(Node, Option<VersionStatus>)> {
        let node = self.kernel.get_node(number)?;
        // The kernel has authorized the caller from its cached owner, which may precede a `chown`.
        if node.entry.owner.is_some()
            && let Ok(entry) = self.fetch_inode(number).await
            && (Node { entry, ..node.clone() }).get_owner() != node.get_owner()
        {
            return Err(Errno::ESTALE);
        }
        let result = self.send_attributes(user_id, &node, changes, times).await;
        let (inode, status) = result.map_err(|error| self.request_new_lookup(&node, error))?;
        self.kernel.nodes.lock().get_node(number)?.record_inode(inode);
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
        let is_outside_group = is_outside_setgid_group(context, &node);
        if is_outside_group
            || mode & SETUID_BIT != 0
            || mode & EXECUTABLE_SETGID_BITS == EXECUTABLE_SETGID_BITS
        {
            let changes = AttributeChanges {
                clears_privileges: true,
                is_outside_group,
                ..Default::default()
            };
            let (inode, _) =
                self.send_attributes(user_id, &node, changes, Default::default()).await?;
            self.kernel.nodes.lock().get_node(number)?.record_inode(inode);
        }
        Ok(())
    }

    async fn send_attributes(
        &self,
        user_id: Option<u32>,
        node: &Node,
        mut changes: AttributeChanges,
        mut times: TimeChanges,
    ) -> Result<(Inode, Option<VersionStatus>)> {
        let locks = self.locks.table.list_change_locks(user_id, node.entry.get_file().as_slice());
        let status = match OpenFile::from_node(node).filter(|file| !file.is_snapshot()) {
            Some(open_file) => Some(confirm_fence(&open_file.file).await?.into()),
            None if times.modified.is_some() => Some(self.files.fetch_status(node).await?),
            None => None,
        };
        if let Some((time, status)) = times.modified.zip(status) {
            let (unix_ns, version) = (convert_to_unix_ns(time)?, status.version);
            changes.modified = Some(ModificationTime { unix_ns, version });
            // An access time that was never set follows the modification time, but not this change.
            if node.entry.accessed_unix_ns.is_none() && matches!(time, TimeOrNow::SpecificTime(_)) {
                times
                    .accessed
                    .get_or_insert(TimeOrNow::SpecificTime(build_attributes(node, status).atime));
            }
        }
        changes.accessed_unix_ns = times.accessed.map(convert_to_unix_ns).transpose()?;
        let change = NamespaceChange::SetAttributes { location: node.entry.id.into(), changes };
        Ok((self.apply_change(change, Default::default(), &locks).await?, status))
    }
}

/// Returns whether `node` has the setgid bit, and the caller is not known to be root or in its group.
pub(crate) fn is_outside_setgid_group(context: &RequestContext, node: &Node) -> bool {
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
