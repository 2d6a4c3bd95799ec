//! Caches of the namespace: their linearizability under seeded faults, their cost, and their holds.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use piecelog_client::{
    Client, ClientOptions, EntryKey, Environment, InodeId, Location, NamespaceCache,
};
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::namespace::{
    AttributeChanges, CACHE_EXPIRY_DURATION, ChangeOptions, HoldFiles, NamespaceChange,
};
use piecelog_proto::statistics::GetRequestStatistics;
use piecelog_proto::{ErrorKind, GroupId, Result};
use piecelog_sim_platform::Machine;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, call_root, create_spec, run_cluster, run_unstarted};

/// More than a fill returns at once.
const STEP_COUNT: u64 = 400;
const DIRECTORIES: [&str; 2] = ["/source", "/target"];

/// A client with a cache, on a machine of its own.
struct Mount {
    machine: Machine,
    environment: Environment,
    client: Client,
    names: Arc<NamespaceCache>,
}

impl Mount {
    async fn start(cluster: &TestCluster, index: usize) -> Self {
        let machine = cluster.simulation.add_machine(&format!("mount-{index}"));
        // Only a call without a request then takes no time.
        cluster.simulation.network.set_added_latency(machine.host(), Duration::from_millis(1));
        let environment = machine.start_process();
        let options = ClientOptions {
            timeout: Duration::from_secs(600),
            writes_unlinked_files: true,
            ..Default::default()
        };
        let connect = Client::connect(environment.clone(), cluster.configs.client.clone(), options);
        let client = environment.spawn(connect).await.unwrap();
        let names = Arc::new(NamespaceCache::new(client.clone()));
        let own_names = names.clone();
        environment.spawn(async move { own_names.maintain_lease(|| ready(())).await }).detach();
        Self { machine, environment, client, names }
    }
}

/// Looks up `key`, which must exist, until it is cached.
async fn fill_cache(names: &NamespaceCache, key: &EntryKey) {
    while !names.is_linked(names.find_entry(key).await.unwrap().unwrap().id, key) {}
}

/// The highest step that any call has completed or seen, of each of the two series of changes.
#[derive(Default)]
struct Progress {
    /// Step N moves the link `N` from the first directory to the second.
    move_count: AtomicU64,
    /// Step N sets this mode on `/source/file`, which gains and loses a second name.
    mode: AtomicU64,
    cached_answer_count: AtomicU64,
}

impl Progress {
    async fn apply_steps(
        &self,
        client: &Client,
        names: &NamespaceCache,
        steps: std::ops::Range<u64>,
    ) -> Result<()> {
        let apply_change = |change| {
            client.change_namespace_if(
                change,
                ChangeOptions { author: names.get_id(), ..Default::default() },
            )
        };
        for step in steps {
            let [source, target] =
                DIRECTORIES.map(|path| Location::parse(&format!("{path}/{step}")));
            apply_change(NamespaceChange::Rename {
                source: source?,
                target: target?,
                replace: false,
            })
            .await?;
            self.move_count.fetch_max(step, Relaxed);
            let (location, link) = (Location::parse("/source/file")?, Location::parse("/link")?);
            match step % 8 {
                3 => drop(
                    apply_change(NamespaceChange::Link { source: location.clone(), target: link })
                        .await?,
                ),
                7 => drop(apply_change(NamespaceChange::Remove { location: link }).await?),
                _ => {}
            }
            let changes = AttributeChanges { mode: Some(step as u16), ..Default::default() };
            apply_change(NamespaceChange::SetAttributes { location, changes }).await?;
            self.mode.fetch_max(step, Relaxed);
            sleep(Duration::from_millis(step % 7 * 20)).await;
        }
        Ok(())
    }

