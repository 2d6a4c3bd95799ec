//! `piecelog.Transaction`.

use std::sync::OnceLock;

use parking_lot::Mutex;
use piecelog_client::{CommitResult, Error, ErrorKind, blocking};
use pyo3::prelude::*;
use pyo3::types::PyTuple;

use crate::arguments::Integer;
use crate::buffer::{InputBuffer, WriteArguments};
use crate::call::run_detached;
use crate::file::File;

/// A write that streams any amount of data and becomes one version.
///
/// As a context manager it commits, or aborts if the block raises an exception.
#[pyclass(module = "piecelog", frozen)]
pub(crate) struct Transaction {
    /// `None` once the transaction has ended. It is locked only without the GIL.
    handle: Mutex<Option<blocking::Transaction>>,
    result: OnceLock<CommitResult>,
}

impl Transaction {
    pub(crate) fn new(handle: blocking::Transaction) -> Self {
        Self { handle: Mutex::new(Some(handle)), result: OnceLock::new() }
    }

    fn add_ranges(&self, py: Python<'_>, arguments: &WriteArguments) -> PyResult<()> {
        run_detached(py, || {
            require_open(self.handle.lock().as_mut())?.write_ranges(&arguments.list_ranges()?)
        })
    }
}

#[pymethods]
impl Transaction {
    /// The committed version, or `None` before the commit.
    #[getter]
    fn version(&self) -> Option<u64> {
        self.result.get().map(|result| result.version.0)
    }

    /// The file size before the commit, which is the offset of an append, or `None` until then.
    #[getter]
    fn previous_size(&self) -> Option<u64> {
        self.result.get().map(|result| result.previous_size)
    }

    /// Add a range. `data` may be modified as soon as the call returns.
    fn write(&self, py: Python<'_>, offset: Integer, data: InputBuffer) -> PyResult<()> {
        self.add_ranges(py, &WriteArguments::new(offset, data)?)
    }

    /// Add each `(offset, data)` of `ranges`.
    fn writev(&self, ranges: &Bound<'_, PyAny>) -> PyResult<()> {
        self.add_ranges(ranges.py(), &WriteArguments::from_pairs(ranges)?)
    }

    /// Add `data` in rows of `length` bytes, of which row `i` goes to `offset + i * stride`.
    fn write_strided(
        &self,
        py: Python<'_>,
        offset: Integer,
        length: Integer,
        stride: Integer,
        data: InputBuffer,
    ) -> PyResult<()> {
        self.add_ranges(py, &WriteArguments::new_strided(offset, length, stride, data)?)
    }

    /// Wait until all data is durable, make it the next version, and return that version.
    fn commit(&self, py: Python<'_>) -> PyResult<u64> {
        let result = run_detached(py, || {
            let handle = self.handle.lock().take();
            require_open(handle)?.commit()
        })?;
        Ok(self.result.get_or_init(|| result).version.0)
    }

    /// Discard the data, unless the transaction has already ended.
    fn abort(&self, py: Python<'_>) {
        py.detach(|| drop(self.handle.lock().take()));
    }

    /// Commit to `file` instead, which must be a clone of the transaction's file.
    fn _set_file(&self, py: Python<'_>, file: &File) -> PyResult<()> {
        run_detached(py, || require_open(self.handle.lock().as_mut())?.set_file(&file.handle))
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*exception))]
    fn __exit__(&self, py: Python<'_>, exception: &Bound<'_, PyTuple>) -> PyResult<()> {
        if exception.get_item(0)?.is_none() && py.detach(|| self.handle.lock().is_some()) {
            self.commit(py)?;
        }
        self.abort(py);
        Ok(())
    }
}

fn require_open<T>(handle: Option<T>) -> Result<T, Error> {
    handle.ok_or_else(|| Error::new(ErrorKind::InvalidArgument, "the transaction has ended"))
}
