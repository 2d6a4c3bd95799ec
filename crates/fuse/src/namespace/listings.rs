//! Lists directories, with the `st_ino` of each entry.

use fuser::{Errno, FileType, INodeNo};
use futures::{StreamExt, TryStreamExt, stream};
use piecelog_client::{DirectoryEntry, EntryKind};
use piecelog_proto::namespace::ListChildren;

use crate::error::{Result, convert_error, convert_namespace_error};
use crate::kernel_cache::attributes::get_file_type;
use crate::kernel_cache::inode_numbers::{get_directory_number, get_file_number};
use crate::namespace::Namespace;

/// Before format version 3, a listing lacks the IDs of subdirectories, so each needs a lookup.
const MAX_CONCURRENT_LOOKUPS: usize = 64;

/// The entries of a directory at the time of the last read from its start.
pub(crate) type Listing = Vec<(String, INodeNo, FileType)>;

impl Namespace {
    pub(crate) async fn list_directory(&self, number: INodeNo) -> Result<Listing> {
        if !self.has_inode_details() {
            return self.list_by_path(number).await;
        }
        let directory_id = self.kernel.get_node(number)?.get_directory_id()?;
        let mut request = ListChildren { directory_id, start_after: String::new() };
        let describe_directory =
            |name: &str| (name.to_owned(), get_directory_number(directory_id), FileType::Directory);
        let mut listing = Vec::from([".", ".."].map(describe_directory));
        loop {
            let page = self.query_root(&request).await.map_err(convert_error)?;
            listing[1].1 = get_directory_number(page.parent_id);
            for (name, inode) in page.children {
                let number = match inode.entry.kind {
                    EntryKind::File(key) => get_file_number(key),
                    EntryKind::Directory => get_directory_number(inode.id),
                };
                request.start_after.clone_from(&name);
                listing.push((name, number, get_file_type(inode.entry.kind)));
            }
            if !page.has_more {
                return Ok(listing);
            }
        }
    }

    async fn list_by_path(&self, number: INodeNo) -> Result<Listing> {
        let node = self.kernel.get_node(number)?;
        let directory_id = node.get_directory_id()?;
        let (precondition, path) = (node.build_precondition()?, node.path);
        let parent_path = &path[..path.rfind('/').unwrap_or(0).max(1)];
        let entries = self.client.list_if(&path, precondition).await;
        let describe_entry = |entry: DirectoryEntry| async move {
            let number = match entry.kind {
                EntryKind::File(key) => Ok(get_file_number(key)),
                EntryKind::Directory => {
                    let inode = match entry.name.as_str() {
                        ".." => self.client.lookup_inode(parent_path).await,
                        name => self.client.lookup_child(directory_id, name).await,
                    };
                    inode.map(|inode| get_directory_number(inode.id))
                }
            };
            match number.map_err(convert_error) {
                Err(Errno::ENOENT) => Ok(None),
                number => Ok(Some((entry.name, number?, get_file_type(entry.kind)))),
            }
        };
        let parent = DirectoryEntry { name: "..".to_owned(), kind: EntryKind::Directory };
        let entries = [parent].into_iter().chain(entries.map_err(convert_namespace_error)?);
        let entries: Result<Vec<_>> = stream::iter(entries)
            .map(describe_entry)
            .buffered(MAX_CONCURRENT_LOOKUPS)
            .try_collect()
            .await;
        let mut listing =
            vec![(".".to_owned(), get_directory_number(directory_id), FileType::Directory)];
        listing.extend(entries?.into_iter().flatten());
        Ok(listing)
    }
}
