//! Finds the arguments of the system call from which a read or write request comes.
//!
//! The kernel splits a call into requests of at most 256 pages of the caller's memory, and marks
//! none as the last. The calling thread is blocked meanwhile, so `/proc/TID/syscall` shows its
//! arguments. Reading that file needs the permission to trace the thread.

use std::os::fd::RawFd;
use std::time::Duration;
use std::{fs, io};

use piecelog_client::ByteRange;
use serde::{Deserialize, Serialize};
use tokio::task::yield_now;

use crate::caller::Caller;
use crate::caller::compat_calls::{UNKNOWN_COMPAT_FLAG, convert_compat_call, is_32_bit_thread};
use crate::caller::memory::{CallerBuffers, read_half_words, read_words};
use crate::caller::thread_files::read_thread_file;
use crate::caller::thread_status::count_cpu_ticks;

pub(crate) const MAX_REQUEST_BYTES: u32 = 1 << 20;
/// A caller that was preempted after it queued its request is polled this often without a delay.
const IMMEDIATE_POLL_COUNT: u32 = 64;
const MAX_POLL_COUNT: u32 = 30_000;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A thread whose CPU time rises by this much has run for over 10 ms, so it awaits no response.
const COMPUTATION_TICK_COUNT: u64 = 3;
const READ_CALLS: [libc::c_long; 5] =
    [libc::SYS_read, libc::SYS_pread64, libc::SYS_readv, libc::SYS_preadv, libc::SYS_preadv2];
const MOUNT_CALLS: [libc::c_long; 2] = [libc::SYS_mount, libc::SYS_move_mount];
// From `linux/aio_abi.h`.
const IOCB_CMD_PREAD: u16 = 0;
const IOCB_CMD_PWRITE: u16 = 1;
const IOCB_CMD_PREADV: u16 = 7;
const IOCB_CMD_PWRITEV: u16 = 8;
/// These calls transfer a stream in steps, on any file system.
const SPLICE_CALLS: [libc::c_long; 3] =
    [libc::SYS_sendfile, libc::SYS_splice, libc::SYS_copy_file_range];

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SystemCall {
    pub(crate) byte_count: u64,
    /// Whether the call appends, if `RWF_APPEND` or `RWF_NOAPPEND` overrides its descriptor.
    pub(crate) is_append: Option<bool>,
    /// The descriptor, if the call moves its position.
    pub(crate) moved_descriptor: Option<RawFd>,
    /// Whether the result of the call is its byte count, unlike that of `io_submit`.
    pub(crate) returns_count: bool,
    /// May be empty for a call that has only one request.
    pub(crate) buffers: CallerBuffers,
}

impl SystemCall {
    /// Describes a call that consists of one request.
    pub(crate) fn from_request(byte_count: u64) -> Self {
        Self { byte_count, ..Self::default() }
    }

    /// Describes a call with `RWF_` `flags`, whose first request has `length` bytes.
    fn from_buffers(buffers: CallerBuffers, flags: u64, length: u64) -> io::Result<Self> {
        let byte_count = clamp_call_length(buffers.count_bytes());
        if byte_count < length {
            return Err(io::Error::other(format!("the caller transfers only {byte_count} bytes")));
        }
        Ok(Self {
            byte_count,
            is_append: parse_append_flags(flags),
            moved_descriptor: None,
            returns_count: false,
            buffers,
        })
    }
}

/// Returns [`SystemCall::is_append`] for `RWF_` `flags`.
fn parse_append_flags(flags: u64) -> Option<bool> {
    let flags = flags as i32 & (libc::RWF_APPEND | libc::RWF_NOAPPEND);
    (flags != 0).then_some(flags == libc::RWF_APPEND)
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Direction {
    Read,
    Write,
}

/// One read or write request from the kernel.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Request {
    pub(crate) caller: Caller,
    pub(crate) direction: Direction,
    pub(crate) offset: u64,
    pub(crate) length: u64,
    /// Whether it is a write through a descriptor with `O_APPEND`.
    pub(crate) has_append_flag: bool,
}

