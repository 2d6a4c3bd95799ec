//! The table of containers, with totals and rankings that follow its changes.
//!
//! A large disk has hundreds of thousands of sealed volumes, of which few change. Every mutable access
//! queues its container, and [`read_inventory`] accounts only for the queued ones.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Index;
use std::sync::Arc;

use parking_lot::MutexGuard;
use tokio::time::Instant;

use crate::catalog::{Container, ITEMS_PER_LOCK, SharedCatalog};
use crate::cleaning_policy::{ReuseRank, TrimRank, rank_for_reuse, rank_for_trimming};
use crate::disk::{ContainerName, Disk};
use crate::index::ContainerId;

/// Describes the containers of one disk. A volume is *available* if it is sealed, reusable and not
/// postponed.
#[derive(Default)]
pub(crate) struct Inventory {
    pub container_count: u64,
    pub allocated_bytes: u64,
    pub slack_bytes: u64,
    pub available_live_bytes: u64,
    pub available_slack_bytes: u64,
    /// The slack of `trimmable_volumes`.
    pub trimmable_bytes: u64,
    pub reusable_volumes: BTreeSet<(ReuseRank, ContainerId)>,
    pub trimmable_volumes: BTreeSet<(TrimRank, ContainerId)>,
    /// All but the *settled* ones: available volumes with a known allocation, and with pieces or slack.
    unsettled_containers: BTreeSet<ContainerId>,
}

/// What one container contributes to its [`Inventory`].
#[derive(Clone, Copy, PartialEq)]
struct Share {
    allocated_bytes: u64,
    slack_bytes: u64,
    live_bytes: u64,
    reuse_rank: Option<ReuseRank>,
    trim_rank: Option<TrimRank>,
    is_available: bool,
    is_settled: bool,
}

impl Share {
    fn new(container: &Container, now: Instant) -> Self {
        let is_available =
            container.is_volume() && container.is_reusable() && container.retry_time <= now;
        let trim_rank = rank_for_trimming(container).filter(|_| is_available);
        let is_discardable = container.live_bytes == 0 && trim_rank.is_none();
        Self {
            allocated_bytes: container.allocated_bytes,
            slack_bytes: container.count_slack_bytes(),
            live_bytes: container.live_bytes,
            reuse_rank: rank_for_reuse(container).filter(|_| is_available),
            trim_rank,
            is_available,
            is_settled: is_available && !is_discardable && !container.is_allocation_stale,
        }
    }
}

fn update_set<T: Ord>(set: &mut BTreeSet<T>, item: Option<T>, sign: i64) {
    if let Some(item) = item {
        assert!(if sign > 0 { set.insert(item) } else { set.remove(&item) });
    }
}

impl Inventory {
    /// Adds `share` if `sign` is 1, and subtracts it if `sign` is -1.
    fn account_share(&mut self, id: ContainerId, share: Share, sign: i64) {
        let Share { allocated_bytes, slack_bytes, live_bytes, is_available, .. } = share;
        for (total, value, is_included) in [
            (&mut self.container_count, 1, true),
            (&mut self.allocated_bytes, allocated_bytes, true),
            (&mut self.slack_bytes, slack_bytes, true),
            (&mut self.available_live_bytes, live_bytes, is_available),
            (&mut self.available_slack_bytes, slack_bytes, is_available),
            (&mut self.trimmable_bytes, slack_bytes, share.trim_rank.is_some()),
        ] {
            *total = total.strict_add_signed(sign * i64::from(is_included) * value as i64);
        }
        update_set(&mut self.reusable_volumes, share.reuse_rank.map(|rank| (rank, id)), sign);
        update_set(&mut self.trimmable_volumes, share.trim_rank.map(|rank| (rank, id)), sign);
        update_set(&mut self.unsettled_containers, (!share.is_settled).then_some(id), sign);
    }

    /// Returns the volumes that are worth trimming, the best first, each with its slack.
    pub fn iterate_trimmable(&self) -> impl Iterator<Item = (ContainerId, u64)> {
        self.trimmable_volumes.iter().map(|&((_, Reverse(slack_bytes)), id)| (id, slack_bytes))
    }
}

struct Entry {
    container: Container,
    /// What the inventory has of the container.
    share: Option<Share>,
    is_queued: bool,
}

#[derive(Default)]
pub(crate) struct ContainerTable {
    /// Ascending insertions leave the nodes of a B-tree half empty, so the entries are boxed.
    entries: BTreeMap<ContainerId, Box<Entry>>,
    /// The containers whose share may be outdated.
    queue: VecDeque<ContainerId>,
    inventories: Vec<(Arc<Disk>, Inventory)>,
}

fn find_inventory<'a>(
    inventories: &'a mut Vec<(Arc<Disk>, Inventory)>,
    disk: &Arc<Disk>,
) -> &'a mut Inventory {
    let index = inventories.iter().position(|(other, _)| Arc::ptr_eq(other, disk));
    let index = index.unwrap_or_else(|| {
        inventories.push((disk.clone(), Inventory::default()));
        inventories.len() - 1
    });
    &mut inventories[index].1
}

