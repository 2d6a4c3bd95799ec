//! The owner, the change time and the link count of a node, which come from the root group.

use std::time::Duration;

use fuser::{Errno, INodeNo};
use piecelog_client::{ErrorKind, GroupId};
use piecelog_proto::Request;
use piecelog_proto::namespace::{Inode, InodeDetails, LookupDetails, LookupInode};
use piecelog_proto::path::StorePath;
use tokio::time::{Instant, sleep};

use crate::error::{Result, convert_error};
use crate::files::handles::OpenFile;
use crate::kernel_cache::nodes::Node;
use crate::namespace::Namespace;

/// After this time without the root group, `fstat` shows the last known entry of its file.
const OPEN_ENTRY_TIMEOUT: Duration = Duration::from_secs(1);

impl Namespace {
    pub(crate) fn has_inode_details(&self) -> bool {
        self.client.router().get_map().has_format_version(3)
    }

    pub(crate) async fn query_root<R: Request>(
        &self,
        request: &R,
    ) -> piecelog_client::Result<R::Response> {
        let deadline = Instant::now() + self.client.options().timeout;
        Ok(self.client.router().call_group(GroupId::ROOT, request, deadline).await?)
    }

    pub(crate) async fn look_up_details(
        &self,
        request: LookupDetails,
    ) -> Result<(Inode, InodeDetails)> {
        if self.has_inode_details() {
            return self.query_root(&request).await.map_err(convert_error);
        }
        let inode = match &request {
            LookupDetails::Path(request) => self.query_root(request).await,
            LookupDetails::Child(request) => self.query_root(request).await,
        };
        Ok((inode.map_err(convert_error)?, InodeDetails::default()))
    }

    /// Fetches the entry at the path of the node `number`. If another machine has moved or replaced
    /// that entry, `ESTALE` makes the kernel resolve the path of its system call again.
    pub(crate) async fn confirm_path(&self, number: INodeNo) -> Result<Node> {
        let node = self.kernel.get_node(number)?;
        let path = StorePath::parse(&node.path).map_err(convert_error)?;
        match self.look_up_details(LookupDetails::Path(LookupInode { path })).await {
            Ok((Inode { id, entry }, details))
                if entry.kind == node.entry.kind && node.directory_id.unwrap_or(id) == id =>
            {
                Ok(Node { entry, details, ..node })
            }
            Ok(_) | Err(Errno::ENOENT | Errno::ENOTDIR) => Err(Errno::ESTALE),
            Err(number) => Err(number),
        }
    }

    /// Updates the entry and the link count of the node `number`. A pinned version keeps its times.
    pub(crate) async fn refresh_open_entry(
        &self,
        number: INodeNo,
        open_file: &OpenFile,
    ) -> Result<()> {
        let refresh_entry = async {
            match self.confirm_path(number).await {
                Ok(current) if open_file.is_snapshot() => {
                    let mut nodes = self.kernel.nodes.lock();
                    let node = nodes.get_node(number)?;
                    (node.entry.mode, node.details.owner) =
                        (current.entry.mode, current.details.owner);
                }
                Ok(current) => self.kernel.nodes.lock().get_node(number)?.record_entry(&current),
                Err(Errno::ESTALE) => {
                    let is_unlinked = self.is_unlinked(&self.kernel.get_node(number)?).await?;
                    self.kernel.nodes.lock().get_node(number)?.is_unlinked = is_unlinked;
                }
                Err(error) => return Err(error),
            }
            Ok(())
        };
        let accept_last_entry = async {
            sleep(OPEN_ENTRY_TIMEOUT).await;
            let key = open_file.file.key();
            // Before format version 3, a marker ends with its lease.
            !self.locks.table.has_holders(key)
                || self.has_inode_details() && self.locks.has_removal_marker(key).await == Ok(false)
        };
        tokio::select! {
            biased;
            result = refresh_entry => result,
            true = accept_last_entry => Ok(()),
        }
    }

    /// Tells a file without a path from one that was moved. A precondition fails differently for them.
    async fn is_unlinked(&self, node: &Node) -> Result<bool> {
        match self.client.list_if(&node.path, node.build_precondition()?).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(true),
            Err(error) if !matches!(error.kind, ErrorKind::Conflict | ErrorKind::NotADirectory) => {
                Err(convert_error(error))
            }
            _ => Ok(false),
        }
    }
}
