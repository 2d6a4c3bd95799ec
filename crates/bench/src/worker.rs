//! A worker process: its connection to the coordinator, and the services that workloads use.

use std::io::{stdin, stdout};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use piecelog_client::{Client, ClientOptions, ClusterAccess};
use piecelog_proto::ByteRange;
use piecelog_runtime::Environment;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::arguments::{CommonArguments, DurationArguments};
use crate::clock::{Clock, Timestamp};
use crate::frame::{read_frame, write_frame};
use crate::operation::Batch;
use crate::recorded_file::RecordedFile;
use crate::recorder::Recorder;
use crate::workloads::{Layout, WorkloadArguments};

const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// Records of several machines are verified later, and most short batches in them would be empty.
const RECORDED_BATCH_INTERVAL: Duration = Duration::from_secs(1);
/// The number of clients of one process that connect or close at the same time.
const SETUP_CONCURRENCY: usize = 16;

/// The first message to a worker. Each later one is the time at which a barrier was released.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub workload: WorkloadArguments,
    pub layout: Layout,
    pub config_path: PathBuf,
    pub directory: String,
    pub clock: Clock,
    pub process_index: u32,
}

impl Assignment {
    pub fn common(&self) -> &CommonArguments {
        self.workload.as_workload().common()
    }

    pub fn get_file_path(&self, file_index: u32) -> String {
        format!("{}/file-{file_index}", self.directory)
    }

    pub async fn connect_client(&self, access: ClusterAccess) -> anyhow::Result<Client> {
        let options = ClientOptions {
            timeout: self.common().operation_timeout,
            host_name: piecelog_client::get_host_name(),
            ..Default::default()
        };
        Ok(Client::connect(Environment::from_current_runtime(), access, options).await?)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum WorkerMessage {
    /// The last batch has the maximum watermark.
    Batch(Batch),
    BarrierReached,
}

/// One of `count` equal parts of the work.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub index: u32,
    pub count: u32,
}

impl Share {
    pub fn split_range(self, range: Range<u64>) -> Range<u64> {
        let length = u128::from(range.end - range.start);
        let get_bound =
            |index: u32| range.start + (length * u128::from(index) / u128::from(self.count)) as u64;
        get_bound(self.index)..get_bound(self.index + 1)
    }
}

pub struct Worker {
    pub recorder: Arc<Recorder>,
    assignment: Assignment,
    access: ClusterAccess,
    clients: parking_lot::Mutex<Vec<Client>>,
}

impl Worker {
    pub fn now(&self) -> Timestamp {
        self.assignment.clock.now()
    }

    /// Returns the index among this machine's reader processes, or `None` in a main process.
    pub fn get_reader_index(&self) -> Option<u32> {
        self.assignment.process_index.checked_sub(self.assignment.layout.main_process_count)
    }

    /// Returns this main process's part of `0..total`.
    pub fn split_by_process(&self, total: u64) -> Range<u64> {
        let Assignment { process_index, layout, .. } = self.assignment;
        let machine_index = self.assignment.common().machine_index;
        let machine = Share { index: machine_index, count: layout.main_machine_count };
        Share { index: process_index, count: layout.main_process_count }
            .split_range(machine.split_range(0..total))
    }

    /// Returns a generator that depends only on `--seed` and the indexes of machine and process.
    pub fn create_rng(&self) -> SmallRng {
        let common = self.assignment.common();
        let process =
            u64::from(common.machine_index) << 16 | u64::from(self.assignment.process_index);
        SmallRng::seed_from_u64(common.seed ^ process.rotate_left(32))
    }

    /// Returns a client with its own leases and connections, which is closed after the run.
    pub async fn connect_client(&self) -> anyhow::Result<Client> {
        let client = self.assignment.connect_client(self.access.clone()).await?;
        self.clients.lock().push(client.clone());
        Ok(client)
    }

    pub async fn open_file(
        &self,
        client: &Client,
        file_index: u32,
    ) -> anyhow::Result<RecordedFile> {
        let file = client.open(&self.assignment.get_file_path(file_index)).await?;
        Ok(RecordedFile::new(file, file_index, self.recorder.clone()))
    }

