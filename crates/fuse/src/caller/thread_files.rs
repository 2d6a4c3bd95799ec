//! Reads the files in `/proc/TID` that every call needs, without opening them each time.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

const MAX_OPEN_FILE_COUNT: usize = 16;
/// Exceeds the size of each such file.
const MAX_FILE_BYTES: usize = 8192;

thread_local! {
    /// Each thread has its own, because helper threads have their own descriptor tables.
    static OPEN_FILES: RefCell<VecDeque<(u32, &'static str, File)>> = RefCell::default();
}

/// Passes the content of `/proc/thread_id/name` to `parse`. Linux must check the permission of each read.
pub(crate) fn read_thread_file<T>(
    thread_id: u32,
    name: &'static str,
    parse: impl FnOnce(&str) -> T,
) -> io::Result<T> {
    let mut buffer = [0; MAX_FILE_BYTES];
    let length = OPEN_FILES.with_borrow_mut(|files| {
        let index = files.iter().position(|entry| (entry.0, entry.1) == (thread_id, name));
        if let Some(index) = index {
            match files[index].2.read_at(&mut buffer, 0) {
                Ok(length) => return Ok(length),
                // The ID may now belong to another thread.
                Err(_) => drop(files.remove(index)),
            }
        }
        let file = File::open(format!("/proc/{thread_id}/{name}"))?;
        let length = file.read_at(&mut buffer, 0)?;
        files.truncate(MAX_OPEN_FILE_COUNT - 1);
        files.push_front((thread_id, name, file));
        io::Result::Ok(length)
    })?;
    Ok(parse(&String::from_utf8_lossy(&buffer[..length])))
}
