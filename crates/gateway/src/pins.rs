//! Keeps versions pinned between requests, so that a reader may reconnect to any gateway.
//!
//! The cluster holds the pins and ends them. This table only saves most requests a log entry.
//! An operator may release a pin at any time, so the cluster confirms an entry for each new URL.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_client::{Client, File, Result, Snapshot, VersionSelector};
use piecelog_proto::format_error;
use piecelog_proto::gateway::{HasTimedPin, VersionKey};
use tokio::time::Instant;

use crate::file_request::FileRequest;

/// Also the limit of the pin duration.
pub(crate) const MAX_URL_TTL: Duration = Duration::from_secs(7 * 24 * 3600);
/// A pin exceeds the pin duration by this fraction, within which no request has to renew it.
const RENEWAL_INTERVAL_FRACTION: f64 = 0.25;
/// Each renewal is another pin, so this bounds the pins that one version has at a time.
const MAX_RENEWAL_COUNT: u32 = 64;
const MAX_SAMPLED_PIN_COUNT: usize = 8;

struct Pin {
    snapshot: Snapshot,
    expiry_time: Instant,
    /// When the cluster was last known to hold the pin.
    confirmation_time: Instant,
}

pub(crate) struct PinTable {
    /// How long a version stays pinned after a request for it.
    pub(crate) pin_duration: Duration,
    max_pin_count: usize,
    pins: Mutex<BTreeMap<VersionKey, Pin>>,
}

impl PinTable {
    pub(crate) fn new(pin_duration: Duration, max_pin_count: usize) -> Self {
        Self { pin_duration, max_pin_count, pins: Mutex::default() }
    }

    /// Returns an empty table with the same limits.
    pub(crate) fn create_sibling(&self) -> Self {
        Self::new(self.pin_duration, self.max_pin_count)
    }

    /// Resolves `request`, and keeps its version pinned for `url_ttl` plus the pin duration.
    pub(crate) async fn pin_version(
        &self,
        client: &Client,
        request: &FileRequest,
        url_ttl: Duration,
    ) -> Result<(VersionKey, Snapshot)> {
        let duration = url_ttl + self.pin_duration;
        if url_ttl.is_zero()
            && let Some(key) = request.get_version_key()
            && let Some((snapshot, true)) = self.find_pin(key, duration)
        {
            return Ok((key, snapshot));
        }
        let selector = &request.selector;
        let pin = |key| self.pin_selected(client, client.attach_file(key, 0), selector, duration);
        request.run_on_version(client, pin).await
    }

    async fn pin_selected(
        &self,
        client: &Client,
        file: File,
        selector: &VersionSelector,
        duration: Duration,
    ) -> Result<(VersionKey, Snapshot)> {
        let get_key =
            |snapshot: &Snapshot| VersionKey { file: file.key(), version: snapshot.version() };
        let key = get_key(&file.open_unpinned(selector.clone(), false).await?);
        if let Some(snapshot) = self.confirm_pin(client, key, duration).await? {
            return Ok((key, snapshot));
        }
        self.check_capacity(client, key).await?;
        let duration = duration + self.get_renewal_interval().max(duration / MAX_RENEWAL_COUNT);
        let confirmation_time = Instant::now();
        let expiry_time = confirmation_time + duration;
        // The version of `key` may have expired by now, so the selector is resolved again.
        let snapshot = file.pin_for(selector.clone(), duration).await?;
        let key = get_key(&snapshot);
        let mut pins = self.pins.lock();
        let pin = pins.entry(key).or_insert(Pin { snapshot, expiry_time, confirmation_time });
        pin.expiry_time = pin.expiry_time.max(expiry_time);
        pin.confirmation_time = confirmation_time;
        Ok((key, pin.snapshot.clone()))
    }

    fn get_renewal_interval(&self) -> Duration {
        self.pin_duration.mul_f64(RENEWAL_INTERVAL_FRACTION)
    }

    /// Returns the snapshot of `key` if its entry lasts for at least `duration`, and whether the
    /// cluster has confirmed the pin within the renewal interval.
    fn find_pin(&self, key: VersionKey, duration: Duration) -> Option<(Snapshot, bool)> {
        let pins = self.pins.lock();
        let pin = pins.get(&key).filter(|pin| pin.expiry_time >= Instant::now() + duration)?;
        Some((pin.snapshot.clone(), pin.confirmation_time.elapsed() < self.get_renewal_interval()))
    }

    /// Returns the snapshot of `key` if the cluster pins it for at least `duration`.
    async fn confirm_pin(
        &self,
        client: &Client,
        key: VersionKey,
        duration: Duration,
    ) -> Result<Option<Snapshot>> {
        let Some((snapshot, is_recent)) = self.find_pin(key, duration) else { return Ok(None) };
        let (router, now) = (client.router(), Instant::now());
        // An older confirmation must also cover the interval in which it will be trusted.
        let margin = if is_recent { Duration::ZERO } else { self.get_renewal_interval() };
        let request = HasTimedPin { version: key, duration: duration + margin };
        let is_pinned =
            router.call_group(key.file.group, &request, now + client.options().timeout).await?;
        let mut pins = self.pins.lock();
        if !is_pinned {
            pins.remove(&key);
        } else if !is_recent && let Some(pin) = pins.get_mut(&key) {
            pin.confirmation_time = now;
        }
        Ok(is_pinned.then_some(snapshot))
    }

    /// A full table may have entries whose pins an operator has released, so it checks a sample.
    async fn check_capacity(&self, client: &Client, key: VersionKey) -> Result<()> {
        let (router, deadline) = (client.router(), Instant::now() + client.options().timeout);
        for _ in 0..MAX_SAMPLED_PIN_COUNT {
            let version = {
                let pins = self.pins.lock();
                if pins.len() < self.max_pin_count || pins.contains_key(&key) {
                    return Ok(());
                }
                let index = router.pool().environment().generate_random() as usize % pins.len();
                *pins.keys().nth(index).expect("the index is below the length")
            };
            let request = HasTimedPin { version, duration: Duration::ZERO };
            if !router.call_group(version.file.group, &request, deadline).await?
                && self.pins.lock().remove(&version).is_some()
            {
                return Ok(());
            }
        }
        Err(format_error!(
            Unavailable,
            "the gateway has reached its limit of {} pinned versions",
            self.max_pin_count
        ))
    }

    pub(crate) fn remove_expired(&self) {
        let now = Instant::now();
        self.pins.lock().retain(|_, pin| pin.expiry_time > now);
    }

    pub(crate) fn count_pins(&self) -> usize {
        self.pins.lock().len()
    }
}
