//! Steers uploads away from fuller nodes, which keeps the balance without moving data.

use piecelog_proto::StorageGroupId;
use piecelog_proto::cluster::{ClusterMap, RedundancyScheme, SpacePressure, StorageGroup};
use piecelog_proto::repair::StorageCommand;

use super::space::{NEGLIGIBLE_SHARE, Space};

/// A group's *score* is the sum of its members' utilizations. Its pressure becomes high when its
/// score exceeds the reference by this much, and normal again at half of this.
const HIGH_SCORE_MARGIN: f64 = 0.03;
/// Steering concentrates the uploads on fewer disks, so it starts only once the utilizations differ
/// by this much plus the recently overwritten share of the capacity. It ends at half of that.
const MIN_UNSTEERED_SPREAD: f64 = 0.02;
/// Below [`TOLERANCE`](super::space::TOLERANCE), so that steering starts before data moves.
const MAX_UNSTEERED_SPREAD: f64 = 0.07;
/// The reference score is that of the group this many ranks below the median. A large cluster thus
/// keeps half of its groups open. In a small one, a full node is a member of most groups.
const REFERENCE_RANK_OFFSET: usize = 3;

pub fn plan_pressure_commands(
    map: &ClusterMap,
    space: &Space<'_>,
    scheme: RedundancyScheme,
) -> Vec<StorageCommand> {
    let mut groups: Vec<_> = (map.storage_groups.iter())
        .filter(|(_, group)| group.scheme == scheme)
        .filter_map(|(&id, group)| Some((compute_score(space, id, group)?, id, group)))
        .collect();
    groups.sort_by(|left, right| left.0.total_cmp(&right.0));
    let utilizations = space.nodes.values().map(|node| node.get_momentary_utilization());
    let spread = utilizations.clone().fold(0.0, f64::max) - utilizations.fold(1.0, f64::min);
    let max_spread = (MIN_UNSTEERED_SPREAD + space.turnover).min(MAX_UNSTEERED_SPREAD);
    let reference_index = (groups.len() / 2).saturating_sub(REFERENCE_RANK_OFFSET);
    let commands = groups.iter().filter_map(|&(score, storage_group, group)| {
        let is_normal = group.pressure == SpacePressure::Normal;
        let margin_factor = if is_normal { 1.0 } else { 0.5 };
        let pressure = if group.current.members.iter().any(|node| space.nodes[node].is_full()) {
            SpacePressure::Full
        } else if spread > max_spread * margin_factor
            && score > groups[reference_index].0 + HIGH_SCORE_MARGIN * margin_factor
        {
            SpacePressure::High
        } else {
            SpacePressure::Normal
        };
        (pressure != group.pressure)
            .then_some(StorageCommand::SetPressure { storage_group, pressure })
    });
    commands.collect()
}

/// Weights each member by the size of its slot. Groups with the same members, as on six nodes, differ
/// only in which of them have the larger slots.
fn compute_score(space: &Space<'_>, id: StorageGroupId, group: &StorageGroup) -> Option<f64> {
    let members = &group.current.members;
    // The few pieces of a nearly empty group do not predict its next ones.
    let base_weight = NEGLIGIBLE_SHARE * space.nodes.get(members.first()?)?.capacity_bytes;
    let (mut weighted_sum, mut total_weight) = (0.0, 0.0);
    for &member in members {
        let weight = base_weight + space.get_member_bytes(id, member);
        weighted_sum += weight * space.nodes.get(&member)?.get_momentary_utilization();
        total_weight += weight;
    }
    Some(weighted_sum / total_weight * members.len() as f64)
}
