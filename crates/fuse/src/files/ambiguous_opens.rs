//! Finds the opens of one process that have the same `st_ino`, but may read different versions.

use std::sync::atomic::Ordering::SeqCst;

use piecelog_client::{Version, VersionSelector};

use crate::caller::thread_status::find_process_id;
use crate::files::Files;
use crate::files::handles::{Access, OpenFile};
use crate::kernel_cache::nodes::Node;

impl OpenFile {
    /// Returns whether one program could take `other` for this file, although it may read another version.
    fn is_ambiguous_with(&self, other: &Self) -> bool {
        (self.inode_number, self.stack_address) == (other.inode_number, other.stack_address)
            && match (&self.access, &other.access) {
                (Access::Snapshot(own), Access::Snapshot(other)) => {
                    own.get_status().version != other.get_status().version
                }
                (Access::Snapshot(_), Access::Latest(writer))
                | (Access::Latest(writer), Access::Snapshot(_)) => !writer.is_writable,
                (Access::Latest(_), Access::Latest(_)) => false,
            }
    }
}

impl Files {
    /// Returns whether `node` names a tag that has moved to `version` since the process of `thread_id`
    /// opened it. SQLite would reuse that descriptor if `stat` showed its number.
    pub(crate) fn has_open_of_moved_tag(
        &self,
        thread_id: u32,
        node: &Node,
        version: Version,
    ) -> bool {
        if !matches!(&node.selector, Some(VersionSelector::Tag(name)) if !name.contains('*')) {
            return false;
        }
        let number = node.compute_inode_number(version);
        let opens = self.opens.list_items(|other| {
            other.inode_number == number
                && matches!(&other.access, Access::Snapshot(pinned) if pinned.get_status().version != version)
        });
        opens.iter().any(|other| other.process_id == find_process_id(thread_id))
    }

    /// Returns whether the process of the new `open_file` has a descriptor that it could take for it.
    /// That includes those of a parent, whose libraries' state it has inherited.
    pub(crate) async fn has_ambiguous_descriptor(&self, open_file: &OpenFile) -> bool {
        let opens = self.opens.list_items(|other| open_file.is_ambiguous_with(other));
        let numbers = Vec::from_iter(opens.iter().filter_map(|other| other.number.get().copied()));
        !numbers.is_empty()
            && (self.kernel.has_open_node(open_file.process_id, &["fd"], numbers).await)
                .unwrap_or_else(|_| {
                    opens.iter().any(|other| other.process_id == open_file.process_id)
                })
    }

    /// Like [`Self::has_ambiguous_descriptor`], for the opens that may not have a descriptor yet.
    pub(crate) fn has_ambiguous_open(&self, open_file: &OpenFile) -> bool {
        let is_ambiguous = |other: &OpenFile| {
            open_file.is_ambiguous_with(other)
                && other.process_id == open_file.process_id
                && !other.has_closed_descriptor.load(SeqCst)
        };
        !self.opens.list_items(is_ambiguous).is_empty()
    }
}
