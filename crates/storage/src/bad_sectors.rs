//! Takes unreadable sectors out of use.
//!
//! A container in which a piece was found corrupt is read completely before any of its space is
//! reused. If a part stays unreadable, it becomes `Failed`, and the cleaner moves its pieces.
//! Removing the file would let the file system give the sector to the next one. The file is
//! therefore *retired*: it gets another name, and keeps only the blocks around unreadable sectors.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use piecelog_runtime::{File, OpenMode};
use piecelog_segment::{build_numbered_path, parse_numbers, read_with_retries};

use crate::catalog::{ContainerState, SharedCatalog};
use crate::disk::{ContainerName, Disk};
use crate::inventory::list_unsettled_containers;

const RETIRED_EXTENSION: &str = "retired";
/// The unit in which a file is read and kept allocated. Bad sectors tend to be adjacent.
const REGION_BYTES: u64 = 64 << 10;

/// Reads the closed containers that are suspect, and marks those with a bad sector as failed, like
/// the unrecoverable ones.
pub(crate) async fn check_suspect_containers(
    disk: &Arc<Disk>,
    catalog: &SharedCatalog,
) -> io::Result<()> {
    for (id, container) in list_unsettled_containers(catalog, disk) {
        if container.is_unrecoverable {
            if let Some(container) = catalog.lock().containers.get_mut(&id)
                && container.state == ContainerState::Closed
            {
                container.state = ContainerState::Failed;
            }
        } else if container.needs_sector_check && container.state == ContainerState::Closed {
            let file = disk.open_uncached_file(&disk.build_path(container.name)).await?;
            let has_bad_sector = scan_file(disk, &*file).await?.is_some();
            let mut catalog = catalog.lock();
            let container = catalog.get_container_mut(id);
            container.needs_sector_check = false;
            if has_bad_sector {
                tracing::error!(%disk, ?container.name, "a file has a bad sector, and is replaced");
                container.state = ContainerState::Failed;
            }
        }
    }
    Ok(())
}

/// Renames the file of a discarded container. [`shrink_retired_files`] then returns its space.
pub(crate) async fn retire_container(disk: &Disk, name: ContainerName) -> io::Result<()> {
    let number = disk.environment.generate_random();
    let path = build_numbered_path(disk.directory.path(), number, RETIRED_EXTENSION);
    disk.environment.file_system().rename_file(&disk.build_path(name), &path).await
}

/// Frees the readable regions of all retired files, and removes those without a bad sector.
pub(crate) async fn shrink_retired_files(disk: &Disk) -> io::Result<()> {
    let (file_system, directory) = (disk.environment.file_system(), disk.directory.path());
    for number in parse_numbers(&file_system.list_directory(directory).await?, RETIRED_EXTENSION) {
        // A power loss must not restore the name of a container that has holes.
        file_system.sync_directory(directory).await?;
        shrink_file(disk, &build_numbered_path(directory, number, RETIRED_EXTENSION)).await?;
    }
    Ok(())
}

async fn shrink_file(disk: &Disk, path: &Path) -> io::Result<()> {
    let file_system = disk.environment.file_system();
    let file = disk.open_uncached_file(path).await?;
    match scan_file(disk, &*file).await? {
        Some(readable_regions) => {
            let file = file_system.open_file(path, OpenMode::Existing).await?;
            file.deallocate_ranges(readable_regions).await
        }
        None => file_system.remove_file(path).await,
    }
}

/// Returns the readable regions of a file with a bad sector, and otherwise `None`.
async fn scan_file(disk: &Disk, file: &dyn File) -> io::Result<Option<Vec<Range<u64>>>> {
    let (mut readable_regions, mut has_bad_sector) = (Vec::new(), false);
    for offset in (0..file.get_metadata().await?.length).step_by(REGION_BYTES as usize) {
        let _step = disk.scheduler.begin_background_step().await;
        match read_with_retries(file, offset, REGION_BYTES as usize).await {
            Ok(_) => readable_regions.push(offset..offset + REGION_BYTES),
            Err(_) => has_bad_sector = true,
        }
    }
    Ok(has_bad_sector.then_some(readable_regions))
}
