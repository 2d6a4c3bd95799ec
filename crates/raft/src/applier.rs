//! Runs a replica's state machine, by performing the driver's jobs in order.
//!
//! Waking another thread costs more than a few commands. While the applier's task is idle, the driver
//! therefore performs cheap jobs itself, and leaves to the task only what could delay a heartbeat.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::{Buf, Bytes};
use piecelog_proto::codec::DecodeError;
use piecelog_runtime::Task;
use piecelog_runtime::watch::read_watch;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::agreement::StateDigest;
use crate::completion::{Completion, deliver_outputs};
use crate::driver::Event;
use crate::log::LogPosition;
use crate::replica::SharedReplica;
use crate::{Leadership, SnapshotChunks, StateMachine};

const COMMANDS_PER_PREFETCH: usize = 32;
/// The driver applies cheap commands for at most this long in each round.
pub(crate) const MAX_DRIVER_TURN: Duration = Duration::from_micros(200);
/// The task releases the state's lock after this long, because readers block their event loops.
const MAX_TASK_TURN: Duration = Duration::from_millis(1);

pub(crate) enum ApplierJob<S: StateMachine> {
    ApplyEntry(EntryJob<S>),
    /// The reads need the state at `index` or later.
    CompleteReads {
        index: u64,
        completions: Vec<Completion<()>>,
    },
    ComputeDigest,
    CaptureSnapshot(oneshot::Sender<SnapshotChunks>),
    InstallSnapshot {
        index: u64,
        state: S,
    },
}

/// The driver's end of the applier.
pub(crate) struct Applier<S: StateMachine> {
    replica: Arc<SharedReplica<S>>,
    jobs: mpsc::UnboundedSender<ApplierJob<S>>,
    /// The jobs that the task has been sent and has not finished.
    job_count: Arc<AtomicUsize>,
    _task: Task,
}

impl<S: StateMachine> Applier<S> {
    pub fn start(replica: Arc<SharedReplica<S>>) -> Self {
        let ((jobs, receiver), job_count) = (mpsc::unbounded_channel(), Arc::default());
        let task = run_jobs(replica.clone(), receiver, Arc::clone(&job_count));
        Self { _task: replica.host.environment.spawn(task), replica, jobs, job_count }
    }

    /// Applies cheap commands on this thread until `deadline`, and leaves the others to the task.
    pub fn apply_entry(&self, mut job: EntryJob<S>, deadline: Instant) {
        self.replica.unapplied_bytes.fetch_add(job.byte_count, Ordering::Relaxed);
        let state = self.is_idle().then(|| self.replica.state.try_write()).flatten();
        // The task finds a malformed command again, and reports it.
        let apply = |mut state: parking_lot::RwLockWriteGuard<'_, S>| {
            job.apply_commands(&self.replica, &mut state, S::is_cheap, deadline) == Ok(true)
        };
        if state.is_some_and(apply) {
            job.finish(&self.replica);
        } else {
            self.send_job(ApplierJob::ApplyEntry(job));
        }
    }

    /// Completes reads after all earlier jobs, which must bring the state to `index` or later.
    pub fn complete_reads(&self, index: u64, completions: Vec<Completion<()>>) {
        if self.is_idle() {
            complete_reads(&self.replica, index, completions);
        } else {
            self.send_job(ApplierJob::CompleteReads { index, completions });
        }
    }

    pub fn send_job(&self, job: ApplierJob<S>) {
        self.job_count.fetch_add(1, Ordering::Relaxed);
        // If the task has ended, the driver is about to stop.
        drop(self.jobs.send(job));
    }

    fn is_idle(&self) -> bool {
        self.job_count.load(Ordering::Acquire) == 0
    }
}

async fn run_jobs<S: StateMachine>(
    replica: Arc<SharedReplica<S>>,
    mut jobs: mpsc::UnboundedReceiver<ApplierJob<S>>,
    job_count: Arc<AtomicUsize>,
) {
    // A later state check cancels one that still waits for its permit.
    let mut _digest_task = None;
    while let Some(job) = jobs.recv().await {
        let (group, applied_index) = (replica.group, replica.get_applied_index());
        match job {
            ApplierJob::ApplyEntry(mut job) => {
                if let Err(error) = job.apply_in_turns(&replica).await {
                    replica.host.wal.report_invalid_entry(group, job.position.index, &error);
                    return replica.driver.send_event(Event::Stop);
                }
                job.finish(&replica);
            }
            ApplierJob::ComputeDigest => _digest_task = Some(start_digest(&replica, applied_index)),
            ApplierJob::CompleteReads { index, completions } => {
                complete_reads(&replica, index, completions);
            }
            ApplierJob::CaptureSnapshot(sender) => {
                let chunks = replica.state.write().create_snapshot();
                replica.replay_nanoseconds.store(0, Ordering::Relaxed);
                drop(sender.send(chunks));
            }
            ApplierJob::InstallSnapshot { index, state } => {
                assert!(index >= applied_index, "group {group} reverts {applied_index} to {index}");
                let old_state = std::mem::replace(&mut *replica.state.write(), state);
                replica.applied_index.send_replace(index);
                replica.host.environment.run_blocking(|| drop(old_state)).detach();
            }
        }
        job_count.fetch_sub(1, Ordering::Release);
    }
}

