//! Checks and filters the queries of restricted tokens. Each function accepts any token.

use std::sync::Arc;

use piecelog_namespace::{DirectoryTree, Namespace, ScopedTags, copy_clone_attributes};
use piecelog_proto::access::{FilePermissions, GetFilePermissions, TokenScope};
use piecelog_proto::directory_tags::{DENIED_VERSION, ListHoldingTrees};
use piecelog_proto::namespace::{
    ChangeNamespace, DirectoryPage, EntryKey, Inode, InodeDetails, ListDirectory, Location,
    NamespaceChange, ResolvedInode,
};
use piecelog_proto::{FileKey, InodeId, Result, RpcError, Version, format_error};
use piecelog_rpc::Peer;

use super::RootService;

impl RootService {
    pub(super) async fn get_file_permissions(
        self: Arc<Self>,
        request: GetFilePermissions,
    ) -> Result<FilePermissions, RpcError> {
        let GetFilePermissions { scope, file, version, holding_trees, allow_stale } = request;
        if !allow_stale {
            self.query_latest(|_| ()).await?;
        }
        let mut permissions = self.read_namespace(|namespace| {
            namespace.tree.restrict(&scope).get_file_permissions(file)
        })?;
        if let Some(version) =
            version.filter(|_| !permissions.is_visible || !holding_trees.is_empty())
            && self.is_tagged_readable(scope, file, version, holding_trees).await?
        {
            permissions.readable_versions.push(version);
        }
        Ok(permissions)
    }

    /// Returns the value of [`piecelog_proto::namespace::ChangeOptions::has_tagged_source`].
    pub(super) async fn has_tagged_source(
        self: &Arc<Self>,
        change: &NamespaceChange,
        peer: &Peer,
    ) -> Result<bool, RpcError> {
        let (&NamespaceChange::CloneFile { source, version, .. }, Some(scope)) =
            (change, peer.get_scope())
        else {
            return Ok(false);
        };
        let request = GetFilePermissions {
            scope: scope.clone(),
            file: source,
            version: Some(version),
            holding_trees: Vec::new(),
            allow_stale: false,
        };
        Ok(!self.clone().get_file_permissions(request).await?.readable_versions.is_empty())
    }

    /// Gives a clone the source version [`DENIED_VERSION`] if only trees retain its source, and none of
    /// them permits the read. It is no error here, because an earlier attempt may have a result.
    pub(super) async fn deny_tagged_source(
        &self,
        change: &mut NamespaceChange,
        peer: &Peer,
    ) -> Result<(), RpcError> {
        let (&mut NamespaceChange::CloneFile { source: file, ref mut version, .. }, Some(scope)) =
            (change, peer.get_scope())
        else {
            return Ok(());
        };
        let is_live_readable = |namespace: &Namespace| {
            namespace.tree.restrict(scope).get_file_permissions(file).is_readable
        };
        if scope.user.as_ref().is_none_or(|user| user.user_id == 0)
            || !self.context.cluster_router.get_map().has_format_version(5)
            || !self.read_namespace(is_live_readable)?
        {
            return Ok(());
        }
        let request = ListHoldingTrees { file, version: *version, includes_retained: false };
        let trees = self.list_holding_trees(request).await?;
        if !trees.is_empty()
            && !self.is_tagged_readable(scope.clone(), file, *version, trees).await?
        {
            *version = DENIED_VERSION;
        }
        Ok(())
    }

    async fn list_holding_trees(
        &self,
        request: ListHoldingTrees,
    ) -> Result<Vec<Version>, RpcError> {
        self.context.call_group(request.file.group, &request).await.map_err(|error| {
            RpcError::Refused(format!(
                "the log group of the clone's source does not answer: {error}"
            ))
        })
    }

