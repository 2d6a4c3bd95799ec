//! Reads local files: cached data on the calling thread, and other data on the blocking pool.

use std::fs;
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::fs::{Advice, fadvise, fcntl_get_seals};
use rustix::io::retry_on_intr;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::direct_read;
use super::file_system::run_system_call;
use super::page_residency::PageResidency;

/// Up to this many bytes are read from the page cache on the calling thread, which takes less
/// time than waking another thread.
const MAX_INLINE_READ_BYTES: usize = 256 << 10;
/// Ranges at most this far apart become one disk request. A request costs about as much as
/// transferring this many bytes.
const MAX_PREFETCH_GAP_BYTES: u64 = 16 << 10;
/// One byte in this many is read to wait until a range is cached.
const PROBE_INTERVAL_BYTES: usize = 128 << 10;
const MAX_READ_THREAD_COUNT: usize = 32;

/// Limits the threads that reads occupy. Tokio's pool uses its threads in turn, so under load it
/// keeps every thread of its largest burst, and each accumulates about 1 MB of allocator pages.
static READ_PERMITS: LazyLock<Arc<Semaphore>> = LazyLock::new(create_thread_permits);

fn create_thread_permits() -> Arc<Semaphore> {
    Arc::new(Semaphore::new(MAX_READ_THREAD_COUNT))
}

/// Bounds the reads in the queue of one disk, behind which its writes and flushes wait.
#[derive(Clone)]
pub struct DiskReadLimit {
    max_bytes: u32,
    permits: Arc<Semaphore>,
    /// These permits replace [`READ_PERMITS`], so that a disk that hangs blocks no read of another disk.
    thread_permits: Arc<Semaphore>,
}

impl DiskReadLimit {
    pub fn new(max_bytes: u32) -> Self {
        Self {
            max_bytes,
            permits: Arc::new(Semaphore::new(max_bytes as usize)),
            thread_permits: create_thread_permits(),
        }
    }
}

/// The state of a file whose disk reads are limited.
pub(super) struct LimitedFile {
    limit: DiskReadLimit,
    residency: PageResidency,
    /// tmpfs refuses `RWF_NOWAIT`, and its pages wait for a device only as the process's own do.
    is_on_tmpfs: bool,
}

impl LimitedFile {
    /// Also disables the readahead of `file`.
    pub(super) fn new(file: &fs::File, limit: DiskReadLimit) -> io::Result<Self> {
        disable_readahead(file);
        // Only files in memory support seals. Unlike `fstatfs`, the query cannot block.
        let is_on_tmpfs = fcntl_get_seals(file).is_ok();
        Ok(Self { limit, residency: PageResidency::new(file)?, is_on_tmpfs })
    }

    pub(super) fn is_cached(&self, range: (u64, usize)) -> bool {
        self.is_on_tmpfs || self.residency.is_cached(range)
    }
}

pub(super) fn disable_readahead(file: &fs::File) {
    let _ = fadvise(file, 0, None, Advice::Random);
}

async fn acquire_permit<'a>(
    limit: Option<&'a LimitedFile>,
    ranges: &[(u64, usize)],
) -> Option<SemaphorePermit<'a>> {
    let cost: u64 = ranges.iter().map(|range| range.1 as u64 + MAX_PREFETCH_GAP_BYTES).sum();
    let DiskReadLimit { max_bytes, permits, .. } = &limit?.limit;
    permits.acquire_many(cost.min((*max_bytes).into()) as u32).await.ok()
}

