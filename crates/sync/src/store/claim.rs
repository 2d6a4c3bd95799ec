//! Tells the versions of a copy that an interrupted pass has committed from those of other clients.
//!
//! A pass describes each commit to a visible file in the marker before it sends it. The next pass
//! fences the file if it finds such a claim, because the commit may still arrive.

use std::ops::Range;

use anyhow::Result;
use piecelog_client::{ErrorKind, File, Version};
use piecelog_proto::publication::{ChangeKind, VersionSummary};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::content::select_version;
use super::marker::Marker;
use crate::lineage::MIN_SKIPPED_VERSION_COUNT;

pub const MAX_SAMPLE_BYTES: usize = 64 << 10;
/// A commit and the fences of the passes that were interrupted after it.
const MAX_CLAIMED_VERSION_COUNT: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub kind: ChangeKind,
    pub size: u64,
    pub written_bytes: u64,
    /// A range that the commit writes, and the hash of its bytes.
    pub sample: Option<(Range<u64>, u64)>,
    /// Whether a later pass is about to add a fencing restore.
    pub is_fencing: bool,
}

impl Claim {
    /// Describes a commit that writes nothing.
    pub fn new(kind: ChangeKind, size: u64) -> Self {
        Self { kind, size, written_bytes: 0, sample: None, is_fencing: false }
    }

    async fn describes_version(&self, file: &File, summary: &VersionSummary) -> Result<bool> {
        if (summary.kind, summary.size, summary.written_bytes)
            != (self.kind, self.size, self.written_bytes)
        {
            return Ok(false);
        }
        let Some((range, hash)) = &self.sample else { return Ok(true) };
        let snapshot = match file.pin(select_version(summary.version.0)).await {
            Err(error) if error.kind == ErrorKind::VersionExpired => return Ok(false),
            snapshot => snapshot?,
        };
        let data = snapshot.read(range.start, range.end - range.start).await?;
        Ok(XxHash3_64::oneshot(&data) == *hash)
    }
}

/// Returns whether a version of `file` up to `head_version` is not from a pass.
pub async fn is_modified(file: &File, marker: &Marker, head_version: u64) -> Result<bool> {
    if head_version <= marker.max_version {
        return Ok(false);
    }
    let Some(claim) = &marker.claim else { return Ok(true) };
    let end = Some(Version(head_version + 1));
    let summaries = file.list_versions(end, MAX_CLAIMED_VERSION_COUNT).await?;
    let mut previous = marker.max_version;
    for summary in summaries.iter().rev().filter(|summary| summary.version.0 > marker.max_version) {
        let is_claimed = claim.is_fencing && summary.kind == ChangeKind::Restore
            || previous == marker.max_version && claim.describes_version(file, summary).await?;
        if !is_claimed || !may_follow(previous, summary.version.0) {
            return Ok(true);
        }
        previous = summary.version.0;
    }
    Ok(previous != head_version)
}

/// Returns whether `file` has no version between `previous` and `version`.
pub async fn is_successor(file: &File, previous: u64, version: u64) -> Result<bool> {
    if version == previous + 1 || !may_follow(previous, version) {
        return Ok(version == previous + 1);
    }
    let summaries = file.list_versions(Some(Version(version)), 1).await?;
    Ok(summaries.iter().all(|summary| summary.version.0 <= previous))
}

/// Only a recovery skips numbers.
fn may_follow(previous: u64, version: u64) -> bool {
    version == previous + 1 || version > previous + MIN_SKIPPED_VERSION_COUNT
}
