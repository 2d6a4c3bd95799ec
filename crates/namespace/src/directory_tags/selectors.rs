//! Decides which directory the selector in a path refers to.

use piecelog_proto::access::TokenScope;
use piecelog_proto::directory_tags::{DENIED_VERSION, TreeKey};
use piecelog_proto::log::VersionSelector;
use piecelog_proto::namespace::{EntryKey, LinkPolicy, Location, NamespaceChange};
use piecelog_proto::selector::split_selected_name;
use piecelog_proto::{FORMAT_VERSION, InodeId, Result, Version, format_error};

use crate::Namespace;
use crate::tree::scoped::SEARCH;

/// The parts of `PARENT/NAME@SELECTOR/PATH`, in which `NAME@SELECTOR` is the first missing name.
pub(super) struct SelectorParts<'a> {
    /// `NAME` in `PARENT`, or `PARENT` itself if `NAME` is empty.
    pub entry: Location,
    selector: VersionSelector,
    names: Vec<&'a str>,
}

impl Namespace {
    /// Returns the directory of `DIRECTORY@SELECTOR/PATH`.
    pub fn find_tagged_directory(&self, location: &Location) -> Option<InodeId> {
        Some(self.split_tagged_location(location, FORMAT_VERSION)?.0)
    }

    /// Returns the parts of `DIRECTORY@SELECTOR/PATH`, unless an entry has the name with the `@`.
    pub(super) fn split_tagged_location<'a>(
        &'a self,
        location: &'a Location,
        feature_level: u32,
    ) -> Option<(InodeId, VersionSelector, Vec<&'a str>)> {
        let SelectorParts { entry, selector, names } = self.split_at_selector(location)?;
        let directory = self.get_directory_id(&entry).ok()?;
        // Ordinary names start with `@` too, so `DIRECTORY/@SELECTOR` needs a directory with tags.
        let has_tags =
            || self.directory_tags.iter_directory_trees(directory, Version(0)).next().is_some();
        let is_selector = entry.path.as_str() != "/"
            || directory == InodeId::ROOT
            || (feature_level >= 5 && has_tags());
        is_selector.then_some((directory, selector, names))
    }

    /// Like [`Self::split_tagged_location`], except that `@NAME` below the root is an ordinary name for
    /// `RestoreFile`, and in a location that follows no links. Both recreate entries that have existed.
    pub(super) fn split_changed_location<'a>(
        &'a self,
        change: &NamespaceChange,
        location: &'a Location,
        feature_level: u32,
    ) -> Option<(InodeId, VersionSelector, Vec<&'a str>)> {
        let parts = self.split_tagged_location(location, feature_level)?;
        let is_restore = matches!(change, NamespaceChange::RestoreFile { .. });
        let is_ordinary_name = (is_restore || location.links == LinkPolicy::Never)
            && parts.0 != InodeId::ROOT
            && self.split_at_selector(location)?.entry.path.as_str() == "/";
        (!is_ordinary_name).then_some(parts)
    }

    pub(super) fn split_at_selector<'a>(
        &'a self,
        location: &'a Location,
    ) -> Option<SelectorParts<'a>> {
        if !location.path.as_str().contains('@') {
            return None;
        }
        let resolution = self.tree.resolve(location).ok()?;
        let (tagged_name, names) = resolution.missing_names.split_first()?;
        let (name, selector) = split_selected_name(tagged_name)?;
        let links =
            if location.links == LinkPolicy::Never { location.links } else { LinkPolicy::Follow };
        let entry = Location { links, ..Location::from_name(resolution.inode.id, name).ok()? };
        Some(SelectorParts { entry, selector, names: names.to_vec() })
    }

    /// Succeeds if `scope`, which permits the lookup of `location`, may learn what its selector selects.
    pub(super) fn check_selector(&self, location: &Location, scope: &TokenScope) -> Result<()> {
        let Some(SelectorParts { entry, .. }) = self.split_at_selector(location) else {
            return Ok(());
        };
        let mut tree = self.tree.restrict(scope);
        if self.tree.get_entry_inode(&entry).is_ok_and(|inode| inode.is_symbolic_link()) {
            tree.check_lookup(&entry).map_err(|_| {
                format_error!(
                    PermissionDenied,
                    "{location} has a selector on a link whose target the token may not look up"
                )
            })?;
        }
        let directory = self.find_tagged_directory(location);
        directory.map_or(Ok(()), |directory| tree.check_tag_access(directory, SEARCH))
    }

    /// Applies [`Self::check_selector`] to the locations of `change`, and refuses links to selectors and
    /// the clone of [`DENIED_VERSION`].
    pub(crate) fn check_change_selectors(
        &self,
        change: &NamespaceChange,
        scope: Option<&TokenScope>,
    ) -> Result<()> {
        if let NamespaceChange::CloneFile { version: DENIED_VERSION, target, .. } = change {
            return Err(format_error!(
                PermissionDenied,
                "no directory tag lets the token read the source of the clone {target}"
            ));
        }
        change.list_locations().into_iter().try_for_each(|location| {
            scope.map(|scope| self.check_selector(location, scope)).transpose()?;
            self.tree.refuse_link_selector(&location.to_last_entry(), scope)
        })
    }

    /// See [`piecelog_proto::directory_tags::TaggedLookup::tree_path`].
    pub(super) fn build_tree_path(&self, TreeKey { directory, version }: TreeKey) -> String {
        let mut digits = version.to_string();
        while self.is_selector_hidden(directory, &digits) {
            digits.insert(0, '0');
        }
        format!("{}@{digits}", self.build_directory_path(directory))
    }

    /// Returns whether `DIRECTORY@selector` is the name of an entry, which takes precedence.
    pub(super) fn is_selector_hidden(&self, directory: InodeId, selector: &str) -> bool {
        let entry = self.tree.get_entry(directory);
        let (parent, name) = entry.map_or((directory, ""), |entry| (entry.directory, &entry.name));
        self.tree.find_child(&EntryKey::new(parent, &format!("{name}@{selector}"))).is_some()
    }
}
