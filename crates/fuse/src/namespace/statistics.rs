//! The statistics of the file system.

use std::time::{Duration, Instant};

use fuser::asynchronous::StatfsResponse;
use piecelog_admin::collect_cluster_status;
use piecelog_proto::cluster::RedundancyScheme;
use piecelog_proto::limits::MAX_NAME_BYTES;

use crate::namespace::Namespace;

const STATFS_BLOCK_BYTES: u32 = 4096;
/// Every MPI rank calls `statfs` when it opens a file, and an answer needs a request to every node.
const SPACE_TTL: Duration = Duration::from_secs(30);

impl Namespace {
    /// Reports the space for user data, at the redundancy of new large pieces.
    pub(crate) async fn get_statistics(&self) -> StatfsResponse {
        let mut cache = self.space_cache.lock().await;
        let entry = match cache.take().filter(|(time, _)| time.elapsed() < SPACE_TTL) {
            Some(entry) => entry,
            None => (Instant::now(), collect_cluster_status(&self.client).await.space),
        };
        let (_, space) = cache.insert(entry);
        let map = self.client.router().get_map();
        let schemes = map.list_upload_groups().map(|(_, group)| group.scheme);
        let scheme = schemes.max().unwrap_or(RedundancyScheme::REPLICATED);
        let count_blocks = |byte_count| {
            byte_count / scheme.member_count() as u64 * u64::from(scheme.data_count)
                / u64::from(STATFS_BLOCK_BYTES)
        };
        let free_count = count_blocks(space.free_bytes);
        let mut response = StatfsResponse::default();
        response.blocks = count_blocks(space.used_bytes) + free_count;
        (response.bfree, response.bavail) = (free_count, free_count);
        (response.bsize, response.frsize) = (STATFS_BLOCK_BYTES, STATFS_BLOCK_BYTES);
        response.namelen = MAX_NAME_BYTES as u32;
        response
    }
}
