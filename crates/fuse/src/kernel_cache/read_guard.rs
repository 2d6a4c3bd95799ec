//! Updates the kernel's size and pages of a file before a call reads the latest version from them.
//!
//! `sendfile`, `splice`, `copy_file_range` and asynchronous reads can return without a FUSE request.
//! Every read does cause a fanotify permission event, and waits for the response. journal/decisions/mount.md has
//! the rejected designs.

use std::hash::BuildHasher;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, mpsc};
use std::{io, mem, thread};

use fuser::{Errno, INodeNo};
use futures::future::join_all;
use nix::sys::fanotify::{
    Fanotify, FanotifyEvent, FanotifyResponse, MarkFlags, MaskFlags, Response,
};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use rustix::fs::{CWD, SeekFrom, seek};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::SetOnce;

use crate::caller::cached_status::read_cached_status;
use crate::caller::helper_threads::start_helper_thread_with;
use crate::caller::stop::restart_call;
use crate::caller::system_call::{ReadKind, classify_read};
use crate::error::Result;
use crate::kernel_cache::KernelState;
use crate::kernel_cache::event_marks::MarkRemoval;
use crate::kernel_cache::guard_descriptors::{
    GROUP_COUNT, GuardDescriptors, MAX_EVENT_DESCRIPTOR, deny_received_events, watch_unmount,
};
use crate::kernel_cache::nodes::Node;
use crate::kernel_cache::service_manager::store_groups;

#[derive(Default)]
pub(crate) struct ReadGuard {
    is_running: SetOnce<bool>,
    /// For each listening thread, the nodes of the events that it is receiving, in their order.
    event_nodes: Mutex<FxHashMap<u32, Vec<INodeNo>>>,
    pub(crate) mark_removals: OnceLock<mpsc::Sender<MarkRemoval>>,
}

/// Returns the index of the group that receives the later events of the node `number`.
pub(crate) fn select_group(number: INodeNo) -> usize {
    FxBuildHasher.hash_one(number) as usize % GROUP_COUNT
}

impl ReadGuard {
    pub(crate) fn is_listener(&self, thread_id: u32) -> bool {
        self.event_nodes.lock().contains_key(&thread_id)
    }

    /// Returns whether `thread_id` opens the node `number` by receiving an event.
    pub(crate) fn record_event_open(&self, thread_id: u32, number: INodeNo) -> bool {
        self.event_nodes.lock().get_mut(&thread_id).map(|nodes| nodes.push(number)).is_some()
    }
}

impl KernelState {
    /// Guards the new file system on `directory`. Returns `None` without fanotify.
    pub(crate) async fn start_read_guard(
        self: &Arc<Self>,
        directory: PathBuf,
    ) -> Option<GuardDescriptors> {
        let start_guard = async {
            let descriptors = GuardDescriptors::create()?;
            let add_marks = move |unmount_watch: &OwnedFd, groups: &[Fanotify]| {
                watch_unmount(unmount_watch, &directory)?;
                store_groups(unmount_watch, groups);
                let flags = MarkFlags::FAN_MARK_ADD | MarkFlags::FAN_MARK_FILESYSTEM;
                Ok(groups[0].mark(flags, MaskFlags::FAN_ACCESS_PERM, CWD, Some(&directory))?)
            };
            self.start_guard_threads(descriptors, add_marks).await.map(|()| descriptors)
        };
        let result = start_guard.await;
        if let Err(error) = &result
            && !self.options.allow_cached_size
        {
            tracing::warn!(%error, "{MISSING_GUARD_MESSAGE}");
        }
        let _ = self.read_guard.is_running.set(result.is_ok());
        result.ok()
    }

    /// Continues with the `descriptors` that [`Self::start_read_guard`] has returned in a killed mount.
    pub(crate) async fn resume_read_guard(
        self: &Arc<Self>,
        descriptors: Option<GuardDescriptors>,
    ) -> io::Result<()> {
        if let Some(descriptors) = descriptors {
            let deny_events = |_: &OwnedFd, groups: &[Fanotify]| {
                groups.iter().for_each(deny_received_events);
                Ok(())
            };
            self.start_guard_threads(descriptors, deny_events).await?;
        }
        let _ = self.read_guard.is_running.set(descriptors.is_some());
        Ok(())
    }

