//! Model-checks [`Recovery`] while a group moves among up to six nodes, and former members return.
//!
//! The log consists of memberships, and a replica has a prefix of it. A node that is no host may
//! keep its replica or delete it, and gets a new one if it becomes a host again. One disk may be
//! rolled back and one wiped, but not both among the hosts. With five voters, any two may. In place of the wiped disk, one replica
//! may lose its snapshot. Terms are left to the restart model.
//!
//! Safety: no replica that lacks a committed entry has a quorum of its own, outdated membership,
//! either as a candidate or as a leader that was paused.

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::*;

/// The voters after each change. Node 2 leaves first, then node 1, and then node 1 returns.
const VOTER_SETS: &[&[u64]] = &[&[0, 1, 2], &[0, 1, 3], &[0, 3, 4], &[1, 3, 4]];
/// The voters of a group that grows again after a recovery from node 0.
const GROWING_VOTER_SETS: &[&[u64]] = &[&[0], &[0, 1], &[0, 1, 2]];
/// The voters of a group that changes its number of voters in both directions.
const RESIZED_VOTER_SETS: &[&[u64]] = &[&[0, 1, 2], &[0, 1, 2, 3, 4], &[2, 3, 4]];
const FIVE_VOTER_SETS: &[&[u64]] = &[&[0, 1, 2, 3, 4], &[1, 2, 3, 4, 5]];

/// The rules, or the rules with one defect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    NewReplicaCountsItself,
    NewReplicaTrustsAnyPeer,
    NewReplicaAnswersForVoter,
    WipedDiskAnswersForVoter,
    LostVoterNeedsNoHosts,
    DamagedReplicaAnswersWithoutMembership,
    SoleVoterTrustsItself,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Replica {
    log_length: usize,
    /// The log length at which the membership was stored, if the snapshot has been lost since.
    lost_length: usize,
    /// The log length that it demands of others: 0 after its recovery, and `None` while it handles
    /// no Raft message.
    limit: Option<usize>,
}

const NEW_REPLICA: Replica = Replica { log_length: 0, lost_length: 0, limit: None };

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: BTreeMap<NodeId, Replica>,
    hosts: BTreeSet<NodeId>,
    /// The length of the leader's log. All entries but the last are committed.
    log_length: usize,
    restored_nodes: BTreeSet<NodeId>,
    wiped_node: Option<NodeId>,
    has_lost_snapshot: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    AppendEntry,
    Replicate(NodeId),
    AssignHost(NodeId),
    UnassignHost(NodeId),
    DeleteReplica(NodeId),
    WipeDisk(NodeId),
    LoseSnapshot(NodeId),
    RestoreDisk {
        node: NodeId,
        log_length: usize,
    },
    /// Collects the reports of the nodes in `peer_mask`, with the current map or the first one.
    Recover {
        node: NodeId,
        peer_mask: u8,
        has_current_map: bool,
    },
}

struct MembershipModel {
    variant: Variant,
    /// The membership at each log length.
    memberships: Vec<Membership>,
    nodes: BTreeSet<NodeId>,
    /// The number of hosts that may have lost data: a minority of the smallest membership, or one.
    max_loss_count: usize,
}

