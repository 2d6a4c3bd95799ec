//! Creates, reopens, seals and trims volumes, and keeps the catalog consistent with them.
//!
//! Reopening and sealing compute for milliseconds, so callers use `Environment::spawn_computation`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::MutexGuard;
use piecelog_runtime::{OpenMode, Writeback};

use super::format::{BLOCK_BYTES, get_block_offset};
use super::recovery::VolumeLoader;
use super::state::Volume;
use crate::Piece;
use crate::appender::Integrity;
use crate::catalog::{ContainerState, SharedCatalog};
use crate::disk::{Disk, is_out_of_resources, is_out_of_space};
use crate::index::{ContainerId, StoredPiece};

/// The delay before sealing is tried again on a full file system.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The extents that one step of background work returns to the file system.
const EXTENTS_PER_STEP: usize = 16;
/// Sealing updates this many pieces at a time, so that a put waits at most about 50 µs for the lock.
const MOVES_PER_LOCK: usize = 16;

/// A volume whose container is `Open` on behalf of one task.
pub(crate) struct OwnedVolume {
    catalog: SharedCatalog,
    pub id: ContainerId,
    volume: Volume,
    is_reopened: bool,
}

impl OwnedVolume {
    pub fn new(catalog: SharedCatalog, id: ContainerId, volume: Volume) -> Self {
        Self { catalog, id, volume, is_reopened: false }
    }

    /// Durably creates an open volume in which a piece of `piece_bytes` fits.
    pub async fn create(
        disk: Arc<Disk>,
        catalog: SharedCatalog,
        piece_bytes: usize,
    ) -> io::Result<Self> {
        let (file_system, files) = (disk.environment.file_system(), &disk.volume_files);
        let sequence = files.allocate_sequence();
        let mut path = files.build_temporary_path(sequence);
        let file = file_system.open_file(&path, OpenMode::Create).await?;
        let mut volume = Volume::new(disk.clone(), file, sequence, piece_bytes);
        let creation = async {
            volume.write_directory(true).await?;
            file_system.rename_file(&path, &files.build_path(sequence)).await?;
            path = files.build_path(sequence);
            file_system.sync_directory(disk.directory.path()).await
        };
        if let Err(error) = creation.await {
            file_system.remove_file(&path).await?;
            return Err(error);
        }
        volume.reset_free_space();
        disk.preallocate_file(&*volume.file, get_block_offset(volume.block_count)).await;
        let id = catalog.lock().add_container(disk.clone(), sequence, Some(volume.layout.clone()));
        catalog.lock().get_container_mut(id).is_allocation_stale = true;
        Ok(Self::new(catalog, id, volume))
    }

    /// Takes a sealed volume, and makes the deletes and releases in it durable. Their blocks are
    /// then free. Returns `None` if another task owns the volume.
    pub async fn acquire(
        catalog: &SharedCatalog,
        id: ContainerId,
        is_open: bool,
    ) -> io::Result<Option<Self>> {
        let Some(container) = catalog.lock().acquire_container(id) else { return Ok(None) };
        catalog.lock().get_container_mut(id).rewrite_count += 1;
        let acquisition = async {
            let loader = VolumeLoader::open(&container.disk, container.name.sequence).await?;
            let mut owned = Self::new(catalog.clone(), id, loader.load_sealed().await?);
            // The loader uses an older directory if the latest one has become corrupt.
            if owned.volume.layout.row_blocks != catalog.lock().get_layout_mut(id).row_blocks {
                return Err(io::Error::other(format!(
                    "{:?} has lost its latest directory",
                    container.name
                )));
            }
            owned.remove_dead_records();
            owned.volume.write_directory(is_open).await?;
            owned.volume.reset_free_space();
            owned.is_reopened = is_open;
            io::Result::Ok(owned)
        };
        let result = acquisition.await;
        let mut catalog = catalog.lock();
        let current = catalog.get_container_mut(id);
        current.rewrite_count += 1;
        match &result {
            Ok(_) if is_open => current.written_bytes = container.live_bytes,
            Ok(_) => {}
            // A volume that is open on the disk and has no batches is read like a sealed one.
            Err(error) if is_out_of_space(error) || is_out_of_resources(error) => {
                current.state = ContainerState::Closed;
                current.postpone_maintenance();
            }
            Err(_) => current.state = ContainerState::Failed,
        }
        result.map(Some)
    }

    pub fn count_free_bytes(&self) -> u64 {
        self.volume.count_free_bytes()
    }

    fn remove_dead_records(&mut self) {
        self.volume.layout = self.catalog.lock().get_layout_mut(self.id).clone();
        let Volume { disk, records, layout, .. } = &mut self.volume;
        records.retain(|record| layout.is_indexed(&record.entry.locate_in(self.id)));
        let block_count: usize =
            records.iter_mut().map(|record| record.clear_released(layout)).sum();
        disk.volume_counters.lock().released_bytes += (block_count * BLOCK_BYTES) as u64;
    }

