//! Keeps versions pinned between requests, so that a reader may reconnect to any gateway.
//!
//! The cluster holds the pins and ends them. This table only saves most requests a log entry.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_client::{Client, File, Result, Snapshot, VersionSelector};
use piecelog_proto::format_error;
use piecelog_proto::gateway::VersionKey;
use tokio::time::Instant;

use crate::file_request::FileRequest;

/// Also the limit of the pin duration.
pub(crate) const MAX_URL_TTL: Duration = Duration::from_secs(7 * 24 * 3600);
const MAX_PIN_COUNT: usize = 65_536;
/// A pin exceeds the pin duration by this fraction, within which no request has to renew it.
const RENEWAL_INTERVAL_FRACTION: f64 = 0.25;

struct Pin {
    snapshot: Snapshot,
    expiry_time: Instant,
}

pub(crate) struct PinTable {
    /// How long a version stays pinned after a request for it.
    pub(crate) pin_duration: Duration,
    pins: Mutex<BTreeMap<VersionKey, Pin>>,
}

impl PinTable {
    pub(crate) fn new(pin_duration: Duration) -> Self {
        Self { pin_duration, pins: Mutex::default() }
    }

    /// Resolves `request`, and keeps its version pinned for `url_ttl` plus the pin duration.
    pub(crate) async fn pin_version(
        &self,
        client: &Client,
        request: &FileRequest,
        url_ttl: Duration,
    ) -> Result<(VersionKey, Snapshot)> {
        let duration = url_ttl + self.pin_duration;
        if let Some(pinned) = request.get_version_key().and_then(|key| self.find_pin(key, duration))
        {
            return Ok(pinned);
        }
        let pin = |key| self.pin_selected(client.attach_file(key, 0), &request.selector, duration);
        request.run_on_file(client, pin).await
    }

    async fn pin_selected(
        &self,
        file: File,
        selector: &VersionSelector,
        duration: Duration,
    ) -> Result<(VersionKey, Snapshot)> {
        let get_key =
            |snapshot: &Snapshot| VersionKey { file: file.key(), version: snapshot.version() };
        let key = get_key(&file.open_unpinned(selector.clone(), false).await?);
        if let Some(pinned) = self.find_pin(key, duration) {
            return Ok(pinned);
        }
        self.check_capacity(key)?;
        let duration = duration + self.pin_duration.mul_f64(RENEWAL_INTERVAL_FRACTION);
        let expiry_time = Instant::now() + duration;
        // The version of `key` may have expired by now, so the selector is resolved again.
        let snapshot = file.pin_for(selector.clone(), duration).await?;
        let key = get_key(&snapshot);
        let mut pins = self.pins.lock();
        let pin = pins.entry(key).or_insert(Pin { snapshot, expiry_time });
        pin.expiry_time = pin.expiry_time.max(expiry_time);
        Ok((key, pin.snapshot.clone()))
    }

    /// Returns the snapshot of `key` if its pin lasts for at least `duration`.
    fn find_pin(&self, key: VersionKey, duration: Duration) -> Option<(VersionKey, Snapshot)> {
        let pins = self.pins.lock();
        let pin = pins.get(&key).filter(|pin| pin.expiry_time >= Instant::now() + duration)?;
        Some((key, pin.snapshot.clone()))
    }

    fn check_capacity(&self, key: VersionKey) -> Result<()> {
        let pins = self.pins.lock();
        if pins.len() >= MAX_PIN_COUNT && !pins.contains_key(&key) {
            return Err(format_error!(
                Unavailable,
                "the gateway has reached its limit of {MAX_PIN_COUNT} pinned versions"
            ));
        }
        Ok(())
    }

    pub(crate) fn remove_expired(&self) {
        let now = Instant::now();
        self.pins.lock().retain(|_, pin| pin.expiry_time > now);
    }

    pub(crate) fn count_pins(&self) -> usize {
        self.pins.lock().len()
    }
}
