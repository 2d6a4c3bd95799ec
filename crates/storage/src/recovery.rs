//! Adds the containers of one disk to the catalog, which may already serve the other disks.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, stream};

use crate::catalog::{ContainerState, SharedCatalog};
use crate::disk::{ContainerKind, ContainerName, Disk};
use crate::index::{Location, StoredPiece};
use crate::inventory::count_used_bytes;
use crate::reader::{ReadSource, read_pieces};
use crate::segment::recovery::read_segment;
use crate::volume::layout::Layout;
use crate::volume::lifecycle::OwnedVolume;
use crate::volume::recovery::VolumeLoader;
use crate::volume::state::Volume;

const READER_COUNT: usize = 16;
/// A reader takes up to this many containers at a time.
const MAX_CONTAINERS_PER_READER: usize = 16;
const MAX_PENDING_PIECE_COUNT: usize = 1 << 20;
/// Other tasks run after this many insertions into the index.
const INSERTIONS_PER_STEP: usize = 4096;

/// What the file of a container holds. `Container` describes the sizes.
#[derive(Default)]
pub(crate) struct ContainerContent {
    pub allocated_bytes: u64,
    pub overhead_bytes: u64,
    pub written_bytes: u64,
    /// The container ID of these pieces is not set.
    pub pieces: Vec<StoredPiece>,
    /// The subset of `pieces` that is known to be corrupt.
    pub corrupt_pieces: Vec<StoredPiece>,
    pub has_lost_pieces: bool,
    /// Whether the file must not be written again.
    pub has_failed: bool,
    pub layout: Option<Layout>,
    pub open_volume: Option<Volume>,
}

/// Returns the volumes that are open, which the caller must seal. `step_count` increases whenever
/// the disk has completed some reads.
pub(crate) async fn recover_disk(
    disk: &Arc<Disk>,
    names: Vec<ContainerName>,
    catalog: &SharedCatalog,
    step_count: &Arc<AtomicU64>,
) -> io::Result<Vec<OwnedVolume>> {
    let batch_length = (names.len() / READER_COUNT).clamp(1, MAX_CONTAINERS_PER_READER);
    let batches = Vec::from_iter(names.chunks(batch_length).map(<[_]>::to_vec));
    let reads = stream::iter(batches).map(|names| {
        disk.environment.spawn_synchronous(read_containers(disk.clone(), names, step_count.clone()))
    });
    let mut batches = reads.buffered(READER_COUNT);
    let mut recovery = Recovery {
        catalog,
        step_count,
        pieces: Vec::new(),
        corrupt_pieces: Vec::new(),
        open_volumes: Vec::new(),
    };
    while let Some(contents) = batches.next().await {
        for (name, content) in contents? {
            recovery.register_container(disk, name, content);
        }
        if recovery.pieces.len() >= MAX_PENDING_PIECE_COUNT {
            recovery.index_pieces().await;
        }
    }
    drop(batches);
    recovery.index_pieces().await;
    disk.measure_free_space(count_used_bytes(catalog, disk)).await?;
    Ok(recovery.open_volumes)
}

async fn read_containers(
    disk: Arc<Disk>,
    names: Vec<ContainerName>,
    step_count: Arc<AtomicU64>,
) -> io::Result<Vec<(ContainerName, ContainerContent)>> {
    let mut contents = Vec::new();
    for name in names {
        contents.push((name, read_container(&disk, name).await?));
        step_count.fetch_add(1, Relaxed);
    }
    Ok(contents)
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
    step_count: &'a AtomicU64,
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
        let locate_piece = |piece: StoredPiece| StoredPiece {
            location: Location { container: id, ..piece.location },
            ..piece
        };
        self.pieces.extend(content.pieces.into_iter().map(locate_piece));
        self.corrupt_pieces.extend(content.corrupt_pieces.into_iter().map(locate_piece));
    }

    /// Indexes the pieces in ID order, which avoids several cache misses for each.
    async fn index_pieces(&mut self) {
        self.pieces.sort_unstable_by_key(|piece| (piece.info.id, piece.location));
        let mut duplicates = Vec::new();
        for pieces in std::mem::take(&mut self.pieces).chunks(INSERTIONS_PER_STEP) {
            for &piece in pieces {
                let mut catalog = self.catalog.lock();
                match catalog.index().get(piece.info.get_part_id()) {
                    Some(_) => duplicates.push(piece),
                    None => catalog.insert_absent_piece(piece),
                }
            }
            self.step_count.fetch_add(1, Relaxed);
            tokio::task::yield_now().await;
        }
        self.corrupt_pieces.drain(..).for_each(|piece| self.catalog.lock().mark_corrupt(&piece));
        // Reading one container at a time bounds the memory.
        duplicates.sort_unstable_by_key(|piece| piece.location);
        for pieces in
            duplicates.chunk_by(|left, right| left.location.container == right.location.container)
        {
            self.resolve_duplicates(pieces).await;
            self.step_count.fetch_add(1, Relaxed);
        }
    }

    /// A second record of a part stems from interrupted cleaning, from repair, or from a disk that
    /// has returned. The index keeps a record that is valid, and of those the one with more chunks.
    async fn resolve_duplicates(&self, duplicates: &[StoredPiece]) {
        let find_indexed = |piece: &StoredPiece| {
            Some((*piece, self.catalog.lock().index().get(piece.info.get_part_id())?))
        };
        let (duplicates, indexed): (Vec<_>, Vec<_>) =
            duplicates.iter().filter_map(find_indexed).unzip();
        let measure_valid_bytes = async |pieces| {
            let results = read_pieces(self.catalog, pieces, ReadSource::Device).await.into_iter();
            Vec::from_iter(results.map(|result| Some(result.ok()?.count_retained_bytes())))
        };
        let byte_counts = measure_valid_bytes(&duplicates).await;
        let indexed_byte_counts = measure_valid_bytes(&indexed).await;
        for (index, &piece) in duplicates.iter().enumerate() {
            let mut catalog = self.catalog.lock();
            if byte_counts[index] > indexed_byte_counts[index]
                && catalog.is_current(&indexed[index])
            {
                catalog.insert_piece(piece);
            }
        }
    }
}
