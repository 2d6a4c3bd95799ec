//! The file system calls on a simulated disk.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use piecelog_runtime::{DiskSpace, File, FileMetadata, FileSystem, OpenMode};

use super::inode::Inode;
use super::{DirectoryChange, DirectoryFault, Disk, SharedInode, State};

/// The probability that a range of a healthy file is in the page cache.
const CACHE_HIT_RATE: f64 = 0.75;

impl Disk {
    /// Counts an operation and waits for its latency.
    async fn delay_operation(&self) {
        self.operation_count.send_modify(|count| *count += 1);
        let latency = self.random.sample_latency(self.state.lock().faults.max_latency);
        if latency.is_zero() {
            tokio::task::yield_now().await;
        } else {
            tokio::time::sleep(latency).await;
        }
    }

    fn find_directory_fault(&self, path: &Path) -> Option<DirectoryFault> {
        let state = self.state.lock();
        let (directory, fault) = state.directory_fault.as_ref()?;
        path.starts_with(directory).then_some(*fault)
    }

    async fn wait_during_fault(&self, path: &Path, fault: DirectoryFault) {
        while self.find_directory_fault(path) == Some(fault) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    fn check_readable(&self, path: &Path) -> io::Result<()> {
        match self.find_directory_fault(path) {
            Some(DirectoryFault::Dead) => Err(io::Error::other("injected dead device")),
            _ => Ok(()),
        }
    }

    fn check_writable(&self, path: &Path) -> io::Result<()> {
        match self.find_directory_fault(path) {
            Some(DirectoryFault::ReadOnly) => Err(io::ErrorKind::ReadOnlyFilesystem.into()),
            _ => self.check_readable(path),
        }
    }

    fn inject_error(&self, error_rate: f64) -> io::Result<()> {
        if self.random.sample_bool(error_rate) {
            Err(io::Error::other("injected I/O error"))
        } else {
            Ok(())
        }
    }
}

impl State {
    fn find_inode(&self, path: &Path) -> io::Result<SharedInode> {
        self.files.get(path).cloned().ok_or_else(|| describe_missing_path(path))
    }

    fn check_directory(&self, path: &Path) -> io::Result<()> {
        self.directories.get(path).map(drop).ok_or_else(|| describe_missing_path(path))
    }

    fn count_available_bytes(&self) -> u64 {
        self.faults.capacity_bytes.saturating_sub(self.count_used_bytes())
    }
}

fn describe_missing_path(path: &Path) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{} does not exist", path.display()))
}

#[async_trait]
impl FileSystem for Disk {
    async fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        self.delay_operation().await;
        if mode == OpenMode::Create {
            self.check_writable(path)?;
        }
        self.check_readable(path)?;
        let mut state = self.state.lock();
        if mode == OpenMode::Create && !state.files.contains_key(path) {
            state.check_directory(path.parent().unwrap_or(path))?;
            let inode = Arc::new(Mutex::new(Inode::new(Vec::new(), state.advance_change_time())));
            state.change_directory(DirectoryChange {
                removed: None,
                added: Some((path.into(), inode)),
            });
        }
        Ok(Arc::new(OpenFile {
            disk: self.clone(),
            path: path.into(),
            inode: state.find_inode(path)?,
            lock_token: Arc::default(),
            is_uncached: mode == OpenMode::Uncached,
        }))
    }

    async fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.delay_operation().await;
        self.check_writable(source)?;
        if self.find_directory_fault(target) == Some(DirectoryFault::FailedRenames) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut state = self.state.lock();
        let inode = state.find_inode(source)?;
        inode.lock().change_time = state.advance_change_time();
        state.change_directory(DirectoryChange {
            removed: Some(source.into()),
            added: Some((target.into(), inode)),
        });
        Ok(())
    }

    async fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.delay_operation().await;
        self.check_writable(path)?;
        let mut state = self.state.lock();
        state.find_inode(path)?;
        state.change_directory(DirectoryChange { removed: Some(path.into()), added: None });
        Ok(())
    }

    async fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.delay_operation().await;
        self.check_readable(path)?;
        if !self.state.lock().directories.contains(path) {
            self.check_writable(path)?;
        }
        self.state.lock().directories.extend(path.ancestors().map(Path::to_owned));
        Ok(())
    }

    async fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.check_writable(path)?;
        self.state.lock().check_directory(path)?;
        for (file_path, _) in self.list_files() {
            if file_path.starts_with(path) {
                self.remove_file(&file_path).await?;
            }
        }
        let mut state = self.state.lock();
        state.directories.retain(|directory| !directory.starts_with(path));
        state.durable_files.retain(|file_path, _| !file_path.starts_with(path));
        state.unsynced_changes.retain(|change| {
            change.get_directory().is_none_or(|directory| !directory.starts_with(path))
        });
        Ok(())
    }

    async fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.delay_operation().await;
        self.check_readable(path)?;
        let state = self.state.lock();
        state.check_directory(path)?;
        let children = state
            .files
            .keys()
            .chain(&state.directories)
            .filter(|child| child.parent() == Some(path));
        let mut names: Vec<String> = children
            .filter_map(|child| Some(child.file_name()?.to_string_lossy().into_owned()))
            .collect();
        names.sort();
        Ok(names)
    }

    async fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.delay_operation().await;
        self.check_writable(path)?;
        let state = &mut *self.state.lock();
        state.check_directory(path)?;
        self.inject_error(state.faults.write_error_rate)?;
        for change in
            state.unsynced_changes.extract_if(.., |change| change.get_directory() == Some(path))
        {
            change.apply_to(&mut state.durable_files);
        }
        Ok(())
    }

    async fn get_disk_space(&self, path: &Path) -> io::Result<DiskSpace> {
        self.check_readable(path)?;
        let state = self.state.lock();
        Ok(DiskSpace {
            total_bytes: state.faults.capacity_bytes,
            available_bytes: state.count_available_bytes(),
        })
    }
}