    /// Durably writes a prefix of `pieces`, which is empty if the volume is full. The caller must add
    /// the result to the catalog before it seals the volume.
    pub async fn append_batch(
        &mut self,
        pieces: &[Piece],
        writeback: Writeback,
        integrity: Integrity,
    ) -> io::Result<Vec<StoredPiece>> {
        let free_bytes = self.count_free_bytes();
        let result = self.volume.append_batch(pieces, writeback, integrity).await;
        let mut catalog = self.catalog.lock();
        let container = catalog.get_container_mut(self.id);
        let written_bytes = free_bytes - self.count_free_bytes();
        container.written_bytes += written_bytes;
        container.is_allocation_stale = true;
        container.check_recoverable()?;
        let records = &self.volume.records[self.volume.records.len() - result?..];
        let layout = catalog.get_layout_mut(self.id);
        layout.row_blocks.extend(&self.volume.layout.row_blocks[layout.row_blocks.len()..]);
        records.iter().for_each(|record| record.mark_released(layout));
        let shards = pieces[..records.len()].iter().filter(|piece| piece.shard.is_some());
        let mut counters = self.volume.disk.volume_counters.lock();
        counters.shard_bytes += shards.map(|piece| piece.data.len() as u64).sum::<u64>();
        counters.reused_bytes += if self.is_reopened { written_bytes } else { 0 };
        Ok(records.iter().map(|record| record.entry.locate_in(self.id)).collect())
    }

    /// Gives up a volume after an I/O error. The cleaner moves its pieces (I7).
    pub fn mark_failed(self) {
        self.catalog.lock().get_container_mut(self.id).state = ContainerState::Failed;
    }

    /// Replaces the headers with a table, so that a restart reads only the directory.
    pub async fn seal(mut self) {
        // The rewrite never ends, because the container is replaced or fails.
        self.catalog.lock().get_container_mut(self.id).rewrite_count += 1;
        self.remove_dead_records();
        let originals = self.volume.list_pieces(self.id);
        if let Err(error) = self.write_sealed_metadata().await {
            tracing::warn!(disk = %self.volume.disk, %error, "failed to seal a volume");
            return self.mark_failed();
        }
        // The rows have moved. Until every piece refers to the new table, the file is two
        // containers, and the blocks of the old rows stay unchanged.
        let Volume { disk, sequence, layout, .. } = &self.volume;
        let id = self.catalog.lock().add_container(disk.clone(), *sequence, Some(layout.clone()));
        let moves = Vec::from_iter(originals.into_iter().zip(self.volume.list_pieces(id)));
        for page in moves.chunks(MOVES_PER_LOCK) {
            let mut catalog = self.catalog.lock();
            catalog.move_rows(page);
            MutexGuard::unlock_fair(catalog);
        }
        let mut catalog = self.catalog.lock();
        let previous = catalog.remove_container(self.id);
        let container = catalog.get_container_mut(id);
        container.written_bytes = previous.written_bytes + self.count_free_bytes();
        (container.allocated_bytes, container.is_allocation_stale) =
            (previous.allocated_bytes, true);
        container.overhead_bytes = self.volume.count_metadata_bytes();
        container.state = ContainerState::Closed;
        container.needs_sector_check |= previous.needs_sector_check;
        if previous.is_unrecoverable {
            catalog.mark_unrecoverable(id, &"it was deleted or corrupt before it was sealed");
        }
    }

    /// Waits for space on a full file system, where the cleaner could not move the pieces either.
    async fn write_sealed_metadata(&mut self) -> io::Result<()> {
        let mut has_table = false;
        loop {
            let result = match has_table {
                false => self.volume.write_table().await,
                true => self.volume.write_directory(false).await,
            };
            match result {
                Ok(()) if !has_table => has_table = true,
                Err(error) if is_out_of_space(&error) => tokio::time::sleep(RETRY_DELAY).await,
                result => return result,
            }
        }
    }

    /// Returns the free blocks of a volume that was acquired as sealed to the file system.
    pub async fn trim(self) -> io::Result<()> {
        let Volume { disk, file, .. } = &self.volume;
        let extents = self.volume.list_free_extents().into_iter();
        let ranges = Vec::from_iter(
            extents.map(|extent| get_block_offset(extent.start)..get_block_offset(extent.end)),
        );
        let free_bytes: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        let used_bytes = get_block_offset(self.volume.block_count) - free_bytes;
        let deallocation = async {
            for ranges in ranges.chunks(EXTENTS_PER_STEP) {
                let _step = disk.scheduler.begin_background_step().await;
                file.deallocate_ranges(ranges.to_vec()).await?;
            }
            file.get_metadata().await
        };
        let result = deallocation.await;
        let mut catalog = self.catalog.lock();
        let container = catalog.get_container_mut(self.id);
        (container.state, container.is_allocation_stale) = (ContainerState::Closed, true);
        let allocated_bytes =
            result.inspect_err(|_| container.postpone_maintenance())?.allocated_bytes;
        disk.volume_counters.lock().trimmed_bytes +=
            container.allocated_bytes.saturating_sub(allocated_bytes);
        container.allocated_bytes = allocated_bytes;
        // What the file system keeps for its own metadata is no reason to trim again.
        container.overhead_bytes = self.volume.count_metadata_bytes()
            + container.allocated_bytes.saturating_sub(used_bytes);
        Ok(())
    }
}
