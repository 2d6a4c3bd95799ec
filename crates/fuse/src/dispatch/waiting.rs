//! Lets a request wait for the cluster without making its caller unkillable.
//!
//! The kernel keeps even a killed thread until it has a response. As on a hard NFS mount, only a fatal
//! signal ends the wait: programs do not expect `EINTR` from a regular file. The request is then
//! dropped, so that it cannot overwrite the data of a restarted job when the outage ends.

use std::ffi::{OsStr, OsString};
use std::future::ready;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use fuser::asynchronous::{
    AsyncFilesystem, AttrResponse, DirEntList, DirEntListBuilder, EntryResponse, LockResponse,
    OpenResponse, ReadResponse, RequestContext, StatfsResponse, WriteData,
};
use fuser::{
    CopyFileRangeFlags, Errno, FallocateFlags, FileHandle, FileType, Forget, INodeNo, KernelConfig,
    LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, SecurityContext, SetAttr, Whence,
    WriteFlags, XattrFlags,
};
use futures::{FutureExt, poll};
use tokio::sync::{RwLock, SetOnce};
use tokio::time::sleep;

use crate::caller::job::CALLER_THREAD_ID;
use crate::caller::thread_status::{ThreadStatus, has_exited, is_exiting};
use crate::dispatch::Dispatcher;
use crate::dispatch::handshake::KernelOffer;
use crate::dispatch::resumption::is_resent;
use crate::error::Result;

/// A request that ends within this time is completed even for a killed caller.
const KILL_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The wait after any signal to a caller whose signals the mount cannot read.
const UNKNOWN_SIGNAL_TIMEOUT: Duration = Duration::from_secs(60);
/// An exiting thread receives no signals, so it waits only this long for the release of its locks.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub(crate) struct WaitingDispatcher {
    pub(crate) dispatcher: Arc<Dispatcher>,
    /// Set once the state of any killed mount is restored.
    is_ready: Arc<SetOnce<()>>,
    offer: Arc<OnceLock<KernelOffer>>,
    /// Each request of a caller holds a read guard.
    request_lock: Arc<RwLock<()>>,
    /// The number of running closes whose callers have stopped waiting.
    overdue_close_count: Arc<AtomicUsize>,
}

impl WaitingDispatcher {
    pub(crate) fn new(dispatcher: Dispatcher) -> Self {
        let (is_ready, offer, request_lock, overdue_close_count) = Default::default();
        Self {
            dispatcher: Arc::new(dispatcher),
            is_ready,
            offer,
            request_lock,
            overdue_close_count,
        }
    }

    pub(crate) async fn wait_for_last_close(&self) {
        while self.dispatcher.count_opens() > 0 {
            sleep(IDLE_POLL_INTERVAL).await;
        }
    }

    /// Waits until no file or directory is open and no request is running. No later request is served.
    pub(crate) async fn stop_when_idle(&self) {
        loop {
            if let Ok(guard) = self.request_lock.try_write()
                && self.dispatcher.count_opens() == 0
            {
                return std::mem::forget(guard);
            }
            sleep(IDLE_POLL_INTERVAL).await;
        }
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.is_ready.initialized()
    }

    pub(crate) fn accept_requests(&self) {
        let _ = self.is_ready.set(());
    }

    pub(crate) fn get_kernel_offer(&self) -> KernelOffer {
        *self.offer.get().expect("a session begins with the handshake")
    }

    /// Runs `request`, and drops it if its caller is killed. A change may then have been applied.
    async fn run_request<T>(
        &self,
        context: &RequestContext,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let _guard = self.request_lock.read().await;
        let request = async {
            self.is_ready.wait().await;
            if is_resent(context) {
                Box::pin(self.dispatcher.discard_unanswered_open(context)).await;
                // The caller may be a thread of the killed mount itself.
                if ThreadStatus::read(context.pid()).is_ok_and(|status| status.is_killed) {
                    return Err(Errno::EIO);
                }
            }
            CALLER_THREAD_ID.scope(context.pid(), request).await
        };
        tokio::select! {
            biased;
            result = request => result,
            () = wait_for_kill(context) => Err(Errno::EIO),
        }
    }
}

