//! Fragment counts and space under overwrites, with compaction and reclamation running.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use piecelog_client::{Client, File, Snapshot, Version, VersionSelector};
use piecelog_proto::ByteRange;
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::log::{Consistency, ResolveRead};
use piecelog_proto::storage::{GetStorageStatus, StorageStatus};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, run_cluster};

const BLOCK_COUNT: u64 = 4;
const FILE_BYTES: u64 = BLOCK_COUNT << 20;
/// The time within which an idle file must be fully compacted.
const IDLE_TIME: Duration = Duration::from_secs(60);

/// A file, and every write to it in version order.
struct ModeledFile {
    file: File,
    rng: SmallRng,
    writes: Vec<(Version, u64, Bytes)>,
}

impl ModeledFile {
    async fn create(client: &Client, history_bytes: u64) -> Self {
        let file = client.create("/grid", false).await.unwrap();
        file.set_retention(Some(Duration::from_secs(2)), Some(history_bytes)).await.unwrap();
        file.truncate(FILE_BYTES).await.unwrap();
        Self { file, rng: SmallRng::seed_from_u64(1), writes: Vec::new() }
    }

    /// Makes `count` concurrent writes at random offsets.
    async fn write_randomly(&mut self, count: usize, length: u64) {
        let writes =
            (0..count).map(|_| {
                let offset = self.rng.random_range(0..=FILE_BYTES - length);
                let mut data = vec![0; length as usize];
                self.rng.fill_bytes(&mut data);
                let (file, data) = (&self.file, Bytes::from(data));
                async move {
                    file.write(offset, data.clone()).await.map(|version| (version, offset, data))
                }
            });
        let writes = try_join_all(writes).await.unwrap();
        self.writes.extend(writes);
        self.writes.sort_by_key(|write| write.0);
    }

    async fn pin_latest(&self) -> Snapshot {
        self.file.pin(VersionSelector::Latest).await.unwrap()
    }

    async fn verify_version(&self, version: Version) {
        let mut expected = vec![0; FILE_BYTES as usize];
        for (_, offset, data) in self.writes.iter().take_while(|write| write.0 <= version) {
            expected[*offset as usize..][..data.len()].copy_from_slice(data);
        }
        let actual = self.file.read_version(0, FILE_BYTES, VersionSelector::Number(version)).await;
        assert!(actual.unwrap().data == expected, "version {version} has wrong bytes");
    }

    /// Verifies the oldest and latest retained versions, and some between them.
    async fn verify_retained_versions(&self) {
        let status = self.file.stat().await.unwrap();
        let (oldest, latest) = (status.oldest_contiguous_version.0.max(1), status.version.0);
        for step in 0..=8 {
            self.verify_version(Version(oldest + (latest - oldest) * step / 8)).await;
        }
    }

    async fn count_fragments_per_block(&self) -> u64 {
        self.pin_latest().await.count_fragments(0, FILE_BYTES).await.unwrap().div_ceil(BLOCK_COUNT)
    }
}

pub async fn get_storage_status(cluster: &TestCluster, client: &Client) -> StorageStatus {
    let endpoint = cluster.get_map().get_endpoint(cluster.get_node_id(0)).unwrap();
    let deadline = Instant::now() + IDLE_TIME;
    client.router().pool().call(&endpoint, &GetStorageStatus {}, deadline).await.unwrap()
}

async fn assert_stored_at_most(cluster: &TestCluster, client: &Client, max_bytes: u64) {
    let piece_bytes = get_storage_status(cluster, client).await.piece_bytes;
    assert!(piece_bytes <= max_bytes, "piece_bytes {piece_bytes} exceeds {max_bytes}");
}

#[test]
fn an_idle_sparse_file_is_compacted_once_and_keeps_its_holes() {
    run_cluster(3, async |cluster, client| {
        let mut model = ModeledFile::create(client, 0).await;
        model.write_randomly(400, 1000).await;
        assert!(model.count_fragments_per_block().await > 90);
        sleep(IDLE_TIME).await;
        assert!(model.count_fragments_per_block().await <= 2);
        assert_stored_at_most(cluster, client, 400 * 1000).await;
        model.verify_retained_versions().await;

        let put_bytes = get_storage_status(cluster, client).await.put_bytes;
        sleep(IDLE_TIME).await;
        assert_eq!(get_storage_status(cluster, client).await.put_bytes, put_bytes);
    });
}

