//! Long polls: waiting for a version, a tag, a lock, or the other ranks of a collective tag.
//!
//! A poll subscribes to a topic, and evaluates its condition whenever the revision of that topic
//! changes. A commit therefore costs one comparison per topic, however many polls are waiting.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_history::{Command, LogState, Output};
use piecelog_proto::log::locks::SetLock;
use piecelog_proto::log::{LeaseHandle, VersionSelector};
use piecelog_proto::publication::{
    JoinCollectiveTag, MAX_POLL_TIMEOUT, ReachedVersion, WaitForVersion,
};
use piecelog_proto::{FileId, LeaseId, RpcError, Sequence, Version};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, watch};

use super::commands::FromOutput;
use super::queries::MAX_LOCKED_QUERY_UNITS;
use super::{GroupRoutes, LogGroup};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Topic {
    /// The file reaches the version.
    Version(FileId, Version),
    /// A tag is added to the file, or a collective tag ends.
    Tags(FileId),
    /// The request is no longer pending.
    Request(LeaseId, Sequence),
}

/// `None` if the file does not exist.
type Revision = Option<u64>;

impl Topic {
    fn get_revision(self, state: &LogState) -> Revision {
        match self {
            Self::Version(file, version) => {
                Some((state.get_file_status(file).ok()?.version >= version).into())
            }
            Self::Request(lease, sequence) => {
                Some((state.find_response(lease, sequence) != Some(Ok(Output::Pending))).into())
            }
            Self::Tags(file) => state.get_tag_revision(file).ok(),
        }
    }
}

#[derive(Default)]
pub(super) struct Subscriptions {
    topics: Mutex<FxHashMap<Topic, watch::Sender<Revision>>>,
    new_topic: Notify,
}

impl GroupRoutes<'_> {
    pub(super) fn add_long_polls(&mut self) {
        self.add_async_handler(wait_for_version, |request| request.file.group);
        self.add_async_handler(set_lock, |request| request.file.group);
        self.add_async_handler(join_collective_tag, |request| request.file.group);
    }
}

impl LogGroup {
    /// Publishes the revisions after each applied entry. Without topics, no entry wakes this task.
    pub(super) async fn notify_subscribers(&self) {
        let mut applied_index = self.replica.watch_applied_index();
        loop {
            self.subscriptions.new_topic.notified().await;
            while self.publish_revisions() && applied_index.changed().await.is_ok() {}
        }
    }

    /// Returns whether any topic still has subscribers.
    fn publish_revisions(&self) -> bool {
        let state = self.replica.read_state();
        let mut topics = self.subscriptions.topics.lock();
        topics.retain(|topic, sender| {
            let revision = topic.get_revision(&state);
            sender.send_if_modified(|current| std::mem::replace(current, revision) != revision);
            !sender.is_closed()
        });
        !topics.is_empty()
    }

    fn subscribe_topic(&self, topic: Topic) -> watch::Receiver<Revision> {
        let revision = topic.get_revision(&self.replica.read_state());
        let mut topics = self.subscriptions.topics.lock();
        let sender = topics.entry(topic).or_insert_with(|| {
            self.subscriptions.new_topic.notify_one();
            watch::Sender::new(revision)
        });
        sender.subscribe()
    }

    /// Executes a request whose result may be pending. Returns `None` if it still is after `timeout`.
    async fn execute_and_poll<T>(
        &self,
        command: Command,
        (lease, sequence): (LeaseHandle, Sequence),
        topic: Topic,
        timeout: Duration,
    ) -> Result<Option<T>, RpcError>
    where
        Option<T>: FromOutput,
    {
        self.renew_lease(lease);
        if let Some(result) = Option::<T>::from_output(self.execute_command(command).await?)? {
            return Ok(Some(result));
        }
        let find_result = || async {
            let response = self.replica.read_state().find_response(lease.id, sequence);
            response.transpose()?.map_or(Ok(None), FromOutput::from_output)
        };
        self.poll_topic(topic, timeout, find_result).await
    }

