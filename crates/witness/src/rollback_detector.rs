//! Decides, without I/O, when the generation rises and whether the lineage survives a restart.
//!
//! Invariants:
//! - A peer is told a generation only once it is durable, and only after that peer has said what
//!   it remembered from before the restart.
//! - While the lineage is undecided, the generation neither rises nor is announced, so another
//!   restart finds the same generation.

use std::collections::BTreeMap;

use piecelog_proto::NodeId;
use serde::{Deserialize, Serialize};

use crate::Lineage;
use crate::files::DiskRecord;

/// A peer confirms a generation if the one that it remembers is at most this much lower.
const MAX_GENERATION_LAG: u64 = 2;

/// What a peer remembers of this node's generation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RememberedGeneration {
    pub latest: u64,
    pub durable: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LineageState {
    Undecided,
    Confirmed,
    Replaced,
}

pub(crate) struct RollbackDetector {
    /// The record to store next.
    pub record: DiskRecord,
    pub durable_record: DiskRecord,
    lineage_state: LineageState,
    start_generation: u64,
    replacement_lineage: Lineage,
    answers: BTreeMap<NodeId, RememberedGeneration>,
}

impl RollbackDetector {
    pub fn new(record: DiskRecord, replacement_lineage: Lineage) -> Self {
        Self {
            start_generation: record.generation,
            durable_record: record.clone(),
            record,
            lineage_state: LineageState::Undecided,
            replacement_lineage,
            answers: BTreeMap::new(),
        }
    }

    pub fn replace_lineage(&mut self) {
        self.record.lineage = self.replacement_lineage;
        self.lineage_state = LineageState::Replaced;
    }

    /// Replaces an undecided lineage, so that the generation can rise again.
    pub fn abandon_confirmation(&mut self) {
        if self.lineage_state == LineageState::Undecided {
            self.record.lineage = self.record.lineage.create_successor();
            self.lineage_state = LineageState::Replaced;
        }
    }

    /// Returns the record to store. Unless a write `is_due`, only urgent changes count: those without
    /// which this node or a peer could not be confirmed after a power loss.
    pub fn get_pending_record(&self, is_due: bool) -> Option<DiskRecord> {
        let (record, durable) = (&self.record, &self.durable_record);
        let lags = |(&peer, &generation)| {
            durable.get_peer_generation(peer) + MAX_GENERATION_LAG <= generation
        };
        let is_urgent =
            record.lineage != durable.lineage || record.peer_generations.iter().any(lags);
        (is_urgent || (is_due && record != durable)).then(|| record.clone())
    }

    pub fn has_answer(&self, peer: NodeId) -> bool {
        self.answers.contains_key(&peer)
    }

    pub fn is_intact(&self, lineage: Lineage, reachable_peers: &[NodeId]) -> bool {
        self.lineage_state == LineageState::Confirmed
            && lineage == self.record.lineage
            && reachable_peers.iter().all(|&peer| self.has_answer(peer))
    }

    pub fn may_be_rolled_back(&self, lineage: Lineage, reachable_peers: &[NodeId]) -> bool {
        !self.record.lineage.is_descendant_of(lineage)
            || !reachable_peers.iter().all(|&peer| self.has_answer(peer))
    }

    /// Returns whether `peer` would confirm the lineage after a power loss.
    pub fn is_witnessed_by(&self, peer: NodeId) -> bool {
        let is_current = |answer: &RememberedGeneration| {
            answer.durable + MAX_GENERATION_LAG >= self.durable_record.generation
        };
        self.get_announcement(peer).is_some() && self.answers.get(&peer).is_some_and(is_current)
    }

    /// Raises the generation unless no peer knows the current one, and returns whether it did.
    /// An isolated node commits nothing, and so stays close to what its peers remember.
    pub fn raise_generation(&mut self) -> bool {
        let is_allowed = self.lineage_state != LineageState::Undecided
            && self.answers.values().any(|answer| answer.latest >= self.record.generation);
        self.record.generation += u64::from(is_allowed);
        is_allowed
    }

