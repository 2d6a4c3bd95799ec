//! Waits outlast outages, failovers and a suspension of their own process.

use std::future::{pending, ready};
use std::time::Duration;

use piecelog_client::{Client, ClientOptions, File};
use piecelog_proto::log::VersionSelector;
use piecelog_proto::log::locks::{Lock, LockMode};
use piecelog_proto::{ErrorKind, Version};
use piecelog_sim_platform::Machine;
use tokio::time::sleep;

use crate::fixture::{TestCluster, run_cluster};
use crate::log_service::create_tag;
use crate::outages::{LOCK, restart_leader};

/// Runs `inject_fault` while another machine, whose client has `timeout`, has one wait of each kind.
fn check_waits(
    timeout: Duration,
    inject_fault: impl AsyncFnOnce(&mut TestCluster, &Client, &File, &Machine),
) {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        assert_eq!(file.set_lock(LOCK, ready(())).await, Ok(true));
        let machine = cluster.simulation.add_machine("waiter");
        let (environment, access) = (machine.start_process(), cluster.configs.client.clone());
        let join_tag = async |file: &File, rank| {
            let timeout = Some(Duration::from_secs(600));
            file.add_collective_tag(create_tag("step"), rank, 2, timeout).await
        };
        let waits = environment.clone().spawn(async move {
            let options = ClientOptions { timeout, ..Default::default() };
            let client = Client::connect(environment, access, options).await.unwrap();
            let file = client.open("/file").await.unwrap();
            futures::try_join!(
                file.wait_for_version(VersionSelector::Tag("step".into()), None),
                client.wait_for_path("/later", None),
                file.set_lock(LOCK, pending::<()>()),
                join_tag(&file, 0),
            )
        });
        sleep(Duration::from_millis(500)).await;
        inject_fault(cluster, client, &file, &machine).await;
        sleep(Duration::from_secs(5)).await;
        client.create("/later", false).await.unwrap();
        file.set_lock(Lock { mode: LockMode::Unlocked, ..LOCK }, ready(())).await.unwrap();
        let tagged = join_tag(&file, 1).await;
        assert_eq!(waits.await, Ok((Version(0), Version(0), true, Version(0))));
        assert_eq!(tagged, Ok(Version(0)));
    });
}

#[test]
fn waits_outlast_an_outage() {
    check_waits(Duration::from_secs(20), async |cluster, _, _, _| {
        (0..3).for_each(|index| cluster.cut_power(index));
        sleep(Duration::from_secs(90)).await;
        cluster.start_nodes(0..3).await;
    });
}

#[test]
fn waits_outlast_repeated_failovers() {
    check_waits(Duration::from_secs(60), async |cluster, client, file, _| {
        for _ in 0..12 {
            restart_leader(cluster, client, file).await;
            sleep(Duration::from_secs(8)).await;
        }
    });
}

#[test]
fn waits_outlast_a_suspension_of_their_process() {
    check_waits(Duration::from_secs(4), async |_, _, _, machine| {
        machine.pause_process();
        sleep(Duration::from_secs(8)).await;
        machine.resume_process();
    });
}

#[test]
fn abandoned_rank_counts_toward_no_collective_tag() {
    run_cluster(3, async |cluster, client| {
        let file = client.open("/sentinel").await.unwrap();
        let other_file = cluster.connect_client().await.open("/sentinel").await.unwrap();
        let delay = Duration::from_millis(100);
        let join_tag = async |file: &File, rank| {
            file.add_collective_tag(create_tag("step"), rank, 2, Some(10 * delay)).await
        };
        tokio::time::timeout(delay, join_tag(&file, 0)).await.unwrap_err();
        sleep(delay).await;
        assert_eq!(join_tag(&other_file, 1).await.unwrap_err().kind, ErrorKind::WaitTimeout);

        tokio::time::timeout(delay, join_tag(&file, 0)).await.unwrap_err();
        let last_rank = async {
            sleep(delay).await;
            join_tag(&other_file, 1).await
        };
        assert_eq!(futures::try_join!(join_tag(&file, 0), last_rank), Ok((Version(1), Version(1))));
    });
}
