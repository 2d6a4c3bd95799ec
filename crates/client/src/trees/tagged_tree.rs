//! Looks up, lists and reads the entries of one directory tag.

use std::collections::BTreeMap;

use piecelog_proto::directory_tags::{
    DirectoryTag, ListTaggedEntries, TaggedEntry, TaggedLookup, TreeKey,
};
use piecelog_proto::log::{FileStatus, VersionSelector};
use piecelog_proto::namespace::{EntryKey, Location};
use piecelog_proto::{Error, ErrorKind, FileKey, GroupId, InodeId, Result, Version, format_error};

use super::join_paths;
use crate::client::get_file_key;
use crate::{Client, Snapshot};

/// One resolution of a selector: the tree of a directory tag, or the part of it at one entry, its *top*.
/// The paths in its methods are relative to the top.
///
/// It holds no resources. Once the tag is removed or has expired, lookups fail with `VersionExpired`.
#[derive(Clone)]
pub struct TaggedTree {
    pub(super) client: Client,
    lookup: TaggedLookup,
}

impl TaggedTree {
    pub(super) fn new(client: Client, lookup: TaggedLookup) -> Self {
        Self { client, lookup }
    }

    pub fn tag(&self) -> &DirectoryTag {
        &self.lookup.tag
    }

    pub fn top(&self) -> &TaggedEntry {
        &self.lookup.entry
    }

    /// Returns the path of the top in the tagged directory. It is empty for that directory itself.
    pub fn top_path(&self) -> &str {
        &self.lookup.relative_path
    }

    /// See [`TaggedLookup::selected_unix_ms`].
    pub fn get_selection_unix_ms(&self) -> Option<u64> {
        self.lookup.selected_unix_ms
    }

    /// See [`TaggedLookup::tree_path`].
    pub fn tree_path(&self) -> Option<&str> {
        self.lookup.tree_path.as_deref()
    }

    /// Like [`Self::tree_path`], for a tree that was selected from the path `directory`.
    pub fn format_tree_path(&self, directory: &str) -> String {
        let directory = Some(directory.trim_end_matches('/')).filter(|path| !path.is_empty());
        let format_path = || format!("{}@{}", directory.unwrap_or("/"), self.tag().key.version);
        self.tree_path().map_or_else(format_path, str::to_owned)
    }

    /// Follows the symbolic links that stay in the tagged directory.
    pub async fn open_subtree(&self, path: &str) -> Result<Self> {
        self.client.open_tree_entry(self.tag().key, &join_paths(self.top_path(), path)).await
    }

    pub async fn look_up(&self, path: &str) -> Result<TaggedEntry> {
        Ok(self.open_subtree(path).await?.lookup.entry)
    }

    /// Returns the entries of the directory `path`, ordered by name.
    pub async fn list(&self, path: &str) -> Result<Vec<(String, TaggedEntry)>> {
        let inode =
            if path.is_empty() { self.top().inode } else { self.look_up(path).await?.inode };
        if !inode.is_directory() {
            let path = join_paths(self.top_path(), path);
            return Err(format_error!(
                NotADirectory,
                "{path:?} in the directory tag is not a directory"
            ));
        }
        self.client.list_tagged_directory(self.tag().key, inode.id).await
    }

    /// Returns the top, with an empty path, and all entries below it. A directory precedes its entries.
    pub async fn walk(&self) -> Result<Vec<(String, TaggedEntry)>> {
        let mut entries = vec![(String::new(), self.top().clone())];
        if !self.top().inode.is_directory() {
            return Ok(entries);
        }
        let mut children = BTreeMap::<InodeId, Vec<_>>::new();
        for (key, entry) in
            self.client.list_tagged_entries(self.tag().key, InodeId(0), true).await?
        {
            children.entry(key.directory).or_default().push((key.name, entry));
        }
        let mut index = 0;
        while let Some((path, entry)) = entries.get(index) {
            let (path, children) =
                (path.clone(), children.remove(&entry.inode.id).unwrap_or_default());
            entries.extend(
                children.into_iter().map(|(name, child)| (join_paths(&path, &name), child)),
            );
            index += 1;
        }
        Ok(entries)
    }

