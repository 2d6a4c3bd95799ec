//! Reads that bypass the page cache (`O_DIRECT`), for verification.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::{fs, io};

use bytes::Bytes;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;

use super::file_read::list_disk_requests;

/// The bounds of a device's logical block size, rounded up to a page.
const MIN_ALIGNMENT_BYTES: u64 = 4 << 10;
const MAX_ALIGNMENT_BYTES: u64 = 64 << 10;

pub(super) fn disable_page_cache(file: &fs::File) -> io::Result<()> {
    match fcntl_setfl(file, fcntl_getfl(file)? | OFlags::DIRECT) {
        // A file system in memory has nothing besides the page cache.
        Err(Errno::INVAL) => Ok(()),
        result => Ok(result?),
    }
}

/// Like `File::read_ranges`, on the calling thread. `ranges` need not be aligned.
pub(super) fn read_ranges(file: &fs::File, ranges: &[(u64, usize)]) -> io::Result<Vec<Bytes>> {
    let metadata = file.metadata()?;
    let alignment =
        metadata.blksize().clamp(MIN_ALIGNMENT_BYTES, MAX_ALIGNMENT_BYTES).next_power_of_two();
    let mut results = Vec::with_capacity(ranges.len());
    for (span, ranges) in list_disk_requests(ranges) {
        let start = span.start / alignment * alignment;
        let end = span.end.min(metadata.len()).next_multiple_of(alignment);
        let content =
            read_blocks(file, start, end.saturating_sub(start) as usize, alignment as usize)?;
        results.extend(ranges.iter().map(|&(offset, length)| {
            let tail = content.slice(content.len().min((offset - start) as usize)..);
            tail.slice(..length.min(tail.len()))
        }));
    }
    Ok(results)
}

/// `offset` and `length` are multiples of `alignment`. The result is short at the end of the file.
fn read_blocks(file: &fs::File, offset: u64, length: usize, alignment: usize) -> io::Result<Bytes> {
    let mut buffer = vec![0; length + alignment];
    let (start, mut byte_count) = (buffer.as_ptr().align_offset(alignment), 0);
    while byte_count < length && byte_count.is_multiple_of(alignment) {
        let remainder = &mut buffer[start + byte_count..start + length];
        match file.read_at(remainder, offset + byte_count as u64) {
            Ok(0) => break,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => byte_count += result?,
        }
    }
    Ok(Bytes::from(buffer).slice(start..start + byte_count))
}

#[cfg(test)]
mod tests {
    use crate::{Environment, OpenMode};

    #[tokio::test]
    async fn uncached_reads_return_unaligned_ranges_and_stop_at_the_end() {
        let (environment, directory) =
            (Environment::from_current_runtime(), tempfile::tempdir().unwrap());
        let (file_system, path) = (environment.file_system(), directory.path().join("file"));
        let file = file_system.open_file(&path, OpenMode::Create).await.unwrap();
        let content = Vec::from_iter((0..100_000).map(|index| (index % 251) as u8));
        file.write_at(0, vec![content.into()]).await.unwrap();
        let uncached_file = file_system.open_file(&path, OpenMode::Uncached).await.unwrap();
        let ranges = [(1, 5000), (6000, 0), (8192, 4096), (7, 3), (99_000, 9000), (200_000, 10)];
        assert_eq!(
            uncached_file.read_ranges(&ranges).await.unwrap(),
            file.read_ranges(&ranges).await.unwrap()
        );
    }
}
