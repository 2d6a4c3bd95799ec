//! What the leader of any Raft group does for the cluster: it carries out the voter changes that
//! the root group has recorded, and passes leadership to the preferred node.
//!
//! A leader reads the pending change from the root within its term, and confirms its leadership
//! before it reports completion. No leader can therefore apply an older change after the root has
//! recorded a newer one as complete, which is when former voters delete their replicas.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use piecelog_proto::cluster::{ClusterMap, MIN_VOTER_COUNT, NodeState, compute_majority};
use piecelog_proto::control::{
    FinishVoterChange, GetGroupAssignment, GroupAssignment, ReachesSuitableLeader, VoterChange,
    WaitForReplicas,
};
use piecelog_proto::{GroupId, NodeId, RpcError};
use piecelog_raft::{Replica, StateMachine};
use piecelog_service::{NodeContext, run_while_leading};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::fetch_replica_status;

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A leader ignores a transfer to a node that is behind at that moment.
const TRANSFER_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A voter that takes longer to answer is no target for the leadership.
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
const CHANGE_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct LeaderDuties<S: StateMachine> {
    pub(super) context: NodeContext,
    pub(super) replica: Replica<S>,
    pub(super) leader_return_delay: Duration,
}

impl<S: StateMachine> LeaderDuties<S> {
    /// Returns once the node is stopping and another node leads the group.
    pub(super) async fn run(self, mut is_stopping: watch::Receiver<bool>) {
        let duties = &self;
        let lead = run_while_leading(&self.replica, |term| async move {
            tokio::join!(
                duties.run_voter_changes(term),
                duties.run_leader_returns(),
                duties.hand_over_when_unsuitable()
            );
        });
        tokio::select! {
            biased;
            _ = is_stopping.wait_for(|&is_stopping| is_stopping) => {}
            () = lead => {}
        }
        // Fewer remaining voters could not keep a leader.
        let voter_count =
            self.context.cluster_router.get_map().list_voters(self.replica.get_group()).len();
        if self.list_other_voters().len() >= compute_majority(voter_count) {
            self.transfer_leadership(&self.list_targets()).await;
        }
    }