impl MembershipModel {
    fn new(variant: Variant, voter_sets: &[&[u64]]) -> Self {
        let create = |voters: &[u64], outgoing_voters: &[u64]| Membership {
            voters: voters.iter().copied().map(NodeId).collect(),
            outgoing_voters: outgoing_voters.iter().copied().map(NodeId).collect(),
            learners: Vec::new(),
        };
        let mut memberships = vec![Membership::default(), create(voter_sets[0], &[])];
        for pair in voter_sets.windows(2) {
            memberships.extend([create(pair[1], pair[0]), create(pair[1], &[])]);
        }
        let nodes = memberships.iter().flat_map(Membership::list_voters).collect();
        let max_loss_count = voter_sets.iter().map(|voters| voters.len() / 2).min().unwrap().max(1);
        Self { variant, memberships, nodes, max_loss_count }
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let membership = &self.memberships[state.log_length];
        match action {
            Action::AppendEntry => {
                let next_voters = self.memberships.get(state.log_length + 1)?.list_voters();
                let has_log = |node| {
                    state
                        .replicas
                        .get(&node)
                        .is_some_and(|replica| replica.log_length == state.log_length)
                };
                (membership.has_quorum(has_log) && next_voters.is_subset(&state.hosts))
                    .then_some(())?;
                state.log_length += 1;
            }
            Action::Replicate(node) => {
                membership.list_voters().get(&node)?;
                let replica = state.replicas.get_mut(&node)?;
                replica.limit?;
                *replica = Replica { log_length: state.log_length, lost_length: 0, limit: Some(0) };
            }
            Action::AssignHost(node) => {
                (state.wiped_node != Some(node) && state.hosts.insert(node)).then_some(())?;
                state.replicas.entry(node).or_insert(NEW_REPLICA);
            }
            Action::UnassignHost(node) => {
                let mut last_two = self.memberships[state.log_length - 1..=state.log_length].iter();
                last_two
                    .all(|membership| !membership.list_voters().contains(&node))
                    .then_some(())?;
                state.hosts.take(&node)?;
            }
            Action::DeleteReplica(node) => {
                state.replicas.remove(&node).filter(|_| !state.hosts.contains(&node))?;
            }
            Action::WipeDisk(node) => {
                (state.wiped_node.replace(node).is_none() && !state.has_lost_snapshot)
                    .then_some(())?;
                state.replicas.remove(&node);
            }
            Action::LoseSnapshot(node) => {
                (state.wiped_node.is_none() && !state.has_lost_snapshot).then_some(())?;
                let replica = state.replicas.get_mut(&node)?;
                *replica = Replica { lost_length: replica.log_length, ..NEW_REPLICA };
                state.has_lost_snapshot = true;
            }
            Action::RestoreDisk { node, log_length } => {
                self.memberships[log_length].list_voters().get(&node)?;
                let is_first = state.restored_nodes.insert(node);
                (is_first && state.restored_nodes.len() <= self.max_loss_count).then_some(())?;
                (state.wiped_node != Some(node)).then_some(())?;
                state.replicas.insert(node, Replica { log_length, ..NEW_REPLICA });
            }
            Action::Recover { node, peer_mask, has_current_map } => {
                let limits = self.collect_reports(state, node, peer_mask, has_current_map)?;
                let (replica, limit) =
                    (state.replicas.get_mut(&node)?, limits.position.index as usize);
                replica.limit = Some(if replica.log_length < limit { limit } else { 0 });
            }
        }
        Some(())
    }

    fn create_report(&self, replica: Replica) -> Report {
        let known_length = match (self.variant, replica.log_length.max(replica.lost_length)) {
            // These replicas count, but report nothing that the founders did not know.
            (Variant::NewReplicaAnswersForVoter, 0) => 1,
            (Variant::DamagedReplicaAnswersWithoutMembership, _) if replica.lost_length > 0 => 1,
            (_, length) => length,
        };
        let create_position = |length| LogPosition { term: 0, index: length as u64 };
        let membership = CommittedMembership {
            position: create_position(known_length),
            members: self.memberships[known_length].clone(),
        };
        Report { term: 0, last_position: create_position(replica.log_length), membership }
    }

    fn collect_reports(
        &self,
        state: &State,
        node: NodeId,
        peer_mask: u8,
        has_current_map: bool,
    ) -> Option<VoteLimits> {
        let replica = state.replicas[&node];
        let mut recovery = Recovery::new(node, replica.lost_length as u64);
        let is_new = replica.log_length.max(replica.lost_length) == 0;
        if !is_new {
            recovery.record_membership(&self.create_report(replica).membership);
        }
        let mut context = RecoveryContext {
            condition: match is_new {
                true => ReplicaCondition::New,
                false => ReplicaCondition::MayBeRolledBack,
            },
            hosts: self.memberships[1].voters.clone(),
            lost_hosts: Vec::new(),
            wiped_hosts: Vec::from_iter(state.wiped_node),
            unavailable_voters: Vec::new(),
        };
        if has_current_map {
            context.hosts = state.hosts.iter().copied().collect();
        }
        context.wiped_hosts.retain(|node| context.hosts.contains(node));
        if has_current_map || self.variant == Variant::WipedDiskAnswersForVoter {
            context.lost_hosts = context.wiped_hosts.clone();
        }
        if self.variant == Variant::LostVoterNeedsNoHosts {
            context.hosts.clear();
        }
        for &peer in self.nodes.iter().filter(|peer| peer_mask & (1 << peer.0) != 0) {
            let replica = *state.replicas.get(&peer)?;
            let is_caught_up = replica.limit == Some(0)
                || (is_new && self.variant == Variant::NewReplicaTrustsAnyPeer);
            let report = self.create_report(replica);
            recovery.record_report((peer, is_caught_up), 0, &report, context.condition);
        }
        if (is_new && self.variant == Variant::NewReplicaCountsItself)
            || (recovery.is_sole_voter() && self.variant == Variant::SoleVoterTrustsItself)
        {
            context.condition = ReplicaCondition::Unwitnessed;
        }
        recovery
            .compute_limits(&context)
            .filter(|limits| !recovery.has_lost_commits(limits.position))
    }

