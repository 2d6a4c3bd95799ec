//! Unpacks the kernel's requests, and passes them to the [`Mount`].

use std::ffi::OsStr;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use bytes::Bytes;
use fuser::asynchronous::{
    AsyncFilesystem, AttrResponse, DirEntList, DirEntListBuilder, EntryResponse, LockResponse,
    OpenResponse, ReadResponse, RequestContext, StatfsResponse, WriteData,
};
use fuser::{
    CopyFileRangeFlags, Errno, FallocateFlags, FileHandle, FopenFlags, Forget, INodeNo, InitFlags,
    KernelConfig, LockOwner, LockType, Mode, OpenAccMode, OpenFlags, Owner, RenameFlags,
    SecurityContext, SetAttr, Whence, WriteFlags,
};
use piecelog_client::ByteRange;
use piecelog_proto::log::locks::LockKind;
use piecelog_proto::namespace::{self, ExpectedEntry};

use crate::attributes::VersionStatus;
use crate::error::Result;
use crate::helper_threads::is_own_thread;
use crate::locks::{LockRequest, WHOLE_FILE};
use crate::mount::Mount;
use crate::open_permissions::require_open_permission;
use crate::system_call::MAX_REQUEST_BYTES;
use crate::writer::WritePart;

const REQUIRED_CAPABILITIES: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_ATOMIC_O_TRUNC)
    .union(InitFlags::FUSE_AUTO_INVAL_DATA)
    .union(InitFlags::FUSE_PARALLEL_DIROPS)
    // The kernel would otherwise clear a setuid bit by storing its cached mode.
    .union(InitFlags::FUSE_HANDLE_KILLPRIV)
    .union(InitFlags::FUSE_MAX_PAGES);
/// The most readahead and release requests that the kernel has outstanding.
const MAX_BACKGROUND_REQUEST_COUNT: u16 = 256;
/// The handle of the descriptors that helper threads open. No open file has it.
const HELPER_HANDLE: FileHandle = FileHandle(0);
const HELPER_OPEN_FLAGS: FopenFlags = FopenFlags::FOPEN_DIRECT_IO
    .union(FopenFlags::FOPEN_KEEP_CACHE)
    .union(FopenFlags::FOPEN_NOFLUSH);

pub(crate) struct Dispatcher(pub(crate) Arc<Mount>);

impl AsyncFilesystem for Dispatcher {
    async fn init(&self, config: &mut KernelConfig) -> io::Result<()> {
        // The parts of one call must arrive in order, and while its thread waits.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        config.set_max_write(MAX_REQUEST_BYTES).expect("the size is within the limit of fuser");
        config.set_max_background(MAX_BACKGROUND_REQUEST_COUNT).expect("the count is positive");
        config
            .add_capabilities(REQUIRED_CAPABILITIES)
            .map_err(|missing| io::Error::other(format!("the kernel lacks {missing:?}")))
    }

    async fn lookup(
        &self,
        context: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
    ) -> Result<EntryResponse> {
        if let Some(update) = self.0.kernel_cache.lookups.find_update(context.pid()) {
            return self.0.build_update_entry(update);
        }
        self.0.wait_for_read_guard().await;
        self.0.look_up_name(context.pid(), parent, name).await
    }

    async fn forget(&self, forgets: &[Forget]) {
        let mut nodes = self.0.nodes.lock();
        forgets.iter().for_each(|forget| nodes.forget_lookups(forget.ino(), forget.nlookup()));
    }

    async fn getattr(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: Option<FileHandle>,
    ) -> Result<AttrResponse> {
        if let Some(response) = self.0.find_update_response(context.pid()) {
            return response;
        }
        let _caller = handle.map(|_| self.0.kernel_cache.lookups.register_caller(context.pid()));
        // The kernel names a handle only for `lseek`, and before a read without direct I/O.
        self.0.get_attributes(context.pid(), number, handle.is_some()).await
    }

    async fn setattr(
        &self,
        context: &RequestContext,
        number: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        _kill_suid_gid: bool,
    ) -> Result<AttrResponse> {
        self.0.set_attributes(context.pid(), number, changes, handle).await
    }

    async fn statfs(&self, _: &RequestContext, _: INodeNo) -> Result<StatfsResponse> {
        Ok(self.0.get_statistics().await)
    }

