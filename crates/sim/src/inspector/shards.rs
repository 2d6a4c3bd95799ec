//! Checks the bytes of stored shards, and uploads pieces that lack shards.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use piecelog_erasure::{ShardData, encode_piece, rebuild_shard};
use piecelog_proto::checksum::compute_chunk_checksums;
use piecelog_proto::cluster::RedundancyScheme;
use piecelog_proto::limits::MAX_PIECE_BYTES;
use piecelog_proto::log::OpenLease;
use piecelog_proto::reclamation::ListLivePieces;
use piecelog_proto::storage::{
    FetchParts, Fragment, FragmentStatus, PartKind, StripeHeader, UploadCause, UploadPart,
};
use piecelog_proto::{GroupId, LeaseId, NodeId, PieceId, Sequence, StorageGroupId};
use tokio::time::Instant;

use super::{CALL_TIMEOUT, CONVERGENCE_TIMEOUT, Inspector, wait_until};
use crate::cluster::Cluster;

const LOG_GROUP: GroupId = GroupId(1);
/// Exceeds the number of leases that clients open in one episode.
const LEASE_DISTANCE: u64 = 300;
const CODED: RedundancyScheme = RedundancyScheme::CODED;

/// A piece of a lease that is not open yet. It is unsettled, so repair cannot treat it as dead.
pub(crate) struct IncompletePiece {
    id: PieceId,
    storage_group: StorageGroupId,
    shards: Vec<ShardData>,
    uploaded_count: usize,
    /// The slot that received wrong bytes, with chunk checksums that match them.
    wrong_slot: Option<usize>,
}

impl Inspector {
    /// Checks that the other shards of each retained piece determine exactly each stored shard.
    pub(super) async fn check_shards(&self) -> Result<()> {
        let (router, map) = (self.client.router(), self.client.router().get_map());
        for group in map.list_log_groups() {
            let mut next_cursor = Some(Default::default());
            while let Some(cursor) = next_cursor {
                let request = ListLivePieces { group, file: None, cursor };
                let page =
                    router.call_group(group, &request, Instant::now() + CALL_TIMEOUT).await?;
                for piece in page.pieces {
                    let shards = self.fetch_shards(piece.id, piece.storage_group).await?;
                    // `fsck` reports absent shards. These are released in part, or have just died.
                    let shards: Vec<_> = Option::from_iter(shards).unwrap_or_default();
                    let slots = self.list_slots(piece.id, piece.storage_group);
                    for (index, (_, slot)) in slots.into_iter().enumerate().take(shards.len()) {
                        let mut others = shards.clone();
                        let expected = Ok(others.remove(index));
                        let is_consistent = rebuild_shard(&others, slot) == expected;
                        ensure!(is_consistent, "slot {slot} has a wrong shard of {}", piece.id);
                    }
                }
                next_cursor = page.next_cursor;
            }
        }
        Ok(())
    }

    /// Uploads pieces with one to five shards to each coded group. One of five shards is wrong.
    pub(crate) async fn upload_incomplete_pieces(
        &self,
        cluster: &Cluster,
    ) -> Result<Vec<IncompletePiece>> {
        let (random, map) = (cluster.random(), self.fetch_map(cluster).await?);
        let lease = LeaseId(self.open_lease().await?.0 + LEASE_DISTANCE);
        let (mut pieces, mut uploads) = (Vec::new(), Vec::new());
        let groups = map.storage_groups.iter().filter(|(_, group)| group.scheme == CODED);
        for (index, (&storage_group, group)) in groups.flat_map(|entry| [entry; 2]).enumerate() {
            let id = PieceId { group: LOG_GROUP, lease, sequence: Sequence(index as u64) };
            let length = random.sample_range(13 << 10..40 << 10);
            let data = random.generate_bits().to_le_bytes()[..7].repeat(length / 7);
            let shards = encode_piece(&data, CODED.data_count, CODED.parity_count);
            let mut slots = Vec::from_iter(0..shards.len());
            slots.sort_by_cached_key(|_| random.generate_bits());
            slots.truncate(1 + index % (usize::from(CODED.data_count) + 1));
            let wrong_slot = slots.get(usize::from(CODED.data_count)).copied();
            for &slot in &slots {
                let ShardData { shard, data, stripe_checksums, .. } = shards[slot].clone();
                let mut data = data.to_vec();
                data[0] ^= u8::from(Some(slot) == wrong_slot);
                let (epoch, checksums) = (group.current.epoch, compute_chunk_checksums(&data));
                let request = UploadPart {
                    capability: None,
                    piece: id,
                    storage_group,
                    epoch,
                    checksums,
                    cause: UploadCause::Write,
                    shard: Some((shard, stripe_checksums)),
                };
                let member = group.current.members[slot];
                uploads.push(self.call_with_payload(member, request, data.into()));
            }
            let uploaded_count = slots.len();
            pieces.push(IncompletePiece { id, storage_group, shards, uploaded_count, wrong_slot });
        }
        ensure!(!pieces.is_empty(), "the cluster has no coded group");
        try_join_all(uploads).await.context("cannot upload the incomplete pieces")?;
        Ok(pieces)
    }

