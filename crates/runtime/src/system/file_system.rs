//! Buffered files, with blocking system calls on Tokio's blocking thread pool.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, FallocateFlags, OFlags, StatxFlags, fallocate, fcntl_setfl, statx};
use rustix::io::{Errno, retry_on_intr};
use tokio::sync::Semaphore;

use super::direct_read::disable_page_cache;
use super::direct_write::{DirectWriter, WriteRing};
use super::file_read::{self, DiskReadLimit, LimitedFile};
use super::writeback::write_in_steps;
use crate::{DiskSpace, File, FileMetadata, FileSystem, OpenMode, Writeback};

/// For each directory. An `open` on a disk that hangs keeps its thread after its caller's timeout.
const MAX_OPEN_THREAD_COUNT: usize = 8;

pub(super) async fn run_system_call<T: Send + 'static>(
    call: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    if crate::computation::MAY_BLOCK.get() {
        return call();
    }
    super::event_loops::get_blocking_runtime().spawn_blocking(call).await?
}

/// Runs `call` on the blocking pool, and adds `path` to the message of its error.
async fn run_on_path<T: Send + 'static>(
    path: &Path,
    call: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let owned_path = path.to_owned();
    run_system_call(move || call(&owned_path)).await.map_err(|error| {
        let lacks_descriptor =
            matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE));
        let kind = if lacks_descriptor { io::ErrorKind::ResourceBusy } else { error.kind() };
        io::Error::new(kind, format!("{}: {error}", path.display()))
    })
}

pub(super) struct LocalFileSystem {
    ring: Option<Arc<WriteRing>>,
    open_permits: Mutex<BTreeMap<Option<PathBuf>, Arc<Semaphore>>>,
}

impl LocalFileSystem {
    pub(super) fn new(ring: Option<Arc<WriteRing>>) -> Self {
        Self { ring, open_permits: Mutex::default() }
    }

    fn get_open_permits(&self, path: &Path) -> Arc<Semaphore> {
        let mut directories = self.open_permits.lock();
        directories.retain(|_, permits| Arc::strong_count(permits) > 1);
        let entry = directories.entry(path.parent().map(Path::to_owned));
        entry.or_insert_with(|| Arc::new(Semaphore::new(MAX_OPEN_THREAD_COUNT))).clone()
    }
}

#[async_trait]
impl FileSystem for LocalFileSystem {
    async fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let mut options = fs::OpenOptions::new();
        let is_uncached = mode == OpenMode::Uncached;
        options.read(true).write(!is_uncached).create(mode == OpenMode::Create).mode(0o600);
        let permit = self.get_open_permits(path).acquire_owned().await;
        let permit = permit.expect("the semaphore is never closed");
        let file = run_on_path(path, move |path| {
            let _permit = permit;
            options.open(path)
        })
        .await?;
        disable_access_time(&file);
        if is_uncached {
            disable_page_cache(&file)?;
        }
        Ok(Arc::new(LocalFile {
            is_uncached,
            file: Arc::new(file),
            direct_writer: self.ring.clone().map(DirectWriter::new),
            read_limit: OnceLock::new(),
        }))
    }

    async fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        let target = target.to_owned();
        run_on_path(source, |source| fs::rename(source, target)).await
    }

    async fn remove_file(&self, path: &Path) -> io::Result<()> {
        run_on_path(path, |path| fs::remove_file(path)).await
    }

    async fn create_directory(&self, path: &Path) -> io::Result<()> {
        run_on_path(path, |path| {
            let path = std::path::absolute(path)?;
            // `create_dir_all` reports `AlreadyExists` instead of the I/O error of a failed disk.
            path.try_exists()?;
            let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
            fs::create_dir_all(&path)?;
            // An existing directory may stem from a process that ended before this step.
            path.ancestors().skip(1).take(missing_count.max(1)).try_for_each(sync_path)
        })
        .await
    }

    async fn remove_directory(&self, path: &Path) -> io::Result<()> {
        run_on_path(path, |path| fs::remove_dir_all(path)).await
    }

    async fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        run_on_path(path, |path| {
            let mut names = fs::read_dir(path)?
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect::<io::Result<Vec<_>>>()?;
            names.sort();
            Ok(names)
        })
        .await
    }

    async fn sync_directory(&self, path: &Path) -> io::Result<()> {
        run_on_path(path, sync_path).await
    }

    async fn get_disk_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let status = run_on_path(path, |path| Ok(rustix::fs::statvfs(path)?)).await?;
        Ok(DiskSpace {
            total_bytes: status.f_blocks * status.f_frsize,
            available_bytes: status.f_bavail * status.f_frsize,
        })
    }
}

