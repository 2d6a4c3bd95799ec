//! Changes of the namespace and commits that the network delays beyond the end of a lock.

use std::time::Duration;

use piecelog_client::{Client, File, RequiredLocks};
use piecelog_proto::namespace::{Location, NamespaceChange};
use piecelog_proto::{ErrorKind, Result};
use tokio::time::{sleep, timeout};

use crate::fixture::{read_text, run_cluster};
use crate::lock_holders::{RANGE, create_holder, lock_file};
use crate::path_races::connect_slow_client;

async fn remove_journal(client: &Client, locks: &RequiredLocks) -> Result<()> {
    let change = NamespaceChange::Remove { location: Location::parse("/journal").unwrap() };
    client.change_namespace_under_locks(change, Default::default(), locks).await.map(drop)
}

#[test]
fn a_delayed_removal_applies_only_if_its_lease_is_valid() {
    // The lease timeout is 10 s.
    for (delay_seconds, expected) in [(2, Ok(())), (15, Err(ErrorKind::Fenced))] {
        run_cluster(3, async move |cluster, client| {
            client.create("/database", false).await.unwrap();
            client.create("/journal", false).await.unwrap();
            let (writer, machine) = connect_slow_client(cluster, "/database").await;
            let database = writer.open("/database").await.unwrap();
            let locks = lock_file(&database).await;
            // The query of the revision returns after 2 s, and the removal follows it.
            let delay_removal = async {
                let network = &cluster.simulation.network;
                sleep(Duration::from_millis(1500)).await;
                network.set_added_latency(machine.host(), Duration::from_secs(delay_seconds));
                let (successor, delay) =
                    (client.open("/database").await.unwrap(), Duration::from_secs(delay_seconds));
                futures::join!(timeout(delay, lock_file(&successor)), sleep(delay)).0.ok();
                network.set_added_latency(machine.host(), Duration::ZERO);
            };
            let (result, ()) = futures::join!(remove_journal(&writer, &locks), delay_removal);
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
        let database = writer.open("/database").await.unwrap();
        let locks = lock_file(&database).await;
        let lease_id = database.fetch_lease_id().await.unwrap();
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
        let (result, ()) = futures::join!(remove_journal(&writer, &locks), lose_response);
        assert_eq!(result, Ok(()));
        assert_ne!(database.fetch_lease_id().await.unwrap(), lease_id);
    });
}

/// Returns a handle of "/journal" that requires the lease of a lock of `holder` on "/database". The
/// lease of the commit is another client's, so that only the former ends.
async fn open_journal(writer: &Client, holder: &Client) -> File {
    let database = holder.create("/database", false).await.unwrap();
    writer.create("/journal", true).await.unwrap().require_locks(lock_file(&database).await)
}

#[test]
fn a_commit_applies_only_while_its_required_leases_are_valid() {
    run_cluster(3, async move |cluster, writer| {
        let holder = cluster.connect_client().await;
        let journal = open_journal(writer, &holder).await;
        let run_commits = async |byte: u8| {
            let results = [
                journal.write(0, vec![byte; 100_000].into()).await,
                journal.truncate(2).await,
                journal.write(2, vec![byte].into()).await,
            ];
            results.map(|result| result.err().map(|error| error.kind))
        };
        assert_eq!(run_commits(b'a').await, [None; 3]);
        holder.close().await;
        let expected = [Some(ErrorKind::Fenced); 3];
        assert_eq!(run_commits(b'b').await, expected, "a commit has outlived its required lease");
        assert_eq!(read_text(&journal).await.unwrap(), "aaa");
    });
}

#[test]
fn a_repeated_commit_returns_its_result_after_its_required_lease_has_ended() {
    run_cluster(3, async |cluster, client| {
        let observer = client.create("/journal", false).await.unwrap();
        let holder = cluster.connect_client().await;
        let (writer, machine) = connect_slow_client(cluster, "/journal").await;
        let journal = open_journal(&writer, &holder).await;
        let lose_response = async {
            while observer.stat().await.unwrap().size == 0 {
                sleep(Duration::from_millis(50)).await;
            }
            let network = &cluster.simulation.network;
            network.reset_connections(machine.host());
            holder.close().await;
        };
        let (result, ()) = futures::join!(journal.append("once".into()), lose_response);
        assert_eq!(result.unwrap().offset, 0);
        assert_eq!(read_text(&observer).await.unwrap(), "once");
    });
}

/// The lock belongs to another client than the change, as if only the connection of the change were slow.
#[test]
fn an_unlock_does_not_overtake_a_dropped_change() {
    for operation in ["truncate", "write", "remove"] {
        run_cluster(3, async move |cluster, client| {
            let database = client.create("/database", false).await.unwrap();
            client.create("/journal", false).await.unwrap();
            let (writer, machine) = connect_slow_client(cluster, "/journal").await;
            let holder = create_holder(&database).await;
            let locks = RequiredLocks::from_iter([holder.clone()]);
            let journal = writer.open("/journal").await.unwrap().require_locks(locks.clone());
            let send_change = async {
                match operation {
                    "truncate" => journal.truncate(0).await.map(drop),
                    "write" => journal.write(0, "old".into()).await.map(drop),
                    _ => remove_journal(&writer, &locks).await,
                }
            };
            // A removal follows the query of the result count, which returns after 2 s.
            let drop_delay = Duration::from_millis(if operation == "remove" { 2100 } else { 100 });
            assert!(timeout(drop_delay, send_change).await.is_err());
            holder.release_range(RANGE).await;
            let _successor = lock_file(&database).await;
            client.create("/journal", true).await.unwrap().write(0, "new".into()).await.unwrap();
            cluster.simulation.network.set_added_latency(machine.host(), Duration::ZERO);
            sleep(Duration::from_secs(5)).await;
            let journal = client.open("/journal").await.unwrap();
            assert_eq!(read_text(&journal).await.unwrap(), "new", "after a dropped {operation}");
        });
    }
}
