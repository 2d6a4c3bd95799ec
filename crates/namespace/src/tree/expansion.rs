//! Gives clients the target of a symbolic link that has a selector, which no live lookup can follow.

use piecelog_proto::access::TokenScope;
use piecelog_proto::directory_tags::ExpandedPath;
use piecelog_proto::namespace::Location;
use piecelog_proto::selector::split_selected_name;
use piecelog_proto::{Result, require};

use super::{DirectoryTree, Expansion, join_names};

impl DirectoryTree {
    /// Returns `None` if the links cannot be followed, or lead to anything that `scope` hides.
    pub fn expand_path(
        &self,
        location: &Location,
        scope: Option<&TokenScope>,
    ) -> Option<ExpandedPath> {
        let Expansion { final_form: (path, names), missing_target_count, .. } =
            self.expand_links(location)?;
        if let Some(mut tree) = scope.map(|scope| self.restrict(scope)) {
            for inode in self.list_visited_inodes(location) {
                tree.check_lookup(&inode.id.into()).ok()?;
            }
            let first_name = names.first().unwrap_or(&"");
            tree.check_lookup(&Location::parse(&format!("{path}/{first_name}")).ok()?).ok()?;
        }
        let has_link_selector =
            names[..missing_target_count].iter().any(|name| split_selected_name(name).is_some());
        let path = join_names(&path, &names);
        let path = if path.is_empty() { "/".into() } else { path };
        Some(ExpandedPath { path, has_link_selector })
    }

    /// Fails if `location` leads through a link whose target has a selector, because `NotFound` may be false.
    pub fn refuse_link_selector(
        &self,
        location: &Location,
        scope: Option<&TokenScope>,
    ) -> Result<()> {
        let has_link =
            self.list_visited_inodes(location).iter().any(|inode| inode.is_symbolic_link());
        let expanded = has_link.then(|| self.expand_path(location, scope)).flatten();
        require!(
            expanded.is_none_or(|expanded| !expanded.has_link_selector),
            "the target of a symbolic link in {location} has a selector, but this operation needs a \
             live entry"
        );
        Ok(())
    }
}
