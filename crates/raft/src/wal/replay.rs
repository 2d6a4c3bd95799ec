//! Rebuilds the log of each group from the segments.
//!
//! Damage is never treated as absence (I7). A group loses its lineage if its last record precedes a
//! lost batch. If a later record exists, that holds the group's true state, and any lost entries
//! show as a gap between its snapshot and its log.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use piecelog_proto::GroupId;
use piecelog_proto::codec::{DecodeError, compact};
use piecelog_segment::SegmentDirectory;

use super::record::{DurableState, Record, TAGGED_BATCH_MARKER};
use super::retention::Retention;
use crate::legacy;
use crate::log::EntryLog;

#[derive(Clone, Debug, Default)]
pub(crate) struct RecoveredLog {
    pub state: DurableState,
    pub log: EntryLog,
}

#[derive(Default)]
pub(super) struct Replay {
    pub logs: BTreeMap<GroupId, RecoveredLog>,
    pub retention: Retention,
    pub last_batch_number: u64,
    last_batch_body: Bytes,
}

impl Replay {
    pub async fn read_segments(
        directory: &SegmentDirectory,
        sequences: &[u64],
    ) -> io::Result<Self> {
        let mut replay = Self::default();
        for &sequence in sequences {
            let (batches, end_offset, may_lack_batches) = match directory
                .open_segment(sequence)
                .await
            {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => (Vec::new(), 0, true),
                reader => {
                    let scan = reader?.scan_batches().await?;
                    (scan.batches, scan.end_offset, scan.has_unreadable_blocks)
                }
            };
            if batches.is_empty() && !may_lack_batches {
                // On a full disk, this may be the only file in which the log can continue.
                directory.recycle_segment(sequence).await?;
                continue;
            }
            replay.retention.add_segment(sequence);
            replay.retention.end_offsets.insert(sequence, end_offset);
            for batch in batches {
                replay.apply_batch(sequence, batch.body).map_err(io::Error::other)?;
            }
            if may_lack_batches {
                replay.record_damage(sequence);
            }
        }
        Ok(replay)
    }

    fn apply_batch(&mut self, sequence: u64, body: Bytes) -> Result<(), DecodeError> {
        // A batch whose write failed is repeated in the next segment, and both may have survived.
        if body == self.last_batch_body {
            return Ok(());
        }
        let tagged_body = body.strip_prefix(&[TAGGED_BATCH_MARKER]);
        let mut records = tagged_body.unwrap_or(&body);
        let number: u64 = compact::take(&mut records)?;
        if self.last_batch_number != 0 && number != self.last_batch_number + 1 {
            self.record_damage(sequence);
        }
        while !records.is_empty() {
            self.apply_record(match tagged_body {
                Some(_) => Record::take_from(&mut records)?,
                None => legacy::take_record(&mut records)?,
            });
        }
        (self.last_batch_number, self.last_batch_body) = (number, body);
        Ok(())
    }

    fn apply_record(&mut self, record: Record) {
        self.retention.add_record(record.group, record.get_previous_index());
        if let Some(update) = record.update {
            let recovered = self.logs.entry(record.group).or_default();
            recovered.state = update.state;
            recovered.log.append_after(update.previous, update.entries);
        } else {
            self.logs.remove(&record.group);
        }
    }

    /// Notes that the log may lack batches after its last, and had reached `batch_number`.
    pub fn record_lost_tail(&mut self, batch_number: u64) {
        let last_number = self.last_batch_number;
        tracing::warn!(last_number, batch_number, "the write-ahead log is shortened or a copy");
        self.discard_lineages();
        // The gap shows the loss to later replays, which find a new watermark.
        self.last_batch_number = last_number.max(batch_number) + 1;
    }

    fn record_damage(&mut self, sequence: u64) {
        tracing::warn!("the write-ahead log is corrupt in or before segment {sequence}");
        self.retention.last_damaged_segment = Some(sequence);
        self.discard_lineages();
    }

    fn discard_lineages(&mut self) {
        self.logs.values_mut().for_each(|recovered| recovered.state.lineage = None);
    }
}
