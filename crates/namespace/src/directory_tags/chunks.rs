//! The entries of a tree, in compressed *chunks* of about 64 that are ordered by their keys.
//!
//! The keys alone decide where a chunk ends. A tree therefore shares every chunk without a changed,
//! added or removed entry with the previous tree of its directory.

use std::collections::BTreeMap;

use bytes::Bytes;
use imbl::OrdMap;
use piecelog_proto::checksum::compute_checksum;
use piecelog_proto::codec::compression::{compress_chunk, decompress_chunk};
use piecelog_proto::codec::{self, DecodeError};
use piecelog_proto::directory_tags::{
    MAX_TAGGED_BYTES, MAX_TREE_ENTRY_COUNT, TaggedContent, TaggedEntry,
};
use piecelog_proto::namespace::{EntryKey, Inode};
use piecelog_proto::path::is_unpublished_entry;
use piecelog_proto::{FileKey, InodeId, Result, format_error, require};
use serde::{Deserialize, Serialize};

use crate::DirectoryTree;

const MEAN_CHUNK_LENGTH: u32 = 64;
/// A chunk also ends with the entry that gives it this size before compression.
const MAX_CHUNK_BYTES: usize = 64 << 10;

pub(crate) type ChunkId = u64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chunk {
    pub(super) first_key: EntryKey,
    /// A compressed concatenation of encoded `(EntryKey, TaggedEntry)`.
    data: Bytes,
}

impl Chunk {
    pub fn count_bytes(&self) -> usize {
        self.first_key.name.len() + self.data.len()
    }

