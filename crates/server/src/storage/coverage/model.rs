//! An exhaustive model of epoch changes, for one piece in one storage group.
//!
//! A node seals an epoch by learning a later map version, and remembers no seal across a restart.
//! It learns a version only when it must, which permits the most uploads. One node may lose the
//! piece in a restart or a wipe. Each planted bug removes one rule.

use piecelog_proto::cluster::{QUORUM_COUNT, REPLICA_COUNT, RedundancyScheme, StorageGroup};
use stateright::{Checker, Model, Property};

use super::*;
use crate::storage::commands::begin_epoch;

const CLUSTER_SIZE: usize = 4;
const SAFETY: &str = "a committed piece has two copies, or one after an unrepaired fault";
const LIVENESS: &str = "a change whose members are not lost can always make progress";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    ListsWithoutSealing,
    TrustsRestartedNode,
    AcceptsOldEpochAfterRestart,
    CombinesAcknowledgementsOfTwoEpochs,
    CoversOnlyNewestEpoch,
    DropsBeforeCompletion,
    DropsAfterUploadOfLaterEpoch,
    RequiresTwoIntactListings,
}

/// [`StorageGroup`] in a hashable form: `(epoch, members)`, with the current membership last.
type MapVersion = Vec<(Epoch, [NodeId; REPLICA_COUNT])>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    map_version: usize,
    first_epoch: Epoch,
    highest_upload_epoch: Epoch,
    has_piece: bool,
    is_lost: bool,
    listings: [Listing; CLUSTER_SIZE],
    /// The last epoch for which the node has told its peers that it is synchronized.
    synchronized_epoch: Epoch,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    map_versions: Vec<MapVersion>,
    nodes: [Node; CLUSTER_SIZE],
    client_map_version: usize,
    acknowledgements: [bool; CLUSTER_SIZE],
    is_committed: bool,
    change_count: usize,
    /// The node that lost its data, and the first epoch that can repair the loss.
    fault: Option<(NodeId, Epoch)>,
}

impl State {
    fn get_group(&self, map_version: usize) -> StorageGroup {
        let memberships = self.map_versions[map_version].iter();
        let mut previous: Vec<_> = memberships
            .map(|&(epoch, members)| StorageMembership { epoch, members: members.into() })
            .collect();
        StorageGroup {
            scheme: RedundancyScheme::REPLICATED,
            current: previous.pop().unwrap(),
            previous,
        }
    }

    fn get_latest_group(&self) -> StorageGroup {
        self.get_group(self.map_versions.len() - 1)
    }

    fn get_next_epoch(&self) -> Epoch {
        Epoch(self.map_versions.len() as u64)
    }

    fn publish_group(&mut self, group: &StorageGroup) {
        let memberships = group.previous.iter().chain([&group.current]);
        self.map_versions.push(
            memberships.map(|entry| (entry.epoch, entry.members[..].try_into().unwrap())).collect(),
        );
    }

    fn begin_change(&mut self, members: Vec<NodeId>) {
        let mut group = self.get_latest_group();
        begin_epoch(&mut group, self.get_next_epoch(), members);
        self.publish_group(&group);
        for node in &mut self.nodes {
            (node.listings, node.synchronized_epoch) = Default::default();
        }
    }

    /// By symmetry, the first change concerns node 0.
    fn count_change(&mut self, node: NodeId) -> Option<()> {
        self.change_count += 1;
        require(self.change_count > 1 || node == NodeId(0))
    }

    fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id.0 as usize]
    }

    fn node_mut(&mut self, id: NodeId) -> &mut Node {
        &mut self.nodes[id.0 as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    ListAndCopy { member: NodeId, holder: NodeId },
    CompleteChange,
    RefreshClient,
    Upload(NodeId),
    Drop { node: NodeId, map_version: usize },
    Replace { old_member: NodeId, new_member: NodeId },
    Restart { node: NodeId, loses_piece: bool },
    Wipe(NodeId),
}

struct EpochModel {
    bug: Option<Bug>,
    max_change_count: usize,
    /// The number of members that may be listing at once. It multiplies the number of states.
    concurrent_member_count: usize,
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl EpochModel {
    fn has_bug(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn list_and_copy(&self, state: &mut State, member: NodeId, holder: NodeId) -> Option<()> {
        let StorageGroup { current: StorageMembership { epoch, .. }, previous, .. } =
            state.get_latest_group();
        for id in [member, holder] {
            if !self.has_bug(Bug::ListsWithoutSealing) {
                state.node_mut(id).map_version = epoch.0 as usize;
            }
            state.node_mut(member).has_piece |= state.node(id).has_piece;
            state.node_mut(member).listings[id.0 as usize] = self.get_listing(state.node(id));
        }
        let start_index =
            if self.has_bug(Bug::CoversOnlyNewestEpoch) { previous.len() - 1 } else { 0 };
        let node = state.node_mut(member);
        if is_covered(&previous[start_index..], |id| node.listings[id.0 as usize]) {
            (node.synchronized_epoch, node.listings) = (epoch, Default::default());
        }
        Some(())
    }

    fn get_listing(&self, node: &Node) -> Listing {
        match self.bug {
            Some(Bug::RequiresTwoIntactListings) if node.first_epoch > Epoch(0) => Listing::Pending,
            _ if node.is_lost => Listing::Damaged,
            Some(Bug::TrustsRestartedNode) => Listing::Intact { first_epoch: Epoch(0) },
            _ => Listing::Intact { first_epoch: node.first_epoch },
        }
    }

    fn complete_change(state: &mut State) -> Option<()> {
        let StorageGroup { scheme, current, previous } = state.get_latest_group();
        let is_synchronized = |id| state.node(id).synchronized_epoch == current.epoch;
        require(!previous.is_empty() && current.members.iter().copied().all(is_synchronized))?;
        state.publish_group(&StorageGroup { scheme, current, previous: Vec::new() });
        Some(())
    }

    fn refresh_client(&self, state: &mut State) -> Option<()> {
        let known_epoch = state.get_group(state.client_map_version).current.epoch;
        let latest_epoch = state.get_latest_group().current.epoch;
        require(!state.is_committed && known_epoch < latest_epoch)?;
        state.client_map_version = latest_epoch.0 as usize;
        if !self.has_bug(Bug::CombinesAcknowledgementsOfTwoEpochs) {
            state.acknowledgements = Default::default();
        }
        Some(())
    }

    fn upload_piece(&self, state: &mut State, id: NodeId) -> Option<()> {
        let StorageMembership { epoch, members } =
            state.get_group(state.client_map_version).current;
        require(!state.is_committed && members.contains(&id))?;
        let known_epoch = state.get_group(state.node(id).map_version).current.epoch;
        let node = state.node_mut(id);
        let has_forgotten_seals =
            node.first_epoch > Epoch(0) && self.has_bug(Bug::AcceptsOldEpochAfterRestart);
        require(known_epoch.max(node.first_epoch) <= epoch || has_forgotten_seals)?;
        (node.has_piece, node.highest_upload_epoch) = (true, epoch);
        state.acknowledgements[id.0 as usize] = true;
        if state.acknowledgements.iter().filter(|&&is_set| is_set).count() == QUORUM_COUNT {
            (state.is_committed, state.client_map_version) = (true, 0);
            state.acknowledgements = Default::default();
        }
        Some(())
    }

    fn drop_piece(&self, state: &mut State, id: NodeId, map_version: usize) -> Option<()> {
        let group = state.get_group(map_version);
        require(state.node(id).has_piece && !group.current.members.contains(&id))?;
        require(!group.list_holders().contains(&id) || self.has_bug(Bug::DropsBeforeCompletion))?;
        let node = state.node_mut(id);
        let is_map_current = node.highest_upload_epoch <= group.current.epoch;
        (node.has_piece, node.map_version) = (false, map_version);
        require(is_map_current || self.has_bug(Bug::DropsAfterUploadOfLaterEpoch))
    }

    fn replace_member(&self, state: &mut State, old: NodeId, new: NodeId) -> Option<()> {
        state.count_change(old)?;
        let members = state.get_latest_group().current.members;
        require(members.contains(&old) && !members.contains(&new))?;
        state.begin_change(
            members.iter().map(|&member| if member == old { new } else { member }).collect(),
        );
        Some(())
    }

    fn restart_node(&self, state: &mut State, id: NodeId, loses_piece: bool) -> Option<()> {
        state.count_change(id)?;
        let (first_epoch, map_version) = (state.get_next_epoch(), state.map_versions.len() - 1);
        if loses_piece {
            require(state.node(id).has_piece && state.fault.replace((id, first_epoch)).is_none())?;
        }
        let Node { has_piece, synchronized_epoch, .. } = *state.node(id);
        let has_piece = has_piece && !loses_piece;
        *state.node_mut(id) =
            Node { map_version, first_epoch, has_piece, synchronized_epoch, ..Node::default() };
        let members = state.get_latest_group().current.members;
        if members.contains(&id) {
            state.begin_change(members);
        }
        Some(())
    }

    fn wipe_node(state: &mut State, id: NodeId) -> Option<()> {
        let synchronized_epoch = state.node(id).synchronized_epoch;
        *state.node_mut(id) = Node { is_lost: true, synchronized_epoch, ..Node::default() };
        require(state.fault.replace((id, state.get_next_epoch())).is_none())
    }

    fn is_safe(&self, state: &State) -> bool {
        let group = state.get_latest_group();
        let is_degraded = state.fault.is_some_and(|(id, repair_epoch)| {
            let is_lost_member = state.node(id).is_lost && group.list_holders().contains(&id);
            is_lost_member || group.previous.first().unwrap_or(&group.current).epoch < repair_epoch
        });
        let holders = group.list_holders().into_iter().filter(|&id| state.node(id).has_piece);
        !state.is_committed || holders.count() + usize::from(is_degraded) >= QUORUM_COUNT
    }

    /// Listings only add knowledge, so repeating them completes the change.
    fn is_live(&self, state: &State) -> bool {
        use Action::{CompleteChange, ListAndCopy};
        let group = state.get_latest_group();
        let mut actions = Vec::new();
        self.actions(state, &mut actions);
        actions.retain(|action| matches!(action, ListAndCopy { .. } | CompleteChange));
        group.previous.is_empty()
            || group.current.members.iter().any(|&id| state.node(id).is_lost)
            || actions.into_iter().any(|action| self.next_state(state, action).is_some())
    }
}

impl Model for EpochModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let map_versions = vec![vec![(Epoch(0), [0, 1, 2].map(NodeId))]];
        vec![State { map_versions, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let group = state.get_latest_group();
        actions.extend([Action::CompleteChange, Action::RefreshClient]);
        let is_listing = |id: &NodeId| {
            let node = state.node(*id);
            !group.previous.is_empty()
                && !node.is_lost
                && node.synchronized_epoch < group.current.epoch
        };
        for member in group
            .current
            .members
            .iter()
            .copied()
            .filter(is_listing)
            .take(self.concurrent_member_count)
        {
            let holders = group.list_holders().into_iter();
            actions.extend(holders.map(|holder| Action::ListAndCopy { member, holder }));
        }
        for node in (0..CLUSTER_SIZE as u64).map(NodeId).filter(|&id| !state.node(id).is_lost) {
            actions.extend([Action::Upload(node), Action::Wipe(node)]);
            if state.node(node).has_piece {
                let map_versions = state.node(node).map_version..state.map_versions.len();
                actions.extend(map_versions.map(|map_version| Action::Drop { node, map_version }));
            }
            if state.change_count < self.max_change_count {
                actions
                    .extend([false, true].map(|loses_piece| Action::Restart { node, loses_piece }));
                let members = group.current.members.iter().copied();
                actions.extend(
                    members.map(|old_member| Action::Replace { old_member, new_member: node }),
                );
            }
        }
    }

    fn next_state(&self, last_state: &State, action: Action) -> Option<State> {
        let mut next_state = last_state.clone();
        let state = &mut next_state;
        match action {
            Action::ListAndCopy { member, holder } => self.list_and_copy(state, member, holder),
            Action::CompleteChange => Self::complete_change(state),
            Action::RefreshClient => self.refresh_client(state),
            Action::Upload(node) => self.upload_piece(state, node),
            Action::Drop { node, map_version } => self.drop_piece(state, node, map_version),
            Action::Replace { old_member, new_member } => {
                self.replace_member(state, old_member, new_member)
            }
            Action::Restart { node, loses_piece } => self.restart_node(state, node, loses_piece),
            Action::Wipe(node) => Self::wipe_node(state, node),
        }?;
        (next_state != *last_state).then_some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safety = Property::always(SAFETY, Self::is_safe);
        let liveness = Property::always(LIVENESS, Self::is_live);
        match self.bug {
            None => vec![safety, liveness],
            Some(Bug::RequiresTwoIntactListings) => vec![liveness],
            Some(_) => vec![safety],
        }
    }
}

fn check_model(
    bug: Option<Bug>,
    max_change_count: usize,
    concurrent_member_count: usize,
) -> impl Checker<EpochModel> {
    let model = EpochModel { bug, max_change_count, concurrent_member_count };
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("{bug:?}, {max_change_count} changes: {} states", checker.unique_state_count());
    checker
}

#[test]
fn two_changes_are_safe_and_live() {
    check_model(None, 2, 1).assert_properties();
}

#[test]
#[ignore = "takes several minutes"]
fn larger_models_are_safe_and_live() {
    check_model(None, 2, REPLICA_COUNT).assert_properties();
    check_model(None, 3, 1).assert_properties();
}

#[test]
fn every_planted_bug_is_detected() {
    for bug in [
        Bug::ListsWithoutSealing,
        Bug::TrustsRestartedNode,
        Bug::AcceptsOldEpochAfterRestart,
        Bug::CombinesAcknowledgementsOfTwoEpochs,
        Bug::CoversOnlyNewestEpoch,
        Bug::DropsBeforeCompletion,
        Bug::DropsAfterUploadOfLaterEpoch,
        Bug::RequiresTwoIntactListings,
    ] {
        assert!(!check_model(Some(bug), 2, 1).discoveries().is_empty(), "{bug:?} was not detected");
    }
}
