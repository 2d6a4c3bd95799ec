//! Stale reads and the feed of the namespace under seeded faults, which often leave a group without a
//! majority and its members at different states.
//!
//! A publisher prepares one file after another, and moves it to [`PATH`]. The size of a file tells its
//! number and its [`Stage`], so a reader knows whether the path has ever had the version that it gets.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use piecelog_client::{
    Client, ClientOptions, EntryKey, File, InodeChange, InodeId, NewTag, VersionSelector,
    WatchResult,
};
use piecelog_proto::namespace::HoldFiles;
use piecelog_proto::{ErrorKind, GroupId, Result, Version};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};

use crate::fixture::{TestCluster, call_root, create_spec, run_cluster, run_unstarted};
use crate::log_service::create_tag;

const NODE_COUNT: usize = 6;
const PATH: &str = "/current/grid";
const STAGE_COUNT: u64 = 4;
/// The publisher moves a tag down through this many versions.
const TAGGED_VERSION_COUNT: u64 = 300;

enum Stage {
    Draft = 1,
    Published = 2,
    Retired = 3,
}

#[derive(Default)]
struct Run {
    is_ending: Cell<bool>,
    lacks_majority: Cell<bool>,
    /// The successful reads of the path and of the tag while some group lacked its majority.
    minority_read_counts: [Cell<u64>; 2],
}

impl Run {
    fn count_read(&self, index: usize) {
        self.minority_read_counts[index]
            .update(|count| count + u64::from(self.lacks_majority.get()));
    }

    /// `writer` learns of no change of the namespace, so only the cluster orders its writes.
    async fn publish_files(&self, client: &Client, writer: &Client) -> Result<()> {
        let mut previous: Option<File> = None;
        for number in (0..).take_while(|_| !self.is_ending.get()) {
            let key = client.create("/draft/grid", false).await?.key();
            let file = writer.attach_file(key, 0);
            for stage in [Stage::Draft, Stage::Published] {
                file.truncate(number * STAGE_COUNT + stage as u64).await?;
            }
            if let Some(previous) = &previous {
                let hold = HoldFiles {
                    holder: 1,
                    revision: number,
                    files: vec![previous.key()],
                    ..Default::default()
                };
                call_root(client, hold).await?;
                match number % 4 {
                    0 => client.rename("/current", &format!("/old/{number}"), false).await?,
                    1 => client.rename(PATH, &format!("/old/{number}"), false).await?,
                    2 => client.remove(PATH).await?,
                    _ => client.rename("/draft/grid", PATH, true).await?,
                }
                // The hold may have expired during an outage.
                match previous.truncate(Stage::Retired as u64).await {
                    Err(error) if error.kind == ErrorKind::NotFound => {}
                    result => drop(result?),
                }
            }
            match number % 4 {
                0 | 2 => client.rename("/draft", "/current", true).await?,
                1 => client.rename("/draft/grid", PATH, false).await?,
                _ => {}
            }
            previous = Some(file);
            sleep(Duration::from_secs(1)).await;
        }
        Ok(())
    }

    async fn move_tag(&self, file: &File) -> Result<()> {
        for version in (0..TAGGED_VERSION_COUNT).rev().take_while(|_| !self.is_ending.get()) {
            let tag = NewTag { replace: true, ..create_tag("current") };
            file.add_tag(tag, VersionSelector::Number(Version(version))).await?;
            sleep(Duration::from_secs(1)).await;
        }
        Ok(())
    }

    /// Each client makes `read_count` reads, so new ones keep reaching replicas that are far behind.
    async fn read_path(&self, base: &Client, read_count: u64) {
        while !self.is_ending.get() {
            let (client, mut min_number) = (create_reader(base), 0);
            for _ in 0..read_count {
                match client.open_stale_snapshot(PATH).await.map(|snapshot| snapshot.size()) {
                    Ok(size) => {
                        let (number, stage) = (size / STAGE_COUNT, size % STAGE_COUNT);
                        assert_eq!(
                            stage,
                            Stage::Published as u64,
                            "the path never had the version"
                        );
                        assert!(number >= min_number, "file {number} follows file {min_number}");
                        min_number = number;
                        self.count_read(0);
                    }
                    Err(error) if error.kind == ErrorKind::NotFound => {}
                    Err(error) => assert_eq!(error.kind, ErrorKind::Unavailable, "{error}"),
                }
                sleep(Duration::from_millis(300)).await;
            }
        }
    }

