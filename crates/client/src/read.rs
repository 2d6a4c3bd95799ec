//! Reads: a log replica resolves ranges of one version to pieces, and storage nodes deliver them.
//!
//! Once a read has selected its version, every retry resolves that same version (I4). If it expires,
//! a read that named no version number discards its data and restarts on a newer version.

mod data_ranges;
mod extent_cache;
mod fetch;
mod fragment_count;
mod image;
mod inline_data;
mod layout;
mod overlay;
mod pin;
mod planned;
mod snapshot;
mod verification;
mod window;

use std::mem::MaybeUninit;
use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::limits::MAX_FILE_BYTES;
use piecelog_proto::log::{
    Consistency, GetFileStatus, PinnedVersion, ResolveRead, VersionSelector,
};
use piecelog_proto::{ByteRange, Error, ErrorKind, Result, Version, format_error};
use tokio::time::Instant;

use crate::File;
use fetch::fetch_fragments;
use inline_data::{INLINE_PIECE, extract_inline_data};
use layout::FragmentLayout;
use overlay::{Extent, resolve_extents};
use window::{Window, WindowRanges};

pub(crate) use snapshot::merge_overlaps;
pub use snapshot::{Scan, Snapshot};

/// A read reports corruption once this many of its attempts have found no intact copy.
const MAX_CORRUPT_ATTEMPT_COUNT: u32 = 3;
const LEADER_SEARCH_TIMEOUT: Duration = Duration::from_millis(500);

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
    /// The content of [`INLINE_PIECE`].
    inline_data: Bytes,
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
        if let Some((PinnedVersion { version, size }, window)) =
            self.try_short_read(offset, length, &selector, allow_stale).await?
        {
            return Ok(ReadResult { version, size, data: window.into_bytes() });
        }
        let mut snapshot = Box::pin(self.open_snapshot(selector.clone(), allow_stale)).await?;
        loop {
            let (version, size) = (snapshot.version(), snapshot.size());
            snapshot = match Box::pin(snapshot.read(offset, length)).await {
                Ok(data) => return Ok(ReadResult { version, size, data }),
                Err(error) => self.reselect_version(error, &selector, allow_stale).await?,
            };
        }
    }

    /// Like [`Self::read_selected`], but writes the data to the start of `buffer`. Returns the
    /// version and the number of bytes read. After a restart, bytes beyond those may be overwritten.
    pub async fn copy_range(
        &self,
        offset: u64,
        selector: VersionSelector,
        allow_stale: bool,
        buffer: &mut [MaybeUninit<u8>],
    ) -> Result<(Version, usize)> {
        let length = buffer.len() as u64;
        if let Some((selected, window)) =
            self.try_short_read(offset, length, &selector, allow_stale).await?
        {
            window.copy_content(&mut &mut *buffer);
            return Ok((
                selected.version,
                clamp_range(offset, length, selected.size)?.len() as usize,
            ));
        }
        let mut snapshot = Box::pin(self.open_snapshot(selector.clone(), allow_stale)).await?;
        loop {
            snapshot = match Box::pin(snapshot.copy_range(offset, length, &mut &mut *buffer)).await
            {
                Ok(byte_count) => return Ok((snapshot.version(), byte_count)),
                Err(error) => self.reselect_version(error, &selector, allow_stale).await?,
            };
        }
    }

    /// Reads one window without a pin. Returns `None` if the read needs a snapshot, because it is
    /// longer, or because the version that it selected expired while it ran.
    async fn try_short_read(
        &self,
        offset: u64,
        length: u64,
        selector: &VersionSelector,
        allow_stale: bool,
    ) -> Result<Option<(PinnedVersion, Window)>> {
        let range = clamp_range(offset, length, MAX_FILE_BYTES)?;
        if range.len() > self.session.options.read_window_bytes as u64 {
            return Ok(None);
        }
        let deadline = self.session.compute_deadline();
        let read = async {
            let resolution =
                self.resolve_ranges(&[range], selector.clone(), allow_stale, deadline).await?;
            let selected = PinnedVersion { version: resolution.version, size: resolution.size };
            Ok(Some((selected, self.fetch_window(resolution, deadline).await?)))
        };
        match read.await {
            Err(Error { kind: ErrorKind::VersionExpired, .. })
                if !matches!(selector, VersionSelector::Number(_)) =>
            {
                Ok(None)
            }
            result => result,
        }
    }

    /// Resolves ascending and disjoint `ranges`, with several requests if a replica limits a plan.
    async fn resolve_ranges(
        &self,
        ranges: &[ByteRange],
        selector: VersionSelector,
        allow_stale: bool,
        deadline: Instant,
    ) -> Result<Resolution> {
        let reads_tags = matches!(selector, VersionSelector::Tag(_));
        let mut request = ResolveRead {
            file: self.key,
            selector,
            consistency: self.session.get_consistency(self.key, reads_tags, allow_stale),
            ranges: clip_ranges(ranges, 0, MAX_FILE_BYTES),
            is_background: !self.session.router.pool().is_client(),
        };
        let (mut extents, mut inline_data) = (Vec::new(), Vec::new());
        loop {
            let mut plan =
                self.session.router.call_group(self.key.group, &request, deadline).await?;
            self.session.observe_version(self.key, plan.version);
            extract_inline_data(&mut plan, &mut inline_data);
            resolve_extents(&plan, &request.ranges, &mut extents);
            let (version, size) = (plan.version, plan.size);
            request.selector = VersionSelector::Number(version);
            request.ranges = clip_ranges(&request.ranges, plan.resolved_end, size);
            if request.ranges.is_empty() {
                return Ok(Resolution {
                    version,
                    size,
                    ranges: clip_ranges(ranges, 0, size),
                    extents,
                    inline_data: inline_data.into(),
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
        let mut was_resolved_again = false;
        loop {
            let Resolution { version, ranges, extents, inline_data, .. } = resolution;
            let layout = FragmentLayout::new(extents, session.options.max_gap_bytes);
            let inline_count =
                layout.fragments.partition_point(|fragment| fragment.span.piece == INLINE_PIECE);
            let (inline_fragments, fragments) = layout.fragments.split_at(inline_count);
            let map = session.router.get_map();
            let retry_time = start_time + start_time.elapsed() * 2;
            let error = match fetch_fragments(session, &map, fragments, retry_time, deadline).await
            {
                Ok(mut fragment_data) => {
                    let slices = inline_fragments.iter().map(|fragment| {
                        let start = fragment.span.offset as usize;
                        inline_data.slice(start..start + fragment.span.length as usize).into()
                    });
                    fragment_data.splice(..0, slices);
                    return Ok(Window { ranges, layout, fragment_data, was_resolved_again });
                }
                Err(error) => error,
            };
            corrupt_attempt_count += u32::from(error.kind == ErrorKind::Corruption);
            // Cached extents lack the capabilities that a replaced token may need.
            if (error.kind == ErrorKind::PermissionDenied && was_resolved_again)
                || corrupt_attempt_count == MAX_CORRUPT_ATTEMPT_COUNT
            {
                return Err(error);
            }
            session.wait_before_retry(start_time, map.version).await;
            if Instant::now() >= deadline {
                return Err(error);
            }
            if start_time.elapsed() >= session.options.min_hedge_delay {
                Box::pin(self.locate_leader(deadline)).await;
            }
            let selector = VersionSelector::Number(version);
            resolution = Box::pin(self.resolve_ranges(&ranges, selector, false, deadline)).await?;
            was_resolved_again = true;
        }
    }

    /// Directs later requests to the leader, if there is one. Any replica resolves a version
    /// number, and one that lags or is cut off keeps naming pieces that have been reclaimed.
    async fn locate_leader(&self, deadline: Instant) {
        let request =
            GetFileStatus { file: self.key, consistency: Consistency::Linearizable, token: None };
        let deadline = deadline.min(Instant::now() + LEADER_SEARCH_TIMEOUT);
        let _ = self.session.router.call_group(self.key.group, &request, deadline).await;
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
