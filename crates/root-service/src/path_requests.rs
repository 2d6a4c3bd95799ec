//! Serves the requests about paths.

use std::sync::Arc;
use std::time::Duration;

use piecelog_namespace::{ChangeProgress, Namespace, NamespaceCommand};
use piecelog_proto::limits::MAX_NAME_BYTES;
use piecelog_proto::namespace::{
    ChangeNamespace, ChangeNamespaceIf, ChangeOptions, ChangeUnderLeases, ChildrenPage,
    DirectoryPage, Entry, EntryKind, FindPaths, GetNamespaceRevision, HoldFiles, Inode,
    InodeDetails, ListChildren, ListDirectory, ListDirectoryIf, LookupChild, LookupDetails,
    LookupInode, LookupPath, LookupStalePath, MAX_CHANGE_LEASES, MAX_FIND_FILES, MAX_HELD_FILES,
    MAX_PRECONDITIONS, NamespaceChange, Precondition, StaleEntry,
};
use piecelog_proto::path::StorePath;
use piecelog_proto::{FileKey, Result, RpcError, require};
use piecelog_rpc::Router;
use piecelog_service::feature_level::require_feature_level;

use super::RootService;
use super::machine::{RootCommand, RootOutput};

/// How long one attempt of a request waits for an intent.
const INTENT_TIMEOUT: Duration = Duration::from_secs(2);

impl RootService {
    pub(super) fn register_path_requests(self: &Arc<Self>, router: &mut Router) {
        router.add_async_handler(self, Self::look_up_path);
        router.add_async_handler(self, Self::look_up_stale_path);
        router.add_async_handler(self, Self::look_up_inode);
        router.add_async_handler(self, Self::look_up_child);
        router.add_async_handler(self, |service, request| service.list_directory(request, None));
        router.add_async_handler(self, |service, ListDirectoryIf { request, precondition }| {
            service.list_directory(request, Some(precondition))
        });
        router.add_async_handler(self, Self::look_up_details);
        router.add_async_handler(self, Self::list_children);
        router.add_async_handler(self, Self::find_paths);
        router.add_async_handler(self, Self::get_revision);
        router.add_async_handler(self, Self::change_namespace);
        router.add_async_handler(self, |service, request| {
            service.change_namespace(ChangeUnderLeases { request, leases: Vec::new() })
        });
        router.add_async_handler(self, |service, request| {
            let request = ChangeNamespaceIf { request, options: Default::default() };
            service.change_namespace(ChangeUnderLeases { request, leases: Vec::new() })
        });
        router.add_async_handler(self, Self::hold_files);
        router.add_async_handler(self, Self::repeat_deletions);
    }

    async fn look_up_path(self: Arc<Self>, request: LookupPath) -> Result<Entry, RpcError> {
        if request.allow_stale {
            let stale = self.look_up_stale_path(LookupStalePath { path: request.path }).await?;
            // The client has missed the upgrade, and this response cannot carry a rename barrier.
            return stale.required_consistency.map_or(Ok(stale.entry), |_| Err(RpcError::StaleMap));
        }
        Ok(self.query_latest(|state| state.namespace.tree.get_entry(&request.path)).await??)
    }

    async fn look_up_stale_path(
        self: Arc<Self>,
        LookupStalePath { path }: LookupStalePath,
    ) -> Result<StaleEntry, RpcError> {
        if let Ok(entry) = self.read_namespace(|namespace| namespace.get_stale_entry(&path))? {
            return Ok(entry);
        }
        Ok(self.query_latest(|state| state.namespace.get_stale_entry(&path)).await??)
    }

    async fn look_up_inode(self: Arc<Self>, request: LookupInode) -> Result<Inode, RpcError> {
        Ok(self.look_up_details(LookupDetails::Path(request)).await?.0)
    }

    async fn look_up_child(self: Arc<Self>, request: LookupChild) -> Result<Inode, RpcError> {
        Ok(self.look_up_details(LookupDetails::Child(request)).await?.0)
    }

