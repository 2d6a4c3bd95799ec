//! Runs a blocking operation without the GIL, and converts its error to an exception.

use std::cell::Cell;

use piecelog_client::{Error, ErrorKind};
use pyo3::prelude::*;

thread_local! {
    /// The exception, such as `KeyboardInterrupt`, with which a signal handler ended an operation.
    static SIGNAL_EXCEPTION: Cell<Option<PyErr>> = const { Cell::new(None) };
}

pub(crate) fn run_detached<T: Send>(
    py: Python<'_>,
    operation: impl FnOnce() -> Result<T, Error> + Send,
) -> PyResult<T> {
    py.detach(operation).map_err(convert_failure)
}

/// Returns the exception of the signal handler that interrupted an operation, or that of `error`.
pub(crate) fn convert_failure(error: Error) -> PyErr {
    SIGNAL_EXCEPTION.take().unwrap_or_else(|| convert_error(error))
}

/// Runs pending signal handlers, and returns whether one raised an exception.
pub(crate) fn run_signal_handlers() -> bool {
    let exception = Python::try_attach(|py| py.check_signals().err()).flatten();
    let is_interrupted = exception.is_some();
    SIGNAL_EXCEPTION.set(exception);
    is_interrupted
}

pub(crate) fn reject_argument(message: impl Into<String>) -> PyErr {
    convert_error(Error::new(ErrorKind::InvalidArgument, message))
}

/// The class for `ErrorKind::NotFound` is `NotFoundError`, and so on.
fn convert_error(error: Error) -> PyErr {
    Python::attach(|py| {
        let class_name = format!("{:?}Error", error.kind);
        let module = py.import("piecelog.errors");
        let exception = module.and_then(|module| module.call_method1(class_name, (error.message,)));
        exception.map_or_else(|failure| failure, PyErr::from_value)
    })
}