    pub async fn open_with_new_client(&self, file_index: u32) -> anyhow::Result<RecordedFile> {
        self.open_file(&self.connect_client().await?, file_index).await
    }

    /// Waits for all processes of all machines, and returns the time at which the last arrived.
    pub async fn wait_at_barrier(&self) -> anyhow::Result<Timestamp> {
        send_message(&WorkerMessage::BarrierReached)?;
        tokio::task::spawn_blocking(receive_message).await?
    }

    /// Waits at a barrier, and returns the interval of the load: the warm-up and the measurement.
    pub async fn start_load(
        &self,
        durations: DurationArguments,
    ) -> anyhow::Result<Range<Timestamp>> {
        let DurationArguments { duration, warmup } = durations;
        let start = self.wait_at_barrier().await?;
        self.recorder.start_measurement(start + warmup);
        Ok(start..start + warmup + duration)
    }

    async fn run(self) -> anyhow::Result<()> {
        self.assignment.workload.as_workload().run(&self).await?;
        self.recorder.stop_measurement();
        self.wait_at_barrier().await?;
        let common = self.assignment.common();
        let is_first_process = (common.machine_index, self.assignment.process_index) == (0, 0);
        let has_part = self.get_reader_index().is_none() && !common.read_back_duration.is_zero();
        if is_first_process || has_part {
            self.read_back_files().await?;
        }
        let clients = std::mem::take(&mut *self.clients.lock());
        let close_client = |client: Client| async move { client.close().await };
        stream::iter(clients).for_each_concurrent(SETUP_CONCURRENCY, close_client).await;
        Ok(())
    }

    /// Pins the final version of every file, which exposes a lost commit, and scans this process's
    /// part of it for as long as `--read-back-duration` allows.
    async fn read_back_files(&self) -> anyhow::Result<()> {
        let client = self.connect_client().await?;
        let file_count = self.assignment.layout.file_count;
        let mut deadline = self.now();
        for file_index in 0..file_count {
            deadline = deadline + self.assignment.common().read_back_duration / file_count;
            if let Some(snapshot) = self.open_file(&client, file_index).await?.pin_latest().await {
                let Range { start, end } = self.split_by_process(snapshot.size());
                snapshot.scan(ByteRange { start, end }).read_until(deadline).await;
            }
        }
        Ok(())
    }
}

/// Runs `set_up` for each index, a few at a time, and returns the results in order.
pub async fn set_up_clients<T, F: Future<Output = anyhow::Result<T>>>(
    indexes: Range<u64>,
    set_up: impl FnMut(u64) -> F,
) -> anyhow::Result<Vec<T>> {
    stream::iter(indexes).map(set_up).buffered(SETUP_CONCURRENCY).try_collect().await
}

/// Uses one thread, because a wakeup of another thread costs more than a write.
pub fn run_worker() -> anyhow::Result<()> {
    let assignment: Assignment = receive_message()?;
    let access = piecelog_client::load_config(Some(&assignment.config_path))?;
    let is_only_machine = assignment.common().machine_count == 1;
    let batch_interval = if is_only_machine { BATCH_INTERVAL } else { RECORDED_BATCH_INTERVAL };
    let recorder = Arc::new(Recorder::new(assignment.clock));
    let worker =
        Worker { recorder: recorder.clone(), assignment, access, clients: Default::default() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let mut task = tokio::spawn(worker.run());
        loop {
            match tokio::time::timeout(batch_interval, &mut task).await {
                Ok(result) => return result?,
                Err(_) => send_message(&WorkerMessage::Batch(recorder.take_batch()))?,
            }
        }
    })?;
    send_message(&WorkerMessage::Batch(Batch {
        watermark: Timestamp::MAX,
        ..recorder.take_batch()
    }))
}

fn send_message(message: &WorkerMessage) -> anyhow::Result<()> {
    write_frame(&mut stdout().lock(), message).context("the coordinator process has exited")
}

fn receive_message<T: serde::de::DeserializeOwned>() -> anyhow::Result<T> {
    read_frame(&mut stdin().lock())?.context("the coordinator process has exited")
}
