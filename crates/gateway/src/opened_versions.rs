//! Keeps a range reader on the version that it began with, although it does not keep the redirect.
//!
//! A reader may pause, reconnect or share a connection pool, so only its IP address identifies it.
//! The gateway remembers which version of a URL each address has received, and never gives a range
//! of another one. Entries never expire, because a reader may pause for any time.

use std::collections::BTreeMap;
use std::net::IpAddr;

use parking_lot::Mutex;

use crate::file_request::VersionKey;

const MAX_ENTRY_COUNT: usize = 1 << 18;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct OpenedUrl {
    pub(crate) address: IpAddr,
    pub(crate) url: String,
}

enum OpenedVersion {
    /// `head_connection` is the number of the connection that sent the latest `HEAD`.
    Unique { key: VersionKey, head_connection: Option<u64> },
    /// The address has received several versions, so a range could belong to any of them.
    Ambiguous,
}

#[derive(Default)]
pub(crate) struct OpenedVersions {
    entries: Mutex<BTreeMap<OpenedUrl, OpenedVersion>>,
}

impl OpenedVersions {
    /// Records the version of a `HEAD` or of a request for the whole file.
    pub(crate) fn record_version(
        &self,
        url: OpenedUrl,
        key: VersionKey,
        head_connection: Option<u64>,
    ) {
        let mut entries = self.entries.lock();
        let is_full = entries.len() >= MAX_ENTRY_COUNT;
        match entries.get_mut(&url) {
            Some(OpenedVersion::Unique { key: opened_key, head_connection: previous })
                if *opened_key == key =>
            {
                *previous = head_connection.or(*previous);
            }
            Some(entry) => *entry = OpenedVersion::Ambiguous,
            None if is_full => {}
            None => _ = entries.insert(url, OpenedVersion::Unique { key, head_connection }),
        }
    }

    /// Returns whether `key` is the only version of `url`, which it becomes if `url` is new.
    pub(crate) fn admit_range(&self, url: OpenedUrl, key: VersionKey) -> bool {
        let mut entries = self.entries.lock();
        if entries.len() >= MAX_ENTRY_COUNT && !entries.contains_key(&url) {
            return false;
        }
        let entry =
            entries.entry(url).or_insert(OpenedVersion::Unique { key, head_connection: None });
        matches!(entry, OpenedVersion::Unique { key: opened_key, .. } if *opened_key == key)
    }

    /// Returns the only version of `url` and the connection that opened it with `HEAD`.
    pub(crate) fn find_head(&self, url: &OpenedUrl) -> Option<(VersionKey, u64)> {
        match *self.entries.lock().get(url)? {
            OpenedVersion::Unique { key, head_connection } => Some((key, head_connection?)),
            OpenedVersion::Ambiguous => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use piecelog_client::{FileId, FileKey, GroupId, Version};

    use super::*;

    fn build_key(version: u64) -> VersionKey {
        VersionKey { file: FileKey { group: GroupId(1), id: FileId(1) }, version: Version(version) }
    }

    fn build_url(index: usize) -> OpenedUrl {
        OpenedUrl { address: Ipv4Addr::LOCALHOST.into(), url: format!("/files/{index}") }
    }

    #[test]
    fn ranges_get_only_the_first_version() {
        let opened = OpenedVersions::default();
        let admit_version = |version| opened.admit_range(build_url(0), build_key(version));
        assert_eq!([1, 2, 1].map(admit_version), [true, false, true]);
        opened.record_version(build_url(0), build_key(1), Some(7));
        assert_eq!(opened.find_head(&build_url(0)), Some((build_key(1), 7)));
        opened.record_version(build_url(0), build_key(2), Some(7));
        assert_eq!(opened.find_head(&build_url(0)), None);
        assert_eq!([1, 2].map(admit_version), [false; 2]);
    }

    #[test]
    fn full_table_refuses_ranges_of_new_urls() {
        let opened = OpenedVersions::default();
        for index in 0..=MAX_ENTRY_COUNT {
            opened.record_version(build_url(index), build_key(1), None);
        }
        assert!(opened.admit_range(build_url(0), build_key(1)));
        assert!(!opened.admit_range(build_url(MAX_ENTRY_COUNT), build_key(2)));
    }
}
