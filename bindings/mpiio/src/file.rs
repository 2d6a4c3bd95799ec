//! A file of a mount, accessed through the native client.

use std::ffi::CStr;
use std::sync::{Mutex, PoisonError};

use piecelog_client::{
    Client, ClientOptions, FileId, FileKey, GroupId, MAX_TIMEOUT, Result, Snapshot,
    TransactionMode, VersionSelector, WriteData, WriteRange, blocking, find_config_path,
    load_config,
};
use piecelog_proto::format_error;

use crate::buffer::Buffer;
use crate::layout::{Run, Runs};

/// A mount answers it with the ID of its cluster, and the log group and ID of the file.
const KEY_ATTRIBUTE: &CStr = c"user.piecelog.file_key";
/// Half of the limit of a version, because the boundaries of pieces divide runs.
const MAX_RUNS_PER_VERSION: usize = 1 << 18;
/// A read holds at most this many bytes and rows outside the caller's buffer.
const READ_BATCH_BYTES: i64 = 64 << 20;
const READ_BATCH_ROW_COUNT: usize = 1 << 18;

static CONNECTION: Mutex<Option<blocking::Client>> = Mutex::new(None);

pub struct File {
    /// Provides the threads and sockets.
    connection: blocking::Client,
    client: Client,
    file: piecelog_client::File,
}

impl File {
    /// Returns `None` unless `path` is on a mount of the configured cluster.
    pub fn open(path: &CStr) -> Result<Option<Self>> {
        let Some((cluster_id, key)) = read_file_key(path) else { return Ok(None) };
        let connection = connect_process()?;
        if connection.get_cluster_id().0 != cluster_id {
            return Ok(None);
        }
        let (client, file) = connection.run_operation(async |client| {
            // Many programs ignore the result of a write, so none may time out.
            let options = ClientOptions {
                timeout: MAX_TIMEOUT,
                config_path: None,
                ..client.options().clone()
            };
            let client = Client::from_router(client.router().clone(), options)?;
            let file = client.open_key(key).await?;
            Ok((client, file))
        })?;
        Ok(Some(Self { connection, client, file }))
    }

    pub fn close(self) {
        let close = async move |_: &Client| {
            self.client.close().await;
            Ok(())
        };
        self.connection.run_operation(close).ok();
    }

    /// Writes one version, or several if there are too many runs and `is_atomic` is false.
    pub fn write_runs(&self, runs: &Runs, buffer: &Buffer, is_atomic: bool) -> Result<()> {
        let (data, mut end) = (buffer.gather_data(), 0);
        let ranges = runs.0.iter().map(|run| {
            let start = end;
            end += run.count_bytes() as usize;
            let data: WriteData<'_> = match &data {
                WriteData::Shared(data) => data.slice(start..end).into(),
                WriteData::Borrowed(data) => data[start..end].into(),
            };
            let Run { offset, length, stride, .. } = *run;
            WriteRange::new_strided(offset as u64, length as u64, stride as u64, data)
        });
        let ranges: Vec<_> = ranges.collect::<Result<_>>()?;
        for ranges in ranges.chunks(if is_atomic { usize::MAX } else { MAX_RUNS_PER_VERSION }) {
            let write =
                async |_: &Client| self.file.write_ranges(TransactionMode::Write, ranges).await;
            self.connection.run_operation(write)?;
        }
        Ok(())
    }

    /// Reads the latest version up to its end, and returns the number of bytes.
    pub fn read_runs(&self, runs: &Runs, buffer: &Buffer) -> Result<i64> {
        self.connection.run_operation(async |_| {
            if let [Run { offset, length: length @ ..=READ_BATCH_BYTES, count: 1, .. }] = runs.0[..]
            {
                let data = self.file.read(offset as u64, length as u64).await?.data;
                buffer.create_filler()(&data);
                return Ok(data.len() as i64);
            }
            let latest = VersionSelector::Latest;
            let mut snapshot = self.file.open_unpinned(latest.clone(), false).await?;
            loop {
                match copy_runs(&snapshot, runs, buffer).await {
                    Err(error) => {
                        snapshot = self.file.reselect_version(error, &latest, false).await?
                    }
                    result => return result,
                }
            }
        })
    }
}

async fn copy_runs(snapshot: &Snapshot, runs: &Runs, buffer: &Buffer) -> Result<i64> {
    let mut rows = runs.0.iter().flat_map(|run| run.list_rows()).flat_map(|(offset, length)| {
        let starts = (0..length).step_by(READ_BATCH_BYTES as usize);
        starts.map(move |start| (offset + start, READ_BATCH_BYTES.min(length - start)))
    });
    let (mut fill_buffer, mut byte_count) = (buffer.create_filler(), 0);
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
            fill_buffer(&data);
            byte_count += data.len() as i64;
            if (data.len() as u64) < length {
                return Ok(byte_count);
            }
        }
    }
}

/// Returns the ID of the cluster and the key, or `None` for a file of another file system.
fn read_file_key(path: &CStr) -> Option<(u64, FileKey)> {
    // On a local disk, a user can set the attribute.
    const FUSE_MAGIC: u64 = 0x6573_5546;
    rustix::fs::statfs(path).ok().filter(|status| status.f_type as u64 == FUSE_MAGIC)?;
    let mut value = [0; 64];
    let length = rustix::fs::getxattr(path, KEY_ATTRIBUTE, &mut value).ok()?;
    let mut fields = str::from_utf8(&value[..length]).ok()?.split(' ');
    let cluster_id = fields.next()?.parse().ok()?;
    let group = GroupId(fields.next()?.parse().ok()?);
    Some((cluster_id, FileKey { group, id: FileId(fields.next()?.parse().ok()?) }))
}

fn connect_process() -> Result<blocking::Client> {
    let mut connection = CONNECTION.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(connection) = &*connection {
        return Ok(connection.clone());
    }
    let connect = || {
        let config_path = find_config_path(None)?;
        let access = load_config(Some(&config_path))?;
        let options = ClientOptions { config_path: Some(config_path), ..ClientOptions::default() };
        blocking::Client::connect(access, options)
    };
    let client = connect().map_err(|error| {
        format_error!(
            Unavailable,
            "the MPI-IO layer cannot connect; check PIECELOG_CONFIG: {error}"
        )
    })?;
    Ok(connection.insert(client).clone())
}
