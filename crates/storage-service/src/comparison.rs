//! Finds the pieces of a peer that the node may lack, at a cost that follows their difference.
//!
//! The peer divides its pieces into ranges of IDs, and the node lists only the ranges whose digest
//! differs from that of its own parts. Equal digests prove what a listing would: that the node has
//! its part of each of the peer's pieces (I8). A death that only one of them knows makes its range
//! differ, and repair then skips the piece. Ranges follow leases, so old data stays equal under load.

use std::sync::Arc;

use piecelog_proto::cluster::{ClusterMap, Endpoint};
use piecelog_proto::comparison::{DigestPage, ListPieceDigests, ListPieces, PiecePage, PieceRange};
use piecelog_proto::repair::ListingScope;
use piecelog_proto::{Epoch, PieceId, RpcError, StorageGroupId};
use piecelog_storage::PieceFilter;

use super::node::StorageNode;

/// A page of IDs covers this many ranges.
const RANGES_PER_PAGE: usize = 8;

/// The pieces of `origin` that are in `storage_group`, which is the same group or a successor.
struct Selection {
    map: Arc<ClusterMap>,
    storage_group: StorageGroupId,
    origin: StorageGroupId,
}

impl Selection {
    fn new(node: &StorageNode, request: &ListPieceDigests) -> Result<Self, RpcError> {
        let (map, &ListPieceDigests { storage_group, origin, .. }) =
            (node.cluster_router.get_map(), request);
        // After a further split, no piece would be located in the group.
        let is_current = map.storage_groups.contains_key(&storage_group);
        is_current.then_some(Self { map, storage_group, origin }).ok_or(RpcError::StaleMap)
    }

    fn apply_filter<T>(&self, function: impl FnOnce(PieceFilter<'_>) -> T) -> T {
        let is_selected = |id| self.map.locate_piece(self.origin, id) == self.storage_group;
        function(if self.origin == self.storage_group { None } else { Some(&is_selected) })
    }
}

/// Seals the epochs before `epoch` by fetching the map of `sender`, in which it began.
async fn begin_listing(
    node: &StorageNode,
    epoch: Epoch,
    sender: Option<Endpoint>,
) -> Result<ListingScope, RpcError> {
    node.cluster_router.refresh_map(epoch.0.saturating_sub(1), sender.as_ref()).await;
    node.get_listing_scope(epoch).ok_or_else(|| {
        RpcError::Refused(format!("node {} has not rejoined, or lacks epoch {epoch}", node.id))
    })
}

pub async fn list_pieces(
    node: Arc<StorageNode>,
    ListPieces { origin, epoch, range }: ListPieces,
    sender: Option<Endpoint>,
) -> Result<PiecePage, RpcError> {
    let scope = begin_listing(&node, epoch, sender).await?;
    let (pieces, next_start_after) = node.list_page(origin, range);
    Ok(PiecePage { pieces, next_start_after, scope })
}

pub async fn list_digests(
    node: Arc<StorageNode>,
    request: ListPieceDigests,
    sender: Option<Endpoint>,
) -> Result<DigestPage, RpcError> {
    let scope = begin_listing(&node, request.epoch, sender).await?;
    let selection = Selection::new(&node, &request)?;
    let (mut ranges, mut start_after) = (Vec::new(), request.start_after);
    let piece_count = node.options.page_piece_count.div_ceil(RANGES_PER_PAGE);
    let mut has_more = node.store.get_origin_digest(request.origin) != request.total;
    while has_more {
        let (last, digest) = selection.apply_filter(|filter| {
            node.store.summarize_range(request.origin, start_after, piece_count, filter)
        });
        ranges.push((last, digest));
        (start_after, has_more) = (last, last.is_some() && ranges.len() < piece_count);
        tokio::task::consume_budget().await;
    }
    Ok(DigestPage { ranges, scope })
}

/// Returns the ranges of `page` in which the peer may have a piece whose part of `slot` the node
/// lacks, and the start of the next page.
pub async fn find_differences(
    node: &StorageNode,
    request: &ListPieceDigests,
    page: &DigestPage,
    slot: Option<u8>,
) -> Result<(Vec<PieceRange>, Option<PieceId>), RpcError> {
    let selection = Selection::new(node, request)?;
    let (mut differences, mut start_after) = (Vec::<PieceRange>::new(), request.start_after);
    for &(last, digest) in &page.ranges {
        let range = PieceRange { start_after: std::mem::replace(&mut start_after, last), last };
        let partition = (request.origin, slot);
        if digest.count > 0
            && !selection
                .apply_filter(|filter| node.store.has_digest(partition, range, filter, digest))
        {
            match differences.last_mut().filter(|previous| previous.last == range.start_after) {
                Some(previous) => previous.last = last,
                None => differences.push(range),
            }
        }
        tokio::task::consume_budget().await;
    }
    Ok((differences, page.ranges.last().and_then(|&(last, _)| last)))
}
