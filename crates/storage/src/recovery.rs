//! Rebuilds the catalog from the containers of all disks.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use futures::{StreamExt, stream};
use piecelog_proto::disks::DiskStatus;
use piecelog_runtime::Environment;

use crate::StoreOptions;
use crate::catalog::{ContainerState, SharedCatalog, count_used_bytes};
use crate::disk::{ContainerKind, ContainerName, Disk};
use crate::health::{is_disk_failure, report_slow_opening, report_unusable_disk};
use crate::index::{ContainerId, Location, StoredPiece};
use crate::reader::{ReadSource, read_pieces};
use crate::segment::recovery::read_segment;
use crate::volume::layout::Layout;
use crate::volume::lifecycle::OwnedVolume;
use crate::volume::recovery::VolumeLoader;
use crate::volume::state::Volume;

const MAX_CONCURRENT_CONTAINER_COUNT: usize = 8;
const MAX_PENDING_PIECE_COUNT: usize = 1 << 20;

/// What the file of a container holds. `Container` describes the sizes.
#[derive(Default)]
pub(crate) struct ContainerContent {
    pub allocated_bytes: u64,
    pub overhead_bytes: u64,
    pub written_bytes: u64,
    /// Their container ID is not set.
    pub pieces: Vec<StoredPiece>,
    /// The subset of `pieces` that is known to be corrupt.
    pub corrupt_pieces: Vec<StoredPiece>,
    pub has_lost_pieces: bool,
    /// Whether the file must not be written again.
    pub has_failed: bool,
    /// For a volume, the put number of each of `pieces`.
    pub put_numbers: Vec<u64>,
    pub layout: Option<Layout>,
    pub open_volume: Option<Volume>,
}

#[derive(Default)]
pub(crate) struct RecoveredStore {
    pub catalog: SharedCatalog,
    pub disks: Vec<Arc<Disk>>,
    /// The caller must seal them.
    pub open_volumes: Vec<OwnedVolume>,
    pub unusable_disks: Vec<DiskStatus>,
}

/// After a disk has failed, recovery starts again without it, because its pieces may already have
/// displaced those of other disks from the index.
pub(crate) async fn recover_store(
    environment: &Environment,
    directories: &[PathBuf],
    options: &StoreOptions,
) -> io::Result<RecoveredStore> {
    let (mut store, mut directories) = (RecoveredStore::default(), directories.to_vec());
    // The time in microseconds exceeds the put numbers of a disk that is absent now and returns later.
    let last_put_number = Arc::new(AtomicU64::new(environment.get_unix_ms() * 1000));
    while let Some(path) = directories.get(store.disks.len()) {
        let recovery = async {
            let (disk, names) =
                Disk::open(environment, path, options.clone(), Arc::clone(&last_put_number))
                    .await?;
            store.open_volumes.extend(recover_disk(&disk, names, &store.catalog).await?);
            io::Result::Ok(disk)
        };
        match report_slow_opening(path, recovery).await {
            Ok(disk) => store.disks.push(disk),
            Err(error) if directories.len() > 1 && is_disk_failure(&error) => {
                let directory = directories.remove(store.disks.len());
                store =
                    RecoveredStore { unusable_disks: store.unusable_disks, ..Default::default() };
                store.unusable_disks.push(report_unusable_disk(&directory, &error));
            }
            Err(error) => return Err(error),
        }
    }
    Ok(store)
}

/// Returns the volumes that are open.
async fn recover_disk(
    disk: &Arc<Disk>,
    names: Vec<ContainerName>,
    catalog: &SharedCatalog,
) -> io::Result<Vec<OwnedVolume>> {
    let reads: Vec<_> = names.iter().map(|&name| read_container(disk, name)).collect();
    let contents = stream::iter(reads).buffered(MAX_CONCURRENT_CONTAINER_COUNT);
    let mut contents = contents.zip(stream::iter(names));
    let mut recovery = Recovery {
        catalog,
        pieces: Vec::new(),
        corrupt_pieces: Vec::new(),
        open_volumes: Vec::new(),
    };
    while let Some((content, name)) = contents.next().await {
        recovery.register_container(disk, name, content?);
        if recovery.pieces.len() >= MAX_PENDING_PIECE_COUNT {
            recovery.index_pieces().await?;
        }
    }
    drop(contents);
    recovery.index_pieces().await?;
    disk.measure_free_space(count_used_bytes(catalog, disk)).await?;
    Ok(recovery.open_volumes)
}

