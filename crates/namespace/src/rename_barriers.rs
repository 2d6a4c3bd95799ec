//! Orders renames after the earlier commits of all log groups, for stale reads.
//!
//! A renamed inode gets a numbered *barrier*, and the leader then records the applied index of
//! each log group. A replica may serve a file at or below that inode once it has applied that index.

use std::collections::BTreeMap;
use std::sync::Arc;

use piecelog_proto::log::Consistency;
use piecelog_proto::namespace::{EntryKind, StaleEntry};
use piecelog_proto::path::StorePath;
use piecelog_proto::{GroupId, Result};
use serde::{Deserialize, Serialize};

use super::Namespace;

const MAX_INDEXES_PER_GROUP: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BarrierIndexes {
    /// 0 if there has been none.
    pub last_barrier: u64,
    /// Ascending barriers, each with an applied index that also covers all lower barriers.
    by_group: BTreeMap<GroupId, Arc<Vec<(u64, u64)>>>,
}

impl BarrierIndexes {
    /// Returns the last barrier, unless the index of `group` covers it.
    pub fn find_pending_barrier(&self, group: GroupId) -> Option<u64> {
        Some(self.last_barrier)
            .filter(|&barrier| barrier > 0 && self.find_index(group, barrier).is_none())
    }

    pub(super) fn record_index(&mut self, group: GroupId, barrier: u64, applied_index: u64) {
        let records = Arc::make_mut(self.by_group.entry(group).or_default());
        if records.last().is_some_and(|record| record.0 > barrier) {
            return;
        }
        // After a recovery, the group's log may be shorter than it was.
        records.retain(|record| record.1 <= applied_index);
        if records.last().is_some_and(|record| record.0 == barrier) {
            return;
        }
        if records.len() == MAX_INDEXES_PER_GROUP {
            // The next record covers the barriers of a removed one. The gaps thereby stay
            // proportional to their age, so an old barrier never needs a recent index.
            let compute_age_per_gap = |&index: &usize| {
                let gap_start = index.checked_sub(1).map_or(0, |previous| records[previous].0);
                let gap_end = records[index + 1].0;
                (barrier - gap_end) / (gap_end - gap_start)
            };
            let index = (0..records.len() - 1).max_by_key(compute_age_per_gap);
            records.remove(index.expect("the limit exceeds 1"));
        }
        records.push((barrier, applied_index));
    }

    /// Returns the lowest index of `group` that covers `barrier`.
    fn find_index(&self, group: GroupId, barrier: u64) -> Option<u64> {
        let records = self.by_group.get(&group)?;
        Some(records.get(records.partition_point(|record| record.0 < barrier))?.1)
    }
}

impl Namespace {
    pub fn get_stale_entry(&self, path: &StorePath) -> Result<StaleEntry> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indexes_are_bounded_and_cover_each_barrier_within_a_tenth_of_its_age() {
        let (mut indexes, group, last_barrier) = (BarrierIndexes::default(), GroupId(1), 50_000);
        assert_eq!(indexes.find_pending_barrier(group), None);
        (1..=last_barrier).for_each(|barrier| indexes.record_index(group, barrier, barrier));
        indexes.record_index(group, 1, u64::MAX);
        assert_eq!(indexes.by_group[&group].len(), MAX_INDEXES_PER_GROUP);
        for barrier in 1..=last_barrier {
            let expected = barrier..=barrier + (last_barrier - barrier) / 10;
            let index = indexes.find_index(group, barrier).unwrap();
            assert!(expected.contains(&index), "barrier {barrier} needs index {index}");
        }
        assert_eq!(indexes.find_index(group, last_barrier + 1), None);
    }
}
