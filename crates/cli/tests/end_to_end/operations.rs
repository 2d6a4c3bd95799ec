//! The procedures of docs/operations. Deployment and growth are in `administration`.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use piecelog_launcher::config_files::{read_node_config, write_node_config};
use piecelog_launcher::{LocalCluster, PortAllocator};
use piecelog_server::NodeConfig;
use rustix::process::Signal;

use crate::crashes::verify_under_load;
use crate::support::{
    Cli, TestCluster, assert_bytes_equal, generate_data, get_binary_path, wait_until,
};

fn wait_until_node_is_ready(cluster: &TestCluster, index: usize) {
    let fetch_response = || -> std::io::Result<String> {
        let mut stream =
            TcpStream::connect(cluster.nodes()[index].metrics_address.as_ref().unwrap())?;
        stream.write_all(b"GET /health/ready HTTP/1.0\r\n\r\n")?;
        let mut response = String::new();
        stream.read_to_string(&mut response).map(|_| response)
    };
    wait_until("the node is ready", || fetch_response().is_ok_and(|text| text.contains("200 OK")));
}

fn wait_until_healthy(cluster: &TestCluster) {
    wait_until("the cluster is healthy", || cluster.cli.read_json("status")["health"] == "healthy");
}

fn edit_config(cluster: &TestCluster, index: usize, edit: impl FnOnce(&mut NodeConfig)) {
    let mut config = read_node_config(&cluster.nodes()[index].config_file, &[]).unwrap();
    edit(&mut config);
    write_node_config(cluster.directory(), &config).unwrap();
}

fn restart_node(cluster: &mut TestCluster, index: usize, while_stopped: impl FnOnce(&TestCluster)) {
    cluster.stop_node(index).unwrap();
    while_stopped(cluster);
    cluster.start_node(index).unwrap();
    wait_until_node_is_ready(cluster, index);
}

#[test]
fn nodes_are_upgraded_one_by_one_under_load() {
    verify_under_load(&mut TestCluster::start(), |cluster, _| {
        (0..3).for_each(|index| restart_node(cluster, index, |_| {}));
    });
}

#[test]
fn disks_are_added_and_replaced_under_load() {
    verify_under_load(&mut TestCluster::start(), |cluster, load| {
        let get_second_disk =
            |cluster: &TestCluster, index| cluster.get_local_path(&format!("disk-{index}"));
        for index in 0..3 {
            let disk = get_second_disk(cluster, index);
            edit_config(cluster, index, |config| config.data_directories.push(disk.into()));
            restart_node(cluster, index, |_| {});
        }
        load.wait_for_progress();
        restart_node(cluster, 0, |cluster| cluster.wipe_node(0).unwrap());
        for index in 0..3 {
            restart_node(cluster, index, |cluster| {
                fs::remove_dir_all(get_second_disk(cluster, index)).unwrap()
            });
        }
        cluster.cli.run("fsck");
    });
}

#[test]
fn groups_wait_for_disks_that_all_members_lack_until_those_are_declared_lost() {
    let mut cluster = TestCluster::start();
    let disks = [0, 1, 2].map(|index| cluster.get_local_path(&format!("disk-{index}")));
    for (index, disk) in disks.iter().enumerate() {
        edit_config(&cluster, index, |config| config.data_directories.push(disk.into()));
        restart_node(&mut cluster, index, |_| {});
    }
    (0..3).for_each(|index| cluster.stop_node(index).unwrap());
    disks.iter().for_each(|disk| fs::remove_dir_all(disk).unwrap());
    (0..3).for_each(|index| _ = cluster.start_node(index).unwrap());
    for (index, disk) in disks.iter().enumerate() {
        let command = format!("node declare-disks-lost node-{index}");
        wait_until("the status names the command", || {
            let output = cluster.cli.build_process("status").output().unwrap();
            String::from_utf8_lossy(&output.stdout).contains(&command)
        });
        assert!(cluster.cli.run(&command).contains(disk));
    }
    (0..3).for_each(|index| wait_until_node_is_ready(&cluster, index));
    assert!(cluster.cli.run("node declare-disks-lost node-0").contains("has no absent disk"));
}

#[test]
fn a_machine_is_replaced_at_a_new_address_under_load() {
    verify_under_load(&mut TestCluster::start(), |cluster, _| {
        restart_node(cluster, 0, |cluster| {
            cluster.wipe_node(0).unwrap();
            let address = PortAllocator::default().allocate_address().unwrap();
            edit_config(cluster, 0, |config| {
                (config.address, config.listen_address) = (address, None)
            });
        });
        wait_until_healthy(cluster);
        cluster.kill_node(1).unwrap();
    });
}