    async fn read_tag(&self, base: &Client, file: &File) {
        while !self.is_ending.get() {
            let (file, mut max_version) =
                (create_reader(base).attach_file(file.key(), 0), u64::MAX);
            for _ in 0..30 {
                let result = file.open_unpinned(VersionSelector::Tag("current".into()), true).await;
                if let Ok(Version(version)) = result.map(|snapshot| snapshot.version()) {
                    assert!(version <= max_version, "the tag is back at version {version}");
                    max_version = version;
                    self.count_read(1);
                }
                sleep(Duration::from_millis(300)).await;
            }
        }
    }

    /// Stops members one after another, and often leaves only those that were stopped first.
    async fn inject_faults(&self, cluster: &mut TestCluster, rng: &mut SmallRng) {
        let map = cluster.get_map();
        let node_ids = Vec::from_iter((0..NODE_COUNT).map(|index| cluster.get_node_id(index)));
        // An outage that interrupts a rename permits no read of the path, so six may cover none.
        let lacks_reads = || self.minority_read_counts.iter().any(|count| count.get() == 0);
        for _ in (0..24).take_while(|&index| index < 6 || lacks_reads()) {
            let hosts = &map.raft_groups[&GroupId(rng.random_range(0..3))];
            let mut indexes =
                Vec::from_iter((0..NODE_COUNT).filter(|&i| hosts.contains(&node_ids[i])));
            indexes.rotate_left(rng.random_range(0..3));
            cluster.cut_power(indexes[0]);
            sleep(Duration::from_millis(rng.random_range(0..5000))).await;
            indexes[1..].iter().for_each(|&index| cluster.cut_power(index));
            self.lacks_majority.set(true);
            let survivor = indexes.remove(usize::from(rng.random_ratio(1, 4)));
            cluster.start_nodes([survivor]).await;
            sleep(Duration::from_secs(10)).await;
            self.lacks_majority.set(false);
            cluster.start_nodes(indexes).await;
            cluster.wait_until_ready().await;
            sleep(Duration::from_secs(3)).await;
        }
        self.is_ending.set(true);
    }
}

fn copy_client(base: &Client, timeout: Duration) -> Client {
    let options = ClientOptions { timeout, ..base.options().clone() };
    Client::from_router(base.router().clone(), options).unwrap()
}

fn create_reader(base: &Client) -> Client {
    copy_client(base, Duration::from_secs(3))
}

async fn list_entries(client: &Client) -> BTreeMap<EntryKey, InodeId> {
    let (mut directories, mut entries) = (vec![InodeId::ROOT], BTreeMap::new());
    while let Some(directory) = directories.pop() {
        for (name, inode) in client.list_inodes(&directory.into()).await.unwrap().entries {
            directories.extend(inode.is_directory().then_some(inode.id));
            entries.insert(EntryKey::new(directory, &name), inode.id);
        }
    }
    entries
}

/// Applies the events after `revision` to `entries`, up to the creation of `/end`.
async fn follow_feed(client: &Client, revision: u64, entries: &mut BTreeMap<EntryKey, InodeId>) {
    let mut watch = client.watch_namespace(revision);
    while !entries.contains_key(&EntryKey::new(InodeId::ROOT, "end")) {
        let Some(WatchResult::Events { events, .. }) = watch.try_next().await.unwrap() else {
            panic!("the feed has a gap")
        };
        for event in events {
            if let InodeChange::Unlinked(source) | InodeChange::Moved { source, .. } = &event.change
            {
                assert_eq!(entries.remove(source), Some(event.inode));
            }
            if let InodeChange::Linked(target) | InodeChange::Moved { target, .. } = event.change {
                assert_eq!(entries.insert(target, event.inode), None);
            }
        }
    }
}

