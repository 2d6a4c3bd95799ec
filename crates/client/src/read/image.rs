//! Rewrites ranges of one version as an image, which is how compaction removes fragments.

use futures::TryStreamExt;
use piecelog_proto::cluster::REPLICA_COUNT;
use piecelog_proto::log::CommitImage;
use piecelog_proto::{ByteRange, Result};

use crate::write::RecordBuilder;
use crate::{Snapshot, WriteRange};

impl Snapshot {
    /// Reads the ascending and disjoint `ranges`, uploads their data as new pieces, and commits an
    /// image with the same holes. Returns the number of bytes uploaded.
    pub async fn commit_image(&self, ranges: &[ByteRange]) -> Result<u64> {
        let mut builder = RecordBuilder::new(self.file().clone());
        builder.copy_count = REPLICA_COUNT;
        let cleared = ranges.to_vec();
        let mut windows = self.prefetch_windows(cleared.clone().into_iter(), |window| {
            WriteRange::from_pairs(window.list_extents())
        });
        while let Some(extents) = windows.try_next().await? {
            for extent in extents? {
                builder.add_range(&extent).await?;
            }
        }

        let deadline = self.file().session.compute_deadline();
        let (record, pieces) = builder.finish_record(deadline).await?;
        let byte_count = record.pieces.iter().map(|piece| u64::from(piece.length)).sum();
        let (file, version) = (self.file().key, self.version());
        let build_request = |header| CommitImage { header, file, version, cleared, record };
        pieces.lease.send_request(deadline, build_request).await?;
        Ok(byte_count)
    }
}
