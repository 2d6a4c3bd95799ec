//! Updates the kernel's size and pages of a file before a call reads the latest version from them.
//!
//! `sendfile`, `splice`, `copy_file_range` and asynchronous reads can return without a FUSE request.
//! Every read does cause a fanotify permission event, and waits for the response. journal/mount.md has
//! the rejected designs.

use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{io, mem, thread};

use fuser::asynchronous::OpenResponse;
use fuser::{Errno, FileHandle, FopenFlags, INodeNo};
use nix::sys::fanotify::{
    EventFFlags, Fanotify, FanotifyEvent, FanotifyResponse, InitFlags, MarkFlags, MaskFlags,
    Response,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{CWD, SeekFrom, seek};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::SetOnce;

use crate::caller_stop::restart_if_empty;
use crate::error::Result;
use crate::guard_process::spawn_guard_process;
use crate::helper_threads::start_helper_thread;
use crate::mount::Mount;
use crate::system_call::{ReadKind, classify_read};

const LISTENER_COUNT: usize = 4;
/// The handle of the descriptors in events. No open file has it.
pub(crate) const EVENT_HANDLE: FileHandle = FileHandle(0);

#[derive(Default)]
pub(crate) struct ReadGuard {
    is_running: SetOnce<bool>,
    /// For each listening thread, the nodes of the events that it is receiving, in their order.
    event_nodes: Mutex<FxHashMap<u32, Vec<INodeNo>>>,
}

impl ReadGuard {
    /// Returns the response if `thread_id` opens the node `number` by receiving an event.
    pub(crate) fn open_for_event(&self, thread_id: u32, number: INodeNo) -> Option<OpenResponse> {
        self.event_nodes.lock().get_mut(&thread_id)?.push(number);
        let flags =
            FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
        Some(OpenResponse::new(EVENT_HANDLE, flags))
    }
}

impl Mount {
    pub(crate) async fn start_read_guard(self: &Arc<Self>, directory: PathBuf) {
        let mount = self.clone();
        let result = start_helper_thread(move || start_listeners(&mount, &directory), drop).await;
        if let Err(error) = &result
            && !self.options.allow_cached_size
        {
            tracing::warn!(%error, "cannot use fanotify, so {MISSING_GUARD_MESSAGE}");
        }
        let _ = self.read_guard.is_running.set(result.is_ok());
    }

    /// Must precede each lookup, because a file that is opened before the start causes no events.
    pub(crate) async fn wait_for_read_guard(&self) {
        self.read_guard.is_running.wait().await;
    }

    /// Fails if a descriptor that reads the latest version could return an earlier one.
    pub(crate) fn require_read_guard(&self) -> Result<()> {
        if self.read_guard.is_running.get() == Some(&true) || self.options.allow_cached_size {
            return Ok(());
        }
        tracing::error!("{MISSING_GUARD_MESSAGE}");
        Err(Errno::EPERM)
    }
}

const MISSING_GUARD_MESSAGE: &str = "the mount refuses to open a file read-write or as NAME@; run \
    it as root, give it CAP_SYS_ADMIN, or pass --allow-cached-size";

fn start_listeners(mount: &Arc<Mount>, directory: &Path) -> io::Result<()> {
    // The kernel would allow the calls that do not fit into a limited queue.
    let flags =
        InitFlags::FAN_CLASS_CONTENT | InitFlags::FAN_REPORT_TID | InitFlags::FAN_UNLIMITED_QUEUE;
    let group = Fanotify::init(flags, EventFFlags::O_RDONLY)?;
    let flags = MarkFlags::FAN_MARK_ADD | MarkFlags::FAN_MARK_FILESYSTEM;
    group.mark(flags, MaskFlags::FAN_ACCESS_PERM, CWD, Some(directory))?;
    spawn_guard_process(group.as_fd())?;
    let listener = Arc::new(Listener { mount: mount.clone(), group });
    for _ in 0..LISTENER_COUNT {
        let runtime = Builder::new_current_thread().enable_time().build()?;
        let listener = listener.clone();
        thread::Builder::new().spawn(move || listener.receive_events(&runtime))?;
    }
    Ok(())
}

struct Listener {
    mount: Arc<Mount>,
    group: Fanotify,
}

impl Listener {
    fn receive_events(self: Arc<Self>, runtime: &Runtime) {
        let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
        let take_nodes =
            || mem::take(self.mount.read_guard.event_nodes.lock().entry(thread_id).or_default());
        take_nodes();
        loop {
            // The kernel denies a call whose event it cannot deliver.
            let events = self.group.read_events().unwrap_or_else(|error| {
                tracing::warn!(%error, "refusing a read whose event cannot be received");
                Vec::new()
            });
            for (event, number) in events.into_iter().zip(take_nodes()) {
                runtime.block_on(PendingRead { listener: self.clone(), event }.check_call(number));
            }
        }
    }
}

/// A call that waits for its response. It fails with `EPERM` unless it is allowed.
struct PendingRead {
    listener: Arc<Listener>,
    event: FanotifyEvent,
}

impl PendingRead {
    async fn check_call(self, number: INodeNo) {
        let (mount, thread_id) = (&self.listener.mount, self.event.pid() as u32);
        let Ok(usage) = mount.nodes.lock().get_node(number).map(|node| node.usage) else { return };
        if !usage.has_latest {
            self.allow_call();
            return self.ignore_node();
        }
        match classify_read(thread_id).await {
            Ok(ReadKind::Direct) => self.allow_call(),
            Ok(_) if usage.has_snapshot => {
                tracing::warn!(thread_id, "refusing a read that uses the size of another open");
            }
            Ok(kind) => drop(thread::Builder::new().spawn(move || {
                if let Err(error) = self.allow_after_update(kind) {
                    tracing::warn!(thread_id, %error, "refusing a read that uses a cached size");
                }
            })),
            Err(error) if mount.options.accept_unknown_call(thread_id, &error).is_ok() => {
                self.allow_call();
            }
            Err(_) => {}
        }
    }

    fn allow_after_update(&self, kind: ReadKind) -> io::Result<()> {
        // The mount updates the size and the pages before it answers a seek.
        let size = seek(self.get_file(), SeekFrom::End(0))?;
        match kind {
            // The kernel has already limited a copy to the size that it had before the event.
            ReadKind::Copy { offset, length } if offset < size && length > 0 => {
                restart_if_empty(self.event.pid() as u32, || self.allow_call())?;
            }
            _ => self.allow_call(),
        }
        Ok(())
    }

    /// Ends the events of a snapshot. A failure costs only time.
    fn ignore_node(&self) {
        let flags = MarkFlags::FAN_MARK_ADD
            | MarkFlags::FAN_MARK_IGNORED_MASK
            | MarkFlags::FAN_MARK_EVICTABLE;
        let group = &self.listener.group;
        let _ = group.mark(flags, MaskFlags::FAN_ACCESS_PERM, self.get_file(), None::<&Path>);
    }

    fn allow_call(&self) {
        self.send_response(Response::FAN_ALLOW);
    }

    /// The kernel rejects every response but the first.
    fn send_response(&self, response: Response) {
        let _ =
            self.listener.group.write_response(FanotifyResponse::new(self.get_file(), response));
    }

    fn get_file(&self) -> BorrowedFd<'_> {
        self.event.fd().expect("an unlimited queue reports no overflow")
    }
}

impl Drop for PendingRead {
    fn drop(&mut self) {
        self.send_response(Response::FAN_DENY);
    }
}
