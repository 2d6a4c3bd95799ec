//! Stops a blocked caller at the end of its system call, before it can use the result.
//!
//! The mount attaches with `PTRACE_SEIZE` for that one call. The kernel then treats the call as
//! interrupted by a signal, so the rest of it must not be interruptible. A thread has only one tracer,
//! so under a debugger the mount stops the debugger instead, and makes the caller wait for it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;
use parking_lot::Mutex;

use crate::caller::helper_threads::signal_thread;
use crate::caller::thread_status::ThreadStatus;

/// The time for which an earlier stop, or another mount, may still be attached to a debugger.
const DETACH_TIMEOUT: Duration = Duration::from_secs(10);
/// A tracer that has just detached causes the same error as a missing permission.
const MAX_ATTACH_COUNT: u32 = 32;
const POLL_INTERVAL: Duration = Duration::from_micros(100);

/// Each stopped debugger continues when its sender is dropped.
static STOPPED_DEBUGGERS: Mutex<BTreeMap<u32, Weak<mpsc::Sender<()>>>> =
    Mutex::new(BTreeMap::new());

/// Only the thread that created it can use it. The caller continues at the latest when that exits.
pub(crate) struct CallerStop {
    thread_id: u32,
    debugger: Option<Arc<mpsc::Sender<()>>>,
}

impl CallerStop {
    /// Returns whether [`Self::request`] is known to fail for `thread_id`.
    pub(crate) fn is_impossible(thread_id: u32) -> bool {
        ThreadStatus::read(thread_id)
            .is_ok_and(|status| status.tracer_id.is_some() && status.blocks_signal(libc::SIGURG))
    }

    /// Must precede the response for which `thread_id` waits.
    pub(crate) fn request(thread_id: u32) -> io::Result<Self> {
        let debugger = match interrupt_thread(thread_id)? {
            None => None,
            // The caller is itself a debugger that the mount is stopping.
            Some(_) if STOPPED_DEBUGGERS.lock().contains_key(&thread_id) => {
                Some(stop_debugger(thread_id)?)
            }
            Some(tracer_id) => {
                if Self::is_impossible(thread_id) {
                    return Err(io::Error::other("the caller has a debugger and blocks SIGURG"));
                }
                let debugger = stop_debugger(tracer_id)?;
                // Programs ignore this signal, but every signal stops a thread that has a tracer.
                signal_thread(ThreadStatus::read(thread_id)?.process_id, thread_id, libc::SIGURG)?;
                Some(debugger)
            }
        };
        Ok(Self { thread_id, debugger })
    }

    /// Like [`Self::request`], but fails under a debugger, which alone could change the result.
    pub(crate) fn attach(thread_id: u32) -> io::Result<Self> {
        if interrupt_thread(thread_id)?.is_some() {
            return Err(io::Error::other("the caller has a debugger"));
        }
        Ok(Self { thread_id, debugger: None })
    }

    /// Runs `action` once the caller has stopped or exited.
    pub(crate) fn run_after_call(self, action: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        if self.debugger.is_some() {
            let is_in_call =
                |status: ThreadStatus| status.tracer_id.is_some() && !status.is_stopped;
            while ThreadStatus::read(self.thread_id).is_ok_and(is_in_call) {
                thread::sleep(POLL_INTERVAL);
            }
            return action();
        }
        let thread = Pid::from_raw(self.thread_id as i32);
        let signal = match waitpid(thread, Some(WaitPidFlag::__WALL))? {
            WaitStatus::Stopped(_, signal) => Some(signal),
            _ => None,
        };
        let result = action();
        // This fails only if the caller has been killed.
        let _ = ptrace::detach(thread, signal);
        result
    }
}

/// Replaces a count below `expected_count` with `result`, and returns that count. Only the action of
/// [`CallerStop::run_after_call`] can call it, and it fails under a debugger.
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
    /// The result with which the kernel restarts a call, whichever signals are pending.
    const ERESTARTNOINTR: i64 = -513;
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

/// Attaches to `thread_id` and makes it stop before it returns to user space. If it has a debugger,
/// returns the thread ID of that instead.
fn interrupt_thread(thread_id: u32) -> io::Result<Option<u32>> {
    let thread = Pid::from_raw(thread_id as i32);
    let mut attempt_count = 1;
    while let Err(error) = ptrace::seize(thread, ptrace::Options::empty()) {
        if let Some(tracer_id) = ThreadStatus::read(thread_id)?.tracer_id {
            return Ok(Some(tracer_id));
        }
        if attempt_count == MAX_ATTACH_COUNT {
            return Err(error.into());
        }
        attempt_count += 1;
    }
    ptrace::interrupt(thread)?;
    Ok(None)
}

/// Concurrent callers share the stop, because one may hold a lock of the file that another needs.
fn stop_debugger(thread_id: u32) -> io::Result<Arc<mpsc::Sender<()>>> {
    let mut debuggers = STOPPED_DEBUGGERS.lock();
    debuggers.retain(|&id, _| ThreadStatus::read(id).is_ok());
    if let Some(sender) = debuggers.get(&thread_id).and_then(Weak::upgrade) {
        return Ok(sender);
    }
    let ((result_sender, result), (sender, release)) = (mpsc::channel(), mpsc::channel());
    thread::Builder::new().spawn(move || {
        let (mut result, start) = (interrupt_thread(thread_id), Instant::now());
        while matches!(result, Ok(Some(_))) && start.elapsed() < DETACH_TIMEOUT {
            thread::sleep(POLL_INTERVAL);
            result = interrupt_thread(thread_id);
        }
        let _ = result_sender.send(result);
        let _ = release.recv();
    })?;
    if result.recv().map_err(io::Error::other)??.is_some() {
        return Err(io::Error::other("the debugger of the caller has a debugger"));
    }
    let sender = Arc::new(sender);
    debuggers.insert(thread_id, Arc::downgrade(&sender));
    Ok(sender)
}
