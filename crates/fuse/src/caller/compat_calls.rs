//! Converts the system calls of 32-bit x86 programs to those of x86-64.

use libc::c_long;

use crate::caller::thread_status::{StatField, read_stat_field};

/// Is set in the number of a 32-bit call that the mount does not interpret.
pub(crate) const UNKNOWN_COMPAT_FLAG: c_long = 1 << 32;

/// Returns whether `thread_id`, which has a stack or an argument at `address`, runs a 32-bit program.
/// Linux puts the initial stack of every other program above 4 GiB.
pub(crate) fn is_32_bit_thread(thread_id: u32, address: u64) -> bool {
    let is_low = |address| (1..1 << 32).contains(&address);
    is_low(address) && read_stat_field(thread_id, StatField::StackAddress).is_ok_and(is_low)
}

/// The numbers are those of `arch/x86/entry/syscalls/syscall_32.tbl`.
pub(crate) fn convert_compat_call(number: c_long, arguments: [u64; 6]) -> (c_long, [u64; 6]) {
    let mut arguments = arguments.map(|argument| argument & u64::from(u32::MAX));
    // A 64-bit offset takes two arguments, of which the first has the low half.
    let (native_number, offset_index) = match number {
        _ if cfg!(not(target_arch = "x86_64")) => (number | UNKNOWN_COMPAT_FLAG, None),
        3 => (libc::SYS_read, None),
        4 => (libc::SYS_write, None),
        38 | 302 | 353 => (libc::SYS_renameat2, None),
        55 | 221 => (libc::SYS_fcntl, None),
        93 => (libc::SYS_ftruncate, None),
        145 => (libc::SYS_readv, None),
        146 => (libc::SYS_writev, None),
        180 => (libc::SYS_pread64, Some(3)),
        181 => (libc::SYS_pwrite64, Some(3)),
        187 | 239 => (libc::SYS_sendfile, None),
        194 => (libc::SYS_ftruncate, Some(1)),
        313 => (libc::SYS_splice, None),
        333 => (libc::SYS_preadv, Some(3)),
        334 => (libc::SYS_pwritev, Some(3)),
        377 => (libc::SYS_copy_file_range, None),
        378 => (libc::SYS_preadv2, Some(3)),
        379 => (libc::SYS_pwritev2, Some(3)),
        _ => (number | UNKNOWN_COMPAT_FLAG, None),
    };
    offset_index.inspect(|&index| arguments[index] |= arguments[index + 1] << 32);
    (native_number, arguments)
}
