//! Makes the use of a closed standard input or output fail.
//!
//! The Rust runtime opens `/dev/null` in place of a closed stream, so `put - PATH <&-` would empty
//! the file. This opens it first, in the direction that cannot be used, which gives `EBADF`.

use std::os::fd::{AsRawFd, IntoRawFd};

use rustix::fs::{Mode, OFlags};

#[used]
#[unsafe(link_section = ".init_array")]
static INITIALIZER: extern "C" fn() = reserve_closed_streams;

extern "C" fn reserve_closed_streams() {
    for (stream, flags) in [(0, OFlags::WRONLY), (1, OFlags::RDONLY)] {
        // `open` returns the lowest free descriptor.
        if let Ok(descriptor) = rustix::fs::open(c"/dev/null", flags, Mode::empty())
            && descriptor.as_raw_fd() == stream
        {
            let _ = descriptor.into_raw_fd();
        }
    }
}
