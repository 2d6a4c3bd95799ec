//! Reads a local file.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::fs::{SeekFrom, seek};
use rustix::io::{Errno, pread};

use crate::content::{Content, Ranges, SourceChanged, run_blocking};

pub struct LocalContent {
    pub file: Arc<File>,
    pub size: u64,
    /// Of a file of a source: its version, and its change time at the scan.
    pub state: Option<(u64, u64)>,
}

#[async_trait]
impl Content for LocalContent {
    fn get_size(&self) -> u64 {
        self.size
    }

    async fn list_data_ranges(&self, range: Range<u64>) -> Result<Ranges> {
        let file = self.file.clone();
        run_blocking(move || list_data_ranges(&file, range)).await
    }

    async fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let (file, ranges) = (self.file.clone(), ranges.to_vec());
        run_blocking(move || ranges.iter().map(|range| read_range(&file, range)).collect()).await
    }

    async fn list_changes(&self, base_version: u64) -> Result<Option<Ranges>> {
        Ok(self.state.is_some_and(|(version, _)| version == base_version).then(Ranges::new))
    }

    async fn confirm_unchanged(&self) -> Result<()> {
        let (file, expected) = (self.file.clone(), self.state.map(|(_, unix_ns)| unix_ns));
        let metadata = run_blocking(move || Ok(file.metadata()?)).await?;
        let unix_ns = metadata.ctime().saturating_mul(1_000_000_000) + metadata.ctime_nsec();
        ensure!(
            expected.is_none_or(|expected| expected == unix_ns as u64),
            SourceChanged::default()
        );
        Ok(())
    }
}

pub fn list_data_ranges(file: &File, mut range: Range<u64>) -> Result<Ranges> {
    let mut ranges = Ranges::new();
    while !range.is_empty() {
        let start = match seek(file, SeekFrom::Data(range.start)) {
            Err(Errno::NXIO) => break,
            start => start?,
        };
        // The hole can start at `start` only if the file is changing.
        range.start = seek(file, SeekFrom::Hole(start))?.max(start + 1);
        ranges.extend(Some(start..range.start.min(range.end)).filter(|data| !data.is_empty()));
    }
    Ok(ranges)
}

fn read_range(file: &File, range: &Range<u64>) -> Result<Bytes> {
    let length = (range.end - range.start) as usize;
    let mut data = Vec::with_capacity(length);
    while data.len() < length {
        let offset = range.start + data.len() as u64;
        let result = pread(file, spare_capacity(&mut data), offset);
        ensure!(
            result.with_context(|| format!("cannot read offset {offset}"))? > 0,
            SourceChanged::default()
        );
    }
    data.truncate(length);
    Ok(data.into())
}
