//! The actions that watch and list versions, and that change how long they are retained.

use std::time::Duration;

use futures::StreamExt;
use piecelog_client::VersionSelector;
use piecelog_proto::{Result, Version, format_error};
use rand::Rng;

use super::{Actor, Handle};
use crate::{Call, Reply, Selector};

const WATCHED_VERSION_COUNT: usize = 3;
const MAX_HISTORY_BYTES: u64 = 64 << 10;

impl Actor<'_> {
    /// Returns a tag's TTL or a retention window, in whole milliseconds.
    pub(super) fn generate_lifetime(&mut self) -> Duration {
        Duration::from_millis(self.generate_length(10_000))
    }

    /// Stops at the first version that does not arrive within the mean pause.
    pub(super) async fn watch_versions(&mut self, handle: &Handle) -> Result<()> {
        let mut min_version = self.choose_version(handle, 2);
        let mut watch = handle.file.watch(VersionSelector::Latest, Version(min_version));
        for _ in 0..WATCHED_VERSION_COUNT {
            let future = async { watch.next().await.expect("a watch ends only after an error") };
            let call = Call::Watch { min_version };
            let event = self
                .session
                .record_call(&handle.target, call, future, |reached| reached.version.into());
            match tokio::time::timeout(self.session.options.mean_pause, event).await {
                Ok(result) => min_version = result?.version.0 + 1,
                Err(_) => break,
            }
        }
        Ok(())
    }

    /// A log that omits an acknowledged version is recorded as stating that it has expired.
    pub(super) async fn list_version(&mut self, handle: &Handle) -> Result<()> {
        let version = Version(self.choose_version(handle, 300));
        // Version 1 is also chosen when no version is known to exist.
        if version == Version(1) {
            return Ok(());
        }
        let future = async {
            let summary = handle.file.list_versions(Some(version.next()), 1).await?.pop();
            summary
                .filter(|summary| summary.version >= version)
                .ok_or_else(|| format_error!(VersionExpired, "the log omits version {version}"))
        };
        let call = Call::Log { selector: Selector::Version(version.0) };
        let result = self.session.record_call(&handle.target, call, future, |summary| {
            Reply::with_size(summary.version, summary.size)
        });
        result.await.map(drop)
    }

    pub(super) async fn change_retention(&mut self, handle: &Handle) -> Result<()> {
        let window = self.generate_lifetime();
        let history_bytes = self.rng.random_range(0..MAX_HISTORY_BYTES);
        let call = Call::SetRetention { retention_us: window.as_micros() as u64, history_bytes };
        let future = handle.file.set_retention(Some(window), Some(history_bytes));
        self.record_path_call(&handle.target.path, call, future).await
    }
}
