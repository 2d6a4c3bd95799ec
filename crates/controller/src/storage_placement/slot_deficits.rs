//! Measures how much smaller each slot of a coded group is than the largest one.
//!
//! The last stripe of a piece fills only its first data slots, so the slots of a group with short
//! pieces differ up to twofold. A member that still lacks pieces also stores less, and must be charged
//! for them. A deficit is therefore measured only on a complete member, and kept through changes.

use std::collections::BTreeMap;
use std::time::Duration;

use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::{Epoch, StorageGroupId};
use tokio::time::Instant;

use super::ClusterUsage;

/// This long after a change has completed, the reports of its members include all that they copied.
const REPORT_DELAY: Duration = Duration::from_secs(3);
/// A member with less than its capacity divided by this free may lack pieces for lack of space.
const MIN_FREE_DIVISOR: u64 = 100;

#[derive(Default)]
pub struct SlotDeficits(BTreeMap<StorageGroupId, GroupDeficits>);

struct GroupDeficits {
    epoch: Epoch,
    /// The last time at which the group was seen with a new epoch or an incomplete change.
    change_time: Instant,
    bytes_by_slot: Vec<u64>,
}

impl SlotDeficits {
    /// Updates the deficits from `usage`, and sets `slot_deficits` in each of its reports.
    pub fn annotate_usage(&mut self, map: &ClusterMap, usage: &mut ClusterUsage, now: Instant) {
        self.apply_splits(map);
        for (&id, group) in map.storage_groups.iter().filter(|(_, group)| group.scheme.is_coded()) {
            let (epoch, members) = (group.current.epoch, &group.current.members);
            let deficits = self.0.entry(id).or_insert_with(|| GroupDeficits {
                epoch,
                change_time: now,
                bytes_by_slot: vec![0; members.len()],
            });
            if deficits.epoch != epoch || !group.previous.is_empty() {
                (deficits.epoch, deficits.change_time) = (epoch, now);
            }
            let sizes = members.iter().filter_map(|node| usage.get(node)?.group_bytes.get(&id));
            let max_bytes = sizes.copied().max().unwrap_or(0);
            for (node, deficit_bytes) in members.iter().zip(&mut deficits.bytes_by_slot) {
                let Some(usage) = usage.get_mut(node) else { continue };
                let may_lack_pieces = usage.free_bytes <= usage.capacity_bytes / MIN_FREE_DIVISOR
                    || usage.blocked_groups.contains(&id);
                if now >= deficits.change_time + REPORT_DELAY && !may_lack_pieces {
                    *deficit_bytes = max_bytes - usage.group_bytes.get(&id).unwrap_or(&0);
                }
                usage.slot_deficits.insert(id, *deficit_bytes);
            }
        }
    }

    fn apply_splits(&mut self, map: &ClusterMap) {
        for (origin, deficits) in std::mem::take(&mut self.0) {
            let successors = map.list_successors(origin);
            let shares = deficits.bytes_by_slot.iter().map(|bytes| bytes / successors.len() as u64);
            for &id in &successors {
                let bytes_by_slot = shares.clone().collect();
                self.0.insert(id, GroupDeficits { bytes_by_slot, ..deficits });
            }
        }
    }
}
