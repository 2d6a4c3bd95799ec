//! The part of the MPI-IO layer that is independent of the MPI implementation.
//!
//! The C code in `shim` is compiled for each implementation. It intercepts the calls, and passes
//! them to these functions, which `shim/core.h` declares.

mod buffer;
mod connection;
mod datatype;
mod file;
mod layout;
mod mount;
mod version_paths;

use std::ffi::{CStr, c_char, c_int};
use std::io::Write;
use std::os::fd::IntoRawFd;

use piecelog_client::{ErrorKind, Result};

use crate::buffer::Buffer;
use crate::datatype::{Combiner, compute_runs};
use crate::file::File;
use crate::layout::Layout;
use crate::version_paths::{VersionDescription, find_version_path, pin_version};

#[repr(C)]
pub enum Status {
    Success,
    NoSpace,
    PermissionDenied,
    OtherFailure,
}

/// One read or write.
#[repr(C)]
pub struct Transfer<'a> {
    view: &'a Layout,
    displacement: i64,
    /// The number of bytes of the view that precede the data.
    position: i64,
    address: *const u8,
    count: i64,
    datatype: &'a Layout,
    is_write: bool,
    is_atomic: bool,
    /// Whether a read stores zeros for the bytes after the end of the file.
    pads_with_zeros: bool,
}

/// Prints an error, because MPI reports only its class, and many programs ignore even that.
fn report_result(result: Result<()>) -> Status {
    let Err(error) = result else { return Status::Success };
    writeln!(std::io::stderr(), "piecelog: {error}").ok();
    match error.kind {
        ErrorKind::NoSpace | ErrorKind::QuotaExceeded => Status::NoSpace,
        ErrorKind::PermissionDenied => Status::PermissionDenied,
        _ => Status::OtherFailure,
    }
}

/// Takes the ownership of the children.
///
/// # Safety
/// Each pointer must be non-null, and refer to an array of the given length.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn piecelog_mpiio_create_layout(
    combiner: Combiner,
    arguments: *const i64,
    argument_count: usize,
    children: *const Box<Layout>,
    child_count: usize,
    extent: i64,
) -> Box<Layout> {
    // SAFETY: The caller guarantees the lengths, and does not use the children again.
    let (arguments, children) = unsafe {
        let children = Vec::from_iter((0..child_count).map(|index| children.add(index).read()));
        (std::slice::from_raw_parts(arguments, argument_count), children)
    };
    Box::new(Layout::new(compute_runs(combiner, arguments, &children), extent))
}

#[unsafe(no_mangle)]
pub extern "C" fn piecelog_mpiio_free_layout(layout: Option<Box<Layout>>) {
    drop(layout);
}

#[unsafe(no_mangle)]
pub extern "C" fn piecelog_mpiio_count_bytes_before(view: &Layout, offset: i64) -> i64 {
    view.count_bytes_before(offset)
}

#[unsafe(no_mangle)]
pub extern "C" fn piecelog_mpiio_is_contiguous(layout: &Layout) -> bool {
    layout.is_contiguous()
}

/// Leaves `file` null if `path` belongs to another file system.
///
/// # Safety
/// `path` must be a C string.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn piecelog_mpiio_open(
    path: *const c_char,
    file: &mut Option<Box<File>>,
) -> Status {
    // SAFETY: The caller guarantees that.
    let path = unsafe { CStr::from_ptr(path) };
    report_result(File::open(path).map(|result| *file = result.map(Box::new)))
}

#[unsafe(no_mangle)]
pub extern "C" fn piecelog_mpiio_close(file: Option<Box<File>>) {
    drop(file);
}

/// Ends the leases of this process. A later open starts new ones.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_mpiio_disconnect() {
    connection::disconnect_process();
}

#[unsafe(no_mangle)]
pub extern "C" fn piecelog_mpiio_extend(file: &File, size: i64) -> Status {
    report_result(file.descriptor.extend_file(size as u64))
}

/// # Safety
/// `path` must be a C string.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn piecelog_mpiio_is_on_mount(path: *const c_char) -> bool {
    // SAFETY: The caller guarantees that.
    mount::read_file_key(unsafe { CStr::from_ptr(path) }).is_some()
}

/// Returns a descriptor that pins the version of `path`, or -1 if a mount has no such version.
///
/// # Safety
/// `path` must be a C string.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn piecelog_mpiio_pin_version(
    path: *const c_char,
    version: &mut VersionDescription,
) -> c_int {
    // SAFETY: The caller guarantees that.
    pin_version(unsafe { CStr::from_ptr(path) }, version).map_or(-1, IntoRawFd::into_raw_fd)
}

/// Returns a form of `path` that always selects `version`, or null. The caller passes it to `free`.
///
/// # Safety
/// `path` must be a C string.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn piecelog_mpiio_find_version_path(
    path: *const c_char,
    version: &VersionDescription,
) -> *mut c_char {
    // SAFETY: The caller guarantees the first C string, and the second is a `CString`.
    unsafe {
        let path = find_version_path(CStr::from_ptr(path), version);
        path.map_or(std::ptr::null_mut(), |path| libc::strdup(path.as_ptr()))
    }
}

/// # Safety
/// `transfer` must describe valid memory.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn piecelog_mpiio_transfer(
    file: &File,
    transfer: &Transfer<'_>,
    byte_count: &mut i64,
) -> Status {
    let Transfer { view, displacement, position, address, count, datatype, .. } = *transfer;
    // SAFETY: The caller guarantees that.
    let buffer = unsafe { Buffer::new(address, count, datatype) };
    let runs = view.select_runs(displacement, position, position + buffer.count_bytes());
    let Transfer { is_write, is_atomic, pads_with_zeros, .. } = *transfer;
    let copy_data = || match is_write {
        true => file.write_runs(&runs, &buffer, is_atomic).map(|()| buffer.count_bytes()),
        false => file.read_runs(&runs, &buffer, pads_with_zeros),
    };
    let result = match is_atomic {
        _ if runs.0.is_empty() => Ok(0),
        // The library makes a transfer at the shared file pointer atomic with an exclusive lock.
        true => file.descriptor.run_with_lock(runs.compute_bounds(), copy_data),
        false => copy_data(),
    };
    report_result(result.map(|length| *byte_count = length))
}
