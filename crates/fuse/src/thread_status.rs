//! The fields of `/proc/TID/status` and `/proc/TID/limits` that the mount needs.

use std::{fs, io};

pub(crate) struct ThreadStatus {
    pub(crate) process_id: u32,
    pub(crate) tracer_id: Option<u32>,
    /// Whether the thread waits for its tracer, or has exited.
    pub(crate) is_stopped: bool,
    pub(crate) is_killed: bool,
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

fn contains_signal(set: u64, signal: i32) -> bool {
    set & 1 << (signal - 1) != 0
}
