//! File handles that generate their payloads and record every outcome, errors included.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use piecelog_client::{File, Scan, Snapshot, StagedData, VersionSelector};
use piecelog_proto::publication::NewTag;
use piecelog_proto::{ByteRange, Error, ErrorKind, Result, StridedRange, Version};

use crate::clock::Timestamp;
use crate::content::{Content, compute_digest};
use crate::operation::{Change, Outcome, ReadKind};
use crate::recorder::{Recorder, RunningOperation};

#[derive(Clone)]
pub struct RecordedFile {
    file: File,
    file_index: u32,
    recorder: Arc<Recorder>,
}

impl RecordedFile {
    pub fn new(file: File, file_index: u32, recorder: Arc<Recorder>) -> Self {
        Self { file, file_index, recorder }
    }

    pub fn now(&self) -> Timestamp {
        self.recorder.clock().now()
    }

    fn start_operation(&self, due: Option<Timestamp>) -> RunningOperation<'_> {
        self.recorder.start_operation(self.file_index, due)
    }

    pub async fn write(&self, rows: StridedRange, due: Option<Timestamp>) {
        let content = Content::generate();
        let data = content.build_payload(rows);
        let operation = self.start_operation(due);
        let result = if rows.count == 1 {
            self.file.write(rows.offset, data).await
        } else {
            self.file.write_strided(rows.offset, rows.length, rows.stride, data).await
        };
        operation.finish(describe_commit(Change::Write { rows, content }, result));
    }

    pub async fn append(&self, length: u64) {
        let content = Content::generate();
        let data = content.build_payload(ByteRange::new(0, length).into());
        let operation = self.start_operation(None);
        let result = self.file.append(data).await.map(|result| result.version);
        operation.finish(describe_commit(Change::Append { length, content }, result));
    }

    pub async fn truncate(&self, size: u64) {
        let operation = self.start_operation(None);
        let result = self.file.truncate(size).await;
        operation.finish(describe_commit(Change::Truncate { size }, result));
    }

    /// Releases the data of all versions, like a removal, but keeps the file for the verifier.
    pub async fn discard_content(&self) -> Result<()> {
        self.file.set_retention(Some(Duration::ZERO), Some(0)).await?;
        self.truncate(0).await;
        Ok(())
    }

    pub async fn upload_orphan(&self, length: u64) {
        let data = Content::generate().build_payload(ByteRange::new(0, length).into());
        let operation = self.start_operation(None);
        let result = self.file.upload_orphan(data).await;
        operation.finish(result.map_or_else(describe_error, |()| Outcome::Orphaned));
    }

    pub async fn stage_data(&self, length: u64) -> Result<RecordedStagedData> {
        let content = Content::generate();
        let data = content.build_payload(ByteRange::new(0, length).into());
        let data = self.file.stage_data(data).await?;
        Ok(RecordedStagedData { file: self.clone(), data, content, length })
    }

    pub async fn read_latest(&self, range: ByteRange, due: Option<Timestamp>) {
        let operation = self.start_operation(due);
        let result = self.file.read(range.start, range.len()).await;
        operation.finish(result.map_or_else(describe_error, |result| {
            describe_read(ReadKind::Latest, result.version, range, &result.data)
        }));
    }

    /// Returns `None` after an error.
    pub async fn pin_latest(&self) -> Option<RecordedSnapshot> {
        self.pin_version(VersionSelector::Latest).await.ok()
    }

    /// Waits for a tag and pins it. The verifier expects it to name the latest version.
    pub async fn pin_new_tag(&self, name: String) -> Result<RecordedSnapshot> {
        let selector = VersionSelector::Tag(name);
        self.file.wait_for_version(selector.clone(), None).await?;
        self.pin_version(selector).await
    }

    async fn pin_version(&self, selector: VersionSelector) -> Result<RecordedSnapshot> {
        let operation = self.start_operation(None);
        let result = self.file.pin(selector).await;
        operation.finish(result.clone().map_or_else(describe_error, |snapshot| Outcome::Pinned {
            version: snapshot.version(),
            size: snapshot.size(),
        }));
        result.map(|snapshot| RecordedSnapshot { file: self.clone(), snapshot, is_restored: false })
    }

    pub async fn join_tag(&self, name: String, rank: u32, rank_count: u32) -> anyhow::Result<()> {
        let tag = NewTag { name, replace: true, ..NewTag::default() };
        self.file.add_collective_tag(tag, rank, rank_count, None).await?;
        Ok(())
    }
}

