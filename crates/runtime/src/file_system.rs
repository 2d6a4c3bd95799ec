//! Files and directories, with POSIX durability.
//!
//! After a power loss, a write that was not followed by [`File::sync`] may be absent, partial or
//! complete. So may a creation, rename or removal without [`FileSystem::sync_directory`].

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

use crate::DiskReadLimit;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Fails with `NotFound` if the file does not exist.
    Existing,
    /// Creates the file if it does not exist, and otherwise keeps its content.
    Create,
    /// Like `Existing`, but only for reads, which bypass the page cache. They return what a reboot
    /// would find on the device.
    Uncached,
}

/// How the disk receives the data of one fsync.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writeback {
    Concurrent,
    /// One small request at a time. That takes longer, and lets the requests of other files pass.
    Stepped,
    /// Like `Stepped`, with requests that are large enough for the full bandwidth of the disk.
    LargeSteps,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    pub total_bytes: u64,
    pub available_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileMetadata {
    pub length: u64,
    /// The space that the file takes, which excludes its holes.
    pub allocated_bytes: u64,
    /// The inode change time (ctime), which a copy of the file cannot preserve.
    pub change_time_ns: i64,
    /// The time of the last write (mtime), which a copy can preserve.
    pub modification_time_ns: i64,
    /// Differs from that of a file that this one has replaced: the birth time, or else the inode number.
    pub creation_id: u64,
}

#[async_trait]
pub trait FileSystem: Send + Sync {
    /// Opens a file for reading and writing. A new file has mode 0600. Like the other calls, it
    /// fails with `ResourceBusy` if no file descriptor is left.
    async fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>>;
    async fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()>;
    async fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Durably creates a directory and its missing parents.
    async fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Removes a directory and everything in it.
    async fn remove_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the names in a directory, sorted.
    async fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    async fn sync_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the space of the file system that holds `path`.
    async fn get_disk_space(&self, path: &Path) -> io::Result<DiskSpace>;
}

/// Durably creates the directory `path` if it was deleted. It fails if the parent is missing too, as
/// below the mount point of an absent disk.
pub async fn recreate_directory(file_system: &dyn FileSystem, path: &Path) -> io::Result<()> {
    file_system.list_directory(path.parent().unwrap_or(path)).await?;
    file_system.create_directory(path).await
}

/// An open file. An operation whose future is dropped may still take effect.
#[async_trait]
pub trait File: Send + Sync {
    /// Reads each `(offset, length)`. A result is short only at the end of the file.
    async fn read_ranges(&self, ranges: &[(u64, usize)]) -> io::Result<Vec<Bytes>>;
    /// Writes the concatenation of `buffers` at `offset`.
    async fn write_at(&self, offset: u64, buffers: Vec<Bytes>) -> io::Result<()>;
    /// Makes the content and length durable (fdatasync).
    async fn sync(&self) -> io::Result<()>;
    async fn set_length(&self, length: u64) -> io::Result<()>;
    /// Returns the blocks of `ranges` to the file system. They then read as zeros.
    async fn deallocate_ranges(&self, ranges: Vec<Range<u64>>) -> io::Result<()>;
    async fn get_metadata(&self) -> io::Result<FileMetadata>;
    /// Takes an exclusive lock until the file is closed, or fails with `WouldBlock`.
    fn try_lock(&self) -> io::Result<()>;
    /// Fails with `NotFound` if the file has been deleted, so that no fsync makes it durable.
    fn check_linked(&self) -> io::Result<()>;

    /// Reads `length` bytes at `offset`, or fewer at the end of the file.
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        Ok(self.read_ranges(&[(offset, length)]).await?.remove(0))
    }

    /// Waits until each `(offset, length)` is in the page cache, if there is one. It fails if a
    /// range extends beyond the end of the file.
    async fn load_ranges(&self, ranges: &[(u64, usize)]) -> io::Result<()> {
        let file_length = self.get_metadata().await?.length;
        let is_within_file =
            ranges.iter().all(|&(offset, length)| offset + length as u64 <= file_length);
        if is_within_file { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    /// Returns whether a range of a file with a read limit is in the page cache. It never blocks.
    fn is_cached(&self, offset: u64, length: usize) -> bool;

    /// Appends a range to `buffer` if [`File::is_cached`], and returns whether it has. It never blocks.
    fn append_cached(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> bool;

    /// Makes reads through this handle fetch only the requested ranges.
    fn disable_readahead(&self) {}

    /// Like [`Self::disable_readahead`], and keeps the reads within `limit`.
    fn set_read_limit(&self, _limit: &DiskReadLimit) -> io::Result<()> {
        Ok(())
    }

    /// Returns `None` unless this is a file of the operating system.
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    /// Performs [`File::write_at`] and then [`File::sync`].
    async fn write_and_sync_at(&self, offset: u64, buffers: Vec<Bytes>) -> io::Result<()> {
        self.write_ranges_and_sync(vec![(offset, buffers)], Writeback::Concurrent).await
    }

    /// Performs [`File::write_at`] for each `(offset, buffers)`, and then one [`File::sync`].
    async fn write_ranges_and_sync(
        &self,
        writes: Vec<(u64, Vec<Bytes>)>,
        _writeback: Writeback,
    ) -> io::Result<()> {
        for (offset, buffers) in writes {
            self.write_at(offset, buffers).await?;
        }
        self.sync().await
    }

    /// Like [`File::write_and_sync_at`], but a small write of whole 4 KiB blocks may bypass the page
    /// cache. It then completes sooner, and its first read goes to the disk.
    async fn write_direct_at(&self, offset: u64, buffers: Vec<Bytes>) -> io::Result<()> {
        self.write_and_sync_at(offset, buffers).await
    }

    /// Waits until any handle that has used [`File::write_direct_at`] is closed and its writes have
    /// ended. That can be later than the end of its process.
    async fn wait_for_direct_writer(&self) -> io::Result<()> {
        Ok(())
    }

    /// Extends a shorter file with zeros to `length`, and allocates their blocks without writing them.
    async fn allocate_blocks(&self, length: u64) -> io::Result<()> {
        self.set_length(length).await
    }
}

/// Returns whether the process lacks file descriptors or memory, which says nothing about the disk.
pub fn is_out_of_resources(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::ResourceBusy | io::ErrorKind::OutOfMemory)
}
