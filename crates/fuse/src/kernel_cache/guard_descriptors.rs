//! The fanotify groups of `read_guard`, which outlive the mount's process.
//!
//! Linux allows all reads once the last descriptor of a fanotify group is closed, and may answer a copy
//! from its cached size and pages. The holder keeps the groups open as long as the file system exists.

use std::io;
use std::os::fd::{AsFd, FromRawFd, IntoRawFd, OwnedFd, RawFd};
use std::path::Path;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::fanotify::{
    EventFFlags, Fanotify, FanotifyEvent, FanotifyResponse, InitFlags, Response,
};
use rustix::fs::inotify;
use serde::{Deserialize, Serialize};

/// A response wakes all callers that wait on its group, so the nodes are spread over several. By
/// default, Linux allows 128 groups per user.
pub(crate) const GROUP_COUNT: usize = 3;
/// The mount denies an event at once if its descriptor is greater, which bounds the numbers in use.
pub(crate) const MAX_EVENT_DESCRIPTOR: RawFd = 32_768;
/// Exceeds the number of events that all listeners of a mount receive in one `read` each.
const MAX_UNCHECKED_EVENT_COUNT: RawFd = 4096;

/// The descriptors stay open until the process exits, and its children inherit them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct GuardDescriptors {
    /// An inotify instance. See [`watch_unmount`].
    unmount_watch: RawFd,
    groups: [RawFd; GROUP_COUNT],
}

impl GuardDescriptors {
    pub(crate) fn create() -> io::Result<Self> {
        // The kernel would allow the calls that do not fit into a limited queue.
        let flags = InitFlags::FAN_CLASS_CONTENT
            | InitFlags::FAN_REPORT_TID
            | InitFlags::FAN_UNLIMITED_QUEUE;
        // A blocking open would wait for the holder of a lease.
        let event_flags = EventFFlags::O_RDONLY | EventFFlags::O_NONBLOCK | EventFFlags::O_CLOEXEC;
        let groups = (0..GROUP_COUNT).map(|_| Fanotify::init(flags, event_flags));
        let groups = groups.collect::<nix::Result<Vec<_>>>()?;
        let unmount_watch = inotify::init(inotify::CreateFlags::empty())?.into_raw_fd();
        let groups =
            Vec::from_iter(groups.into_iter().map(|group| OwnedFd::from(group).into_raw_fd()));
        Ok(Self { unmount_watch, groups: groups.try_into().expect("the count is GROUP_COUNT") })
    }

    pub(crate) fn list_numbers(self) -> Vec<RawFd> {
        [&self.groups[..], &[self.unmount_watch]].concat()
    }

    /// Returns the unmount watch and the groups.
    ///
    /// # Safety
    ///
    /// Nothing else may own the descriptors in the table of this thread.
    pub(crate) unsafe fn adopt(self) -> (OwnedFd, Vec<Fanotify>) {
        // SAFETY: The caller transfers the ownership, and `create` has called `fanotify_init`.
        unsafe {
            let groups =
                self.groups.map(|group| Fanotify::from_owned_fd(OwnedFd::from_raw_fd(group)));
            (OwnedFd::from_raw_fd(self.unmount_watch), groups.into())
        }
    }
}

/// Makes `watch` readable once the file system on `directory` is unmounted and all of its files are
/// closed. The marks in a group's `fdinfo` would show that too, but reading them can deadlock the kernel.
pub(crate) fn watch_unmount(watch: &OwnedFd, directory: &Path) -> io::Result<()> {
    // A root is never deleted, so the first event is `IN_UNMOUNT`.
    Ok(inotify::add_watch(watch, directory, inotify::WatchFlags::DELETE_SELF).map(drop)?)
}

/// Denies the events that a killed mount has received. They are known only by their descriptors in it.
pub(crate) fn deny_received_events(group: &Fanotify) {
    for descriptor in 0..MAX_EVENT_DESCRIPTOR + MAX_UNCHECKED_EVENT_COUNT {
        let response = [descriptor.to_ne_bytes(), libc::FAN_DENY.to_ne_bytes()];
        let _ = rustix::io::write(group, response.as_flattened());
    }
}

/// Denies the events of `groups`, whose mount has exited, until `unmount_watch` is readable.
pub(crate) fn deny_events(unmount_watch: &OwnedFd, groups: &[Fanotify]) -> io::Result<()> {
    if is_unmounted(unmount_watch)? {
        return Ok(());
    }
    for group in groups {
        rustix::io::ioctl_fionbio(group, true)?;
        deny_received_events(group);
    }
    let sources = groups.iter().map(AsFd::as_fd).chain([unmount_watch.as_fd()]);
    let mut sources: Vec<_> =
        sources.map(|source| PollFd::new(source, PollFlags::POLLIN)).collect();
    while !is_unmounted(unmount_watch)? {
        // An interruption only shortens the wait.
        let _ = poll(&mut sources, PollTimeout::NONE);
        for group in groups {
            // If the kernel cannot open the file of an event, it denies the call by itself.
            let events = group.read_events().unwrap_or_default();
            for file in events.iter().filter_map(FanotifyEvent::fd) {
                let _ = group.write_response(FanotifyResponse::new(file, Response::FAN_DENY));
            }
        }
    }
    Ok(())
}

/// The event stays queued, because several processes may share the watch.
fn is_unmounted(unmount_watch: &OwnedFd) -> io::Result<bool> {
    Ok(rustix::io::ioctl_fionread(unmount_watch)? > 0)
}
