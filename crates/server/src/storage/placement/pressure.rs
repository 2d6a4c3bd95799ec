//! Steers uploads away from fuller nodes, which keeps the balance without moving data.

use piecelog_proto::cluster::{ClusterMap, RedundancyScheme, SpacePressure, StorageGroup};
use piecelog_proto::repair::StorageCommand;

use super::space::{Space, TOLERANCE};

/// A group's *score* is the sum of its members' utilizations. Its pressure becomes high when its
/// score exceeds the reference by this much, and normal again at half of this.
const HIGH_SCORE_MARGIN: f64 = 0.03;
/// The group must also have a member whose utilization exceeds the mean by the recently overwritten
/// share of the capacity, up to this. Steering leaves disks idle, and overshoots under fast overwrites.
const MAX_MEMBER_MARGIN: f64 = 0.03;
/// The reference score is that of the group this many ranks below the median. A large cluster thus
/// keeps half of its groups open. In a small one, a full node is a member of most groups.
const REFERENCE_RANK_OFFSET: usize = 3;

pub fn plan_pressure_commands(
    map: &ClusterMap,
    space: &Space<'_>,
    scheme: RedundancyScheme,
) -> Vec<StorageCommand> {
    let compute_score = |group: &StorageGroup| -> Option<f64> {
        let members = group.current.members.iter();
        members.map(|member| Some(space.nodes.get(member)?.get_utilization())).sum()
    };
    let mut groups: Vec<_> = (map.storage_groups.iter())
        .filter(|(_, group)| group.scheme == scheme)
        .filter_map(|(&id, group)| Some((compute_score(group)?, id, group)))
        .collect();
    groups.sort_by(|left, right| left.0.total_cmp(&right.0));
    let member_margin = (space.tolerance - TOLERANCE).min(MAX_MEMBER_MARGIN);
    let reference_index = (groups.len() / 2).saturating_sub(REFERENCE_RANK_OFFSET);
    let commands = groups.iter().filter_map(|&(score, storage_group, group)| {
        let is_normal = group.pressure == SpacePressure::Normal;
        let margin_factor = if is_normal { 1.0 } else { 0.5 };
        let has_fuller_member = group.current.members.iter().any(|node| {
            space.nodes[node].get_utilization()
                > space.mean_utilization + member_margin * margin_factor
        });
        let pressure = if group.current.members.iter().any(|node| space.nodes[node].is_full()) {
            SpacePressure::Full
        } else if has_fuller_member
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
