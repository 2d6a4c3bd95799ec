//! A directory of segments, with a pool of free files to recycle.
//!
//! An fdatasync of blocks that were written before needs no file system journal commit, so it is
//! several times faster on a recycled file than on a new one.
//!
//! A file has the extension `segment` only while its header is durable: it is renamed after the
//! header is written, and durably renamed to `free` before the header is overwritten.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use piecelog_runtime::{Environment, File, OpenMode};

use crate::{SegmentReader, SegmentWriter};

const SEGMENT_EXTENSION: &str = "segment";
const FREE_EXTENSION: &str = "free";
/// Zeros are synced in steps of this size, so that they barely delay other writers of the disk.
const ZERO_FILL_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
struct FreeFile {
    number: u64,
    length: u64,
}

/// A directory of segments. Its methods may run concurrently, for example to create the next segment ahead of time.
pub struct SegmentDirectory {
    environment: Environment,
    path: PathBuf,
    next_number: AtomicU64,
    free_files: Mutex<Vec<FreeFile>>,
}

impl SegmentDirectory {
    /// Opens or creates the directory, and returns the ascending sequence numbers of its segments.
    pub async fn open(environment: &Environment, path: &Path) -> io::Result<(Self, Vec<u64>)> {
        let file_system = environment.file_system();
        file_system.create_directory(path).await?;
        file_system.sync_directory(path).await?;
        let names = file_system.list_directory(path).await?;
        let sequences = parse_numbers(&names, SEGMENT_EXTENSION);
        let free_numbers = parse_numbers(&names, FREE_EXTENSION);
        let last_number = sequences.iter().chain(&free_numbers).max().unwrap_or(&0);
        let directory = Self {
            environment: environment.clone(),
            path: path.to_owned(),
            next_number: AtomicU64::new(last_number + 1),
            free_files: Mutex::default(),
        };
        for number in free_numbers {
            let path = directory.build_path(number, FREE_EXTENSION);
            file_system
                .open_file(&path, OpenMode::Existing)
                .await?
                .wait_for_direct_writer()
                .await?;
            directory.add_to_pool(number).await?;
        }
        Ok((directory, sequences))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Fsyncs and opens a segment. It fails with `InvalidData` if both headers are corrupt, and
    /// with `Unsupported` for another format version.
    pub async fn open_segment(&self, sequence: u64) -> io::Result<SegmentReader> {
        SegmentReader::open(self.open_segment_file(sequence).await?, sequence).await
    }

    /// Opens a segment, which may be in use, for reads that bypass the page cache.
    pub async fn open_uncached_segment(&self, sequence: u64) -> io::Result<SegmentReader> {
        let path = self.build_segment_path(sequence);
        let file = self.environment.file_system().open_file(&path, OpenMode::Uncached).await?;
        SegmentReader::read_headers(file, sequence).await
    }

    pub fn build_segment_path(&self, sequence: u64) -> PathBuf {
        self.build_path(sequence, SEGMENT_EXTENSION)
    }

    /// Opens a segment for reads at known offsets.
    pub async fn open_segment_file(&self, sequence: u64) -> io::Result<Arc<dyn File>> {
        let path = self.build_path(sequence, SEGMENT_EXTENSION);
        self.environment.file_system().open_file(&path, OpenMode::Existing).await
    }

    /// Durably creates an empty segment, in a free file if there is one. Sequence numbers increase
    /// but have gaps.
    pub async fn create_segment(&self) -> io::Result<SegmentWriter> {
        self.create_segment_with_reserve(0).await
    }

    /// Like [`Self::create_segment`], but leaves the last `reserved_file_count` files in the pool.
    pub async fn create_segment_with_reserve(
        &self,
        reserved_file_count: usize,
    ) -> io::Result<SegmentWriter> {
        let sequence = self.allocate_number();
        let free_file = {
            let mut free_files = self.free_files.lock();
            let is_available = free_files.len() > reserved_file_count;
            free_files.pop_if(|_| is_available)
        };
        let free_file = free_file.unwrap_or(FreeFile { number: sequence, length: 0 });
        let result = self.convert_to_segment(free_file.number, sequence).await;
        let writer = result.inspect_err(|_| self.free_files.lock().insert(0, free_file))?;
        if let Err(error) = self.environment.file_system().sync_directory(&self.path).await {
            self.recycle_segment(sequence).await?;
            return Err(error);
        }
        Ok(writer)
    }

    async fn convert_to_segment(&self, number: u64, sequence: u64) -> io::Result<SegmentWriter> {
        let file_system = self.environment.file_system();
        let path = self.build_path(number, FREE_EXTENSION);
        let file = file_system.open_file(&path, OpenMode::Create).await?;
        let nonce = self.environment.generate_random();
        let writer = SegmentWriter::create(file, sequence, nonce).await?;
        file_system.rename_file(&path, &self.build_path(sequence, SEGMENT_EXTENSION)).await?;
        Ok(writer)
    }

    /// Durably discards a segment, and adds its file to the pool.
    pub async fn recycle_segment(&self, sequence: u64) -> io::Result<()> {
        let file_system = self.environment.file_system();
        let path = self.build_path(sequence, FREE_EXTENSION);
        file_system.rename_file(&self.build_path(sequence, SEGMENT_EXTENSION), &path).await?;
        if let Err(error) = file_system.sync_directory(&self.path).await {
            file_system.remove_file(&path).await?;
            return Err(error);
        }
        self.add_to_pool(sequence).await
    }

    /// Returns the space of a segment to the file system. A power loss may bring it back.
    pub async fn remove_segment(&self, sequence: u64) -> io::Result<()> {
        let path = self.build_path(sequence, SEGMENT_EXTENSION);
        self.environment.file_system().remove_file(&path).await
    }

    /// Adds a file of `length` written zeros to the pool.
    pub async fn create_free_file(&self, length: u64) -> io::Result<()> {
        self.create_free_file_in_steps(length, || std::future::ready(())).await
    }

    /// Like [`Self::create_free_file`], but holds the result of `begin_step` during each write.
    pub async fn create_free_file_in_steps<F: Future>(
        &self,
        length: u64,
        begin_step: impl Fn() -> F,
    ) -> io::Result<()> {
        let file_system = self.environment.file_system();
        let number = self.allocate_number();
        let path = self.build_path(number, FREE_EXTENSION);
        let file = file_system.open_file(&path, OpenMode::Create).await?;
        let zeros = Bytes::from(vec![0; ZERO_FILL_BYTES.min(length as usize)]);
        for offset in (0..length).step_by(ZERO_FILL_BYTES) {
            let _step = begin_step().await;
            let buffer = zeros.slice(..zeros.len().min((length - offset) as usize));
            if let Err(error) = file.write_direct_at(offset, vec![buffer]).await {
                file_system.remove_file(&path).await?;
                return Err(error);
            }
        }
        self.free_files.lock().push(FreeFile { number, length });
        Ok(())
    }

    /// Removes the least recently freed files until the pool has at most `max_file_count`.
    pub async fn trim_pool(&self, max_file_count: usize) -> io::Result<()> {
        let take_surplus_file = || {
            let mut free_files = self.free_files.lock();
            (free_files.len() > max_file_count).then(|| free_files.remove(0))
        };
        while let Some(free_file) = take_surplus_file() {
            let path = self.build_path(free_file.number, FREE_EXTENSION);
            self.environment.file_system().remove_file(&path).await?;
        }
        Ok(())
    }

    pub fn count_free_files(&self) -> usize {
        self.free_files.lock().len()
    }

    /// Returns the total length of the files in the pool.
    pub fn count_free_bytes(&self) -> u64 {
        self.free_files.lock().iter().map(|free_file| free_file.length).sum()
    }

    async fn add_to_pool(&self, number: u64) -> io::Result<()> {
        let path = self.build_path(number, FREE_EXTENSION);
        let file = self.environment.file_system().open_file(&path, OpenMode::Existing).await?;
        let length = file.get_metadata().await?.length;
        self.free_files.lock().push(FreeFile { number, length });
        Ok(())
    }

    fn allocate_number(&self) -> u64 {
        self.next_number.fetch_add(1, Ordering::Relaxed)
    }

    fn build_path(&self, number: u64, extension: &str) -> PathBuf {
        build_numbered_path(&self.path, number, extension)
    }
}

pub fn build_numbered_path(directory: &Path, number: u64, extension: &str) -> PathBuf {
    directory.join(format!("{number:016}.{extension}"))
}

/// Returns the numbers of those `names` that [`build_numbered_path`] gives for `extension`.
pub fn parse_numbers(names: &[String], extension: &str) -> Vec<u64> {
    let stems = names.iter().filter_map(|name| name.strip_suffix(extension)?.strip_suffix('.'));
    stems.filter_map(|stem| stem.parse().ok()).collect()
}
