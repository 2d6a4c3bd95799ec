//! Removes the fanotify marks of closed nodes, which keep their inodes in memory.
//!
//! Evictable marks would need no removal. But Linux deadlocks if a program lists them in `/proc` while
//! their inode is evicted (journal/bug-k22-fdinfo-deadlock.md).

use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use fuser::INodeNo;
use nix::sys::fanotify::{Fanotify, MarkFlags, MaskFlags};
use rustix::fs::CWD;
use tokio::task::spawn_blocking;

use crate::attribute_lookups::Update;
use crate::mount::Mount;
use crate::read_guard::select_group;

/// A removal keeps the mount busy, so it must not coincide with a `umount` that follows the close.
const REMOVAL_DELAY: Duration = Duration::from_millis(1500);

/// The thread that has the groups drops `_completion` when it is done.
pub(crate) struct MarkRemoval {
    update: Update,
    _completion: mpsc::Sender<()>,
}

impl Mount {
    /// Must be called on a helper thread whose descriptor table has `groups`.
    pub(crate) fn start_mark_removals(&self, groups: Arc<[Fanotify]>) -> io::Result<()> {
        let (lookups, (sender, removals)) = (self.kernel_cache.lookups.clone(), mpsc::channel());
        self.read_guard.mark_removals.get_or_init(|| sender.into());
        let remove_marks = move |MarkRemoval { update, _completion }| {
            lookups.run_on_node(update, |path| {
                // In this order, some group receives the events of the node at any time.
                for (index, flags) in [
                    (0, MarkFlags::FAN_MARK_IGNORED_MASK),
                    (select_group(update.0), MarkFlags::empty()),
                ] {
                    let flags = flags | MarkFlags::FAN_MARK_REMOVE;
                    // A node need not have both marks.
                    let _ = groups[index].mark(flags, MaskFlags::FAN_ACCESS_PERM, CWD, Some(path));
                }
            });
        };
        thread::Builder::new().spawn(move || removals.into_iter().for_each(remove_marks)).map(drop)
    }

    /// Must follow each release of the node `number`.
    pub(crate) async fn remove_marks(self: Arc<Self>, number: INodeNo) -> Option<()> {
        tokio::time::sleep(REMOVAL_DELAY).await;
        let removals = self.read_guard.mark_removals.get()?.lock().await;
        // Whoever has the lock uses or opens the node.
        let _guard = self.get_node(number).ok()?.open_lock.try_lock_owned().ok()?;
        let node = self.get_node(number).ok()?;
        if node.has_marks && node.open_file.strong_count() == 0 {
            let (_completion, completion) = mpsc::channel();
            removals
                .send(MarkRemoval { update: (number, node.reported_status?), _completion })
                .ok()?;
            let _ = spawn_blocking(move || completion.recv()).await;
        }
        Some(())
    }
}
