//! The owners and change times of inodes, which need feature level 3, and the queries of mounts.

use piecelog_proto::namespace::{
    ChildrenPage, Entry, Inode, InodeDetails, ListChildren, LookupDetails, Owner,
};
use piecelog_proto::path::StorePath;
use piecelog_proto::{Result, format_error};

use super::DirectoryTree;

impl DirectoryTree {
    pub fn look_up_details(&self, request: &LookupDetails) -> Result<(Inode, InodeDetails)> {
        let inode = match request {
            LookupDetails::Path(request) => self.get_inode(&request.path)?,
            LookupDetails::Child(request) => self.get_child(request.directory_id, &request.name)?,
        };
        Ok((inode, self.details.get(&inode.id).copied().unwrap_or_default()))
    }

    pub fn build_children_page(
        &self,
        ListChildren { directory_id, start_after }: ListChildren,
        max_count: usize,
    ) -> Result<ChildrenPage> {
        let Some(key) = self.directory_keys.get(&directory_id) else {
            return Err(format_error!(NotFound, "directory {directory_id} does not exist"));
        };
        let parent_id = if key.1.is_empty() { directory_id } else { key.0 };
        let mut remaining = self.list_children(self.inodes[key], start_after);
        let page = remaining.by_ref().take(max_count);
        let children = page.map(|(key, &inode)| (key.1.clone(), inode)).collect();
        Ok(ChildrenPage { parent_id, children, has_more: remaining.next().is_some() })
    }

    pub fn set_owner(&mut self, path: &StorePath, owner: Owner) -> Result<Entry> {
        let inode = self.get_inode(path)?;
        self.details.entry(inode.id).or_default().owner = Some(owner);
        Ok(inode.entry)
    }

    pub fn allocate_owned_inode(&mut self, entry: Entry, owner: Option<Owner>) -> Inode {
        let id = self.allocate_inode(entry.kind, 0).id;
        self.details.insert(id, InodeDetails { owner, changed_unix_ms: None });
        Inode { id, entry }
    }

    pub fn record_change(&mut self, inode_id: u64, unix_ms: u64, feature_level: u32) {
        if feature_level >= 3 {
            self.details.entry(inode_id).or_default().changed_unix_ms = Some(unix_ms);
        }
    }
}
