//! Obtains allowances from the root leader, or fails the requests that exceed a quota.
//!
//! A commit that lacks allowance is refused without a result, and its client repeats it. By then the
//! leader has usually received the allowance, or has logged the failure of the request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use piecelog_history::{Command, Output, Shortage};
use piecelog_proto::quota::{Account, ByteLimit, RequestAllowance, UpdateAccounts};
use piecelog_proto::{GroupId, InodeId, LeaseId, RpcError, Sequence};
use piecelog_service::CALL_TIMEOUT;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{GroupRoutes, LogGroup};

/// A further request is noted at its next attempt.
const MAX_QUEUE_LENGTH: usize = 16_384;
const MAX_ACCOUNT_QUEUE_LENGTH: usize = 1024;
/// The root leader may wait for several calls to log groups, and for the deletion of removed files.
const GRANT_TIMEOUT: Duration = Duration::from_secs(30);

/// The shortages of the requests of clients that this replica has refused.
#[derive(Default)]
pub(super) struct ShortageQueue {
    shortages: Mutex<QueuedShortages>,
    arrival: Notify,
}

#[derive(Default)]
struct QueuedShortages {
    /// A request that counted once per attempt would reserve the room of other log groups.
    by_account: BTreeMap<InodeId, BTreeMap<(LeaseId, Sequence), Shortage>>,
    count: usize,
}

impl ShortageQueue {
    pub(super) fn push_shortage(&self, shortage: Shortage) {
        let QueuedShortages { by_account, count } = &mut *self.shortages.lock();
        if let Some(header) = shortage.header.as_ref().filter(|_| *count < MAX_QUEUE_LENGTH)
            && let shortages = by_account.entry(shortage.account).or_default()
            && shortages.len() < MAX_ACCOUNT_QUEUE_LENGTH
            && shortages.insert((header.lease.id, header.sequence), shortage).is_none()
        {
            *count += 1;
            self.arrival.notify_one();
        }
    }

    /// Removes and returns the shortages of each account that is not in `running_accounts`.
    fn take_shortages(
        &self,
        running_accounts: &BTreeSet<InodeId>,
    ) -> Vec<(InodeId, Vec<Shortage>)> {
        let QueuedShortages { by_account, count } = &mut *self.shortages.lock();
        let queues = by_account.extract_if(.., |account, _| !running_accounts.contains(account));
        Vec::from_iter(queues.map(|(account, shortages)| {
            *count -= shortages.len();
            (account, shortages.into_values().collect())
        }))
    }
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
    /// Runs on the leader, and never returns. An account that waits delays no other.
    pub(super) async fn resolve_shortages(&self) {
        let queue = self.replica.read_state().share_shortages();
        // A follower collects them too.
        *queue.shortages.lock() = QueuedShortages::default();
        let (mut running_accounts, mut resolutions) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            tokio::select! {
                biased;
                Some(account) = resolutions.next() => drop(running_accounts.remove(&account)),
                () = queue.arrival.notified() => {}
            }
            for (account, shortages) in queue.take_shortages(&running_accounts) {
                running_accounts.insert(account);
                resolutions.push(async move {
                    if let Err(error) = self.resolve_account_shortages(shortages).await {
                        tracing::debug!(%error, "the next attempt of a commit will request an allowance");
                    }
                    account
                });
            }
        }
    }

    async fn resolve_account_shortages(&self, shortages: Vec<Shortage>) -> Result<(), RpcError> {
        let shortages = {
            let state = self.replica.read_state();
            Vec::from_iter(shortages.into_iter().filter_map(|old| state.refresh_shortage(old)))
        };
        let Some(limit) = self.request_allowance(&shortages, GRANT_TIMEOUT).await? else {
            return Ok(());
        };
        let failures = {
            let state = self.replica.read_state();
            Vec::from_iter(shortages.into_iter().filter_map(|shortage| {
                let error = state.check_shortage(&shortage, &limit).err()?;
                Some((shortage.header?, error))
            }))
        };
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
            && let Some(limit) = self.request_allowance(&[shortage], CALL_TIMEOUT).await?
        {
            // Another attempt may have charged the file meanwhile, which `limit` then includes.
            self.replica.wait_for_read_barrier().await?;
            let state = self.replica.read_state();
            let shortage = state.find_shortage(&command);
            shortage.map_or(Ok(()), |shortage| state.check_shortage(&shortage, &limit))?;
        }
        self.execute_command(command).await
    }

    /// `shortages` must have one account.
    async fn request_allowance(
        &self,
        shortages: &[Shortage],
        timeout: Duration,
    ) -> Result<Option<ByteLimit>, RpcError> {
        let Some(account) = shortages.first().map(|shortage| shortage.account) else {
            return Ok(None);
        };
        let byte_counts = Vec::from_iter(shortages.iter().map(|shortage| shortage.byte_count));
        let request = RequestAllowance {
            group: self.replica.read_state().get_group(),
            account,
            min_bytes: byte_counts.iter().copied().min().unwrap_or(0),
            max_bytes: byte_counts.iter().copied().max().unwrap_or(0),
            total_bytes: sum_growths(shortages),
            byte_counts,
        };
        let call = self.context.call_group_until(GroupId::ROOT, &request, Instant::now() + timeout);
        call.await.map_err(|error| {
            tracing::debug!(%error, %account, "the root group has granted no allowance");
            RpcError::describe_missing_allowance()
        })
    }
}

/// The growths of one file overlap, except those of appends.
fn sum_growths(shortages: &[Shortage]) -> u64 {
    let (mut by_file, mut sum) = (BTreeMap::<_, u64>::new(), 0_u64);
    for shortage in shortages {
        match shortage.target_size {
            Some(_) => {
                let byte_count = by_file.entry(shortage.file).or_default();
                *byte_count = shortage.byte_count.max(*byte_count);
            }
            None => sum = sum.saturating_add(shortage.byte_count),
        }
    }
    by_file.into_values().fold(sum, u64::saturating_add)
}
