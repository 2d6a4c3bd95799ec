//! Decides, without I/O, whether a replica may serve, from the comparisons with its peers.
//!
//! Two replicas *conflict* if their histories have forked, or if their states have different
//! digests at one index. They then treat each other as stopped. A replica is *confirmed* once a
//! quorum of voters has its digest, and *diverged* if it has a conflict and no such quorum.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::NodeId;
use serde::{Deserialize, Serialize};

use crate::membership::Membership;

/// How far the state of a replica is known to be that of its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Agreement {
    /// The replica has just started, and a voter that may be reachable has yet to send its history.
    Uncompared,
    /// No quorum has had the replica's digest since its start.
    Unconfirmed,
    Confirmed,
    /// This value survives a restart. Only a confirmation ends it.
    Diverged,
}

/// The digest of the state after the entry at `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateDigest {
    pub index: u64,
    /// The [`crate::StateMachine::DIGEST_VERSION`] of the replica.
    pub version: u32,
    pub value: u64,
}

/// What the comparisons with the current incarnation of each peer have shown.
#[derive(Default)]
pub(crate) struct Comparisons {
    own_digest: Option<StateDigest>,
    peer_digests: BTreeMap<NodeId, StateDigest>,
    equal_peers: BTreeSet<NodeId>,
    conflicting_peers: BTreeSet<NodeId>,
}

impl Comparisons {
    pub fn own_digest(&self) -> Option<StateDigest> {
        self.own_digest
    }

    pub fn conflicting_peers(&self) -> &BTreeSet<NodeId> {
        &self.conflicting_peers
    }

    pub fn set_own_digest(&mut self, digest: StateDigest) {
        self.own_digest = Some(digest);
    }

    pub fn set_peer_digest(&mut self, peer: NodeId, digest: StateDigest) {
        self.peer_digests.insert(peer, digest);
    }

    /// Records the peers with an equal digest, and returns those with a different one. During a
    /// rolling upgrade, digests of different versions count as equal.
    pub fn compare_digests(&mut self) -> Vec<NodeId> {
        let Some(own) = self.own_digest else { return Vec::new() };
        let mut different_peers = Vec::new();
        for (peer, digest) in self.peer_digests.extract_if(.., |_, other| other.index == own.index)
        {
            if digest.version == own.version && digest.value != own.value {
                different_peers.push(peer);
            } else if !self.conflicting_peers.contains(&peer) {
                self.equal_peers.insert(peer);
            }
        }
        different_peers
    }

    /// Returns whether the conflict is new.
    pub fn record_conflict(&mut self, peer: NodeId) -> bool {
        self.equal_peers.remove(&peer);
        self.conflicting_peers.insert(peer)
    }

    /// Discards everything that is known about `peer`.
    pub fn remove_peer(&mut self, peer: NodeId) {
        self.peer_digests.remove(&peer);
        self.equal_peers.remove(&peer);
        self.conflicting_peers.remove(&peer);
    }

    /// Returns `None` if the comparisons do not change the agreement of `node`. During a conflict, a
    /// silent peer confirms nothing, because its digest may precede the conflict.
    pub fn decide_agreement(
        &self,
        node: NodeId,
        membership: &Membership,
        is_silent: impl Fn(NodeId) -> bool,
    ) -> Option<Agreement> {
        let has_conflict = !self.conflicting_peers.is_empty();
        let is_confirming = |voter| {
            voter == node
                || (self.equal_peers.contains(&voter) && !(has_conflict && is_silent(voter)))
        };
        if membership.has_quorum(is_confirming) {
            return Some(Agreement::Confirmed);
        }
        has_conflict.then_some(Agreement::Diverged)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node 0 has the digest 7 of version 1. The peers from 1 on have `(version, value)`, or are
    /// silent after an earlier equal digest.
    fn decide(peers: &[Option<(u32, u64)>]) -> Option<Agreement> {
        let mut comparisons = Comparisons::default();
        for (index, digests) in [(1, &vec![Some((1, 7)); peers.len()][..]), (2, peers)] {
            comparisons.set_own_digest(StateDigest { index, version: 1, value: 7 });
            for (peer, &digest) in (1..).zip(digests) {
                if let Some((version, value)) = digest {
                    let digest = StateDigest { index, version, value };
                    comparisons.set_peer_digest(NodeId(peer), digest);
                }
            }
            for peer in comparisons.compare_digests() {
                comparisons.record_conflict(peer);
            }
        }
        let voters = (0..=peers.len() as u64).map(NodeId).collect();
        let membership = Membership { voters, ..Membership::default() };
        let is_silent = |peer: NodeId| peers[peer.0 as usize - 1].is_none();
        comparisons.decide_agreement(NodeId(0), &membership, is_silent)
    }

    #[test]
    fn only_a_replica_with_a_quorum_outlasts_a_conflict() {
        let [equal, different, upgraded] = [(1, 7), (1, 8), (2, 8)].map(Some);
        for (peers, expected) in [
            (&[equal, different][..], Agreement::Confirmed),
            (&[upgraded, upgraded], Agreement::Confirmed),
            (&[None, None], Agreement::Confirmed),
            (&[different, different], Agreement::Diverged),
            (&[different, None], Agreement::Diverged),
            (&[equal, equal, different, different], Agreement::Confirmed),
            (&[equal, None, different, different], Agreement::Diverged),
        ] {
            assert_eq!(decide(peers), Some(expected), "{peers:?}");
        }
    }
}
