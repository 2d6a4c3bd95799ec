//! The leader passes the changes of the index to compaction, and to the search for dead chunks.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use piecelog_history::{DeadChunkFinder, IndexChanges};
use piecelog_proto::RpcError;
use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::reclamation::{DeadChunks, ListDeadChunks, PieceState};
use piecelog_rpc::Responder;
use tokio::time::{Instant, sleep};

use super::LogGroup;
use super::dead_chunk_queue::{DeadChunkQueue, split_batches};

const COLLECTION_INTERVAL: Duration = Duration::from_millis(250);
const MIN_ROUND_PAUSE: Duration = Duration::from_secs(1);
const MAX_ROUND_PAUSE: Duration = Duration::from_secs(20);
/// The pause after a round is this many times its duration, so the search uses at most a fifth of a
/// core. A longer pause lets one visit of a block cover more overwrites.
const PAUSE_PER_ROUND_TIME: u32 = 4;
/// A sweep finds the pieces that repair delivered to a node after their report.
const SWEEP_INTERVAL: Duration = Duration::from_hours(1);

impl LogGroup {
    pub(super) async fn watch_index(&self) {
        let mut leaderships = self.replica.watch_leadership();
        while let Ok(leadership) =
            leaderships.wait_for(|current| current.is_leading).await.map(|current| *current)
        {
            self.reset_watchers(Some(leadership.term));
            let changes = Mutex::default();
            tokio::select! {
                biased;
                _ = leaderships.wait_for(|current| *current != leadership) => {}
                _ = join(self.collect_changes(&changes), self.find_dead_chunks(&changes)) => {}
                () = self.run_sealing() => {}
            }
            self.reset_watchers(None);
        }
    }

    fn reset_watchers(&self, leading_term: Option<u64>) {
        self.replica.write_state().set_change_recording(leading_term.is_some());
        self.scheduler.set_enabled(leading_term.is_some());
        *self.dead_chunks.lock() = leading_term.map(DeadChunkQueue::new);
    }

    async fn collect_changes(&self, collected: &Mutex<Vec<IndexChanges>>) {
        loop {
            sleep(COLLECTION_INTERVAL).await;
            let changes = self.replica.write_state().take_changes();
            if !changes.files.is_empty() {
                self.scheduler.record_changes(&changes.files);
                collected.lock().push(changes);
            }
        }
    }

    async fn find_dead_chunks(&self, collected: &Mutex<Vec<IndexChanges>>) {
        let environment = &self.context.environment;
        let block_bytes = self.replica.read_state().options().block_bytes;
        let mut finder = DeadChunkFinder::new(block_bytes, CHUNK_BYTES as u32);
        let mut next_sweep_time = Instant::now() + environment.add_jitter(SWEEP_INTERVAL);
        let mut dead_bytes = None;
        loop {
            let (start_time, changes) = (Instant::now(), std::mem::take(&mut *collected.lock()));
            let mut batches = Vec::new();
            if !(changes.is_empty() && finder.is_idle()) {
                let snapshot = self.replica.read_state().create_index_snapshot();
                let run_round = move || {
                    let reports = finder.find_dead_chunks(&snapshot, changes);
                    for &DeadChunks { piece, .. } in &reports {
                        let state = snapshot.get_piece_state(piece);
                        assert_ne!(
                            state,
                            PieceState::Dead,
                            "I6: partly dead piece {piece:?} has no reference"
                        );
                    }
                    let dead_bytes = finder.has_finished_sweep().then(|| finder.count_dead_bytes());
                    (split_batches(reports), dead_bytes, finder)
                };
                (batches, dead_bytes, finder) = environment.run_blocking(run_round).await;
            }
            let is_sweep_due = start_time >= next_sweep_time;
            if self.publish_batches(batches, dead_bytes) || is_sweep_due {
                finder.request_sweep();
                next_sweep_time = start_time + environment.add_jitter(SWEEP_INTERVAL);
            }
            let pause = start_time.elapsed() * PAUSE_PER_ROUND_TIME;
            sleep(pause.clamp(MIN_ROUND_PAUSE, MAX_ROUND_PAUSE)).await;
        }
    }

    /// Returns whether a reader has had a gap since the last call.
    fn publish_batches(&self, batches: Vec<Vec<DeadChunks>>, dead_bytes: Option<u64>) -> bool {
        let mut guard = self.dead_chunks.lock();
        let queue = guard.as_mut().expect("a leader has a queue");
        queue.dead_bytes = dead_bytes;
        let (_dropped_batches, has_gap) =
            (queue.append_batches(batches), std::mem::take(&mut queue.has_gap));
        drop(guard);
        has_gap
    }
}

/// Death is permanent, so the leader answers without a quorum check.
pub(super) fn list_dead_chunks(
    group: Arc<LogGroup>,
    request: ListDeadChunks,
    responder: Responder<ListDeadChunks>,
) {
    if let Err(error) = group.replica.require_confirmed_state() {
        return responder.respond(Err(error));
    }
    let page = group.dead_chunks.lock().as_mut().map(|queue| queue.read_page(&request));
    let leader = group.replica.get_leadership().leader;
    responder.respond(page.ok_or(RpcError::NotLeader { leader }));
}
