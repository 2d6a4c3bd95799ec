//! Restores a file or a directory from the trash, one entry at a time.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use piecelog_proto::namespace::{
    ChangeOptions, EntryKind, LinkPolicy, Location, NamespaceChange, Owner,
};
use piecelog_proto::path::{StorePath, is_within};
use piecelog_proto::trash::{RemovedName, TrashEntry};
use piecelog_proto::{Error, ErrorKind, FileId, FileKey, InodeId, Result, format_error};
use piecelog_runtime::sync::Mutex;

use crate::Client;

const MAX_CONCURRENT_RESTORATIONS: usize = 64;

#[derive(Clone, Copy)]
enum Item<'a> {
    File(&'a TrashEntry),
    Name(&'a RemovedName),
}

impl<'a> Item<'a> {
    fn get_path(self) -> &'a str {
        match self {
            Self::File(entry) => &entry.path,
            Self::Name(name) => &name.path,
        }
    }

    fn is_directory(self) -> bool {
        matches!(self, Self::Name(RemovedName { kind: EntryKind::Directory, .. }))
    }

    /// The last removal has the highest priority, but a directory displaces nothing.
    fn get_priority(self) -> (bool, u64) {
        match self {
            Self::File(entry) => (true, entry.removal.revision),
            Self::Name(name) => (!self.is_directory(), name.revision),
        }
    }

    /// Files come first, because only they can give missing directories to other owners.
    fn get_phase(self) -> usize {
        match self {
            Self::File(_) => 0,
            Self::Name(name) => name.path.matches('/').count(),
        }
    }
}

struct TrashRestoration<'a> {
    client: &'a Client,
    /// The length of the part of each former path that `target` replaces.
    prefix_length: usize,
    target: StorePath,
    /// The path and the inode of the directory below which no symbolic link is followed.
    base: (String, InodeId),
    /// The only user for whom the token can create entries.
    user_id: Option<u32>,
    outcome: Mutex<Outcome>,
}

#[derive(Default)]
struct Outcome {
    paths: Vec<String>,
    /// Whether anything may have changed.
    has_changed: bool,
    /// The first error of a skipped entry.
    conflict: Option<Error>,
    /// The first other error.
    failure: Option<Error>,
    has_timed_out: bool,
}

impl Client {
    /// Restores the entry that was last removed from `path`, or the file with `file_id`, and returns the
    /// new paths. `target` takes the place of `path` in them.
    ///
    /// If `path` was a directory, this restores the last entry of each path below it, one at a time,
    /// and skips the paths that are taken. It fails with `AlreadyExists` if all of them are. If some
    /// entries fail otherwise, it restores the others, and then gives `OutcomeUnknown`. It can be repeated.
    /// It follows symbolic links only in `target` and in the parents of `path`.
    pub async fn restore_from_trash(
        &self,
        path: &str,
        target: Option<&str>,
        file_id: Option<FileId>,
    ) -> Result<Vec<String>> {
        let has_target = target.is_some();
        let (path, target) = (StorePath::parse(path)?, StorePath::parse(target.unwrap_or(path))?);
        let mut files = self.scan_trash(&path, false).await?;
        files.entries.retain(|entry| file_id.is_none_or(|id| id == entry.removal.file.id));
        let names = match file_id {
            None => self.scan_trash(&path, true).await?,
            Some(_) => Default::default(),
        };
        let path = path.as_str();
        let has_hidden_files =
            file_id.is_none() && (files.has_hidden_files || names.has_hidden_files);
        let hidden_files_error = has_hidden_files.then(|| {
            format_error!(
                PermissionDenied,
                "the trash has files from directories in {path:?} that the token's user may not list"
            )
        });
        // The sort is stable, so a file displaces the name of the same removal.
        let items = names.names.iter().map(Item::Name).chain(files.entries.iter().map(Item::File));
        let mut items = Vec::from_iter(items);
        items.sort_by_key(|item| item.get_priority());
        let Some(newest) = items.last() else {
            let id_text = file_id.map(|id| format!(" with ID {id}")).unwrap_or_default();
            let absence = format_error!(NotFound, "the trash has no file{id_text} from {path:?}");
            return Err(hidden_files_error.unwrap_or(absence));
        };
        let is_single = |item: &Item| item.get_path() == path && !item.is_directory();
        let was_directory = !is_single(newest);
        items.retain(|item| is_single(item) != was_directory);
        let items = select_items(items);
        let mut phases = BTreeMap::<_, Vec<_>>::new();
        items.into_values().for_each(|item| phases.entry(item.get_phase()).or_default().push(item));

        let prefix_length = path.trim_end_matches('/').len();
        let base = self.resolve_base(target.as_str(), has_target && was_directory).await?;
        let restoration = TrashRestoration {
            client: self,
            prefix_length,
            target,
            base,
            user_id: names.user_id,
            outcome: Default::default(),
        };
        for items in phases.into_values() {
            let calls = Vec::from_iter(items.into_iter().map(|item| restoration.run_item(item)));
            stream::iter(calls).buffer_unordered(MAX_CONCURRENT_RESTORATIONS).count().await;
        }
        let Outcome { mut paths, has_changed, conflict, failure, .. } =
            std::mem::take(&mut *restoration.outcome.lock());
        paths.sort_unstable();
        match failure.or(hidden_files_error.filter(|_| was_directory)) {
            Some(error) if has_changed && was_directory => Err(format_error!(
                OutcomeUnknown,
                "{path:?} is only partly restored, with {} entries: {error}",
                paths.len()
            )),
            Some(error) => Err(error),
            None => conflict.filter(|_| paths.is_empty()).map_or(Ok(paths), Err),
        }
    }

