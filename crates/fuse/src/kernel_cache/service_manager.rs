//! Keeps the fanotify groups in systemd's descriptor store, which outlives the service's cgroup.
//!
//! If the mount and its holder are both killed, reads wait until the restarted service denies them.
//! Outside a service, these functions do nothing.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, BorrowedFd, FromRawFd, OwnedFd};
use std::{io, thread};

use nix::sys::fanotify::Fanotify;
use rustix::time::{ClockId, Timespec, clock_gettime};
use sd_notify::{NotifyState, listen_fds_with_names, notify_with_fds};

use crate::kernel_cache::guard_descriptors::deny_events;

/// The unmount watch is stored under the name of its groups with this suffix.
const WATCH_SUFFIX: &str = "-unmount";

/// A successor thereby becomes the main process of the service.
pub(crate) fn report_readiness() {
    send_notification(&[NotifyState::MainPid(std::process::id()), NotifyState::Ready], &[]);
}

pub(crate) fn store_groups(unmount_watch: &OwnedFd, groups: &[Fanotify]) {
    // The groups of earlier mounts may still be stored, and are removed by name.
    let Timespec { tv_sec, tv_nsec } = clock_gettime(ClockId::Monotonic);
    let name = format!("fanotify-{tv_sec}.{tv_nsec:09}");
    let watch_name = format!("{name}{WATCH_SUFFIX}");
    send_notification(
        &[NotifyState::FdStore, NotifyState::FdName(&watch_name)],
        &[unmount_watch.as_fd()],
    );
    let descriptors: Vec<_> = groups.iter().map(AsFd::as_fd).collect();
    send_notification(&[NotifyState::FdStore, NotifyState::FdName(&name)], &descriptors);
}

/// Starts to deny the reads on files that are still open in the earlier mounts of this service.
///
/// # Safety
///
/// Nothing else in the process may own the descriptors that `LISTEN_FDS` names.
pub unsafe fn adopt_stored_groups() -> io::Result<()> {
    let mut stored = BTreeMap::<String, Vec<OwnedFd>>::new();
    let mut watches = Vec::new();
    for (descriptor, name) in listen_fds_with_names()? {
        // SAFETY: The caller transfers the ownership.
        let descriptor = unsafe { OwnedFd::from_raw_fd(descriptor) };
        match name.strip_suffix(WATCH_SUFFIX) {
            Some(group_name) => watches.push(([group_name.to_owned(), name], descriptor)),
            None => stored.entry(name).or_default().push(descriptor),
        }
    }
    for (names, unmount_watch) in watches {
        let groups = stored.remove(&names[0]).into_iter().flatten();
        // SAFETY: The mount has created each descriptor with `fanotify_init`.
        let groups = Vec::from_iter(groups.map(|group| unsafe { Fanotify::from_owned_fd(group) }));
        thread::Builder::new().spawn(move || {
            if let Err(error) = deny_events(&unmount_watch, &groups) {
                return tracing::error!(%error, "cannot deny the reads of an earlier mount");
            }
            for name in &names {
                send_notification(&[NotifyState::FdStoreRemove, NotifyState::FdName(name)], &[]);
            }
        })?;
    }
    Ok(())
}

fn send_notification(states: &[NotifyState], descriptors: &[BorrowedFd]) {
    if let Err(error) = notify_with_fds(states, descriptors) {
        tracing::warn!(?states, %error, "cannot send a notification to NOTIFY_SOCKET");
    }
}
