//! Appends the queued records in batches.
//!
//! A batch whose write or fsync fails is repeated in another segment, never in the same one (I7).

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use piecelog_proto::codec;
use piecelog_segment::{Durability, SegmentWriter, compute_batch_length};
use tokio::sync::mpsc;

use super::record::TAGGED_BATCH_MARKER;
use super::watermark::WatermarkFile;
use super::{Queue, Submission, WriteAheadLog};

pub(super) struct Writer {
    wal: Arc<WriteAheadLog>,
    watermarks: Arc<WatermarkFile>,
    segment: Option<SegmentWriter>,
    prepared_segments: mpsc::Receiver<SegmentWriter>,
    last_batch_number: u64,
}

impl Writer {
    pub fn new(
        wal: Arc<WriteAheadLog>,
        watermarks: Arc<WatermarkFile>,
        prepared_segments: mpsc::Receiver<SegmentWriter>,
        last_batch_number: u64,
    ) -> Self {
        Self { wal, watermarks, segment: None, prepared_segments, last_batch_number }
    }

    pub async fn run(mut self) {
        loop {
            let Queue { records, submissions } = std::mem::take(&mut *self.wal.queue.lock());
            if submissions.is_empty() {
                self.wal.record_queued.notified().await;
                continue;
            }
            let byte_count = records.len();
            self.last_batch_number += 1;
            let header = codec::compact::encode(&(TAGGED_BATCH_MARKER, self.last_batch_number));
            let body = [header.into(), records.into()];
            self.write_batch(&body).await;
            self.wal.queued_bytes.fetch_sub(byte_count, Ordering::Relaxed);
            self.complete_submissions(submissions);
        }
    }

    async fn write_batch(&mut self, body: &[Bytes]) {
        let length = compute_batch_length(body.iter().map(|buffer| buffer.len() as u64).sum());
        let (mut failure_count, mut failed_sequence) = (0, None);
        loop {
            let mut segment = self.take_segment(length).await;
            let sequence = Some(segment.sequence());
            assert!(
                sequence > failed_sequence,
                "I7: a batch that failed in segment {failed_sequence:?} is repeated in {sequence:?}"
            );
            let Err(error) = segment.append(body.to_vec(), Durability::Direct).await else {
                self.wal
                    .retention
                    .lock()
                    .end_offsets
                    .insert(segment.sequence(), segment.end_offset());
                self.watermarks.record_batch(self.last_batch_number, &segment).await;
                self.segment = Some(segment);
                return;
            };
            failed_sequence = sequence;
            self.wal.wait_before_retry(error, &mut failure_count).await;
        }
    }

    /// Returns the segment for a batch. A full segment grows while the next one is not prepared,
    /// unless that would consume the reserve.
    async fn take_segment(&mut self, batch_length: u64) -> SegmentWriter {
        let may_grow =
            self.prepared_segments.is_empty() && !self.wal.is_space_low.load(Ordering::Relaxed);
        if let Some(segment) = self.segment.take()
            && Some(segment.sequence()) > self.wal.retention.lock().last_damaged_segment
            && (segment.end_offset() + batch_length <= self.wal.options.segment_bytes || may_grow)
        {
            return segment;
        }
        let Some(segment) = self.prepared_segments.recv().await else {
            // The runtime is shutting down.
            return std::future::pending().await;
        };
        self.wal.retention.lock().add_segment(segment.sequence());
        segment
    }

    fn complete_submissions(&self, submissions: Vec<Submission>) {
        let mut retention = self.wal.retention.lock();
        for submission in &submissions {
            retention.add_record(submission.group, submission.previous_index);
        }
        if retention.find_unused_segment().is_some() {
            self.wal.segment_released.notify_one();
        }
        drop(retention);
        submissions.into_iter().for_each(|submission| (submission.on_durable)());
    }
}