impl ContainerTable {
    pub fn get(&self, id: &ContainerId) -> Option<&Container> {
        self.entries.get(id).map(|entry| &entry.container)
    }

    pub fn contains_key(&self, id: &ContainerId) -> bool {
        self.entries.contains_key(id)
    }

    pub fn get_mut(&mut self, id: &ContainerId) -> Option<&mut Container> {
        let entry = self.entries.get_mut(id)?;
        if !std::mem::replace(&mut entry.is_queued, true) {
            self.queue.push_back(*id);
            entry.container.disk.maintenance_timer.record_change();
        }
        Some(&mut entry.container)
    }

    pub fn insert(&mut self, id: ContainerId, container: Container) {
        let entry = Entry { container, share: None, is_queued: false };
        assert!(self.entries.insert(id, entry.into()).is_none(), "{id:?} is registered twice");
        self.get_mut(&id);
    }

    pub fn remove(&mut self, id: &ContainerId) -> Option<Container> {
        let Entry { container, share, .. } = *self.entries.remove(id)?;
        if let Some(share) = share {
            find_inventory(&mut self.inventories, &container.disk).account_share(*id, share, -1);
        }
        container.disk.maintenance_timer.record_change();
        Some(container)
    }

    /// Returns the inventory as of the last [`read_inventory`] of any disk.
    pub fn get_inventory(&mut self, disk: &Arc<Disk>) -> &Inventory {
        find_inventory(&mut self.inventories, disk)
    }

    /// Accounts for the first container of the queue. A postponed one returns to its end.
    fn account_next_container(&mut self, now: Instant) {
        let Some(id) = self.queue.pop_front() else { return };
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let share = Share::new(&entry.container, now);
        if entry.share != Some(share) {
            let inventory = find_inventory(&mut self.inventories, &entry.container.disk);
            if let Some(old_share) = entry.share.replace(share) {
                inventory.account_share(id, old_share, -1);
            }
            inventory.account_share(id, share, 1);
        }
        entry.is_queued = false;
        if entry.container.retry_time > now {
            self.get_mut(&id);
        }
    }
}

impl Index<&ContainerId> for ContainerTable {
    type Output = Container;

    fn index(&self, id: &ContainerId) -> &Container {
        &self.entries[id].container
    }
}

/// Calls `read` with an inventory of `disk` that includes every change before this call.
pub(crate) fn read_inventory<T>(
    catalog: &SharedCatalog,
    disk: &Arc<Disk>,
    read: impl FnOnce(&Inventory) -> T,
) -> T {
    let (mut catalog, now) = (catalog.lock(), Instant::now());
    for count in 1..=catalog.containers.queue.len() {
        catalog.containers.account_next_container(now);
        if count % ITEMS_PER_LOCK == 0 {
            MutexGuard::bump(&mut catalog);
        }
    }
    read(catalog.containers.get_inventory(disk))
}

/// Returns a copy of the containers of `disk` that are not settled.
pub(crate) fn list_unsettled_containers(
    catalog: &SharedCatalog,
    disk: &Arc<Disk>,
) -> Vec<(ContainerId, Container)> {
    let ids = read_inventory(catalog, disk, |inventory| {
        Vec::from_iter(inventory.unsettled_containers.iter().copied())
    });
    let (mut containers, mut catalog) = (Vec::new(), catalog.lock());
    for ids in ids.chunks(ITEMS_PER_LOCK) {
        containers
            .extend(ids.iter().filter_map(|id| Some((*id, catalog.containers.get(id)?.clone()))));
        MutexGuard::bump(&mut catalog);
    }
    containers
}

/// Visits all containers.
pub(crate) fn list_container_names(
    catalog: &SharedCatalog,
    disk: &Arc<Disk>,
) -> Vec<(ContainerId, ContainerName)> {
    let (mut names, mut next_id, mut catalog) = (Vec::new(), Some(ContainerId(0)), catalog.lock());
    while let Some(first_id) = next_id {
        let mut entries = catalog.containers.entries.range(first_id..);
        let page = entries.by_ref().take(ITEMS_PER_LOCK);
        let page = page.filter(|(_, entry)| Arc::ptr_eq(&entry.container.disk, disk));
        names.extend(page.map(|(&id, entry)| (id, entry.container.name)));
        next_id = entries.next().map(|(&id, _)| id);
        MutexGuard::bump(&mut catalog);
    }
    names
}

/// Returns the space of the containers and free files of `disk`.
pub(crate) fn count_used_bytes(catalog: &SharedCatalog, disk: &Arc<Disk>) -> u64 {
    let allocated_bytes = read_inventory(catalog, disk, |inventory| inventory.allocated_bytes);
    allocated_bytes + disk.directory.count_free_bytes()
}
