//! The space report, which scans a copy-on-write clone of the index.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeMap;

use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_proto::log::space::{
    FileSpace, HeldVersion, MAX_REPORTED_COUNT, SpaceReport, SpaceUsage, select_reported_files,
};
use piecelog_proto::{FileId, LeaseId, Version};

use super::{LogState, TreeHolds};
use crate::block::{Block, Extent, Overwrites};
use crate::file::File;
use crate::file_table::ALL_FILES;
use crate::leases::LeaseTable;
use crate::owner_map::OwnerMap;
use crate::versions::VersionLog;

/// Bounds the duration of a report. In further blocks, it counts the freed chunks too.
const MAX_ANALYZED_ROW_COUNT: u64 = 1 << 25;

/// Up to [`MAX_REPORTED_COUNT`] pins and trees of each held version.
type Holders = BTreeMap<(FileId, Version), (Vec<(LeaseId, String)>, Vec<Version>)>;

impl LogState {
    /// Returns a job that computes the report on any thread. The call itself takes constant time.
    pub fn prepare_space_report(&self) -> impl FnOnce() -> SpaceReport + Send + use<> {
        let (files, leases) = (self.files.clone(), self.context.leases.clone());
        let block_bytes = self.context.options.block_bytes;
        let tree_holds = self.tree_holds.clone();
        move || {
            let (mut report, mut holders) =
                (SpaceReport::default(), list_holders(&leases, &tree_holds));
            let mut counter = FreedByteCounter {
                overwrites: Overwrites::default(),
                owner_map: OwnerMap::new(block_bytes),
                remaining_row_count: MAX_ANALYZED_ROW_COUNT,
            };
            for (id, file) in files.range(ALL_FILES) {
                let file_space =
                    measure_file(id, &file, block_bytes.into(), &mut holders, &mut counter);
                report.total += file_space.usage;
                report.files.push(file_space);
            }
            select_reported_files(&mut report.files);
            report
        }
    }
}

fn list_holders(leases: &LeaseTable, tree_holds: &TreeHolds) -> Holders {
    let mut holders = Holders::new();
    for (&(tree, file), &version) in &tree_holds.versions {
        let (_, trees) = holders.entry((file, version)).or_default();
        if trees.len() < MAX_REPORTED_COUNT {
            trees.push(Version(tree));
        }
    }
    for (id, lease) in leases.iter() {
        for (_, file, version) in lease.results.iter_pins() {
            let (pins, _) = holders.entry((file, version)).or_default();
            if pins.len() < MAX_REPORTED_COUNT {
                pins.push((id, lease.client.to_string()));
            }
        }
    }
    holders
}

struct FreedByteCounter {
    overwrites: Overwrites,
    owner_map: OwnerMap,
    remaining_row_count: u64,
}

impl FreedByteCounter {
    /// Returns the bytes of each entry that are in chunks which no retained version shows, by the
    /// order of the entry.
    fn count_by_entry(
        &mut self,
        block: &Block,
        versions: &VersionLog,
    ) -> BTreeMap<(Version, u32), u64> {
        if self.remaining_row_count == 0 {
            return BTreeMap::new();
        }
        let overwrites = &mut self.overwrites;
        overwrites.select_entries(block, versions);
        self.remaining_row_count = self.remaining_row_count.saturating_sub(overwrites.count_rows());
        if overwrites.entries.len() < 2
            || self.remaining_row_count == 0
            || overwrites.entries.iter().all(|entry| entry.count_bytes() <= CHUNK_BYTES as u32)
        {
            return BTreeMap::new();
        }
        overwrites.analyze_entries(versions, &mut self.owner_map);
        let ranges =
            overwrites.dead_ranges.chunk_by(|left, right| left.entry_index == right.entry_index);
        let counts = ranges.map(|ranges| {
            let index = ranges[0].entry_index;
            let byte_count = overwrites.count_freed_bytes(index, CHUNK_BYTES as u32);
            (overwrites.entries[index].get_order(), byte_count.into())
        });
        counts.collect()
    }
}

fn measure_file(
    id: FileId,
    file: &File,
    block_bytes: u64,
    holders: &mut Holders,
    counter: &mut FreedByteCounter,
) -> FileSpace {
    let (mut usage, mut held_sizes) = (SpaceUsage::default(), BTreeMap::<Version, u64>::new());
    // Without holds and overwrites, the latest version shows all data of an extent.
    let is_plain = |extent: &&Extent| extent.holds.is_empty() && !extent.has_overwrites;
    let extents = || file.index.extents.iter_from(0).map(|(_, extent)| extent.as_ref());
    usage.visible_bytes = extents().filter(is_plain).map(|extent| extent.data_bytes).sum();
    let sealed = extents().filter(|extent| !is_plain(extent)).flat_map(Extent::decode_blocks);
    let unsealed = file.index.blocks.iter_from(0).map(|(_, block)| Cow::Borrowed(block.as_ref()));
    for block in unsealed.chain(sealed.map(|(_, block)| Cow::Owned(block))) {
        let block = block.as_ref();
        let visible_bytes = block.usage.visible_bytes.min(block_bytes);
        let has_overwrites =
            block.usage.stored_bytes > visible_bytes || block.iter_hidden_data().next().is_some();
        let mut freed_sizes = match has_overwrites {
            true => counter.count_by_entry(block, &file.versions),
            false => BTreeMap::new(),
        };
        for (versions, entry) in block.iter_hidden_data() {
            let freed_bytes = freed_sizes.remove(&entry.get_order()).unwrap_or(0);
            let byte_count = u64::from(entry.count_bytes()).saturating_sub(freed_bytes);
            let is_expired = versions.end <= file.versions.get_floor();
            match is_expired.then(|| file.versions.find_hold(versions)).flatten() {
                Some(hold) => *held_sizes.entry(hold).or_default() += byte_count,
                None => usage.history_bytes += byte_count,
            }
        }
        let stored_bytes = block.usage.stored_bytes.saturating_sub(freed_sizes.values().sum());
        usage.visible_bytes += visible_bytes.min(stored_bytes);
        usage.history_bytes += stored_bytes.saturating_sub(visible_bytes);
    }
    let mut held_versions = Vec::new();
    for (version, held_bytes) in held_sizes {
        let tags = file.tags.list_names(version);
        let (pins, trees) = holders.remove(&(id, version)).unwrap_or_default();
        if tags.is_empty() && trees.is_empty() {
            usage.pinned_bytes += held_bytes;
        } else {
            usage.tagged_bytes += held_bytes;
        }
        held_versions.push(HeldVersion { version, held_bytes, tags, trees, pins });
    }
    held_versions.sort_by_key(|held| Reverse(held.held_bytes));
    held_versions.truncate(MAX_REPORTED_COUNT);
    if file.is_trashed {
        usage = SpaceUsage { trash_bytes: usage.count_bytes(), ..SpaceUsage::default() };
        held_versions.clear();
    }
    FileSpace { file: id, is_deleted: file.is_deleted, usage, held_versions }
}