pub(super) async fn read_ranges(
    file: &Arc<fs::File>,
    limit: Option<&LimitedFile>,
    ranges: &[(u64, usize)],
) -> io::Result<Vec<Bytes>> {
    let mut results = Vec::with_capacity(ranges.len());
    if ranges.iter().map(|(_, length)| length).sum::<usize>() <= MAX_INLINE_READ_BYTES {
        for &range in ranges {
            let mut buffer = Vec::new();
            if !append_cached(file, limit, range, &mut buffer) {
                break;
            }
            results.push(buffer.into());
            tokio::task::consume_budget().await;
        }
    }
    if results.len() < ranges.len() {
        let (file, remaining) = (file.clone(), ranges[results.len()..].to_vec());
        let _permit = acquire_permit(limit, &remaining).await;
        // The allocator keeps pages of every size class for each thread that has used it,
        // about 9 MB if the blocking threads allocate the buffers.
        let buffers: Vec<_> = remaining.iter().map(|range| Vec::with_capacity(range.1)).collect();
        let read_remaining = move || -> io::Result<Vec<Bytes>> {
            if remaining.len() > 1 {
                prefetch_ranges(&file, &remaining);
            }
            let reads = remaining.into_iter().zip(buffers);
            reads.map(|(range, buffer)| read_range(&file, range, buffer)).collect()
        };
        results.extend(run_read(limit, read_remaining).await?);
    }
    Ok(results)
}

pub(super) async fn load_ranges(
    file: &Arc<fs::File>,
    limit: Option<&LimitedFile>,
    ranges: &[(u64, usize)],
) -> io::Result<()> {
    if limit.is_some_and(|limit| ranges.iter().all(|&range| limit.is_cached(range))) {
        return Ok(());
    }
    let _permit = acquire_permit(limit, ranges).await;
    let (file, ranges) = (file.clone(), ranges.to_vec());
    run_read(limit, move || {
        prefetch_ranges(&file, &ranges);
        list_probe_offsets(&ranges).try_for_each(|offset| file.read_exact_at(&mut [0], offset))
    })
    .await
}

pub(super) async fn read_uncached_ranges(
    file: &Arc<fs::File>,
    limit: Option<&LimitedFile>,
    ranges: &[(u64, usize)],
) -> io::Result<Vec<Bytes>> {
    let _permit = acquire_permit(limit, ranges).await;
    let (file, ranges) = (file.clone(), ranges.to_vec());
    run_read(limit, move || direct_read::read_ranges(&file, &ranges)).await
}

async fn run_read<T: Send + 'static>(
    limit: Option<&LimitedFile>,
    read: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let permits = limit.map_or(&*READ_PERMITS, |file| &file.limit.thread_permits).clone();
    let permit = permits.acquire_owned().await.expect("the semaphore is never closed");
    run_system_call(move || {
        let _permit = permit;
        read()
    })
    .await
}

fn list_probe_offsets(ranges: &[(u64, usize)]) -> impl Iterator<Item = u64> {
    ranges.iter().flat_map(|&(offset, length)| {
        let mut offsets = offset..offset + length as u64;
        let last_offset = offsets.next_back();
        offsets.step_by(PROBE_INTERVAL_BYTES).chain(last_offset)
    })
}

/// Groups ascending ranges that are close to each other, and returns each group with its span.
pub(super) fn list_disk_requests(
    ranges: &[(u64, usize)],
) -> impl Iterator<Item = (Range<u64>, &[(u64, usize)])> {
    let get_end = |&(offset, length): &(u64, usize)| offset.saturating_add(length as u64);
    let is_near = move |left: &_, right: &(u64, usize)| {
        right.0.checked_sub(get_end(left)).is_some_and(|gap| gap <= MAX_PREFETCH_GAP_BYTES)
    };
    ranges.chunk_by(is_near).map(move |group| (group[0].0..get_end(&group[group.len() - 1]), group))
}

/// Starts the disk reads of all `ranges`, so that they run in parallel.
fn prefetch_ranges(file: &fs::File, ranges: &[(u64, usize)]) {
    for (Range { start, end }, _) in list_disk_requests(ranges) {
        // Linux truncates each hint to the device's largest request or readahead, which may be
        // as little as the probe interval.
        for offset in (start..end).step_by(PROBE_INTERVAL_BYTES) {
            let _ = fadvise(file, offset, NonZero::new(end - offset), Advice::WillNeed);
        }
    }
}

