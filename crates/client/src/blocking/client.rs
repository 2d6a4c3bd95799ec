//! The blocking form of [`crate::Client`].

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use piecelog_proto::ErrorKind::{InvalidArgument, PermissionDenied};
use piecelog_proto::{ClusterId, Error, format_error};

use super::executor::{Executor, InterruptCheck};
use super::process_local::ProcessLocal;
use super::{File, Snapshot};
use crate::config::load_config_again;
use crate::observed_versions::ObservedVersions;
use crate::{
    ClientOptions, ClusterAccess, DirectoryEntry, DirectoryTag, EntryKind, FileId, FileKey,
    FileStatus, NewTag, Observations, QuotaLimits, QuotaStatus, Result, TaggedTree, TrashEntry,
    TrashPolicy, TreeDifference, TreeKey, Version, VersionSelector, describe_current_process,
    get_host_name,
};

/// A connection to a cluster. It closes when it and all of its files have been dropped.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    access: ClusterAccess,
    /// Both IDs are those of the first connection.
    formation_id: u64,
    public_id: ClusterId,
    options: ClientOptions,
    is_interrupted: InterruptCheck,
    connection: ProcessLocal<Connection>,
    /// Also applies to the connection that a forked child opens later.
    is_closed: AtomicBool,
}

struct Connection {
    client: crate::Client,
    executor: Arc<Executor>,
}

impl Connection {
    fn open(
        access: &ClusterAccess,
        options: &ClientOptions,
        is_interrupted: InterruptCheck,
    ) -> Result<Self> {
        let executor = Executor::new(is_interrupted)
            .map_err(|error| format_error!(Unavailable, "cannot start the client: {error}"))?;
        let environment = executor.create_environment();
        let mut options = options.clone();
        if options.name.is_empty() {
            options.name = describe_current_process();
        }
        if options.host_name.is_empty() {
            options.host_name = get_host_name();
        }
        let connect = crate::Client::connect(environment, access.clone(), options);
        Ok(Self { client: executor.run_call(connect)?, executor: Arc::new(executor) })
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.executor.run_to_completion(self.client.close());
    }
}

impl Client {
    /// See [`crate::Client::connect`].
    pub fn connect(access: ClusterAccess, options: ClientOptions) -> Result<Self> {
        Self::connect_interruptible(access, options, || false)
    }

    /// Connects a client whose operations `is_interrupted` can cancel.
    pub fn connect_interruptible(
        access: ClusterAccess,
        options: ClientOptions,
        is_interrupted: InterruptCheck,
    ) -> Result<Self> {
        let connection = Connection::open(&access, &options, is_interrupted)?;
        Ok(Self::from_connection(access, options, is_interrupted, connection))
    }

    /// Returns a client with its own leases and observations, which shares the threads and sockets
    /// of `self`. It follows changes of the configuration only while `self` exists.
    pub fn open_session(&self) -> Result<Self> {
        let Shared { access, options, is_interrupted, .. } = &*self.0;
        let Connection { client, executor } = self.get_connection()?;
        let session_options = ClientOptions { config_path: None, ..client.options().clone() };
        let open = async { crate::Client::from_router(client.router().clone(), session_options) };
        let connection =
            Connection { client: executor.run_call(open)?, executor: executor.clone() };
        Ok(Self::from_connection(access.clone(), options.clone(), *is_interrupted, connection))
    }

    fn from_connection(
        access: ClusterAccess,
        options: ClientOptions,
        is_interrupted: InterruptCheck,
        connection: Connection,
    ) -> Self {
        let router = connection.client.router();
        let (formation_id, public_id) = (router.get_map().formation_id, router.get_public_id());
        let (connection, is_closed) = (ProcessLocal::new(connection), AtomicBool::new(false));
        Self(Arc::new(Shared {
            access,
            formation_id,
            public_id,
            options,
            is_interrupted,
            connection,
            is_closed,
        }))
    }

    /// Returns the ID that scopes file IDs. A new formation or a recovery of the root group changes it.
    pub fn get_cluster_id(&self) -> ClusterId {
        let connection = self.0.connection.get_own();
        connection.map_or(self.0.public_id, |connection| connection.client.router().get_public_id())
    }

    forward_methods! { Client:
        fn lookup(path: &str) -> EntryKind;
        fn get_entry_kind(path: &str) -> EntryKind;
        fn read_link(path: &str) -> String;
        fn create_symbolic_link(target: &str, path: &str) -> ();
        fn create_hard_link(source: &str, path: &str) -> ();
        fn stat(path: &str) -> FileStatus;
        fn stat_key(key: FileKey) -> FileStatus;
        fn list(path: &str) -> Vec<DirectoryEntry>;
        fn rename(source: &str, target: &str, replace: bool) -> ();
        fn remove(path: &str) -> ();
        fn remove_tree(path: &str) -> ();
        fn set_quota(path: &str, limits: QuotaLimits) -> ();
        fn remove_quota(path: &str) -> ();
        fn list_quotas(path: &str) -> Vec<QuotaStatus>;
        fn list_trash(path: &str) -> Vec<TrashEntry>;
        fn restore_from_trash(path: &str, target: Option<&str>, file_id: Option<FileId>) -> Vec<String>;
        fn empty_trash(path: &str) -> Vec<TrashEntry>;
        fn get_trash_policy(path: &str) -> TrashPolicy;
        fn set_trash_policy(path: &str, policy: Option<TrashPolicy>) -> ();
        fn create_directory(path: &str, exist_ok: bool) -> ();
        fn add_directory_tag(path: &str, tag: NewTag) -> Version;
        fn add_collective_directory_tag(
            path: &str, tag: NewTag, rank: u32, rank_count: u32, timeout: Option<Duration>
        ) -> Version;
        fn remove_directory_tag(path: &str, name: &str) -> Version;
        fn list_directory_tags(path: &str) -> Vec<DirectoryTag>;
        fn diff_tree(old_path: &str, new_path: Option<&str>) -> Vec<TreeDifference>;
        fn clone_tree(path: &str, target_path: &str) -> ();
        fn restore_tree(path: &str, fence: bool) -> ();
    }

