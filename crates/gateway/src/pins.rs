//! Keeps versions pinned between requests, so that a reader may reconnect at any time.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_client::{Client, Result, Snapshot, VersionSelector};
use piecelog_proto::format_error;
use tokio::time::Instant;

use crate::file_request::{FileRequest, VersionKey};

const MAX_PIN_COUNT: usize = 65_536;

struct Pin {
    snapshot: Snapshot,
    expiry_time: Instant,
}

impl Pin {
    fn extend(&mut self, duration: Duration) -> Snapshot {
        self.expiry_time = self.expiry_time.max(Instant::now() + duration);
        self.snapshot.clone()
    }
}

#[derive(Default)]
pub(crate) struct PinTable {
    pins: Mutex<BTreeMap<VersionKey, Pin>>,
}

impl PinTable {
    /// Resolves `request`, and keeps its version pinned for at least `duration` from now.
    pub(crate) async fn pin_version(
        &self,
        client: &Client,
        request: &FileRequest,
        duration: Duration,
    ) -> Result<(VersionKey, Snapshot)> {
        let find_pin = |file| match request.selector {
            VersionSelector::Number(version) => {
                let key = VersionKey { file, version };
                Some((key, self.pins.lock().get_mut(&key)?.extend(duration)))
            }
            _ => None,
        };
        if let Some(pinned) = request.key.and_then(find_pin) {
            return Ok(pinned);
        }
        let file = request.open_file(client).await?;
        if let Some(pinned) = find_pin(file.key()) {
            return Ok(pinned);
        }
        let snapshot = file.pin(request.selector.clone()).await?;
        let key = VersionKey { file: file.key(), version: snapshot.version() };
        Ok((key, self.insert_pin(key, snapshot, duration)?))
    }

    fn insert_pin(
        &self,
        key: VersionKey,
        snapshot: Snapshot,
        duration: Duration,
    ) -> Result<Snapshot> {
        let mut pins = self.pins.lock();
        if pins.len() >= MAX_PIN_COUNT && !pins.contains_key(&key) {
            return Err(format_error!(
                Unavailable,
                "the gateway has reached its limit of {MAX_PIN_COUNT} pinned versions"
            ));
        }
        Ok(pins
            .entry(key)
            .or_insert(Pin { snapshot, expiry_time: Instant::now() })
            .extend(duration))
    }

    pub(crate) fn remove_expired(&self) {
        let now = Instant::now();
        self.pins.lock().retain(|_, pin| pin.expiry_time > now);
    }

    pub(crate) fn count_pins(&self) -> usize {
        self.pins.lock().len()
    }
}