    async fn run_voter_changes(&self, term: u64) {
        let group = self.replica.get_group();
        let mut maps = self.context.cluster_router.subscribe_map();
        let needs_change = |map: &Arc<ClusterMap>| {
            // The map of a restarted node can be older than the group.
            let Some(hosts) = map.raft_groups.get(&group) else { return false };
            let voters = self.replica.get_status().voters;
            map.has_voter_change(group) || hosts.iter().any(|host| !voters.contains(host))
        };
        while maps.wait_for(needs_change).await.is_ok() {
            if let Err(error) = self.execute_pending_change(term).await {
                tracing::debug!(%error, %group, "a voter change will be repeated");
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn execute_pending_change(&self, term: u64) -> Result<(), RpcError> {
        let GroupAssignment { hosts, change, .. } = self.fetch_assignment().await?;
        self.replica.require_newest_copy(&hosts).await?;
        self.check_descent(&hosts).await?;
        let wait_until_superseded = async {
            loop {
                sleep(CHANGE_POLL_INTERVAL).await;
                if self.fetch_assignment().await.is_ok_and(|other| other.change != change) {
                    return Ok(());
                }
            }
        };
        tokio::select! {
            biased;
            result = self.change_voters(term, &change) => result,
            result = wait_until_superseded => result,
        }
    }

    async fn fetch_assignment(&self) -> Result<GroupAssignment, RpcError> {
        let request = GetGroupAssignment { group: self.replica.get_group() };
        self.context.call_group(GroupId::ROOT, &request).await
    }

    /// Refuses to change a membership that does not descend from the recorded one, whose voters are
    /// the first of `hosts`. They would delete their replicas afterwards.
    ///
    /// All voters of a descendant are hosts, unless a recovery of the root group has discarded the
    /// record of a change. Most recorded voters then still vote, or no longer have a replica.
    async fn check_descent(&self, hosts: &[NodeId]) -> Result<(), RpcError> {
        let (group, voters) = (self.replica.get_group(), self.replica.get_status().voters);
        if voters.iter().all(|voter| hosts.contains(voter)) {
            return Ok(());
        }
        let map = self.context.cluster_router.get_map();
        let (mut rival_count, voter_count) = (0, map.list_voters(group).len().max(MIN_VOTER_COUNT));
        for &host in hosts.iter().take(voter_count).filter(|host| !voters.contains(host)) {
            if map.nodes.get(&host).is_none_or(|info| !info.state.is_lost()) {
                let status = fetch_replica_status(&self.context, host, group).await;
                rival_count += usize::from(!status.is_ok_and(|status| status.last_index == 0));
            }
        }
        if rival_count < compute_majority(voter_count) {
            return Ok(());
        }
        Err(RpcError::Refused(format!("voters {voters:?} do not descend from hosts {hosts:?}")))
    }

    async fn change_voters(&self, term: u64, change: &VoterChange) -> Result<(), RpcError> {
        let (group, map_version) = (self.replica.get_group(), change.map_version);
        let mut current_voters = self.replica.get_status().voters;
        let map = self.context.cluster_router.get_map();
        let mut new_voters = change.voters.clone();
        new_voters.retain(|voter| !current_voters.contains(voter));
        let get_site = |node| map.nodes.get(&node).map(|info| &info.site);
        let own_site = get_site(self.context.node_id);
        new_voters.sort_by_key(|&voter| (!map.is_node_up(voter), get_site(voter) == own_site));
        for voter in new_voters {
            let endpoint = self.context.cluster_router.get_endpoint(voter);
            let request = WaitForReplicas { map_version };
            self.context.call_node(&endpoint.ok_or(RpcError::StaleMap)?, &request).await?;
            // A recovered group refuses writes with one voter, and tolerates no failure with two. These
            // steps must not wait for further nodes.
            if current_voters.len() < MIN_VOTER_COUNT.min(change.voters.len() - 1) {
                current_voters.push(voter);
                self.replica.change_voters(term, current_voters.clone()).await?;
            }
        }
        self.replica.change_voters(term, change.voters.clone()).await?;
        self.replica.wait_for_read_barrier().await?;
        if self.replica.get_leadership().term != term {
            return Err(RpcError::NotLeader { leader: None });
        }
        tracing::info!(%group, voters = ?change.voters, "changed the voters of a group");
        self.context.call_group(GroupId::ROOT, &FinishVoterChange { group, map_version }).await
    }

    /// Passes leadership to the preferred node whenever that has been usable for the whole delay.
    async fn run_leader_returns(&self) {
        let group = self.replica.get_group();
        let mut maps = self.context.cluster_router.subscribe_map();
        let find_target = |map: &ClusterMap| {
            let preferred = map.raft_groups.get(&group)?[0];
            let is_usable = is_suitable_leader(map, preferred)
                && map.nodes[&preferred].state == NodeState::Active;
            (is_usable && preferred != self.context.node_id).then_some(preferred)
        };
        loop {
            let target = find_target(&maps.borrow_and_update());
            let change = maps.wait_for(|map| find_target(map) != target);
            if timeout(self.leader_return_delay, change).await.is_err()
                && let Some(target) = target
            {
                tracing::info!(%group, %target, "passing leadership to the preferred node");
                self.replica.transfer_leadership(target);
            }
        }
    }

    /// A log leader that the map lists as down has a quorum, but no link to the root leader. It
    /// would block the creation and deletion of files, and its own replacement.
    ///
    /// A node that only breaks ties between sites wins an election if it has the longest log. One in an
    /// excluded site may reach its quorum only through that node, and no storage node that counts.
    async fn hand_over_when_unsuitable(&self) {
        let (node, is_root) = (self.context.node_id, self.replica.get_group() == GroupId::ROOT);
        let mut maps = self.context.cluster_router.subscribe_map();
        let is_unsuitable = |map: &Arc<ClusterMap>| {
            (!is_root && !map.is_node_up(node))
                || (map.nodes.contains_key(&node) && !map.may_lead(node))
                || map.is_node_excluded(node)
        };
        while maps.wait_for(is_unsuitable).await.is_ok() {
            let targets = self.select_reachable_targets().await;
            let _ = timeout(RETRY_DELAY, self.transfer_leadership(&targets)).await;
            sleep(RETRY_DELAY).await;
        }
    }

    fn list_other_voters(&self) -> Vec<NodeId> {
        let (map, mut voters) =
            (self.context.cluster_router.get_map(), self.replica.get_status().voters);
        voters.retain(|&voter| voter != self.context.node_id && map.is_node_up(voter));
        voters
    }

    /// Returns the other voters that are better leaders than this node, by the map alone.
    fn list_targets(&self) -> Vec<NodeId> {
        let (map, mut targets) = (self.context.cluster_router.get_map(), self.list_other_voters());
        targets.retain(|&voter| !map.is_node_excluded(voter));
        let is_selective =
            !map.may_lead(self.context.node_id) || targets.iter().any(|&voter| map.may_lead(voter));
        // An excluded site may reach the other only through the node that breaks ties.
        if is_selective && !map.is_node_excluded(self.context.node_id) {
            targets.retain(|&voter| map.may_lead(voter));
        }
        targets
    }

    /// Like [`Self::list_targets`]. While a site is excluded, the other may have failed too, which the map
    /// shows only seconds later. The excluded site then leads, and not the node that breaks ties.
    async fn select_reachable_targets(&self) -> Vec<NodeId> {
        let (context, group) = (&self.context, self.replica.get_group());
        let map = context.cluster_router.get_map();
        if map.is_node_excluded(context.node_id) {
            let request = ReachesSuitableLeader { group };
            let reaches_leader = async |voter| {
                let call = context.cluster_router.call_member(voter, &request, 2 * PROBE_TIMEOUT);
                call.await == Ok(true)
            };
            return Vec::from_iter(find_first_node(self.list_targets(), reaches_leader).await);
        }
        if map.excluded_site.is_some()
            && !map.may_lead(context.node_id)
            && find_suitable_leader(context, group).await.is_none()
        {
            let voters = self.list_other_voters().into_iter();
            return voters.filter(|&voter| map.is_node_excluded(voter)).collect();
        }
        self.list_targets()
    }

    /// Tries `targets` in turn. The first choice depends on the group, to spread the load.
    async fn transfer_leadership(&self, targets: &[NodeId]) {
        let mut leadership = self.replica.watch_leadership();
        for &target in targets.iter().cycle().skip(self.replica.get_group().0.into()) {
            self.replica.transfer_leadership(target);
            let other_leader = leadership.wait_for(|state| {
                state.leader.is_some_and(|leader| leader != self.context.node_id)
            });
            if timeout(TRANSFER_RETRY_DELAY, other_leader).await.is_ok() {
                return;
            }
        }
    }
}

fn is_suitable_leader(map: &ClusterMap, node: NodeId) -> bool {
    map.is_node_up(node) && map.may_lead(node) && !map.is_node_excluded(node)
}

/// Returns a suitable leader of `group` that is this node, or that answers it.
pub(super) async fn find_suitable_leader(context: &NodeContext, group: GroupId) -> Option<NodeId> {
    let map = context.cluster_router.get_map();
    let mut voters = map.list_voters(group).to_vec();
    voters.retain(|&voter| is_suitable_leader(&map, voter));
    if voters.contains(&context.node_id) {
        return Some(context.node_id);
    }
    let is_answering = async |voter| {
        let Some(endpoint) = map.get_endpoint(voter) else { return false };
        timeout(PROBE_TIMEOUT, context.probe_node(&endpoint)).await == Ok(Ok(()))
    };
    find_first_node(voters, is_answering).await
}

/// Evaluates `predicate` for all `nodes` concurrently, and returns the first for which it is true.
async fn find_first_node<F: Future<Output = bool>>(
    nodes: Vec<NodeId>,
    predicate: impl Fn(NodeId) -> F,
) -> Option<NodeId> {
    let evaluate = |node| predicate(node).map(move |is_match| is_match.then_some(node));
    let mut results = FuturesUnordered::from_iter(nodes.into_iter().map(evaluate));
    while let Some(result) = results.next().await {
        if result.is_some() {
            return result;
        }
    }
    None
}
