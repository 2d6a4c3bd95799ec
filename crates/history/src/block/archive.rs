//! The entries of a block that are entirely overwritten but may be visible at a retained version.
//!
//! Entries arrive roughly in the order in which they were hidden, and are grouped into about
//! `sqrt(n)` batches. A full batch is sorted by version. A read skips the batches that were hidden
//! by its version and takes a prefix of the others, so it costs `O(sqrt(n))` plus its result.

use std::ops::Range;

use piecelog_proto::Version;
use serde::{Deserialize, Serialize};
use triomphe::Arc;

use super::Entry;
use super::entry_list::{EntryList, ListItem};

const MIN_BATCH_LENGTH: usize = 32;
pub(super) const NEVER: Version = Version(u64::MAX);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct HiddenEntry {
    pub entry: Entry,
    /// No byte of the entry is visible at this version or a later one.
    pub hidden_at: Version,
}

impl HiddenEntry {
    pub fn get_visible_versions(&self) -> Range<Version> {
        self.entry.version..self.hidden_at
    }
}

impl ListItem for HiddenEntry {
    type Extra = Version;

    fn into_parts(self) -> (Entry, Version) {
        (self.entry, self.hidden_at)
    }

    fn from_parts(entry: Entry, hidden_at: Version) -> Self {
        Self { entry, hidden_at }
    }
}

/// Bounds over a set of hidden entries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Bounds {
    pub min_version: Version,
    pub max_hidden_at: Version,
    /// The lowest `hidden_at` that pruning has not examined.
    pub next_expiry: Version,
}

impl Default for Bounds {
    fn default() -> Self {
        Self { min_version: NEVER, max_hidden_at: Version(0), next_expiry: NEVER }
    }
}

impl From<&HiddenEntry> for Bounds {
    fn from(&HiddenEntry { entry, hidden_at }: &HiddenEntry) -> Self {
        Self { min_version: entry.version, max_hidden_at: hidden_at, next_expiry: hidden_at }
    }
}

impl Bounds {
    pub fn contains(&self, version: Version) -> bool {
        (self.min_version..self.max_hidden_at).contains(&version)
    }

    pub fn get_next_expiry(&self) -> Option<Version> {
        (self.next_expiry != NEVER).then_some(self.next_expiry)
    }

    fn extend(&mut self, other: Self) {
        self.min_version = self.min_version.min(other.min_version);
        self.max_hidden_at = self.max_hidden_at.max(other.max_hidden_at);
        self.next_expiry = self.next_expiry.min(other.next_expiry);
    }
}

