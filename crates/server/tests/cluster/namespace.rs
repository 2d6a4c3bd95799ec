//! Namespace changes across the root group and the log groups.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use piecelog_client::Client;
use piecelog_proto::log::GetLogStatus;
use piecelog_proto::namespace::{
    ChangeOptions, ExpectedEntry, HoldFiles, Location, MAX_PRECONDITIONS, NamespaceChange,
    Precondition,
};
use piecelog_proto::{ErrorKind, GroupId};
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, call_root, read_text, run_cluster, wait_until_resolved};

pub async fn wait_for_history_count(cluster: &TestCluster, client: &Client, expected: u64) {
    let endpoint = cluster.get_map().get_endpoint(cluster.get_node_id(0)).unwrap();
    wait_until_resolved(async || {
        let deadline = Instant::now() + Duration::from_secs(5);
        let groups = client.router().pool().call(&endpoint, &GetLogStatus {}, deadline).await;
        let count = groups.map(|groups| groups.iter().map(|group| group.file_count).sum::<u64>());
        (count != Ok(expected)).then(|| format!("the number of histories is {count:?}"))
    })
    .await;
}

pub async fn fail_root_leaders(cluster: &mut TestCluster, client: &Client) {
    for delay_ms in 20..28 {
        client.lookup("/").await.unwrap();
        let leader = client.router().get_presumed_leader(GroupId::ROOT).unwrap();
        let index = (0..3).find(|&index| cluster.get_node_id(index) == leader).unwrap();
        sleep(Duration::from_millis(delay_ms * 5)).await;
        cluster.cut_power(index);
        cluster.start_nodes([index]).await;
    }
}

#[test]
fn concurrent_creations_of_one_path_make_one_file() {
    run_cluster(3, async |cluster, client| {
        let shared = join_all((0..100).map(|_| client.create("/shared", true))).await;
        let keys: Vec<_> = shared.into_iter().map(|file| file.unwrap().key()).collect();
        assert_eq!(keys, [keys[0]; 100]);
        let exclusive = join_all((0..100).map(|_| client.create("/exclusive", false))).await;
        let errors: Vec<_> =
            exclusive.into_iter().filter_map(|file| Some(file.err()?.kind)).collect();
        assert_eq!(errors, [ErrorKind::AlreadyExists; 99]);
        wait_for_history_count(cluster, client, 3).await;
    });
}

#[test]
fn a_backlog_of_creations_ends_without_a_timeout_and_survives_root_leaders() {
    const FILE_COUNT: u64 = 2000;
    run_cluster(3, async |cluster, client| {
        let create_files = async |directory: &str| {
            let paths = Vec::from_iter((0..FILE_COUNT).map(|index| format!("{directory}/{index}")));
            try_join_all(paths.iter().map(|path| client.create(path, false))).await.unwrap();
        };
        let start_time = Instant::now();
        create_files("/first").await;
        // A request that misses the end of its intent is repeated after 2 s.
        assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
        tokio::join!(create_files("/second"), fail_root_leaders(cluster, client));
        wait_for_history_count(cluster, client, 1 + 2 * FILE_COUNT).await;
    });
}

#[test]
fn changes_apply_exactly_once_while_root_leaders_fail() {
    run_cluster(3, async |cluster, client| {
        let run_worker = async |worker: usize| {
            for index in 0..30 {
                let temporary_path = format!("/temporary/{worker}");
                client.create(&temporary_path, false).await.unwrap();
                match index % 2 {
                    0 => client.remove(&temporary_path).await.unwrap(),
                    _ => client
                        .rename(&temporary_path, &format!("/kept/{worker}-{index}"), false)
                        .await
                        .unwrap(),
                }
            }
        };
        tokio::join!(join_all((0..20).map(run_worker)), fail_root_leaders(cluster, client));
        assert_eq!(client.list("/kept").await.unwrap().len(), 300);
        assert_eq!(client.list("/temporary").await.unwrap().len(), 0);
        wait_for_history_count(cluster, client, 301).await;
    });
}

