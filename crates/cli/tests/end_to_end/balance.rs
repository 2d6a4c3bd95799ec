//! Nodes that are added to a full cluster take their share of the data.

use std::fs;

use piecelog_client::ErrorKind;
use piecelog_launcher::{ClusterOptions, PortAllocator};

use crate::support::{ChildGuard, TestCluster, assert_bytes_equal, generate_data, wait_until};

const CAPACITY_MIB: u64 = 128;
const WRITE_BYTES: usize = 512 << 10;

struct GrowingCluster {
    added_nodes: Vec<ChildGuard>,
    cluster: TestCluster,
    /// In the order of the nodes.
    capacities_mib: Vec<u64>,
    ports: PortAllocator,
    content: Vec<u8>,
}

impl GrowingCluster {
    fn start(capacities_mib: &[u64]) -> Self {
        let options = ClusterOptions { node_count: capacities_mib.len(), ..Default::default() };
        let mut cluster = TestCluster::start_with(&options);
        cluster.stop().unwrap();
        for (node, capacity) in cluster.nodes().iter().zip(capacities_mib) {
            let config = fs::read_to_string(&node.config_file).unwrap().replace("[limits]", "");
            let config = format!("{config}\n[limits]\ndisk_capacity = '{capacity}MiB'\n");
            fs::write(&node.config_file, config).unwrap();
        }
        cluster.start().unwrap();
        let (added_nodes, ports, content) = Default::default();
        Self { added_nodes, cluster, capacities_mib: capacities_mib.into(), ports, content }
    }

    /// Appends until no group has space, or `max_count` times. Returns the number of appends.
    fn append_data(&mut self, max_count: usize) -> usize {
        let file = self.cluster.connect().create("/file", true).unwrap();
        for count in 0..max_count {
            let data = generate_data(self.content.len() as u64, WRITE_BYTES);
            if let Err(error) = file.append(data.clone()) {
                assert_eq!(error.kind, ErrorKind::NoSpace, "{error}");
                return count;
            }
            self.content.extend(data);
        }
        max_count
    }

    fn add_nodes(&mut self, capacities_mib: &[u64]) {
        let (cli, directory) = (&self.cluster.cli, self.cluster.directory().display());
        for &capacity in capacities_mib {
            let name = format!("node-{}", self.capacities_mib.len());
            let address = self.ports.allocate_address().unwrap();
            let node = format!("{address},name={name},data={directory}/data/{name}");
            cli.run(&format!("init --dir {directory} --add --node {node}"));
            self.added_nodes.push(cli.spawn(&format!(
                "node run {directory}/nodes/{name}.toml --set limits.disk_capacity={capacity}MiB"
            )));
            self.capacities_mib.push(capacity);
        }
    }

    fn wait_for_balance(&self) {
        let cli = &self.cluster.cli;
        wait_until("the utilizations are within 10 percentage points", || {
            let output = cli.build_command("status --json").output().unwrap();
            let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
            let shares = self.capacities_mib.iter().enumerate().map(|(index, &capacity)| {
                let piece_bytes = status["nodes"][index]["storage"]["piece_bytes"].as_f64();
                piece_bytes.unwrap_or(0.0) / (capacity << 20) as f64
            });
            let spread = shares.clone().fold(0.0, f64::max) - shares.fold(1.0, f64::min);
            let mut groups = status["storage_groups"].as_array().unwrap().iter();
            spread <= 0.1 && groups.all(|group| group["is_changing"] == false)
        });
        wait_until("no piece is pending", || cli.read_json("fsck")["pending_piece_count"] == 0);
        assert_bytes_equal(&cli.read_bytes("read /file"), &self.content);
    }
}

fn check_growth(node_count: usize, added_capacities_mib: &[u64]) {
    let mut cluster = GrowingCluster::start(&vec![CAPACITY_MIB; node_count]);
    cluster.append_data(usize::MAX);
    cluster.add_nodes(added_capacities_mib);
    cluster.wait_for_balance();
    assert_eq!(cluster.append_data(20), 20);
    cluster.wait_for_balance();
}

#[test]
fn three_full_nodes_are_relieved_by_three_unequal_ones() {
    check_growth(3, &[CAPACITY_MIB, 192, 256]);
}

#[test]
fn six_full_nodes_with_coded_groups_are_relieved_by_one_more() {
    check_growth(6, &[CAPACITY_MIB]);
}

#[test]
fn copies_that_a_full_node_lacks_are_reported_until_a_new_node_takes_them() {
    let mut growing = GrowingCluster::start(&[CAPACITY_MIB, 256, 256]);
    assert_eq!(growing.append_data(300), 300);
    let (cli, expected) = (growing.cluster.cli.clone(), "node-0 is full and lacks its copy");
    cli.build_command("fsck").assert().code(1).stdout(predicates::str::contains(expected));
    wait_until("the status reports the missing copies", || {
        let output = cli.build_command("status").output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains(expected)
    });
    growing.add_nodes(&[CAPACITY_MIB]);
    growing.wait_for_balance();
}
