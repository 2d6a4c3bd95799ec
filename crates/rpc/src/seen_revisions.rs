//! The highest revision of each Raft group that any response has shown to a client.
//!
//! A revision counts the changes of names: of the namespace in the root group, and of tags in a log
//! group. A stale request passes it on, so that its answer is no older than any earlier one (P3).
//! The table has no lock, so a forked child can always read that of its parent.

use std::sync::atomic::{AtomicU64, Ordering};

use once_cell::race::OnceBox;
use piecelog_proto::GroupId;

const GROUPS_PER_PAGE: usize = 256;
const PAGE_COUNT: usize = (u16::MAX as usize + 1) / GROUPS_PER_PAGE;

pub struct SeenRevisions([OnceBox<[AtomicU64; GROUPS_PER_PAGE]>; PAGE_COUNT]);

impl Default for SeenRevisions {
    fn default() -> Self {
        Self([const { OnceBox::new() }; PAGE_COUNT])
    }
}

impl SeenRevisions {
    pub fn get_revision(&self, group: GroupId) -> u64 {
        let index = usize::from(group.0);
        let page = self.0[index / GROUPS_PER_PAGE].get();
        page.map_or(0, |page| page[index % GROUPS_PER_PAGE].load(Ordering::Relaxed))
    }

    pub fn record_revision(&self, group: GroupId, revision: u64) {
        if revision > self.get_revision(group) {
            let index = usize::from(group.0);
            let page = self.0[index / GROUPS_PER_PAGE]
                .get_or_init(|| Box::new([const { AtomicU64::new(0) }; GROUPS_PER_PAGE]));
            page[index % GROUPS_PER_PAGE].fetch_max(revision, Ordering::Relaxed);
        }
    }

    /// Omits the groups whose revision is 0.
    pub fn list_revisions(&self) -> Vec<(GroupId, u64)> {
        let pages = (0..PAGE_COUNT).filter(|&page| self.0[page].get().is_some());
        let indexes = pages.flat_map(|page| page * GROUPS_PER_PAGE..(page + 1) * GROUPS_PER_PAGE);
        let groups = indexes.map(|index| GroupId(index as u16));
        let revisions = groups.map(|group| (group, self.get_revision(group)));
        revisions.filter(|&(_, revision)| revision > 0).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_group_keeps_its_highest_revision() {
        let seen = SeenRevisions::default();
        for (group, revision) in [(0, 7), (256, 9), (u16::MAX, 1), (0, 6), (1, 0), (256, 10)] {
            seen.record_revision(GroupId(group), revision);
        }
        let expected = [(GroupId(0), 7), (GroupId(256), 10), (GroupId(u16::MAX), 1)];
        assert_eq!(seen.list_revisions(), expected);
    }
}
