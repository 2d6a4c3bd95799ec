//! The connection to a cluster, and the opening of files.

use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::log::{FileStatus, VersionSelector};
use piecelog_proto::namespace::{Inode, LinkPolicy, Location, NamespaceChange};
use piecelog_proto::{Error, ErrorKind, FileKey, Result, format_error};
use piecelog_rpc::{ClusterAccess, ClusterRouter, ConnectionPool, PoolOptions};
use piecelog_runtime::Environment;
use tokio::time::{Instant, timeout};

use crate::config::load_config_again;
use crate::session::Session;
use crate::{ClientOptions, File, Snapshot};

const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a stale open waits for a majority, which alone knows every fencing restore.
const FENCE_COUNT_TIMEOUT: Duration = Duration::from_millis(500);

/// A connection to a cluster. Clones share their network connections and leases.
#[derive(Clone)]
pub struct Client {
    pub(crate) session: Arc<Session>,
    link_policy: LinkPolicy,
}

impl Client {
    /// Authenticates with a seed node and obtains the cluster map. Leases and further connections
    /// are opened on demand.
    pub async fn connect(
        environment: Environment,
        access: ClusterAccess,
        options: ClientOptions,
    ) -> Result<Self> {
        let client = Self::new_unconnected(environment, access, options)?;
        client.router().fetch_first_map(client.session.compute_deadline()).await?;
        Ok(client)
    }

    /// Like [`Self::connect`], for a caller that runs [`ClusterRouter::fetch_first_map`] itself.
    pub fn new_unconnected(
        environment: Environment,
        access: ClusterAccess,
        options: ClientOptions,
    ) -> Result<Self> {
        let pool_options = PoolOptions {
            min_relay_node_count: options.min_relay_node_count,
            host_name: options.host_name.clone(),
            checks_modes: options.checks_modes,
            ..Default::default()
        };
        let pool = ConnectionPool::new(environment, &access, pool_options)?;
        Self::from_router(ClusterRouter::new(pool), options)
    }

    /// Uses the connections and the cluster map of `router`, such as those of a node.
    pub fn from_router(router: ClusterRouter, options: ClientOptions) -> Result<Self> {
        options.validate()?;
        Ok(Self::from_session(Arc::new(Session::new(router.clone_without_revisions(), options))))
    }

    pub(crate) fn from_session(session: Arc<Session>) -> Self {
        Self { session, link_policy: LinkPolicy::Follow }
    }

    /// Returns a clone whose lookups, listings and opens follow no symbolic link.
    pub fn refuse_links(&self) -> Self {
        self.with_link_policy(LinkPolicy::Never)
    }

    pub(crate) fn with_link_policy(&self, link_policy: LinkPolicy) -> Self {
        Self { link_policy, ..self.clone() }
    }

    pub(crate) fn parse_location(&self, path: &str) -> Result<Location> {
        Ok(Location { links: self.link_policy, ..Location::parse(path)? })
    }

    pub fn router(&self) -> &ClusterRouter {
        &self.session.router
    }

    pub fn options(&self) -> &ClientOptions {
        &self.session.options
    }

    /// Reads [`ClientOptions::config_path`] at once. It blocks, and changes nothing if it fails.
    pub fn reload_config(&self) -> Result<()> {
        let Some(path) = &self.options().config_path else { return Ok(()) };
        self.router().pool().set_access(load_config_again(path)?)
    }

    /// Ends the client's leases, which releases its pins and uncommitted pieces at once instead of
    /// after the lease timeout. Later writes and pins fail.
    pub async fn close(&self) {
        let _ = timeout(CLOSE_TIMEOUT, self.session.delegations.release_delegations()).await;
        self.session.leases.close_leases(Instant::now() + CLOSE_TIMEOUT).await;
    }

