//! `piecelog.Snapshot`.

use piecelog_client::{Error, ErrorKind, StridedRange, VersionSelector, blocking};
use piecelog_runtime::sync::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyTuple};

use crate::arguments::{Integer, convert_integer, convert_range};
use crate::buffer::{OutputBuffer, fill_bytes};
use crate::call::{convert_failure, reject_argument, run_detached};
use crate::file::File;

/// One pinned version of a file. Holes read as zeros, and reads are short at the end of the file.
///
/// An unpickled snapshot pins the same version again.
#[pyclass(module = "piecelog", frozen)]
pub(crate) struct Snapshot {
    /// `None` once the snapshot is closed.
    handle: Mutex<Option<blocking::Snapshot>>,
    #[pyo3(get)]
    file: Py<File>,
    #[pyo3(get)]
    version: u64,
    #[pyo3(get)]
    size: u64,
}

impl Snapshot {
    pub(crate) fn acquire(
        py: Python<'_>,
        file: Py<File>,
        selector: VersionSelector,
    ) -> PyResult<Self> {
        let handle = run_detached(py, || file.get().handle.pin(selector))?;
        Ok(Self::new(file, handle))
    }

    pub(crate) fn new(file: Py<File>, handle: blocking::Snapshot) -> Self {
        let (version, size) = (handle.version().0, handle.size());
        Self { handle: Mutex::new(Some(handle)), file, version, size }
    }

    pub(crate) fn get_handle(&self) -> PyResult<blocking::Snapshot> {
        let handle = self.handle.lock().clone();
        handle.ok_or_else(|| reject_argument("the snapshot is closed"))
    }
}

#[pymethods]
impl Snapshot {
    /// Return `length` bytes at `offset`, by default up to the end of the file.
    #[pyo3(signature = (offset=0, length=None))]
    fn read<'py>(
        &self,
        py: Python<'py>,
        offset: Integer,
        length: Option<Integer>,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let (offset, length) = convert_range(offset, length)?;
        read_bytes(py, &self.get_handle()?, offset, length)?.map_err(convert_failure)
    }

    /// Fill `buffer`, such as a NumPy array, from `offset`, and return the number of bytes read.
    fn read_into(
        &self,
        py: Python<'_>,
        offset: Integer,
        mut buffer: OutputBuffer,
    ) -> PyResult<usize> {
        let (handle, offset) = (self.get_handle()?, convert_integer("offset", offset)?);
        run_detached(py, || handle.read_into(offset, buffer.as_mut_slice()))
    }

    /// Return the data of each `(offset, length)` of `ranges`.
    fn readv<'py>(&self, ranges: &Bound<'py, PyAny>) -> PyResult<Vec<Bound<'py, PyBytes>>> {
        let (py, handle) = (ranges.py(), self.get_handle()?);
        let ranges = ranges.try_iter()?.map(|range| {
            let (offset, length) = range?.extract()?;
            convert_range(offset, Some(length))
        });
        let ranges: Vec<_> = ranges.collect::<PyResult<_>>()?;
        let results = run_detached(py, || handle.readv(&ranges))?;
        Ok(results.iter().map(|data| PyBytes::new(py, data)).collect())
    }

    /// Return the concatenation of `count` rows, of which row `i` is at `offset + i * stride`.
    fn read_strided<'py>(
        &self,
        py: Python<'py>,
        offset: Integer,
        length: Integer,
        stride: Integer,
        count: Integer,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let (offset, length) = convert_range(offset, Some(length))?;
        let (stride, count) =
            (convert_integer("stride", stride)?, convert_integer("count", count)?);
        let (handle, rows) = (self.get_handle()?, StridedRange { offset, length, stride, count });
        let byte_count = run_detached(py, || handle.count_row_bytes(rows))?;
        fill_bytes(py, byte_count, |output| handle.copy_rows(rows, output))?
            .map_err(convert_failure)
    }

    /// Iterate over consecutive chunks of a range, which are prefetched in parallel.
    #[pyo3(signature = (offset=0, length=None))]
    fn scan(&self, py: Python<'_>, offset: Integer, length: Option<Integer>) -> PyResult<Scan> {
        let (handle, (offset, length)) = (self.get_handle()?, convert_range(offset, length)?);
        run_detached(py, || handle.scan(offset, length))
            .map(|chunks| Scan { chunks, failure: None })
    }

    /// Return the number of piece spans that a read of the range fetches.
    #[pyo3(signature = (offset=0, length=None))]
    fn count_fragments(
        &self,
        py: Python<'_>,
        offset: Integer,
        length: Option<Integer>,
    ) -> PyResult<u64> {
        let (handle, (offset, length)) = (self.get_handle()?, convert_range(offset, length)?);
        run_detached(py, || handle.count_fragments(offset, length))
    }

    /// Release the pin.
    fn close(&self) {
        self.handle.lock().take();
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        (self.file.getattr(py, "pin")?, (self.version,)).into_pyobject(py)
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, _exception: &Bound<'_, PyTuple>) {
        self.close();
    }

    fn __repr__(&self) -> String {
        format!("<piecelog.Snapshot path={:?} version={}>", self.file.get().path, self.version)
    }
}

/// The iterator that `Snapshot.scan` returns.
#[pyclass(module = "piecelog")]
pub(crate) struct Scan {
    chunks: blocking::Scan,
    /// The error that has ended `chunks`. A retry must not take that for the end of the range.
    failure: Option<Error>,
}

#[pymethods]
impl Scan {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__<'py>(&mut self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyBytes>>> {
        let read_chunk = || {
            self.failure.clone().map_or(Ok(()), Err)?;
            let result = self.chunks.next().transpose();
            // After an interruption by a signal handler, the scan can continue.
            self.failure =
                result.clone().err().filter(|error| error.kind != ErrorKind::OutcomeUnknown);
            result
        };
        Ok(run_detached(py, read_chunk)?.map(|chunk| PyBytes::new(py, &chunk)))
    }
}

pub(crate) fn read_bytes<'py>(
    py: Python<'py>,
    snapshot: &blocking::Snapshot,
    offset: u64,
    length: u64,
) -> PyResult<Result<Bound<'py, PyBytes>, Error>> {
    let length = length.min(snapshot.size().saturating_sub(offset));
    fill_bytes(py, length, |output| snapshot.copy_range(offset, length, output).map(drop))
}
