//! Borrows the memory of Python buffers, such as NumPy arrays, for the duration of a call.
//!
//! As with `os.write` and `readinto`, other threads must leave a buffer alone during the call.

use std::mem::MaybeUninit;
use std::{ptr, slice};

use piecelog_client::{Error, WriteRange};
use pyo3::buffer::PyUntypedBuffer;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyMemoryView};

use crate::arguments::{Integer, convert_integer};
use crate::call::reject_argument;

/// The bytes of any buffer in C order. Only a buffer that is not C-contiguous is copied.
pub(crate) struct InputBuffer(PyUntypedBuffer);

impl<'py> FromPyObject<'_, 'py> for InputBuffer {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        // A memory view supplies the strides that some exporters, such as ctypes, omit.
        let view = PyMemoryView::from(&object)?;
        if let Ok(buffer) = PyUntypedBuffer::get(view.as_any())
            && buffer.is_c_contiguous()
        {
            reject_object_items(buffer.format().to_bytes())?;
            return Ok(Self(buffer));
        }
        reject_object_items(view.getattr("format")?.extract::<String>()?.as_bytes())?;
        PyUntypedBuffer::get(&view.call_method0("tobytes")?).map(Self)
    }
}

impl InputBuffer {
    fn as_slice(&self) -> &[u8] {
        match self.0.len_bytes() {
            0 => &[],
            // SAFETY: The exporter keeps this contiguous memory alive until the buffer is released.
            length => unsafe { slice::from_raw_parts(self.0.buf_ptr().cast(), length) },
        }
    }
}

/// A writable, C-contiguous buffer.
pub(crate) struct OutputBuffer(PyUntypedBuffer);

impl<'py> FromPyObject<'_, 'py> for OutputBuffer {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        let buffer = PyUntypedBuffer::get(PyMemoryView::from(&object)?.as_any())?;
        reject_object_items(buffer.format().to_bytes())?;
        if buffer.readonly() || !buffer.is_c_contiguous() {
            return Err(reject_argument("buffer must be writable and C-contiguous"));
        }
        Ok(Self(buffer))
    }
}

impl OutputBuffer {
    pub(crate) fn as_mut_slice(&mut self) -> &mut [u8] {
        match self.0.len_bytes() {
            0 => &mut [],
            // SAFETY: The memory is contiguous and writable, and lives until the buffer is released.
            length => unsafe { slice::from_raw_parts_mut(self.0.buf_ptr().cast(), length) },
        }
    }
}

fn reject_object_items(format: &[u8]) -> PyResult<()> {
    // In a struct format, field names stand between colons.
    let mut type_codes = format.split(|&byte| byte == b':').step_by(2);
    if type_codes.any(|codes| codes.contains(&b'O')) {
        return Err(reject_argument("buffer holds references to Python objects instead of data"));
    }
    Ok(())
}

/// The offsets and buffers of one write.
pub(crate) enum WriteArguments {
    Contiguous(Vec<(u64, InputBuffer)>),
    Strided { offset: u64, length: u64, stride: u64, data: InputBuffer },
}

impl WriteArguments {
    pub(crate) fn new(offset: Integer, data: InputBuffer) -> PyResult<Self> {
        Ok(Self::Contiguous(vec![(convert_integer("offset", offset)?, data)]))
    }

    /// Accepts any iterable of `(offset, data)`.
    pub(crate) fn from_pairs(pairs: &Bound<'_, PyAny>) -> PyResult<Self> {
        let pairs = pairs.try_iter()?.map(|pair| {
            let (offset, data) = pair?.extract()?;
            Ok((convert_integer("offset", offset)?, data))
        });
        pairs.collect::<PyResult<_>>().map(Self::Contiguous)
    }

    pub(crate) fn new_strided(
        offset: Integer,
        length: Integer,
        stride: Integer,
        data: InputBuffer,
    ) -> PyResult<Self> {
        Ok(Self::Strided {
            offset: convert_integer("offset", offset)?,
            length: convert_integer("length", length)?,
            stride: convert_integer("stride", stride)?,
            data,
        })
    }

    pub(crate) fn list_ranges(&self) -> Result<Vec<WriteRange<'_>>, Error> {
        match self {
            Self::Contiguous(pairs) => WriteRange::from_pairs(
                pairs.iter().map(|(offset, data)| (*offset, data.as_slice())),
            ),
            Self::Strided { offset, length, stride, data } => {
                Ok(vec![WriteRange::new_strided(*offset, *length, *stride, data.as_slice())?])
            }
        }
    }
}

/// Returns a `bytes` object of `length` bytes, which `fill` writes in place without the GIL.
/// The outer error is that of the allocation, and the inner one that of `fill`.
pub(crate) fn fill_bytes<'py>(
    py: Python<'py>,
    length: u64,
    fill: impl FnOnce(&mut &mut [MaybeUninit<u8>]) -> Result<(), Error> + Send,
) -> PyResult<Result<Bound<'py, PyBytes>, Error>> {
    // SAFETY: With a null source, the function returns a new reference to an uninitialized `bytes`
    // object of `length` bytes, which may be written until it is shared.
    let (bytes, mut remainder) = unsafe {
        let pointer = ffi::PyBytes_FromStringAndSize(ptr::null(), length as ffi::Py_ssize_t);
        let bytes = Bound::from_owned_ptr_or_err(py, pointer)?.cast_into_unchecked();
        (bytes, slice::from_raw_parts_mut(ffi::PyBytes_AsString(pointer).cast(), length as usize))
    };
    Ok(py.detach(|| fill(&mut remainder)).map(|()| {
        assert!(remainder.is_empty(), "{} of {length} bytes were not written", remainder.len());
        bytes
    }))
}
