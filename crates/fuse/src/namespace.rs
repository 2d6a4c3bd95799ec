//! Looks up, creates, removes, renames and lists entries.

use std::ffi::OsStr;
use std::time::Duration;

use fuser::asynchronous::EntryResponse;
use fuser::{Errno, FileAttr, FileType, Generation, INodeNo, Mode, RenameFlags};
use piecelog_client::{EntryKind, ErrorKind, VersionSelector, parse_selector};
use piecelog_proto::limits::MAX_NAME_BYTES;
use piecelog_proto::namespace::NamespaceChange;
use piecelog_proto::path::StorePath;

use crate::attributes::{VersionStatus, build_attributes, identify_entry};
use crate::error::{Result, convert_error};
use crate::mount::Mount;
use crate::nodes::Node;

/// A cached directory entry is never wrong, because every use of the node resolves its path again.
const DIRECTORY_ENTRY_TTL: Duration = Duration::from_secs(1);

/// The entries of a directory at the time when it was opened.
pub(crate) type Listing = Vec<(String, INodeNo, FileType)>;

impl Mount {
    pub(crate) fn get_node(&self, number: INodeNo) -> Result<Node> {
        self.nodes.lock().get_node(number).cloned()
    }

    pub(crate) fn build_path(&self, parent: INodeNo, name: &OsStr) -> Result<StorePath> {
        if name.len() > MAX_NAME_BYTES {
            return Err(Errno::ENAMETOOLONG);
        }
        let path = join_path(&self.get_node(parent)?.path, name.to_str().ok_or(Errno::EILSEQ)?);
        StorePath::parse(&path).map_err(convert_error)
    }

    pub(crate) async fn look_up_path(&self, path: &str) -> Result<EntryResponse> {
        let mut node = self.find_node(path).await?;
        loop {
            self.hold_if_retried(&node).await?;
            match self.fetch_status(&node).await {
                // A rename may have replaced the file since the path was resolved.
                Err(Errno::ENOENT | Errno::EINVAL) => {}
                status => return Ok(self.register_node(node, status?).1),
            }
            let previous_kind = node.entry.kind;
            node = self.find_node(path).await?;
            if node.entry.kind == previous_kind {
                return Err(Errno::ENOENT);
            }
        }
    }

    pub(crate) fn register_node(
        &self,
        mut node: Node,
        status: VersionStatus,
    ) -> (INodeNo, EntryResponse) {
        node.reported_status = Some(status);
        let attributes = build_attributes(&node, status);
        let is_directory = attributes.kind == FileType::Directory;
        let entry_ttl = if is_directory { DIRECTORY_ENTRY_TTL } else { Duration::ZERO };
        // In an entry, `ino` is the node. Programs see only the `ino` of a later `getattr`.
        let attributes = FileAttr { ino: self.nodes.lock().add_lookup(node), ..attributes };
        (attributes.ino, EntryResponse::new(Duration::ZERO, entry_ttl, attributes, Generation(0)))
    }

    /// Applies a `change` that creates `path`, and sets the mode of the new entry.
    pub(crate) async fn create_entry(
        &self,
        path: &StorePath,
        change: NamespaceChange,
        mode: Mode,
    ) -> Result<Node> {
        let entry = self.client.change_namespace(change).await.map_err(convert_error)?;
        let (mut node, mode) = (Node::new(path.to_string(), entry), mode.bits());
        if entry.mode != mode {
            self.store_attributes(&mut node, Some(mode), None).await?;
        }
        Ok(node)
    }

    pub(crate) async fn create_file(
        &self,
        path: &StorePath,
        mode: Mode,
        exist_ok: bool,
    ) -> Result<Node> {
        let change = NamespaceChange::CreateFile { path: path.clone(), exist_ok: false };
        match self.create_entry(path, change, mode).await {
            Err(Errno::EEXIST) if exist_ok => self.find_node(path.as_str()).await,
            result => result,
        }
    }

    pub(crate) async fn remove_path(&self, path: &str) -> Result<()> {
        self.client.remove(path).await.map_err(convert_error)
    }

    pub(crate) async fn rename_path(
        &self,
        source: &str,
        target: &str,
        flags: RenameFlags,
    ) -> Result<()> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL);
        }
        // Each lookup gives another node, so the kernel does not notice that both names are one.
        if source != target {
            self.client.rename(source, target, flags.is_empty()).await.map_err(convert_error)?;
            self.nodes.lock().record_rename(source, target);
        }
        Ok(())
    }

    pub(crate) async fn list_directory(&self, number: INodeNo) -> Result<Listing> {
        let path = self.get_node(number)?.path;
        let describe_entry = |name: &str, path: &str, kind| {
            let (ino, file_type) = identify_entry(path, kind);
            (name.to_owned(), ino, file_type)
        };
        let parent_path = &path[..path.rfind('/').unwrap_or(0).max(1)];
        let mut listing = vec![
            describe_entry(".", &path, EntryKind::Directory),
            describe_entry("..", parent_path, EntryKind::Directory),
        ];
        for entry in self.client.list(&path).await.map_err(convert_error)? {
            listing.push(describe_entry(&entry.name, &join_path(&path, &entry.name), entry.kind));
        }
        Ok(listing)
    }

    /// Resolves `PATH` or, if that does not exist, `PATH@SELECTOR`.
    async fn find_node(&self, path: &str) -> Result<Node> {
        match self.client.lookup_inode(path).await {
            Err(error) if error.kind == ErrorKind::NotFound => {}
            result => return Ok(Node::from_inode(path, result.map_err(convert_error)?)),
        }
        let (path, selector) =
            path.rsplit_once('@').filter(|(_, text)| !text.contains('/')).ok_or(Errno::ENOENT)?;
        let selector = match selector {
            "" => Some(VersionSelector::Latest),
            text => Some(parse_selector(text).map_err(|_| Errno::ENOENT)?),
        };
        let entry = self.client.lookup_entry(path, false).await.map_err(convert_error)?;
        match entry.kind {
            EntryKind::File(_) => Ok(Node { selector, ..Node::new(path.to_owned(), entry) }),
            EntryKind::Directory => Err(Errno::ENOENT),
        }
    }
}

fn join_path(directory: &str, name: &str) -> String {
    format!("{}/{name}", directory.trim_end_matches('/'))
}
