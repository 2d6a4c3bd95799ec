//! Lists directories, with the `st_ino` of each entry.

use fuser::{FileType, INodeNo};
use piecelog_client::{EntryKind, Inode};

use crate::error::{Result, convert_error};
use crate::kernel_cache::attributes::get_file_type;
use crate::kernel_cache::inode_numbers::{get_file_number, get_other_number};
use crate::namespace::Namespace;

/// The entries of a directory at the time of the last read from its start.
pub(crate) type Listing = Vec<(String, INodeNo, FileType)>;

impl Namespace {
    pub(crate) async fn list_directory(&self, number: INodeNo) -> Result<Listing> {
        let node = self.kernel.get_node(number)?;
        if let Some(tagged) = &node.tagged {
            return self.list_tagged_directory(&node, tagged).await;
        }
        let id = node.entry.id;
        let (directory, entries) =
            self.files.names.list_directory(id).await.map_err(convert_error)?;
        let directories = [(".", id), ("..", directory.parent.unwrap_or(id))]
            .map(|(name, id)| (name.to_owned(), get_other_number(id), FileType::Directory));
        let describe_entry = |(name, inode): (String, Inode)| {
            let number = match inode.kind {
                EntryKind::File(key) => get_file_number(key),
                _ => get_other_number(inode.id),
            };
            (name, number, get_file_type(inode.kind))
        };
        Ok(directories.into_iter().chain(entries.into_iter().map(describe_entry)).collect())
    }
}
