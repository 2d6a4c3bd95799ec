//! The holder process, which replaces a mount that is killed or crashes.
//!
//! It has the FUSE connection, the fanotify groups and the [`SavedState`] open, so calls stay blocked.
//! Once it gets the lock of that state, it executes the mount's command again. If it cannot, it closes
//! the connection, which fails all calls, and denies the reads that Linux would answer from its cache.

use std::ffi::OsString;
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::sched::{CloneFlags, setns, unshare};
use nix::sys::signal::{SigHandler, Signal, signal};
use serde::{Deserialize, Serialize};

use crate::dispatch::handshake::KernelOffer;
use crate::kernel_cache::guard_descriptors::{GuardDescriptors, deny_events};
use crate::saved_state::{SavedState, StateKey};
use crate::session::connection::is_connected;

/// The subcommand under which the executable must call [`run_holder`] with its argument.
pub const HOLDER_COMMAND: &str = "mount-holder";
/// Gives a successor the descriptor of the [`SavedState`].
const STATE_VARIABLE: &str = "PIECELOG_MOUNT_STATE";
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// The mount is not restarted after this many consecutive failures, each within [`MIN_UPTIME`].
const MAX_EARLY_FAILURE_COUNT: u32 = 10;
const MIN_UPTIME: Duration = Duration::from_secs(5);

/// The descriptors have the same numbers in the holder and in the successor.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SavedSession {
    pub(crate) arguments: Vec<OsString>,
    pub(crate) directory: OsString,
    pub(crate) device: u64,
    /// Absent if the kernel cannot repeat requests.
    pub(crate) connection: Option<(RawFd, KernelOffer)>,
    pub(crate) guard: Option<GuardDescriptors>,
    pub(crate) early_failure_count: u32,
    pub(crate) is_terminated: bool,
}

/// The killed mount that this process continues.
pub struct Predecessor {
    pub(crate) state: SavedState,
    pub(crate) session: SavedSession,
}

impl Predecessor {
    /// Returns `None` unless a holder has executed this process. Otherwise it starts the next holder.
    ///
    /// # Safety
    ///
    /// Nothing else in the process may own inherited descriptors.
    pub unsafe fn adopt() -> io::Result<Option<Self>> {
        let Ok(descriptor) = env::var(STATE_VARIABLE) else { return Ok(None) };
        // SAFETY: The caller transfers the ownership.
        let file = unsafe { File::from_raw_fd(descriptor.parse().map_err(io::Error::other)?) };
        let state = SavedState::acquire(file)?;
        let session = state.find_value(StateKey::Session).ok_or(io::ErrorKind::InvalidData)?;
        state.begin_generation();
        start_holder(&state)?;
        rustix::thread::set_name(c"piecelog")?;
        Ok(Some(Self { state, session }))
    }
}

/// Starts a holder, and replaces it whenever it exits. It inherits each descriptor without `FD_CLOEXEC`.
pub(crate) fn start_holder(state: &SavedState) -> io::Result<()> {
    let mut command = build_own_command();
    command.arg(HOLDER_COMMAND).arg(state.as_fd().as_raw_fd().to_string());
    command.process_group(0).stdin(Stdio::null()).stdout(Stdio::null());
    let mut holder = Ok(command.spawn()?);
    let restart_holder = move || {
        loop {
            let status = holder.and_then(|mut process: std::process::Child| process.wait());
            tracing::warn!(?status, "restarting the holder process");
            thread::sleep(RESTART_DELAY);
            holder = command.spawn();
        }
    };
    thread::Builder::new().spawn(restart_holder).map(drop)
}

/// Waits for the exit of the mount whose [`SavedState`] is `descriptor`.
///
/// # Safety
///
/// Nothing else in the process may own inherited descriptors, or handle signals.
pub unsafe fn run_holder(descriptor: RawFd) -> io::Result<()> {
    for number in [Signal::SIGHUP, Signal::SIGINT, Signal::SIGTERM] {
        // SAFETY: This installs no handler.
        unsafe { signal(number, SigHandler::SigIgn) }?;
    }
    // `killall piecelog` then spares the holder.
    rustix::thread::set_name(c"mount-holder")?;
    let start_time = Instant::now();
    // SAFETY: The caller transfers the ownership.
    let state = SavedState::acquire(unsafe { File::from_raw_fd(descriptor) })?;
    // A mount that exits without open files removes this record.
    let Some(mut session) = state.find_value::<SavedSession>(StateKey::Session) else {
        return Ok(());
    };
    // SAFETY: Likewise.
    let connection = session.connection.map(|(number, _)| unsafe { OwnedFd::from_raw_fd(number) });
    let is_early = start_time.elapsed() < MIN_UPTIME;
    session.early_failure_count = if is_early { session.early_failure_count + 1 } else { 0 };
    if connection.as_ref().is_some_and(is_connected) {
        if session.early_failure_count < MAX_EARLY_FAILURE_COUNT {
            state.save_value(StateKey::Session, &session);
            let mut command = build_own_command();
            let error =
                command.args(&session.arguments).env(STATE_VARIABLE, descriptor.to_string()).exec();
            tracing::error!(%error, "cannot restart the mount");
        } else {
            tracing::error!(
                "the mount has failed {MAX_EARLY_FAILURE_COUNT} times, so its calls fail"
            );
        }
    }
    drop(connection);
    // systemd keeps the groups itself, and restarts the service only once the holder has exited.
    let Some(guard) = session.guard.filter(|_| env::var_os("NOTIFY_SOCKET").is_none()) else {
        return Ok(());
    };
    rustix::stdio::dup2_stderr(File::options().write(true).open("/dev/null")?)?;
    env::set_current_dir("/")?;
    // After a failure, the holder exits only once the mount is removed explicitly.
    let _ = leave_mount_namespace();
    // SAFETY: Likewise.
    let (unmount_watch, groups) = unsafe { guard.adopt() };
    deny_events(&unmount_watch, &groups)
}

/// The executable may have been replaced, but only its own version can read the saved state.
fn build_own_command() -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("piecelog");
    command
}

/// Moves this thread to an empty mount namespace. As the last member of its namespace, it would keep
/// the file system mounted, and so never exit.
fn leave_mount_namespace() -> io::Result<()> {
    let namespace = File::open("/proc/thread-self/ns/mnt")?;
    unshare(CloneFlags::CLONE_NEWNS)?;
    // Without `MS_PRIVATE`, the unmount would propagate to other namespaces.
    mount(None::<&str>, "/", None::<&str>, MsFlags::MS_REC | MsFlags::MS_PRIVATE, None::<&str>)
        .and_then(|()| umount2("/", MntFlags::MNT_DETACH))
        .or_else(|_| setns(namespace, CloneFlags::CLONE_NEWNS))?;
    Ok(())
}