/// Describes the call that begins with `request`.
pub(crate) async fn inspect_call(request: Request) -> io::Result<SystemCall> {
    let Request { caller: caller @ Caller { thread_id, .. }, direction, offset, length, .. } =
        request;
    let (number, arguments) = read_arguments(thread_id).await?;
    caller.require_own_request()?;
    let buffers = match (direction, number) {
        (Direction::Read, libc::SYS_read | libc::SYS_pread64)
        | (Direction::Write, libc::SYS_write | libc::SYS_pwrite64) => {
            CallerBuffers::new(thread_id, &[[arguments[1], arguments[2]]])
        }
        (Direction::Read, libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2)
        | (Direction::Write, libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2) => {
            CallerBuffers::read_vector(thread_id, arguments[1], arguments[2]).await?
        }
        (_, libc::SYS_io_submit) => {
            return find_aio_call(request, arguments[2], arguments[1]).await;
        }
        (Direction::Read, libc::SYS_splice | libc::SYS_copy_file_range)
        | (Direction::Write, libc::SYS_sendfile) => return describe_splice(request, arguments[0]),
        (Direction::Read, libc::SYS_sendfile) => return describe_splice(request, arguments[1]),
        (Direction::Write, libc::SYS_splice | libc::SYS_copy_file_range) => {
            return describe_splice(request, arguments[2]);
        }
        _ => return Err(describe_unexpected_call(number)),
    };
    let has_flags = matches!(number, libc::SYS_preadv2 | libc::SYS_pwritev2);
    let mut call =
        SystemCall::from_buffers(buffers, if has_flags { arguments[5] } else { 0 }, length)?;
    let moves_position =
        matches!(number, libc::SYS_read | libc::SYS_readv | libc::SYS_write | libc::SYS_writev)
            || has_flags && arguments[3] == u64::MAX;
    call.moved_descriptor = moves_position.then_some(arguments[0] as RawFd);
    call.returns_count = true;
    // A call with one request stays valid if another thread closes its descriptor.
    if call.byte_count > length {
        caller.require_descriptor(arguments[0])?;
        let (position, flags) = read_descriptor_state(thread_id, arguments[0])?;
        let call_offset = if moves_position { position } else { arguments[3] };
        let is_append = direction == Direction::Write
            && call.is_append.unwrap_or(flags as i32 & libc::O_APPEND != 0);
        if call_offset != offset && !is_append {
            return Err(io::Error::other(format!("the caller transfers at offset {call_offset}")));
        }
    }
    Ok(call)
}

fn describe_splice(request: Request, descriptor: u64) -> io::Result<SystemCall> {
    request.caller.require_descriptor(descriptor).map(|()| SystemCall::from_request(request.length))
}

/// How a read of the latest version depends on the kernel's cache.
#[derive(Clone, Copy)]
pub(crate) enum ReadKind {
    /// The call always sends a request.
    Direct,
    /// The call uses the cached size or pages.
    Cached,
    /// A `copy_file_range`, which uses the cached size even before its permission event.
    Copy { offset: u64 },
    /// The mount may not inspect the caller, so the call may be a `Copy`.
    Unknown,
}

pub(crate) async fn classify_read(caller: Caller) -> io::Result<ReadKind> {
    let thread_id = caller.thread_id;
    let (number, [descriptor, offset_address, ..]) = read_arguments(thread_id).await?;
    match number {
        _ if READ_CALLS.contains(&number) => Ok(caller
            .require_descriptor(descriptor)
            .map_or(ReadKind::Cached, |()| ReadKind::Direct)),
        libc::SYS_sendfile | libc::SYS_splice | libc::SYS_io_submit => Ok(ReadKind::Cached),
        libc::SYS_copy_file_range => {
            caller.require_descriptor(descriptor)?;
            let offset = match offset_address {
                0 => read_descriptor_state(thread_id, descriptor)?.0,
                address => read_words(thread_id, address, 1).await?[0],
            };
            Ok(ReadKind::Copy { offset })
        }
        _ => Err(describe_unexpected_call(number)),
    }
}