    async fn look_up_details(
        self: Arc<Self>,
        request: LookupDetails,
    ) -> Result<(Inode, InodeDetails), RpcError> {
        if let LookupDetails::Child(child) = &request {
            let length = child.name.len();
            require!(
                length <= MAX_NAME_BYTES,
                "name length {length} exceeds the limit of {MAX_NAME_BYTES} bytes"
            );
        }
        Ok(self.query_latest(|state| state.namespace.tree.look_up_details(&request)).await??)
    }

    async fn list_children(
        self: Arc<Self>,
        request: ListChildren,
    ) -> Result<ChildrenPage, RpcError> {
        let tree = self.query_latest(|state| state.namespace.tree.clone()).await?;
        Ok(tree.build_children_page(request, self.options.max_page_length)?)
    }

    async fn list_directory(
        self: Arc<Self>,
        ListDirectory { path, start_after }: ListDirectory,
        precondition: Option<Precondition>,
    ) -> Result<DirectoryPage, RpcError> {
        let query = self.query_latest(|state| {
            let namespace = &state.namespace;
            namespace.check_preconditions(precondition.as_slice()).map(|()| namespace.tree.clone())
        });
        let tree = query.await??;
        Ok(tree.list_directory(&path, start_after, self.options.max_page_length)?)
    }

    async fn find_paths(
        self: Arc<Self>,
        FindPaths { files }: FindPaths,
    ) -> Result<Vec<Option<StorePath>>, RpcError> {
        let file_count = files.len();
        require!(
            file_count <= MAX_FIND_FILES,
            "{file_count} files exceed the limit of {MAX_FIND_FILES}"
        );
        let tree = self.read_namespace(|namespace| namespace.tree.clone())?;
        Ok(self.context.environment.run_blocking(move || tree.find_paths(&files)).await)
    }

    /// Any applied revision is correct. An older one only makes `ResultExpired` likelier.
    async fn get_revision(self: Arc<Self>, _: GetNamespaceRevision) -> Result<u64, RpcError> {
        Ok(self.get_leading_replica()?.read_state().namespace.results.get_revision())
    }

    async fn change_namespace(
        self: Arc<Self>,
        ChangeUnderLeases { request, leases }: ChangeUnderLeases,
    ) -> Result<Entry, RpcError> {
        let ChangeNamespaceIf { request, options } = request;
        let lease_count = leases.len();
        require!(
            lease_count <= MAX_CHANGE_LEASES,
            "{lease_count} leases exceed the limit of {MAX_CHANGE_LEASES}"
        );
        let precondition_count = options.preconditions.len();
        require!(
            precondition_count <= MAX_PRECONDITIONS,
            "{precondition_count} preconditions exceed the limit of {MAX_PRECONDITIONS}"
        );
        let mut unrecorded_target = None;
        if let NamespaceChange::Rename { source, target, replace } = &request.change
            && source != target
        {
            // A rename that will be refused must not restrict stale reads.
            let mut tree = self.query_latest(|state| state.namespace.tree.clone()).await?;
            match tree.rename_entry(source, target, *replace, 0) {
                Ok((entry, _)) => self.record_latest_commit(source, entry).await?,
                Err(_) => unrecorded_target = Some(target),
            }
        }
        loop {
            self.confirm_leases(&request, &leases).await?;
            match self.propose_change(request.clone(), options.clone()).await? {
                ChangeProgress::Applied { entry, unlinked_file } => {
                    if let Some(target) = unrecorded_target {
                        let result = self.record_latest_commit(target, entry).await;
                        result.map_err(|error| RpcError::Interrupted(error.to_string()))?;
                    }
                    // The stored result of a repeated removal has only the entry.
                    let removed_file = match (&request.change, entry.kind) {
                        (NamespaceChange::Remove { .. }, EntryKind::File(file)) => Some(file),
                        _ => None,
                    };
                    if let Some(file) = unlinked_file.or(removed_file) {
                        // The file must have its backup name, or refuse the writes of open handles.
                        let decision = self.wait_until(|namespace| !namespace.has_intent(file));
                        decision.await.map_err(|error| RpcError::Interrupted(error.to_string()))?;
                    }
                    return Ok(entry);
                }
                ChangeProgress::Pending { file } => {
                    // The request may own the intent, so a failure to wait is not a refusal.
                    match self.wait_for_result(&request, file).await {
                        Ok(Some(result)) => return Ok(result?),
                        Ok(None) => {}
                        Err(error) => return Err(RpcError::Interrupted(error.to_string())),
                    }
                }
            }
        }
    }