    fn has_outdated_quorum(&self, state: &State) -> bool {
        let is_supported = |node, log_length| {
            state.replicas.get(&node).is_some_and(|replica| {
                replica.limit.is_some_and(|limit| limit.max(replica.log_length) <= log_length)
            })
        };
        state.replicas.iter().any(|(&node, &Replica { log_length, .. })| {
            log_length + 1 < state.log_length
                && is_supported(node, log_length)
                && self.memberships[log_length].has_quorum(|voter| is_supported(voter, log_length))
        })
    }
}

impl Model for MembershipModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let hosts = self.memberships[1].list_voters();
        let founder = Replica { log_length: 1, lost_length: 0, limit: Some(0) };
        let replicas = hosts.iter().map(|&node| (node, founder)).collect();
        vec![State { replicas, hosts, log_length: 1, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.push(AppendEntry);
        for &node in &self.nodes {
            let kinds =
                [Replicate, AssignHost, UnassignHost, DeleteReplica, WipeDisk, LoseSnapshot];
            actions.extend(kinds.map(|action| action(node)));
            actions
                .extend((1..state.log_length).map(|log_length| RestoreDisk { node, log_length }));
        }
        for (&node, _) in state.replicas.iter().filter(|(_, replica)| replica.limit.is_none()) {
            for peer_mask in (0..1 << self.nodes.len()).filter(|mask| mask & (1 << node.0) == 0) {
                let recover = |has_current_map| Recover { node, peer_mask, has_current_map };
                actions.extend([false, true].map(recover));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        let nodes = BTreeSet::from_iter(state.restored_nodes.iter().chain(&state.wiped_node));
        let host_count = nodes.into_iter().filter(|node| state.hosts.contains(node)).count();
        host_count <= self.max_loss_count
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("safety", |model, state| !model.has_outdated_quorum(state)),
            Property::<Self>::sometimes("all changes complete", |model, state| {
                state.log_length + 1 == model.memberships.len()
            }),
        ]
    }
}

#[test]
fn no_outdated_membership_regains_a_quorum() {
    let checker =
        MembershipModel::new(Variant::Correct, VOTER_SETS).checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_outdated_membership_regains_a_quorum_when_the_number_of_voters_changes() {
    let model = MembershipModel::new(Variant::Correct, RESIZED_VOTER_SETS);
    let checker = model.checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
#[ignore = "takes a minute"]
fn no_outdated_membership_of_five_voters_regains_a_quorum_after_two_losses() {
    let model = MembershipModel::new(Variant::Correct, FIVE_VOTER_SETS);
    let checker = model.checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_for_former_members_is_necessary() {
    for variant in [
        Variant::NewReplicaCountsItself,
        Variant::NewReplicaTrustsAnyPeer,
        Variant::NewReplicaAnswersForVoter,
        Variant::WipedDiskAnswersForVoter,
        Variant::LostVoterNeedsNoHosts,
        Variant::DamagedReplicaAnswersWithoutMembership,
    ] {
        let checker = MembershipModel::new(variant, VOTER_SETS).checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        assert!(checker.discovery("safety").is_some(), "{variant:?} does not violate safety");
    }
}

#[test]
fn a_former_sole_voter_regains_no_quorum() {
    let check =
        |variant| MembershipModel::new(variant, GROWING_VOTER_SETS).checker().spawn_bfs().join();
    check(Variant::Correct).assert_properties();
    assert!(check(Variant::SoleVoterTrustsItself).discovery("safety").is_some());
}
