//! Lets the command return once a background process has mounted the store.

use std::fs::File;
use std::io::{self, IsTerminal, PipeWriter, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::process;

use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, fork, setsid};
use rustix::fs::{FileType, fstat};
use rustix::stdio::{dup2_stderr, dup2_stdin, dup2_stdout};

/// The process that waits until the mount is ready.
pub struct WaitingParent {
    pipe: PipeWriter,
    /// The standard error, which is restored unless the mount becomes ready.
    original_log: Option<OwnedFd>,
}

impl Drop for WaitingParent {
    fn drop(&mut self) {
        let _ = self.original_log.take().map(dup2_stderr);
    }
}

impl WaitingParent {
    /// Returns only in a new process. The calling one prints its ID and exits once it is ready, or
    /// exits with its status if it fails.
    ///
    /// # Safety
    ///
    /// The process must have only one thread.
    pub unsafe fn fork() -> io::Result<Self> {
        let (mut reader, writer) = io::pipe()?;
        // SAFETY: The caller guarantees that no other thread holds a lock.
        let ForkResult::Parent { child } = (unsafe { fork() })? else {
            setsid()?;
            return Ok(Self { pipe: writer, original_log: None });
        };
        drop(writer);
        if reader.read_exact(&mut [0]).is_ok() {
            writeln!(io::stdout(), "{child}")?;
            process::exit(0);
        }
        process::exit(if let WaitStatus::Exited(_, code) = waitpid(child, None)? {
            code
        } else {
            1
        })
    }

    /// Closes the standard streams, whose readers would wait for their end. The log continues only in a
    /// file or a socket. Must precede the start of helper threads and of the holder, which copy the streams.
    pub(crate) fn release_streams(&mut self) -> io::Result<()> {
        let null = File::options().read(true).write(true).open("/dev/null")?;
        dup2_stdin(&null)?;
        dup2_stdout(&null)?;
        let is_pipe = FileType::from_raw_mode(fstat(io::stderr())?.st_mode) == FileType::Fifo;
        if is_pipe || io::stderr().is_terminal() {
            self.original_log = Some(io::stderr().as_fd().try_clone_to_owned()?);
            dup2_stderr(&null)?;
        }
        Ok(())
    }

    pub(crate) fn report_readiness(mut self) {
        self.original_log = None;
        // The parent may have been killed.
        let _ = self.pipe.write_all(&[0]);
    }
}
