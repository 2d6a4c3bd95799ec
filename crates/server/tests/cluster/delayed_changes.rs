//! Changes of the namespace that the network delays for longer than the lease of a lock.

use std::time::Duration;

use piecelog_client::{Client, File};
use piecelog_proto::namespace::NamespaceChange;
use piecelog_proto::path::StorePath;
use piecelog_proto::{ErrorKind, Result};
use tokio::time::sleep;

use crate::fixture::run_cluster;
use crate::path_races::{connect_slow_client, use_format_version_2};

async fn remove_journal(client: &Client, database: File) -> Result<()> {
    let change = NamespaceChange::Remove { path: StorePath::parse("/journal").unwrap() };
    client.change_namespace_under_leases(change, Default::default(), &[database]).await.map(drop)
}

#[test]
fn a_delayed_removal_applies_only_if_its_lease_is_valid() {
    check_delayed_removals(|_| {});
}

#[test]
#[should_panic(expected = "after a delay of 15 s")]
fn a_delayed_removal_needs_a_valid_lease_at_format_version_2() {
    check_delayed_removals(use_format_version_2);
}

fn check_delayed_removals(prepare_client: fn(&Client)) {
    // The lease timeout is 10 s.
    for (delay_seconds, expected) in [(2, Ok(())), (15, Err(ErrorKind::Fenced))] {
        run_cluster(3, async move |cluster, client| {
            client.create("/database", false).await.unwrap();
            client.create("/journal", false).await.unwrap();
            let (writer, machine) = connect_slow_client(cluster, "/database").await;
            let database = writer.open("/database").await.unwrap().bind_lease().await.unwrap();
            prepare_client(&writer);
            // The query of the revision returns after 2 s, and the removal follows it.
            let delay_removal = async {
                let network = &cluster.simulation.network;
                sleep(Duration::from_millis(1500)).await;
                network.set_added_latency(machine.host(), Duration::from_secs(delay_seconds));
                sleep(Duration::from_secs(delay_seconds)).await;
                network.set_added_latency(machine.host(), Duration::ZERO);
            };
            let (result, ()) = futures::join!(remove_journal(&writer, database), delay_removal);
            assert_eq!(
                result.map_err(|error| error.kind),
                expected,
                "after a delay of {delay_seconds} s"
            );
            sleep(Duration::from_secs(30)).await;
            assert_eq!(client.lookup("/journal").await.is_ok(), expected.is_err());
        });
    }
}

#[test]
fn a_repeated_removal_returns_its_result_after_its_lease_has_ended() {
    run_cluster(3, async |cluster, client| {
        client.create("/database", false).await.unwrap();
        client.create("/journal", false).await.unwrap();
        let (writer, machine) = connect_slow_client(cluster, "/database").await;
        let database = writer.open("/database").await.unwrap().bind_lease().await.unwrap();
        let lose_response = async {
            while client.lookup("/journal").await.is_ok() {
                sleep(Duration::from_millis(50)).await;
            }
            let network = &cluster.simulation.network;
            network.reset_connections(machine.host());
            for is_blocked in [true, false] {
                for node in &cluster.machines {
                    network.set_link_blocked(machine.host(), node.host(), is_blocked);
                }
                network.set_added_latency(machine.host(), Duration::ZERO);
                sleep(Duration::from_secs(12)).await;
            }
        };
        let (result, ()) = futures::join!(remove_journal(&writer, database.clone()), lose_response);
        assert_eq!((result, database.has_lost_lease()), (Ok(()), true));
    });
}
