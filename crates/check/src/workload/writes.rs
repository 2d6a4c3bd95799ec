//! The actions that create versions.

use std::time::Duration;

use piecelog_client::{Bytes, TransactionMode};
use piecelog_proto::{Result, Version};
use rand::Rng;

use super::{Actor, Handle};
use crate::{Call, Data, Reply};

type Ranges = Vec<(u64, Data)>;

fn to_bytes(data: &Data) -> Bytes {
    data.to_bytes().into()
}

fn to_byte_ranges(ranges: &Ranges) -> Vec<(u64, Bytes)> {
    ranges.iter().map(|(offset, data)| (*offset, to_bytes(data))).collect()
}

impl Actor<'_> {
    fn generate_data(&mut self) -> Data {
        let max_length = self.session.options.max_write_bytes;
        let length = if self.rng.random() {
            self.generate_length(max_length)
        } else {
            self.rng.random_range(1..=max_length)
        };
        Data::generate(length, &mut self.rng)
    }

    /// The ranges are unordered and may overlap.
    fn generate_ranges(&mut self) -> Ranges {
        (0..self.rng.random_range(1..=4))
            .map(|_| (self.generate_offset(), self.generate_data()))
            .collect()
    }

    pub(super) async fn write_range(&mut self, handle: &Handle) -> Result<()> {
        let (offset, data) = (self.generate_offset(), self.generate_data());
        let future = handle.file.write(offset, to_bytes(&data));
        let call = Call::Write { ranges: vec![(offset, data)], if_unchanged_since: None };
        self.session.record_version(handle, call, future).await
    }

    pub(super) async fn write_vectored(&mut self, handle: &Handle) -> Result<()> {
        let ranges = self.generate_ranges();
        let future = handle.file.writev(to_byte_ranges(&ranges));
        self.session
            .record_version(handle, Call::Write { ranges, if_unchanged_since: None }, future)
            .await
    }

    pub(super) async fn write_strided(&mut self, handle: &Handle) -> Result<()> {
        let rows = self.generate_rows();
        let data = Data::generate(rows.count_bytes(), &mut self.rng);
        let get_row = |index| {
            (rows.offset + index * rows.stride, data.slice(index * rows.length, rows.length))
        };
        let call = Call::Write {
            ranges: (0..rows.count.into()).map(get_row).collect(),
            if_unchanged_since: None,
        };
        let future =
            handle.file.write_strided(rows.offset, rows.length, rows.stride, to_bytes(&data));
        self.session.record_version(handle, call, future).await
    }

    pub(super) async fn write_transaction(&mut self, handle: &Handle) -> Result<()> {
        let pause =
            self.session.options.max_transaction_pause.mul_f64(self.rng.random::<f64>().powi(3));
        self.run_transaction(handle, None, pause).await
    }

    pub(super) async fn write_conditional(&mut self, handle: &Handle) -> Result<()> {
        let version = self.choose_version(handle, 4);
        self.run_transaction(handle, Some(version), Duration::ZERO).await
    }

    async fn run_transaction(
        &mut self,
        handle: &Handle,
        if_unchanged_since: Option<u64>,
        pause: Duration,
    ) -> Result<()> {
        let ranges = self.generate_ranges();
        let byte_ranges = to_byte_ranges(&ranges);
        let mode = if_unchanged_since
            .map(Version)
            .map_or(TransactionMode::Write, TransactionMode::WriteIfUnchangedSince);
        let future = async {
            let mut transaction = handle.file.begin_transaction(mode);
            for (offset, data) in byte_ranges {
                transaction.write(offset, data).await?;
            }
            tokio::time::sleep(pause).await;
            Ok(transaction.commit().await?.version)
        };
        self.session
            .record_version(handle, Call::Write { ranges, if_unchanged_since }, future)
            .await
    }

    pub(super) async fn append_data(&mut self, handle: &Handle) -> Result<()> {
        let data = self.generate_data();
        let (length, future) = (data.len(), handle.file.append(to_bytes(&data)));
        let result =
            self.session.record_call(&handle.target, Call::Append { data }, future, |result| {
                Reply::with_size(result.version, result.offset + length)
            });
        result.await.map(drop)
    }

    pub(super) async fn truncate_file(&mut self, handle: &Handle) -> Result<()> {
        let size = self.generate_offset();
        self.session
            .record_version(handle, Call::Truncate { size }, handle.file.truncate(size))
            .await
    }

    pub(super) async fn replace_content(&mut self, handle: &Handle) -> Result<()> {
        let data = self.generate_data();
        let bytes = to_bytes(&data);
        let future = async {
            let mut transaction = handle.file.begin_transaction(TransactionMode::Replace);
            transaction.write(0, bytes).await?;
            Ok(transaction.commit().await?.version)
        };
        self.session.record_version(handle, Call::Replace { data }, future).await
    }

    /// Records nothing, so any effect on the file is a violation.
    pub(super) async fn abandon_upload(&mut self, handle: &Handle) -> Result<()> {
        let bytes = to_bytes(&self.generate_data());
        if self.rng.random() {
            return handle.file.upload_orphan(bytes).await;
        }
        let mut transaction = handle.file.begin_transaction(TransactionMode::Write);
        transaction.write(self.generate_offset(), bytes).await?;
        transaction.abort();
        Ok(())
    }
}
