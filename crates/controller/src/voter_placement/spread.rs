//! Rates how well the voters of a group are spread over sites and failure domains.
//!
//! A commit survives the loss of a site, and the group continues, if no site has a majority of the
//! voters. The *excess* counts the voters beyond that limit. No change raises it, not even to replace
//! a lost voter. Joint consensus needs majorities of the old and the new voters, so the limit holds
//! during a change too.

use itertools::Itertools;
use piecelog_proto::NodeId;
use piecelog_proto::cluster::{NodeInfo, NodeState};

use super::Placement;

/// The cost of voters. A lower one is better, and earlier fields have priority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SpreadCost {
    pub site_excess: isize,
    /// The pairs of voters that share a failure domain.
    pub domain_conflict_count: isize,
    /// The voters that may not lead.
    pub tiebreaker_count: isize,
}

impl SpreadCost {
    /// Returns `self + factor * other`.
    pub fn add_multiple(self, factor: isize, other: Self) -> Self {
        Self {
            site_excess: self.site_excess + factor * other.site_excess,
            domain_conflict_count: self.domain_conflict_count
                + factor * other.domain_conflict_count,
            tiebreaker_count: self.tiebreaker_count + factor * other.tiebreaker_count,
        }
    }
}

/// Returns the lowest excess that `voter_count` of the log nodes among `nodes` can have.
pub fn compute_min_site_excess<'a>(
    nodes: impl Iterator<Item = &'a NodeInfo>,
    voter_count: usize,
) -> usize {
    let sites = nodes.filter(|info| info.roles.log).map(|info| &info.site).sorted();
    let capacities = sites.dedup_with_count().map(|(count, _)| count.min(voter_count / 2));
    voter_count.saturating_sub(capacities.sum())
}

impl Placement<'_> {
    /// Returns the cost that `node` adds to `peers` in a group that will have `voter_count` voters.
    pub(super) fn rate_voter(
        &self,
        node: NodeId,
        peers: &[NodeId],
        voter_count: usize,
    ) -> SpreadCost {
        let info = &self.map.nodes[&node];
        let peers = peers.iter().map(|peer| &self.map.nodes[peer]);
        let site_peers = peers.filter(|peer| peer.site == info.site);
        let domain_peers = site_peers.clone().filter(|peer| peer.get_domain() == info.get_domain());
        SpreadCost {
            site_excess: (site_peers.count() >= voter_count / 2).into(),
            domain_conflict_count: domain_peers.count() as isize,
            tiebreaker_count: (!self.map.may_lead(node)).into(),
        }
    }

    pub(super) fn rate_voters(&self, voters: &[NodeId]) -> SpreadCost {
        let costs = (0..voters.len())
            .map(|index| self.rate_voter(voters[index], &voters[..index], voters.len()));
        costs.fold(SpreadCost::default(), |sum, cost| sum.add_multiple(1, cost))
    }

    /// Returns whether `voters` have no more excess than they would need if all nodes were usable.
    pub(super) fn has_min_site_excess(&self, voters: &[NodeId]) -> bool {
        self.rate_voters(voters).site_excess
            <= compute_min_site_excess(self.map.nodes.values(), voters.len()) as isize
    }

    /// Returns the nodes that must not replace `voters[index]`. The voters of a site that is down do
    /// not move to the sites of the others, which would have to carry the load of both.
    pub(super) fn list_excluded_substitutes(&self, voters: &[NodeId], index: usize) -> Vec<NodeId> {
        let nodes = &self.map.nodes;
        let old = &nodes[&voters[index]];
        let is_site_down =
            !old.is_up && !nodes.values().any(|info| info.is_up && info.site == old.site);
        if !is_site_down || old.state != NodeState::Active {
            return voters.to_vec();
        }
        let has_voter = |info: &NodeInfo| voters.iter().any(|voter| nodes[voter].site == info.site);
        nodes.iter().filter(|(_, info)| has_voter(info)).map(|(&node, _)| node).collect()
    }

    /// Moves the voters that may not lead to the end, where they start elections last.
    pub(super) fn order_voters(&self, mut voters: Vec<NodeId>) -> Vec<NodeId> {
        voters.sort_by_key(|&voter| !self.map.may_lead(voter));
        voters
    }
}