/// Returns the start of the range in an `fcntl` call of `thread_id`, if it is relative to the end
/// of the file.
pub(crate) async fn find_lock_distance_from_end(thread_id: u32) -> io::Result<Option<i64>> {
    let (number, arguments) = read_arguments(thread_id).await?;
    if number != libc::SYS_fcntl {
        return Err(describe_unexpected_call(number));
    }
    let [_, command, address, ..] = arguments;
    let is_32_bit = is_32_bit_thread(thread_id, address);
    let has_short_offsets =
        is_32_bit && matches!(command as i32, libc::F_GETLK | libc::F_SETLK | libc::F_SETLKW);
    let word_count = if has_short_offsets { 3 } else { 6 };
    // The first half word of `struct flock` holds `l_type` and `l_whence`.
    let words = read_half_words(thread_id, address, word_count).await?;
    let [_, _, whence @ ..] = words[0].to_ne_bytes();
    let join_words =
        |index: usize| (u64::from(words[index + 1]) << 32 | u64::from(words[index])) as i64;
    let (start, length) = match (is_32_bit, has_short_offsets) {
        (false, _) => (join_words(2), join_words(4)),
        (true, false) => (join_words(1), join_words(3)),
        (true, true) => ((words[1] as i32).into(), (words[2] as i32).into()),
    };
    let is_from_end = i32::from(i16::from_ne_bytes(whence)) == libc::SEEK_END;
    Ok(is_from_end.then(|| start.saturating_add(length.min(0))))
}

