//! Verifies pieces on the device for `fsck` and for the departure of a node.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use piecelog_proto::RpcError;
use piecelog_proto::repair::{CopyStatus, VerifyParts};
use piecelog_proto::shard::ChunkRanges;
use piecelog_storage::{Piece, PieceError};
use tokio::time::Instant;

use super::node::StorageNode;
use super::repair::PIECE_COST_BYTES;
use super::repair_throttle::Urgency;
use super::transfer::{admit_batch, check_resources};

const MAX_CONCURRENT_PIECE_COUNT: usize = 16;
/// A request starts no further piece after this time, because each may need the metadata of a file.
const MAX_REQUEST_DURATION: Duration = Duration::from_secs(1);

pub async fn verify_parts(
    node: Arc<StorageNode>,
    request: VerifyParts,
) -> Result<Vec<(CopyStatus, ChunkRanges)>, RpcError> {
    let start_time = Instant::now();
    let min_time = start_time - Duration::from_millis(request.max_metadata_age_ms.into());
    let (pieces, permit) = admit_batch(&node, &request.pieces).await?;
    let indexes = (0..pieces.len())
        .take_while(|&index| index == 0 || start_time.elapsed() < MAX_REQUEST_DURATION);
    let verify_part = async |index: usize| {
        let part = node.find_part(pieces[index]).ok_or(PieceError::NotFound)?;
        node.store.verify_piece(part.get_part_id(), min_time).await
    };
    let verifications = stream::iter(indexes).map(verify_part);
    let mut results: Vec<_> =
        verifications.buffered(MAX_CONCURRENT_PIECE_COUNT).boxed().collect().await;
    drop(permit);
    if request.is_throttled {
        let byte_count = results.iter().flatten().map(|part| part.data.len() + PIECE_COST_BYTES);
        node.repair_throttle.consume_bytes(Urgency::default(), start_time, byte_count.sum()).await;
    }
    // A timeout has no status, so the response ends before it.
    match results.iter().position(|result| *result == Err(PieceError::TimedOut)) {
        Some(0) => return Err(RpcError::Overloaded),
        index => results.truncate(index.unwrap_or(usize::MAX)),
    }
    let convert_result = |result| match result {
        Ok(Piece { shard: Some(shard), released, .. }) => (CopyStatus::ValidShard(shard), released),
        Ok(piece) => (CopyStatus::Valid { length: piece.data.len() as u32 }, piece.released),
        Err(PieceError::NotFound) => (CopyStatus::Missing, ChunkRanges::default()),
        Err(_) => (CopyStatus::Corrupt, ChunkRanges::default()),
    };
    Ok(check_resources(results)?.into_iter().map(convert_result).collect())
}
