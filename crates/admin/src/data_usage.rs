//! Which files, versions, tags and pins hold the retained data. All sizes count one replica.

use std::time::Duration;

use futures::future::join_all;
use piecelog_client::Client;
use piecelog_proto::log::space::{GetSpaceReport, HeldVersion, SpaceUsage, select_reported_files};
use piecelog_proto::namespace::FindPaths;
use piecelog_proto::{FileId, GroupId, Version};
use serde::Serialize;
use tokio::time::Instant;

use crate::ClusterStatus;

const REPORT_TIMEOUT: Duration = Duration::from_secs(15);
/// Paths are only for display, so an unavailable root group must not delay a report for long.
const PATH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize)]
pub struct DataUsage {
    #[serde(flatten)]
    pub total: SpaceUsage,
    /// Whether every log group answered.
    pub is_complete: bool,
    /// The files that hold the most data, and those with the largest held versions, largest first.
    pub files: Vec<FileUsage>,
}

#[derive(Clone, Debug, Serialize)]
pub struct FileUsage {
    pub file_id: FileId,
    #[serde(flatten)]
    pub path: FilePath,
    #[serde(flatten)]
    pub usage: SpaceUsage,
    /// The tagged and pinned versions that hold the most data, largest first.
    pub held_versions: Vec<VersionHolders>,
}

/// The path of a file. The default is an unknown path.
#[derive(Clone, Debug, Default, Serialize)]
pub struct FilePath {
    pub path: Option<String>,
    /// Whether the root group has confirmed that the file has no path.
    pub is_removed: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct VersionHolders {
    pub version: Version,
    /// The data that only tagged and pinned versions need. Shared data counts for the oldest.
    pub held_bytes: u64,
    /// A description of each tag and pin.
    pub holders: Vec<String>,
}

impl From<HeldVersion> for VersionHolders {
    fn from(held: HeldVersion) -> Self {
        let tags = held.tags.iter().map(|name| format!("tag {name}"));
        let pins = held.pins.iter().map(|(lease, client)| match client.as_str() {
            "" => format!("pin of lease {lease}"),
            client => format!("pin of {client}"),
        });
        let trees =
            held.trees.iter().map(|version| format!("directory tag with version {version}"));
        let mut holders: Vec<_> = tags.chain(trees).chain(pins).collect();
        if holders.is_empty() {
            holders.push("a gateway URL, or a pending clone or restore".to_owned());
        }
        Self { version: held.version, held_bytes: held.held_bytes, holders }
    }
}

/// Makes the leader of each available log group scan its index, so it should not be polled often.
pub async fn collect_data_usage(client: &Client, status: &ClusterStatus) -> DataUsage {
    let deadline = Instant::now() + REPORT_TIMEOUT.min(client.options().timeout);
    let fetch_report = |group, is_available: bool| async move {
        let request = is_available.then_some(GetSpaceReport { group })?;
        client.router().call_group(group, &request, deadline).await.ok()
    };
    let groups = status.raft_groups.iter().filter(|group| group.id != GroupId::ROOT);
    let reports = join_all(groups.map(|group| fetch_report(group.id, group.is_available()))).await;
    let is_complete = reports.iter().all(Option::is_some);
    let (mut total, mut files) = (SpaceUsage::default(), Vec::new());
    for report in reports.into_iter().flatten() {
        total += report.total;
        files.extend(report.files);
    }
    select_reported_files(&mut files);
    let paths = find_paths(client, files.iter().map(|file| file.file).collect()).await;
    let files = files.into_iter().zip(paths).map(|(file, path)| FileUsage {
        file_id: file.file,
        path,
        usage: file.usage,
        held_versions: file.held_versions.into_iter().map(VersionHolders::from).collect(),
    });
    DataUsage { total, is_complete, files: files.collect() }
}

/// Returns the path of each of `files`. All are unknown unless the root group answers soon.
pub async fn find_paths(client: &Client, files: Vec<FileId>) -> Vec<FilePath> {
    if files.is_empty() {
        return Vec::new();
    }
    let request = FindPaths { files };
    match client.router().call_group(GroupId::ROOT, &request, Instant::now() + PATH_TIMEOUT).await {
        Ok(paths) => {
            let paths = paths.into_iter().map(|path| path.map(|path| path.to_string()));
            paths.map(|path| FilePath { is_removed: path.is_none(), path }).collect()
        }
        Err(_) => vec![FilePath::default(); request.files.len()],
    }
}
