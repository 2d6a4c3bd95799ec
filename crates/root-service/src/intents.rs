//! Drives the namespace's intents to completion, on the root leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use piecelog_namespace::{
    Creation, Intent, NamespaceCommand, Restoration, SPARE_FILE_TTL_MS, SpareOrder,
};
use piecelog_proto::log::{CreateHistory, DeleteHistories};
use piecelog_proto::publication::UntaggedFile;
use piecelog_proto::trash::RestoreHistory;
use piecelog_proto::{FileKey, GroupId, Result, RpcError};
use piecelog_raft::Replica;
use piecelog_service::NodeContext;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use super::machine::RootCommand;
use super::path_requests::INTENT_TIMEOUT;
use super::{RootMachine, RootService};

/// The limit is per log group, so that an unavailable group delays no other.
const MAX_RUNNING_INTENTS_PER_GROUP: usize = 64;
/// Further intents whose attempts fail keep their places among the running ones.
const MAX_POSTPONED_INTENTS_PER_GROUP: usize = 1024;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// While no request waits for an intent, they start together at this interval. Their commits then share
/// the writes of the logs, instead of each delaying the next change of a sequential client.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);

/// The files whose intents have failed an attempt, with the time of the last failure. They have their
/// own limit of running intents, because they may wait for a quota or a cache instead of their group.
type PostponedFiles = BTreeMap<GroupId, BTreeMap<FileKey, Instant>>;

/// The queued intents that requests wait for. The removal of a sender wakes its requests.
pub(super) type QueuedIntents = Mutex<BTreeMap<FileKey, watch::Sender<()>>>;

pub(super) async fn drive_intents(service: &RootService, replica: &Replica<RootMachine>) {
    // Another leader may have finished the intents of an earlier term.
    service.queued_intents.lock().clear();
    let mut applied_index = replica.watch_applied_index();
    let (mut running_files, mut postponed_files) = (BTreeSet::new(), PostponedFiles::new());
    let mut attempts = FuturesUnordered::new();
    let mut waiter_count = service.intent_waiter_count.subscribe();
    // `batch_time` is present while an intent may be due.
    let mut batch_time = Some(Instant::now());
    let has_backlog = |state: &RootMachine| {
        let mut groups = state.membership.map.list_log_groups();
        groups.any(|group| {
            state.namespace.list_intents(group).nth(MAX_RUNNING_INTENTS_PER_GROUP).is_some()
        })
    };
    loop {
        let is_due = *waiter_count.borrow_and_update() > 0
            || batch_time.is_some_and(|time| time <= Instant::now())
            || has_backlog(&replica.read_state());
        let intents = match is_due {
            true => select_intents(&replica.read_state(), &mut running_files, &mut postponed_files),
            false => Vec::new(),
        };
        batch_time =
            (!is_due).then(|| batch_time.unwrap_or_else(|| Instant::now() + BATCH_INTERVAL));
        for (file, intent) in intents {
            attempts.push(async move {
                let result = execute_intent(service, replica, file, intent).await;
                if let Err(error) = &result {
                    tracing::debug!(%error, ?file, "an intent will be repeated");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                (file, result.is_err())
            });
        }
        let mut finished_file = tokio::select! {
            biased;
            Some(attempt) = attempts.next() => Some(attempt),
            Ok(()) = applied_index.changed() => None,
            Ok(()) = waiter_count.changed() => None,
            Some(()) = OptionFuture::from(batch_time.map(sleep_until)) => None,
        };
        while let Some((file, has_failed)) = finished_file {
            running_files.remove(&file);
            let postponed = postponed_files.entry(file.group).or_default();
            postponed.remove(&file);
            if has_failed && postponed.len() < MAX_POSTPONED_INTENTS_PER_GROUP {
                postponed.insert(file, Instant::now());
            }
            service.queued_intents.lock().remove(&file);
            finished_file = attempts.next().now_or_never().flatten();
        }
    }
}

impl RootService {
    /// If the intent of `file` is queued behind the running ones, waits for its first attempt.
    /// [`Self::wait_until`] alone would wake every request of a backlog at each commit.
    pub(super) async fn wait_for_queued_intent(&self, file: FileKey) -> Result<(), RpcError> {
        // The lock of the state keeps the intent from finishing before the subscription.
        let attempt = self.read_namespace(|namespace| {
            let (&first_queued_file, _) =
                namespace.list_intents(file.group).nth(MAX_RUNNING_INTENTS_PER_GROUP)?;
            (file >= first_queued_file && namespace.is_pending(file))
                .then(|| self.queued_intents.lock().entry(file).or_default().subscribe())
        })?;
        let Some(mut attempt) = attempt else { return Ok(()) };
        let _waiter = IntentWaiter::new(self);
        let result = timeout(INTENT_TIMEOUT, attempt.changed()).await;
        result.map(drop).map_err(|_| describe_intent_timeout())
    }
}

pub(super) fn describe_intent_timeout() -> RpcError {
    RpcError::Interrupted("the file's log group has not answered".into())
}

/// Makes all intents start at once until it is dropped.
pub(super) struct IntentWaiter<'a>(&'a RootService);

impl<'a> IntentWaiter<'a> {
    pub(super) fn new(service: &'a RootService) -> Self {
        service.intent_waiter_count.send_modify(|count| *count += 1);
        Self(service)
    }
}

