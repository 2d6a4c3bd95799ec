//! Creates and downloads snapshots, and releases the log that they replace.
//!
//! A replica runs one job at a time, and the index of its snapshot file never decreases.

use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryFutureExt;
use piecelog_proto::NodeId;
use piecelog_runtime::Task;
use raft::eraftpb::Message;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Driver;
use crate::applier::ApplierJob;
use crate::message::FetchSnapshotFrame;
use crate::snapshot::{SnapshotFile, SnapshotMetadata};
use crate::state_machine::StateFactory;
use crate::{RaftOptions, StateMachine};

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A follower is presumed to be downloading the snapshot for this long after each offer.
const OFFER_DURATION: Duration = Duration::from_millis(500);
/// A download delays the next snapshot for as long as it would take at this rate, in frames/s.
const MIN_DOWNLOAD_RATE: u64 = 10;
/// A snapshot is due once a restart would spend this long on applying the entries after the last.
const MAX_REPLAY_DURATION: Duration = Duration::from_millis(2500);
/// A large snapshot of a state that changes is refreshed at this average rate, in bytes/s. The disk
/// space thus returns after the state has shrunk, even without further load.
const REFRESH_RATE: u64 = 4 << 20;
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// A refresh also waits for this multiple of the time that the last snapshot took, because millions
/// of small files compress well but take seconds to encode.
const REFRESH_PAUSE_FACTOR: u32 = 20;

pub(super) enum SnapshotOutcome<S> {
    Created { file: SnapshotFile, duration: Duration },
    Downloaded { file: SnapshotFile, state: S, offer: Box<Message> },
    Failed,
}

pub(super) struct SnapshotActivity<S> {
    pub job: Option<Task<SnapshotOutcome<S>>>,
    create_state: StateFactory<S>,
    file: Option<SnapshotFile>,
    file_time: Instant,
    creation_duration: Duration,
    /// The size of the commands that were applied after the last snapshot began.
    pub applied_bytes: u64,
    /// The times of the first and the last in a series of offers of the current file.
    offer_times: Option<(Instant, Instant)>,
}

impl<S> SnapshotActivity<S> {
    pub fn new(create_state: StateFactory<S>) -> Self {
        Self {
            job: None,
            create_state,
            file: None,
            file_time: Instant::now(),
            creation_duration: Duration::ZERO,
            applied_bytes: 0,
            offer_times: None,
        }
    }

    pub fn record_offer(&mut self) {
        let now = Instant::now();
        self.offer_times = Some((self.get_download_start_time().unwrap_or(now), now));
    }

    fn get_file_length(&self) -> u64 {
        self.file.as_ref().map_or(0, |file| file.length)
    }

    fn get_download_start_time(&self) -> Option<Instant> {
        let (first_time, last_time) = self.offer_times?;
        (last_time.elapsed() < OFFER_DURATION).then_some(first_time)
    }

    fn is_file_outdated(&self, options: &RaftOptions) -> bool {
        // The commands after a snapshot stay in memory. Each of their bytes costs one of a snapshot.
        let max_applied_bytes = (options.log_bytes / 2).max(self.get_file_length());
        let refresh_interval =
            MIN_REFRESH_INTERVAL + Duration::from_secs(self.get_file_length() / REFRESH_RATE);
        let is_refresh_due = self.get_file_length() > options.get_max_rewrite_bytes()
            && self.file_time.elapsed()
                > refresh_interval.max(self.creation_duration * REFRESH_PAUSE_FACTOR);
        self.applied_bytes > if is_refresh_due { 0 } else { max_applied_bytes }
    }

    /// Returns whether a new snapshot would make a follower start its download again.
    fn is_file_in_use(&self, options: &RaftOptions) -> bool {
        let frame_count = self.get_file_length() / options.snapshot_frame_bytes as u64;
        let max_duration = FETCH_TIMEOUT + Duration::from_secs(frame_count / MIN_DOWNLOAD_RATE);
        self.get_download_start_time().is_some_and(|time| time.elapsed() < max_duration)
    }
}

impl<S: StateMachine> Driver<S> {
    /// Creates a snapshot or rewrites the log when that is due.
    pub(super) fn release_log(&mut self) {
        if self.snapshots.job.is_some() || self.pending_writes.iter().any(|write| write.is_rewrite)
        {
            return;
        }
        let store = self.node.store();
        let replay_duration =
            Duration::from_nanos(self.replica.replay_nanoseconds.load(Ordering::Relaxed));
        let is_outdated = replay_duration > MAX_REPLAY_DURATION
            || self.snapshots.is_file_outdated(&self.host.options);
        if store.is_snapshot_requested.get()
            || (is_outdated && !self.snapshots.is_file_in_use(&self.host.options))
        {
            return self.start_snapshot();
        }
        if !self.host.wal.is_release_due(self.replica.group) {
            return;
        }
        let previous = store.log.find_id(store.snapshot.position().index);
        let previous = previous.unwrap_or(store.log.get_last_id());
        let unused_bytes = (store.log.iter_after(previous.position.index))
            .try_fold(self.host.options.get_max_rewrite_bytes(), |unused_bytes, entry| {
                unused_bytes.checked_sub(entry.count_bytes() as u64)
            });
        if unused_bytes.is_some() || self.history.position().index <= previous.position.index {
            self.submit_write(previous, true);
        } else if !self.snapshots.is_file_in_use(&self.host.options) {
            self.start_snapshot();
        }
    }

