//! Calls by path that overlap a rename, an outage or their own repetition.

use std::time::Duration;

use futures::future::join_all;
use piecelog_admin::{list_directory, list_pins, release_pins};
use piecelog_client::Client;
use piecelog_proto::log::VersionSelector;
use piecelog_proto::namespace::HoldFiles;
use piecelog_proto::publication::NewTag;
use piecelog_proto::{Error, ErrorKind, Version};
use piecelog_sim_platform::Machine;
use tokio::time::{sleep, timeout};

use crate::fixture::{TestCluster, call_root, run_cluster};
use crate::log_service::create_tag;
use crate::separate_log_group::run_with_separate_log_group;

/// Connects a client whose messages take 1 s in each direction.
pub async fn connect_slow_client(cluster: &mut TestCluster, path: &str) -> (Client, Machine) {
    let machine = cluster.simulation.add_machine("slow");
    let environment = std::mem::replace(&mut cluster.environment, machine.start_process());
    let client = cluster.connect_client().await;
    cluster.environment = environment;
    client.pin(path).await.unwrap();
    sleep(Duration::from_secs(3)).await;
    cluster.simulation.network.set_added_latency(machine.host(), Duration::from_secs(1));
    (client, machine)
}

#[test]
fn path_tags_no_version_that_its_file_got_after_a_replacement() {
    for delay_ms in [1500, 3500, 5500] {
        let version = run_during_replacement(delay_ms, async |client| {
            client.add_tag("/file", create_tag("new")).await.unwrap()
        });
        assert_eq!(version, Version(0), "the path never had the tagged version");
    }
}

/// `read --allow-stale` makes the same call.
#[test]
fn a_stale_read_selects_no_version_from_after_a_replacement() {
    for delay_ms in [1500, 3500, 5500] {
        let version = run_during_replacement(delay_ms, async |client| {
            client.open_stale_snapshot("/file").await.unwrap().version()
        });
        assert_eq!(version, Version(0), "the path never had the version");
    }
}

#[test]
fn a_stale_read_of_a_path_needs_no_majority() {
    run_cluster(3, async |cluster, client| {
        client.create("/file", false).await.unwrap().truncate(7).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let reader = cluster.connect_client().await;
        (1..3).for_each(|index| cluster.cut_power(index));
        let snapshot = timeout(Duration::from_secs(4), reader.open_stale_snapshot("/file")).await;
        assert_eq!(snapshot.unwrap().unwrap().version(), Version(1));
        cluster.start_nodes(1..3).await;
    });
}

#[test]
fn a_majority_corrects_the_path_of_a_stale_read() {
    read_from_lagging_root_replica(true);
}

#[test]
fn a_stale_read_without_a_root_majority_selects_no_version_from_after_a_rename() {
    read_from_lagging_root_replica(false);
}

/// The reader first asks a root replica that has missed the replacement of `/file`.
fn read_from_lagging_root_replica(has_majority: bool) {
    run_with_separate_log_group(async move |cluster, client, log_indexes| {
        let root_indexes = Vec::from_iter((0..6).filter(|index| !log_indexes.contains(index)));
        let old_file = client.create("/file", false).await.unwrap();
        client.create("/new", false).await.unwrap();
        client.create_directory("/other", false).await.unwrap();
        let reader = cluster.connect_client().await;
        sleep(Duration::from_secs(2)).await;
        cluster.shut_down_node(root_indexes[0]).await;
        client.rename("/file", "/old", false).await.unwrap();
        client.rename("/new", "/file", false).await.unwrap();
        old_file.truncate(7).await.unwrap();
        let lagging_host = cluster.machines[root_indexes[0]].host().to_owned();
        for &index in &root_indexes[1..] {
            cluster.cut_power(index);
            let (network, host) = (&cluster.simulation.network, cluster.machines[index].host());
            network.set_link_blocked(host, &lagging_host, true);
            network.set_link_blocked(&lagging_host, host, true);
        }
        cluster.start_nodes([root_indexes[0]]).await;
        reader.lookup_entry("/other", true).await.unwrap();
        if has_majority {
            cluster.start_nodes(root_indexes[1..].iter().copied()).await;
            client.lookup("/other").await.unwrap();
        }
        let result = reader.open_stale_snapshot("/file").await;
        let result = result.map(|snapshot| snapshot.version()).map_err(|error| error.kind);
        let expected = if has_majority { Ok(Version(0)) } else { Err(ErrorKind::Unavailable) };
        assert_eq!(result, expected, "the path never had the version");
    });
}

