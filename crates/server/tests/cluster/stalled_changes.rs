//! Leaders that stall, in a pause or on the disks of their followers, until another owner has a lock.

use std::future::pending;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use piecelog_client::{Client, File, LockHolder, RequiredLocks};
use piecelog_proto::GroupId;
use piecelog_proto::log::locks::{LockKind, LockMode};
use piecelog_proto::namespace::{Location, NamespaceChange};
use piecelog_sim_platform::DirectoryFault;
use tokio::time::{sleep, timeout};

use crate::fixture::{TestCluster, create_spec, read_text, run_cluster, run_unstarted};
use crate::lock_holders::{RANGE, block_links, build_request, connect_machine, lock_file};

const NODE_COUNT: usize = 9;

#[derive(Clone, Copy)]
enum HolderEnd {
    Partition,
    /// Another process inherits the lock, and releases it.
    Takeover,
    Close,
}

const HOLDER_ENDS: [HolderEnd; 3] = [HolderEnd::Partition, HolderEnd::Takeover, HolderEnd::Close];

/// A holder sends `change` while the followers of the group that `select_group` returns for "/data" log
/// nothing, and ends. `check` receives what `observe` gives its successor, and the final content.
fn observe_stalled_change(
    end: HolderEnd,
    select_group: impl Fn(&File) -> GroupId,
    change: impl AsyncFn(&Client, File, RequiredLocks),
    observe: impl AsyncFn(&Client, &File) -> String,
    check: impl Fn(String, String),
) {
    let mut spec = create_spec(NODE_COUNT);
    (spec.settings.log_group_count, spec.settings.replacement_timeout) =
        (2, Duration::from_secs(3600));
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..NODE_COUNT).await;
        cluster.wait_until_ready().await;
        let successor = cluster.connect_client().await;
        let (holder, machine) = connect_machine(cluster, "holder").await;
        let data = successor.create("/data", false).await.unwrap();
        data.append("old".into()).await.unwrap();
        let mut lock_key = data.key();
        for index in 0.. {
            if lock_key.group != data.key().group {
                break;
            }
            lock_key = successor.create(&format!("/lock-{index}"), false).await.unwrap().key();
        }
        let saved = Arc::new(Mutex::new(None));
        let observer = {
            let saved = saved.clone();
            move |state| *saved.lock().unwrap() = Some(state)
        };
        let lock =
            LockHolder::with_observer(&holder.attach_file(lock_key, 0), LockKind::Fcntl, observer);
        lock.acquire_range(build_request(RANGE, LockMode::Exclusive), pending::<()>())
            .await
            .unwrap();
        let (locks, inheritor) = (RequiredLocks::from_iter([lock]), cluster.connect_client().await);
        let held_data = holder.open("/data").await.unwrap();
        held_data.write(0, "old".into()).await.unwrap();
        let followers = list_followers(cluster, &successor, select_group(&data)).await;
        let set_hung = |is_hung: bool| {
            for &index in &followers {
                let fault = is_hung.then(|| ("/data".into(), DirectoryFault::HungWrites));
                cluster.machines[index].disk().set_directory_fault(fault);
            }
        };
        set_hung(true);
        let take_over = async {
            sleep(Duration::from_secs(1)).await;
            if let HolderEnd::Close = end {
                holder.close().await;
            }
            block_links(cluster, &machine, true, true);
            let lock_target = successor.attach_file(lock_key, 0);
            let mut acquisition = Box::pin(lock_file(&lock_target));
            let mut locks = None;
            if let HolderEnd::Takeover = end {
                let mut saved = saved.lock().unwrap().clone().unwrap();
                saved.discard_locks();
                let holders = [LockHolder::from_saved(&inheritor, saved, drop)];
                LockHolder::inherit_locks(&holders).await.unwrap();
                // A correct release waits for the disks.
                locks = timeout(Duration::from_secs(15), &mut acquisition).await.ok();
                set_hung(locks.is_some());
            }
            let _locks = match locks {
                Some(locks) => locks,
                None => acquisition.await,
            };
            let resume = async {
                sleep(Duration::from_secs(3)).await;
                set_hung(false);
            };
            let (first, ()) = futures::join!(observe(&successor, &data), resume);
            sleep(Duration::from_secs(10)).await;
            let last = match successor.lookup("/data").await {
                Ok(_) => read_text(&data).await.unwrap(),
                Err(_) => "removed".into(),
            };
            check(first, last);
        };
        futures::join!(change(&holder, held_data.require_locks(locks.clone()), locks), take_over);
    });
}

