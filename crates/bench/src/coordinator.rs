//! Runs a workload on this machine: creates the files, starts the workers, releases their
//! barriers, and passes their operations to the analysis thread.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures::future::join_all;
use piecelog_client::{Bytes, Client};
use piecelog_proto::storage::GetStorageStatus;
use tokio::sync::mpsc;

use crate::analysis::{Analysis, Event, RecordHeader};
use crate::clock::{Clock, Timestamp};
use crate::frame::write_frame;
use crate::report::Report;
use crate::verifier::Verifier;
use crate::worker::{Assignment, WorkerMessage};
use crate::worker_process::WorkerProcess;
use crate::workloads::WorkloadArguments;

/// The capacity of each queue, in batches. It lets the analysis lag by about a minute.
const QUEUE_CAPACITY: usize = 1 << 15;
const PROGRESS_INTERVAL_SECONDS: u64 = 5;
const DISK_USAGE_INTERVAL: Duration = Duration::from_secs(1);
/// The interval between the polls of all machines together.
const BARRIER_POLL_INTERVAL: Duration = Duration::from_micros(500);

pub fn run_workload(workload: WorkloadArguments, config: Option<&Path>) -> anyhow::Result<Report> {
    let common = workload.as_workload().common();
    common.validate()?;
    let generate_directory = || format!("/bench-{:08x}", rand::random::<u32>());
    let assignment = Assignment {
        layout: workload.as_workload().plan_layout()?,
        config_path: piecelog_client::find_config_path(config)?,
        directory: common.directory.clone().unwrap_or_else(generate_directory),
        clock: Clock::new(),
        process_index: 0,
        workload,
    };
    let record_file = create_record_file(&assignment)?;
    let has_all_writes = assignment.common().machine_count == 1;
    let verifier = has_all_writes.then(|| Verifier::new(Duration::ZERO)).transpose()?;
    let (events, receiver) = mpsc::channel(QUEUE_CAPACITY);
    let analysis = Analysis::new(verifier, assignment.workload.as_workload().plan_intervals());
    let analysis = std::thread::spawn(|| analyze_events(receiver, analysis, record_file));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        let access = piecelog_client::load_config(Some(&assignment.config_path))?;
        let client = assignment.connect_client(access).await?;
        Coordinator { assignment, client, events }.run().await
    });
    let report = analysis.join().expect("the analysis does not panic")?;
    result.map(|()| report)
}

fn create_record_file(assignment: &Assignment) -> anyhow::Result<Option<File>> {
    let common = assignment.common();
    let Some(path) = &common.record else { return Ok(None) };
    let mut file =
        File::create(path).with_context(|| format!("cannot create --record {path:?}"))?;
    let header = RecordHeader {
        directory: assignment.directory.clone(),
        machine_index: common.machine_index,
        machine_count: common.machine_count,
        interval_plan: assignment.workload.as_workload().plan_intervals(),
    };
    write_frame(&mut file, &header)?;
    Ok(Some(file))
}

fn analyze_events(
    mut events: mpsc::Receiver<Event>,
    mut analysis: Analysis,
    mut record_file: Option<File>,
) -> anyhow::Result<Report> {
    while let Some(event) = events.blocking_recv() {
        if let Some(file) = &mut record_file {
            write_frame(file, &event).context("cannot write the --record file")?;
        }
        for sample in analysis.add_event(event) {
            if (sample.second + 1).is_multiple_of(PROGRESS_INTERVAL_SECONDS) {
                eprintln!("{sample}");
            }
        }
    }
    Ok(analysis.finish())
}

struct Coordinator {
    assignment: Assignment,
    client: Client,
    events: mpsc::Sender<Event>,
}

impl Coordinator {
    async fn run(self) -> anyhow::Result<()> {
        let common = self.assignment.common();
        for path in self.list_paths() {
            self.client.create(&path, common.machine_count > 1).await?;
        }
        let result = tokio::select! {
            result = self.run_workers() => result,
            never = self.sample_disk_usage(), if common.machine_index == 0 => match never {},
            _ = tokio::signal::ctrl_c() => Err(anyhow!("the benchmark was interrupted")),
        };
        tokio::select! {
            () = self.clean_up() => {}
            _ = tokio::signal::ctrl_c() => {}
        }
        result
    }

    fn get_barrier_path(&self) -> Option<String> {
        let has_other_machines = self.assignment.common().machine_count > 1;
        has_other_machines.then(|| format!("{}/barrier", self.assignment.directory))
    }

