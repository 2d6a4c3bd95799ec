//! Restores a file or a directory from the trash, one entry at a time.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use piecelog_proto::namespace::{ChangeOptions, EntryKind, Location, NamespaceChange, Owner};
use piecelog_proto::path::StorePath;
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
    pub async fn restore_from_trash(
        &self,
        path: &str,
        target: Option<&str>,
        file_id: Option<FileId>,
    ) -> Result<Vec<String>> {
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
        let items = BTreeMap::from_iter(items.into_iter().map(|item| (item.get_path(), item)));
        let mut phases = BTreeMap::<_, Vec<_>>::new();
        items.into_values().for_each(|item| phases.entry(item.get_phase()).or_default().push(item));

        let prefix_length = path.trim_end_matches('/').len();
        let restoration =
            TrashRestoration { client: self, prefix_length, target, outcome: Default::default() };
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
        let target = Location::parse(&format!("{}{suffix}", self.target))?;
        let path = target.path.to_string();
        let directory_count = match path == item.get_path() {
            true => path.matches('/').count(),
            false => suffix.matches('/').count(),
        };
        match item {
            Item::File(entry) => {
                self.restore_file(entry.removal.file, target, directory_count).await?
            }
            Item::Name(name) => self.restore_name(name, target, directory_count).await?,
        }
        Ok(path)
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

    /// The innermost `directory_count` parents of `target` correspond to those of `name`.
    async fn restore_name(
        &self,
        name: &RemovedName,
        target: Location,
        directory_count: usize,
    ) -> Result<()> {
        let path = target.path.as_str();
        let parents = path.rmatch_indices('/').map(|(index, _)| &path[..index]);
        let mut missing_parents = Vec::new();
        for (path, &attributes) in parents.zip(&name.attributes[1..]).take(directory_count) {
            let location = Location::parse(&format!("/{path}"))?;
            match self.client.send_lookup(&location, None).await {
                Err(error) if error.kind == ErrorKind::NotFound => {
                    missing_parents.push((location, attributes))
                }
                Err(error) => return Err(error),
                Ok(_) => break,
            }
        }
        for (location, attributes) in missing_parents.into_iter().rev() {
            let change = NamespaceChange::CreateDirectory { location, exist_ok: true };
            self.send_change(change, build_creation_options(attributes)).await?;
        }
        let location = target;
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
