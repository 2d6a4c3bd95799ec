//! Applies storage commands to the cluster map, as part of the root state machine.
//!
//! An epoch is the version of the map in which it began. One number therefore tells a restarted
//! node which epochs began after its restart, in all of its groups.

use piecelog_proto::cluster::{
    ClusterMap, Mirroring, RedundancyScheme, StorageGroup, StorageMembership,
};
use piecelog_proto::repair::StorageCommand;
use piecelog_proto::{Epoch, NodeId, StorageGroupId};

use crate::storage_placement::is_active_storage_node;

/// Applies `commands`, and increments the version of `map` if they changed it. Returns the number
/// of any epoch that they began.
pub fn apply_storage_commands(map: &mut ClusterMap, commands: &[StorageCommand]) -> Epoch {
    let new_epoch = Epoch(map.version + 1);
    for command in commands {
        if apply_command(map, command, new_epoch).is_some() {
            map.version = new_epoch.0;
        }
    }
    update_site_requirement(map, new_epoch);
    new_epoch
}

/// Updates [`ClusterMap::requires_site_redundancy`] as part of the change that begins `new_epoch`. Each
/// group that then accepts no uploads begins that epoch, so that it refuses clients with an older map.
pub(crate) fn update_site_requirement(map: &mut ClusterMap, new_epoch: Epoch) {
    let is_required = map.format_version >= 5
        && map.list_storage_sites().len() > 1
        && (map.requires_site_redundancy || map.has_replicated_group_across_sites());
    if is_required == map.requires_site_redundancy {
        return;
    }
    (map.requires_site_redundancy, map.version) = (is_required, new_epoch.0);
    for id in Vec::from_iter(map.storage_groups.keys().copied()) {
        let group = &map.storage_groups[&id];
        if is_required && !map.spans_sites(group) && group.current.epoch < new_epoch {
            let members = group.current.members.clone();
            map.storage_groups.entry(id).and_modify(|group| begin_epoch(group, new_epoch, members));
        }
    }
}

