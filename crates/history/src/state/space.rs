//! The space report, which scans a copy-on-write clone of the index.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use piecelog_proto::log::space::{
    FileSpace, HeldVersion, MAX_REPORTED_COUNT, SpaceReport, SpaceUsage,
};
use piecelog_proto::{FileId, LeaseId, Version};

use super::LogState;
use crate::file::File;
use crate::leases::LeaseTable;

type PinHolders = BTreeMap<(FileId, Version), Vec<(LeaseId, String)>>;

impl LogState {
    /// Returns a job that computes the report on any thread. The call itself takes constant time.
    pub fn prepare_space_report(&self) -> impl FnOnce() -> SpaceReport + Send + use<> {
        let (files, leases) = (self.files.clone(), self.context.leases.clone());
        let block_bytes = self.context.options.block_bytes.into();
        move || {
            let (mut report, mut pins) = (SpaceReport::default(), list_pin_holders(&leases));
            for (&id, file) in &files {
                let file_space = measure_file(id, file, block_bytes, &mut pins);
                report.total += file_space.usage;
                report.files.push(file_space);
            }
            keep_largest(&mut report.files, |file| file.usage.count_bytes());
            report
        }
    }
}

fn list_pin_holders(leases: &LeaseTable) -> PinHolders {
    let mut pins = PinHolders::new();
    for (id, lease) in leases.iter() {
        for (_, file, version) in lease.results.iter_pins() {
            let holders = pins.entry((file, version)).or_default();
            if holders.len() < MAX_REPORTED_COUNT {
                holders.push((id, lease.client.to_string()));
            }
        }
    }
    pins
}

fn measure_file(id: FileId, file: &File, block_bytes: u64, pins: &mut PinHolders) -> FileSpace {
    let (mut usage, mut held_sizes) = (SpaceUsage::default(), BTreeMap::<Version, u64>::new());
    for (_, block) in file.index.blocks.iter_from(0) {
        let visible_bytes = block.usage.visible_bytes.min(block_bytes);
        usage.visible_bytes += visible_bytes;
        usage.history_bytes += block.usage.stored_bytes - visible_bytes;
        for (versions, byte_count) in block.iter_hidden_data() {
            let is_expired = versions.end <= file.versions.get_floor();
            match is_expired.then(|| file.versions.find_hold(versions)).flatten() {
                Some(hold) => *held_sizes.entry(hold).or_default() += byte_count,
                None => usage.history_bytes += byte_count,
            }
        }
    }
    let mut held_versions = Vec::new();
    for (version, held_bytes) in held_sizes {
        let (tags, pins) = (file.tags.list_names(version), pins.remove(&(id, version)));
        if tags.is_empty() {
            usage.pinned_bytes += held_bytes;
        } else {
            usage.tagged_bytes += held_bytes;
        }
        held_versions.push(HeldVersion {
            version,
            held_bytes,
            tags,
            pins: pins.unwrap_or_default(),
        });
    }
    keep_largest(&mut held_versions, |held| held.held_bytes);
    FileSpace { file: id, is_deleted: file.is_deleted, usage, held_versions }
}

fn keep_largest<T>(items: &mut Vec<T>, get_size: impl Fn(&T) -> u64) {
    items.sort_by_key(|item| Reverse(get_size(item)));
    items.truncate(MAX_REPORTED_COUNT);
}
