//! Tells which processes have read a pinned version, even if they have used only cached pages.
//!
//! A permission event for each read would be too slow. The kernel merges the notifications of one process
//! and node until the mount receives them, which it does only before it needs them.

use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::path::Path;
use std::sync::OnceLock;
use std::{io, process};

use fuser::INodeNo;
use nix::sys::fanotify::{EventFFlags, Fanotify, InitFlags, MarkFlags, MaskFlags};
use parking_lot::Mutex;

use crate::caller::helper_threads::duplicate_descriptor;
use crate::kernel_cache::KernelState;

/// The indexes of 32-bit words in an event: a `fanotify_event_metadata`, and a `fanotify_event_info_fid`
/// with the handle that `fuse_encode_fh` stores.
const LENGTH_INDEX: usize = 0;
const PROCESS_ID_INDEX: usize = 5;
const NUMBER_INDEX: usize = 11;

/// The lock keeps a received event from being recorded after a later lock or unlock.
#[derive(Default)]
pub(crate) struct AccessEvents(OnceLock<Mutex<Fanotify>>);

/// The same group, in the descriptor table of a helper thread.
pub(crate) struct AccessMarks(Fanotify);

impl AccessEvents {
    /// Returns the descriptor of the new group, or `None` without `CAP_SYS_ADMIN`.
    pub(crate) fn create_group(&self) -> Option<RawFd> {
        // An event with a descriptor would keep the mount busy.
        let flags = InitFlags::from_bits_retain(libc::FAN_REPORT_FID)
            | InitFlags::FAN_UNLIMITED_QUEUE
            | InitFlags::FAN_NONBLOCK
            | InitFlags::FAN_CLOEXEC;
        let group = Fanotify::init(flags, EventFFlags::O_RDONLY).ok()?;
        Some(self.0.get_or_init(|| group.into()).lock().as_raw_fd())
    }
}

impl AccessMarks {
    /// Must be called on a helper thread, with the result of [`AccessEvents::create_group`].
    pub(crate) fn duplicate_group(descriptor: RawFd) -> io::Result<Self> {
        let group = duplicate_descriptor(process::id(), descriptor)?;
        // SAFETY: The descriptor comes from `fanotify_init`.
        Ok(Self(unsafe { Fanotify::from_owned_fd(group) }))
    }

    /// Fails before Linux 6.8, which requires a file system ID.
    pub(crate) fn add_mark(&self, file: BorrowedFd<'_>) -> nix::Result<()> {
        self.0.mark(MarkFlags::FAN_MARK_ADD, MaskFlags::FAN_ACCESS, file, None::<&Path>)
    }

    pub(crate) fn remove_mark(&self, path: &Path) -> nix::Result<()> {
        self.0.mark(MarkFlags::FAN_MARK_REMOVE, MaskFlags::FAN_ACCESS, rustix::fs::CWD, Some(path))
    }
}

impl KernelState {
    /// Records the processes whose reads have ended. Must precede each change of the processes that
    /// lock a pinned version, and each close, which bounds the queue.
    pub(crate) fn record_cached_reads(&self) {
        let Some(group) = self.read_guard.access_events.0.get().map(Mutex::lock) else { return };
        let mut buffer = [0; 4096];
        while let Ok(length) = rustix::io::read(&*group, &mut buffer) {
            let mut words = buffer[..length].as_chunks::<4>().0;
            while !words.is_empty() {
                let length = u32::from_ne_bytes(words[LENGTH_INDEX]) as usize / 4;
                let (event, remainder) = words.split_at(length);
                words = remainder;
                // The event of an overflow has no handle.
                if let Some(&[high, low]) = event.get(NUMBER_INDEX..NUMBER_INDEX + 2) {
                    let [high, low] = [high, low].map(|word| u64::from(u32::from_ne_bytes(word)));
                    let process_id = u32::from_ne_bytes(event[PROCESS_ID_INDEX]);
                    self.record_cached_read(INodeNo(high << 32 | low), process_id);
                }
            }
        }
    }

    fn record_cached_read(&self, number: INodeNo, process_id: u32) {
        let open_file = self.nodes.lock().get_node(number).map(|node| node.find_first_open());
        // The ID is 0 outside the PID namespace.
        if let Ok(Some(open_file)) = open_file
            && process_id != 0
        {
            open_file.record_cached_read(process_id);
        }
    }
}
