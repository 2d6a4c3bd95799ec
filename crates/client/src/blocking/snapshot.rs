//! The blocking form of [`crate::Snapshot`].

use std::sync::Arc;

use super::process_local::ProcessLocal;
use super::{File, Scan};
use crate::{BufMut, Bytes, Result, StridedRange, Version, VersionSelector};

#[derive(Clone)]
pub struct Snapshot {
    handle: Arc<ProcessLocal<crate::Snapshot>>,
    file: File,
}

impl Snapshot {
    pub(super) fn new(file: File, handle: crate::Snapshot) -> Self {
        Self { file, handle: Arc::new(ProcessLocal::new(handle)) }
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    pub fn version(&self) -> Version {
        self.handle.get_original().version()
    }

    pub fn size(&self) -> u64 {
        self.handle.get_original().size()
    }

    forward_methods! { Snapshot:
        fn read(offset: u64, length: u64) -> Bytes;
        fn read_into(offset: u64, buffer: &mut [u8]) -> usize;
        fn readv(ranges: &[(u64, u64)]) -> Vec<Bytes>;
        fn read_strided(offset: u64, length: u64, stride: u64, count: u32) -> Bytes;
        fn copy_range(offset: u64, length: u64, output: &mut impl BufMut) -> usize;
        fn copy_rows(rows: StridedRange, output: &mut impl BufMut) -> ();
        fn count_fragments(offset: u64, length: u64) -> u64;
    }

    /// See [`crate::Snapshot::scan`].
    pub fn scan(&self, offset: u64, length: u64) -> Result<Scan> {
        Ok(Scan::new(self.file.client.clone(), self.get_handle()?.scan(offset, length)))
    }

    /// See [`crate::Snapshot::count_row_bytes`].
    pub fn count_row_bytes(&self, rows: StridedRange) -> Result<u64> {
        self.handle.get_original().count_row_bytes(rows)
    }

    /// Runs `operation` on the asynchronous snapshot, and blocks until it ends.
    pub fn run_operation<T>(
        &self,
        operation: impl AsyncFnOnce(&crate::Snapshot) -> Result<T>,
    ) -> Result<T> {
        self.file.client.get_executor()?.run_call(operation(self.get_handle()?))
    }

    fn get_handle(&self) -> Result<&crate::Snapshot> {
        self.handle.get_or_replace(|inherited| {
            let selector = VersionSelector::Number(inherited.version());
            self.file.run_operation(async |file| file.pin(selector).await)
        })
    }
}
