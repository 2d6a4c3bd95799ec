//! Blocking writes, non-blocking writes and transactions.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;

use piecelog_client::{Result, TransactionMode, Version, WriteRange, blocking};

use crate::arguments::{convert_array, reject_argument, require_pointer, store_output};
use crate::client::{File, get_file};
use crate::status::{Status, run_call, run_call_into};

/// A write that runs in the background.
pub struct Request(blocking::PendingWrite);

/// A write that streams any amount of data and becomes one version.
pub struct Transaction(blocking::Transaction);

pub const PIECELOG_MODE_WRITE: c_int = 0;
/// Offsets are relative to the end of the file at the time of the commit.
pub const PIECELOG_MODE_APPEND: c_int = 1;
/// The previous content is discarded.
pub const PIECELOG_MODE_REPLACE: c_int = 2;

/// The `size` bytes at `data`, to be written at `offset`. Unless `length` is 0, they are divided
/// into rows of `length` bytes, of which row i goes to `offset + i * stride`.
#[repr(C)]
pub struct Range {
    offset: u64,
    data: *const c_void,
    size: usize,
    length: u64,
    stride: u64,
}

impl Range {
    fn convert(&self) -> Result<WriteRange<'_>> {
        // SAFETY: Both fields come from a C caller, who passes `size` readable bytes at `data`.
        let data: &[u8] = unsafe { convert_array("data", self.data.cast(), self.size)?.as_ref() };
        match (self.length, self.stride) {
            (0, 0) => WriteRange::new(self.offset, data),
            (length, stride) => WriteRange::new_strided(self.offset, length, stride, data),
        }
    }
}

/// An array that a C caller passed.
struct RangeArray {
    ranges: *const Range,
    range_count: usize,
}

impl RangeArray {
    fn convert(&self) -> Result<Vec<WriteRange<'_>>> {
        // SAFETY: The C caller passes `range_count` initialized ranges.
        let ranges = unsafe { convert_array("ranges", self.ranges, self.range_count)?.as_ref() };
        ranges.iter().map(Range::convert).collect()
    }

    fn commit_write(&self, file: Option<&File>, mode: TransactionMode) -> Result<u64> {
        Ok(get_file(file)?.write_ranges(mode, &self.convert()?)?.version.0)
    }
}

/// Writes `size` bytes at `offset` as one durable version.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_write(
    file: Option<&File>,
    offset: u64,
    data: *const c_void,
    size: usize,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    piecelog_write_strided(file, offset, 0, 0, data, size, version)
}

/// Writes `size` bytes in rows of `length` bytes, of which row i goes to `offset + i * stride`.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_write_strided(
    file: Option<&File>,
    offset: u64,
    length: u64,
    stride: u64,
    data: *const c_void,
    size: usize,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    piecelog_writev(file, &Range { offset, data, size, length, stride }, 1, version)
}

/// Writes all ranges as one version. A later range wins an overlap.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_writev(
    file: Option<&File>,
    ranges: *const Range,
    range_count: usize,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    let ranges = RangeArray { ranges, range_count };
    run_call_into(version, || ranges.commit_write(file, TransactionMode::Write))
}

/// Like piecelog_writev, but fails with CONFLICT if a version after `if_unchanged_since` touched
/// any of the bytes.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_write_if_unchanged(
    file: Option<&File>,
    ranges: *const Range,
    range_count: usize,
    if_unchanged_since: u64,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    let mode = TransactionMode::WriteIfUnchangedSince(Version(if_unchanged_since));
    run_call_into(version, || RangeArray { ranges, range_count }.commit_write(file, mode))
}

/// Writes `size` bytes at the end of the file. The commit assigns the offset.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_append(
    file: Option<&File>,
    data: *const c_void,
    size: usize,
    version: Option<&mut MaybeUninit<u64>>,
    offset: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(version, || {
        let range = Range { offset: 0, data, size, length: 0, stride: 0 };
        let result = get_file(file)?.write_ranges(TransactionMode::Append, &[range.convert()?])?;
        store_output(offset, result.previous_size);
        Ok(result.version.0)
    })
}

/// Shrinks the file, or extends it with a hole.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_truncate(
    file: Option<&File>,
    size: u64,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(version, || Ok(get_file(file)?.truncate(size)?.0))
}

/// Like piecelog_writev, but copies the data and returns without waiting. Pending writes commit in
/// any order. Pass each request to piecelog_wait_request.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_start_write(
    file: Option<&File>,
    ranges: *const Range,
    range_count: usize,
    request: Option<&mut MaybeUninit<Box<Request>>>,
) -> Status {
    run_call(|| {
        let request = require_pointer("request", request)?;
        let ranges = RangeArray { ranges, range_count };
        let copies = ranges.convert()?.into_iter().map(WriteRange::into_owned).collect();
        request
            .write(Box::new(Request(get_file(file)?.start_write(TransactionMode::Write, copies)?)));
        Ok(())
    })
}

/// Returns whether piecelog_wait_request would return at once.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_test_request(request: Option<&mut Request>) -> bool {
    request.is_none_or(|request| request.0.is_finished())
}

/// Waits until the write is durable or has failed, and releases the request.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_wait_request(
    request: Option<Box<Request>>,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(version, || Ok(require_pointer("request", request)?.0.wait()?.version.0))
}

/// Starts a transaction, which piecelog_commit or piecelog_abort ends.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_begin_transaction(
    file: Option<&File>,
    mode: c_int,
    transaction: Option<&mut MaybeUninit<Box<Transaction>>>,
) -> Status {
    run_call_into(transaction, || {
        let mode = match mode {
            PIECELOG_MODE_WRITE => TransactionMode::Write,
            PIECELOG_MODE_APPEND => TransactionMode::Append,
            PIECELOG_MODE_REPLACE => TransactionMode::Replace,
            _ => return Err(reject_argument(format!("mode {mode} is not a PIECELOG_MODE value"))),
        };
        Ok(Box::new(Transaction(get_file(file)?.begin_transaction(mode)?)))
    })
}

/// Adds ranges to a transaction, which uploads them in the background.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_transaction_writev(
    transaction: Option<&mut Transaction>,
    ranges: *const Range,
    range_count: usize,
) -> Status {
    let ranges = RangeArray { ranges, range_count };
    run_call(|| require_pointer("transaction", transaction)?.0.write_ranges(&ranges.convert()?))
}

/// Makes the data of a transaction the next version, and releases the transaction.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_commit(
    transaction: Option<Box<Transaction>>,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(version, || {
        Ok(require_pointer("transaction", transaction)?.0.commit()?.version.0)
    })
}

/// Discards the data of a transaction, and releases the transaction.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_abort(transaction: Option<Box<Transaction>>) {
    drop(transaction);
}
