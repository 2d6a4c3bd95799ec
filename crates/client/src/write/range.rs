//! A validated range of a write, with its data.

use std::ops::{Deref, Range};

use bytes::Bytes;
use piecelog_proto::{ByteRange, Result, StridedRange, format_error};

/// The bytes of a write.
///
/// A write returns at two durable copies, while the third may still be in a send queue. Borrowed
/// bytes are therefore copied, one piece at a time. Shared bytes are sent as they are.
#[derive(Clone, Debug)]
pub enum WriteData<'a> {
    Shared(Bytes),
    Borrowed(&'a [u8]),
}

impl WriteData<'_> {
    /// Returns `range` as bytes that outlive the write.
    pub(crate) fn share_range(&self, range: Range<usize>) -> Bytes {
        match self {
            Self::Shared(data) => data.slice(range),
            Self::Borrowed(data) => Bytes::copy_from_slice(&data[range]),
        }
    }
}

impl Deref for WriteData<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Shared(data) => data,
            Self::Borrowed(data) => data,
        }
    }
}

impl From<Bytes> for WriteData<'_> {
    fn from(data: Bytes) -> Self {
        Self::Shared(data)
    }
}

impl<'a> From<&'a [u8]> for WriteData<'a> {
    fn from(data: &'a [u8]) -> Self {
        Self::Borrowed(data)
    }
}

/// Contiguous or strided bytes of a file, and their new content.
#[derive(Clone, Debug)]
pub struct WriteRange<'a> {
    /// Valid unless `data` is empty.
    pub(crate) rows: StridedRange,
    pub(crate) data: WriteData<'a>,
}

impl<'a> WriteRange<'a> {
    pub fn new(offset: u64, data: impl Into<WriteData<'a>>) -> Result<Self> {
        let data = data.into();
        Ok(Self { rows: ByteRange::from_offset(offset, data.len() as u64)?.into(), data })
    }

    /// Divides `data` into rows of `length` bytes, of which row `i` goes to `offset + i * stride`.
    pub fn new_strided(
        offset: u64,
        length: u64,
        stride: u64,
        data: impl Into<WriteData<'a>>,
    ) -> Result<Self> {
        let data = data.into();
        let count = count_rows(data.len(), length)?;
        if count == 0 || stride == length {
            return Self::new(offset, data);
        }
        let rows = StridedRange { offset, length, stride, count };
        rows.validate()?;
        Ok(Self { rows, data })
    }

    /// Copies the data if it is borrowed.
    pub fn into_owned(self) -> WriteRange<'static> {
        WriteRange { rows: self.rows, data: self.data.share_range(0..self.data.len()).into() }
    }

    /// Builds one contiguous range for each `(offset, data)`.
    pub fn from_pairs<D: Into<WriteData<'a>>>(
        pairs: impl IntoIterator<Item = (u64, D)>,
    ) -> Result<Vec<Self>> {
        pairs.into_iter().map(|(offset, data)| Self::new(offset, data)).collect()
    }
}

/// Returns how many rows of `length` bytes make up a buffer of `byte_count` bytes.
pub fn count_rows(byte_count: usize, length: u64) -> Result<u32> {
    if length == 0 || !(byte_count as u64).is_multiple_of(length) {
        return Err(format_error!(
            InvalidArgument,
            "length {length} must be positive and divide the buffer size {byte_count}"
        ));
    }
    let row_count = byte_count as u64 / length;
    u32::try_from(row_count).map_err(|_| {
        format_error!(InvalidArgument, "row count {row_count} exceeds the limit {}", u32::MAX)
    })
}
