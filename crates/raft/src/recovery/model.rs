//! Model-checks [`Recovery`] inside an abstract Raft group of three or five voters.
//!
//! A leader appends one entry, which is identified by its term. Votes and acknowledgements stay in
//! transit forever, so they may count after their sender has lost them. Any node may restart. An
//! unreliable node may do so with an earlier term, no vote and a shorter log, or may stop for good.
//!
//! Safety: no term has two leaders, and no leader lacks an entry that an earlier term committed.
//! Liveness: from every reachable state, a fair schedule without faults elects a leader.

use std::ops::Range;

use itertools::Itertools;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use stateright::{Checker, Model, Property};

use super::*;

/// The model counts its terms from this one.
const FOUNDING_TERM: u64 = 1;

/// The rules, or the rules with one defect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    QuorumOfReportsSuffices,
    QuorumOfOtherReportsSuffices,
    NoTermLimit,
    VotesInReportedTerm,
    NoPositionLimit,
    ReportsOmitUnsyncedEntries,
    RestartHidesRollback,
    PeerRestartsIgnored,
    ReportsOnlyWhenRecovered,
    NoWaiver,
    IntactDiskHasNoLimits,
    ExemptionKeepsRound,
    /// Nobody copies the log of a blocked voter.
    BlockedVoterSetsLimit,
    BlockedVoterIsExempt,
    CopiesAnyLog,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    term: u64,
    vote: Option<usize>,
    log: Vec<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate {
        /// The other nodes that have voted for it.
        voter_mask: u8,
    },
    Leader {
        acknowledgement_mask: u8,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    disk: Disk,
    role: Role,
    recovery: Option<Recovery>,
    restart_count: u64,
    /// Whether the disk was restored, and the node has not recovered since.
    may_be_rolled_back: bool,
    /// Whether the node has lost nothing, but cannot prove that, and has not recovered since.
    is_unconfirmed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Node>,
    stopped_nodes: BTreeSet<usize>,
    /// The further nodes that count as unavailable. Only the fair schedule has any.
    unavailable_nodes: BTreeSet<usize>,
    /// The log of each leader so far, and whether it was committed.
    leader_logs: BTreeMap<u64, (Vec<u64>, bool)>,
    has_term_with_two_leaders: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Campaign(usize),
    BecomeLeader(usize),
    Restart(usize),
    RestartUnconfirmed(usize),
    Stop(usize),
    /// Ends the recovery of a node that has lost nothing. That covers every exemption that it makes.
    Waive(usize),
    RequestVote {
        candidate: usize,
        voter: usize,
    },
    /// With `leader == follower`, the leader's own write completes.
    Append {
        leader: usize,
        follower: usize,
    },
    Report {
        sender: usize,
        recipient: usize,
    },
    /// The real recipient also begins a new term, which only hides further states.
    CopyLog {
        source: usize,
        recipient: usize,
    },
    Restore {
        node: usize,
        term: u64,
        log_length: usize,
    },
}

#[derive(Clone, Copy, Debug)]
struct RestartModel {
    variant: Variant,
    voter_count: usize,
    /// The nodes below this index are unreliable.
    unreliable_count: usize,
    /// Whether the witnesses refuse to confirm a restored disk.
    is_rollback_detected: bool,
    /// The node that may restart with a disk that is intact, but unconfirmed.
    unconfirmed_node: Option<usize>,
    max_term: u64,
    max_restart_count: u64,
    /// The actions that lead to the initial state.
    prefix: &'static [Action],
    is_permitted: fn(Action) -> bool,
    /// `None` checks all properties.
    only_property: Option<&'static str>,
}

fn get_last_position(log: &[u64]) -> LogPosition {
    // The founding entry precedes `log`.
    LogPosition { term: log.last().copied().unwrap_or(0), index: 1 + log.len() as u64 }
}

impl Node {
    /// Includes a leader's entry before it is durable.
    fn get_log(&self) -> Vec<u64> {
        let mut log = self.disk.log.clone();
        if matches!(self.role, Role::Leader { .. }) && log.last() != Some(&self.disk.term) {
            log.push(self.disk.term);
        }
        log
    }

    /// Returns whether `term` is the current one afterwards.
    fn observe_term(&mut self, term: u64) -> bool {
        if term > self.disk.term {
            self.disk.log = self.get_log();
            (self.disk.term, self.disk.vote, self.role) = (term, None, Role::Follower);
        }
        term == self.disk.term
    }
}

