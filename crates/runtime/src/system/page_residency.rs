//! Asks whether ranges of a file are in the page cache.
//!
//! A read with `RWF_NOWAIT` also answers that, but a miss starts the disk read, which would bypass
//! the disk's read limit. `mincore` has no side effect.

use std::{fs, io, ptr};

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::param::page_size;

/// Ranges beyond this offset count as not cached. Files with a read limit are shorter.
const MAPPED_BYTES: usize = 256 << 20;
const PAGES_PER_QUERY: usize = 256;

/// Owns an inaccessible mapping of the file, which takes no memory.
pub(super) struct PageResidency {
    address: usize,
}

impl PageResidency {
    pub(super) fn new(file: &fs::File) -> io::Result<Self> {
        // SAFETY: The kernel chooses an unused address, and nothing accesses the mapping.
        let mapping = unsafe {
            mmap(ptr::null_mut(), MAPPED_BYTES, ProtFlags::empty(), MapFlags::SHARED, file, 0)
        }?;
        Ok(Self { address: mapping as usize })
    }

    pub(super) fn is_cached(&self, (offset, length): (u64, usize)) -> bool {
        let (start, end) = (offset as usize / page_size() * page_size(), offset as usize + length);
        if end > MAPPED_BYTES {
            return false;
        }
        let mut states = [0_u8; PAGES_PER_QUERY];
        (start..end).step_by(PAGES_PER_QUERY * page_size()).all(|start| {
            let length = (end - start).min(PAGES_PER_QUERY * page_size());
            let address = (self.address + start) as *mut _;
            // SAFETY: The range lies within the mapping, and `states` has one byte for each of its pages.
            let result = unsafe { libc::mincore(address, length, states.as_mut_ptr()) };
            result == 0 && states[..length.div_ceil(page_size())].iter().all(|state| state & 1 != 0)
        })
    }
}

impl Drop for PageResidency {
    fn drop(&mut self) {
        // SAFETY: `new` created this mapping, and no reference points into it.
        let _ = unsafe { munmap(self.address as *mut _, MAPPED_BYTES) };
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_query_does_not_load_pages() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(64 << 20).unwrap();
        file.write_all_at(&[1; 5000], 100).unwrap();
        let residency = PageResidency::new(&file).unwrap();
        let ranges = [(100, 5000), (32 << 20, 10), (32 << 20, 10), (0, 16 << 20), (1 << 40, 1)];
        assert_eq!(
            ranges.map(|range| residency.is_cached(range)),
            [true, false, false, false, false]
        );
    }
}