struct OpenFile {
    disk: Disk,
    /// The path with which the file was opened.
    path: PathBuf,
    inode: SharedInode,
    lock_token: Arc<()>,
    is_uncached: bool,
}

impl OpenFile {
    fn check_capacity(&self, state: &State, range: Range<usize>) -> io::Result<()> {
        let added_bytes = self.inode.lock().count_missing_bytes(range);
        if added_bytes > 0 && added_bytes > state.count_available_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }
}

#[async_trait]
impl File for OpenFile {
    async fn read_ranges(&self, ranges: &[(u64, usize)]) -> io::Result<Vec<Bytes>> {
        self.disk.delay_operation().await;
        self.disk.wait_during_fault(&self.path, DirectoryFault::HungReads).await;
        if let Some(DirectoryFault::SlowReads(delay)) = self.disk.find_directory_fault(&self.path) {
            tokio::time::sleep(delay).await;
        }
        self.disk.check_readable(&self.path)?;
        self.disk.inject_error(self.disk.state.lock().faults.read_error_rate)?;
        let inode = self.inode.lock();
        let is_unreadable = |&(start, length): &(u64, usize)| {
            let range = start..start.saturating_add(length as u64);
            inode.unreadable_offsets.iter().any(|offset| range.contains(offset))
        };
        if ranges.iter().any(is_unreadable) {
            return Err(io::Error::other("injected unreadable sector"));
        }
        let read_range = |&(offset, length): &(u64, usize)| {
            let tail = inode.content().get(offset as usize..).unwrap_or_default();
            let mut data = tail[..length.min(tail.len())].to_vec();
            if self.is_uncached {
                inode.load_clean_sectors(offset as usize, &mut data);
            }
            Bytes::from(data)
        };
        Ok(ranges.iter().map(read_range).collect())
    }

    fn is_cached(&self, offset: u64, length: usize) -> bool {
        let has_read_errors = self.disk.state.lock().faults.read_error_rate > 0.0;
        let has_fault = has_read_errors || self.disk.find_directory_fault(&self.path).is_some();
        let inode = self.inode.lock();
        !(self.is_uncached || has_fault)
            && inode.unreadable_offsets.is_empty()
            && offset as usize + length <= inode.content().len()
            && self.disk.random.sample_bool(CACHE_HIT_RATE)
    }

    fn append_cached(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> bool {
        let is_cached = self.is_cached(offset, length);
        if is_cached {
            buffer.extend_from_slice(&self.inode.lock().content()[offset as usize..][..length]);
        }
        is_cached
    }

    async fn write_at(&self, offset: u64, buffers: Vec<Bytes>) -> io::Result<()> {
        self.disk.delay_operation().await;
        self.disk.check_writable(&self.path)?;
        let mut data = buffers.concat();
        if data.is_empty() {
            return Ok(());
        }
        let mut state = self.disk.state.lock();
        self.check_capacity(&state, offset as usize..offset as usize + data.len())?;
        let result = self.disk.inject_error(state.faults.write_error_rate);
        if result.is_err() {
            data.truncate(self.disk.random.sample_range(0..data.len()));
        }
        self.inode.lock().write_at(offset as usize, &data, state.advance_change_time());
        result
    }

    async fn sync(&self) -> io::Result<()> {
        let writeback = self.inode.lock().begin_writeback();
        self.disk.delay_operation().await;
        self.disk.wait_during_fault(&self.path, DirectoryFault::HungWrites).await;
        let result = self.disk.inject_error(self.disk.state.lock().faults.write_error_rate);
        let result = result.and(self.disk.check_writable(&self.path));
        self.inode.lock().finish_writeback(writeback, result.is_ok(), &self.disk.random);
        result
    }

    async fn set_length(&self, length: u64) -> io::Result<()> {
        self.disk.delay_operation().await;
        self.disk.check_writable(&self.path)?;
        let mut state = self.disk.state.lock();
        let kept_length = self.inode.lock().content().len().min(length as usize);
        self.check_capacity(&state, kept_length..length as usize)?;
        self.inode.lock().set_length(length as usize, state.advance_change_time());
        Ok(())
    }

    async fn deallocate_ranges(&self, ranges: Vec<Range<u64>>) -> io::Result<()> {
        self.disk.delay_operation().await;
        self.disk.check_writable(&self.path)?;
        let mut state = self.disk.state.lock();
        for range in ranges {
            self.disk.inject_error(state.faults.write_error_rate)?;
            self.inode.lock().deallocate_range(
                range.start as usize..range.end as usize,
                state.advance_change_time(),
            );
        }
        Ok(())
    }

    async fn get_metadata(&self) -> io::Result<FileMetadata> {
        self.disk.check_readable(&self.path)?;
        let inode = self.inode.lock();
        Ok(FileMetadata {
            length: inode.content().len() as u64,
            allocated_bytes: inode.count_allocated_bytes(),
            change_time_ns: inode.change_time,
            modification_time_ns: inode.change_time,
            creation_id: inode.birth_time as u64,
        })
    }

    fn check_linked(&self) -> io::Result<()> {
        let is_linked =
            self.disk.state.lock().files.values().any(|inode| Arc::ptr_eq(inode, &self.inode));
        if is_linked { Ok(()) } else { Err(describe_missing_path(&self.path)) }
    }

    fn try_lock(&self) -> io::Result<()> {
        let mut inode = self.inode.lock();
        if inode.lock_owner.upgrade().is_some_and(|owner| !Arc::ptr_eq(&owner, &self.lock_token)) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        inode.lock_owner = Arc::downgrade(&self.lock_token);
        Ok(())
    }
}
