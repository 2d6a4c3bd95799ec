//! Makes one piece durable on a quorum of some storage group, replicated or coded.
//!
//! A failed or slow [attempt] is followed by another, in any group. The piece has a different ID in
//! each group that is tried, so one ID never names both a copy and a shard. The IDs that lose are
//! settled without a commit, and their data is reclaimed.
//!
//! An overload must not multiply the bytes. A slow upload is therefore repeated at no charge only
//! where a new upload would go, away from nodes that have failed or lost against a hedge. Any other
//! repetition is a hedge, and needs the client's small budget.

mod attempt;
pub(crate) mod rewrites;
mod transport;

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use piecelog_proto::cluster::{ClusterMap, MemberSet, RedundancyScheme};
use piecelog_proto::record::UploadedPiece;
use piecelog_proto::storage::UploadCause;
use piecelog_proto::{
    Error, ErrorKind, NodeId, PieceId, Result, RpcError, StorageGroupId, format_error,
};
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::hedge::{HedgeTimer, Transfer};
use crate::lease::{Lease, SequenceGuard};
use crate::peers::Health;
use crate::placement::GroupFilter;
use crate::session::Session;
use attempt::Progress;
use transport::OpenAttempt;

/// An upload fails with `NoSpace` once this many nodes have refused it for lack of space.
const MAX_FULL_NODE_COUNT: usize = 32;
/// The least hedge delay of an image, which a busy disk delays in favor of users' writes.
const MIN_IMAGE_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// An upload that has failed for this long, or for a quarter of its timeout, tries any storage group.
const MAX_PREFERENCE_DURATION: Duration = Duration::from_secs(15);
/// The least `timeout` of `ConnectionPool::probe_connection`, otherwise the hedge delay.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(100);
/// A request that was refused as `Overloaded` is sent again once the age of its attempt has doubled,
/// within these limits.
const MIN_RESEND_DELAY: Duration = Duration::from_millis(50);
const MAX_RESEND_DELAY: Duration = Duration::from_secs(1);
/// A member counts as failed once it is this much slower than another that was timely, and at least
/// by the multiple of the hedge delay.
const MIN_MEMBER_TIMEOUT: Duration = Duration::from_secs(2);
const MEMBER_TIMEOUT_FACTOR: u32 = 4;
/// The interval at which an attempt that waits for one mirror checks whether its site is excluded.
const EXCLUSION_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A piece that is durable on a quorum (I1). It may be committed until this is dropped.
pub(crate) struct DurablePiece {
    pub(crate) description: UploadedPiece,
    _guard: SequenceGuard,
}

/// Returns at a quorum, unless the piece is a [rewrite](rewrites). Even if a quorum suffices, an image waits
/// for the last member unless that fails or is slow, so that compaction cannot outrun the slowest disk.
pub(crate) async fn upload_piece(
    session: &Session,
    lease: &Arc<Lease>,
    data: Bytes,
    cause: UploadCause,
    is_rewrite: bool,
    deadline: Instant,
) -> Result<DurablePiece> {
    let permit = session.upload_window.acquire_permit(data.len(), deadline).await?;
    let piece = upload_without_permit(session, lease, data, cause, is_rewrite, deadline).await?;
    permit.record_success();
    Ok(piece)
}

