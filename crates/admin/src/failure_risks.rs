//! Describes what the failure of one more node would cost a cluster that has lost redundancy.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use piecelog_proto::GroupId;
use piecelog_proto::cluster::RedundancyScheme;

use crate::{NodeStatus, RaftGroupStatus, StorageGroupStatus};

pub(crate) fn list_risks(
    nodes: &[NodeStatus],
    raft_groups: &[RaftGroupStatus],
    storage_groups: &[StorageGroupStatus],
) -> Vec<String> {
    let mut risks = Vec::new();
    if nodes.iter().any(|node| node.is_up && is_needed_for_writes(&node.name, storage_groups)) {
        risks.push("One more failure can stop all writes.".to_owned());
    }
    add_raft_risks(&mut risks, raft_groups);
    for scheme in BTreeSet::from_iter(storage_groups.iter().map(|group| group.scheme)) {
        risks.extend(list_storage_risks(scheme, storage_groups));
    }
    let lacks_member =
        |group: &StorageGroupStatus| group.readable_member_count < group.members.len();
    let mut stores = nodes.iter().flat_map(|node| &node.storage);
    if storage_groups.iter().any(lacks_member)
        && stores.any(|store| store.repair_backlog_count + store.corrupt_piece_count > 0)
    {
        risks.push("One more failure can make pieces that await repair unreadable.".to_owned());
    }
    risks
}

/// Returns whether every group that accepts uploads would stop without the available node `name`.
fn is_needed_for_writes(name: &String, groups: &[StorageGroupStatus]) -> bool {
    let mut writable = groups.iter().filter(|group| group.is_available()).peekable();
    writable.peek().is_some() && writable.all(|group| group.margins.critical_members.contains(name))
}

fn add_raft_risks(risks: &mut Vec<String>, groups: &[RaftGroupStatus]) {
    let at_risk =
        groups.iter().filter(|group| group.available_member_count == group.quorum_count.max(2));
    let (root, logs): (Vec<_>, Vec<_>) = at_risk.partition(|group| group.id == GroupId::ROOT);
    if !root.is_empty() {
        risks.push(
            "One more failure can stop the opening, creation and listing of paths.".to_owned(),
        );
    }
    if !logs.is_empty() {
        risks.push(format!(
            "One more failure can stop writes and current reads of the files in {} of {} log groups.",
            logs.len(),
            groups.len() - 1
        ));
    }
}

fn list_storage_risks(scheme: RedundancyScheme, groups: &[StorageGroupStatus]) -> Vec<String> {
    let groups = Vec::from_iter(groups.iter().filter(|group| group.scheme == scheme));
    let kind = if scheme.is_coded() { "coded" } else { "replicated" };
    let consequences =
        Vec::from_iter(groups.iter().filter_map(|group| describe_consequence(group)));
    let describe = |consequence| {
        let count = consequences.iter().filter(|&other| other == consequence).count();
        format!("{consequence} {count} of {} {kind} storage groups.", groups.len())
    };
    BTreeSet::from_iter(&consequences).into_iter().map(describe).collect()
}

/// Returns the start of a sentence that ends with the groups to which it applies.
fn describe_consequence(group: &StorageGroupStatus) -> Option<&'static str> {
    let stops_writes = group.is_available() && !group.margins.critical_members.is_empty();
    let ends_redundancy = group.margins.fatal_failure_count == 2;
    Some(match group.margins.fatal_failure_count.cmp(&1) {
        Ordering::Less => "Until a node returns, data may be unreadable in",
        Ordering::Equal => {
            "One more failure can make data unreadable, and lose it if no failed disk returns, in"
        }
        Ordering::Greater => match (stops_writes, ends_redundancy) {
            (true, true) => "One more failure can stop writes to, and leave no redundancy in,",
            (true, false) => "One more failure can stop writes to",
            (false, true) => "One more failure can leave no redundancy in",
            (false, false) => return None,
        },
    })
}

#[cfg(test)]
mod tests {
    use piecelog_proto::cluster::StorageGroup;
    use piecelog_proto::{Epoch, NodeId, StorageGroupId};

    use super::*;
    use crate::cluster_status::Margins;

    const CODED: RedundancyScheme = RedundancyScheme::CODED;
    const REPLICATED: RedundancyScheme = RedundancyScheme::REPLICATED;

    fn create_group(
        scheme: RedundancyScheme,
        [available, readable]: [usize; 2],
    ) -> StorageGroupStatus {
        let members = (0..scheme.member_count() as u64).map(NodeId).collect();
        let margins = Margins::new(
            &StorageGroup::new(scheme, Epoch(1), members),
            |node| node.0 < available as u64,
            |node| node.0 < readable as u64,
            |node| node.0.to_string(),
        );
        StorageGroupStatus {
            margins,
            id: StorageGroupId(1),
            scheme,
            epoch: Epoch(1),
            members: (0..scheme.member_count()).map(|index| index.to_string()).collect(),
            available_member_count: available,
            readable_member_count: readable,
            is_changing: available != readable,
            may_lack_pieces: false,
        }
    }

    #[test]
    fn the_consequence_depends_on_the_members_beyond_the_data_count() {
        for scheme in [REPLICATED, CODED] {
            let describe = |missing_counts: [usize; 2]| {
                let counts = missing_counts.map(|count| scheme.member_count() - count);
                describe_consequence(&create_group(scheme, counts))
            };
            assert_eq!(describe([0, 0]), None);
            for (missing_counts, expected) in [
                ([1, 1], "stop writes to, and leave no redundancy"),
                ([0, 1], "can leave no redundancy"),
                ([2, 2], "can make data unreadable"),
                ([3, 3], "may be unreadable"),
            ] {
                assert!(describe(missing_counts).unwrap().contains(expected), "{missing_counts:?}");
            }
        }
    }

    #[test]
    fn all_writes_stop_only_with_a_member_of_every_writable_group() {
        let groups = [create_group(CODED, [5, 5]), create_group(REPLICATED, [2, 2])];
        assert!(is_needed_for_writes(&"1".into(), &groups));
        assert!(!is_needed_for_writes(&"4".into(), &groups));
        assert!(!is_needed_for_writes(&"1".into(), &[create_group(REPLICATED, [3, 3])]));
        assert!(!is_needed_for_writes(&"1".into(), &[create_group(CODED, [4, 4])]));
    }
}
