//! Opens snapshots, and keeps their versions pinned across the expiry of a lease.

use std::time::Duration;

use piecelog_proto::gateway::AddTimedPin;
use piecelog_proto::log::{AcquirePin, PinnedVersion, VersionSelector};
use piecelog_proto::{Error, ErrorKind, Result, Version};

use crate::lease::SequenceGuard;
use crate::{File, Snapshot};

const PIN_RETRY_DELAY: Duration = Duration::from_secs(1);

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
        let deadline = self.session.compute_deadline();
        let pinned = self.session.router.call_group(self.key.group, &request, deadline).await?;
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

    /// Returns a snapshot for a long read. It waits for a pin only if it needs a majority anyway.
    pub async fn open_snapshot(
        &self,
        selector: VersionSelector,
        allow_stale: bool,
    ) -> Result<Snapshot> {
        if allow_stale || matches!(selector, VersionSelector::Number(_)) {
            self.open_unpinned(selector, allow_stale).await
        } else {
            self.pin(selector).await
        }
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
        // Settling the sequence releases a pin whose result was lost, so nothing is unknown.
        self.send_request(build_request).await.map_err(|error| match error.kind {
            ErrorKind::OutcomeUnknown => {
                Error::new(ErrorKind::Unavailable, "no pin was granted within the timeout")
            }
            _ => error,
        })
    }
}
