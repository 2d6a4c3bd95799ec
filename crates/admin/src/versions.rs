//! Reports about the tags and new versions of a file.

use piecelog_client::{Client, File, ReachedVersion, Result, Tag, Version};
use serde::Serialize;

#[derive(Clone, Debug, Serialize)]
pub struct TagSummary {
    pub name: String,
    pub version: Version,
    /// The time until the tag expires.
    pub ttl_seconds: Option<f64>,
    /// Present if a recovery has lost versions of a directory tag.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost_file_count: Option<u64>,
}

/// Returns the tags of `file`, ordered by version and then by name.
pub async fn list_tag_summaries(file: &File) -> Result<Vec<TagSummary>> {
    let mut tags = file.list_tags().await?;
    tags.sort_by_key(|tag| tag.version);
    let summarize = |Tag { name, version, ttl, .. }| TagSummary {
        name,
        version,
        ttl_seconds: ttl.map(|ttl| ttl.as_secs_f64()),
        lost_file_count: None,
    };
    Ok(tags.into_iter().map(summarize).collect())
}

/// Returns the tags of the directory `path`, ordered by version.
pub async fn list_directory_tag_summaries(client: &Client, path: &str) -> Result<Vec<TagSummary>> {
    let summaries = client.list_directory_tags(path).await?.into_iter().map(|tag| TagSummary {
        name: tag.name,
        version: tag.key.version,
        ttl_seconds: tag.ttl.map(|ttl| ttl.as_secs_f64()),
        lost_file_count: Some(tag.lost_file_count).filter(|&count| count > 0),
    });
    Ok(summaries.collect())
}

/// One item of a watch.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct VersionEvent {
    /// The version that the watch's selector selects.
    pub version: Version,
    pub latest_version: Version,
    pub latest_size: u64,
}

impl From<ReachedVersion> for VersionEvent {
    fn from(ReachedVersion { version, status, .. }: ReachedVersion) -> Self {
        Self { version, latest_version: status.version, latest_size: status.size }
    }
}
