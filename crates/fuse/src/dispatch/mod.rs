//! Unpacks the kernel's requests, and passes them to the layers.

pub(crate) mod attributes;
pub(crate) mod handshake;
pub(crate) mod library_attributes;
pub(crate) mod metrics;
pub(crate) mod open;
pub(crate) mod resumption;
pub(crate) mod waiting;

use std::ffi::{OsStr, OsString};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use bytes::Bytes;
use fuser::asynchronous::{
    AsyncFilesystem, AttrResponse, DirEntList, DirEntListBuilder, EntryResponse, LockResponse,
    OpenResponse, ReadResponse, RequestContext, StatfsResponse, WriteData,
};
use fuser::{
    CopyFileRangeFlags, Errno, FallocateFlags, FileHandle, FileType, FopenFlags, Forget, INodeNo,
    InitFlags, KernelConfig, LockOwner, LockType, Mode, OpenAccMode, OpenFlags, Owner, RenameFlags,
    SecurityContext, SetAttr, Whence, WriteFlags, XattrFlags,
};
use piecelog_client::{ByteRange, Client};
use piecelog_proto::log::locks::LockKind;
use piecelog_proto::namespace::{self, ExpectedEntry, NamespaceChange, SpecialKind};

use crate::caller::helper_threads::is_own_thread;
use crate::caller::system_call::MAX_REQUEST_BYTES;
use crate::dispatch::attributes::AttributeUse;
use crate::dispatch::library_attributes::LIBRARY_ATTRIBUTE_PREFIX;
use crate::dispatch::metrics::RequestMetrics;
use crate::dispatch::resumption::{Resumption, convert_resent_refusal, get_request_id, is_resent};
use crate::error::{Result, convert_error};
use crate::files::Files;
use crate::files::handles::OpenFile;
use crate::files::writer::{WritePart, Writer};
use crate::kernel_cache::KernelState;
use crate::kernel_cache::attributes::VersionStatus;
use crate::locks::Locks;
use crate::locks::requests::LockRequest;
use crate::namespace::Namespace;
use crate::namespace::entries::Creator;
use crate::namespace::open_permissions::require_open_permission;

const REQUIRED_CAPABILITIES: InitFlags = InitFlags::FUSE_POSIX_LOCKS
    .union(InitFlags::FUSE_FLOCK_LOCKS)
    .union(InitFlags::FUSE_ATOMIC_O_TRUNC)
    .union(InitFlags::FUSE_AUTO_INVAL_DATA)
    .union(InitFlags::FUSE_PARALLEL_DIROPS)
    // The kernel would otherwise clear a setuid bit by storing its cached mode.
    .union(InitFlags::FUSE_HANDLE_KILLPRIV)
    .union(InitFlags::FUSE_POSIX_ACL)
    // A default ACL replaces the umask.
    .union(InitFlags::FUSE_DONT_MASK)
    .union(InitFlags::FUSE_MAX_PAGES);
/// The most readahead and release requests that the kernel has outstanding.
const MAX_BACKGROUND_REQUEST_COUNT: u16 = 256;
/// The handle of the descriptors that helper threads open. No open file has it.
pub(crate) const HELPER_HANDLE: FileHandle = FileHandle(0);
const HELPER_OPEN_FLAGS: FopenFlags = FopenFlags::FOPEN_DIRECT_IO
    .union(FopenFlags::FOPEN_KEEP_CACHE)
    .union(FopenFlags::FOPEN_NOFLUSH);

pub(crate) struct Dispatcher {
    client: Client,
    kernel: Arc<KernelState>,
    files: Arc<Files>,
    locks: Arc<Locks>,
    pub(crate) namespace: Namespace,
    resumption: Resumption,
    metrics: RequestMetrics,
}

