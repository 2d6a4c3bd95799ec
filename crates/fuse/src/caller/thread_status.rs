//! The fields of `status`, `stat`, `limits` and the ID maps in `/proc/TID` that the mount needs.

use std::{fs, io};

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use rustix::thread::CapabilitySet;

/// The signals whose default action does not end a process: `SIGCHLD` to `SIGURG`, and `SIGWINCH`.
const HARMLESS_SIGNALS: u64 =
    ((1 << libc::SIGURG) - (1 << (libc::SIGCHLD - 1))) | 1 << (libc::SIGWINCH - 1);

pub(crate) struct ThreadStatus {
    pub(crate) process_id: u32,
    pub(crate) tracer_id: Option<u32>,
    /// Whether a pending signal will end the process.
    pub(crate) is_killed: bool,
    /// The supplementary groups.
    pub(crate) group_ids: Vec<u32>,
    pub(crate) capabilities: CapabilitySet,
}

impl ThreadStatus {
    pub(crate) fn read(thread_id: u32) -> io::Result<Self> {
        // The name of a thread need not be UTF-8.
        let bytes = fs::read(format!("/proc/{thread_id}/status"))?;
        Ok(Self::parse(&String::from_utf8_lossy(&bytes)).ok_or(io::ErrorKind::InvalidData)?)
    }

    fn parse(text: &str) -> Option<Self> {
        let find_field = |name| Some(text.lines().find_map(|line| line.strip_prefix(name))?.trim());
        let parse_signals = |name| u64::from_str_radix(find_field(name)?, 16).ok();
        let pending_signals = parse_signals("SigPnd:")? | parse_signals("ShdPnd:")?;
        let handled_signals =
            parse_signals("SigBlk:")? | parse_signals("SigIgn:")? | parse_signals("SigCgt:")?;
        Some(Self {
            process_id: find_field("Tgid:")?.parse().ok()?,
            tracer_id: find_field("TracerPid:")?.parse().ok().filter(|&id| id != 0),
            is_killed: pending_signals & !(handled_signals | HARMLESS_SIGNALS) != 0,
            group_ids: find_field("Groups:")?.split_whitespace().flat_map(str::parse).collect(),
            capabilities: CapabilitySet::from_bits_retain(
                u64::from_str_radix(find_field("CapEff:")?, 16).ok()?,
            ),
        })
    }
}

/// Returns `None` for a thread in another PID namespace.
pub(crate) fn find_process_id(thread_id: u32) -> Option<u32> {
    ThreadStatus::read(thread_id).ok().map(|status| status.process_id)
}

/// Returns false for a thread in another PID namespace.
pub(crate) fn has_exited(thread_id: u32) -> bool {
    Pid::from_raw(thread_id as i32).is_some_and(|id| test_kill_process(id) == Err(Errno::SRCH))
}

/// Returns whether `thread_id` is killed or has begun to exit. So may any that cannot be inspected.
pub(crate) fn is_exiting(thread_id: u32) -> bool {
    let has_exit_flag = |flags| flags & libc::PF_EXITING as u64 != 0;
    read_stat_field(thread_id, StatField::Flags).map_or(true, has_exit_flag)
        || ThreadStatus::read(thread_id).map_or(true, |status| status.is_killed)
}

/// Returns the soft `RLIMIT_FSIZE` of `thread_id`, unless it is unlimited.
pub(crate) fn find_file_size_limit(thread_id: u32) -> io::Result<Option<u64>> {
    let text = fs::read_to_string(format!("/proc/{thread_id}/limits"))?;
    let limits = text.lines().find_map(|line| line.strip_prefix("Max file size"));
    Ok(limits.and_then(|limits| limits.split_whitespace().next()?.parse().ok()))
}

/// Returns whether `map_name`, which is `uid_map` or `gid_map`, maps `id` into the user namespace of `thread_id`.
pub(crate) fn is_id_mapped(thread_id: u32, map_name: &str, id: u32) -> bool {
    let has_id = |line: &str| {
        let fields = Vec::<u64>::from_iter(line.split_whitespace().flat_map(str::parse::<u64>));
        matches!(fields[..], [_, start, count] if (start..start + count).contains(&id.into()))
    };
    let text = fs::read_to_string(format!("/proc/{thread_id}/{map_name}"));
    text.is_ok_and(|text| text.lines().any(has_id))
}

/// The numbers of fields in proc_pid_stat(5).
#[derive(Clone, Copy)]
pub(crate) enum StatField {
    ParentId = 4,
    Flags = 9,
    UserTicks = 14,
    SystemTicks = 15,
    /// The address is 0 without the permission to trace the thread.
    StackAddress = 28,
}

pub(crate) fn read_stat_field(thread_id: u32, field: StatField) -> io::Result<u64> {
    let bytes = fs::read(format!("/proc/{thread_id}/task/{thread_id}/stat"))?;
    let text = String::from_utf8_lossy(&bytes);
    // Field 2 is the name, which may contain any character.
    let fields = text.rsplit(')').next().unwrap_or_default();
    let value = fields.split_whitespace().nth(field as usize - 3);
    Ok(value.and_then(|value| value.parse().ok()).ok_or(io::ErrorKind::InvalidData)?)
}

pub(crate) fn count_cpu_ticks(thread_id: u32) -> io::Result<u64> {
    let fields = [StatField::UserTicks, StatField::SystemTicks];
    fields.into_iter().map(|field| read_stat_field(thread_id, field)).sum()
}