    async fn mkdir(
        &self,
        context: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        creator: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let path = self.0.build_path(parent, name)?;
        let directory = self.0.get_node(parent)?;
        let creation = self.0.create_directory(&directory, path, mode, creator);
        self.0.run_under_process_locks(context.pid(), creation).await
    }

    async fn create(
        &self,
        context: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _umask: Mode,
        flags: OpenFlags,
        _kill_suid_gid: bool,
        creator: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<(EntryResponse, OpenResponse)> {
        let exist_ok = flags.0 & libc::O_EXCL == 0;
        if flags.acc_mode() == OpenAccMode::O_RDWR {
            self.0.require_read_guard()?;
        }
        self.0.held_files.require_capacity()?;
        let deadline = Instant::now() + self.0.client.options().timeout;
        let (node, flags, (handle, response)) = loop {
            let (path, mut flags) = (self.0.build_path(parent, name)?, flags);
            let creation = async {
                self.0.link_backup(context.pid(), &path).await?;
                self.0.create_file(&self.0.get_node(parent)?, path, mode, creator, exist_ok).await
            };
            let (mut node, is_new) =
                self.0.run_under_process_locks(context.pid(), creation).await?;
            if is_new {
                // Others may have written to the file since its creation.
                flags.0 &= !libc::O_TRUNC;
            } else if self.0.has_inode_details() {
                let caller = namespace::Owner { user_id: creator.uid, group_id: creator.gid };
                require_open_permission(
                    context.pid(),
                    caller,
                    &self.0.get_node(parent)?,
                    &node,
                    flags,
                )?;
            }
            match self.0.open_file(context.pid(), &mut node, flags).await {
                // Another client has removed the file before its hold, and the kernel would retry only once.
                Err(Errno::ENOENT) if Instant::now() < deadline => {}
                Err(error) => return Err(self.0.request_new_lookup(&node, error)),
                Ok(open) => break (node, flags, open),
            }
        };
        let status = match node.open_file.upgrade().filter(|file| file.is_snapshot()) {
            Some(file) => file.fetch_status().await?,
            None => VersionStatus::default(),
        };
        let (number, entry) = self.0.register_node(node, status);
        self.0.track_open(number, handle, flags).await?;
        Ok((entry, response))
    }

    async fn unlink(&self, context: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<()> {
        let child = self.0.build_path(parent, name)?;
        let (path, tagged_file) = (child.path.clone(), self.0.hold_tagged_file(&child.path).await?);
        let locked_files = self.0.list_process_locks(context.pid());
        let removal = self.0.remove_path(child, ExpectedEntry::AnyFile, locked_files);
        self.0.run_under_process_locks(context.pid(), removal).await?;
        if let Some(file) = tagged_file {
            self.0.removed_files.insert_file(context.pid(), path, file);
        }
        Ok(())
    }

    async fn rmdir(&self, context: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<()> {
        let child = self.0.build_path(parent, name)?;
        let expected =
            self.0.directory_lookups.find_expected_entry(context.pid(), child.path.as_str());
        let removal = self.0.remove_path(child, expected, self.0.list_process_locks(context.pid()));
        self.0.run_under_process_locks(context.pid(), removal).await
    }

    async fn rename(
        &self,
        context: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
    ) -> Result<()> {
        let source = self.0.build_path(parent, name)?;
        let target = self.0.build_path(new_parent, new_name)?;
        let locked_files = self.0.list_process_locks(context.pid());
        let rename = self.0.rename_path(source, target, flags, locked_files);
        self.0.run_under_process_locks(context.pid(), rename).await
    }

    async fn opendir(&self, _: &RequestContext, _: INodeNo, _: OpenFlags) -> Result<OpenResponse> {
        Ok(OpenResponse::new(self.0.listings.insert_item(Arc::default()), FopenFlags::empty()))
    }

    async fn readdir(
        &self,
        _: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut builder: DirEntListBuilder,
    ) -> Result<DirEntList> {
        let listing = self.0.listings.get_item(handle)?;
        if offset == 0 || listing.lock().is_empty() {
            let entries = self.0.list_directory(number).await?;
            *listing.lock() = entries;
        }
        let listing = listing.lock();
        for (index, (name, ino, file_type)) in listing.iter().enumerate().skip(offset as usize) {
            if builder.add(index as u64 + 1, name, *ino, *file_type).is_err() {
                break;
            }
        }
        Ok(builder.build())
    }

    async fn releasedir(&self, _: INodeNo, handle: FileHandle, _: OpenFlags) -> Result<()> {
        self.0.listings.remove_item(handle).map(drop)
    }

    async fn open(
        &self,
        context: &RequestContext,
        number: INodeNo,
        flags: OpenFlags,
        _kill_suid_gid: bool,
    ) -> Result<OpenResponse> {
        if self.0.read_guard.record_event_open(context.pid(), number)
            || self.0.kernel_cache.lookups.find_update(context.pid()).is_some()
        {
            return Ok(OpenResponse::new(HELPER_HANDLE, HELPER_OPEN_FLAGS));
        }
        self.0.open_number(context.pid(), number, flags).await
    }

    async fn read(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
    ) -> Result<ReadResponse> {
        let open_file = self.0.files.get_item(handle)?;
        let _token = open_file.get_writer().map(|_| self.0.shutdown.register_call());
        // The kernel names an owner only in direct I/O.
        let (key, is_direct) = (open_file.file.key(), owner.is_some());
        if !is_direct {
            self.0.kernel_cache.record_page_read(key, number);
        }
        let caller = self.0.identify_caller(context.pid(), number);
        let file = self.0.locks.select_read_handle(&open_file, handle, owner);
        let data =
            open_file.read_range(&file, caller, is_direct, offset, size.into(), &self.0).await;
        if let Err(error) = data
            && open_file.is_snapshot()
        {
            let size = open_file.fetch_status().await?.size;
            self.0.fail_whole_read(context.pid(), number, size, error).await;
        }
        let data = data?;
        // In any other read, an update would wait for the pages that the read has locked.
        if is_direct && !open_file.is_snapshot() {
            let end = if data.is_empty() { 0 } else { offset + data.len() as u64 };
            self.0.kernel_cache.refresh_process(&open_file, end).await;
        }
        Ok(ReadResponse::new(data))
    }

    async fn write(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: WriteData,
        _: WriteFlags,
        flags: OpenFlags,
        owner: Option<LockOwner>,
    ) -> Result<u32> {
        let _token = self.0.shutdown.register_call();
        let open_file = self.0.files.get_item(handle)?;
        let (length, is_append) = (data.len() as u32, flags.0 & libc::O_APPEND != 0);
        let file = async {
            // An append overwrites nothing, and a process must be able to log that it has lost a lock.
            let (file, locks) = if is_append {
                (open_file.file.clone(), Default::default())
            } else {
                self.0.bind_to_process_locks(context.pid(), &open_file.file).await?
            };
            Ok((self.0.locks.select_write_handle(&file, owner), locks))
        };
        let part = WritePart {
            caller: self.0.identify_caller(context.pid(), number),
            offset,
            data: Bytes::from_owner(data),
            is_append,
        };
        open_file
            .get_writer()
            .ok_or(Errno::EBADF)?
            .write_part(file, part, &self.0.shutdown)
            .await?;
        let (cache, end) = (&self.0.kernel_cache, offset + u64::from(length));
        self.0.record_write(open_file.file.key(), number, end).await;
        cache.refresh_process(&open_file, if is_append { u64::MAX } else { end }).await;
        Ok(length)
    }

    async fn fallocate(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
    ) -> Result<()> {
        if !mode.is_empty() {
            return Err(Errno::EOPNOTSUPP);
        }
        let _token = self.0.shutdown.register_call();
        let (open_file, end) = (self.0.files.get_item(handle)?, offset.saturating_add(length));
        let extension =
            self.0.extend_file(&open_file, end, self.0.list_process_locks(context.pid()));
        self.0.run_under_process_locks(context.pid(), extension).await?;
        self.0.record_write(open_file.file.key(), number, end).await;
        self.0.kernel_cache.refresh_process(&open_file, end).await;
        Ok(())
    }

    async fn lseek(
        &self,
        context: &RequestContext,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        whence: Whence,
    ) -> Result<u64> {
        let open_file = self.0.files.get_item(handle)?;
        if is_own_thread(context.pid()) {
            let writer = open_file.get_writer().ok_or(Errno::ENXIO)?;
            return writer.append_position.find_correction().ok_or(Errno::ENXIO);
        }
        // Holes count as data.
        let size = open_file.fetch_status().await?.size;
        let position = if whence == Whence::Data { offset } else { size };
        if offset < size { Ok(position) } else { Err(Errno::ENXIO) }
    }

    async fn copy_file_range(
        &self,
        context: &RequestContext,
        _: INodeNo,
        source: FileHandle,
        source_offset: u64,
        target_number: INodeNo,
        target: FileHandle,
        target_offset: u64,
        length: u64,
        _: CopyFileRangeFlags,
    ) -> Result<u64> {
        let (source, target) = (self.0.files.get_item(source)?, self.0.files.get_item(target)?);
        let range = ByteRange::new(source_offset, source_offset.saturating_add(length));
        let byte_count =
            self.0.copy_range(context.pid(), &source, range, &target, target_offset).await?;
        if byte_count > 0 {
            let (cache, end) = (&self.0.kernel_cache, target_offset + byte_count);
            self.0.record_write(target.file.key(), target_number, end).await;
            cache.refresh_process(&target, end).await;
        }
        Ok(byte_count)
    }

    async fn fsync(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        _is_data_only: bool,
    ) -> Result<()> {
        let open_file = self.0.files.get_item(handle)?;
        self.0.sync_writes(context.pid(), number, &open_file).await
    }

    async fn flush(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
    ) -> Result<()> {
        if is_own_thread(context.pid()) {
            return Ok(());
        }
        self.0.record_cached_reads();
        let open_file = self.0.files.get_item(handle)?;
        let result = self.0.sync_writes(context.pid(), number, &open_file).await;
        open_file.has_closed_descriptor.store(true, Ordering::SeqCst);
        let is_released = |request: &LockRequest| {
            request.owner == owner && request.inode_number == open_file.inode_number
        };
        self.0.release_locks(open_file.file.key(), is_released).await;
        result.and(self.0.shutdown.require_running())
    }

    async fn release(
        &self,
        number: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _needs_flush: bool,
    ) -> Result<()> {
        if handle == HELPER_HANDLE {
            return Ok(());
        }
        let open_file = self.0.files.remove_item(handle)?;
        self.0.release_locks(open_file.file.key(), |request| request.handle == handle).await;
        self.0.kernel_cache.remove_open(open_file.file.key(), handle);
        let root = open_file.root.clone();
        if Arc::into_inner(open_file).is_some_and(|file| file.is_snapshot()) {
            self.0.free_page_cache(number);
        }
        tokio::spawn(self.0.clone().remove_marks(number, root));
        Ok(())
    }

    async fn getlk(
        &self,
        context: &RequestContext,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        last: u64,
        lock_type: LockType,
    ) -> Result<Option<LockResponse>> {
        let (kind, range) = (LockKind::Fcntl, ByteRange::new(start, last + 1));
        let inode_number = self.0.files.get_item(handle)?.inode_number;
        let request = LockRequest {
            handle,
            inode_number,
            kind,
            owner,
            range,
            lock_type,
            process_id: 0,
            is_ofd_wait: false,
        };
        self.0.find_lock_conflict(self.0.resolve_lock_range(context.pid(), request).await?).await
    }

    async fn setlk(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        last: u64,
        lock_type: LockType,
        process_id: u32,
        non_blocking: bool,
    ) -> Result<()> {
        let (kind, range) = (LockKind::Fcntl, ByteRange::new(start, last + 1));
        let inode_number = self.0.files.get_item(handle)?.inode_number;
        let request = LockRequest {
            handle,
            inode_number,
            kind,
            owner,
            range,
            lock_type,
            process_id,
            is_ofd_wait: false,
        };
        let request = self.0.resolve_lock_range(context.pid(), request).await?;
        let _caller = self.0.kernel_cache.lookups.register_caller(context.pid());
        self.0.set_range_lock(context, number, request, !non_blocking).await
    }

    async fn flock(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        lock_type: LockType,
        process_id: u32,
        non_blocking: bool,
    ) -> Result<()> {
        let (kind, range) = (LockKind::Flock, WHOLE_FILE);
        let inode_number = self.0.files.get_item(handle)?.inode_number;
        let request = LockRequest {
            handle,
            inode_number,
            kind,
            owner,
            range,
            lock_type,
            process_id,
            is_ofd_wait: false,
        };
        let _caller = self.0.kernel_cache.lookups.register_caller(context.pid());
        self.0.set_flock(context, number, request, !non_blocking).await
    }
}
