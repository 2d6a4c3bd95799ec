//! Tells the background tasks of a storage node when a log group has work for them.
//!
//! The node keeps one long poll at each log node, so idle log groups cause no requests. While a poll
//! fails, every group of that log node counts as active, and the tasks then poll by themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_proto::log_activity::{
    ACTIVITY_POLL_TIMEOUT, ActivityCursor, LogEvent, WaitForLogActivity,
};
use piecelog_proto::{GroupId, NodeId};
use piecelog_rpc::ClusterRouter;
use tokio::sync::watch;

use crate::CALL_TIMEOUT;

/// With more log nodes than this, each is polled less often.
const MAX_POLLS_PER_INTERVAL: u32 = 16;

/// Changes with each event. The value is the leader that has reported it, while that is reachable.
pub type EventReceiver = watch::Receiver<Option<NodeId>>;
type EventSender = watch::Sender<Option<NodeId>>;

#[derive(Default)]
pub struct LogActivityWatcher {
    senders: Mutex<BTreeMap<(GroupId, LogEvent), EventSender>>,
}

impl LogActivityWatcher {
    /// The receiver starts as changed, because it may have missed an event.
    pub fn subscribe_event(&self, group: GroupId, event: LogEvent) -> EventReceiver {
        let mut receiver = self.get_sender(group, event).subscribe();
        receiver.mark_changed();
        receiver
    }

    fn get_sender(&self, group: GroupId, event: LogEvent) -> EventSender {
        self.senders.lock().entry((group, event)).or_default().clone()
    }

    /// Polls each host of a log group, with a pause of at least `interval` after each response.
    pub async fn poll_log_nodes(self: Arc<Self>, router: ClusterRouter, interval: Duration) {
        let (mut maps, mut tasks) = (router.subscribe_map(), BTreeMap::new());
        let pause = watch::Sender::new(interval);
        maps.mark_changed();
        while maps.changed().await.is_ok() {
            let map = router.get_map();
            let hosts = map.list_log_groups().flat_map(|group| &map.raft_groups[&group]);
            let hosts = BTreeSet::from_iter(hosts.copied().filter(|&id| !map.is_node_lost(id)));
            pause
                .send_replace(interval.max(interval * hosts.len() as u32 / MAX_POLLS_PER_INTERVAL));
            tasks.retain(|host, _| hosts.contains(host));
            for host in hosts {
                tasks.entry(host).or_insert_with(|| {
                    let polls = self.clone().poll_log_node(router.clone(), host, pause.subscribe());
                    router.pool().environment().spawn(polls)
                });
            }
        }
    }

    async fn poll_log_node(
        self: Arc<Self>,
        router: ClusterRouter,
        host: NodeId,
        mut pause: watch::Receiver<Duration>,
    ) {
        let mut request = WaitForLogActivity { cursor: ActivityCursor::default() };
        loop {
            match router.call_member(host, &request, ACTIVITY_POLL_TIMEOUT + CALL_TIMEOUT).await {
                Ok(activity) => {
                    request.cursor = activity.next_cursor;
                    for (group, event) in activity.events {
                        self.get_sender(group, event).send_replace(Some(host));
                    }
                }
                Err(error) => {
                    tracing::debug!(%host, %error, "a log node has not reported its activity");
                    self.report_failure(&router, host);
                    // The tasks may meanwhile ask a replica that lags.
                    request.cursor = ActivityCursor::default();
                }
            }
            let pause = *pause.borrow_and_update();
            tokio::time::sleep(router.pool().environment().add_jitter(pause)).await;
        }
    }

    fn report_failure(&self, router: &ClusterRouter, host: NodeId) {
        let map = router.get_map();
        for group in map.list_log_groups().filter(|group| map.raft_groups[group].contains(&host)) {
            for event in LogEvent::ALL {
                let sender = self.get_sender(group, event);
                sender.send_modify(|leader| _ = leader.take_if(|leader| *leader == host));
            }
        }
    }
}