/// Returns whether all of the range could be appended to `buffer` without waiting for the disk.
pub(super) fn append_cached(
    file: &fs::File,
    limit: Option<&LimitedFile>,
    (offset, length): (u64, usize),
    buffer: &mut Vec<u8>,
) -> bool {
    if limit.is_some_and(|limit| !limit.is_cached((offset, length))) {
        return false;
    }
    let flags = if limit.is_some_and(|limit| limit.is_on_tmpfs) { 0 } else { libc::RWF_NOWAIT };
    buffer.reserve(length);
    let vector =
        libc::iovec { iov_base: buffer.spare_capacity_mut().as_mut_ptr().cast(), iov_len: length };
    // SAFETY: `vector` lies within the spare capacity, and `file` keeps the descriptor open.
    let byte_count = unsafe { libc::preadv2(file.as_raw_fd(), &vector, 1, offset as i64, flags) };
    let is_complete = byte_count == length as isize;
    if is_complete {
        // SAFETY: The call has initialized these bytes.
        unsafe { buffer.set_len(buffer.len() + length) };
    }
    is_complete
}

/// `buffer` is empty and has a capacity of at least `length`.
fn read_range(
    file: &fs::File,
    (offset, length): (u64, usize),
    mut buffer: Vec<u8>,
) -> io::Result<Bytes> {
    while buffer.len() < length {
        let position = offset + buffer.len() as u64;
        if retry_on_intr(|| rustix::io::pread(file, spare_capacity(&mut buffer), position))? == 0 {
            break;
        }
    }
    buffer.truncate(length);
    Ok(buffer.into())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::thread;
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_reads_of_two_hung_disks_leave_threads_for_a_third() {
        let (file, stall) = (tempfile::tempfile().unwrap(), Arc::new(tokio::sync::RwLock::new(())));
        let disks = [(); 2].map(|()| LimitedFile::new(&file, DiskReadLimit::new(1)).unwrap());
        let result = crate::run_node_runtime(NonZero::<usize>::MIN, 3, async |_| {
            let _guard = stall.write().await;
            let reads = disks.iter().cycle().take(200).map(|disk| {
                let stall = stall.clone();
                run_read(Some(disk), move || {
                    drop(stall.blocking_read());
                    Ok(())
                })
            });
            let reads =
                Vec::from_iter(reads.map(|read| Box::pin(tokio::task::unconstrained(read))));
            for read in reads {
                assert!(futures::poll!(read).is_pending());
            }
            tokio::time::timeout(Duration::from_secs(15), run_system_call(|| Ok(()))).await
        });
        result.unwrap().expect("a thread is free").unwrap();
    }

    #[test]
    fn a_cached_read_of_a_file_in_memory_appends_all_of_its_range_or_nothing() {
        let flags = rustix::fs::MemfdFlags::CLOEXEC;
        let file = fs::File::from(rustix::fs::memfd_create("volume", flags).unwrap());
        file.write_all_at(b"abcdef", 0).unwrap();
        let (limit, mut buffer) =
            (LimitedFile::new(&file, DiskReadLimit::new(1)).unwrap(), vec![b'x']);
        let results = [(1, 2), (4, 3), (1 << 20, 1), (5, 1)]
            .map(|range| append_cached(&file, Some(&limit), range, &mut buffer));
        assert_eq!((results, &buffer[..]), ([true, false, false, true], &b"xbcf"[..]));
    }

    #[tokio::test]
    async fn a_burst_of_reads_starts_few_threads() {
        let read_slowly = || {
            thread::sleep(Duration::from_millis(20));
            Ok(format!("{:?}", thread::current().id()))
        };
        let reads = (0..512).map(|_| run_read(None, read_slowly));
        let threads = futures::future::try_join_all(reads).await.expect("the reads succeed");
        // A thread releases its permit shortly before it is idle, so a few more may start.
        assert!(BTreeSet::from_iter(threads).len() <= 4 * MAX_READ_THREAD_COUNT);
    }
}