/// The decision of [`Archive::filter_entries`] about one entry.
pub(super) enum PruneDecision {
    Remove,
    /// Keeps the entry until the retention floor reaches its `hidden_at`.
    KeepUntilExpiry,
    /// Keeps the entry for a pin or tag, whose release schedules the next examination.
    KeepForHold,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Batch {
    bounds: Bounds,
    is_sorted: bool,
    entries: Arc<EntryList<HiddenEntry>>,
}

impl Batch {
    fn filter_entries(&mut self, mut decide: impl FnMut(&HiddenEntry) -> PruneDecision) {
        self.bounds = Bounds::default();
        let entries = Arc::make_mut(&mut self.entries).unpack_items();
        entries.retain(|hidden| {
            self.bounds.extend(match decide(hidden) {
                PruneDecision::Remove => return false,
                PruneDecision::KeepUntilExpiry => hidden.into(),
                PruneDecision::KeepForHold => Bounds { next_expiry: NEVER, ..hidden.into() },
            });
            true
        });
        super::shrink_if_sparse(entries);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Archive {
    pub bounds: Bounds,
    pub entry_count: usize,
    batches: Vec<Batch>,
}

impl Archive {
    pub fn push(&mut self, hidden: HiddenEntry) {
        if self.batches.last().is_none_or(|batch| batch.is_sorted) {
            self.batches.push(Batch::default());
        }
        let batch_count = self.batches.len();
        let batch = &mut self.batches[batch_count - 1];
        let entries = Arc::make_mut(&mut batch.entries).unpack_items();
        entries.push(hidden);
        if entries.len() >= batch_count.next_power_of_two().max(MIN_BATCH_LENGTH) {
            entries.sort_unstable_by_key(|hidden| hidden.entry.get_order());
            batch.is_sorted = true;
        }
        batch.bounds.extend((&hidden).into());
        self.bounds.extend(batch.bounds);
        self.entry_count += 1;
    }

    /// Packs the newest batches, as far as all of their entries were hidden from `version`.
    pub fn pack_batches(&mut self, version: Version) {
        let batches = self.batches.iter_mut().rev();
        for batch in batches.take_while(|batch| batch.bounds.max_hidden_at >= version) {
            if batch.bounds.next_expiry >= version
                && let Some(packed) = batch.entries.to_packed()
            {
                batch.entries = Arc::new(packed);
            }
        }
    }

    pub fn has_valid_count(&self) -> bool {
        self.entry_count == self.batches.iter().map(|batch| batch.entries.len()).sum::<usize>()
    }

    /// Iterates, in no particular order, over the entries that may be visible at `version`.
    pub fn iter_visible(&self, version: Version) -> impl Iterator<Item = HiddenEntry> {
        self.iter_batches_hidden_after(version)
            .filter(move |batch| batch.bounds.min_version <= version)
            .flat_map(move |batch| {
                let entries = batch.entries.iter();
                entries
                    .take_while(move |hidden| !batch.is_sorted || hidden.entry.version <= version)
            })
            .filter(move |hidden| hidden.get_visible_versions().contains(&version))
    }

    /// Iterates, in no particular order, over the entries of versions after `version`.
    pub fn iter_newer(&self, version: Version) -> impl Iterator<Item = Entry> {
        self.iter_batches_hidden_after(version)
            .flat_map(|batch| batch.entries.iter().map(|hidden| hidden.entry))
            .filter(move |entry| entry.version > version)
    }

    /// Iterates, in no particular order, over the entries of versions up to `version`.
    pub fn iter_up_to(&self, version: Version) -> impl Iterator<Item = HiddenEntry> {
        (self.batches.iter().filter(move |batch| batch.bounds.min_version <= version))
            .flat_map(|batch| batch.entries.iter())
            .filter(move |hidden| hidden.entry.version <= version)
    }

    /// Returns the lowest version of an entry that is above `version`.
    pub fn find_version_after(&self, version: Version) -> Option<Version> {
        let find_in_batch = |batch: &Batch| {
            if batch.bounds.min_version > version {
                return Some(batch.bounds.min_version);
            }
            let versions = batch.entries.iter().map(|hidden| hidden.entry.version);
            versions.filter(|&other| other > version).min()
        };
        self.iter_batches_hidden_after(version).filter_map(find_in_batch).min()
    }

    pub fn iter(&self) -> impl Iterator<Item = HiddenEntry> {
        self.batches.iter().flat_map(|batch| batch.entries.iter())
    }

    /// Iterates over the entries hidden exactly at `version`, which must be above 0.
    pub fn iter_hidden_at(&self, version: Version) -> impl Iterator<Item = Entry> {
        self.iter_batches_hidden_after(Version(version.0 - 1))
            .flat_map(|batch| batch.entries.iter())
            .filter(move |hidden| hidden.hidden_at == version)
            .map(|hidden| hidden.entry)
    }

    /// Returns an upper bound of the number of entries hidden after `version`.
    pub fn count_hidden_after(&self, version: Version) -> usize {
        self.iter_batches_hidden_after(version).map(|batch| batch.entries.len()).sum()
    }

    fn iter_batches_hidden_after(&self, version: Version) -> impl Iterator<Item = &Batch> {
        let batches = if self.bounds.max_hidden_at > version { &self.batches[..] } else { &[] };
        batches.iter().filter(move |batch| batch.bounds.max_hidden_at > version)
    }

    /// Applies `decide` to each entry of the batches whose bounds satisfy `is_affected`.
    pub fn filter_entries(
        &mut self,
        is_affected: impl Fn(&Bounds) -> bool,
        mut decide: impl FnMut(&HiddenEntry) -> PruneDecision,
    ) {
        (self.bounds, self.entry_count) = (Bounds::default(), 0);
        self.batches.retain_mut(|batch| {
            if is_affected(&batch.bounds) {
                batch.filter_entries(&mut decide);
            }
            self.bounds.extend(batch.bounds);
            self.entry_count += batch.entries.len();
            batch.entries.len() > 0
        });
        super::shrink_if_sparse(&mut self.batches);
    }
}
