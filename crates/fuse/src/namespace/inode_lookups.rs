//! Fetches the attributes that the root group stores, through the name cache.

use fuser::{Errno, INodeNo};
use piecelog_client::{EntryKey, Inode};

use crate::error::{Result, convert_error};
use crate::files::handles::OpenFile;
use crate::kernel_cache::nodes::Node;
use crate::namespace::Namespace;

impl Namespace {
    pub(crate) async fn look_up(&self, key: &EntryKey) -> Result<Inode> {
        self.files.names.find_entry(key).await.map_err(convert_error)?.ok_or(Errno::ENOENT)
    }

    /// Returns the current attributes of `node`. One that has been removed keeps its last attributes.
    ///
    /// The kernel resolves `..` from its cache. A directory that another machine has moved to another
    /// parent therefore gives `ESTALE`, until a lookup of its new path has corrected that cache.
    pub(crate) async fn fetch_inode(&self, number: INodeNo) -> Result<Inode> {
        let Node { entry, key, tagged, .. } = self.kernel.get_node(number)?;
        if tagged.is_some() {
            return Ok(entry);
        }
        let result = self.files.names.get_child(entry.id, &key).await.map_err(convert_error);
        let Node { entry, key, .. } = self.kernel.get_node(number)?;
        match result {
            Ok((inode, Some(parent)))
                if inode.is_directory() && parent != key.directory && number != INodeNo::ROOT =>
            {
                Err(Errno::ESTALE)
            }
            Err(Errno::ENOENT) => Ok(Inode { link_count: 0, ..entry }),
            result => Ok(result?.0),
        }
    }

    /// Updates the attributes of the node `number`. A pinned version keeps its times.
    pub(crate) async fn refresh_open_entry(
        &self,
        number: INodeNo,
        open_file: &OpenFile,
    ) -> Result<()> {
        let mut inode = self.fetch_inode(number).await?;
        let mut nodes = self.kernel.nodes.lock();
        let node = nodes.get_node(number)?;
        if open_file.is_snapshot() {
            (inode.modified, inode.changed_unix_ms) =
                (node.entry.modified, node.entry.changed_unix_ms);
        }
        node.record_inode(inode);
        Ok(())
    }
}