/// Like [`upload_piece`], for a caller that limits its uploads by other means than the window.
pub(super) async fn upload_without_permit(
    session: &Session,
    lease: &Arc<Lease>,
    data: Bytes,
    cause: UploadCause,
    is_rewrite: bool,
    deadline: Instant,
) -> Result<DurablePiece> {
    let start_time = Instant::now();
    session.placement.lock().record_upload(data.len());
    let mut upload = Upload {
        session,
        lease,
        data,
        cause,
        is_rewrite,
        goal: if cause == UploadCause::Image { Progress::Complete } else { Progress::Quorum },
        deadline,
        sequences: SmallVec::new(),
        attempts: SmallVec::new(),
        full_nodes: Vec::new(),
        last_error: None,
        resend_time: None,
    };
    loop {
        let map = session.router.get_map();
        let watched_nodes = session.peers.lock().take_watched_nodes();
        upload.probe_connections(&map, &watched_nodes);
        let allow_any_group = !upload.full_nodes.is_empty()
            || start_time.elapsed() >= MAX_PREFERENCE_DURATION.min((deadline - start_time) / 4);
        let group = upload.choose_group(&map, &upload.full_nodes, allow_any_group);
        if let Some(group) = group {
            let timer = upload.start_attempt(&map, group);
            let timer = timer.ok_or_else(|| rewrites::describe_postponement(group))?;
            if let Some(attempt_index) = upload.wait_for_quorum(timer).await? {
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
    cause: UploadCause,
    is_rewrite: bool,
    /// The progress at which an attempt is accepted.
    goal: Progress,
    deadline: Instant,
    /// The sequence of the piece in each group that was tried. A coded group may become replicated.
    sequences: SmallVec<[((StorageGroupId, RedundancyScheme), SequenceGuard); 1]>,
    /// The attempts that can still reach a quorum.
    attempts: SmallVec<[OpenAttempt<'a>; 1]>,
    full_nodes: Vec<NodeId>,
    last_error: Option<RpcError>,
    /// When the requests that members have refused as `Overloaded` are sent again.
    resend_time: Option<Instant>,
}

impl Upload<'_> {
    fn choose_group(
        &self,
        map: &ClusterMap,
        excluded_nodes: &[NodeId],
        allow_any_group: bool,
    ) -> Option<StorageGroupId> {
        let allow_coding = self.data.len() >= self.session.options.min_coded_bytes;
        let filter = GroupFilter { allow_coding, allow_any_group, excluded_nodes };
        self.session.placement.lock().choose_group(map, &self.session.peers.lock(), filter)
    }

    /// Returns `None` if the piece is a rewrite that `group` cannot take.
    fn start_attempt(
        &mut self,
        map: &Arc<ClusterMap>,
        group: StorageGroupId,
    ) -> Option<HedgeTimer> {
        let required_members = match self.is_rewrite {
            true => rewrites::find_required_members(self.session, map, self.lease.group, group)?,
            false => MemberSet::default(),
        };
        let sequence_index =
            self.find_or_allocate_sequence((group, map.storage_groups[&group].scheme));
        let sequence = self.sequences[sequence_index].1.sequence;
        let piece = PieceId { group: self.lease.group, lease: self.lease.id, sequence };
        let mut attempt =
            OpenAttempt::new(self.session, map.clone(), group, piece, &self.data, self.cause);
        attempt.state.require_members(required_members);
        attempt.capability = self.lease.get_upload_capability();
        attempt.is_hedge = !self.attempts.is_empty();
        let timer = HedgeTimer::new(attempt.start_time, self.get_hedge_delay());
        self.attempts.push(attempt);
        Some(timer)
    }

    /// Records the state of the connections to `nodes` in the peer table. The last member's response
    /// is never awaited, so only its connection shows that it has stopped answering.
    fn probe_connections(&self, map: &ClusterMap, nodes: &[NodeId]) {
        for (&node, info) in nodes.iter().filter_map(|node| map.nodes.get_key_value(node)) {
            let timeout = MIN_SILENCE_TIMEOUT.max(self.get_hedge_delay());
            let state = self.session.router.pool().probe_connection(&info.address, timeout);
            self.session.peers.lock().record_connection(node, state);
        }
    }

    fn get_hedge_delay(&self) -> Duration {
        let delay = self.session.hedge_policy.lock().get_delay(self.get_transfer());
        if self.cause == UploadCause::Image { delay.max(MIN_IMAGE_HEDGE_DELAY) } else { delay }
    }

    fn find_or_allocate_sequence(&mut self, key: (StorageGroupId, RedundancyScheme)) -> usize {
        self.sequences.iter().position(|entry| entry.0 == key).unwrap_or_else(|| {
            self.sequences.push((key, self.lease.allocate_sequence()));
            self.sequences.len() - 1
        })
    }

    /// Returns the index of the attempt that succeeded, or `None` once all have failed or timed out.
    async fn wait_for_quorum(&mut self, mut timer: HedgeTimer) -> Result<Option<usize>> {
        let mut check_time = timer.start_time + EXCLUSION_CHECK_INTERVAL;
        let wake_time = self.get_wake_time(timer.due_time, check_time);
        let mut timeout = std::pin::pin!(tokio::time::sleep_until(wake_time));
        let hedge_delay = timer.due_time - timer.start_time;
        let member_timeout = MIN_MEMBER_TIMEOUT.max(hedge_delay * MEMBER_TIMEOUT_FACTOR);
        let mut has_timely_member = None;
        loop {
            self.attempts.retain(|attempt| attempt.state.get_progress() != Progress::Failed);
            let accepted_index =
                self.attempts.iter().position(|attempt| attempt.state.get_progress() >= self.goal);
            if accepted_index.is_some() || self.attempts.is_empty() {
                return Ok(accepted_index);
            }
            self.attempts.iter_mut().for_each(|attempt| attempt.send_due_requests(self.deadline));
            let response = poll_fn(|context| {
                let mut polls =
                    self.attempts.iter_mut().map(|attempt| attempt.poll_response(context));
                polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
            });
            tokio::select! {
                biased;
                (node, error) = response => match error {
                    None => continue,
                    Some(error) => self.record_failure(node, error, timer.start_time)?,
                },
                () = &mut timeout => {
                    let now = Instant::now();
                    if now >= self.deadline {
                        self.abandon_attempts();
                        return Ok(None);
                    }
                    if self.resend_time.take_if(|time| *time <= now).is_some() {
                        self.attempts.iter_mut().for_each(|attempt| attempt.state.repeat_refused_requests());
                    }
                    if now >= timer.due_time {
                        let oldest = &self.attempts[0];
                        if *has_timely_member.get_or_insert(!oldest.state.get_durable_slots().is_empty())
                            && now >= oldest.start_time + member_timeout
                        {
                            self.record_pending_members(&self.attempts[..1], Health::Failed);
                            self.session.router.request_map_refresh(None);
                        }
                        self.handle_slow_attempts();
                        timer.postpone_expiry();
                    }
                    if now >= check_time {
                        let map = self.session.router.get_map();
                        self.attempts.iter_mut().for_each(|attempt| attempt.check_exclusion(&map));
                        check_time = now + EXCLUSION_CHECK_INTERVAL;
                    }
                }
            }
            timeout.as_mut().reset(self.get_wake_time(timer.due_time, check_time));
        }
    }

    fn get_wake_time(&self, hedge_time: Instant, exclusion_check_time: Instant) -> Instant {
        let has_mirrors = self.attempts.iter().any(|attempt| attempt.state.rule.scheme.is_mirrored);
        let times = self.resend_time.into_iter().chain(has_mirrors.then_some(exclusion_check_time));
        times.fold(hedge_time.min(self.deadline), Instant::min)
    }

    fn abandon_attempts(&mut self) {
        let nodes = Vec::from_iter(self.list_pending_nodes().map(|node| node.to_string()));
        let message = format!("the nodes {} did not answer", nodes.join(", "));
        self.last_error.get_or_insert(RpcError::Interrupted(message));
        self.attempts.drain(..).for_each(|mut attempt| attempt.withdraw_requests());
    }

    fn list_pending_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.attempts.iter().flat_map(|attempt| attempt.state.list_pending_nodes())
    }

    fn record_pending_members(&self, attempts: &[OpenAttempt<'_>], health: Health) {
        let mut peers = self.session.peers.lock();
        for node in attempts.iter().flat_map(|attempt| attempt.state.list_pending_nodes()) {
            peers.record_health(node, health);
        }
    }

    /// Returns an error if no retry can succeed.
    fn record_failure(&mut self, node: NodeId, error: RpcError, start_time: Instant) -> Result<()> {
        let router = &self.session.router;
        match &error {
            RpcError::StaleMap => router.request_map_refresh(router.get_endpoint(node).as_ref()),
            RpcError::Overloaded if self.resend_time.is_some() => {}
            RpcError::Overloaded => {
                let delay = start_time.elapsed().clamp(MIN_RESEND_DELAY, MAX_RESEND_DELAY);
                self.resend_time =
                    Some(Instant::now() + self.session.environment.add_jitter(delay));
            }
            _ => self.session.peers.lock().record_health(node, Health::Failed),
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

    fn handle_slow_attempts(&mut self) {
        self.attempts.iter_mut().for_each(|attempt| attempt.state.resume_deferred_requests());
        // The first step against a slow member is to stop waiting for more than a quorum.
        if std::mem::replace(&mut self.goal, Progress::Quorum) == Progress::Quorum {
            self.try_start_hedge();
        }
    }

    /// Starts an attempt in a group that does not depend on the nodes that have not answered.
    fn try_start_hedge(&mut self) {
        let mut excluded_nodes = self.full_nodes.clone();
        excluded_nodes.extend(self.list_pending_nodes());
        let map = self.session.router.get_map();
        self.probe_connections(&map, &excluded_nodes);
        let is_connecting =
            |node| self.session.peers.lock().get_health(&map, node) == Health::Connecting;
        if self.attempts.iter().any(|attempt| attempt.state.depends_on(is_connecting)) {
            // The handshakes may be slow because a job is starting, so the hedge must need no more.
            let pool = self.session.router.pool();
            let members = self.session.placement.lock().list_bounded_members(&map);
            excluded_nodes.extend(
                members.into_iter().filter(|node| !pool.is_responsive(&map.nodes[node].address)),
            );
        }
        let group = self.find_better_group(&map, &excluded_nodes).or_else(|| {
            let group = self.choose_group(&map, &excluded_nodes, false)?;
            let age = self.attempts[0].start_time.elapsed();
            let mut policy = self.session.hedge_policy.lock();
            policy.try_charge_upload_hedge(self.data.len(), age).then_some(group)
        });
        if let Some(group) = group {
            self.start_attempt(&map, group);
        }
    }

    /// Returns the group of a new upload, if each attempt depends on a node that has failed or lost
    /// against a hedge, and that group has a quorum without suspected and `excluded_nodes`.
    fn find_better_group(
        &self,
        map: &ClusterMap,
        excluded_nodes: &[NodeId],
    ) -> Option<StorageGroupId> {
        let is_confirmed =
            |node| self.session.peers.lock().get_confirmed_health(map, node).is_suspected();
        if !self.attempts.iter().all(|attempt| attempt.state.depends_on(is_confirmed)) {
            return None;
        }
        let id = self.choose_group(map, &self.full_nodes, false)?;
        let (group, peers) = (&map.storage_groups[&id], self.session.peers.lock());
        let usable_members = group.current.select(|node| {
            !excluded_nodes.contains(&node) && !peers.get_health(map, node).is_suspected()
        });
        group.current.get_quorum_rule().is_quorum(usable_members).then_some(id)
    }

    /// Cancels the other attempts. An unanswered request of the accepted one is still sent.
    fn accept_attempt(mut self, attempt_index: usize) -> DurablePiece {
        let winner = self.attempts.remove(attempt_index);
        assert!(
            winner.state.rule.is_quorum(winner.state.get_durable_slots()),
            "I1: an accepted piece must be durable on a quorum"
        );
        let latency = winner.start_time.elapsed();
        self.session.hedge_policy.lock().record_success(self.get_transfer(), latency);
        if winner.is_hedge {
            self.record_pending_members(&self.attempts, Health::Slow);
        }
        for node in winner.state.list_pending_nodes().chain(self.list_pending_nodes()) {
            self.session.peers.lock().watch_node(node);
        }
        self.attempts.iter_mut().for_each(OpenAttempt::withdraw_requests);
        let sequence_index =
            self.find_or_allocate_sequence((winner.group, winner.state.rule.scheme));
        let ((storage_group, _), guard) = self.sequences.remove(sequence_index);
        let length = self.data.len() as u32;
        let description = UploadedPiece { sequence: guard.sequence, storage_group, length };
        DurablePiece { description, _guard: guard }
    }

    fn get_transfer(&self) -> Transfer {
        Transfer::Upload { byte_count: self.data.len() }
    }

    fn describe_failure(&self) -> Error {
        let length = self.data.len();
        let map = self.session.router.get_map();
        match (self.full_nodes.len(), &self.last_error) {
            _ if map.requires_site_redundancy && !map.has_replicated_group_across_sites() => {
                format_error!(
                    Unavailable,
                    "no storage group would survive the loss of a site: see `piecelog status`"
                )
            }
            (0, None) => format_error!(Unavailable, "the cluster has no storage group"),
            (0, Some(cause)) => format_error!(
                Unavailable,
                "no storage group accepted a piece of {length} bytes within the timeout: {cause}"
            ),
            (node_count, _) => format_error!(
                NoSpace,
                "no storage group has space for a piece of {length} bytes: the disks or indexes of \
                 {node_count} nodes are full"
            ),
        }
    }
}
