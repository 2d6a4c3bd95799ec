//! A file of a mount, accessed through the native client.

use std::ffi::CStr;

use piecelog_client::{
    Client, ErrorKind, Result, Snapshot, TransactionMode, VersionSelector, WriteData, WriteRange,
};

use crate::buffer::Buffer;
use crate::connection::{Connection, connect_process};
use crate::layout::{Run, Runs};
use crate::mount::{Descriptor, read_file_key};

/// Half of the limit of a version, because the boundaries of pieces divide runs.
const MAX_RUNS_PER_VERSION: usize = 1 << 18;
/// A read holds at most this many bytes and rows outside the caller's buffer.
const READ_BATCH_BYTES: i64 = 64 << 20;
const READ_BATCH_ROW_COUNT: usize = 1 << 18;

pub struct File {
    connection: Connection,
    file: piecelog_client::File,
    pub descriptor: Descriptor,
}

impl File {
    /// Returns `None` unless `path` is on a mount of the configured cluster.
    pub fn open(path: &CStr) -> Result<Option<Self>> {
        let Some((cluster_id, key)) = read_file_key(path) else { return Ok(None) };
        let connection = connect_process(path)?;
        let Some(connection) = connection.filter(|other| other.get_cluster_id().0 == cluster_id)
        else {
            return Ok(None);
        };
        let Some(descriptor) = Descriptor::open(path, (cluster_id, key)) else { return Ok(None) };
        let file = connection.run_operation(async |client| client.open_key(key).await)?;
        Ok(Some(Self { connection, file, descriptor }))
    }

    /// Writes one version, or several if there are too many runs and `is_atomic` is false.
    pub fn write_runs(&self, runs: &Runs, buffer: &Buffer, is_atomic: bool) -> Result<()> {
        let (data, mut end) = (buffer.gather_data(), 0);
        let ranges = runs.0.iter().flat_map(|run| run.list_ascending_runs()).map(|run| {
            let start = end;
            end += run.count_bytes() as usize;
            let data: WriteData<'_> = match &data {
                WriteData::Shared(data) => data.slice(start..end).into(),
                WriteData::Borrowed(data) => data[start..end].into(),
            };
            let Run { offset, length, stride, .. } = run;
            WriteRange::new_strided(offset as u64, length as u64, stride as u64, data)
        });
        let ranges: Vec<_> = ranges.collect::<Result<_>>()?;
        let mut versions = ranges.chunks(if is_atomic { usize::MAX } else { MAX_RUNS_PER_VERSION });
        versions.try_for_each(|ranges| self.write_version(ranges))
    }

    fn write_version(&self, ranges: &[WriteRange<'_>]) -> Result<()> {
        use ErrorKind::{Conflict, Unavailable, VersionExpired};
        let mut has_concurrent_writer = false;
        while self.descriptor.confirm_change_locks()? {
            match self.write_under_locks(ranges, has_concurrent_writer) {
                // If the next confirmation succeeds, that writer is no later holder of the locks.
                Err(error)
                    if matches!(error.kind, Conflict | VersionExpired)
                        && !has_concurrent_writer =>
                {
                    has_concurrent_writer = true
                }
                Err(error) if error.kind == Unavailable => {}
                result => return result,
            }
        }
        let write = async |_: &Client| self.file.write_ranges(TransactionMode::Write, ranges).await;
        self.connection.run_operation(write).map(drop)
    }

    /// Only the mount can attach its locks to a commit. This commit instead depends on a version and
    /// a lease from before the mount's confirmation. However late it arrives, it overwrites no byte
    /// that a later holder has written, and it fails if this process is silent for a lease timeout.
    ///
    /// With `has_concurrent_writer`, a writer that the locks do not exclude has failed the condition
    /// on the version. It could do so indefinitely, so the commit depends only on the lease.
    fn write_under_locks(
        &self,
        ranges: &[WriteRange<'_>],
        has_concurrent_writer: bool,
    ) -> Result<()> {
        let transaction = self.connection.run_operation(async |_| {
            let mode = match has_concurrent_writer {
                true => TransactionMode::Write,
                false => TransactionMode::WriteIfUnchangedSince(self.file.stat().await?.version),
            };
            let mut transaction = self.file.begin_transaction(mode);
            transaction.acquire_lease().await?;
            transaction.write_ranges(ranges).await?;
            Ok(transaction)
        })?;
        let confirmation = self.descriptor.confirm_change_locks();
        self.connection.run_operation(async move |_| {
            confirmation?;
            transaction.commit().await.map(drop)
        })
    }

    /// Reads the latest version, and returns the number of bytes that precede its end.
    pub fn read_runs(&self, runs: &Runs, buffer: &Buffer, pads_with_zeros: bool) -> Result<i64> {
        let byte_count = self.connection.run_operation(async |_| {
            if let [Run { offset, length: length @ ..=READ_BATCH_BYTES, count: 1, .. }] = runs.0[..]
            {
                let data = self.file.read(offset as u64, length as u64).await?.data;
                buffer.create_filler(pads_with_zeros)(&data, length as usize);
                return Ok(data.len() as i64);
            }
            let latest = VersionSelector::Latest;
            let mut snapshot = self.file.open_unpinned(latest.clone(), false).await?;
            loop {
                match copy_runs(&snapshot, runs, buffer.create_filler(pads_with_zeros)).await {
                    Err(error) => {
                        snapshot = self.file.reselect_version(error, &latest, false).await?
                    }
                    result => return result,
                }
            }
        })?;
        self.descriptor.confirm_read_locks().map(|()| byte_count)
    }
}

async fn copy_runs(
    snapshot: &Snapshot,
    runs: &Runs,
    mut fill_buffer: impl FnMut(&[u8], usize),
) -> Result<i64> {
    let mut rows = runs.0.iter().flat_map(|run| run.list_rows()).flat_map(|(offset, length)| {
        let starts = (0..length).step_by(READ_BATCH_BYTES as usize);
        starts.map(move |start| (offset + start, READ_BATCH_BYTES.min(length - start)))
    });
    let mut byte_count = 0;
    loop {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while batch_bytes < READ_BATCH_BYTES
            && batch.len() < READ_BATCH_ROW_COUNT
            && let Some((offset, length)) = rows.next()
        {
            batch.push((offset as u64, length as u64));
            batch_bytes += length;
        }
        if batch.is_empty() {
            return Ok(byte_count);
        }
        for (data, (_, length)) in snapshot.readv(&batch).await?.into_iter().zip(batch) {
            fill_buffer(&data, length as usize);
            byte_count += data.len() as i64;
        }
    }
}
