//! Sealing with the default sizes, on real processes.

use crate::support::{TestCluster, assert_bytes_equal, generate_data, wait_until};

const FILE_BYTES: usize = 8 << 20;
const WRITE_BYTES: usize = 100_000;

#[test]
fn cold_file_and_its_clone_share_two_pieces_and_accept_overwrites() {
    let cluster = TestCluster::start_without_retention();
    let (cli, data) = (&cluster.cli, generate_data(1, FILE_BYTES));
    let file = cluster.connect().create("/output", false).unwrap();
    for offset in (0..FILE_BYTES).step_by(WRITE_BYTES) {
        file.write(offset as u64, data.slice(offset..FILE_BYTES.min(offset + WRITE_BYTES)))
            .unwrap();
    }
    cli.run("tag add /output complete");
    cli.run("clone /output /copy");
    cli.run("settings --seal-after 1s");
    assert_eq!(cli.read_json("settings")["seal_after_seconds"], 1.0);
    wait_until("both files are sealed", || {
        let status = cli.read_json("status");
        status["sealed_bytes"] == 2 * FILE_BYTES && status["space"]["retained_bytes"] == FILE_BYTES
    });
    let groups = cli.read_json("status")["raft_groups"].as_array().unwrap().clone();
    let piece_counts = groups.iter().filter_map(|group| group["log"]["live_piece_count"].as_u64());
    assert_eq!(piece_counts.sum::<u64>(), 2);

    file.write(5_000_000, "changed".into()).unwrap();
    assert_eq!(cli.run("read /output --offset 5000000 --length 7"), "changed");
    assert_bytes_equal(&cli.read_bytes("read /output@complete"), &data);
    assert_bytes_equal(&cli.read_bytes("read /copy"), &data);
    cli.run("fsck");
}

#[test]
fn archive_benchmark_verifies_its_cycles_and_expires_the_old_ones() {
    let cluster = TestCluster::start_without_retention();
    cluster.cli.run("settings --seal-after 0s");
    let report = cluster.cli.read_json(
        "bench archive --rate 20 --clients 3 --processes 2 --cycles 3 --cycle-duration 1s \
         --kept-cycles 1 --directory /cycles --keep-files",
    );
    assert_eq!([&report["mismatch_count"], &report["error_count"]], [0, 0], "{report}");
    assert!(report["verified_bytes"].as_u64().unwrap() > 0, "{report}");
    let get_size =
        |index| cluster.cli.read_json(&format!("stat /cycles/file-{index}"))["size"].clone();
    assert_eq!([0, 1, 2].map(|index| get_size(index) == 0), [true, false, false]);
}
