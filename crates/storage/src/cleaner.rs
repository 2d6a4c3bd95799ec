//! Reclaims the space of deleted pieces on one disk, and manages its pool of free files.
//!
//! The cleaner has its own open segment, which separates the pieces that have survived from new,
//! mostly short-lived ones. A segment is discarded only after the copies of its pieces are durable.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::appender::Appender;
use crate::catalog::{
    ITEMS_PER_LOCK, SegmentState, SharedCatalog, count_used_bytes, list_segments,
};
use crate::cleaning_policy::{Pace, select_empty_segments, select_victims};
use crate::disk::{Disk, RESERVED_FILE_COUNT};
use crate::index::{SegmentId, StoredPiece};
use crate::reader::read_pieces;
use crate::recovery::read_footer;

const RETRY_DELAY: Duration = Duration::from_secs(5);
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Bounds the time for which a slow pace can outlast a rise of the garbage.
const MAX_PAUSE: Duration = Duration::from_millis(30);
/// No further segment is started once the pace is this old.
const MAX_PACE_AGE: Duration = Duration::from_secs(1);

pub(crate) struct Cleaner {
    disk: Arc<Disk>,
    catalog: SharedCatalog,
    is_idle: AtomicBool,
}

impl Cleaner {
    pub fn new(disk: Arc<Disk>, catalog: SharedCatalog) -> Self {
        Self { disk, catalog, is_idle: AtomicBool::new(false) }
    }

    pub async fn run(self) {
        futures::join!(self.run_space_management(), self.run_cleaning());
    }

    async fn run_space_management(&self) {
        let Disk { options, counters, .. } = &*self.disk;
        let sample_count = options.idle_window.div_duration_f64(options.maintenance_interval);
        let mut put_byte_samples = VecDeque::from(vec![0; sample_count as usize]);
        let mut segment_byte_samples = VecDeque::from(vec![0; 2 * sample_count as usize]);
        loop {
            sleep(options.maintenance_interval).await;
            let put_bytes = counters.put_bytes.load(Relaxed);
            put_byte_samples.push_back(put_bytes);
            let recent_bytes = put_bytes - put_byte_samples.pop_front().unwrap_or(0);
            self.is_idle.store(recent_bytes < options.segment_bytes / 2, Relaxed);
            if let Err(error) = self.manage_space(recent_bytes, &mut segment_byte_samples).await {
                tracing::warn!(disk = %self.disk, %error, "failed to manage free segment files");
            }
        }
    }

    /// Recycles empty segments, and keeps free files in proportion to the rate of puts.
    /// `segment_byte_samples` holds the recent total lengths of the segments.
    async fn manage_space(
        &self,
        recent_put_bytes: u64,
        segment_byte_samples: &mut VecDeque<u64>,
    ) -> io::Result<()> {
        let Disk { options, directory, .. } = &*self.disk;
        for id in select_empty_segments(&list_segments(&self.catalog, &self.disk)) {
            self.discard_segment(id).await?;
        }
        let used_bytes = count_used_bytes(&self.catalog, &self.disk);
        let is_file_system_full = self.disk.measure_free_space(used_bytes).await?;
        // Segments empty in bursts. A busy disk keeps the files that it has recently needed, because
        // deleting a file and writing a new one both delay fsyncs.
        let segment_bytes = used_bytes.saturating_sub(directory.count_free_bytes());
        segment_byte_samples.pop_front();
        segment_byte_samples.push_back(segment_bytes);
        let peak_bytes = segment_byte_samples.iter().max().filter(|_| !self.is_idle.load(Relaxed));
        let freed_bytes = peak_bytes.map_or(0, |peak_bytes| peak_bytes - segment_bytes);
        let surplus_bytes =
            if is_file_system_full { 0 } else { freed_bytes.max(recent_put_bytes / 4) };
        let surplus_count = surplus_bytes.div_ceil(options.segment_bytes) as usize;
        directory.trim_pool(RESERVED_FILE_COUNT + surplus_count).await?;
        // A store with few segments gains nothing from cleaning, so it needs no reserve.
        if directory.count_free_files() < RESERVED_FILE_COUNT
            && used_bytes > 4 * options.segment_bytes
            && self.disk.get_free_bytes() > 0
        {
            directory.create_free_file(options.segment_bytes).await?;
            self.disk.counters.written_bytes.fetch_add(options.segment_bytes, Relaxed);
        }
        Ok(())
    }

