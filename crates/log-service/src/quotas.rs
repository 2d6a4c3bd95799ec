//! Obtains allowances from the root leader, or fails the requests that exceed a quota.
//!
//! A commit that lacks allowance is refused without a result, and its client repeats it. By then the
//! leader has usually received the allowance, or has logged the failure of the request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use piecelog_history::{Command, Output, Shortage};
use piecelog_proto::quota::{Account, ByteLimit, RequestAllowance, UpdateAccounts};
use piecelog_proto::{GroupId, InodeId, LeaseId, RpcError, Sequence};
use piecelog_service::CALL_TIMEOUT;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{GroupRoutes, LogGroup};

/// A further request is noted at its next attempt.
const MAX_QUEUE_LENGTH: usize = 1024;
/// The root leader serves one request at a time, so a repeated one would only lengthen its queue.
const GRANT_TIMEOUT: Duration = Duration::from_secs(30);

/// The shortages of the requests of clients that this replica has refused.
#[derive(Default)]
pub(super) struct ShortageQueue {
    shortages: Mutex<Vec<Shortage>>,
    arrival: Notify,
}

impl ShortageQueue {
    pub(super) fn push_shortage(&self, shortage: Shortage) {
        let mut shortages = self.shortages.lock();
        // A request that counted once per attempt would reserve the room of other log groups.
        if shortage.header.is_some()
            && shortages.len() < MAX_QUEUE_LENGTH
            && shortages.iter().all(|other| identify_request(other) != identify_request(&shortage))
        {
            shortages.push(shortage);
            self.arrival.notify_one();
        }
    }
}

fn identify_request(shortage: &Shortage) -> Option<(LeaseId, Sequence)> {
    shortage.header.as_ref().map(|header| (header.lease.id, header.sequence))
}

impl GroupRoutes<'_> {
    pub(super) fn add_quota_requests(&mut self) {
        self.add_async_handler(update_accounts, |request| request.group);
    }
}

async fn update_accounts(
    group: Arc<LogGroup>,
    request: UpdateAccounts,
) -> Result<Vec<(InodeId, Account)>, RpcError> {
    group.execute_command(Command::UpdateAccounts(request)).await?;
    Ok(group.replica.read_state().list_accounts())
}

impl LogGroup {
    /// Runs on the leader, and never returns.
    pub(super) async fn resolve_shortages(&self) {
        let queue = self.replica.read_state().share_shortages();
        // A follower collects them too.
        queue.shortages.lock().clear();
        loop {
            queue.arrival.notified().await;
            let mut by_account = BTreeMap::<_, Vec<_>>::new();
            for shortage in std::mem::take(&mut *queue.shortages.lock()) {
                by_account.entry(shortage.account).or_default().push(shortage);
            }
            let resolutions = by_account.into_values().map(|shortages| async {
                if let Err(error) = self.resolve_account_shortages(shortages).await {
                    tracing::debug!(%error, "the next attempt of a commit will request an allowance");
                }
            });
            join_all(Vec::from_iter(resolutions)).await;
        }
    }

    async fn resolve_account_shortages(&self, shortages: Vec<Shortage>) -> Result<(), RpcError> {
        let Some(limit) = self.request_allowance(&shortages, GRANT_TIMEOUT).await? else {
            return Ok(());
        };
        let failures = Vec::from_iter(shortages.into_iter().filter_map(|shortage| {
            Some((shortage.header?, limit.check_growth(shortage.byte_count).err()?))
        }));
        if !failures.is_empty() {
            self.execute_command(Command::FailRequests(failures)).await?;
        }
        Ok(())
    }

    /// Executes a command of the root leader that may charge a file, unless that exceeds a quota.
    pub(super) async fn execute_within_quota(&self, command: Command) -> Result<Output, RpcError> {
        let is_leading = self.replica.get_leadership().is_leading;
        let shortage = self.replica.read_state().find_shortage(&command).filter(|_| is_leading);
        if let Some(shortage) = shortage
            && let Some(limit) =
                self.request_allowance(std::slice::from_ref(&shortage), CALL_TIMEOUT).await?
        {
            limit.check_growth(shortage.byte_count)?;
        }
        self.execute_command(command).await
    }

    /// `shortages` must have one account.
    async fn request_allowance(
        &self,
        shortages: &[Shortage],
        timeout: Duration,
    ) -> Result<Option<ByteLimit>, RpcError> {
        let byte_counts = || shortages.iter().map(|shortage| shortage.byte_count);
        let request = RequestAllowance {
            group: self.replica.read_state().get_group(),
            account: shortages[0].account,
            min_bytes: byte_counts().min().unwrap_or(0),
            max_bytes: byte_counts().max().unwrap_or(0),
            total_bytes: byte_counts().fold(0, u64::saturating_add),
        };
        let call = self.context.call_group_until(GroupId::ROOT, &request, Instant::now() + timeout);
        call.await.map_err(|error| {
            RpcError::Refused(format!("the root group has granted no room in the quota: {error}"))
        })
    }
}
