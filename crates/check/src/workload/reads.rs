//! The actions that read and pin versions.

use futures::TryStreamExt;
use piecelog_client::{Bytes, ReadResult, Snapshot};
use piecelog_proto::Result;
use rand::prelude::*;

use super::{Actor, Handle, Session, Target, WHOLE_FILE_BYTES, select_version};
use crate::{Call, Data, Reply, Selector};

const MAX_PIN_COUNT: usize = 3;

#[derive(Clone)]
pub struct HeldPin {
    target: Target,
    snapshot: Snapshot,
    selector: Selector,
}

impl Session<'_> {
    pub(super) async fn record_read(
        &self,
        target: &Target,
        selector: Selector,
        (offset, length): (u64, u64),
        future: impl Future<Output = Result<ReadResult>>,
    ) -> Result<()> {
        let describe = |result: &ReadResult| Reply {
            data: Data::from_bytes(&result.data),
            ..Reply::with_size(result.version, result.size)
        };
        self.record_call(target, Call::Read { selector, offset, length }, future, describe)
            .await
            .map(drop)
    }

    /// Records one call that reads several ranges as one read per range.
    async fn record_pinned_reads(
        &self,
        pin: &HeldPin,
        ranges: &[(u64, u64)],
        future: impl Future<Output = Result<Vec<Bytes>>>,
    ) -> Result<()> {
        let start_read = |&(offset, length)| {
            let call = Call::Read { selector: pin.selector.clone(), offset, length };
            self.recorder.start_operation(self.create_operation(&pin.target, call))
        };
        let operations: Vec<_> = ranges.iter().map(start_read).collect();
        let result = future.await;
        for (index, operation) in operations.into_iter().enumerate() {
            operation.finish(result.as_ref().map(|buffers| Reply {
                data: buffers.get(index).map(|bytes| Data::from_bytes(bytes)).unwrap_or_default(),
                ..pin.snapshot.version().into()
            }));
        }
        result.map(drop)
    }

    pub(super) async fn read_final_version(&self, path: String) {
        let future = async { self.client.open(&path).await?.read(0, WHOLE_FILE_BYTES).await };
        // The error is in the history.
        let _ = self
            .record_read(&path.clone().into(), Selector::Latest, (0, WHOLE_FILE_BYTES), future)
            .await;
    }
}

impl Actor<'_> {
    pub(super) fn generate_read_range(&mut self) -> (u64, u64) {
        if self.rng.random_bool(0.4) {
            return (0, WHOLE_FILE_BYTES);
        }
        (self.generate_offset(), self.generate_length(self.session.options.max_file_bytes))
    }

    pub(super) async fn read_latest(&mut self, handle: &Handle) -> Result<()> {
        let range = self.generate_read_range();
        let future = handle.file.read(range.0, range.1);
        self.session.record_read(&handle.target, Selector::Latest, range, future).await
    }

    pub(super) async fn read_stale(&mut self, handle: &Handle) -> Result<()> {
        let range = self.generate_read_range();
        let future = handle.file.read_stale(range.0, range.1);
        self.session.record_read(&handle.target, Selector::Stale, range, future).await
    }

    /// The version may have expired, or may not exist yet.
    pub(super) async fn read_version(&mut self, handle: &Handle) -> Result<()> {
        let (range, version) = (self.generate_read_range(), self.choose_version(handle, 300) + 1);
        let future = handle.file.read_version(range.0, range.1, select_version(version));
        self.session.record_read(&handle.target, Selector::Version(version), range, future).await
    }

    pub(super) async fn stat_file(&mut self, handle: &Handle) -> Result<()> {
        let call = Call::Stat { selector: Selector::Latest };
        let result = self.session.record_call(&handle.target, call, handle.file.stat(), |status| {
            Reply::with_size(status.version, status.size)
        });
        result.await.map(drop)
    }

    /// The oldest pin is rarely the one that is released, so that some pins outlive many faults.
    pub(super) async fn acquire_pin(&mut self, handle: &Handle) -> Result<()> {
        if self.pins.len() == MAX_PIN_COUNT {
            self.pins.remove(usize::from(self.rng.random_bool(0.98)));
        }
        let (selector, version_selector) = self.choose_selector(handle);
        let since_us = self.session.recorder.read_clock();
        let describe = |snapshot: &Snapshot| Reply::with_size(snapshot.version(), snapshot.size());
        let future = handle.file.pin(version_selector);
        let snapshot = self
            .session
            .record_call(&handle.target, Call::Stat { selector }, future, describe)
            .await?;
        let selector = Selector::Pinned { version: snapshot.version().0, since_us };
        self.pins.push(HeldPin { target: handle.target.clone(), snapshot, selector });
        Ok(())
    }

    pub(super) async fn read_pinned(&mut self) -> Result<()> {
        let Some(pin) = &self.pins.choose(&mut self.rng).cloned() else { return Ok(()) };
        let (session, snapshot) = (self.session, &pin.snapshot);
        let range @ (offset, length) = self.generate_read_range();
        match self.rng.random_range(0..5) {
            0 => {
                let ranges = [range, self.generate_read_range()];
                session.record_pinned_reads(pin, &ranges, snapshot.readv(&ranges)).await
            }
            1 => {
                let future = async {
                    let chunks: Vec<Bytes> = snapshot.scan(offset, length).try_collect().await?;
                    Ok(vec![chunks.concat().into()])
                };
                session.record_pinned_reads(pin, &[range], future).await
            }
            2 => self.read_pinned_rows(pin).await,
            _ => {
                let future = async { Ok(vec![snapshot.read(offset, length).await?]) };
                session.record_pinned_reads(pin, &[range], future).await
            }
        }
    }

    async fn read_pinned_rows(&mut self, pin: &HeldPin) -> Result<()> {
        let rows = self.generate_rows();
        let count = rows.count.min(4);
        let ranges: Vec<_> =
            (0..count).map(|index| (rows.get_row(index).start, rows.length)).collect();
        let future = async {
            let bytes =
                pin.snapshot.read_strided(rows.offset, rows.length, rows.stride, count).await?;
            Ok(bytes.chunks(rows.length as usize).map(|row| bytes.slice_ref(row)).collect())
        };
        self.session.record_pinned_reads(pin, &ranges, future).await
    }
}
