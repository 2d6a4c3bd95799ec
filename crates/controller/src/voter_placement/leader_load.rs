//! Moves the leadership of busy groups from nodes with many commits to nodes with few.
//!
//! A node's load is the commit rate of the groups whose preferred leader it is, so a plan sees the
//! effect of a move at once. Each move lowers the sum of the squared loads, so the moves end, and the
//! margin keeps a fluctuation from reversing one.

use std::collections::BTreeMap;

use piecelog_proto::{GroupId, NodeId};

use super::Placement;
use crate::log_loads::BUSY_RATE;
use crate::membership::MembershipCommand;

/// After a move, its target has at most this share of the load that its source had.
const MAX_LOAD_RATIO: f64 = 0.8;
/// A group that moves for load stays busy, and so is not moved back for the count of leaders.
const MIN_MOVED_RATE: f64 = 2.0 * BUSY_RATE;
/// Only a node with this many commits a second justifies a snapshot transfer to a new voter.
const MIN_LOAD_FOR_NEW_VOTER: f64 = 5000.0;

impl Placement<'_> {
    pub(super) fn plan_load_move(
        &self,
        busy_groups: &BTreeMap<GroupId, f64>,
    ) -> Option<MembershipCommand> {
        let mut loads = BTreeMap::<NodeId, f64>::new();
        for (group, rate) in busy_groups {
            *loads.entry(self.groups[group][0]).or_default() += rate;
        }
        let get_load = |node| loads.get(&node).copied().unwrap_or(0.0);
        let mut moves = Vec::new();
        for (group, voters) in self.list_healthy_groups() {
            let Some(&rate) = busy_groups.get(&group).filter(|&&rate| rate >= MIN_MOVED_RATE)
            else {
                continue;
            };
            let (&leader, followers) = voters.split_first().expect("a group has voters");
            let may_become_voter = |node| {
                get_load(leader) >= MIN_LOAD_FOR_NEW_VOTER
                    && self.rate_voter(node, followers, voters.len())
                        <= self.rate_voter(leader, followers, voters.len())
            };
            for node in self.list_candidates(&[leader]).filter(|&node| self.map.may_lead(node)) {
                let is_voter = followers.contains(&node);
                if get_load(node) + rate <= MAX_LOAD_RATIO * get_load(leader)
                    && (is_voter || may_become_voter(node))
                {
                    // Half of the decrease of the sum of the squared loads.
                    let gain = rate * (get_load(leader) - get_load(node) - rate);
                    moves.push((is_voter, gain.to_bits(), group, node));
                }
            }
        }
        let (is_voter, _, group, node) = moves.into_iter().max()?;
        Some(match is_voter {
            true => MembershipCommand::SetPreferredLeader { group, node },
            false => {
                let voters = [&[node], &self.groups[&group][1..]].concat();
                MembershipCommand::BeginVoterChange { group, voters }
            }
        })
    }
}
