//! The listings and digests with which two stores find their difference.

use itertools::Either;
use piecelog_proto::comparison::{PieceDigest, PieceRange};
use piecelog_proto::{PieceId, StorageGroupId};

use super::PieceStore;
use crate::Partition;
use crate::index::PieceIndex;

/// Bounds the time for which a comparison holds the lock of the catalog.
const MAX_RUN_COUNT: usize = 8192;

/// Selects the pieces of a digest. With a filter, the digest is computed from each piece.
pub type PieceFilter<'a> = Option<&'a (dyn Fn(PieceId) -> bool + Sync)>;

fn iterate_runs(
    index: &PieceIndex,
    partition: Partition,
    range: PieceRange,
    filter: PieceFilter<'_>,
) -> impl Iterator<Item = (PieceId, PieceDigest)> {
    let Some(is_selected) = filter else {
        return Either::Left(index.iterate_digests(partition, range));
    };
    let ids = index.iterate_partition(partition, range).map(|part| part.info.id);
    Either::Right(ids.map(move |id| match is_selected(id) {
        true => (id, PieceDigest::from_piece(id)),
        false => (id, PieceDigest::default()),
    }))
}

impl PieceStore {
    /// Returns the first `max_count` pieces of `origin` in `range`, in ID order.
    pub fn list_range(
        &self,
        origin: StorageGroupId,
        range: PieceRange,
        max_count: usize,
    ) -> Vec<PieceId> {
        let catalog = self.catalog.lock();
        let parts = catalog.index().iterate_group(origin, range);
        parts.take(max_count).map(|part| part.info.id).collect()
    }

    pub fn get_partition_digest(&self, partition: Partition) -> PieceDigest {
        self.catalog.lock().index().get_digest(partition)
    }

    /// Returns the digest of the parts of all slots of `origin`.
    pub fn get_origin_digest(&self, origin: StorageGroupId) -> PieceDigest {
        let catalog = self.catalog.lock();
        let partitions = catalog.index().list_group_partitions(origin);
        partitions.map(|partition| catalog.index().get_digest(partition)).sum()
    }

    /// Chooses a range of about `piece_count` pieces of `origin` that follows `start_after`. Returns
    /// its last ID, unless it has all remaining pieces, and the digest of its parts of all slots.
    pub fn summarize_range(
        &self,
        origin: StorageGroupId,
        start_after: Option<PieceId>,
        piece_count: usize,
        filter: PieceFilter<'_>,
    ) -> (Option<PieceId>, PieceDigest) {
        let catalog = self.catalog.lock();
        let index = catalog.index();
        let find_last = |partition| {
            let mut total_count = 0;
            let mut runs = index.iterate_digests(partition, PieceRange::from_start(start_after));
            runs.find_map(|(last, digest)| {
                total_count += digest.count as usize;
                (total_count >= piece_count).then_some(last)
            })
        };
        let last = index.list_group_partitions(origin).filter_map(find_last).min();
        let runs = (index.list_group_partitions(origin)).flat_map(|partition| {
            iterate_runs(index, partition, PieceRange { start_after, last }, filter)
        });
        (last, runs.map(|(_, digest)| digest).sum())
    }

    /// Returns true only if `expected` is the digest of parts of `partition` in `range`: of all, or
    /// of the first ones of a large range.
    pub fn has_digest(
        &self,
        partition: Partition,
        range: PieceRange,
        filter: PieceFilter<'_>,
        expected: PieceDigest,
    ) -> bool {
        let catalog = self.catalog.lock();
        let runs = iterate_runs(catalog.index(), partition, range, filter);
        let digest: PieceDigest = runs.take(MAX_RUN_COUNT).map(|run| run.1).sum();
        digest == expected
    }
}
