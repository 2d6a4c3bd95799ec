//! Reads local files: cached data on the calling thread, and other data on the blocking pool.

use std::num::NonZero;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::fs::{Advice, fadvise};
use rustix::io::{pread, retry_on_intr};
use tokio::sync::Semaphore;

use super::file_system::run_system_call;

/// Up to this many bytes are read from the page cache on the calling thread, which takes less
/// time than waking another thread.
pub(super) const MAX_INLINE_READ_BYTES: usize = 256 << 10;
/// Ranges at most this far apart become one disk request. A request costs about as much as
/// transferring this many bytes.
pub(super) const MAX_PREFETCH_GAP_BYTES: u64 = 16 << 10;
/// One byte in this many is read to wait until a range is cached.
const PROBE_INTERVAL_BYTES: usize = 128 << 10;
const MAX_READ_THREAD_COUNT: usize = 32;

/// Limits the threads that reads occupy. Tokio's pool uses its threads in turn, so under load it
/// keeps every thread of its largest burst, and each accumulates about 1 MB of allocator pages.
static READ_PERMITS: Semaphore = Semaphore::const_new(MAX_READ_THREAD_COUNT);

pub(super) async fn read_ranges(
    file: &Arc<fs::File>,
    ranges: &[(u64, usize)],
) -> io::Result<Vec<Bytes>> {
    let mut results = Vec::with_capacity(ranges.len());
    if ranges.iter().map(|(_, length)| length).sum::<usize>() <= MAX_INLINE_READ_BYTES {
        for &range in ranges {
            let Some(buffer) = read_cached_range(file.as_fd(), range) else { break };
            results.push(buffer);
            tokio::task::consume_budget().await;
        }
    }
    if results.len() < ranges.len() {
        let (file, remaining) = (file.clone(), ranges[results.len()..].to_vec());
        // The allocator keeps pages of every size class for each thread that has used it,
        // about 9 MB if the blocking threads allocate the buffers.
        let buffers: Vec<_> = remaining.iter().map(|range| Vec::with_capacity(range.1)).collect();
        let read_remaining = move || -> io::Result<Vec<Bytes>> {
            if remaining.len() > 1 {
                prefetch_ranges(file.as_fd(), &remaining);
            }
            let reads = remaining.into_iter().zip(buffers);
            reads.map(|(range, buffer)| read_range(file.as_fd(), range, buffer)).collect()
        };
        results.extend(run_read(read_remaining).await?);
    }
    Ok(results)
}

pub(super) async fn run_read<T: Send + 'static>(
    read: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let permit = READ_PERMITS.acquire().await.expect("the semaphore is never closed");
    run_system_call(move || {
        let _permit = permit;
        read()
    })
    .await
}

/// Waits until `range`, which is being prefetched, is in the page cache.
pub(super) fn wait_for_range(file: BorrowedFd, mut range: Range<u64>) -> io::Result<()> {
    // The end arrives last, so the thread usually sleeps only once.
    for offset in range.next_back().into_iter().chain(range.step_by(PROBE_INTERVAL_BYTES)) {
        if retry_on_intr(|| pread(file, &mut [0], offset))? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

/// Starts the disk reads of all `ranges`, so that they run in parallel.
fn prefetch_ranges(file: BorrowedFd, ranges: &[(u64, usize)]) {
    let get_end = |&(offset, length): &(u64, usize)| offset.saturating_add(length as u64);
    let is_near = |left: &_, right: &(u64, usize)| {
        right.0.checked_sub(get_end(left)).is_some_and(|gap| gap <= MAX_PREFETCH_GAP_BYTES)
    };
    for group in ranges.chunk_by(is_near) {
        prefetch_range(file, group[0].0..get_end(&group[group.len() - 1]));
    }
}

pub(super) fn prefetch_range(file: BorrowedFd, range: Range<u64>) {
    // Linux truncates each hint to the device's largest request or readahead, which may be as
    // little as the probe interval.
    for offset in range.clone().step_by(PROBE_INTERVAL_BYTES) {
        let _ = fadvise(file, offset, NonZero::new(range.end - offset), Advice::WillNeed);
    }
}

/// Returns `None` unless the whole range can be read without waiting for the disk.
pub(super) fn read_cached_range(file: BorrowedFd, (offset, length): (u64, usize)) -> Option<Bytes> {
    let mut buffer = Vec::<u8>::with_capacity(length);
    let slice = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: length };
    let offset = offset.try_into().ok()?;
    // SAFETY: `slice` describes the capacity of `buffer`.
    let result = unsafe { libc::preadv2(file.as_raw_fd(), &slice, 1, offset, libc::RWF_NOWAIT) };
    (result == length as isize).then(|| {
        // SAFETY: The kernel has initialized `length` bytes.
        unsafe { buffer.set_len(length) };
        buffer.into()
    })
}

/// `buffer` is empty and has a capacity of at least `length`.
pub(super) fn read_range(
    file: BorrowedFd,
    (offset, length): (u64, usize),
    mut buffer: Vec<u8>,
) -> io::Result<Bytes> {
    while buffer.len() < length {
        let position = offset + buffer.len() as u64;
        if retry_on_intr(|| pread(file, spare_capacity(&mut buffer), position))? == 0 {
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

    #[tokio::test]
    async fn a_burst_of_reads_starts_few_threads() {
        let read_slowly = || {
            thread::sleep(Duration::from_millis(20));
            Ok(format!("{:?}", thread::current().id()))
        };
        let reads = (0..512).map(|_| run_read(read_slowly));
        let threads = futures::future::try_join_all(reads).await.expect("the reads succeed");
        // A thread releases its permit shortly before it is idle, so a few more may start.
        assert!(BTreeSet::from_iter(threads).len() <= 4 * MAX_READ_THREAD_COUNT);
    }
}