    /// Creates an empty file, at version 0, and its missing parent directories.
    pub async fn create(&self, path: &str, exist_ok: bool) -> Result<File> {
        let location = parse_file_location(path)?;
        // Most of the workers that create one file find it, which needs no log entry.
        if exist_ok {
            match self.open(path).await {
                Err(error) if error.kind == ErrorKind::NotFound => {}
                result => return result,
            }
        }
        let change = NamespaceChange::CreateFile { location: location.clone(), exist_ok };
        let key = get_file_key(&location, self.change_namespace(change).await?)?;
        if !exist_ok {
            return Ok(self.attach_file(key, 0));
        }
        self.retry_while_replaced(&location, key, |key| self.open_key(key)).await.map_err(|error| {
            match error.kind {
                ErrorKind::Unavailable => {
                    format_error!(
                        OutcomeUnknown,
                        "{path:?} exists but could not be opened: {error}"
                    )
                }
                _ => error,
            }
        })
    }

    pub async fn open(&self, path: &str) -> Result<File> {
        self.open_path(path, false).await
    }

    /// Opens a file from the state of any replica, which works without a majority.
    pub async fn open_stale(&self, path: &str) -> Result<File> {
        self.open_path(path, true).await
    }

    pub async fn open_key(&self, key: FileKey) -> Result<File> {
        self.open_file(key, false).await
    }

    /// Rebuilds a handle from its [`File::key`] and [`File::fence_count`], without a request.
    pub fn attach_file(&self, key: FileKey, fence_count: u64) -> File {
        File::new(self.session.clone(), key, fence_count)
    }

    /// Opens `PATH` or `PATH@SELECTOR`. A file whose own name matches takes precedence.
    pub async fn open_versioned(
        &self,
        path: &str,
        allow_stale: bool,
    ) -> Result<(File, VersionSelector)> {
        let open = |key, selector: VersionSelector| async move {
            let file = match self.open_file(key, allow_stale).await {
                Err(error) if is_status_hidden(&error) => {
                    let file = self.attach_file(key, 0);
                    Box::pin(file.open_unpinned(selector.clone(), allow_stale)).await.map(|_| file)
                }
                result => result,
            };
            Ok((file?, selector))
        };
        self.run_on_version(path, allow_stale, open).await
    }

    /// Pins `PATH@SELECTOR`, or the latest version of `PATH`.
    pub async fn pin(&self, path: &str) -> Result<Snapshot> {
        Ok(self.pin_with_selector(path).await?.0)
    }

    /// Describes the latest version of `PATH`, or a file of a directory tag.
    pub async fn stat(&self, path: &str) -> Result<FileStatus> {
        match self.run_on_confirmed_path(path, false, |key| self.stat_key(key)).await {
            Err(error) => {
                self.fall_back_to_tag(&self.parse_location(path)?, error).await?.get_file_status()
            }
            status => status,
        }
    }

    pub async fn stat_key(&self, key: FileKey) -> Result<FileStatus> {
        self.session.fetch_file_status(key, false).await
    }

    async fn open_path(&self, path: &str, allow_stale: bool) -> Result<File> {
        let result =
            self.run_on_path(path, allow_stale, |key| self.open_file(key, allow_stale)).await;
        self.explain_absence(path, result).await
    }

    async fn open_file(&self, key: FileKey, allow_stale: bool) -> Result<File> {
        if allow_stale
            && let Ok(Ok(status)) = Box::pin(timeout(FENCE_COUNT_TIMEOUT, self.stat_key(key))).await
        {
            return Ok(self.attach_file(key, status.fence_count));
        }
        let status = self.session.fetch_file_status(key, allow_stale).await?;
        Ok(self.attach_file(key, status.fence_count))
    }
}

/// Returns whether `error` of a file's status permits that a directory tag has a readable version of it.
/// The file may have been removed, or moved out of the token's paths.
pub(crate) fn is_status_hidden(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::NotFound | ErrorKind::PermissionDenied)
}

/// Parses the path of a file that is about to be created.
pub(crate) fn parse_file_location(path: &str) -> Result<Location> {
    if path.ends_with('/') {
        return Err(format_error!(
            IsADirectory,
            "{path:?} ends with a slash, so it is a directory"
        ));
    }
    Location::parse(path)
}

pub(crate) fn get_file_key(location: &Location, inode: Inode) -> Result<FileKey> {
    inode.get_file().ok_or_else(|| match inode.is_directory() {
        true => format_error!(IsADirectory, "{location} is a directory"),
        false => format_error!(
            InvalidArgument,
            "{location} is a {} entry, which has no content",
            inode.kind.get_name()
        ),
    })
}
