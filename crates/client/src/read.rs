//! Reads: a log replica resolves ranges of one version to pieces, and storage nodes deliver them.
//!
//! Once a read has selected its version, every retry resolves that same version (I4).

mod fetch;
mod image;
mod layout;
mod overlay;
mod pin;
mod snapshot;
mod window;

use bytes::Bytes;
use piecelog_proto::limits::MAX_FILE_BYTES;
use piecelog_proto::log::{ResolveRead, VersionSelector};
use piecelog_proto::{ByteRange, ErrorKind, Result, Version, format_error};
use tokio::time::Instant;

use crate::File;
use fetch::fetch_fragments;
use layout::FragmentLayout;
use overlay::{Extent, resolve_extents};
use window::{Window, WindowRanges};

pub(crate) use snapshot::merge_overlaps;
pub use snapshot::{Scan, Snapshot};

/// A read reports corruption once this many of its attempts have found no intact copy.
const MAX_CORRUPT_ATTEMPT_COUNT: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadResult {
    pub version: Version,
    /// The file size at `version`.
    pub size: u64,
    /// Holes read as zeros, and the data is short at the end of the file.
    pub data: Bytes,
}

/// The visible extents of some ranges of one version.
struct Resolution {
    version: Version,
    size: u64,
    /// The requested ranges, as far as they lie within the file.
    ranges: WindowRanges,
    extents: Vec<Extent>,
}

impl File {
    /// Reads the latest version, which reflects every write acknowledged before the call.
    pub async fn read(&self, offset: u64, length: u64) -> Result<ReadResult> {
        self.read_selected(offset, length, VersionSelector::Latest, false).await
    }

    pub async fn read_version(
        &self,
        offset: u64,
        length: u64,
        selector: VersionSelector,
    ) -> Result<ReadResult> {
        self.read_selected(offset, length, selector, false).await
    }

    /// Reads the latest version of any replica, which works without a majority. It is never older
    /// than a version that this client has written or read.
    pub async fn read_stale(&self, offset: u64, length: u64) -> Result<ReadResult> {
        self.read_selected(offset, length, VersionSelector::Latest, true).await
    }

    /// The general form of the other reads.
    pub async fn read_selected(
        &self,
        offset: u64,
        length: u64,
        selector: VersionSelector,
        allow_stale: bool,
    ) -> Result<ReadResult> {
        let range = clamp_range(offset, length, MAX_FILE_BYTES)?;
        let is_number = matches!(selector, VersionSelector::Number(_));
        if range.len() <= self.session.options.read_window_bytes as u64 {
            match self.read_short_range(range, selector.clone(), allow_stale).await {
                // The selected version was superseded and expired during the read.
                Err(error) if error.kind == ErrorKind::VersionExpired && !is_number => {}
                result => return result,
            }
        }
        Box::pin(async {
            let snapshot = self.open_snapshot(selector, allow_stale).await?;
            let data = snapshot.read(offset, length).await?;
            Ok(ReadResult { version: snapshot.version(), size: snapshot.size(), data })
        })
        .await
    }

    async fn read_short_range(
        &self,
        range: ByteRange,
        selector: VersionSelector,
        allow_stale: bool,
    ) -> Result<ReadResult> {
        let deadline = self.session.compute_deadline();
        let resolution = self.resolve_ranges(&[range], selector, allow_stale, deadline).await?;
        let (version, size) = (resolution.version, resolution.size);
        let data = self.fetch_window(resolution, deadline).await?.into_bytes();
        Ok(ReadResult { version, size, data })
    }

    /// Resolves ascending and disjoint `ranges`, with several requests if a replica limits a plan.
    async fn resolve_ranges(
        &self,
        ranges: &[ByteRange],
        selector: VersionSelector,
        allow_stale: bool,
        deadline: Instant,
    ) -> Result<Resolution> {
        let mut request = ResolveRead {
            file: self.key,
            selector,
            consistency: self.session.get_consistency(self.key, allow_stale),
            ranges: clip_ranges(ranges, 0, MAX_FILE_BYTES),
        };
        let mut extents = Vec::new();
        loop {
            let plan = self.session.router.call_group(self.key.group, &request, deadline).await?;
            resolve_extents(&plan, &request.ranges, &mut extents);
            let (version, size) = (plan.version, plan.size);
            request.selector = VersionSelector::Number(version);
            request.ranges = clip_ranges(&request.ranges, plan.resolved_end, size);
            if request.ranges.is_empty() {
                self.session.observe_version(self.key, version);
                return Ok(Resolution {
                    version,
                    size,
                    ranges: clip_ranges(ranges, 0, size),
                    extents,
                });
            }
        }
    }

    /// Fetches the data of `resolution`. After a failure it resolves the version again, because
    /// compaction may have replaced a piece.
    async fn fetch_window(&self, mut resolution: Resolution, deadline: Instant) -> Result<Window> {
        let session = &self.session;
        let start_time = Instant::now();
        let mut corrupt_attempt_count = 0;
        loop {
            let Resolution { version, ranges, extents, .. } = resolution;
            let layout = FragmentLayout::new(extents, session.options.max_gap_bytes);
            let map = session.router.get_map();
            let retry_time = start_time + start_time.elapsed() * 2;
            let error =
                match fetch_fragments(session, &map, &layout.fragments, retry_time, deadline).await
                {
                    Ok(fragment_data) => return Ok(Window { ranges, layout, fragment_data }),
                    Err(error) => error,
                };
            corrupt_attempt_count += u32::from(error.kind == ErrorKind::Corruption);
            if error.kind == ErrorKind::PermissionDenied
                || corrupt_attempt_count == MAX_CORRUPT_ATTEMPT_COUNT
            {
                return Err(error);
            }
            session.wait_before_retry(start_time, map.version).await;
            if Instant::now() >= deadline {
                return Err(error);
            }
            let selector = VersionSelector::Number(version);
            resolution = Box::pin(self.resolve_ranges(&ranges, selector, false, deadline)).await?;
        }
    }
}

/// Returns the part of a requested range that lies below `size`.
fn clamp_range(offset: u64, length: u64, size: u64) -> Result<ByteRange> {
    if offset > MAX_FILE_BYTES {
        return Err(format_error!(
            InvalidArgument,
            "offset {offset} exceeds the maximum file size {MAX_FILE_BYTES}"
        ));
    }
    Ok(ByteRange::new(offset.min(size), offset.saturating_add(length).min(size)))
}

fn clip_ranges(ranges: &[ByteRange], start: u64, end: u64) -> WindowRanges {
    let parts = ranges.iter().map(|range| range.intersect(ByteRange::new(start, end)));
    parts.filter(|part| !part.is_empty()).collect()
}
