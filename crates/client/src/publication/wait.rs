//! Waits for versions and tags with long polls, which the leader answers as soon as one appears.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use piecelog_proto::log::VersionSelector;
use piecelog_proto::publication::{ReachedVersion, WaitForVersion};
use piecelog_proto::{Result, RpcError, Version, format_error};
use piecelog_rpc::CallError;
use tokio::time::Instant;

use crate::{File, MAX_TIMEOUT};

/// The time that the last poll of a wait gets for its response, including a leader failover.
pub(crate) const RESPONSE_ALLOWANCE: Duration = Duration::from_secs(2);

/// Increasing versions of a file. The stream ends only after an error.
pub type Watch = BoxStream<'static, Result<ReachedVersion>>;

impl File {
    /// Waits until `selector` selects a version, or fails with `WaitTimeout` after `timeout`.
    /// An outage gives `Unavailable` only then. A version number is reached even if it has expired.
    /// One that a recovery has skipped gives `VersionExpired` once the file has passed it.
    pub async fn wait_for_version(
        &self,
        selector: VersionSelector,
        timeout: Option<Duration>,
    ) -> Result<Version> {
        Ok(self.wait_for_min_version(selector, Version(0), timeout).await?.version)
    }

    /// Streams the versions that `selector` selects, from `min_version` on. Versions that appear
    /// before the consumer asks for the next one coalesce. To resume, pass the last version plus 1.
    pub fn watch(&self, selector: VersionSelector, min_version: Version) -> Watch {
        let state = (self.clone(), selector, min_version);
        stream::try_unfold(state, async |(file, selector, min_version)| {
            let reached = file.wait_for_min_version(selector.clone(), min_version, None).await?;
            Ok(Some((reached, (file, selector, reached.version.next()))))
        })
        .boxed()
    }

    async fn wait_for_min_version(
        &self,
        selector: VersionSelector,
        min_version: Version,
        timeout: Option<Duration>,
    ) -> Result<ReachedVersion> {
        let timeout = timeout.unwrap_or(MAX_TIMEOUT).min(MAX_TIMEOUT);
        self.wait_until(selector, min_version, Instant::now() + timeout, timeout).await
    }

    /// Fails with `WaitTimeout` at `end_time`. That error names `timeout`.
    pub(super) async fn wait_until(
        &self,
        selector: VersionSelector,
        min_version: Version,
        end_time: Instant,
        timeout: Duration,
    ) -> Result<ReachedVersion> {
        let session = &self.session;
        let poll_timeout = session.get_poll_timeout();
        let mut request = WaitForVersion { file: self.key, selector, min_version, poll_timeout };
        loop {
            request.poll_timeout = poll_timeout.min(end_time - Instant::now());
            let deadline = (session.compute_deadline() + poll_timeout)
                .min(end_time.max(Instant::now()) + RESPONSE_ALLOWANCE);
            let result = session.router.poll_group(self.key.group, &request, deadline).await;
            if should_repeat_poll(&result, deadline, Some(end_time)) {
                continue;
            }
            if let Some(reached) = result? {
                session.observe_version(self.key, reached.status.version);
                return Ok(reached);
            }
            if Instant::now() >= end_time {
                let subject = describe_selector(&request.selector);
                return Err(format_error!(
                    WaitTimeout,
                    "{subject} did not appear within {timeout:?}"
                ));
            }
        }
    }
}

/// Returns whether a long poll has had no answer by `deadline`, and its wait must continue: because
/// `end_time` has not come, or because this process was suspended beyond `deadline`.
pub(crate) fn should_repeat_poll<T>(
    result: &Result<T, CallError>,
    deadline: Instant,
    end_time: Option<Instant>,
) -> bool {
    use RpcError::{Failed, LeaseEnded, ResultExpired};
    let now = Instant::now();
    !matches!(result, Ok(_) | Err(CallError { error: Failed(_) | LeaseEnded | ResultExpired, .. }))
        && (end_time.is_none_or(|end_time| now < end_time) || now > deadline + RESPONSE_ALLOWANCE)
}

fn describe_selector(selector: &VersionSelector) -> String {
    match selector {
        VersionSelector::Latest => "a new version".to_owned(),
        VersionSelector::Number(version) => format!("version {version}"),
        VersionSelector::Tag(name) => format!("tag {name:?}"),
    }
}
