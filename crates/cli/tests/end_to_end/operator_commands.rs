//! Backups, configuration files and exit codes, at their edges.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::{FileExt, PermissionsExt};

use bytesize::ByteSize;
use piecelog_launcher::config_files::{read_node_config, write_node_config};
use piecelog_launcher::{ClusterOptions, PortAllocator, TemporaryCluster};
use predicates::str::contains;
use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{
    ChildGuard, Cli, TestCluster, assert_bytes_equal, generate_data, get_binary_path, wait_until,
};

#[test]
fn put_stores_no_holes() {
    let cluster = TestCluster::start();
    let (path, data) = (cluster.get_local_path("backup"), generate_data(1, 100_000));
    let (file, size) = (File::create(&path).unwrap(), 200 << 20);
    for offset in [5000, 1 << 20, (4 << 20) - 7, (150 << 20) + 1] {
        file.write_all_at(&data, offset).unwrap();
    }
    file.set_len(size).unwrap();
    let expected = fs::read(&path).unwrap();
    assert_eq!(cluster.cli.read_json(&format!("put {path} /file"))["length"], size);
    cluster.cli.run_with_input("put - /piped", &expected);
    for path in ["/file", "/piped"] {
        assert_bytes_equal(&cluster.cli.read_bytes(&format!("read {path}")), &expected);
    }
    let stored_bytes = cluster.cli.read_json("status")["space"]["stored_bytes"].as_u64().unwrap();
    assert!(stored_bytes < 50 << 20, "{stored_bytes}");
}

#[test]
fn closed_standard_streams_are_errors() {
    let cluster = TestCluster::start();
    cluster.cli.run_with_input("put - /file", "saved");
    for script in ["\"$0\" put - /file <&-", "\"$0\" read /file >&-"] {
        let mut shell = assert_cmd::Command::new("sh");
        shell.args(["-c", script]).arg(get_binary_path());
        shell.env("PIECELOG_CONFIG", cluster.get_client_config_path());
        shell.assert().code(1).stderr(contains("Bad file descriptor"));
    }
    assert_eq!(cluster.cli.read_bytes("read /file"), b"saved");
}

#[test]
fn exit_codes_are_true_without_a_majority() {
    let cluster = TestCluster::start();
    (1..3).for_each(|index| cluster.kill_node(index).unwrap());
    let (_, closed_pipe) = std::io::pipe().unwrap();
    let status = cluster.cli.build_process("status --check --brief").stdout(closed_pipe).status();
    assert_eq!(status.unwrap().code(), Some(1));
    // The survivor acts on the declaration before the root group can commit it.
    cluster.cli.assert_failure("node remove --lost node-2 --timeout 3s", 3, "repeat");
}

#[test]
fn a_rotation_of_the_ca_covers_added_nodes_and_keeps_limits() {
    let mut cluster =
        TemporaryCluster::create(get_binary_path(), &ClusterOptions::default()).unwrap();
    let (cli, directory) =
        (Cli::new(cluster.get_client_config_path()), cluster.directory().to_owned());
    let read_config = || read_node_config(&directory.join("nodes/node-0.toml"), &[]).unwrap();
    let mut config = read_config();
    config.limits.disk_capacity = Some(ByteSize::gb(1160));
    write_node_config(&directory, &config).unwrap();
    let (address, path) =
        (PortAllocator::default().allocate_address().unwrap(), directory.display());
    cli.run(&format!("rotate-ca --dir {path} trust"));
    cli.run(&format!("rotate-ca --dir {path} issue"));
    cli.run(&format!("init --dir {path} --add --node {address},name=added,data={path}/added"));
    cli.run(&format!("rotate-ca --dir {path} finish"));
    cluster.start().unwrap();
    let _node = cli.spawn(&format!("node run --config {path}/nodes/added.toml"));
    wait_until("the added node joins", || cli.read_json("status")["nodes"][3].is_object());
    assert_eq!(read_config().limits, config.limits);
}

#[test]
fn a_clone_keeps_the_name_and_a_download_keeps_the_mode() {
    let cluster = TestCluster::start();
    cluster.cli.run_with_input("put - /file", "saved");
    cluster.cli.run("clone /file@1 /copies/");
    let path = cluster.get_local_path("file");
    File::create(&path).unwrap().set_permissions(fs::Permissions::from_mode(0o666)).unwrap();
    cluster.cli.run(&format!("get /copies/file {path}"));
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o666);
}

#[test]
fn a_node_reads_its_configuration_from_a_pipe() {
    let cluster = TemporaryCluster::create(get_binary_path(), &ClusterOptions::default()).unwrap();
    let node = &cluster.nodes()[0];
    let mut process = Cli::new("/dev/stdin").spawn("node run --config /dev/stdin");
    process.0.stdin.take().unwrap().write_all(&fs::read(&node.config_file).unwrap()).unwrap();
    wait_until("the node listens", || {
        assert_eq!(process.0.try_wait().unwrap(), None);
        TcpStream::connect(&*node.address).is_ok()
    });
}

#[test]
fn a_node_with_its_configuration_from_a_fifo_stops_after_a_reload() {
    let cluster = TemporaryCluster::create(get_binary_path(), &ClusterOptions::default()).unwrap();
    let (fifo, log_path) = (cluster.directory().join("fifo"), cluster.directory().join("log"));
    mkfifoat(CWD, &fifo, Mode::RWXU).unwrap();
    let mut command = Cli::new(&fifo).build_process("node run --config");
    command.arg(&fifo).stderr(File::create(&log_path).unwrap());
    let mut process = ChildGuard(command.spawn().unwrap());
    let node = &cluster.nodes()[0];
    fs::write(&fifo, fs::read(&node.config_file).unwrap()).unwrap();
    wait_until("the node listens", || TcpStream::connect(&*node.address).is_ok());
    kill_process(Pid::from_child(&process.0), Signal::HUP).unwrap();
    wait_until("the node refuses the reload", || {
        fs::read_to_string(&log_path).unwrap().contains("not a regular file")
    });
    kill_process(Pid::from_child(&process.0), Signal::TERM).unwrap();
    wait_until("the node exits", || process.0.try_wait().unwrap().is_some());
    assert!(process.0.wait().unwrap().success());
}

#[test]
fn audit_describes_quotas_and_trash_policies_as_options() {
    let cluster = TestCluster::start();
    cluster.cli.run("mkdir /run");
    cluster.cli.run("quota set /run --bytes 1MB --files 7");
    cluster.cli.run("trash policy /run --all-files --retention 90s");
    cluster.cli.run("trash policy /run --inherit");
    let records = cluster.cli.run("audit /run");
    for detail in ["--bytes 1000000 --files 7", "--retention 90s --all-files", "--inherit"] {
        assert!(records.lines().any(|record| record.ends_with(detail)), "{records}");
    }
}
