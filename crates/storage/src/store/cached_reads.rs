//! Answers fragments from memory, on the calling thread and without a timer or a future for each.
//!
//! It decides nothing about a fragment that is absent, uncached or unlike its checksums. Those take
//! [`PieceStore::open_fragments`], which waits for the disk and tells corruption from reuse.

use std::sync::Arc;

use bytes::Bytes;
use piecelog_proto::checksum::{CHUNK_BYTES, compute_checksum, verify_chunks};
use piecelog_proto::storage::FragmentStatus;
use piecelog_runtime::{DataSource, File, FileRange};

use super::{OpenedFragment, PieceStore, SlotFragment, locate_fragment};
use crate::catalog::Catalog;
use crate::disk::{ContainerName, Disk};
use crate::reader::{ChunkPlan, SpanRead};
use crate::segment;
use crate::volume::reader::RowLocation;

const FRAGMENTS_PER_LOCK: usize = 16;
/// Other tasks run after this much work, which takes about 0.1 ms. No longer fragment is verified.
const STEP_BYTES: usize = 512 << 10;

/// What the catalog knows of a fragment.
struct LocatedFragment {
    read: SpanRead,
    disk: Arc<Disk>,
    name: ContainerName,
    /// `None` in a segment.
    rows: Option<RowLocation>,
}

impl LocatedFragment {
    fn new(catalog: &Catalog, fragment: SlotFragment) -> Option<Self> {
        let read = locate_fragment(catalog, fragment).ok()??;
        let id = read.piece.location.container;
        let container = catalog.containers.get(&id)?;
        let rows = catalog.get_layout(id).map(|layout| RowLocation::new(layout, &read));
        Some(Self { read, disk: container.disk.clone(), name: container.name, rows })
    }

    fn plan_chunks(&self) -> Option<(Arc<dyn File>, ChunkPlan)> {
        let file = self.disk.get_open_file(self.name)?;
        let plan = match &self.rows {
            Some(rows) => self.disk.row_cache.plan_chunks(&*file, &self.read, rows),
            None => segment::reader::plan_cached_chunks(&*file, &self.read),
        };
        Some((file, plan?))
    }

    /// A fragment that is much shorter than its chunks is copied out of `buffer`, so that the response
    /// does not hold the rest. Another one takes `buffer` with it.
    fn read_verified(&self, buffer: &mut Vec<u8>) -> Option<OpenedFragment> {
        let (span, chunk_bytes) = (&self.read.span, self.read.count_chunk_bytes());
        (span.len() <= STEP_BYTES).then_some(())?;
        let (file, ChunkPlan { checksums, ranges }) = self.plan_chunks()?;
        buffer.clear();
        buffer.reserve_exact(chunk_bytes);
        let append_range = |&(offset, length): &_| file.append_cached(offset, length, buffer);
        (ranges.iter().all(append_range) && verify_chunks(buffer, &checksums)).then_some(())?;
        let start = span.start as usize % CHUNK_BYTES;
        let range = start..start + span.len();
        let checksum = compute_checksum(&buffer[range.clone()]);
        let data = match 2 * span.len() < buffer.capacity() {
            true => Bytes::copy_from_slice(&buffer[range]),
            false => Bytes::from(std::mem::take(buffer)).slice(range),
        };
        Some((FragmentStatus::Found { checksum }, vec![DataSource::Memory(data)]))
    }

    /// Extents below `min_length` are copied, because each file range costs a send of its own.
    fn open_unverified(&self, min_length: u32) -> Option<OpenedFragment> {
        let (file, ChunkPlan { checksums, ranges }) = self.plan_chunks()?;
        let open_range = |(offset, length)| {
            if length >= min_length as usize {
                let range = FileRange { file: file.clone(), offset, length };
                return file.is_cached(offset, length).then_some(DataSource::File(range));
            }
            let mut data = Vec::new();
            file.append_cached(offset, length, &mut data).then(|| DataSource::Memory(data.into()))
        };
        let sources = ranges.into_iter().map(open_range).collect::<Option<_>>()?;
        let length = self.read.count_chunk_bytes() as u32;
        Some((FragmentStatus::Unverified { length, checksums }, sources))
    }
}

impl PieceStore {
    /// Like [`Self::open_fragments`], but never waits for a disk. A fragment that it cannot answer
    /// has `None`.
    pub async fn open_cached_fragments(
        &self,
        fragments: &[SlotFragment],
        min_length: u32,
    ) -> Vec<Option<OpenedFragment>> {
        let (mut results, mut buffer, mut step_bytes) =
            (Vec::with_capacity(fragments.len()), Vec::new(), 0);
        for page in fragments.chunks(FRAGMENTS_PER_LOCK) {
            let located_fragments = {
                let catalog = self.catalog.lock();
                Vec::from_iter(
                    page.iter().map(|&fragment| LocatedFragment::new(&catalog, fragment)),
                )
            };
            for fragment in located_fragments {
                if step_bytes >= STEP_BYTES {
                    step_bytes = 0;
                    tokio::task::yield_now().await;
                }
                let result = fragment.and_then(|fragment| {
                    if fragment.read.span.len() < min_length as usize {
                        return fragment.read_verified(&mut buffer);
                    }
                    // The checksums are the piece's only if its container still had them after the read.
                    fragment.open_unverified(min_length).filter(|_| {
                        let (catalog, piece) = (self.catalog.lock(), &fragment.read.piece);
                        catalog.is_current(piece) && !catalog.is_corrupt(piece.info.get_part_id())
                    })
                });
                step_bytes += 2 * CHUNK_BYTES + result.as_ref().map_or(0, count_copied_bytes);
                results.push(result);
            }
        }
        results
    }
}

fn count_copied_bytes((_, sources): &OpenedFragment) -> usize {
    let buffers = sources.iter().filter(|source| matches!(source, DataSource::Memory(_)));
    buffers.map(DataSource::count_bytes).sum()
}
