//! Moves the live pieces out of sparse segments and failed containers.
//!
//! The cleaner has its own open segment, which separates the pieces that have survived from new,
//! mostly short-lived ones. A container is discarded only after the copies of its pieces are durable.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::disks::WriteCause;
use tokio::time::sleep;

use crate::appender::{Appender, Destination, Integrity, Priority};
use crate::catalog::{Container, ITEMS_PER_LOCK, SharedCatalog};
use crate::cleaning_policy::{select_destination, select_victims};
use crate::disk::Disk;
use crate::index::{ContainerId, StoredPiece};
use crate::inventory::list_unsettled_containers;
use crate::maintenance_timer::wait_for_maintenance;
use crate::reader::{ReadSource, read_pieces};
use crate::segment::recovery::read_footer;

const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The length of the pieces that are read at once. The disk's scheduler divides their writes.
const READ_BYTES: u64 = 2 << 20;

pub(crate) struct Cleaner {
    disk: Arc<Disk>,
    catalog: SharedCatalog,
}

impl Cleaner {
    pub fn new(disk: Arc<Disk>, catalog: SharedCatalog) -> Self {
        Self { disk, catalog }
    }

    pub async fn run(self) {
        let mut appender =
            Appender::new(self.disk.clone(), self.catalog.clone(), Priority::Background, None);
        loop {
            if self.disk.health.has_failed() || self.clean_containers(&mut appender).await == 0 {
                appender.volumes.release_unused_space().await;
                wait_for_maintenance(&self.disk, self.disk.options.maintenance_interval).await;
            }
        }
    }

    /// Cleans the containers that are due, and returns how many of them became empty.
    async fn clean_containers(&self, appender: &mut Appender) -> usize {
        let (disk, mut emptied_count) = (&self.disk, 0);
        let containers = list_unsettled_containers(&self.catalog, disk);
        for (id, victim) in select_victims(containers, &disk.options, disk.get_free_bytes()) {
            if let Err(error) = self.clean_container(appender, id, &victim).await {
                tracing::warn!(%disk, ?victim.name, %error, "failed to clean a file");
                sleep(WRITE_RETRY_DELAY).await;
                break;
            }
            match self.catalog.lock().containers.get_mut(&id) {
                // The pieces have no destination, or one is corrupt and must be replaced or deleted.
                Some(container) if container.live_bytes > 0 => container.postpone_maintenance(),
                _ => emptied_count += 1,
            }
        }
        emptied_count
    }

    async fn clean_container(
        &self,
        appender: &mut Appender,
        id: ContainerId,
        container: &Container,
    ) -> io::Result<()> {
        let mut pieces = Vec::new();
        for piece in self.list_pieces(id, container).await {
            if self.catalog.lock().is_current(&piece) {
                pieces.push(piece);
            }
            tokio::task::consume_budget().await;
        }
        let Some(destination) = select_destination(container, &pieces) else {
            // Otherwise, such segments would be selected again, ahead of those that gain space.
            pieces.iter().for_each(|piece| self.catalog.lock().forget_dead_chunks(piece));
            return Ok(());
        };
        // A batch goes to one kind of container, and a segment of format version 1 has all sizes.
        pieces.sort_by_key(|piece| {
            u64::from(piece.info.length) >= self.disk.options.min_volume_piece_bytes
        });
        let (mut step_pieces, mut step_bytes) = (Vec::new(), 0);
        for piece in pieces {
            step_pieces.push(piece);
            step_bytes += u64::from(piece.info.length);
            if step_bytes >= READ_BYTES {
                self.move_pieces(appender, std::mem::take(&mut step_pieces), destination).await?;
                step_bytes = 0;
            }
        }
        self.move_pieces(appender, step_pieces, destination).await
    }

    /// Returns a superset of the live pieces of a container.
    async fn list_pieces(&self, id: ContainerId, container: &Container) -> Vec<StoredPiece> {
        if !container.is_volume()
            && let Ok(reader) = self.disk.directory.open_segment(container.name.sequence).await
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
            pieces.extend(page.iter().filter(|piece| piece.location.container == id));
            tokio::task::consume_budget().await;
        }
    }

    /// Copies the intact ones of `originals`, and points the index to the copies.
    async fn move_pieces(
        &self,
        appender: &mut Appender,
        mut originals: Vec<StoredPiece>,
        destination: Destination,
    ) -> io::Result<()> {
        originals.retain(|piece| self.catalog.lock().is_current(piece));
        let results = read_pieces(&self.catalog, &originals, ReadSource::Cache).await;
        let (originals, pieces): (Vec<_>, Vec<_>) = (originals.into_iter().zip(results))
            .filter_map(|(original, result)| Some((original, result.ok()?)))
            .unzip();
        let mut moved_count = 0;
        while moved_count < pieces.len() {
            let batch = &pieces[moved_count..];
            for copy in appender.append_batch(batch, destination, Integrity::Intact).await? {
                let mut catalog = self.catalog.lock();
                if catalog.is_current(&originals[moved_count]) {
                    catalog.insert_piece(copy);
                }
                self.disk
                    .count_write(WriteCause::Cleaning, pieces[moved_count].count_retained_bytes());
                moved_count += 1;
            }
        }
        Ok(())
    }
}
