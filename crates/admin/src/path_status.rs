//! The status of a path, and of the entries of a directory.

use std::collections::BTreeMap;
use std::fmt;

use futures::{StreamExt, TryStreamExt, stream};
use piecelog_client::{
    Client, EntryKind, ErrorKind, FileKey, FileStatus, Inode, InodeId, Location, Result,
    TaggedEntry, TaggedTree, Version, VersionSelector,
};
use piecelog_proto::selector::split_selected_name;
use piecelog_proto::{FileId, GroupId};
use serde::Serialize;

const MAX_CONCURRENT_REQUESTS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum PathKind {
    File,
    Directory,
    /// Only in a listing, because the status of a path is that of its target.
    Link,
    Special,
}

impl From<EntryKind> for PathKind {
    fn from(kind: EntryKind) -> Self {
        match kind {
            EntryKind::File(_) => Self::File,
            EntryKind::Directory => Self::Directory,
            EntryKind::SymbolicLink { .. } => Self::Link,
            EntryKind::Special(_) => Self::Special,
        }
    }
}

impl fmt::Display for PathKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct PathStatus {
    pub path: String,
    /// The last component of `path`.
    pub name: String,
    pub kind: PathKind,
    /// The target of a link, in a listing with summaries.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub link_target: Option<String>,
    /// The version of the directory tag that the path selects.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tag_version: Option<Version>,
    #[serde(flatten)]
    pub file: Option<FileSummary>,
}

impl PathStatus {
    fn new(path: &str, kind: PathKind, file: Option<FileSummary>) -> Self {
        let name = path.trim_end_matches('/').rsplit('/').next().unwrap_or_default().to_owned();
        Self { path: path.to_owned(), name, kind, link_target: None, tag_version: None, file }
    }

