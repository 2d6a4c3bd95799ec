//! The state machine of a fetch: chooses holders, and combines queries into one batch per node.
//! It performs no I/O.

use std::cmp::Reverse;

use bytes::Bytes;
use piecelog_proto::access::Capability;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::limits::MAX_FETCH_FRAGMENTS;
use piecelog_proto::storage::{Fragment, FragmentStatus, PartKind};
use piecelog_proto::{NodeId, Result, format_error};

use super::FragmentData;
use super::fragment::{FragmentRead, Queries, Query, QueryState};
use crate::peers::PeerTable;
use crate::placement::compute_rank;
use crate::read::layout::LocatedFragment;
use crate::read::verification::take_part;

/// A batch of this size takes no more queries, so that a large read uses several nodes.
const FULL_BATCH_BYTES: usize = 1 << 20;
/// The small fragments of a fetch count as scattered from this many fragments on.
const MIN_SCATTERED_COUNT: usize = 32;
const MAX_SCATTERED_BYTES: u32 = 16 << 10;

/// The greatest rank identifies the best holder. Earlier fields take precedence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct HolderRank {
    pub(super) is_healthy: bool,
    is_available: bool,
    is_current_member: bool,
    /// An excluded site lacks the latest pieces, if it answers at all.
    is_counted: bool,
    is_in_own_site: bool,
    /// A client takes all scattered fragments from the same holders, so that those which share a
    /// disk request or a cached page are read only once.
    affinity: Option<u64>,
    has_batch: bool,
    pending_bytes: Reverse<usize>,
    tie_breaker: u64,
    pub(super) node: NodeId,
}

/// The queries of one request.
pub(super) struct Batch {
    pub(super) node: NodeId,
    /// The fragment index and the kind of each query.
    entries: Vec<(usize, PartKind)>,
    pub(super) byte_count: usize,
    /// Whether the node must verify all data before it sends it.
    pub(super) needs_verification: bool,
}

impl Batch {
    fn is_open_for(&self, node: NodeId) -> bool {
        self.node == node
            && self.byte_count < FULL_BATCH_BYTES
            && self.entries.len() < MAX_FETCH_FRAGMENTS
    }

    /// Returns each query and its fragment index.
    fn list_queries(&self) -> impl Iterator<Item = (usize, Query)> {
        let entries = self.entries.iter();
        entries.map(|&(index, kind)| (index, Query { node: self.node, kind }))
    }
}

pub(super) struct FetchPlanner<'a> {
    map: &'a ClusterMap,
    reads: Vec<FragmentRead<'a>>,
    /// The fragments before this index are complete.
    first_missing_index: usize,
    /// The batches that the driver has yet to send.
    pub(super) due_batches: Vec<Batch>,
    /// The same for all fetches of a client.
    client_seed: u64,
    fetch_seed: u64,
}

impl<'a> FetchPlanner<'a> {
    pub(super) fn new(
        map: &'a ClusterMap,
        peers: &PeerTable,
        fragments: &[LocatedFragment],
        (client_seed, fetch_seed): (u64, u64),
    ) -> Result<Self> {
        let mut reads = Vec::with_capacity(fragments.len());
        for &fragment in fragments {
            let id = map.locate_piece(fragment.storage_group, fragment.span.piece);
            let group = map.storage_groups.get(&id).ok_or_else(|| {
                format_error!(Unavailable, "storage group {id} is not in the cluster map")
            })?;
            reads.push(FragmentRead::new(fragment, group));
        }
        let due_batches = Vec::new();
        let mut planner =
            Self { map, reads, first_missing_index: 0, due_batches, client_seed, fetch_seed };
        (0..fragments.len()).try_for_each(|index| planner.cover_fragment(index, peers))?;
        Ok(planner)
    }

    pub(super) fn is_complete(&self) -> bool {
        self.first_missing_index == self.reads.len()
    }

    pub(super) fn into_data(self) -> Vec<FragmentData> {
        self.reads.into_iter().map(FragmentRead::into_data).collect()
    }

    /// Returns whether all fragments for which `batch` was sent are complete.
    pub(super) fn is_superseded(&self, batch: &Batch) -> bool {
        batch.entries.iter().all(|&(index, _)| self.reads[index].is_complete())
    }

    pub(super) fn list_requests(&self, batch: &Batch) -> Vec<(Fragment, PartKind)> {
        let entries = batch.entries.iter();
        entries.map(|&(index, kind)| (self.reads[index].get_request(kind), kind)).collect()
    }

    pub(super) fn list_capabilities(&self, batch: &Batch) -> Vec<Capability> {
        batch.entries.iter().map(|&(index, _)| self.reads[index].fragment.capability).collect()
    }

