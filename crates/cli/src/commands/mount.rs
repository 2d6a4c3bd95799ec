//! `mount`.

use std::net::SocketAddr;
use std::os::fd::RawFd;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use piecelog_client::{Client, ClientOptions, Environment, MAX_TIMEOUT, load_config};
use piecelog_fuse::{
    MountOptions, Predecessor, WaitingParent, adopt_stored_groups, drop_capabilities, resume_mount,
    run_holder, serve_mount,
};
use tokio::time::Instant;

use crate::arguments::GlobalOptions;
use crate::process::{listen_for_termination, reload_on_hangup, run_service};

/// One mount serves a whole machine, so a write may buffer more than in a client library.
const MAX_CONCURRENT_UPLOADS: usize = 48;

#[derive(Args)]
pub struct MountCommand {
    /// An empty directory
    directory: PathBuf,
    /// Mount only this directory of the store
    #[arg(long, value_name = "PATH")]
    subdirectory: Option<String>,
    /// Serve /metrics on this IP address and port, without a token
    #[arg(long, value_name = "ADDRESS")]
    metrics_address: Option<SocketAddr>,
    /// Return once the store is mounted, and print the ID of the process that serves it
    #[arg(long)]
    background: bool,
    /// Buffer the writes to a file that no other client uses, and commit them within 1 s and at fsync
    /// and close; a failure of this machine can then lose writes that have returned
    #[arg(long)]
    write_back: bool,
    /// A removed option, which gives an error
    #[arg(long, hide = true)]
    batch_writes: bool,
    /// Accept calls whose length cannot be determined, although a large write then becomes several
    /// versions and a large read may span versions
    #[arg(long)]
    allow_split_calls: bool,
    /// Open files read-write without CAP_SYS_ADMIN, although they then cannot be mapped, and
    /// a copy from them may end before recent appends of other processes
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
pub struct HolderCommand {
    /// The inherited descriptor of the mount's state
    state: RawFd,
}

impl HolderCommand {
    pub fn run(self) -> Result<()> {
        // SAFETY: Nothing else uses inherited descriptors or handles signals.
        Ok(unsafe { run_holder(self.state) }?)
    }
}

impl MountCommand {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        let Self {
            directory,
            subdirectory,
            metrics_address,
            background,
            write_back,
            batch_writes,
            allow_split_calls,
            allow_cached_size,
            allow_other,
            read_only,
        } = self;
        ensure!(
            !batch_writes,
            "--batch-writes has been removed, because it could lose data; omit it, or pass --write-back"
        );
        let mount_options = MountOptions {
            allow_split_calls,
            allow_cached_size,
            write_back,
            allow_other,
            read_only,
            metrics_address,
        };
        drop_capabilities().context("cannot drop capabilities")?;
        // SAFETY: Nothing else uses inherited descriptors.
        let predecessor = unsafe { Predecessor::adopt() }.context("cannot resume the mount")?;
        // SAFETY: Without a predecessor, no thread has been started.
        let parent =
            (background && predecessor.is_none()).then(|| unsafe { WaitingParent::fork() });
        let parent = parent.transpose().context("cannot start a background process")?;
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
                checks_modes: true,
                writes_unlinked_files: true,
                ..options.get_client_options()
            };
            let client = Client::new_unconnected(environment, access, client_options)?;
            if predecessor.is_none() {
                client.router().fetch_first_map(start_deadline).await?;
            }
            let reloads = reload_on_hangup(|| Ok(client.reload_config()?))?;
            let termination = listen_for_termination()?;
            let mount = async {
                match predecessor {
                    None => {
                        serve_mount(
                            client.clone(),
                            subdirectory.as_deref(),
                            &directory,
                            mount_options,
                            parent,
                            termination,
                        )
                        .await
                    }
                    Some(predecessor) => {
                        resume_mount(client.clone(), predecessor, mount_options, termination).await
                    }
                }
            };
            let result = tokio::select! {
                result = mount => result,
                never = reloads => match never {},
            };
            client.close().await;
            result.with_context(|| format!("the mount on {directory:?} failed"))
        })
    }
}
