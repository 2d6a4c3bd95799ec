//! The task that runs a replica's state machine. It performs the driver's jobs in order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use piecelog_proto::codec::DecodeError;
use piecelog_runtime::watch::read_watch;
use piecelog_runtime::{Environment, Task};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::agreement::StateDigest;
use crate::driver::Event;
use crate::log::LogPosition;
use crate::replica::SharedReplica;
use crate::requests::Completion;
use crate::{Leadership, SnapshotChunks, StateMachine};

/// Other tasks answer a large batch of commands or reads, which would delay the next entry.
const COMPLETIONS_PER_TASK: usize = 32;
const COMMANDS_PER_PREFETCH: usize = 32;

pub(crate) enum ApplierJob<S: StateMachine> {
    /// `completions` has one element per command if this node proposed the entry, and else none.
    ApplyEntry {
        position: LogPosition,
        commands: Bytes,
        completions: Vec<Completion<S::Output>>,
    },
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

pub(crate) async fn run_applier<S: StateMachine>(
    replica: Arc<SharedReplica<S>>,
    mut jobs: mpsc::UnboundedReceiver<ApplierJob<S>>,
) {
    // A later state check cancels one that still waits for its permit.
    let mut _digest_task = None;
    while let Some(job) = jobs.recv().await {
        let (group, applied_index) = (replica.group, replica.get_applied_index());
        match job {
            ApplierJob::ApplyEntry { position, commands, completions } => {
                assert_eq!(position.index, applied_index + 1, "group {group} skips an entry");
                let mut outputs = Vec::with_capacity(completions.len());
                if let Err(error) = apply_commands(&replica, &commands, &mut outputs).await {
                    replica.host.wal.report_invalid_entry(replica.group, position.index, &error);
                    return replica.driver.send_event(Event::Stop);
                }
                replica.unapplied_bytes.fetch_sub(commands.len(), Ordering::Relaxed);
                publish_position(&replica, position);
                complete_requests(&replica.host.environment, completions.into_iter().zip(outputs));
            }
            ApplierJob::ComputeDigest => _digest_task = Some(start_digest(&replica, applied_index)),
            ApplierJob::CompleteReads { index, completions } => {
                assert!(
                    index <= applied_index,
                    "I3: a read of group {group} needs index {index}, but the state is at {applied_index}"
                );
                let results = completions.into_iter().map(|completion| (completion, ()));
                complete_requests(&replica.host.environment, results);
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
    }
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

fn complete_requests<T: Send + 'static>(
    environment: &Environment,
    mut results: impl ExactSizeIterator<Item = (Completion<T>, T)> + Send + 'static,
) {
    let complete = |(completion, output): (Completion<T>, T)| completion.complete(Ok(output));
    if results.len() < COMPLETIONS_PER_TASK {
        return results.for_each(complete);
    }
    // Spawning may wake a thread, so the applier spawns only the task that spawns the others.
    let spawner = environment.clone();
    let task = environment.spawn(async move {
        while results.len() > COMPLETIONS_PER_TASK {
            let chunk: Vec<_> = results.by_ref().take(COMPLETIONS_PER_TASK).collect();
            spawner.spawn(async move { chunk.into_iter().for_each(complete) }).detach();
        }
        results.for_each(complete);
    });
    task.detach();
}

/// Releases the lock and the thread between the steps of a long command. Readers would otherwise
/// block all other threads, and the node would send no heartbeats.
async fn apply_commands<S: StateMachine>(
    replica: &SharedReplica<S>,
    mut commands: &[u8],
    outputs: &mut Vec<S::Output>,
) -> Result<(), DecodeError> {
    if !commands.is_empty() {
        replica.state.write().begin_entry(commands);
    }
    let mut decoded = VecDeque::with_capacity(COMMANDS_PER_PREFETCH);
    while apply_until_step(replica, &mut commands, &mut decoded, outputs)? {
        tokio::task::yield_now().await;
    }
    Ok(())
}

/// Applies `decoded` and then `commands`. Returns true if it stopped after a step of one of them.
fn apply_until_step<S: StateMachine>(
    replica: &SharedReplica<S>,
    commands: &mut &[u8],
    decoded: &mut VecDeque<S::Command>,
    outputs: &mut Vec<S::Output>,
) -> Result<bool, DecodeError> {
    let mut state = replica.state.write();
    let start_time = Instant::now();
    let has_run_step = loop {
        if state.continue_command() {
            break true;
        } else if let Some(command) = decoded.pop_front() {
            outputs.push(state.apply(command));
        } else if commands.is_empty() {
            break false;
        } else {
            while decoded.len() < COMMANDS_PER_PREFETCH && !commands.is_empty() {
                decoded.push_back(S::take_command(commands)?);
            }
            state.prefetch_state(decoded.make_contiguous());
        }
    };
    replica.replay_nanoseconds.fetch_add(start_time.elapsed().as_nanos() as u64, Ordering::Relaxed);
    Ok(has_run_step)
}

fn publish_position<S: StateMachine>(replica: &SharedReplica<S>, position: LogPosition) {
    replica.applied_index.send_replace(position.index);
    let elected =
        Leadership { term: position.term, leader: Some(replica.host.node), is_leading: false };
    if read_watch(&replica.leadership) == elected {
        replica.leadership.send_modify(|current| current.is_leading |= *current == elected);
    }
}