impl Dispatcher {
    pub(crate) fn new(client: Client, kernel: Arc<KernelState>, files: Arc<Files>) -> Self {
        let locks = Arc::new(Locks::new(client.clone(), kernel.clone(), files.clone()));
        let namespace =
            Namespace::new(client.clone(), kernel.clone(), files.clone(), locks.clone());
        Self {
            client,
            kernel,
            files,
            locks,
            namespace,
            resumption: Resumption::default(),
            metrics: RequestMetrics::default(),
        }
    }

    pub(crate) fn count_opens(&self) -> usize {
        self.files.count_saved_opens() + self.namespace.listings.count_items()
    }

    pub(crate) fn is_buffered(&self, handle: FileHandle) -> bool {
        self.kernel.options.write_back
            && self
                .files
                .opens
                .get_item(handle)
                .is_ok_and(|open_file| open_file.get_writer().is_some_and(Writer::is_buffered))
    }

    pub(crate) fn is_event_listener(&self, thread_id: u32) -> bool {
        self.kernel.read_guard.is_listener(thread_id)
    }

    /// Serves the `flush` that the kernel sends at each `close` of `thread_id`.
    async fn close_file(
        &self,
        thread_id: u32,
        number: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
    ) -> Result<()> {
        if is_own_thread(thread_id) {
            return Ok(());
        }
        let open_file = self.files.opens.get_item(handle)?;
        let key = open_file.file.key();
        let holders = self.locks.table.close_holders(key, |request| {
            request.owner == owner && request.inode_number == open_file.inode_number
        });
        self.files.publish_writes(thread_id, number, &open_file).await;
        open_file.has_closed_descriptor.store(true, Ordering::SeqCst);
        self.locks.release_locks(key, holders).await;
        open_file.get_writer().map_or(Ok(()), Writer::get_close_error)
    }
}

impl AsyncFilesystem for Dispatcher {
    async fn init(&self, config: &mut KernelConfig) -> io::Result<()> {
        // The parts of one call must arrive in order, and while its thread waits.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        config.set_max_write(MAX_REQUEST_BYTES).expect("the size is within the limit of fuser");
        config.set_max_background(MAX_BACKGROUND_REQUEST_COUNT).expect("the count is positive");
        config.add_capabilities(REQUIRED_CAPABILITIES).map_err(|missing| {
            io::Error::other(format!(
                "the kernel lacks {missing:?}; the mount needs Linux 5.10 or later"
            ))
        })
    }

    async fn lookup(
        &self,
        context: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
    ) -> Result<EntryResponse> {
        if let Some(update) = self.kernel.cache.lookups.find_update(context.pid()) {
            return self.kernel.build_update_entry(update);
        }
        self.kernel.wait_for_read_guard().await;
        self.namespace.look_up_name(context.pid(), parent, name).await
    }

    async fn forget(&self, forgets: &[Forget]) {
        let mut nodes = self.kernel.nodes.lock();
        forgets.iter().for_each(|forget| nodes.forget_lookups(forget.ino(), forget.nlookup()));
    }

    async fn getattr(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: Option<FileHandle>,
    ) -> Result<AttrResponse> {
        if let Some(response) = self.kernel.find_update_response(context.pid()) {
            return response;
        }
        let _caller = handle.map(|_| self.kernel.cache.lookups.register_caller(context.pid()));
        // The kernel names a handle only for `lseek`, and before a read without direct I/O.
        let usage = if handle.is_some() { AttributeUse::Seek } else { AttributeUse::Status };
        self.get_attributes(context.pid(), number, usage).await
    }

    async fn setattr(
        &self,
        context: &RequestContext,
        number: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
        _kill_suid_gid: bool,
    ) -> Result<AttrResponse> {
        self.set_attributes(context, number, changes, handle).await
    }

    async fn statfs(&self, _: &RequestContext, number: INodeNo) -> Result<StatfsResponse> {
        Ok(self.namespace.get_statistics(number).await)
    }

    async fn mkdir(
        &self,
        _: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        owner: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let build_change =
            |location| NamespaceChange::CreateDirectory { location, exist_ok: false };
        self.namespace
            .create_entry(parent, name, Creator { owner, mode, umask }, build_change)
            .await
    }