fn check_seed(seed: u64) {
    let mut spec = create_spec(NODE_COUNT);
    (spec.settings.log_group_count, spec.settings.replacement_timeout) =
        (2, Duration::from_secs(3600));
    run_unstarted(seed, spec, async |cluster| {
        cluster.start_nodes(0..NODE_COUNT).await;
        cluster.wait_until_ready().await;
        let (run, base) = (Run::default(), cluster.connect_client().await);
        let [client, writer] = [(); 2].map(|()| copy_client(&base, Duration::from_secs(600)));
        let tagged_file = writer.create("/tagged", false).await.unwrap();
        for _ in 0..TAGGED_VERSION_COUNT {
            tagged_file.truncate(0).await.unwrap();
        }
        let revision = client.get_namespace_revision().await.unwrap();
        let mut entries = list_entries(&client).await;
        let publish_files = async {
            run.publish_files(&client, &writer).await.unwrap();
            client.create_directory("/end", false).await.unwrap();
        };
        let (reader, rng) = (create_reader(&base), &mut SmallRng::seed_from_u64(seed));
        futures::join!(
            run.inject_faults(cluster, rng),
            publish_files,
            async { run.move_tag(&tagged_file).await.unwrap() },
            join_all([1, 30].map(|read_count| run.read_path(&base, read_count))),
            run.read_tag(&base, &tagged_file),
            follow_feed(&reader, revision, &mut entries),
        );
        assert_eq!(entries, list_entries(&client).await);
        let counts = run.minority_read_counts.map(Cell::into_inner);
        assert!(counts.iter().all(|&count| count > 0), "reads without a majority: {counts:?}");
    });
}

#[test]
fn stale_reads_and_the_feed_are_right_under_faults() {
    (1..=4).for_each(check_seed);
}

#[test]
fn the_feed_pushes_each_change_at_once_and_reports_a_gap() {
    run_cluster(3, async |_, client| {
        let revision = client.get_namespace_revision().await.unwrap();
        let mut watch = client.watch_namespace(revision);
        assert!(timeout(Duration::from_secs(60), watch.try_next()).await.is_err());
        let creation = async { (client.create("/file", false).await.unwrap(), Instant::now()) };
        let ((file, creation_time), result) = futures::join!(creation, watch.try_next());
        assert!(creation_time.elapsed() < Duration::from_millis(10));
        let Ok(Some(WatchResult::Events { events, revision })) = result else {
            panic!("{result:?}")
        };
        let expected = InodeChange::Linked(EntryKey::new(InodeId::ROOT, "file"));
        assert!(matches!(&events[..], [event] if event.change == expected), "{events:?}");
        assert_eq!(events[0].inode, file.key().id.into());

        let mut watch = client.watch_namespace(0);
        assert_eq!(watch.try_next().await, Ok(Some(WatchResult::FellBehind { revision })));
        client.remove("/file").await.unwrap();
        let result = watch.try_next().await;
        assert!(
            matches!(result, Ok(Some(WatchResult::Events { events, .. })) if events.len() == 1)
        );
    });
}

#[test]
fn a_reader_of_the_feed_falls_behind_at_a_recovery() {
    run_unstarted(1, create_spec(3), async |cluster| {
        cluster.start_nodes(0..3).await;
        cluster.wait_until_ready().await;
        let client = cluster.connect_client().await;
        sleep(Duration::from_secs(2)).await;
        let lost_nodes = [1, 2].map(|index| cluster.get_node_id(index).to_string());
        cluster.shut_down_node(0).await;
        client.create_directory("/lost", false).await.unwrap();
        let lost_revision = client.get_namespace_revision().await.unwrap();
        (1..3).for_each(|index| cluster.wipe_node(index));
        cluster.start_nodes([0]).await;
        cluster.recover_groups(&client, &lost_nodes).await;
        let client = cluster.connect_client().await;
        let revision = client.get_namespace_revision().await.unwrap();
        assert!(revision > lost_revision);
        let result = client.watch_namespace(lost_revision).try_next().await;
        assert_eq!(result, Ok(Some(WatchResult::FellBehind { revision })));
    });
}
