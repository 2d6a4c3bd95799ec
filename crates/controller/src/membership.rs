//! The replicated membership: the cluster map, pending voter changes and departed identities.
//!
//! The hosts of a Raft group in the map always include all of its voters. A change first adds the
//! new voters to the hosts, and drops the old ones only when the group has committed the change.

mod log_groups;
mod recovery;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use piecelog_proto::cluster::{
    ClusterMap, ClusterSettings, DrainCause, LogPressure, NodeHealth, NodeInfo, NodeState,
};
use piecelog_proto::control::{FinishVoterChange, GroupAssignment, VoterChange};
use piecelog_proto::membership::{ChangeNode, NodeChange, UpgradeFormat};
use piecelog_proto::repair::StorageCommand;
use piecelog_proto::{
    Epoch, GroupId, MIN_FORMAT_VERSION, NodeId, Result, RpcError, format_error, require,
};
use serde::{Deserialize, Serialize};

use crate::storage_commands::{apply_storage_commands, update_site_requirement};
use crate::validation::{validate_log_nodes, validate_role_counts, validate_settings};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MembershipCommand {
    /// Adds or updates a node, provided that `name_owner` still has its name.
    RegisterNode {
        node: NodeId,
        info: NodeInfo,
        name_owner: Option<NodeId>,
    },
    SetLiveness(Vec<(NodeId, bool)>),
    SetHealth(Vec<(NodeId, NodeHealth)>),
    ChangeNode(ChangeNode),
    /// Like `DropNodes` for all nodes. Only logs of formats 1 and 2 have it.
    DropDepartedNodes,
    SetSettings(ClusterSettings),
    /// Supersedes any pending change of `group`.
    BeginVoterChange {
        group: GroupId,
        voters: Vec<NodeId>,
    },
    FinishVoterChange(FinishVoterChange),
    SetPreferredLeader {
        group: GroupId,
        node: NodeId,
    },
    UpgradeFormat(UpgradeFormat),
    /// Drops those of the nodes that [`Membership::list_droppable_nodes`] returns.
    DropNodes(Vec<NodeId>),
    /// Adds a forming group with the next ID, unless the map has one.
    BeginLogGroup {
        voters: Vec<NodeId>,
    },
    /// Opens `group` to new files if it is forming. All of its hosts must have their replica.
    FinishLogGroup {
        group: GroupId,
    },
    /// Removes `group` if it is forming.
    AbandonLogGroup {
        group: GroupId,
    },
    SetLogPressure {
        group: GroupId,
        pressure: LogPressure,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    pub map: Arc<ClusterMap>,
    pub voter_changes: BTreeMap<GroupId, VoterChange>,
    /// The final states of the identities that have left the map, and must never join again.
    departed_nodes: BTreeMap<NodeId, NodeState>,
    /// No new log group gets an ID up to this one, because replicas of an abandoned group may exist.
    #[serde(default)]
    last_abandoned_group: GroupId,
}

impl Membership {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        Self { map, ..Self::default() }
    }

    /// Returns `None` for an identity that has never joined.
    pub fn get_node_state(&self, node: NodeId) -> Option<NodeState> {
        let state = self.map.nodes.get(&node).map(|info| info.state);
        state.or_else(|| self.departed_nodes.get(&node).copied())
    }

    /// Returns whether [`MembershipCommand::RegisterNode`] would change the map.
    pub fn needs_registration(&self, node: NodeId, info: &NodeInfo) -> bool {
        self.get_node_state(node).is_none_or(|state| {
            !state.is_lost() && {
                let known = &self.map.nodes[&node];
                known.address != info.address || known.get_domain() != info.get_domain()
            }
        })
    }

    pub fn find_name_owner(&self, name: &str) -> Option<NodeId> {
        let mut nodes = self.map.nodes.iter();
        let owner = nodes.find(|(_, info)| info.name == name && !info.state.is_lost());
        owner.map(|(&node, _)| node)
    }

    pub fn get_assignment(&self, group: GroupId) -> GroupAssignment {
        let hosts = self.map.raft_groups.get(&group).cloned().unwrap_or_default();
        let change = self.voter_changes.get(&group).cloned();
        let change =
            change.unwrap_or_else(|| VoterChange { map_version: 0, voters: hosts.clone() });
        let is_forming = self.map.forming_group == Some(group);
        let is_abandoned = hosts.is_empty() && group <= self.last_abandoned_group;
        GroupAssignment { hosts, change, is_forming, is_abandoned }
    }

    pub fn list_droppable_nodes(&self) -> Vec<NodeId> {
        let nodes = self.map.nodes.iter().filter(|&(node, info)| {
            (info.state.is_lost() || info.state.get_final_state() == NodeState::Removed)
                && self.map.count_groups(*node) == 0
        });
        nodes.map(|(&node, _)| node).collect()
    }

    /// Creates the next version of the map if `update` changes anything.
    pub fn update_map<T>(&mut self, update: impl FnOnce(&mut ClusterMap) -> T) -> T {
        let mut map = ClusterMap::clone(&self.map);
        let output = update(&mut map);
        if map != *self.map {
            update_site_requirement(&mut map, Epoch(self.map.version + 1));
            map.record_changes(&self.map);
            self.map = Arc::new(map);
        }
        output
    }

    pub fn apply(&mut self, command: MembershipCommand) -> Result<(), RpcError> {
        match command {
            MembershipCommand::RegisterNode { node, info, name_owner } => {
                self.register_node(node, info, name_owner)?;
            }
            MembershipCommand::SetLiveness(changes) => self.set_liveness(changes),
            MembershipCommand::SetHealth(changes) => self.update_map(|map| {
                for (node, health) in changes {
                    map.nodes.entry(node).and_modify(|info| info.health = health);
                }
            }),
            MembershipCommand::ChangeNode(request) => self.change_node(request)?,
            MembershipCommand::DropDepartedNodes => self.drop_departed_nodes(),
            MembershipCommand::DropNodes(nodes) => self.drop_nodes(|id| nodes.contains(id)),
            MembershipCommand::SetSettings(settings) => {
                validate_settings(&settings)?;
                if settings.log_replica_count > self.map.settings.log_replica_count {
                    let nodes = self.map.nodes.values();
                    let active = nodes.filter(|info| info.state == NodeState::Active);
                    validate_log_nodes(active, settings.log_replica_count)?;
                }
                self.update_map(|map| map.settings = settings);
            }
            MembershipCommand::BeginVoterChange { group, voters } => {
                self.begin_voter_change(group, voters);
            }
            MembershipCommand::FinishVoterChange(request) => self.finish_voter_change(request),
            MembershipCommand::SetPreferredLeader { group, node } => self.update_map(|map| {
                get_hosts(map, group).sort_by_key(|&host| host != node);
            }),
            MembershipCommand::UpgradeFormat(request) => self.upgrade_format(&request)?,
            MembershipCommand::BeginLogGroup { voters } => self.begin_log_group(voters),
            MembershipCommand::FinishLogGroup { group } => {
                self.update_map(|map| map.forming_group.take_if(|forming| *forming == group));
            }
            MembershipCommand::AbandonLogGroup { group } => self.abandon_log_group(group),
            MembershipCommand::SetLogPressure { group, pressure } => self.update_map(|map| {
                map.log_pressures.insert(group, pressure);
                map.log_pressures.retain(|_, pressure| *pressure != LogPressure::Normal);
            }),
        }
        Ok(())
    }

    pub fn check_upgrade(&self, request: &UpgradeFormat) -> Result<()> {
        match self.map.list_member_nodes().find(|node| !request.verified_nodes.contains(node)) {
            Some(node) => {
                Err(format_error!(Conflict, "node {node} has just joined: repeat the upgrade"))
            }
            None => Ok(()),
        }
    }

    fn upgrade_format(&mut self, request: &UpgradeFormat) -> Result<()> {
        self.check_upgrade(request)?;
        let UpgradeFormat { format_version, redundancy, .. } = *request;
        if !self.map.has_format_version(format_version) {
            self.update_map(|map| {
                (map.format_version, map.settings.redundancy) = (format_version, redundancy);
            });
        }
        Ok(())
    }

    fn register_node(
        &mut self,
        node: NodeId,
        info: NodeInfo,
        name_owner: Option<NodeId>,
    ) -> Result<(), RpcError> {
        if !self.needs_registration(node, &info) {
            return Ok(());
        }
        if name_owner != self.find_name_owner(&info.name) {
            return Err(RpcError::Refused(format!("the owner of name {:?} changed", info.name)));
        }
        let sites = self.map.list_storage_sites();
        if info.roles.storage && info.site.is_none() && sites.len() > 1 {
            let name = &info.name;
            let error = format_error!(
                InvalidArgument,
                "storage node {name:?} needs a site, such as one of {sites:?}"
            );
            return Err(error.into());
        }
        let predecessor = name_owner.filter(|&owner| owner != node);
        if let Some(other) = predecessor.map(|owner| &self.map.nodes[&owner])
            && other.is_up
            && other.address != info.address
        {
            let (name, address) = (&other.name, &other.address);
            let error = format_error!(AlreadyExists, "a node at {address} has the name {name:?}");
            return Err(error.into());
        }
        // From format version 3, a new identity continues its predecessor's drain or removal,
        // unless only the failure of the replaced disks caused that.
        let former = predecessor
            .filter(|former| {
                self.map.has_format_version(3)
                    && !self.map.nodes[former].state.is_draining_failed_disks()
            })
            .unwrap_or(node);
        let state = self.map.nodes.get(&former).map_or(NodeState::Active, |known| known.state);
        self.update_map(|map| {
            if let Some(predecessor) = predecessor {
                set_state(map, predecessor, map.nodes[&predecessor].state.get_final_state());
            }
            let is_site_changed = map.nodes.get(&node).is_some_and(|known| known.site != info.site);
            map.nodes.insert(node, NodeInfo { state, ..info });
            // A client with an older map would take the node's groups to span the same sites as before.
            if is_site_changed && map.format_version >= 5 {
                apply_storage_commands(map, &[StorageCommand::Rejoin { node }]);
            }
        });
        Ok(())
    }

    fn set_liveness(&mut self, changes: Vec<(NodeId, bool)>) {
        self.update_map(|map| {
            for (node, is_up) in changes {
                if let Some(info) = map.nodes.get_mut(&node) {
                    set_liveness(info, is_up);
                }
            }
        });
    }

    fn change_node(&mut self, ChangeNode { node, change }: ChangeNode) -> Result<()> {
        let old = self.get_node_state(node);
        let old = old.ok_or_else(|| format_error!(NotFound, "node {node} is unknown"))?;
        if old.is_lost() {
            require!(change != NodeChange::Activate, "node {node} is lost or removed");
            return Ok(());
        }
        let is_replay = !self.map.has_format_version(MIN_FORMAT_VERSION);
        let drain = |cause, then_remove| NodeState::Draining { cause, then_remove };
        let new = match (change, old) {
            (NodeChange::Activate, _) => NodeState::Active,
            (NodeChange::DeclareLost, _) => old.get_final_state(),
            (NodeChange::Remove, _) => drain(DrainCause::Operator, true),
            // A drain is part of a removal. Before format version 4, it canceled the removal.
            (NodeChange::Drain, NodeState::Draining { cause: DrainCause::Operator, .. })
                if !is_replay =>
            {
                return Ok(());
            }
            (NodeChange::Drain, _) => NodeState::DRAINING,
            (NodeChange::DrainFailedDisks, NodeState::Active) => {
                drain(DrainCause::FailedDisks, false)
            }
            (NodeChange::ActivateRecoveredDisks, _) if old.is_draining_failed_disks() => {
                NodeState::Active
            }
            (NodeChange::DrainFailedDisks | NodeChange::ActivateRecoveredDisks, _) => return Ok(()),
        };
        if new.is_draining() {
            let others = self.map.nodes.iter().filter(|&(&other, _)| other != node);
            let active = others.filter(|(_, info)| info.state == NodeState::Active);
            validate_role_counts(active.map(|(_, info)| info.roles))?;
            self.validate_voter_drain(node)?;
        }
        if is_replay && old.is_draining() && new.is_draining() {
            // Later commands name map versions, and the old map did not show this change.
            set_state(Arc::make_mut(&mut self.map), node, new);
        } else {
            self.update_map(|map| set_state(map, node, new));
        }
        Ok(())
    }

    fn drop_departed_nodes(&mut self) {
        self.drop_nodes(|_| true);
    }

    fn drop_nodes(&mut self, is_selected: impl Fn(&NodeId) -> bool) {
        for node in self.list_droppable_nodes().into_iter().filter(is_selected) {
            self.departed_nodes.insert(node, self.map.nodes[&node].state.get_final_state());
            self.update_map(|map| map.nodes.remove(&node));
        }
    }

    fn begin_voter_change(&mut self, group: GroupId, voters: Vec<NodeId>) {
        self.update_map(|map| {
            if voters.len() < map.list_voters(group).len() {
                map.shrinking_groups.insert(group);
            }
            let hosts = get_hosts(map, group);
            let new_hosts: Vec<_> = voters.iter().filter(|voter| !hosts.contains(voter)).collect();
            hosts.extend(new_hosts);
            // The version identifies the change, so it must rise even if the hosts stay the same.
            map.version += 1;
        });
        self.voter_changes.insert(group, VoterChange { map_version: self.map.version, voters });
    }

    fn finish_voter_change(&mut self, FinishVoterChange { group, map_version }: FinishVoterChange) {
        if let Entry::Occupied(change) = self.voter_changes.entry(group)
            && change.get().map_version == map_version
        {
            let voters = change.remove().voters;
            self.update_map(|map| map.set_voters(group, voters));
        }
    }
}

fn set_state(map: &mut ClusterMap, node: NodeId, state: NodeState) {
    let info = map.nodes.get_mut(&node).expect("the caller found the node in the map");
    info.state = state;
    set_liveness(info, info.is_up);
}

fn set_liveness(info: &mut NodeInfo, is_up: bool) {
    info.is_up = is_up && !info.state.is_lost();
    if !info.is_up {
        info.health = NodeHealth::default();
    }
}

fn get_hosts(map: &mut ClusterMap, group: GroupId) -> &mut Vec<NodeId> {
    map.raft_groups
        .get_mut(&group)
        .expect("only a forming group is removed, and no plan changes one")
}
