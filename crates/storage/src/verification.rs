//! Verifies what a restart would read: the device instead of the page cache, the files that the
//! directory lists instead of the open ones, and the metadata instead of the index in memory.
//!
//! A container that fails is *unrecoverable*. It takes no further piece, and its pieces count as
//! corrupt until they are stored elsewhere. They are served meanwhile if they are readable.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use tokio::time::{Instant, sleep};

use crate::catalog::{Container, ContainerState, SharedCatalog};
use crate::disk::{Disk, is_out_of_resources};
use crate::health::mark_pieces;
use crate::index::ContainerId;
use crate::inventory::{list_container_names, read_inventory};
use crate::reader::{ReadError, ReadSource, read_pieces};
use crate::segment::recovery::verify_segment;
use crate::volume::recovery::VolumeLoader;
use crate::{PartId, Piece, PieceError};

/// The interval at which a disk's directory is compared with the catalog.
const LISTING_INTERVAL: Duration = Duration::from_secs(10);
/// With many files, the interval is this much for each, which takes about 0.2% of a core.
const LISTING_INTERVAL_PER_FILE: Duration = Duration::from_micros(500);

/// See [`crate::PieceStore::verify_piece`].
pub(crate) async fn verify_piece(
    catalog: &SharedCatalog,
    id: PartId,
    min_time: Instant,
) -> Result<Piece, PieceError> {
    loop {
        let stored_piece = catalog.lock().index().get(id).ok_or(PieceError::NotFound)?;
        let piece = match read_pieces(catalog, &[stored_piece], ReadSource::Device).await.remove(0)
        {
            Ok(piece) => piece,
            Err(ReadError::Failed(error)) => return Err(error),
            Err(ReadError::Moved) => continue,
        };
        let container = stored_piece.location.container;
        let result = verify_container(catalog, container, min_time).await;
        if result.as_ref().is_err_and(is_out_of_resources) {
            return Err(PieceError::Overloaded);
        }
        let mut catalog = catalog.lock();
        if !catalog.is_current(&stored_piece) {
            continue;
        }
        if result.is_err() || catalog.containers[&container].is_unrecoverable {
            catalog.mark_corrupt(&stored_piece);
            let is_timeout = result.is_err_and(|error| error.kind() == io::ErrorKind::TimedOut);
            return Err(if is_timeout { PieceError::TimedOut } else { PieceError::Corrupt });
        }
        catalog.mark_intact(&stored_piece);
        return Ok(piece);
    }
}

/// Marks the container as unrecoverable if its metadata is damaged. It reads nothing if a
/// verification has started since `min_time`.
async fn verify_container(
    catalog: &SharedCatalog,
    id: ContainerId,
    min_time: Instant,
) -> io::Result<()> {
    let get_time = |container: &Container| container.verification_time.clone();
    let Some(verification_time) = catalog.lock().containers.get(&id).map(get_time) else {
        return Ok(());
    };
    let mut verification_time = verification_time.lock().await;
    if *verification_time >= Some(min_time) {
        return Ok(());
    }
    let (container, layout) = {
        let catalog = catalog.lock();
        (catalog.containers.get(&id).cloned(), catalog.get_layout(id).cloned())
    };
    let Some(container) = container.filter(has_stable_metadata) else { return Ok(()) };
    let (disk, sequence, start_time) = (&container.disk, container.name.sequence, Instant::now());
    let verification = async {
        match &layout {
            Some(layout) => VolumeLoader::verify_metadata(disk, sequence, layout).await,
            None => verify_segment(disk, sequence, container.record_end_offset).await,
        }
    };
    match disk.health.limit_verification(verification).await {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            let mut catalog = catalog.lock();
            let current = catalog.containers.get(&id);
            if current.is_some_and(|current| current.rewrite_count == container.rewrite_count) {
                catalog.mark_unrecoverable(id, &error);
            }
            Ok(())
        }
        result => result.map(|()| *verification_time = Some(start_time)),
    }
}

/// The metadata of the other states is known to be damaged, and their pieces are moved anyway.
fn has_stable_metadata(container: &Container) -> bool {
    matches!(container.state, ContainerState::Open | ContainerState::Closed)
        && !container.is_unrecoverable
        && container.rewrite_count.is_multiple_of(2)
}

/// Finds deleted files, and marks the pieces of unrecoverable containers as corrupt.
pub(crate) async fn monitor_containers(disk: Arc<Disk>, catalog: SharedCatalog) {
    let detect = async {
        loop {
            let file_count = read_inventory(&catalog, &disk, |inventory| inventory.container_count);
            sleep(LISTING_INTERVAL.max(LISTING_INTERVAL_PER_FILE * file_count as u32)).await;
            if find_deleted_files(&disk, &catalog).await.is_err() {
                disk.health.request_probe();
            }
        }
    };
    let mark = async {
        loop {
            disk.health.container_losses.notified().await;
            mark_pieces(disk.clone(), catalog.clone(), |container| container.is_unrecoverable)
                .await;
        }
    };
    futures::join!(detect, mark);
}

/// A container's file exists for as long as the catalog has it, so one that the catalog has before and
/// after the listing must be in that.
async fn find_deleted_files(disk: &Arc<Disk>, catalog: &SharedCatalog) -> io::Result<()> {
    let (containers, directory) = (list_container_names(catalog, disk), disk.directory.path());
    let names = disk.environment.file_system().list_directory(directory).await?;
    let paths = FxHashSet::from_iter(names.into_iter().map(|name| directory.join(name)));
    for (id, name) in containers {
        if !paths.contains(&disk.build_path(name)) {
            catalog.lock().mark_unrecoverable(id, &"it has been deleted");
        }
    }
    Ok(())
}
