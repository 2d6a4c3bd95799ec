//! Passes the data of a large write to the disk in steps.
//!
//! An fdatasync puts all dirty pages of its file into the disk's queue at once. A small write needs
//! several disk requests in sequence, and each would wait for all of those pages. Here a writer
//! has only one step in that queue, which keeps it short (`journal/decisions/overload.md`).

use std::collections::VecDeque;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::{fs, io};

use bytes::Bytes;

use super::file_system::write_buffers;
use crate::Writeback;

type Write = (u64, Vec<Bytes>);

/// Writes each `(offset, buffers)`. The last step is left to the fdatasync that must follow.
pub(super) fn write_in_steps(
    file: &fs::File,
    writes: Vec<Write>,
    writeback: Writeback,
) -> io::Result<()> {
    let step_bytes = match writeback {
        Writeback::Concurrent => {
            return writes
                .iter()
                .try_for_each(|(offset, buffers)| write_buffers(file, *offset, buffers).map(drop));
        }
        Writeback::Stepped => 128 << 10,
        Writeback::LargeSteps => 1 << 20,
    };
    let mut writes = VecDeque::from(writes);
    loop {
        let (mut start, mut end) = (u64::MAX, 0);
        for (offset, buffers) in take_step(&mut writes, step_bytes) {
            start = start.min(offset);
            end = end.max(write_buffers(file, offset, &buffers)?);
        }
        if writes.is_empty() {
            return Ok(());
        }
        write_back_range(file, start..end)?;
    }
}

/// Removes the first `byte_count` bytes from `writes`, or all if there are fewer.
fn take_step(writes: &mut VecDeque<Write>, mut byte_count: usize) -> Vec<Write> {
    let mut step = Vec::new();
    while byte_count > 0
        && let Some((offset, buffers)) = writes.pop_front()
    {
        let (mut taken, mut rest, mut rest_offset) = (Vec::new(), Vec::new(), offset);
        for mut buffer in buffers {
            let prefix = buffer.split_to(byte_count.min(buffer.len()));
            byte_count -= prefix.len();
            rest_offset += prefix.len() as u64;
            taken.extend((!prefix.is_empty()).then_some(prefix));
            rest.extend((!buffer.is_empty()).then_some(buffer));
        }
        step.push((offset, taken));
        if !rest.is_empty() {
            writes.push_front((rest_offset, rest));
        }
    }
    step
}

/// Passes the dirty pages of a range to the disk without flushing its cache. An error must fail the
/// write, because a later fsync does not report it again.
fn write_back_range(file: &fs::File, range: Range<u64>) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let (offset, length) = (range.start as i64, (range.end - range.start) as i64);
    // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_spans_scattered_writes_and_splits_buffers() {
        let mut writes = VecDeque::from([
            (50, vec!["ab".into()]),
            (10, vec!["c".into(), "defg".into(), "h".into()]),
        ]);
        let expected: [Vec<Write>; 2] = [
            vec![(50, vec!["ab".into()]), (10, vec!["c".into(), "de".into()])],
            vec![(13, vec!["fg".into(), "h".into()])],
        ];
        assert_eq!([(); 2].map(|()| take_step(&mut writes, 5)), expected);
        assert!(writes.is_empty());
    }

    #[test]
    fn steps_write_every_byte_to_its_offset() {
        let content: Bytes = (0..2 << 20).map(|index: u32| (index % 251) as u8).collect();
        let writes = [1_500_000..content.len(), 0..5000, 5000..1_500_000].map(|range| {
            let mut rest = content.slice(range.clone());
            (range.start as u64, vec![rest.split_to(100), rest])
        });
        for writeback in [Writeback::Concurrent, Writeback::Stepped, Writeback::LargeSteps] {
            let file = tempfile::NamedTempFile::new().unwrap();
            write_in_steps(file.as_file(), writes.to_vec(), writeback).unwrap();
            assert!(fs::read(&file).unwrap() == content, "{writeback:?}");
        }
    }
}