    /// Waits until repair has completed the recoverable `pieces`, and then lets all of them die.
    /// No member may store a wrong shard of the others.
    pub(crate) async fn check_incomplete_pieces(&self, pieces: &[IncompletePiece]) -> Result<()> {
        wait_until("the incomplete pieces are rebuilt", async || {
            for piece in pieces {
                let shards = self.fetch_shards(piece.id, piece.storage_group).await?;
                for (slot, expected) in piece.shards.iter().enumerate() {
                    let is_expected = match &shards[slot] {
                        Some(stored) if stored.shard == expected.shard => {
                            stored == expected || Some(slot) == piece.wrong_slot
                        }
                        _ => piece.uploaded_count < CODED.data_count.into(),
                    };
                    ensure!(is_expected, "slot {slot} has a wrong shard of {}, or none", piece.id);
                }
            }
            Ok(())
        })
        .await?;
        try_join_all((0..LEASE_DISTANCE).map(|_| self.open_lease())).await.map(drop)
    }

    async fn open_lease(&self) -> Result<LeaseId> {
        let request = OpenLease {
            needs_linked_files: false,
            group: LOG_GROUP,
            client: String::new(),
            secret: None,
            retry_timeout: Duration::ZERO,
        };
        let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
        Ok(self.client.router().call_group(LOG_GROUP, &request, deadline).await?)
    }

    /// Returns the whole shard on each member, or nothing for a replicated group.
    async fn fetch_shards(
        &self,
        piece: PieceId,
        storage_group: StorageGroupId,
    ) -> Result<Vec<Option<ShardData>>> {
        let slots = self.list_slots(piece, storage_group).into_iter();
        try_join_all(slots.map(|(member, slot)| self.fetch_shard(piece, member, slot))).await
    }

    /// Returns each member with its slot, or nothing for a replicated group.
    fn list_slots(&self, piece: PieceId, origin: StorageGroupId) -> Vec<(NodeId, u8)> {
        let map = self.client.router().get_map();
        let group = map.storage_groups.get(&map.locate_piece(origin, piece));
        let parts = group.into_iter().flat_map(|group| group.current.list_parts());
        parts.filter_map(|(member, slot)| Some((member, slot?))).collect()
    }

    async fn fetch_shard(
        &self,
        piece: PieceId,
        node: NodeId,
        slot: u8,
    ) -> Result<Option<ShardData>> {
        let fragment = Fragment { piece, offset: 0, length: MAX_PIECE_BYTES as u32 };
        let request = FetchParts {
            parts: vec![(fragment, PartKind::Stripes(slot))],
            min_length: u32::MAX,
            capabilities: Vec::new(),
        };
        let (mut statuses, data) =
            self.call_with_payload(node, request, Default::default()).await?;
        let Some(FragmentStatus::Stripes(header)) = statuses.pop() else { return Ok(None) };
        let StripeHeader { shard, checksums, stripe_checksums, .. } = *header;
        Ok(Some(ShardData {
            shard,
            data,
            checksums,
            stripe_checksums,
            released: Default::default(),
        }))
    }
}
