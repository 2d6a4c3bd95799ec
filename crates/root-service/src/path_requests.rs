//! Serves the requests about the namespace.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use piecelog_namespace::{
    AppliedChange, ChangeProgress, DirectoryTree, Intent, Namespace, NamespaceCommand,
    RecordedRevisions,
};
use piecelog_proto::namespace::{
    ChangeNamespace, DirectoryPage, FindPaths, GetInodeDetails, GetResultCount, HoldFiles, Inode,
    InodeDetails, ListDirectory, Location, Lookup, MAX_CHANGE_LEASES, MAX_FIND_FILES,
    MAX_HELD_FILES, MAX_PRECONDITIONS, NamespaceChange, ResolvedInode, WatchNamespace, WatchResult,
};
use piecelog_proto::path::StorePath;
use piecelog_proto::publication::MAX_POLL_TIMEOUT;
use piecelog_proto::{FileKey, Request, Result, RpcError, require};
use piecelog_rpc::{Peer, Responder, Router};
use piecelog_service::feature_level::require_migrated_state;

use super::cache_requests::list_dependencies;
use super::intents::{IntentWaiter, describe_intent_timeout};
use super::machine::{RootCommand, RootOutput};
use super::{RootService, restricted_queries};

/// How long one attempt of a request waits for a log group.
pub(super) const INTENT_TIMEOUT: Duration = Duration::from_secs(2);

impl RootService {
    pub(super) fn register_path_requests(self: &Arc<Self>, router: &mut Router) {
        self.add_peer_handler(router, Self::look_up);
        self.add_peer_handler(router, Self::list_directory);
        self.add_peer_handler(router, Self::get_inode_details);
        self.add_revision_handler(router, Self::find_paths);
        self.add_peer_handler(router, Self::watch_namespace);
        self.add_peer_handler(router, |service, mut request: ChangeNamespace, peer| async move {
            // The most frequent changes leave no audit record, so their commands can be shorter.
            let is_anonymous = peer.get_scope().is_none()
                && matches!(
                    request.change,
                    NamespaceChange::CreateFile { .. } | NamespaceChange::SetAttributes { .. }
                );
            request.options.caller = peer.get_caller().filter(|_| !is_anonymous).cloned();
            request.options.protects_directory_settings =
                peer.client.as_ref().is_some_and(|client| !client.is_admin) && !is_anonymous;
            request.options.has_tagged_source =
                service.has_tagged_source(&request.change, &peer).await?;
            service.set_clone_attributes(&mut request).await?;
            service.deny_tagged_source(&mut request.change, &peer).await?;
            service.change_namespace(request).await
        });
        router.add_async_handler(self, Self::get_result_count);
        self.add_peer_handler(router, Self::hold_files);
    }

    /// Registers a handler whose responses, errors included, carry the revision of the namespace.
    pub(super) fn add_revision_handler<R: Request, F>(
        self: &Arc<Self>,
        router: &mut Router,
        handler: fn(Arc<Self>, R) -> F,
    ) where
        F: Future<Output = Result<R::Response, RpcError>> + Send + 'static,
    {
        self.add_peer_handler(router, move |service, request, _| handler(service, request));
    }

