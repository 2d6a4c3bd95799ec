//! Snapshots. A chunk is a concatenation of encoded [`Item`]s.
//!
//! Taking a snapshot clones the roots of the copy-on-write collections. The returned iterator
//! encodes them on any thread while the state goes on changing.

use std::iter::once;
use std::time::Duration;

use piecelog_legacy::ValueKind;
use piecelog_proto::audit::AuditRecord;
use piecelog_proto::codec::{DecodeError, compact, encode_into};
use piecelog_proto::log::LeaseSecret;
use piecelog_proto::log::delegations::DelegationToken;
use piecelog_proto::{FileId, LeaseId, StorageGroupId, Version};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};
use triomphe::Arc;

use super::{BusyFiles, LogState, Timer};
use crate::accounts::Accounts;
use crate::block::{Block, Extent, StridedWrite, WritesByHold};
use crate::context::{Clock, Totals};
use crate::deaths::DeathQueue;
use crate::file::File;
use crate::index::PendingCopy;
use crate::leases::Lease;
use crate::packs::Pack;
use crate::pieces::{LivePiece, SequenceKey};
use crate::versions::{Numbering, VersionInfo};

/// A chunk ends with the item that reaches this size.
const CHUNK_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
enum Item {
    Header(Header),
    Timer((u64, Timer)),
    Lease((u64, Lease)),
    Piece(#[serde(with = "compact")] (SequenceKey, LivePiece)),
    DeathQueue(#[serde(with = "compact")] (StorageGroupId, Arc<DeathQueue>)),
    /// A file without the versions and blocks that follow it.
    File(FileId, Arc<File>),
    Versions(FileId, #[serde(with = "compact")] Arc<Vec<VersionInfo>>),
    Block(FileId, u64, #[serde(with = "compact")] Arc<Block>),
    FeatureLevel(u32),
    PendingCopy(FileId, PendingCopy),
    LeaseSecret(LeaseId, LeaseSecret),
    IndexLimit(u64),
    /// The `reserved_bytes` of the preceding copy.
    Reservation(FileId, u64),
    /// States that the preceding copy is only staged, by this request.
    Staging(FileId, SequenceKey),
    OpenPackNumber(u64),
    Pack((u64, Arc<Pack>)),
    LeaseTimeout(Duration),
    LeaseRenewal(LeaseId, u64),
    SkippedVersions(FileId, Numbering),
    BlockWithWrites(
        FileId,
        u64,
        #[serde(with = "compact")] Arc<Block>,
        #[serde(with = "compact")] Arc<WritesByHold>,
    ),
    Delegation((FileId, DelegationToken)),
    SizeReduction(FileId, Version, u64),
    BlockWithStridedWrites(
        FileId,
        u64,
        #[serde(with = "compact")] Arc<Block>,
        #[serde(with = "compact")] Arc<WritesByHold>,
        #[serde(with = "compact")] Vec<StridedWrite>,
    ),
    Extent(FileId, u64, #[serde(with = "compact")] Arc<Extent>),
    /// The version of a tree, a file, and its held version.
    TreeHold(#[serde(with = "compact")] ((u64, FileId), Version)),
    AuditRecord((u64, std::sync::Arc<AuditRecord>)),
    DiscardedAuditTime(u64),
}

#[derive(Serialize, Deserialize)]
struct Header {
    clock: Clock,
    totals: Totals,
    #[serde(default)]
    revisions: super::Revisions,
    last_lease: LeaseId,
    base_death_cursor: u64,
    tombstones: Arc<RangeInclusiveSet<u64>>,
    #[serde(default)]
    ended_trees: Arc<RangeInclusiveSet<u64>>,
    #[serde(default)]
    accounts: Accounts,
    #[serde(default)]
    reconciliation: super::ReconciliationPhase,
    has_maintenance_backlog: bool,
    busy_files: BusyFiles,
}

impl LogState {
    /// Returns the chunks of the current state. The call itself takes constant time.
    pub fn create_snapshot(&self) -> Box<dyn Iterator<Item = Vec<u8>> + Send> {
        let context = &self.context;
        let header = Header {
            clock: context.clock,
            totals: context.totals,
            revisions: context.revisions,
            last_lease: context.leases.last_id,
            base_death_cursor: context.deaths.base_cursor,
            tombstones: self.tombstones.clone(),
            ended_trees: self.tree_holds.ended_trees.clone(),
            accounts: context.accounts.clone(),
            reconciliation: self.reconciliation,
            has_maintenance_backlog: self.has_maintenance_backlog,
            busy_files: self.busy_files.clone(),
        };
        let (level, is_packed) = (context.feature_level, context.has_feature_level(1));
        let mut items = once(Item::Header(header))
            .chain((level > 0).then_some(Item::FeatureLevel(level)))
            .chain(context.index_limit_bytes.map(Item::IndexLimit))
            .chain(context.leases.timeout.map(Item::LeaseTimeout))
            .chain(iter_lazily(&self.delegations).map(Item::Delegation))
            .chain(iter_lazily(&self.tree_holds.versions).map(Item::TreeHold))
            .chain(self.audit.iter_records().map(Item::AuditRecord))
            .chain(self.audit.discarded_unix_ms.map(Item::DiscardedAuditTime))
            .chain(iter_lazily(&self.timers).map(Item::Timer))
            .chain(context.leases.by_id.iter_cloned().flat_map(split_lease))
            .chain(iter_lazily(&context.pieces).map(Item::Piece))
            .chain((level >= 2).then_some(Item::OpenPackNumber(context.packs.open_number)))
            .chain(context.packs.by_number.iter_cloned().map(Item::Pack))
            .chain(iter_lazily(&context.deaths.queues).map(Item::DeathQueue))
            .chain(
                self.files
                    .iter_cloned()
                    .flat_map(move |(id, file)| split_file(id, file, is_packed)),
            )
            .fuse();
        Box::new(std::iter::from_fn(move || {
            let mut chunk = Vec::new();
            while chunk.len() < CHUNK_BYTES
                && let Some(item) = items.next()
            {
                encode_into(&item, &mut chunk);
            }
            (!chunk.is_empty()).then_some(chunk)
        }))
    }

    /// Restores the next chunk of a snapshot into a state that started empty.
    pub fn restore_chunk(&mut self, mut chunk: &[u8]) -> Result<(), DecodeError> {
        while !chunk.is_empty() {
            self.restore_item(ValueKind::LogSnapshotItem.take_record(&mut chunk)?)?;
        }
        Ok(())
    }

    fn restore_item(&mut self, item: Item) -> Result<(), DecodeError> {
        let context = &mut self.context;
        match item {
            Item::Header(header) => {
                (context.clock, context.totals) = (header.clock, header.totals);
                context.revisions = header.revisions;
                context.accounts = header.accounts;
                self.reconciliation = header.reconciliation;
                context.leases.last_id = header.last_lease;
                context.deaths.base_cursor = header.base_death_cursor;
                self.tombstones = header.tombstones;
                self.tree_holds.ended_trees = header.ended_trees;
                self.has_maintenance_backlog = header.has_maintenance_backlog;
                self.busy_files = header.busy_files;
            }
            Item::Delegation(delegation) => self.delegations.extend([delegation]),
            Item::TreeHold(hold) => self.tree_holds.versions.extend([hold]),
            Item::AuditRecord((sequence, record)) => self.audit.restore_record(sequence, record),
            Item::DiscardedAuditTime(unix_ms) => self.audit.discarded_unix_ms = Some(unix_ms),
            Item::Timer(timer) => self.timers.extend([timer]),
            Item::Lease((id, _)) if context.leases.by_id.get(id).is_some() => {
                return Err(DecodeError::new(format_args!("lease {id} is repeated")));
            }
            Item::Lease((id, lease)) => {
                context.leases.active_count += u64::from(lease.is_active());
                context.leases.expired_count += u64::from(lease.has_expired_results());
                context.leases.by_id.insert(id, lease);
            }
            Item::Piece(piece) => context.pieces.extend([piece]),
            Item::OpenPackNumber(number) => context.packs.open_number = number,
            Item::Pack((number, _)) if context.packs.by_number.get(number).is_some() => {
                return Err(DecodeError::new(format_args!("pack {number} is repeated")));
            }
            Item::Pack((number, pack)) => context.packs.insert_pack(number, pack),
            Item::DeathQueue(queue) => context.deaths.queues.extend([queue]),
            Item::File(id, file) => {
                // The previous file is complete.
                if let Some((&previous_id, _)) = self.files.unpacked.range(..id).next_back() {
                    self.files.pack_file(previous_id);
                }
                self.insert_file(id, file)
            }
            Item::Versions(id, chunk) => {
                self.get_restored_file(id)?.versions.infos.restore_chunk(chunk)
            }
            Item::SkippedVersions(_, numbering) if !numbering.is_valid() => {
                return Err(DecodeError::new("the skipped versions are invalid"));
            }
            Item::SkippedVersions(id, numbering) => {
                self.get_restored_file(id)?.versions.numbering = numbering;
            }
            Item::SizeReduction(id, version, size) => {
                self.get_restored_file(id)?.versions.size_reductions.insert(version, size);
            }
            Item::FeatureLevel(level) => context.feature_level = level,
            Item::PendingCopy(id, copy) => {
                self.get_restored_file(id)?.index.pending_copies.push_back(copy)
            }
            Item::LeaseSecret(id, secret) => {
                let lease = context.leases.get_mut(id);
                lease.ok_or_else(|| DecodeError::new("a secret has no lease"))?.secret =
                    Some(secret);
            }
            Item::LeaseRenewal(id, renewal_ms) => {
                let lease = context.leases.get_mut(id);
                lease.ok_or_else(|| DecodeError::new("a renewal has no lease"))?.renewal_ms =
                    Some(renewal_ms);
            }
            Item::LeaseTimeout(timeout) => context.leases.timeout = Some(timeout),
            Item::IndexLimit(max_bytes) => context.index_limit_bytes = Some(max_bytes),
            Item::Reservation(id, byte_count) => {
                let total = context.reserved_index_bytes.checked_add(byte_count);
                context.reserved_index_bytes = (total.filter(|&total| total <= i64::MAX as u64))
                    .ok_or_else(|| DecodeError::new("reserved_index_bytes overflows"))?;
                let copy = self.get_restored_file(id)?.index.pending_copies.back_mut();
                copy.ok_or_else(|| DecodeError::new("a reservation has no copy"))?
                    .reserved_bytes += byte_count;
            }
            Item::Staging(id, request) => {
                let index = &mut self.get_restored_file(id)?.index;
                let copy = index.pending_copies.pop_back();
                index.staged_copies.push((
                    request,
                    copy.ok_or_else(|| DecodeError::new("a staging has no copy"))?,
                ));
            }
            Item::BlockWithWrites(.., writes) if !writes.has_valid_count() => {
                return Err(DecodeError::new("the range_count of pruned writes is invalid"));
            }
            Item::BlockWithStridedWrites(id, index, block, mut writes, strided_writes) => {
                Arc::make_mut(&mut writes).strided_writes = strided_writes;
                self.restore_item(Item::BlockWithWrites(id, index, block, writes))?
            }
            Item::BlockWithWrites(id, index, mut block, writes) => {
                Arc::make_mut(&mut block).pruned_writes.by_hold = Some(writes);
                self.restore_item(Item::Block(id, index, block))?
            }
            Item::Extent(id, index, extent) => {
                context.sealed_totals.add_extent(&extent);
                self.get_restored_file(id)?.index.restore_extent(index, extent)?
            }
            Item::Block(id, index, block) => {
                context.image_run_count += u64::from(block.usage.image_run_count);
                context.packing_saved_bytes += block.count_packing_saved_bytes();
                self.get_restored_file(id)?.index.restore_block(index, block)?
            }
        }
        Ok(())
    }

    fn get_restored_file(&mut self, id: FileId) -> Result<&mut File, DecodeError> {
        self.files
            .get_mut(&id)
            .ok_or_else(|| DecodeError::new(format_args!("an item precedes its file {id}")))
    }
}

fn split_lease((id, lease): (u64, Lease)) -> impl Iterator<Item = Item> {
    let secret = lease.secret.map(|secret| Item::LeaseSecret(LeaseId(id), secret));
    let renewal = lease.renewal_ms.map(|renewal_ms| Item::LeaseRenewal(LeaseId(id), renewal_ms));
    once(Item::Lease((id, lease))).chain(secret).chain(renewal)
}

fn split_file(id: FileId, file: Arc<File>, is_packed: bool) -> impl Iterator<Item = Item> {
    let mut file = Arc::unwrap_or_clone(file);
    let versions = file.versions.infos.take_chunks().into_iter();
    let numbering = std::mem::take(&mut file.versions.numbering);
    let reductions = std::mem::take(&mut file.versions.size_reductions).into_iter();
    let copies = std::mem::take(&mut file.index.pending_copies).into_iter();
    let staged_copies = std::mem::take(&mut file.index.staged_copies).into_iter();
    let blocks = file.index.blocks.iter_cloned().map(move |(index, mut block)| {
        if is_packed {
            Arc::make_mut(&mut block).pack_all_entries();
        }
        match block.pruned_writes.by_hold.clone() {
            Some(writes) if !writes.strided_writes.is_empty() => {
                let strided_writes = writes.strided_writes.clone();
                Item::BlockWithStridedWrites(id, index, block, writes, strided_writes)
            }
            Some(writes) => Item::BlockWithWrites(id, index, block, writes),
            None => Item::Block(id, index, block),
        }
    });
    let extents = file.index.extents.iter_cloned();
    once(Item::File(id, Arc::new(file)))
        .chain((!numbering.is_dense()).then_some(Item::SkippedVersions(id, numbering)))
        .chain(reductions.map(move |(version, size)| Item::SizeReduction(id, version, size)))
        .chain(versions.map(move |chunk| Item::Versions(id, chunk)))
        .chain(copies.flat_map(move |copy| split_copy(id, copy)))
        .chain(staged_copies.flat_map(move |(request, copy)| {
            split_copy(id, copy).chain([Item::Staging(id, request)])
        }))
        .chain(extents.map(move |(index, extent)| Item::Extent(id, index, extent)))
        .chain(blocks)
}

fn split_copy(id: FileId, copy: PendingCopy) -> impl Iterator<Item = Item> {
    let reservation =
        (copy.reserved_bytes > 0).then_some(Item::Reservation(id, copy.reserved_bytes));
    once(Item::PendingCopy(id, copy)).chain(reservation)
}

/// Iterates over a clone of `collection`. Its `into_iter` takes linear time, so it is deferred.
fn iter_lazily<C: Clone + IntoIterator>(collection: &C) -> impl Iterator<Item = C::Item> + use<C> {
    once(collection.clone()).flatten()
}
