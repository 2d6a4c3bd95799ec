//! The quotas of directories.

use std::cell::Cell;
use std::fmt::Debug;
use std::time::Duration;

use futures::future::join_all;
use piecelog_client::{Client, NewTag, QuotaLimits, TrashPolicy, VersionSelector};
use piecelog_proto::quota::{QuotaRound, UpdateAccounts};
use piecelog_proto::{ErrorKind, GroupId, Result, RpcError, Version};
use tokio::time::{Instant, sleep};

use crate::fixture::{create_spec, run_cluster, run_unstarted};
use crate::namespace::fail_root_leaders;

async fn set_quota(client: &Client, path: &str, max_bytes: Option<u64>, max_files: Option<u64>) {
    client.create_directory(path, true).await.unwrap();
    client.set_quota(path, QuotaLimits { max_bytes, max_files }).await.unwrap();
}

/// Returns the bytes and the files that the quota of `path` counts.
async fn get_usage(client: &Client, path: &str) -> (u64, u64) {
    let quotas = client.list_quotas(path).await.unwrap();
    let quota = quotas.into_iter().find(|quota| quota.path == path).unwrap();
    (quota.used_bytes, quota.file_count)
}

/// Computes what [`get_usage`] must return, for a tree without hard links.
async fn measure_tree(client: &Client, path: &str) -> (u64, u64) {
    let (mut directories, mut byte_count, mut entry_count) = (vec![path.to_owned()], 0, 0);
    while let Some(directory) = directories.pop() {
        for entry in client.list(&directory).await.unwrap() {
            let path = format!("{directory}/{}", entry.name);
            entry_count += 1;
            match client.stat(&path).await {
                Err(error) if error.kind == ErrorKind::IsADirectory => directories.push(path),
                status => byte_count += status.unwrap().size,
            }
        }
    }
    (byte_count, entry_count)
}

async fn create_sized_file(client: &Client, path: &str, size: u64) -> Result<Version> {
    client.create(path, false).await?.truncate(size).await
}

async fn clone_file(client: &Client, source: &str, target: &str) -> Result<()> {
    client.open(source).await?.clone_to(target, VersionSelector::Latest).await.map(drop)
}

#[track_caller]
fn assert_exceeded<T: Debug>(result: Result<T>) {
    assert_eq!(result.unwrap_err().kind, ErrorKind::QuotaExceeded);
}

#[test]
fn every_kind_of_growth_is_refused_but_overwrites_and_removals_work() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/q/file", false).await.unwrap();
        file.truncate(9000).await.unwrap();
        let tag = NewTag { name: "large".into(), ..NewTag::default() };
        file.add_tag(tag, VersionSelector::Latest).await.unwrap();
        file.truncate(6000).await.unwrap();
        create_sized_file(client, "/q/other", 2000).await.unwrap();
        set_quota(client, "/q", Some(10_000), None).await;
        assert_eq!(get_usage(client, "/q").await, (8000, 2));

        assert_exceeded(file.truncate(8001).await);
        assert_exceeded(file.write(8000, "x".into()).await);
        assert_exceeded(file.append(vec![1; 2001].into()).await);
        assert_exceeded(client.restore_path("/q/file@large", false).await);
        assert_exceeded(clone_file(client, "/q/file", "/q/clone").await);
        let scattered = (0..20_000).map(|index| (index * 2, "x".into()));
        assert_exceeded(file.writev(scattered.collect()).await);
        let access = cluster.configs.client.clone();
        let inline_client =
            Client::connect(cluster.environment.clone(), access, Default::default());
        let inline_client = inline_client.await.unwrap();
        assert_exceeded(inline_client.open("/q/file").await.unwrap().write(8000, "x".into()).await);
        assert_eq!(file.stat().await.unwrap().version, Version(2));
        clone_file(client, "/q/other", "/q/clone").await.unwrap();
        assert_eq!(get_usage(client, "/q").await, (10_000, 3));

        set_quota(client, "/q", Some(5000), Some(1)).await;
        assert_exceeded(client.create_directory("/q/directory", false).await);
        file.write(0, vec![1; 6000].into()).await.unwrap();
        client.rename("/q/other", "/q/clone", true).await.unwrap();
        file.truncate(4000).await.unwrap();
        assert_exceeded(file.append("x".into()).await);
        client.remove("/q/clone").await.unwrap();
        file.append(vec![1; 1000].into()).await.unwrap();
        client.remove_quota("/q").await.unwrap();
        file.truncate(1 << 40).await.unwrap();
    });
}

