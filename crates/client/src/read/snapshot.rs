//! Reads and scans of one version of a file.

use std::iter;
use std::sync::{Arc, OnceLock};

use bytes::{BufMut, Bytes};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use piecelog_proto::log::VersionSelector;
use piecelog_proto::{ByteRange, Result, StridedRange, Version, format_error};
use piecelog_runtime::Task;
use piecelog_runtime::sync::Mutex;
use tokio::time::Instant;

use super::extent_cache::{CacheLookup, ExtentCache, clip_extents};
use super::window::{Window, split_windows};
use super::{Resolution, clamp_range};
use crate::File;
use crate::lease::SequenceGuard;

/// The consecutive chunks of a range. The stream ends after an error.
pub type Scan = BoxStream<'static, Result<Bytes>>;

/// One version of a file. Holes read as zeros, and reads are short at the end of the file.
///
/// Dropping the last clone releases the pin.
#[derive(Clone)]
pub struct Snapshot {
    file: File,
    version: Version,
    size: u64,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    pin_task: OnceLock<Task>,
    extent_cache: Mutex<ExtentCache>,
}

impl Snapshot {
    pub(crate) fn new(file: File, version: Version, size: u64) -> Self {
        Self { file, version, size, shared: Arc::default() }
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    pub fn version(&self) -> Version {
        self.version
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub async fn read(&self, offset: u64, length: u64) -> Result<Bytes> {
        let range = clamp_range(offset, length, self.size)?;
        if self.fits_one_window(range.len()) {
            return Ok(self.read_window(&[range]).await?.into_bytes());
        }
        Box::pin(self.read_concatenated(iter::once(range))).await
    }

    /// Reads into the start of `buffer`, and returns the number of bytes read.
    pub async fn read_into(&self, offset: u64, mut buffer: &mut [u8]) -> Result<usize> {
        self.copy_range(offset, buffer.len() as u64, &mut buffer).await
    }

    /// Like [`Self::read_into`], for any `output` with room for the data, even uninitialized memory.
    pub async fn copy_range(
        &self,
        offset: u64,
        length: u64,
        output: &mut impl BufMut,
    ) -> Result<usize> {
        let range = clamp_range(offset, length, self.size)?;
        self.copy_ranges(iter::once(range), output).await?;
        Ok(range.len() as usize)
    }

    /// Reads each `(offset, length)`. The ranges may overlap, and may be in any order.
    pub async fn readv(&self, ranges: &[(u64, u64)]) -> Result<Vec<Bytes>> {
        let ranges = ranges.iter().map(|&(offset, length)| clamp_range(offset, length, self.size));
        let ranges: Vec<ByteRange> = ranges.collect::<Result<_>>()?;
        let unions = merge_overlaps(ranges.clone());
        let mut content = self.read_concatenated(unions.clone().into_iter()).await?;
        let parts: Vec<_> =
            unions.iter().map(|union| content.split_to(union.len() as usize)).collect();
        let results = ranges.iter().map(|range| {
            let index = unions.partition_point(|union| union.start <= range.start) - 1;
            let start = (range.start - unions[index].start) as usize;
            parts[index].slice(start..start + range.len() as usize)
        });
        Ok(results.collect())
    }

    /// Returns the concatenation of `count` rows, of which row `i` is at `offset + i * stride`.
    pub async fn read_strided(
        &self,
        offset: u64,
        length: u64,
        stride: u64,
        count: u32,
    ) -> Result<Bytes> {
        self.read_concatenated(self.list_rows(StridedRange { offset, length, stride, count })?)
            .await
    }

    /// Like [`Self::read_strided`], for any `output` with room for the data.
    pub async fn copy_rows(&self, rows: StridedRange, output: &mut impl BufMut) -> Result<()> {
        self.copy_ranges(self.list_rows(rows)?, output).await
    }

    /// Returns the number of bytes of `rows` that lie within the file.
    pub fn count_row_bytes(&self, rows: StridedRange) -> Result<u64> {
        Ok(self.list_rows(rows)?.map(ByteRange::len).sum())
    }

    /// Streams a range, fetching up to `max_concurrent_windows` windows ahead of the consumer.
    pub fn scan(&self, offset: u64, length: u64) -> Scan {
        match clamp_range(offset, length, self.size) {
            Ok(range) => {
                let chunk_lists = self.prefetch_windows(iter::once(range), Window::into_chunks);
                chunk_lists.map_ok(|chunks| stream::iter(chunks).map(Ok)).try_flatten().boxed()
            }
            Err(error) => stream::iter([Err(error)]).boxed(),
        }
    }

    /// Pins the version in the background, as a long scan does, for a series of short reads.
    pub fn keep_pinned(&self) {
        self.start_pin_task(None);
    }

    /// Keeps the version pinned from now on, starting with `pin` if there is one.
    pub(crate) fn start_pin_task(&self, pin: Option<SequenceGuard>) {
        let environment = &self.file.session.environment;
        self.shared
            .pin_task
            .get_or_init(|| environment.spawn(self.file.clone().maintain_pin(self.version, pin)));
    }

    /// Reads ascending and disjoint `ranges` in parallel tasks, each of which applies `convert` to
    /// its window. The stream is in file order, and ends after an error.
    pub(super) fn prefetch_windows<T: Send + 'static>(
        &self,
        ranges: impl Iterator<Item = ByteRange> + Send + 'static,
        convert: fn(Window) -> T,
    ) -> BoxStream<'static, Result<T>> {
        let options = &self.file.session.options;
        let owner = self.clone();
        let windows = split_windows(ranges, options.read_window_bytes).enumerate();
        let tasks = windows.map(move |(window_index, ranges)| {
            if window_index == 1 {
                owner.start_pin_task(None);
            }
            let snapshot = owner.clone();
            let read = async move { snapshot.read_window(&ranges).await.map(convert) };
            owner.file.session.environment.spawn(read)
        });
        let results = stream::iter(tasks).buffered(options.max_concurrent_windows).boxed();
        stream::try_unfold(results, async |mut results| {
            Ok(results.try_next().await?.map(|result| (result, results)))
        })
        .boxed()
    }

