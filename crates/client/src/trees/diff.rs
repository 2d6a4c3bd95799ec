//! Compares two trees without reading their data.

use piecelog_proto::Result;
use piecelog_proto::directory_tags::TaggedEntry;
use piecelog_proto::namespace::Location;

use super::live_tree::Entries;
use crate::TaggedTree;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TreeDifference {
    /// Relative to the tops of the trees.
    pub path: String,
    pub kind: DifferenceKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DifferenceKind {
    Added,
    Removed,
    /// The entry has another kind, file, version, link target, mode, owner or extended attribute.
    Modified,
}

impl DifferenceKind {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Added => "added",
            Self::Removed => "removed",
            Self::Modified => "modified",
        }
    }
}

impl TaggedTree {
    /// Lists the entries in which `new` differs, ordered by path. `new` is the path of a tagged or a
    /// live directory, and defaults to the live entry at the path of the top.
    pub async fn diff(&self, new: Option<&str>) -> Result<Vec<TreeDifference>> {
        let (client, old) = (&self.client, Entries::from_iter(self.walk().await?));
        let new = match new {
            None => client.walk_live_tree(&self.locate_live_top()?).await?,
            Some(path) => match client.find_tagged_path(&client.expand_path(path).await?).await? {
                Some(tree) => Entries::from_iter(tree.walk().await?),
                None => {
                    client
                        .walk_live_tree(&client.lookup_entry(path, false).await?.id.into())
                        .await?
                }
            },
        };
        let added = new
            .keys()
            .filter(|path| !old.contains_key(*path))
            .map(|path| (path, DifferenceKind::Added));
        let changed = old.iter().filter_map(|(path, entry)| match new.get(path) {
            None => Some((path, DifferenceKind::Removed)),
            Some(other) => is_modified(entry, other).then_some((path, DifferenceKind::Modified)),
        });
        let mut differences = Vec::from_iter(
            added.chain(changed).map(|(path, kind)| TreeDifference { path: path.clone(), kind }),
        );
        differences.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        Ok(differences)
    }

    pub(super) fn locate_live_top(&self) -> Result<Location> {
        Location::from_name(self.tag().key.directory, self.top_path())
    }
}

fn is_modified(old: &TaggedEntry, new: &TaggedEntry) -> bool {
    let summarize = |entry: &TaggedEntry| {
        (entry.inode.kind, entry.inode.mode, entry.inode.owner, entry.get_file_version())
    };
    summarize(old) != summarize(new) || old.details != new.details
}