    fn start_snapshot(&mut self) {
        if self.history.position().index < self.node.store().snapshot.position().index {
            return;
        }
        let Ok(permit) = self.host.snapshot_permit.clone().try_acquire_owned() else { return };
        // The record lets the log release older segments even if it can write nothing later.
        self.submit_write(self.node.store().log.get_last_id(), false);
        self.snapshots.applied_bytes = 0;
        let (sender, chunks) = oneshot::channel();
        self.applier.send_job(ApplierJob::CaptureSnapshot(sender));
        let (history, membership) = (self.history.clone(), self.membership.clone());
        let metadata = SnapshotMetadata { history, membership };
        let (host, group) = (self.host.clone(), self.replica.group);
        self.spawn_snapshot_job(async move {
            let chunks = chunks.await.map_err(io::Error::other)?;
            let start_time = Instant::now();
            let file = host.snapshots.write_snapshot(group, metadata, chunks).await?;
            drop(permit);
            Ok(SnapshotOutcome::Created { file, duration: start_time.elapsed() })
        });
    }

    /// Downloads the offered snapshot, unless the log already has its entries. The library sees the
    /// offer only once the snapshot is durable.
    pub(super) fn handle_snapshot_offer(&mut self, offer: Message) {
        let position = SnapshotMetadata::from_raft(offer.get_snapshot()).position();
        let raft = &self.node.raft;
        if offer.term < raft.term
            || position.index < raft.raft_log.committed
            || raft.raft_log.match_term(position.index, position.term)
        {
            return self.step_message(offer);
        }
        if self.snapshots.job.is_none() {
            self.start_download(position.index, Box::new(offer));
        }
    }

    fn start_download(&mut self, snapshot_index: u64, offer: Box<Message>) {
        let (host, group) = (self.host.clone(), self.replica.group);
        let Some(source) = host.cluster_router.get_endpoint(NodeId(offer.from)) else { return };
        tracing::info!(%group, snapshot_index, %source, "downloading a snapshot");
        let state = (self.snapshots.create_state)();
        self.spawn_snapshot_job(async move {
            let fetch_frame = |offset| {
                let request = FetchSnapshotFrame { group, snapshot_index, offset };
                let deadline = Instant::now() + FETCH_TIMEOUT;
                host.cluster_router
                    .pool()
                    .call(&source, &request, deadline)
                    .map_err(io::Error::other)
            };
            let (file, state) = host.snapshots.download_snapshot(group, state, fetch_frame).await?;
            Ok(SnapshotOutcome::Downloaded { file, state, offer })
        });
    }

    fn spawn_snapshot_job(
        &mut self,
        job: impl Future<Output = io::Result<SnapshotOutcome<S>>> + Send + 'static,
    ) {
        let (host, group) = (self.host.clone(), self.replica.group);
        self.snapshots.job = Some(self.host.environment.spawn(async move {
            let error = match job.await {
                Ok(outcome) => return outcome,
                Err(error) => error,
            };
            tracing::warn!(%group, %error, "cannot store a snapshot");
            // The snapshot has outgrown its reservation. If this step fails, the next job repeats it.
            let has_released_space = error.kind() == io::ErrorKind::StorageFull
                && host.wal.release_spare_files().await.unwrap_or(false);
            // Other writers could take the released space during the delay.
            if !has_released_space {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            SnapshotOutcome::Failed
        }));
    }

    pub(super) fn finish_snapshot_job(&mut self, outcome: SnapshotOutcome<S>) {
        self.snapshots.job = None;
        match outcome {
            SnapshotOutcome::Created { file, duration } => {
                self.snapshots.creation_duration = duration;
                self.adopt_snapshot_file(file);
            }
            SnapshotOutcome::Downloaded { file, state, offer } => {
                self.install_snapshot(&file.metadata, state, *offer);
                self.adopt_snapshot_file(file);
            }
            SnapshotOutcome::Failed => {}
        }
    }

    fn install_snapshot(&mut self, metadata: &SnapshotMetadata, state: S, mut offer: Message) {
        let raft = &mut self.node.raft;
        if offer.term >= raft.term {
            self.step_message(offer);
        } else if raft.state != raft::StateRole::Leader {
            // The sender was deposed meanwhile, but its snapshot holds only committed entries.
            raft.become_follower(raft.term, raft.leader_id);
            raft.restore(offer.take_snapshot());
        }
        if self.node.snap().is_some() {
            self.history = metadata.history.clone();
            self.membership = metadata.membership.clone();
            self.applier
                .send_job(ApplierJob::InstallSnapshot { index: metadata.position().index, state });
        }
    }

    pub(super) fn adopt_snapshot_file(&mut self, file: SnapshotFile) {
        let index = file.metadata.position().index.min(self.node.raft.raft_log.applied);
        let store = self.node.mut_store();
        let (old, new) = (store.snapshot.position(), file.metadata.position());
        assert!(
            old <= new,
            "a snapshot of group {} at {new:?} replaces {old:?}",
            self.replica.group
        );
        store.snapshot = file.metadata.clone();
        store.is_snapshot_requested.set(false);
        let old_entries = store.log.split_prefix(index, self.host.options.retained_entry_bytes);
        self.host.wal.record_snapshot(self.replica.group, &file);
        (self.snapshots.file_time, self.snapshots.offer_times) = (Instant::now(), None);
        let old_file = self.snapshots.file.replace(file);
        // Freeing the blocks of the replaced file, or many entries, takes long.
        self.host.environment.run_blocking(|| drop((old_file, old_entries))).detach();
    }
}