impl RestartModel {
    /// Returns a model in which a minority is unreliable.
    fn new(variant: Variant, voter_count: usize, max_term: u64, max_restart_count: u64) -> Self {
        Self {
            variant,
            voter_count,
            unreliable_count: voter_count / 2,
            is_rollback_detected: true,
            unconfirmed_node: None,
            max_term,
            max_restart_count,
            prefix: &[],
            is_permitted: |_| true,
            only_property: None,
        }
    }

    fn is_majority(&self, node_count: u32) -> bool {
        2 * node_count as usize > self.voter_count
    }

    fn is_confirmed(&self, node: &Node) -> bool {
        !(node.is_unconfirmed || (node.may_be_rolled_back && self.is_rollback_detected))
    }

    /// The root group declares a stopped node lost, unless that would hide an undetected rollback.
    fn build_context(&self, state: &State, index: usize) -> RecoveryContext {
        let is_confirmed =
            self.is_confirmed(&state.nodes[index]) && self.variant != Variant::NoWaiver;
        let exempt_blocked_nodes = (0..self.voter_count).filter(|&other| {
            self.variant == Variant::BlockedVoterIsExempt
                && !state.stopped_nodes.is_empty()
                && !self.is_confirmed(&state.nodes[other])
        });
        let convert = |&index: &usize| NodeId(index as u64);
        let stopped_nodes = state.stopped_nodes.iter().map(convert);
        RecoveryContext {
            condition: match is_confirmed {
                true => ReplicaCondition::Intact,
                false => ReplicaCondition::MayBeRolledBack,
            },
            lost_hosts: stopped_nodes.clone().filter(|_| self.is_rollback_detected).collect(),
            unavailable_voters: (state.unavailable_nodes.iter().map(convert))
                .chain(stopped_nodes)
                .chain(exempt_blocked_nodes.map(|other| convert(&other)))
                .collect(),
            ..RecoveryContext::default()
        }
    }

    /// Returns `None` while the node at `index` may handle no Raft message.
    fn compute_limits(&self, state: &State, index: usize) -> Option<VoteLimits> {
        (!state.stopped_nodes.contains(&index)).then_some(())?;
        let unlimited = VoteLimits { term: 0, position: LogPosition::default() };
        let Some(recovery) = &state.nodes[index].recovery else { return Some(unlimited) };
        let mut context = self.build_context(state, index);
        match self.variant {
            Variant::QuorumOfOtherReportsSuffices
                if !self.is_majority(recovery.reports.len() as u32) => {}
            Variant::QuorumOfReportsSuffices | Variant::QuorumOfOtherReportsSuffices => {
                context.lost_hosts.extend(recovery.list_missing_reports(&context));
            }
            Variant::IntactDiskHasNoLimits if !state.stopped_nodes.is_empty() => {
                return Some(unlimited);
            }
            _ => {}
        }
        recovery
            .compute_limits(&context)
            .map(|limits| VoteLimits { term: limits.term - FOUNDING_TERM, ..limits })
            .map(|limits| match self.variant {
                Variant::NoTermLimit => VoteLimits { term: 0, ..limits },
                Variant::NoPositionLimit => VoteLimits { term: limits.term, ..unlimited },
                _ => limits,
            })
    }

    fn advance_recovery(&self, state: &mut State, index: usize) {
        let context = self.build_context(state, index);
        let Some(recovery) = &mut state.nodes[index].recovery else { return };
        if self.variant != Variant::ExemptionKeepsRound {
            recovery.record_exemptions(&context);
            recovery.round = 0;
        }
        let Some(limits) = self.compute_limits(state, index) else { return };
        let node = &mut state.nodes[index];
        if node.observe_term(limits.term) && self.variant != Variant::VotesInReportedTerm {
            node.disk.vote.get_or_insert(index);
        }
        if get_last_position(&node.disk.log) >= limits.position {
            (node.recovery, node.may_be_rolled_back, node.is_unconfirmed) = (None, false, false);
        }
    }