    fn fits_one_window(&self, byte_count: u64) -> bool {
        byte_count <= self.file.session.options.read_window_bytes as u64
    }

    /// Returns the parts of `rows` that lie within the file.
    fn list_rows(
        &self,
        rows: StridedRange,
    ) -> Result<impl Iterator<Item = ByteRange> + Clone + use<>> {
        StridedRange { count: rows.count.max(1), ..rows }.validate()?;
        let bounds = ByteRange::new(0, self.size);
        let parts = (0..rows.count).map(move |index| rows.get_row(index).intersect(bounds));
        Ok(parts.take_while(|part| !part.is_empty()))
    }

    async fn read_concatenated(
        &self,
        ranges: impl Iterator<Item = ByteRange> + Clone + Send + 'static,
    ) -> Result<Bytes> {
        let byte_count: u64 = ranges.clone().map(ByteRange::len).sum();
        let mut content = Vec::new();
        content.try_reserve_exact(byte_count as usize).map_err(|_| {
            format_error!(InvalidArgument, "a read of {byte_count} bytes does not fit in memory")
        })?;
        self.copy_ranges(ranges, &mut content).await?;
        Ok(content.into())
    }

    async fn copy_ranges(
        &self,
        ranges: impl Iterator<Item = ByteRange> + Clone + Send + 'static,
        output: &mut impl BufMut,
    ) -> Result<()> {
        let first_windows = {
            let mut windows =
                split_windows(ranges.clone(), self.file.session.options.read_window_bytes);
            (windows.next(), windows.next())
        };
        if let (Some(only_window), None) = first_windows {
            self.read_window(&only_window).await?.copy_content(output);
            return Ok(());
        }
        let mut windows = self.prefetch_windows(ranges, |window| window);
        while let Some(window) = windows.try_next().await? {
            window.copy_content(output);
        }
        Ok(())
    }

    async fn read_window(&self, ranges: &[ByteRange]) -> Result<Window> {
        let (cache, deadline) = (&self.shared.extent_cache, self.file.session.compute_deadline());
        let lookup = match ranges {
            [range] => cache.lock().find_extents(*range),
            _ => CacheLookup::Bypass,
        };
        let (extents, inline_data) = match lookup {
            CacheLookup::Bypass => {
                let resolution = self.resolve_window(ranges, deadline).await?;
                return self.file.fetch_window(resolution, deadline).await;
            }
            CacheLookup::Hit(extents, inline_data) => (extents, inline_data),
            CacheLookup::Admit(block) => {
                let Resolution { extents, inline_data, .. } =
                    self.resolve_window(&[block], deadline).await?;
                let clipped = (clip_extents(&extents, ranges[0]), inline_data.clone());
                cache.lock().set_block(block.start, Some((extents.into(), inline_data)));
                clipped
            }
        };
        let (version, size) = (self.version, self.size);
        let resolution = Resolution { version, size, ranges: ranges.into(), extents, inline_data };
        let window = self.file.fetch_window(resolution, deadline).await?;
        if window.was_resolved_again {
            cache.lock().set_block(ranges[0].start, None);
        }
        Ok(window)
    }

    pub(super) async fn resolve_window(
        &self,
        ranges: &[ByteRange],
        deadline: Instant,
    ) -> Result<Resolution> {
        self.file
            .resolve_ranges(ranges, VersionSelector::Number(self.version), false, deadline)
            .await
    }
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Snapshot").field(&self.file.key).field(&self.version).finish()
    }
}

/// Sorts `ranges`, and merges those that overlap or are adjacent.
pub(crate) fn merge_overlaps(mut ranges: Vec<ByteRange>) -> Vec<ByteRange> {
    ranges.sort_unstable();
    ranges.dedup_by(|next, previous| {
        let is_merged = next.start <= previous.end;
        if is_merged {
            previous.end = previous.end.max(next.end);
        }
        is_merged
    });
    ranges
}
