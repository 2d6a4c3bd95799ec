//! The operations of the Rust client, compared with the bytes that they should produce.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use futures::future::try_join_all;
use piecelog_client::{
    Bytes, Client, ClientOptions, EntryKind, Environment, ErrorKind, TransactionMode, Version,
    VersionSelector,
};

use crate::support::{TestCluster, assert_bytes_equal, generate_data, wait_until};

#[test]
fn namespace_operations_keep_open_files_valid() {
    let cluster = TestCluster::start();
    let client = cluster.connect();
    let file = client.create("/run/grid", false).unwrap();
    assert_eq!(client.create("/run/grid", true).unwrap().key(), file.key());
    client.create_directory("/run/plots", false).unwrap();
    client.rename("/run/grid", "/run/grid.nc", false).unwrap();
    assert_eq!(file.write(0, "data".into()).unwrap(), Version(1));

    let entries = client.list("/run").unwrap();
    let entries: Vec<_> = entries.iter().map(|entry| (entry.name.as_str(), entry.kind)).collect();
    assert_eq!(
        entries,
        [("grid.nc", EntryKind::File(file.key())), ("plots", EntryKind::Directory)]
    );
    assert_eq!(client.stat("/run/grid.nc").unwrap().size, 4);
    assert_eq!(client.open("/run/grid.nc").unwrap().read(0, 10).unwrap().data, "data");
    client.remove("/run/grid.nc").unwrap();
    assert_eq!(client.stat("/run/grid.nc").unwrap_err().kind, ErrorKind::NotFound);
}

#[test]
fn each_kind_of_write_is_one_version() {
    let cluster = TestCluster::start();
    let file = cluster.connect().create("/file", false).unwrap();
    file.write(1, "aaaa".into()).unwrap();
    file.writev(vec![(0, "bbb".into()), (2, "cc".into())]).unwrap();
    file.write_strided(1, 2, 3, "ddeeff".into()).unwrap();
    assert_eq!(file.append("g".into()).unwrap().offset, 9);
    file.truncate(2).unwrap();
    assert_eq!(file.truncate(4).unwrap(), Version(6));

    let contents = ["", "\0aaaa", "bbcca", "bddcee\0ff", "bddcee\0ffg", "bd", "bd\0\0"];
    for (version, expected) in (0..).map(Version).zip(contents) {
        let result = file.read_version(0, 100, VersionSelector::Number(version)).unwrap();
        assert_eq!((result.version, &result.data[..]), (version, expected.as_bytes()));
    }
    assert_eq!(file.read_stale(0, 100).unwrap().version, Version(6));
    let snapshot = file.pin(VersionSelector::Number(Version(4))).unwrap();
    assert_eq!(snapshot.read_strided(1, 2, 3, 3).unwrap(), "ddeeff");
    assert_eq!(snapshot.readv(&[(8, 5), (0, 2)]).unwrap(), ["fg", "bd"]);
    let mut buffer = [b'.'; 6];
    assert_eq!(snapshot.read_into(6, &mut buffer).unwrap(), 4);
    assert_eq!(&buffer, b"\0ffg..");
}

#[test]
fn transaction_is_invisible_until_it_commits() {
    let cluster = TestCluster::start();
    let file = cluster.connect().create("/file", false).unwrap();
    let data = generate_data(0, 20_000_000);
    let [mut aborted, mut committed] =
        [(); 2].map(|()| file.begin_transaction(TransactionMode::Write).unwrap());
    aborted.write(30_000_000, data.clone()).unwrap();
    for offset in (0..data.len()).step_by(1_000_000).rev() {
        committed.write(offset as u64, data.slice(offset..offset + 1_000_000)).unwrap();
    }
    aborted.abort();
    assert_eq!(file.stat().unwrap().version, Version(0));
    assert_eq!(committed.commit().unwrap().version, Version(1));
    assert_bytes_equal(&file.read(0, 60_000_000).unwrap().data, &data);
}

#[test]
fn pin_retains_only_its_version() {
    let cluster = TestCluster::start_without_retention();
    let file = cluster.connect().create("/file", false).unwrap();
    let data = generate_data(0, 100_000);
    file.write(0, data.clone()).unwrap();
    let snapshot = file.pin(VersionSelector::Latest).unwrap();
    for seed in 1..=2 {
        file.write(0, generate_data(seed, 100_000)).unwrap();
    }
    let is_expired = |version| {
        let result = file.read_version(0, 1, VersionSelector::Number(Version(version)));
        result.is_err_and(|error| error.kind == ErrorKind::VersionExpired)
    };
    wait_until("version 2 expires", || is_expired(2));
    assert_bytes_equal(&snapshot.read(0, 100_000).unwrap(), &data);
    drop(snapshot);
    wait_until("version 1 expires", || is_expired(1));
}

#[tokio::test]
async fn concurrent_overlapping_writes_apply_in_version_order() {
    const WRITE_COUNT: u64 = 400;
    const WRITE_BYTES: usize = 70_000;
    let cluster = TestCluster::start();
    let (environment, access) = (Environment::from_current_runtime(), cluster.load_access());
    let client = Client::connect(environment, access, ClientOptions::default()).await.unwrap();
    let file = &client.create("/file", false).await.unwrap();
    let writes = (0..WRITE_COUNT).map(async |index| {
        let (offset, data) = (index * 123_457 % 5_000_000, generate_data(index, WRITE_BYTES));
        file.write(offset, data.clone()).await.map(|version| (version, (offset as usize, data)))
    });
    let writes = BTreeMap::from_iter(try_join_all(writes).await.unwrap());
    assert!(writes.keys().copied().eq((1..=WRITE_COUNT).map(Version)));

    let mut expected = Vec::new();
    for (version, (offset, data)) in writes {
        expected.resize(expected.len().max(offset + WRITE_BYTES), 0);
        expected[offset..][..WRITE_BYTES].copy_from_slice(&data);
        if version.0 % 50 == 0 {
            let snapshot = file.pin(VersionSelector::Number(version)).await.unwrap();
            let chunks: Vec<Bytes> = snapshot.scan(0, snapshot.size()).try_collect().await.unwrap();
            assert_bytes_equal(&chunks.concat(), &expected);
        }
    }
}
