//! Tells callers which node leads a group, and holds their request while that is no news.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use piecelog_proto::consensus::{LEADER_WATCH_TIMEOUT, WaitForLeader};
use piecelog_proto::{GroupId, NodeId, RpcError};
use piecelog_raft::Leadership;
use tokio::sync::watch;
use tokio::time::timeout;

pub(super) struct LeaderWatches {
    pub(super) node: NodeId,
    pub(super) groups: Mutex<BTreeMap<GroupId, watch::Receiver<Leadership>>>,
}

impl LeaderWatches {
    pub(super) async fn wait_for_leader(
        self: Arc<Self>,
        WaitForLeader { group, known }: WaitForLeader,
    ) -> Result<Option<NodeId>, RpcError> {
        let Some(mut leadership) = self.groups.lock().get(&group).cloned() else {
            return Err(RpcError::Refused(format!("the node has no replica of group {group}")));
        };
        let get_leader = |state: &Leadership| {
            state.leader.filter(|&leader| leader != self.node || state.is_leading)
        };
        let change = leadership.wait_for(|state| known.is_news(get_leader(state)));
        let _ = timeout(LEADER_WATCH_TIMEOUT, change).await;
        Ok(get_leader(&leadership.borrow_and_update()))
    }
}
