//! Signals to a node process that another program may have started.
//!
//! A PID can be reused, so a process is identified by its PID, its start time and the boot ID.
//! Signals go through a pidfd that was opened before those were compared, so they cannot reach any
//! other process.

use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, WaitId, WaitIdOptions};
use serde::{Deserialize, Serialize};

/// A killed process exits once its pending disk operations have completed.
const KILL_TIMEOUT: Duration = Duration::from_secs(60);

/// Distinguishes a process from all others that had the same PID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StartTime {
    boot_id: String,
    clock_ticks: u64,
}

impl StartTime {
    pub(crate) fn read(pid: i32) -> Result<Self> {
        Ok(Self {
            boot_id: procfs::sys::kernel::random::boot_id()?,
            clock_ticks: procfs::process::Process::new(pid)?.stat()?.starttime,
        })
    }
}

pub(crate) struct Process {
    pid: i32,
    pidfd: OwnedFd,
}

impl Process {
    /// Returns the process if it is running. If it has been sent SIGKILL, this waits until it has
    /// released its port and files, and returns `None`.
    pub(crate) fn find(pid: i32, start_time: &StartTime) -> Result<Option<Self>> {
        let positive_pid =
            Pid::from_raw(pid.max(0)).with_context(|| format!("invalid pid {pid}"))?;
        let process = match rustix::process::pidfd_open(positive_pid, PidfdFlags::empty()) {
            Ok(pidfd) => Self { pid, pidfd },
            // The last two mean that the number now identifies a thread.
            Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) => return Ok(None),
            Err(error) => return Err(error).context(format!("cannot open process {pid}")),
        };
        match StartTime::read(pid) {
            Ok(actual) if actual != *start_time => return Ok(None),
            Err(error) if !process.wait_for_exit(Duration::ZERO)? => return Err(error),
            _ => {}
        }
        let timeout = if process.has_pending_sigkill() { KILL_TIMEOUT } else { Duration::ZERO };
        Ok((!process.wait_for_exit(timeout)?).then_some(process))
    }

    fn has_pending_sigkill(&self) -> bool {
        let status = procfs::process::Process::new(self.pid).and_then(|process| process.status());
        status.is_ok_and(|status| status.shdpnd & (1 << (Signal::KILL.as_raw() - 1)) != 0)
    }

    pub(crate) fn send_signal(&self, signal: Signal) -> Result<()> {
        match rustix::process::pidfd_send_signal(&self.pidfd, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).context(format!("cannot signal process {}", self.pid)),
        }
    }

    /// Sends SIGSTOP and waits for its effect, because all threads run until one has dequeued it.
    pub(crate) fn pause(&self) -> Result<()> {
        self.send_signal(Signal::STOP)?;
        let start_time = std::time::Instant::now();
        let is_stopped = || {
            let stat = procfs::process::Process::new(self.pid).and_then(|process| process.stat());
            stat.is_ok_and(|stat| stat.state == 'T')
        };
        while !is_stopped() && !self.wait_for_exit(Duration::from_millis(1))? {
            ensure!(
                start_time.elapsed() < KILL_TIMEOUT,
                "process {} is still running {KILL_TIMEOUT:?} after SIGSTOP",
                self.pid
            );
        }
        Ok(())
    }

    /// Returns whether the process exited within `timeout`.
    fn wait_for_exit(&self, timeout: Duration) -> Result<bool> {
        let mut descriptors = [PollFd::new(&self.pidfd, PollFlags::IN)];
        let timeout = timeout.try_into()?;
        let poll = || rustix::event::poll(&mut descriptors, Some(&timeout));
        let has_exited = rustix::io::retry_on_intr(poll)? > 0;
        if has_exited {
            // This reaps a child process, and fails harmlessly for any other.
            let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
            let _ = rustix::process::waitid(WaitId::PidFd(self.pidfd.as_fd()), options);
        }
        Ok(has_exited)
    }
}

/// Sends SIGKILL to all `processes` at once, and waits until they have exited.
pub(crate) fn kill_processes(processes: &[Process]) -> Result<()> {
    processes.iter().try_for_each(|process| process.send_signal(Signal::KILL))?;
    for process in processes {
        ensure!(
            process.wait_for_exit(KILL_TIMEOUT)?,
            "process {} is still running {KILL_TIMEOUT:?} after SIGKILL",
            process.pid
        );
    }
    Ok(())
}

/// Sends SIGTERM to all `processes`, and kills those that have not exited after `timeout`.
pub(crate) fn terminate_processes(processes: &[Process], timeout: Duration) -> Result<()> {
    for process in processes {
        process.send_signal(Signal::TERM)?;
        process.send_signal(Signal::CONT)?;
    }
    let start_time = std::time::Instant::now();
    for process in processes {
        process.wait_for_exit(timeout.saturating_sub(start_time.elapsed()))?;
    }
    kill_processes(processes)
}

#[cfg(test)]
mod tests {
    use std::process::{Child, Command};

    use super::*;

    fn spawn_child() -> (Child, i32, StartTime) {
        let child = Command::new("sleep").arg("60").spawn().unwrap();
        let pid = child.id() as i32;
        (child, pid, StartTime::read(pid).unwrap())
    }

    #[test]
    fn reused_pid_is_not_found() {
        let (_child, pid, start_time) = spawn_child();
        let earlier = StartTime { clock_ticks: start_time.clock_ticks - 1, ..start_time.clone() };
        let other_boot = StartTime { boot_id: "other".to_owned(), ..start_time.clone() };
        assert!(Process::find(pid, &earlier).unwrap().is_none());
        assert!(Process::find(pid, &other_boot).unwrap().is_none());
        kill_processes(&[Process::find(pid, &start_time).unwrap().unwrap()]).unwrap();
    }

    #[test]
    fn process_is_stopped_when_pause_returns() {
        let (_child, pid, start_time) = spawn_child();
        let process = Process::find(pid, &start_time).unwrap().unwrap();
        process.pause().unwrap();
        assert_eq!(procfs::process::Process::new(pid).unwrap().stat().unwrap().state, 'T');
        kill_processes(&[process]).unwrap();
    }

    #[test]
    fn process_is_not_found_immediately_after_sigkill() {
        let (mut child, pid, start_time) = spawn_child();
        child.kill().unwrap();
        assert!(Process::find(pid, &start_time).unwrap().is_none());
    }
}
