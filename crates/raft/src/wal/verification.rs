//! Verifies the segments of a running log, and has the groups release the damaged ones.

use std::io;
use std::path::PathBuf;

use super::WriteAheadLog;
use crate::scrub::VerificationDepth;

impl WriteAheadLog {
    /// Returns the sequence number and the end offset of the last segment with a durable batch.
    pub fn get_log_end(&self) -> Option<(u64, u64)> {
        self.retention
            .lock()
            .end_offsets
            .last_key_value()
            .map(|(&sequence, &offset)| (sequence, offset))
    }

    /// Returns a new ctime of the sentinel, with which a start would take the log for a copy.
    pub async fn find_sentinel_change(&self) -> Option<i64> {
        self.watermarks.find_sentinel_change(&self.directory).await
    }

    pub async fn accept_sentinel_change(&self, time_ns: i64) {
        self.watermarks.accept_sentinel_change(time_ns, &self.directory).await;
    }

    /// Returns the paths of the segments that lack a batch.
    pub async fn verify_segments(&self, depth: VerificationDepth) -> Vec<PathBuf> {
        let mut damaged_paths = Vec::new();
        let end_offsets = self.retention.lock().end_offsets.clone();
        for (sequence, end_offset) in end_offsets {
            if let Err(error) = self.verify_segment(sequence, end_offset, depth).await
                && !piecelog_runtime::is_out_of_resources(&error)
                && self.retention.lock().record_damage(sequence)
            {
                tracing::warn!(%error, sequence, "replacing a segment of the write-ahead log");
                damaged_paths.push(self.directory.build_segment_path(sequence));
            }
        }
        damaged_paths
    }

    /// Ignores everything after `end_offset`, where the writer may be appending.
    async fn verify_segment(
        &self,
        sequence: u64,
        end_offset: u64,
        depth: VerificationDepth,
    ) -> io::Result<()> {
        let valid_length = match depth {
            VerificationDepth::Length => {
                self.directory.open_segment_file(sequence).await?.get_metadata().await?.length
            }
            VerificationDepth::Content => {
                let scan =
                    self.directory.open_uncached_segment(sequence).await?.read_batches().await?;
                scan.corrupt_ranges.first().map_or(scan.end_offset, |range| range.start)
            }
        };
        if valid_length < end_offset {
            let message = format!("only the first {valid_length} of {end_offset} bytes are valid");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(())
    }
}
