//! `flock` on a pinned version. Its holder reads what earlier holders have written, and a shared one
//! never conflicts with a writable descriptor.

use fuser::asynchronous::RequestContext;
use fuser::{Errno, INodeNo, LockType};

use crate::error::Result;
use crate::handles::Access;
use crate::locks::{ALL_RANGES, LockRequest, SNAPSHOT_RANGE, WHOLE_FILE};
use crate::mount::Mount;
use crate::pinned_version::Usage;

impl Mount {
    /// Like [`Self::set_lock`], for a `flock` on the node `number`.
    pub(crate) async fn set_flock(
        &self,
        context: &RequestContext,
        number: INodeNo,
        request: LockRequest,
        is_blocking: bool,
    ) -> Result<()> {
        let open_file = self.files.get_item(request.handle)?;
        let Access::Snapshot(pinned) = &open_file.access else {
            return self.set_lock(context, request, is_blocking).await;
        };
        let set_range = |range, lock_type| {
            self.set_lock(context, LockRequest { range, lock_type, ..request }, is_blocking)
        };
        let (file, has_selector) = (&open_file.file, open_file.has_selected_version);
        match request.lock_type {
            // HDF5 readers never wait, and must not need a commit.
            LockType::Read if !has_selector && (is_blocking || pinned.get_status().size == 0) => {
                match set_range(SNAPSHOT_RANGE, LockType::Read).await {
                    // The role `reader` cannot take locks.
                    Err(Errno::EACCES) => return Ok(()),
                    result => result?,
                }
                set_range(WHOLE_FILE, LockType::Unlock).await?;
                self.advance_pin(number, &open_file, pinned, Usage::Unread).await.map(drop)
            }
            LockType::Read | LockType::Unlock => set_range(ALL_RANGES, LockType::Unlock).await,
            LockType::Write => {
                let was_held = self.locks.holds_first_byte(file.key(), &request);
                set_range(ALL_RANGES, LockType::Write).await?;
                let is_current = if has_selector {
                    Ok(true)
                } else {
                    self.advance_pin(number, &open_file, pinned, Usage::Unread).await
                };
                if is_current != Ok(true) && !was_held {
                    set_range(ALL_RANGES, LockType::Unlock).await?;
                }
                if is_current? || was_held { Ok(()) } else { Err(Errno::ESTALE) }
            }
        }
    }
}
