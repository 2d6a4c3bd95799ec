//! Averages the size of each slot over time.
//!
//! While clients overwrite much of the capacity, momentary sizes would cause endless moves. An average
//! belongs to the slot and not to its member, so a plan sees the whole effect of a move at once.
//!
//! A move also makes the clients fetch the map and choose other groups, which changes the sizes again.
//! Moves therefore come in rounds, between which the averages settle.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::{NodeId, StorageGroupId};
use tokio::time::Instant;

use super::ClusterUsage;

const WINDOW: Duration = Duration::from_secs(20);
/// The time after the first move of a round in which no further round begins.
const SETTLING_TIME: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(15);

#[derive(Default)]
pub struct SlotAverages {
    groups: BTreeMap<StorageGroupId, GroupAverages>,
    round_start_time: Option<Instant>,
}

#[derive(Clone)]
struct GroupAverages {
    members: Vec<NodeId>,
    start_time: Instant,
    update_time: Instant,
    bytes_by_slot: Vec<f64>,
}

impl SlotAverages {
    /// Updates the averages from `usage`, which must have its `slot_deficits`, and sets
    /// `average_slot_bytes` in each of its reports.
    pub fn annotate_usage(&mut self, map: &ClusterMap, usage: &mut ClusterUsage, now: Instant) {
        self.apply_splits(map);
        self.round_start_time.take_if(|time| now - *time >= SETTLING_TIME.end);
        let is_settling =
            self.round_start_time.is_some_and(|time| SETTLING_TIME.contains(&(now - time)));
        usage.values_mut().for_each(|usage| usage.are_averages_settling = is_settling);
        for (&id, group) in &map.storage_groups {
            let members = &group.current.members;
            let holders = group.list_holders();
            let sizes = holders.iter().filter_map(|node| usage.get(node)?.group_bytes.get(&id));
            let max_bytes = sizes.copied().max();
            if max_bytes.is_none() && !self.groups.contains_key(&id) {
                continue;
            }
            let averages = self.groups.entry(id).or_insert_with(|| GroupAverages {
                members: members.clone(),
                start_time: now,
                update_time: now,
                bytes_by_slot: Vec::new(),
            });
            if averages.members != *members {
                averages.members.clone_from(members);
                self.round_start_time.get_or_insert(now);
            }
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

    /// The halves of a split group inherit its averages, because a new one begins with a momentary size.
    fn apply_splits(&mut self, map: &ClusterMap) {
        let is_split = |id: &StorageGroupId, _: &mut _| !map.storage_groups.contains_key(id);
        for (origin, mut averages) in Vec::from_iter(self.groups.extract_if(.., is_split)) {
            let successors = map.list_successors(origin);
            averages.bytes_by_slot.iter_mut().for_each(|bytes| *bytes /= successors.len() as f64);
            self.groups.extend(successors.into_iter().map(|id| (id, averages.clone())));
        }
    }
}
