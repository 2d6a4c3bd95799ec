//! Mounts the file system, serves it, and unmounts it.

pub(crate) mod mount_point;
pub(crate) mod privileges;

use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use fuser::asynchronous::AsyncAdapter;
use fuser::{Config, MountOption, Session, SessionACL};
use piecelog_client::Client;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use crate::dispatch::Dispatcher;
use crate::dispatch::waiting::WaitingDispatcher;
use crate::files::Files;
use crate::kernel_cache::KernelState;
use crate::kernel_cache::service_manager::report_readiness;
use crate::options::MountOptions;
use crate::session::mount_point::MountPoint;

/// The number of threads that copy requests from the kernel.
const SESSION_THREAD_COUNT: usize = 4;
const READAHEAD_KIB: &str = "1024";

/// Serves the store on `directory` until it is unmounted. Once `termination` resolves, it detaches
/// the mount, and serves it until the last file is closed.
pub async fn serve_mount(
    client: Client,
    directory: &Path,
    options: MountOptions,
    termination: impl Future<Output = ()>,
) -> io::Result<()> {
    if !fs::metadata(directory)?.is_dir() {
        return Err(io::ErrorKind::NotADirectory.into());
    }
    let mount_point = MountPoint::open(directory)?;
    let kernel = Arc::new(KernelState::new(&mount_point.path, options));
    let files = Arc::new(Files::new(client.clone(), kernel.clone()));
    let dispatcher = WaitingDispatcher::new(Dispatcher::new(client, kernel.clone(), files.clone()));
    let adapter = AsyncAdapter::with_runtime(dispatcher.clone(), Handle::current());
    let path = directory.to_owned();
    let mut session =
        spawn_blocking(move || Session::new(adapter, path, &build_config(options))).await??;
    kernel.notifier.get_or_init(|| session.notifier());
    let unmounter = session.unmount_callable();
    let (root, device) = mount_point.open_root()?;
    let requests = spawn_blocking(|| session.run());
    // On another file system, the guard would block every read.
    kernel.start_read_guard(format!("/proc/self/fd/{}", root.as_raw_fd()).into()).await;
    drop(root);
    tracing::info!(?directory, "mounted");

    let _ = kernel.device.set(device);
    if let Err(error) = raise_readahead(device) {
        tracing::info!(%error, "sequential reads use the default readahead of the kernel");
    }
    report_readiness();
    let stop = async {
        termination.await;
        spawn_blocking(move || mount_point.unmount(device, unmounter)).await??;
        tracing::info!(
            open_count = dispatcher.count_opens(),
            "detached; exiting after the last close"
        );
        dispatcher.stop_when_idle().await;
        Ok(())
    };
    let result = tokio::select! {
        result = requests => result?,
        result = stop => result,
        () = files.held_files.renew_holds() => Ok(()),
    };
    files.held_files.release_holds().await;
    result
}

fn build_config(options: MountOptions) -> Config {
    let mut config = Config::default();
    config.mount_options = vec![
        MountOption::FSName("piecelog".to_owned()),
        MountOption::Subtype("piecelog".to_owned()),
        MountOption::DefaultPermissions,
        MountOption::NoAtime,
        if options.read_only { MountOption::RO } else { MountOption::RW },
    ];
    config.acl = if options.allow_other { SessionACL::All } else { SessionACL::Owner };
    config.n_threads = Some(SESSION_THREAD_COUNT);
    config
}

/// The FUSE handshake can only lower the readahead of a kernel. Raising it needs root.
fn raise_readahead(device: u64) -> io::Result<()> {
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    fs::write(format!("/sys/class/bdi/{major}:{minor}/read_ahead_kb"), READAHEAD_KIB)
}
