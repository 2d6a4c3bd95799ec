//! Makes one piece durable on a quorum of some storage group.
//!
//! An *attempt* sends the piece to all members of one group under one epoch, and acknowledgements
//! count only within an attempt (I1, I8). The piece has a different ID in each group that is tried.
//! The IDs that lose are settled without a commit, so their copies are reclaimed.
//!
//! The copy for a single silent member is *deferred*: it is sent only if another member fails or is
//! slow, and otherwise left to repair. All clients' copies would else arrive at once when the member
//! returns, whereas repair has a rate limit.
//!
//! An upload that waits for all copies is background work, and sends them one at a time. Other
//! clients' writes then find a quorum of members whose disks it does not occupy.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::checksum::compute_chunk_checksums;
use piecelog_proto::cluster::{ClusterMap, Endpoint, QUORUM_COUNT, REPLICA_COUNT};
use piecelog_proto::record::UploadedPiece;
use piecelog_proto::storage::UploadPiece;
use piecelog_proto::{
    Error, ErrorKind, NodeId, PieceId, Result, RpcError, StorageGroupId, format_error,
};
use piecelog_rpc::{Call, poll_first_ready};
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::hedge::Transfer;
use crate::lease::{Lease, SequenceGuard};
use crate::session::Session;

/// An upload fails with `NoSpace` once this many nodes have refused it for lack of space.
const MAX_FULL_NODE_COUNT: usize = 32;
/// A hedge waits this long for handshakes. It would otherwise add more of them when thousands of
/// clients start together.
const HANDSHAKE_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// The least `timeout` of `ConnectionPool::find_silent_indexes`, otherwise the hedge delay.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(100);

/// A durable piece, which may be committed until this is dropped.
pub(crate) struct StoredPiece {
    pub(crate) description: UploadedPiece,
    _guard: SequenceGuard,
}

/// Returns at `copy_count` durable copies, or at a quorum if the other member fails or is slow.
pub(crate) async fn upload_piece(
    session: &Session,
    lease: &Arc<Lease>,
    data: Bytes,
    copy_count: usize,
    deadline: Instant,
) -> Result<StoredPiece> {
    let permit = session.upload_window.acquire_permit(data.len(), deadline).await?;
    let start_time = Instant::now();
    session.placement.lock().record_upload(data.len());
    let mut upload = Upload {
        session,
        lease,
        data,
        copy_count,
        deadline,
        sequences: SmallVec::new(),
        attempts: SmallVec::new(),
        full_nodes: Vec::new(),
        last_error: None,
    };
    loop {
        let map = session.router.get_map();
        let allow_any_group =
            !upload.full_nodes.is_empty() || start_time.elapsed() >= (deadline - start_time) / 4;
        let group =
            session.placement.lock().choose_group(&map, &upload.full_nodes, allow_any_group);
        if let Some(group) = group {
            let hedge_delay = upload.get_hedge_delay();
            upload.start_attempt(&map, group, hedge_delay, false);
            if let Some(attempt_index) = upload.wait_for_quorum(hedge_delay).await? {
                permit.record_success();
                return Ok(upload.accept_attempt(attempt_index));
            }
        }
        let max_full_node_count = if group.is_some() { MAX_FULL_NODE_COUNT } else { 1 };
        if upload.full_nodes.len() >= max_full_node_count {
            return Err(upload.describe_failure());
        }
        session.wait_before_retry(start_time, map.version).await;
        if Instant::now() >= deadline {
            return Err(upload.describe_failure());
        }
    }
}

struct Upload<'a> {
    session: &'a Session,
    lease: &'a Arc<Lease>,
    data: Bytes,
    copy_count: usize,
    deadline: Instant,
    /// The sequence of the piece in each group that was tried.
    sequences: SmallVec<[(StorageGroupId, SequenceGuard); 1]>,
    /// The attempts that can still reach a quorum.
    attempts: SmallVec<[Attempt<'a>; 1]>,
    full_nodes: Vec<NodeId>,
    last_error: Option<RpcError>,
}

type Member = (NodeId, Endpoint);

struct Attempt<'a> {
    session: &'a Session,
    request: UploadPiece,
    start_time: Instant,
    is_hedge: bool,
    unanswered: SmallVec<[(NodeId, Call<UploadPiece>); REPLICA_COUNT]>,
    deferred_copy: Option<Member>,
    /// One is sent after each acknowledgement, and all after a failure or a delay.
    queued_copies: Vec<Member>,
    acknowledgement_count: usize,
}

