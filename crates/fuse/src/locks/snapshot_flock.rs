//! `flock` on a pinned version. Its holder reads what earlier holders have written.
//!
//! HDF5 takes a non-blocking shared lock only to keep its file from changing, as the pin does. On a file
//! with the HDF5 signature, such a lock therefore ends as soon as it is granted, and fails no writer.

use std::time::{Duration, Instant};

use fuser::asynchronous::RequestContext;
use fuser::{Errno, INodeNo};
use futures::future::try_join_all;
use piecelog_client::ByteRange;
use piecelog_proto::log::locks::LockMode;

use crate::error::{Result, convert_error};
use crate::files::handles::{Access, OpenFile, RELEASE_DELAY};
use crate::files::pinned_version::{PinnedVersion, Usage};
use crate::kernel_cache::attributes::build_attributes;
use crate::locks::Locks;
use crate::locks::pin_advance::{fetch_latest_version, refuse_outdated_descriptor};
use crate::locks::requests::LockRequest;

const HDF5_SIGNATURE: &[u8] = b"\x89HDF\r\n\x1a\n";
/// The time that HDF5 gets between the `open` that creates or truncates a file and its exclusive lock.
const CREATION_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Locks {
    /// Like [`Self::set_lock`], for a `flock` on the node `number`. If it `is_resent`, a killed mount has
    /// received it.
    pub(crate) async fn set_flock(
        &self,
        context: &RequestContext,
        number: INodeNo,
        request: LockRequest,
        is_blocking: bool,
        is_resent: bool,
    ) -> Result<()> {
        let open_file = self.files.opens.get_item(request.handle)?;
        let key = open_file.file.key();
        let [was_held, was_exclusive] = [LockMode::Exclusive, LockMode::Shared].map(|mode| {
            let holder = self.table.find_holder(key, &request);
            // A killed mount may have obtained the lock for this very request.
            !is_resent && holder.is_some_and(|holder| holder.excludes(request.range, mode))
        });
        let pinned = match &open_file.access {
            Access::Snapshot(pinned)
                if request.mode != LockMode::Unlocked && !open_file.has_selected_version =>
            {
                pinned
            }
            _ => return self.set_lock(context, request, is_blocking).await,
        };
        let may_be_hdf5 = request.mode == LockMode::Shared && !is_blocking && !was_held;
        if may_be_hdf5 {
            self.wait_for_creation(number, &open_file, pinned).await?;
            if is_hdf5_file(pinned).await? {
                return self.pin_unlocked_version(&open_file).await;
            }
        }
        let checked_version = pinned.get_status().version;
        self.set_lock(context, request, is_blocking).await?;
        let is_kept = async {
            let version = fetch_latest_version(&open_file).await?;
            // The holder of an exclusive lock may have superseded its own version.
            if !self.advance_pin(&open_file, version, Usage::Unread).await? && !was_exclusive {
                return Err(refuse_outdated_descriptor());
            }
            Ok(!(may_be_hdf5 && version != checked_version && is_hdf5_file(pinned).await?))
        }
        .await;
        if is_kept != Ok(true) && !was_exclusive {
            self.unlock_range(key, &request).await;
        }
        is_kept.map(drop)
    }

    /// Moves the pin of `open_file` to a version that lies outside of every writer's exclusive `flock`.
    async fn pin_unlocked_version(&self, open_file: &OpenFile) -> Result<()> {
        let deadline = Instant::now() + RELEASE_DELAY;
        loop {
            let is_last_attempt = Instant::now() >= deadline;
            if let Some(version) =
                open_file.file.find_unlocked_version().await.map_err(convert_error)?
            {
                let is_current = self.advance_pin(open_file, version, Usage::Unread).await?;
                return is_current.then_some(()).ok_or_else(refuse_outdated_descriptor);
            } else if is_last_attempt {
                tracing::info!(
                    "refusing an HDF5 reader, because a writer has locked its file; open NAME@TAG \
                     to read a published version"
                );
                return Err(Errno::EAGAIN);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits while `pinned` is empty and newer than `CREATION_TIMEOUT`, and advances it if it is unread.
    /// It may be an HDF5 file without its signature, whose creator would wait for a reader's lock.
    async fn wait_for_creation(
        &self,
        number: INodeNo,
        open_file: &OpenFile,
        pinned: &PinnedVersion,
    ) -> Result<()> {
        let deadline = Instant::now() + CREATION_TIMEOUT;
        while pinned.get_status().size == 0
            && Instant::now() < deadline
            && self
                .advance_pin(open_file, fetch_latest_version(open_file).await?, Usage::Unread)
                .await?
        {
            let modified =
                build_attributes(&self.kernel.get_node(number)?, pinned.get_status()).mtime;
            if modified.elapsed().is_ok_and(|age| age >= CREATION_TIMEOUT) {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

/// The superblock of an HDF5 file is at offset 0, or at a power of two from 512.
async fn is_hdf5_file(pinned: &PinnedVersion) -> Result<bool> {
    let prefetcher = pinned.state.lock().prefetcher.clone();
    let (snapshot, length) = (&prefetcher.snapshot, HDF5_SIGNATURE.len() as u64);
    let read_signature = async |offset| {
        // The pin of a cached version is deferred, so that version may have expired.
        match prefetcher.find_cached_range(ByteRange::new(offset, offset + length)) {
            Some(data) => Ok(data),
            None => snapshot.read(offset, length).await,
        }
    };
    let offsets = [0].into_iter().chain((9..u64::BITS).map(|exponent| 1 << exponent));
    let reads = offsets.take_while(|&offset| offset < snapshot.size()).map(&read_signature);
    let mut reads = Vec::from_iter(reads).into_iter();
    if let Some(first_read) = reads.next()
        && first_read.await.map_err(convert_error)? == HDF5_SIGNATURE
    {
        return Ok(true);
    }
    Ok(try_join_all(reads).await.map_err(convert_error)?.iter().any(|data| data == HDF5_SIGNATURE))
}
