//! Creates symbolic links, and resolves the paths that contain them.

use piecelog_proto::limits::MAX_PATH_BYTES;
use piecelog_proto::namespace::{Entry, EntryKind, Permissions};
use piecelog_proto::path::StorePath;
use piecelog_proto::{Result, format_error};

use super::{DirectoryTree, EntryKey, describe_existing_path};
use crate::config::require;

/// The most links that the resolution of one path follows, as on Linux.
const MAX_FOLLOWED_LINK_COUNT: usize = 40;

impl DirectoryTree {
    pub(crate) fn create_symlink(
        &mut self,
        path: &StorePath,
        target: String,
        permissions: Option<Permissions>,
        unix_ms: u64,
    ) -> Result<Entry> {
        let (length, max_length) = (target.len(), MAX_PATH_BYTES - 1);
        require!(
            (1..=max_length).contains(&length),
            "link target length {length} must be between 1 and {max_length} bytes"
        );
        require!(!target.contains('\0'), "link target {target:?} contains a NUL character");
        if self.find_entry(path)?.is_some() {
            return Err(describe_existing_path(path));
        }
        let inode_id = self.get_next_inode_id();
        self.link_targets.insert(inode_id, target);
        Ok(self.create_entry(path, EntryKind::Symlink(inode_id), permissions, unix_ms))
    }

    pub(crate) fn get_link_target(&self, inode_id: u64) -> Result<&str> {
        let target = self.link_targets.get(&inode_id).map(String::as_str);
        target.ok_or_else(|| format_error!(NotFound, "symbolic link {inode_id} does not exist"))
    }

    /// Replaces the links in `path` with their targets. The result need not exist. A link that
    /// leaves the store or is part of a cycle gives `NotFound`.
    pub(crate) fn resolve_path(
        &self,
        path: &StorePath,
        follows_last_component: bool,
    ) -> Result<StorePath> {
        let fail = |reason: &str| Err(format_error!(NotFound, "{:?} {reason}", path.as_str()));
        let mut pending_names: Vec<_> = path.components().rev().collect();
        // Each resolved name, with its inode ID if it is a directory.
        let mut components = vec![("", Some(self.get_root_location().inode.id))];
        let mut link_count = 0;
        while let Some(name) = pending_names.pop() {
            let parent_id = components[components.len() - 1].1;
            let inode = parent_id.and_then(|id| self.inodes.get(&EntryKey(id, name.into())));
            match (name, inode.map(|inode| inode.entry.kind)) {
                ("" | ".", _) => {}
                ("..", _) if components.len() > 1 && parent_id.is_some() => drop(components.pop()),
                ("..", _) => return fail("has a symbolic link whose \"..\" is not in the store"),
                (_, Some(EntryKind::Symlink(id)))
                    if follows_last_component || !pending_names.is_empty() =>
                {
                    let target = self.get_link_target(id)?;
                    if target.starts_with('/') {
                        return fail(&format!(
                            "has a symbolic link to the absolute path {target:?}, which only a \
                             mount can follow"
                        ));
                    }
                    link_count += 1;
                    if link_count > MAX_FOLLOWED_LINK_COUNT {
                        return fail(&format!(
                            "has a cycle of symbolic links, or over {MAX_FOLLOWED_LINK_COUNT}"
                        ));
                    }
                    pending_names.extend(target.rsplit('/'));
                }
                _ => {
                    let directory = inode.filter(|inode| inode.is_directory());
                    components.push((name, directory.map(|inode| inode.id)));
                }
            }
        }
        let names: Vec<_> = components[1..].iter().map(|&(name, _)| name).collect();
        StorePath::parse(&format!("/{}", names.join("/")))
    }
}
