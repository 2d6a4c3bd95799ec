//! Checks and filters the queries of restricted tokens. Each function accepts any token.

use std::sync::Arc;

use piecelog_namespace::DirectoryTree;
use piecelog_proto::access::{FilePermissions, GetFilePermissions};
use piecelog_proto::namespace::{
    DirectoryPage, EntryKey, Inode, InodeDetails, ListDirectory, Location, ResolvedInode,
};
use piecelog_proto::{Result, RpcError, format_error};
use piecelog_rpc::Peer;

use super::RootService;

impl RootService {
    pub(super) async fn get_file_permissions(
        self: Arc<Self>,
        GetFilePermissions { scope, file, allow_stale }: GetFilePermissions,
    ) -> Result<FilePermissions, RpcError> {
        if !allow_stale {
            self.query_latest(|_| ()).await?;
        }
        self.read_namespace(|namespace| namespace.tree.restrict(&scope).get_file_permissions(file))
    }
}

pub(super) fn look_up(
    tree: &DirectoryTree,
    location: &Location,
    peer: &Peer,
) -> Result<ResolvedInode> {
    if let Some(scope) = peer.get_scope() {
        tree.restrict(scope).check_lookup(location)?;
    }
    tree.look_up(location)
}

/// Returns the first `max_count` visible entries after `request.start_after`.
pub(super) fn list_directory(
    tree: &DirectoryTree,
    request: &ListDirectory,
    max_count: usize,
    peer: &Peer,
) -> Result<DirectoryPage> {
    let Some(scope) = peer.get_scope() else { return tree.list_directory(request, max_count) };
    let (mut scoped, location) = (tree.restrict(scope), &request.location);
    scoped.check_lookup(location)?;
    let page = tree.list_directory(request, max_count)?;
    let directory = page.directory.inode;
    if !scoped.is_listable(&directory) {
        return Err(format_error!(PermissionDenied, "the token's user may not list {location}"));
    }
    let Some(names) = scoped.list_visible_names(directory.id) else { return Ok(page) };
    let names = names.into_iter().filter(|&name| name > request.start_after.as_str());
    let find_entry =
        |name: &str| Some((name.into(), tree.find_child(&EntryKey::new(directory.id, name))?));
    Ok(DirectoryPage { entries: names.filter_map(find_entry).collect(), has_more: false, ..page })
}

/// Returns whether the token may list `directory`, which is visible.
pub(super) fn is_listable(tree: &DirectoryTree, directory: &Inode, peer: &Peer) -> bool {
    peer.get_scope().is_none_or(|scope| tree.restrict(scope).is_listable(directory))
}

/// A hidden entry counts as absent.
pub(super) fn find_child(tree: &DirectoryTree, entry: &EntryKey, peer: &Peer) -> Option<Inode> {
    let is_visible = |scope| tree.restrict(scope).is_entry_visible(entry);
    tree.find_child(entry).filter(|_| peer.get_scope().is_none_or(|scope| is_visible(scope)))
}

/// Of an inode that the token may not read, only the ACLs and the target of a link are visible.
pub(super) fn get_details(tree: &DirectoryTree, inode: &Inode, peer: &Peer) -> InodeDetails {
    let mut details = tree.get_details(inode.id);
    if peer.get_scope().is_some_and(|scope| !tree.restrict(scope).is_readable(inode)) {
        details.extended_attributes.retain(|name, _| name.starts_with("system."));
    }
    details
}
