//! `pin`, the limit of the index, and calls that cost a log group much work.

use std::time::Duration;

use futures::future::try_join_all;
use piecelog_client::{Client, ErrorKind, Version, VersionSelector};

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
    // Each block is charged 460 bytes, so the source takes 3.8 MB. A block with two small pieces
    // stays unsealed while the history retains version 0.
    for offset in [0, 2] {
        file.write_strided(offset, 1, 1 << 20, vec![1; 8260].into()).unwrap();
    }
    cli.run("settings --max-index-size 1MiB");
    let write_byte = || file.write(0, "x".into()).map_err(|error| error.kind);
    wait_until("the lower limit applies", || write_byte() == Err(ErrorKind::NoSpace));
    cli.run("settings --max-index-size 10MB");
    wait_until("the higher limit applies", || write_byte().is_ok());
    // The writes are charged more until they have reached all of their blocks.
    wait_until("one clone fits", || cli.build_command("clone /source /first").ok().is_ok());
    cli.assert_failure("clone /source /second", 1, "max_index_size 10000000");
    cli.run("rm /first");
    wait_until("a clone fits again", || cli.build_command("clone /source /second").ok().is_ok());
}

#[test]
fn wide_writes_are_complete_after_admission_and_steps() {
    let cluster = TestCluster::start();
    let write_and_read = async |client: &Client| {
        let file = client.create("/wide", false).await?;
        // The first two need steps, and the others exceed the admitted number of pending copies.
        let block_counts = [20_000; 2].into_iter().chain([400; 398]);
        let writes = block_counts.zip(0..).map(|(block_count, rank)| {
            file.write_strided(rank, 1, 1 << 20, vec![rank as u8; block_count].into())
        });
        try_join_all(writes).await?;
        futures::try_join!(file.read(399 << 20, 400), file.read(19_999 << 20, 400))
    };
    let (shared_block, last_block) = cluster.connect().run_operation(write_and_read).unwrap();
    assert_eq!(shared_block.data, Vec::from_iter((0..400).map(|rank| rank as u8)));
    assert_eq!((last_block.version, &last_block.data[..]), (Version(400), &[0, 1][..]));
}

#[test]
fn counting_fragments_skips_holes() {
    let cluster = TestCluster::start();
    let file = cluster.connect().create("/sparse", false).unwrap();
    for offset in [5, 1 << 30, 1 << 49] {
        file.write(offset, vec![1; 100_000].into()).unwrap();
    }
    let snapshot = file.pin(VersionSelector::Latest).unwrap();
    assert_eq!(snapshot.count_fragments(0, u64::MAX), Ok(3));
    assert_eq!(snapshot.count_fragments(200_000, 1 << 48), Ok(1));
}