    async fn discard_segment(&self, id: SegmentId) -> io::Result<()> {
        let mut segment = self.catalog.lock().segments.remove(&id).expect("it was just listed");
        assert_eq!(segment.live_bytes, 0, "segment {} holds live pieces", segment.sequence);
        self.disk.close_file(segment.sequence);
        let is_reusable =
            segment.state == SegmentState::Closed && self.disk.is_full_length(segment.file_length);
        let result = if is_reusable {
            self.disk.directory.recycle_segment(segment.sequence).await
        } else {
            self.disk.directory.remove_segment(segment.sequence).await
        };
        if result.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
            segment.state = SegmentState::Failed;
            segment.retry_time = Instant::now() + RETRY_DELAY;
            self.catalog.lock().segments.insert(id, segment);
        }
        result
    }

    async fn run_cleaning(&self) {
        let mut appender = Appender::new(self.disk.clone(), self.catalog.clone(), None);
        loop {
            if self.clean_segments(&mut appender).await == 0 {
                sleep(self.disk.options.maintenance_interval).await;
            }
        }
    }

    /// Cleans the segments that are due, and returns how many of them became empty.
    async fn clean_segments(&self, appender: &mut Appender) -> usize {
        let disk = &self.disk;
        let segments = list_segments(&self.catalog, disk);
        let live_bytes = segments.iter().map(|(_, segment)| segment.live_bytes).sum();
        let garbage_limit = self.compute_garbage_limit(live_bytes);
        let pace = match self.is_idle.load(Relaxed) {
            true => Pace::CONTINUOUS,
            false => Pace::from_garbage(&segments, garbage_limit),
        };
        let (mut emptied_count, start_time) = (0, Instant::now());
        let victims = select_victims(segments, garbage_limit).into_iter();
        for (id, victim) in victims.take_while(|_| start_time.elapsed() < MAX_PACE_AGE) {
            if let Err(error) = self.clean_segment(appender, id, victim.sequence, pace).await {
                tracing::warn!(%disk, victim.sequence, %error, "failed to clean a segment");
                sleep(WRITE_RETRY_DELAY).await;
                break;
            }
            match self.catalog.lock().segments.get_mut(&id) {
                // It holds a corrupt piece, and stays until that is replaced or deleted.
                Some(segment) if segment.live_bytes > 0 => {
                    segment.retry_time = Instant::now() + RETRY_DELAY;
                }
                _ => emptied_count += 1,
            }
        }
        emptied_count
    }

    /// Returns the garbage to tolerate per live byte. As a busy disk fills, it falls gradually, so
    /// that garbage and free space stay about equal.
    fn compute_garbage_limit(&self, live_bytes: u64) -> f64 {
        let options = &self.disk.options;
        if self.is_idle.load(Relaxed) {
            return options.idle_garbage_ratio;
        }
        let free_ratio = self.disk.get_free_bytes() as f64 / (live_bytes + 1) as f64;
        free_ratio.max(options.idle_garbage_ratio).min(options.busy_garbage_ratio)
    }

    async fn clean_segment(
        &self,
        appender: &mut Appender,
        id: SegmentId,
        sequence: u64,
        pace: Pace,
    ) -> io::Result<()> {
        let (mut step_pieces, mut step_bytes) = (Vec::new(), 0);
        for piece in self.list_pieces(id, sequence).await {
            if self.catalog.lock().is_current(&piece) {
                step_pieces.push(piece);
                step_bytes += u64::from(piece.info.length);
            }
            if step_bytes >= pace.step_bytes {
                let start_time = Instant::now();
                self.move_pieces(appender, std::mem::take(&mut step_pieces)).await?;
                if pace.pause_ratio > 0.0 {
                    sleep(start_time.elapsed().mul_f64(pace.pause_ratio).min(MAX_PAUSE)).await;
                }
                step_bytes = 0;
            }
            tokio::task::consume_budget().await;
        }
        self.move_pieces(appender, step_pieces).await
    }

    /// Returns a superset of the live pieces of a segment.
    async fn list_pieces(&self, id: SegmentId, sequence: u64) -> Vec<StoredPiece> {
        if let Ok(reader) = self.disk.directory.open_segment(sequence).await
            && let Ok(Some(footer)) = read_footer(&reader).await
        {
            return footer.iter().map(|entry| entry.locate_in(id)).collect();
        }
        let (mut pieces, mut cursor) = (Vec::new(), None);
        loop {
            let page: Vec<_> =
                self.catalog.lock().index().iterate_all(cursor).take(ITEMS_PER_LOCK).collect();
            let Some(last_piece) = page.last() else { return pieces };
            cursor = Some(last_piece.info);
            pieces.extend(page.iter().filter(|piece| piece.location.segment == id));
            tokio::task::consume_budget().await;
        }
    }

    /// Copies the intact ones of `originals`, and points the index to the copies.
    async fn move_pieces(
        &self,
        appender: &mut Appender,
        originals: Vec<StoredPiece>,
    ) -> io::Result<()> {
        let results = read_pieces(&self.catalog, &originals).await;
        let (originals, pieces): (Vec<_>, Vec<_>) = (originals.into_iter().zip(results))
            .filter_map(|(original, result)| Some((original, result.ok()?)))
            .unzip();
        let mut moved_count = 0;
        while moved_count < pieces.len() {
            for copy in appender.append_batch(&pieces[moved_count..]).await? {
                let mut catalog = self.catalog.lock();
                if catalog.is_current(&originals[moved_count]) {
                    catalog.insert_piece(copy);
                }
                self.disk.counters.moved_bytes.fetch_add(copy.info.length.into(), Relaxed);
                moved_count += 1;
            }
        }
        Ok(())
    }
}
