//! Makes the use of a closed standard input or output fail.
//!
//! The Rust runtime opens `/dev/null` in place of a closed stream, so `put - PATH <&-` would empty
//! the file. This opens it first, in the direction that cannot be used, which gives `EBADF`.

use std::os::fd::{AsFd, AsRawFd, IntoRawFd};
use std::path::Path;

use rustix::fs::{Mode, OFlags, Stat, fcntl_getfl, fstat, stat};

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

pub fn is_same_file(path: &Path, stream: impl AsFd) -> bool {
    let get_identity = |status: Stat| (status.st_dev, status.st_ino);
    stat(path).is_ok_and(|status| fstat(stream).map(get_identity) == Ok(get_identity(status)))
}

/// The standard library ignores `EBADF` from a closed output.
pub fn is_output_closed() -> bool {
    fcntl_getfl(std::io::stdout()).is_ok_and(|flags| flags & OFlags::ACCMODE == OFlags::RDONLY)
}

/// A link such as `/dev/stdin` would open the `/dev/null` of a closed input again, for reading.
pub fn is_link_to_closed_input(path: &Path) -> bool {
    let stdin = std::io::stdin();
    fcntl_getfl(&stdin).is_ok_and(|flags| flags.contains(OFlags::WRONLY))
        && path.is_symlink()
        && is_same_file(path, stdin)
}