/// Returns true if `caller` is in an `ftruncate` to `size`, and false if it submits asynchronous I/O.
pub(crate) async fn is_truncating(caller: Caller, size: u64) -> io::Result<bool> {
    match read_arguments(caller.thread_id).await? {
        (libc::SYS_ftruncate, [descriptor, length, ..]) => Ok(length == size
            && caller.require_descriptor(descriptor).is_ok()
            && caller.require_own_request().is_ok()),
        (libc::SYS_io_submit | libc::SYS_io_uring_enter, _) => Ok(false),
        (number, _) => Err(describe_unexpected_call(number)),
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Activity {
    Read {
        descriptor: RawFd,
    },
    /// `sendfile`, `splice` or `copy_file_range` from `descriptor`.
    Splice {
        descriptor: RawFd,
    },
    /// The thread runs without blocking, inside or outside of system calls.
    Computation,
    /// The thread is blocked elsewhere, or cannot be inspected.
    Other,
}

/// Inspects a thread that need not be waiting for a response, as after it has started readahead.
pub(crate) async fn find_activity(thread_id: u32) -> Activity {
    let wait_for_computation = async {
        let max_tick_count = count_cpu_ticks(thread_id)? + COMPUTATION_TICK_COUNT;
        while count_cpu_ticks(thread_id)? < max_tick_count {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        io::Result::Ok(())
    };
    tokio::select! {
        biased;
        result = read_arguments(thread_id) => match result {
            Ok((number, arguments)) if SPLICE_CALLS.contains(&number) => {
                let source_index = usize::from(number == libc::SYS_sendfile);
                Activity::Splice { descriptor: arguments[source_index] as RawFd }
            }
            Ok((number, [descriptor, ..])) if READ_CALLS.contains(&number) => {
                Activity::Read { descriptor: descriptor as RawFd }
            }
            _ => Activity::Other,
        },
        Ok(()) = wait_for_computation => Activity::Computation,
    }
}

pub(crate) async fn is_renaming(thread_id: u32) -> bool {
    const RENAME_CALLS: &[libc::c_long] = &[
        #[cfg(target_arch = "x86_64")]
        libc::SYS_rename,
        libc::SYS_renameat,
        libc::SYS_renameat2,
    ];
    read_arguments(thread_id).await.is_ok_and(|(number, _)| RENAME_CALLS.contains(&number))
}

/// Returns whether `thread_id` is known to be attaching a mount.
pub(crate) async fn is_mounting(thread_id: u32) -> bool {
    read_arguments(thread_id).await.is_ok_and(|(number, _)| MOUNT_CALLS.contains(&number))
}

/// A system call whose lookup can lead to a mount on its file.
pub(crate) enum MountStep {
    Mount,
    /// An open with `O_PATH`, as container runtimes make of a mount point.
    PathOpen,
}

pub(crate) async fn find_mount_step(thread_id: u32) -> Option<MountStep> {
    let flags = match read_arguments(thread_id).await.ok()? {
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_open, [_, flags, ..]) => flags,
        (libc::SYS_openat, [_, _, flags, ..]) => flags,
        (libc::SYS_openat2, [_, _, address, ..]) => {
            read_words(thread_id, address, 1).await.ok()?[0]
        }
        (number, _) => return MOUNT_CALLS.contains(&number).then_some(MountStep::Mount),
    };
    (flags & libc::O_PATH as u64 != 0).then_some(MountStep::PathOpen)
}

/// Returns whether `thread_id` is known to request a lock for an open file description.
pub(crate) async fn is_setting_ofd_lock(thread_id: u32) -> bool {
    read_arguments(thread_id).await.is_ok_and(|(number, [_, command, ..])| {
        number == libc::SYS_fcntl
            && matches!(command as i32, libc::F_OFD_SETLK | libc::F_OFD_SETLKW)
    })
}

/// Returns whether `thread_id` is known to be in a `copy_file_range` of more than `byte_count`.
pub(crate) async fn is_copy_shortened(thread_id: u32, byte_count: u64) -> bool {
    read_arguments(thread_id).await.is_ok_and(|(number, arguments)| {
        number == libc::SYS_copy_file_range && clamp_call_length(arguments[4]) > byte_count
    })
}

/// Returns the descriptor and the file range if `thread_id` is right now blocked in a `read` or
/// `pread` of at least `min_bytes` from a read-only descriptor.
pub(crate) fn find_blocked_read(thread_id: u32, min_bytes: u64) -> Option<(RawFd, ByteRange)> {
    let (number, [descriptor, _, length, offset, ..]) =
        parse_arguments(thread_id, &read_call_line(thread_id).ok()?)?;
    if !matches!(number, libc::SYS_read | libc::SYS_pread64) || length < min_bytes {
        return None;
    }
    let (position, flags) = read_descriptor_state(thread_id, descriptor).ok()?;
    let offset = if number == libc::SYS_read { position } else { offset };
    let range = ByteRange::from_offset(offset, clamp_call_length(length)).ok()?;
    (flags as i32 & libc::O_ACCMODE == libc::O_RDONLY).then_some((descriptor as RawFd, range))
}

/// A call of `READ_CALLS`.
pub(crate) struct ReadCall {
    pub(crate) descriptor: RawFd,
    pub(crate) range: ByteRange,
    pub(crate) moves_position: bool,
}

/// Returns the read in which `thread_id` is right now blocked.
pub(crate) async fn find_read_call(thread_id: u32) -> Option<ReadCall> {
    let (number, [descriptor, address, count, offset, ..]) =
        parse_arguments(thread_id, &read_call_line(thread_id).ok()?)?;
    let length = match number {
        libc::SYS_read | libc::SYS_pread64 => count,
        libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2 => {
            CallerBuffers::read_vector(thread_id, address, count).await.ok()?.count_bytes()
        }
        _ => return None,
    };
    let moves_position = matches!(number, libc::SYS_read | libc::SYS_readv) || offset == u64::MAX;
    let offset =
        if moves_position { read_descriptor_state(thread_id, descriptor).ok()?.0 } else { offset };
    let range = ByteRange::new(offset, offset.saturating_add(clamp_call_length(length)));
    Some(ReadCall { descriptor: descriptor as RawFd, range, moves_position })
}

/// Returns the position and the flags of `descriptor`.
fn read_descriptor_state(thread_id: u32, descriptor: u64) -> io::Result<(u64, u64)> {
    let info = fs::read_to_string(format!("/proc/{thread_id}/fdinfo/{}", descriptor as RawFd))?;
    let parse_field = |name, radix| {
        let value = info.lines().find_map(|line| line.strip_prefix(name))?;
        u64::from_str_radix(value.trim(), radix).ok()
    };
    Ok(parse_field("pos:", 10).zip(parse_field("flags:", 8)).ok_or(io::ErrorKind::InvalidData)?)
}

fn describe_unexpected_call(number: libc::c_long) -> io::Error {
    let kind = if number & UNKNOWN_COMPAT_FLAG == 0 { "" } else { "the unsupported 32-bit " };
    io::Error::other(format!(
        "the caller is in {kind}system call {}",
        number & !UNKNOWN_COMPAT_FLAG
    ))
}

/// Linux shortens every longer call to `MAX_RW_COUNT`.
fn clamp_call_length(length: u64) -> u64 {
    length.min((1 << 31) - rustix::param::page_size() as u64)
}

fn read_call_line(thread_id: u32) -> io::Result<String> {
    read_thread_file(thread_id, "syscall", str::to_owned)
}

async fn read_arguments(thread_id: u32) -> io::Result<(libc::c_long, [u64; 6])> {
    for poll_index in 0..MAX_POLL_COUNT {
        let line = read_call_line(thread_id)?;
        if !line.starts_with("running") {
            return parse_arguments(thread_id, &line)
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

/// `line` has the number of the call, its arguments, the stack pointer and the program counter.
fn parse_arguments(thread_id: u32, line: &str) -> Option<(libc::c_long, [u64; 6])> {
    let mut fields = line.split_whitespace();
    let number = fields.next()?.parse().ok()?;
    let mut values = [0; 7];
    for value in &mut values {
        *value = u64::from_str_radix(fields.next()?.strip_prefix("0x")?, 16).ok()?;
    }
    let [arguments @ .., stack_pointer] = values;
    let is_32_bit = is_32_bit_thread(thread_id, stack_pointer);
    Some(if is_32_bit { convert_compat_call(number, arguments) } else { (number, arguments) })
}

/// Describes the `struct iocb` of `request`, from an array of `count` pointers at `address`.
async fn find_aio_call(request: Request, address: u64, count: u64) -> io::Result<SystemCall> {
    let Request { caller: caller @ Caller { thread_id, .. }, direction, offset, length, .. } =
        request;
    // `other_blocks` has the offset and the descriptor of each block that begins elsewhere.
    let (mut candidates, mut other_blocks) = (Vec::new(), Vec::new());
    for pointer in read_words(thread_id, address, count.min(u16::MAX.into())).await? {
        let block = read_words(thread_id, pointer, 6).await?;
        let (flags, command, descriptor) = (block[1] >> 32, block[2] as u16, block[2] >> 32);
        let (buffer, size, block_offset) = (block[3], block[4], block[5]);
        let is_vectored = match (direction, command) {
            (Direction::Read, IOCB_CMD_PREAD) | (Direction::Write, IOCB_CMD_PWRITE) => false,
            (Direction::Read, IOCB_CMD_PREADV) | (Direction::Write, IOCB_CMD_PWRITEV) => true,
            _ => continue,
        };
        if block_offset != offset && parse_append_flags(flags) != Some(true) {
            other_blocks.push((block_offset, descriptor));
            continue;
        }
        let buffers = if is_vectored {
            CallerBuffers::read_vector(thread_id, buffer, size).await?
        } else {
            CallerBuffers::new(thread_id, &[[buffer, size]])
        };
        if let Ok(call) = SystemCall::from_buffers(buffers, flags, length)
            && caller.require_descriptor(descriptor).is_ok()
        {
            candidates.push(call);
        }
    }
    // The buffers of a call with only one request are never read, so they need not be told apart.
    candidates.dedup_by(|left, right| {
        left.is_append == right.is_append
            && (left.buffers == right.buffers || [left.byte_count, right.byte_count] == [length; 2])
    });
    let [call] = <[SystemCall; 1]>::try_from(candidates).map_err(|calls| {
        io::Error::other(format!("io_submit has {} calls at offset {offset}", calls.len()))
    })?;
    // The first request of such a block would equal a later request of this one.
    let begins_in_remainder = |&(block_offset, descriptor): &(u64, u64)| {
        (offset + length..offset + call.byte_count).contains(&block_offset)
            && caller.require_descriptor(descriptor).is_ok()
    };
    if other_blocks.iter().any(begins_in_remainder) {
        return Err(io::Error::other(format!(
            "io_submit has overlapping calls at offset {offset}"
        )));
    }
    Ok(call)
}