    pub fn is_directory(&self) -> bool {
        self.kind == PathKind::Directory
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct FileSummary {
    /// The selected version, to which `size` refers.
    pub version: Version,
    pub size: u64,
    pub latest_version: Version,
    /// Every version from this one to `latest_version` is retained.
    pub oldest_contiguous_version: Version,
    /// The time of the latest commit.
    pub modified_unix_ms: u64,
    pub file_id: FileId,
    pub log_group: GroupId,
}

impl FileSummary {
    fn new(key: FileKey, status: FileStatus) -> Self {
        Self {
            version: status.version,
            size: status.size,
            latest_version: status.version,
            oldest_contiguous_version: status.oldest_contiguous_version,
            modified_unix_ms: status.modified_unix_ms,
            file_id: key.id,
            log_group: key.group,
        }
    }
}

/// Describes an entry of a directory tag, as if the tagged version of a file were its only one.
pub fn describe_tagged_entry(path: &str, tree: &TaggedTree, entry: &TaggedEntry) -> PathStatus {
    let file = entry.inode.get_file().zip(entry.content);
    let summary = file.map(|(key, content)| FileSummary::new(key, content.into()));
    let link_target = entry.details.link_target.clone();
    let tag_version = Some(tree.tag().key.version);
    PathStatus {
        link_target,
        tag_version,
        ..PathStatus::new(path, entry.inode.kind.into(), summary)
    }
}

/// Describes a directory, a file, `PATH@SELECTOR` or `DIRECTORY@SELECTOR/PATH`.
pub async fn get_path_status(client: &Client, path: &str) -> Result<PathStatus> {
    if let Some(tree) = client.find_tagged_path(&client.expand_path(path).await?).await? {
        return Ok(describe_tagged_entry(path, &tree, tree.top()));
    }
    let summarize = |key, selector| summarize_version(client, key, selector);
    describe_path(path, client.run_on_confirmed_version(path, summarize).await)
}

/// Describes `path`, given the result of summarizing it as a file.
pub fn describe_path(path: &str, summary: Result<FileSummary>) -> Result<PathStatus> {
    match summary {
        Err(error) if error.kind == ErrorKind::IsADirectory => {
            Ok(PathStatus::new(path, PathKind::Directory, None))
        }
        summary => Ok(PathStatus::new(path, PathKind::File, Some(summary?))),
    }
}

pub async fn summarize_version(
    client: &Client,
    key: FileKey,
    selector: VersionSelector,
) -> Result<FileSummary> {
    let snapshot = match selector {
        VersionSelector::Latest => None,
        selector => Some(client.attach_file(key, 0).open_unpinned(selector, false).await?),
    };
    let mut summary = FileSummary::new(key, client.stat_key(key).await?);
    if let Some(snapshot) = snapshot {
        (summary.version, summary.size) = (snapshot.version(), snapshot.size());
    }
    Ok(summary)
}

/// Lists the entries of a directory by name, or `path` itself if it is a file.
/// `include_summaries` fills [`PathStatus::file`], which takes one request per file.
pub async fn list_directory(
    client: &Client,
    path: &str,
    include_summaries: bool,
) -> Result<Vec<PathStatus>> {
    let location = Location::parse(path)?;
    let build_path =
        |name: &str| format!("{}/{name}", location.path.as_str().trim_end_matches('/'));
    let list_tree = async |tree: TaggedTree| {
        if !tree.top().inode.is_directory() {
            return Ok(vec![describe_tagged_entry(path, &tree, tree.top())]);
        }
        let entries = tree.list("").await?.into_iter();
        Ok(entries
            .map(|(name, entry)| describe_tagged_entry(&build_path(&name), &tree, &entry))
            .collect())
    };
    if let Some(tree) = client.find_tagged_path(path).await? {
        return list_tree(tree).await;
    }
    let listing = match client.list_inodes(&location).await {
        // The target of a link may have a selector.
        Err(error) if error.kind == ErrorKind::InvalidArgument => {
            return match client.find_tagged_path(&client.expand_path(path).await?).await? {
                Some(tree) => list_tree(tree).await,
                None => Ok(vec![get_path_status(client, path).await?]),
            };
        }
        // `PATH@SELECTOR` is a file too.
        Err(error)
            if error.kind == ErrorKind::NotADirectory
                || (error.kind == ErrorKind::NotFound && split_selected_name(path).is_some()) =>
        {
            return Ok(vec![get_path_status(client, path).await?]);
        }
        result => result?,
    };
    if !include_summaries {
        let describe_entry = |(name, inode): (String, Inode)| {
            PathStatus::new(&build_path(&name), inode.kind.into(), None)
        };
        return Ok(listing.entries.into_iter().map(describe_entry).collect());
    }
    let mut statuses = Vec::new();
    let directory = listing.directory.inode.id;
    let (files, others): (Vec<_>, Vec<_>) =
        listing.entries.into_iter().partition(|(_, inode)| inode.get_file().is_some());
    for (name, summary) in summarize_files(client, directory, files).await? {
        // A link or a special file that has just replaced the file counts as a later entry.
        if !summary.as_ref().is_err_and(|error| error.kind == ErrorKind::InvalidArgument) {
            statuses.extend(ignore_absence(describe_path(&build_path(&name), summary))?);
        }
    }
    let describe_entry = |(name, inode): (String, Inode)| async move {
        let mut status = PathStatus::new(&build_path(&name), inode.kind.into(), None);
        if inode.is_symbolic_link() {
            let details = ignore_absence(client.fetch_details(inode.id.into()).await)?;
            status.link_target = details.and_then(|(_, details)| details.link_target);
        }
        Result::<_>::Ok(status)
    };
    let others = stream::iter(others).map(describe_entry).buffered(MAX_CONCURRENT_REQUESTS);
    statuses.extend(others.try_collect::<Vec<_>>().await?);
    statuses.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(statuses)
}

/// Summarizes each file at a version that its name has had in `directory`, wherever that moves.
async fn summarize_files(
    client: &Client,
    directory: InodeId,
    entries: Vec<(String, Inode)>,
) -> Result<Vec<(String, Result<FileSummary>)>> {
    let summarize_file = |key| summarize_version(client, key, VersionSelector::Latest);
    let summarize_entry = |(name, inode): (String, Inode)| async move {
        match summarize_file(inode.get_file().expect("the entry is a file")).await {
            Err(error) if error.kind != ErrorKind::NotFound => Err(error),
            summary => Ok((name, inode, summary)),
        }
    };
    let summaries = stream::iter(entries).map(summarize_entry).buffered(MAX_CONCURRENT_REQUESTS);
    let summaries: Vec<_> = summaries.try_collect().await?;
    // A file whose inode has the same revision in a second listing has kept its name in between.
    let listing = ignore_absence(client.list_inodes(&directory.into()).await)?;
    let inodes = &BTreeMap::from_iter(listing.into_iter().flat_map(|listing| listing.entries));
    let confirm_entry = |(name, inode, mut summary): (String, Inode, _)| async move {
        if inodes.get(&name) != Some(&inode) {
            let location = Location::from_name(directory, &name)?;
            summary = client.run_on_location(&location, false, summarize_file).await;
        }
        Ok((name, summary))
    };
    stream::iter(summaries).map(confirm_entry).buffered(MAX_CONCURRENT_REQUESTS).try_collect().await
}

fn ignore_absence<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
