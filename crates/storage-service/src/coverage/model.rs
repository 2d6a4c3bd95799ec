//! An exhaustive model of epoch changes, for one piece in one storage group of any scheme.
//!
//! A node seals an epoch by learning a later map version, and remembers no seal across a restart.
//! It learns a version only when it must, which permits the most uploads. One node may lose the
//! piece in a restart, in a wipe, or with a disk that is declared lost. Any number of nodes may start
//! without the disk that has their parts. A node drops an obsolete part without offering it, so the
//! model shows that a complete change has overlooked no part. A mirror may be excluded and readmitted at
//! any time, and the piece must survive the loss of each site that is not the only complete one. Each
//! planted bug removes one rule.

mod state;
mod tests;

use piecelog_controller::storage_commands::{begin_epoch, change_scheme, set_excluded_mirror};
use piecelog_proto::cluster::{MemberSet, REPLICA_COUNT, RedundancyScheme};
use stateright::{Model, Property};

use self::state::{Node, State, is_only_complete_mirror};
use super::*;
use crate::piece_repair::{Answer, Part, PieceRepair, Step};

const SAFETY: &str =
    "a committed piece survives the loss of a node or of a site, unless a fault is unrepaired";
const LIVENESS: &str = "a change whose required members are not lost can always make progress";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    ListsWithoutSealing,
    TrustsRestartedNode,
    AcceptsOldEpochAfterRestart,
    CombinesAcknowledgementsOfTwoEpochs,
    CoversOnlyNewestEpoch,
    DropsBeforeCompletion,
    DropsAfterUploadOfLaterEpoch,
    RequiresIntactListings,
    AcknowledgesWithoutParity,
    SkipsWithoutProof,
    NeverSkipsOrphans,
    ReplacesShardOfOtherSlot,
    DigestOmitsEarlierSlots,
    IgnoresAbsentDisk,
    ForgetsAbsentDiskEarly,
    AcknowledgesInOneSite,
    CountsExcludedAcknowledgements,
    CoversExclusionWithExcludedMirror,
    ReadmitsWithoutEpoch,
    CompletesWithoutReadmittedMirror,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// `silent_node` does not answer the requests of the repair that the listing causes.
    ListAndRepair {
        member: NodeId,
        holder: NodeId,
        silent_node: Option<NodeId>,
    },
    CompleteChange,
    RefreshClient,
    Upload(NodeId),
    /// An upload of the first epoch, which the client has abandoned, arrives.
    DeliverDelayedUpload(NodeId),
    Drop {
        node: NodeId,
        map_version: usize,
    },
    Replace {
        old_member: NodeId,
        new_member: NodeId,
    },
    /// Makes the nodes 0, 1 and this one the members of a replicated group.
    Convert(NodeId),
    /// Makes the first two nodes of each site the members of a mirrored, replicated group.
    ConvertToMirroredCopies,
    ExcludeMirror(u8),
    ReadmitMirror,
    Restart {
        node: NodeId,
        loses_piece: bool,
    },
    RestartWithoutDisk(NodeId),
    ReturnDisk(NodeId),
    /// The node ends the absence of its disk by itself.
    ForgetDisk(NodeId),
    DeclareDiskLost(NodeId),
    Wipe(NodeId),
}