#[test]
fn path_selects_no_unpinned_version_from_after_a_replacement() {
    for delay_ms in [1500, 3500, 5500, 7500] {
        let version = run_during_replacement(delay_ms, async |client| {
            client.select_version("/file").await.unwrap().0.version()
        });
        assert_eq!(version, Version(0));
    }
}

#[test]
fn a_listing_omits_no_file_of_a_renamed_directory() {
    run_cluster(3, async |cluster, client| {
        client.create("/directory/file", false).await.unwrap();
        let (slow_client, _machine) = connect_slow_client(cluster, "/directory/file").await;
        let rename_directory = async {
            sleep(Duration::from_millis(1500)).await;
            client.rename("/directory", "/old", false).await.unwrap();
        };
        let listing = list_directory(&slow_client, "/directory", true);
        assert_eq!(futures::join!(listing, rename_directory).0.unwrap().len(), 1);
    });
}

#[test]
fn a_listing_shows_no_version_from_after_a_replacement() {
    for delay_ms in [1500, 3500, 5500] {
        let entries = run_during_replacement(delay_ms, async |client| {
            list_directory(client, "/", true).await.unwrap()
        });
        let summary = entries.iter().find(|entry| entry.name == "file").unwrap().file.unwrap();
        assert_eq!(summary.version, Version(0), "the path never had the version");
    }
}

#[test]
fn path_restores_no_version_that_its_file_got_after_a_replacement() {
    for delay_ms in [1500, 3500, 5500] {
        run_during_replacement(delay_ms, async |client| {
            let result = client.restore_path("/file@1", false).await.map_err(|error| error.kind);
            let expected = Err(ErrorKind::VersionNotFound);
            assert_eq!(result, expected, "the path never had the restored version");
        });
    }
}

#[test]
fn a_distant_client_tags_and_restores_the_newest_step_of_steady_writers() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let (slow_client, _machine) = connect_slow_client(cluster, "/file").await;
        for machine in &cluster.machines {
            cluster.simulation.network.set_added_latency(machine.host(), Duration::from_millis(10));
        }
        let write_steps = |rank: u64| {
            let file = &file;
            async move {
                sleep(Duration::from_millis(rank * 7)).await;
                for step in 1.. {
                    file.truncate(step * 8 + rank).await?;
                    let tag = create_tag(&format!("step-{step}-{rank}"));
                    file.add_tag(tag, VersionSelector::Latest).await?;
                }
                Ok::<_, Error>(())
            }
        };
        let tag_and_restore = async {
            let tagged = slow_client.add_tag("/file", create_tag("ready")).await.unwrap();
            assert!(tagged > Version(0));
            slow_client.restore_path("/file@step-*", true).await.unwrap()
        };
        let (version, results) = futures::join!(tag_and_restore, join_all((0..8).map(write_steps)));
        assert!(results.into_iter().all(|result| result.unwrap_err().kind == ErrorKind::Fenced));
        let newest_step = client.pin("/file@step-*").await.unwrap();
        let status = file.stat().await.unwrap();
        assert_eq!((status.version, status.size), (version, newest_step.size()));
    });
}

#[test]
fn a_repeated_restore_of_a_renamed_path_returns_its_first_result() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let (slow_client, machine) = connect_slow_client(cluster, "/file").await;
        let lose_response = async {
            file.wait_for_version(VersionSelector::Number(Version(1)), None).await.unwrap();
            client.rename("/file", "/moved", false).await.unwrap();
            cluster.simulation.network.reset_connections(machine.host());
        };
        let (result, ()) = futures::join!(slow_client.restore_path("/file@0", true), lose_response);
        assert_eq!((result, file.stat().await.unwrap().version), (Ok(Version(1)), Version(1)));
    });
}

