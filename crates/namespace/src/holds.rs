//! Holds, which defer the deletion of a file that has lost its path while it is open.

use imbl::{OrdMap, OrdSet};
use piecelog_proto::namespace::{CreationHold, HoldFiles};
use piecelog_proto::{FileKey, Result, format_error};
use serde::{Deserialize, Serialize};

const MAX_HOLDER_COUNT: usize = 65_536;
const MAX_HOLD_COUNT: usize = 1 << 22;
const MAX_UNCHECKED_CREATION_COUNT: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holds {
    by_holder: OrdMap<u64, HeldFiles>,
    /// The held files that have no path.
    unlinked_files: OrdSet<FileKey>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct HeldFiles {
    revision: u64,
    files: OrdSet<FileKey>,
    #[serde(default)]
    running_creations: OrdSet<u64>,
    /// The files of the [`CreationHold`]s, with their revisions.
    #[serde(default)]
    created_files: OrdMap<FileKey, u64>,
}

/// Changes whenever a holder gets a file.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HolderState {
    revision: u64,
    created_file_count: usize,
}

impl HeldFiles {
    fn has_ended_creation(&self, revision: u64) -> bool {
        revision < self.revision && !self.running_creations.contains(&revision)
    }

    fn has_file(&self, file: FileKey) -> bool {
        self.files.contains(&file) || self.created_files.contains_key(&file)
    }

    fn count_files(&self) -> usize {
        self.files.len() + self.created_files.len()
    }
}

impl Holds {
    pub fn list_holders(&self) -> Vec<u64> {
        self.by_holder.keys().copied().collect()
    }

    pub fn find_state(&self, holder: u64) -> Option<HolderState> {
        let held = self.by_holder.get(&holder)?;
        Some(HolderState { revision: held.revision, created_file_count: held.created_files.len() })
    }

    pub fn has_files(&self, holder: u64) -> bool {
        self.by_holder.get(&holder).is_some_and(|held| held.count_files() > 0)
    }

    /// Fails if `file_count` files of `holder` would take all holds together past their limits.
    pub(super) fn check_capacity(&self, holder: u64, file_count: usize) -> Result<()> {
        let others = self.by_holder.iter().filter(|&(&other, _)| other != holder);
        let counts = Vec::from_iter(others.map(|(_, held)| held.count_files()));
        if counts.len() >= MAX_HOLDER_COUNT
            || counts.iter().sum::<usize>() + file_count > MAX_HOLD_COUNT
        {
            return Err(format_error!(
                NoSpace,
                "the limit of {MAX_HOLDER_COUNT} holders or {MAX_HOLD_COUNT} held files is reached"
            ));
        }
        Ok(())
    }

    pub(super) fn add_created_file(&mut self, hold: CreationHold, file: FileKey) -> Result<()> {
        let held = self.by_holder.get(&hold.holder);
        // The limits may be exceeded by this much for each holder, which saves a sum per creation.
        if held.is_none_or(|held| held.created_files.len() >= MAX_UNCHECKED_CREATION_COUNT) {
            self.check_capacity(hold.holder, held.map_or(0, HeldFiles::count_files) + 1)?;
        }
        let held = self.by_holder.entry(hold.holder).or_default();
        if !held.has_ended_creation(hold.revision) {
            held.created_files.insert(file, hold.revision);
        }
        Ok(())
    }

    pub fn is_applied(&self, request: &HoldFiles) -> bool {
        self.by_holder.get(&request.holder).is_some_and(|held| held.revision >= request.revision)
    }

    /// Returns the files of `request` that its holder does not hold yet.
    pub fn list_added_files(&self, request: &HoldFiles) -> Vec<FileKey> {
        let held = self.by_holder.get(&request.holder);
        let files = request.files.iter().copied();
        files.filter(|file| held.is_none_or(|held| !held.has_file(*file))).collect()
    }

    pub(super) fn list_unlinked_files(&self) -> impl Iterator<Item = FileKey> {
        self.unlinked_files.iter().copied()
    }

    pub(super) fn has_unlinked_file(&self, file: FileKey) -> bool {
        self.unlinked_files.contains(&file)
    }

    /// Returns whether only holds kept `file`. Their end then no longer deletes it.
    pub(super) fn take_unlinked_file(&mut self, file: FileKey) -> bool {
        self.unlinked_files.remove(&file).is_some()
    }

    /// Records that `file` has lost its path, and returns whether a hold keeps it.
    pub(super) fn retain_file(&mut self, file: FileKey) -> bool {
        let is_held = self.is_held(file);
        if is_held {
            self.unlinked_files.insert(file);
        }
        is_held
    }

    /// Returns the files that must now be deleted.
    pub(super) fn set_files(&mut self, request: HoldFiles) -> Vec<FileKey> {
        if self.is_applied(&request) {
            return Vec::new();
        }
        let HoldFiles { holder, revision, files, running_creations } = request;
        let (files, running_creations) = (files.into(), running_creations.into());
        let mut held = HeldFiles { revision, files, running_creations, ..Default::default() };
        let created = self.by_holder.get(&holder).into_iter().flat_map(|old| &old.created_files);
        let created = created.filter(|&(_, &revision)| !held.has_ended_creation(revision));
        held.created_files = created.map(|(&file, &revision)| (file, revision)).collect();
        let previous = self.by_holder.insert(holder, held);
        self.release_files(previous)
    }

    /// Returns the files that must now be deleted.
    pub(super) fn remove_holder(&mut self, holder: u64) -> Vec<FileKey> {
        let previous = self.by_holder.remove(&holder);
        self.release_files(previous)
    }

    fn release_files(&mut self, previous: Option<HeldFiles>) -> Vec<FileKey> {
        let files = previous.into_iter().flat_map(|held| {
            held.files.into_iter().chain(held.created_files.into_iter().map(|(file, _)| file))
        });
        files
            .filter(|file| self.unlinked_files.remove(file).is_some() && !self.retain_file(*file))
            .collect()
    }

    pub(super) fn is_held(&self, file: FileKey) -> bool {
        self.by_holder.values().any(|held| held.has_file(file))
    }
}