async fn read_container(disk: &Arc<Disk>, name: ContainerName) -> io::Result<ContainerContent> {
    let content = async {
        match name.kind {
            ContainerKind::Segment => read_segment(disk, name.sequence).await,
            ContainerKind::Volume => {
                VolumeLoader::open(disk, name.sequence).await?.read_content().await
            }
        }
    };
    match content.await {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            let layout = (name.kind == ContainerKind::Volume).then(Layout::default);
            Ok(ContainerContent { has_lost_pieces: true, layout, ..ContainerContent::default() })
        }
        result => result,
    }
}

struct Recovery<'a> {
    catalog: &'a SharedCatalog,
    /// The pieces of registered containers that are not in the index yet.
    pieces: Vec<StoredPiece>,
    /// The subset of `pieces` that is known to be corrupt.
    corrupt_pieces: Vec<StoredPiece>,
    open_volumes: Vec<OwnedVolume>,
}

impl Recovery<'_> {
    fn register_container(
        &mut self,
        disk: &Arc<Disk>,
        name: ContainerName,
        content: ContainerContent,
    ) {
        let mut catalog = self.catalog.lock();
        let id = catalog.add_container(disk.clone(), name.sequence, content.layout);
        let container = catalog.get_container_mut(id);
        container.allocated_bytes = content.allocated_bytes;
        container.overhead_bytes = content.overhead_bytes;
        container.written_bytes = content.written_bytes;
        if content.has_lost_pieces {
            tracing::error!(%disk, ?name, "a corrupt file has lost unidentified pieces");
            container.state = ContainerState::Damaged;
        } else if content.has_failed {
            container.state = ContainerState::Failed;
        } else if let Some(volume) = content.open_volume {
            self.open_volumes.push(OwnedVolume::new(self.catalog.clone(), id, volume));
        } else {
            container.state = ContainerState::Closed;
        }
        disk.record_put_number(content.put_numbers.into_iter().max().unwrap_or(0));
        let locate_piece = |piece: StoredPiece| StoredPiece {
            location: Location { container: id, ..piece.location },
            ..piece
        };
        self.pieces.extend(content.pieces.into_iter().map(locate_piece));
        self.corrupt_pieces.extend(content.corrupt_pieces.into_iter().map(locate_piece));
    }

    /// Indexes the pieces in ID order, which avoids several cache misses for each.
    async fn index_pieces(&mut self) -> io::Result<()> {
        self.pieces.sort_unstable_by_key(|piece| (piece.info.id, piece.location));
        let mut duplicates = Vec::new();
        {
            let mut catalog = self.catalog.lock();
            for piece in self.pieces.drain(..) {
                match catalog.index().get(piece.info.id) {
                    Some(_) => duplicates.push(piece),
                    None => catalog.insert_absent_piece(piece),
                }
            }
            self.corrupt_pieces.drain(..).for_each(|piece| catalog.mark_corrupt(&piece));
        }
        // A second record stems from interrupted cleaning, or from the replacement of a corrupt
        // one, which may be either, or of another slot's shard. Reading one container at a time
        // bounds the memory.
        duplicates.sort_unstable_by_key(|piece| piece.location);
        let mut put_numbers = PutNumbers::default();
        for pieces in
            duplicates.chunk_by(|left, right| left.location.container == right.location.container)
        {
            for (result, piece) in
                read_pieces(self.catalog, pieces, ReadSource::Device).await.iter().zip(pieces)
            {
                let indexed =
                    self.catalog.lock().index().get(piece.info.id).expect("it is a duplicate");
                let is_preferred = if indexed.info.shard.or(piece.info.shard).is_none() {
                    result.is_ok()
                } else {
                    put_numbers.read(self.catalog, piece).await?
                        > put_numbers.read(self.catalog, &indexed).await?
                };
                if is_preferred {
                    self.catalog.lock().insert_piece(*piece);
                }
            }
        }
        Ok(())
    }
}

/// The put numbers of the containers that hold conflicting shards, by row offset.
#[derive(Default)]
struct PutNumbers(BTreeMap<ContainerId, BTreeMap<u32, u64>>);

impl PutNumbers {
    /// No shard replaces a copy, so a copy counts as the last put.
    async fn read(&mut self, catalog: &SharedCatalog, piece: &StoredPiece) -> io::Result<u64> {
        if piece.info.shard.is_none() {
            return Ok(u64::MAX);
        }
        let Location { container: id, offset } = piece.location;
        let numbers = self.0.entry(id).or_default();
        if numbers.is_empty() {
            let container = catalog.lock().containers[&id].clone();
            let content = read_container(&container.disk, container.name).await?;
            numbers.extend(
                content.pieces.iter().map(|piece| piece.location.offset).zip(content.put_numbers),
            );
        }
        Ok(numbers.get(&offset).copied().unwrap_or(0))
    }
}
