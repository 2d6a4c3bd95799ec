//! Model-checks the comparison of two [`History`] values.
//!
//! Leaders extend a common log until it forks, and then each of its two branches. A replica has any
//! prefix of a branch. The first entries may stem from formats 1 to 3, which have no hashes, and a
//! replica may know those only from a snapshot at any index.
//!
//! No false alarm: two prefixes of one log never conflict. Detection: two replicas that are both
//! beyond a fork always conflict.

use itertools::iproduct;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::*;
use crate::log::LogEntry;

const MAX_LOG_LENGTH: usize = 5;
const MAX_TERM: u64 = 4;

/// The rules, or the rules with one defect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Correct,
    LeadersAddNoRandomNumber,
    TermStartsAreDiscarded,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    branches: [Vec<EntryId>; 2],
    /// The number of first entries without a hash.
    legacy_length: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    AppendLegacyEntry { term_step: u64 },
    AppendCommonEntry { term_step: u64 },
    ExtendBranch { branch: usize, term_step: u64 },
}

impl State {
    fn count_common_entries(&self, lengths: [usize; 2]) -> usize {
        let [first, second] = [0, 1].map(|branch| &self.branches[branch][..lengths[branch]]);
        first.iter().zip(second).take_while(|(left, right)| left == right).count()
    }
}

impl Variant {
    /// `nonce` identifies the branch. An entry has no data, so only the nonce tells forks apart.
    fn append_entry(log: &mut Vec<EntryId>, term_step: u64, nonce: u64) {
        let previous = *log.last().expect("a log has the founding entry");
        let entry = LogEntry { term: previous.position.term + term_step, ..LogEntry::default() };
        let position = LogPosition { term: entry.term, index: previous.position.index + 1 };
        log.push(EntryId { position, hash: entry.compute_hash(previous, || nonce) });
    }

    fn build_history(self, log: &[EntryId], snapshot_length: usize) -> History {
        let mut history = History::starting_at(log[snapshot_length - 1].position);
        log[snapshot_length..].iter().for_each(|&entry| history.push_entry(entry));
        match self {
            Self::Correct => {}
            Self::TermStartsAreDiscarded => history.term_starts.clear(),
            Self::LeadersAddNoRandomNumber => {
                // Without data, the hash of an entry follows from the positions alone.
                let entries = history.term_starts.iter_mut().chain([&mut history.last]);
                entries.for_each(|entry| entry.hash = 0);
            }
        }
        history
    }

    /// Returns whether the comparison is right for all replicas that are forked, or are not.
    fn is_comparison_right(self, state: &State, is_forked: bool) -> bool {
        let list_replicas = |branch: usize| {
            let log = &state.branches[branch];
            let lengths = iproduct!(1..=log.len(), 1..=state.legacy_length);
            let lengths = lengths.filter(|(length, snapshot_length)| snapshot_length <= length);
            Vec::from_iter(lengths.map(|(length, snapshot_length)| {
                (length, self.build_history(&log[..length], snapshot_length))
            }))
        };
        iproduct!(list_replicas(0), list_replicas(1)).all(|(first, second)| {
            let common_count = state.count_common_entries([first.0, second.0]);
            (common_count < first.0.min(second.0)) != is_forked
                || first.1.conflicts_with(&second.1) == is_forked
        })
    }
}

impl Model for Variant {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let log = vec![EntryId { position: LogPosition { term: 1, index: 1 }, hash: 0 }];
        vec![State { branches: [log.clone(), log], legacy_length: 1 }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        for term_step in 0..=2 {
            actions.push(Action::AppendLegacyEntry { term_step });
            actions.push(Action::AppendCommonEntry { term_step });
            actions.extend([0, 1].map(|branch| Action::ExtendBranch { branch, term_step }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        let [first, second] = &mut state.branches;
        match action {
            Action::AppendLegacyEntry { term_step } => {
                (first == second && first.len() == state.legacy_length).then_some(())?;
                Self::append_entry(first, term_step, 0);
                first.last_mut()?.hash = 0;
                (*second, state.legacy_length) = (first.clone(), first.len());
            }
            Action::AppendCommonEntry { term_step } => {
                // An upgrade restarts the leader, so a term has entries of one format.
                (first == second && (term_step > 0 || first.len() > state.legacy_length))
                    .then_some(())?;
                Self::append_entry(first, term_step, 0);
                *second = first.clone();
            }
            Action::ExtendBranch { branch, term_step } => {
                let (log, other) = if branch == 0 { (first, second) } else { (second, first) };
                // The last common leader continues only the first branch.
                let has_leader =
                    log.len() > state.legacy_length && (branch == 0 || !other.starts_with(log));
                (term_step > 0 || has_leader).then_some(())?;
                Self::append_entry(log, term_step, branch as u64 + 1);
            }
        }
        Some(state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.branches.iter().all(|log| {
            log.len() <= MAX_LOG_LENGTH && log.iter().all(|entry| entry.position.term <= MAX_TERM)
        })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("no false alarm", |model, state| {
                model.is_comparison_right(state, false)
            }),
            Property::<Self>::always("detection", |model, state| {
                model.is_comparison_right(state, true)
            }),
        ]
    }
}

#[test]
fn histories_conflict_if_and_only_if_they_have_forked() {
    let checker = Variant::Correct.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_part_of_a_history_is_necessary() {
    for variant in [Variant::LeadersAddNoRandomNumber, Variant::TermStartsAreDiscarded] {
        let checker = variant.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        assert!(checker.discovery("detection").is_some(), "{variant:?} detects every fork");
    }
}
