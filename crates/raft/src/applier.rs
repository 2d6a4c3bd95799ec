//! The task that runs a replica's state machine. It performs the driver's jobs in order.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use piecelog_runtime::Environment;
use piecelog_runtime::watch::read_watch;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::driver::Event;
use crate::log::LogPosition;
use crate::replica::SharedReplica;
use crate::requests::{Completion, complete_all};
use crate::{Leadership, SnapshotChunks, StateMachine};

/// Other tasks answer the commands of a large entry, because that costs more than applying them.
const COMPLETIONS_PER_TASK: usize = 32;
const COMMANDS_PER_PREFETCH: usize = 32;
/// Decoded commands take several times the memory of encoded ones.
const MAX_DECODED_JOB_COUNT: usize = 8;

pub(crate) enum ApplierJob<S: StateMachine> {
    /// `completions` has one element per command if this node proposed the entry, and else none.
    ApplyEntry {
        position: LogPosition,
        commands: Bytes,
        completions: Vec<Completion<S::Output>>,
    },
    CompleteReads(Vec<Completion<()>>),
    CaptureSnapshot(oneshot::Sender<SnapshotChunks>),
    InstallSnapshot {
        index: u64,
        state: S,
    },
}

/// A job, and the commands of its entry if it has one.
type DecodedJob<S> = (ApplierJob<S>, postcard::Result<Vec<<S as StateMachine>::Command>>);

pub(crate) async fn run_applier<S: StateMachine>(
    replica: Arc<SharedReplica<S>>,
    jobs: mpsc::UnboundedReceiver<ApplierJob<S>>,
) {
    let (sender, mut receiver) = mpsc::channel(MAX_DECODED_JOB_COUNT);
    let _decoder_task = replica.host.environment.spawn(decode_jobs(jobs, sender));
    let mut decoded_jobs = Vec::new();
    // Taking all waiting jobs wakes the decoder only once.
    while receiver.recv_many(&mut decoded_jobs, MAX_DECODED_JOB_COUNT).await > 0 {
        for (job, decoded_commands) in decoded_jobs.drain(..) {
            match job {
                ApplierJob::ApplyEntry { position, commands, completions } => {
                    let outputs = match decoded_commands {
                        Ok(commands) => apply_commands(&replica, commands),
                        Err(error) => {
                            replica.host.wal.report_invalid_entry(
                                replica.group,
                                position.index,
                                &error,
                            );
                            return replica.driver.send_event(Event::Stop);
                        }
                    };
                    replica.unapplied_bytes.fetch_sub(commands.len(), Ordering::Relaxed);
                    publish_position(&replica, position);
                    complete_commands(
                        &replica.host.environment,
                        completions.into_iter().zip(outputs),
                    );
                }
                ApplierJob::CompleteReads(completions) => complete_all(completions, || Ok(())),
                ApplierJob::CaptureSnapshot(sender) => {
                    let chunks = replica.state.write().create_snapshot();
                    replica.replay_nanoseconds.store(0, Ordering::Relaxed);
                    drop(sender.send(chunks));
                }
                ApplierJob::InstallSnapshot { index, state } => {
                    let old_state = std::mem::replace(&mut *replica.state.write(), state);
                    replica.applied_index.send_replace(index);
                    replica.host.environment.run_blocking(|| drop(old_state)).detach();
                }
            }
            tokio::task::consume_budget().await;
        }
    }
}

/// Runs in parallel with the applier, whose speed limits the commit rate of a group.
async fn decode_jobs<S: StateMachine>(
    mut jobs: mpsc::UnboundedReceiver<ApplierJob<S>>,
    decoded_jobs: mpsc::Sender<DecodedJob<S>>,
) {
    while let Some(job) = jobs.recv().await
        && let Ok(permit) = decoded_jobs.reserve().await
    {
        let commands = match &job {
            ApplierJob::ApplyEntry { commands, .. } => decode_commands::<S>(commands),
            _ => Ok(Vec::new()),
        };
        permit.send((job, commands));
    }
}

fn decode_commands<S: StateMachine>(mut bytes: &[u8]) -> postcard::Result<Vec<S::Command>> {
    let mut commands = Vec::new();
    while !bytes.is_empty() {
        let (command, remaining) = postcard::take_from_bytes(bytes)?;
        commands.push(command);
        bytes = remaining;
    }
    Ok(commands)
}

fn complete_commands<T: Send + 'static>(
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

fn apply_commands<S: StateMachine>(
    replica: &SharedReplica<S>,
    commands: Vec<S::Command>,
) -> Vec<S::Output> {
    let mut outputs = Vec::with_capacity(commands.len());
    let mut commands = commands.into_iter();
    let mut state = replica.state.write();
    let start_time = Instant::now();
    while let count @ 1.. = commands.len().min(COMMANDS_PER_PREFETCH) {
        state.prefetch_state(&commands.as_slice()[..count]);
        outputs.extend(commands.by_ref().take(count).map(|command| state.apply(command)));
    }
    replica.replay_nanoseconds.fetch_add(start_time.elapsed().as_nanos() as u64, Ordering::Relaxed);
    outputs
}

fn publish_position<S: StateMachine>(replica: &SharedReplica<S>, position: LogPosition) {
    replica.applied_index.send_replace(position.index);
    let elected =
        Leadership { term: position.term, leader: Some(replica.host.node), is_leading: false };
    if read_watch(&replica.leadership) == elected {
        replica.leadership.send_modify(|current| current.is_leading |= *current == elected);
    }
}