async fn list_followers(cluster: &TestCluster, client: &Client, group: GroupId) -> Vec<usize> {
    let mut followers = Vec::new();
    for index in 0..cluster.machines.len() {
        let replicas = cluster.list_replicas(client, index).await;
        let replica = replicas.iter().find(|replica| replica.group == group);
        if replica.is_some_and(|replica| replica.leader != Some(cluster.get_node_id(index))) {
            followers.push(index);
        }
    }
    followers
}

#[test]
fn the_next_holder_does_not_find_a_name_that_a_stalled_removal_takes() {
    for end in HOLDER_ENDS {
        observe_stalled_change(
            end,
            |_| GroupId::ROOT,
            async |client, _, locks| {
                let change =
                    NamespaceChange::Remove { location: Location::parse("/data").unwrap() };
                let _ =
                    client.change_namespace_under_locks(change, Default::default(), &locks).await;
            },
            async |client, _| client.lookup("/data").await.map_or("removed", |_| "old").into(),
            |first, last| assert_eq!([first, last], ["removed"; 2]),
        );
    }
}

#[test]
fn the_next_holder_does_not_read_what_a_stalled_commit_replaces() {
    for (end, is_truncation) in HOLDER_ENDS.into_iter().flat_map(|end| [(end, false), (end, true)])
    {
        observe_stalled_change(
            end,
            |file| file.key().group,
            async |_, file, _| match is_truncation {
                true => drop(file.truncate(0).await),
                false => drop(file.write(0, "new".into()).await),
            },
            async |_, file| read_text(file).await.unwrap(),
            |first, last| assert_eq!([first, last], [if is_truncation { "" } else { "new" }; 2]),
        );
    }
}

#[test]
fn a_truncation_that_waits_for_its_admission_spares_the_write_of_the_next_holder() {
    for end in HOLDER_ENDS {
        observe_stalled_change(
            end,
            |file| file.key().group,
            async |_, file, _| {
                // These do not change the content, and fill the budget of the leader.
                let unlocked = file.require_locks(RequiredLocks::default());
                let truncation = async {
                    sleep(Duration::from_millis(300)).await;
                    let _ = file.truncate(0).await;
                };
                futures::join!(join_all((0..40).map(|_| unlocked.truncate(3))), truncation);
            },
            async |_, file| file.write(0, "new".into()).await.map(|_| "new".into()).unwrap(),
            |first, last| assert_eq!(first, last),
        );
    }
}

#[test]
fn a_deposed_leader_confirms_no_lock() {
    run_cluster(3, async |cluster, successor| {
        let (holder, machine) = connect_machine(cluster, "holder").await;
        let file = holder.create("/lock", false).await.unwrap();
        let locks = lock_file(&file).await;
        // The lease then has no settlements, which would be logged.
        sleep(Duration::from_secs(5)).await;
        let followers = list_followers(cluster, successor, file.key().group).await;
        let leader = &cluster.machines[(0..3).find(|index| !followers.contains(index)).unwrap()];
        machine.pause_process();
        leader.pause_process();
        for follower in followers.iter().map(|&index| cluster.machines[index].host()) {
            for host in [leader.host(), machine.host()] {
                cluster.simulation.network.set_link_blocked(host, follower, true);
                cluster.simulation.network.set_link_blocked(follower, host, true);
            }
        }
        let _locks = lock_file(&successor.attach_file(file.key(), 0)).await;
        leader.resume_process();
        machine.resume_process();
        assert_ne!(timeout(Duration::from_secs(5), locks.confirm_locks()).await, Ok(Ok(())));
    });
}

#[test]
#[should_panic(expected = "a name appears while the next holder has the lock")]
fn the_next_holder_finds_each_name_that_a_stalled_creation_links() {
    let paths = Vec::from_iter((0..8).map(|index| format!("/done-{index}")));
    observe_stalled_change(
        HolderEnd::Partition,
        |file| file.key().group,
        async |client, _, locks| {
            let creations = paths.iter().map(|path| {
                let location = Location::parse(path).unwrap();
                let change = NamespaceChange::CreateFile { location, exist_ok: false };
                client.change_namespace_under_locks(change, Default::default(), &locks)
            });
            join_all(creations).await;
        },
        async |client, _| {
            let find_paths =
                || join_all(paths.iter().map(async |path| client.lookup(path).await.is_ok()));
            let first = find_paths().await;
            sleep(Duration::from_secs(20)).await;
            assert_eq!(
                first,
                find_paths().await,
                "a name appears while the next holder has the lock"
            );
            String::new()
        },
        |_, _| {},
    );
}