/// Returns `None` if the command has no effect.
fn apply_command(map: &mut ClusterMap, command: &StorageCommand, new_epoch: Epoch) -> Option<()> {
    match *command {
        StorageCommand::CreateGroup { storage_group, members } => {
            let group = StorageGroup::new(RedundancyScheme::REPLICATED, new_epoch, members.into());
            create_group(map, storage_group, group)?;
        }
        StorageCommand::CreateCodedGroup { storage_group, scheme, ref members, ref subsets } => {
            require(map.format_version >= 2 && scheme == RedundancyScheme::CODED)?;
            require(members.len() == scheme.member_count())?;
            let group = StorageGroup::new(scheme, new_epoch, members.clone());
            create_group(map, storage_group, StorageGroup { subsets: subsets.clone(), ..group })?;
        }
        StorageCommand::ConvertToReplicated { storage_group, epoch, members } => {
            members.iter().try_for_each(|&member| require_active(map, member))?;
            let scheme = RedundancyScheme::REPLICATED;
            change_scheme(
                find_group(map, storage_group, epoch)?,
                scheme,
                new_epoch,
                members.into(),
            );
        }
        StorageCommand::CreateMirroredGroup { storage_group, scheme, ref members } => {
            require_countable_members(map, scheme, members)?;
            create_group(
                map,
                storage_group,
                StorageGroup::new(scheme, new_epoch, members.clone()),
            )?;
        }
        StorageCommand::ChangeMirrors { storage_group, epoch, scheme, ref members } => {
            require_countable_members(map, scheme, members)?;
            let group = find_group(map, storage_group, epoch)?;
            let get_code = |scheme: RedundancyScheme| (scheme.data_count, scheme.parity_count);
            require(!scheme.is_coded() || get_code(scheme) == get_code(group.scheme))?;
            change_scheme(group, scheme, new_epoch, members.clone());
        }
        StorageCommand::ExcludeSite { ref site } => {
            require(map.excluded_site.is_none() && !map.is_only_complete_site(site))?;
            let groups = map.storage_groups.iter();
            let mirrors = Vec::from_iter(
                groups
                    .filter_map(|(&id, group)| Some((id, map.find_mirror(&group.current, site)?))),
            );
            require(!mirrors.is_empty())?;
            for (id, mirror) in mirrors {
                set_excluded_mirror(map.storage_groups.get_mut(&id)?, new_epoch, Some(mirror));
            }
            map.excluded_site = Some(site.clone());
        }
        StorageCommand::ReadmitSite { ref site } => {
            map.excluded_site.take_if(|excluded| excluded == site)?;
            let groups = map.storage_groups.values_mut();
            for group in groups.filter(|group| group.current.get_excluded_mirror().is_some()) {
                set_excluded_mirror(group, new_epoch, None);
            }
        }
        StorageCommand::ReplaceMember { storage_group, epoch, old_member, new_member } => {
            require_active(map, new_member)?;
            let stores_several_slots = map.format_version >= 4;
            let group = find_group(map, storage_group, epoch)?;
            let mut members = group.current.members.clone();
            let index = group.current.find_index(old_member)?;
            require(!members.contains(&new_member))?;
            require(
                stores_several_slots
                    || may_take_slot(group, new_member, group.find_slot(old_member)?),
            )?;
            members[index] = new_member;
            begin_epoch(group, new_epoch, members);
            end_substitution(map, storage_group);
        }
        StorageCommand::SubstituteMember { storage_group, epoch, old_member, new_member } => {
            let command =
                StorageCommand::ReplaceMember { storage_group, epoch, old_member, new_member };
            apply_command(map, &command, new_epoch)?;
            find_group(map, storage_group, new_epoch)?.absent_member.get_or_insert(old_member);
        }
        StorageCommand::Rejoin { node } => {
            let groups = map.storage_groups.values_mut();
            let mut groups =
                groups.filter(|group| group.current.members.contains(&node)).peekable();
            groups.peek()?;
            groups.for_each(|group| begin_epoch(group, new_epoch, group.current.members.clone()));
        }
        StorageCommand::CompleteChange { storage_group, epoch } => {
            let group = find_group(map, storage_group, epoch)?;
            require(!group.previous.is_empty())?;
            let (holders, previous) = (group.list_holders(), std::mem::take(&mut group.previous));
            if map.format_version >= 4 {
                record_former_members(map, storage_group, holders);
                let may_have_lost_pieces = |membership: &StorageMembership| {
                    let lost_members = membership.select(|node| map.is_node_lost(node));
                    !membership.get_quorum_rule().tolerates_loss(lost_members)
                };
                if previous.iter().any(may_have_lost_pieces) {
                    find_group(map, storage_group, epoch)?.unverified_loss = Some(new_epoch);
                }
            }
        }
        StorageCommand::RecordLostDisks { node } => {
            let groups = map.storage_groups.values_mut().filter(|group| {
                group.previous.iter().any(|membership| membership.members.contains(&node))
            });
            let mut groups = groups.peekable();
            groups.peek()?;
            groups.for_each(|group| group.unverified_loss = Some(new_epoch));
        }
        StorageCommand::RecordVerification { storage_group, loss } => {
            let group = map.storage_groups.get_mut(&storage_group)?;
            group.unverified_loss.take_if(|recorded| *recorded == loss)?;
        }
        StorageCommand::SplitGroup { storage_group, epoch, halves } => {
            require(map.format_version >= 2 && halves[0] != halves[1])?;
            halves.iter().try_for_each(|&half| require_unused_id(map, half))?;
            let mut group = find_group(map, storage_group, epoch)?.clone();
            let members = group.current.members.clone();
            begin_epoch(&mut group, new_epoch, members);
            group.split_depth += 1;
            let second_group = StorageGroup { subsets: Vec::new(), ..group.clone() };
            map.storage_groups.remove(&storage_group);
            map.storage_groups.extend(halves.into_iter().zip([group, second_group]));
            map.split_groups.insert(storage_group, halves);
        }
        StorageCommand::SetPressure { storage_group, pressure } => {
            require(map.format_version >= 2)?;
            let group = map.storage_groups.get_mut(&storage_group);
            group.filter(|group| group.pressure != pressure)?.pressure = pressure;
        }
    }
    Some(())
}

