//! Computed attributes of a file, with which the MPI-IO layer continues on the native client.
//!
//! They are not listed. The kernel checks no permission for their namespace, so unlike a `user.`
//! attribute, they cost no request for the file's status.

use fuser::asynchronous::RequestContext;
use fuser::{Errno, INodeNo};
use piecelog_client::RequiredLocks;
use piecelog_proto::log::locks::LockKind;

use crate::caller::thread_status::find_process_id;
use crate::dispatch::Dispatcher;
use crate::error::{Result, convert_error};
use crate::files::handles::{Access, OpenFile};
use crate::locks::requests::LockRequest;

pub(crate) const LIBRARY_ATTRIBUTE_PREFIX: &str = "system.piecelog.";

impl Dispatcher {
    /// `name` follows [`LIBRARY_ATTRIBUTE_PREFIX`].
    pub(crate) async fn get_library_attribute(
        &self,
        context: &RequestContext,
        number: INodeNo,
        name: &str,
    ) -> Result<String> {
        let node = self.kernel.get_node(number)?;
        let key = node.entry.get_file().ok_or(Errno::ENODATA)?;
        let router = self.client.router();
        match name {
            // The ID in the client files, which a recovery does not change.
            "cluster_id" => Ok(router.pool().get_access().cluster_id.0.to_string()),
            // The number that selects this version in a path, and then the identity of the version.
            "version" => {
                let version = match OpenFile::from_node(&node).as_ref().map(|file| &file.access) {
                    Some(Access::Snapshot(pinned)) => pinned.get_status().version,
                    _ => node.find_fixed_version().ok_or(Errno::ENODATA)?,
                };
                let selector = node.tagged.as_ref().map_or(version, |tagged| tagged.tree.version);
                let cluster_id = router.get_public_id();
                Ok(format!("{selector} {cluster_id} {} {} {version}", key.group.0, key.id.0))
            }
            "change_locks" => {
                confirm_locks(self.locks.table.list_change_locks(context.uid(), &[key])).await
            }
            "read_locks" => {
                let process_id = || find_process_id(context.pid());
                let is_reader = |request: &LockRequest| {
                    request.kind == LockKind::Fcntl && Some(request.process_id) == process_id()
                };
                let holders = self.locks.table.list_holders(key, is_reader);
                confirm_locks(holders.into_iter().collect()).await
            }
            _ => Err(Errno::ENODATA),
        }
    }
}

/// Returns `1` if there are `locks` and otherwise `0`, or `ESTALE` if one of them is revoked.
async fn confirm_locks(locks: RequiredLocks) -> Result<String> {
    locks.confirm_locks().await.map_err(convert_error)?;
    Ok(u8::from(!locks.is_empty()).to_string())
}
