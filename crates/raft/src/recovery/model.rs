//! Model-checks [`Recovery`] inside an abstract Raft group of three voters.
//!
//! A leader appends one entry, which is identified by its term. Votes and acknowledgements stay in
//! transit forever, so they may count after their sender has lost them. Any node may restart, and
//! one of them may do so with an earlier term, no vote and a shorter log.
//!
//! Safety: no term has two leaders, and no leader lacks an entry that an earlier term committed.
//! Liveness: from every reachable state, a fair schedule without faults elects a leader.

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::*;

const NODES: [usize; 3] = [0, 1, 2];
/// The node whose disk may be rolled back.
const UNRELIABLE_NODE: usize = 0;
/// The model counts its terms from this one.
const FOUNDING_TERM: u64 = 1;

/// The rules, or the rules with one defect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    QuorumOfReportsSuffices,
    NoTermLimit,
    VotesInReportedTerm,
    NoPositionLimit,
    ReportsOmitUnsyncedEntries,
    RestartHidesRollback,
    PeerRestartsIgnored,
    ReportsOnlyWhenRecovered,
    NoWaiver,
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
        has_vote: bool,
    },
    Leader {
        acknowledgements: [bool; 3],
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    disk: Disk,
    role: Role,
    recovery: Option<Recovery>,
    restart_count: u64,
    /// Whether witnesses refuse to confirm the disk.
    may_be_rolled_back: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; 3],

    /// The log of each leader so far, and whether it was committed.
    leader_logs: BTreeMap<u64, (Vec<u64>, bool)>,
    has_term_with_two_leaders: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Campaign(usize),
    BecomeLeader(usize),

    Restart(usize),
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
    Restore {
        term: u64,
        log_length: usize,
    },
}

struct RestartModel {
    variant: Variant,
    max_term: u64,
    max_restart_count: u64,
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
    /// Returns `None` while `node` may handle no Raft message.
    fn compute_limits(&self, node: &Node) -> Option<VoteLimits> {
        let unlimited = VoteLimits { term: 0, position: LogPosition::default() };
        let Some(recovery) = &node.recovery else { return Some(unlimited) };
        let mut context = RecoveryContext::default();
        if self.variant == Variant::QuorumOfReportsSuffices {
            context.lost_hosts = Vec::from_iter(recovery.list_missing_reports(&context));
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

    fn advance_recovery(&self, index: usize, node: &mut Node) {
        let Some(limits) = node.recovery.as_ref().and(self.compute_limits(node)) else { return };
        if node.observe_term(limits.term) && self.variant != Variant::VotesInReportedTerm {
            node.disk.vote.get_or_insert(index);
        }
        if get_last_position(&node.disk.log) >= limits.position {
            (node.recovery, node.may_be_rolled_back) = (None, false);
        }
    }

    /// Returns `None`, and changes nothing, if `action` is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Campaign(index) => {
                let node = Some(&mut state.nodes[index]).filter(|node| node.recovery.is_none())?;
                node.observe_term(node.disk.term + 1);
                node.disk.vote = Some(index);
                node.role = Role::Candidate { has_vote: false };
            }
            Action::BecomeLeader(index) => {
                let node = &mut state.nodes[index];
                (node.role == Role::Candidate { has_vote: true }).then_some(())?;
                node.role = Role::Leader { acknowledgements: [false; 3] };
                let previous = state.leader_logs.insert(node.disk.term, (node.get_log(), false));
                state.has_term_with_two_leaders |= previous.is_some();
            }
            Action::Restart(index) => {
                let mut recovery = Recovery::new(NodeId(index as u64), 0);
                for peer in NODES.into_iter().filter(|&peer| peer != index) {
                    self.show_incarnation(peer, &state.nodes[peer], &mut recovery);
                }
                let node = &mut state.nodes[index];
                (node.role, node.recovery) = (Role::Follower, Some(recovery));
                node.may_be_rolled_back &= self.variant != Variant::RestartHidesRollback;
                node.restart_count += 1;
            }
            Action::Waive(index) => {
                (!state.nodes[index].may_be_rolled_back && self.variant != Variant::NoWaiver)
                    .then_some(())?;
                state.nodes[index].recovery = None;
            }
            Action::RequestVote { candidate, voter } => {
                self.request_vote(state, candidate, voter)?
            }
            Action::Append { leader, follower } => self.append_entry(state, leader, follower)?,
            Action::Report { sender, recipient } => self.send_report(state, sender, recipient)?,
            Action::Restore { term, log_length } => {
                let disk = &mut state.nodes[UNRELIABLE_NODE].disk;
                let log = disk.log.get(..log_length)?.to_vec();
                (get_last_position(&log).term..=disk.term).contains(&term).then_some(())?;
                *disk = Disk { term, vote: None, log };
                self.apply_action(state, Action::Restart(UNRELIABLE_NODE));
                state.nodes[UNRELIABLE_NODE].may_be_rolled_back = true;
            }
        }
        Some(())
    }

    fn request_vote(&self, state: &mut State, index: usize, voter_index: usize) -> Option<()> {
        let [candidate, voter] = state.nodes.get_disjoint_mut([index, voter_index]).ok()?;
        let Role::Candidate { has_vote } = &mut candidate.role else { return None };
        let min_position = self.compute_limits(voter)?.position;
        if voter.observe_term(candidate.disk.term)
            && voter.disk.vote.is_none_or(|vote| vote == index)
            && get_last_position(&candidate.disk.log)
                >= min_position.max(get_last_position(&voter.disk.log))
        {
            (voter.disk.vote, *has_vote) = (Some(index), true);
        }
        Some(())
    }

    fn append_entry(&self, state: &mut State, index: usize, follower_index: usize) -> Option<()> {
        let Role::Leader { mut acknowledgements } = state.nodes[index].role else { return None };
        let (term, log) = (state.nodes[index].disk.term, state.nodes[index].get_log());
        let follower = &mut state.nodes[follower_index];
        self.compute_limits(follower)?;
        follower.observe_term(term).then_some(())?;
        (follower.disk.log, follower.role) = (log, Role::Follower);
        self.advance_recovery(follower_index, follower);
        acknowledgements[follower_index] = true;
        state.nodes[index].role = Role::Leader { acknowledgements };
        let has_quorum = acknowledgements.into_iter().filter(|&is_set| is_set).count() >= 2;
        state.leader_logs.get_mut(&term)?.1 |= has_quorum;
        Some(())
    }

    fn send_report(&self, state: &mut State, index: usize, recipient_index: usize) -> Option<()> {
        let [sender, recipient] = state.nodes.get_disjoint_mut([index, recipient_index]).ok()?;
        let (recovery, peer) = (recipient.recovery.as_mut()?, NodeId(index as u64));
        let log = match self.variant {
            Variant::ReportsOnlyWhenRecovered if sender.recovery.is_some() => return None,
            Variant::ReportsOmitUnsyncedEntries => sender.disk.log.clone(),
            _ => sender.get_log(),
        };
        let voters = NODES.map(|index| NodeId(index as u64)).to_vec();
        let report = Report {
            term: FOUNDING_TERM + sender.disk.term,
            last_position: get_last_position(&log),
            membership: CommittedMembership {
                position: LogPosition { term: 0, index: 1 },
                members: Membership { voters, ..Membership::default() },
            },
        };
        self.show_incarnation(index, sender, recovery);
        recovery.record_report(peer, 0, &report);
        self.advance_recovery(recipient_index, recipient);
        Some(())
    }

    fn show_incarnation(&self, index: usize, node: &Node, recovery: &mut Recovery) {
        let incarnation =
            if self.variant == Variant::PeerRestartsIgnored { 0 } else { node.restart_count };
        recovery.record_incarnation(NodeId(index as u64), Incarnation(incarnation));
        // An exchange is atomic, so the number of the round would only multiply the states.
        recovery.round = 0;
    }

    /// Runs a fair schedule among `members`. Only the absence of a node permits a waiver.
    fn can_elect_leader(&self, state: &State, members: &[usize]) -> bool {
        let mut state = state.clone();
        for &recipient in members {
            if members.len() < NODES.len() {
                self.apply_action(&mut state, Action::Waive(recipient));
            }
            for &sender in members.iter().chain(members) {
                self.apply_action(&mut state, Action::Report { sender, recipient });
            }
        }
        members.iter().zip(self.max_term..).any(|(&candidate, term)| {
            state.nodes[candidate].observe_term(term);
            self.apply_action(&mut state, Action::Campaign(candidate));
            for &voter in members {
                self.apply_action(&mut state, Action::RequestVote { candidate, voter });
            }
            self.apply_action(&mut state, Action::BecomeLeader(candidate)).is_some()
        })
    }
}

