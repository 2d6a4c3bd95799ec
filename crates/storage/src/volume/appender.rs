//! Appends batches of pieces to a succession of volumes.
//!
//! The next volume is opened, and a full one sealed, in the background, so that a change of volume
//! adds no fsync to the latency of a put.

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use piecelog_runtime::{Task, Writeback};

use super::lifecycle::OwnedVolume;
use crate::Piece;
use crate::appender::Integrity;
use crate::catalog::SharedCatalog;
use crate::cleaning_policy::select_reusable_volume;
use crate::disk::{Disk, is_out_of_space};
use crate::index::StoredPiece;
use crate::inventory::read_inventory;

/// A writer without puts keeps its volumes while less than this share of one is dead space.
const MAX_IDLE_SLACK_SHARE: f64 = 0.1;

pub(crate) struct VolumeAppender {
    disk: Arc<Disk>,
    catalog: SharedCatalog,
    volume: Option<OwnedVolume>,
    next_volume: Option<Task<io::Result<OwnedVolume>>>,
    sealing_tasks: Vec<Task>,
}

impl VolumeAppender {
    pub fn new(disk: Arc<Disk>, catalog: SharedCatalog) -> Self {
        Self { disk, catalog, volume: None, next_volume: None, sealing_tasks: Vec::new() }
    }

    /// See `Appender::append_batch`.
    pub async fn append_batch(
        &mut self,
        pieces: &[Piece],
        writeback: Writeback,
        integrity: Integrity,
    ) -> io::Result<Vec<StoredPiece>> {
        let mut has_opened_volume = false;
        loop {
            let mut volume = match self.volume.take() {
                Some(volume) => volume,
                None if has_opened_volume => {
                    let (disk, catalog) = (self.disk.clone(), self.catalog.clone());
                    OwnedVolume::create(disk, catalog, pieces[0].data.len()).await?
                }
                None => {
                    has_opened_volume = true;
                    match self.take_next_volume().await {
                        Some(volume) => volume,
                        None => open_volume(self.disk.clone(), self.catalog.clone()).await?,
                    }
                }
            };
            match volume.append_batch(pieces, writeback, integrity).await {
                Ok(stored_pieces) if stored_pieces.is_empty() => self.start_sealing(volume),
                Ok(stored_pieces) => {
                    if self.next_volume.is_none()
                        && volume.count_free_bytes() < self.disk.options.volume_bytes / 4
                    {
                        let opening = open_volume(self.disk.clone(), self.catalog.clone());
                        self.next_volume = Some(self.disk.environment.spawn(opening));
                    }
                    self.volume = Some(volume);
                    return Ok(stored_pieces);
                }
                Err(error) => {
                    if is_out_of_space(&error) {
                        self.start_sealing(volume)
                    } else {
                        volume.mark_failed()
                    }
                    return Err(error);
                }
            }
        }
    }

    /// The error of the next volume may be long outdated, so it does not fail a put.
    async fn take_next_volume(&mut self) -> Option<OwnedVolume> {
        self.next_volume.take()?.await.ok()
    }

    fn start_sealing(&mut self, volume: OwnedVolume) {
        self.sealing_tasks.retain_mut(|task| task.now_or_never().is_none());
        self.sealing_tasks.push(self.disk.environment.spawn_computation(volume.seal()));
    }

    /// Seals the volumes whose dead space would otherwise never return to the file system.
    pub async fn release_unused_space(&mut self) {
        let max_slack_bytes = self.disk.options.volume_bytes as f64 * MAX_IDLE_SLACK_SHARE;
        let has_slack = |volume: &mut OwnedVolume| {
            self.catalog.lock().containers[&volume.id].count_slack_bytes() as f64 > max_slack_bytes
        };
        let volume = self.volume.take_if(has_slack);
        for volume in [volume, self.take_next_volume().await].into_iter().flatten() {
            self.start_sealing(volume);
        }
    }
}

/// Reopens the volume with the most dead space, or creates one if none has enough.
async fn open_volume(disk: Arc<Disk>, catalog: SharedCatalog) -> io::Result<OwnedVolume> {
    while let Some(id) = read_inventory(&catalog, &disk, select_reusable_volume) {
        let catalog = catalog.clone();
        let acquisition = async move { OwnedVolume::acquire(&catalog, id, true).await };
        match disk.environment.spawn_computation(acquisition).await {
            Ok(Some(volume)) => return Ok(volume),
            Ok(None) => {}
            Err(error) => {
                tracing::warn!(%disk, %error, "failed to reopen a volume");
                break;
            }
        }
    }
    OwnedVolume::create(disk, catalog, 0).await
}
