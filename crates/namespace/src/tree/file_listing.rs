//! Lists the files of a subtree in the order of their keys.

use piecelog_proto::Result;
use piecelog_proto::file_listing::{FilePage, ListFiles};
use piecelog_proto::namespace::EntryKind;

use super::DirectoryTree;

/// A page takes no further file once its paths have this length. Each page visits the whole subtree.
const MAX_PAGE_PATH_BYTES: usize = 4 << 20;

impl DirectoryTree {
    pub fn list_files(&self, request: &ListFiles) -> Result<FilePage> {
        let location = self.get_location(&request.path)?;
        let (mut entries, mut files) = (vec![(&location.key, &location.inode)], Vec::new());
        while let Some((key, inode)) = entries.pop() {
            match inode.entry.kind {
                EntryKind::Directory => entries.extend(self.list_children(*inode, String::new())),
                EntryKind::File(file) if Some(file) > request.start_after => {
                    files.push((file, key))
                }
                EntryKind::File(_) => {}
            }
        }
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
    use piecelog_proto::path::StorePath;
    use piecelog_proto::{FileId, FileKey, GroupId};

    use super::*;

    #[test]
    fn a_rename_between_two_pages_hides_no_file() {
        const FILE_COUNT: u64 = 20_000;
        let (mut tree, parse_path) =
            (DirectoryTree::new(0), |path: &str| StorePath::parse(path).unwrap());
        for number in 0..FILE_COUNT {
            let kind = EntryKind::File(FileKey { group: GroupId(1), id: FileId(number) });
            tree.create_entry(&parse_path(&format!("/b/{number:0250}")), kind, None, 0);
        }
        let mut request = ListFiles { path: parse_path("/"), start_after: None };
        let first_page = tree.list_files(&request).unwrap();
        tree.rename_entry(&parse_path("/b"), &parse_path("/a"), false, 0).unwrap();
        request.start_after = first_page.files.last().map(|&(_, key)| key);
        let second_page = tree.list_files(&request).unwrap();
        assert!(first_page.has_more && !second_page.has_more);
        let files = first_page.files.iter().chain(&second_page.files);
        assert!(files.map(|(_, key)| key.id.0).eq(0..FILE_COUNT));
    }
}
