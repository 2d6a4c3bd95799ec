//! Reads one version of a file in a store.

use std::ops::Range;

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use piecelog_client::{ByteRange, ErrorKind, Snapshot, Version, VersionSelector};

use crate::content::{Content, Ranges};

pub fn select_version(version: u64) -> VersionSelector {
    VersionSelector::Number(Version(version))
}

#[async_trait]
impl Content for Snapshot {
    fn get_size(&self) -> u64 {
        self.size()
    }

    async fn list_data_ranges(&self, range: Range<u64>) -> Result<Ranges> {
        let range = ByteRange::new(range.start, range.end);
        Ok(convert_ranges(Snapshot::list_data_ranges(self, range).await?))
    }

    async fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        if let [range] = ranges {
            return Ok(vec![self.read(range.start, range.end - range.start).await?]);
        }
        let ranges = ranges.iter().map(|range| (range.start, range.end - range.start));
        Ok(self.readv(&Vec::from_iter(ranges)).await?)
    }

    async fn list_changes(&self, base_version: u64) -> Result<Option<Ranges>> {
        match self.file().diff(select_version(base_version), select_version(self.version().0)).await
        {
            // A removed file answers `NotFound` for each version that no pin or directory tag holds.
            Err(error)
                if matches!(
                    error.kind,
                    ErrorKind::VersionExpired | ErrorKind::VersionNotFound | ErrorKind::NotFound
                ) =>
            {
                Ok(None)
            }
            ranges => Ok(Some(convert_ranges(ranges?))),
        }
    }
}

fn convert_ranges(ranges: Vec<ByteRange>) -> Ranges {
    ranges
        .into_iter()
        .filter(|range| !range.is_empty())
        .map(|range| range.start..range.end)
        .collect()
}