    /// Makes one random query of the directory at `index`, and compares it with all earlier results.
    async fn check_query(
        &self,
        client: &Client,
        names: &NamespaceCache,
        index: usize,
        directory: InodeId,
        rng: &mut SmallRng,
    ) -> Result<()> {
        let (start_time, min_count, min_mode) =
            (Instant::now(), self.move_count.load(Relaxed), self.mode.load(Relaxed));
        let step = (min_count + rng.random_range(0..2)).clamp(1, STEP_COUNT);
        let is_present = match rng.random_range(0..20) {
            0 => names
                .list_directory(directory)
                .await?
                .1
                .iter()
                .any(|(name, _)| *name == step.to_string()),
            1 => match client.get_entry_kind(&format!("{}/{step}", DIRECTORIES[index])).await {
                Err(error) if error.kind == ErrorKind::NotFound => false,
                result => result.map(|_| true)?,
            },
            2..8 if index == 0 => {
                let inode = names.find_entry(&EntryKey::new(directory, "file")).await?.unwrap();
                assert!(
                    u64::from(inode.mode) >= min_mode,
                    "mode {} follows {min_mode}",
                    inode.mode
                );
                self.mode.fetch_max(inode.mode.into(), Relaxed);
                return Ok(());
            }
            _ => names.find_entry(&EntryKey::new(directory, &step.to_string())).await?.is_some(),
        };
        self.cached_answer_count.fetch_add(start_time.elapsed().is_zero().into(), Relaxed);
        if is_present == (index == 1) {
            self.move_count.fetch_max(step, Relaxed);
        } else {
            assert!(
                step > min_count,
                "{} lacks step {step} after step {min_count}",
                DIRECTORIES[index]
            );
        }
        Ok(())
    }
}

async fn inject_fault(cluster: &mut TestCluster, mounts: &[Mount], rng: &mut SmallRng) {
    let duration = Duration::from_millis(rng.random_range(0..2500));
    let mount = &mounts[rng.random_range(0..mounts.len())];
    let leader = mount.client.router().get_presumed_leader(GroupId::ROOT);
    let leader_index =
        (0..3).find(|&index| Some(cluster.get_node_id(index)) == leader).unwrap_or(0);
    let node_hosts =
        Vec::from_iter(cluster.machines.iter().map(|machine| machine.host().to_owned()));
    let (own_host, leader_host) = (mount.machine.host(), node_hosts[leader_index].as_str());
    let node_hosts = node_hosts.iter().map(String::as_str);
    let links: Vec<_> = match rng.random_range(0..6) {
        0 => {
            mount.machine.pause_process();
            sleep(duration).await;
            return mount.machine.resume_process();
        }
        1 => {
            cluster.cut_power(leader_index);
            sleep(duration).await;
            return cluster.start_nodes([leader_index]).await;
        }
        2 => node_hosts.map(|host| (own_host, host)).collect(),
        3 => node_hosts.map(|host| (host, own_host)).collect(),
        // The mount reaches only a leader that the others replace.
        _ => (node_hosts.filter(|&host| host != leader_host))
            .flat_map(|host| [(host, leader_host), (leader_host, host), (own_host, host)])
            .collect(),
    };
    for is_blocked in [true, false] {
        for (sender, receiver) in &links {
            cluster.simulation.network.set_link_blocked(sender, receiver, is_blocked);
        }
        sleep(duration).await;
    }
}

