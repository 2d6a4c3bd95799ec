//! Removes the fanotify marks of closed nodes, which keep their inodes in memory.
//!
//! Evictable marks would need no removal. But Linux deadlocks if a program lists them in `/proc` while
//! their inode is evicted (journal/bugs/mount/fdinfo-deadlock.md).

use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use fuser::INodeNo;
use nix::sys::fanotify::{Fanotify, MarkFlags, MaskFlags};
use rustix::fs::CWD;
use tokio::task::spawn_blocking;

use crate::kernel_cache::KernelState;
use crate::kernel_cache::attribute_lookups::Update;
use crate::kernel_cache::mount_root::MountRoot;
use crate::kernel_cache::read_guard::select_group;

/// Opens within this time after a close share its [`MountRoot`].
const REMOVAL_DELAY: Duration = Duration::from_millis(1500);

/// The thread that has the groups drops `_completion` when it is done.
pub(crate) struct MarkRemoval {
    update: Update,
    path: PathBuf,
    _completion: mpsc::Sender<()>,
}

impl KernelState {
    /// Must be called on a helper thread whose descriptor table has `groups`.
    pub(crate) fn start_mark_removals(self: &Arc<Self>, groups: Arc<[Fanotify]>) -> io::Result<()> {
        let (kernel, (sender, removals)) = (self.clone(), mpsc::channel());
        self.read_guard.mark_removals.get_or_init(|| sender);
        let remove_marks = move |MarkRemoval { update, path, _completion }| {
            kernel.cache.lookups.run_on_node(update, || {
                // In this order, some group receives the events of the node at any time.
                for (index, flags) in [
                    (0, MarkFlags::FAN_MARK_IGNORED_MASK),
                    (select_group(update.0), MarkFlags::empty()),
                ] {
                    let flags = flags | MarkFlags::FAN_MARK_REMOVE;
                    // A node need not have both marks.
                    let _ = groups[index].mark(flags, MaskFlags::FAN_ACCESS_PERM, CWD, Some(&path));
                }
            });
        };
        thread::Builder::new().spawn(move || removals.into_iter().for_each(remove_marks)).map(drop)
    }

    /// Must follow each release of the node `number`, with the `_root` of that open.
    pub(crate) async fn remove_marks(
        self: Arc<Self>,
        number: INodeNo,
        _root: Arc<MountRoot>,
    ) -> Option<()> {
        tokio::time::sleep(REMOVAL_DELAY).await;
        // Whoever has the lock uses or opens the node.
        let _guard = self.get_node(number).ok()?.open_lock.try_lock_owned().ok()?;
        let node = self.get_node(number).ok()?;
        if node.has_marks && !node.is_open() {
            self.enable_events((number, node.reported_status?)).await;
        }
        Some(())
    }

    /// Removes the marks of the node of `update`, so that group 0 receives its next event. Returns `None`
    /// if the mount has no fanotify, or no path to the node.
    async fn enable_events(&self, update: Update) -> Option<()> {
        let removals = self.read_guard.mark_removals.get()?;
        let root = self.cache.lookups.acquire_root().await;
        let (_completion, completion) = mpsc::channel();
        removals
            .send(MarkRemoval { update, path: root.build_reserved_path()?, _completion })
            .ok()?;
        spawn_blocking(move || completion.recv()).await.ok().map(drop)
    }
}