#[test]
fn nested_quotas_both_apply_and_no_name_crosses_them() {
    run_cluster(3, async |_, client| {
        create_sized_file(client, "/q/inner/linked", 100).await.unwrap();
        client.create_hard_link("/q/inner/linked", "/outer-link").await.unwrap();
        set_quota(client, "/q/inner", Some(600), Some(10)).await;
        set_quota(client, "/q", Some(1000), Some(6)).await;
        create_sized_file(client, "/q/a/file", 500).await.unwrap();
        let file = client.create("/q/inner/file", false).await.unwrap();
        let error = file.truncate(401).await.unwrap_err();
        assert!(error.message.contains("quota of \"/q\""), "{error}");
        file.truncate(400).await.unwrap();
        assert_exceeded(client.create("/q/inner/b/c", false).await.map(drop));
        assert_exceeded(client.rename("/q/inner/file", "/q/inner/b/c/d", false).await);
        for target in ["/q/moved", "/moved"] {
            let error = client.rename("/q/inner/file", target, false).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::CrossQuota);
            let error = client.create_hard_link("/q/inner/file", target).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::CrossQuota);
        }
        client.rename("/q/inner", "/q/a/inner", false).await.unwrap();
        assert_eq!(get_usage(client, "/q/a/inner").await, (500, 2));

        client.remove("/q/a/inner/linked").await.unwrap();
        client.remove_quota("/q/a/inner").await.unwrap();
        assert_eq!(get_usage(client, "/q").await, (900, 4));
        client.rename("/q/a/inner/file", "/q/moved", false).await.unwrap();
        client.remove_tree("/q").await.unwrap();
        assert_eq!(client.list_quotas("/").await.unwrap(), []);
    });
}

#[test]
fn a_file_in_the_trash_is_charged_only_once_it_is_restored() {
    run_cluster(3, async |_, client| {
        set_quota(client, "/q", Some(1000), None).await;
        let policy = TrashPolicy { all_files: true, ..TrashPolicy::default() };
        client.set_trash_policy("/", Some(policy)).await.unwrap();
        create_sized_file(client, "/q/old", 700).await.unwrap();
        client.remove("/q/old").await.unwrap();
        create_sized_file(client, "/q/new", 700).await.unwrap();
        assert_exceeded(client.restore_from_trash("/q/old", None, None).await);
        client.remove("/q/new").await.unwrap();
        client.restore_from_trash("/q/old", None, None).await.unwrap();
        client.restore_from_trash("/q/new", Some("/new"), None).await.unwrap();
        assert_eq!(get_usage(client, "/q").await, (700, 1));
    });
}

#[test]
fn a_write_within_the_size_of_its_file_needs_no_root_group() {
    crate::separate_log_group::run_with_separate_log_group(async |cluster, client, log_indexes| {
        set_quota(&client, "/q", Some(1000), None).await;
        let file = client.create("/q/file", false).await.unwrap();
        file.truncate(1000).await.unwrap();
        let root_index = (0..6).filter(|index| !log_indexes.contains(index));
        root_index.take(2).for_each(|index| cluster.cut_power(index));
        file.truncate(1000).await.unwrap();
        assert_eq!(file.truncate(1001).await.unwrap_err().kind, ErrorKind::Unavailable);
    });
}

