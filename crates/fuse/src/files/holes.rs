//! `SEEK_DATA` and `SEEK_HOLE`.

use fuser::{Errno, Whence};
use piecelog_client::ErrorKind;

use crate::error::{Result, convert_error};
use crate::files::handles::{Access, OpenFile};

impl OpenFile {
    pub(crate) async fn find_data_or_hole(&self, offset: u64, whence: Whence) -> Result<u64> {
        let snapshot = match &self.access {
            Access::Snapshot(version) => version.get_snapshot(),
            Access::Latest(_) => {
                let status = self.fetch_status().await?;
                self.file.attach_snapshot(status.version, status.size)
            }
        };
        let size = snapshot.size();
        if offset >= size {
            return Err(Errno::ENXIO);
        }
        let (result, fallback) = match whence {
            Whence::Data => (snapshot.find_data(offset).await, offset),
            _ => (snapshot.find_hole(offset).await, size),
        };
        match result {
            // POSIX allows a hole to count as data.
            Err(error) if error.kind == ErrorKind::VersionExpired => Ok(fallback),
            Ok(position) if whence == Whence::Data && position == size => Err(Errno::ENXIO),
            result => result.map_err(convert_error),
        }
    }
}
