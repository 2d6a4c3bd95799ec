//! The versions that trees have lost in a recovery.

use piecelog_proto::directory_tags::{TaggedContent, TaggedEntry, TreeKey};
use piecelog_proto::namespace::EntryKey;
use piecelog_proto::reconciliation::LOST_VERSION;
use piecelog_proto::{FileId, GroupId, Result};

use super::{ChunkId, DirectoryTags, StoredTree};

impl DirectoryTags {
    pub fn list_trees(&self) -> Vec<TreeKey> {
        self.trees.keys().copied().collect()
    }

    /// Returns the ascending files of `group` whose versions the tree has not lost.
    pub fn list_contents(
        &self,
        key: TreeKey,
        group: GroupId,
    ) -> Result<Vec<(FileId, TaggedContent)>> {
        let (tree, mut contents) = (self.get_tree(key)?, Vec::new());
        for &id in tree.chunk_ids.iter() {
            contents.extend(self.decode_entries(tree, id)?.into_iter().filter_map(|(_, entry)| {
                let (file, content) = entry.inode.get_file().zip(entry.content)?;
                (file.group == group && content.version != LOST_VERSION)
                    .then_some((file.id, content))
            }));
        }
        contents.sort_unstable_by_key(|&(id, _)| id);
        contents.dedup();
        Ok(contents)
    }

    /// Decodes the chunk `id` of `tree`. The number of a lost version may name other bytes, so no
    /// entry shows it.
    pub(super) fn decode_entries(
        &self,
        tree: &StoredTree,
        id: ChunkId,
    ) -> Result<Vec<(EntryKey, TaggedEntry)>> {
        let mut entries = self.chunks.get_chunk(id).decode_entries()?;
        for (_, TaggedEntry { inode, content, .. }) in &mut entries {
            if let Some((file, content)) = inode.get_file().zip(content.as_mut())
                && tree.lost_files.contains(&file.id)
            {
                content.version = LOST_VERSION;
            }
        }
        Ok(entries)
    }

    /// Returns the name of the tree and the number of its lost files, unless it has ended.
    pub(crate) fn record_lost_files(
        &mut self,
        key: TreeKey,
        files: Vec<FileId>,
    ) -> Option<(String, usize)> {
        let tree = self.trees.get_mut(&key)?;
        tree.lost_files.extend(files);
        Some((tree.name.as_deref().unwrap_or_default().to_owned(), tree.lost_files.len()))
    }
}
