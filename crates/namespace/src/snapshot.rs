//! The large parts of the namespace, which a snapshot stores in chunks after the other state.

use std::sync::Arc;

use piecelog_proto::audit::AuditRecord;
use piecelog_proto::directory_tags::TreeKey;
use piecelog_proto::namespace::{EntryKey, InodeDetails, NamespaceEvent};
use piecelog_proto::{FileKey, InodeId, Result};
use serde::{Deserialize, Serialize};

use crate::directory_tags::ChunkId;
use crate::legacy::LegacyChunk;
use crate::{AppliedChange, Chunk, InodeRecord, NameRecord, Namespace, RemovedFile, StoredTree};

const ITEMS_PER_CHUNK: usize = 8192;
/// The details of one inode can have 68 KiB, and an item of the directory tags about twice that.
const DETAILS_PER_CHUNK: usize = 128;
/// A record can have two paths of 4 KiB.
const AUDIT_RECORDS_PER_CHUNK: usize = 1024;

#[derive(Serialize, Deserialize)]
pub enum NamespaceChunk {
    Inodes(Vec<InodeRecord>),
    FurtherEntries(Vec<(InodeId, EntryKey)>),
    Details(Vec<(InodeId, Arc<InodeDetails>)>),
    Events(Vec<NamespaceEvent>),
    Results(Vec<(u128, Option<Result<AppliedChange>>)>),
    UndecidedFiles(Vec<(FileKey, EntryKey)>),
    Backups(Vec<FileKey>),
    Legacy(LegacyChunk),
    TaggedTrees(Vec<(TreeKey, StoredTree)>),
    /// Each with its number of references.
    TaggedEntries(Vec<(ChunkId, (Chunk, u32))>),
    AuditRecords(Vec<(u64, Arc<AuditRecord>)>),
    DiscardedAuditTime(u64),
    RemovedFiles(Vec<(FileKey, Arc<RemovedFile>)>),
    /// Exists only from feature level 5.
    RemovedNames(Vec<Arc<NameRecord>>),
}

/// Splits the items of a collection into the chunks of a snapshot.
pub fn split_into_chunks<C: IntoIterator, T>(
    collection: C,
    create_chunk: fn(Vec<C::Item>) -> T,
) -> impl Iterator<Item = T> {
    split_by_count(collection, ITEMS_PER_CHUNK, create_chunk)
}

fn split_by_count<C: IntoIterator, T>(
    collection: C,
    item_count: usize,
    create_chunk: fn(Vec<C::Item>) -> T,
) -> impl Iterator<Item = T> {
    // `into_iter` takes linear time, so `flatten` defers it to the thread that encodes.
    let mut items = std::iter::once(collection).flatten();
    std::iter::from_fn(move || {
        let chunk = Vec::from_iter(items.by_ref().take(item_count));
        (!chunk.is_empty()).then(|| create_chunk(chunk))
    })
}