fn check_seed(seed: u64) {
    run_unstarted(seed, create_spec(3), async |cluster| {
        cluster.start_nodes(0..3).await;
        let (client, rng) = (cluster.connect_client().await, &mut SmallRng::seed_from_u64(seed));
        let options = ChangeOptions { creation_mode: Some(0), ..Default::default() };
        let location = Location::parse("/source/file").unwrap();
        client
            .change_namespace_if(NamespaceChange::CreateFile { location, exist_ok: false }, options)
            .await
            .unwrap();
        client.create_directory("/target", false).await.unwrap();
        let paths = Vec::from_iter((1..=STEP_COUNT).map(|step| format!("/source/{step}")));
        let links = join_all(paths.iter().map(|path| client.create_symbolic_link("file", path)));
        links.await.into_iter().for_each(Result::unwrap);

        // With few mounts, the author is often the only one with an interest.
        let (progress, mut mounts, mut readers) =
            (Arc::new(Progress::default()), Vec::new(), Vec::new());
        for index in 0..2 + seed as usize % 3 {
            let (mount, progress) = (Mount::start(cluster, index).await, progress.clone());
            let (client, names, index) = (mount.client.clone(), mount.names.clone(), index % 2);
            let directory = client.lookup_entry(DIRECTORIES[index], false).await.unwrap().id;
            let mut rng = SmallRng::from_rng(rng);
            cluster.simulation.network.set_added_latency(
                mount.machine.host(),
                Duration::from_millis(rng.random_range(1..20)),
            );
            readers.push(mount.environment.spawn(async move {
                while progress.mode.load(Relaxed) < STEP_COUNT {
                    progress
                        .check_query(&client, &names, index, directory, &mut rng)
                        .await
                        .unwrap();
                    sleep(Duration::from_millis(rng.random_range(1..8))).await;
                }
            }));
            mounts.push(mount);
        }
        let apply_steps = async {
            for (first_step, mount) in (1..STEP_COUNT).step_by(50).zip(mounts.iter().cycle()) {
                let (progress, client, names) =
                    (progress.clone(), mount.client.clone(), mount.names.clone());
                let steps = async move {
                    progress.apply_steps(&client, &names, first_step..first_step + 50).await
                };
                mount.environment.spawn(steps).await.unwrap();
            }
        };
        let inject_faults = async {
            while progress.mode.load(Relaxed) < STEP_COUNT {
                inject_fault(cluster, &mounts, rng).await;
                sleep(Duration::from_millis(rng.random_range(500..3000))).await;
            }
        };
        futures::join!(apply_steps, inject_faults, join_all(readers));
        assert!(progress.cached_answer_count.load(Relaxed) > 1000, "seed {seed} used no cache");
    });
}

#[test]
fn cached_lookups_are_linearizable_under_faults() {
    let seed_count = std::env::var("CACHE_SEED_COUNT").map_or(3, |count| count.parse().unwrap());
    (0..seed_count).for_each(check_seed);
}

#[test]
fn a_paused_cache_delays_only_the_changes_of_its_directories_and_only_once() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/run/grid", false).await.unwrap();
        client.create_directory("/other", false).await.unwrap();
        let directory = client.lookup_entry("/run", false).await.unwrap().id;
        let mount = Mount::start(cluster, 0).await;
        fill_cache(&mount.names, &EntryKey::new(directory, "grid")).await;
        mount.machine.pause_process();
        let start_time = Instant::now();
        let change_elsewhere = async {
            sleep(Duration::from_millis(50)).await;
            file.truncate(7).await.unwrap();
            client.create("/other/grid", false).await.unwrap();
            start_time.elapsed()
        };
        let (creation, duration) =
            futures::join!(client.create("/run/new", false), change_elsewhere);
        creation.unwrap();
        assert!(duration < CACHE_EXPIRY_DURATION / 4, "{duration:?}");
        client.create("/run/later", false).await.unwrap();
        let duration = start_time.elapsed();
        assert!(duration < CACHE_EXPIRY_DURATION.mul_f64(1.2), "{duration:?}");
        let key = EntryKey::new(directory, "new");
        let (names, lookup_key) = (mount.names.clone(), key.clone());
        let lookup = mount.environment.spawn(async move { names.find_entry(&lookup_key).await });
        mount.machine.resume_process();
        assert!(lookup.await.unwrap().is_some());
    });
}

#[test]
fn a_suspension_that_only_the_wall_clock_shows_ends_the_use_of_a_cache() {
    run_cluster(3, async |cluster, _| {
        let (mount, key) =
            (Mount::start(cluster, 0).await, EntryKey::new(InodeId::ROOT, "sentinel"));
        fill_cache(&mount.names, &key).await;
        let id = mount.names.find_entry(&key).await.unwrap().unwrap().id;
        assert!(mount.names.is_linked(id, &key));
        mount.machine.step_clock(1000);
        assert!(!mount.names.is_linked(id, &key));
    });
}

