//! The duties of the root leader for directory tags: it records trees, runs their clock, and releases
//! the versions of those that have ended.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use piecelog_namespace::{AttemptId, NamespaceCommand, TagCommand, TreeCapture};
use piecelog_proto::directory_tags::{
    EndTrees, HoldVersions, MAX_HOLDS_PER_COMMAND, TaggedContent,
};
use piecelog_proto::{FileKey, GroupId, InodeId, Result, RpcError, Version, format_error};
use piecelog_raft::Replica;
use piecelog_service::service_clock::ServiceClock;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::idle_timers::IdleTimers;
use super::machine::RootCommand;
use super::{RootMachine, RootService};

const MAX_RUNNING_DRAFT_COUNT: usize = 64;
/// A command takes no further chunk once it has this many bytes of them.
const COMMAND_BYTES: usize = 256 << 10;
/// A tag fails if one request to a log group takes this long.
const HOLD_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const TICK_INTERVAL: Duration = Duration::from_millis(250);
const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// While anything can expire, the clock is logged this often, so a failover loses no more time.
const CLOCK_INTERVAL_MS: u64 = 10_000;

/// The leader's unreplicated state.
#[derive(Default)]
pub(super) struct TagLeader {
    /// A term, with its continuation of the replicated clock. It also measures the time of the trash.
    clock: Mutex<Option<(u64, ServiceClock)>>,
    /// The running drafts by version. Each exists from the instant that it records.
    captures: Mutex<BTreeMap<Version, TreeCapture>>,
    /// By request ID.
    pub rank_timers: IdleTimers<u128>,
    pub finished_attempt_count: watch::Sender<u64>,
}

/// Unregisters a capture, also if the leadership ends.
struct CaptureGuard<'a>(&'a TagLeader, Version);

impl Drop for CaptureGuard<'_> {
    fn drop(&mut self) {
        self.0.captures.lock().remove(&self.1);
    }
}

impl RootService {
    pub(super) async fn lead_directory_tags(&self, replica: &Replica<RootMachine>, term: u64) {
        tokio::join!(
            self.run_service_clock(),
            self.drive_attempts(replica, term),
            self.expire_directory_tags(replica, term),
            self.release_ended_trees(replica)
        );
    }

    pub(super) fn read_tag_clock_ms(&self) -> Result<u64, RpcError> {
        self.update_clock(|clock| clock.read_time().as_millis() as u64)
    }

    async fn run_service_clock(&self) {
        loop {
            let _ = self.read_tag_clock_ms();
            sleep(CLOCK_POLL_INTERVAL).await;
        }
    }

    fn update_clock<T>(&self, update: impl FnOnce(&mut ServiceClock) -> T) -> Result<T, RpcError> {
        let replica = self.get_leading_replica()?;
        let term = replica.get_leadership().term;
        let clock_ms = replica.read_state().namespace.directory_tags.get_clock_ms();
        let mut clock = self.tag_leader.clock.lock();
        clock.take_if(|&mut (other_term, ..)| other_term != term);
        let (_, clock) = clock.get_or_insert_with(|| (term, ServiceClock::new(clock_ms)));
        clock.record_applied_time(clock_ms);
        Ok(update(clock))
    }

    pub(super) async fn execute_tag_command(
        &self,
        term: u64,
        command: TagCommand,
    ) -> Result<(), RpcError> {
        let clock_ms = self.update_clock(ServiceClock::begin_proposal)?;
        let unix_ms = self.context.environment.get_unix_ms();
        let command =
            RootCommand::Namespace(NamespaceCommand::DirectoryTag { command, clock_ms, unix_ms });
        self.get_replica()?.execute_in_term(term, command).await?.map(drop)
    }

    /// Must precede the deletion of `file`, whose last version a running draft may still need.
    pub(super) async fn hold_captured_file(&self, file: FileKey) -> Result<(), RpcError> {
        let captures = self.tag_leader.captures.lock().clone();
        for (tree, _) in captures.into_iter().filter(|(_, capture)| capture.contains_file(file)) {
            let request = HoldVersions { group: file.group, tree, files: vec![file.id] };
            self.context.call_group(file.group, &request).await?;
        }
        Ok(())
    }

