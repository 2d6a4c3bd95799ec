//! The overwritten parts of pieces return their space, without compaction.

use std::time::Duration;

use bytes::Bytes;
use piecelog_admin::{collect_cluster_status, collect_data_usage};
use piecelog_client::{Client, File, VersionSelector};
use piecelog_proto::ErrorKind;
use piecelog_proto::storage::StorageStatus;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio::time::sleep;

use crate::compaction::get_storage_status;
use crate::fixture::{TestCluster, run_cluster};
use crate::log_service::create_tag;

const MIB: usize = 1 << 20;
const RETENTION: Duration = Duration::from_secs(10);
/// The time from the end of retention within which chunks are released.
const RELEASE_DELAY: Duration = Duration::from_secs(5);

struct ModeledFile {
    file: File,
    content: Vec<u8>,
    rng: SmallRng,
}

impl ModeledFile {
    async fn create(client: &Client, size: usize) -> Self {
        let file = client.create("/grid", false).await.unwrap();
        file.set_retention(Some(RETENTION), Some(0)).await.unwrap();
        let mut model = Self { file, content: vec![0; size], rng: SmallRng::seed_from_u64(1) };
        model.write_range(0, size).await.unwrap();
        model
    }

    async fn write_range(&mut self, offset: usize, length: usize) -> piecelog_proto::Result<()> {
        let mut data = vec![0; length];
        self.rng.fill_bytes(&mut data);
        self.file.write(offset as u64, Bytes::from(data.clone())).await?;
        self.content[offset..][..length].copy_from_slice(&data);
        Ok(())
    }

    /// Returns the number of bytes written.
    async fn overwrite_until_full(&mut self) -> usize {
        let mut written_bytes = 0;
        loop {
            let length = (1000.0 * 215_f64.powf(self.rng.random())) as usize;
            let offset = self.rng.random_range(0..self.content.len() - length);
            if let Err(error) = self.write_range(offset, length).await {
                assert_eq!(error.kind, ErrorKind::NoSpace);
                return written_bytes;
            }
            written_bytes += length;
            assert!(written_bytes < 2 * self.content.len(), "the disks do not fill");
        }
    }

    async fn verify_content(&self) {
        let data = self.file.read(0, self.content.len() as u64).await.unwrap().data;
        assert!(data == self.content, "the latest version has wrong bytes");
    }
}

/// Asserts the size of the pieces on the first node, apart from those of the fixture.
async fn assert_stored_mib(cluster: &TestCluster, expected: u64) -> StorageStatus {
    let status = get_storage_status(cluster, &cluster.connect_client().await).await;
    assert!((expected << 20..(expected << 20) + 100).contains(&status.piece_bytes), "{status:?}");
    status
}

#[test]
fn nodes_keep_exactly_the_retained_chunks_also_after_a_restart_or_repair() {
    run_cluster(3, async |cluster, client| {
        let mut model = ModeledFile::create(client, 8 * MIB).await;
        let (pin, pinned) =
            (model.file.pin(VersionSelector::Latest).await.unwrap(), model.content.clone());
        for index in 0..8 {
            model.write_range(index * MIB + 4096, 4096).await.unwrap();
            model.write_range(index * MIB + MIB / 2, MIB / 4 - 4096).await.unwrap();
        }
        sleep(RETENTION + RELEASE_DELAY).await;
        let put_bytes = assert_stored_mib(cluster, 10).await.put_bytes;
        assert!(pin.read(0, pin.size()).await.unwrap() == pinned);
        drop(pin);
        sleep(RELEASE_DELAY).await;
        assert_eq!(assert_stored_mib(cluster, 8).await.put_bytes, put_bytes);

        // Releases are not durable, and the leader has dropped these from its queue.
        for indexes in [0..1, 0..1, 0..3] {
            sleep(Duration::from_secs(30)).await;
            indexes.clone().for_each(|index| cluster.cut_power(index));
            cluster.start_nodes(indexes).await;
            cluster.wait_until_ready().await;
            sleep(RELEASE_DELAY).await;
            assert_stored_mib(cluster, 8).await;
        }
        cluster.wipe_node(0);
        cluster.start_nodes([0]).await;
        sleep(Duration::from_secs(60)).await;
        assert_stored_mib(cluster, 8).await;
        model.verify_content().await;
    });
}

