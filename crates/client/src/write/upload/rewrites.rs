//! The members that must acknowledge a *rewrite*, a piece that replaces older data.
//!
//! That data is usually on every member of its groups, so a quorum would lower its redundancy. A rewrite
//! therefore needs all members that are not lost, in both mirrors, and is postponed while it cannot have
//! them. A quorum suffices once space or the index is nearly exhausted, because the rewrite frees both.

use piecelog_proto::cluster::{ClusterMap, LogPressure, MemberSet, SpacePressure};
use piecelog_proto::{Error, GroupId, Result, StorageGroupId, format_error};

use crate::placement::GroupFilter;
use crate::session::Session;

/// Returns the members that a rewrite for `log_group` needs besides a quorum, or `None` if one of them
/// is unavailable or excluded.
pub(super) fn find_required_members(
    session: &Session,
    map: &ClusterMap,
    log_group: GroupId,
    storage_group: StorageGroupId,
) -> Option<MemberSet> {
    let group = &map.storage_groups[&storage_group];
    if group.pressure == SpacePressure::Full
        || map.log_pressures.get(&log_group) == Some(&LogPressure::Full)
    {
        return Some(MemberSet::default());
    }
    let (members, peers) = (&group.current, session.peers.lock());
    let required = members.select(|node| !map.is_node_lost(node));
    let available = members.select(|node| !peers.get_confirmed_health(map, node).is_unavailable())
        & members.get_quorum_rule().get_counted_members();
    (required & !available).is_empty().then_some(required)
}

/// Fails if a rewrite of `byte_count` bytes would be postponed, so that its data need not be read.
pub(crate) fn check_rewrite(session: &Session, log_group: GroupId, byte_count: u64) -> Result<()> {
    let map = session.router.get_map();
    let allow_coding = byte_count >= session.options.min_coded_bytes as u64;
    let filter = GroupFilter { allow_coding, ..GroupFilter::default() };
    let group = session.placement.lock().choose_group(&map, &session.peers.lock(), filter);
    match group {
        Some(group) if find_required_members(session, &map, log_group, group).is_none() => {
            Err(describe_postponement(group))
        }
        _ => Ok(()),
    }
}

pub(super) fn describe_postponement(group: StorageGroupId) -> Error {
    format_error!(
        Unavailable,
        "the rewrite is postponed, because a member of storage group {group} is unavailable"
    )
}
