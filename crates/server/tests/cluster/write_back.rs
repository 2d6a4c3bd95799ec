//! Buffered writes under delegations, while other clients use the file and machines fail.

use std::cell::Cell;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use piecelog_check::{CheckOptions, Recorder, WorkloadOptions, check_history, run_buffered_client};
use piecelog_client::{BufferedFile, Client, ClientOptions, File, VersionSelector};
use piecelog_proto::{ByteRange, ErrorKind, Result, Version};
use piecelog_sim_platform::Machine;
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, create_spec, read_text, run_cluster, run_unstarted};
use crate::lock_holders::{RANGE, block_links, connect_machine, create_holder, lock_file};

const OUTAGE: Duration = Duration::from_secs(15);

struct Writer {
    file: File,
    buffered: BufferedFile,
}

impl Writer {
    /// Appends "a", which is committed, and "b", which is buffered.
    async fn start(client: &Client) -> Self {
        let file = client.create("/file", false).await.unwrap();
        let writer = Self { buffered: BufferedFile::new(&file, |_| {}), file };
        assert_eq!((writer.append_text("a").await, writer.append_text("b").await), (Ok(0), Ok(1)));
        assert_eq!(client.get_write_back_statistics().buffered_write_count, 1);
        writer
    }

    async fn append_text(&self, text: &'static str) -> Result<u64> {
        self.buffered.write_chunks(&self.file, None, &[text.into()]).await
    }
}

#[test]
fn writes_share_a_version_and_are_committed_within_one_second() {
    run_cluster(3, async |_, client| {
        let writer = Writer::start(client).await;
        writer.append_text("c").await.unwrap();
        assert_eq!(writer.buffered.read_buffer(ByteRange::new(0, 9)).await, Ok(Some("abc".into())));
        sleep(Duration::from_secs(1)).await;
        let second = writer.file.read_version(0, 9, VersionSelector::Number(Version(2))).await;
        assert_eq!(second.unwrap().data, "abc");
        writer.append_text("d").await.unwrap();
        assert_eq!(writer.file.stat().await.unwrap().size, 4);
        assert_eq!(client.get_write_back_statistics().recall_count, 0);
    });
}

