//! Tells the other members of each group which pieces the node has stored, so that they repair an
//! upload that has missed them. A node that stores nothing sends nothing.
//!
//! A recipient may ignore a group whose synchronizer does not run yet, because that begins with a
//! full comparison. The answer to that comparison needs a map with the recipient as a member, so
//! every later piece is announced to it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::comparison::AnnouncePieces;
use piecelog_proto::{NodeId, StorageGroupId};
use piecelog_storage::PartId;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::node::{QUERY_TIMEOUT, StorageNode};

/// With more peers than this, the announcements to each are less frequent.
const MAX_CALLS_PER_INTERVAL: u32 = 64;
/// The announcement of a piece arrives within about this many rounds after its upload.
const ROUNDS_PER_GENERATION: u32 = 3;

struct Announcer {
    node: Arc<StorageNode>,
    /// The groups of which each peer has missed pieces.
    unannounced_groups: Mutex<BTreeMap<NodeId, BTreeSet<StorageGroupId>>>,
    /// Starts a round without new pieces.
    wakeup: Arc<Notify>,
}

pub async fn announce_pieces(node: Arc<StorageNode>) {
    let wakeup = node.stored_piece_log.lock().subscribe_unannounced();
    let announcer = Arc::new(Announcer { node, unannounced_groups: Mutex::default(), wakeup });
    join(announcer.run_rounds(), announcer.announce_late_disks()).await;
}

fn list_peers(map: &ClusterMap, id: StorageGroupId, node: NodeId) -> impl Iterator<Item = NodeId> {
    let members = map.storage_groups.get(&id).map(|group| &group.current.members);
    let members = members.filter(|members| members.contains(&node)).into_iter().flatten().copied();
    members.filter(move |&member| member != node && !map.is_node_lost(member))
}

impl Announcer {
    async fn run_rounds(self: &Arc<Self>) {
        let (min_interval, mut call_count) = (self.node.options.comparison_interval, 0);
        let log = &self.node.stored_piece_log;
        loop {
            if !log.lock().has_recent_parts() {
                self.wakeup.notified().await;
            }
            for _ in 0..ROUNDS_PER_GENERATION {
                sleep(min_interval.max(min_interval * call_count / MAX_CALLS_PER_INTERVAL)).await;
                let requests = self.create_requests();
                call_count = requests.len() as u32;
                for (peer, request) in requests {
                    self.node.environment.spawn(self.clone().send_request(peer, request)).detach();
                }
            }
            log.lock().begin_generation();
        }
    }

    async fn announce_late_disks(&self) {
        let mut openings = self.node.store.subscribe_disk_openings();
        while openings.changed().await.is_ok() {
            let map = self.node.cluster_router.get_map();
            for &id in map.storage_groups.keys() {
                list_peers(&map, id, self.node.id)
                    .for_each(|peer| self.record_omission(peer, [id]));
            }
        }
    }

    fn record_omission(&self, peer: NodeId, groups: impl IntoIterator<Item = StorageGroupId>) {
        self.unannounced_groups.lock().entry(peer).or_default().extend(groups);
        self.wakeup.notify_one();
    }

    fn create_requests(&self) -> BTreeMap<NodeId, AnnouncePieces> {
        let pieces = self.node.stored_piece_log.lock().take_unannounced();
        let (map, source) = (self.node.cluster_router.get_map(), self.node.id);
        let create_request =
            || AnnouncePieces { source, pieces: Vec::new(), unannounced_groups: Vec::new() };
        let mut requests = BTreeMap::new();
        for (peer, mut groups) in mem::take(&mut *self.unannounced_groups.lock()) {
            groups.retain(|&id| list_peers(&map, id, source).any(|member| member == peer));
            if !groups.is_empty() {
                let unannounced_groups = Vec::from_iter(groups);
                requests.insert(peer, AnnouncePieces { unannounced_groups, ..create_request() });
            }
        }
        for (id, pieces) in pieces {
            for peer in list_peers(&map, id, source) {
                let request = requests.entry(peer).or_insert_with(create_request);
                if !request.unannounced_groups.contains(&id) {
                    request.pieces.push((id, pieces.clone()));
                }
            }
        }
        requests
    }

    async fn send_request(self: Arc<Self>, peer: NodeId, request: AnnouncePieces) {
        let (node, interval) = (&self.node, self.node.options.comparison_interval);
        // The uploads of the same pieces to `peer` may be in progress.
        sleep(interval + node.environment.add_jitter(interval / 8)).await;
        let retention = match request.pieces.is_empty() {
            true => Duration::ZERO,
            false => node.options.recent_piece_retention,
        };
        let end_time = Instant::now() + retention;
        while node.cluster_router.call_member(peer, &request, QUERY_TIMEOUT).await.is_err() {
            if Instant::now() >= end_time {
                let groups = request.pieces.iter().map(|&(id, _)| id);
                return self.record_omission(peer, groups.chain(request.unannounced_groups));
            }
            node.sleep_with_jitter(interval).await;
        }
    }
}

pub fn receive_announcement(node: &StorageNode, request: AnnouncePieces) {
    for id in request.unannounced_groups {
        node.get_synchronizer(id).inspect(|group| group.request_comparison(request.source));
    }
    for (id, mut pieces) in request.pieces {
        let Some(group) = node.get_synchronizer(id) else { continue };
        let (slot, log) = (group.target.get_slot(), node.stored_piece_log.lock());
        pieces.retain(|&piece| !log.is_recent(PartId { piece, slot }));
        drop(log);
        group.add_announced_pieces(request.source, pieces);
    }
}