impl Drop for IntentWaiter<'_> {
    fn drop(&mut self) {
        self.0.intent_waiter_count.send_modify(|count| *count -= 1);
    }
}

/// Returns the intents to start, and adds their files to `running_files`.
fn select_intents(
    state: &RootMachine,
    running_files: &mut BTreeSet<FileKey>,
    postponed_files: &mut PostponedFiles,
) -> Vec<(FileKey, Intent)> {
    let groups = state.membership.map.list_log_groups();
    groups
        .flat_map(|group| list_due_intents(state, group, postponed_files.entry(group).or_default()))
        // From feature level 5, a reconciliation keeps the files that such a deletion would destroy.
        .filter(|&(&file, intent)| intent.find_range_end(file).is_none())
        .filter(|&(&file, _)| running_files.insert(file))
        .map(|(&file, intent)| (file, intent.clone()))
        .collect()
}

/// Returns the first intents of `group` that have not failed, and those that have failed longest ago.
fn list_due_intents<'a>(
    state: &'a RootMachine,
    group: GroupId,
    postponed: &mut BTreeMap<FileKey, Instant>,
) -> Vec<(&'a FileKey, &'a Intent)> {
    postponed.retain(|&file, _| state.namespace.has_intent(file));
    let intents = state.namespace.list_intents(group);
    let (mut repeated, mut due): (Vec<_>, Vec<_>) = intents
        .take(postponed.len() + MAX_RUNNING_INTENTS_PER_GROUP)
        .partition(|(file, _)| postponed.contains_key(file));
    due.truncate(MAX_RUNNING_INTENTS_PER_GROUP);
    repeated.sort_by_cached_key(|(file, _)| postponed[file]);
    due.extend(repeated.into_iter().take(MAX_RUNNING_INTENTS_PER_GROUP));
    due
}

async fn execute_intent(
    service: &RootService,
    replica: &Replica<RootMachine>,
    file: FileKey,
    intent: Intent,
) -> Result<(), RpcError> {
    let context = &service.context;
    let command = match intent {
        Intent::Create(Creation { clone_source, account, .. }) => {
            let retention = replica.read_state().membership.map.settings.retention;
            create_history(context, CreateHistory { file, clone_source, retention, account })
                .await?
        }
        Intent::Prepare(SpareOrder { retention, .. }) => {
            create_history(
                context,
                CreateHistory { file, clone_source: None, retention, account: None },
            )
            .await?
        }
        Intent::Delete { last_id } => {
            service.require_second_voter()?;
            service.hold_captured_file(file).await?;
            let request = DeleteHistories { group: file.group, files: file.id..=last_id };
            context.call_group(file.group, &request).await?;
            NamespaceCommand::FinishDeletion { file }
        }
        Intent::Release => {
            service.wait_for_caches(|_| vec![file.id.into()]).await?;
            let request =
                service.read_namespace(|namespace| namespace.build_release_request(file))?;
            let has_format = replica.read_state().membership.map.has_format_version(5);
            let is_kept = match request.filter(|_| has_format) {
                Some(request) => Some(context.call_group(file.group, &request).await?),
                None => None,
            };
            NamespaceCommand::FinishRelease { file, is_kept }
        }
        Intent::Trash(request) => {
            if !request.keeps_untagged {
                service.require_second_voter()?;
            }
            service.hold_captured_file(file).await?;
            let is_kept = context.call_group(file.group, &request).await?;
            NamespaceCommand::FinishTrashing { request, is_kept }
        }
        Intent::Restore(Restoration { revision, account, .. }) => {
            let request = RestoreHistory { file, revision, account };
            let result = require_final_answer(context.call_group(file.group, &request).await)?;
            let unix_ms = context.environment.get_unix_ms();
            NamespaceCommand::FinishRestoration { file, revision, result, unix_ms }
        }
        Intent::CloseTags { tag_revision } => {
            let attempt = UntaggedFile { file, tag_revision };
            let unix_ms = context.environment.get_unix_ms();
            NamespaceCommand::FinishClosing { attempt, is_closed: true, unix_ms }
        }
    };
    replica.execute(RootCommand::Namespace(command)).await?.map(drop)
}

fn require_final_answer(response: Result<(), RpcError>) -> Result<Result<()>, RpcError> {
    match response {
        Err(RpcError::Failed(error)) => Ok(Err(error)),
        response => response.map(Ok),
    }
}

async fn create_history(
    context: &NodeContext,
    request: CreateHistory,
) -> Result<NamespaceCommand, RpcError> {
    let result = require_final_answer(context.call_group(request.file.group, &request).await)?;
    let unix_ms = context.environment.get_unix_ms();
    Ok(NamespaceCommand::FinishCreation { file: request.file, result, unix_ms })
}

pub(super) async fn expire_spare_files(context: &NodeContext, replica: &Replica<RootMachine>) {
    loop {
        tokio::time::sleep(Duration::from_millis(SPARE_FILE_TTL_MS)).await;
        if replica.read_state().namespace.has_spare_files() {
            let command =
                NamespaceCommand::ExpireSpareFiles { unix_ms: context.environment.get_unix_ms() };
            // The next iteration repeats a command that has failed.
            let _ = replica.execute(RootCommand::Namespace(command)).await;
        }
    }
}
