//! The quotas of directories.

use std::cell::Cell;
use std::fmt::Debug;
use std::time::Duration;

use futures::future::join_all;
use piecelog_client::{Client, NewTag, QuotaLimits, TrashPolicy, VersionSelector};
use piecelog_proto::quota::{QuotaRound, UpdateAccounts};
use piecelog_proto::{ErrorKind, GroupId, Result, RpcError, Version};
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, call_root, create_spec, run_cluster, run_unstarted};
use crate::namespace::fail_root_leaders;
use crate::restricted_tokens::connect_restricted;
use crate::separate_log_group::build_hold;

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
fn no_append_times_out_while_one_client_fills_many_quotas() {
    fill_quotas(16);
}

/// Near a limit, each append needs its own grant, which another log group can take after 2 s.
fn fill_quotas(quota_count: usize) {
    run_cluster(3, async |cluster, client| {
        add_latency(cluster, Duration::from_millis(10));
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

#[test]
fn the_first_appends_in_many_quotas_do_not_wait_for_each_other() {
    run_cluster(3, async |cluster, client| {
        let create_file = async |index: usize| {
            set_quota(client, &format!("/{index}"), Some(1 << 40), None).await;
            client.create(&format!("/{index}/file"), false).await.unwrap()
        };
        let files = join_all((0..200).map(create_file)).await;
        add_latency(cluster, Duration::from_millis(50));
        let appends = join_all(files.iter().map(|file| file.append("x".into()))).await;
        appends.into_iter().collect::<Result<Vec<_>>>().unwrap();
    });
}

#[test]
fn parallel_writers_of_one_file_fill_its_quota() {
    run_cluster(3, async |cluster, client| {
        for round in 0..20 {
            let directory = format!("/{round}");
            set_quota(client, &directory, Some(32_000), None).await;
            let file = &client.create(&format!("{directory}/file"), false).await.unwrap();
            let write_slab = async |rank: u64| {
                sleep(Duration::from_micros(cluster.environment.generate_random() % 30_000)).await;
                file.write(rank * 1000, vec![1; 1000].into()).await.unwrap();
            };
            join_all((0..32).map(write_slab)).await;
            assert_exceeded(file.append("x".into()).await);
        }
    });
}

#[test]
fn a_file_that_is_created_during_quota_set_is_limited_afterwards() {
    run_cluster(3, async |cluster, client| {
        add_latency(cluster, Duration::from_millis(5));
        for round in 0..10 {
            let directory = format!("/{round}");
            client.create_directory(&directory, false).await.unwrap();
            let has_quota = Cell::new(false);
            let run_creator = async |index: u64| {
                sleep(Duration::from_millis(3 * index)).await;
                let file = client.create(&format!("{directory}/{index}"), false).await.unwrap();
                while !has_quota.get() {
                    sleep(Duration::from_millis(1)).await;
                }
                assert_exceeded(file.truncate(1).await);
            };
            let limit_directory = async {
                sleep(Duration::from_millis(20)).await;
                set_quota(client, &directory, Some(0), None).await;
                has_quota.set(true);
            };
            tokio::join!(join_all((0..32).map(run_creator)), limit_directory);
        }
    });
}

#[test]
fn a_removed_file_counts_exactly_while_it_is_held() {
    run_cluster(3, async |_, client| {
        let file = client.create("/q/inner/scratch", false).await.unwrap();
        file.truncate(600).await.unwrap();
        call_root(client, build_hold(1, &[&file])).await.unwrap();
        client.remove("/q/inner/scratch").await.unwrap();
        set_quota(client, "/q/inner", Some(1000), None).await;
        set_quota(client, "/q", Some(800), None).await;
        assert_eq!(get_usage(client, "/q/inner").await, (600, 0));
        assert_exceeded(file.truncate(801).await);

        // A mount reports a closed file up to 500 ms late.
        let release_hold = async {
            sleep(Duration::from_millis(500)).await;
            call_root(client, build_hold(2, &[])).await.unwrap();
        };
        tokio::join!(create_sized_file(client, "/q/next", 800), release_hold).0.unwrap();
    });
}

#[test]
fn a_file_with_names_in_nested_quotas_is_limited_by_both() {
    run_cluster(3, async |_, client| {
        let file = client.create("/inner/file", false).await.unwrap();
        // The outer directory has the higher ID.
        client.create_hard_link("/inner/file", "/outer/link").await.unwrap();
        client.rename("/inner", "/outer/inner", false).await.unwrap();
        set_quota(client, "/outer/inner", Some(1000), None).await;
        set_quota(client, "/outer", Some(2000), None).await;
        assert_exceeded(file.truncate(1001).await);
        client.remove("/outer/inner/file").await.unwrap();
        file.truncate(2000).await.unwrap();
        assert_exceeded(file.truncate(2001).await);
    });
}

#[test]
fn a_tree_restore_succeeds_if_the_tag_fits_the_quota() {
    run_cluster(3, async |_, client| {
        set_quota(client, "/q", Some(1000), Some(3)).await;
        for (name, size) in [("checkpoint-1", 400), ("a", 500), ("b", 100)] {
            create_sized_file(client, &format!("/q/{name}"), size).await.unwrap();
        }
        let tag = NewTag { name: "step-1".into(), ..NewTag::default() };
        client.add_directory_tag("/q", tag).await.unwrap();
        client.remove("/q/checkpoint-1").await.unwrap();
        for (name, size) in [("a", 0), ("b", 500), ("checkpoint-2", 500)] {
            let file = client.create(&format!("/q/{name}"), true).await.unwrap();
            file.truncate(size).await.unwrap();
        }
        client.open_tagged_path("/q@step-1").await.unwrap().restore(true).await.unwrap();
        assert_eq!(measure_tree(client, "/q").await, (1000, 3));
        assert_eq!(client.stat("/q/checkpoint-1").await.unwrap().size, 400);
        assert_eq!(client.stat("/q/a").await.unwrap().size, 500);
    });
}

#[test]
fn a_held_file_stays_in_the_outer_quota_when_its_own_is_removed_with_its_directory() {
    run_cluster(3, async |_, client| {
        set_quota(client, "/q", Some(1000), None).await;
        set_quota(client, "/q/inner", Some(5000), None).await;
        let file = client.create("/q/inner/scratch", false).await.unwrap();
        file.truncate(600).await.unwrap();
        call_root(client, build_hold(1, &[&file])).await.unwrap();
        client.remove_tree("/q/inner").await.unwrap();
        assert_exceeded(file.truncate(1001).await);
        assert_eq!(get_usage(client, "/q").await, (600, 0));
        file.truncate(1000).await.unwrap();
    });
}

#[test]
fn a_quota_is_refused_if_a_file_would_have_names_in_two_separate_ones() {
    run_cluster(3, async |_, client| {
        client.create("/small/file", false).await.unwrap();
        client.create_hard_link("/small/file", "/large/file").await.unwrap();
        let limits = QuotaLimits { max_bytes: Some(1000), max_files: None };
        let (small, large) =
            tokio::join!(client.set_quota("/small", limits), client.set_quota("/large", limits));
        assert_eq!(small.and(large).unwrap_err().kind, ErrorKind::CrossQuota);
        assert_eq!(client.list_quotas("/").await.unwrap().len(), 1);
        client.remove("/large/file").await.unwrap();
        for path in ["/small", "/large"] {
            client.set_quota(path, limits).await.unwrap();
        }
    });
}

#[test]
fn a_rename_during_quota_set_puts_no_file_in_two_separate_quotas() {
    run_cluster(3, async |cluster, client| {
        let limits = QuotaLimits { max_bytes: Some(1000), max_files: None };
        add_latency(cluster, Duration::from_millis(5));
        let mut rename_counts = [0; 2];
        for delay_ms in (0..300).step_by(5) {
            let [source, small, large] =
                ["file", "small", "large"].map(|name| format!("/{delay_ms}/{name}"));
            client.create(&source, false).await.unwrap();
            client.create_directory(&small, false).await.unwrap();
            client.create_hard_link(&source, &format!("{large}/file")).await.unwrap();
            client.set_quota(&large, limits).await.unwrap();
            let limit_directory = async {
                sleep(Duration::from_millis(delay_ms)).await;
                client.set_quota(&small, limits).await
            };
            let target = format!("{small}/file");
            let (quota, rename) =
                tokio::join!(limit_directory, client.rename(&source, &target, false));
            rename_counts[usize::from(rename.is_ok())] += 1;
            assert_eq!(quota.and(rename.map(drop)).unwrap_err().kind, ErrorKind::CrossQuota);
        }
        assert!(!rename_counts.contains(&0), "the delays miss the race: {rename_counts:?}");
    });
}

#[test]
fn a_clone_is_checked_against_the_quota_that_a_rename_gives_its_path() {
    run_cluster(3, async |cluster, client| {
        let source = client.create("/source", false).await.unwrap();
        source.truncate(2000).await.unwrap();
        add_latency(cluster, Duration::from_millis(5));
        for delay_ms in (0..100).step_by(5) {
            let [old_path, path] = ["old", "new"].map(|name| format!("/{name}-{delay_ms}"));
            set_quota(client, &old_path, Some(1000), None).await;
            let rename_directory = async {
                sleep(Duration::from_millis(delay_ms)).await;
                client.rename(&old_path, &path, false).await
            };
            let target = format!("{path}/clone");
            let results =
                tokio::join!(source.clone_to(&target, VersionSelector::Latest), rename_directory);
            match results {
                (clone, Ok(_)) => assert_exceeded(clone.map(drop)),
                (clone, Err(_)) => drop(clone.unwrap()),
            }
        }
    });
}

#[test]
fn only_an_admin_removes_a_directory_with_a_quota_or_a_trash_policy() {
    run_cluster(3, async |cluster, admin| {
        set_quota(admin, "/p/quota", Some(1000), None).await;
        admin.create("/p/policy/file", false).await.unwrap();
        admin.set_trash_policy("/p/policy", Some(TrashPolicy::default())).await.unwrap();
        for paths in [&["/p"][..], &[]] {
            let writer = connect_restricted(cluster, admin, paths, None).await;
            writer.create_directory("/p/empty", true).await.unwrap();
            for result in [
                writer.remove("/p/quota").await,
                writer.rename("/p/empty", "/p/quota", true).await.map(drop),
                writer.remove_tree("/p/policy").await,
                writer.remove_tree("/p").await,
            ] {
                assert_eq!(result.unwrap_err().kind, ErrorKind::PermissionDenied);
            }
        }
        admin.stat("/p/policy/file").await.unwrap();
        assert_eq!(admin.list_quotas("/").await.unwrap().len(), 1);
        admin.remove_tree("/p").await.unwrap();
    });
}

#[test]
fn concurrent_changes_of_different_settings_both_apply() {
    run_cluster(3, async |_, client| {
        client.create_directory("/q", false).await.unwrap();
        let (max_bytes, max_files, retention) = (Some(1000), Some(10), Duration::from_secs(60));
        tokio::try_join!(
            client.update_quota("/q", QuotaLimits { max_bytes, max_files: None }),
            client.update_quota("/q", QuotaLimits { max_bytes: None, max_files }),
            client.update_trash_policy("/q", Some(retention), None),
            client.update_trash_policy("/q", None, Some(true)),
        )
        .unwrap();
        let quotas = client.list_quotas("/q").await.unwrap();
        assert_eq!(quotas[0].limits, QuotaLimits { max_bytes, max_files });
        let policy = client.get_trash_policy("/q").await.unwrap();
        assert_eq!(policy, TrashPolicy { retention, all_files: true });
    });
}

#[test]
fn an_unavailable_log_group_delays_only_the_growths_that_need_its_allowance() {
    let mut spec = create_spec(6);
    (spec.settings.log_group_count, spec.settings.replacement_timeout) =
        (4, Duration::from_secs(3600));
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..6).await;
        cluster.wait_until_ready().await;
        let (client, map) = (&cluster.connect_client().await, cluster.get_map());
        let count_hosts = |group, indexes: &[usize]| {
            let hosts = &map.raft_groups[&group];
            indexes.iter().filter(|&&index| hosts.contains(&cluster.get_node_id(index))).count()
        };
        let root_hosts = &map.raft_groups[&GroupId::ROOT];
        let mut indexes = Vec::from_iter(
            (0..6).filter(|&index| !root_hosts.contains(&cluster.get_node_id(index))),
        );
        let find_group = |indexes: &[usize], is_lost| {
            map.list_log_groups().find(|&group| (count_hosts(group, indexes) > 1) == is_lost)
        };
        let (lost_group, healthy_group) = (0..3)
            .find_map(|_| {
                indexes.rotate_left(1);
                find_group(&indexes[..2], true).zip(find_group(&indexes[..2], false))
            })
            .unwrap();
        let create_in_group = async |directory: &str, group| loop {
            let path = format!("{directory}/{}", cluster.environment.generate_random());
            let file = client.create(&path, false).await.unwrap();
            if file.key().group == group {
                break file;
            }
        };
        set_quota(client, "/q", Some(10_000), None).await;
        create_in_group("/q", lost_group).await.truncate(1000).await.unwrap();
        let file = create_in_group("/q", healthy_group).await;
        let source = &create_in_group("/sources", healthy_group).await;
        source.truncate(7000).await.unwrap();
        indexes[..2].iter().for_each(|&index| cluster.cut_power(index));
        sleep(Duration::from_secs(15)).await;

        file.truncate(2000).await.unwrap();
        let clone_source = async |index: usize| {
            source.clone_to(&format!("/q/clone-{index}"), VersionSelector::Latest).await.map(drop)
        };
        for result in join_all((0..100).map(clone_source)).await {
            assert_eq!(result.unwrap_err().kind, ErrorKind::OutcomeUnknown);
        }
        source.clone_to("/unlimited", VersionSelector::Latest).await.unwrap();
    });
}

fn add_latency(cluster: &TestCluster, latency: Duration) {
    for machine in &cluster.machines {
        cluster.simulation.network.set_added_latency(machine.host(), latency);
    }
}
