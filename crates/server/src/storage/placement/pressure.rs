//! Steers uploads away from fuller nodes, which keeps the balance without moving data.
//!
//! This is a proportional controller: the pressure of a group follows its *excess*, the sum of its
//! members' deviations from the mean utilization, and determines its weight at the clients.

use piecelog_proto::cluster::{ClusterMap, SpacePressure, StorageGroup};
use piecelog_proto::repair::StorageCommand;

use super::space::Space;

/// The excess that raises the pressure by one level, on disks that fill slowly.
const MIN_EXCESS_PER_LEVEL: f64 = 0.03;

pub fn plan_pressure_commands(map: &ClusterMap, space: &Space<'_>) -> Vec<StorageCommand> {
    let commands = map.storage_groups.iter().filter_map(|(&storage_group, group)| {
        let pressure = compute_pressure(group, space)?;
        (pressure != group.pressure)
            .then_some(StorageCommand::SetPressure { storage_group, pressure })
    });
    commands.collect()
}

/// Returns `None` unless all members have reported their usage.
fn compute_pressure(group: &StorageGroup, space: &Space<'_>) -> Option<SpacePressure> {
    let members = group.current.members.iter().map(|member| space.nodes.get(member));
    let members: Vec<_> = members.collect::<Option<_>>()?;
    if members.iter().any(|member| member.is_full()) {
        return Some(SpacePressure::FULL);
    }
    let excess: f64 =
        members.iter().map(|member| member.get_utilization() - space.mean_utilization).sum();
    // Clients react up to 30 s late. The gain falls with the upload rate, or the load would oscillate.
    let level = excess / (MIN_EXCESS_PER_LEVEL + space.uploaded_share);
    // Each change reaches every client, so the level has a hysteresis of one.
    let is_current = (level - f64::from(group.pressure.get_level())).abs() < 1.0;
    Some(if is_current { group.pressure } else { SpacePressure::from_level(level as i8) })
}