#[test]
fn certificates_rotate_under_load() {
    let mut cluster = TestCluster::start();
    let old_config = cluster.get_local_path("old-client.toml");
    fs::copy(cluster.get_client_config_path(), &old_config).unwrap();
    verify_under_load(&mut cluster, |cluster, _| {
        for (reload_count, step) in (1..).zip(["trust", "issue", "finish"]) {
            cluster.cli.run(&format!("rotate-ca --dir {} {step}", cluster.directory().display()));
            for (index, node) in cluster.nodes().iter().enumerate() {
                cluster.signal_node(index, Signal::HUP).unwrap();
                wait_until("the node reloads", || {
                    let log = fs::read_to_string(&node.log_file).unwrap();
                    log.matches("reloaded the configuration").count() == reload_count
                });
                wait_until_healthy(cluster);
            }
        }
    });
    Cli::new(old_config).assert_failure("ls /", 1, "ca_certificate");
}

#[test]
fn replacing_a_leaked_node_token_invalidates_client_tokens_and_keeps_the_data() {
    let mut cluster = TestCluster::start();
    cluster.cli.run_with_input("put - /file", "saved");
    cluster.stop().unwrap();
    for index in 0..3 {
        edit_config(&cluster, index, |config| config.cluster.token = "new node token".into());
        cluster.start_node(index).unwrap();
    }
    (0..3).for_each(|index| wait_until_node_is_ready(&cluster, index));
    cluster.cli.assert_failure("ls /", 1, "token");

    let config_path = cluster.get_client_config_path();
    let old_token = cluster.load_access().token;
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, config.replace(old_token.as_str(), "new node token")).unwrap();
    assert!(cluster.cli.run("token ls").contains("expired"));
    let new_token = cluster.cli.run("token create operator --role admin");
    fs::write(&config_path, config.replace(old_token.as_str(), &new_token)).unwrap();
    assert_eq!(cluster.cli.read_bytes("read /file"), b"saved");
}

#[test]
fn a_tagged_version_is_backed_up_and_restored_into_another_cluster() {
    let (source, data) = (TestCluster::start(), generate_data(1, 3 << 20));
    let backup = source.get_local_path("grid.nc.step-24");
    source.cli.run_with_input("put - /run7/grid.nc", &data);
    source.cli.run("tag add /run7/grid.nc step-24");
    source.cli.run_with_input("write /run7/grid.nc --offset 5", "step 25");
    source.cli.run(&format!("get /run7/grid.nc@step-24 {backup}"));

    let target = TestCluster::start();
    let version = target.cli.run(&format!("put {backup} /run7/grid.nc"));
    target.cli.run(&format!("tag add /run7/grid.nc@{version} step-24"));
    assert_bytes_equal(&target.cli.read_bytes("read /run7/grid.nc@step-24"), &data);
    source.cli.run("restore /run7/grid.nc@step-24");
    assert_bytes_equal(&source.cli.read_bytes("read /run7/grid.nc"), &data);
}

#[test]
fn the_cluster_recovers_from_the_loss_of_two_disks() {
    let mut cluster = TestCluster::start();
    cluster.cli.run_with_input("put - /file", "saved");
    // A restart makes the survivor catch up with everything before it.
    restart_node(&mut cluster, 0, |_| {});
    (1..3).for_each(|index| cluster.wipe_node(index).unwrap());
    (1..3).for_each(|index| assert!(cluster.start_node(index).unwrap()));
    let [second, third] = [1, 2].map(|index| &cluster.nodes()[index].name);
    let old_token = cluster.load_access().token;
    let token =
        cluster.cli.run(&format!("node recover --lost {second} --lost {third} --accept-data-loss"));
    cluster.cli.assert_failure("ls /", 1, "the token has ended");
    let path = cluster.get_client_config_path();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(old_token.as_str(), &token))
        .unwrap();
    wait_until_healthy(&cluster);
    cluster.cli.run("fsck");
    cluster.kill_node(0).unwrap();
    cluster.cli.run_with_input("append /file", "!");
    assert_eq!(cluster.cli.read_bytes("read /file"), b"saved!");
}

#[test]
fn secrets_appear_in_no_log_or_process_list() {
    let cluster = TestCluster::start();
    cluster.stop().unwrap();
    let mut command =
        cluster.cli.build_command(&format!("cluster up --dir {}", cluster.directory().display()));
    command.env("PIECELOG_LOG", "trace").assert().success();
    let cluster_files = LocalCluster::open(get_binary_path(), cluster.directory()).unwrap();
    let mut secrets = vec![cluster.cli.run("token create plots --role reader")];
    secrets.push(cluster.load_access().token.as_str().into());
    let mut public_text = String::new();
    for node in cluster_files.nodes() {
        let config = read_node_config(&node.config_file, &[]).unwrap();
        secrets.push(config.cluster.token.as_str().into());
        secrets.extend(config.tls.unwrap().private_key.as_str().lines().nth(1).map(String::from));
        public_text += &fs::read_to_string(format!("/proc/{}/cmdline", node.pid)).unwrap();
        public_text += &fs::read_to_string(&node.log_file).unwrap();
    }
    cluster_files.stop().unwrap();
    assert!(public_text.contains("DEBUG"));
    assert!(!secrets.iter().any(|secret| public_text.contains(secret)));
}