#[derive(Debug)]
struct EpochModel {
    scheme: RedundancyScheme,
    bug: Option<Bug>,
    max_change_count: usize,
    /// Without faults, replacements are the only changes.
    has_faults: bool,
    has_absent_disks: bool,
    has_replacements: bool,
    /// Whether a group without mirrors may gain them.
    has_new_mirrors: bool,
    /// The number of members that may be listing at once. It multiplies the number of states.
    concurrent_member_count: usize,
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn has_expected_part(state: &State, id: NodeId) -> bool {
    let part = Part::find_expected(&state.get_latest_group(), id);
    part.is_some_and(|part| state.node(id).parts.contains(&part))
}

/// By symmetry, the first change concerns node 0.
fn count_change(state: &mut State, node: NodeId) -> Option<()> {
    state.change_count += 1;
    require(state.change_count > 1 || node == NodeId(0))
}

impl EpochModel {
    fn has_bug(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn list_and_repair(
        &self,
        state: &mut State,
        member: NodeId,
        holder: NodeId,
        silent_node: Option<NodeId>,
    ) -> Option<()> {
        let group = state.get_latest_group();
        let mut listings = std::mem::take(&mut state.node_mut(member).listings);
        listings.resize(state.nodes.len(), Listing::Pending);
        for id in [member, holder] {
            listings[id.0 as usize] = self.request_listing(state, id);
        }
        let has_target = has_expected_part(state, member);
        // The digest of a range with one piece is the number of its parts.
        let holder_digest = match self.has_bug(Bug::DigestOmitsEarlierSlots) {
            true => usize::from(
                group.current.members.contains(&holder) && has_expected_part(state, holder),
            ),
            false => state.node(holder).parts.len(),
        };
        let is_listed = ![0, usize::from(has_target)].contains(&holder_digest);
        if !has_target && holder != member && is_listed {
            self.repair_piece(state, member, holder, silent_node)?;
        }
        let is_partial = self.has_bug(Bug::CoversOnlyNewestEpoch);
        let start_index = if is_partial { group.previous.len() - 1 } else { 0 };
        let mut previous = group.previous[start_index..].to_vec();
        if self.has_bug(Bug::CoversExclusionWithExcludedMirror) {
            let mirrorings = previous.iter_mut().flat_map(|epoch| &mut epoch.mirroring);
            mirrorings.for_each(|mirroring| mirroring.excluded_mirror = None);
        }
        if is_covered(&previous, |id| listings[id.0 as usize]) {
            state.node_mut(member).synchronized_epoch = group.current.epoch;
        } else {
            state.node_mut(member).listings = listings;
        }
        Some(())
    }

    /// Returns `None` if the piece is deferred.
    fn repair_piece(
        &self,
        state: &mut State,
        member: NodeId,
        source: NodeId,
        silent_node: Option<NodeId>,
    ) -> Option<()> {
        let group = state.get_latest_group();
        let (target, mut holders) = (Part::find_expected(&group, member)?, group.list_holders());
        holders.sort_by_key(|&holder| holder != source);
        let mut repair = PieceRepair::new(&group, member, target, &holders);
        loop {
            match repair.plan_step() {
                Step::Ask(sources) => {
                    for id in sources {
                        let answer = (Some(id) != silent_node).then(|| Answer {
                            listing: self.request_listing(state, id),
                            parts: Vec::from_iter(state.node(id).parts.clone()),
                            is_corrupt: false,
                        });
                        repair.record_answer(id, answer.unwrap_or_default());
                    }
                }
                Step::Copy(_) | Step::Decode => {
                    self.store_part(state.node_mut(member), target);
                    return Some(());
                }
                Step::CopyCorrupt(_) => unreachable!("the model has no corrupt parts"),
                Step::Skip => return require(!self.has_bug(Bug::NeverSkipsOrphans)),
                Step::Defer => return require(self.has_bug(Bug::SkipsWithoutProof)),
            }
        }
    }

    fn store_part(&self, node: &mut Node, part: Part) {
        if part == Part::Copy || self.has_bug(Bug::ReplacesShardOfOtherSlot) {
            node.parts.clear();
        }
        node.parts.insert(part);
    }

    fn request_listing(&self, state: &mut State, id: NodeId) -> Listing {
        let epoch = state.get_latest_group().current.epoch;
        let node = state.node_mut(id);
        if !node.is_lost && !self.has_bug(Bug::ListsWithoutSealing) {
            node.map_version = epoch.0 as usize;
        }
        match self.bug {
            Some(Bug::RequiresIntactListings) if node.first_epoch > Epoch(0) => Listing::Pending,
            _ if node.is_lost => Listing::Damaged,
            _ if node.absent_parts.is_some() && !self.has_bug(Bug::IgnoresAbsentDisk) => {
                Listing::Partial { first_epoch: node.first_epoch }
            }
            Some(Bug::TrustsRestartedNode) => Listing::Intact { first_epoch: Epoch(0) },
            _ => Listing::Intact { first_epoch: node.first_epoch },
        }
    }

    fn complete_change(&self, state: &mut State) -> Option<()> {
        let group = state.get_latest_group();
        let is_ignored = |id| {
            self.has_bug(Bug::CompletesWithoutReadmittedMirror)
                && is_only_complete_mirror(&group, 1 - state.node(id).site)
        };
        let is_synchronized = list_required_members(&group, |id| state.node(id).is_lost)
            .filter(|&id| !is_ignored(id))
            .all(|id| state.node(id).synchronized_epoch == group.current.epoch);
        require(!group.previous.is_empty() && is_synchronized)?;
        state.map_versions.push(StorageGroup { previous: Vec::new(), ..(*group).clone() }.into());
        Some(())
    }

    fn refresh_client(&self, state: &mut State) -> Option<()> {
        let known_epoch = state.map_versions[state.client_map_version].current.epoch;
        let latest_epoch = state.get_latest_group().current.epoch;
        require(!state.is_committed && known_epoch < latest_epoch)?;
        state.client_map_version = latest_epoch.0 as usize;
        if !self.has_bug(Bug::CombinesAcknowledgementsOfTwoEpochs) {
            state.clear_acknowledgements();
        }
        Some(())
    }

    fn upload_piece(&self, state: &mut State, id: NodeId) -> Option<()> {
        require(!state.is_committed)?;
        self.store_upload(state, id, state.client_map_version)?;
        state.node_mut(id).has_acknowledged = true;
        let membership = &state.map_versions[state.client_map_version].current;
        let (rule, members) =
            (membership.get_quorum_rule(), membership.select(|id| state.node(id).has_acknowledged));
        let survives_node_loss = (0..membership.members.len())
            .all(|index| rule.can_decode(members & !MemberSet::from_index(index)));
        let is_quorum = match self.bug {
            Some(Bug::AcknowledgesWithoutParity) => rule.can_decode(members),
            Some(Bug::AcknowledgesInOneSite) => survives_node_loss,
            Some(Bug::CountsExcludedAcknowledgements) if rule.excluded_mirror.is_some() => {
                survives_node_loss
            }
            _ => rule.is_quorum(members),
        };
        if is_quorum {
            (state.is_committed, state.client_map_version) = (true, 0);
            state.clear_acknowledgements();
        }
        Some(())
    }

    fn store_upload(&self, state: &mut State, id: NodeId, map_version: usize) -> Option<()> {
        let group = &state.map_versions[map_version];
        require(group.current.members.contains(&id))?;
        let (epoch, part) = (group.current.epoch, Part::find_expected(group, id)?);
        let known_epoch = state.map_versions[state.node(id).map_version].current.epoch;
        let node = state.node_mut(id);
        let has_forgotten_seals =
            node.first_epoch > Epoch(0) && self.has_bug(Bug::AcceptsOldEpochAfterRestart);
        require(known_epoch.max(node.first_epoch) <= epoch || has_forgotten_seals)?;
        node.highest_upload_epoch = epoch.max(node.highest_upload_epoch);
        self.store_part(node, part);
        Some(())
    }

    fn drop_piece(&self, state: &mut State, id: NodeId, map_version: usize) -> Option<()> {
        let mut group = StorageGroup::clone(&state.map_versions[map_version]);
        if self.has_bug(Bug::DropsBeforeCompletion) {
            group.previous.clear();
        }
        let node = state.node_mut(id);
        let is_map_current = node.highest_upload_epoch <= group.current.epoch;
        let part_count = node.parts.len();
        node.parts.retain(|part| group.list_assigned_parts(id).any(|slot| slot == part.get_slot()));
        require(node.parts.len() < part_count)?;
        node.map_version = map_version;
        require(is_map_current || self.has_bug(Bug::DropsAfterUploadOfLaterEpoch))
    }

    fn replace_member(state: &mut State, old: NodeId, new: NodeId) -> Option<()> {
        count_change(state, old)?;
        let group = state.get_latest_group();
        let (index, mut members) = (group.current.find_index(old)?, group.current.members.clone());
        require(!members.contains(&new))?;
        require(!group.scheme.is_mirrored || state.node(old).site == state.node(new).site)?;
        members[index] = new;
        state.begin_change(|group, epoch| begin_epoch(group, epoch, members));
        Some(())
    }

    fn convert_group(
        state: &mut State,
        scheme: RedundancyScheme,
        members: Vec<NodeId>,
    ) -> Option<()> {
        count_change(state, NodeId(0))?;
        state.begin_change(|group, epoch| change_scheme(group, scheme, epoch, members));
        Some(())
    }

    fn convert_to_mirrored_copies(state: &mut State) -> Option<()> {
        let (scheme, nodes) = (RedundancyScheme::MIRRORED_REPLICATED, &state.nodes);
        let list_site = |site| (0..).zip(nodes).filter(move |(_, node)| node.site == site).take(2);
        let members =
            Vec::from_iter([0, 1].into_iter().flat_map(list_site).map(|(id, _)| NodeId(id)));
        require(
            state.get_latest_group().scheme != scheme && members.len() == scheme.member_count(),
        )?;
        Self::convert_group(state, scheme, members)
    }

    fn exclude_mirror(state: &mut State, mirror: u8) -> Option<()> {
        let group = state.get_latest_group();
        require(group.current.get_excluded_mirror().is_none())?;
        require(!is_only_complete_mirror(&group, mirror))?;
        count_change(state, NodeId(0))?;
        state.begin_change(|group, epoch| set_excluded_mirror(group, epoch, Some(mirror)));
        Some(())
    }

    fn readmit_mirror(&self, state: &mut State) -> Option<()> {
        state.get_latest_group().current.get_excluded_mirror()?;
        count_change(state, NodeId(0))?;
        state.begin_change(|group, epoch| {
            let previous = group.previous.clone();
            set_excluded_mirror(group, epoch, None);
            if self.has_bug(Bug::ReadmitsWithoutEpoch) {
                group.previous = previous;
            }
        });
        Some(())
    }

    fn restart_node(state: &mut State, id: NodeId, loses_piece: bool) -> Option<()> {
        count_change(state, id)?;
        let (first_epoch, map_version) = (state.get_next_epoch(), state.map_versions.len() - 1);
        if loses_piece {
            require(!std::mem::take(&mut state.node_mut(id).parts).is_empty())?;
            require(state.fault.replace((id, first_epoch)).is_none())?;
        }
        let node = state.node_mut(id);
        (node.map_version, node.first_epoch) = (map_version, first_epoch);
        (node.highest_upload_epoch, node.listings) = Default::default();
        let members = state.get_latest_group().current.members.clone();
        if members.contains(&id) {
            state.begin_change(|group, epoch| begin_epoch(group, epoch, members));
        }
        Some(())
    }

    fn restart_without_disk(state: &mut State, id: NodeId) -> Option<()> {
        let node = state.node_mut(id);
        require(node.absent_parts.replace(std::mem::take(&mut node.parts)).is_none())?;
        Self::restart_node(state, id, false)
    }

    fn return_disk(state: &mut State, id: NodeId) -> Option<()> {
        let node = state.node_mut(id);
        node.parts.extend(node.absent_parts.take()?);
        Some(())
    }

    fn forget_disk(&self, state: &mut State, id: NodeId) -> Option<()> {
        let (group, first_epoch) = (state.get_latest_group(), state.node(id).first_epoch);
        state.node_mut(id).absent_parts.take()?;
        require(
            has_left_epochs(&group, id, first_epoch) || self.has_bug(Bug::ForgetsAbsentDiskEarly),
        )
    }

    fn declare_disk_lost(state: &mut State, id: NodeId) -> Option<()> {
        state.node_mut(id).absent_parts.take()?;
        let first_epoch = state.node(id).first_epoch;
        require(state.fault.replace((id, first_epoch)).is_none())
    }

    fn wipe_node(state: &mut State, id: NodeId) -> Option<()> {
        let Node { site, has_acknowledged, synchronized_epoch, .. } = *state.node(id);
        *state.node_mut(id) =
            Node { is_lost: true, site, has_acknowledged, synchronized_epoch, ..Node::default() };
        require(state.fault.replace((id, state.get_next_epoch())).is_none())
    }

    /// Listings only add knowledge, so repeating them completes the change, once all disks are present.
    fn is_live(&self, state: &State) -> bool {
        let group = state.get_latest_group();
        let is_lost = |id| state.node(id).is_lost;
        let mut actions = vec![Action::CompleteChange];
        actions.extend(group.list_holders().into_iter().map(Action::ReturnDisk));
        self.list_repair_actions(state, &mut actions);
        group.previous.is_empty()
            || list_required_members(&group, is_lost).any(is_lost)
            || actions.into_iter().any(|action| self.next_state(state, action).is_some())
    }

    fn list_repair_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let group = state.get_latest_group();
        let holders = group.list_holders();
        let mut members = group.current.members.clone();
        members.retain(|&id| {
            let node = state.node(id);
            !group.previous.is_empty()
                && !node.is_lost
                && node.synchronized_epoch < group.current.epoch
        });
        // A change completes without the excluded members, so they must not precede the others.
        let excluded_mirror = group.current.get_excluded_mirror();
        members.sort_by_key(|&id| (Some(state.node(id).site) == excluded_mirror, id));
        for member in members.into_iter().take(self.concurrent_member_count) {
            let needs_repair = !has_expected_part(state, member);
            let others = holders.iter().filter(|&&id| needs_repair && id != member);
            for silent_node in [None].into_iter().chain(others.copied().map(Some)) {
                let create_action = |&holder| Action::ListAndRepair { member, holder, silent_node };
                actions.extend(holders.iter().map(create_action));
            }
        }
    }
}

impl Model for EpochModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.scheme)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let group = state.get_latest_group();
        actions.extend([Action::CompleteChange, Action::RefreshClient]);
        self.list_repair_actions(state, actions);
        if state.change_count < self.max_change_count {
            actions.extend(self.has_new_mirrors.then_some(Action::ConvertToMirroredCopies));
            if group.scheme.is_mirrored {
                actions.extend([0, 1].map(Action::ExcludeMirror));
                actions.push(Action::ReadmitMirror);
            }
        }
        let nodes = (0..state.nodes.len() as u64).map(NodeId);
        for node in nodes.filter(|&id| !state.node(id).is_lost) {
            actions.push(Action::Upload(node));
            actions.extend(self.has_faults.then_some(Action::Wipe(node)));
            if state.node(node).absent_parts.is_some() {
                actions.extend([Action::ReturnDisk, Action::ForgetDisk].map(|action| action(node)));
                actions.push(Action::DeclareDiskLost(node));
            } else if self.has_absent_disks && state.change_count < self.max_change_count {
                actions.push(Action::RestartWithoutDisk(node));
            }
            if !state.node(node).parts.is_empty() {
                let map_versions = state.node(node).map_version..state.map_versions.len();
                actions.extend(map_versions.map(|map_version| Action::Drop { node, map_version }));
                actions.push(Action::DeliverDelayedUpload(node));
            }
            if state.change_count < self.max_change_count && self.has_replacements {
                let create_action = |&old_member| Action::Replace { old_member, new_member: node };
                actions.extend(group.current.members.iter().map(create_action));
            }
            if state.change_count < self.max_change_count && self.has_faults {
                if group.scheme.is_coded() && node.0 as usize + 1 >= REPLICA_COUNT {
                    actions.push(Action::Convert(node));
                }
                actions
                    .extend([false, true].map(|loses_piece| Action::Restart { node, loses_piece }));
            }
        }
    }

    fn next_state(&self, last_state: &State, action: Action) -> Option<State> {
        let mut next_state = last_state.clone();
        let state = &mut next_state;
        match action {
            Action::ListAndRepair { member, holder, silent_node } => {
                self.list_and_repair(state, member, holder, silent_node)
            }
            Action::CompleteChange => self.complete_change(state),
            Action::RefreshClient => self.refresh_client(state),
            Action::Upload(node) => self.upload_piece(state, node),
            Action::DeliverDelayedUpload(node) => self.store_upload(state, node, 0),
            Action::Drop { node, map_version } => self.drop_piece(state, node, map_version),
            Action::Replace { old_member, new_member } => {
                Self::replace_member(state, old_member, new_member)
            }
            Action::Convert(node) => Self::convert_group(
                state,
                RedundancyScheme::REPLICATED,
                vec![NodeId(0), NodeId(1), node],
            ),
            Action::ConvertToMirroredCopies => Self::convert_to_mirrored_copies(state),
            Action::ExcludeMirror(mirror) => Self::exclude_mirror(state, mirror),
            Action::ReadmitMirror => self.readmit_mirror(state),
            Action::Restart { node, loses_piece } => Self::restart_node(state, node, loses_piece),
            Action::RestartWithoutDisk(node) => Self::restart_without_disk(state, node),
            Action::ReturnDisk(node) => Self::return_disk(state, node),
            Action::ForgetDisk(node) => self.forget_disk(state, node),
            Action::DeclareDiskLost(node) => Self::declare_disk_lost(state, node),
            Action::Wipe(node) => Self::wipe_node(state, node),
        }?;
        (next_state != *last_state).then_some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safety = Property::always(SAFETY, |_, state: &State| state.is_safe());
        let liveness = Property::always(LIVENESS, Self::is_live);
        match self.bug {
            None => vec![safety, liveness],
            Some(Bug::RequiresIntactListings | Bug::NeverSkipsOrphans) => vec![liveness],
            Some(_) => vec![safety],
        }
    }
}
