//! The files of a log group, of which the idle ones are *packed*: encoded in a tenth of the memory.
//!
//! A packed file has no unsealed block and nothing else for background work to find, so sweeps visit
//! only [`FileTable::unpacked`]. A query decodes a copy, and a change unpacks the file.
//!
//! Packing is not replicated state. It affects no result, and its encoding never leaves the process.

use std::borrow::Cow;
use std::ops::RangeInclusive;

use imbl::OrdMap;
use itertools::Itertools;
use piecelog_proto::codec::compact;
use piecelog_proto::{FileId, Version};
use triomphe::{Arc, ThinArc};

use crate::block::Extent;
use crate::file::File;
use crate::paged_map::PagedMap;
use crate::versions::Numbering;

pub(crate) const ALL_FILES: RangeInclusive<FileId> = FileId(0)..=FileId(u64::MAX);

/// A file with more versions, holds or extents would be slow to decode, and would gain little.
const MAX_PACKED_ITEM_COUNT: usize = 16;
const MAX_PACKED_EXTENT_BYTES: u64 = 4096;

/// A file, followed by the fields that its own encoding skips.
type Fields = (File, Numbering, OrdMap<Version, u64>, Vec<(u64, Arc<Extent>)>);

#[derive(Clone)]
struct PackedFile(ThinArc<(), u8>);

impl PackedFile {
    fn new(file: &File) -> Self {
        let (versions, extents) = (&file.versions, Vec::from_iter(file.index.extents.iter_from(0)));
        let fields = (file, &versions.numbering, &versions.size_reductions, extents);
        Self(ThinArc::from_header_and_slice((), &compact::encode(&fields)))
    }

    fn decode_file(&self) -> Arc<File> {
        let (mut file, numbering, size_reductions, extents): Fields =
            compact::decode(&self.0.slice).expect("a packed file is valid");
        (file.versions.numbering, file.versions.size_reductions) = (numbering, size_reductions);
        for (index, extent) in extents {
            file.index.restore_extent(index, extent).expect("the extents are distinct");
        }
        Arc::new(file)
    }
}

fn is_packable(file: &File) -> bool {
    let (versions, index) = (&file.versions, &file.index);
    let extents = || index.extents.iter_from(0).map(|(_, extent)| extent);
    index.blocks.is_empty()
        && index.accepts_sealing()
        && index.staged_copies.is_empty()
        && file.has_only_versions()
        && file.tags.count_tags() <= MAX_PACKED_ITEM_COUNT
        && index.extents.len() <= MAX_PACKED_ITEM_COUNT
        && versions.infos.get_indexes().nth(MAX_PACKED_ITEM_COUNT).is_none()
        && versions.iter_holds().nth(MAX_PACKED_ITEM_COUNT).is_none()
        && extents().all(|extent| extent.blocks & extent.partial_blocks == 0)
        && extents().map(|extent| extent.count_memory_bytes()).sum::<u64>()
            <= MAX_PACKED_EXTENT_BYTES
}

/// Clones share their files.
#[derive(Clone, Default)]
pub(crate) struct FileTable {
    pub unpacked: OrdMap<FileId, Arc<File>>,
    /// Has no key of `unpacked`. No value is `None`.
    packed: PagedMap<Option<PackedFile>>,
}

impl FileTable {
    pub fn get(&self, id: &FileId) -> Option<Cow<'_, Arc<File>>> {
        (self.unpacked.get(id).map(Cow::Borrowed))
            .or_else(|| Some(Cow::Owned(self.packed.get(id.0)?.as_ref()?.decode_file())))
    }

    pub fn get_mut(&mut self, id: &FileId) -> Option<&mut File> {
        if !self.unpacked.contains_key(id) {
            self.unpacked.insert(*id, self.packed.remove(id.0)??.decode_file());
        }
        self.unpacked.get_mut(id).map(Arc::make_mut)
    }

    pub fn contains_key(&self, id: &FileId) -> bool {
        self.unpacked.contains_key(id) || self.packed.get(id.0).is_some()
    }

    pub fn insert(&mut self, id: FileId, file: Arc<File>) {
        self.packed.remove(id.0);
        self.unpacked.insert(id, file);
    }

    /// Packs the file if it is small and idle.
    pub fn pack_file(&mut self, id: FileId) {
        if let Some(file) = self.unpacked.get(&id).filter(|file| is_packable(file)) {
            self.packed.insert(id.0, Some(PackedFile::new(file)));
            self.unpacked.remove(&id);
        }
    }

    /// Iterates over the IDs in `ids`, in ascending order.
    pub fn iter_ids(&self, ids: RangeInclusive<FileId>) -> impl Iterator<Item = FileId> {
        let (first_id, last_id) = ids.into_inner();
        let unpacked = self.unpacked.range(first_id..).map(|(&id, _)| id);
        let packed = self.packed.iter_from(first_id.0).map(|(id, _)| FileId(id));
        unpacked.merge(packed).take_while(move |&id| id <= last_id)
    }

    pub fn range(
        &self,
        ids: RangeInclusive<FileId>,
    ) -> impl Iterator<Item = (FileId, Cow<'_, Arc<File>>)> {
        self.iter_ids(ids).map(|id| (id, self.get(&id).expect("a listed file exists")))
    }

    /// Iterates over a clone of the table. The call itself takes constant time.
    pub fn iter_cloned(&self) -> impl Iterator<Item = (FileId, Arc<File>)> + use<> {
        let (table, mut next_id) = (self.clone(), Some(FileId(0)));
        std::iter::from_fn(move || {
            let (id, file) = table.range(next_id?..=FileId(u64::MAX)).next()?;
            next_id = id.0.checked_add(1).map(FileId);
            Some((id, file.into_owned()))
        })
    }
}