    pub(super) fn decode_entries(&self) -> Result<Vec<(EntryKey, TaggedEntry)>> {
        let decode = || {
            let data = decompress_chunk(&self.data)?;
            let (mut remainder, mut entries) = (&*data, Vec::new());
            while !remainder.is_empty() {
                entries.push(codec::take(&mut remainder)?);
            }
            Ok(entries)
        };
        decode().map_err(|error: DecodeError| {
            format_error!(Corruption, "the entries of a directory tag are malformed: {error}")
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct ChunkTable {
    /// Each chunk, with the number of the trees and drafts that refer to it.
    pub by_id: OrdMap<ChunkId, (Chunk, u32)>,
    pub byte_count: u64,
}

impl ChunkTable {
    pub fn insert_chunk(&mut self, id: ChunkId, (chunk, reference_count): (Chunk, u32)) {
        self.byte_count += chunk.count_bytes() as u64;
        self.by_id.insert(id, (chunk, reference_count));
    }

    pub(super) fn get_chunk(&self, id: ChunkId) -> &Chunk {
        &self.by_id[&id].0
    }

    /// Returns the index of the only one of the chunks `ids` that can contain `key`.
    pub(super) fn find_index(&self, ids: &[ChunkId], key: &EntryKey) -> usize {
        ids.partition_point(|&id| self.get_chunk(id).first_key <= *key).saturating_sub(1)
    }

    pub(super) fn add_reference(&mut self, id: ChunkId) {
        self.by_id[&id].1 += 1;
    }

    pub(super) fn remove_reference(&mut self, id: ChunkId) {
        let (chunk, reference_count) = &mut self.by_id[&id];
        *reference_count -= 1;
        if *reference_count == 0 {
            self.byte_count -= chunk.count_bytes() as u64;
            self.by_id.remove(&id);
        }
    }

    pub(super) fn validate<'a>(
        &self,
        references: impl Iterator<Item = &'a ChunkId>,
    ) -> Result<(), String> {
        let mut counts = BTreeMap::<ChunkId, u32>::new();
        references.for_each(|&id| *counts.entry(id).or_default() += 1);
        match self.by_id.iter().map(|(&id, &(_, count))| (id, count)).eq(counts) {
            true => Ok(()),
            false => {
                Err("the directory tags contradict the reference counts of their chunks".into())
            }
        }
    }
}

/// The key of the top directory of a tree. It precedes all others.
pub(super) fn get_top_key() -> EntryKey {
    EntryKey::new(InodeId(0), "")
}

/// The instant of the namespace that a tree records. It omits the unpublished entries.
#[derive(Clone)]
pub struct TreeCapture {
    tree: DirectoryTree,
    directory: InodeId,
}

impl TreeCapture {
    pub fn new(tree: DirectoryTree, directory: InodeId) -> Self {
        Self { tree, directory }
    }

    pub fn contains_file(&self, file: FileKey) -> bool {
        let mut entries = self.tree.iter_entries(file.id.into());
        entries.any(|entry| {
            let ancestry =
                std::iter::successors(Some(entry), |entry| self.tree.get_entry(entry.directory));
            let mut ancestry = ancestry.take_while(|entry| {
                let inode = self.tree.find_child(entry).expect("the entry exists");
                !is_unpublished_entry(&entry.name, inode.kind)
            });
            ancestry.any(|entry| entry.directory == self.directory)
        })
    }

    /// Returns the entries in the order of their keys.
    pub fn list_entries(&self) -> Result<Vec<(EntryKey, Inode)>> {
        let top = (get_top_key(), self.tree.get_inode(&self.directory.into())?);
        let entries = (self.tree)
            .iter_pruned_subtree(self.directory, |key, inode| {
                is_unpublished_entry(&key.name, inode.kind)
            })
            .map(|(key, inode, _)| (key.clone(), inode));
        let mut entries =
            Vec::from_iter([top].into_iter().chain(entries).take(MAX_TREE_ENTRY_COUNT + 1));
        require!(
            entries.len() <= MAX_TREE_ENTRY_COUNT,
            "the directory exceeds the limit of {MAX_TREE_ENTRY_COUNT} entries in one tag"
        );
        entries.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        Ok(entries)
    }

    /// Encodes the result of [`Self::list_entries`]. Each of its files must be in `contents`.
    pub fn build_chunks(
        &self,
        entries: Vec<(EntryKey, Inode)>,
        contents: &BTreeMap<FileKey, TaggedContent>,
    ) -> Result<Vec<Chunk>> {
        let (mut chunks, mut data, mut first_key, mut byte_count) =
            (Vec::new(), Vec::new(), None, 0);
        let last_index = entries.len() - 1;
        for (index, (key, inode)) in entries.into_iter().enumerate() {
            let content =
                inode.get_file().map(|file| contents.get(&file).copied().ok_or(file)).transpose();
            let content = content.map_err(|file| {
                let path = self.tree.find_path(file.id.into()).map(|path| path.to_string());
                format_error!(
                    NotFound,
                    "file {:?} has no content in its log group; remove it",
                    path.unwrap_or_default()
                )
            })?;
            let entry = TaggedEntry { inode, details: self.tree.get_details(inode.id), content };
            codec::encode_into(&(&key, entry), &mut data);
            let hash =
                compute_checksum(&[&key.directory.0.to_le_bytes(), key.name.as_bytes()].concat());
            first_key.get_or_insert(key);
            let is_last = hash.is_multiple_of(MEAN_CHUNK_LENGTH) || data.len() >= MAX_CHUNK_BYTES;
            if let Some(first_key) = first_key.take_if(|_| is_last || index == last_index) {
                let chunk =
                    Chunk { first_key, data: compress_chunk(std::mem::take(&mut data)).into() };
                byte_count += chunk.count_bytes() as u64;
                check_byte_count(byte_count)?;
                chunks.push(chunk);
            }
        }
        Ok(chunks)
    }
}

pub(super) fn check_byte_count(byte_count: u64) -> Result<()> {
    if byte_count <= MAX_TAGGED_BYTES {
        return Ok(());
    }
    Err(format_error!(
        NoSpace,
        "the entries of the directory tags would exceed the limit of {MAX_TAGGED_BYTES} bytes"
    ))
}
