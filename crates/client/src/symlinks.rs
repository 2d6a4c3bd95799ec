//! Symbolic links. Paths follow those whose target is relative and within the store.

use piecelog_proto::namespace::{EntryKind, NamespaceChange, ReadLink, ResolvePath};
use piecelog_proto::path::StorePath;
use piecelog_proto::{ErrorKind, GroupId, Result, format_error};

use crate::Client;
use crate::client::parse_file_path;

impl Client {
    /// Creates a symbolic link at `path`, and its missing parent directories. `target` is relative
    /// to the link's directory, and need not exist.
    pub async fn create_symlink(&self, target: &str, path: &str) -> Result<()> {
        let (path, target) = (parse_file_path(path)?, target.to_owned());
        self.change_namespace(NamespaceChange::CreateSymlink { path, target }).await.map(drop)
    }

    /// Returns the target of a symbolic link. Any other entry gives `InvalidArgument`.
    pub async fn read_link(&self, path: &str) -> Result<String> {
        loop {
            let EntryKind::Symlink(inode_id) = self.lookup_inode(path).await?.entry.kind else {
                return Err(format_error!(InvalidArgument, "{path:?} is not a symbolic link"));
            };
            match self.read_link_inode(inode_id).await {
                // A rename may have replaced the link.
                Err(error) if error.kind == ErrorKind::NotFound => {}
                result => return result,
            }
        }
    }

    /// Like [`Self::read_link`], for the ID in an [`EntryKind::Symlink`].
    pub async fn read_link_inode(&self, inode_id: u64) -> Result<String> {
        self.session.query_group(GroupId::ROOT, &ReadLink { inode_id }).await
    }

    /// Replaces the links in `path` with their targets, and returns whether it had any.
    pub(crate) async fn resolve_links(
        &self,
        path: &mut StorePath,
        follows_last_component: bool,
    ) -> Result<bool> {
        if !self.supports_owners_and_links().await {
            return Ok(false);
        }
        let request = ResolvePath { path: path.clone(), follows_last_component };
        *path = self.session.query_group(GroupId::ROOT, &request).await?;
        Ok(*path != request.path)
    }
}
