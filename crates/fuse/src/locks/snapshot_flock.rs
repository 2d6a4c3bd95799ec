//! `flock` on a pinned version. Its holder reads what earlier holders have written.

use std::time::{Duration, Instant};

use fuser::asynchronous::RequestContext;
use fuser::{Errno, INodeNo, LockType};
use futures::future::try_join_all;

use crate::caller::system_call::find_calling_library;
use crate::error::{Result, convert_error};
use crate::files::handles::{Access, OpenFile};
use crate::files::pinned_version::{PinnedVersion, Usage};
use crate::kernel_cache::attributes::build_attributes;
use crate::locks::Locks;
use crate::locks::requests::{ALL_RANGES, LockRequest};

const HDF5_SIGNATURE: &[u8] = b"\x89HDF\r\n\x1a\n";
/// The time that HDF5 gets between the `open` that creates or truncates a file and its exclusive lock.
const CREATION_TIMEOUT: Duration = Duration::from_secs(1);
const CREATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Locks {
    /// Like [`Self::set_lock`], for a `flock` on the node `number`.
    pub(crate) async fn set_flock(
        &self,
        context: &RequestContext,
        number: INodeNo,
        request: LockRequest,
        is_blocking: bool,
    ) -> Result<()> {
        let open_file = self.files.opens.get_item(request.handle)?;
        let Access::Snapshot(pinned) = &open_file.access else {
            return self.set_lock(context, request, is_blocking).await;
        };
        let set_range = |range, lock_type| {
            self.set_lock(context, LockRequest { range, lock_type, ..request }, is_blocking)
        };
        let (file, has_selector) = (&open_file.file, open_file.has_selected_version);
        if request.lock_type == LockType::Read
            && !is_blocking
            && !has_selector
            && !self.table.holds_first_byte(file.key(), &request)
        {
            self.wait_for_creation(number, &open_file, pinned).await?;
        }
        match request.lock_type {
            // HDF5 takes a non-blocking lock only to keep its file from changing, as the pin does.
            LockType::Read
                if !has_selector
                    && (is_blocking || !is_hdf5_reader(context.pid(), pinned).await?) =>
            {
                // Nodes of an earlier release refuse the role `reader`.
                let result = set_range(ALL_RANGES, LockType::Read).await;
                result
                    .map_err(|error| if error == Errno::EACCES { Errno::ENOLCK } else { error })?;
                self.advance_pin(number, &open_file, pinned, Usage::Unread).await.map(drop)
            }
            LockType::Read | LockType::Unlock => set_range(ALL_RANGES, LockType::Unlock).await,
            LockType::Write => {
                let was_held = self.table.holds_first_byte(file.key(), &request);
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

    /// Waits while `pinned` is empty and newer than `CREATION_TIMEOUT`, and advances it if it is unread.
    /// It may be an HDF5 file without its signature, whose creation would fail at a reader's lock.
    async fn wait_for_creation(
        &self,
        number: INodeNo,
        open_file: &OpenFile,
        pinned: &PinnedVersion,
    ) -> Result<()> {
        let deadline = Instant::now() + CREATION_TIMEOUT;
        while pinned.get_status().size == 0
            && Instant::now() < deadline
            && self.advance_pin(number, open_file, pinned, Usage::Unread).await?
        {
            let modified =
                build_attributes(&self.kernel.get_node(number)?, pinned.get_status()).mtime;
            if modified.elapsed().is_ok_and(|age| age >= CREATION_TIMEOUT) {
                break;
            }
            tokio::time::sleep(CREATION_POLL_INTERVAL).await;
        }
        Ok(())
    }
}

/// An empty file has no signature, so only the caller tells it from a lock file.
async fn is_hdf5_reader(thread_id: u32, pinned: &PinnedVersion) -> Result<bool> {
    if pinned.get_status().size > 0 {
        return is_hdf5_file(pinned).await;
    }
    Ok(is_called_by_hdf5(thread_id).await)
}

async fn is_called_by_hdf5(thread_id: u32) -> bool {
    find_calling_library(thread_id).await.is_some_and(|name| name.starts_with("libhdf5"))
}

/// The superblock of an HDF5 file is at offset 0, or at a power of two from 512.
async fn is_hdf5_file(pinned: &PinnedVersion) -> Result<bool> {
    let snapshot = pinned.get_snapshot();
    let offsets = [0].into_iter().chain((9..u64::BITS).map(|exponent| 1 << exponent));
    let reads = offsets
        .take_while(|&offset| offset < snapshot.size())
        .map(|offset| snapshot.read(offset, HDF5_SIGNATURE.len() as u64));
    let mut reads = Vec::from_iter(reads).into_iter();
    if let Some(first_read) = reads.next()
        && first_read.await.map_err(convert_error)? == HDF5_SIGNATURE
    {
        return Ok(true);
    }
    Ok(try_join_all(reads).await.map_err(convert_error)?.iter().any(|data| data == HDF5_SIGNATURE))
}
