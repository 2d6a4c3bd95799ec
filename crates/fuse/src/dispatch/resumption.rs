//! Continues the open files and the requests of a killed mount.
//!
//! Reads, writes and locks continue unnoticed. Any other change that was in progress fails with `EIO`,
//! because its outcome is unknown.

use std::io;

use fuser::asynchronous::{AsyncFilesystem, RequestContext};
use fuser::{Errno, FileHandle, OpenFlags};
use parking_lot::Mutex;
use piecelog_client::{ErrorKind, LockHolder, MAX_TIMEOUT};

use crate::dispatch::Dispatcher;
use crate::error::{Result, convert_attempt_error, repeat_attempts};
use crate::files::saved_opens::{InheritedOpens, OpenRequests};
use crate::saved_state::StateKey;

/// The kernel sets it in the ID of a request that an earlier process has received.
const RESENT_FLAG: u64 = 1 << 63;

#[derive(Default)]
pub(crate) struct Resumption {
    open_requests: Mutex<OpenRequests>,
}

pub(crate) fn get_request_id(context: &RequestContext) -> u64 {
    context.request_id().0 & !RESENT_FLAG
}

pub(crate) fn is_resent(context: &RequestContext) -> bool {
    context.request_id().0 & RESENT_FLAG != 0
}

/// `ESTALE` means that a change had no effect, but the predecessor may have stored a resent one.
pub(crate) fn convert_resent_refusal(context: &RequestContext, error: Errno) -> Errno {
    if error == Errno::ESTALE && is_resent(context) { Errno::EIO } else { error }
}

impl Dispatcher {
    /// Must follow the release of `handle`.
    pub(crate) fn forget_open(&self, handle: FileHandle) {
        self.kernel.saved.remove_values(StateKey::select_open(handle));
    }

    /// Must precede each change other than a write.
    pub(crate) fn check_change(&self, context: &RequestContext) -> Result<()> {
        if is_resent(context) {
            tracing::warn!("a change fails, because it was in progress when the mount was killed");
            return Err(Errno::EIO);
        }
        Ok(())
    }

    /// Closes the file that the resent request of `context` has opened, if any.
    pub(crate) async fn discard_unanswered_open(&self, context: &RequestContext) {
        let open = self.resumption.open_requests.lock().remove(&get_request_id(context));
        if let Some((number, handle)) = open {
            let _ = self.release(number, handle, OpenFlags(0), None, false).await;
        }
    }

    /// Reads the saved opens. It sends no request.
    pub(crate) fn inherit_opens(&self) -> InheritedOpens {
        self.files.inherit_opens()
    }

    pub(crate) async fn restore_opens(&self, opens: InheritedOpens) -> io::Result<()> {
        *self.resumption.open_requests.lock() = self.files.restore_opens(opens).await;
        let holders = self.locks.table.restore_entries(&self.client);
        let inherit_locks = || async {
            LockHolder::inherit_locks(&holders).await.map_err(|error| match error.kind {
                ErrorKind::OutcomeUnknown | ErrorKind::NoSpace => Errno::EAGAIN,
                _ => convert_attempt_error(error),
            })
        };
        repeat_attempts(MAX_TIMEOUT, Errno::EIO, inherit_locks)
            .await
            .map_err(|_| io::Error::other("cannot continue the locks of the killed mount"))?;
        self.files.restore_writes().await;
        Ok(())
    }

    pub(crate) async fn refresh_restored_sizes(&self) {
        let requests = self.resumption.open_requests.lock().clone();
        self.files.refresh_restored_sizes(&requests).await;
    }
}
