//! Reads and snapshots.

use std::ffi::c_void;
use std::mem::MaybeUninit;

use piecelog_client::{BufMut, Result, StridedRange, blocking, count_rows};

use crate::arguments::{Output, Text, convert_array, require_pointer, store_output};
use crate::client::{Client, File, get_client, get_file};
use crate::status::{Status, run_call, run_call_into};

/// One pinned version of a file.
pub struct Snapshot(blocking::Snapshot);

/// Asks for `size` bytes at `offset` to be stored at `buffer`.
#[repr(C)]
pub struct ReadRange {
    offset: u64,
    buffer: *mut c_void,
    size: usize,
    /// Receives the number of bytes read.
    byte_count: usize,
}

impl ReadRange {
    fn new(offset: u64, buffer: *mut c_void, size: usize) -> Self {
        Self { offset, buffer, size, byte_count: 0 }
    }

    /// Lets `fill` write to the buffer, and returns the number of bytes that it wrote.
    fn fill_buffer(
        &mut self,
        fill: impl FnOnce(&mut &mut [MaybeUninit<u8>]) -> Result<()>,
    ) -> Result<usize> {
        // SAFETY: Both fields come from a C caller, who passes `size` writable bytes at `buffer`.
        let mut remainder =
            unsafe { convert_array("buffer", self.buffer.cast(), self.size)?.as_mut() };
        fill(&mut remainder)?;
        self.byte_count = self.size - remainder.len();
        Ok(self.byte_count)
    }
}

/// Reads up to `size` bytes of one version. Holes read as zeros, and `byte_count` is short only at
/// the end of the file. With `allow_stale`, the latest version of any replica may be returned.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_read(
    file: Option<&File>,
    offset: u64,
    buffer: *mut c_void,
    size: usize,
    selector: Text,
    allow_stale: bool,
    byte_count: Option<&mut MaybeUninit<usize>>,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(byte_count, || {
        let (file, selector) = (get_file(file)?, selector.decode_selector()?);
        ReadRange::new(offset, buffer, size).fill_buffer(|output| {
            let (selected, read_bytes) = file.copy_range(offset, selector, allow_stale, output)?;
            output.split_off_mut(..read_bytes).expect("the data fits in the buffer");
            store_output(version, selected.0);
            Ok(())
        })
    })
}

/// Keeps a version readable until piecelog_unpin. `version` and `size` describe it.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_pin(
    file: Option<&File>,
    selector: Text,
    snapshot: Option<&mut MaybeUninit<Box<Snapshot>>>,
    version: Option<&mut MaybeUninit<u64>>,
    size: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(snapshot, || {
        Ok(export_snapshot(get_file(file)?.pin(selector.decode_selector()?)?, version, size))
    })
}

/// Like piecelog_pin, for `PATH`, `PATH@SELECTOR` or `DIRECTORY@SELECTOR/PATH`.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_pin_path(
    client: Option<&Client>,
    path: Text,
    snapshot: Option<&mut MaybeUninit<Box<Snapshot>>>,
    version: Option<&mut MaybeUninit<u64>>,
    size: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(snapshot, || {
        Ok(export_snapshot(get_client(client)?.pin(path.decode("path")?)?, version, size))
    })
}

fn export_snapshot(
    snapshot: blocking::Snapshot,
    version: Output<'_, u64>,
    size: Output<'_, u64>,
) -> Box<Snapshot> {
    store_output(version, snapshot.version().0);
    store_output(size, snapshot.size());
    Box::new(Snapshot(snapshot))
}

/// Releases a snapshot and its pin.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_unpin(snapshot: Option<Box<Snapshot>>) {
    drop(snapshot);
}

/// Reads up to `size` bytes of a snapshot.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_read_into(
    snapshot: Option<&Snapshot>,
    offset: u64,
    buffer: *mut c_void,
    size: usize,
    byte_count: Option<&mut MaybeUninit<usize>>,
) -> Status {
    run_call_into(byte_count, || {
        let snapshot = get_snapshot(snapshot)?;
        ReadRange::new(offset, buffer, size)
            .fill_buffer(|output| snapshot.copy_range(offset, size as u64, output).map(drop))
    })
}

/// Reads up to `size` bytes in rows of `length` bytes, of which row i is at `offset + i * stride`.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_read_strided(
    snapshot: Option<&Snapshot>,
    offset: u64,
    length: u64,
    stride: u64,
    buffer: *mut c_void,
    size: usize,
    byte_count: Option<&mut MaybeUninit<usize>>,
) -> Status {
    run_call_into(byte_count, || {
        let rows = StridedRange { offset, length, stride, count: count_rows(size, length)? };
        ReadRange::new(offset, buffer, size)
            .fill_buffer(|output| get_snapshot(snapshot)?.copy_rows(rows, output))
    })
}

/// Reads several ranges of a snapshot, which may overlap and may be in any order.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_readv(
    snapshot: Option<&Snapshot>,
    ranges: *mut ReadRange,
    range_count: usize,
) -> Status {
    run_call(|| {
        // SAFETY: The C caller passes `range_count` initialized, writable ranges.
        let ranges = unsafe { convert_array("ranges", ranges, range_count)?.as_mut() };
        let spans: Vec<_> = ranges.iter().map(|range| (range.offset, range.size as u64)).collect();
        for (range, data) in ranges.iter_mut().zip(get_snapshot(snapshot)?.readv(&spans)?) {
            range.fill_buffer(|output| {
                output.put_slice(&data);
                Ok(())
            })?;
        }
        Ok(())
    })
}

/// Counts the piece spans that a read of the range fetches.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_count_fragments(
    snapshot: Option<&Snapshot>,
    offset: u64,
    length: u64,
    fragment_count: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(fragment_count, || get_snapshot(snapshot)?.count_fragments(offset, length))
}

fn get_snapshot(snapshot: Option<&Snapshot>) -> Result<&blocking::Snapshot> {
    Ok(&require_pointer("snapshot", snapshot)?.0)
}