    /// Verifies and decodes the response to `batch`, which is empty if the call failed.
    pub(super) fn record_response(
        &mut self,
        batch: &Batch,
        (statuses, mut payload): (Vec<FragmentStatus>, Bytes),
    ) {
        let mut statuses = statuses.into_iter();
        for (index, query) in batch.list_queries() {
            let read = &mut self.reads[index];
            let Some(status) = statuses.next() else {
                read.set_state(query, QueryState::Failed);
                continue;
            };
            let result = take_part(read.get_request(query.kind), query.kind, status, &mut payload);
            if read.record_result(query, result) {
                self.add_query(index, query);
            }
        }
        let remaining = self.reads[self.first_missing_index..].iter();
        self.first_missing_index += remaining.take_while(|read| read.is_complete()).count();
    }

    /// Asks further holders for what the answered `batch` did not deliver. Returns an error once a
    /// fragment has no holder left to ask.
    pub(super) fn replace_queries(&mut self, batch: &Batch, peers: &PeerTable) -> Result<()> {
        batch.entries.iter().try_for_each(|&(index, _)| self.cover_fragment(index, peers))
    }

    /// Asks other holders for the fragments of the slow `batch`, if there are any and `admit_hedge`
    /// agrees. Returns whether it did.
    pub(super) fn hedge_batch(
        &mut self,
        batch: &Batch,
        peers: &PeerTable,
        admit_hedge: impl FnOnce() -> bool,
    ) -> bool {
        let is_admitted = std::cell::LazyCell::new(admit_hedge);
        for (index, query) in batch.list_queries() {
            self.reads[index].set_state(query, QueryState::Slow);
            let queries = self.choose_queries(index, peers);
            if queries.is_empty() || *is_admitted {
                queries.into_iter().for_each(|query| self.add_query(index, query));
            } else {
                self.reads[index].set_state(query, QueryState::Open);
            }
        }
        !self.due_batches.is_empty()
    }

    /// Fails if some holder lacks a piece of `batch`, and the piece depends on slow holders.
    pub(super) fn check_missing_pieces(&self, batch: &Batch) -> Result<()> {
        let mut reads = batch.entries.iter().map(|&(index, _)| &self.reads[index]);
        reads
            .find(|read| read.count_queries(QueryState::NotFound) > 0 && !read.is_covered())
            .map_or(Ok(()), |read| Err(read.describe_failure()))
    }

    fn cover_fragment(&mut self, index: usize, peers: &PeerTable) -> Result<()> {
        self.choose_queries(index, peers)
            .into_iter()
            .for_each(|query| self.add_query(index, query));
        let read = &self.reads[index];
        let has_open_query =
            || read.count_queries(QueryState::Open) + read.count_queries(QueryState::Slow) > 0;
        if read.is_complete() || has_open_query() { Ok(()) } else { Err(read.describe_failure()) }
    }

    fn choose_queries(&self, index: usize, peers: &PeerTable) -> Queries {
        let read = &self.reads[index];
        let is_scattered = self.reads.len() >= MIN_SCATTERED_COUNT
            && read.fragment.span.length <= MAX_SCATTERED_BYTES;
        read.choose_queries(|node| {
            let health = peers.get_health(self.map, node);
            self.map.nodes.get(&node).map(|info| HolderRank {
                is_healthy: !health.is_suspected(),
                is_available: !health.is_unavailable(),
                is_current_member: read.group.current.members.contains(&node),
                is_counted: !self.map.is_node_excluded(node),
                is_in_own_site: info.site.is_some() && info.site == peers.own_site,
                affinity: is_scattered.then(|| compute_rank(self.client_seed, node.0)),
                has_batch: self.due_batches.iter().any(|batch| batch.is_open_for(node)),
                pending_bytes: Reverse(peers.get_pending_fetch_bytes(node)),
                tie_breaker: compute_rank(self.fetch_seed ^ (index as u64) << 32, node.0),
                node,
            })
        })
    }

    fn add_query(&mut self, index: usize, query: Query) {
        let Query { node, kind } = query;
        let batch_index = self.due_batches.iter().position(|batch| batch.is_open_for(node));
        let batch_index = batch_index.unwrap_or_else(|| {
            let entries = Vec::new();
            self.due_batches.push(Batch {
                node,
                entries,
                byte_count: 0,
                needs_verification: false,
            });
            self.due_batches.len() - 1
        });
        let (batch, read) = (&mut self.due_batches[batch_index], &mut self.reads[index]);
        batch.entries.push((index, kind));
        batch.byte_count += read.get_request(kind).length as usize;
        batch.needs_verification |= read.needs_verification;
        read.set_state(query, QueryState::Open);
    }
}