    /// Like [`Self::add_revision_handler`], for a handler that depends on the sender.
    pub(super) fn add_peer_handler<R: Request, F>(
        self: &Arc<Self>,
        router: &mut Router,
        handler: impl Fn(Arc<Self>, R, Arc<Peer>) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<R::Response, RpcError>> + Send + 'static,
    {
        router.add_handler(self, move |service, request, _, mut responder: Responder<R>| {
            let Ok(replica) = service.get_replica() else {
                return responder.respond(Err(RpcError::StaleMap));
            };
            let response = handler(service.clone(), request, responder.peer().clone());
            let respond = async move {
                let result = response.await;
                responder.set_revision(replica.read_state().namespace.tree.get_revision());
                responder.respond(result);
            };
            service.context.environment.spawn(respond).detach();
        });
    }

    async fn look_up(
        self: Arc<Self>,
        request: Lookup,
        peer: Arc<Peer>,
    ) -> Result<ResolvedInode, RpcError> {
        let Lookup { location, min_revision } = request;
        let look_up = |tree: &DirectoryTree| restricted_queries::look_up(tree, &location, &peer);
        if let Some(min_revision) = min_revision {
            let replica = self.get_replica()?;
            require_migrated_state(&replica)?;
            let namespace = &replica.read_state().namespace;
            if namespace.tree.get_revision() >= min_revision
                && namespace.permits_stale_lookup(&location)
            {
                return Ok(look_up(&namespace.tree)?);
            }
        }
        // Only a hint from before the quorum check is known to precede the lookup.
        let hint_count = self.version_hints.get_record_count();
        let resolved = match min_revision {
            Some(_) => self.query_latest(|state| look_up(&state.namespace.tree)).await??,
            None => look_up(&self.get_complete_tree(&location).await?)?,
        };
        let file = resolved.inode.get_file();
        let earlier_version =
            file.and_then(|file| self.version_hints.find_version(file, hint_count));
        Ok(ResolvedInode { earlier_version, ..resolved })
    }

    /// Returns the latest tree, once no cache can contradict what `location` names in it.
    async fn get_complete_tree(&self, location: &Location) -> Result<DirectoryTree, RpcError> {
        self.query_latest(|_| ()).await?;
        self.wait_for_caches(|tree| list_dependencies(tree, [location])).await
    }

    async fn list_directory(
        self: Arc<Self>,
        request: ListDirectory,
        peer: Arc<Peer>,
    ) -> Result<DirectoryPage, RpcError> {
        let tree = self.get_complete_tree(&request.location).await?;
        Ok(restricted_queries::list_directory(
            &tree,
            &request,
            self.options.max_page_length,
            &peer,
        )?)
    }

    async fn get_inode_details(
        self: Arc<Self>,
        GetInodeDetails { location }: GetInodeDetails,
        peer: Arc<Peer>,
    ) -> Result<(Inode, InodeDetails), RpcError> {
        let tree = self.get_complete_tree(&location).await?;
        let inode = restricted_queries::look_up(&tree, &location, &peer)?.inode;
        Ok((inode, restricted_queries::get_details(&tree, &inode, &peer)))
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
        let tree = self.query_latest(|state| state.namespace.tree.clone()).await?;
        Ok(files.into_iter().map(|file| tree.find_path(file.into())).collect())
    }

    async fn watch_namespace(
        self: Arc<Self>,
        WatchNamespace { after_revision, poll_timeout }: WatchNamespace,
        peer: Arc<Peer>,
    ) -> Result<WatchResult, RpcError> {
        let replica = self.get_replica()?;
        let mut applied_index = replica.watch_applied_index();
        let has_changed = || replica.read_state().namespace.tree.get_revision() != after_revision;
        self.query_latest(|_| ()).await?;
        let change = async { while !has_changed() && applied_index.changed().await.is_ok() {} };
        if tokio::time::timeout(poll_timeout.min(MAX_POLL_TIMEOUT), change).await.is_err() {
            // A leader that has been cut off must not report that nothing has changed (I3).
            self.query_latest(|_| ()).await?;
        }
        let tree = replica.read_state().namespace.tree.clone();
        let mut result = tree.list_events(after_revision, self.options.max_page_length);
        if let WatchResult::Events { events, .. } = &mut result {
            if let Some(mut tree) = peer.get_scope().map(|scope| tree.restrict(scope)) {
                *events = events.drain(..).filter_map(|event| tree.filter_event(event)).collect();
            }
            self.wait_for_caches(|_| events.iter().map(|event| event.inode).collect()).await?;
        }
        Ok(result)
    }

    /// Any applied count is correct. An older one only makes `ResultExpired` likelier.
    async fn get_result_count(self: Arc<Self>, _: GetResultCount) -> Result<u64, RpcError> {
        Ok(self.get_leading_replica()?.read_state().namespace.results.get_total_count())
    }

    pub(super) async fn change_namespace(
        &self,
        request: ChangeNamespace,
    ) -> Result<Inode, RpcError> {
        let locations = request.change.list_locations().into_iter();
        let preconditions =
            request.options.preconditions.iter().map(|precondition| &precondition.location);
        let locations = Vec::from_iter(locations.chain(preconditions).cloned());
        let result = self.complete_change(request).await;
        if let Ok(_) | Err(RpcError::Failed(_)) = result {
            let changed_id = result.as_ref().ok().map(|inode| inode.id);
            let list_inodes = |tree: &DirectoryTree| {
                list_dependencies(tree, &locations).into_iter().chain(changed_id).collect()
            };
            self.wait_for_caches(list_inodes).await.map_err(describe_interruption)?;
        }
        result
    }

    async fn complete_change(&self, mut request: ChangeNamespace) -> Result<Inode, RpcError> {
        let leases = std::mem::take(&mut request.leases);
        let lease_count = leases.len();
        require!(
            lease_count <= MAX_CHANGE_LEASES,
            "{lease_count} leases exceed the limit of {MAX_CHANGE_LEASES}"
        );
        let precondition_count = request.options.preconditions.len();
        require!(
            precondition_count <= MAX_PRECONDITIONS,
            "{precondition_count} preconditions exceed the limit of {MAX_PRECONDITIONS}"
        );
        if let Some(hold) = request.options.creation_hold {
            self.holder_timers.set_idle_time(hold.holder, Duration::ZERO);
        }
        let mut recorded = RecordedRevisions::new();
        let applied = loop {
            let guard = self.confirm_leases(&request, &leases).await?;
            let progress =
                self.propose_change(request.clone(), std::mem::take(&mut recorded)).await?;
            drop(guard);
            match progress {
                ChangeProgress::Applied(applied) => break applied,
                ChangeProgress::Pending { file } => {
                    let result = self.wait_for_result(&request, file).await;
                    if let Some(result) = result.map_err(describe_interruption)? {
                        break result?;
                    }
                }
                ChangeProgress::RemovingTree => {
                    let find_result =
                        |namespace: &Namespace| namespace.results.find_result(&request);
                    let id = &request.request_id;
                    let end =
                        self.wait_until(|namespace| !namespace.tree_removals.contains_key(id));
                    let message = "the servers are still removing the tree";
                    end.await.map_err(|_| RpcError::Interrupted(message.into()))?;
                    let result = self.read_namespace(find_result).flatten();
                    if let Some(result) = result.map_err(describe_interruption)? {
                        break result?;
                    }
                }
                ChangeProgress::Announced { inode, other } => {
                    let records =
                        self.wait_for_announcement([inode].into_iter().chain(other).collect());
                    let hint = OptionFuture::from(
                        inode.get_file().map(|file| self.fetch_version_hint(file)),
                    );
                    recorded = tokio::join!(records, hint).0.map_err(describe_interruption)?;
                }
            }
        };
        if let Some(file) = applied.unlinked_file {
            // The file must refuse the writes of open handles. For the author of a cache, it counts as held.
            let decision = self.wait_until(|namespace| match namespace.find_intent(file) {
                Some(Intent::Restore(_)) | None => true,
                Some(_) => request.options.author.is_some(),
            });
            decision.await.map_err(describe_interruption)?;
            self.wait_for_rename_records([file.group]).await.map_err(describe_interruption)?;
        }
        if let NamespaceChange::EmptyTrash { removals, .. } = &request.change {
            let deletions = self.wait_until(|namespace| {
                !removals.iter().any(|removal| namespace.has_intent(removal.file))
            });
            deletions.await.map_err(describe_interruption)?;
        }
        if let NamespaceChange::SetQuota { .. } = request.change {
            self.wait_for_accounts(applied.inode.id).await.map_err(describe_interruption)?;
        }
        Ok(applied.inode)
    }

    pub(super) async fn propose_change(
        &self,
        request: ChangeNamespace,
        recorded_revisions: RecordedRevisions,
    ) -> Result<ChangeProgress, RpcError> {
        let _guards = self.check_new_quota(&request.change).await?;
        let (request, unix_ms) = (Box::new(request), self.context.environment.get_unix_ms());
        let command = NamespaceCommand::Change { request, unix_ms, recorded_revisions };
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
    ) -> Result<Option<Result<AppliedChange>>, RpcError> {
        self.wait_for_queued_intent(file).await?;
        self.wait_until(|namespace| !namespace.is_pending(file)).await?;
        // This attempt may have been applied, so an expired result is no refusal.
        let result = self.read_namespace(|namespace| namespace.results.find_result(request))?;
        result.map_err(describe_interruption)
    }

    async fn hold_files(
        self: Arc<Self>,
        mut request: HoldFiles,
        peer: Arc<Peer>,
    ) -> Result<(), RpcError> {
        let file_count = request.files.len().max(request.running_creations.len());
        require!(
            file_count <= MAX_HELD_FILES,
            "{file_count} held files exceed the limit of {MAX_HELD_FILES}"
        );
        self.get_leading_replica()?;
        self.holder_timers.set_idle_time(request.holder, Duration::ZERO);
        if !self.query_latest(|state| state.namespace.holds.is_applied(&request)).await? {
            if let Some(scope) = peer.get_scope() {
                let namespace = self.read_namespace(Namespace::clone)?;
                let mut tree = namespace.tree.restrict(scope);
                request.files.retain(|&file| {
                    tree.get_file_permissions(file).is_visible || is_deleting(&namespace, file)
                });
            }
            let mut files =
                self.read_namespace(|namespace| namespace.holds.list_added_files(&request))?;
            let command = NamespaceCommand::HoldFiles(request);
            self.execute_command(RootCommand::Namespace(command)).await?;
            // A hold stops no deletion that has begun, so the holder must find that file gone.
            self.read_namespace(|namespace| files.retain(|&file| is_deleting(namespace, file)))?;
            let deletion = self
                .wait_until(|namespace| !files.iter().any(|&file| is_deleting(namespace, file)));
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
        require_migrated_state(&replica)?;
        Ok(query(&replica.read_state().namespace))
    }

    pub(super) async fn wait_until(
        &self,
        condition: impl Fn(&Namespace) -> bool,
    ) -> Result<(), RpcError> {
        let mut applied_index = self.get_replica()?.watch_applied_index();
        let deadline = tokio::time::Instant::now() + INTENT_TIMEOUT;
        let mut waiter = None;
        while !self.read_namespace(&condition)? {
            waiter.get_or_insert_with(|| IntentWaiter::new(self));
            let Ok(Ok(())) = tokio::time::timeout_at(deadline, applied_index.changed()).await
            else {
                return Err(describe_intent_timeout());
            };
        }
        Ok(())
    }
}

fn is_deleting(namespace: &Namespace, file: FileKey) -> bool {
    matches!(namespace.find_intent(file), Some(Intent::Delete { .. } | Intent::Trash(_)))
}

/// Once a request may have been logged, a failure to wait is not a refusal.
pub(super) fn describe_interruption(error: RpcError) -> RpcError {
    RpcError::Interrupted(error.to_string())
}
