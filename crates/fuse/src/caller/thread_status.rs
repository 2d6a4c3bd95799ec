//! The fields of `status`, `stat` and `limits` in `/proc/TID` that the mount needs.

use std::{fs, io};

use rustix::thread::CapabilitySet;

pub(crate) struct ThreadStatus {
    pub(crate) process_id: u32,
    pub(crate) tracer_id: Option<u32>,
    /// Whether the thread waits for its tracer, or has exited.
    pub(crate) is_stopped: bool,
    pub(crate) is_killed: bool,
    /// The supplementary groups.
    pub(crate) group_ids: Vec<u32>,
    pub(crate) capabilities: CapabilitySet,
    blocked_signals: u64,
}

impl ThreadStatus {
    pub(crate) fn read(thread_id: u32) -> io::Result<Self> {
        // The name of a thread need not be UTF-8.
        let bytes = fs::read(format!("/proc/{thread_id}/status"))?;
        Ok(Self::parse(&String::from_utf8_lossy(&bytes)).ok_or(io::ErrorKind::InvalidData)?)
    }

    pub(crate) fn blocks_signal(&self, signal: i32) -> bool {
        contains_signal(self.blocked_signals, signal)
    }

    fn parse(text: &str) -> Option<Self> {
        let find_field = |name| Some(text.lines().find_map(|line| line.strip_prefix(name))?.trim());
        let parse_signals = |name| u64::from_str_radix(find_field(name)?, 16).ok();
        Some(Self {
            process_id: find_field("Tgid:")?.parse().ok()?,
            tracer_id: find_field("TracerPid:")?.parse().ok().filter(|&id| id != 0),
            is_stopped: find_field("State:")?.starts_with(['t', 'Z']),
            is_killed: contains_signal(parse_signals("SigPnd:")?, libc::SIGKILL),
            group_ids: find_field("Groups:")?.split_whitespace().flat_map(str::parse).collect(),
            capabilities: CapabilitySet::from_bits_retain(
                u64::from_str_radix(find_field("CapEff:")?, 16).ok()?,
            ),
            blocked_signals: parse_signals("SigBlk:")?,
        })
    }
}

/// Returns `None` for a thread in another PID namespace.
pub(crate) fn find_process_id(thread_id: u32) -> Option<u32> {
    ThreadStatus::read(thread_id).ok().map(|status| status.process_id)
}

/// Returns the soft `RLIMIT_FSIZE` of `thread_id`, unless it is unlimited.
pub(crate) fn find_file_size_limit(thread_id: u32) -> io::Result<Option<u64>> {
    let text = fs::read_to_string(format!("/proc/{thread_id}/limits"))?;
    let limits = text.lines().find_map(|line| line.strip_prefix("Max file size"));
    Ok(limits.and_then(|limits| limits.split_whitespace().next()?.parse().ok()))
}

/// The numbers of fields in proc_pid_stat(5).
#[derive(Clone, Copy)]
pub(crate) enum StatField {
    Flags = 9,
    UserTicks = 14,
    SystemTicks = 15,
    /// It is 0 without the permission to trace the thread.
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

/// Returns whether `thread_id` has yet to begin its call, because another uses the descriptor's position.
pub(crate) fn is_waiting_for_position(thread_id: u32) -> bool {
    fs::read_to_string(format!("/proc/{thread_id}/wchan"))
        .is_ok_and(|function| function.contains("fdget_pos"))
}

/// A process that has exited has none.
pub(crate) fn list_threads(process_id: u32) -> impl Iterator<Item = u32> {
    let entries = fs::read_dir(format!("/proc/{process_id}/task")).into_iter().flatten();
    entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}

fn contains_signal(set: u64, signal: i32) -> bool {
    set & 1 << (signal - 1) != 0
}
