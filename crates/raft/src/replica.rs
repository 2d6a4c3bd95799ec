//! The handle through which a service uses its replica of a group.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use crossbeam_utils::atomic::AtomicCell;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use piecelog_proto::consensus::ReplicaStatus;
use piecelog_proto::{GroupId, NodeId, RpcError, codec, format_error};
use piecelog_runtime::watch::read_watch;
use tokio::sync::{oneshot, watch};

use crate::StateMachine;
use crate::agreement::Agreement;
use crate::completion::Completion;
use crate::context::{DriverHandle, HostContext};
use crate::driver::Event;
use crate::requests::{Refusal, RequestQueue, Schedule};
use crate::state_guard::StateGuard;
use crate::survivor::require_no_later_voter;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Leadership {
    pub term: u64,
    pub leader: Option<NodeId>,
    /// Whether this node leads and has applied an entry of `term`, and thus all earlier entries.
    pub is_leading: bool,
}

/// What the handles, the driver and the applier of one replica share.
pub(crate) struct SharedReplica<S: StateMachine> {
    pub group: GroupId,
    pub host: Arc<HostContext>,
    pub driver: Arc<DriverHandle>,
    pub state: RwLock<S>,
    pub requests: Mutex<RequestQueue<S::Output>>,
    pub leadership: watch::Sender<Leadership>,
    /// Every request reads this field and the next, so they have no lock.
    pub agreement: AtomicCell<Agreement>,
    pub is_sole_voter: AtomicCell<bool>,
    /// Whether this replica has, since its start, become the sole voter or passed
    /// [`Replica::require_newest_copy`].
    pub is_newest_copy: AtomicCell<bool>,
    pub applied_index: watch::Sender<u64>,
    /// An index that all voters that are not lost have logged. A leader updates it while it has receivers.
    pub fully_logged_index: watch::Sender<u64>,
    /// The size of the committed entries that wait for the applier.
    pub unapplied_bytes: AtomicUsize,
    /// The time that the entries after the last captured snapshot took to apply, in nanoseconds.
    pub replay_nanoseconds: AtomicU64,
}

impl<S: StateMachine> SharedReplica<S> {
    pub fn get_applied_index(&self) -> u64 {
        read_watch(&self.applied_index)
    }

    /// Returns how many more bytes may wait to be logged or applied.
    pub fn count_available_bytes(&self) -> usize {
        let backlog_bytes =
            self.unapplied_bytes.load(Ordering::Relaxed) + self.host.wal.count_queued_bytes();
        self.host.options.max_backlog_bytes.saturating_sub(backlog_bytes)
    }
}

/// One node's replica of a group. After its host stops, it refuses every request.
pub struct Replica<S: StateMachine>(pub(crate) Arc<SharedReplica<S>>);

impl<S: StateMachine> Clone for Replica<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: StateMachine> Replica<S> {
    /// Replicates and applies `command`. Commands are applied in the order of these calls.
    ///
    /// `on_completion` runs exactly once, with no lock held, and must not block. `Interrupted` means
    /// that the command may still be applied. Every other error means that it was never logged.
    pub fn propose(
        &self,
        command: S::Command,
        on_completion: impl FnOnce(Result<S::Output, RpcError>) + Send + 'static,
    ) {
        self.submit_command(None, command, Schedule::Immediate, self.bind_callback(on_completion));
    }

    /// Like [`Self::propose`], but while other paced commands of this host are in progress, `command`
    /// may wait for `RaftOptions::pacing_interval`, and so share the cost of an entry with them.
    pub fn propose_paced(
        &self,
        command: S::Command,
        on_completion: impl FnOnce(Result<S::Output, RpcError>) + Send + 'static,
    ) {
        let paced_command = self.0.host.pacer.count_command();
        let completion = self.bind_callback(move |result| {
            drop(paced_command);
            on_completion(result);
        });
        self.submit_command(None, command, Schedule::Paced, completion);
    }

    /// Queues a command whose result nobody needs. It is logged with the next command, or else at the
    /// next tick.
    pub fn propose_lazily(&self, command: S::Command) -> Result<(), RpcError> {
        let completion = Completion::ignoring_result();
        self.queue_command(None, command, Schedule::NextTick, completion)
            .map_err(|(_, error)| error)
    }

    /// The asynchronous form of [`Self::propose`].
    pub async fn execute(&self, command: S::Command) -> Result<S::Output, RpcError> {
        let submit =
            |completion| self.submit_command(None, command, Schedule::Immediate, completion);
        wait_for_completion(submit).await
    }

