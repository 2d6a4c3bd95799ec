//! Authorizes a change of attributes against the current owner of its inode.
//!
//! The kernel has checked the owner that it has cached for the node, which may precede a `chown`.

use fuser::asynchronous::RequestContext;
use fuser::{Errno, OpenFlags};
use piecelog_proto::namespace::Owner;
use rustix::thread::CapabilitySet;

use crate::caller::thread_status::{ThreadStatus, is_id_mapped};
use crate::error::Result;
use crate::kernel_cache::nodes::Node;
use crate::namespace::open_permissions::require_open_permission;

pub(crate) struct ChangePermissions<'a> {
    pub(crate) context: &'a RequestContext,
    /// Has the current inode.
    pub(crate) node: Node,
    /// Whether the node had that owner before the request. The kernel's decision then stands for a
    /// caller that the mount cannot inspect.
    pub(crate) is_owner_unchanged: bool,
}

impl ChangePermissions<'_> {
    /// Returns whether the caller is root or the owner.
    pub(crate) fn is_owner(&self) -> bool {
        self.context.uid().is_none_or(|id| [0, self.node.get_owner().user_id].contains(&id))
    }

    /// Concerns the mode, ACLs and specific times.
    pub(crate) fn require_owner(&self) -> Result<()> {
        require_permission(self.is_owner() || self.has_capability(CapabilitySet::FOWNER))
    }

    /// Concerns a change of both times to the current one, for which write permission suffices.
    pub(crate) fn require_writer(&self) -> Result<()> {
        match self.context.uid().zip(self.context.gid()) {
            Some((user_id, group_id)) if !self.is_owner_unchanged => {
                let (caller, flags) = (Owner { user_id, group_id }, OpenFlags(libc::O_WRONLY));
                require_open_permission(self.context.pid(), caller, &self.node, &self.node, flags)
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn require_owner_change(&self, new_owner: Owner) -> Result<()> {
        let owner = self.node.get_owner();
        require_permission(
            self.is_owner()
                && new_owner.user_id == owner.user_id
                && (new_owner.group_id == owner.group_id || self.is_member(new_owner.group_id))
                || self.has_capability(CapabilitySet::CHOWN),
        )
    }

    /// Returns whether the setgid bit survives a change of the mode or of the access ACL.
    pub(crate) fn may_keep_setgid(&self) -> bool {
        self.is_member(self.node.get_owner().group_id) || self.has_capability(CapabilitySet::FSETID)
    }

    fn is_member(&self, group_id: u32) -> bool {
        self.context.gid() == Some(group_id)
            || self.inspect_caller(|status| status.group_ids.contains(&group_id))
    }

    /// A capability applies only to the inodes whose owner is mapped in the caller's user namespace.
    /// As in Linux, `FOWNER` needs no mapping of the group.
    fn has_capability(&self, capability: CapabilitySet) -> bool {
        let (thread_id, owner) = (self.context.pid(), self.node.get_owner());
        self.context.uid().is_none_or(|id| id == 0)
            || self.inspect_caller(|status| {
                status.capabilities.contains(capability)
                    && is_id_mapped(thread_id, "uid_map", owner.user_id)
                    && (capability == CapabilitySet::FOWNER
                        || is_id_mapped(thread_id, "gid_map", owner.group_id))
            })
    }

    fn inspect_caller(&self, is_permitted: impl FnOnce(ThreadStatus) -> bool) -> bool {
        ThreadStatus::read(self.context.pid()).map_or(self.is_owner_unchanged, is_permitted)
    }
}

fn require_permission(is_permitted: bool) -> Result<()> {
    is_permitted.then_some(()).ok_or(Errno::EPERM)
}
