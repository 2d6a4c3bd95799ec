//! The workloads. Each is a struct of command-line arguments that implements [`Workload`].

mod archive;
mod checkpoint;
mod commit;
mod forecast;
mod fragment;
mod mixed;
mod pulsed;
mod read;
mod replay;
mod step;

use async_trait::async_trait;
use clap::Subcommand;
use serde::{Deserialize, Serialize};

use crate::arguments::CommonArguments;
use crate::statistics::IntervalPlan;
use crate::worker::Worker;

#[derive(Clone, Debug, Subcommand, Serialize, Deserialize)]
pub enum WorkloadArguments {
    /// Overlapping writes from many clients, with pinned scans, dashboards and orphans
    Forecast(forecast::Forecast),
    /// Reads of a file under small overlapping writes, beside reads of an unfragmented file
    Fragment(fragment::Fragment),
    /// Steps, checkpoints and appends with silence between them, and a file that is written once
    Pulsed(pulsed::Pulsed),
    /// Output that is written once, in cycles of which the old ones expire
    Archive(archive::Archive),
    /// Bursts of strided writes with halos, and the time until readers have each step
    Step(step::Step),
    /// Large writes, a failed job, and a restart from the last checkpoint
    Checkpoint(checkpoint::Checkpoint),
    /// The latency of light writers, on an idle cluster and then beside bulk writers
    Mixed(mixed::Mixed),
    /// Replay a recorded I/O trace
    Replay(replay::Replay),
    /// Commits on one file, without piece uploads
    Commit(commit::Commit),
    /// Small reads of a pinned version
    Read(read::Read),
    /// Parallel scans of a pinned version
    Scan(read::Scan),
}

impl WorkloadArguments {
    pub fn as_workload(&self) -> &dyn Workload {
        match self {
            Self::Forecast(workload) => workload,
            Self::Fragment(workload) => workload,
            Self::Pulsed(workload) => workload,
            Self::Archive(workload) => workload,
            Self::Step(workload) => workload,
            Self::Checkpoint(workload) => workload,
            Self::Mixed(workload) => workload,
            Self::Replay(workload) => workload,
            Self::Commit(workload) => workload,
            Self::Read(workload) => workload,
            Self::Scan(workload) => workload,
        }
    }
}

/// The empty files that the coordinator creates, and the processes that it starts on each machine.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Layout {
    pub file_count: u32,
    /// The number of machines, from index 0 on, that have main processes.
    pub main_machine_count: u32,
    pub main_process_count: u32,
    /// Readers that accompany the main load get their own processes, so that they do not delay it.
    pub reader_process_count: u32,
}

impl Layout {
    /// Returns the layout of `client_count` clients of one file, without accompanying readers.
    fn for_clients(common: &CommonArguments, client_count: u32) -> Self {
        let main_machine_count = common.machine_count;
        let main_process_count = common.count_processes(client_count / main_machine_count);
        Self { file_count: 1, main_machine_count, main_process_count, reader_process_count: 0 }
    }
}

#[async_trait]
pub trait Workload: Sync {
    fn common(&self) -> &CommonArguments;

    /// Also validates the arguments.
    fn plan_layout(&self) -> anyhow::Result<Layout>;

    /// Returns the report's `intervals`, if the measurement has several.
    fn plan_intervals(&self) -> Option<IntervalPlan> {
        None
    }

    /// Runs one process's part. All processes must pass the same number of barriers.
    async fn run(&self, worker: &Worker) -> anyhow::Result<()>;
}