/// Forgets the absent member of a group once it is not active, or its failure domain has a member.
fn end_substitution(map: &mut ClusterMap, id: StorageGroupId) {
    let group = map.storage_groups.get_mut(&id).expect("the caller has found the group");
    let get_domain = |node| Some(map.nodes.get(&node)?.get_domain());
    group.absent_member.take_if(|&mut node| {
        !map.nodes.get(&node).is_some_and(is_active_storage_node)
            || group.current.members.iter().any(|&member| get_domain(member) == get_domain(node))
    });
}

/// A node that has taken the name of a lost holder counts as a holder, because the disks of that
/// holder may return to it.
fn record_former_members(map: &mut ClusterMap, id: StorageGroupId, mut holders: Vec<NodeId>) {
    let lost_holders = holders.iter().filter(|&&node| map.is_node_lost(node));
    let lost_names = Vec::from_iter(lost_holders.filter_map(|id| Some(&map.nodes.get(id)?.name)));
    let successors = map.nodes.iter().filter(|(_, info)| lost_names.contains(&&info.name));
    holders.extend(successors.map(|(&node, _)| node));
    let group = map.storage_groups.get_mut(&id).expect("the caller has found the group");
    group.former_members.extend(holders);
    group
        .former_members
        .retain(|node| !group.current.members.contains(node) && map.nodes.contains_key(node));
}

fn create_group(map: &mut ClusterMap, id: StorageGroupId, group: StorageGroup) -> Option<()> {
    group.current.members.iter().try_for_each(|&member| require_active(map, member))?;
    require_unused_id(map, id)?;
    map.storage_groups.insert(id, group);
    Some(())
}

/// Requires an active node outside the excluded site for each member of `scheme`.
fn require_countable_members(
    map: &ClusterMap,
    scheme: RedundancyScheme,
    members: &[NodeId],
) -> Option<()> {
    require(scheme.is_supported() && members.len() == scheme.member_count())?;
    members.iter().try_for_each(|&member| {
        require_active(map, member)?;
        require(!map.is_node_excluded(member))
    })
}

fn require_unused_id(map: &ClusterMap, id: StorageGroupId) -> Option<()> {
    require(!map.storage_groups.contains_key(&id) && !map.split_groups.contains_key(&id))
}