/// An update of the access time waits for the file system's journal. `mmap`, `sendfile` and cached
/// reads would do that on a runtime thread, and `mmap` while it locks the process's address space.
fn disable_access_time(file: &fs::File) {
    // Only the owner of the file may set the flag, so it is not a flag of `open`.
    let _ = fcntl_setfl(file, OFlags::NOATIME);
}

fn sync_path(path: &Path) -> io::Result<()> {
    fs::File::open(path)?.sync_all()
}

struct LocalFile {
    file: Arc<fs::File>,
    is_uncached: bool,
    direct_writer: Option<DirectWriter>,
    read_limit: OnceLock<LimitedFile>,
}

impl LocalFile {
    async fn run_on_file<T: Send + 'static>(
        &self,
        call: impl FnOnce(&fs::File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let file = self.file.clone();
        run_system_call(move || call(&file)).await
    }
}

#[async_trait]
impl File for LocalFile {
    async fn read_ranges(&self, ranges: &[(u64, usize)]) -> io::Result<Vec<Bytes>> {
        if self.is_uncached {
            return file_read::read_uncached_ranges(&self.file, self.read_limit.get(), ranges)
                .await;
        }
        file_read::read_ranges(&self.file, self.read_limit.get(), ranges).await
    }

    async fn load_ranges(&self, ranges: &[(u64, usize)]) -> io::Result<()> {
        file_read::load_ranges(&self.file, self.read_limit.get(), ranges).await
    }

    fn is_cached(&self, offset: u64, length: usize) -> bool {
        !self.is_uncached
            && self.read_limit.get().is_some_and(|limit| limit.is_cached((offset, length)))
    }

    fn append_cached(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> bool {
        let limit = self.read_limit.get().filter(|_| !self.is_uncached);
        limit.is_some() && file_read::append_cached(&self.file, limit, (offset, length), buffer)
    }

    fn disable_readahead(&self) {
        file_read::disable_readahead(&self.file);
    }

    fn set_read_limit(&self, limit: &DiskReadLimit) -> io::Result<()> {
        let limited_file = LimitedFile::new(&self.file, limit.clone())?;
        self.read_limit.get_or_init(|| limited_file);
        Ok(())
    }

    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.file.as_fd())
    }

    async fn write_at(&self, offset: u64, buffers: Vec<Bytes>) -> io::Result<()> {
        self.run_on_file(move |file| write_buffers(file, offset, &buffers).map(drop)).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.run_on_file(fs::File::sync_data).await
    }

    async fn write_ranges_and_sync(
        &self,
        writes: Vec<(u64, Vec<Bytes>)>,
        writeback: Writeback,
    ) -> io::Result<()> {
        self.run_on_file(move |file| {
            write_in_steps(file, writes, writeback)?;
            file.sync_data()
        })
        .await
    }

    async fn write_direct_at(&self, offset: u64, buffers: Vec<Bytes>) -> io::Result<()> {
        match &self.direct_writer {
            Some(writer) if writer.try_write(&self.file, offset, &buffers).await? => Ok(()),
            _ => self.write_and_sync_at(offset, buffers).await,
        }
    }

    async fn wait_for_direct_writer(&self) -> io::Result<()> {
        self.run_on_file(|file| file.lock_shared().and_then(|()| file.unlock())).await
    }

    async fn allocate_blocks(&self, length: u64) -> io::Result<()> {
        self.run_on_file(move |file| Ok(fallocate(file, FallocateFlags::empty(), 0, length)?)).await
    }

    async fn deallocate_ranges(&self, ranges: Vec<Range<u64>>) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        self.run_on_file(move |file| {
            Ok(ranges.iter().try_for_each(|range| {
                fallocate(file, flags, range.start, range.end - range.start)
            })?)
        })
        .await
    }

    async fn set_length(&self, length: u64) -> io::Result<()> {
        self.run_on_file(move |file| file.set_len(length)).await
    }

    async fn get_metadata(&self) -> io::Result<FileMetadata> {
        let metadata = self.run_on_file(fs::File::metadata).await?;
        let change_time_ns = metadata.ctime() * 1_000_000_000 + metadata.ctime_nsec();
        let birth_time = metadata
            .created()
            .ok()
            .and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
        Ok(FileMetadata {
            length: metadata.len(),
            allocated_bytes: metadata.blocks() * 512,
            change_time_ns,
            modification_time_ns: (metadata.mtime().saturating_mul(1_000_000_000))
                .saturating_add(metadata.mtime_nsec()),
            creation_id: birth_time.map_or(metadata.ino(), |time| time.as_nanos() as u64),
        })
    }

    fn try_lock(&self) -> io::Result<()> {
        Ok(self.file.try_lock()?)
    }

    fn check_linked(&self) -> io::Result<()> {
        // Since Linux 6.13, a query of the timestamps makes the next write update the inode.
        match statx(&self.file, "", AtFlags::EMPTY_PATH, StatxFlags::NLINK)?.stx_nlink {
            0 => Err(io::Error::new(io::ErrorKind::NotFound, "the open file has been deleted")),
            _ => Ok(()),
        }
    }
}