    /// See [`crate::Client::close`].
    pub fn close(&self) {
        self.0.is_closed.store(true, Ordering::Relaxed);
        if let Some(connection) = self.0.connection.get_own() {
            connection.executor.run_to_completion(async {
                connection.client.close().await;
                // The sessions of one executor also share their sockets.
                if Arc::strong_count(&connection.executor) == 1 {
                    connection.client.router().pool().close_idle_connections();
                }
            });
        }
    }

    /// See [`crate::Client::create`].
    pub fn create(&self, path: &str, exist_ok: bool) -> Result<File> {
        self.open_with(async |client| client.create(path, exist_ok).await)
    }

    /// See [`crate::Client::open`].
    pub fn open(&self, path: &str) -> Result<File> {
        self.open_with(async |client| client.open(path).await)
    }

    /// See [`crate::Client::open_stale`].
    pub fn open_stale(&self, path: &str) -> Result<File> {
        self.open_with(async |client| client.open_stale(path).await)
    }

    /// See [`crate::Client::open_key`].
    pub fn open_key(&self, key: FileKey) -> Result<File> {
        self.open_with(async |client| client.open_key(key).await)
    }

    /// See [`crate::Client::attach_file`].
    pub fn attach_file(&self, key: FileKey, fence_count: u64) -> Result<File> {
        Ok(File::new(self.clone(), self.get_handle()?.attach_file(key, fence_count)))
    }

    /// See [`crate::Client::open_versioned`].
    pub fn open_versioned(&self, path: &str, allow_stale: bool) -> Result<(File, VersionSelector)> {
        let (file, selector) =
            self.run_operation(async |client| client.open_versioned(path, allow_stale).await)?;
        Ok((File::new(self.clone(), file), selector))
    }

    /// See [`crate::Client::pin`].
    pub fn pin(&self, path: &str) -> Result<Snapshot> {
        let snapshot = self.run_operation(async |client| client.pin(path).await)?;
        Ok(Snapshot::new(File::new(self.clone(), snapshot.file().clone()), snapshot))
    }

    /// Like [`Self::pin`], for the file `path` of the tree `key`.
    pub fn pin_in_tree(&self, key: TreeKey, path: &str) -> Result<Snapshot> {
        let snapshot = self.run_on_tree(key, path, async |tree| tree.pin_top().await)?;
        Ok(Snapshot::new(File::new(self.clone(), snapshot.file().clone()), snapshot))
    }

    /// Runs `operation` on the entry `path` of the tree `key`, and blocks until it ends.
    pub fn run_on_tree<T>(
        &self,
        key: TreeKey,
        path: &str,
        operation: impl AsyncFnOnce(TaggedTree) -> Result<T>,
    ) -> Result<T> {
        self.run_operation(async |client| operation(client.open_tree_entry(key, path).await?).await)
    }

    /// Runs `operation` on the asynchronous client, and blocks until it ends.
    pub fn run_operation<T>(
        &self,
        operation: impl AsyncFnOnce(&crate::Client) -> Result<T>,
    ) -> Result<T> {
        self.get_executor()?.run_call(operation(self.get_handle()?))
    }

    pub(super) fn get_executor(&self) -> Result<&Executor> {
        Ok(&self.get_connection()?.executor)
    }

    /// Returns the asynchronous client, for its methods that need no runtime.
    pub fn get_handle(&self) -> Result<&crate::Client> {
        Ok(&self.get_connection()?.client)
    }

    fn get_connection(&self) -> Result<&Connection> {
        let Shared { access, options, is_interrupted, connection, is_closed, .. } = &*self.0;
        connection.get_or_replace(|inherited| {
            let observations = clone_inherited_observations(&inherited.client);
            // The parent may have adopted other seeds and credentials, but never another cluster.
            let current = (options.config_path.as_deref())
                .and_then(|path| load_config_again(path).ok())
                .filter(|current| current.cluster_id == access.cluster_id);
            let open = |access| Connection::open(access, options, *is_interrupted);
            let connection = match current.as_ref().map(open) {
                None | Some(Err(Error { kind: InvalidArgument | PermissionDenied, .. })) => {
                    open(access)?
                }
                Some(result) => result?,
            };
            if connection.client.router().get_map().formation_id != self.0.formation_id {
                return Err(format_error!(
                    InvalidArgument,
                    "the cluster was formed again since this client connected"
                ));
            }
            connection.client.set_observations(observations);
            if is_closed.load(Ordering::Relaxed) {
                connection.executor.run_to_completion(connection.client.close());
            }
            Ok(connection)
        })
    }

    fn open_with(
        &self,
        open: impl AsyncFnOnce(&crate::Client) -> Result<crate::File>,
    ) -> Result<File> {
        Ok(File::new(self.clone(), self.run_operation(open)?))
    }
}

/// A lock that another thread held during the fork is never released. But another thread of the child
/// holds it only while it makes its own copy. This polls, because it cannot tell the two apart.
fn clone_inherited_observations(client: &crate::Client) -> Observations {
    const TIMEOUT_MS: usize = 1000;
    let versions = (0..TIMEOUT_MS).find_map(|_| {
        let versions = client.session.observed_versions.try_lock().map(|guard| guard.clone());
        if versions.is_none() {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        versions
    });
    Observations {
        versions: versions.unwrap_or_else(ObservedVersions::new_unknown),
        revisions: client.router().seen_revisions().list_revisions(),
    }
}
