//! Names the backup of a replaced file `NAME.~N~`, like `cp --backup=numbered`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use piecelog_proto::limits::{MAX_NAME_BYTES, MAX_PATH_BYTES};
use piecelog_proto::namespace::Inode;

use super::{DirectoryTree, EntryKey};

/// The lengths of `.~N~` for a 32-bit N.
const SUFFIX_BYTES: RangeInclusive<usize> = 4..=13;

impl DirectoryTree {
    /// Links `inode` beside the entry `key`, and returns its new key. If no backup name fits into
    /// the path limit there, it uses the nearest ancestor directory in which one does.
    pub fn link_backup(
        &mut self,
        mut key: EntryKey,
        inode: Inode,
        unix_ms: u64,
        feature_level: u32,
    ) -> EntryKey {
        loop {
            if let Some(backup_key) = self.find_backup_key(&key, feature_level) {
                self.insert_inode(backup_key.clone(), inode, unix_ms);
                return backup_key;
            }
            key.0 = self.directory_keys[&key.0].0;
        }
    }

    /// N exceeds that of every backup of the name. NAME is truncated to fit the length limits.
    fn find_backup_key(
        &self,
        EntryKey(directory_id, name): &EntryKey,
        feature_level: u32,
    ) -> Option<EntryKey> {
        let parent_bytes = self.build_path(&EntryKey(*directory_id, String::new())).len();
        let max_name_bytes = MAX_PATH_BYTES.saturating_sub(parent_bytes).min(MAX_NAME_BYTES);
        let find_stem = |suffix_bytes| {
            Some(&name[..name.floor_char_boundary(max_name_bytes.checked_sub(suffix_bytes)?)])
        };
        let shortened_stems = SUFFIX_BYTES.filter(|_| feature_level >= 3).filter_map(find_stem);
        let stems = BTreeSet::from_iter(shortened_stems.chain([name.as_str()]));
        let numbers =
            stems.into_iter().filter_map(|stem| self.find_last_number(*directory_id, stem));
        let first_number = u64::from(numbers.max().unwrap_or(0)) + 1;
        let mut candidates = (first_number..).map_while(|number| {
            let suffix = format!(".~{number}~");
            Some(EntryKey(*directory_id, format!("{}{suffix}", find_stem(suffix.len())?)))
        });
        candidates.find(|key| !self.inodes.contains_key(key))
    }

    fn find_last_number(&self, directory_id: u64, stem: &str) -> Option<u32> {
        let prefix = format!("{stem}.~");
        let suffixes = (self.inodes.range(EntryKey(directory_id, prefix.clone())..))
            .map_while(|(key, _)| key.1.strip_prefix(&prefix).filter(|_| key.0 == directory_id));
        suffixes.filter_map(|suffix| suffix.strip_suffix('~')?.parse().ok()).max()
    }
}