    /// Returns the content of an entry of this tree without a request. The tag keeps it readable.
    pub fn attach_snapshot(&self, entry: &TaggedEntry) -> Result<Snapshot> {
        let key = get_file_key(&entry.inode.id.into(), entry.inode)?;
        let content = entry.content.expect("a tagged file has content");
        Ok(self.client.attach_file(key, 0).attach_snapshot(content.version, content.size))
    }

    /// Pins the file `path`, which then stays readable even after the end of the tag.
    pub async fn pin(&self, path: &str) -> Result<Snapshot> {
        self.open_subtree(path).await?.pin_top().await
    }

    /// Like [`Self::pin`], for the file at the top.
    pub async fn pin_top(&self) -> Result<Snapshot> {
        let pin =
            |key, selector| async move { self.client.attach_file(key, 0).pin(selector).await };
        self.run_on_version(pin).await
    }

    /// Runs `operation` on the file at the top and the number of its tagged version.
    ///
    /// If that version is gone, because the tag has ended since or a recovery has lost it, the error is
    /// `VersionExpired`. A reader would take `NotFound` for an entry that the tag lacks.
    pub async fn run_on_version<T, F: Future<Output = Result<T>>>(
        &self,
        operation: impl FnOnce(FileKey, VersionSelector) -> F,
    ) -> Result<T> {
        let (key, version) = self.get_file_version()?;
        let (file, selector) = (self.client.attach_file(key, 0), VersionSelector::Number(version));
        let is_absence =
            |error: &Error| matches!(error.kind, ErrorKind::NotFound | ErrorKind::VersionNotFound);
        let error = match operation(key, selector.clone()).await {
            Err(error) if is_absence(&error) => error,
            result => return result,
        };
        Err(match Box::pin(file.pin(selector)).await {
            // `operation` has needed the live file.
            Ok(_) => error,
            Err(failure) if is_absence(&failure) => {
                format_error!(VersionExpired, "the directory tag no longer holds the file: {error}")
            }
            Err(failure) => failure,
        })
    }

    /// Returns the file at the top, and its tagged version.
    pub fn get_file_version(&self) -> Result<(FileKey, Version)> {
        let location = Location::parse(&format!("/{}", self.top_path()))?;
        let key = get_file_key(&location, self.top().inode).map_err(|error| {
            Error::new(error.kind, format!("in the directory tag {:?}, {error}", self.tag().name))
        })?;
        Ok((key, self.top().content.expect("a tagged file has content").version))
    }

    /// Describes the file at the top as if its tagged version were its only one.
    pub fn get_file_status(&self) -> Result<FileStatus> {
        self.get_file_version()?;
        Ok(self.top().content.expect("a tagged file has content").into())
    }
}

impl Client {
    /// Returns the entries of the inode `directory` in `tree`, ordered by name.
    pub async fn list_tagged_directory(
        &self,
        tree: TreeKey,
        directory: InodeId,
    ) -> Result<Vec<(String, TaggedEntry)>> {
        let entries = self.list_tagged_entries(tree, directory, false).await?.into_iter();
        Ok(entries.map(|(key, entry)| (key.name.to_string(), entry)).collect())
    }

    async fn list_tagged_entries(
        &self,
        tree: TreeKey,
        first_directory: InodeId,
        includes_all_directories: bool,
    ) -> Result<Vec<(EntryKey, TaggedEntry)>> {
        let start_after = EntryKey::new(first_directory, "");
        let (mut request, mut entries) =
            (ListTaggedEntries { tree, start_after, includes_all_directories }, Vec::new());
        loop {
            let page = self.session.query_group(GroupId::ROOT, &request).await?;
            entries.extend(page.entries);
            let Some((key, _)) = entries.last().filter(|_| page.has_more) else {
                return Ok(entries);
            };
            request.start_after = key.clone();
        }
    }
}

impl std::fmt::Debug for TaggedTree {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("TaggedTree").field(self.tag()).field(&self.top_path()).finish()
    }
}