/// Replaces `/file` `delay_ms` after the start of `operation`, and then changes the former file.
fn run_during_replacement<T>(delay_ms: u64, operation: impl AsyncFnOnce(&Client) -> T) -> T {
    let mut output = None;
    run_cluster(3, async |cluster, client| {
        let old_file = client.create("/file", false).await.unwrap();
        old_file.add_tag(create_tag("old"), VersionSelector::Latest).await.unwrap();
        client.create("/new", false).await.unwrap();
        let (slow_client, _machine) = connect_slow_client(cluster, "/file").await;
        let replace_file = async {
            sleep(Duration::from_millis(delay_ms)).await;
            client.rename("/new", "/file", true).await.unwrap();
            client.restore_from_trash("/file", Some("/old"), None).await.unwrap();
            old_file.truncate(7).await.unwrap();
        };
        output = Some(futures::join!(operation(&slow_client), replace_file).0);
    });
    output.unwrap()
}

#[test]
fn a_repeated_release_request_keeps_later_pins() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let (admin, machine) = connect_slow_client(cluster, "/file").await;
        let add_pins = async || {
            file.pin_for(VersionSelector::Latest, Duration::from_secs(600)).await.unwrap();
            file.pin(VersionSelector::Latest).await.unwrap()
        };
        let (key, _old_pin) = (file.key(), add_pins().await);
        let count_pins = async || list_pins(client, Some(key)).await.unwrap().len();
        let lose_response = async {
            while count_pins().await > 0 {
                sleep(Duration::from_millis(50)).await;
            }
            let new_pin = add_pins().await;
            cluster.simulation.network.reset_connections(machine.host());
            cluster.simulation.network.set_added_latency(machine.host(), Duration::ZERO);
            new_pin
        };
        let (released_count, _new_pin) =
            futures::join!(release_pins(&admin, Some(key.group), key.id, None), lose_response);
        assert_eq!((released_count, count_pins().await), (Ok(2), 2));
        // The duration of this pin has not started yet.
        file.pin_for(VersionSelector::Latest, Duration::from_secs(900)).await.unwrap();
        assert_eq!(release_pins(client, None, key.id, None).await, Ok(3));
        assert_eq!(count_pins().await, 0);
    });
}

#[test]
fn a_stale_read_by_tag_name_respects_what_a_pattern_has_selected() {
    run_cluster(3, async |cluster, client| {
        let select_tag = |name: &str| VersionSelector::Tag(name.into());
        let file = client.create("/file", false).await.unwrap();
        for name in ["step-1", "step-2", "release-a"] {
            file.truncate(0).await.unwrap();
            file.add_tag(create_tag(name), VersionSelector::Latest).await.unwrap();
        }
        file.truncate(0).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let set_partition = |cluster: &TestCluster, is_blocked| {
            for machine in &cluster.machines[1..] {
                let (network, host) = (&cluster.simulation.network, cluster.machines[0].host());
                network.set_link_blocked(machine.host(), host, is_blocked);
                network.set_link_blocked(host, machine.host(), is_blocked);
            }
        };
        set_partition(cluster, true);
        let moved_tag = NewTag { replace: true, ..create_tag("release-a") };
        file.add_tag(moved_tag, VersionSelector::Latest).await.unwrap();
        let reader = cluster.connect_client().await.open("/file").await.unwrap();
        for pattern in ["step-*", "release-*"] {
            reader.open_unpinned(select_tag(pattern), false).await.unwrap();
        }
        (1..3).for_each(|index| cluster.cut_power(index));
        for name in ["step-1", "release-a"] {
            let result = reader.open_unpinned(select_tag(name), true).await;
            assert_eq!(result.err().map(|error| error.kind), Some(ErrorKind::Unavailable));
        }
        assert_eq!(reader.read_stale(0, 0).await.unwrap().version, Version(4));
        set_partition(cluster, false);
        cluster.start_nodes(1..3).await;
    });
}

