//! Records the frames that a client sends, and the files that a node stores as a result.

mod tap;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use futures::TryStreamExt;
use piecelog_client::{Bytes, Client, ClientOptions, NewTag, VersionSelector};
use piecelog_proto::namespace::{
    ChangeOptions, ExpectedEntry, Location, NamespaceChange, Precondition,
};
use piecelog_runtime::{FileSystem, OpenMode};
use piecelog_server::NodeConfig;
use piecelog_sim_platform::Disk;

use self::tap::Tap;
use crate::cluster::{Cluster, run_simulation};

/// This many repetitions of the workload make the nodes seal segments and write snapshots.
const ROUND_COUNT: usize = 6;

pub struct Recording {
    /// One handshake, followed by the requests of one round on all connections.
    pub(crate) frames: Vec<Vec<u8>>,
    pub(crate) config: NodeConfig,
    pub(crate) files: Vec<(PathBuf, Bytes)>,
}

impl Recording {
    pub fn create() -> Result<Self> {
        run_simulation(async |simulation| {
            let Cluster { client_environment, configs, nodes } =
                Cluster::start(&simulation).await?;
            let (tap, environment) = Tap::new(client_environment);
            // The workload then has both inline and uploaded writes.
            let options = ClientOptions { max_inline_bytes: 4, ..ClientOptions::default() };
            let client = Client::connect(environment, configs.client, options).await?;
            run_workload(&client, "/0").await?;
            let frames = tap.list_frames();
            for round in 1..ROUND_COUNT {
                run_workload(&client, &format!("/{round}")).await?;
            }
            let (machine, _) = &nodes[0];
            machine.kill_process();
            let files = read_files(machine.disk()).await?;
            Ok(Self { frames, config: configs.nodes[0].clone(), files })
        })
    }
}

async fn run_workload(client: &Client, directory: &str) -> Result<()> {
    let [path, clone_path, renamed_path] =
        ["a", "b", "c"].map(|name| format!("{directory}/{name}"));
    let file = client.create(&path, false).await?;
    let first = VersionSelector::Number(file.write(5, "first write".into()).await?);
    file.write_strided(2, 3, 700_000, "three rows!!".into()).await?;
    file.append("tail".into()).await?;
    let snapshot = file.pin(VersionSelector::Latest).await?;
    let tag = NewTag { name: "step".into(), ttl: Some(Duration::from_secs(9)), replace: false };
    file.add_tag(tag.clone(), first.clone()).await?;
    file.truncate(9).await?;
    snapshot.read(0, 100).await?;
    file.diff(first.clone(), VersionSelector::Tag("st*".into())).await?;
    file.list_tags().await?;
    file.remove_tag("step").await?;
    file.add_collective_tag(tag, 0, 1, None).await?;
    file.set_retention(Some(Duration::from_secs(5)), Some(4096)).await?;
    file.clone_to(&clone_path, first.clone()).await?;
    file.restore(first, true).await?;
    client.rename(&clone_path, &renamed_path, false).await?;
    client.list(directory).await?;
    let directory_id = client.lookup_entry(directory, true).await?.id;
    client.resolve_location(&Location::from_name(directory_id, "a")?, false).await?;
    let revision = client.get_namespace_revision().await?;
    client.watch_namespace(revision - 1).try_next().await?;
    let expected = ExpectedEntry::Inode(directory_id);
    let preconditions = vec![Precondition { location: Location::parse(directory)?, expected }];
    let change =
        NamespaceChange::CreateFile { location: Location::parse(&clone_path)?, exist_ok: true };
    let options = ChangeOptions { preconditions, creation_mode: Some(0o600), ..Default::default() };
    client.change_namespace_if(change, options).await?;
    Ok(client.remove(&renamed_path).await?)
}

async fn read_files(disk: &Disk) -> Result<Vec<(PathBuf, Bytes)>> {
    let mut files = Vec::new();
    for (path, length) in disk.list_files() {
        let file = disk.open_file(&path, OpenMode::Existing).await?;
        files.push((path, file.read_at(0, length as usize).await?));
    }
    Ok(files)
}