impl Namespace {
    /// Removes the large parts from this copy of the namespace, in constant time.
    pub fn take_chunks(&mut self) -> impl Iterator<Item = NamespaceChunk> + use<> {
        use std::mem::take;
        let replaced_files = take(&mut self.replaced_files);
        let tags = &mut self.directory_tags;
        let (trees, tagged_entries) = (take(&mut tags.trees), take(&mut tags.chunks).by_id);
        let audit = take(&mut self.audit);
        split_into_chunks(take(&mut self.tree.inodes), |inodes| {
            let records = inodes.into_iter().map(|(id, stored)| InodeRecord::new(id, &stored));
            NamespaceChunk::Inodes(records.collect())
        })
        .chain(split_into_chunks(
            take(&mut self.tree.further_entries),
            NamespaceChunk::FurtherEntries,
        ))
        .chain(split_by_count(
            take(&mut self.tree.details),
            DETAILS_PER_CHUNK,
            NamespaceChunk::Details,
        ))
        .chain(split_into_chunks(take(&mut self.tree.feed.events), NamespaceChunk::Events))
        .chain(split_into_chunks(take(&mut self.results.by_request_id), NamespaceChunk::Results))
        .chain(split_into_chunks(replaced_files.undecided, NamespaceChunk::UndecidedFiles))
        .chain(split_by_count(
            audit.iter_records(),
            AUDIT_RECORDS_PER_CHUNK,
            NamespaceChunk::AuditRecords,
        ))
        .chain(audit.discarded_unix_ms.map(NamespaceChunk::DiscardedAuditTime))
        .chain(split_by_count(
            take(&mut self.trash.files),
            DETAILS_PER_CHUNK,
            NamespaceChunk::RemovedFiles,
        ))
        .chain(split_by_count(take(&mut self.trash.names).by_path, DETAILS_PER_CHUNK, |names| {
            NamespaceChunk::RemovedNames(names.into_iter().map(|(_, record)| record).collect())
        }))
        .chain(split_into_chunks(replaced_files.backups, NamespaceChunk::Backups))
        .chain(split_by_count(trees, DETAILS_PER_CHUNK, NamespaceChunk::TaggedTrees))
        .chain(split_by_count(
            tagged_entries,
            DETAILS_PER_CHUNK,
            NamespaceChunk::TaggedEntries,
        ))
    }

    pub fn restore_chunk(&mut self, chunk: NamespaceChunk) {
        match chunk {
            NamespaceChunk::Inodes(records) => {
                records.into_iter().for_each(|record| self.tree.store_record(record));
            }
            NamespaceChunk::FurtherEntries(entries) => {
                entries
                    .into_iter()
                    .for_each(|(id, entry)| self.tree.store_further_entry(id, entry));
            }
            NamespaceChunk::Details(details) => self.tree.details.extend(details),
            NamespaceChunk::Events(events) => self.tree.feed.events.extend(events),
            NamespaceChunk::Results(results) => self.results.by_request_id.extend(results),
            NamespaceChunk::UndecidedFiles(files) => self.replaced_files.undecided.extend(files),
            NamespaceChunk::Backups(files) => self.replaced_files.backups.extend(files),
            NamespaceChunk::TaggedTrees(trees) => self.directory_tags.restore_trees(trees),
            NamespaceChunk::TaggedEntries(chunks) => {
                let table = &mut self.directory_tags.chunks;
                chunks.into_iter().for_each(|(id, chunk)| table.insert_chunk(id, chunk));
            }
            NamespaceChunk::AuditRecords(records) => {
                for (sequence, record) in records {
                    self.audit.restore_record(sequence, record);
                }
            }
            NamespaceChunk::DiscardedAuditTime(unix_ms) => {
                self.audit.discarded_unix_ms = Some(unix_ms)
            }
            NamespaceChunk::RemovedFiles(files) => {
                files.into_iter().for_each(|(file, record)| self.trash.insert_file(file, record));
            }
            NamespaceChunk::RemovedNames(records) => {
                records.into_iter().for_each(|record| self.trash.names.insert_record(record));
            }
            NamespaceChunk::Legacy(chunk) => self.restore_legacy_chunk(chunk),
        }
    }

    /// Runs after the last chunk has been restored, and describes a contradiction between them.
    pub fn validate_snapshot(&self) -> Result<(), String> {
        self.tree.validate()?;
        self.directory_tags.validate()?;
        let replaced = &self.replaced_files;
        let states =
            (replaced.undecided.keys().chain(self.trash.files.keys()).map(|file| (file, false)))
                .chain(replaced.backups.iter().map(|file| (file, true)));
        for (file, is_linked) in states {
            let record = self.tree.inodes.get(&InodeId::from(file.id));
            if record.is_none_or(|record| {
                record.to_inode(file.id.into()).link_count != u32::from(is_linked)
            }) {
                return Err(format!(
                    "the replaced or removed file {} has the inode {record:?}",
                    file.id
                ));
            }
        }
        Ok(())
    }
}
