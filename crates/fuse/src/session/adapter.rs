//! Chooses the thread that serves a request.
//!
//! A request normally becomes a task of the runtime. One that needs no other machine runs on the session
//! thread that has read it, which saves the wake-up of a second thread.

use std::ffi::OsStr;
use std::io;
use std::path::Path;

use fuser::asynchronous::AsyncAdapter;
use fuser::*;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::dispatch::HELPER_HANDLE;
use crate::dispatch::waiting::WaitingDispatcher;
use crate::namespace::Namespace;

/// The number of threads that copy requests from the kernel.
pub(crate) const SESSION_THREAD_COUNT: usize = 8;
/// A request can wait although it was not expected to, so some session threads never serve one.
const MAX_INLINE_REQUEST_COUNT: usize = SESSION_THREAD_COUNT - 2;

pub(crate) struct Adapter {
    waiting: WaitingDispatcher,
    runtime: Handle,
    spawning: AsyncAdapter<WaitingDispatcher>,
    inline: AsyncAdapter<WaitingDispatcher>,
    inline_permits: Semaphore,
}

impl Adapter {
    pub(crate) fn new(waiting: WaitingDispatcher) -> Self {
        Self {
            runtime: Handle::current(),
            spawning: AsyncAdapter::with_runtime(waiting.clone(), Handle::current()),
            inline: AsyncAdapter::on_session_threads(waiting.clone()),
            inline_permits: Semaphore::new(MAX_INLINE_REQUEST_COUNT),
            waiting,
        }
    }

    fn run_request(&self, is_local: bool, run: impl FnOnce(&AsyncAdapter<WaitingDispatcher>)) {
        match is_local.then(|| self.inline_permits.try_acquire()) {
            Some(Ok(_permit)) => {
                let _guard = self.runtime.enter();
                run(&self.inline);
            }
            _ => run(&self.spawning),
        }
    }

    fn query_cache(&self, request: &Request, is_cached: impl FnOnce(&Namespace) -> bool) -> bool {
        request.pid() != 0
            && self.waiting.is_ready()
            && is_cached(&self.waiting.dispatcher.namespace)
    }

    /// Only `spawning` receives interrupts, on which the wait of a caller without an ID depends.
    fn is_buffered(&self, request: &Request, handle: FileHandle) -> bool {
        request.pid() != 0 && self.waiting.dispatcher.is_buffered(handle)
    }
}

macro_rules! spawn_requests {
    ($(fn $method:ident($($name:ident: $type:ty),*);)*) => {$(
        fn $method(&self, request: &Request, $($name: $type),*) {
            self.spawning.$method(request, $($name),*);
        }
    )*};
}

impl Filesystem for Adapter {
    fn init(&mut self, request: &Request, config: &mut KernelConfig) -> io::Result<()> {
        self.spawning.init(request, config)
    }

    fn destroy(&self) {
        self.spawning.destroy();
    }

    fn interrupt(&self, request: &Request, id: RequestId) -> std::result::Result<(), Errno> {
        self.spawning.interrupt(request, id)
    }

    fn open(
        &self,
        request: &Request,
        number: INodeNo,
        flags: OpenFlags,
        kill_suid_gid: bool,
        reply: ReplyOpen,
    ) {
        let is_local = self.waiting.dispatcher.is_event_listener(request.pid());
        self.run_request(is_local, |adapter| {
            adapter.open(request, number, flags, kill_suid_gid, reply)
        });
    }

    fn release(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        flags: OpenFlags,
        owner: Option<LockOwner>,
        needs_flush: bool,
        reply: ReplyEmpty,
    ) {
        let is_local = handle == HELPER_HANDLE && self.waiting.is_ready();
        self.run_request(is_local, |adapter| {
            adapter.release(request, number, handle, flags, owner, needs_flush, reply)
        });
    }

    fn read(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        flags: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.run_request(self.is_buffered(request, handle), |adapter| {
            adapter.read(request, number, handle, offset, size, flags, owner, reply)
        });
    }

    fn write(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        write_flags: WriteFlags,
        flags: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        self.run_request(self.is_buffered(request, handle), |adapter| {
            adapter.write(request, number, handle, offset, data, write_flags, flags, owner, reply)
        });
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let is_local =
            self.query_cache(request, |namespace| namespace.is_lookup_cached(parent, name));
        self.run_request(is_local, |adapter| adapter.lookup(request, parent, name, reply));
    }

    fn getattr(
        &self,
        request: &Request,
        number: INodeNo,
        handle: Option<FileHandle>,
        reply: ReplyAttr,
    ) {
        let is_local = self.query_cache(request, |namespace| namespace.is_status_cached(number));
        self.run_request(is_local, |adapter| adapter.getattr(request, number, handle, reply));
    }

