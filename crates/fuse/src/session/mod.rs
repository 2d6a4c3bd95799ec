//! Mounts the file system or resumes a killed mount, serves it, and unmounts it.

pub(crate) mod adapter;
pub(crate) mod background;
pub(crate) mod connection;
pub(crate) mod holder;
pub(crate) mod kernel_support;
pub(crate) mod metrics_server;
pub(crate) mod mount_point;
pub(crate) mod polling;
pub(crate) mod privileges;

use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;
use std::{env, fs, io};

use fuser::{INodeNo, Session};
use futures::future::OptionFuture;
use piecelog_client::{Client, Location, MAX_TIMEOUT};
use rustix::io::{FdFlags, fcntl_setfd};
use tokio::net::TcpListener;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::Instant;

use crate::dispatch::Dispatcher;
use crate::dispatch::waiting::WaitingDispatcher;
use crate::files::Files;
use crate::kernel_cache::KernelState;
use crate::kernel_cache::nodes::Node;
use crate::kernel_cache::service_manager::report_readiness;
use crate::options::MountOptions;
use crate::saved_state::{SavedState, StateKey};
use crate::session::adapter::Adapter;
use crate::session::background::WaitingParent;
use crate::session::connection::{resume_session, start_session};
use crate::session::holder::{Predecessor, SavedSession, start_holder};
use crate::session::kernel_support::check_system_calls;
use crate::session::metrics_server::{bind_listener, serve_metrics};
use crate::session::mount_point::{check_mount_point, detach_mount};
use crate::session::polling::RequestPoller;

const READAHEAD_KIB: &str = "1024";

/// Serves `subdirectory` of the store, or else its root, on `directory` until it is unmounted. Once `termination` resolves, it unmounts
/// as soon as no file is open.
pub async fn serve_mount(
    client: Client,
    subdirectory: Option<&str>,
    directory: &Path,
    options: MountOptions,
    mut parent: Option<WaitingParent>,
    termination: impl Future<Output = ()>,
) -> io::Result<()> {
    check_system_calls()?;
    let directory = check_mount_point(directory)?;
    let listener =
        OptionFuture::from(options.metrics_address.map(bind_listener)).await.transpose()?;
    let state = SavedState::create()?;
    // The root of the store needs no root group.
    if let Some(path) = subdirectory.filter(|&path| path != "/") {
        let root = find_root(&client, path).await.map_err(io::Error::other)?;
        state.save_value(StateKey::Directory { number: INodeNo::ROOT.0 }, &root);
    }
    parent.as_mut().map_or(Ok(()), WaitingParent::release_streams)?;
    let layers = Layers::new(client, state, &directory, options);
    layers.waiting.accept_requests();
    let (adapter, path) =
        (Adapter::new(layers.waiting.clone(), layers.poller.clone()), directory.clone());
    let (session, mount) = spawn_blocking(move || start_session(adapter, &path, options)).await??;
    let offer = layers.waiting.get_kernel_offer();
    let connection = offer.can_resend().then(|| (session.as_fd().as_raw_fd(), offer));
    if connection.is_some() {
        fcntl_setfd(&session, FdFlags::empty())?;
    }
    let (device, requests) = (mount.device, layers.run_session(session, mount.device));
    // On another file system, the guard would block every read.
    let root_path = format!("/proc/self/fd/{}", mount.root.as_raw_fd());
    let guard = layers.kernel.start_read_guard(root_path.into()).await;
    if let Err(error) = raise_readahead(device) {
        tracing::info!(%error, "sequential reads use the default readahead of the kernel");
    }
    mount.attach(&directory)?;
    tracing::info!(?directory, "mounted");

    let arguments = env::args_os().skip(1).collect();
    let saved = SavedSession {
        arguments,
        directory: directory.into(),
        device,
        connection,
        guard,
        early_failure_count: 0,
        is_terminated: false,
    };
    layers.kernel.saved.save_value(StateKey::Session, &saved);
    if let Err(error) = start_holder(&layers.kernel.saved) {
        return detach_mount(saved.directory.as_ref(), device).and(Err(error));
    }
    parent.into_iter().for_each(WaitingParent::report_readiness);
    report_readiness();
    layers.serve_requests(saved, requests, listener, termination).await
}