    /// `checked_revision` is the tag revision of the previous call, if any. Only the tags that were
    /// added since then are compared, unless one of them matches.
    async fn find_reached_version(
        &self,
        request: &WaitForVersion,
        checked_revision: &Mutex<Revision>,
    ) -> Result<Option<ReachedVersion>, RpcError> {
        let WaitForVersion { file, selector, min_version, .. } = request;
        {
            let state = self.replica.read_state();
            let revision = Topic::Tags(file.id).get_revision(&state);
            let previous = std::mem::replace(&mut *checked_revision.lock(), revision);
            if previous.is_some_and(|previous| !state.may_end_wait(request, previous)) {
                return Ok(None);
            }
            if state.estimate_selector_units(file.id, selector, *min_version)
                <= MAX_LOCKED_QUERY_UNITS
            {
                return Ok(state.find_reached_version(request)?);
            }
        }
        let request = request.clone();
        Ok(self
            .query_isolated_file(file.id, false, move |state| state.find_reached_version(&request))
            .await?)
    }

    /// Waits until `find_result` returns a result or an error. Returns `None` after `timeout`.
    async fn poll_topic<T, F: Future<Output = Result<Option<T>, RpcError>>>(
        &self,
        topic: Topic,
        timeout: Duration,
        find_result: impl Fn() -> F,
    ) -> Result<Option<T>, RpcError> {
        let deadline = tokio::time::Instant::now() + timeout.min(MAX_POLL_TIMEOUT);
        let mut revisions = self.subscribe_topic(topic);
        loop {
            if let Some(result) = find_result().await? {
                return Ok(Some(result));
            }
            if tokio::time::timeout_at(deadline, revisions.changed()).await.is_err() {
                return Ok(None);
            }
        }
    }
}

/// After the first quorum check, every applied state was current at some time during the request.
/// Only the negative answer needs a second check.
async fn wait_for_version(
    group: Arc<LogGroup>,
    request: WaitForVersion,
) -> Result<Option<ReachedVersion>, RpcError> {
    let topic = match request.selector {
        VersionSelector::Latest => Topic::Version(request.file.id, request.min_version),
        VersionSelector::Number(version) => Topic::Version(request.file.id, version),
        VersionSelector::Tag(_) => Topic::Tags(request.file.id),
    };
    let checked_revision = Mutex::new(None);
    let find_version = || group.find_reached_version(&request, &checked_revision);
    group.replica.wait_for_read_barrier().await?;
    if let Some(reached) = group.poll_topic(topic, request.poll_timeout, find_version).await? {
        return Ok(Some(reached));
    }
    group.replica.wait_for_read_barrier().await?;
    find_version().await
}

async fn join_collective_tag(
    group: Arc<LogGroup>,
    request: JoinCollectiveTag,
) -> Result<Option<Version>, RpcError> {
    let key = (request.header.lease, request.header.sequence);
    let (topic, timeout) = (Topic::Tags(request.file.id), request.poll_timeout);
    group.execute_and_poll(Command::JoinCollectiveTag(request), key, topic, timeout).await
}

/// Most waits for a lock end sooner, and so need no search for a deadlock.
const DEADLOCK_CHECK_DELAY: Duration = Duration::from_millis(200);

async fn set_lock(group: Arc<LogGroup>, request: SetLock) -> Result<bool, RpcError> {
    let key = (request.header.lease, request.header.sequence);
    let (topic, timeout) =
        (Topic::Request(key.0.id, key.1), request.poll_timeout.unwrap_or_default());
    let cancel_deadlock = async {
        tokio::time::sleep(DEADLOCK_CHECK_DELAY).await;
        if group.replica.read_state().is_deadlocked(&request) {
            let cancellation = SetLock { poll_timeout: None, ..request.clone() };
            // The poll reports the outcome. After a failure, the next one checks again.
            let _ = group.execute_command(Command::SetLock(cancellation)).await;
        }
        std::future::pending().await
    };
    let grant =
        group.execute_and_poll::<()>(Command::SetLock(request.clone()), key, topic, timeout);
    tokio::select! {
        biased;
        result = grant => Ok(result?.is_some()),
        result = cancel_deadlock => result,
    }
}
