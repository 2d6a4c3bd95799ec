//! The digest with which the replicas of a log group compare their states.
//!
//! It covers what reads, locks, repeated requests and reclamation depend on, and nothing that depends on a replica's own
//! snapshots, such as the packing of blocks. A change of the records needs a new [`DIGEST_VERSION`].

use piecelog_proto::FileId;
use piecelog_proto::digest::SetDigest;
use piecelog_proto::log::CommitResult;

use super::LogState;
use crate::Output;
use crate::file::{File, TrashAccess};
use crate::file_table::ALL_FILES;
use crate::leases::{LeaseTable, Resource, StoredResult};
use crate::packs::{PackContent, PackTable};
use crate::pieces::SequenceKey;

pub const DIGEST_VERSION: u32 = 2;

impl LogState {
    /// Returns a function that computes the digest of the current state. The call itself takes
    /// constant time.
    pub fn prepare_digest(&self) -> impl FnOnce() -> u64 + Send + use<> {
        let context = &self.context;
        let mut digest = SetDigest::default();
        let counters = (context.clock.now_ms, context.totals.commit_count, context.leases.last_id);
        digest.add_record("group", counters);
        let revisions = context.revisions;
        digest.add_record("revisions", (revisions.tag_revision, revisions.rename_revision));
        if !self.is_reconciled() {
            digest.add_record("reconciliation", ());
        }
        for (id, account) in &context.accounts.by_directory {
            digest.add_record("account", (id, account.used_bytes, account.allowance_bytes));
        }
        let (files, leases, packs) =
            (self.files.clone(), context.leases.clone(), context.packs.clone());
        let (delegations, tree_holds) = (self.delegations.clone(), self.tree_holds.clone());
        move || {
            tree_holds.versions.iter().for_each(|hold| digest.add_record("tree hold", hold));
            delegations.iter().for_each(|delegation| digest.add_record("delegation", delegation));
            files.range(ALL_FILES).for_each(|(id, file)| add_file(&mut digest, id, &file));
            add_leases(&mut digest, &leases);
            add_packs(&mut digest, &packs);
            digest.value()
        }
    }
}

fn add_file(digest: &mut SetDigest, id: FileId, file: &File) {
    let status = file.get_status();
    let versions = (status.oldest_contiguous_version, status.version);
    digest.add_record("file", (id, file.is_deleted, versions, status.fence_count));
    if file.trash_revision > 0 {
        digest.add_record("trash", (id, file.is_trashed, file.trash_revision));
    }
    if file.is_unlinked {
        digest.add_record("unlinked file", id);
    }
    if file.trash_access != TrashAccess::Pinned {
        digest.add_record("trash access", (id, file.trash_access));
    }
    let infos = &file.versions.infos;
    for (index, info) in infos.get_indexes().zip(infos.iter_from(0)) {
        digest.add_record("version", (id, index, info.size, info.committed_unix_ms));
    }
    for (version, name) in file.tags.iter_tags() {
        digest.add_record("tag", (id, version, name));
    }
    for (index, extent) in file.index.extents.iter_from(0) {
        digest.add_record("extent", (id, index, extent.blocks, extent.get_encoding()));
    }
    for (version, count) in file.versions.iter_holds() {
        digest.add_record("hold", (id, version, count));
    }
    for pin in file.iter_timed_pins() {
        digest.add_record("timed pin", (id, pin.version, pin.pending_duration, pin.deadline_ms));
    }
    for (index, (state, lease, sequence, lock)) in file.locks.iter_locks().enumerate() {
        let lock = (lock.kind as u8, lock.owner, lock.range.start, lock.range.end, lock.mode as u8);
        digest.add_record(state, (id, index, lease, sequence, lock));
    }
    for (block_index, block) in file.index.blocks.iter_from(0) {
        for entry in block.iter_newer(Default::default()) {
            let rows = entry.get_rows(0);
            let piece = entry.get_piece().map(|piece| (piece.key, entry.piece_offset));
            let rows = (block_index, rows.offset, rows.length, rows.stride, rows.count);
            digest.add_record("run", (id, entry.version, rows, piece));
        }
    }
}

fn add_leases(digest: &mut SetDigest, leases: &LeaseTable) {
    for (id, lease) in leases.iter() {
        digest.add_record("lease", (id, lease.is_active(), lease.get_settled_end()));
        for (sequence, _) in lease.pieces.iter_live().flatten() {
            digest.add_record("piece", (id, sequence));
        }
        for (sequence, result) in lease.results.iter() {
            add_result(digest, (id, sequence), result);
        }
    }
}

/// Omits the message of an error, which a release may change.
fn add_result(digest: &mut SetDigest, request: SequenceKey, result: &StoredResult) {
    match result {
        StoredResult::Succeeded(output) => match *output {
            Output::Done => digest.add_record("done", request),
            Output::Pending => digest.add_record("pending", request),
            Output::Exists(exists) => digest.add_record("exists", (request, exists)),
            Output::Lease(lease) => digest.add_record("opened", (request, lease)),
            Output::Tagged(version) => digest.add_record("tagged", (request, version)),
            Output::Pinned(pinned) => digest.add_record("pinned", (request, pinned.version)),
            Output::Committed(CommitResult { version, previous_size, fence_count }) => {
                digest.add_record("committed", (request, version, previous_size, fence_count));
            }
        },
        StoredResult::Failed(error) => digest.add_record("failed", (request, error.kind as u8)),
        StoredResult::Holding(Resource::Pin { file, pinned }) => {
            digest.add_record("pin", (request, file, pinned.version));
        }
        StoredResult::Holding(Resource::CollectiveRank { file, name }) => {
            digest.add_record("rank", (request, file, name));
        }
        StoredResult::Holding(Resource::LockWait { file }) => {
            digest.add_record("lock wait", (request, file));
        }
    }
}

fn add_packs(digest: &mut SetDigest, packs: &PackTable) {
    for (number, pack) in packs.by_number.iter_from(0) {
        match &pack.content {
            PackContent::Inline(data) => digest.add_record("inline pack", (number, data)),
            PackContent::Stored { piece, .. } => digest.add_record("pack", (number, piece.key)),
        }
    }
}