    /// Returns the path and the target of the last symbolic link among the parents of `path`, or the
    /// root directory. With `follows_last`, `path` itself counts too.
    async fn resolve_base(&self, path: &str, follows_last: bool) -> Result<(String, InodeId)> {
        let mut base = (String::new(), InodeId::ROOT);
        let parents = path.match_indices('/').skip(1).map(|(index, _)| &path[..index]);
        for prefix in Vec::from_iter(parents.chain(follows_last.then_some(path))) {
            let location = Location::parse(prefix)?;
            let inode = match self.send_lookup(&location.to_last_entry(), None).await {
                Err(error) if error.kind == ErrorKind::NotFound => break,
                result => result?.inode,
            };
            match inode.kind {
                EntryKind::Directory => {}
                EntryKind::SymbolicLink { .. } => {
                    base = (prefix.into(), self.send_lookup(&location, None).await?.inode.id)
                }
                _ => break,
            }
        }
        Ok(base)
    }
}

/// Returns the items that can coexist, by path. `items` has ascending priority, which decides between
/// two items of one path, and between a non-directory and the items below its path.
fn select_items(items: Vec<Item<'_>>) -> BTreeMap<&str, Item<'_>> {
    let (mut selected, mut parent_paths) = (BTreeMap::<_, Item>::new(), BTreeSet::new());
    for item in items.into_iter().rev() {
        let path = item.get_path();
        let parents = path.match_indices('/').map(|(index, _)| &path[..index]);
        let is_displaced = selected.contains_key(path)
            || (!item.is_directory() && parent_paths.contains(path))
            || parents
                .clone()
                .filter_map(|path| selected.get(path))
                .any(|item| !item.is_directory());
        if !is_displaced {
            parent_paths.extend(parents);
            selected.insert(path, item);
        }
    }
    selected
}

impl TrashRestoration<'_> {
    /// Records the outcome of `item`. After a timeout, it starts no further request.
    async fn run_item(&self, item: Item<'_>) {
        if self.outcome.lock().has_timed_out {
            return;
        }
        let result = self.restore_item(item).await;
        let mut outcome = self.outcome.lock();
        match result {
            Ok(path) => outcome.paths.push(path),
            Err(error)
                if matches!(error.kind, ErrorKind::AlreadyExists | ErrorKind::NotADirectory) =>
            {
                outcome.conflict.get_or_insert(error);
            }
            // `trash empty` of another name has deleted the file, or the trash has not kept it.
            Err(error) if error.kind == ErrorKind::NotFound && matches!(item, Item::Name(_)) => {
                outcome.conflict.get_or_insert(error);
            }
            Err(error) => {
                outcome.has_timed_out |=
                    matches!(error.kind, ErrorKind::Unavailable | ErrorKind::OutcomeUnknown);
                outcome.failure.get_or_insert(error);
            }
        }
    }

    async fn restore_item(&self, item: Item<'_>) -> Result<String> {
        let suffix = &item.get_path()[self.prefix_length..];
        let path = StorePath::parse(&format!("{}{suffix}", self.target))?.to_string();
        let directory_count = match path == item.get_path() {
            true => path.matches('/').count(),
            false => suffix.matches('/').count(),
        };
        match item {
            Item::File(entry) => {
                self.restore_file(entry.removal.file, self.locate_path(&path)?, directory_count)
                    .await?
            }
            Item::Name(name) => self.restore_name(name, &path, directory_count).await?,
        }
        Ok(path)
    }

    fn locate_path(&self, path: &str) -> Result<Location> {
        let (base_path, base) = &self.base;
        let path = StorePath::parse(&format!("/{}", &path[base_path.len()..]))?;
        Ok(Location { base: *base, path, links: LinkPolicy::Never })
    }

    async fn check_existence(&self, path: &str) -> Result<bool> {
        if !is_within(path, &self.base.0) {
            return Ok(true);
        }
        match self.client.send_lookup(&self.locate_path(path)?, None).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Returns whether an entry of `owner` would return as that of another user.
    fn is_foreign_owner(&self, owner: Option<Owner>) -> bool {
        self.user_id.is_some_and(|user_id| owner.is_none_or(|owner| owner.user_id != user_id))
    }

    async fn restore_file(
        &self,
        file: FileKey,
        target: Location,
        former_directory_count: usize,
    ) -> Result<()> {
        let options = ChangeOptions { former_directory_count, ..Default::default() };
        self.send_change(NamespaceChange::RestoreFile { file, target }, options).await
    }

    /// The innermost `directory_count` parents of `path` correspond to those of `name`.
    async fn restore_name(
        &self,
        name: &RemovedName,
        path: &str,
        directory_count: usize,
    ) -> Result<()> {
        let describe_denial = |path: &str| {
            format_error!(
                PermissionDenied,
                "{path:?} cannot be restored: it belongs to another user"
            )
        };
        let is_file = matches!(name.kind, EntryKind::File(_));
        if !is_file && self.is_foreign_owner(name.attributes[0].1) {
            return Err(match self.check_existence(path).await? {
                true => format_error!(AlreadyExists, "{path:?} already exists"),
                false => describe_denial(path),
            });
        }
        let parents = path.rmatch_indices('/').map(|(index, _)| &path[..index]);
        let mut missing_parents = Vec::new();
        for (path, &attributes) in parents.zip(&name.attributes[1..]).take(directory_count) {
            if self.check_existence(path).await? {
                break;
            }
            if self.is_foreign_owner(attributes.1) {
                return Err(describe_denial(path));
            }
            missing_parents.push((self.locate_path(path)?, attributes));
        }
        for (location, attributes) in missing_parents.into_iter().rev() {
            let change = NamespaceChange::CreateDirectory { location, exist_ok: true };
            self.send_change(change, build_creation_options(attributes)).await?;
        }
        let location = self.locate_path(path)?;
        let change = match name.kind {
            EntryKind::File(file) => return self.link_file(file, location).await,
            EntryKind::Directory => NamespaceChange::CreateDirectory { location, exist_ok: false },
            EntryKind::SymbolicLink { .. } => {
                let target = name.link_target.clone().unwrap_or_default();
                NamespaceChange::CreateSymbolicLink { location, target }
            }
            EntryKind::Special(kind) => NamespaceChange::CreateSpecial { location, kind },
        };
        self.send_change(change, build_creation_options(name.attributes[0])).await
    }

    /// `file` has another name, or is in the trash, from which another request may take it meanwhile.
    async fn link_file(&self, file: FileKey, target: Location) -> Result<()> {
        match self.restore_file(file, target.clone(), 0).await {
            Err(error) if error.kind == ErrorKind::NotFound => {
                let source = Location::from(InodeId::from(file.id));
                self.send_change(NamespaceChange::Link { source, target }, Default::default()).await
            }
            result => result,
        }
    }

    async fn send_change(&self, change: NamespaceChange, options: ChangeOptions) -> Result<()> {
        let result = self.client.change_namespace_if(change, options).await.map(drop);
        self.outcome.lock().has_changed |=
            result.as_ref().err().is_none_or(|error| error.kind == ErrorKind::OutcomeUnknown);
        result
    }
}

fn build_creation_options((mode, creation_owner): (u16, Option<Owner>)) -> ChangeOptions {
    ChangeOptions { creation_mode: Some(mode), creation_owner, ..Default::default() }
}
