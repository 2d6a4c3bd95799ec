//! Support for the Fortran module.

use std::ffi::c_void;

use crate::arguments::{Text, reject_argument};
use crate::status::{Status, run_call};

/// The first members of a `CFI_cdesc_t`, whose order the Fortran 2018 standard fixes.
#[repr(C)]
pub struct ArrayDescriptor {
    base_address: *const c_void,
    element_bytes: usize,
}

/// Returns the element size of an assumed-type array. The Fortran module is a static library, and
/// programs that were linked with its earlier releases call this function.
///
/// cbindgen:ignore
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_get_element_bytes(descriptor: &ArrayDescriptor) -> usize {
    descriptor.element_bytes
}

/// Records `message` as the thread's latest failure, and returns `InvalidArgument`.
///
/// cbindgen:ignore
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_reject_argument(message: Text) -> Status {
    run_call(|| Err(reject_argument(message.decode("message")?.to_owned())))
}