/// Returns whether `node` can take `slot` without storing a second shard of the group's pieces.
pub fn may_take_slot(group: &StorageGroup, node: NodeId, slot: usize) -> bool {
    !group.current.members.contains(&node)
        && (!group.scheme.is_coded() || group.find_slot(node).is_none_or(|held| held == slot))
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn require_active(map: &ClusterMap, node: NodeId) -> Option<()> {
    require(is_active_storage_node(map.nodes.get(&node)?))
}

fn find_group(map: &mut ClusterMap, id: StorageGroupId, epoch: Epoch) -> Option<&mut StorageGroup> {
    map.storage_groups.get_mut(&id).filter(|group| group.current.epoch == epoch)
}

/// Begins an epoch with the scheme and the excluded mirror of the current one.
pub fn begin_epoch(group: &mut StorageGroup, epoch: Epoch, members: Vec<NodeId>) {
    set_membership(group, StorageMembership { epoch, members, mirroring: group.current.mirroring });
}

/// Begins an epoch of `scheme` in which every member counts.
pub fn change_scheme(
    group: &mut StorageGroup,
    scheme: RedundancyScheme,
    epoch: Epoch,
    members: Vec<NodeId>,
) {
    (group.scheme, group.subsets) = (scheme, Vec::new());
    set_membership(group, StorageMembership::new(scheme, epoch, members));
}

/// Begins an epoch with the current members. `group` must be mirrored.
pub fn set_excluded_mirror(group: &mut StorageGroup, epoch: Epoch, excluded_mirror: Option<u8>) {
    let mirroring = group.current.mirroring.expect("the group is mirrored");
    let mirroring = Some(Mirroring { excluded_mirror, ..mirroring });
    set_membership(group, StorageMembership { epoch, mirroring, ..group.current.clone() });
}

/// Of several epochs with the same members and quorums, `previous` keeps only the oldest, because the
/// listings that cover it also cover the later ones. Repeated restarts thus do not grow the map.
fn set_membership(group: &mut StorageGroup, membership: StorageMembership) {
    let ended = std::mem::replace(&mut group.current, membership);
    if !group
        .previous
        .iter()
        .any(|old| old.members == ended.members && old.mirroring == ended.mirroring)
    {
        group.previous.push(ended);
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::cluster::NodeState;

    use super::*;
    use crate::storage_placement::tests::{create_cluster, get_node};

    const GROUP: StorageGroupId = StorageGroupId(0);

    #[test]
    fn restarts_begin_epochs_without_growing_the_map() {
        let mut map = create_cluster(3, 3);
        let first_epoch = map.storage_groups[&GROUP].current.epoch;
        for node in [1, 2, 1].map(NodeId) {
            let epoch = apply_storage_commands(&mut map, &[StorageCommand::Rejoin { node }]);
            let group = &map.storage_groups[&GROUP];
            assert_eq!((group.current.epoch, map.version), (epoch, epoch.0));
            assert_eq!(Vec::from_iter(group.previous.iter().map(|old| old.epoch)), [first_epoch]);
        }
    }

    #[test]
    fn a_complete_change_records_a_lost_member_and_the_node_that_has_taken_its_name() {
        let mut map = create_cluster(5, 5);
        let StorageMembership { epoch, members, .. } = map.storage_groups[&GROUP].current.clone();
        let others = Vec::from_iter(map.nodes.keys().copied().filter(|id| !members.contains(id)));
        let (storage_group, old_member, new_member) = (GROUP, members[0], others[0]);
        get_node(&mut map, old_member.0).state = NodeState::Lost;
        get_node(&mut map, others[1].0).name = map.nodes[&old_member].name.clone();
        map.storage_groups.get_mut(&GROUP).unwrap().former_members = [new_member].into();
        let command =
            StorageCommand::ReplaceMember { storage_group, epoch, old_member, new_member };
        let epoch = apply_storage_commands(&mut map, &[command]);
        apply_storage_commands(
            &mut map,
            &[StorageCommand::CompleteChange { storage_group, epoch }],
        );
        assert_eq!(map.storage_groups[&GROUP].former_members, [old_member, others[1]].into());
    }

    #[test]
    fn commands_for_a_superseded_epoch_have_no_effect() {
        let mut map = create_cluster(4, 4);
        let StorageMembership { epoch, members, .. } = map.storage_groups[&GROUP].current.clone();
        let new_member = *map.nodes.keys().find(|node| !members.contains(node)).unwrap();
        apply_storage_commands(&mut map, &[StorageCommand::Rejoin { node: members[0] }]);
        let expected = map.clone();
        let (storage_group, old_member) = (GROUP, members[1]);
        let commands = [
            StorageCommand::CreateGroup { storage_group, members: members.try_into().unwrap() },
            StorageCommand::ReplaceMember { storage_group, epoch, old_member, new_member },
            StorageCommand::CompleteChange { storage_group, epoch },
            StorageCommand::Rejoin { node: NodeId(99) },
        ];
        apply_storage_commands(&mut map, &commands);
        assert_eq!(map, expected);
    }
}