async fn wait_for_kill(context: &RequestContext) {
    loop {
        sleep(KILL_POLL_INTERVAL).await;
        // Readahead outlives its thread, and keeps the file open.
        if has_exited(context.pid()) {
            return;
        }
        match ThreadStatus::read(context.pid()) {
            Ok(status) if status.is_killed => return,
            Err(_) if context.interruptible(ready(())).await.is_err() => {
                return sleep(UNKNOWN_SIGNAL_TIMEOUT).await;
            }
            _ => {}
        }
    }
}

/// Implements each method by passing its request to the [`Dispatcher`] through `run_request`, after any
/// method that follows `if`.
macro_rules! forward_requests {
    ($(fn $method:ident($($name:ident: $type:ty),*) -> $response:ty $(, if $check:ident)?;)*) => {$(
        async fn $method(&self, context: &RequestContext, $($name: $type),*) -> Result<$response> {
            // Each of the enclosing futures would otherwise copy this large one.
            let request = Box::pin(async {
                $(self.dispatcher.$check(context)?;)?
                self.dispatcher.$method(context, $($name),*).await
            });
            let request = self.run_request(context, request);
            self.dispatcher.metrics.measure_request(stringify!($method), request).await
        }
    )*};
}

impl AsyncFilesystem for WaitingDispatcher {
    forward_requests! {
        fn lookup(parent: INodeNo, name: &OsStr) -> EntryResponse;
        fn getattr(number: INodeNo, handle: Option<FileHandle>) -> AttrResponse;
        fn setattr(
            number: INodeNo, changes: SetAttr, handle: Option<FileHandle>, kill_suid_gid: bool
        ) -> AttrResponse, if check_change;
        fn statfs(number: INodeNo) -> StatfsResponse;
        fn mkdir(
            parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, creator: Owner,
            labels: &[SecurityContext<'_>]
        ) -> EntryResponse, if check_change;
        fn mknod(
            parent: INodeNo, name: &OsStr, file_type: FileType, mode: Mode, umask: Mode, device: u32,
            creator: Owner, labels: &[SecurityContext<'_>]
        ) -> EntryResponse, if check_change;
        fn symlink(
            parent: INodeNo, name: &OsStr, target: &Path, creator: Owner,
            labels: &[SecurityContext<'_>]
        ) -> EntryResponse, if check_change;
        fn readlink(number: INodeNo) -> PathBuf;
        fn link(number: INodeNo, parent: INodeNo, name: &OsStr) -> EntryResponse, if check_change;
        fn getxattr(number: INodeNo, name: &OsStr) -> Vec<u8>;
        fn listxattr(number: INodeNo) -> Vec<OsString>;
        fn setxattr(
            number: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, clears_setgid: bool
        ) -> (), if check_change;
        fn removexattr(number: INodeNo, name: &OsStr) -> (), if check_change;
        fn create(
            parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, flags: OpenFlags,
            kill_suid_gid: bool, creator: Owner, labels: &[SecurityContext<'_>]
        ) -> (EntryResponse, OpenResponse), if check_change;
        fn unlink(parent: INodeNo, name: &OsStr) -> (), if check_change;
        fn rmdir(parent: INodeNo, name: &OsStr) -> (), if check_change;
        fn rename(
            parent: INodeNo, name: &OsStr, new_parent: INodeNo, new_name: &OsStr,
            flags: RenameFlags, creator: Option<Owner>
        ) -> (), if check_change;
        fn opendir(number: INodeNo, flags: OpenFlags) -> OpenResponse;
        fn readdir(
            number: INodeNo, handle: FileHandle, offset: u64, builder: DirEntListBuilder
        ) -> DirEntList;
        fn open(number: INodeNo, flags: OpenFlags, kill_suid_gid: bool) -> OpenResponse;
        fn read(
            number: INodeNo, handle: FileHandle, offset: u64, size: u32, flags: OpenFlags,
            owner: Option<LockOwner>
        ) -> ReadResponse;
        fn write(
            number: INodeNo, handle: FileHandle, offset: u64, data: WriteData,
            write_flags: WriteFlags, flags: OpenFlags, owner: Option<LockOwner>
        ) -> u32;
        fn fallocate(
            number: INodeNo, handle: FileHandle, offset: u64, length: u64, mode: FallocateFlags
        ) -> (), if check_change;
        fn lseek(number: INodeNo, handle: FileHandle, offset: u64, whence: Whence) -> u64;
        fn copy_file_range(
            source_number: INodeNo, source: FileHandle, source_offset: u64, target_number: INodeNo,
            target: FileHandle, target_offset: u64, length: u64, flags: CopyFileRangeFlags
        ) -> u64;
        fn fsync(number: INodeNo, handle: FileHandle, is_data_only: bool) -> ();
        fn getlk(
            number: INodeNo, handle: FileHandle, owner: LockOwner, start: u64, last: u64,
            lock_type: LockType
        ) -> Option<LockResponse>;
        fn setlk(
            number: INodeNo, handle: FileHandle, owner: LockOwner, start: u64, last: u64,
            lock_type: LockType, process_id: u32, non_blocking: bool
        ) -> ();
        fn flock(
            number: INodeNo, handle: FileHandle, owner: LockOwner, lock_type: LockType,
            process_id: u32, non_blocking: bool
        ) -> ();
    }

    async fn init(&self, config: &mut KernelConfig) -> io::Result<()> {
        self.offer.get_or_init(|| KernelOffer::new(config));
        self.dispatcher.init(config).await
    }

    async fn forget(&self, forgets: &[Forget]) {
        self.dispatcher.forget(forgets).await;
    }

    /// A close releases locks, so it continues without a caller that is killed or exits.
    async fn flush(
        &self,
        context: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
    ) -> Result<()> {
        let (owned, thread_id) = (self.clone(), context.pid());
        let mut close = Box::pin(async move {
            owned.is_ready.wait().await;
            let close = Box::pin(owned.dispatcher.close_file(thread_id, number, handle, owner));
            owned.dispatcher.metrics.measure_request("flush", close).await
        });
        if let Poll::Ready(result) = poll!(&mut close) {
            return result;
        }
        let mut close = tokio::spawn(close);
        let wait_for_exit = async {
            // A process with many files would otherwise wait that long for each.
            let is_overdue = self.overdue_close_count.load(Relaxed) > 0;
            sleep(if is_overdue { IDLE_POLL_INTERVAL } else { EXIT_TIMEOUT }).await;
            while !is_exiting(thread_id) {
                sleep(KILL_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            result = &mut close => return result.unwrap_or(Err(Errno::EIO)),
            () = wait_for_exit => {}
        }
        let count = self.overdue_close_count.clone();
        count.fetch_add(1, Relaxed);
        tokio::spawn(close.map(move |_| count.fetch_sub(1, Relaxed)));
        Err(Errno::EIO)
    }

    async fn release(
        &self,
        number: INodeNo,
        handle: FileHandle,
        flags: OpenFlags,
        owner: Option<LockOwner>,
        needs_flush: bool,
    ) -> Result<()> {
        self.is_ready.wait().await;
        Box::pin(self.dispatcher.release(number, handle, flags, owner, needs_flush)).await
    }

    async fn releasedir(
        &self,
        number: INodeNo,
        handle: FileHandle,
        flags: OpenFlags,
    ) -> Result<()> {
        self.dispatcher.releasedir(number, handle, flags).await
    }
}
