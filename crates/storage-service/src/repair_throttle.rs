//! Limits the rate of repair, and gives it first to the groups with the least redundancy.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};

use piecelog_proto::NodeId;
use piecelog_proto::cluster::{ClusterMap, StorageGroup, StorageMembership};
use piecelog_runtime::Throttle;
use tokio::sync::watch;
use tokio::time::Instant;

const STEPS_PER_SECOND: u64 = 10;

/// The default is that of a verification, which is the lowest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Urgency {
    /// The number of parts that a piece lacks. It is 0 for a move.
    missing_count: usize,
    /// No other node can receive this node's parts, whereas several can decode those of another.
    is_for_own_part: bool,
}

impl Urgency {
    /// Returns the urgency of a piece of `group` whose part `member` lacks.
    pub fn from_group(map: &ClusterMap, group: &StorageGroup, member: NodeId) -> Self {
        // The members of the last complete epoch have all pieces, unless they are down.
        let StorageMembership { members, .. } = group.previous.first().unwrap_or(&group.current);
        let missing = members.iter().filter(|&&node| node == member || !map.is_node_up(node));
        Self { missing_count: missing.count(), is_for_own_part: true }
    }

    /// Returns the urgency with which another node than the member works on that part.
    pub fn lower_for_decoder(self) -> Self {
        Self { is_for_own_part: false, ..self }
    }
}

type Waiters = watch::Sender<BTreeSet<(Reverse<Urgency>, u64)>>;

pub struct RepairThrottle {
    throttle: Throttle,
    step_bytes: usize,
    /// Only the first uses `throttle`.
    waiters: Waiters,
    next_number: AtomicU64,
}

/// The right to use the throttle once.
pub struct Turn<'a> {
    owner: &'a RepairThrottle,
    key: (Reverse<Urgency>, u64),
}

impl RepairThrottle {
    pub fn new(bytes_per_second: u64) -> Self {
        let (waiters, next_number) = Default::default();
        let step_bytes = bytes_per_second.div_ceil(STEPS_PER_SECOND) as usize;
        Self { throttle: Throttle::new(bytes_per_second), step_bytes, waiters, next_number }
    }

    /// Waits for the earlier callers of the same urgency, and for all of a higher one.
    pub async fn wait_for_turn(&self, urgency: Urgency) -> Turn<'_> {
        let key = (Reverse(urgency), self.next_number.fetch_add(1, Ordering::Relaxed));
        self.waiters.send_modify(|waiters| _ = waiters.insert(key));
        let turn = Turn { owner: self, key };
        turn.wait_until_first().await;
        turn
    }

    /// Waits until work of `byte_count` bytes that began at `start_time` is within the rate. More urgent
    /// work goes first after each step, because one batch can take many seconds of a low rate.
    pub async fn consume_bytes(&self, urgency: Urgency, start_time: Instant, byte_count: usize) {
        let turn = self.wait_for_turn(urgency).await;
        for offset in (0..byte_count).step_by(self.step_bytes) {
            turn.wait_until_first().await;
            self.throttle.consume_bytes(start_time, self.step_bytes.min(byte_count - offset)).await;
        }
    }
}

impl Turn<'_> {
    async fn wait_until_first(&self) {
        let mut waiters = self.owner.waiters.subscribe();
        drop(waiters.wait_for(|waiters| waiters.first() == Some(&self.key)).await);
    }

    pub async fn consume_bytes(self, start_time: Instant, byte_count: usize) {
        self.owner.throttle.consume_bytes(start_time, byte_count).await;
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.owner.waiters.send_modify(|waiters| _ = waiters.remove(&self.key));
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use piecelog_controller::example_maps::create_map;
    use piecelog_controller::storage_commands::begin_epoch;
    use piecelog_proto::Epoch;
    use piecelog_proto::cluster::RedundancyScheme;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn urgent_work_takes_the_whole_rate_and_other_work_the_rest() {
        let (throttle, start_time) = (RepairThrottle::new(1000), Instant::now());
        let streams = [0, 0, 1, 1, 2, 2].map(async |missing_count| {
            let urgency = Urgency { missing_count, is_for_own_part: true };
            for _ in 0..50 {
                throttle.consume_bytes(urgency, Instant::now(), 100).await;
            }
            start_time.elapsed().as_secs_f64().round() as u64
        });
        assert_eq!(join_all(streams).await, [30, 30, 20, 20, 10, 10]);
    }

    #[tokio::test(start_paused = true)]
    async fn urgent_work_interrupts_a_large_batch() {
        let (throttle, start_time) = (RepairThrottle::new(1000), Instant::now());
        let batches = [(0, 20_000), (1, 1000)].map(async |(missing_count, byte_count)| {
            let urgency = Urgency { missing_count, is_for_own_part: true };
            throttle.consume_bytes(urgency, start_time, byte_count).await;
            start_time.elapsed().as_secs_f64().round() as u64
        });
        assert_eq!(join_all(batches).await, [21, 1]);
    }

    #[test]
    fn the_urgency_counts_the_missing_parts() {
        let mut map = create_map(7, 7);
        let members = Vec::from_iter((1..=6).map(NodeId));
        let mut group = StorageGroup::new(RedundancyScheme::CODED, Epoch(1), members);
        begin_epoch(&mut group, Epoch(2), [7, 2, 3, 4, 5, 6].map(NodeId).into());
        assert_eq!(Urgency::from_group(&map, &group, NodeId(3)).missing_count, 1);
        for down_count in 0..3 {
            assert_eq!(Urgency::from_group(&map, &group, NodeId(7)).missing_count, down_count);
            map.nodes.get_mut(&NodeId(down_count as u64 + 1)).unwrap().is_up = false;
        }
    }
}
