//! Unlocks and downgrades, which never fail: they end the owner's claim at once, and are repeated in
//! the background until the log group has applied them.

use std::future::ready;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use piecelog_proto::log::locks::LockMode;
use piecelog_proto::{ByteRange, ErrorKind, Result};

use super::LockHolder;
use crate::lease::LeaseError;

pub(super) const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Continues the releases of a holder in the background if any remain when it is dropped.
struct ReleaseGuard<'a>(&'a LockHolder, Range<u64>);

impl Drop for ReleaseGuard<'_> {
    fn drop(&mut self) {
        if self.0.0.state.lock().unreleased.overlaps(&self.1) {
            self.0.spawn_releases();
        }
    }
}

impl LockHolder {
    /// Unlocks `range`. It returns when the log group has done so, or after the client's timeout.
    pub async fn release_range(&self, range: ByteRange) {
        // The locks of a buffered write are confirmed at its commit.
        let delegations = &self.0.file.session.delegations;
        delegations.commit_locked_writes(|locks| locks.has_holder(self)).await;
        self.weaken_range(range, LockMode::Unlocked).await;
    }

    /// Lowers the locks in `range` that are stronger than `mode` to that mode.
    pub(super) async fn weaken_range(&self, range: ByteRange, mode: LockMode) {
        let range = range.start..range.end;
        {
            let mut state = self.0.state.lock();
            if range.is_empty() || state.ranges.overlapping(&range).all(|(_, &held)| held <= mode) {
                return;
            }
            if mode == LockMode::Unlocked {
                state.ranges.remove(range.clone());
            } else {
                let held =
                    Vec::from_iter(state.ranges.overlapping(&range).map(|(held, _)| held.clone()));
                held.into_iter()
                    .for_each(|held| state.ranges.insert(intersect(&held, &range), mode));
            }
            state.is_revoked &= !state.ranges.is_empty();
            state.add_unreleased_range(range.clone());
            self.save_state(&state);
        }
        let _guard = ReleaseGuard(self, range.clone());
        let _ = self.send_releases(&range).await;
    }

    pub(super) fn spawn_releases(&self) {
        let holder = self.clone();
        let releases = async move {
            // After any other error, the client is closed or its token is invalid, so its lease ends.
            while holder.send_releases(&(0..u64::MAX)).await.is_err_and(|error| {
                use ErrorKind::{NoSpace, OutcomeUnknown, Unavailable};
                matches!(error.kind, Unavailable | OutcomeUnknown | NoSpace)
            }) {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        };
        self.0.file.session.environment.spawn(releases).detach();
    }

    /// Makes the log group hold no more in `range` than the owner does.
    pub(super) async fn send_releases(&self, range: &Range<u64>) -> Result<()> {
        while self.0.state.lock().unreleased.overlaps(range) {
            self.wait_for_sent_changes().await?;
            let _guard = self.0.release_lock.lock().await;
            let lease = self.acquire_lease().await?;
            let (part, mode, number) = {
                let mut state = self.0.state.lock();
                if state.is_revoked {
                    state.unreleased.clear();
                }
                let Some(part) = state.unreleased.overlapping(range).next().cloned() else { break };
                let (part, mode) = match state.ranges.overlapping(&part).next() {
                    Some((held, &mode)) if held.start <= part.start => {
                        (intersect(held, &part), mode)
                    }
                    Some((held, _)) => (part.start..held.start, LockMode::Unlocked),
                    None => (part, LockMode::Unlocked),
                };
                (part.clone(), mode, state.begin_request(part))
            };
            let result =
                self.0.file.send_lock(&lease, self.build_lock(&part, mode), pin!(ready(()))).await;
            let mut state = self.0.state.lock();
            let is_valid = state.end_request(number);
            match result {
                Err(LeaseError::Failed(error)) if error.kind != ErrorKind::NotFound => {
                    return Err(error);
                }
                Err(LeaseError::Ended) => {}
                _ if is_valid => state.unreleased.remove(part),
                _ => {}
            }
        }
        Ok(())
    }
}

fn intersect(left: &Range<u64>, right: &Range<u64>) -> Range<u64> {
    left.start.max(right.start)..left.end.min(right.end)
}
