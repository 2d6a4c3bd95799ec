//! The targets of symbolic links, and extended attributes.

use std::ffi::{OsStr, OsString};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use fuser::asynchronous::RequestContext;
use fuser::{Errno, INodeNo, XattrFlags};
use piecelog_proto::namespace::{
    ACCESS_ACL_NAME, DEFAULT_ACL_NAME, ExtendedAttributeChange, Inode, InodeDetails,
    NamespaceChange,
};

use crate::caller::helper_threads::is_own_thread;
use crate::error::{Result, convert_error};
use crate::files::handles::OpenFile;
use crate::namespace::Namespace;
use crate::namespace::change_permissions::ChangePermissions;

/// Lets a library continue on a file with the native client. It is computed, and not listed.
const FILE_KEY_NAME: &str = "user.piecelog.file_key";
/// Like [`FILE_KEY_NAME`]. It lets `piecelog sync` find a directory of a mount in its store.
const DIRECTORY_KEY_NAME: &str = "user.piecelog.directory_key";

impl Namespace {
    pub(crate) async fn read_link(&self, number: INodeNo) -> Result<PathBuf> {
        let node = self.kernel.get_node(number)?;
        let details = self.fetch_details(number, &node.entry).await;
        let details = details.map_err(|error| self.request_new_lookup(&node, error))?;
        details.link_target.as_ref().map(PathBuf::from).ok_or(Errno::EINVAL)
    }

    pub(crate) async fn get_extended_attribute(
        &self,
        thread_id: u32,
        number: INodeNo,
        name: &OsStr,
    ) -> Result<Vec<u8>> {
        // After `EOPNOTSUPP`, `ls -l` stops asking for the security label of each entry.
        name.to_str().ok_or(Errno::ENODATA)?;
        let name = parse_attribute_name(name)?;
        if name == FILE_KEY_NAME {
            let node = self.kernel.get_node(number)?;
            let key =
                node.entry.get_file().filter(|_| node.selector.is_none()).ok_or(Errno::ENODATA)?;
            let cluster_id = self.client.router().get_public_id();
            return Ok(format!("{cluster_id} {} {}", key.group.0, key.id.0).into());
        }
        if name == DIRECTORY_KEY_NAME {
            let node = self.kernel.get_node(number)?;
            let is_live_directory = node.entry.is_directory() && node.selector.is_none();
            let cluster_id = self.client.router().get_public_id();
            let key = is_live_directory.then(|| format!("{cluster_id} {}", node.entry.id.0).into());
            return key.ok_or(Errno::ENODATA);
        }
        if is_own_thread(thread_id) {
            // A helper thread must not wait for a group. The kernel does not cache this error in its
            // permission check, and continues with the thread's capabilities.
            let has_attributes = self.kernel.get_node(number)?.entry.has_extended_attributes;
            return Err(if has_attributes { Errno::EACCES } else { Errno::ENODATA });
        }
        let details = self.fetch_extended_attributes(number).await?;
        details.extended_attributes.get(name).map(|value| value.to_vec()).ok_or(Errno::ENODATA)
    }

    pub(crate) async fn list_extended_attributes(
        &self,
        user_id: Option<u32>,
        number: INodeNo,
    ) -> Result<Vec<OsString>> {
        let details = self.fetch_extended_attributes(number).await?;
        let is_visible = |name: &&String| user_id == Some(0) || !name.starts_with("trusted.");
        Ok(details.extended_attributes.keys().filter(is_visible).map(OsString::from).collect())
    }

    /// A `value` of `None` removes the attribute.
    pub(crate) async fn set_extended_attribute(
        &self,
        context: &RequestContext,
        number: INodeNo,
        name: &OsStr,
        value: Option<&[u8]>,
        flags: XattrFlags,
        clears_setgid: bool,
    ) -> Result<()> {
        let (node, name) = (self.kernel.get_node(number)?, parse_attribute_name(name)?);
        if node.selector.is_some() {
            return Err(Errno::EROFS);
        }
        if [FILE_KEY_NAME, DIRECTORY_KEY_NAME].contains(&name) {
            return Err(Errno::EPERM);
        }
        let must_exist = match value {
            // The removal of an absent ACL succeeds.
            None => (!name.starts_with("system.")).then_some(true),
            Some(_) if flags.contains(XattrFlags::XATTR_REPLACE) => Some(true),
            Some(_) => flags.contains(XattrFlags::XATTR_CREATE).then_some(false),
        };
        if let Some(open_file) = OpenFile::from_node(&node) {
            open_file.require_intact_buffer()?;
        }
        let build_change = |permissions: &ChangePermissions, location| {
            // For any other attribute, the kernel has fetched the mode and the owner.
            if [ACCESS_ACL_NAME, DEFAULT_ACL_NAME].contains(&name) {
                permissions.require_owner()?;
            }
            // The kernel also asks for that with a default ACL, which no local file system does.
            let clears_setgid = name == ACCESS_ACL_NAME
                && value.is_some()
                && (clears_setgid && permissions.is_owner_unchanged
                    || !permissions.may_keep_setgid());
            let (name, value) = (name.into(), value.map(Bytes::copy_from_slice));
            let change = ExtendedAttributeChange { name, value, must_exist, clears_setgid };
            Ok(NamespaceChange::SetExtendedAttribute { location, change })
        };
        match self.change_current_inode(context, number, build_change).await {
            Err(Errno::ENOENT) if must_exist == Some(true) => Err(Errno::ENODATA),
            result => result.map(drop).map_err(|error| self.request_new_lookup(&node, error)),
        }
    }

    /// `inode` is that of the node `number`.
    async fn fetch_details(&self, number: INodeNo, inode: &Inode) -> Result<Arc<InodeDetails>> {
        let tagged = self.kernel.nodes.lock().get_node(number)?.tagged.clone();
        match tagged {
            Some(tagged) => Ok(tagged.entry.details.clone().into()),
            None => self.files.names.get_details(inode).await.map_err(convert_error),
        }
    }

    async fn fetch_extended_attributes(&self, number: INodeNo) -> Result<Arc<InodeDetails>> {
        let inode = self.fetch_inode(number).await?;
        match self.fetch_details(number, &inode).await {
            Err(Errno::ENOENT) => Ok(Arc::default()),
            result => result,
        }
    }
}

/// Fails for the namespaces that the mount does not store. It is `nosuid`, and has no security labels.
fn parse_attribute_name(name: &OsStr) -> Result<&str> {
    let name = name.to_str().ok_or(Errno::EILSEQ)?;
    let is_stored = ["user.", "trusted."].iter().any(|prefix| name.starts_with(prefix))
        || [ACCESS_ACL_NAME, DEFAULT_ACL_NAME].contains(&name);
    if is_stored { Ok(name) } else { Err(Errno::EOPNOTSUPP) }
}
