//! Loads a whole segment once many of its small pieces are being read.
//!
//! A scan of a fragmented file needs thousands of pieces of a segment, in no order. Reading the
//! segment takes about as long as a thousand small disk requests.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_runtime::File;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::catalog::Container;
use crate::reader::SpanRead;

const SMALL_PIECE_BYTES: u32 = 16 << 10;
/// A segment is loaded after one read per this many of its bytes within one interval, which bounds
/// the cost if the rest is not needed.
const BYTES_PER_READ: u64 = 48 << 10;
const INTERVAL: Duration = Duration::from_millis(500);
/// A segment that is needed again within this time did not stay in the page cache, so another load
/// would mostly be wasted.
const MIN_RELOAD_INTERVAL: Duration = Duration::from_secs(30);
const LOAD_STEP_BYTES: usize = 2 << 20;

#[derive(Default)]
pub(crate) struct Readahead(Mutex<ReadCounts>);

#[derive(Default)]
struct ReadCounts {
    start_time: Option<Instant>,
    /// The reads of small pieces since `start_time`, by segment sequence.
    by_segment: FxHashMap<u64, u64>,
    load_times: FxHashMap<u64, Instant>,
}

impl Readahead {
    pub fn record_reads(&self, segment: &Container, file: &Arc<dyn File>, reads: &[&SpanRead]) {
        let small_reads = reads.iter().filter(|read| read.piece.info.length <= SMALL_PIECE_BYTES);
        let (read_count, length) = (small_reads.count() as u64, segment.written_bytes);
        if read_count > 0
            && self.0.lock().add_reads(segment.name.sequence, read_count, length / BYTES_PER_READ)
        {
            segment.disk.environment.spawn(load_segment(file.clone(), length)).detach();
        }
    }
}

async fn load_segment(file: Arc<dyn File>, length: u64) -> io::Result<()> {
    for offset in (0..length).step_by(LOAD_STEP_BYTES) {
        file.load_ranges(&[(offset, LOAD_STEP_BYTES.min((length - offset) as usize))]).await?;
    }
    Ok(())
}

impl ReadCounts {
    /// Returns whether these reads make the count reach `threshold`, unless the segment was just loaded.
    fn add_reads(&mut self, sequence: u64, read_count: u64, threshold: u64) -> bool {
        if self.start_time.is_none_or(|time| time.elapsed() >= INTERVAL) {
            self.start_time = Some(Instant::now());
            self.by_segment.clear();
            self.load_times.retain(|_, time| time.elapsed() < MIN_RELOAD_INTERVAL);
        }
        let count = self.by_segment.entry(sequence).or_default();
        *count += read_count;
        let is_due = (1..=*count).contains(&threshold) && !self.load_times.contains_key(&sequence);
        if is_due {
            self.load_times.insert(sequence, Instant::now());
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_frequent_reads_load_a_segment_and_only_once_per_reload_interval() {
        for (pause, expected_load_count) in
            [(Duration::ZERO, 1), (INTERVAL / 10, 2), (INTERVAL / 2, 0)]
        {
            let (mut counts, mut load_count) = (ReadCounts::default(), 0);
            for _ in 0..1000 {
                load_count += u32::from(counts.add_reads(1, 3, 10));
                tokio::time::advance(pause).await;
            }
            assert_eq!(load_count, expected_load_count);
        }
    }
}