/// Like [`serve_mount`], for the mount of `predecessor`. `client` need not be connected yet.
pub async fn resume_mount(
    client: Client,
    Predecessor { state, session: saved }: Predecessor,
    options: MountOptions,
    termination: impl Future<Output = ()>,
) -> io::Result<()> {
    let (descriptor, offer) = saved.connection.ok_or(io::ErrorKind::Unsupported)?;
    // SAFETY: `Predecessor::adopt` has taken the ownership of inherited descriptors.
    let connection = unsafe { OwnedFd::from_raw_fd(descriptor) };
    let layers = Layers::new(client.clone(), state, saved.directory.as_ref(), options);
    let opens = layers.waiting.dispatcher.inherit_opens();
    let adapter = Adapter::new(layers.waiting.clone(), layers.poller.clone());
    // Each later holder inherits `connection`.
    let duplicate = connection.try_clone()?;
    let session = spawn_blocking(move || resume_session(adapter, duplicate, offer, options));
    let requests = layers.run_session(session.await??, saved.device);
    report_readiness();

    // Meanwhile, the requests of killed callers get their responses.
    let (guard, directory) = (saved.guard, saved.directory.clone());
    let restore_state = async {
        client
            .router()
            .fetch_first_map(Instant::now() + MAX_TIMEOUT)
            .await
            .map_err(io::Error::other)?;
        layers.waiting.dispatcher.restore_opens(opens).await?;
        layers.kernel.resume_read_guard(guard).await?;
        layers.waiting.accept_requests();
        tracing::warn!(?directory, "resumed the mount of a process that was killed or has crashed");
        layers.waiting.dispatcher.refresh_restored_sizes().await;
        Ok(())
    };
    tokio::select! {
        result = layers.serve_requests(saved, requests, None, termination) => result,
        Err(error) = restore_state => Err(error),
    }
}

struct Layers {
    client: Client,
    kernel: Arc<KernelState>,
    files: Arc<Files>,
    waiting: WaitingDispatcher,
    poller: Arc<RequestPoller>,
}

impl Layers {
    fn new(client: Client, state: SavedState, directory: &Path, options: MountOptions) -> Self {
        let kernel = Arc::new(KernelState::new(Arc::new(state), directory, options));
        // Closing the state would start the holder before this process has exited.
        std::mem::forget(kernel.saved.clone());
        let files = Arc::new(Files::new(client.clone(), kernel.clone()));
        let waiting =
            WaitingDispatcher::new(Dispatcher::new(client.clone(), kernel.clone(), files.clone()));
        Self { client, kernel, files, waiting, poller: Arc::default() }
    }

    fn run_session(&self, session: Session<Adapter>, device: u64) -> JoinHandle<io::Result<()>> {
        self.kernel.notifier.get_or_init(|| session.notifier());
        let _ = self.kernel.device.set(device);
        // SAFETY: Each session thread shares the ownership of the descriptor.
        unsafe { self.poller.set_connection(session.as_fd().as_raw_fd()) };
        spawn_blocking(|| session.run())
    }

    async fn serve_requests(
        &self,
        mut saved: SavedSession,
        requests: JoinHandle<io::Result<()>>,
        listener: Option<TcpListener>,
        termination: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let unmount = async {
            let result = requests.await?;
            // A closed file can still have a buffer, because an exiting process does not wait for an outage.
            self.client.commit_buffers().await.map_err(io::Error::other).and(result)
        };
        let stop = async {
            if !saved.is_terminated {
                termination.await;
                saved.is_terminated = true;
                self.kernel.saved.save_value(StateKey::Session, &saved);
            }
            let open_count = self.waiting.dispatcher.count_opens();
            tracing::info!(open_count, "unmounting after the last close");
            // A running job would create its next file in the directory below the mount.
            self.waiting.wait_for_last_close().await;
            let detach = move || detach_mount(saved.directory.as_ref(), saved.device);
            if let Err(error) = spawn_blocking(detach).await? {
                tracing::error!(%error, "cannot detach the mount");
            }
            self.waiting.stop_when_idle().await;
            self.kernel.saved.remove_values(StateKey::Session..=StateKey::Session);
            self.client.commit_buffers().await.map_err(io::Error::other)
        };
        let result = tokio::select! {
            result = unmount => result,
            result = stop => result,
            () = serve_metrics(&self.waiting.dispatcher, self.kernel.options.metrics_address, listener) => Ok(()),
            () = self.files.held_files.renew_holds() => Ok(()),
            () = self.files.names.maintain_lease(|| self.files.held_files.send_new_holds()) => Ok(()),
        };
        tokio::join!(self.files.names.close(), self.files.held_files.release_holds());
        result
    }
}

async fn find_root(client: &Client, path: &str) -> piecelog_client::Result<Node> {
    let entry = client.resolve_location(&Location::parse(path)?, false).await?.inode;
    if !entry.is_directory() {
        return Err(piecelog_proto::format_error!(
            NotADirectory,
            "--subdirectory {path:?} is no directory"
        ));
    }
    Ok(Node { entry, ..Node::new_root() })
}

/// The FUSE handshake can only lower the readahead of a mount. Raising it needs root.
fn raise_readahead(device: u64) -> io::Result<()> {
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    fs::write(format!("/sys/class/bdi/{major}:{minor}/read_ahead_kb"), READAHEAD_KIB)
}