    /// Returns `None`, and changes nothing, if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Campaign(index) => {
                let node = Some(&mut state.nodes[index]).filter(|node| node.recovery.is_none())?;
                node.observe_term(node.disk.term + 1);
                node.disk.vote = Some(index);
                node.role = Role::Candidate { voter_mask: 0 };
            }
            Action::BecomeLeader(index) => {
                let node = &mut state.nodes[index];
                let Role::Candidate { voter_mask } = node.role else { return None };
                self.is_majority(1 + voter_mask.count_ones()).then_some(())?;
                node.role = Role::Leader { acknowledgement_mask: 0 };
                let previous = state.leader_logs.insert(node.disk.term, (node.get_log(), false));
                state.has_term_with_two_leaders |= previous.is_some();
            }
            Action::Restart(index) => {
                let mut recovery = Recovery::new(NodeId(index as u64), 0);
                for peer in (0..self.voter_count).filter(|&peer| peer != index) {
                    self.show_incarnation(peer, &state.nodes[peer], &mut recovery);
                }
                let node = &mut state.nodes[index];
                (node.role, node.recovery) = (Role::Follower, Some(recovery));
                node.may_be_rolled_back &= self.variant != Variant::RestartHidesRollback;
                node.restart_count += 1;
            }
            Action::RestartUnconfirmed(index) => {
                self.apply_action(state, Action::Restart(index));
                state.nodes[index].is_unconfirmed = true;
            }
            Action::CopyLog { source, recipient } => self.copy_log(state, source, recipient)?,
            Action::Stop(index) => {
                state.stopped_nodes.insert(index);
                let restart_count = state.nodes[index].restart_count + 1;
                state.nodes[index] = Node { restart_count, ..Node::default() };
                (0..self.voter_count).for_each(|other| self.advance_recovery(state, other));
            }
            Action::Waive(index) => {
                let Node { may_be_rolled_back, is_unconfirmed, .. } = state.nodes[index];
                (!may_be_rolled_back && !is_unconfirmed && self.variant != Variant::NoWaiver)
                    .then_some(())?;
                state.nodes[index].recovery = None;
            }
            Action::RequestVote { candidate, voter } => {
                self.request_vote(state, candidate, voter)?
            }
            Action::Append { leader, follower } => self.append_entry(state, leader, follower)?,
            Action::Report { sender, recipient } => self.send_report(state, sender, recipient)?,
            Action::Restore { node, term, log_length } => {
                let disk = &mut state.nodes[node].disk;
                let log = disk.log.get(..log_length)?.to_vec();
                (get_last_position(&log).term..=disk.term).contains(&term).then_some(())?;
                *disk = Disk { term, vote: None, log };
                self.apply_action(state, Action::Restart(node));
                state.nodes[node].may_be_rolled_back = true;
            }
        }
        Some(())
    }

    fn request_vote(&self, state: &mut State, index: usize, voter_index: usize) -> Option<()> {
        matches!(state.nodes[index].role, Role::Candidate { .. }).then_some(())?;
        let min_position = self.compute_limits(state, voter_index)?.position;
        let [candidate, voter] = state.nodes.get_disjoint_mut([index, voter_index]).ok()?;
        let Role::Candidate { voter_mask } = &mut candidate.role else { return None };
        if voter.observe_term(candidate.disk.term)
            && voter.disk.vote.is_none_or(|vote| vote == index)
            && get_last_position(&candidate.disk.log)
                >= min_position.max(get_last_position(&voter.disk.log))
        {
            voter.disk.vote = Some(index);
            *voter_mask |= 1 << voter_index;
        }
        Some(())
    }

    fn append_entry(&self, state: &mut State, index: usize, follower_index: usize) -> Option<()> {
        let Role::Leader { mut acknowledgement_mask } = state.nodes[index].role else {
            return None;
        };
        let (term, log) = (state.nodes[index].disk.term, state.nodes[index].get_log());
        self.compute_limits(state, follower_index)?;
        let follower = &mut state.nodes[follower_index];
        follower.observe_term(term).then_some(())?;
        (follower.disk.log, follower.role) = (log, Role::Follower);
        self.advance_recovery(state, follower_index);
        acknowledgement_mask |= 1 << follower_index;
        state.nodes[index].role = Role::Leader { acknowledgement_mask };
        state.leader_logs.get_mut(&term)?.1 |= self.is_majority(acknowledgement_mask.count_ones());
        Some(())
    }

    fn copy_log(&self, state: &mut State, index: usize, recipient_index: usize) -> Option<()> {
        let is_blocked =
            !self.is_confirmed(&state.nodes[index]) && self.compute_limits(state, index).is_none();
        (is_blocked && self.variant != Variant::BlockedVoterSetsLimit).then_some(())?;
        self.compute_limits(state, recipient_index)?;
        let [source, recipient] = state.nodes.get_disjoint_mut([index, recipient_index]).ok()?;
        let is_newer = get_last_position(&source.disk.log) > get_last_position(&recipient.disk.log);
        (is_newer || self.variant == Variant::CopiesAnyLog).then_some(())?;
        (!matches!(recipient.role, Role::Leader { .. })).then_some(())?;
        recipient.observe_term(source.disk.term);
        (recipient.disk.log, recipient.role) = (source.disk.log.clone(), Role::Follower);
        self.advance_recovery(state, recipient_index);
        Some(())
    }

    fn send_report(&self, state: &mut State, index: usize, recipient_index: usize) -> Option<()> {
        state.nodes[recipient_index].recovery.as_ref()?;
        let context = self.build_context(state, recipient_index);
        let [sender, recipient] = state.nodes.get_disjoint_mut([index, recipient_index]).ok()?;
        let (recovery, peer) = (recipient.recovery.as_mut()?, NodeId(index as u64));
        let log = match self.variant {
            Variant::ReportsOnlyWhenRecovered if sender.recovery.is_some() => return None,
            Variant::ReportsOmitUnsyncedEntries => sender.disk.log.clone(),
            _ => sender.get_log(),
        };
        let voters = (0..self.voter_count as u64).map(NodeId).collect();
        let report = Report {
            term: FOUNDING_TERM + sender.disk.term,
            last_position: get_last_position(&log),
            membership: CommittedMembership {
                position: LogPosition { term: 0, index: 1 },
                members: Membership { voters, ..Membership::default() },
            },
        };
        self.show_incarnation(index, sender, recovery);
        recovery.record_report((peer, false), 0, &report, context.condition);
        self.advance_recovery(state, recipient_index);
        Some(())
    }

    fn show_incarnation(&self, index: usize, node: &Node, recovery: &mut Recovery) {
        let incarnation =
            if self.variant == Variant::PeerRestartsIgnored { 0 } else { node.restart_count };
        recovery.record_incarnation(NodeId(index as u64), Incarnation(incarnation));
        // An exchange is atomic, so the number of the round would only multiply the states.
        recovery.round = 0;
    }

    /// Runs a fair schedule among those of `members` that have not stopped.
    fn can_elect_leader(&self, state: &State, members: Range<usize>) -> bool {
        let mut state = state.clone();
        state.unavailable_nodes = (0..self.voter_count).filter(|i| !members.contains(i)).collect();
        let members = Vec::from_iter(members.filter(|index| !state.stopped_nodes.contains(index)));
        for &recipient in &members {
            for &sender in members.iter().chain(&members) {
                self.apply_action(&mut state, Action::Report { sender, recipient });
            }
        }
        for (&source, &recipient) in members.iter().cartesian_product(&members) {
            self.apply_action(&mut state, Action::CopyLog { source, recipient });
        }
        members.iter().zip(self.max_term..).any(|(&candidate, term)| {
            state.nodes[candidate].observe_term(term);
            self.apply_action(&mut state, Action::Campaign(candidate));
            for &voter in &members {
                self.apply_action(&mut state, Action::RequestVote { candidate, voter });
            }
            self.apply_action(&mut state, Action::BecomeLeader(candidate)).is_some()
        })
    }

    /// Returns the first property that one of `walk_count` random executions violates. Each
    /// execution omits some kinds of actions for a while, which reaches rare orders sooner.
    fn find_violation(&self, walk_count: u64) -> Option<&'static str> {
        let properties = self.properties();
        (0..walk_count).find_map(|seed| {
            let (mut rng, mut state) = (SmallRng::seed_from_u64(seed), self.init_states().pop()?);
            for _ in 0..12 {
                let mut actions = Vec::new();
                self.actions(&state, &mut actions);
                let kinds = Vec::from_iter(actions.iter().map(std::mem::discriminant).unique());
                let kinds = Vec::from_iter(kinds.into_iter().filter(|_| rng.random_bool(0.7)));
                actions.retain(|action| kinds.contains(&std::mem::discriminant(action)));
                for _ in 0..rng.random_range(1..=actions.len().max(1)) {
                    let Some(&action) = actions.choose(&mut rng) else { break };
                    let is_rare = matches!(
                        action,
                        Action::Campaign(_)
                            | Action::Restart(_)
                            | Action::RestartUnconfirmed(_)
                            | Action::Restore { .. }
                            | Action::Stop(_)
                    );
                    if self.is_enabled(&state, action)
                        && (!is_rare || rng.random_bool(0.15))
                        && let Some(next) = self.next_state(&state, action)
                        && self.within_boundary(&next)
                    {
                        state = next;
                    }
                }
                let mut violated = properties.iter();
                if let Some(property) = violated.find(|each| !(each.condition)(self, &state)) {
                    return Some(property.name);
                }
            }
            None
        })
    }

    /// A stopped node does nothing.
    fn is_enabled(&self, state: &State, action: Action) -> bool {
        use Action::*;
        let (Campaign(node)
        | BecomeLeader(node)
        | Restart(node)
        | RestartUnconfirmed(node)
        | CopyLog { source: node, .. }
        | Stop(node)
        | Waive(node)
        | RequestVote { candidate: node, .. }
        | Append { leader: node, .. }
        | Report { sender: node, .. }
        | Restore { node, .. }) = action;
        !state.stopped_nodes.contains(&node) && (self.is_permitted)(action)
    }
}

