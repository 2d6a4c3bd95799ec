//! The entries, attributes and tags of a tree, as every kind of source describes them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Result, ensure};
use bytes::Bytes;
use piecelog_proto::limits::{MAX_FILE_BYTES, MAX_NAME_BYTES};
use piecelog_proto::namespace::{ACCESS_ACL_NAME, Owner, SpecialKind};
use piecelog_proto::path::{StorePath, is_sync_name};
use piecelog_proto::publication::validate_tag_name;
use serde::{Deserialize, Serialize};

/// The directory of an archive.
pub const RESERVED_NAME: &str = ".piecelog-sync";

pub const ROOT_OWNER: Owner = Owner { user_id: 0, group_id: 0 };

/// Identifies an inode of a source across renames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Identity(u128);

impl Identity {
    /// `scope` identifies the set in which `number` is unique, such as a cluster.
    pub fn new(scope: u64, number: u64) -> Self {
        Self(u128::from(scope) << 64 | u128::from(number))
    }

    pub fn get_scope(self) -> u64 {
        (self.0 >> 64) as u64
    }

    pub fn get_number(self) -> u64 {
        self.0 as u64
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl From<Identity> for String {
    fn from(identity: Identity) -> Self {
        identity.to_string()
    }
}

impl TryFrom<String> for Identity {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u128::from_str_radix(&text, 16).map(Self)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tree {
    /// By relative path, so a parent precedes its entries. The top directory has the empty path.
    pub entries: BTreeMap<String, Identity>,
    pub nodes: BTreeMap<Identity, Node>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub kind: Kind,
    pub attributes: Attributes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The version of each tag identifies its tree, and orders it among those of all directories.
    Directory(Tags),
    File(FileState),
    SymbolicLink(String),
    Special(SpecialKind),
}

/// One identity and one version always denote the same bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileState {
    /// The latest version.
    pub version: u64,
    pub size: u64,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub tags: Tags,
}

pub type Tags = BTreeMap<String, Tag>;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tag {
    pub version: u64,
    /// The remaining time, rounded up.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ttl_seconds: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Attributes {
    pub mode: u16,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub owner: Option<Owner>,
    pub modified_unix_ns: i64,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub extended: BTreeMap<String, Bytes>,
}

impl Attributes {
    /// Returns whether both grant the same access. An inode without an owner belongs to root.
    pub fn has_same_access(&self, other: &Self) -> bool {
        let describe_access = |attributes: &Self| {
            let acl = attributes.extended.get(ACCESS_ACL_NAME).cloned();
            (attributes.mode, attributes.owner.unwrap_or(ROOT_OWNER), acl)
        };
        describe_access(self) == describe_access(other)
    }
}

impl FileState {
    pub fn list_tagged_versions(&self) -> BTreeSet<u64> {
        self.tags.values().map(|tag| tag.version).collect()
    }

    /// Returns the tagged versions and the latest one.
    pub fn list_versions(&self) -> BTreeSet<u64> {
        let mut versions = self.list_tagged_versions();
        versions.insert(self.version);
        versions
    }
}

impl Node {
    pub fn is_directory(&self) -> bool {
        matches!(self.kind, Kind::Directory(_))
    }

    pub fn get_file(&self) -> Option<&FileState> {
        if let Kind::File(file) = &self.kind { Some(file) } else { None }
    }

    pub fn get_tags(&self) -> Option<&Tags> {
        match &self.kind {
            Kind::Directory(tags) | Kind::File(FileState { tags, .. }) => Some(tags),
            _ => None,
        }
    }

    pub fn get_tags_mut(&mut self) -> Option<&mut Tags> {
        match &mut self.kind {
            Kind::Directory(tags) | Kind::File(FileState { tags, .. }) => Some(tags),
            _ => None,
        }
    }

    pub fn has_tags(&self) -> bool {
        self.get_tags().is_some_and(|tags| !tags.is_empty())
    }
}

impl Tree {
    pub fn get_node(&self, path: &str) -> Option<&Node> {
        self.nodes.get(self.entries.get(path)?)
    }

    pub fn insert_entry(&mut self, path: &str, identity: Identity, node: &Node) {
        self.entries.insert(path.to_owned(), identity);
        self.nodes.entry(identity).or_insert_with(|| node.clone());
    }

    pub fn has_parent_directory(&self, path: &str) -> bool {
        path.is_empty() || self.get_node(split_path(path).0).is_some_and(Node::is_directory)
    }

    /// Returns the paths of each inode, in ascending order.
    pub fn group_paths(&self) -> BTreeMap<Identity, Vec<&str>> {
        let mut paths = BTreeMap::<_, Vec<_>>::new();
        for (path, &identity) in &self.entries {
            paths.entry(identity).or_default().push(path.as_str());
        }
        paths
    }

    /// Returns the path, the identity and the tags of each directory that has tags.
    pub fn list_tagged_directories(&self) -> impl Iterator<Item = (&str, Identity, &Tags)> {
        self.entries.iter().filter_map(|(path, &identity)| match &self.nodes[&identity].kind {
            Kind::Directory(tags) if !tags.is_empty() => Some((path.as_str(), identity, tags)),
            _ => None,
        })
    }

    /// Returns the latest version of each file.
    pub fn list_file_versions(&self) -> impl Iterator<Item = (Identity, u64)> {
        self.nodes.iter().filter_map(|(&identity, node)| Some((identity, node.get_file()?.version)))
    }

    pub fn remove_unnamed_nodes(&mut self) {
        let named = BTreeSet::from_iter(self.entries.values());
        self.nodes.retain(|identity, _| named.contains(identity));
    }

    /// Checks a tree from an archive. In a valid one, no path leaves the top or passes through a link.
    pub fn validate(&self) -> Result<()> {
        ensure!(self.get_node("").is_some_and(Node::is_directory), "the top is no directory");
        for (path, identity) in &self.entries {
            let absolute_path = format!("/{path}");
            ensure!(
                StorePath::parse(&absolute_path)?.as_str() == absolute_path,
                "path {path:?} is absolute or has an empty component"
            );
            ensure!(!path.split('/').any(is_reserved_name), "path {path:?} has a reserved name");
            ensure!(self.nodes.contains_key(identity), "path {path:?} has no node {identity}");
            ensure!(self.has_parent_directory(path), "the parent of {path:?} is no directory");
        }
        for (identity, node) in &self.nodes {
            let size = node.get_file().map_or(0, |file| file.size);
            ensure!(size <= MAX_FILE_BYTES, "size {size} of {identity} exceeds {MAX_FILE_BYTES}");
            for name in node.get_tags().into_iter().flat_map(BTreeMap::keys) {
                validate_tag_name(name)?;
            }
        }
        Ok(())
    }
}

/// Returns whether `name` is one of the temporary names in a store, which no scan of a source lists.
pub fn is_reserved_name(name: &str) -> bool {
    is_sync_name(name)
}

pub fn join_path(directory: &str, name: &str) -> String {
    if directory.is_empty() { name.to_owned() } else { format!("{directory}/{name}") }
}

/// Returns `path` with the first suffix `.~N~` that is unused.
pub fn choose_backup_path(path: &str, is_used: impl Fn(&str) -> bool) -> String {
    let (parent, name) = split_path(path);
    let name = &name[..name.floor_char_boundary(MAX_NAME_BYTES - 16)];
    let mut paths = (1..).map(|number: u64| join_path(parent, &format!("{name}.~{number}~")));
    paths.find(|path| !is_used(path)).expect("a number is unused")
}

pub fn is_backup_path(path: &str) -> bool {
    let parts = path.strip_suffix('~').and_then(|path| path.rsplit_once(".~"));
    parts.is_some_and(|(_, number)| number.parse::<u64>().is_ok())
}

/// Returns the parent and the name.
pub fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

/// Returns whether `path` is `directory` or lies below it.
pub fn is_within(path: &str, directory: &str) -> bool {
    directory.is_empty()
        || path.strip_prefix(directory).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

/// Returns `path` and its ancestors, without the top.
pub fn list_ancestors(path: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(Some(path), |path| Some(split_path(path).0))
        .take_while(|path| !path.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_tree(path: &str) -> Tree {
        let mut tree = Tree::default();
        let link = Kind::SymbolicLink("/".into());
        let entries = [("", Kind::Directory(Tags::new())), ("link", link.clone()), (path, link)];
        for (number, (path, kind)) in (0..).zip(entries) {
            let node = Node { kind, attributes: Attributes::default() };
            tree.insert_entry(path, Identity::new(0, number), &node);
        }
        tree
    }

    #[test]
    fn paths_that_could_leave_the_top_are_invalid() {
        build_tree("name").validate().unwrap();
        for path in [
            "",
            "..",
            "../x",
            "/x",
            "x/",
            "link/x",
            "missing/x",
            "x\0",
            ".piecelog-sync-0123456789abcdef-1",
        ] {
            assert!(build_tree(path).validate().is_err(), "{path:?}");
        }
    }
}
