//! Sends the requests of one attempt, and receives their responses.

use std::task::{Context, Poll, ready};

use bytes::Bytes;
use piecelog_erasure::{ShardData, encode_piece};
use piecelog_proto::checksum::compute_chunk_checksums;
use piecelog_proto::cluster::{ClusterMap, Endpoint};
use piecelog_proto::storage::{UploadCause, UploadPart};
use piecelog_proto::{NodeId, PieceId, RpcError, StorageGroupId};
use piecelog_rpc::{Call, poll_first_ready};
use tokio::time::Instant;

use super::attempt::Attempt;
use crate::session::Session;

/// An attempt with its requests. It counts toward the load of its group until it is dropped.
pub(super) struct OpenAttempt<'a> {
    session: &'a Session,
    pub(super) group: StorageGroupId,
    pub(super) state: Attempt,
    pub(super) start_time: Instant,
    pub(super) is_hedge: bool,
    /// One per slot.
    requests: Vec<SlotRequest>,
}

struct SlotRequest {
    endpoint: Endpoint,
    message: UploadPart,
    payload: Bytes,
    call: Option<Call<UploadPart>>,
}

impl<'a> OpenAttempt<'a> {
    /// Prepares a copy or a shard of `data` for each member of `group`.
    pub(super) fn new(
        session: &'a Session,
        map: &ClusterMap,
        group: StorageGroupId,
        piece: PieceId,
        data: &Bytes,
        cause: UploadCause,
    ) -> Self {
        let storage_group = &map.storage_groups[&group];
        let peers = session.peers.lock();
        let state = Attempt::new(storage_group, |node| peers.get_health(map, node));
        drop(peers);
        let build_request = |node, payload, checksums, shard| {
            let endpoint = map.get_endpoint(node).expect("the map lists every member of a group");
            SlotRequest {
                endpoint,
                message: UploadPart {
                    piece,
                    storage_group: group,
                    epoch: state.epoch,
                    checksums,
                    cause,
                    shard,
                },
                payload,
                call: None,
            }
        };
        let members = storage_group.current.members.iter().copied();
        let requests = if state.scheme.is_coded() {
            (members.zip(encode_piece(data, state.scheme.data_count, state.scheme.parity_count)))
                .map(|(node, ShardData { shard, data, checksums, stripe_checksums, .. })| {
                    build_request(node, data, checksums, Some((shard, stripe_checksums)))
                })
                .collect()
        } else {
            let checksums = compute_chunk_checksums(data);
            members.map(|node| build_request(node, data.clone(), checksums.clone(), None)).collect()
        };
        session.placement.lock().get_load(group).upload_count += 1;
        Self { session, group, state, start_time: Instant::now(), is_hedge: false, requests }
    }

    pub(super) fn send_due_requests(&mut self, deadline: Instant) {
        let pool = self.session.router.pool();
        while let Some(slot) = self.state.take_due_request() {
            let SlotRequest { endpoint, message, payload, call } = &mut self.requests[slot];
            let payload = std::mem::take(payload);
            *call = Some(pool.call_with_payload(endpoint, &*message, payload, deadline));
        }
    }

    /// Records the next response in `state`, and returns its sender and its error.
    pub(super) fn poll_response(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<(NodeId, Option<RpcError>)> {
        let requests = self.requests.iter_mut().enumerate();
        let calls = requests.filter_map(|(slot, request)| Some((slot, request.call.as_mut()?)));
        let (slot, result) = ready!(poll_first_ready(calls, context));
        let (request, error) = (&mut self.requests[slot], result.err());
        request.call = None;
        self.state.record_response(slot, request.message.epoch, error.as_ref());
        Poll::Ready((self.state.get_node(slot), error))
    }

    /// Cancels the requests that have not left the client yet.
    pub(super) fn withdraw_requests(&mut self) {
        for call in self.requests.drain(..).filter_map(|request| request.call) {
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
