//! Records, outside the log's directory, how far the log reaches.
//!
//! Replay cannot tell a log that was shortened or restored from one that simply ends there. The
//! watermark is a lower bound, so a failed write of it only leaves a weaker one.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::checksum::compute_checksum;
use piecelog_proto::codec;
use piecelog_runtime::{Environment, File, FileMetadata, OpenMode};
use piecelog_segment::{ALIGNMENT_BYTES, SegmentDirectory, SegmentWriter};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify};

const MAGIC: [u8; 8] = *b"PLWATERM";
const FILE_NAME: &str = "log-watermark";
/// An empty file among the segments that never changes, so that a copy alters its ctime.
const SENTINEL_NAME: &str = "sentinel";
const WRITE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Watermark {
    /// The number of a durable batch, and the sequence number and file length of its segment.
    pub batch_number: u64,
    segment_sequence: u64,
    segment_length: u64,
    sentinel_change_time_ns: Option<i64>,
    /// Follows the checksum of the other fields, where releases before format 5 ignore it.
    #[serde(skip)]
    stamps: FileStamps,
}

/// Reveals an incremental restore, which leaves the sentinel alone because that never changes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct FileStamps {
    watermark_creation_id: Option<u64>,
    segment: Option<SegmentStamp>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct SegmentStamp {
    creation_id: u64,
    /// A ctime after the last change of the file that was no write, such as its rename.
    change_time_ns: i64,
}

impl SegmentStamp {
    fn new(FileMetadata { creation_id, change_time_ns, .. }: FileMetadata) -> Self {
        Self { creation_id, change_time_ns }
    }

    /// A write sets the mtime to the ctime, whereas a restore in place then sets that of the backup.
    fn is_restored(&self, file: FileMetadata) -> bool {
        file.creation_id != self.creation_id
            || file.change_time_ns > self.change_time_ns.max(file.modification_time_ns)
    }
}

fn append_checksum(block: &mut Vec<u8>) {
    block.extend(compute_checksum(block).to_le_bytes());
}

/// Removes a value and the checksum of all of `block` up to its end from `rest`, a suffix of `block`.
fn take_checked<T: DeserializeOwned>(block: &[u8], rest: &mut &[u8]) -> Option<T> {
    let value = codec::compact::take(rest).ok()?;
    let checksum = compute_checksum(&block[..block.len() - rest.len()]);
    *rest = rest.strip_prefix(&checksum.to_le_bytes())?;
    Some(value)
}

impl Watermark {
    fn encode_block(&self) -> Vec<u8> {
        let mut block = codec::compact::encode(&(MAGIC, self));
        append_checksum(&mut block);
        block.extend(codec::compact::encode(&self.stamps));
        append_checksum(&mut block);
        block.resize(ALIGNMENT_BYTES as usize, 0);
        block
    }

    fn decode_block(block: &[u8]) -> Option<Self> {
        let mut rest = block;
        let (magic, watermark): ([u8; 8], _) = take_checked(block, &mut rest)?;
        let stamps = take_checked(block, &mut rest).unwrap_or_default();
        (magic == MAGIC).then_some(Self { stamps, ..watermark })
    }
}

pub(super) struct WatermarkFile {
    environment: Environment,
    directory: PathBuf,
    /// The file is overwritten in place, which needs no free space.
    file: Mutex<Option<Arc<dyn File>>>,
    sentinel: Mutex<Option<Arc<dyn File>>>,
    latest: parking_lot::Mutex<Watermark>,
    batch_recorded: Notify,
}

