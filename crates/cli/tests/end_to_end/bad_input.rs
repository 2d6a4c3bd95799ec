//! Bad input gets an error that names its cause, and changes nothing.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use piecelog_client::ClusterAccess;
use piecelog_launcher::ClusterOptions;

use crate::support::{Cli, TIMEOUT, TestCluster, generate_data, wait_until};

/// Asserts that `/file` and all nodes are unaffected by `send_bad_input`.
fn assert_no_effect(cluster: &TestCluster, send_bad_input: impl FnOnce(&Cli)) {
    cluster.cli.run_with_input("put - /file", "saved");
    send_bad_input(&cluster.cli);
    assert!((0..3).all(|index| cluster.is_node_running(index).unwrap()));
    assert_eq!(cluster.cli.run("ls"), "file");
    assert_eq!(cluster.cli.run_with_input("append /file", "!"), "2");
    assert_eq!(cluster.cli.run("read /file"), "saved!");
}

#[test]
fn usage_errors_exit_with_2() {
    let cli = Cli::without_cluster();
    cli.assert_failure("reed /file", 2, "'read'");
    cli.assert_failure("write /file", 2, "--offset");
    cli.assert_failure("write /file --offset 1,5MB", 2, "such as 4096, 40KB or 1MiB");
    cli.assert_failure("read /file --timeout 30", 2, "such as 500ms, 30s, 5m or 72h");
    cli.assert_failure("tag add /file step --rank 0", 2, "--rank-count");
    cli.assert_failure("node run", 2, "needs a node configuration");
    cli.assert_failure("truncate /file --size 1.000", 2, "a number of bytes has no point");
    cli.assert_failure("tag add /file step --ttl 0", 2, "omit --ttl for no expiry");
    cli.assert_failure("token create job --role reader --ttl 0s", 2, "omit --ttl for no expiry");
    cli.assert_failure("init --dir secrets --node a,b,c", 2, "repeat --node for each node");
}

#[test]
fn init_refuses_two_spellings_of_one_name() {
    let (cli, directory) = (Cli::without_cluster(), tempfile::tempdir().unwrap());
    let init = format!("init --dir {}", directory.path().display());
    for (nodes, expected_message) in [
        (
            "a,site=hall --node b,site=Hall --node c,site=office",
            "site \"Hall\" differs from \"hall\"",
        ),
        ("a,domain=rack --node b,domain=Rack --node c", "domain \"Rack\" differs from \"rack\""),
        ("a --node A --node c", "address \"A:7400\" differs from \"a:7400\""),
    ] {
        cli.assert_failure(&format!("{init} --node {nodes}"), 1, expected_message);
    }
    cli.run(&format!("{init} --node a,domain=rack --node b --node c"));
    cli.assert_failure(&format!("{init} --add --node d,domain=RACK"), 1, "only in letter case");
}

#[test]
fn log_filter_without_a_level_is_reported() {
    for (filter, is_reported) in [
        ("warning", true),
        ("piecelog=all", true),
        ("WARN", false),
        ("warn,raft=debug", false),
        ("", false),
    ] {
        let mut command = Cli::without_cluster().build_command("completions bash");
        let output = command.env("PIECELOG_LOG", filter).output().unwrap();
        let messages = String::from_utf8_lossy(&output.stderr);
        assert_eq!(messages.contains("is ignored; expected LEVEL"), is_reported, "{filter:?}");
    }
}

#[test]
fn overflowing_offsets_and_bad_paths_are_refused() {
    assert_no_effect(&TestCluster::start(), |cli| {
        for offset in ["18446744073709551615", "99999999999999999999999", "1PiB"] {
            cli.assert_failure(&format!("write /file --offset {offset}"), 1, "offset");
            cli.assert_failure(&format!("write /new --create --offset {offset}"), 1, "offset");
        }
        cli.assert_failure("truncate /file --size 2PiB", 1, "exceeds the maximum file size");
        cli.assert_failure("create relative", 1, "must start with \"/\"");
        cli.assert_failure("create /a/../b", 1, "\"..\" component");
        cli.assert_failure(&format!("create /{}", "x".repeat(256)), 1, "longer than 255 bytes");
        cli.assert_failure("create /file/child", 1, "is a file");
        cli.assert_failure("write /missing --offset 0", 1, "/missing");
        cli.assert_failure("read /", 1, "is a directory");
        cli.assert_failure("read /file@", 1, "\"/file@\": the version selector is empty; expected");
    });
}