/// Returns the end offset.
pub(super) fn write_buffers(
    file: &fs::File,
    mut offset: u64,
    buffers: &[Bytes],
) -> io::Result<u64> {
    let mut slices: Vec<IoSlice<'_>> = buffers
        .iter()
        .filter(|buffer| !buffer.is_empty())
        .map(|buffer| IoSlice::new(buffer))
        .collect();
    let mut remaining = &mut slices[..];
    while !remaining.is_empty() {
        let byte_count = retry_on_intr(|| rustix::io::pwritev(file, remaining, offset))?;
        if byte_count == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        offset += byte_count as u64;
        IoSlice::advance_slices(&mut remaining, byte_count);
    }
    Ok(offset)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file system that updates no access times, such as one with `noatime`, passes trivially.
    #[tokio::test]
    async fn mapping_and_reading_a_file_keep_its_access_time() {
        let (file_system, directory) = (LocalFileSystem::new(None), tempfile::tempdir().unwrap());
        let path = directory.path().join("file");
        fs::write(&path, "data").unwrap();
        let times = fs::FileTimes::new().set_accessed(std::time::UNIX_EPOCH);
        fs::File::open(&path).unwrap().set_times(times).unwrap();
        for mode in [OpenMode::Existing, OpenMode::Create, OpenMode::Uncached] {
            let file = file_system.open_file(&path, mode).await.unwrap();
            file.set_read_limit(&DiskReadLimit::new(1 << 20)).unwrap();
            assert_eq!(file.read_at(0, 4).await.unwrap(), "data");
            assert_eq!(fs::metadata(&path).unwrap().atime(), 0, "{mode:?}");
        }
    }

    #[test]
    fn opens_that_hang_leave_threads_for_another_directory() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [fifo, path] = directories.each_ref().map(|directory| directory.path().join("file"));
        rustix::fs::mkfifoat(rustix::fs::CWD, &fifo, rustix::fs::Mode::RWXU).unwrap();
        let result =
            crate::run_node_runtime(std::num::NonZero::<usize>::MIN, 1, async |environment| {
                let file_system = environment.file_system();
                // An open for reading waits until the FIFO has a writer.
                for _ in 0..100 {
                    assert!(
                        futures::poll!(file_system.open_file(&fifo, OpenMode::Uncached))
                            .is_pending()
                    );
                }
                let opening = file_system.open_file(&path, OpenMode::Create);
                tokio::time::timeout(std::time::Duration::from_secs(15), opening).await
            });
        fs::OpenOptions::new().read(true).write(true).open(&fifo).unwrap();
        result.unwrap().expect("a thread is free").unwrap();
    }

    /// As on an XFS that has shut down, `mkdir` gives `EEXIST`, and `stat` another error.
    #[tokio::test]
    async fn creating_a_directory_returns_the_error_of_its_stat() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("loop");
        std::os::unix::fs::symlink(&path, &path).unwrap();
        let error = LocalFileSystem::new(None).create_directory(&path).await.unwrap_err();
        assert_eq!(error.kind(), Errno::LOOP.kind());
    }

    #[tokio::test]
    async fn an_open_file_reports_its_deletion() {
        let (file_system, directory) = (LocalFileSystem::new(None), tempfile::tempdir().unwrap());
        let path = directory.path().join("file");
        let file = file_system.open_file(&path, OpenMode::Create).await.unwrap();
        file.check_linked().unwrap();
        file_system.remove_file(&path).await.unwrap();
        assert_eq!(file.check_linked().unwrap_err().kind(), io::ErrorKind::NotFound);
    }
}
