//! The simulated faults must really happen, or the tests that rely on them prove nothing.
#![cfg(test)]

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use piecelog_runtime::OpenMode;
use piecelog_sim_platform::{MessageFaults, Simulation};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

const LONG_TIMEOUT: Duration = Duration::from_secs(3600);

#[test]
fn a_power_loss_keeps_synced_data_and_drops_or_tears_the_rest() {
    let outcomes = (0..50).map(|seed| {
        Simulation::run(seed, async |simulation| {
            let machine = simulation.add_machine("a");
            let environment = machine.start_process();
            let file_system = environment.file_system();
            let (directory, path) = (Path::new("/data"), Path::new("/data/file"));
            file_system.create_directory(directory).await.unwrap();
            let file = file_system.open_file(path, OpenMode::Create).await.unwrap();
            file_system.sync_directory(directory).await.unwrap();
            file_system.open_file(Path::new("/data/unsynced"), OpenMode::Create).await.unwrap();
            file.write_and_sync_at(0, vec![vec![1; 8192].into()]).await.unwrap();
            file.write_at(4096, vec![vec![2; 4096].into()]).await.unwrap();
            machine.cut_power();

            let file = file_system.open_file(path, OpenMode::Existing).await.unwrap();
            let content = file.read_at(0, 8192).await.unwrap();
            assert_eq!(content[..4096], [1; 4096]);
            (content.iter().filter(|&&byte| byte == 2).count(), machine.disk().list_files().len())
        })
    });
    let (surviving_byte_counts, file_counts): (BTreeSet<_>, BTreeSet<_>) = outcomes.unzip();
    assert!(
        surviving_byte_counts.is_superset(&[0, 4096].into()) && surviving_byte_counts.len() > 2
    );
    assert_eq!(file_counts, [1, 2].into());
}

#[test]
fn a_paused_process_runs_only_after_it_is_resumed() {
    Simulation::run(0, async |simulation| {
        let machine = simulation.add_machine("a");
        let mut task = machine.start_process().spawn(async { 7 });
        machine.pause_process();
        assert!(timeout(LONG_TIMEOUT, &mut task).await.is_err());
        machine.resume_process();
        assert_eq!(task.await, 7);
    });
}

#[test]
fn messages_wait_on_a_blocked_link_and_are_lost_duplicated_and_reordered() {
    let received = Simulation::run(0, async |simulation| {
        let inspect_message = |bytes: &[u8]| bytes.first().map(|_| (1, true));
        simulation.network.set_message_faults(MessageFaults { inspect_message, fault_rate: 0.3 });
        let [sender, receiver] =
            ["a", "b"].map(|host| simulation.add_machine(host).start_process());
        let mut listener = receiver.network().listen("b:1").await.unwrap();
        let mut outbound = sender.network().connect("b:1").await.unwrap();
        let mut inbound = listener.accept().await.unwrap();

        simulation.network.set_link_blocked("a", "b", true);
        outbound.write_all(&Vec::from_iter(0..=255)).await.unwrap();
        drop(outbound);
        assert!(timeout(LONG_TIMEOUT, inbound.read_u8()).await.is_err());
        simulation.network.set_link_blocked("a", "b", false);
        let mut received = Vec::new();
        inbound.read_to_end(&mut received).await.unwrap();
        received
    });
    let distinct_count = BTreeSet::from_iter(&received).len();
    assert!(distinct_count < 256 && distinct_count < received.len() && !received.is_sorted());
}