impl Attempt<'_> {
    fn count_possible_copies(&self) -> usize {
        self.acknowledgement_count + self.unanswered.len() + self.queued_copies.len()
    }

    fn send_copy(&mut self, (node, endpoint): Member, data: &Bytes, deadline: Instant) {
        let pool = self.session.router.pool();
        let call = pool.call_with_payload(&endpoint, &self.request, data.clone(), deadline);
        self.unanswered.push((node, call));
    }

    fn is_waiting_for_handshakes(&self, map: &ClusterMap) -> bool {
        let pool = self.session.router.pool();
        let endpoints = self.unanswered.iter().filter_map(|&(node, _)| map.get_endpoint(node));
        let connecting_count =
            endpoints.filter(|endpoint| pool.is_connecting(&endpoint.address)).count();
        self.start_time.elapsed() < HANDSHAKE_HEDGE_DELAY
            && self.count_possible_copies() - connecting_count < QUORUM_COUNT
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let mut placement = self.session.placement.lock();
        let load = placement.get_load(self.request.storage_group);
        load.upload_count -= 1;
        load.latency.add_sample(self.start_time.elapsed());
    }
}

impl Upload<'_> {
    fn start_attempt(
        &mut self,
        map: &ClusterMap,
        group: StorageGroupId,
        hedge_delay: Duration,
        is_hedge: bool,
    ) {
        let sequence_index = self.find_or_allocate_sequence(group);
        let sequence = self.sequences[sequence_index].1.sequence;
        let membership = &map.storage_groups[&group].current;
        let request = UploadPiece {
            piece: PieceId { group: self.lease.group, lease: self.lease.id, sequence },
            storage_group: group,
            epoch: membership.epoch,
            checksums: compute_chunk_checksums(&self.data),
        };
        let get_member = |node| Some((node, map.get_endpoint(node)?));
        let mut members: SmallVec<[_; REPLICA_COUNT]> =
            membership.members.iter().copied().filter_map(get_member).collect();
        let deferred_copy =
            self.find_silent_member(&members, hedge_delay).map(|index| members.remove(index));
        let mut queued_copies = Vec::new();
        if self.copy_count == REPLICA_COUNT && !members.is_empty() {
            queued_copies.extend(members.drain(1..));
        }
        self.session.placement.lock().get_load(group).upload_count += 1;
        let mut attempt = Attempt {
            session: self.session,
            request,
            start_time: Instant::now(),
            is_hedge,
            unanswered: SmallVec::new(),
            deferred_copy,
            queued_copies,
            acknowledgement_count: 0,
        };
        for member in members {
            attempt.send_copy(member, &self.data, self.deadline);
        }
        self.attempts.push(attempt);
    }

    /// Returns the index of the member that is silent while a quorum is not.
    fn find_silent_member(&self, members: &[Member], hedge_delay: Duration) -> Option<usize> {
        let addresses = members.iter().map(|(_, endpoint)| &*endpoint.address);
        let timeout = MIN_SILENCE_TIMEOUT.max(hedge_delay);
        let indexes = self.session.router.pool().find_silent_indexes(addresses, timeout);
        indexes.first().copied().filter(|_| members.len() - indexes.len() >= QUORUM_COUNT)
    }

    fn send_remaining_copies(&mut self) {
        for attempt in &mut self.attempts {
            let queued_copies = std::mem::take(&mut attempt.queued_copies);
            for copy in queued_copies.into_iter().chain(attempt.deferred_copy.take()) {
                attempt.send_copy(copy, &self.data, self.deadline);
            }
        }
    }

    fn get_hedge_delay(&self) -> Duration {
        self.session.hedge_policy.lock().get_delay(self.get_transfer())
    }

    fn find_or_allocate_sequence(&mut self, group: StorageGroupId) -> usize {
        self.sequences.iter().position(|(id, _)| *id == group).unwrap_or_else(|| {
            self.sequences.push((group, self.lease.allocate_sequence()));
            self.sequences.len() - 1
        })
    }

    /// Returns the index of the attempt that succeeded, or `None` once all have failed.
    async fn wait_for_quorum(&mut self, mut hedge_delay: Duration) -> Result<Option<usize>> {
        let mut hedge_time = Instant::now() + hedge_delay;
        loop {
            self.attempts.retain(|attempt| attempt.count_possible_copies() >= QUORUM_COUNT);
            let completed_index = self.attempts.iter().position(|attempt| {
                attempt.acknowledgement_count >= self.copy_count || attempt.unanswered.is_empty()
            });
            if completed_index.is_some() || self.attempts.is_empty() {
                return Ok(completed_index);
            }
            match tokio::time::timeout_at(hedge_time, self.wait_for_response()).await {
                Ok((attempt_index, _, Ok(()))) => {
                    let attempt = &mut self.attempts[attempt_index];
                    attempt.acknowledgement_count += 1;
                    if let Some(copy) = attempt.queued_copies.pop() {
                        attempt.send_copy(copy, &self.data, self.deadline);
                    }
                }
                Ok((attempt_index, node, Err(error))) => {
                    self.send_remaining_copies();
                    // The other members are about to seal the epoch too.
                    if error == RpcError::StaleMap {
                        self.attempts[attempt_index].unanswered.clear();
                    }
                    self.record_failure(node, error)?;
                }
                Err(_) => {
                    self.send_remaining_copies();
                    // The first step against a slow member is to stop waiting for a third copy.
                    if std::mem::replace(&mut self.copy_count, QUORUM_COUNT) == QUORUM_COUNT {
                        self.try_start_hedge();
                    }
                    hedge_delay *= 2;
                    hedge_time = Instant::now() + hedge_delay;
                }
            }
        }
    }

    async fn wait_for_response(&mut self) -> (usize, NodeId, Result<(), RpcError>) {
        let ((attempt_index, call_index), result) = poll_fn(|context| {
            let calls =
                self.attempts.iter_mut().enumerate().flat_map(|(attempt_index, attempt)| {
                    let calls = attempt.unanswered.iter_mut().enumerate();
                    calls.map(move |(call_index, (_, call))| ((attempt_index, call_index), call))
                });
            poll_first_ready(calls, context)
        })
        .await;
        let (node, _) = self.attempts[attempt_index].unanswered.remove(call_index);
        (attempt_index, node, result.map(drop))
    }

    /// Returns an error if no retry can succeed.
    fn record_failure(&mut self, node: NodeId, error: RpcError) -> Result<()> {
        let router = &self.session.router;
        match &error {
            RpcError::StaleMap => router.request_map_refresh(router.get_endpoint(node).as_ref()),
            RpcError::Overloaded => {}
            _ => self.session.placement.lock().suspect_node(node),
        }
        if let RpcError::Failed(failure) = &error {
            match failure.kind {
                ErrorKind::PermissionDenied | ErrorKind::InvalidArgument => {
                    return Err(failure.clone());
                }
                ErrorKind::NoSpace if !self.full_nodes.contains(&node) => {
                    self.full_nodes.push(node);
                }
                _ => {}
            }
        }
        self.last_error = Some(error);
        Ok(())
    }

    /// Starts an attempt in a group that does not depend on the nodes that have not answered.
    fn try_start_hedge(&mut self) {
        if self.last_error == Some(RpcError::Overloaded) || Instant::now() >= self.deadline {
            return;
        }
        let unanswered = self.attempts.iter().flat_map(|attempt| &attempt.unanswered);
        let mut excluded_nodes = self.full_nodes.clone();
        excluded_nodes.extend(unanswered.map(|(node, _)| *node));
        let map = self.session.router.get_map();
        if self.attempts.iter().any(|attempt| attempt.is_waiting_for_handshakes(&map)) {
            return;
        }
        let group = self.session.placement.lock().choose_group(&map, &excluded_nodes, false);
        // After a member has failed, another attempt is a retry, which needs no budget.
        if let Some(group) = group
            && (self.last_error.is_some() || self.session.hedge_policy.lock().try_charge_hedge())
        {
            self.start_attempt(&map, group, self.get_hedge_delay(), true);
        }
    }

    /// Cancels the other attempts. An unanswered request of the accepted one is still sent.
    fn accept_attempt(mut self, attempt_index: usize) -> StoredPiece {
        let group = self.attempts[attempt_index].request.storage_group;
        let Attempt { start_time, is_hedge, .. } = self.attempts.remove(attempt_index);
        let (transfer, latency) = (self.get_transfer(), start_time.elapsed());
        self.session.hedge_policy.lock().record_success(transfer, latency, is_hedge);
        for (node, call) in self.attempts.iter_mut().flat_map(|loser| loser.unanswered.drain(..)) {
            call.withdraw();
            if is_hedge {
                self.session.placement.lock().suspect_node(node);
            }
        }
        let sequence_index = self.find_or_allocate_sequence(group);
        let (storage_group, guard) = self.sequences.remove(sequence_index);
        let length = self.data.len() as u32;
        let description = UploadedPiece { sequence: guard.sequence, storage_group, length };
        StoredPiece { description, _guard: guard }
    }

    fn get_transfer(&self) -> Transfer {
        Transfer::Upload { byte_count: self.data.len() }
    }

    fn describe_failure(&self) -> Error {
        let length = self.data.len();
        match (self.full_nodes.len(), &self.last_error) {
            (0, None) => format_error!(Unavailable, "the cluster has no storage group"),
            (0, Some(cause)) => format_error!(
                Unavailable,
                "no storage group accepted a piece of {length} bytes within the timeout: {cause}"
            ),
            (node_count, _) => format_error!(
                NoSpace,
                "no storage group has space for a piece of {length} bytes: the disks of \
                 {node_count} nodes are full"
            ),
        }
    }
}