impl WatermarkFile {
    /// Also returns the watermark in `directory`, unless that is missing or damaged.
    pub async fn open(
        environment: &Environment,
        directory: &Path,
        segments: &SegmentDirectory,
    ) -> io::Result<(Self, Option<Watermark>)> {
        let sentinel = match create_file(environment, segments.path(), SENTINEL_NAME).await {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => None,
            file => Some(file?),
        };
        let sentinel_change_time_ns = match &sentinel {
            Some(file) => Some(file.get_metadata().await?.change_time_ns),
            None => None,
        };
        let (path, mut stamps) = (directory.join(FILE_NAME), FileStamps::default());
        let stored = match environment.file_system().open_file(&path, OpenMode::Existing).await {
            Ok(file) => {
                file.wait_for_direct_writer().await?;
                stamps.watermark_creation_id = Some(file.get_metadata().await?.creation_id);
                let file = piecelog_segment::SalvagingFile::new(file);
                Watermark::decode_block(&file.read_at(0, ALIGNMENT_BYTES as usize).await?)
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => return Err(error),
        };
        let file = Self {
            environment: environment.clone(),
            directory: directory.to_owned(),
            file: Mutex::default(),
            sentinel: sentinel.into(),
            latest: Watermark { sentinel_change_time_ns, stamps, ..Watermark::default() }.into(),
            batch_recorded: Notify::new(),
        };
        Ok((file, stored))
    }

    /// Returns whether `segments`, which end with `last_batch_number`, are the log that had reached
    /// the watermark `stored`.
    pub async fn is_log_complete(
        &self,
        stored: Watermark,
        segments: &SegmentDirectory,
        last_batch_number: u64,
    ) -> io::Result<bool> {
        let is_segment_changed = match segments.open_segment_file(stored.segment_sequence).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            file => {
                let metadata = file?.get_metadata().await?;
                metadata.length < stored.segment_length
                    || stored.stamps.segment.is_some_and(|stamp| stamp.is_restored(metadata))
            }
        };
        let Watermark { sentinel_change_time_ns: time_ns, stamps, .. } = *self.latest.lock();
        let stored_id = stored.stamps.watermark_creation_id;
        let is_copy = stored.sentinel_change_time_ns.is_some_and(|time| Some(time) != time_ns)
            || stored_id.is_some_and(|id| Some(id) != stamps.watermark_creation_id);
        Ok(last_batch_number >= stored.batch_number && !is_segment_changed && !is_copy)
    }

    /// Notes the last batch of `segment`, which is durable. If a deletion or truncation of the
    /// segment would otherwise go unnoticed, it waits until the watermark is stored.
    pub async fn record_batch(&self, batch_number: u64, segment: &SegmentWriter) {
        let watermark = *self.latest.lock();
        let is_covered = watermark.segment_sequence == segment.sequence()
            && watermark.segment_length >= segment.end_offset();
        if is_covered {
            self.latest.lock().batch_number = batch_number;
            return self.batch_recorded.notify_one();
        }
        let metadata = segment.file().get_metadata().await.ok();
        {
            let mut latest = self.latest.lock();
            (latest.batch_number, latest.segment_sequence) = (batch_number, segment.sequence());
            latest.segment_length = metadata.map_or(segment.end_offset(), |file| file.length);
            latest.stamps.segment = metadata.map(SegmentStamp::new);
        }
        self.store_latest().await;
    }

    /// Returns the sentinel's ctime if it has changed, as by `chmod`. A deleted sentinel is created
    /// again, which changes its ctime too.
    pub async fn find_sentinel_change(&self, segments: &SegmentDirectory) -> Option<i64> {
        let mut sentinel = self.sentinel.lock().await;
        if let Some(file) = sentinel.as_ref().filter(|file| file.check_linked().is_ok())
            && self.is_sentinel_time(file.get_metadata().await.ok()?.change_time_ns)
        {
            return None;
        }
        let file = create_file(&self.environment, segments.path(), SENTINEL_NAME).await.ok()?;
        let time_ns = sentinel.insert(file).get_metadata().await.ok()?.change_time_ns;
        (!self.is_sentinel_time(time_ns)).then_some(time_ns)
    }

    fn is_sentinel_time(&self, time_ns: i64) -> bool {
        self.latest.lock().sentinel_change_time_ns == Some(time_ns)
    }

    /// Stores `time_ns` together with the last batch, whose number reveals any earlier restore.
    pub async fn accept_sentinel_change(&self, time_ns: i64, segments: &SegmentDirectory) {
        // The same cause has usually changed the ctime of the segment.
        let sequence = self.latest.lock().segment_sequence;
        if let Ok(file) = segments.open_segment_file(sequence).await
            && let Ok(metadata) = file.get_metadata().await
            && let mut latest = self.latest.lock()
            && latest.segment_sequence == sequence
        {
            latest.stamps.segment = Some(SegmentStamp::new(metadata));
        }
        self.latest.lock().sentinel_change_time_ns = Some(time_ns);
        // Until the first batch, which stores the watermark, the last number is only on the disk.
        if self.latest.lock().batch_number > 0 {
            self.store_latest().await;
        }
    }

    pub async fn run_updates(self: Arc<Self>) {
        loop {
            self.batch_recorded.notified().await;
            self.store_latest().await;
            tokio::time::sleep(WRITE_INTERVAL).await;
        }
    }

