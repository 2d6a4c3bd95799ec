//! The read-only entries below `DIRECTORY@SELECTOR`.
//!
//! The lookup of that name selects one tree, and the lookups below its node stay in that tree. Their
//! inodes get IDs that no live inode has, so no cache or change can take them for live ones.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use fuser::asynchronous::EntryResponse;
use fuser::{Errno, FileType};
use piecelog_client::{EntryKey, ErrorKind, Inode, InodeId, Location, VersionSelector};
use piecelog_proto::directory_tags::TreeSelection;

use crate::error::{Result, convert_error};
use crate::kernel_cache::attributes::get_file_type;
use crate::kernel_cache::inode_numbers::get_other_number;
use crate::kernel_cache::nodes::{Node, TaggedNode};
use crate::namespace::Namespace;
use crate::namespace::entries::ChildEntry;
use crate::namespace::listings::Listing;

/// The prefix exceeds the ID of every live inode, and stays below the prefixes of `st_ino`.
const TAGGED_ID_PREFIX: u64 = 1 << 61;

impl Namespace {
    /// Resolves `DIRECTORY@SELECTOR`, which is the name of no entry.
    pub(crate) async fn look_up_tree(&self, child: ChildEntry) -> Result<EntryResponse> {
        let (name, _) = child.key.name.rsplit_once('@').unwrap_or_default();
        // The location follows no link, because the kernel would check no directory on the way to its target.
        let tree = match self.client.look_up_tagged(child.location, TreeSelection::InPath).await {
            Err(error) if error.kind == ErrorKind::InvalidArgument => None,
            // A name that is hidden from the token counts as absent.
            Err(error) if error.kind == ErrorKind::PermissionDenied && !name.is_empty() => {
                self.look_up(&EntryKey::new(child.key.directory, name)).await?;
                return Err(convert_error(error));
            }
            result => result.map_err(convert_error)?,
        };
        let tree = tree.ok_or(Errno::ENOENT)?;
        let (key, selected_unix_ms) = (tree.tag().key, tree.get_selection_unix_ms());
        let view = compute_hash((&child.key, key, selected_unix_ms));
        let top = TaggedNode { tree: key, view, selected_unix_ms, entry: tree.top().clone() };
        Ok(self.register_tagged_node(build_node(child.key, top)))
    }

    /// Resolves `key` in the tagged `directory`.
    pub(crate) async fn look_up_tagged_child(
        &self,
        directory: &TaggedNode,
        key: EntryKey,
    ) -> Result<EntryResponse> {
        let location =
            Location::from_name(directory.entry.inode.id, &key.name).map_err(convert_error)?;
        let child = self.client.look_up_tagged(location, TreeSelection::Key(directory.tree)).await;
        let entry = child.map_err(convert_error)?.ok_or(Errno::ENOENT)?.top().clone();
        let mut node = build_node(key, TaggedNode { entry, ..*directory });
        node.reported_status = self.files.fetch_tagged_status(&node).await;
        Ok(self.register_tagged_node(node))
    }

    pub(crate) async fn list_tagged_directory(
        &self,
        node: &Node,
        tagged: &TaggedNode,
    ) -> Result<Listing> {
        let entries = self.client.list_tagged_directory(tagged.tree, tagged.entry.inode.id).await;
        let directories = [(".", node.entry.id), ("..", node.key.directory)]
            .map(|(name, id)| (name.to_owned(), get_other_number(id), FileType::Directory));
        let children = entries.map_err(convert_error)?.into_iter().map(|(name, entry)| {
            let version = entry.content.map(|content| content.version).unwrap_or_default();
            let child =
                build_node(EntryKey::new(node.entry.id, &name), TaggedNode { entry, ..*tagged });
            (name, child.compute_inode_number(version), get_file_type(child.entry.kind))
        });
        Ok(directories.into_iter().chain(children).collect())
    }

    fn register_tagged_node(&self, node: Node) -> EntryResponse {
        let status = node.reported_status;
        self.register_node(node, status).1
    }
}

fn build_node(key: EntryKey, tagged: TaggedNode) -> Node {
    let TaggedNode { tree, view, entry, .. } = &tagged;
    let id = InodeId(TAGGED_ID_PREFIX | compute_hash((view, entry.inode.id)) >> 3);
    let version = entry.content.map_or(tree.version, |content| content.version);
    let node = Node::new(key, Inode { id, ..entry.inode });
    let tagged = Some(Arc::new(tagged));
    Node { selector: Some(VersionSelector::Number(version)), tagged, ..node }
}

fn compute_hash(value: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}
