//! Resolves a location, through any symbolic links.

use piecelog_proto::namespace::{EntryKey, Inode, LinkPolicy, Location};
use piecelog_proto::{InodeId, Result, format_error, require};

use super::{DirectoryTree, describe_missing_entry};

/// The most symbolic links in one resolution, as in Linux.
pub(crate) const MAX_FOLLOWED_LINK_COUNT: usize = 40;

/// How far a location leads through existing inodes.
pub(crate) struct Resolution<'a> {
    /// The last inode that exists.
    pub inode: Inode,
    /// The entry through which the location has reached `inode`.
    pub entry: Option<&'a EntryKey>,
    /// The names below `inode` that do not exist.
    pub missing_names: Vec<&'a str>,
    /// The last revision at which the location may have begun to lead to `inode` through a rename.
    pub rename_revision: u64,
}

/// A path without symbolic links, and the names that a location has left to resolve from there.
pub(crate) type PathForm<'a> = (String, Vec<&'a str>);

/// What a location stands for, also if the target of one of its links does not exist.
pub(crate) struct Expansion<'a> {
    /// One for each followed link, which starts at the path of that link.
    pub link_forms: Vec<PathForm<'a>>,
    /// The path of the last inode that exists, and the missing names.
    pub final_form: PathForm<'a>,
    /// How many of the missing names are from the target of a link.
    pub missing_target_count: usize,
}

enum Step<'a, 'b> {
    Inode(Inode),
    /// The entry of a followed link, and the names after it in reverse order.
    Link(&'a EntryKey, &'b [&'a str]),
}

impl DirectoryTree {
    /// Returns the inodes that decide what `location` names, also if it names none.
    pub fn list_visited_inodes(&self, location: &Location) -> Vec<Inode> {
        let mut inodes = Vec::new();
        let _ = self.walk_path(location, true, |inode| inodes.push(inode));
        inodes
    }

    pub(crate) fn resolve<'a>(&'a self, location: &'a Location) -> Result<Resolution<'a>> {
        self.walk_path(location, true, drop)
    }

    /// Like [`Self::resolve`], but does not follow a link that is the last name of `location`.
    pub(crate) fn resolve_entry<'a>(&'a self, location: &'a Location) -> Result<Resolution<'a>> {
        self.walk_path(location, false, drop)
    }

    pub(super) fn walk_path<'a>(
        &'a self,
        location: &'a Location,
        may_follow_last: bool,
        mut visit: impl FnMut(Inode),
    ) -> Result<Resolution<'a>> {
        let (resolution, missing_target_count) =
            self.walk_names(location, may_follow_last, |step| {
                if let Step::Inode(inode) = step {
                    visit(inode);
                }
            })?;
        // No change creates the target of a link.
        if missing_target_count > 0 {
            return Err(format_error!(
                NotFound,
                "the target of a symbolic link in {location} does not exist"
            ));
        }
        Ok(resolution)
    }

    pub(crate) fn expand_links<'a>(&'a self, location: &'a Location) -> Option<Expansion<'a>> {
        let mut link_forms = Vec::new();
        let result = self.walk_names(location, true, |step| {
            if let Step::Link(entry, names) = step {
                link_forms.push((self.build_path(entry), names.iter().rev().copied().collect()));
            }
        });
        let (Resolution { entry, missing_names, .. }, missing_target_count) = result.ok()?;
        let path = entry.map(|entry| self.build_path(entry)).unwrap_or_default();
        Some(Expansion { link_forms, final_form: (path, missing_names), missing_target_count })
    }

    /// Also returns how many of the missing names are from the target of a link.
    fn walk_names<'a>(
        &'a self,
        location: &'a Location,
        may_follow_last: bool,
        mut visit: impl FnMut(Step<'a, '_>),
    ) -> Result<(Resolution<'a>, usize)> {
        let base =
            self.inodes.get(&location.base).ok_or_else(|| describe_missing_entry(location))?;
        let (mut inode, mut entry) = (base.to_inode(location.base), base.entry.as_ref());
        let mut rename_revision = base.rename_revision;
        visit(Step::Inode(inode));
        // The next name is the last one. The first `own_name_count` are not from a link.
        let mut names = Vec::from_iter(location.path.components().rev());
        let (mut own_name_count, mut link_count) = (names.len(), 0);
        while let Some(&name) = names.last() {
            if !inode.is_directory() {
                let (name, kind) = (entry.map_or("", |entry| &entry.name), inode.kind.get_name());
                return Err(format_error!(NotADirectory, "{name:?} in {location} is a {kind}"));
            }
            let child = match name {
                "" | "." => Some((entry, inode.id)),
                ".." => {
                    let parent = entry.ok_or_else(|| describe_outer_link(location))?.directory;
                    Some((self.get_entry(parent), parent))
                }
                _ => (self.entries.get_key_value(&EntryKey::new(inode.id, name)))
                    .map(|(key, &id)| (Some(key), id)),
            };
            let Some((child_entry, id)) = child else { break };
            names.pop();
            own_name_count = own_name_count.min(names.len());
            let stored = &self.inodes[&id];
            let child = stored.to_inode(id);
            visit(Step::Inode(child));
            rename_revision = rename_revision.max(stored.rename_revision);
            let is_followed = match location.links {
                LinkPolicy::Follow => may_follow_last || !names.is_empty(),
                LinkPolicy::FollowParents => !names.is_empty(),
                LinkPolicy::Never => false,
            };
            if !child.is_symbolic_link() || !is_followed {
                (inode, entry) = (child, child_entry);
                continue;
            }
            link_count += 1;
            require!(
                link_count <= MAX_FOLLOWED_LINK_COUNT,
                "{location} leads through more than {MAX_FOLLOWED_LINK_COUNT} symbolic links"
            );
            rename_revision = rename_revision.max(child.revision);
            visit(Step::Link(child_entry.expect("a link has an entry"), &names));
            names.extend(self.get_relative_target(id, location)?.rsplit('/'));
        }
        let missing_target_count = names.len() - own_name_count;
        names.reverse();
        let resolution = Resolution { inode, entry, missing_names: names, rename_revision };
        Ok((resolution, missing_target_count))
    }

    /// An absolute target is a path on the machine of whoever follows it.
    fn get_relative_target(&self, link: InodeId, location: &Location) -> Result<&str> {
        let target = self.details.get(&link).and_then(|details| details.link_target.as_deref());
        target
            .filter(|target| !target.starts_with('/'))
            .ok_or_else(|| describe_outer_link(location))
    }
}

fn describe_outer_link(location: &Location) -> piecelog_proto::Error {
    format_error!(
        InvalidArgument,
        "a symbolic link in {location} is absolute or leaves the store, so only a mount can follow it"
    )
}

/// Appends `names` to `path`, which is empty for the root directory.
pub(crate) fn join_names(path: &str, names: &[&str]) -> String {
    let names = names.iter().filter(|name| !matches!(**name, "" | "."));
    [path].into_iter().chain(names.flat_map(|name| ["/", name])).collect()
}