#[test]
fn preconditions_hold_while_root_leaders_fail() {
    run_cluster(3, async |cluster, client| {
        let run_worker = async |worker: u64| {
            let [directory, renamed] = ["run", "previous"].map(|name| format!("/{name}{worker}"));
            client.create_directory(&directory, false).await.unwrap();
            let expected =
                ExpectedEntry::Inode(client.lookup_entry(&directory, false).await.unwrap().id);
            let preconditions =
                vec![Precondition { location: Location::parse(&directory).unwrap(), expected }];
            let options =
                ChangeOptions { preconditions, creation_mode: Some(0o600), ..Default::default() };
            let create_until_failure = async {
                let mut file_count = 0;
                loop {
                    let location = Location::parse(&format!("{directory}/{file_count}")).unwrap();
                    let change = NamespaceChange::CreateFile { location, exist_ok: false };
                    match client.change_namespace_if(change, options.clone()).await {
                        Ok(entry) => assert_eq!(entry.mode, 0o600),
                        Err(error) => break (file_count, error.kind),
                    }
                    file_count += 1;
                }
            };
            let replace_directory = async {
                sleep(Duration::from_millis(worker * 37)).await;
                client.rename(&directory, &renamed, false).await.unwrap();
                client.create_directory(&directory, false).await.unwrap();
            };
            let ((file_count, error_kind), ()) =
                tokio::join!(create_until_failure, replace_directory);
            assert_eq!(error_kind, ErrorKind::Conflict);
            assert_eq!(client.list(&directory).await.unwrap(), []);
            assert_eq!(client.list(&renamed).await.unwrap().len(), file_count);
            file_count as u64
        };
        let (file_counts, ()) =
            tokio::join!(join_all((0..20).map(run_worker)), fail_root_leaders(cluster, client));
        wait_for_history_count(cluster, client, file_counts.iter().sum::<u64>() + 1).await;
    });
}

#[test]
fn the_number_of_preconditions_is_limited() {
    run_cluster(3, async |_, client| {
        let location = Location::parse("/sentinel").unwrap();
        let precondition =
            Precondition { location: location.clone(), expected: ExpectedEntry::AnyFile };
        let options = ChangeOptions {
            preconditions: vec![precondition; MAX_PRECONDITIONS + 1],
            ..Default::default()
        };
        let result =
            client.change_namespace_if(NamespaceChange::Remove { location }, options).await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::InvalidArgument);
    });
}

#[test]
fn a_removed_file_stays_usable_only_while_it_is_held() {
    run_cluster(3, async |cluster, client| {
        let held = client.create("/held", false).await.unwrap();
        let other = client.create("/other", false).await.unwrap();
        let hold =
            HoldFiles { holder: 1, revision: 1, files: vec![held.key()], ..Default::default() };
        call_root(client, hold.clone()).await.unwrap();
        for path in ["/held", "/other"] {
            client.remove(path).await.unwrap();
        }
        assert_eq!(other.stat().await.unwrap_err().kind, ErrorKind::NotFound);
        for _ in 0..4 {
            sleep(Duration::from_secs(5)).await;
            call_root(client, hold.clone()).await.unwrap();
            held.append("x".into()).await.unwrap();
        }
        assert_eq!(read_text(&held).await.unwrap(), "xxxx");
        wait_for_history_count(cluster, client, 1).await;
    });
}

#[test]
fn listing_of_several_pages_comes_from_one_directory() {
    run_cluster(3, async |_, client| {
        for name in ["a", "b"] {
            let paths = Vec::from_iter((0..450).map(|index| format!("/{name}/{index}{name}")));
            try_join_all(paths.iter().map(|path| client.create(path, false))).await.unwrap();
        }
        let listings = [client.list("/a").await.unwrap(), client.list("/b").await.unwrap()];
        for request_count in 1..5 {
            let mut listing = Box::pin(client.list("/a"));
            for _ in 0..request_count {
                assert!(futures::poll!(&mut listing).is_pending());
                sleep(Duration::from_millis(20)).await;
            }
            for (source, target) in [("/a", "/c"), ("/b", "/a"), ("/c", "/b")] {
                client.rename(source, target, false).await.unwrap();
            }
            assert!(listings.contains(&listing.await.unwrap()));
        }
    });
}