    /// Tells `group` all versions that have ended.
    pub(super) async fn end_trees(&self, group: GroupId) -> Result<(), RpcError> {
        let versions =
            self.read_namespace(|namespace| namespace.directory_tags.ended_versions().clone())?;
        if versions.is_empty() {
            return Ok(());
        }
        self.require_second_voter()?;
        let trees = versions.iter().cloned().collect();
        self.context.call_group(group, &EndTrees { group, trees }).await
    }

    /// Runs one draft of a directory at a time, so that its tags appear in the order of their versions.
    async fn drive_attempts(&self, replica: &Replica<RootMachine>, term: u64) {
        let mut applied_index = replica.watch_applied_index();
        let (mut running_directories, mut drafts) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let (attempts, finished_count) = {
                let tags = &replica.read_state().namespace.directory_tags;
                (tags.attempts().clone(), tags.count_finished_attempts())
            };
            let replace_count =
                |count: &mut u64| std::mem::replace(count, finished_count) != finished_count;
            self.tag_leader.finished_attempt_count.send_if_modified(replace_count);
            for (&id, attempt) in attempts.iter().filter(|(_, attempt)| attempt.has_all_ranks()) {
                let directory = attempt.directory;
                if drafts.len() < MAX_RUNNING_DRAFT_COUNT && running_directories.insert(directory) {
                    drafts.push(async move {
                        if let Err(error) = self.run_draft(term, id, directory).await {
                            tracing::debug!(%error, %directory, "a directory tag will be repeated");
                            sleep(RETRY_DELAY).await;
                        }
                        directory
                    });
                }
            }
            tokio::select! {
                biased;
                Some(directory) = drafts.next() => drop(running_directories.remove(&directory)),
                Ok(()) = applied_index.changed() => {}
                else => return,
            }
        }
    }

    async fn run_draft(
        &self,
        term: u64,
        attempt: AttemptId,
        directory: InodeId,
    ) -> Result<(), RpcError> {
        self.execute_tag_command(term, TagCommand::BeginDraft { attempt }).await?;
        let (version, capture) = {
            // No deletion may test the captures between the read of the tree and its registration.
            let mut captures = self.tag_leader.captures.lock();
            let draft = self.read_namespace(|namespace| {
                let version =
                    namespace.directory_tags.attempts().get(&attempt)?.get_draft_version()?;
                Some((version, TreeCapture::new(namespace.tree.clone(), directory)))
            });
            let Some((version, capture)) = draft? else { return Ok(()) };
            captures.insert(version, capture.clone());
            (version, capture)
        };
        let guard = CaptureGuard(&self.tag_leader, version);
        let result = match self.record_tree(term, attempt, version, capture).await {
            Err(RpcError::Failed(error)) => Err(error),
            result => Ok(result?),
        };
        drop(guard);
        self.execute_tag_command(term, TagCommand::FinishDraft { attempt, version, result }).await
    }

    /// Holds the versions of a draft and logs its chunks. Returns the number of its entries.
    async fn record_tree(
        &self,
        term: u64,
        attempt: AttemptId,
        version: Version,
        capture: TreeCapture,
    ) -> Result<u64, RpcError> {
        let (environment, listed) = (&self.context.environment, capture.clone());
        let list_entries = move || {
            let entries = listed.list_entries()?;
            let files =
                BTreeSet::from_iter(entries.iter().filter_map(|(_, inode)| inode.get_file()));
            Result::<_>::Ok((entries, Vec::from_iter(files)))
        };
        let (entries, files) = environment.run_blocking(list_entries).await?;
        let entry_count = entries.len() as u64;
        let files_by_group = files.chunk_by(|left, right| left.group == right.group);
        let holds = Vec::from_iter(files_by_group.map(|files| self.hold_versions(version, files)));
        let contents = try_join_all(holds).await?;
        self.wait_for_caches(|_| entries.iter().map(|(_, inode)| inode.id).collect()).await?;
        let build_chunks =
            move || capture.build_chunks(entries, &contents.into_iter().flatten().collect());
        let mut remaining_chunks = environment.run_blocking(build_chunks).await?.into_iter();
        while remaining_chunks.len() > 0 {
            let (mut chunks, mut byte_count) = (Vec::new(), 0);
            while byte_count < COMMAND_BYTES
                && let Some(chunk) = remaining_chunks.next()
            {
                byte_count += chunk.count_bytes();
                chunks.push(chunk);
            }
            self.execute_tag_command(term, TagCommand::AppendChunks { attempt, version, chunks })
                .await?;
        }
        Ok(entry_count)
    }

    /// Holds `files`, which have one log group. One command at a time delays its commits little.
    async fn hold_versions(
        &self,
        tree: Version,
        files: &[FileKey],
    ) -> Result<Vec<(FileKey, TaggedContent)>> {
        let (group, mut contents) = (files[0].group, Vec::new());
        for files in files.chunks(MAX_HOLDS_PER_COMMAND) {
            let request =
                HoldVersions { group, tree, files: files.iter().map(|file| file.id).collect() };
            let held =
                self.context.call_group_until(group, &request, Instant::now() + HOLD_TIMEOUT).await;
            let held = held.map_err(|error| {
                format_error!(
                    Unavailable,
                    "log group {group} has not held the versions of the tag: {error}"
                )
            })?;
            contents.extend(
                files.iter().zip(held).filter_map(|(&file, content)| Some((file, content?))),
            );
        }
        Ok(contents)
    }

    /// The next tick repeats a command that has failed.
    async fn expire_directory_tags(&self, replica: &Replica<RootMachine>, term: u64) {
        self.tag_leader.rank_timers.clear();
        loop {
            let tags = replica.read_state().namespace.directory_tags.clone();
            let logging_ms = tags.get_clock_ms() + CLOCK_INTERVAL_MS;
            let due_ms =
                tags.find_next_deadline_ms().map(|deadline_ms| deadline_ms.min(logging_ms));
            if self
                .read_tag_clock_ms()
                .is_ok_and(|clock_ms| due_ms.is_some_and(|due_ms| due_ms <= clock_ms))
                && self.execute_tag_command(term, TagCommand::Expire).await.is_ok()
            {
                continue;
            }
            // The clock stops after a failed proposal, until a later one is applied.
            if self.update_clock(|clock| clock.has_unapplied_proposal()) == Ok(true) {
                let _ = self.execute_tag_command(term, TagCommand::Expire).await;
            }
            let attempts = Vec::from_iter(
                tags.attempts().iter().filter(|(_, attempt)| !attempt.has_all_ranks()),
            );
            let requests = attempts.iter().flat_map(|(_, attempt)| attempt.requests.values());
            let timers = Vec::from_iter(requests.map(|&id| (id, Duration::ZERO)));
            let idle_times = self.tag_leader.rank_timers.advance(timers.into_iter(), TICK_INTERVAL);
            let timeout = self.context.cluster_router.get_enforced_lease_timeout();
            for (&id, attempt) in attempts {
                if let Some((rank, _)) =
                    attempt.requests.iter().find(|(_, id)| idle_times[id] > timeout)
                {
                    let error = format_error!(
                        Unavailable,
                        "rank {rank} of the collective tag has been silent for {timeout:?}"
                    );
                    let _ = self
                        .execute_tag_command(term, TagCommand::FailAttempt { attempt: id, error })
                        .await;
                }
            }
            sleep(TICK_INTERVAL).await;
        }
    }

    /// Each log group has its own request, so that an unavailable group delays no other.
    async fn release_ended_trees(&self, replica: &Replica<RootMachine>) {
        let mut applied_index = replica.watch_applied_index();
        let (mut reported, mut running_groups, mut requests) =
            (BTreeMap::new(), BTreeSet::new(), FuturesUnordered::new());
        loop {
            let (map, ended) = {
                let state = replica.read_state();
                (
                    state.membership.map.clone(),
                    state.namespace.directory_tags.ended_versions().clone(),
                )
            };
            for group in map.list_log_groups().filter(|_| !ended.is_empty()) {
                let is_reported =
                    reported.get(&group).is_some_and(|other| Arc::ptr_eq(other, &ended));
                if !is_reported && running_groups.insert(group) {
                    let ended = ended.clone();
                    requests.push(async move {
                        let result = self.end_trees(group).await;
                        if let Err(error) = &result {
                            tracing::debug!(%error, %group, "the release of trees will be repeated");
                            sleep(RETRY_DELAY).await;
                        }
                        (group, result.map(|()| (group, ended)))
                    });
                }
            }
            tokio::select! {
                biased;
                Some((group, result)) = requests.next() => {
                    running_groups.remove(&group);
                    reported.extend(result);
                }
                Ok(()) = applied_index.changed() => {}
                else => return,
            }
        }
    }
}
