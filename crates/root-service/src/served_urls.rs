//! Which version each gateway URL has served, so that no gateway gives a range reader another.
//!
//! A reader may pause for any time, so a URL must never look new again. A Bloom filter therefore
//! holds every URL, and a bounded map holds the version of those that have served only one. A false
//! positive or an eviction makes a URL count as having served several versions, which is safe.

use imbl::OrdMap;
use piecelog_proto::gateway::{RecordServedVersion, VersionKey};

const MAX_VERSION_COUNT: usize = 1 << 18;
/// With four bits per URL, the false positive rate is 1e-5 at one million URLs and 4% at ten.
const FILTER_BIT_COUNT: u32 = 1 << 26;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct ServedUrls {
    /// The words of the Bloom filter that are not zero, by index.
    pub(super) filter_words: OrdMap<u32, u64>,
    /// By URL digest.
    pub(super) only_versions: OrdMap<u128, VersionKey>,
}

impl ServedUrls {
    /// Returns the response to `request`, or `None` if the request would change the state.
    pub(super) fn find_response(
        &self,
        request: &RecordServedVersion,
    ) -> Option<Option<VersionKey>> {
        match self.only_versions.get(&request.url_digest) {
            Some(&version) => {
                (request.only_if_first || version == request.version).then_some(Some(version))
            }
            None => self.may_contain(request.url_digest).then_some(None),
        }
    }

    pub(super) fn record_version(&mut self, request: &RecordServedVersion) -> Option<VersionKey> {
        if let Some(response) = self.find_response(request) {
            return response;
        }
        let digest = request.url_digest;
        if self.only_versions.remove(&digest).is_some() {
            return None;
        }
        for (index, mask) in list_filter_bits(digest) {
            *self.filter_words.entry(index).or_default() |= mask;
        }
        if self.only_versions.len() >= MAX_VERSION_COUNT {
            // Digests are uniform, so this is random eviction.
            let successor = self.only_versions.range(digest..).chain(&self.only_versions).next();
            let (&evicted_digest, _) = successor.expect("a full map has an entry");
            self.only_versions.remove(&evicted_digest);
        }
        self.only_versions.insert(digest, request.version);
        Some(request.version)
    }

    fn may_contain(&self, digest: u128) -> bool {
        list_filter_bits(digest)
            .all(|(index, mask)| self.filter_words.get(&index).is_some_and(|word| word & mask != 0))
    }
}

/// Returns the word index and the mask of each bit of `digest` in the Bloom filter.
fn list_filter_bits(digest: u128) -> impl Iterator<Item = (u32, u64)> {
    let bits = [0, 32, 64, 96].map(|shift| (digest >> shift) as u32 % FILTER_BIT_COUNT);
    bits.into_iter().map(|bit| (bit / u64::BITS, 1 << (bit % u64::BITS)))
}

#[cfg(test)]
pub(super) mod tests {
    use piecelog_proto::{FileId, FileKey, GroupId, Version};

    use super::*;

    pub fn create_request(url_index: usize, version: u64) -> RecordServedVersion {
        let file = FileKey { group: GroupId(1), id: FileId(1) };
        RecordServedVersion {
            url_digest: (url_index as u128).wrapping_mul(0x9e3779b97f4a7c15_f39cc0605cedc835),
            version: VersionKey { file, version: Version(version) },
            only_if_first: true,
        }
    }

    #[test]
    fn url_has_one_version_until_it_serves_another() {
        let mut urls = ServedUrls::default();
        for (version, only_if_first, expected) in [
            (1, true, Some(1)),
            (2, true, Some(1)),
            (1, false, Some(1)),
            (2, false, None),
            (1, true, None),
            (2, false, None),
        ] {
            let request = RecordServedVersion { only_if_first, ..create_request(7, version) };
            assert_eq!(urls.record_version(&request).map(|key| key.version.0), expected);
        }
    }

    #[test]
    fn evicted_url_does_not_look_new() {
        let (mut urls, url_count) = (ServedUrls::default(), MAX_VERSION_COUNT + 100);
        for index in 0..url_count {
            assert!(urls.record_version(&create_request(index, 1)).is_some());
        }
        assert_eq!(urls.only_versions.len(), MAX_VERSION_COUNT);
        for request in (0..url_count).map(|index| create_request(index, 2)) {
            assert_ne!(urls.record_version(&request), Some(request.version));
        }
    }
}
