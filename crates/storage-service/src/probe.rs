//! Asks a node which parts it stores, through fetches of zero bytes, which every release serves.

use piecelog_proto::limits::MAX_FETCH_FRAGMENTS;
use piecelog_proto::storage::{FetchFragments, FetchParts, Fragment, FragmentStatus, PartKind};
use piecelog_proto::{NodeId, PieceId, RpcError};
use piecelog_rpc::ClusterRouter;

use super::node::{QUERY_TIMEOUT, call_node};

/// Returns the status of the part of `kind` of each of `pieces` on `holder`.
pub async fn probe_parts(
    router: &ClusterRouter,
    holder: NodeId,
    pieces: &[PieceId],
    kind: PartKind,
) -> Result<Vec<FragmentStatus>, RpcError> {
    let mut statuses = Vec::with_capacity(pieces.len());
    for pieces in pieces.chunks(MAX_FETCH_FRAGMENTS) {
        let fragments = pieces.iter().map(|&piece| Fragment { piece, offset: 0, length: 0 });
        // A node of format version 1 does not serve `FetchParts`.
        let response = if kind == PartKind::Copy {
            let request = FetchFragments { fragments: fragments.collect() };
            call_node(router, holder, &request, QUERY_TIMEOUT).await?
        } else {
            let parts = fragments.map(|fragment| (fragment, kind)).collect();
            let request = FetchParts { parts, min_length: u32::MAX };
            call_node(router, holder, &request, QUERY_TIMEOUT).await?
        };
        statuses.extend(response.0);
    }
    Ok(statuses)
}
