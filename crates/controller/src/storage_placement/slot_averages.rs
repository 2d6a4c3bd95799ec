//! Averages the size of each slot over time.
//!
//! While clients overwrite much of the capacity, momentary sizes would cause endless moves. An average
//! belongs to the slot and not to its member, so a plan sees the whole effect of a move at once.

use std::collections::BTreeMap;
use std::time::Duration;

use piecelog_proto::StorageGroupId;
use piecelog_proto::cluster::ClusterMap;
use tokio::time::Instant;

use super::ClusterUsage;

const WINDOW: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct SlotAverages(BTreeMap<StorageGroupId, GroupAverages>);

struct GroupAverages {
    start_time: Instant,
    update_time: Instant,
    bytes_by_slot: Vec<f64>,
}

impl SlotAverages {
    /// Updates the averages from `usage`, which must have its `slot_deficits`, and sets
    /// `average_slot_bytes` in each of its reports.
    pub fn annotate_usage(&mut self, map: &ClusterMap, usage: &mut ClusterUsage, now: Instant) {
        self.0.retain(|id, _| map.storage_groups.contains_key(id));
        for (&id, group) in &map.storage_groups {
            let members = &group.current.members;
            let holders = group.list_holders();
            let sizes = holders.iter().filter_map(|node| usage.get(node)?.group_bytes.get(&id));
            let max_bytes = sizes.copied().max();
            if max_bytes.is_none() && !self.0.contains_key(&id) {
                continue;
            }
            let averages = self.0.entry(id).or_insert(GroupAverages {
                start_time: now,
                update_time: now,
                bytes_by_slot: Vec::new(),
            });
            let window = WINDOW.min(now - averages.start_time);
            let elapsed = now - std::mem::replace(&mut averages.update_time, now);
            let weight = if elapsed >= window { 1.0 } else { elapsed.div_duration_f64(window) };
            averages.bytes_by_slot.resize(members.len(), 0.0);
            for (node, average_bytes) in members.iter().zip(&mut averages.bytes_by_slot) {
                let usage = usage.get_mut(node);
                let deficit_bytes = usage.as_ref().and_then(|usage| usage.slot_deficits.get(&id));
                let slot_bytes =
                    max_bytes.unwrap_or(0).saturating_sub(*deficit_bytes.unwrap_or(&0));
                *average_bytes += weight * (slot_bytes as f64 - *average_bytes);
                if let Some(usage) = usage {
                    usage.average_slot_bytes.insert(id, *average_bytes);
                }
            }
        }
    }
}