    fn list_paths(&self) -> impl Iterator<Item = String> {
        let file_indexes = 0..self.assignment.layout.file_count;
        file_indexes
            .map(|index| self.assignment.get_file_path(index))
            .chain(self.get_barrier_path())
    }

    async fn clean_up(&self) {
        let common = self.assignment.common();
        if common.machine_index == 0 && !common.keep_files {
            let own_directory =
                common.directory.is_none().then(|| self.assignment.directory.clone());
            for path in self.list_paths().chain(own_directory) {
                if let Err(error) = self.client.remove(&path).await {
                    eprintln!("cannot remove {path:?}: {error}");
                    break;
                }
            }
            // Without an admin token, the tagged files stay in the trash until they expire.
            if common.directory.is_none() {
                let _ = self.client.empty_trash(&self.assignment.directory).await;
            }
        }
        self.client.close().await;
    }

    async fn run_workers(&self) -> anyhow::Result<()> {
        let layout = self.assignment.layout;
        let (sender, mut messages) = mpsc::channel(QUEUE_CAPACITY);
        let spawn_worker = |process_index| {
            WorkerProcess::spawn(
                &Assignment { process_index, ..self.assignment.clone() },
                sender.clone(),
            )
        };
        let process_indexes = 0..layout.main_process_count + layout.reader_process_count;
        let mut workers: Vec<_> = process_indexes.map(spawn_worker).collect::<Result<_, _>>()?;
        let mut watermarks = vec![Timestamp(0); workers.len()];
        let mut arrival_count = 0;
        while watermarks.iter().any(|&watermark| watermark < Timestamp::MAX) {
            let (index, message) = messages.recv().await.expect("a sender exists");
            match message.with_context(|| format!("worker process {index} failed"))? {
                WorkerMessage::Batch(mut batch) => {
                    watermarks[index] = batch.watermark;
                    batch.watermark = watermarks.iter().copied().fold(Timestamp::MAX, Ord::min);
                    self.events.send(Event::Batch(batch)).await?;
                }
                WorkerMessage::BarrierReached => arrival_count += 1,
            }
            if arrival_count == workers.len() {
                arrival_count = 0;
                self.pass_machine_barrier(true).await?;
                let time = self.assignment.clock.now();
                workers.iter_mut().try_for_each(|worker| worker.send_message(&time))?;
            }
        }
        // Machine 0 removes the files, so it finishes last.
        self.pass_machine_barrier(self.assignment.common().machine_index == 0).await
    }

    /// Each machine appends one byte to a shared file at each barrier.
    async fn pass_machine_barrier(&self, should_wait: bool) -> anyhow::Result<()> {
        let Some(path) = self.get_barrier_path() else { return Ok(()) };
        let file = self.client.open(&path).await?;
        let arrival_count = file.append(Bytes::from_static(&[0])).await?.offset + 1;
        let machine_count = self.assignment.common().machine_count;
        let final_size = arrival_count.next_multiple_of(machine_count.into());
        while should_wait && file.stat().await?.size < final_size {
            tokio::time::sleep(BARRIER_POLL_INTERVAL * machine_count).await;
        }
        Ok(())
    }

    async fn sample_disk_usage(&self) -> Infallible {
        let router = self.client.router();
        let mut usage_by_node = BTreeMap::new();
        let mut interval = tokio::time::interval(DISK_USAGE_INTERVAL);
        loop {
            let deadline = interval.tick().await + DISK_USAGE_INTERVAL;
            let map = router.get_map();
            let storage_nodes = map.nodes.iter().filter(|(_, node)| node.roles.storage);
            let endpoints: Vec<_> =
                storage_nodes.filter_map(|(&id, _)| map.get_endpoint(id)).collect();
            let calls = endpoints
                .iter()
                .map(|endpoint| router.pool().call(endpoint, &GetStorageStatus {}, deadline));
            for (endpoint, result) in endpoints.iter().zip(join_all(calls).await) {
                usage_by_node
                    .extend(result.ok().map(|status| (endpoint.clone(), status.used_bytes)));
            }
            usage_by_node.retain(|endpoint, _| endpoints.contains(endpoint));
            let (time, used_bytes) = (self.assignment.clock.now(), usage_by_node.values().sum());
            let _ = self.events.send(Event::DiskUsage { time, used_bytes }).await;
        }
    }
}
