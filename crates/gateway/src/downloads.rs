//! Streams the content of responses within a total memory limit.
//!
//! All downloads share one budget for prefetching. While it is exhausted, each reads one small
//! window at a time, so slow clients reduce the speed of the others but never block them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{self, FuturesOrdered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use piecelog_client::{Bytes, Result, Scan, Snapshot};
use piecelog_proto::format_error;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MAX_DOWNLOAD_COUNT: usize = 4096;
const SMALL_WINDOW_BYTES: u64 = 256 << 10;
const LARGE_WINDOW_BYTES: u64 = 4 << 20;
const MAX_LARGE_WINDOW_COUNT: usize = 64;
const MAX_WINDOWS_PER_DOWNLOAD: usize = 8;

/// A part of a response: literal bytes, and then a range of the file.
pub(crate) struct Part {
    pub(crate) prefix: Bytes,
    pub(crate) range: Range<u64>,
}

impl Part {
    pub(crate) fn count_bytes(&self) -> u64 {
        self.prefix.len() as u64 + self.range.end - self.range.start
    }
}

pub(crate) struct DownloadLimits {
    downloads: Arc<Semaphore>,
    large_windows: Arc<Semaphore>,
}

impl DownloadLimits {
    pub(crate) fn new() -> Self {
        Self {
            downloads: Semaphore::new(MAX_DOWNLOAD_COUNT).into(),
            large_windows: Semaphore::new(MAX_LARGE_WINDOW_COUNT).into(),
        }
    }

    pub(crate) fn start_download(&self, snapshot: Snapshot, parts: Vec<Part>) -> Result<Scan> {
        let _permit = self.downloads.clone().try_acquire_owned().map_err(|_| {
            format_error!(
                Unavailable,
                "the gateway has reached its limit of {MAX_DOWNLOAD_COUNT} concurrent downloads"
            )
        })?;
        if parts.iter().map(Part::count_bytes).sum::<u64>() > LARGE_WINDOW_BYTES {
            snapshot.keep_pinned();
        }
        let (large_windows, windows) = (self.large_windows.clone(), FuturesOrdered::new());
        let download =
            Download { snapshot, remaining: parts.into(), large_windows, windows, _permit };
        let windows = stream::try_unfold(download, async |mut download| {
            download.start_windows();
            Result::<_>::Ok(download.windows.try_next().await?.map(|chunks| (chunks, download)))
        });
        Ok(windows.map_ok(|chunks| stream::iter(chunks).map(Ok)).try_flatten().boxed())
    }
}

struct Download {
    snapshot: Snapshot,
    /// The bytes that no window covers yet.
    remaining: VecDeque<Part>,
    large_windows: Arc<Semaphore>,
    windows: FuturesOrdered<BoxFuture<'static, Result<Vec<Bytes>>>>,
    _permit: OwnedSemaphorePermit,
}

impl Download {
    fn start_windows(&mut self) {
        let Self { snapshot, remaining, windows, .. } = self;
        while windows.len() < MAX_WINDOWS_PER_DOWNLOAD
            && let Some(Part { prefix, range }) = remaining.front_mut()
        {
            let permit = self.large_windows.clone().try_acquire_owned().ok().map(Arc::new);
            if permit.is_none() && !windows.is_empty() {
                return;
            }
            let max_length = if permit.is_some() { LARGE_WINDOW_BYTES } else { SMALL_WINDOW_BYTES };
            let length = max_length.min(range.end - range.start);
            let attach_permit =
                move |data| Bytes::from_owner(Chunk { data, _permit: permit.clone() });
            let chunks = snapshot.scan(range.start, length).map_ok(attach_permit);
            let prefix = Some(std::mem::take(prefix)).filter(|prefix| !prefix.is_empty());
            windows.push_back(stream::iter(prefix.map(Ok)).chain(chunks).try_collect().boxed());
            range.start += length;
            remaining.pop_front_if(|part| part.range.is_empty());
        }
    }
}

/// Holds the permit of its window until the connection has sent `data`.
struct Chunk {
    data: Bytes,
    _permit: Option<Arc<OwnedSemaphorePermit>>,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}