    /// Like [`Self::execute`], but refused unless this node leads in `term`. It suits a command that
    /// was derived from a leader's unreplicated state.
    pub async fn execute_in_term(
        &self,
        term: u64,
        command: S::Command,
    ) -> Result<S::Output, RpcError> {
        let submit =
            |completion| self.submit_command(Some(term), command, Schedule::Immediate, completion);
        wait_for_completion(submit).await
    }

    /// Confirms with a quorum that this node leads (I3). After `on_completion` receives `Ok`, the
    /// state reflects every command that was committed before this call. It must not block.
    pub fn request_read_barrier(
        &self,
        on_completion: impl FnOnce(Result<(), RpcError>) + Send + 'static,
    ) {
        self.queue_read(self.bind_callback(on_completion));
    }

    /// The asynchronous form of [`Self::request_read_barrier`].
    pub async fn wait_for_read_barrier(&self) -> Result<(), RpcError> {
        wait_for_completion(|completion| self.queue_read(completion)).await
    }

    /// Fails if the state may belong to another history than that of the group. Every request that
    /// reads the state without a barrier must check this.
    pub fn require_undiverged_state(&self) -> Result<(), RpcError> {
        let is_uncompared = self.0.agreement.load() == Agreement::Uncompared;
        self.refuse_if(is_uncompared, "has yet to compare its history with the others")?;
        self.refuse_if_diverged()
    }

    /// Fails until a quorum of voters has had the same state since the start of this replica. An
    /// answer that lets the caller delete data must check this.
    ///
    /// It also fails for a sole voter, whose disk may be a block-level copy from before the group
    /// had grown and accepted writes.
    pub fn require_confirmed_state(&self) -> Result<(), RpcError> {
        self.refuse_if(self.is_sole_voter(), "has no second voter that confirms its state")?;
        let is_confirmed = self.0.agreement.load() == Agreement::Confirmed;
        self.refuse_if(!is_confirmed, "has a state that no majority has confirmed")
    }

    fn refuse_if_diverged(&self) -> Result<(), RpcError> {
        let is_diverged = self.0.agreement.load() == Agreement::Diverged;
        self.refuse_if(is_diverged, "has diverged from another replica")
    }

    fn refuse_if(&self, is_refused: bool, cause: &str) -> Result<(), RpcError> {
        if !is_refused {
            return Ok(());
        }
        let (group, node) = (self.0.group, self.0.host.node);
        Err(RpcError::Refused(format!("the replica of group {group} on node {node} {cause}")))
    }

    /// Waits, without a timeout, until every voter that is not lost has logged all entries that were
    /// committed before this call. It is refused unless this node leads.
    pub async fn wait_for_all_voters(&self) -> Result<(), RpcError> {
        let mut indexes = self.0.fully_logged_index.subscribe();
        self.wait_for_read_barrier().await?;
        let applied_index = self.0.get_applied_index();
        let result = indexes.wait_for(|&index| index >= applied_index).await;
        result.map(drop).expect("the replica keeps the sender");
        Ok(())
    }

    /// Returns whether this node is the only voter, as it is after [`Self::force_sole_voter`].
    pub fn is_sole_voter(&self) -> bool {
        self.0.is_sole_voter.load()
    }

    /// Fails if this replica is a sole voter, and may be a copy from before the group had grown.
    /// Each of `hosts` that is not lost must answer. They must be the root group's latest.
    pub async fn require_newest_copy(&self, hosts: &[NodeId]) -> Result<(), RpcError> {
        if self.is_sole_voter() && !self.0.is_newest_copy.load() {
            let term = self.get_leadership().term;
            require_no_later_voter(&self.0.host, self.0.group, term, hosts).await?;
            self.0.is_newest_copy.store(true);
        }
        Ok(())
    }