#[test]
fn the_changes_of_an_author_keep_its_directory_cached() {
    run_cluster(3, async |cluster, _| {
        let Mount { client, names, .. } = &Mount::start(cluster, 0).await;
        fill_cache(names, &EntryKey::new(InodeId::ROOT, "sentinel")).await;
        for name in (0..100).map(|index| index.to_string()) {
            let location = Location::from_name(InodeId::ROOT, &name).unwrap();
            let options = ChangeOptions { author: names.get_id(), ..Default::default() };
            let change = NamespaceChange::CreateFile { location, exist_ok: false };
            let inode = client.change_namespace_if(change, options).await.unwrap();
            assert!(names.is_linked(inode.id, &EntryKey::new(InodeId::ROOT, &name)));
        }
        let start_time = Instant::now();
        assert_eq!(names.list_directory(InodeId::ROOT).await.unwrap().1.len(), 101);
        assert!(start_time.elapsed().is_zero());
    });
}

#[test]
fn a_hold_that_precedes_the_acknowledgement_of_a_removal_keeps_the_file() {
    for is_replaced in [false, true] {
        run_cluster(3, async move |cluster, client| {
            let file = client.create("/grid", false).await.unwrap();
            client.create("/new", false).await.unwrap();
            let holder = cluster.connect_client().await;
            let names = NamespaceCache::new(holder.clone());
            let send_holds = || async {
                sleep(Duration::from_millis(200)).await;
                let hold = HoldFiles {
                    holder: 1,
                    revision: 1,
                    files: vec![file.key()],
                    ..Default::default()
                };
                call_root(&holder, hold).await.unwrap();
            };
            let remove_file = async {
                fill_cache(&names, &EntryKey::new(InodeId::ROOT, "grid")).await;
                match is_replaced {
                    true => client.rename("/new", "/grid", true).await.unwrap(),
                    false => client.remove("/grid").await.unwrap(),
                }
            };
            tokio::select! {
                biased;
                () = names.maintain_lease(send_holds) => unreachable!(),
                () = remove_file => {}
            }
            sleep(Duration::from_secs(3)).await;
            file.truncate(7).await.unwrap();
        });
    }
}

async fn count_cache_requests(cluster: &TestCluster, client: &Client) -> u64 {
    let mut count = 0;
    for node in &cluster.configs.nodes {
        let endpoint = Endpoint { node: None, address: node.address.as_str().into() };
        let deadline = Instant::now() + Duration::from_secs(5);
        let methods = client
            .router()
            .pool()
            .call(&endpoint, &GetRequestStatistics {}, deadline)
            .await
            .unwrap();
        let methods = methods.iter().filter(|method| method.name.ends_with("Cache"));
        count += methods.map(|method| method.request_count).sum::<u64>();
    }
    count
}

/// Each process walks the paths of 120 modules, which takes over 2,000 lookups.
#[test]
fn processes_that_start_together_share_the_requests_of_their_mount() {
    const PROCESSES_PER_MOUNT: usize = 15;
    let mount_count = std::env::var("CACHE_MOUNT_COUNT").map_or(20, |count| count.parse().unwrap());
    run_cluster(3, async move |cluster, client| {
        let paths =
            (0..120).map(|index| format!("/apps/production/v1/lib/{}/{index}.py", index % 12));
        let paths = Arc::new(Vec::from_iter(paths));
        join_all(paths.iter().map(|path| client.create(path, false)))
            .await
            .into_iter()
            .for_each(|file| drop(file.unwrap()));
        let cluster = &*cluster;
        let mounts = join_all((0..mount_count).map(|index| Mount::start(cluster, index))).await;
        let start_process = |mount: &Mount| {
            let (names, paths) = (mount.names.clone(), paths.clone());
            mount.environment.spawn(async move {
                for path in paths.iter() {
                    let mut id = InodeId::ROOT;
                    for name in path.split('/').skip(1) {
                        names.get_inode(id).await.unwrap();
                        assert_eq!(
                            names.find_entry(&EntryKey::new(id, "missing.so")).await,
                            Ok(None)
                        );
                        id = names.find_entry(&EntryKey::new(id, name)).await.unwrap().unwrap().id;
                    }
                }
            })
        };
        join_all(mounts.iter().flat_map(|mount| [mount; PROCESSES_PER_MOUNT]).map(start_process))
            .await;
        let count = count_cache_requests(cluster, client).await;
        println!("{} processes sent {count} requests", mount_count * PROCESSES_PER_MOUNT);
        assert!(count <= 10 * (mount_count * PROCESSES_PER_MOUNT) as u64, "{count}");
    });
}