#[test]
fn a_delayed_grant_has_no_effect() {
    run_cluster(3, async |cluster, client| {
        set_quota(client, "/q", Some(1000), None).await;
        let file = client.create("/q/file", false).await.unwrap();
        let (group, account) =
            (file.key().group, client.lookup_entry("/q", false).await.unwrap().id);
        let round = QuotaRound { sequence: 1, ..QuotaRound::default() };
        let request =
            UpdateAccounts { group, round, grant: Some((account, 5000)), ..Default::default() };
        let result = cluster.get_node(0).context().call_group(group, &request).await;
        assert!(matches!(result, Err(RpcError::Failed(_))), "{result:?}");
        assert_exceeded(file.truncate(1001).await);
    });
}

/// The writers of all log groups fill two nested quotas, while quotas between them come and go.
#[test]
fn concurrent_writers_never_exceed_a_quota_while_nodes_fail() {
    const LIMITS: [(&str, u64, u64); 2] = [("/q", 900_000, 150), ("/q/0/inner", 200_000, 40)];
    for seed in 0..4 {
        let mut spec = create_spec(3);
        spec.settings.log_group_count = 4;
        run_unstarted(seed, spec, async |cluster| {
            cluster.start_nodes(0..3).await;
            cluster.wait_until_ready().await;
            let client = &cluster.connect_client().await;
            for (path, max_bytes, max_files) in LIMITS {
                set_quota(client, path, Some(max_bytes), Some(max_files)).await;
            }
            let (environment, is_running) = (cluster.environment.clone(), Cell::new(true));
            let run_writer = async |writer: u64| {
                let directory = ["/q/0/inner", "/q/0/a", "/q/1"][writer as usize % 3];
                let mut refusal_count = 0;
                while is_running.get() {
                    let random = environment.generate_random();
                    let path = format!("{directory}/{writer}-{}", random % 12);
                    let change_file = async {
                        let file = client.create(&path, true).await?;
                        match (random >> 8) % 8 {
                            0 => client.remove(&path).await,
                            1 => clone_file(client, &path, &format!("{path}-clone")).await,
                            2 => client.remove(&format!("{path}-clone")).await,
                            _ => file
                                .append(vec![1; (random >> 16) as usize % 9000 + 1].into())
                                .await
                                .map(drop),
                        }
                    };
                    let result = change_file.await;
                    match result.as_ref().map_err(|error| error.kind) {
                        Err(ErrorKind::QuotaExceeded) => refusal_count += 1,
                        Ok(()) | Err(ErrorKind::NotFound | ErrorKind::AlreadyExists) => {}
                        Err(_) => panic!("seed {seed}: {path} has given {result:?}"),
                    }
                    sleep(Duration::from_millis(20)).await;
                }
                refusal_count
            };
            let change_quotas = async {
                while is_running.get() {
                    set_quota(client, "/q/0", Some(u64::MAX), None).await;
                    client.remove_quota("/q/0").await.unwrap();
                    sleep(Duration::from_millis(300)).await;
                }
            };
            let inject_faults = async {
                fail_root_leaders(cluster, client).await;
                let hosts = &cluster.get_map().raft_groups[&GroupId::ROOT];
                let end_time = Instant::now() + Duration::from_secs(12);
                for index in (0..hosts.len()).cycle().take_while(|_| Instant::now() < end_time) {
                    let (network, host) =
                        (&cluster.simulation.network, cluster.machines[index].host());
                    network.set_added_latency(host, Duration::from_millis(200));
                    sleep(Duration::from_secs(2)).await;
                    network.set_added_latency(host, Duration::ZERO);
                }
                is_running.set(false);
            };
            let (counts, (), ()) =
                tokio::join!(join_all((0..24).map(run_writer)), change_quotas, inject_faults);
            assert!(counts.iter().sum::<u64>() > 50, "seed {seed}: {counts:?}");

            for (path, max_bytes, max_files) in LIMITS {
                let usage = measure_tree(client, path).await;
                assert_eq!(get_usage(client, path).await, usage, "seed {seed}");
                assert!(usage.0 <= max_bytes && usage.1 <= max_files, "seed {seed}: {usage:?}");
            }
            // No allowance is lost.
            let name = client.list("/q/1").await.unwrap().remove(0).name;
            let file = client.open(&format!("/q/1/{name}")).await.unwrap();
            let size =
                file.stat().await.unwrap().size + LIMITS[0].1 - get_usage(client, "/q").await.0;
            assert_exceeded(file.truncate(size + 1).await);
            file.truncate(size).await.unwrap();
        });
    }
}

