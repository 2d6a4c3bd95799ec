//! Lists the files of a subtree in the order of their keys.

use piecelog_proto::Result;
use piecelog_proto::file_listing::{FilePage, ListFiles};

use super::DirectoryTree;

/// A page takes no further file once its paths have this length. Each page visits the whole subtree.
const MAX_PAGE_PATH_BYTES: usize = 4 << 20;

impl DirectoryTree {
    pub fn list_files(&self, request: &ListFiles) -> Result<FilePage> {
        let id = self.get_inode(&request.path.clone().into())?.id;
        let records = self.iter_subtree(id).map(|(record, _)| record).chain([&*self.inodes[&id]]);
        let files = records.filter_map(|record| record.inode.get_file().zip(record.entry.as_ref()));
        let mut files = Vec::from_iter(files.filter(|&(file, _)| Some(file) > request.start_after));
        files.sort_unstable_by_key(|&(file, _)| file);
        let mut byte_count = 0;
        let paths = files.iter().map(|&(file, key)| (self.build_path(key), file));
        let page = Vec::from_iter(paths.take_while(|(path, _)| {
            let has_space = byte_count < MAX_PAGE_PATH_BYTES;
            byte_count += path.len();
            has_space
        }));
        Ok(FilePage { has_more: page.len() < files.len(), files: page })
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
        tree.rename_inode(&parse("/b"), &parse("/a"), false, context).unwrap();
        request.start_after = first_page.files.last().map(|&(_, key)| key);
        let second_page = tree.list_files(&request).unwrap();
        assert!(first_page.has_more && !second_page.has_more);
        let files = first_page.files.iter().chain(&second_page.files);
        assert!(files.map(|(_, key)| key.id.0 - FIRST_ID).eq(0..FILE_COUNT));
    }
}
