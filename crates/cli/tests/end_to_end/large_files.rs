//! Sparse files take no space, and streams of any length take bounded memory.

use std::io::{Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};

use crate::support::{ChildGuard, TestCluster, assert_bytes_equal, generate_data};

const CHUNK_BYTES: usize = 1 << 20;
const STREAM_CHUNK_COUNT: u64 = 640;
/// A process that buffered the stream would exceed this.
const MAX_RESIDENT_BYTES: u64 = STREAM_CHUNK_COUNT * CHUNK_BYTES as u64 / 2;

#[test]
fn sparse_file_of_200_gb_is_readable_everywhere() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.run("create /grid");
    cli.run("truncate /grid --size 200GB");
    let data = generate_data(0, 100_000);
    for offset in [10, (1 << 32) - 50_000, 199_999_899_990_u64] {
        cli.run_with_input(&format!("write /grid --offset {offset}"), &data);
        let actual =
            cli.read_bytes(&format!("read /grid --offset {} --length 100020", offset - 10));
        assert_bytes_equal(&actual, &[&[0; 10], &data[..], &[0; 10]].concat());
    }
    assert_bytes_equal(
        &cli.read_bytes("read /grid --offset 100GB --length 9MB"),
        &vec![0; 9_000_000],
    );
    assert_eq!(cli.read_json("stat /grid")["size"], 200_000_000_000_u64);
    assert!(cli.read_json("status")["space"]["stored_bytes"].as_u64().unwrap() < 50_000_000);
}

#[test]
fn get_preserves_large_holes() {
    let cluster = TestCluster::start();
    let local = cluster.get_local_path("grid");
    cluster.cli.run_with_input("write /grid --create --offset 500MB", "data");
    cluster.cli.run("truncate /grid --size 1GB");
    cluster.cli.run(&format!("get /grid {local}"));

    let file = std::fs::File::open(local).unwrap();
    let mut content = [1; 6];
    file.read_exact_at(&mut content, 499_999_999).unwrap();
    assert_eq!(&content, b"\0data\0");
    let metadata = file.metadata().unwrap();
    assert_eq!(metadata.len(), 1_000_000_000);
    assert!(metadata.blocks() * 512 < 100_000_000, "{} blocks are allocated", metadata.blocks());
}

fn assert_bounded_memory(child: &ChildGuard) {
    let status = procfs::process::Process::new(child.0.id() as i32).unwrap().status().unwrap();
    let peak_bytes = status.vmhwm.unwrap() * 1024;
    assert!(peak_bytes < MAX_RESIDENT_BYTES, "the peak resident size is {peak_bytes} bytes");
}

#[test]
fn long_stream_is_one_version_and_needs_bounded_memory() {
    let cluster = TestCluster::start();
    let mut writer = cluster.cli.spawn("write /stream --create --offset 0");
    let mut input = writer.0.stdin.take().unwrap();
    for seed in 0..STREAM_CHUNK_COUNT {
        input.write_all(&generate_data(seed, CHUNK_BYTES)).unwrap();
    }
    assert_bounded_memory(&writer);
    assert_eq!(cluster.cli.read_json("stat /stream")["version"], 0);
    drop(input);
    assert_eq!(std::io::read_to_string(writer.0.stdout.take().unwrap()).unwrap(), "1\n");

    let mut reader = cluster.cli.spawn("read /stream");
    let mut output = reader.0.stdout.take().unwrap();
    let mut chunk = vec![0; CHUNK_BYTES];
    for seed in 0..STREAM_CHUNK_COUNT {
        assert_bounded_memory(&reader);
        output.read_exact(&mut chunk).unwrap();
        assert_bytes_equal(&chunk, &generate_data(seed, CHUNK_BYTES));
    }
    assert_eq!(output.read(&mut chunk).unwrap(), 0);
    assert!(reader.0.wait().unwrap().success());
}
