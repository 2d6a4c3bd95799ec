//! Orders renames after the earlier commits of all log groups, for stale reads.
//!
//! A renamed inode gets a numbered *barrier*, and the leader then records the applied index of
//! each log group. A replica may serve a file at or below that inode once it has applied that index.

use std::collections::BTreeMap;

use piecelog_proto::log::Consistency;
use piecelog_proto::namespace::{EntryKind, StaleEntry};
use piecelog_proto::path::StorePath;
use piecelog_proto::{GroupId, Result};
use serde::{Deserialize, Serialize};

use super::Namespace;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BarrierIndexes {
    /// 0 if there has been none.
    pub(crate) last_barrier: u64,
    /// A barrier and an applied index, which also covers all lower barriers.
    by_group: BTreeMap<GroupId, (u64, u64)>,
}

impl BarrierIndexes {
    /// Returns the last barrier, unless the index of `group` covers it.
    pub(crate) fn find_pending_barrier(&self, group: GroupId) -> Option<u64> {
        Some(self.last_barrier).filter(|&barrier| self.find_index(group, barrier).is_none())
    }

    pub(super) fn record_index(&mut self, group: GroupId, barrier: u64, applied_index: u64) {
        let recorded = self.by_group.entry(group).or_default();
        if barrier > recorded.0 {
            *recorded = (barrier, applied_index);
        }
    }

    fn find_index(&self, group: GroupId, barrier: u64) -> Option<u64> {
        let (covered_barrier, index) = self.by_group.get(&group).copied().unwrap_or_default();
        (covered_barrier >= barrier).then_some(index)
    }
}

impl Namespace {
    pub(crate) fn get_stale_entry(&self, path: &StorePath) -> Result<StaleEntry> {
        let location = self.tree.get_location(path)?;
        let entry = location.inode.entry;
        let required_consistency = match (entry.kind, self.tree.find_last_barrier(&location)) {
            (EntryKind::File(file), Some(barrier)) => {
                Some(match self.barrier_indexes.find_index(file.group, barrier) {
                    Some(min_index) => Consistency::Applied { min_index },
                    None => Consistency::Linearizable,
                })
            }
            _ => None,
        };
        Ok(StaleEntry { entry, required_consistency })
    }

    pub(super) fn add_barrier(&mut self, path: &StorePath) {
        if let Ok(inode) = self.tree.get_inode(path) {
            self.barrier_indexes.last_barrier += 1;
            self.tree.barriers.insert(inode.id, self.barrier_indexes.last_barrier);
        }
    }
}
