//! The leases, interests and notices of the caches, in one term of the leader. It does no I/O.
//!
//! See [`piecelog_proto::namespace::OpenCache`] and the other requests for the protocol.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use futures::future::join_all;
use piecelog_namespace::{DirectoryTree, MAX_EVENT_COUNT, Namespace};
use piecelog_proto::InodeId;
use piecelog_proto::namespace::{
    CACHE_EXPIRY_DURATION, CacheId, CacheNotice, EntryKey, EntryKind, NamespaceEvent, WatchResult,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

/// Beyond this many interests of all caches together, no further inode is cached.
const MAX_INTEREST_COUNT: usize = 1 << 22;
/// The acknowledged count of a cache that its client has closed.
const CLOSED_COUNT: u64 = u64::MAX;

pub(super) struct CacheLeases {
    /// The notices cover all events up to this revision.
    revision: u64,
    leases: BTreeMap<CacheId, Lease>,
    interests: BTreeSet<(InodeId, CacheId)>,
    /// The caches that may still show an earlier state of each inode.
    outdated_by_inode: BTreeMap<InodeId, OutdatedCaches>,
    /// The caches that may show an earlier state of any inode, such as those of an earlier leader.
    unknown_caches: OutdatedCaches,
}

struct Lease {
    expiry: Instant,
    /// False once the lease only waits for its expiry.
    is_renewable: bool,
    interests: BTreeSet<InodeId>,
    /// The unacknowledged notices, each with the expiry that the lease had without it.
    notices: VecDeque<(CacheNotice, Instant)>,
    issued_count: watch::Sender<u64>,
    acknowledged_count: watch::Sender<u64>,
}

/// The notice that each of some caches has yet to apply.
#[derive(Clone, Default)]
pub(super) struct OutdatedCaches(BTreeMap<CacheId, PendingNotice>);

#[derive(Clone)]
struct PendingNotice {
    notice_count: u64,
    acknowledged_count: watch::Receiver<u64>,
    /// Each later renewal carries the notice, so a client that lacks it cannot use its cache after this.
    deadline: Instant,
}

/// What the events of one step mean for one cache.
#[derive(Default)]
struct Effects {
    updated_inodes: BTreeSet<InodeId>,
    updated_entries: BTreeSet<EntryKey>,
    ended_interests: BTreeSet<InodeId>,
}

impl CacheLeases {
    /// `namespace` must have all commands of earlier terms.
    pub(super) fn new(namespace: &Namespace, now: Instant) -> Self {
        let leases = namespace.caches.iter().map(|&cache| (cache, Lease::new(now)));
        let mut leases = Self {
            revision: namespace.tree.get_revision(),
            leases: leases.collect(),
            interests: BTreeSet::new(),
            outdated_by_inode: BTreeMap::new(),
            unknown_caches: OutdatedCaches::default(),
        };
        leases.end_all_leases();
        leases
    }

    pub(super) fn count_leases(&self) -> usize {
        self.leases.len()
    }

    pub(super) fn open_lease(&mut self, cache: CacheId, now: Instant) {
        self.leases.insert(cache, Lease::new(now));
    }

    /// Returns the number of the notices so far, or `None` if the lease has ended.
    pub(super) fn acknowledge_notices(
        &mut self,
        cache: CacheId,
        notice_count: u64,
    ) -> Option<watch::Receiver<u64>> {
        let lease = self.leases.get_mut(&cache).filter(|lease| lease.is_renewable)?;
        let (old_count, issued_count) = lease.get_counts();
        let notice_count = notice_count.clamp(old_count, issued_count);
        lease.notices.drain(..(notice_count - old_count) as usize);
        lease.acknowledged_count.send_replace(notice_count);
        Some(lease.issued_count.subscribe())
    }

    /// Returns the notices after `notice_count`. A majority must have confirmed the leadership after
    /// `receipt_time`, at which the request arrived.
    pub(super) fn renew_lease(
        &mut self,
        cache: CacheId,
        notice_count: u64,
        receipt_time: Instant,
    ) -> Option<Vec<CacheNotice>> {
        let lease = self.leases.get_mut(&cache).filter(|lease| lease.is_renewable)?;
        if notice_count != lease.get_counts().0 {
            return None;
        }
        lease.expiry = lease.expiry.max(receipt_time + CACHE_EXPIRY_DURATION);
        Some(lease.notices.iter().map(|(notice, _)| notice.clone()).collect())
    }

    pub(super) fn close_lease(&mut self, cache: CacheId) {
        let Some(lease) = self.leases.remove(&cache) else { return };
        lease.acknowledged_count.send_replace(CLOSED_COUNT);
        for id in lease.interests {
            self.interests.remove(&(id, cache));
        }
    }

    /// Closes the expired leases, and frees what no response has to wait for any longer.
    pub(super) fn expire_leases(&mut self, now: Instant) {
        let mut expired_caches = Vec::new();
        for (&cache, lease) in &mut self.leases {
            lease.is_renewable &= lease.notices.front().is_none_or(|&(_, deadline)| now < deadline);
            expired_caches.extend((lease.expiry <= now).then_some(cache));
        }
        for cache in expired_caches {
            self.close_lease(cache);
        }
        self.unknown_caches.remove_current_caches(now);
        self.outdated_by_inode.retain(|_, outdated| {
            outdated.remove_current_caches(now);
            !outdated.0.is_empty()
        });
    }

    pub(super) fn has_lease(&self, cache: CacheId) -> bool {
        self.leases.contains_key(&cache)
    }

    /// Returns the number of the notices so far, or `None` if `cache` must not store the inode `id`.
    pub(super) fn add_interest(&mut self, cache: CacheId, id: InodeId) -> Option<u64> {
        let lease = self.leases.get_mut(&cache).filter(|lease| lease.is_renewable)?;
        if self.interests.len() >= MAX_INTEREST_COUNT {
            return None;
        }
        lease.interests.insert(id);
        self.interests.insert((id, cache));
        Some(lease.get_counts().1)
    }

    /// Returns the caches that must apply a notice before a response may depend on the `list_inodes`.
    pub(super) fn find_outdated_caches(
        &self,
        list_inodes: impl FnOnce() -> Vec<InodeId>,
        now: Instant,
    ) -> OutdatedCaches {
        let mut outdated = self.unknown_caches.clone();
        if !self.outdated_by_inode.is_empty() {
            let lists = list_inodes().into_iter().filter_map(|id| self.outdated_by_inode.get(&id));
            lists.for_each(|other| outdated.merge(other));
        }
        outdated.remove_current_caches(now);
        outdated
    }

    /// Issues the notices for the changes up to `tree`, at most one for each cache.
    pub(super) fn issue_notices(&mut self, tree: &DirectoryTree, now: Instant) {
        let revision = std::mem::replace(&mut self.revision, tree.get_revision());
        if revision == self.revision || self.leases.is_empty() {
            return;
        }
        let WatchResult::Events { events, .. } = tree.list_events(revision, MAX_EVENT_COUNT + 1)
        else {
            return self.end_all_leases();
        };
        let mut effects = BTreeMap::new();
        for events in events.chunk_by(|left, right| left.revision == right.revision) {
            self.record_effects(events, tree, &mut effects, now);
        }
        for (cache, effects) in effects {
            let lease = self.leases.get_mut(&cache).expect("an interest has a lease");
            let notice = effects.build_notice(tree);
            for id in &notice.ended_interests {
                lease.interests.remove(id);
                self.interests.remove(&(*id, cache));
            }
            lease.notices.push_back((notice, lease.expiry));
            lease.issued_count.send_modify(|count| *count += 1);
        }
    }

    /// Adds the `events` of one revision to `effects`.
    fn record_effects(
        &mut self,
        events: &[NamespaceEvent],
        tree: &DirectoryTree,
        effects: &mut BTreeMap<CacheId, Effects>,
        now: Instant,
    ) {
        // If another entry covered the inode before, a later event of this step names it.
        let entries =
            Vec::from_iter(events.iter().flat_map(|event| {
                event.change.list_entries().into_iter().chain(
                    tree.get_entry(event.inode).filter(|_| event.kind != EntryKind::Directory),
                )
            }));
        let inodes = events.iter().map(|event| event.inode);
        let inodes = BTreeSet::from_iter(inodes.chain(entries.iter().map(|entry| entry.directory)));
        let interests = inodes.iter().flat_map(|&id| {
            self.interests.range((id, CacheId(0))..=(id, CacheId(u64::MAX))).copied()
        });
        let interests = Vec::from_iter(interests);
        // The change follows the earlier ones of its inodes, so it must not appear before them.
        let mut outdated = self.find_outdated_caches(|| inodes.iter().copied().collect(), now);
        for &(_, cache) in &interests {
            let lease = &self.leases[&cache];
            outdated.0.insert(cache, lease.await_count(lease.get_counts().1 + 1));
        }
        // An update shows the change at once, which is right only if no other cache can contradict it.
        let is_update = outdated.0.keys().all(|&cache| Some(cache) == events[0].author);
        for (id, cache) in interests {
            let effects = effects.entry(cache).or_default();
            if is_update {
                effects.updated_inodes.insert(id);
                let own_entries = entries.iter().filter(|entry| entry.directory == id);
                effects.updated_entries.extend(own_entries.map(|&entry| entry.clone()));
            } else {
                effects.ended_interests.insert(id);
            }
        }
        if !outdated.0.is_empty() {
            self.outdated_by_inode.extend(inodes.into_iter().map(|id| (id, outdated.clone())));
        }
    }

    fn end_all_leases(&mut self) {
        for (&cache, lease) in &mut self.leases {
            lease.is_renewable = false;
            self.unknown_caches.0.insert(cache, lease.await_count(CLOSED_COUNT));
        }
    }
}

impl Lease {
    fn new(now: Instant) -> Self {
        Self {
            expiry: now + CACHE_EXPIRY_DURATION,
            is_renewable: true,
            interests: BTreeSet::new(),
            notices: VecDeque::new(),
            issued_count: watch::Sender::new(0),
            acknowledged_count: watch::Sender::new(0),
        }
    }

    /// Returns the numbers of the acknowledged notices and of all notices.
    #[expect(clippy::disallowed_methods, reason = "the guard is released at once")]
    fn get_counts(&self) -> (u64, u64) {
        let acknowledged_count = *self.acknowledged_count.borrow();
        (acknowledged_count, acknowledged_count + self.notices.len() as u64)
    }

    fn await_count(&self, notice_count: u64) -> PendingNotice {
        let acknowledged_count = self.acknowledged_count.subscribe();
        PendingNotice { notice_count, acknowledged_count, deadline: self.expiry }
    }
}

impl OutdatedCaches {
    /// Waits until none of the caches can show an earlier state, whether or not this node still leads.
    pub(super) async fn wait_until_current(self) {
        let wait_for_cache = async |mut pending: PendingNotice| {
            let notice_count = pending.notice_count;
            let acknowledgement = async {
                if pending
                    .acknowledged_count
                    .wait_for(|&count| count >= notice_count)
                    .await
                    .map(drop)
                    .is_err()
                {
                    sleep_until(pending.deadline).await;
                }
            };
            let _ = timeout_at(pending.deadline, acknowledgement).await;
        };
        join_all(Vec::from_iter(self.0.into_values().map(wait_for_cache))).await;
    }

    fn merge(&mut self, other: &Self) {
        for (&cache, pending) in &other.0 {
            if self.0.get(&cache).is_none_or(|own| own.notice_count < pending.notice_count) {
                self.0.insert(cache, pending.clone());
            }
        }
    }

    fn remove_current_caches(&mut self, now: Instant) {
        self.0.retain(|_, pending| {
            now < pending.deadline && *pending.acknowledged_count.borrow() < pending.notice_count
        });
    }
}

impl Effects {
    fn build_notice(mut self, tree: &DirectoryTree) -> CacheNotice {
        let mut inodes = Vec::new();
        for id in self.updated_inodes {
            match tree.look_up(&id.into()) {
                Ok(inode) if !self.ended_interests.contains(&id) => inodes.push(inode),
                _ => drop(self.ended_interests.insert(id)),
            }
        }
        let entries = self.updated_entries.into_iter();
        let entries = entries.filter(|entry| !self.ended_interests.contains(&entry.directory));
        let entries = entries.map(|entry| (entry.clone(), tree.find_child(&entry))).collect();
        CacheNotice { inodes, entries, ended_interests: self.ended_interests.into_iter().collect() }
    }
}