impl Model for RestartModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state =
            State { nodes: vec![Node::default(); self.voter_count], ..State::default() };
        for &action in self.prefix {
            self.apply_action(&mut state, action).expect("each action of the prefix is enabled");
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for node in 0..self.unreliable_count {
            actions.push(Stop(node));
            for term in 0..=self.max_term {
                let restore = |log_length| Restore { node, term, log_length };
                actions.extend((0..=term as usize).map(restore));
            }
        }
        for (first, node) in state.nodes.iter().enumerate() {
            actions.extend([Campaign, BecomeLeader, Restart].map(|action| action(first)));
            if self.unconfirmed_node == Some(first) {
                actions.push(RestartUnconfirmed(first));
            }
            // A waiver discards all reports, so only a node without any needs to try one.
            if node.recovery.as_ref().is_some_and(|recovery| recovery.reports.is_empty()) {
                actions.push(Waive(first));
            }
            for second in 0..self.voter_count {
                actions.push(RequestVote { candidate: first, voter: second });
                actions.push(Append { leader: first, follower: second });
                actions.push(Report { sender: first, recipient: second });
                actions.push(CopyLog { source: first, recipient: second });
            }
        }
        actions.retain(|&action| self.is_enabled(state, action));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action).map(|()| state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.nodes.iter().map(|node| node.restart_count).sum::<u64>() <= self.max_restart_count
            && state.nodes.iter().all(|node| node.disk.term <= self.max_term)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always("safety", |_, state| {
                let mut committed =
                    state.leader_logs.iter().filter(|(_, (_, is_committed))| *is_committed);
                !state.has_term_with_two_leaders
                    && committed.all(|(term, (log, _))| {
                        state
                            .leader_logs
                            .range(term..)
                            .all(|(_, (later_log, _))| later_log.starts_with(log))
                    })
            }),
            Property::<Self>::always("liveness of all members", |model, state| {
                model.can_elect_leader(state, 0..model.voter_count)
            }),
            Property::<Self>::always("liveness of an intact majority", |model, state| {
                (1..=model.unreliable_count)
                    .all(|start| model.can_elect_leader(state, start..model.voter_count))
            }),
        ];
        properties.retain(|property| self.only_property.is_none_or(|name| name == property.name));
        properties
    }
}

