//! `mount`.

use std::os::fd::RawFd;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use piecelog_client::{Client, ClientOptions, Environment, MAX_TIMEOUT, load_config};
use piecelog_fuse::{
    MountOptions, adopt_stored_groups, drop_capabilities, run_guard_holder, serve_mount,
};
use tokio::time::Instant;

use crate::arguments::GlobalOptions;
use crate::process::{listen_for_termination, reload_on_hangup, run_service};

/// One mount serves a whole machine, so a write may buffer more than in a client library.
const MAX_CONCURRENT_UPLOADS: usize = 48;

#[derive(Args)]
pub struct MountCommand {
    /// An existing directory
    directory: PathBuf,
    /// A removed option, which gives an error
    #[arg(long, hide = true)]
    batch_writes: bool,
    /// Accept calls whose length cannot be determined, although a large write then becomes several
    /// versions and a large read may span versions
    #[arg(long)]
    allow_split_calls: bool,
    /// Open files read-write without CAP_SYS_ADMIN, although sendfile, splice and copy_file_range
    /// from them may then miss recent writes of other processes
    #[arg(long)]
    allow_cached_size: bool,
    /// Let other users access the mount, subject to file modes
    #[arg(long)]
    allow_other: bool,
    /// Refuse all changes
    #[arg(long)]
    read_only: bool,
}

#[derive(Args)]
pub struct GuardHolderCommand {
    /// The inherited inotify descriptor
    unmount_watch: RawFd,
    /// The inherited fanotify descriptors
    groups: Vec<RawFd>,
}

impl GuardHolderCommand {
    pub fn run(self) -> Result<()> {
        // SAFETY: Nothing else uses inherited descriptors.
        Ok(unsafe { run_guard_holder(self.unmount_watch, &self.groups) }?)
    }
}

impl MountCommand {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let Self {
            directory,
            batch_writes,
            allow_split_calls,
            allow_cached_size,
            allow_other,
            read_only,
        } = self;
        ensure!(
            !batch_writes,
            "--batch-writes has been removed, because it could lose data; omit it, and write in \
             larger calls, with collective MPI-IO, or in one transaction of the client library"
        );
        let mount_options =
            MountOptions { allow_split_calls, allow_cached_size, allow_other, read_only };
        drop_capabilities().context("cannot drop capabilities")?;
        // SAFETY: Nothing else uses inherited descriptors. Their callers must not wait for a cluster.
        unsafe { adopt_stored_groups() }.context("cannot adopt the descriptors in LISTEN_FDS")?;
        let access = load_config(options.config.as_deref())?;
        run_service(async {
            let environment = Environment::from_current_runtime();
            let start_deadline = Instant::now() + options.get_client_options().timeout;
            let client_options = ClientOptions {
                // Programs such as Open MPI ignore the error of a call that has timed out.
                timeout: options.timeout.unwrap_or(MAX_TIMEOUT),
                max_concurrent_uploads: MAX_CONCURRENT_UPLOADS,
                ..options.get_client_options()
            };
            let client = Client::new_unconnected(environment, access, client_options)?;
            client.router().fetch_first_map(start_deadline).await?;
            let reloads = reload_on_hangup(|| Ok(client.reload_config()?))?;
            let termination = listen_for_termination()?;
            let mount = serve_mount(client.clone(), &directory, mount_options, termination);
            let result = tokio::select! {
                result = mount => result,
                never = reloads => match never {},
            };
            client.close().await;
            result.with_context(|| format!("the mount on {directory:?} failed"))
        })
    }
}