#[test]
fn writes_resume_on_disks_that_overwrites_have_filled() {
    run_cluster(3, async |cluster, client| {
        for index in 0..3 {
            cluster.cut_power(index);
            cluster.configs.nodes[index].limits.disk_capacity = Some(bytesize::ByteSize::mib(128));
        }
        cluster.start_nodes(0..3).await;
        cluster.wait_until_ready().await;
        let mut model = ModeledFile::create(client, 75 * MIB).await;
        for round in 0..8 {
            let written_bytes = model.overwrite_until_full().await;
            assert!(written_bytes > 4 * MIB, "round {round} wrote {written_bytes} bytes");
            sleep(RETENTION + RELEASE_DELAY).await;
        }
        model.verify_content().await;
    });
}

#[test]
fn the_status_counts_no_freed_chunks() {
    run_cluster(3, async |cluster, client| {
        let mut model = ModeledFile::create(client, 8 * MIB).await;
        for index in 0..8 {
            model.write_range(index * MIB, MIB / 2).await.unwrap();
        }
        sleep(RETENTION + RELEASE_DELAY).await;
        assert_stored_mib(cluster, 8).await;
        let status = collect_cluster_status(client).await;
        let history_bytes = collect_data_usage(client, &status).await.total.history_bytes;
        let sizes_mib =
            [status.space.retained_bytes.unwrap(), history_bytes].map(|size| size >> 20);
        assert_eq!(sizes_mib, [8, 0], "freed chunks count as retained");
    });
}

#[test]
fn the_status_follows_freed_chunks_through_a_tag_a_restart_and_a_removal() {
    /// `expected_mib` has the retained, visible, history and tagged size.
    async fn assert_sizes(client: &Client, expected_mib: [u64; 4]) {
        sleep(RETENTION + RELEASE_DELAY).await;
        let status = collect_cluster_status(client).await;
        let usage = collect_data_usage(client, &status).await.total;
        let retained_bytes = status.space.retained_bytes.unwrap();
        let sizes = [retained_bytes, usage.visible_bytes, usage.history_bytes, usage.tagged_bytes];
        assert_eq!(sizes.map(|size| size >> 20), expected_mib);
        assert_eq!(status.space.awaiting_reclamation_bytes.unwrap() >> 20, 0);
    }

    run_cluster(3, async |cluster, client| {
        let mut model = ModeledFile::create(client, 8 * MIB).await;
        for index in 0..8 {
            model.write_range(index * MIB, MIB / 2).await.unwrap();
        }
        model.file.add_tag(create_tag("step"), Default::default()).await.unwrap();
        model.write_range(0, 8 * MIB).await.unwrap();
        assert_sizes(client, [16, 8, 0, 8]).await;

        (0..3).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes(0..3).await;
        cluster.wait_until_ready().await;
        assert_sizes(client, [16, 8, 0, 8]).await;

        model.file.remove_tag("step").await.unwrap();
        assert_sizes(client, [8, 8, 0, 0]).await;
    });
}

#[test]
fn the_status_counts_no_freed_chunks_during_a_failover() {
    run_cluster(3, async |cluster, client| {
        let mut model = ModeledFile::create(client, 8 * MIB).await;
        for index in 0..8 {
            model.write_range(index * MIB, MIB / 2).await.unwrap();
        }
        sleep(RETENTION + RELEASE_DELAY).await;
        let get_retained_mib = async || {
            collect_cluster_status(client).await.space.retained_bytes.map(|size| size >> 20)
        };
        for index in 0..3 {
            assert_eq!(get_retained_mib().await, Some(8));
            cluster.cut_power(index);
            for _ in 0..200 {
                let retained_mib = get_retained_mib().await;
                assert!(
                    matches!(retained_mib, None | Some(8)),
                    "{retained_mib:?} MiB are retained"
                );
                sleep(Duration::from_millis(10)).await;
            }
            cluster.start_nodes([index]).await;
            cluster.wait_until_ready().await;
        }
    });
}
