//! Serves the requests about directory tags.

use std::sync::Arc;
use std::time::Duration;

use piecelog_namespace::{Namespace, TagCommand};
use piecelog_proto::directory_tags::{
    ChangeDirectoryTag, DirectoryTag, ExpandLinks, ExpandedPath, ListDirectoryTags,
    ListTaggedEntries, LookupTagged, TagChange, TaggedLookup, TaggedPage, TreeSelection,
};
use piecelog_proto::namespace::Location;
use piecelog_proto::publication::{MAX_POLL_TIMEOUT, NewTag, validate_tag_name};
use piecelog_proto::{ErrorKind, Result, RpcError, Version, format_error, require};
use piecelog_rpc::{Peer, Router};
use tokio::time::{Instant, sleep, sleep_until};

use super::RootService;
use super::cache_requests::list_dependencies;
use super::path_requests::describe_interruption;

/// A wait notices within this time that another directory has taken its path.
const PATH_CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl RootService {
    pub(super) fn register_tag_requests(self: &Arc<Self>, router: &mut Router) {
        self.add_peer_handler(router, Self::change_directory_tag);
        self.add_peer_handler(router, Self::list_directory_tags);
        self.add_peer_handler(router, Self::look_up_tagged);
        self.add_peer_handler(router, Self::list_tagged_entries);
        self.add_peer_handler(router, Self::expand_links);
    }

    async fn change_directory_tag(
        self: Arc<Self>,
        mut request: ChangeDirectoryTag,
        peer: Arc<Peer>,
    ) -> Result<Option<Version>, RpcError> {
        request.caller = peer.get_caller().cloned();
        let ChangeDirectoryTag { request_id, known_result_count, location, .. } = request.clone();
        match &request.change {
            TagChange::Add { tag: NewTag { name, .. }, .. } | TagChange::Remove { name } => {
                validate_tag_name(name)?
            }
            change @ (TagChange::Withdraw | TagChange::Fence) => require!(
                self.get_applied_map()?.has_format_version(5),
                "the change {change:?} needs format version 5"
            ),
        }
        let term = self.get_leading_replica()?.get_leadership().term;
        // A rank must poll several times within the lease timeout.
        let lease_timeout = self.context.cluster_router.get_enforced_lease_timeout();
        let deadline =
            Instant::now() + request.poll_timeout.min(MAX_POLL_TIMEOUT).min(lease_timeout / 4);
        let is_pending = |namespace: &Namespace| namespace.directory_tags.is_pending(request_id);
        if self.read_namespace(is_pending)? && !matches!(request.change, TagChange::Withdraw) {
            self.tag_leader.rank_timers.set_idle_time(request_id, Duration::ZERO);
        } else {
            self.execute_tag_command(term, TagCommand::Change(request.into())).await?;
        }
        let find_result = async {
            self.wait_for_attempts(deadline, || Ok(!self.read_namespace(is_pending)?)).await?;
            let result = self.read_namespace(|namespace| match is_pending(namespace) {
                true => Ok(None),
                false => namespace.results.find_result_by_id(request_id, known_result_count),
            });
            let Some(result) = result?? else {
                // A leader that has been cut off must not keep the client.
                return self.query_latest(|_| None).await;
            };
            self.wait_for_caches(|tree| list_dependencies(tree, [&location])).await?;
            Ok(Some(result))
        };
        let Some(result) = find_result.await.map_err(describe_interruption)? else {
            return Ok(None);
        };
        let describe_reuse =
            || format_error!(InvalidArgument, "request_id {request_id} belongs to another request");
        Ok(Some(result?.tag_version.ok_or_else(describe_reuse)?))
    }

    async fn list_directory_tags(
        self: Arc<Self>,
        request: ListDirectoryTags,
        peer: Arc<Peer>,
    ) -> Result<Vec<DirectoryTag>, RpcError> {
        let namespace = self.get_complete_namespace(&request.location).await?;
        namespace
            .tree
            .refuse_link_selector(&request.location, peer.get_scope().map(Arc::as_ref))?;
        if let Some(scope) = peer.get_scope() {
            namespace.tree.restrict(scope).check_tags(&request.location, false)?;
        }
        Ok(namespace.list_directory_tags(&request, self.read_tag_clock_ms()?)?)
    }

    async fn look_up_tagged(
        self: Arc<Self>,
        request: LookupTagged,
        peer: Arc<Peer>,
    ) -> Result<Option<TaggedLookup>, RpcError> {
        let deadline = Instant::now() + request.poll_timeout.min(MAX_POLL_TIMEOUT);
        let location = match request.tree {
            TreeSelection::Key(key) => key.directory.into(),
            _ => request.location.clone(),
        };
        loop {
            let namespace = self.get_complete_namespace(&location).await?;
            let clock_ms = self.read_tag_clock_ms()?;
            let result = match peer.get_scope().cloned() {
                None => namespace.look_up_tagged(&request, clock_ms),
                Some(scope) => {
                    let request = request.clone();
                    self.query_scoped_tags(namespace.clone(), scope, move |tags| {
                        tags.look_up(&request, clock_ms)
                    })
                    .await
                }
            };
            match result {
                Err(error)
                    if error.kind == ErrorKind::VersionNotFound && Instant::now() < deadline => {}
                result => return Ok(result?),
            }
            let summarize = |namespace: &Namespace| {
                let inode = namespace.tree.get_inode(&location).ok();
                let directory = inode
                    .map(|inode| inode.id)
                    .or_else(|| namespace.find_tagged_directory(&location));
                (namespace.directory_tags.count_finished_attempts(), directory)
            };
            let known_summary = summarize(&namespace);
            drop(namespace);
            self.wait_for_attempts(deadline, || {
                Ok(self.read_namespace(summarize)? != known_summary)
            })
            .await?;
        }
    }

    async fn expand_links(
        self: Arc<Self>,
        ExpandLinks { location }: ExpandLinks,
        peer: Arc<Peer>,
    ) -> Result<Option<ExpandedPath>, RpcError> {
        let namespace = self.get_complete_namespace(&location).await?;
        Ok(namespace.tree.expand_path(&location, peer.get_scope().map(Arc::as_ref)))
    }

    async fn list_tagged_entries(
        self: Arc<Self>,
        request: ListTaggedEntries,
        peer: Arc<Peer>,
    ) -> Result<TaggedPage, RpcError> {
        let namespace = self.query_latest(|state| state.namespace.clone()).await?;
        let max_count = self.options.max_page_length;
        let Some(scope) = peer.get_scope().cloned() else {
            return Ok(namespace.directory_tags.list_entries(&request, max_count)?);
        };
        Ok(self
            .query_scoped_tags(namespace, scope, move |tags| tags.list_entries(&request, max_count))
            .await?)
    }

    /// Returns the latest namespace, once no cache can contradict what `location` names in it.
    async fn get_complete_namespace(&self, location: &Location) -> Result<Namespace, RpcError> {
        let namespace = self.query_latest(|state| state.namespace.clone()).await?;
        let mut inodes = list_dependencies(&namespace.tree, [location]);
        inodes.extend(namespace.find_tagged_directory(location));
        self.wait_for_caches(|_| inodes).await?;
        Ok(namespace)
    }

    /// Returns at `deadline`, when the leadership changes, or when `condition` holds. It tests that
    /// whenever an attempt has ended, and every [`PATH_CHECK_INTERVAL`].
    async fn wait_for_attempts(
        &self,
        deadline: Instant,
        condition: impl Fn() -> Result<bool, RpcError>,
    ) -> Result<(), RpcError> {
        let mut leadership = self.get_leading_replica()?.watch_leadership();
        leadership.mark_unchanged();
        let mut finished_counts = self.tag_leader.finished_attempt_count.subscribe();
        while !condition()? {
            tokio::select! {
                biased;
                Ok(()) = finished_counts.changed() => {}
                _ = leadership.changed() => break,
                () = sleep_until(deadline) => break,
                () = sleep(PATH_CHECK_INTERVAL) => {}
            }
        }
        Ok(())
    }
}
