//! Lists and releases the pins of any client, for operators.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use imbl::OrdMap;
use piecelog_proto::gateway::HasTimedPin;
use piecelog_proto::log::pins::{ListPins, MAX_LISTED_PINS, PinId, PinKey, PinSummary, SelectPins};
use piecelog_proto::{FileId, LeaseId, Sequence, Version};
use triomphe::Arc;

use super::LogState;
use crate::Output;
use crate::file::File;
use crate::leases::{LeaseTable, Resource, StoredResult};

/// A copy-on-write clone of the state that contains pins. Any thread may scan it.
pub struct PinScanner {
    /// A packed file has no timed pin.
    files: OrdMap<FileId, Arc<File>>,
    leases: LeaseTable,
    now_ms: u64,
}

impl PinScanner {
    pub fn list_pins(&self, request: &ListPins) -> Vec<PinSummary> {
        let file_ids = request.file.map_or(FileId(0)..=FileId(u64::MAX), |id| id..=id);
        let mut totals = BTreeMap::<PinKey, (u64, Option<Duration>)>::new();
        for (key, id) in self.iter_pins(file_ids).filter(|pin| Some(pin.0) > request.start_after) {
            let (pin_count, remaining_time) = totals.entry(key).or_default();
            *pin_count += 1;
            if let PinId::Timed(pin) = id {
                *remaining_time = Some(pin.get_remaining_time(self.now_ms)).max(*remaining_time);
            }
        }
        let describe_client = |id| Some(self.leases.get(id)?.client.to_string());
        let summaries = totals.into_iter().map(|(key, (pin_count, remaining_time))| {
            let client = key.lease.and_then(describe_client);
            PinSummary { key, pin_count, client, remaining_time }
        });
        summaries.take(MAX_LISTED_PINS).collect()
    }

    pub fn select_pins(&self, request: &SelectPins) -> Vec<PinId> {
        let pins = self.iter_pins(request.file.id..=request.file.id);
        pins.filter(|(key, _)| request.version.is_none_or(|version| version == key.version))
            .map(|(_, id)| id)
            .collect()
    }

    /// Returns the versions of `file` that a lease of the token `token_id` pins.
    pub fn list_token_pins(&self, file: FileId, token_id: u64) -> Vec<Version> {
        let leases = self.leases.iter().map(|(_, lease)| lease);
        leases
            .filter(|lease| lease.caller.as_ref().is_some_and(|caller| caller.token_id == token_id))
            .flat_map(|lease| lease.results.iter_pins())
            .filter_map(|(_, pinned_file, version)| (pinned_file == file).then_some(version))
            .collect()
    }

    pub fn has_timed_pin(&self, request: &HasTimedPin) -> bool {
        self.files.get(&request.version.file.id).is_some_and(|file| {
            file.iter_timed_pins().any(|pin| {
                pin.version == request.version.version
                    && pin.get_remaining_time(self.now_ms) >= request.duration
            })
        })
    }

    fn iter_pins(&self, file_ids: RangeInclusive<FileId>) -> impl Iterator<Item = (PinKey, PinId)> {
        let timed = self.files.range(file_ids.clone()).flat_map(|(&id, file)| {
            file.iter_timed_pins().map(move |pin| {
                (PinKey { file: id, version: pin.version, lease: None }, PinId::Timed(pin))
            })
        });
        let leased = self.leases.iter().flat_map(|(id, lease)| {
            lease.results.iter_pins().map(move |(sequence, file, version)| {
                (PinKey { file, version, lease: Some(id) }, PinId::Leased(id, sequence))
            })
        });
        timed.chain(leased.filter(move |(key, _)| file_ids.contains(&key.file)))
    }
}

impl LogState {
    /// Takes constant time.
    pub fn create_pin_scanner(&self) -> PinScanner {
        let (files, leases) = (self.files.unpacked.clone(), self.context.leases.clone());
        PinScanner { files, leases, now_ms: self.get_clock_ms() }
    }

    pub(super) fn release_pins(&mut self, file: FileId, pins: Vec<PinId>) {
        for pin in pins {
            match pin {
                PinId::Leased(lease, sequence) => self.release_leased_pin(lease, sequence),
                PinId::Timed(pin) => {
                    self.update_stored_file(file, |file, _| file.release_timed_pin(pin));
                }
            }
        }
    }

    /// A repetition of the request keeps its result, and acquires no pin.
    fn release_leased_pin(&mut self, lease: LeaseId, sequence: Sequence) {
        let result = self.context.leases.get(lease).and_then(|lease| lease.results.get(sequence));
        if let Some(&StoredResult::Holding(Resource::Pin { file, pinned })) = result {
            let released = StoredResult::Succeeded(Output::Pinned(pinned));
            self.context.leases.replace_result((lease, sequence), &released);
            self.release_resources(lease, vec![Resource::Pin { file, pinned }]);
        }
    }
}
