//! Opens snapshots, and keeps their versions pinned across the expiry of a lease.

use std::time::Duration;

use piecelog_proto::gateway::AddTimedPin;
use piecelog_proto::log::{AcquirePin, PinnedVersion, VersionSelector};
use piecelog_proto::{Error, ErrorKind, Result, Version};
use tokio::time::Instant;

use crate::lease::SequenceGuard;
use crate::{File, Snapshot};

const PIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a read that needs no majority waits for a pin, before it starts without one.
const OPTIONAL_PIN_TIMEOUT: Duration = Duration::from_secs(1);

impl File {
    /// Returns a snapshot whose version stays readable until the snapshot is dropped.
    pub async fn pin(&self, selector: VersionSelector) -> Result<Snapshot> {
        let (PinnedVersion { version, size, .. }, pin) = self.acquire_pin(selector).await?;
        self.session.observe_version(self.key, version);
        let snapshot = Snapshot::new(self.clone(), version, size);
        snapshot.start_pin_task(Some(pin));
        Ok(snapshot)
    }

    /// Returns a snapshot whose version stays readable for at least `duration`, even after this
    /// client has ended or the file has been removed.
    pub async fn pin_for(&self, selector: VersionSelector, duration: Duration) -> Result<Snapshot> {
        let request = AddTimedPin { file: self.key, selector, duration };
        let pinned = self.session.query_group(self.key.group, &request).await?;
        self.session.observe_version(self.key, pinned.version);
        Ok(Snapshot::new(self.clone(), pinned.version, pinned.size))
    }

    /// Returns a snapshot without waiting for a pin, so its version may expire. For a version
    /// number, or with `allow_stale`, it needs no majority. Its first long read tries to pin it.
    pub async fn open_unpinned(
        &self,
        selector: VersionSelector,
        allow_stale: bool,
    ) -> Result<Snapshot> {
        let deadline = self.session.compute_deadline();
        let resolution = self.resolve_ranges(&[], selector, allow_stale, deadline).await?;
        Ok(Snapshot::new(self.clone(), resolution.version, resolution.size))
    }

    /// Like [`Self::open_unpinned`], for a `version` whose `size` is known. It sends no request.
    pub fn attach_snapshot(&self, version: Version, size: u64) -> Snapshot {
        Snapshot::new(self.clone(), version, size)
    }

    /// Returns a snapshot for a long read. It waits for a pin only if it needs a majority anyway.
    pub async fn open_snapshot(
        &self,
        selector: VersionSelector,
        allow_stale: bool,
    ) -> Result<Snapshot> {
        if needs_majority(&selector, allow_stale) {
            self.pin(selector).await
        } else {
            self.open_unpinned(selector, allow_stale).await
        }
    }

    /// Like [`Self::pin`], but a read that needs no majority gets its snapshot without one. That
    /// snapshot is pinned as soon as there is a majority.
    pub async fn pin_if_possible(
        &self,
        selector: VersionSelector,
        allow_stale: bool,
    ) -> Result<Snapshot> {
        let pin = self.pin(selector.clone());
        if needs_majority(&selector, allow_stale) {
            return pin.await;
        }
        if let Ok(Ok(snapshot)) = tokio::time::timeout(OPTIONAL_PIN_TIMEOUT, pin).await {
            return Ok(snapshot);
        }
        let snapshot = self.open_unpinned(selector, allow_stale).await?;
        snapshot.start_pin_task(None);
        Ok(snapshot)
    }

    /// Returns the snapshot on which to restart a read whose version has expired. It returns `error`
    /// if that has another cause, or if `selector` is a version number.
    pub async fn reselect_version(
        &self,
        error: Error,
        selector: &VersionSelector,
        allow_stale: bool,
    ) -> Result<Snapshot> {
        if error.kind != ErrorKind::VersionExpired || matches!(selector, VersionSelector::Number(_))
        {
            return Err(error);
        }
        Box::pin(self.pin_if_possible(selector.clone(), allow_stale)).await
    }

    /// Holds `pin`, and pins `version` again whenever there is no pin or its lease has ended.
    pub(super) async fn maintain_pin(self, version: Version, mut pin: Option<SequenceGuard>) {
        loop {
            if let Some(pin) = pin.take() {
                pin.lease.wait_until_ended().await;
            }
            match Box::pin(self.acquire_pin(VersionSelector::Number(version))).await {
                Ok((_, new_pin)) => pin = Some(new_pin),
                Err(error) if error.kind == ErrorKind::Unavailable => {
                    tokio::time::sleep(PIN_RETRY_DELAY).await;
                }
                // The reads of the snapshot report an expired version or a removed file.
                Err(_) => return,
            }
        }
    }

    async fn acquire_pin(
        &self,
        selector: VersionSelector,
    ) -> Result<(PinnedVersion, SequenceGuard)> {
        let build_request =
            |header| AcquirePin { header, file: self.key, selector: selector.clone() };
        let deadline = self.session.compute_deadline();
        loop {
            match self.send_request_until(deadline, build_request).await {
                // A pin whose result was lost ends with its sequence or lease, so a retry is safe.
                Err(error) if error.kind == ErrorKind::OutcomeUnknown => {}
                result => return result,
            }
            if Instant::now() >= deadline {
                return Err(Error::new(
                    ErrorKind::Unavailable,
                    "no pin was granted within the timeout",
                ));
            }
        }
    }
}

fn needs_majority(selector: &VersionSelector, allow_stale: bool) -> bool {
    !allow_stale && !matches!(selector, VersionSelector::Number(_))
}