#[test]
fn a_shared_file_has_a_version_for_each_write_until_the_other_writer_stops() {
    run_cluster(3, async |cluster, other| {
        let (client, _) = connect_machine(cluster, "writer").await;
        let (writer, start_time) = (Writer::start(&client).await, Instant::now());
        let other = other.attach_file(writer.file.key(), 0);
        assert_eq!(other.append("c".into()).await.unwrap().offset, 2);
        assert!(start_time.elapsed() < Duration::from_millis(150), "the recall waited for a timer");
        for index in 0..30 {
            writer.append_text("d").await.unwrap();
            assert_eq!(other.append("e".into()).await.unwrap().version.0, 5 + 2 * index);
            sleep(Duration::from_millis(100)).await;
        }
        for _ in 0..30 {
            writer.append_text("f").await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
        let statistics = client.get_write_back_statistics();
        assert_eq!((statistics.recall_count, statistics.delegation_count), (1, 1));
    });
}

#[test]
fn a_silent_holder_loses_its_buffer_only_if_another_client_uses_the_file() {
    for is_used in [false, true] {
        run_cluster(3, async |cluster, other| {
            let (client, machine) = connect_machine(cluster, "writer").await;
            let (writer, start_time) = (Writer::start(&client).await, Instant::now());
            let other = other.attach_file(writer.file.key(), 0);
            block_links(cluster, &machine, true, true);
            if is_used {
                assert_eq!(read_text(&other).await.unwrap(), "a");
                assert!(start_time.elapsed() < Duration::from_secs(5));
            }
            tokio::time::sleep_until(start_time + OUTAGE).await;
            block_links(cluster, &machine, true, false);
            let expected = is_used.then_some(ErrorKind::Fenced);
            assert_eq!(
                writer.buffered.commit_writes().await.err().map(|error| error.kind),
                expected
            );
            assert_eq!(writer.append_text("c").await.err().map(|error| error.kind), expected);
            assert_eq!(read_text(&other).await.unwrap(), if is_used { "a" } else { "abc" });
        });
    }
}

#[test]
fn a_restart_of_all_nodes_loses_no_buffer() {
    run_cluster(3, async |cluster, other| {
        let (client, _) = connect_machine(cluster, "writer").await;
        let writer = Writer::start(&client).await;
        (0..3).for_each(|index| cluster.cut_power(index));
        sleep(Duration::from_secs(6)).await;
        cluster.start_nodes(0..3).await;
        assert_eq!(read_text(&other.attach_file(writer.file.key(), 0)).await.unwrap(), "ab");
    });
}

#[test]
fn a_fencing_restore_follows_the_buffer_and_stops_its_writer() {
    run_cluster(3, async |cluster, other| {
        let (client, _) = connect_machine(cluster, "writer").await;
        let writer = Writer::start(&client).await;
        let other = other.attach_file(writer.file.key(), 0);
        assert_eq!(other.restore(VersionSelector::Number(Version(1)), true).await, Ok(Version(3)));
        let new_file = client.open("/file").await.unwrap();
        let new_writer = Writer { buffered: BufferedFile::new(&new_file, |_| {}), file: new_file };
        while client.get_write_back_statistics().buffered_write_count == 1 {
            sleep(Duration::from_secs(1)).await;
            new_writer.append_text("c").await.unwrap();
        }
        assert_eq!(writer.append_text("d").await.unwrap_err().kind, ErrorKind::Fenced);
        assert!(!read_text(&other).await.unwrap().contains(['b', 'd']));
    });
}

#[test]
fn a_pause_of_under_four_seconds_loses_no_buffer() {
    // The pauses begin at all phases of a renewal.
    for delay_ms in (0..500).step_by(70) {
        run_cluster(3, async |cluster, other| {
            let (client, machine) = connect_machine(cluster, "writer").await;
            let writer = Writer::start(&client).await;
            let other = other.attach_file(writer.file.key(), 0);
            sleep(Duration::from_millis(delay_ms)).await;
            writer.append_text("c").await.unwrap();
            machine.pause_process();
            let resume = async {
                sleep(Duration::from_millis(3990)).await;
                machine.resume_process();
            };
            assert_eq!(futures::join!(read_text(&other), resume).0.unwrap(), "abc");
        });
    }
}

#[test]
fn a_write_under_a_revoked_lock_is_not_committed_after_the_unlock() {
    run_cluster(3, async |cluster, other| {
        let (client, machine) = connect_machine(cluster, "writer").await;
        let holder = create_holder(&client.create("/lock", false).await.unwrap()).await;
        let mut writer = Writer::start(&client).await;
        block_links(cluster, &machine, true, true);
        writer.file = writer.file.require_locks([holder.clone()].into_iter().collect());
        // It waits in the buffer behind the commit of "b".
        writer.append_text("c").await.unwrap();
        let _successor = lock_file(&other.open("/lock").await.unwrap()).await;
        block_links(cluster, &machine, true, false);
        holder.release_range(RANGE).await;
        assert_eq!(writer.buffered.commit_writes().await.unwrap_err().kind, ErrorKind::Fenced);
        assert_eq!(read_text(&writer.file).await.unwrap(), "ab");
    });
}

#[test]
fn a_write_under_a_revoked_lock_fails_and_spares_the_buffer() {
    run_cluster(3, async |cluster, other| {
        let (client, machine) = connect_machine(cluster, "writer").await;
        let locks = lock_file(&client.create("/lock", false).await.unwrap()).await;
        block_links(cluster, &machine, true, true);
        let _successor = lock_file(&other.open("/lock").await.unwrap()).await;
        block_links(cluster, &machine, true, false);
        let writer = Writer::start(&client).await;
        let file = writer.file.require_locks(locks);
        let revoked = Writer { buffered: BufferedFile::new(&file, |_| {}), file };
        assert_eq!(revoked.append_text("x").await.unwrap_err().kind, ErrorKind::Fenced);
        writer.append_text("c").await.unwrap();
        writer.buffered.commit_writes().await.unwrap();
        assert_eq!(read_text(&writer.file).await.unwrap(), "abc");
    });
}

#[test]
fn a_lock_that_is_revoked_during_a_commit_loses_no_write_without_it() {
    run_cluster(3, async |cluster, other| {
        let (client, machine) = connect_machine(cluster, "writer").await;
        let locks = lock_file(&client.create("/lock", false).await.unwrap()).await;
        let writer = Writer::start(&client).await;
        writer.buffered.commit_writes().await.unwrap();
        let file = writer.file.require_locks(locks);
        let holder = Writer { buffered: BufferedFile::new(&file, |_| {}), file };
        block_links(cluster, &machine, true, true);
        holder.append_text("x").await.unwrap();
        let revoke_lock = async {
            let successor = lock_file(&other.open("/lock").await.unwrap()).await;
            block_links(cluster, &machine, true, false);
            successor
        };
        futures::join!(writer.append_text("c"), revoke_lock).0.unwrap();
        writer.buffered.commit_writes().await.unwrap();
        assert_eq!(holder.buffered.commit_writes().await.unwrap_err().kind, ErrorKind::Fenced);
        assert_eq!(read_text(&writer.file).await.unwrap(), "abc");
    });
}

#[test]
fn a_batch_that_needs_steps_is_one_version() {
    run_cluster(3, async |_, client| {
        let (writer, mut expected) = (Writer::start(client).await, b"ab".to_vec());
        for index in 0..20_000 {
            // Unequal lengths prevent a strided run.
            let data = Bytes::from(vec![b'x'; 1 + index % 2]);
            let offset = Some(expected.len() as u64 + 1);
            expected.extend([&[0], &data[..]].concat());
            writer.buffered.write_chunks(&writer.file, offset, &[data]).await.unwrap();
        }
        let result = writer.file.read(0, 1 << 20).await.unwrap();
        assert_eq!((result.version, result.data), (Version(2), expected.into()));
    });
}

/// The result is set once the client has connected.
fn start_workload(
    cluster: &TestCluster,
    machine: &Machine,
    recorder: &Recorder,
) -> Arc<OnceLock<Client>> {
    let (environment, access, recorder) =
        (machine.start_process(), cluster.configs.client.clone(), recorder.clone());
    let random = &cluster.simulation.random;
    let options = ClientOptions {
        timeout: Duration::from_secs(random.choose_value(&[2, 60, 60])),
        max_inline_bytes: random.choose_value(&[0, 4096]),
        ..Default::default()
    };
    let workload = WorkloadOptions {
        duration: Duration::from_hours(1),
        mean_pause: Duration::from_millis(500),
        ..Default::default()
    };
    let client_cell = Arc::new(OnceLock::new());
    let task_cell = client_cell.clone();
    let task = environment.clone().spawn(async move {
        let Ok(client) = Client::connect(environment.clone(), access, options).await else {
            return;
        };
        let client = task_cell.get_or_init(|| client);
        let run_actor = || run_buffered_client(&environment, client, &recorder, &workload);
        futures::join!(run_actor(), run_actor());
    });
    task.detach();
    client_cell
}

/// Pauses a new client of `machine` just after a buffered write, until it has lost a buffer.
async fn revoke_delegation(cluster: &TestCluster, machine: &Machine, recorder: &Recorder) {
    let client = start_workload(cluster, machine, recorder);
    let get_counts = || {
        let statistics = client.get().map(Client::get_write_back_statistics);
        statistics.map_or((0, 0), |totals| (totals.buffered_write_count, totals.lost_buffer_count))
    };
    let deadline = Instant::now() + Duration::from_secs(600);
    while let (write_count, 0) = get_counts() {
        assert!(Instant::now() < deadline, "no pause has revoked a delegation");
        sleep(Duration::from_millis(5)).await;
        if get_counts().0 > write_count {
            machine.pause_process();
            sleep(Duration::from_secs(8)).await;
            machine.resume_process();
            sleep(Duration::from_secs(1)).await;
        }
    }
    sleep(OUTAGE).await;
}

async fn inject_fault(cluster: &mut TestCluster, machines: &[Machine], recorder: &Recorder) {
    let random = cluster.simulation.random.clone();
    let (machine, node) =
        (&machines[random.sample_range(0..machines.len())], random.sample_range(0..3));
    let duration = sleep(Duration::from_millis(random.sample_range(0..12_000)));
    match random.sample_range(0..7) {
        0 => drop(start_workload(cluster, machine, recorder)),
        kind @ (1 | 2) => {
            let machine = if kind == 1 { machine } else { &cluster.machines[node] };
            machine.pause_process();
            duration.await;
            machine.resume_process();
        }
        kind @ (3 | 4) => {
            block_links(cluster, machine, kind == 3, true);
            duration.await;
            block_links(cluster, machine, kind == 3, false);
        }
        5 => {
            // A deposed leader then still hears its clients.
            let isolate_node = |is_blocked| {
                for is_outgoing in [false, true] {
                    block_links(cluster, &cluster.machines[node], is_outgoing, is_blocked);
                }
            };
            isolate_node(true);
            duration.await;
            isolate_node(false);
        }
        _ => {
            cluster.cut_power(node);
            duration.await;
            cluster.start_nodes([node]).await;
        }
    }
}

/// `PIECELOG_SEED_COUNT` runs more seeds.
#[test]
fn histories_with_random_faults_keep_the_promises() {
    let seed_count = std::env::var("PIECELOG_SEED_COUNT").map_or(3, |count| count.parse().unwrap());
    let lost_count = Cell::new(0);
    for seed in 0..seed_count {
        run_unstarted(seed, create_spec(3), async |cluster| {
            cluster.start_nodes(0..3).await;
            let recorder = Recorder::new(Instant::now());
            let machines =
                [0, 1, 2].map(|index| cluster.simulation.add_machine(&format!("writer-{index}")));
            machines.iter().for_each(|machine| drop(start_workload(cluster, machine, &recorder)));
            for _ in 0..14 {
                sleep(Duration::from_secs(4)).await;
                inject_fault(cluster, &machines, &recorder).await;
            }
            sleep(OUTAGE).await;
            revoke_delegation(cluster, &machines[0], &recorder).await;
            machines.iter().for_each(Machine::kill_process);
            let report = check_history(&recorder.take_history(), &CheckOptions::default());
            assert!(
                report.is_success() && report.verified_read_count > 100,
                "seed {seed}: {report}"
            );
            lost_count
                .update(|count| count + report.outcome_counts["sync"].get("Fenced").unwrap_or(&0));
        });
    }
    assert!(lost_count.get() > 0, "no seed has revoked a delegation");
}
