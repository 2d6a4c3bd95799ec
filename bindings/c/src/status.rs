//! Status codes, and the message of each thread's latest error.

use std::cell::{Cell, RefCell};
use std::ffi::{CString, c_char};

use piecelog_client::{ErrorKind, Result};

use crate::arguments::{Output, convert_to_c_string, store_output};

thread_local! {
    static ERROR_MESSAGE: RefCell<CString> = RefCell::default();
    /// Replaces `ERROR_MESSAGE` in exit handlers, which run after its destructor. It is never freed.
    static EXIT_ERROR_MESSAGE: Cell<*const c_char> = const { Cell::new(c"".as_ptr()) };
}

/// Every failure except OUTCOME_UNKNOWN means that nothing was applied.
#[repr(C)]
pub enum Status {
    Ok = 0,
    NotFound = 1,
    AlreadyExists = 2,
    InvalidArgument = 3,
    PermissionDenied = 4,
    VersionExpired = 5,
    VersionNotFound = 6,
    Conflict = 7,
    Fenced = 8,
    NoSpace = 9,
    Corruption = 10,
    Unavailable = 11,
    OutcomeUnknown = 12,
    WaitTimeout = 13,
    NotADirectory = 14,
    IsADirectory = 15,
    DirectoryNotEmpty = 16,
}

impl From<ErrorKind> for Status {
    fn from(kind: ErrorKind) -> Self {
        match kind {
            ErrorKind::NotFound => Self::NotFound,
            ErrorKind::AlreadyExists => Self::AlreadyExists,
            ErrorKind::InvalidArgument | ErrorKind::CrossQuota => Self::InvalidArgument,
            ErrorKind::PermissionDenied => Self::PermissionDenied,
            ErrorKind::VersionExpired => Self::VersionExpired,
            ErrorKind::VersionNotFound => Self::VersionNotFound,
            ErrorKind::Conflict => Self::Conflict,
            ErrorKind::Fenced => Self::Fenced,
            ErrorKind::NoSpace | ErrorKind::QuotaExceeded => Self::NoSpace,
            ErrorKind::Corruption => Self::Corruption,
            ErrorKind::Unavailable => Self::Unavailable,
            ErrorKind::OutcomeUnknown => Self::OutcomeUnknown,
            ErrorKind::WaitTimeout => Self::WaitTimeout,
            ErrorKind::NotADirectory => Self::NotADirectory,
            ErrorKind::IsADirectory => Self::IsADirectory,
            ErrorKind::DirectoryNotEmpty => Self::DirectoryNotEmpty,
        }
    }
}

/// Returns the message of this thread's latest failure. It is valid until the next failure.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_get_error_message() -> *const c_char {
    ERROR_MESSAGE.try_with(|message| message.borrow().as_ptr()).unwrap_or(EXIT_ERROR_MESSAGE.get())
}

pub(crate) fn run_call(call: impl FnOnce() -> Result<()>) -> Status {
    let Err(error) = call() else { return Status::Ok };
    let build_message = || convert_to_c_string(&error.message);
    if ERROR_MESSAGE.try_with(|message| message.replace(build_message())).is_err() {
        EXIT_ERROR_MESSAGE.set(build_message().into_raw());
    }
    error.kind.into()
}

pub(crate) fn run_call_into<T>(output: Output<'_, T>, call: impl FnOnce() -> Result<T>) -> Status {
    run_call(|| call().map(|value| store_output(output, value)))
}
