//! The statistics of the file system.

use std::time::{Duration, Instant};

use fuser::INodeNo;
use fuser::asynchronous::StatfsResponse;
use piecelog_admin::collect_cluster_status;
use piecelog_client::QuotaStatus;
use piecelog_proto::cluster::RedundancyScheme;
use piecelog_proto::limits::MAX_NAME_BYTES;

use crate::namespace::Namespace;

const STATFS_BLOCK_BYTES: u32 = 4096;
/// Every MPI rank calls `statfs` when it opens a file, and an answer needs a request to every node.
const SPACE_TTL: Duration = Duration::from_secs(30);
/// After this time, `statfs` reports the space of the cluster, so that it works during an outage.
const QUOTA_TIMEOUT: Duration = Duration::from_secs(2);

impl Namespace {
    /// Reports the bytes and the files of the quotas of the inode that have the least room.
    pub(crate) async fn get_statistics(&self, number: INodeNo) -> StatfsResponse {
        let (mut response, quotas) =
            tokio::join!(self.get_cluster_statistics(), self.fetch_quotas(number));
        let quotas = quotas.unwrap_or_default();
        let find_room = |limit: Option<u64>, used| Some((limit?.saturating_sub(used), limit?));
        let byte_rooms =
            quotas.iter().filter_map(|quota| find_room(quota.limits.max_bytes, quota.used_bytes));
        if let Some((free_bytes, max_bytes)) = byte_rooms.min() {
            let free_count = response.bfree.min(free_bytes / u64::from(STATFS_BLOCK_BYTES));
            response.blocks = max_bytes.div_ceil(STATFS_BLOCK_BYTES.into());
            response.bfree = free_bytes / u64::from(STATFS_BLOCK_BYTES);
            response.bavail = free_count;
        }
        let file_rooms =
            quotas.iter().filter_map(|quota| find_room(quota.limits.max_files, quota.file_count));
        (response.ffree, response.files) = file_rooms.min().unwrap_or_default();
        response
    }

    async fn fetch_quotas(&self, number: INodeNo) -> Option<Vec<QuotaStatus>> {
        let query =
            self.client.list_enclosing_quotas(self.kernel.get_node(number).ok()?.entry.id.into());
        tokio::time::timeout(QUOTA_TIMEOUT, query).await.ok()?.ok()
    }

    /// Reports the space for user data, at the redundancy of new large pieces.
    async fn get_cluster_statistics(&self) -> StatfsResponse {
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
