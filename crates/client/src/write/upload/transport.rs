//! Sends the requests of one attempt, and receives their responses.

use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use piecelog_erasure::EncodedPiece;
use piecelog_proto::access::Capability;
use piecelog_proto::checksum::{ChunkChecksums, compute_chunk_checksums};
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::storage::{UploadCause, UploadPart};
use piecelog_proto::{NodeId, PieceId, RpcError, StorageGroupId};
use piecelog_rpc::{Call, Payload, poll_first_ready};
use piecelog_runtime::DataSource;
use tokio::time::Instant;

use super::attempt::Attempt;
use crate::session::Session;

/// An attempt with its requests. It counts toward the load of its group until it is dropped.
pub(super) struct OpenAttempt<'a> {
    session: &'a Session,
    map: Arc<ClusterMap>,
    pub(super) group: StorageGroupId,
    pub(super) state: Attempt,
    pub(super) start_time: Instant,
    pub(super) is_hedge: bool,
    pub(super) capability: Option<Capability>,
    piece: PieceId,
    cause: UploadCause,
    content: Content,
    /// The unanswered request of each slot.
    calls: Vec<Option<Call<UploadPart>>>,
}

enum Content {
    Copy(Bytes, ChunkChecksums),
    Shards(EncodedPiece),
}

impl<'a> OpenAttempt<'a> {
    /// Prepares a copy or a shard of `data` for each member of `group`.
    pub(super) fn new(
        session: &'a Session,
        map: Arc<ClusterMap>,
        group: StorageGroupId,
        piece: PieceId,
        data: &Bytes,
        cause: UploadCause,
    ) -> Self {
        let peers = session.peers.lock();
        let state =
            Attempt::new(&map.storage_groups[&group], |node| peers.get_connection_health(node));
        drop(peers);
        let scheme = state.rule.scheme;
        let content = if scheme.is_coded() {
            Content::Shards(EncodedPiece::new(data.clone(), scheme.data_count, scheme.parity_count))
        } else {
            Content::Copy(data.clone(), compute_chunk_checksums(data))
        };
        let calls = (0..scheme.member_count()).map(|_| None).collect();
        session.placement.lock().get_load(group).upload_count += 1;
        let start_time = Instant::now();
        Self {
            session,
            map,
            group,
            state,
            start_time,
            is_hedge: false,
            capability: None,
            piece,
            cause,
            content,
            calls,
        }
    }

    pub(super) fn send_due_requests(&mut self, deadline: Instant) {
        let pool = self.session.router.pool();
        while let Some(slot) = self.state.take_due_request() {
            let endpoint = self.map.get_endpoint(self.state.get_node(slot));
            let endpoint = endpoint.expect("the map lists every member of a group");
            let (request, payload) =
                self.build_request((slot % self.state.rule.scheme.slot_count()) as u8);
            self.calls[slot] = Some(pool.call_with_payload(&endpoint, &request, payload, deadline));
        }
    }

    fn build_request(&self, slot: u8) -> (UploadPart, Payload) {
        let (payload, checksums, shard) = match &self.content {
            Content::Copy(data, checksums) => (data.clone().into(), checksums.clone(), None),
            Content::Shards(shards) => {
                let (checksums, stripe_checksums) = shards.list_checksums(slot);
                let payload = shards.list_buffers(slot).map(DataSource::Memory).collect();
                (payload, checksums, Some((shards.get_shard(slot), stripe_checksums)))
            }
        };
        let Self { piece, group: storage_group, cause, capability, .. } = *self;
        let epoch = self.state.epoch;
        (UploadPart { piece, storage_group, epoch, checksums, cause, shard, capability }, payload)
    }

    /// Records the next response in `state`, and returns its sender and its error.
    pub(super) fn poll_response(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<(NodeId, Option<RpcError>)> {
        let calls = self.calls.iter_mut().enumerate();
        let calls = calls.filter_map(|(slot, call)| Some((slot, call.as_mut()?)));
        let (slot, result) = ready!(poll_first_ready(calls, context));
        let error = result.err();
        self.calls[slot] = None;
        let epoch = self.map.storage_groups[&self.group].current.epoch;
        self.state.record_response(slot, epoch, error.as_ref());
        Poll::Ready((self.state.get_node(slot), error))
    }

    /// Ends an attempt that waits only for one mirror, once `map` has a later epoch of its group. Until
    /// then it asks the other mirror for a newer map, because no request would learn of an exclusion.
    pub(super) fn check_exclusion(&mut self, map: &ClusterMap) {
        let Some(member) = self.state.find_member_of_complete_mirror() else { return };
        if map
            .storage_groups
            .get(&self.group)
            .is_some_and(|group| group.current.epoch == self.state.epoch)
        {
            self.session.router.request_map_refresh(map.get_endpoint(member).as_ref());
        } else {
            self.state.fail_open_requests();
            self.withdraw_requests();
        }
    }

    /// Cancels the requests that have not left the client yet.
    pub(super) fn withdraw_requests(&mut self) {
        for call in self.calls.drain(..).flatten() {
            call.withdraw();
        }
    }
}

impl Drop for OpenAttempt<'_> {
    fn drop(&mut self) {
        let mut placement = self.session.placement.lock();
        let load = placement.get_load(self.group);
        load.upload_count -= 1;
        load.latency.add_sample(self.start_time.elapsed());
    }
}
