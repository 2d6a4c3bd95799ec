//! Mounts the file system, serves it, and unmounts it.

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
use crate::mount::{Mount, MountOptions};
use crate::mount_point::MountPoint;
use crate::service_manager::report_readiness;

/// The number of threads that copy requests from the kernel.
const SESSION_THREAD_COUNT: usize = 4;
const READAHEAD_KIB: &str = "1024";

/// Serves the store on `directory` until it is unmounted or `termination` resolves.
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
    let mount = Arc::new(Mount::new(client, &mount_point.path, options));
    let adapter = AsyncAdapter::with_runtime(Dispatcher(mount.clone()), Handle::current());
    let path = directory.to_owned();
    let mut session =
        spawn_blocking(move || Session::new(adapter, path, &build_config(options))).await??;
    mount.notifier.get_or_init(|| session.notifier());
    let unmounter = session.unmount_callable();
    let (root, device) = mount_point.open_root()?;
    let requests = spawn_blocking(|| session.run());
    // On another file system, the guard would block every read.
    mount.start_read_guard(format!("/proc/self/fd/{}", root.as_raw_fd()).into()).await;
    drop(root);
    tracing::info!(?directory, "mounted");

    let _ = mount.device.set(device);
    if let Err(error) = raise_readahead(device) {
        tracing::info!(%error, "sequential reads use the default readahead of the kernel");
    }
    report_readiness();
    tokio::select! {
        result = requests => return result?,
        () = termination => mount.prepare_unmount().await,
        _ = mount.held_files.renew_holds() => {}
    }
    spawn_blocking(move || mount_point.unmount(device, unmounter)).await?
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

/// The FUSE handshake can only lower the readahead of a mount. Raising it needs root.
fn raise_readahead(device: u64) -> io::Result<()> {
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    fs::write(format!("/sys/class/bdi/{major}:{minor}/read_ahead_kb"), READAHEAD_KIB)
}
