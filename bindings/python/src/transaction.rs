//! `piecelog.Transaction`.

use std::cell::RefCell;
use std::process;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::ReentrantMutex;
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
    /// `None` once the transaction has ended. It is locked only without the GIL. A signal handler
    /// finds it borrowed by the call that it has interrupted.
    handle: ReentrantMutex<RefCell<Option<blocking::Transaction>>>,
    has_ended: AtomicBool,
    process_id: u32,
    result: OnceLock<CommitResult>,
}

impl Transaction {
    pub(crate) fn new(handle: blocking::Transaction) -> Self {
        Self {
            handle: ReentrantMutex::new(RefCell::new(Some(handle))),
            has_ended: AtomicBool::new(false),
            process_id: process::id(),
            result: OnceLock::new(),
        }
    }

    fn use_handle<T>(
        &self,
        operation: impl FnOnce(&mut Option<blocking::Transaction>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let reject = |message| Error::new(ErrorKind::InvalidArgument, message);
        // A lock that another thread held during a fork is never released.
        let is_inherited = process::id() != self.process_id;
        let guard = if is_inherited { self.handle.try_lock() } else { Some(self.handle.lock()) };
        let guard = guard.ok_or_else(|| reject("a forked child cannot continue a transaction"))?;
        let mut handle = guard.try_borrow_mut().map_err(|_| {
            reject("a signal handler can only abort the transaction whose write it has interrupted")
        })?;
        let result = operation(&mut handle);
        if self.has_ended.load(Ordering::Relaxed) {
            *handle = None;
        }
        result
    }

    fn add_ranges(&self, py: Python<'_>, arguments: &WriteArguments) -> PyResult<()> {
        run_detached(py, || {
            let ranges = arguments.list_ranges()?;
            self.use_handle(|handle| require_open(handle.as_mut())?.write_ranges(&ranges))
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
            let handle = self.use_handle(|handle| Ok(handle.take()))?;
            self.has_ended.store(true, Ordering::Relaxed);
            require_open(handle)?.commit()
        })?;
        Ok(self.result.get_or_init(|| result).version.0)
    }

    /// Discard the data, unless the transaction has already ended.
    fn abort(&self, py: Python<'_>) {
        self.has_ended.store(true, Ordering::Relaxed);
        // If an interrupted write has the handle, it drops the handle when it returns.
        let _ = py.detach(|| self.use_handle(|_| Ok(())));
    }

    /// Commit to `file` instead, which must be a clone of the transaction's file.
    fn _set_file(&self, py: Python<'_>, file: &File) -> PyResult<()> {
        run_detached(py, || {
            self.use_handle(|handle| require_open(handle.as_mut())?.set_file(&file.handle))
        })
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*exception))]
    fn __exit__(&self, py: Python<'_>, exception: &Bound<'_, PyTuple>) -> PyResult<()> {
        if exception.get_item(0)?.is_none() && !self.has_ended.load(Ordering::Relaxed) {
            self.commit(py)?;
        }
        self.abort(py);
        Ok(())
    }
}

fn require_open<T>(handle: Option<T>) -> Result<T, Error> {
    handle.ok_or_else(|| Error::new(ErrorKind::InvalidArgument, "the transaction has ended"))
}
