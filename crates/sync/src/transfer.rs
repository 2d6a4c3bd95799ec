//! Copies one version of a file: reads the planned ranges, writes those that differ from the base,
//! and reads them back.

mod plan;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use twox_hash::XxHash3_64;

pub use self::plan::{Base, Plan};
use crate::content::{Content, Patch, Writer, list_patch_ranges};
use crate::pass::Pass;

/// The number of blocks in each stage of one transfer: reading, writing and verifying.
const MAX_CONCURRENT_BLOCKS: usize = 8;

/// The ranges of a written patch, and the hash of their bytes.
struct Digest {
    ranges: Vec<Range<u64>>,
    hash: u64,
}

/// Copies `plan` through `writer`, which must start from `plan.base`. The caller then publishes the
/// verified version.
pub async fn run_transfer(pass: &Pass, plan: Plan, writer: &dyn Writer) -> Result<()> {
    let (plan, size) = (Arc::new(plan.clone()), plan.source.get_size());
    pass.progress.update_counts(|counts| counts.planned_bytes += plan.count_bytes());
    let _permit = pass.admit_transfer(plan.count_bytes()).await?;
    let checkpoint_bytes = writer.supports_checkpoints().then_some(pass.options.checkpoint_bytes);
    let reads = stream::iter(plan.list_blocks()).map(|ranges| read_block(pass, &plan, ranges));
    let mut blocks = pin!(reads.buffered(MAX_CONCURRENT_BLOCKS));
    // Each segment is verified while the next one is written.
    let mut verification = future::ok(()).boxed_local();
    for (block_count, end) in plan.list_segments(checkpoint_bytes) {
        let digests = RefCell::new(Vec::new());
        let write_block = async |(patch, digest): (Patch, Digest)| {
            if !patch.is_empty() {
                let byte_count = count_bytes(&digest.ranges);
                writer.write_patch(patch).await?;
                pass.progress.update_counts(|counts| counts.written_bytes += byte_count);
                digests.borrow_mut().push(digest);
            }
            Ok(())
        };
        let segment = blocks.as_mut().take(block_count);
        let writes = segment.try_for_each_concurrent(MAX_CONCURRENT_BLOCKS, write_block);
        future::try_join(writes, verification).await?;
        plan.source.confirm_unchanged().await?;
        let (content, digests) = (writer.commit_patches(end).await?, digests.into_inner());
        let verify_segment = async move {
            let written_size = content.get_size();
            ensure!(written_size == end, "the target has {written_size} bytes; expected {end}");
            if pass.options.verify {
                verify_digests(pass, content, digests).await?;
            }
            if end < size { writer.record_checkpoint(end).await } else { Ok(()) }
        };
        verification = verify_segment.boxed_local();
    }
    verification.await?;
    pass.progress.update_counts(|counts| counts.version_count += 1);
    Ok(())
}

async fn read_block(
    pass: &Pass,
    plan: &Arc<Plan>,
    ranges: Vec<Range<u64>>,
) -> Result<(Patch, Digest)> {
    let (plan, progress, byte_count) = (plan.clone(), pass.progress.clone(), count_bytes(&ranges));
    pass.wait_for_rate_limit(byte_count).await;
    let read = async move {
        let patch = plan.read_patch(&ranges).await?;
        progress.update_counts(|counts| counts.read_bytes += byte_count);
        let hash = hash_parts(patch.iter().map(|(_, data)| data));
        let digest = Digest { ranges: list_patch_ranges(&patch), hash };
        Ok((patch, digest))
    };
    tokio::spawn(read).await?
}

async fn verify_digests(
    pass: &Pass,
    content: Arc<dyn Content>,
    digests: Vec<Digest>,
) -> Result<()> {
    let verify_digest = async |Digest { ranges, hash }| {
        let (content, byte_count) = (content.clone(), count_bytes(&ranges));
        let comparison = tokio::spawn(async move {
            ensure!(
                hash_parts(&content.read_ranges(&ranges).await?) == hash,
                "verification failed: the target returns other bytes than were written at offset {}",
                ranges[0].start
            );
            Ok(())
        });
        comparison.await??;
        pass.progress.update_counts(|counts| counts.verified_bytes += byte_count);
        Ok(())
    };
    let digests = stream::iter(digests).map(Ok);
    digests.try_for_each_concurrent(MAX_CONCURRENT_BLOCKS, verify_digest).await
}

fn hash_parts<'a>(parts: impl IntoIterator<Item = &'a Bytes>) -> u64 {
    parts.into_iter().fold(0, |seed, part| XxHash3_64::oneshot_with_seed(seed, part))
}

fn count_bytes(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}
