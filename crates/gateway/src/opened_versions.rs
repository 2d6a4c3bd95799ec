//! Keeps a range reader on the version that it opened, although it does not keep the redirect.
//!
//! Such a reader sends `HEAD`, and then requests ranges from the original URL. The gateway
//! remembers the version that the `HEAD` resolved:
//!
//! - In general a reader is one connection, and a later `HEAD` replaces its version.
//! - fsspec (aiohttp) spreads all of its open files over a pool of connections, so its reader is a
//!   whole IP address. If that address has opened no version of the URL, or several, a range
//!   cannot be attributed and is refused.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use axum::http::Uri;
use parking_lot::Mutex;
use piecelog_client::Result;
use piecelog_proto::format_error;
use tokio::time::Instant;

use crate::file_request::VersionKey;
use crate::server::Connection;

const MAX_ENTRY_COUNT: usize = 1 << 18;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reader {
    Connection(u64),
    ConnectionPool(IpAddr),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct OpenedUrl {
    reader: Reader,
    url: String,
}

impl OpenedUrl {
    pub(crate) fn new(connection: &Connection, user_agent: &str, uri: &Uri) -> Self {
        let reader = if user_agent.contains("aiohttp/") {
            Reader::ConnectionPool(connection.peer.ip())
        } else {
            Reader::Connection(connection.number)
        };
        Self { reader, url: uri.to_string() }
    }

    fn is_pooled(&self) -> bool {
        matches!(self.reader, Reader::ConnectionPool(_))
    }
}

struct OpenedVersion {
    /// The version of the latest `HEAD`.
    key: VersionKey,
    expiry_time: Instant,
    /// Until this time, the reader may also have another version open.
    ambiguous_until: Instant,
}

pub(crate) struct OpenedVersions {
    /// A version counts as open for this long after its last request.
    idle_timeout: Duration,
    entries: Mutex<BTreeMap<OpenedUrl, OpenedVersion>>,
}

impl OpenedVersions {
    pub(crate) fn new(idle_timeout: Duration) -> Self {
        Self { idle_timeout, entries: Mutex::default() }
    }

    pub(crate) fn record_version(&self, url: OpenedUrl, key: VersionKey) -> Result<()> {
        let now = Instant::now();
        let mut entries = self.entries.lock();
        let ambiguous_until = match entries.get(&url) {
            Some(previous) if url.is_pooled() && previous.key != key => previous.expiry_time,
            Some(previous) => previous.ambiguous_until,
            None if entries.len() < MAX_ENTRY_COUNT => now,
            None => {
                return Err(format_error!(
                    Unavailable,
                    "the gateway has reached its limit of {MAX_ENTRY_COUNT} opened URLs"
                ));
            }
        };
        let expiry_time = now + self.idle_timeout;
        entries.insert(url, OpenedVersion { key, expiry_time, ambiguous_until });
        Ok(())
    }

    /// Returns the version for a range request, or `None` if the request is independent.
    pub(crate) fn find_version(&self, url: &OpenedUrl) -> Result<Option<VersionKey>> {
        let mut entries = self.entries.lock();
        let now = Instant::now();
        match entries.get_mut(url) {
            Some(entry) if entry.ambiguous_until <= now => {
                entry.expiry_time = now + self.idle_timeout;
                Ok(Some(entry.key))
            }
            None if !url.is_pooled() => Ok(None),
            entry => Err(format_error!(
                Conflict,
                "this range could mix versions, because the client's address has opened {} of the \
                 file with HEAD; add ?version=NUMBER to the URL",
                if entry.is_some() { "several versions" } else { "no version" }
            )),
        }
    }

    pub(crate) fn remove_expired(&self) {
        let now = Instant::now();
        self.entries.lock().retain(|_, entry| entry.expiry_time > now);
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use piecelog_client::{FileId, FileKey, GroupId, Version};

    use super::*;

    const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

    fn build_key(version: u64) -> VersionKey {
        VersionKey { file: FileKey { group: GroupId(1), id: FileId(1) }, version: Version(version) }
    }

    fn build_url(reader: Reader) -> OpenedUrl {
        OpenedUrl { reader, url: "/files/grid".to_owned() }
    }

    #[test]
    fn connection_reads_the_version_of_its_last_head() {
        let opened = OpenedVersions::new(IDLE_TIMEOUT);
        let url = build_url(Reader::Connection(0));
        for key in [build_key(1), build_key(2)] {
            opened.record_version(url.clone(), key).unwrap();
            assert_eq!(opened.find_version(&url), Ok(Some(key)));
        }
        assert_eq!(opened.find_version(&build_url(Reader::Connection(1))), Ok(None));
    }

    #[tokio::test(start_paused = true)]
    async fn connection_pool_needs_exactly_one_open_version() {
        let opened = OpenedVersions::new(IDLE_TIMEOUT);
        let url = build_url(Reader::ConnectionPool(Ipv4Addr::LOCALHOST.into()));
        let open_and_read = |version| {
            opened.record_version(url.clone(), build_key(version)).unwrap();
            opened.find_version(&url).ok().flatten()
        };
        assert!(opened.find_version(&url).is_err());
        assert_eq!([1, 1].map(open_and_read), [Some(build_key(1)); 2]);
        tokio::time::advance(IDLE_TIMEOUT / 2).await;
        assert_eq!([2, 2].map(open_and_read), [None; 2]);
        tokio::time::advance(IDLE_TIMEOUT).await;
        opened.remove_expired();
        assert!(opened.find_version(&url).is_err());
        assert_eq!(open_and_read(2), Some(build_key(2)));
    }
}
