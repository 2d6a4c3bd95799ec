//! Names the backup of a replaced file `NAME.~N~`, like `cp --backup=numbered`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use piecelog_proto::InodeId;
use piecelog_proto::limits::{MAX_NAME_BYTES, MAX_PATH_BYTES};
use piecelog_proto::namespace::EntryKey;

use super::{ChangeContext, DirectoryTree};

/// The lengths of `.~N~` for a 32-bit N.
const SUFFIX_BYTES: RangeInclusive<usize> = 4..=13;

impl DirectoryTree {
    /// Links the inode `id` beside `entry`. If no backup name fits into the path limit there, it
    /// uses the nearest ancestor directory in which one does.
    pub(crate) fn link_backup(&mut self, id: InodeId, mut entry: EntryKey, context: ChangeContext) {
        loop {
            if let Some(backup_entry) = self.find_backup_entry(&entry, context.feature_level) {
                self.record_rename(id, context);
                self.link_inode(id, backup_entry, context);
                return;
            }
            let parent = self.get_entry(entry.directory);
            entry.directory = parent.expect("every name fits into the root directory").directory;
        }
    }

    /// N exceeds that of every backup of the name. NAME is truncated to fit the length limits.
    fn find_backup_entry(
        &self,
        EntryKey { directory, name }: &EntryKey,
        feature_level: u32,
    ) -> Option<EntryKey> {
        let parent_bytes = self.build_path(&EntryKey::new(*directory, "")).len();
        let max_name_bytes = MAX_PATH_BYTES.saturating_sub(parent_bytes).min(MAX_NAME_BYTES);
        let find_stem = |suffix_bytes| {
            Some(&name[..name.floor_char_boundary(max_name_bytes.checked_sub(suffix_bytes)?)])
        };
        let shortened_stems = SUFFIX_BYTES.filter(|_| feature_level >= 3).filter_map(find_stem);
        let stems = BTreeSet::from_iter(shortened_stems.chain([&**name]));
        let numbers = stems.into_iter().filter_map(|stem| self.find_last_number(*directory, stem));
        let first_number = u64::from(numbers.max().unwrap_or(0)) + 1;
        let mut candidates = (first_number..).map_while(|number| {
            let suffix = format!(".~{number}~");
            Some(EntryKey::new(*directory, &format!("{}{suffix}", find_stem(suffix.len())?)))
        });
        candidates.find(|entry| !self.entries.contains_key(entry))
    }

    fn find_last_number(&self, directory: InodeId, stem: &str) -> Option<u32> {
        let prefix = format!("{stem}.~");
        let entries = self.iter_children(directory, &prefix);
        let suffixes = entries.map_while(|(entry, _)| entry.name.strip_prefix(&prefix));
        suffixes.filter_map(|suffix| suffix.strip_suffix('~')?.parse().ok()).max()
    }
}
