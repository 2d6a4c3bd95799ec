//! Continues from a replica that may lack committed entries, after `node recover`.

use piecelog_proto::reclamation::LogEpoch;

use super::{LogState, ReconciliationPhase};
use crate::file_table::ALL_FILES;

/// The distance by which formats 1 to 3 advanced every counter.
pub(super) const LEGACY_SKIP_COUNT: u64 = 1 << 32;

impl LogState {
    /// Only a recovery changes the base of the death queues.
    pub fn get_epoch(&self) -> LogEpoch {
        LogEpoch(self.context.deaths.base_cursor)
    }

    pub(super) fn has_been_recovered(&self) -> bool {
        self.context.deaths.base_cursor > 0
    }

    /// `count_skipped` maps the value of a counter to the number of values that it must skip.
    pub(super) fn begin_epoch(&mut self, count_skipped: impl Fn(u64) -> u64) {
        for id in self.context.leases.iter().map(|(id, _)| id).collect::<Vec<_>>() {
            self.end_lease(id);
            self.context.leases.expire_results(id);
        }
        // A lost entry may have revoked them.
        self.delegations.clear();
        match self.context.has_feature_level(5) {
            true => self.reconciliation = ReconciliationPhase::Required,
            false => self.revoke_allowances(),
        }
        let context = &mut self.context;
        context.leases.last_id.0 += count_skipped(context.leases.last_id.0);
        if context.has_feature_level(2) {
            context.packs.open_number += count_skipped(context.packs.open_number);
        }
        context.deaths.skip_deaths(count_skipped(context.deaths.base_cursor));
        if context.has_feature_level(4) {
            context.revisions.tag_revision += count_skipped(context.revisions.tag_revision);
        }
        for id in Vec::from_iter(self.files.iter_ids(ALL_FILES)) {
            self.update_stored_file(id, |file, context| {
                file.raise_fence(count_skipped(file.fence_count), context);
                // A lost entry may have restored the file. From level 5, the reconciliation decides.
                file.is_trashed &= context.has_feature_level(5);
                // A lost entry may have revoked them.
                file.locks.discard_expired_locks(|_| true);
                if context.has_feature_level(3) {
                    file.versions.skip_versions(count_skipped(file.versions.get_next().0));
                }
            });
            self.files.pack_file(id);
        }
    }
}