    /// Returns the generation that `peer` may be told.
    pub fn get_announcement(&self, peer: NodeId) -> Option<u64> {
        let is_allowed = self.lineage_state != LineageState::Undecided
            && self.durable_record.lineage == self.record.lineage
            && self.answers.contains_key(&peer);
        is_allowed.then_some(self.durable_record.generation)
    }

    /// Returns whether `peer` has yet to answer, or to learn the generation. With
    /// `requires_durability`, or if its disk lags, it must also have stored it.
    pub fn is_exchange_due(&self, peer: NodeId, requires_durability: bool) -> bool {
        self.answers.get(&peer).is_none_or(|answer| {
            let lags = answer.durable + MAX_GENERATION_LAG <= answer.latest;
            let known_generation =
                if requires_durability || lags { answer.durable } else { answer.latest };
            self.get_announcement(peer) > Some(known_generation)
        })
    }

    pub fn record_answer(&mut self, peer: NodeId, answer: RememberedGeneration) {
        if self.answers.insert(peer, answer).is_some() {
            return;
        }
        if answer.latest > self.start_generation {
            tracing::warn!(
                "the disk was rolled back: it has generation {}, but node {peer} remembers {}",
                self.start_generation,
                answer.latest
            );
            self.replace_lineage();
            self.record.generation = self.record.generation.max(answer.latest + 1);
        } else if answer.latest + MAX_GENERATION_LAG >= self.start_generation
            && self.lineage_state == LineageState::Undecided
        {
            self.lineage_state = LineageState::Confirmed;
        }
    }

    pub fn answer_peer(&mut self, peer: NodeId, announcement: Option<u64>) -> RememberedGeneration {
        let latest = self.record.get_peer_generation(peer).max(announcement.unwrap_or(0));
        if latest > 0 {
            self.record.peer_generations.insert(peer, latest);
        }
        RememberedGeneration { latest, durable: self.durable_record.get_peer_generation(peer) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId(2);

    fn restart_with_answer(generation: u64, remembered: u64) -> RollbackDetector {
        let mut detector =
            RollbackDetector::new(DiskRecord { generation, ..DiskRecord::default() }, Lineage(7));
        detector.record_answer(PEER, RememberedGeneration { latest: remembered, durable: 0 });
        detector
    }

    #[test]
    fn only_a_peer_that_saw_the_last_activity_confirms_the_lineage() {
        for (remembered, expected) in [(7, false), (8, true), (10, true), (11, false)] {
            let detector = restart_with_answer(10, remembered);
            assert_eq!(detector.is_intact(Lineage::INITIAL, &[PEER]), expected, "{remembered}");
            assert!(!detector.is_intact(Lineage::INITIAL, &[PEER, NodeId(3)]));
            assert!(!detector.is_intact(Lineage(7), &[PEER]));
        }
    }

    #[test]
    fn an_undecided_lineage_freezes_the_generation() {
        let mut detector = restart_with_answer(10, 3);
        assert!(!detector.raise_generation());
        assert_eq!(detector.get_announcement(PEER), None);
        assert!(!detector.is_witnessed_by(PEER));
    }

    #[test]
    fn a_late_answer_revokes_the_confirmation() {
        let mut detector = restart_with_answer(10, 10);
        detector.record_answer(NodeId(3), RememberedGeneration { latest: 50, durable: 50 });
        assert!(!detector.is_intact(Lineage::INITIAL, &[PEER]));
        assert_eq!((detector.record.lineage, detector.record.generation), (Lineage(7), 51));
    }

    #[test]
    fn an_isolated_node_raises_its_generation_once() {
        let mut detector = restart_with_answer(10, 10);
        assert!(detector.raise_generation());
        assert!(!detector.raise_generation());
    }
}
