//! Refuses to mount on a kernel that lacks a system call which only a later request would need.

use std::io;

use libc::c_long;

const REQUIRED_CALLS: [(&str, c_long); 6] = [
    ("name_to_handle_at", libc::SYS_name_to_handle_at),
    ("pidfd_getfd", libc::SYS_pidfd_getfd),
    ("pidfd_open", libc::SYS_pidfd_open),
    ("process_vm_readv", libc::SYS_process_vm_readv),
    ("ptrace", libc::SYS_ptrace),
    ("statx", libc::SYS_statx),
];

pub(crate) fn check_system_calls() -> io::Result<()> {
    let is_missing = |&&(_, number): &&(&str, c_long)| {
        let invalid = -1 as c_long;
        // SAFETY: Each call fails without an effect, because no descriptor, process, address or flag is -1.
        let result =
            unsafe { libc::syscall(number, invalid, invalid, invalid, invalid, invalid, invalid) };
        nix::Error::result(result) == Err(nix::Error::ENOSYS)
    };
    let names = Vec::from_iter(REQUIRED_CALLS.iter().filter(is_missing).map(|&(name, _)| name));
    if names.is_empty() {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "the kernel or a seccomp filter lacks the system calls {}; the mount needs Linux 5.10 or later",
        names.join(", ")
    )))
}
