//! The memory of one call, which a datatype describes.

use std::{ptr, slice};

use piecelog_client::{Bytes, WriteData};

use crate::layout::{Layout, Run, Runs};

pub struct Buffer {
    /// The offsets are addresses.
    runs: Runs,
}

impl Buffer {
    /// # Safety
    /// `count` copies of `layout` at `address` must be valid memory while the result exists, and
    /// writable for [`Self::create_filler`].
    pub unsafe fn new(address: *const u8, count: i64, layout: &Layout) -> Self {
        let displacement = address.expose_provenance() as i64;
        Self { runs: layout.select_runs(displacement, 0, count * layout.count_bytes()) }
    }

    pub fn count_bytes(&self) -> i64 {
        self.runs.0.iter().map(|run| run.count_bytes()).sum()
    }

    /// Copies the data only if it is not contiguous.
    pub fn gather_data(&self) -> WriteData<'_> {
        let mut rows = self.list_rows().map(|(pointer, length)| {
            // SAFETY: The caller of `new` guarantees that each row is readable.
            unsafe { slice::from_raw_parts(pointer.cast_const(), length) }
        });
        if let [] | [Run { count: 1, .. }] = self.runs.0[..] {
            return rows.next().unwrap_or_default().into();
        }
        let mut data = Vec::with_capacity(self.count_bytes() as usize);
        rows.for_each(|row| data.extend_from_slice(row));
        Bytes::from(data).into()
    }

    /// Returns a function that stores the data of consecutive ranges of the given lengths, from the
    /// start of the buffer. The remainder of a range stays unchanged, unless it `pads_with_zeros`.
    pub fn create_filler(&self, pads_with_zeros: bool) -> impl FnMut(&[u8], usize) {
        let (mut rows, mut row) = (self.list_rows(), (ptr::null_mut(), 0));
        move |mut data, mut remaining_bytes| {
            while remaining_bytes > 0 {
                if row.1 == 0 {
                    row = rows.next().expect("a read returns at most the requested bytes");
                }
                let length = row.1.min(remaining_bytes);
                let part;
                (part, data) = data.split_at(length.min(data.len()));
                // SAFETY: The caller of `new` guarantees that each row is writable.
                unsafe {
                    row.0.copy_from_nonoverlapping(part.as_ptr(), part.len());
                    if pads_with_zeros {
                        row.0.add(part.len()).write_bytes(0, length - part.len());
                    }
                }
                row = (row.0.wrapping_add(length), row.1 - length);
                remaining_bytes -= length;
            }
        }
    }

    fn list_rows(&self) -> impl Iterator<Item = (*mut u8, usize)> {
        self.runs.0.iter().flat_map(|run| run.list_rows()).map(|(address, length)| {
            (ptr::with_exposed_provenance_mut(address as usize), length as usize)
        })
    }
}
