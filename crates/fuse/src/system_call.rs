//! Finds the length of the system call from which a read or write request comes.
//!
//! The kernel splits a call into requests of at most 256 pages of the caller's memory, and marks
//! none as the last. The calling thread is blocked meanwhile, so `/proc/TID/syscall` shows its
//! arguments. Reading that file needs the permission to trace the thread.

use std::os::unix::fs::FileExt;
use std::time::Duration;
use std::{fs, io};

use tokio::task::{spawn_blocking, yield_now};

pub(crate) const MAX_REQUEST_BYTES: u32 = 1 << 20;
/// A caller that was preempted after it queued its request is polled this often without a delay.
const IMMEDIATE_POLL_COUNT: u32 = 64;
const MAX_POLL_COUNT: u32 = 30_000;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// `IOCB_CMD_PREAD`, `IOCB_CMD_PWRITE` and their vectored forms, from `linux/aio_abi.h`.
const AIO_COMMANDS: [u16; 2] = [0, 1];
const VECTORED_AIO_COMMANDS: [u16; 2] = [7, 8];

#[derive(Clone, Copy)]
pub(crate) struct SystemCall {
    pub(crate) byte_count: u64,
    /// Whether the call has `RWF_APPEND`, which a request does not report.
    pub(crate) is_append: bool,
}

impl SystemCall {
    pub(crate) fn new(byte_count: u64) -> Self {
        // Linux shortens every longer call to `MAX_RW_COUNT`.
        let max_byte_count = (1 << 31) - rustix::param::page_size() as u64;
        Self { byte_count: byte_count.min(max_byte_count), is_append: false }
    }
}

/// Describes the call of `thread_id` whose first request has `length` bytes at `offset`.
pub(crate) async fn inspect_call(
    thread_id: u32,
    offset: u64,
    length: u64,
) -> io::Result<SystemCall> {
    let (number, arguments) = read_arguments(thread_id).await?;
    let byte_count = match number {
        libc::SYS_read | libc::SYS_pread64 | libc::SYS_write | libc::SYS_pwrite64 => arguments[2],
        // These calls transfer a stream in steps, on any file system.
        libc::SYS_sendfile | libc::SYS_splice => length,
        // Reading the caller's memory can wait for a page fault, which this process may serve.
        libc::SYS_readv
        | libc::SYS_preadv
        | libc::SYS_preadv2
        | libc::SYS_writev
        | libc::SYS_pwritev
        | libc::SYS_pwritev2 => {
            spawn_blocking(move || Memory::open(thread_id)?.sum_vector(arguments[1], arguments[2]))
                .await??
        }
        libc::SYS_io_submit => {
            spawn_blocking(move || {
                Memory::open(thread_id)?.find_aio_length(arguments[2], arguments[1], offset)
            })
            .await??
        }
        _ => return Err(io::Error::other(format!("the caller is in system call {number}"))),
    };
    if byte_count < length {
        return Err(io::Error::other(format!("the caller transfers only {byte_count} bytes")));
    }
    let is_append = number == libc::SYS_pwritev2 && arguments[5] & libc::RWF_APPEND as u64 != 0;
    Ok(SystemCall { is_append, ..SystemCall::new(byte_count) })
}

async fn read_arguments(thread_id: u32) -> io::Result<(libc::c_long, [u64; 6])> {
    for poll_index in 0..MAX_POLL_COUNT {
        let line = fs::read_to_string(format!("/proc/{thread_id}/syscall"))?;
        if !line.starts_with("running") {
            return parse_arguments(&line)
                .ok_or_else(|| io::Error::other("the caller is in no system call"));
        }
        if poll_index < IMMEDIATE_POLL_COUNT {
            yield_now().await;
        } else {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

fn parse_arguments(line: &str) -> Option<(libc::c_long, [u64; 6])> {
    let mut fields = line.split_whitespace();
    let number = fields.next()?.parse().ok()?;
    let mut arguments = [0; 6];
    for argument in &mut arguments {
        *argument = u64::from_str_radix(fields.next()?.strip_prefix("0x")?, 16).ok()?;
    }
    Some((number, arguments))
}

/// The address space of a 64-bit process.
struct Memory(fs::File);

impl Memory {
    fn open(thread_id: u32) -> io::Result<Self> {
        fs::File::open(format!("/proc/{thread_id}/mem")).map(Self)
    }

    /// Returns the total length of an array of `struct iovec`.
    fn sum_vector(&self, address: u64, count: u64) -> io::Result<u64> {
        let words = self.read_words(address, 2 * count.min(libc::UIO_MAXIOV as u64))?;
        Ok(words.into_iter().skip(1).step_by(2).fold(0, u64::saturating_add))
    }

    /// Returns the length of the `struct iocb` for `offset`, from an array of pointers.
    fn find_aio_length(&self, address: u64, count: u64, offset: u64) -> io::Result<u64> {
        let mut lengths = Vec::new();
        for pointer in self.read_words(address, count.min(u16::MAX.into()))? {
            let block = self.read_words(pointer, 6)?;
            let (command, buffer, length, block_offset) =
                (block[2] as u16, block[3], block[4], block[5]);
            if block_offset == offset && AIO_COMMANDS.contains(&command) {
                lengths.push(length);
            } else if block_offset == offset && VECTORED_AIO_COMMANDS.contains(&command) {
                lengths.push(self.sum_vector(buffer, length)?);
            }
        }
        lengths.dedup();
        match lengths[..] {
            [length] => Ok(length),
            _ => Err(io::Error::other(format!(
                "io_submit has lengths {lengths:?} at offset {offset}"
            ))),
        }
    }

    fn read_words(&self, address: u64, count: u64) -> io::Result<Vec<u64>> {
        let mut words = vec![[0; 8]; count as usize];
        self.0.read_exact_at(words.as_flattened_mut(), address)?;
        Ok(words.into_iter().map(u64::from_ne_bytes).collect())
    }
}
