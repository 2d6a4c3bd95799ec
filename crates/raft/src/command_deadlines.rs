//! Commands that must precede everything which begins after their deadline.
//!
//! A logged command cannot be withdrawn, and a read barrier does not wait for it. Later commands follow
//! it in the log, so it suffices to refuse read barriers while it is overdue. A later leader has applied
//! or discarded it before its first barrier.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use piecelog_proto::RpcError;
use tokio::time::Instant;

use crate::{Replica, StateMachine};

/// Must be kept from just before the proposal of a command until its completion.
pub struct DeadlineGuard {
    _token: Arc<()>,
}

/// The deadlines of the commands of one term, in ascending order.
#[derive(Default)]
pub(crate) struct CommandDeadlines(VecDeque<(Instant, Weak<()>)>);

impl CommandDeadlines {
    fn add_deadline(&mut self, deadline: Instant) -> DeadlineGuard {
        self.remove_completed();
        let (token, index) =
            (Arc::new(()), self.0.partition_point(|&(other, _)| other <= deadline));
        self.0.insert(index, (deadline, Arc::downgrade(&token)));
        DeadlineGuard { _token: token }
    }

    fn remove_completed(&mut self) {
        while self.0.front().is_some_and(|(_, token)| token.strong_count() == 0) {
            self.0.pop_front();
        }
    }

    pub fn refuse_if_overdue(&mut self) -> Result<(), RpcError> {
        self.remove_completed();
        match self.0.front() {
            Some(&(deadline, _)) if deadline <= Instant::now() => Err(RpcError::Refused(
                "a change that was sent under a lock is logged, but still not committed".into(),
            )),
            _ => Ok(()),
        }
    }
}

impl<S: StateMachine> Replica<S> {
    /// Orders the command that the caller proposes next before each command and read that arrives after
    /// `deadline`. It is refused if that has passed, or if this node does not lead.
    pub fn set_command_deadline(&self, deadline: Instant) -> Result<DeadlineGuard, RpcError> {
        let mut requests = self.0.requests.lock();
        requests.check_admission(None, usize::MAX)?;
        if deadline <= Instant::now() {
            return Err(RpcError::Refused("the deadline of a command has passed".into()));
        }
        Ok(requests.deadlines.add_deadline(deadline))
    }
}
