//! Data that is uploaded once, and written any number of times.

use bytes::Bytes;
use piecelog_proto::log::Change;
use piecelog_proto::record::Record;
use piecelog_proto::{Result, Version};

use super::{RecordBuilder, RecordPieces, WriteRange, validate_size};
use crate::File;

/// Durable data, which can be written until this is dropped or the client's lease ends.
pub struct StagedData {
    file: File,
    /// Writes the data at offset 0.
    record: Record,
    pieces: RecordPieces,
}

impl File {
    /// Uploads `data` without changing the file.
    pub async fn stage_data(&self, data: Bytes) -> Result<StagedData> {
        let mut builder = RecordBuilder::new(self.clone());
        builder.add_range(&WriteRange::new(0, data)?).await?;
        let (record, pieces) = builder.finish_record(self.session.compute_deadline()).await?;
        Ok(StagedData { file: self.clone(), record, pieces })
    }
}

impl StagedData {
    /// Writes the data at `offset` as one durable version, which takes only a commit.
    pub async fn write_at(&self, offset: u64) -> Result<Version> {
        validate_size(offset)?;
        let (file, mut record) = (&self.file, self.record.clone());
        record.runs.iter_mut().for_each(|run| run.rows.offset += offset);
        let change = Change::Write { record, if_unchanged_since: None };
        let deadline = file.session.compute_deadline();
        let result = file.send_commit(&self.pieces.lease, change, deadline).await?;
        file.session.observe_version(file.key, result.version);
        Ok(result.version)
    }
}