#[test]
fn the_history_of_an_idle_file_shares_its_unchanged_bytes() {
    run_cluster(3, async |cluster, client| {
        let history_bytes = 512 << 10;
        let mut model = ModeledFile::create(client, history_bytes).await;
        for write_count in [3000, 50] {
            model.write_randomly(write_count, 4096).await;
            sleep(IDLE_TIME).await;
            assert!(model.count_fragments_per_block().await <= 2);
            assert_stored_at_most(cluster, client, (FILE_BYTES + history_bytes) * 12 / 10).await;
            model.verify_retained_versions().await;
        }
    });
}

#[test]
fn rare_small_writes_do_not_accumulate_images() {
    run_cluster(3, async |cluster, client| {
        let mut model = ModeledFile::create(client, 256 << 20).await;
        model.write_randomly(1, FILE_BYTES).await;
        for _ in 0..20 {
            model.write_randomly(1, 1).await;
            sleep(Duration::from_secs(15)).await;
        }
        sleep(IDLE_TIME).await;
        assert_stored_at_most(cluster, client, FILE_BYTES * 21 / 10).await;
        model.verify_retained_versions().await;
    });
}

#[test]
fn a_pin_holds_only_its_own_version_while_the_file_is_overwritten() {
    run_cluster(3, async |cluster, client| {
        let mut model = ModeledFile::create(client, 0).await;
        model.write_randomly(1, FILE_BYTES).await;
        let pin = model.pin_latest().await;
        for _ in 0..40 {
            model.write_randomly(200, 4096).await;
            sleep(Duration::from_millis(500)).await;
            // Without compaction, these writes converge to 510 fragments per block.
            assert!(model.count_fragments_per_block().await < 400);
            assert_stored_at_most(cluster, client, 6 * FILE_BYTES).await;
        }
        sleep(IDLE_TIME).await;
        assert_stored_at_most(cluster, client, 2 * FILE_BYTES + 100).await;
        model.verify_version(pin.version()).await;
        drop(pin);
        sleep(IDLE_TIME).await;
        assert_stored_at_most(cluster, client, FILE_BYTES + 100).await;
    });
}

#[test]
fn a_pin_releases_the_overwritten_parts_of_its_pieces() {
    run_cluster(3, async |cluster, client| {
        let mut model = ModeledFile::create(client, 0).await;
        model.write_randomly(3000, 4096).await;
        let pin = model.pin_latest().await;
        model.write_randomly(1, FILE_BYTES).await;
        sleep(IDLE_TIME).await;
        assert_stored_at_most(cluster, client, 2 * FILE_BYTES + 100).await;
        model.verify_version(pin.version()).await;
        model.verify_retained_versions().await;

        let put_bytes = get_storage_status(cluster, client).await.put_bytes;
        sleep(IDLE_TIME).await;
        assert_eq!(get_storage_status(cluster, client).await.put_bytes, put_bytes);
        drop(pin);
        sleep(IDLE_TIME).await;
        assert_stored_at_most(cluster, client, FILE_BYTES + 100).await;
    });
}

#[test]
fn pins_that_share_their_pieces_get_no_images() {
    run_cluster(3, async |cluster, client| {
        let mut model = ModeledFile::create(client, 0).await;
        model.write_randomly(1, FILE_BYTES).await;
        let mut pins = Vec::new();
        for _ in 0..8 {
            model.write_randomly(4, 100_000).await;
            pins.push(model.pin_latest().await);
        }
        model.write_randomly(1, FILE_BYTES).await;
        sleep(IDLE_TIME).await;
        assert_stored_at_most(cluster, client, 2 * FILE_BYTES + 32 * 100_000 + 100).await;
    });
}

#[test]
fn relayed_reads_count_toward_compaction() {
    run_cluster(3, async |cluster, client| {
        let file = client.create("/grid", false).await.unwrap();
        file.write(0, vec![1; 1 << 20].into()).await.unwrap();
        file.write(5000, vec![2; 100].into()).await.unwrap();
        let count_fragments = async || {
            sleep(IDLE_TIME).await;
            let snapshot = file.pin(VersionSelector::Latest).await.unwrap();
            snapshot.count_fragments(0, 1 << 20).await.unwrap()
        };
        assert!(count_fragments().await > 1);
        let request = ResolveRead {
            file: file.key(),
            selector: VersionSelector::Latest,
            consistency: Consistency::Linearizable,
            ranges: [ByteRange { start: 0, end: 1 << 20 }].into(),
            is_background: false,
        };
        // Each node receives a third of the requests through the next one, and the leader answers.
        for index in 0..9000 {
            let address = cluster.configs.nodes[(index + 1) % 3].address.as_str().into();
            let endpoint = Endpoint { node: Some(cluster.get_node_id(index % 3)), address };
            client.router().pool().call(&endpoint, &request, Instant::now() + IDLE_TIME).await.ok();
        }
        assert_eq!(count_fragments().await, 1);
    });
}