    async fn mknod(
        &self,
        _: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        file_type: FileType,
        mode: Mode,
        umask: Mode,
        device: u32,
        owner: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let kind = match file_type {
            FileType::NamedPipe => Some(SpecialKind::Fifo),
            FileType::Socket => Some(SpecialKind::Socket),
            FileType::CharDevice => Some(SpecialKind::CharacterDevice(device)),
            FileType::BlockDevice => Some(SpecialKind::BlockDevice(device)),
            FileType::RegularFile => None,
            FileType::Directory | FileType::Symlink => return Err(Errno::EINVAL),
        };
        let build_change = |location| match kind {
            Some(kind) => NamespaceChange::CreateSpecial { location, kind },
            None => NamespaceChange::CreateFile { location, exist_ok: false },
        };
        self.namespace
            .create_entry(parent, name, Creator { owner, mode, umask }, build_change)
            .await
    }

    async fn symlink(
        &self,
        _: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        owner: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let target = target.to_str().ok_or(Errno::EILSEQ)?.to_owned();
        let build_change = |location| NamespaceChange::CreateSymbolicLink { location, target };
        let creator = Creator { owner, mode: Mode::empty(), umask: Mode::empty() };
        self.namespace.create_entry(parent, name, creator, build_change).await
    }

    async fn readlink(&self, _: &RequestContext, number: INodeNo) -> Result<PathBuf> {
        self.namespace.read_link(number).await
    }

    async fn link(
        &self,
        context: &RequestContext,
        number: INodeNo,
        parent: INodeNo,
        name: &OsStr,
    ) -> Result<EntryResponse> {
        let target = self.namespace.locate_child(parent, name)?;
        self.namespace.link_node(context.uid(), number, target).await
    }

    async fn getxattr(
        &self,
        context: &RequestContext,
        number: INodeNo,
        name: &OsStr,
    ) -> Result<Vec<u8>> {
        match name.to_str().and_then(|name| name.strip_prefix(LIBRARY_ATTRIBUTE_PREFIX)) {
            Some(name) => self.get_library_attribute(context, number, name).await.map(Vec::from),
            None => self.namespace.get_extended_attribute(context.pid(), number, name).await,
        }
    }

    async fn listxattr(&self, context: &RequestContext, number: INodeNo) -> Result<Vec<OsString>> {
        self.namespace.list_extended_attributes(context.uid(), number).await
    }

    async fn setxattr(
        &self,
        context: &RequestContext,
        number: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        clears_setgid: bool,
    ) -> Result<()> {
        self.namespace
            .set_extended_attribute(context, number, name, Some(value), flags, clears_setgid)
            .await
    }

    async fn removexattr(
        &self,
        context: &RequestContext,
        number: INodeNo,
        name: &OsStr,
    ) -> Result<()> {
        let flags = XattrFlags::empty();
        self.namespace.set_extended_attribute(context, number, name, None, flags, false).await
    }