pub struct RecordedStagedData {
    file: RecordedFile,
    data: StagedData,
    content: Content,
    length: u64,
}

impl RecordedStagedData {
    pub async fn write_at(&self, offset: u64) {
        let rows = ByteRange::new(offset, offset + self.length).into();
        let content = self.content.move_to_offset(offset);
        let operation = self.file.start_operation(None);
        let result = self.data.write_at(offset).await;
        operation.finish(describe_commit(Change::Write { rows, content }, result));
    }
}

pub struct RecordedSnapshot {
    file: RecordedFile,
    snapshot: Snapshot,
    is_restored: bool,
}

impl RecordedSnapshot {
    pub fn size(&self) -> u64 {
        self.snapshot.size()
    }

    pub async fn read(&self, range: ByteRange) {
        let operation = self.file.start_operation(None);
        let result = self.snapshot.read(range.start, range.len()).await;
        operation.finish(result.map_or_else(describe_error, |data| {
            describe_read(ReadKind::Pinned, self.snapshot.version(), range, &data)
        }));
    }

    pub async fn restore_with_fence(mut self) -> Result<()> {
        let source_version = self.snapshot.version();
        let operation = self.file.start_operation(None);
        let version = self.file.file.restore(VersionSelector::Number(source_version), true).await?;
        operation.finish(Outcome::Restored { version, source_version });
        self.is_restored = true;
        Ok(())
    }

    /// Records the fragments per MiB of `range` as the metric `name`.
    pub async fn count_fragments(&self, name: &str, range: ByteRange) {
        let operation = self.file.start_operation(None);
        let result = self.snapshot.count_fragments(range.start, range.len()).await;
        operation.finish(result.map_or_else(describe_error, |count| Outcome::Metric {
            name: name.to_owned(),
            value: (count * bytesize::MIB) as f64 / range.len() as f64,
        }));
    }

    pub fn scan(&self, range: ByteRange) -> RecordedScan<'_> {
        let remaining = range.intersect(ByteRange::new(0, self.size()));
        RecordedScan { owner: self, scan: self.snapshot.scan(range.start, range.len()), remaining }
    }
}

impl Drop for RecordedSnapshot {
    fn drop(&mut self) {
        if !self.is_restored {
            let version = self.snapshot.version();
            self.file.start_operation(None).finish(Outcome::Unpinned { version });
        }
    }
}

pub struct RecordedScan<'a> {
    owner: &'a RecordedSnapshot,
    scan: Scan,
    remaining: ByteRange,
}

impl RecordedScan<'_> {
    /// Returns the length of the next chunk, or `None` at the end or after an error.
    pub async fn read_chunk(&mut self) -> Option<u64> {
        if self.remaining.is_empty() {
            return None;
        }
        let operation = self.owner.file.start_operation(None);
        let message = match self.scan.next().await {
            Some(Ok(data)) => {
                let start = self.remaining.start;
                self.remaining.start += data.len() as u64;
                let range = ByteRange::new(start, self.remaining.start);
                let version = self.owner.snapshot.version();
                operation.finish(describe_read(ReadKind::Scan, version, range, &data));
                return Some(range.len());
            }
            Some(Err(error)) => error.message,
            None => format!("the scan ended {} bytes early", self.remaining.len()),
        };
        operation.finish(Outcome::Failed { message });
        None
    }

    /// Records the time since `start` if the whole range has been read.
    pub fn record_completion(self, start: Timestamp) {
        if self.remaining.is_empty() {
            self.owner.file.recorder.record_phase("whole_scan", start);
        }
    }

    pub async fn read_to_end(self) {
        self.read_until(Timestamp::MAX).await;
    }

    /// Reads until the end of the range, an error or `deadline`.
    pub async fn read_until(mut self, deadline: Timestamp) {
        while self.read_chunk().await.is_some() && self.owner.file.now() < deadline {}
    }
}

fn describe_commit(change: Change, result: Result<Version>) -> Outcome {
    match result {
        Ok(version) => Outcome::Committed { version, change },
        Err(Error { kind: ErrorKind::OutcomeUnknown, message }) => {
            Outcome::Unknown { change, message }
        }
        Err(error) => describe_error(error),
    }
}

fn describe_read(kind: ReadKind, version: Version, range: ByteRange, data: &Bytes) -> Outcome {
    Outcome::Read { kind, version, range, length: data.len() as u64, digest: compute_digest(data) }
}

fn describe_error(error: Error) -> Outcome {
    Outcome::Failed { message: error.message }
}
