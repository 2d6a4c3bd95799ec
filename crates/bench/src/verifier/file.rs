//! Replays the operations on one file in version order.

use std::collections::BTreeMap;
use std::time::Duration;

use piecelog_proto::Version;
use rustc_hash::FxHashMap;

use super::model::FileModel;
use super::{Comparison, Findings};
use crate::clock::Timestamp;
use crate::operation::{Change, Operation, Outcome, ReadKind};

/// Sorts a commit before the reads of its version, and those by their end.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct ReplayKey {
    version: Version,
    is_read: bool,
    end: Timestamp,
    arrival_index: u64,
}

struct PinnedModel {
    model: FileModel,
    pin_count: u32,
}

pub struct FileVerifier {
    clock_skew: Duration,
    waiting: BTreeMap<ReplayKey, Operation>,
    arrival_count: u64,
    /// The last replayed version, and its content.
    version: Version,
    model: FileModel,
    pinned: FxHashMap<Version, PinnedModel>,
    /// The latest start of any replayed commit or read of the latest version.
    latest_start: Timestamp,
    /// The same, among those that returned less than `version`.
    latest_start_below: Timestamp,
    /// Changes with unknown outcomes, and how many of them have created a version.
    unknown_changes: Vec<Change>,
    applied_unknown_count: u64,
}

impl FileVerifier {
    pub fn new(clock_skew: Duration) -> Self {
        Self {
            clock_skew,
            waiting: BTreeMap::new(),
            arrival_count: 0,
            version: Version(0),
            model: FileModel::new(),
            pinned: FxHashMap::default(),
            latest_start: Timestamp(0),
            latest_start_below: Timestamp(0),
            unknown_changes: Vec::new(),
            applied_unknown_count: 0,
        }
    }

    pub fn add_operation(&mut self, operation: Operation) {
        let (version, is_read) = match operation.outcome {
            Outcome::Committed { version, .. } | Outcome::Restored { version, .. } => {
                (version, false)
            }
            Outcome::Read { version, .. }
            | Outcome::Pinned { version, .. }
            | Outcome::Unpinned { version } => (version, true),
            Outcome::Unknown { change, .. } => return self.unknown_changes.push(change),
            _ => return,
        };
        let arrival_index = self.arrival_count;
        self.arrival_count += 1;
        self.waiting
            .insert(ReplayKey { version, is_read, end: operation.end, arrival_index }, operation);
    }

    /// Replays the operations that ended before `watermark`. A correct operation with a lower
    /// version started before they ended, so it has been added.
    pub fn replay_until(&mut self, watermark: Timestamp, findings: &mut Findings) {
        while let Some(entry) = self.waiting.first_entry()
            && entry.key().end + self.clock_skew < watermark
        {
            let (key, operation) = entry.remove_entry();
            if let Err(message) = self.replay_operation(&operation, findings) {
                findings.add_mismatch(operation.file_index, key.version, &message);
            }
        }
    }

    fn replay_operation(
        &mut self,
        operation: &Operation,
        findings: &mut Findings,
    ) -> Result<(), String> {
        match operation.outcome {
            Outcome::Committed { version, change } => {
                self.replay_commit(version, operation, |model| model.apply_change(change))
            }
            Outcome::Restored { version, source_version } => {
                let source = self
                    .pinned
                    .get(&source_version)
                    .ok_or("its source is not pinned")?
                    .model
                    .clone();
                self.release_pin(source_version);
                self.replay_commit(version, operation, |model| *model = source)
            }
            Outcome::Read { kind, version, range, length, digest } => {
                let model = if kind == ReadKind::Latest {
                    self.check_latest_version(version, operation)?;
                    Some(&self.model)
                } else {
                    // The model is absent if the pin was stale, which has been reported.
                    self.pinned.get(&version).map(|pinned| &pinned.model)
                };
                match model.and_then(|model| model.resolve_range(range)) {
                    Some(extents) => {
                        let file_index = operation.file_index;
                        let comparison =
                            Comparison { file_index, version, range, length, digest, extents };
                        findings.comparisons.push(comparison);
                    }
                    None => findings.verdict.unverified_bytes += length,
                }
                Ok(())
            }
            Outcome::Pinned { version, size } => {
                self.check_latest_version(version, operation)?;
                let create_pin = || PinnedModel { model: self.model.clone(), pin_count: 0 };
                self.pinned.entry(version).or_insert_with(create_pin).pin_count += 1;
                if !self.model.may_have_size(size) {
                    return Err(format!("size {size} does not result from the recorded writes"));
                }
                Ok(())
            }
            Outcome::Unpinned { version } => {
                self.release_pin(version);
                Ok(())
            }
            _ => unreachable!("only operations with a version are replayed"),
        }
    }

    fn replay_commit(
        &mut self,
        version: Version,
        operation: &Operation,
        apply: impl FnOnce(&mut FileModel),
    ) -> Result<(), String> {
        if version <= self.version {
            return Err(format!("a write returned it after version {} existed", self.version));
        }
        let result = self.skip_to_version(Version(version.0 - 1));
        apply(&mut self.model);
        self.set_version(version);
        result.and(self.check_real_time_order(operation))
    }

    fn set_version(&mut self, version: Version) {
        self.version = version;
        self.latest_start_below = self.latest_start;
    }

    fn release_pin(&mut self, version: Version) {
        if let Some(pinned) = self.pinned.get_mut(&version) {
            pinned.pin_count -= 1;
            if pinned.pin_count == 0 {
                self.pinned.remove(&version);
            }
        }
    }

    fn check_latest_version(
        &mut self,
        version: Version,
        operation: &Operation,
    ) -> Result<(), String> {
        if version < self.version {
            return Err(format!(
                "stale: version {} was returned before the read began",
                self.version
            ));
        }
        self.skip_to_version(version)?;
        self.check_real_time_order(operation)
    }

    fn check_real_time_order(&mut self, operation: &Operation) -> Result<(), String> {
        self.latest_start = self.latest_start.max(operation.start);
        if operation.end + self.clock_skew < self.latest_start_below {
            let delay = self.latest_start_below - operation.end;
            return Err(format!(
                "stale: an operation that began {delay:?} after it was returned got a lower version"
            ));
        }
        Ok(())
    }

    /// Accounts for the versions up to `version`, which no acknowledged write has created.
    fn skip_to_version(&mut self, version: Version) -> Result<(), String> {
        let skipped_count = version.0 - self.version.0;
        if skipped_count == 0 {
            return Ok(());
        }
        self.set_version(version);
        let candidate_count = self.unknown_changes.len() as u64 - self.applied_unknown_count;
        if skipped_count > candidate_count {
            return Err(format!(
                "no write was acknowledged for {skipped_count} versions up to {version}, and only \
                 {candidate_count} writes have unknown outcomes"
            ));
        }
        if let [change] = self.unknown_changes[..] {
            self.model.apply_change(change);
        } else {
            // The range of an append depends on the sizes that the other changes allow.
            self.unknown_changes.sort_by_key(|change| matches!(change, Change::Append { .. }));
            self.unknown_changes
                .iter()
                .for_each(|&change| self.model.apply_uncertain_change(change));
        }
        self.applied_unknown_count += skipped_count;
        if skipped_count == candidate_count {
            self.unknown_changes.clear();
            self.applied_unknown_count = 0;
        }
        Ok(())
    }
}