impl Model for RestartModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for term in 0..=self.max_term {
            actions.extend((0..=term as usize).map(|log_length| Restore { term, log_length }));
        }
        for first in NODES {
            actions.extend([Campaign, BecomeLeader, Restart].map(|action| action(first)));
            // A waiver discards all reports, so only a node without any needs to try one.
            if state.nodes[first]
                .recovery
                .as_ref()
                .is_some_and(|recovery| recovery.last_positions.is_empty())
            {
                actions.push(Waive(first));
            }
            for second in NODES {
                actions.push(RequestVote { candidate: first, voter: second });
                actions.push(Append { leader: first, follower: second });
                actions.push(Report { sender: first, recipient: second });
            }
        }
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
        vec![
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
                model.can_elect_leader(state, &NODES)
            }),
            Property::<Self>::always("liveness of an intact majority", |model, state| {
                model.can_elect_leader(state, &[1, 2])
            }),
        ]
    }
}

fn check_correct_rules(max_term: u64, max_restart_count: u64) {
    let model = RestartModel { variant: Variant::Correct, max_term, max_restart_count };
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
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
        (Variant::RestartHidesRollback, 1, 2, "safety"),
        (Variant::PeerRestartsIgnored, 2, 2, "safety"),
        (Variant::PeerRestartsIgnored, 1, 3, "liveness of all members"),
        (Variant::ReportsOnlyWhenRecovered, 1, 2, "liveness of all members"),
        (Variant::NoWaiver, 1, 1, "liveness of an intact majority"),
    ] {
        let checker = RestartModel { variant, max_term, max_restart_count }.checker();
        let checker =
            checker.finish_when(HasDiscoveries::AllOf([expected].into())).spawn_dfs().join();
        assert!(checker.discovery(expected).is_some(), "{variant:?} does not violate {expected}");
    }
}
