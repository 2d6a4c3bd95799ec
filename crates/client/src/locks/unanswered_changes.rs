//! Keeps a lock until no change that required it can take effect any more.
//!
//! A change that was dropped or has timed out may still be in transit. Its leases remain valid after an
//! unlock, so it would overwrite the data of the next holder.

use piecelog_proto::{GroupId, Request, RpcError};
use piecelog_rpc::CallError;

use super::{LockHolder, RequiredLocks};

/// Unless it is marked as answered, dropping it delays the releases of its locks.
pub(crate) struct UnansweredChange<R: Request + Send + Sync + 'static>(
    Option<Box<(Vec<LockHolder>, GroupId, R)>>,
);

impl RequiredLocks {
    /// Must precede a change that is sent to `group` under these locks. After a final answer to the
    /// result of `build_barrier`, the change must have been applied, or never be.
    pub(crate) fn track_change<R: Request + Send + Sync + 'static>(
        &self,
        group: GroupId,
        build_barrier: impl FnOnce() -> R,
    ) -> UnansweredChange<R> {
        let build_state = || Box::new((self.0.clone(), group, build_barrier()));
        UnansweredChange((!self.is_empty()).then(build_state))
    }
}

impl<R: Request + Send + Sync + 'static> UnansweredChange<R> {
    pub(crate) fn mark_answered(&mut self) {
        self.0 = None;
    }
}

impl<R: Request + Send + Sync + 'static> Drop for UnansweredChange<R> {
    fn drop(&mut self) {
        let Some((holders, group, barrier)) = self.0.take().map(|state| *state) else { return };
        for holder in &holders {
            holder.0.unanswered_change_count.send_modify(|count| *count += 1);
        }
        let session = holders[0].0.file.session.clone();
        let environment = session.environment.clone();
        let send_barrier = async move {
            while !session.leases.is_closed() {
                let deadline = session.compute_deadline();
                if is_final_answer(&session.router.call_group(group, &barrier, deadline).await) {
                    break;
                }
            }
            for holder in holders {
                holder.0.unanswered_change_count.send_modify(|count| *count -= 1);
            }
        };
        environment.spawn(send_barrier).detach();
    }
}

pub(crate) fn is_final_answer<T>(result: &Result<T, CallError>) -> bool {
    use RpcError::{Failed, LeaseEnded, ResultExpired};
    matches!(result, Ok(_) | Err(CallError { error: Failed(_) | LeaseEnded | ResultExpired, .. }))
}
