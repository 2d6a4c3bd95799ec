//! Holds, which defer the deletion of a file that has lost its path while it is open.

use imbl::{OrdMap, OrdSet};
use piecelog_proto::namespace::HoldFiles;
use piecelog_proto::{FileKey, Result, format_error};
use serde::{Deserialize, Serialize};

const MAX_HOLDER_COUNT: usize = 65_536;
const MAX_HOLD_COUNT: usize = 1 << 22;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holds {
    by_holder: OrdMap<u64, HeldFiles>,
    /// The held files that have no path.
    unlinked_files: OrdSet<FileKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct HeldFiles {
    revision: u64,
    files: OrdSet<FileKey>,
}

impl Holds {
    pub fn list_holders(&self) -> Vec<u64> {
        self.by_holder.keys().copied().collect()
    }

    pub fn has_files(&self, holder: u64) -> bool {
        self.by_holder.get(&holder).is_some_and(|held| !held.files.is_empty())
    }

    /// Fails if `request` would take the holds of all holders together past their limits.
    pub(super) fn check_capacity(&self, request: &HoldFiles) -> Result<()> {
        let others = self.by_holder.iter().filter(|&(&holder, _)| holder != request.holder);
        let counts = Vec::from_iter(others.map(|(_, held)| held.files.len()));
        if counts.len() >= MAX_HOLDER_COUNT
            || counts.iter().sum::<usize>() + request.files.len() > MAX_HOLD_COUNT
        {
            return Err(format_error!(
                NoSpace,
                "the limit of {MAX_HOLDER_COUNT} holders or {MAX_HOLD_COUNT} held files is reached"
            ));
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
        files.filter(|file| held.is_none_or(|held| !held.files.contains(file))).collect()
    }

    pub(super) fn list_unlinked_files(&self) -> impl Iterator<Item = FileKey> {
        self.unlinked_files.iter().copied()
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
        let held = HeldFiles { revision: request.revision, files: request.files.into() };
        let previous = self.by_holder.insert(request.holder, held);
        self.release_files(previous)
    }

    /// Returns the files that must now be deleted.
    pub(super) fn remove_holder(&mut self, holder: u64) -> Vec<FileKey> {
        let previous = self.by_holder.remove(&holder);
        self.release_files(previous)
    }

    fn release_files(&mut self, previous: Option<HeldFiles>) -> Vec<FileKey> {
        let files = previous.into_iter().flat_map(|held| held.files);
        files
            .filter(|file| self.unlinked_files.remove(file).is_some() && !self.retain_file(*file))
            .collect()
    }

    fn is_held(&self, file: FileKey) -> bool {
        self.by_holder.values().any(|held| held.files.contains(&file))
    }
}