    /// Returns the applied state. No command is applied while the guard exists.
    pub fn read_state(&self) -> StateGuard<'_, S> {
        StateGuard::acquire(&self.0.state)
    }

    /// Gives access to the unreplicated parts of the state.
    pub fn write_state(&self) -> RwLockWriteGuard<'_, S> {
        self.0.state.write()
    }

    pub fn get_group(&self) -> GroupId {
        self.0.group
    }

    /// Returns the status as of the last tick or membership change.
    pub fn get_status(&self) -> ReplicaStatus {
        self.0.driver.status.lock().0.clone()
    }

    pub fn get_leadership(&self) -> Leadership {
        read_watch(&self.0.leadership)
    }

    pub fn watch_leadership(&self) -> watch::Receiver<Leadership> {
        self.0.leadership.subscribe()
    }

    /// The value changes after each applied entry and each installed snapshot. The receiver is also
    /// notified when the result of [`Self::require_undiverged_state`] may have changed.
    pub fn watch_applied_index(&self) -> watch::Receiver<u64> {
        self.0.applied_index.subscribe()
    }

    /// Makes `voters` the only members: adds the new ones as learners, waits without a timeout until
    /// they have caught up, and switches by joint consensus. It is refused unless this node leads in
    /// `term`.
    ///
    /// After an error, repeat the call on the current leader. That includes the case that this node
    /// is not in `voters`, because it then transfers its leadership. A later call interrupts this one.
    pub async fn change_voters(&self, term: u64, voters: Vec<NodeId>) -> Result<(), RpcError> {
        let is_valid =
            |index: usize| voters[index].0 != 0 && !voters[..index].contains(&voters[index]);
        if voters.is_empty() || !(0..voters.len()).all(is_valid) {
            let error =
                format_error!(InvalidArgument, "voters {voters:?} must be distinct nonzero IDs");
            return Err(error.into());
        }
        let send =
            |completion| self.0.driver.send_event(Event::ChangeVoters { term, voters, completion });
        wait_for_completion(send).await
    }

    /// Revives a group that has lost its majority for good, with this node as its only member.
    ///
    /// Commands that this replica lacks are lost, and those in its log are all applied. After them
    /// comes `first_command`. A replica with a more up-to-date log must never run again.
    pub async fn force_sole_voter(&self, first_command: S::Command) -> Result<(), RpcError> {
        let first_command = codec::encode(&first_command).into();
        let send = |completion| {
            self.0.driver.send_event(Event::ForceSoleVoter { first_command, completion })
        };
        let term = wait_for_completion(send).await?;
        let mut leadership = self.watch_leadership();
        tokio::select! {
            biased;
            _ = leadership.wait_for(|current| current.is_leading && current.term > term) => Ok(()),
            () = self.0.driver.events.closed() => Err(RpcError::Interrupted("the replica has stopped".into())),
        }
    }

    /// Has no effect unless this node leads and `target` is a voter that neither lags nor is slow.
    pub fn transfer_leadership(&self, target: NodeId) {
        self.0.driver.send_event(Event::TransferLeadership(target));
    }

    fn bind_callback<T>(
        &self,
        callback: impl FnOnce(Result<T, RpcError>) + Send + 'static,
    ) -> Completion<T> {
        Completion::new(callback).on_current_event_loop(&self.0.host.environment)
    }

    fn submit_command(
        &self,
        term: Option<u64>,
        command: S::Command,
        schedule: Schedule,
        completion: Completion<S::Output>,
    ) {
        if let Err((completion, error)) = self.queue_command(term, command, schedule, completion) {
            completion.complete(Err(error));
        }
    }

    fn queue_command(
        &self,
        term: Option<u64>,
        command: S::Command,
        schedule: Schedule,
        completion: Completion<S::Output>,
    ) -> Result<(), Refusal<S::Output>> {
        let SharedReplica { host, driver, .. } = &*self.0;
        let (refusal, available_bytes) =
            (self.check_command(&command), self.0.count_available_bytes());
        let mut requests = self.0.requests.lock();
        if let Err(error) = refusal.and_then(|()| requests.check_admission(term, available_bytes)) {
            return Err((completion, error));
        }
        let encode_command = |data: &mut Vec<u8>| S::encode_command(&command, data);
        requests.push_command(encode_command, completion, host.options.max_entry_bytes)?;
        let is_rescheduled = requests.advance_schedule(schedule);
        drop(requests);
        match schedule {
            Schedule::Immediate if is_rescheduled => driver.send_event(Event::RequestQueued),
            Schedule::Paced if is_rescheduled => host.pacer.schedule_driver(driver.clone()),
            _ => {}
        }
        Ok(())
    }

    fn check_command(&self, command: &S::Command) -> Result<(), RpcError> {
        self.refuse_if_diverged()?;
        if self.is_sole_voter() && S::needs_second_voter(command) {
            return Err(RpcError::Refused(format!(
                "Raft group {} was recovered from one node, and accepts writes again once a second \
                 node with the log role has copied it",
                self.0.group
            )));
        }
        Ok(())
    }

    fn queue_read(&self, completion: Completion<()>) {
        if let Err(error) = self.refuse_if_diverged() {
            return completion.complete(Err(error));
        }
        let is_first_read = self.0.requests.lock().push_read(completion);
        match is_first_read {
            Ok(true) => self.0.driver.send_event(Event::RequestQueued),
            Ok(false) => {}
            Err((completion, error)) => completion.complete(Err(error)),
        }
    }
}

pub(crate) async fn wait_for_completion<T: Send + 'static>(
    start_request: impl FnOnce(Completion<T>),
) -> Result<T, RpcError> {
    let (sender, receiver) = oneshot::channel();
    start_request(Completion::new(|result| drop(sender.send(result))));
    receiver.await.expect("a completion runs exactly once")
}
