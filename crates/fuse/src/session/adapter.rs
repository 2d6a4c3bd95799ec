//! Chooses the thread that serves a request.
//!
//! A request normally becomes a task of the runtime. One that needs no other machine runs on the session
//! thread that has read it, which saves the wake-up of a second thread.

use std::ffi::OsStr;
use std::io;
use std::path::Path;
use std::sync::Arc;

use fuser::asynchronous::AsyncAdapter;
use fuser::*;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::dispatch::HELPER_HANDLE;
use crate::dispatch::waiting::WaitingDispatcher;
use crate::namespace::Namespace;
use crate::session::polling::{RequestPoller, SESSION_THREAD_COUNT};

/// A request can wait although it was not expected to, so some session threads never serve one.
const MAX_INLINE_REQUEST_COUNT: usize = SESSION_THREAD_COUNT - 2;

pub(crate) struct Adapter {
    waiting: WaitingDispatcher,
    runtime: Handle,
    spawning: AsyncAdapter<WaitingDispatcher>,
    inline: AsyncAdapter<WaitingDispatcher>,
    inline_permits: Semaphore,
    poller: Arc<RequestPoller>,
}

impl Adapter {
    pub(crate) fn new(waiting: WaitingDispatcher, poller: Arc<RequestPoller>) -> Self {
        Self {
            runtime: Handle::current(),
            spawning: AsyncAdapter::with_runtime(waiting.clone(), Handle::current()),
            inline: AsyncAdapter::on_session_threads(waiting.clone()),
            inline_permits: Semaphore::new(MAX_INLINE_REQUEST_COUNT),
            waiting,
            poller,
        }
    }

    fn run_request(
        &self,
        request: &Request,
        is_local: bool,
        run: impl FnOnce(&AsyncAdapter<WaitingDispatcher>),
    ) {
        match is_local.then(|| self.inline_permits.try_acquire()) {
            Some(Ok(_permit)) => {
                let _guard = self.runtime.enter();
                run(&self.inline);
            }
            _ => run(&self.spawning),
        }
        self.poller.wait_for_turn(request.pid());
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

macro_rules! forward_requests {
    (is_local = $is_local:expr; $(fn $method:ident($($name:ident: $type:ty),*);)*) => {$(
        fn $method(&self, request: &Request, $($name: $type),*) {
            self.run_request(request, $is_local && self.waiting.is_ready(), |adapter| adapter.$method(request, $($name),*));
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
        let is_local = self.waiting.dispatcher.is_event_listener(request.pid())
            || flags.acc_mode() == OpenAccMode::O_RDONLY
                && self.query_cache(request, |namespace| namespace.is_content_cached(number));
        self.run_request(request, is_local, |adapter| {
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
        let is_local = self.waiting.is_ready()
            && (handle == HELPER_HANDLE
                || self.waiting.dispatcher.namespace.is_close_local(handle));
        self.run_request(request, is_local, |adapter| {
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
        let is_local = self.is_buffered(request, handle)
            || self.query_cache(request, |namespace| namespace.is_read_cached(handle));
        self.run_request(request, is_local, |adapter| {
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
        self.run_request(request, self.is_buffered(request, handle), |adapter| {
            adapter.write(request, number, handle, offset, data, write_flags, flags, owner, reply)
        });
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let is_local =
            self.query_cache(request, |namespace| namespace.is_lookup_cached(parent, name));
        self.run_request(request, is_local, |adapter| adapter.lookup(request, parent, name, reply));
    }

    fn getattr(
        &self,
        request: &Request,
        number: INodeNo,
        handle: Option<FileHandle>,
        reply: ReplyAttr,
    ) {
        let is_local = self
            .query_cache(request, |namespace| namespace.is_status_cached(request.pid(), number));
        self.run_request(request, is_local, |adapter| {
            adapter.getattr(request, number, handle, reply)
        });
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
        self.run_request(request, is_local, |adapter| {
            adapter.getxattr(request, number, name, size, reply)
        });
    }

    fn flush(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        reply: ReplyEmpty,
    ) {
        let is_local = self.query_cache(request, |namespace| namespace.is_close_local(handle));
        self.run_request(request, is_local, |adapter| {
            adapter.flush(request, number, handle, owner, reply)
        });
    }

    fn readdir(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        reply: ReplyDirectory,
    ) {
        let is_local = self.query_cache(request, |_| offset > 0);
        self.run_request(request, is_local, |adapter| {
            adapter.readdir(request, number, handle, offset, reply)
        });
    }

    forward_requests! {
        is_local = true;
        fn forget(number: INodeNo, nlookup: u64);
        fn batch_forget(nodes: &[Forget]);
        fn opendir(number: INodeNo, flags: OpenFlags, reply: ReplyOpen);
        fn releasedir(number: INodeNo, handle: FileHandle, flags: OpenFlags, reply: ReplyEmpty);
        fn ioctl(
            number: INodeNo, handle: FileHandle, flags: IoctlFlags, command: u32, input: &[u8],
            output_bytes: u32, reply: ReplyIoctl
        );
    }

    forward_requests! {
        is_local = false;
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
        fn readdirplus(number: INodeNo, handle: FileHandle, offset: u64, reply: ReplyDirectoryPlus);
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
