//! `pin`, and the limit of the index.

use std::time::Duration;

use piecelog_client::{Client, ErrorKind, VersionSelector};

use crate::support::{TestCluster, wait_until};

#[test]
fn operator_lists_and_releases_the_pins_of_other_clients() {
    let cluster = TestCluster::start_without_retention();
    let (cli, client) = (&cluster.cli, cluster.connect());
    let pin_for_a_day = async |client: &Client| {
        let duration = Duration::from_secs(24 * 3600);
        client.open("/grid").await?.pin_for(VersionSelector::Latest, duration).await.map(drop)
    };
    cli.run_with_input("put - /grid", "first");
    let _snapshot = client.open("/grid").unwrap().pin(VersionSelector::Latest).unwrap();
    client.run_operation(pin_for_a_day).unwrap();
    cli.run_with_input("put - /grid", "second");
    client.run_operation(pin_for_a_day).unwrap();

    let pins = cli.read_json("pin ls /grid");
    assert_eq!(pins.as_array().unwrap().len(), 3);
    assert!(pins[0]["remaining_seconds"].as_f64().unwrap() > 23.0 * 3600.0);
    assert!(pins[1]["lease"].is_u64() && pins[1]["path"] == "/grid");
    assert_eq!(cli.run("pin release /grid@1"), "2");
    wait_until("version 1 expires", || cli.build_command("stat /grid@1").ok().is_err());

    cli.run("rm /grid");
    assert!(cli.run("pin ls").contains("(removed)"));
    assert_eq!(cli.run(&format!("pin release --file-id {}", pins[0]["file_id"])), "1");
    assert_eq!(cli.run("pin ls"), "");
}

#[test]
fn clones_are_refused_at_the_configured_index_limit() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let file = cluster.connect().create("/source", false).unwrap();
    // Each block is charged 380 bytes, so the source takes 3.8 MB.
    file.write_strided(0, 1, 1 << 20, vec![1; 10_000].into()).unwrap();
    cli.run("settings --max-index-size 1MiB");
    let write_byte = || file.write(0, "x".into()).map_err(|error| error.kind);
    wait_until("the lower limit applies", || write_byte() == Err(ErrorKind::NoSpace));
    cli.run("settings --max-index-size 10MB");
    wait_until("the higher limit applies", || write_byte().is_ok());
    cli.run("clone /source /first");
    cli.assert_failure("clone /source /second", 1, "max_index_bytes 10000000");
    cli.run("rm /first");
    wait_until("a clone fits again", || cli.build_command("clone /source /second").ok().is_ok());
}