    /// Gives a clone without a `creation_mode` the attributes of its source. If a tree holds that version
    /// and it is superseded, both its tagged mode and the live one limit the clone, as they limit a read.
    pub(super) async fn set_clone_attributes(
        &self,
        ChangeNamespace { change, options, .. }: &mut ChangeNamespace,
    ) -> Result<(), RpcError> {
        let (&mut NamespaceChange::CloneFile { source, version, .. }, None) =
            (change, options.creation_mode)
        else {
            return Ok(());
        };
        let namespace = self.query_latest(|state| state.namespace.clone()).await?;
        let live_inode = namespace.tree.get_inode(&InodeId::from(source.id).into()).ok();
        let mut trees = Vec::new();
        if let Some(inode) = &live_inode {
            copy_clone_attributes(options, inode, &namespace.tree.get_details(inode.id));
            if namespace.has_directory_tags()
                && self.context.cluster_router.get_map().has_format_version(5)
            {
                let request = ListHoldingTrees { file: source, version, includes_retained: true };
                trees = self.list_holding_trees(request).await?;
            }
            if trees.is_empty() {
                return Ok(());
            }
        }
        let mut mode_mask = options.creation_mode.unwrap_or(0o777);
        let find_entry = move |tags: &mut ScopedTags| tags.find_version(source, version, &trees);
        match self.query_scoped_tags(namespace, Arc::default(), find_entry).await? {
            Some(entry) => {
                if live_inode.is_some_and(|inode| inode.owner != entry.inode.owner) {
                    // The bits of the two modes apply to different users.
                    mode_mask &= 0o700;
                }
                copy_clone_attributes(options, &entry.inode, &entry.details);
                options.creation_mode = options.creation_mode.map(|mode| mode & mode_mask);
            }
            // Only a pin keeps the source, whose mode is no longer known.
            None => options.creation_mode = Some(0o600),
        }
        Ok(())
    }

    async fn is_tagged_readable(
        &self,
        scope: Arc<TokenScope>,
        file: FileKey,
        version: Version,
        holding_trees: Vec<Version>,
    ) -> Result<bool, RpcError> {
        let namespace = self.read_namespace(Namespace::clone)?;
        Ok(self
            .query_scoped_tags(namespace, scope, move |tags| {
                tags.is_readable(file, version, &holding_trees)
            })
            .await?)
    }

    pub(super) async fn query_scoped_tags<T: Send + 'static>(
        &self,
        namespace: Namespace,
        scope: Arc<TokenScope>,
        query: impl FnOnce(&mut ScopedTags) -> T + Send + 'static,
    ) -> T {
        let mut index = self.chunk_index.clone().lock_owned().await;
        self.context
            .environment
            .run_blocking(move || query(&mut namespace.restrict_tags(&scope, &mut index)))
            .await
    }
}

pub(super) fn look_up(
    tree: &DirectoryTree,
    location: &Location,
    peer: &Peer,
) -> Result<ResolvedInode> {
    let scope = peer.get_scope().map(Arc::as_ref);
    let access = scope.map_or(Ok(()), |scope| tree.restrict(scope).check_lookup(location));
    (access.and_then(|()| tree.look_up(location)))
        .or_else(|error| tree.refuse_link_selector(location, scope).and(Err(error)))
}

/// Returns the first `max_count` visible entries after `request.start_after`.
pub(super) fn list_directory(
    tree: &DirectoryTree,
    request: &ListDirectory,
    max_count: usize,
    peer: &Peer,
) -> Result<DirectoryPage> {
    look_up(tree, &request.location, peer)?;
    let Some(scope) = peer.get_scope() else { return tree.list_directory(request, max_count) };
    let (mut scoped, location) = (tree.restrict(scope), &request.location);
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

pub(super) fn get_details(tree: &DirectoryTree, inode: &Inode, peer: &Peer) -> InodeDetails {
    match peer.get_scope() {
        Some(scope) => tree.restrict(scope).get_details(inode),
        None => tree.get_details(inode.id),
    }
}
