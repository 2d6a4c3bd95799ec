//! Lists and deletes the files in the trash.

use std::cmp::Reverse;
use std::time::Duration;

use piecelog_proto::namespace::{Location, NamespaceChange};
use piecelog_proto::path::StorePath;
use piecelog_proto::trash::{
    GetTrashPolicy, ListTrash, MAX_DISCARDED_NAME_COUNT, MAX_TRASH_PAGE_LENGTH, TrashEntry,
    TrashPage, TrashPolicy,
};
use piecelog_proto::{GroupId, Result, format_error};

use crate::Client;

impl Client {
    /// Returns the files in the trash whose former path is `path` or lies below it. They are ordered
    /// by that path, and then from the last removal to the first.
    pub async fn list_trash(&self, path: &str) -> Result<Vec<TrashEntry>> {
        Ok(self.scan_trash(&StorePath::parse(path)?, false).await?.entries)
    }

    /// Joins all pages of a [`ListTrash`].
    pub(crate) async fn scan_trash(
        &self,
        path: &StorePath,
        lists_names: bool,
    ) -> Result<TrashPage> {
        let mut request = ListTrash { path: path.clone(), start_after: None, lists_names };
        let mut listing = TrashPage::default();
        if lists_names && !self.router().get_map().has_format_version(5) {
            return Ok(listing);
        }
        loop {
            let page = self.session.query_group(GroupId::ROOT, &request).await?;
            listing.entries.extend(page.entries);
            listing.names.extend(page.names);
            listing.has_hidden_files |= page.has_hidden_files;
            listing.user_id = page.user_id;
            request.start_after = page.next_start;
            if request.start_after.is_none() {
                listing.entries.sort_by_key(|entry| Reverse(entry.removal.revision));
                listing.entries.sort_by(|left, right| left.path.cmp(&right.path));
                return Ok(listing);
            }
        }
    }

    /// Deletes the files that [`Self::list_trash`] gives, and returns them. It also discards the other
    /// removed entries there. It needs an admin token.
    pub async fn empty_trash(&self, path: &str) -> Result<Vec<TrashEntry>> {
        let (entries, path) = (self.list_trash(path).await?, StorePath::parse(path)?);
        let name_count = self.scan_trash(&path, true).await?.names.len();
        let mut pages = entries.chunks(MAX_TRASH_PAGE_LENGTH);
        for index in 0..pages.len().max(name_count.div_ceil(MAX_DISCARDED_NAME_COUNT)) {
            let removals = pages.next().into_iter().flatten().map(|entry| entry.removal).collect();
            let change = NamespaceChange::EmptyTrash { path: path.clone(), removals };
            self.change_namespace(change).await.map_err(|error| match index {
                0 => error,
                _ => format_error!(OutcomeUnknown, "the trash is only partly emptied: {error}"),
            })?;
        }
        Ok(entries)
    }

    /// Returns the policy that applies in the directory `path`.
    pub async fn get_trash_policy(&self, path: &str) -> Result<TrashPolicy> {
        let request = GetTrashPolicy { location: Location::parse(path)? };
        self.explain_absence(path, self.session.query_group(GroupId::ROOT, &request).await).await
    }

    /// Sets the policy for later removals below the directory `path`. With `None`, that of its parent
    /// applies. It needs an admin token.
    pub async fn set_trash_policy(&self, path: &str, policy: Option<TrashPolicy>) -> Result<()> {
        self.change_trash_policy(path, policy, [false; 2]).await
    }

    /// Like [`Self::set_trash_policy`], but a field that is `None` stays as it is. Returns the policy,
    /// apart from concurrent changes.
    pub async fn update_trash_policy(
        &self,
        path: &str,
        retention: Option<Duration>,
        all_files: Option<bool>,
    ) -> Result<TrashPolicy> {
        let old = self.get_trash_policy(path).await?;
        let policy = TrashPolicy {
            retention: retention.unwrap_or(old.retention),
            all_files: all_files.unwrap_or(old.all_files),
        };
        self.change_trash_policy(path, Some(policy), [retention.is_none(), all_files.is_none()])
            .await?;
        Ok(policy)
    }

    async fn change_trash_policy(
        &self,
        path: &str,
        policy: Option<TrashPolicy>,
        [keeps_retention, keeps_all_files]: [bool; 2],
    ) -> Result<()> {
        let location = Location::parse(path)?;
        let change =
            NamespaceChange::SetTrashPolicy { location, policy, keeps_retention, keeps_all_files };
        self.change_namespace(change).await.map(drop)
    }
}
