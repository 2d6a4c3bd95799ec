//! Passes the data of a large write to the disk in steps.
//!
//! An fdatasync puts all dirty pages of its file into the disk's queue at once. A small write needs
//! about five disk requests in sequence, and each would wait for all of those pages. Here a writer
//! has only one step in that queue, which keeps it short (`journal/overload.md`).

use std::collections::VecDeque;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};
use std::{fs, io};

use bytes::Bytes;
use parking_lot::Mutex;

use super::file_system::write_buffers;

/// Steps are multiples of this size, so that no page is written twice.
const PAGE_BYTES: usize = 4096;
const MIN_STEP_BYTES: usize = 128 << 10;
const MAX_STEP_BYTES: usize = 4 << 20;
/// A step should take this time plus twice that of the fastest. Less costs bulk throughput.
const TARGET_QUEUEING_DELAY: Duration = Duration::from_micros(1000);

type Write = (u64, Vec<Bytes>);

/// The adaptive step size of all files on one device.
pub(super) struct StepSize {
    byte_count: usize,
    min_latency: Duration,
}

impl Default for StepSize {
    fn default() -> Self {
        Self { byte_count: MIN_STEP_BYTES, min_latency: Duration::MAX }
    }
}

impl StepSize {
    /// Moves an eighth of the way to the size at which the step would have had the target latency.
    fn record_step(&mut self, step_bytes: usize, latency: Duration) {
        self.min_latency = self.min_latency.min(latency);
        let target_latency = 2 * self.min_latency + TARGET_QUEUEING_DELAY;
        let target_bytes = step_bytes as f64 * target_latency.div_duration_f64(latency).min(2.0);
        self.byte_count = ((7 * self.byte_count + target_bytes as usize) / 8)
            .next_multiple_of(PAGE_BYTES)
            .clamp(MIN_STEP_BYTES, MAX_STEP_BYTES);
    }
}

/// Writes each `(offset, buffers)`. The last step is left to the fdatasync that must follow.
/// Without `step_size`, every step has the minimum size.
pub(super) fn write_in_steps(
    file: &fs::File,
    writes: Vec<Write>,
    step_size: Option<&Mutex<StepSize>>,
) -> io::Result<()> {
    let mut writes = VecDeque::from(writes);
    loop {
        let step_bytes = step_size.map_or(MIN_STEP_BYTES, |size| size.lock().byte_count);
        let (mut start, mut end) = (u64::MAX, 0);
        for (offset, buffers) in take_step(&mut writes, step_bytes) {
            start = start.min(offset);
            end = end.max(write_buffers(file, offset, &buffers)?);
        }
        if writes.is_empty() {
            return Ok(());
        }
        let start_time = Instant::now();
        write_back_range(file, start..end)?;
        let latency = start_time.elapsed();
        if let Some(size) = step_size {
            size.lock().record_step(step_bytes, latency);
        }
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
        let file = tempfile::NamedTempFile::new().unwrap();
        write_in_steps(file.as_file(), writes.into(), Some(&Mutex::default())).unwrap();
        assert!(fs::read(&file).unwrap() == content);
    }

    #[test]
    fn three_writers_saturate_a_disk_with_a_short_queue_at_any_latency() {
        for (latency_us, bytes_per_second) in [(20, 6e9), (100, 5e8), (1000, 1e9), (5000, 2e8)] {
            let (base_latency, mut size) = (Duration::from_micros(latency_us), StepSize::default());
            let (mut transfer_time, mut latency) = (Duration::ZERO, Duration::ZERO);
            for _ in 0..200 {
                transfer_time = Duration::from_secs_f64(size.byte_count as f64 / bytes_per_second);
                latency = (base_latency + transfer_time).max(3 * transfer_time);
                size.record_step(size.byte_count, latency);
            }
            assert_eq!(latency, 3 * transfer_time, "the disk is idle at {base_latency:?}");
            assert!(latency < (2 * size.min_latency + TARGET_QUEUEING_DELAY).mul_f64(1.2));
        }
    }
}
