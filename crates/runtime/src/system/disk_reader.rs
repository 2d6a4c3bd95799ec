//! Reads many ranges of many files of one disk as a batch.
//!
//! Cached ranges are copied on the calling thread. The others form *jobs*, each of which takes one
//! thread of the blocking pool, starts all of its disk requests, and only then waits for them.

#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::sync::Semaphore;

use super::file_read::{
    MAX_INLINE_READ_BYTES, MAX_PREFETCH_GAP_BYTES, prefetch_range, read_cached_range, read_range,
    run_read, wait_for_range,
};
use crate::{File, FileRange};

/// Copied ranges that are less than this far apart share one system call. The gap thus contains no
/// whole block, whose read error would fail them.
const MAX_COPIED_GAP_BYTES: u64 = 4096;
/// A job takes no further request once it has this cost. Filling the page cache takes a thread
/// longer than it takes a fast disk, so a large batch needs several.
const MAX_JOB_BYTES: u64 = 512 << 10;

#[derive(Clone, Debug)]
pub struct RangeRead {
    pub range: FileRange,
    /// Whether the caller needs the data. Otherwise, it is only loaded into the page cache.
    pub is_copied: bool,
}

/// Bounds the reads in the queue of one disk, behind which its writes and flushes wait.
pub struct DiskReader {
    max_bytes: u32,
    permits: Arc<Semaphore>,
}

#[derive(Default)]
struct Job {
    /// The ranges that the disk reads.
    requests: Vec<FileRange>,
    /// The reads within them, each with its index in the batch.
    reads: Vec<(usize, RangeRead)>,
    cost_bytes: u64,
}

impl DiskReader {
    pub fn new(max_bytes: u32) -> Self {
        Self { max_bytes, permits: Arc::new(Semaphore::new(max_bytes as usize)) }
    }

    /// Returns the data of each read, which is empty unless it `is_copied`. At the end of its file,
    /// a copied range is short, and any other fails. The reads of one file should be consecutive,
    /// and follow [`File::prepare_random_reads`].
    pub async fn read_ranges(&self, reads: &[RangeRead]) -> io::Result<Vec<Bytes>> {
        let (merged_reads, merged_indexes) = merge_reads(reads);
        let buffers = match reads.iter().all(|read| read.range.file.get_descriptor().is_some()) {
            true => self.read_local_files(&merged_reads).await?,
            false => read_simulated_files(&merged_reads).await?,
        };
        let extract_data = |(RangeRead { range, .. }, index): (&RangeRead, usize)| {
            let start = (range.offset - merged_reads[index].range.offset) as usize;
            let buffer: &Bytes = &buffers[index];
            buffer.slice(start.min(buffer.len())..(start + range.length).min(buffer.len()))
        };
        Ok(reads.iter().zip(merged_indexes).map(extract_data).collect())
    }

    async fn read_local_files(&self, reads: &[RangeRead]) -> io::Result<Vec<Bytes>> {
        let (mut buffers, mut misses) = (vec![Bytes::new(); reads.len()], Vec::new());
        let mut bytes_since_yield = 0;
        for (index, read) in reads.iter().enumerate() {
            if bytes_since_yield >= MAX_INLINE_READ_BYTES {
                bytes_since_yield = 0;
                tokio::task::yield_now().await;
            }
            match try_inline_read(read) {
                Some(buffer) => buffers[index] = buffer,
                None => misses.push((index, read.clone())),
            }
            bytes_since_yield += buffers[index].len();
            tokio::task::consume_budget().await;
        }
        if !misses.is_empty() {
            let jobs = plan_jobs(&misses).into_iter().map(|job| self.run_job(job));
            for (index, buffer) in try_join_all(jobs).await?.into_iter().flatten() {
                buffers[index] = buffer;
            }
        }
        Ok(buffers)
    }

    async fn run_job(&self, job: Job) -> io::Result<Vec<(usize, Bytes)>> {
        let permit_count = job.cost_bytes.min(self.max_bytes.into()) as u32;
        let permit = self.permits.clone().acquire_many_owned(permit_count).await;
        // The allocator keeps pages of every size class for each thread that has used it.
        let allocate_buffer = |(_, read): &(_, RangeRead)| {
            read.is_copied.then(|| Vec::with_capacity(read.range.length))
        };
        let buffers = Vec::from_iter(job.reads.iter().map(allocate_buffer));
        run_read(move || {
            let _permit = permit;
            for range in &job.requests {
                prefetch_range(get_descriptor(range), get_offsets(range));
            }
            let complete_read = |((index, RangeRead { range, .. }), buffer): (&(_, _), _)| {
                let file = get_descriptor(range);
                let result = match buffer {
                    Some(buffer) => read_range(file, (range.offset, range.length), buffer),
                    None => wait_for_range(file, get_offsets(range)).map(|()| Bytes::new()),
                };
                Ok((*index, result?))
            };
            job.reads.iter().zip(buffers).map(complete_read).collect()
        })
        .await
    }
}