#[test]
fn failure_after_creating_the_file_exits_with_3() {
    let command_line = "write /new --create --offset 0 --if-unchanged-since 7";
    TestCluster::start().cli.assert_failure(command_line, 3, "was created and may be empty");
}

#[test]
fn expired_and_future_versions_are_refused() {
    let cluster = TestCluster::start_without_retention();
    assert_no_effect(&cluster, |cli| cli.assert_failure("read /file@7", 1, "version 7"));
    let cli = &cluster.cli;
    wait_until("version 1 expires", || {
        cli.read_json("stat /file")["oldest_contiguous_version"] == 2
    });
    cli.assert_failure("tag add /file@1 late", 1, "expired");
    wait_until("a replica reports the expiry", || {
        let output = cli.build_command("read /file@1").output().unwrap();
        output.status.code() == Some(1)
            && String::from_utf8_lossy(&output.stderr).contains("expired")
    });
}

#[test]
fn malformed_and_oversized_frames_close_the_connection() {
    for use_tls in [false, true] {
        let cluster =
            TestCluster::start_with(&ClusterOptions { use_tls, ..ClusterOptions::default() });
        assert_no_effect(&cluster, |_| {
            let (wrong_checksum, largest_lengths) = ([0; 64], [0xff; 64]);
            for frame in [&wrong_checksum[..], &largest_lengths, &generate_data(0, 1000)] {
                let mut stream = TcpStream::connect(&cluster.nodes()[0].address).unwrap();
                stream.set_read_timeout(Some(TIMEOUT)).unwrap();
                stream.write_all(frame).unwrap();
                let result = stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
                assert!(matches!(result, Ok(_) | Err(ErrorKind::ConnectionReset)), "{result:?}");
            }
        });
    }
}

#[test]
fn wrong_credentials_are_refused() {
    let (cluster, other_cluster) = (TestCluster::start(), TestCluster::start());
    let (access, other_access) = (cluster.load_access(), other_cluster.load_access());
    let config = cluster.get_local_path("wrong.toml");
    assert_no_effect(&cluster, |cli| {
        let command_line = format!("write /file --offset 0 --config {config}");
        cli.assert_failure(&command_line, 1, "cannot read the client configuration");
        for (wrong_access, expected_message) in [
            (ClusterAccess { token: "wrong".into(), ..access.clone() }, "token"),
            (ClusterAccess { token: other_access.token, ..access.clone() }, "token"),
            (ClusterAccess { cluster_id: other_access.cluster_id, ..access.clone() }, "cluster_id"),
            (ClusterAccess { ca_certificate: None, ..access.clone() }, "ca_certificate"),
            (
                ClusterAccess { ca_certificate: other_access.ca_certificate, ..access },
                "ca_certificate",
            ),
        ] {
            fs::write(&config, toml::to_string(&wrong_access).unwrap()).unwrap();
            cli.assert_failure(&command_line, 1, expected_message);
        }
    });
}

#[test]
fn data_directory_in_use_is_refused() {
    let cluster = TestCluster::start();
    assert_no_effect(&cluster, |cli| {
        let config = cluster.nodes()[0].config_file.display();
        cli.assert_failure(&format!("node run {config}"), 1, "in use by another process");
    });
}

#[test]
fn data_directory_of_another_cluster_or_node_is_refused() {
    let (mut cluster, other_cluster) = (TestCluster::start(), TestCluster::start());
    cluster.cli.run_with_input("put - /file", "saved");
    cluster.stop().unwrap();
    other_cluster.stop().unwrap();
    let directory = cluster.nodes()[0].data_directory.display();
    for (node, expected_message) in
        [(&other_cluster.nodes()[0], "belongs to cluster"), (&cluster.nodes()[1], "node-0")]
    {
        let command_line =
            format!("node run {} --data-dir {directory}", node.config_file.display());
        cluster.cli.assert_failure(&command_line, 1, expected_message);
    }
    cluster.cli.assert_failure("read /file --timeout 500ms", 1, "no seed answered");
    cluster.start().unwrap();
    assert_eq!(cluster.cli.run("read /file"), "saved");
}
