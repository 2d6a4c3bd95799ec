//! Stops a blocked caller at the end of its system call, before it can use the result.
//!
//! The mount attaches with `PTRACE_SEIZE` for that one call. The kernel then treats the call as
//! interrupted by a signal, so the rest of it must not be interruptible. A thread has only one tracer,
//! so the mount cannot stop a caller that has a debugger.

use std::time::{Duration, Instant};
use std::{io, thread};

use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

use crate::caller::thread_status::{ThreadStatus, is_exiting};

/// The result with which the kernel restarts a call, whichever signals are pending.
pub(crate) const ERESTARTNOINTR: i64 = -513;
/// A tracer that has just detached causes the same error as a missing permission.
const MAX_ATTACH_COUNT: u32 = 32;
const DETACH_TIMEOUT: Duration = Duration::from_secs(10);
const DETACH_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Only the thread that created it can use it. The caller continues at the latest when that exits.
pub(crate) struct CallerStop {
    thread: Pid,
}

pub(crate) fn has_debugger(thread_id: u32) -> bool {
    find_tracer(thread_id).is_some_and(|tracer_id| !is_exiting(tracer_id))
}

fn find_tracer(thread_id: u32) -> Option<u32> {
    ThreadStatus::read(thread_id).ok()?.tracer_id
}

impl CallerStop {
    /// Makes `thread_id` stop before it returns to user space. Must precede the response that it awaits.
    pub(crate) fn attach(thread_id: u32) -> io::Result<Self> {
        let thread = Pid::from_raw(thread_id as i32);
        let (mut attempt_count, start_time) = (1, Instant::now());
        while let Err(error) = ptrace::seize(thread, ptrace::Options::empty()) {
            if has_debugger(thread_id) {
                return Err(io::Error::other("the caller has a debugger"));
            }
            // A thread of a killed mount detaches only once this mount has answered its last close.
            if find_tracer(thread_id).is_some() && start_time.elapsed() < DETACH_TIMEOUT {
                thread::sleep(DETACH_POLL_INTERVAL);
                continue;
            }
            if attempt_count == MAX_ATTACH_COUNT {
                return Err(error.into());
            }
            attempt_count += 1;
        }
        ptrace::interrupt(thread)?;
        Ok(Self { thread })
    }

    /// Runs `action` once the caller has stopped or exited.
    pub(crate) fn run_after_call(self, action: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let signal = match waitpid(self.thread, Some(WaitPidFlag::__WALL))? {
            WaitStatus::Stopped(_, signal) => Some(signal),
            _ => None,
        };
        let result = action();
        // This fails only if the caller has been killed.
        let _ = ptrace::detach(self.thread, signal);
        result
    }
}

/// Replaces a count below `expected_count` with `result`, and returns that count. Only the action of
/// [`CallerStop::run_after_call`] can call it.
#[cfg(target_arch = "x86_64")]
pub(crate) fn replace_short_count(
    thread_id: u32,
    expected_count: u64,
    result: i64,
) -> io::Result<Option<u64>> {
    let thread = Pid::from_raw(thread_id as i32);
    let registers = ptrace::getregs(thread)?;
    if registers.rax >= expected_count {
        return Ok(None);
    }
    ptrace::setregs(thread, libc::user_regs_struct { rax: result as u64, ..registers })?;
    Ok(Some(registers.rax))
}

#[cfg(not(target_arch = "x86_64"))]
pub(crate) fn replace_short_count(_: u32, _: u64, _: i64) -> io::Result<Option<u64>> {
    Err(io::Error::other("the mount can change a result only on x86-64"))
}

/// Runs `fail_call`, and makes the kernel repeat the call of `thread_id` instead of returning its
/// error. If that is impossible, it does not run `fail_call`.
#[cfg(target_arch = "x86_64")]
pub(crate) fn restart_call(thread_id: u32, fail_call: impl FnOnce()) -> io::Result<()> {
    let stop = CallerStop::attach(thread_id)?;
    fail_call();
    stop.run_after_call(|| {
        let thread = Pid::from_raw(thread_id as i32);
        let mut registers = ptrace::getregs(thread)?;
        registers.rax = ERESTARTNOINTR as u64;
        Ok(ptrace::setregs(thread, registers)?)
    })
}

#[cfg(not(target_arch = "x86_64"))]
pub(crate) fn restart_call(_: u32, _: impl FnOnce()) -> io::Result<()> {
    Err(io::Error::other("the mount can restart a call only on x86-64"))
}