fn check_model(model: RestartModel) {
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn check_correct_rules(max_term: u64, max_restart_count: u64) {
    check_model(RestartModel::new(Variant::Correct, 3, max_term, max_restart_count));
}

fn assert_violation(model: RestartModel, property: &'static str) {
    let checker = RestartModel { only_property: Some(property), ..model }.checker();
    let discovery = checker.spawn_dfs().join().discovery(property);
    assert!(discovery.is_some(), "{model:?} does not violate {property}");
}

#[test]
fn the_restart_rules_are_safe_and_live() {
    check_correct_rules(2, 1);
    check_correct_rules(1, 2);
}

#[test]
#[ignore = "takes minutes"]
fn the_restart_rules_are_safe_and_live_within_larger_bounds() {
    check_correct_rules(2, 2);
    check_correct_rules(3, 1);
    check_correct_rules(2, 3);
}

#[test]
fn each_rule_is_necessary() {
    for (variant, max_term, max_restart_count, expected) in [
        (Variant::QuorumOfReportsSuffices, 1, 1, "safety"),
        (Variant::NoTermLimit, 1, 1, "safety"),
        (Variant::VotesInReportedTerm, 1, 1, "safety"),
        (Variant::NoPositionLimit, 2, 1, "safety"),
        (Variant::ReportsOmitUnsyncedEntries, 2, 1, "safety"),
        (Variant::CopiesAnyLog, 2, 1, "safety"),
        (Variant::RestartHidesRollback, 1, 2, "safety"),
        (Variant::PeerRestartsIgnored, 2, 2, "safety"),
        (Variant::PeerRestartsIgnored, 1, 3, "liveness of all members"),
        (Variant::ReportsOnlyWhenRecovered, 1, 2, "liveness of all members"),
        (Variant::NoWaiver, 1, 1, "liveness of an intact majority"),
    ] {
        assert_violation(RestartModel::new(variant, 3, max_term, max_restart_count), expected);
    }
}

/// Five voters have too many states for an unrestricted search. In this model, node 1 leads the first
/// term and may stop, node 0 may lose all data, and node 2 may campaign.
fn create_five_voter_model(variant: Variant, is_rollback_detected: bool) -> RestartModel {
    use Action::*;
    const PREFIX: &[Action] = &[
        Campaign(1),
        RequestVote { candidate: 1, voter: 3 },
        RequestVote { candidate: 1, voter: 4 },
        BecomeLeader(1),
    ];
    let is_permitted = |action| match action {
        Campaign(node) => node == 2,
        Stop(node) => node == 1,
        Restore { node, term, log_length } => (node, term, log_length) == (0, 0, 0),
        Append { leader, .. } => leader == 1,
        Restart(_) => false,
        _ => true,
    };
    let model = RestartModel::new(variant, 5, 2, 2);
    RestartModel {
        is_rollback_detected,
        prefix: PREFIX,
        is_permitted,
        only_property: Some("safety"),
        ..model
    }
}

#[test]
fn one_of_five_voters_may_stop_while_another_loses_data_even_undetected() {
    for is_rollback_detected in [true, false] {
        check_model(create_five_voter_model(Variant::Correct, is_rollback_detected));
    }
}

/// Extends [`create_five_voter_model`] by node 3, which may be blocked.
fn create_blocked_voter_model(variant: Variant) -> RestartModel {
    let model = create_five_voter_model(variant, false);
    let is_permitted = |action| match action {
        Action::Report { recipient, .. } => recipient == 0,
        Action::Append { leader, follower } => leader == 1 && matches!(follower, 0 | 1 | 3),
        action => (create_five_voter_model(Variant::Correct, false).is_permitted)(action),
    };
    RestartModel { unconfirmed_node: Some(3), max_restart_count: 3, is_permitted, ..model }
}

#[test]
fn an_undetected_loss_is_harmless_while_one_voter_has_stopped_and_one_is_blocked() {
    check_model(create_blocked_voter_model(Variant::Correct));
    assert_violation(create_blocked_voter_model(Variant::BlockedVoterIsExempt), "safety");
}

#[test]
#[ignore = "takes minutes"]
fn two_of_five_voters_may_lose_data() {
    let is_permitted = |action| {
        !matches!(
            action,
            Action::Campaign(0 | 1 | 3 | 4) | Action::Restart(_) | Action::Append { leader: 2, .. }
        )
    };
    check_model(RestartModel { is_permitted, ..create_five_voter_model(Variant::Correct, true) });
}

#[test]
fn random_executions_of_five_voters_are_safe_and_live() {
    for is_rollback_detected in [true, false] {
        let model = RestartModel::new(Variant::Correct, 5, 3, 4);
        assert_eq!(RestartModel { is_rollback_detected, ..model }.find_violation(5000), None);
    }
}

#[test]
fn each_rule_for_five_voters_is_necessary() {
    for (variant, is_rollback_detected) in [
        (Variant::QuorumOfOtherReportsSuffices, true),
        (Variant::ExemptionKeepsRound, true),
        (Variant::ExemptionKeepsRound, false),
        (Variant::IntactDiskHasNoLimits, false),
    ] {
        assert_violation(create_five_voter_model(variant, is_rollback_detected), "safety");
    }
    let model = RestartModel::new(Variant::BlockedVoterSetsLimit, 5, 3, 4);
    assert_eq!(model.find_violation(5000), Some("liveness of an intact majority"));
}

#[test]
fn three_voters_do_not_tolerate_an_undetected_loss_while_another_has_stopped() {
    let model = RestartModel::new(Variant::Correct, 3, 2, 2);
    let model = RestartModel { unreliable_count: 2, is_rollback_detected: false, ..model };
    let is_permitted =
        |action| !matches!(action, Action::Stop(0) | Action::Restore { node: 1, .. });
    assert_violation(RestartModel { is_permitted, ..model }, "safety");
}
