//! Converts the client's errors to error numbers.

use std::time::Duration;

use fuser::Errno;
use piecelog_client::{Error, ErrorKind};
use tokio::time::{Instant, sleep};

const ATTEMPT_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) type Result<T> = std::result::Result<T, Errno>;

/// Logs the message of an error that its number does not explain.
pub(crate) fn convert_error(error: Error) -> Errno {
    let number = match error.kind {
        ErrorKind::NotFound | ErrorKind::VersionNotFound => return Errno::ENOENT,
        ErrorKind::AlreadyExists => return Errno::EEXIST,
        ErrorKind::NotADirectory => return Errno::ENOTDIR,
        ErrorKind::IsADirectory => return Errno::EISDIR,
        ErrorKind::DirectoryNotEmpty => return Errno::ENOTEMPTY,
        ErrorKind::CrossQuota => return Errno::EXDEV,
        ErrorKind::QuotaExceeded => Errno::EDQUOT,
        ErrorKind::InvalidArgument => Errno::EINVAL,
        ErrorKind::PermissionDenied => Errno::EACCES,
        ErrorKind::NoSpace => Errno::ENOSPC,
        ErrorKind::VersionExpired | ErrorKind::Fenced => Errno::ESTALE,
        ErrorKind::Conflict
        | ErrorKind::Corruption
        | ErrorKind::Unavailable
        | ErrorKind::OutcomeUnknown
        | ErrorKind::WaitTimeout => Errno::EIO,
    };
    tracing::warn!(kind = ?error.kind, "{error}");
    number
}

/// Converts the error of a `read`. SQLite would report `EIO` as a corrupt database, so a timeout differs.
pub(crate) fn convert_read_error(error: Error) -> Errno {
    let is_timeout = matches!(error.kind, ErrorKind::Unavailable | ErrorKind::OutcomeUnknown);
    let number = convert_error(error);
    if is_timeout { Errno::ETIMEDOUT } else { number }
}

/// Converts the error of a request with preconditions. If another machine has moved or replaced an
/// expected entry, `ESTALE` makes the kernel resolve the path of its system call again.
pub(crate) fn convert_namespace_error(error: Error) -> Errno {
    if error.kind == ErrorKind::Conflict { Errno::ESTALE } else { convert_error(error) }
}

/// Like [`convert_error`], for an attempt of [`repeat_attempts`].
pub(crate) fn convert_attempt_error(error: Error) -> Errno {
    if error.kind != ErrorKind::Unavailable {
        return convert_error(error);
    }
    tracing::warn!("{error}");
    Errno::EAGAIN
}

/// Repeats `attempt` while it fails with `EAGAIN`, which means that it had no effect, as when an outage
/// has ended its lease. After `timeout`, it fails with `timeout_error`.
pub(crate) async fn repeat_attempts<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    timeout_error: Errno,
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match attempt().await {
            Err(Errno::EAGAIN) if Instant::now() < deadline => sleep(ATTEMPT_INTERVAL).await,
            Err(Errno::EAGAIN) => return Err(timeout_error),
            result => return result,
        }
    }
}