/// Without removals, a final size within the limit shows that no earlier one has exceeded it.
#[test]
fn appends_of_all_log_groups_fill_a_quota_exactly_while_leaders_fail() {
    run_cluster(3, async |cluster, client| {
        set_quota(client, "/q", Some(1_000_000), None).await;
        let run_writer = async |writer| {
            let (file, mut count) =
                (client.create(&format!("/q/{writer}"), false).await.unwrap(), 0);
            loop {
                match file.append(vec![1; 1000].into()).await {
                    Ok(_) => count += 1,
                    result => break (assert_exceeded(result), count).1,
                }
                sleep(Duration::from_millis(100)).await;
            }
        };
        let (counts, ()) =
            tokio::join!(join_all((0..16).map(run_writer)), fail_root_leaders(cluster, client));
        assert_eq!(counts.iter().sum::<u64>(), 1000);
        assert_eq!(measure_tree(client, "/q").await, (1_000_000, 16));
    });
}

/// The short appends use the old allowance of their log group while a long one waits for a grant.
#[test]
fn appends_during_a_grant_do_not_exceed_a_quota() {
    const MAX_BYTES: u64 = 20_000;
    let mut spec = create_spec(3);
    spec.settings.log_group_count = 1;
    run_unstarted(0, spec, async |cluster| {
        cluster.start_nodes(0..3).await;
        cluster.wait_until_ready().await;
        let client = &cluster.connect_client().await;
        for long_length in (1000..MAX_BYTES as usize).step_by(1000) {
            let directory = &format!("/q/{long_length}");
            set_quota(client, directory, Some(MAX_BYTES), None).await;
            let run_writer = async |length: usize| {
                let file = client.create(&format!("{directory}/{length}"), false).await.unwrap();
                loop {
                    if let result @ Err(_) = file.append(vec![1; length].into()).await {
                        break assert_exceeded(result);
                    }
                }
            };
            join_all([10, 50, 60, 70, long_length].map(run_writer)).await;
            assert_eq!(measure_tree(client, directory).await, (MAX_BYTES, 5));
        }
    });
}

#[test]
fn no_append_times_out_while_one_client_fills_several_quotas() {
    fill_quotas(4);
}

#[test]
#[should_panic(expected = "right: QuotaExceeded")]
fn no_append_times_out_while_one_client_fills_many_quotas() {
    fill_quotas(16);
}

/// Near a limit, each append needs its own grant, which another log group can take after 2 s.
fn fill_quotas(quota_count: usize) {
    run_cluster(3, async |cluster, client| {
        for machine in &cluster.machines {
            cluster.simulation.network.set_added_latency(machine.host(), Duration::from_millis(10));
        }
        let run_writer = async |path: String, length: usize| {
            let file = client.create(&path, false).await.unwrap();
            loop {
                if let result @ Err(_) = file.append(vec![1; length].into()).await {
                    break assert_exceeded(result);
                }
            }
        };
        let mut writers = Vec::new();
        for index in 0..quota_count {
            set_quota(client, &format!("/{index}"), Some(50_000), None).await;
            let lengths = [300, 1000, 1100, 3000, 3100, 9000];
            writers.extend(lengths.map(|length| run_writer(format!("/{index}/{length}"), length)));
        }
        join_all(writers).await;
    });
}