fn complete_reads<S: StateMachine>(
    replica: &SharedReplica<S>,
    index: u64,
    completions: Vec<Completion<()>>,
) {
    let (group, applied_index) = (replica.group, replica.get_applied_index());
    assert!(
        index <= applied_index,
        "I3: a read of group {group} needs index {index}, but the state is at {applied_index}"
    );
    let results = completions.into_iter().map(|completion| (completion, ()));
    deliver_outputs(&replica.host.environment, results);
}

/// Computes the digest of the current state, which is that at `index`, on another thread.
fn start_digest<S: StateMachine>(replica: &SharedReplica<S>, index: u64) -> Task {
    let compute_digest = replica.state.read().prepare_digest();
    let (host, driver) = (replica.host.clone(), replica.driver.clone());
    replica.host.environment.spawn(async move {
        let permit = host.digest_permit.clone().acquire_owned().await;
        let start_time = Instant::now();
        let compute_with_permit = move || (compute_digest(), permit);
        let (value, _permit) = host.environment.run_blocking(compute_with_permit).await;
        let digest = StateDigest { index, version: S::DIGEST_VERSION, value };
        driver.send_event(Event::DigestComputed { digest, duration: start_time.elapsed() });
    })
}

/// A committed entry, which may be partly applied.
pub(crate) struct EntryJob<S: StateMachine> {
    position: LogPosition,
    byte_count: usize,
    has_begun: bool,
    /// The commands that remain are `decoded`, and then `encoded`.
    decoded: VecDeque<S::Command>,
    encoded: Bytes,
    /// One for each command if this node proposed the entry, and else none.
    completions: Vec<Completion<S::Output>>,
    outputs: Vec<S::Output>,
}

impl<S: StateMachine> EntryJob<S> {
    pub fn new(
        position: LogPosition,
        commands: Bytes,
        completions: Vec<Completion<S::Output>>,
    ) -> Self {
        Self {
            position,
            byte_count: commands.len(),
            has_begun: false,
            decoded: VecDeque::new(),
            encoded: commands,
            outputs: Vec::with_capacity(completions.len()),
            completions,
        }
    }

    /// Releases the lock and the thread between turns.
    async fn apply_in_turns(&mut self, replica: &SharedReplica<S>) -> Result<(), DecodeError> {
        loop {
            let is_complete = {
                let mut state = replica.state.write();
                self.apply_commands(replica, &mut state, |_| true, Instant::now() + MAX_TASK_TURN)?
            };
            if is_complete {
                return Ok(());
            }
            tokio::task::yield_now().await;
        }
    }

    /// Returns whether the entry is complete. It stops early at `deadline`, after a step of a long
    /// command, and before a command that is not `is_permitted`.
    fn apply_commands(
        &mut self,
        replica: &SharedReplica<S>,
        state: &mut S,
        is_permitted: impl Fn(&S::Command) -> bool,
        deadline: Instant,
    ) -> Result<bool, DecodeError> {
        if !std::mem::replace(&mut self.has_begun, true) {
            let (index, applied_index) = (self.position.index, replica.get_applied_index());
            assert_eq!(index, applied_index + 1, "group {} skips an entry", replica.group);
            if !self.encoded.is_empty() {
                state.begin_entry(&self.encoded);
            }
        }
        let start_time = Instant::now();
        let is_complete = loop {
            if state.continue_command() {
                break false;
            } else if self.decoded.is_empty() && self.encoded.is_empty() {
                break true;
            } else if Instant::now() >= deadline {
                break false;
            } else if self.decoded.is_empty() {
                self.decode_commands()?;
                state.prefetch_state(self.decoded.make_contiguous());
            }
            let Some(command) = self.decoded.pop_front_if(|command| is_permitted(command)) else {
                break false;
            };
            let output = state.apply(command);
            if !self.completions.is_empty() {
                self.outputs.push(output);
            }
        };
        let nanoseconds = start_time.elapsed().as_nanos() as u64;
        replica.replay_nanoseconds.fetch_add(nanoseconds, Ordering::Relaxed);
        Ok(is_complete)
    }

    /// After an error, the malformed command is the first of `encoded`.
    fn decode_commands(&mut self) -> Result<(), DecodeError> {
        while self.decoded.len() < COMMANDS_PER_PREFETCH && !self.encoded.is_empty() {
            let mut rest = &self.encoded[..];
            self.decoded.push_back(S::take_command(&mut rest)?);
            self.encoded.advance(self.encoded.len() - rest.len());
        }
        Ok(())
    }

    fn finish(self, replica: &SharedReplica<S>) {
        let Self { position, completions, outputs, .. } = self;
        assert_eq!(
            outputs.len(),
            completions.len(),
            "I2: entry {position:?} of group {} must give each request its own result",
            replica.group
        );
        replica.unapplied_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
        replica.applied_index.send_replace(position.index);
        let elected =
            Leadership { term: position.term, leader: Some(replica.host.node), is_leading: false };
        if read_watch(&replica.leadership) == elected {
            replica.leadership.send_modify(|current| current.is_leading |= *current == elected);
        }
        deliver_outputs(&replica.host.environment, completions.into_iter().zip(outputs));
    }
}