#[test]
fn a_path_is_not_absent_while_a_replacement_is_undone() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        file.truncate(7).await.unwrap();
        file.add_tag(create_tag("old"), VersionSelector::Latest).await.unwrap();
        client.create("/new", false).await.unwrap();
        let (reader, _machine) = connect_slow_client(cluster, "/file").await;
        // The reader's lookups arrive after 1 s and 5 s.
        let swap_files = async {
            sleep(Duration::from_secs(4)).await;
            client.rename("/new", "/file", true).await.unwrap();
            sleep(Duration::from_secs(2)).await;
            client.restore_from_trash("/file", Some("/old"), None).await.unwrap();
            client.rename("/old", "/file", true).await.unwrap();
        };
        let (status, ()) = futures::join!(reader.stat("/file"), swap_files);
        assert_eq!(status.unwrap().size, 7);
    });
}

#[test]
fn a_call_on_a_continually_replaced_path_succeeds_or_times_out() {
    for (interval_ms, expected) in [(2900, Ok(7)), (500, Err(ErrorKind::Unavailable))] {
        run_cluster(3, async move |cluster, client| {
            client.create("/file", false).await.unwrap().truncate(7).await.unwrap();
            let (reader, _machine) = connect_slow_client(cluster, "/file").await;
            let publish_files = async {
                loop {
                    client.create("/new", false).await.unwrap().truncate(7).await.unwrap();
                    client.rename("/new", "/file", true).await.unwrap();
                    sleep(Duration::from_millis(interval_ms)).await;
                }
            };
            let status = tokio::select! {
                biased;
                status = reader.stat("/file") => status,
                _ = timeout(reader.options().timeout * 2, publish_files) => panic!("stat hangs"),
            };
            assert_eq!(status.map(|status| status.size).map_err(|error| error.kind), expected);
        });
    }
}

#[test]
fn a_stale_open_with_a_selector_needs_no_majority() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let literal_file = client.create("/file@1", false).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let reader = cluster.connect_client().await;
        (1..3).for_each(|index| cluster.cut_power(index));
        for (path, expected) in [("/file@0", file), ("/file@1", literal_file)] {
            let result = reader.open_versioned(path, true).await;
            assert_eq!(result.expect("a stale open needs a majority").0.key(), expected.key());
        }
        cluster.start_nodes(1..3).await;
    });
}

#[test]
fn a_rename_after_the_tagging_of_a_path_moves_no_tag() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/file", false).await.unwrap();
        let (slow_client, _machine) = connect_slow_client(cluster, "/file").await;
        let write_and_rename = async {
            while file.list_tags().await.unwrap().is_empty() {
                file.truncate(0).await.unwrap();
                sleep(Duration::from_millis(100)).await;
            }
            client.rename("/file", "/published", false).await.unwrap();
            file.list_tags().await.unwrap()[0].version
        };
        let (result, seen_version) =
            futures::join!(slow_client.add_tag("/file", create_tag("ready")), write_and_rename);
        assert_eq!(result, Ok(seen_version));
    });
}

#[test]
fn a_minority_does_not_report_a_name_with_an_at_sign_as_absent() {
    run_cluster(3, async |cluster, client| {
        client.create_directory("/run", false).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let reader = cluster.connect_client().await;
        (1..3).for_each(|index| cluster.cut_power(index));
        let error = reader.open_versioned("/run@2027.tar", true).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unavailable);
        cluster.start_nodes(1..3).await;
    });
}

#[test]
fn a_file_that_exists_after_its_hold_survives_a_concurrent_removal() {
    run_cluster(3, async |cluster, client| {
        for machine in &cluster.machines {
            machine.disk().update_faults(|faults| faults.max_latency = Duration::from_millis(50));
        }
        for index in 0..40 {
            let file = client.create("/lock", false).await.unwrap();
            let open_file = async {
                sleep(Duration::from_millis(index)).await;
                let hold = HoldFiles {
                    holder: 1,
                    revision: index + 1,
                    files: vec![file.key()],
                    ..Default::default()
                };
                call_root(client, hold).await.unwrap();
                file.stat().await.is_ok()
            };
            let (removal, is_open) = futures::join!(client.remove("/lock"), open_file);
            removal.unwrap();
            assert_eq!(file.stat().await.is_ok(), is_open, "the hold began after {index} ms");
        }
    });
}
