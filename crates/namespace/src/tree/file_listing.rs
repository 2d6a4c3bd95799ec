//! Lists the files of a subtree in the order of their keys.

use std::ops::Bound;

use piecelog_proto::file_listing::{FilePage, ListFiles};
use piecelog_proto::namespace::EntryKey;
use piecelog_proto::{FileKey, InodeId, Result};

use super::DirectoryTree;
use crate::FILE_COUNTER_BITS;

/// A page takes no further file once its paths have this length.
const MAX_PAGE_PATH_BYTES: usize = 4 << 20;
/// A page sorts a subtree with up to this many entries. For a larger one, the pages together scan
/// the inode table once, which is in the order of the keys.
const MAX_SORTED_ENTRY_COUNT: usize = 16_384;

impl DirectoryTree {
    /// A file with several entries in the subtree appears once.
    pub fn list_files(&self, request: &ListFiles) -> Result<FilePage> {
        let top = self.get_inode(&request.path.clone().into())?.id;
        let last_id = request.start_after.map_or(0, |file| file.id.0);
        let last_id = InodeId(last_id.max((1 << FILE_COUNTER_BITS) - 1));
        let subtree = self.iter_subtree(top).map(|(_, inode, _)| inode.id).chain([top]);
        let mut ids = Vec::from_iter(subtree.take(MAX_SORTED_ENTRY_COUNT + 1));
        if ids.len() > MAX_SORTED_ENTRY_COUNT {
            let inodes = self.inodes.range((Bound::Excluded(last_id), Bound::Unbounded));
            return Ok(self.build_page(top, inodes.map(|(&id, _)| id)));
        }
        ids.sort_unstable();
        ids.dedup();
        Ok(self.build_page(top, ids.into_iter().filter(|&id| id > last_id)))
    }

    fn build_page(&self, top: InodeId, ids: impl Iterator<Item = InodeId>) -> FilePage {
        let describe_file = |id| -> Option<(String, FileKey)> {
            let is_in_subtree = |&entry: &&EntryKey| {
                id == top || self.iter_ancestry(Some(entry)).any(|entry| entry.directory == top)
            };
            let entry = self.iter_entries(id).find(is_in_subtree)?;
            Some((self.build_path(entry), self.get_existing_inode(id).get_file()?))
        };
        let (mut page, mut byte_count) = (FilePage { files: Vec::new(), has_more: false }, 0);
        for (path, file) in ids.filter_map(describe_file) {
            if byte_count >= MAX_PAGE_PATH_BYTES {
                return FilePage { has_more: true, ..page };
            }
            byte_count += path.len();
            page.files.push((path, file));
        }
        page
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::namespace::{EntryKind, Location};
    use piecelog_proto::path::StorePath;
    use piecelog_proto::{FileId, FileKey, GroupId};

    use super::*;

    #[test]
    fn a_rename_between_two_pages_hides_no_file() {
        const FILE_COUNT: u64 = 20_000;
        const FIRST_ID: u64 = 1 << crate::FILE_COUNTER_BITS;
        let (mut tree, parse) =
            (DirectoryTree::new(0), |path: &str| Location::parse(path).unwrap());
        let context = tree.begin_command(0, 4);
        for number in FIRST_ID..FIRST_ID + FILE_COUNT {
            let kind = EntryKind::File(FileKey { group: GroupId(1), id: FileId(number) });
            let location = parse(&format!("/b/{number:0250}"));
            tree.create_inode(&location, kind, &Default::default(), context);
        }
        let mut request = ListFiles { path: StorePath::root(), start_after: None };
        let first_page = tree.list_files(&request).unwrap();
        tree.rename_inode(&parse("/b"), &parse("/a"), context);
        request.start_after = first_page.files.last().map(|&(_, key)| key);
        let second_page = tree.list_files(&request).unwrap();
        assert!(first_page.has_more && !second_page.has_more);
        let files = first_page.files.iter().chain(&second_page.files);
        assert!(files.map(|(_, key)| key.id.0 - FIRST_ID).eq(0..FILE_COUNT));
    }
}
