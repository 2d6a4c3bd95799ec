//! Reports lost buffered writes to the `fsync` of other descriptors.
//!
//! As on NFS, `fsync` fails once on each descriptor that was open together with the failed one.

use std::collections::BTreeMap;

use fuser::{Errno, FileHandle};
use parking_lot::Mutex;
use piecelog_client::FileKey;

use crate::error::Result;
use crate::files::Files;
use crate::files::handles::OpenFile;

/// The error of each open that has lost writes, or `None` once it has been reported.
#[derive(Default)]
pub(crate) struct SharedLosses(Mutex<BTreeMap<FileHandle, Option<Errno>>>);

impl SharedLosses {
    pub(crate) fn take_error(&self) -> Result<()> {
        self.0.lock().values_mut().filter_map(Option::take).last().map_or(Ok(()), Err)
    }
}

impl OpenFile {
    pub(crate) fn find_buffer_loss(&self) -> Option<Errno> {
        self.get_writer()?.find_buffer_loss()
    }
}

impl Files {
    /// Passes the loss of each open of the file `key` to its other opens.
    pub(crate) fn share_losses(&self, key: FileKey) {
        if !self.kernel.options.write_back {
            return;
        }
        let opens = self.opens.list_entries(|open_file| open_file.file.key() == key);
        for (handle, failed_file) in &opens {
            let Some(error) = failed_file.find_buffer_loss() else { continue };
            for (_, open_file) in opens.iter().filter(|(other, _)| other != handle) {
                open_file.shared_losses.0.lock().entry(*handle).or_insert(Some(error));
            }
        }
    }
}
