//! What a cache has under one lease, and the rules for using it. It does no I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use piecelog_proto::InodeId;
use piecelog_proto::namespace::{
    CACHE_LEASE_DURATION, CacheFill, CacheId, CacheNotice, EntryKey, EntrySelection, Inode,
    InodeDetails, ResolvedInode,
};
use tokio::time::Instant;

/// A moment on both clocks. Only the wall clock advances while a machine is suspended.
#[derive(Clone, Copy)]
pub(super) struct Timestamp {
    pub(super) instant: Instant,
    pub(super) unix_ms: u64,
}

pub(super) struct Content {
    pub(super) id: CacheId,
    /// The number of the applied notices.
    pub(super) notice_count: u64,
    /// When the last request that has renewed the lease was sent.
    pub(super) renewal_time: Timestamp,
    interests: BTreeMap<InodeId, Interest>,
    /// The number of the inodes and names in `interests`.
    pub(super) item_count: usize,
    /// Each with the revision of its inode, so no notice concerns them.
    details: BTreeMap<InodeId, (u64, Arc<InodeDetails>)>,
}

pub(super) struct Interest {
    pub(super) inode: ResolvedInode,
    /// The known names. `None` is one that does not exist.
    entries: BTreeMap<Arc<str>, Option<Inode>>,
    /// No other name up to this one exists, or no other at all if it is `None`.
    listed_until: Option<String>,
}

/// The details of one inode count as one item for each of this many bytes.
const ITEM_BYTES: usize = 128;

impl Content {
    pub(super) fn new(id: CacheId, renewal_time: Timestamp) -> Self {
        let (interests, details) = Default::default();
        Self { id, notice_count: 0, renewal_time, interests, item_count: 0, details }
    }

    /// Returns whether the content is the latest complete state at `now`.
    pub(super) fn is_valid(&self, now: Timestamp) -> bool {
        let elapsed_ms = now.unix_ms.saturating_sub(self.renewal_time.unix_ms);
        now.instant < self.renewal_time.instant + CACHE_LEASE_DURATION
            && u128::from(elapsed_ms) < CACHE_LEASE_DURATION.as_millis()
    }

    pub(super) fn find_interest(&self, id: InodeId) -> Option<&Interest> {
        self.interests.get(&id)
    }

    /// Returns `None` if it is unknown whether the entry exists.
    pub(super) fn find_entry(&self, key: &EntryKey) -> Option<Option<Inode>> {
        let interest = self.interests.get(&key.directory)?;
        interest.entries.get(&key.name).copied().or(interest.is_listed(&key.name).then_some(None))
    }

    pub(super) fn find_details(&self, inode: &Inode) -> Option<Arc<InodeDetails>> {
        let (revision, details) = self.details.get(&inode.id)?;
        (*revision == inode.revision).then(|| details.clone())
    }

    pub(super) fn store_details(&mut self, inode: &Inode, details: Arc<InodeDetails>) {
        let count_items = |details: &InodeDetails| {
            let values = details.extended_attributes.iter();
            let byte_count: usize = values.map(|(name, value)| name.len() + value.len()).sum();
            1 + (byte_count + details.link_target.as_ref().map_or(0, String::len)) / ITEM_BYTES
        };
        self.item_count += count_items(&details);
        let old = self.details.insert(inode.id, (inode.revision, details));
        self.item_count -= old.map_or(0, |(_, details)| count_items(&details));
    }

    /// Stores the response to a request of this lease, unless an applied notice may be newer.
    pub(super) fn store_fill(&mut self, selection: &EntrySelection, fill: &CacheFill) {
        if fill.notice_count < Some(self.notice_count) {
            return;
        }
        let interest = self.interests.entry(fill.inode.inode.id).or_insert_with(|| {
            self.item_count += 1;
            Interest {
                inode: fill.inode,
                entries: BTreeMap::new(),
                listed_until: Some(String::new()),
            }
        });
        let old_count = interest.entries.len();
        let entries = fill.entries.iter().map(|(name, inode)| (name.as_str().into(), Some(*inode)));
        interest.entries.extend(entries);
        match selection {
            // The notices have kept the earlier pages current.
            EntrySelection::After(name) if !interest.is_listed(name) => {}
            _ if fill.is_complete => interest.listed_until = None,
            EntrySelection::After(_) => {
                if let (Some(listed), Some((last, _))) =
                    (&mut interest.listed_until, fill.entries.last())
                {
                    *listed = last.max(listed).clone();
                }
            }
            EntrySelection::Name(name) => {
                interest.entries.entry(name.as_str().into()).or_default();
            }
            EntrySelection::Nothing => {}
        }
        self.item_count += interest.entries.len() - old_count;
    }

    /// Returns whether an entry may have ended, or may end without a further notice.
    pub(super) fn apply_notice(&mut self, notice: CacheNotice) -> bool {
        let mut may_end_entry = !notice.ended_interests.is_empty();
        self.notice_count += 1;
        for inode in notice.inodes {
            self.interests.entry(inode.inode.id).and_modify(|interest| interest.inode = inode);
        }
        for (EntryKey { directory, name }, inode) in notice.entries {
            let Some(interest) = self.interests.get_mut(&directory) else { continue };
            let old_count = interest.entries.len();
            let old_inode = match inode {
                Some(_) => interest.entries.insert(name, inode),
                None => interest.entries.remove(&name),
            };
            may_end_entry |=
                old_inode.flatten().is_some_and(|old| Some(old.id) != inode.map(|new| new.id));
            self.item_count = self.item_count + interest.entries.len() - old_count;
        }
        for id in notice.ended_interests {
            self.item_count -= self.interests.remove(&id).map_or(0, |old| 1 + old.entries.len());
        }
        may_end_entry
    }
}

impl Interest {
    /// Returns `None` unless all entries are known.
    pub(super) fn list_entries(&self) -> Option<Vec<(String, Inode)>> {
        let entries =
            self.entries.iter().filter_map(|(name, inode)| Some((name.to_string(), (*inode)?)));
        self.listed_until.is_none().then(|| entries.collect())
    }

    fn is_listed(&self, name: &str) -> bool {
        self.listed_until.as_deref().is_none_or(|last| name <= last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fill_that_a_notice_has_overtaken_is_not_stored() {
        let mut content =
            Content::new(CacheId(1), Timestamp { instant: Instant::now(), unix_ms: 0 });
        let inode = ResolvedInode {
            inode: Inode::new_root(0),
            parent: None,
            rename_revision: 0,
            earlier_version: None,
        };
        let key = EntryKey::new(InodeId::ROOT, "new");
        content.apply_notice(CacheNotice {
            ended_interests: vec![InodeId::ROOT],
            ..Default::default()
        });
        for (notice_count, expected) in [(None, None), (Some(0), None), (Some(1), Some(None))] {
            let fill = CacheFill { notice_count, inode, entries: Vec::new(), is_complete: true };
            content.store_fill(&EntrySelection::Nothing, &fill);
            assert_eq!(content.find_entry(&key), expected);
        }
    }
}