    /// Runs `prepare` with the unmount watch and the groups, and then starts the listeners.
    async fn start_guard_threads(
        self: &Arc<Self>,
        descriptors: GuardDescriptors,
        prepare: impl FnOnce(&OwnedFd, &[Fanotify]) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let kernel = self.clone();
        let start = move || {
            // SAFETY: The helper thread has its own copies of the descriptors.
            let (unmount_watch, groups) = unsafe { descriptors.adopt() };
            prepare(&unmount_watch, &groups)?;
            start_listeners(&kernel, groups.into())
        };
        start_helper_thread_with(descriptors.list_numbers(), start, drop).await
    }

    /// Must precede each lookup, because a file that is opened before the start causes no events.
    pub(crate) async fn wait_for_read_guard(&self) {
        self.read_guard.is_running.wait().await;
    }

    /// Fails unless the pages of the latest version are dropped before a copy can use them.
    pub(crate) fn require_guarded_pages(&self) -> Result<()> {
        if self.read_guard.is_running.get() == Some(&true) {
            return Ok(());
        }
        tracing::warn!(
            "without fanotify, the mount cannot map or splice the latest version; open the file \
             read-only"
        );
        Err(Errno::EINVAL)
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

const MISSING_GUARD_MESSAGE: &str = "cannot use fanotify, so the mount refuses to open a file \
    read-write or as NAME@; run it as root within fs.fanotify.max_user_groups and \
    fs.inotify.max_user_instances, or pass --allow-cached-size";

fn start_listeners(kernel: &Arc<KernelState>, groups: Arc<[Fanotify]>) -> io::Result<()> {
    kernel.start_mark_removals(groups.clone())?;
    for index in 0..GROUP_COUNT {
        let runtime = Builder::new_current_thread().enable_time().build()?;
        let listener = Arc::new(Listener { kernel: kernel.clone(), groups: groups.clone(), index });
        thread::Builder::new().spawn(move || listener.receive_events(&runtime))?;
    }
    Ok(())
}

/// Receives the events of the group at `index`. The first event of each node goes to group 0.
struct Listener {
    kernel: Arc<KernelState>,
    groups: Arc<[Fanotify]>,
    index: usize,
}

impl Listener {
    fn receive_events(self: Arc<Self>, runtime: &Runtime) {
        let thread_id = rustix::thread::gettid().as_raw_pid() as u32;
        let take_nodes =
            || mem::take(self.kernel.read_guard.event_nodes.lock().entry(thread_id).or_default());
        take_nodes();
        loop {
            // The kernel denies a call whose event it cannot deliver.
            let events = self.groups[self.index].read_events().unwrap_or_else(|error| {
                tracing::warn!(%error, "refusing a read whose event cannot be received");
                Vec::new()
            });
            let events: Vec<_> = events.into_iter().zip(take_nodes()).collect();
            // A response would wake the other callers, whose arguments are then unreadable.
            let classify_event = async |(event, number): &(FanotifyEvent, INodeNo)| {
                if self.kernel.get_node(*number).is_ok_and(|node| node.is_pinned == Some(true)) {
                    return Ok(ReadKind::Direct);
                }
                classify_read(self.kernel.identify_caller(event.pid() as u32, *number)).await
            };
            let kinds = runtime.block_on(join_all(events.iter().map(classify_event)));
            for ((event, number), kind) in events.into_iter().zip(kinds) {
                PendingRead { listener: self.clone(), event, number }.check_call(kind);
            }
        }
    }
}

/// A call on the node `number` that waits for its response. Unless allowed, it fails with `EPERM`.
struct PendingRead {
    listener: Arc<Listener>,
    event: FanotifyEvent,
    number: INodeNo,
}

impl PendingRead {
    fn check_call(self, kind: io::Result<ReadKind>) {
        let kernel = self.listener.kernel.clone();
        let (options, thread_id) = (kernel.options, self.event.pid() as u32);
        let is_pinned = self.update_node(|node| node.is_pinned == Some(true));
        // A failure costs only time.
        let _ = self.move_later_events(is_pinned);
        let kind = match kind {
            Ok(kind) => kind,
            Err(error) if options.accept_unknown_call(thread_id, &error).is_err() => return,
            // The caller is in another system call, so the read comes from io_uring.
            Err(error) if error.kind() == io::ErrorKind::Other => ReadKind::Cached,
            Err(_) => ReadKind::Unknown,
        };
        match kind {
            ReadKind::Direct => self.allow_call(),
            _ if self.get_file().as_raw_fd() > MAX_EVENT_DESCRIPTOR => {
                tracing::warn!(thread_id, "refusing over {MAX_EVENT_DESCRIPTOR} concurrent copies");
            }
            _ => drop(thread::Builder::new().spawn(move || {
                if let Err(error) = self.allow_after_update(thread_id, kind) {
                    tracing::warn!(thread_id, %error, "refusing a read that uses a cached size");
                }
            })),
        }
    }

    fn allow_after_update(&self, thread_id: u32, kind: ReadKind) -> io::Result<()> {
        let cached_size = read_cached_status(self.get_file(), Path::new(""))?.stx_size;
        let set_bound = |size| self.update_node(|node| node.min_sizes.set_bound(thread_id, size));
        let min_size =
            self.update_node(|node| node.min_sizes.get_bound(thread_id)).min(cached_size);
        // The bound outlasts the call, which has several events before Linux 6.8.
        set_bound(u64::MAX);
        // The mount updates the size and the pages before it answers a seek, which lowers the bound.
        let size = seek(self.get_file(), SeekFrom::End(0)).inspect_err(|_| set_bound(0))?;
        // The kernel clamped a copy before the event, and only a restart tells to which size.
        match kind {
            ReadKind::Copy { offset } if (min_size..size).contains(&offset) => {
                return restart_call(thread_id, || self.send_response(Response::FAN_DENY));
            }
            ReadKind::Unknown
                if min_size < size && !self.listener.kernel.options.allow_cached_size =>
            {
                return Err(io::Error::other(
                    "the call may be a copy, and the file has grown since the thread's last call; give \
                     the mount CAP_SYS_PTRACE, or pass --allow-cached-size",
                ));
            }
            _ => {}
        }
        self.allow_call();
        Ok(())
    }

    /// Moves the node's events from group 0 to its own group. A pinned version needs none.
    fn move_later_events(&self, is_pinned: bool) -> nix::Result<()> {
        self.update_node(|node| node.has_marks = true);
        let add_mark = |index: usize, flags| {
            let flags = flags | MarkFlags::FAN_MARK_ADD;
            let group = &self.listener.groups[index];
            group.mark(flags, MaskFlags::FAN_ACCESS_PERM, self.get_file(), None::<&Path>)
        };
        if !is_pinned {
            let index = select_group(self.number);
            if index == self.listener.index {
                return Ok(());
            }
            add_mark(index, MarkFlags::empty())?;
        }
        add_mark(0, MarkFlags::FAN_MARK_IGNORED_MASK | MarkFlags::FAN_MARK_IGNORED_SURV_MODIFY)
    }

    fn update_node<T: Default>(&self, update: impl FnOnce(&mut Node) -> T) -> T {
        self.listener.kernel.nodes.lock().get_node(self.number).map(update).unwrap_or_default()
    }

    fn allow_call(&self) {
        self.send_response(Response::FAN_ALLOW);
    }

    /// The kernel rejects every response but the first.
    fn send_response(&self, response: Response) {
        let response = FanotifyResponse::new(self.get_file(), response);
        let _ = self.listener.groups[self.listener.index].write_response(response);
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
