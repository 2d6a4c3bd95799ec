//! Lists, restores and deletes the files in the trash.

use std::cmp::Reverse;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use piecelog_proto::namespace::{Location, NamespaceChange};
use piecelog_proto::path::StorePath;
use piecelog_proto::trash::{
    GetTrashPolicy, ListTrash, MAX_TRASH_PAGE_LENGTH, TrashEntry, TrashPolicy,
};
use piecelog_proto::{ErrorKind, FileId, GroupId, Result, format_error};

use crate::Client;

const MAX_CONCURRENT_RESTORATIONS: usize = 64;
/// The errors of one file after which the restoration of a directory continues.
const SKIPPED_ERROR_KINDS: [ErrorKind; 2] = [ErrorKind::AlreadyExists, ErrorKind::PermissionDenied];

impl Client {
    /// Returns the files in the trash whose former path is `path` or lies below it. They are ordered
    /// by that path, and then from the last removal to the first.
    pub async fn list_trash(&self, path: &str) -> Result<Vec<TrashEntry>> {
        Ok(self.scan_trash(StorePath::parse(path)?).await?.0)
    }

    /// Also returns whether the listing omits files that are hidden from the token's user.
    async fn scan_trash(&self, path: StorePath) -> Result<(Vec<TrashEntry>, bool)> {
        let mut request = ListTrash { path, start_after: None };
        let (mut entries, mut has_hidden_files) = (Vec::new(), false);
        loop {
            let page = self.session.query_group(GroupId::ROOT, &request).await?;
            entries.extend(page.entries);
            has_hidden_files |= page.has_hidden_files;
            request.start_after = page.next_start;
            if request.start_after.is_none() {
                entries.sort_by_key(|entry| Reverse(entry.removal.revision));
                entries.sort_by(|left, right| left.path.cmp(&right.path));
                return Ok((entries, has_hidden_files));
            }
        }
    }

    /// Restores the file that was last removed from `path`, or that with `file_id`, and returns the
    /// new paths. `target` takes the place of `path` in them.
    ///
    /// If `path` was a directory, this restores the last file of each path below it, one at a time,
    /// and skips the paths that exist. It fails with `AlreadyExists` if all of them do. If the token may
    /// not restore some files, it restores the others, and then fails with `PermissionDenied`.
    pub async fn restore_from_trash(
        &self,
        path: &str,
        target: Option<&str>,
        file_id: Option<FileId>,
    ) -> Result<Vec<String>> {
        let (path, target) = (StorePath::parse(path)?, StorePath::parse(target.unwrap_or(path))?);
        let (mut entries, has_hidden_files) = self.scan_trash(path.clone()).await?;
        let hidden_files_error = (has_hidden_files && file_id.is_none()).then(|| {
            let path = path.as_str();
            format_error!(
                PermissionDenied,
                "the trash has files from directories in {path:?} that the token's user may not search"
            )
        });
        entries.retain(|entry| file_id.is_none_or(|id| id == entry.removal.file.id));
        entries.dedup_by(|later, first| later.path == first.path);
        let Some(newest) = entries.iter().max_by_key(|entry| entry.removal.revision) else {
            let id_text = file_id.map(|id| format!(" with ID {id}")).unwrap_or_default();
            let path = path.as_str();
            let absence = format_error!(NotFound, "the trash has no file{id_text} from {path:?}");
            return Err(hidden_files_error.unwrap_or(absence));
        };
        let was_file = newest.path == path.as_str();
        entries.retain(|entry| (entry.path == path.as_str()) == was_file);
        let prefix_length = path.as_str().trim_end_matches('/').len();
        let restorations = stream::iter(entries).map(|entry| {
            let target = Location::parse(&format!("{target}{}", &entry.path[prefix_length..]));
            async move {
                let (file, target) = (entry.removal.file, target?);
                let path = target.path.to_string();
                match self.change_namespace(NamespaceChange::RestoreFile { file, target }).await {
                    Err(error) if !SKIPPED_ERROR_KINDS.contains(&error.kind) => Err(error),
                    result => Ok(result.map(|_| path)),
                }
            }
        });
        let results: Vec<_> =
            restorations.buffered(MAX_CONCURRENT_RESTORATIONS).try_collect().await?;
        let restored_count = results.iter().flatten().count();
        let mut errors = results.iter().filter_map(|result| result.as_ref().err());
        let denial = errors.find(|error| error.kind == ErrorKind::PermissionDenied);
        match denial.or(hidden_files_error.as_ref()).filter(|_| !was_file) {
            Some(error) => Err(format_error!(
                PermissionDenied,
                "{error}; the number of restored files is {restored_count}, and the others need \
                 their owner or a token without a user ID"
            )),
            None if restored_count == 0 => results.into_iter().collect(),
            None => Ok(results.into_iter().flatten().collect()),
        }
    }

    /// Deletes the files that [`Self::list_trash`] gives, and returns them. It needs an admin token.
    pub async fn empty_trash(&self, path: &str) -> Result<Vec<TrashEntry>> {
        let entries = self.list_trash(path).await?;
        for page in entries.chunks(MAX_TRASH_PAGE_LENGTH) {
            let removals = page.iter().map(|entry| entry.removal).collect();
            let path = StorePath::parse(path)?;
            self.change_namespace(NamespaceChange::EmptyTrash { path, removals }).await?;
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
