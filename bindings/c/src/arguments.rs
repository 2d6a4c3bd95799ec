//! Converts the arguments and results of C functions.

use std::ffi::{CStr, CString, c_char};
use std::mem::MaybeUninit;
use std::ptr::NonNull;
use std::time::Duration;

use piecelog_client::{Error, ErrorKind, Result, VersionSelector, parse_selector};

pub(crate) type Output<'a, T> = Option<&'a mut MaybeUninit<T>>;

/// A NUL-terminated UTF-8 string.
#[repr(transparent)]
pub struct Text(*const c_char);

impl Text {
    pub(crate) fn decode(&self, name: &str) -> Result<&str> {
        require_pointer(name, self.decode_optional(name)?)
    }

    pub(crate) fn decode_optional(&self, name: &str) -> Result<Option<&str>> {
        if self.0.is_null() {
            return Ok(None);
        }
        // SAFETY: Only C callers construct a `Text`, and they pass a NUL-terminated string.
        let text = unsafe { CStr::from_ptr(self.0) };
        text.to_str()
            .map(Some)
            .map_err(|_| reject_argument(format!("{name} {text:?} is not UTF-8")))
    }

    pub(crate) fn decode_selector(&self) -> Result<VersionSelector> {
        self.decode_optional("selector")?.map_or(Ok(VersionSelector::Latest), parse_selector)
    }
}

pub(crate) fn require_pointer<T>(name: &str, pointer: Option<T>) -> Result<T> {
    pointer.ok_or_else(|| reject_argument(format!("{name} is NULL")))
}

/// Returns the array of `count` items at `pointer`, which may be null if `count` is 0.
pub(crate) fn convert_array<T>(
    name: &str,
    pointer: *const T,
    count: usize,
) -> Result<NonNull<[T]>> {
    if count > isize::MAX as usize / size_of::<T>() {
        return Err(reject_argument(format!("the size {count} of {name} is too large")));
    }
    let start = NonNull::new(pointer.cast_mut()).or((count == 0).then(NonNull::dangling));
    Ok(NonNull::slice_from_raw_parts(require_pointer(name, start)?, count))
}

/// A negative number of seconds selects the default.
pub(crate) fn convert_seconds(name: &str, seconds: f64) -> Result<Option<Duration>> {
    let duration =
        (seconds >= 0.0 || seconds.is_nan()).then(|| Duration::try_from_secs_f64(seconds));
    duration.transpose().map_err(|error| reject_argument(format!("{name} {seconds}: {error}")))
}

pub(crate) fn convert_to_c_string(text: &str) -> CString {
    CString::new(text.replace('\0', "\\0")).expect("every NUL character was replaced")
}

pub(crate) fn store_output<T>(output: Output<'_, T>, value: T) {
    if let Some(output) = output {
        output.write(value);
    }
}

pub(crate) fn reject_argument(message: String) -> Error {
    Error::new(ErrorKind::InvalidArgument, message)
}
