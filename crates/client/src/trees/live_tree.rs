//! Describes live entries in the form of tagged ones, for a comparison with them.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use piecelog_proto::directory_tags::{TaggedContent, TaggedEntry};
use piecelog_proto::namespace::{Inode, Location};
use piecelog_proto::path::is_unpublished_entry;
use piecelog_proto::{ErrorKind, Result};

use super::{MAX_CONCURRENT_REQUESTS, join_paths};
use crate::Client;

/// By relative path.
pub(super) type Entries = BTreeMap<String, TaggedEntry>;

impl Client {
    /// Like [`crate::TaggedTree::walk`], but not of one instant. It is empty if `top` does not exist.
    pub(super) async fn walk_live_tree(&self, top: &Location) -> Result<Entries> {
        self.walk_entries(top, false).await
    }

    /// Like [`Self::walk_live_tree`], but with the entries that directory tags omit.
    pub(super) async fn walk_all_entries(&self, top: &Location) -> Result<Entries> {
        self.walk_entries(top, true).await
    }

    async fn walk_entries(&self, top: &Location, includes_unpublished: bool) -> Result<Entries> {
        let top = ignore_absence(self.send_lookup(top, None).await)?;
        let mut level = Vec::from_iter(top.map(|top| (String::new(), top.inode)));
        let mut entries = Entries::new();
        while !level.is_empty() {
            let visit = |(path, inode)| async move {
                Ok((path, ignore_absence(self.visit_inode(inode).await)?))
            };
            let visits = stream::iter(std::mem::take(&mut level))
                .map(visit)
                .buffered(MAX_CONCURRENT_REQUESTS);
            let visits: Result<Vec<(String, _)>> = visits.try_collect().await;
            for (path, (entry, children)) in
                visits?.into_iter().filter_map(|(path, visit)| Some((path, visit?)))
            {
                let children = children.into_iter().filter(|(name, inode)| {
                    includes_unpublished || !is_unpublished_entry(name, inode.kind)
                });
                level.extend(children.map(|(name, inode)| (join_paths(&path, &name), inode)));
                entries.insert(path, entry);
            }
        }
        Ok(entries)
    }

    /// Returns the entry of `inode`, and the children of a directory.
    async fn visit_inode(&self, inode: Inode) -> Result<(TaggedEntry, Vec<(String, Inode)>)> {
        let (mut entry, mut children) =
            (TaggedEntry { inode, details: Default::default(), content: None }, Vec::new());
        if inode.is_symbolic_link() || inode.has_extended_attributes {
            entry.details = self.fetch_details(inode.id.into()).await?.1;
        }
        if let Some(key) = inode.get_file() {
            let status = self.stat_key(key).await?;
            let (version, size, committed_unix_ms) =
                (status.version, status.size, status.modified_unix_ms);
            entry.content = Some(TaggedContent { version, size, committed_unix_ms });
        } else if inode.is_directory() {
            children = self.list_inodes(&inode.id.into()).await?.entries;
        }
        Ok((entry, children))
    }
}

pub(super) fn ignore_absence<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