    pub(super) async fn propose_change(
        &self,
        request: ChangeNamespace,
        options: ChangeOptions,
    ) -> Result<ChangeProgress, RpcError> {
        // A leader raises the level shortly after the format version. Until then, tags would be lost.
        if matches!(request.change, NamespaceChange::Rename { .. })
            && self.context.cluster_router.get_map().has_format_version(2)
        {
            require_feature_level(&self.get_leading_replica()?, 2)?;
        }
        if let NamespaceChange::CreateOwned { .. }
        | NamespaceChange::SetOwner { .. }
        | NamespaceChange::LinkBackup { .. } = request.change
        {
            require_feature_level(&self.get_leading_replica()?, 3)?;
        }
        let unix_ms = self.context.environment.get_unix_ms();
        let command = if options == ChangeOptions::default() {
            NamespaceCommand::Change { request, unix_ms }
        } else {
            require_feature_level(&self.get_leading_replica()?, 1)?;
            NamespaceCommand::ChangeIf { request, options, unix_ms }
        };
        match self.execute_command(RootCommand::Namespace(command)).await? {
            RootOutput::Progress(progress) => Ok(progress),
            output => unreachable!("a namespace change has the output {output:?}"),
        }
    }

    /// Waits for the intent of `file`. Returns `None` if it belonged to another request.
    async fn wait_for_result(
        &self,
        request: &ChangeNamespace,
        file: FileKey,
    ) -> Result<Option<Result<Entry>>, RpcError> {
        self.wait_until(|namespace| !namespace.is_pending(file)).await?;
        self.read_namespace(|namespace| namespace.results.find_result(request))?
    }

    async fn hold_files(self: Arc<Self>, request: HoldFiles) -> Result<(), RpcError> {
        let file_count = request.files.len();
        require!(
            file_count <= MAX_HELD_FILES,
            "{file_count} held files exceed the limit of {MAX_HELD_FILES}"
        );
        self.get_leading_replica()?;
        self.holder_timers.set_idle_time(request.holder, Duration::ZERO);
        if !self.query_latest(|state| state.namespace.holds.is_applied(&request)).await? {
            let mut files =
                self.read_namespace(|namespace| namespace.holds.list_added_files(&request))?;
            let command = NamespaceCommand::HoldFiles(request);
            self.execute_command(RootCommand::Namespace(command)).await?;
            // A hold stops no deletion that has begun, so the holder must find that file gone.
            self.read_namespace(|namespace| files.retain(|&file| namespace.has_intent(file)))?;
            let deletion =
                self.wait_until(|namespace| !files.iter().any(|&file| namespace.has_intent(file)));
            // An unavailable log group must not delay the renewal of the other holds.
            let lease_timeout = self.context.cluster_router.get_map().settings.lease_timeout;
            let _ = tokio::time::timeout(lease_timeout / 4, deletion).await;
        }
        Ok(())
    }

    pub(super) fn read_namespace<T>(
        &self,
        query: impl FnOnce(&Namespace) -> T,
    ) -> Result<T, RpcError> {
        let replica = self.get_replica()?;
        require_feature_level(&replica, piecelog_proto::MIN_FORMAT_VERSION)?;
        Ok(query(&replica.read_state().namespace))
    }

    async fn wait_until(&self, condition: impl Fn(&Namespace) -> bool) -> Result<(), RpcError> {
        let mut applied_index = self.get_replica()?.watch_applied_index();
        let deadline = tokio::time::Instant::now() + INTENT_TIMEOUT;
        while !self.read_namespace(&condition)? {
            let Ok(Ok(())) = tokio::time::timeout_at(deadline, applied_index.changed()).await
            else {
                return Err(RpcError::Interrupted("the file's log group has not answered".into()));
            };
        }
        Ok(())
    }
}
