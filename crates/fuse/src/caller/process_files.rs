//! Finds the nodes that a process has open. Descriptors pass between processes without a request.

use std::ffi::CString;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{fs, io};

use fuser::INodeNo;
use rustix::fs::{CWD, Mode, OFlags, open};
use tokio::task::spawn_blocking;

use crate::caller::cached_status::find_device;

/// A `struct file_handle` with the content that `fuse_encode_fh` stores.
#[repr(C)]
#[derive(Default)]
struct ExportedHandle {
    content_bytes: u32,
    handle_type: i32,
    number_high: u32,
    number_low: u32,
    generation: u32,
}

/// Returns whether one of the `directories` of `/proc/process_id` has a link to one of `numbers`.
pub(crate) async fn has_open_node(
    device: u64,
    process_id: Option<u32>,
    directories: &'static [&str],
    numbers: Vec<INodeNo>,
) -> io::Result<bool> {
    let process_id = process_id.ok_or(io::ErrorKind::NotFound)?;
    let scan_links = move || {
        for directory in directories {
            for link in fs::read_dir(format!("/proc/{process_id}/{directory}"))? {
                if find_node_number(&link?.path(), device)?
                    .is_some_and(|number| numbers.contains(&number))
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    };
    spawn_blocking(scan_links).await?
}

/// Opens the node `number` with `O_PATH`, through a descriptor of `thread_id`. It sends no request.
pub(crate) fn open_through_thread(thread_id: u32, number: INodeNo, device: u64) -> Option<OwnedFd> {
    let is_node = |link: &Path| find_node_number(link, device).ok() == Some(Some(number));
    let links = fs::read_dir(format!("/proc/{thread_id}/fd")).ok()?.flatten();
    (links.map(|link| link.path()).filter(|link| is_node(link)))
        .filter_map(|link| open(&link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok())
        // Another thread may have replaced the descriptor meanwhile.
        .find(|file| is_node(format!("/proc/thread-self/fd/{}", file.as_raw_fd()).as_ref()))
}

/// Returns the node to which `link` refers, or `None` if it is closed or not on `device`.
pub(crate) fn find_node_number(link: &Path, device: u64) -> io::Result<Option<INodeNo>> {
    let find_number = || {
        // Unlike the status of the target, this fails only if the process cannot be inspected.
        fs::read_link(link)?;
        if find_device(CWD, link).ok() != Some(device) {
            return Ok(None);
        }
        let path = CString::new(link.as_os_str().as_bytes())?;
        let mut handle = ExportedHandle { content_bytes: 12, ..Default::default() };
        let mut mount_id = 0_i32;
        // SAFETY: All pointers are valid, and `handle` has `content_bytes` after its header.
        nix::Error::result(unsafe {
            libc::syscall(
                libc::SYS_name_to_handle_at,
                libc::AT_FDCWD,
                path.as_ptr(),
                &raw mut handle,
                &raw mut mount_id,
                libc::AT_SYMLINK_FOLLOW,
            )
        })?;
        Ok(Some(INodeNo(u64::from(handle.number_high) << 32 | u64::from(handle.number_low))))
    };
    find_number().or_else(|error: io::Error| match error.kind() {
        io::ErrorKind::NotFound => Ok(None),
        _ => Err(error),
    })
}
