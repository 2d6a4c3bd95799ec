//! The status of a path, and of the entries of a directory.

use std::fmt;

use futures::{StreamExt, TryStreamExt};
use piecelog_client::{
    Client, DirectoryEntry, EntryKind, ErrorKind, FileKey, FileStatus, Result, Version,
    VersionSelector,
};
use piecelog_proto::path::StorePath;
use piecelog_proto::{FileId, GroupId};
use serde::Serialize;

const MAX_CONCURRENT_REQUESTS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum PathKind {
    File,
    Directory,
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
    #[serde(flatten)]
    pub file: Option<FileSummary>,
}

impl PathStatus {
    fn new(path: &str, kind: PathKind, file: Option<FileSummary>) -> Self {
        let name = path.trim_end_matches('/').rsplit('/').next().unwrap_or_default().to_owned();
        Self { path: path.to_owned(), name, kind, file }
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

/// Describes a directory, a file or `PATH@SELECTOR`.
pub async fn get_path_status(client: &Client, path: &str) -> Result<PathStatus> {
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
    let entries = match client.list(path).await {
        Err(error) if error.kind == ErrorKind::NotADirectory => {
            return Ok(vec![get_path_status(client, path).await?]);
        }
        result => result?,
    };
    let directory = StorePath::parse(path)?;
    futures::stream::iter(entries)
        .map(|entry| describe_entry(client, &directory, entry, include_summaries))
        .buffered(MAX_CONCURRENT_REQUESTS)
        .try_filter_map(futures::future::ok)
        .try_collect()
        .await
}

/// Returns `None` for a file that has been removed since it was listed.
async fn describe_entry(
    client: &Client,
    directory: &StorePath,
    entry: DirectoryEntry,
    include_summary: bool,
) -> Result<Option<PathStatus>> {
    let path = format!("{}/{}", directory.as_str().trim_end_matches('/'), entry.name);
    let status = match entry.kind {
        EntryKind::Directory => Ok(PathStatus::new(&path, PathKind::Directory, None)),
        EntryKind::File(_) if !include_summary => Ok(PathStatus::new(&path, PathKind::File, None)),
        EntryKind::File(key) => {
            let summarize = |key| summarize_version(client, key, VersionSelector::Latest);
            describe_path(&path, client.retry_while_replaced(&path, key, summarize).await)
        }
    };
    match status {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        status => status.map(Some),
    }
}