fn plan_jobs(misses: &[(usize, RangeRead)]) -> Vec<Job> {
    let mut jobs = Vec::<Job>::new();
    for reads in misses
        .chunk_by(|left, right| is_near(&left.1.range, &right.1.range, MAX_PREFETCH_GAP_BYTES))
    {
        let mut request = reads[0].1.range.clone();
        reads.iter().for_each(|(_, read)| extend_range(&mut request, &read.range));
        let mut job = jobs.pop_if(|job| job.cost_bytes < MAX_JOB_BYTES).unwrap_or_default();
        job.cost_bytes += request.length as u64 + MAX_PREFETCH_GAP_BYTES;
        job.requests.push(request);
        job.reads.extend_from_slice(reads);
        jobs.push(job);
    }
    jobs
}

/// Sorts the reads of each file and merges nearby ones. Also returns where each has gone.
fn merge_reads(reads: &[RangeRead]) -> (Vec<RangeRead>, Vec<usize>) {
    let mut order = Vec::from_iter(0..reads.len());
    order
        .chunk_by_mut(|&left, &right| has_same_file(&reads[left].range, &reads[right].range))
        .for_each(|indexes| indexes.sort_unstable_by_key(|&index| reads[index].range.offset));
    let (mut merged_reads, mut merged_indexes) = (Vec::<RangeRead>::new(), vec![0; reads.len()]);
    for index in order {
        let read = &reads[index];
        match merged_reads.last_mut().filter(|last| last.is_copied && read.is_copied) {
            Some(last) if is_near(&last.range, &read.range, MAX_COPIED_GAP_BYTES) => {
                extend_range(&mut last.range, &read.range);
            }
            _ => merged_reads.push(read.clone()),
        }
        merged_indexes[index] = merged_reads.len() - 1;
    }
    (merged_reads, merged_indexes)
}

fn try_inline_read(RangeRead { range, is_copied }: &RangeRead) -> Option<Bytes> {
    let FileRange { ref file, offset, length } = *range;
    if (*is_copied && length > MAX_INLINE_READ_BYTES) || !file.is_cached(offset, length) {
        return None;
    }
    match is_copied {
        true => read_cached_range(get_descriptor(range), (offset, length)),
        false => Some(Bytes::new()),
    }
}

/// These files have no page cache.
async fn read_simulated_files(reads: &[RangeRead]) -> io::Result<Vec<Bytes>> {
    async fn read_file(reads: &[RangeRead]) -> io::Result<Vec<Bytes>> {
        let ranges =
            Vec::from_iter(reads.iter().map(|read| (read.range.offset, read.range.length)));
        let buffers = File::read_ranges(&*reads[0].range.file, &ranges).await?;
        let check_buffer = |(read, buffer): (&RangeRead, Bytes)| match read.is_copied {
            true => Ok(buffer),
            false if buffer.len() == read.range.length => Ok(Bytes::new()),
            false => Err(io::ErrorKind::UnexpectedEof.into()),
        };
        reads.iter().zip(buffers).map(check_buffer).collect()
    }
    let files = reads.chunk_by(|left, right| has_same_file(&left.range, &right.range));
    let file_reads = Vec::from_iter(files.map(read_file));
    Ok(try_join_all(file_reads).await?.concat())
}

fn get_descriptor(range: &FileRange) -> BorrowedFd<'_> {
    range.file.get_descriptor().expect("the file is local")
}

fn get_offsets(range: &FileRange) -> Range<u64> {
    range.offset..range.offset + range.length as u64
}

fn has_same_file(left: &FileRange, right: &FileRange) -> bool {
    Arc::ptr_eq(&left.file, &right.file)
}

fn is_near(left: &FileRange, right: &FileRange, gap_bytes: u64) -> bool {
    has_same_file(left, right)
        && (left.offset..get_offsets(left).end + gap_bytes).contains(&right.offset)
}

fn extend_range(range: &mut FileRange, later: &FileRange) {
    range.length = range.length.max((get_offsets(later).end - range.offset) as usize);
}