    async fn create(
        &self,
        context: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        umask: Mode,
        flags: OpenFlags,
        _kill_suid_gid: bool,
        creator: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<(EntryResponse, OpenResponse)> {
        let exist_ok = flags.0 & libc::O_EXCL == 0;
        if flags.acc_mode() == OpenAccMode::O_RDWR {
            self.kernel.require_read_guard()?;
        }
        // Fortran opens its input in this way.
        if flags.acc_mode() != OpenAccMode::O_WRONLY
            && flags.0 & (libc::O_EXCL | libc::O_TRUNC) == 0
        {
            self.namespace.refuse_missing_version(parent, name).await?;
        }
        let creation = self.files.held_files.begin_creation()?;
        let deadline = Instant::now() + self.client.options().timeout;
        let (node, flags, open) = loop {
            let (path, mut flags) = (self.namespace.locate_child(parent, name)?, flags);
            let directory = self.kernel.get_node(parent)?;
            let (mut node, is_new) = self
                .namespace
                .create_file(
                    &directory,
                    path,
                    Creator { owner: creator, mode, umask },
                    exist_ok,
                    creation.hold,
                )
                .await?;
            if is_new {
                // Others may have written to the file since its creation.
                flags.0 &= !libc::O_TRUNC;
                node.creating_thread_id = Some(context.pid()).filter(|&id| id != 0);
            } else {
                let caller = namespace::Owner { user_id: creator.uid, group_id: creator.gid };
                require_open_permission(
                    context.pid(),
                    caller,
                    &self.kernel.get_node(parent)?,
                    &node,
                    flags,
                )?;
            }
            match self.open_node(context, &mut node, flags, is_new).await {
                // Another client has removed its file before the hold, and the kernel would retry only once.
                Err(Errno::ENOENT) if !is_new && Instant::now() < deadline => {}
                // After `ESTALE`, the kernel would create the file again.
                Err(Errno::ENOENT | Errno::ESTALE) if is_new => return Err(Errno::EIO),
                Err(error) => return Err(self.namespace.request_new_lookup(&node, error)),
                Ok(open) => break (node, flags, open),
            }
        };
        let status = match OpenFile::from_node(&node).filter(|file| file.is_snapshot()) {
            Some(file) => file.fetch_status().await?,
            None => VersionStatus::default(),
        };
        let (number, entry) = self.namespace.register_node(node, Some(status));
        self.files.track_open(number, open.handle, flags).await?;
        Ok((entry, open.into_response(get_request_id(context))?))
    }

    async fn unlink(&self, context: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<()> {
        let child = self.namespace.locate_child(parent, name)?;
        self.namespace.remove_path(context.uid(), child, ExpectedEntry::AnyFile).await
    }

    async fn rmdir(&self, context: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<()> {
        let child = self.namespace.locate_child(parent, name)?;
        let expected =
            self.namespace.directory_lookups.find_expected_entry(context.pid(), &child.key);
        self.namespace.remove_path(context.uid(), child, expected).await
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
        let source = self.namespace.locate_child(parent, name)?;
        let target = self.namespace.locate_child(new_parent, new_name)?;
        self.namespace.rename_path(context.uid(), source, target, flags).await
    }

    async fn opendir(&self, _: &RequestContext, _: INodeNo, _: OpenFlags) -> Result<OpenResponse> {
        Ok(OpenResponse::new(
            self.namespace.listings.insert_item(Arc::default()),
            FopenFlags::empty(),
        ))
    }

    async fn readdir(
        &self,
        _: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut builder: DirEntListBuilder,
    ) -> Result<DirEntList> {
        if offset == 0 {
            // This also restores a handle of a killed mount, whose other offsets are unknown.
            self.namespace.listings.insert_at(handle, Arc::default());
        }
        let listing = self.namespace.listings.get_item(handle)?;
        if listing.lock().is_empty() {
            let entries = self.namespace.list_directory(number).await?;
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
        self.namespace.listings.remove_item(handle).map(drop)
    }

    async fn open(
        &self,
        context: &RequestContext,
        number: INodeNo,
        flags: OpenFlags,
        _kill_suid_gid: bool,
    ) -> Result<OpenResponse> {
        if self.kernel.read_guard.record_event_open(context.pid(), number)
            || self.kernel.cache.lookups.find_update(context.pid()).is_some()
        {
            return Ok(OpenResponse::new(HELPER_HANDLE, HELPER_OPEN_FLAGS));
        }
        if flags.0 & libc::O_TRUNC != 0 {
            self.check_change(context)?;
        }
        self.open_number(context, number, flags).await?.into_response(get_request_id(context))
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
        let open_file = self.files.opens.get_item(handle)?;
        // The kernel names an owner only in direct I/O.
        let (key, is_direct) = (open_file.file.key(), owner.is_some());
        if !is_direct && !open_file.is_snapshot() {
            self.kernel.require_guarded_pages()?;
            self.kernel.cache.record_page_read(key, number);
        }
        let caller = self.kernel.identify_caller(context.pid(), number);
        let file =
            open_file.file.require_locks(self.locks.table.list_read_locks(key, handle, owner));
        let data = loop {
            match open_file.read_range(&file, caller, is_direct, offset, size.into()).await {
                Err(error) if open_file.is_snapshot() => {
                    let file_size = open_file.fetch_status().await?.size;
                    let stop =
                        self.files.fail_whole_read(context.pid(), number, file_size, error).await;
                    // After failed readahead, the kernel requests each page again. It keeps a closed
                    // file open until then.
                    let is_abandoned_readahead = !is_direct
                        && size as usize > rustix::param::page_size()
                        && open_file.has_closed_descriptor.load(Ordering::SeqCst);
                    // A short count would look like the end of the file, so such a read has no timeout.
                    if stop.is_some() || error != Errno::ETIMEDOUT || is_abandoned_readahead {
                        return Err(error);
                    }
                }
                Err(error) if is_direct => {
                    self.files.restart_inherited_read(context.pid(), number).await;
                    return Err(error);
                }
                result => break result?,
            }
        };
        // In any other read, an update would wait for the pages that the read has locked.
        if is_direct && !open_file.is_snapshot() {
            let end = if data.is_empty() { 0 } else { offset + data.len() as u64 };
            self.files.refresh_process(&open_file, end).await;
        } else if !open_file.is_snapshot() && data.len() < size as usize {
            // The kernel takes a short read of pages for the end of the file.
            let end = offset + data.len() as u64;
            self.kernel.nodes.lock().get_node(number)?.min_sizes.lower_bounds(end);
        }
        self.metrics.read_bytes.inc_by(data.len() as u64);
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
        _: Option<LockOwner>,
    ) -> Result<u32> {
        let convert_refusal = |error| convert_resent_refusal(context, error);
        let open_file = self.files.opens.get_item(handle).map_err(convert_refusal)?;
        self.namespace.clear_privileges(context, number).await?;
        let (length, is_append) = (data.len() as u32, flags.0 & libc::O_APPEND != 0);
        let bind_file = || self.locks.bind_change(context.uid(), &open_file.file);
        let part = WritePart {
            request_id: get_request_id(context),
            is_resent: is_resent(context),
            caller: self.kernel.identify_caller(context.pid(), number),
            offset,
            data: Bytes::from_owner(data),
            is_append,
            // `O_SYNC`, `RWF_DSYNC` and `RWF_SYNC` also set this bit.
            is_synchronous: flags.0 & libc::O_DSYNC != 0,
            cached_size: self.files.find_cached_size(open_file.file.key(), number)?,
        };
        let writer = open_file.get_writer().ok_or(Errno::EBADF)?;
        let append_end = writer.write_part(bind_file, part).await.map_err(convert_refusal)?;
        let end = offset + u64::from(length);
        self.kernel.raise_min_size(context.pid(), number, end);
        self.files.record_write(open_file.file.key(), number, end).await;
        self.files.refresh_process(&open_file, append_end.unwrap_or(end)).await;
        self.metrics.written_bytes.inc_by(length.into());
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
        let (open_file, end) = (self.files.opens.get_item(handle)?, offset.saturating_add(length));
        open_file.get_writer().ok_or(Errno::EBADF)?.release_delegation().await?;
        self.namespace.clear_privileges(context, number).await?;
        self.files
            .extend_file(&self.locks.bind_change(context.uid(), &open_file.file), end)
            .await?;
        self.kernel.raise_min_size(context.pid(), number, end);
        self.files.record_write(open_file.file.key(), number, end).await;
        self.files.refresh_process(&open_file, end).await;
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
        let open_file = self.files.opens.get_item(handle)?;
        if is_own_thread(context.pid()) {
            let writer = open_file.get_writer().ok_or(Errno::ENXIO)?;
            return writer.append_position.find_correction().ok_or(Errno::ENXIO);
        }
        open_file.find_data_or_hole(offset, whence).await
    }

    async fn copy_file_range(
        &self,
        context: &RequestContext,
        _: INodeNo,
        source_handle: FileHandle,
        source_offset: u64,
        target_number: INodeNo,
        target: FileHandle,
        target_offset: u64,
        length: u64,
        _: CopyFileRangeFlags,
    ) -> Result<u64> {
        let get_open = |handle| {
            let open_file = self.files.opens.get_item(handle);
            open_file.map_err(|error| convert_resent_refusal(context, error))
        };
        let (source, target) = (get_open(source_handle)?, get_open(target)?);
        let range = ByteRange::new(source_offset, source_offset.saturating_add(length));
        let bound_target = self.locks.bind_change(context.uid(), &target.file);
        let copy = async {
            self.check_change(context)?;
            target.get_writer().ok_or(Errno::EBADF)?.release_delegation().await?;
            self.namespace.clear_privileges(context, target_number).await?;
            let locks = self.locks.table.list_read_locks(source.file.key(), source_handle, None);
            self.files
                .copy_range(context.pid(), &source, &locks, range, &bound_target, target_offset)
                .await
        };
        let byte_count = copy.await.inspect_err(|&error| {
            target.get_writer().inspect(|writer| writer.record_failure(error));
        })?;
        if byte_count > 0 {
            let end = target_offset + byte_count;
            self.kernel.raise_min_size(context.pid(), target_number, end);
            self.files.record_write(target.file.key(), target_number, end).await;
            self.files.refresh_process(&target, end).await;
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
        let open_file = self.files.opens.get_item(handle)?;
        self.files.publish_writes(context.pid(), number, &open_file).await;
        open_file.file.commit_buffer().await.map_err(convert_error)?;
        let shared_result = self.files.take_shared_loss(&open_file);
        open_file.get_writer().map_or(Ok(()), Writer::take_sync_error).and(shared_result)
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
        self.files.finish_writes(handle).await;
        self.forget_open(handle);
        let open_file = self.files.opens.remove_item(handle);
        // An open that a successor could not restore still has its locks.
        let key = open_file.as_ref().map(|open_file| open_file.file.key()).ok();
        if let Some(key) = key.or_else(|| self.locks.table.find_locked_file(handle)) {
            let holders = self.locks.table.close_holders(key, |request| request.handle == handle);
            self.locks.release_locks(key, holders).await;
        }
        let open_file = open_file?;
        self.kernel.cache.remove_open(open_file.file.key(), handle);
        let root = open_file.root.clone();
        if Arc::into_inner(open_file).is_some_and(|file| file.is_snapshot()) {
            self.files.free_page_cache(number);
        }
        tokio::spawn(self.kernel.clone().remove_marks(number, root));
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
        let request = self.locks.build_request(context, handle, owner, lock_type)?;
        let request = LockRequest { range: ByteRange::new(start, last + 1), ..request };
        self.locks
            .find_lock_conflict(self.locks.resolve_lock_range(context.pid(), request).await?)
            .await
    }

    async fn setlk(
        &self,
        context: &RequestContext,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        last: u64,
        lock_type: LockType,
        process_id: u32,
        non_blocking: bool,
    ) -> Result<()> {
        let request = self.locks.build_request(context, handle, owner, lock_type)?;
        let request = LockRequest { range: ByteRange::new(start, last + 1), process_id, ..request };
        let request = self.locks.resolve_lock_range(context.pid(), request).await?;
        let _caller = self.kernel.cache.lookups.register_caller(context.pid());
        self.locks.release_previous_owner(context.pid(), &request).await?;
        self.locks.set_range_lock(context, request, !non_blocking).await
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
        let request = self.locks.build_request(context, handle, owner, lock_type)?;
        let request = LockRequest { kind: LockKind::Flock, process_id, ..request };
        let _caller = self.kernel.cache.lookups.register_caller(context.pid());
        self.locks.release_previous_owner(context.pid(), &request).await?;
        self.locks.set_flock(context, number, request, !non_blocking, is_resent(context)).await
    }
}
