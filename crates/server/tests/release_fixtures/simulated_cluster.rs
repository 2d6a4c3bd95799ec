//! A simulated cluster whose disks hold the archive of a release.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use async_trait::async_trait;
use piecelog_client::{Client, ClientOptions, load_config};
use piecelog_rpc::{ClusterAccess, Secret};
use piecelog_runtime::{Environment, Listener, Network, Stream};
use piecelog_server::{Node, NodeConfig, NodeError, NodeOptions};
use piecelog_sim_platform::{DeviceImage, Machine, Simulation};
use tracing_subscriber::EnvFilter;
use walkdir::WalkDir;

use crate::added_fields::add_fields_in_transit;
use crate::{ARCHIVE_DIRECTORY, Manifest, extract_archive, load_manifest, wait_until_ready};

pub const NODE_COUNT: usize = 9;
/// The nodes 0 to 2 have the log role, and the others the storage role. In the last archive of format 3,
/// the first and the last node were killed before the last changes.
pub const LOG_NODE_COUNT: usize = 3;

pub struct Archive {
    pub manifest: Manifest,
    access: ClusterAccess,
    configs: Vec<NodeConfig>,
    images: Vec<DeviceImage>,
}

impl Archive {
    pub fn load(name: &str) -> Self {
        let directory =
            extract_archive(&Path::new(ARCHIVE_DIRECTORY).join(format!("{name}.tar.xz")));
        let (directory, mut configs, mut images) = (directory.path(), Vec::new(), Vec::new());
        let manifest = load_manifest(directory);
        for index in 0..NODE_COUNT {
            let text = fs::read_to_string(directory.join(format!("nodes/node-{index}.toml")));
            let config = NodeConfig::from_toml(&text.unwrap()).unwrap();
            let mut image = DeviceImage::default();
            let data_directory = directory.join(format!("data/node-{index}"));
            for entry in WalkDir::new(&data_directory).into_iter().map(Result::unwrap) {
                if entry.file_type().is_file() {
                    let name = entry.path().strip_prefix(&data_directory).unwrap();
                    let time =
                        manifest.change_times_ns.get(entry.path().strip_prefix(directory).unwrap());
                    let content = fs::read(entry.path()).unwrap();
                    image.add_file(&Path::new("/data").join(name), content, *time.unwrap_or(&0));
                }
            }
            let data_directories = vec!["/data".into()];
            configs.push(NodeConfig { data_directories, metrics_address: None, ..config });
            images.push(image);
        }
        let access = load_config(Some(&directory.join("client.toml"))).unwrap();
        Self { manifest, access, configs, images }
    }

    /// Runs `scenario` with machines whose nodes have not been started.
    pub fn run_simulation<T>(&self, seed: u64, scenario: impl AsyncFnOnce(&mut Cluster) -> T) -> T {
        let _ = tracing_subscriber::fmt().with_env_filter(EnvFilter::from_default_env()).try_init();
        Simulation::run(seed, async |simulation| {
            let machines =
                Vec::from_iter(self.configs.iter().zip(&self.images).map(|(config, image)| {
                    let machine = simulation.add_machine(&config.name);
                    machine.disk().restore_device(image.clone());
                    machine
                }));
            let client_process = simulation.add_machine("client").start_process();
            let (nodes, options) = (BTreeMap::new(), NodeOptions::default());
            let mut cluster = Cluster {
                archive: self,
                machines,
                nodes,
                options,
                adds_fields: false,
                client_process,
            };
            scenario(&mut cluster).await
        })
    }
}

pub struct Cluster<'a> {
    pub archive: &'a Archive,
    pub machines: Vec<Machine>,
    pub options: NodeOptions,
    /// Makes the programs that start later seem to be of a release whose messages have more fields.
    pub adds_fields: bool,
    nodes: BTreeMap<usize, Node>,
    client_process: Environment,
}

impl Cluster<'_> {
    /// The node starts whether or not the result is awaited.
    pub fn spawn_node(&self, index: usize) -> piecelog_runtime::Task<Result<Node, NodeError>> {
        let environment = self.map_addresses(self.machines[index].start_process());
        let config = self.archive.configs[index].clone();
        environment.spawn(Node::start(environment.clone(), config, self.options.clone()))
    }

    pub async fn start_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.nodes.insert(index, self.spawn_node(index).await.unwrap());
        }
    }

    pub async fn wait_until_ready(&self) {
        wait_until_ready(&Vec::from_iter(self.nodes.values())).await;
    }

    pub fn cut_power(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.machines[index].cut_power();
            self.nodes.remove(&index);
        }
    }

    pub fn advance_wall_clocks(&self, duration: Duration) {
        self.machines.iter().for_each(|machine| machine.step_clock(duration.as_millis() as i64));
    }

    pub async fn connect_client(&self) -> Client {
        self.connect_with_token(self.archive.access.token.clone()).await.unwrap()
    }

    pub async fn connect_with_token(&self, token: Secret) -> piecelog_proto::Result<Client> {
        let access = ClusterAccess { token, ..self.archive.access.clone() };
        let environment = self.map_addresses(self.client_process.clone());
        Client::connect(environment, access, ClientOptions::default()).await
    }

    fn map_addresses(&self, process: Environment) -> Environment {
        let addresses = self.archive.configs.iter();
        let addresses = addresses.map(|node| (node.address.clone(), format!("{}:7000", node.name)));
        let (addresses, adds_fields) = (addresses.collect(), self.adds_fields);
        process.clone().with_network(Arc::new(HostMapping { process, addresses, adds_fields }))
    }
}

/// Maps the loopback addresses in the stored cluster map to simulated machines.
struct HostMapping {
    process: Environment,
    addresses: BTreeMap<String, String>,
    adds_fields: bool,
}

#[async_trait]
impl Network for HostMapping {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let stream = self.process.network().connect(&self.addresses[address]).await?;
        Ok(if self.adds_fields { add_fields_in_transit(&self.process, stream) } else { stream })
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.process.network().listen(&self.addresses[address]).await
    }
}