    async fn store_latest(&self) {
        let mut slot = self.file.lock().await;
        let write = async {
            let file = match slot.take().filter(|file| file.check_linked().is_ok()) {
                Some(file) => file,
                None => {
                    let file = create_file(&self.environment, &self.directory, FILE_NAME).await?;
                    let creation_id = file.get_metadata().await?.creation_id;
                    self.latest.lock().stamps.watermark_creation_id = Some(creation_id);
                    file
                }
            };
            let block = self.latest.lock().encode_block();
            slot.insert(file).write_direct_at(0, vec![block.into()]).await
        };
        if let Err(error) = write.await {
            tracing::warn!(%error, "cannot store the watermark of the write-ahead log");
        }
    }
}

/// Opens or durably creates the file `name`.
async fn create_file(
    environment: &Environment,
    directory: &Path,
    name: &str,
) -> io::Result<Arc<dyn File>> {
    let file_system = environment.file_system();
    let file = file_system.open_file(&directory.join(name), OpenMode::Create).await?;
    file_system.sync_directory(directory).await.map(|()| file)
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "the tests stand for backup tools")]
mod tests {
    use std::fs;

    use piecelog_segment::Durability;

    use super::*;

    /// Returns whether a start accepts the log after `change_files` has got the paths of its segment
    /// and of its watermark.
    async fn is_complete_after(change_files: impl FnOnce(&Path, &Path), is_noticed: bool) -> bool {
        let (environment, root) =
            (Environment::from_current_runtime(), tempfile::tempdir().unwrap());
        let (segments, _) =
            SegmentDirectory::open(&environment, &root.path().join("wal")).await.unwrap();
        let open =
            async || WatermarkFile::open(&environment, root.path(), &segments).await.unwrap();
        let (watermarks, mut segment) = (open().await.0, segments.create_segment().await.unwrap());
        segment.append(vec!["batch".into()], Durability::Direct).await.unwrap();
        watermarks.record_batch(1, &segment).await;
        // The resolution of ctime is one kernel tick.
        tokio::time::sleep(Duration::from_millis(20)).await;
        segment.append(vec!["batch".into()], Durability::Direct).await.unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
        change_files(
            &segments.build_segment_path(segment.sequence()),
            &root.path().join(FILE_NAME),
        );
        if is_noticed {
            let time_ns = watermarks.find_sentinel_change(&segments).await.unwrap();
            watermarks.accept_sentinel_change(time_ns, &segments).await;
        }
        drop((watermarks, segment));
        let (watermarks, stored) = open().await;
        watermarks.is_log_complete(stored.unwrap(), &segments, 2).await.unwrap()
    }

    fn replace_file(path: &Path) {
        fs::copy(path, path.with_extension("copy")).unwrap();
        fs::rename(path.with_extension("copy"), path).unwrap();
    }

    fn restore_in_place(path: &Path) {
        let modification_time = fs::metadata(path).unwrap().modified().unwrap();
        fs::write(path, fs::read(path).unwrap()).unwrap();
        fs::File::open(path).unwrap().set_modified(modification_time).unwrap();
    }

    #[tokio::test]
    async fn a_restore_of_only_the_changed_files_is_detected() {
        assert!(is_complete_after(|_, _| (), false).await);
        assert!(!is_complete_after(|segment, _| replace_file(segment), false).await);
        assert!(!is_complete_after(|_, watermark| replace_file(watermark), false).await);
        assert!(!is_complete_after(|segment, _| restore_in_place(segment), false).await);
    }

    /// A known bug. The replay at a start also gives the segment such times before they are checked.
    #[tokio::test]
    #[should_panic(expected = "the restore is not detected")]
    async fn a_restore_in_place_that_sets_no_times_is_detected() {
        let overwrite = |path: &Path, _: &Path| fs::write(path, fs::read(path).unwrap()).unwrap();
        assert!(!is_complete_after(overwrite, false).await, "the restore is not detected");
    }

    #[tokio::test]
    async fn a_change_of_modes_that_the_node_has_noticed_is_no_restore() {
        let change_modes = |segment: &Path, watermark: &Path| {
            for path in [segment, watermark, &segment.with_file_name(SENTINEL_NAME)] {
                fs::set_permissions(path, fs::metadata(path).unwrap().permissions()).unwrap();
            }
        };
        assert!(is_complete_after(change_modes, true).await);
    }

    #[test]
    fn a_block_without_stamps_is_decoded() {
        let mut block = codec::compact::encode(&(MAGIC, 7_u64, 1_u64, 4096_u64, Some(5_i64)));
        append_checksum(&mut block);
        block.resize(ALIGNMENT_BYTES as usize, 0);
        let watermark = Watermark::decode_block(&block).unwrap();
        assert!(watermark.batch_number == 7 && watermark.stamps.segment.is_none());
    }
}