    fn getxattr(
        &self,
        request: &Request,
        number: INodeNo,
        name: &OsStr,
        size: u32,
        reply: ReplyXattr,
    ) {
        let is_local =
            self.query_cache(request, |namespace| namespace.lacks_extended_attributes(number));
        self.run_request(is_local, |adapter| adapter.getxattr(request, number, name, size, reply));
    }

    spawn_requests! {
        fn forget(number: INodeNo, nlookup: u64);
        fn batch_forget(nodes: &[Forget]);
        fn statx(number: INodeNo, handle: Option<FileHandle>, mask: StatxMask, reply: ReplyStatx);
        fn setattr(
            number: INodeNo, changes: SetAttr, handle: Option<FileHandle>, kill_suid_gid: bool,
            reply: ReplyAttr
        );
        fn readlink(number: INodeNo, reply: ReplyData);
        fn mknod(
            parent: INodeNo, name: &OsStr, kind: FileType, mode: Mode, umask: Mode, rdev: u32,
            owner: Owner, security_contexts: &[SecurityContext<'_>], reply: ReplyEntry
        );
        fn mkdir(
            parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, owner: Owner,
            security_contexts: &[SecurityContext<'_>], reply: ReplyEntry
        );
        fn symlink(
            parent: INodeNo, link_name: &OsStr, target: &Path, owner: Owner,
            security_contexts: &[SecurityContext<'_>], reply: ReplyEntry
        );
        fn create(
            parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, flags: OpenFlags,
            kill_suid_gid: bool, owner: Owner, security_contexts: &[SecurityContext<'_>],
            reply: ReplyCreate
        );
        fn tmpfile(
            parent: INodeNo, mode: Mode, umask: Mode, flags: OpenFlags, kill_suid_gid: bool,
            owner: Owner, security_contexts: &[SecurityContext<'_>], reply: ReplyCreate
        );
        fn unlink(parent: INodeNo, name: &OsStr, reply: ReplyEmpty);
        fn rmdir(parent: INodeNo, name: &OsStr, reply: ReplyEmpty);
        fn rename(
            parent: INodeNo, name: &OsStr, new_parent: INodeNo, new_name: &OsStr,
            flags: RenameFlags, owner: Option<Owner>, reply: ReplyEmpty
        );
        fn link(number: INodeNo, new_parent: INodeNo, new_name: &OsStr, reply: ReplyEntry);
        fn flush(number: INodeNo, handle: FileHandle, lock_owner: LockOwner, reply: ReplyEmpty);
        fn fsync(number: INodeNo, handle: FileHandle, datasync: bool, reply: ReplyEmpty);
        fn getlk(
            number: INodeNo, handle: FileHandle, lock_owner: LockOwner, start: u64, end: u64,
            lock_type: LockType, reply: ReplyLock
        );
        fn setlk(
            number: INodeNo, handle: FileHandle, lock_owner: LockOwner, start: u64, end: u64,
            lock_type: LockType, pid: u32, sleep: bool, reply: ReplyEmpty
        );
        fn flock(
            number: INodeNo, handle: FileHandle, lock_owner: LockOwner, lock_type: LockType,
            pid: u32, sleep: bool, reply: ReplyEmpty
        );
        fn readdir(number: INodeNo, handle: FileHandle, offset: u64, reply: ReplyDirectory);
        fn readdirplus(number: INodeNo, handle: FileHandle, offset: u64, reply: ReplyDirectoryPlus);
        fn opendir(number: INodeNo, flags: OpenFlags, reply: ReplyOpen);
        fn releasedir(number: INodeNo, handle: FileHandle, flags: OpenFlags, reply: ReplyEmpty);
        fn fsyncdir(number: INodeNo, handle: FileHandle, datasync: bool, reply: ReplyEmpty);
        fn statfs(number: INodeNo, reply: ReplyStatfs);
        fn syncfs(number: INodeNo, reply: ReplyEmpty);
        fn access(number: INodeNo, mask: AccessFlags, reply: ReplyEmpty);
        fn setxattr(
            number: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, position: u32,
            kill_sgid: bool, reply: ReplyEmpty
        );
        fn listxattr(number: INodeNo, size: u32, reply: ReplyXattr);
        fn removexattr(number: INodeNo, name: &OsStr, reply: ReplyEmpty);
        fn fallocate(
            number: INodeNo, handle: FileHandle, offset: u64, length: u64, mode: FallocateFlags,
            reply: ReplyEmpty
        );
        fn lseek(
            number: INodeNo, handle: FileHandle, offset: u64, whence: Whence, reply: ReplyLseek
        );
        fn copy_file_range(
            number_in: INodeNo, handle_in: FileHandle, offset_in: u64, number_out: INodeNo,
            handle_out: FileHandle, offset_out: u64, len: u64, flags: CopyFileRangeFlags,
            reply: ReplyCopyFileRange
        );
    }
}
