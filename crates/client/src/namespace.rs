//! Looks up, lists, changes and watches the namespace.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use piecelog_proto::log::{Consistency, GetFileStatus, MinimumState};
use piecelog_proto::namespace::{
    ChangeNamespace, ChangeOptions, DirectoryPage, EntryKind, ExpectedEntry, GetInodeDetails,
    GetResultCount, Inode, InodeDetails, ListDirectory, Location, Lookup, NamespaceChange,
    Precondition, ResolvedInode, WatchNamespace, WatchResult,
};
use piecelog_proto::{ErrorKind, GroupId, InodeId, Result, RpcError, format_error};
use piecelog_rpc::CallError;
use tokio::time::Instant;

use crate::client::parse_file_location;
use crate::lease::classify_failed_change;
use crate::locks::SavedChange;
use crate::path_resolution::check_deadline;
use crate::publication::should_repeat_poll;
use crate::{Client, RequiredLocks};

/// The changes within this time share one [`GetResultCount`]. It shortens the time for their retries.
const RESULT_COUNT_TTL: Duration = Duration::from_millis(100);
/// A change is repeated this often if it was refused because its count of results was outdated.
const MAX_COUNT_REFRESH_COUNT: u32 = 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirectoryEntry {
    pub name: String,
    pub kind: EntryKind,
}

/// See [`Client::watch_namespace`]. The stream ends only after an error.
pub type NamespaceWatch = BoxStream<'static, Result<WatchResult>>;

impl Client {
    /// Returns the kind of the entry `path` itself, also if it is a symbolic link.
    pub async fn get_entry_kind(&self, path: &str) -> Result<EntryKind> {
        Ok(self.look_up_inode(&self.parse_location(path)?.to_last_entry(), false).await?.kind)
    }

    /// Like every operation on a file, this follows a symbolic link at `path`.
    pub async fn lookup(&self, path: &str) -> Result<EntryKind> {
        Ok(self.lookup_entry(path, false).await?.kind)
    }

    /// Like [`Self::lookup`], but returns all attributes.
    pub async fn lookup_entry(&self, path: &str, allow_stale: bool) -> Result<Inode> {
        let inode = self.look_up_inode(&self.parse_location(path)?, allow_stale).await?;
        if path.ends_with('/') && !inode.is_directory() {
            return Err(format_error!(NotADirectory, "{path:?} is not a directory"));
        }
        Ok(inode)
    }

    /// Also finds the entries of directory tags.
    async fn look_up_inode(&self, location: &Location, allow_stale: bool) -> Result<Inode> {
        match self.resolve_location(location, allow_stale).await {
            Ok(resolved) => Ok(resolved.inode),
            Err(error) => Ok(self.fall_back_to_tag(location, error).await?.top().inode),
        }
    }

    /// Looks up a path, an inode ID or a name in a directory. After a lookup with `allow_stale`, no
    /// stale read of its file returns a version from before the file had that location.
    pub async fn resolve_location(
        &self,
        location: &Location,
        allow_stale: bool,
    ) -> Result<ResolvedInode> {
        if allow_stale {
            return Box::pin(self.resolve_stale_location(location)).await;
        }
        self.send_lookup(location, None).await
    }

    /// Returns the entries of a directory, ordered by name. An entry that is added or removed
    /// during the call may be missing.
    pub async fn list(&self, path: &str) -> Result<Vec<DirectoryEntry>> {
        let location = self.parse_location(path)?;
        let entries = match self.list_inodes(&location).await {
            Ok(listing) => listing.entries,
            Err(error) => {
                let entries = self.fall_back_to_tag(&location, error).await?.list("").await?;
                entries.into_iter().map(|(name, entry)| (name, entry.inode)).collect()
            }
        };
        Ok(entries
            .into_iter()
            .map(|(name, inode)| DirectoryEntry { name, kind: inode.kind })
            .collect())
    }

    /// Like [`Self::list`], with the attributes of each entry. The result has all pages, and the
    /// revision of the first one.
    pub async fn list_inodes(&self, location: &Location) -> Result<DirectoryPage> {
        let deadline = self.session.compute_deadline();
        let fetch_page = async |start_after| {
            let request = ListDirectory { location: location.clone(), start_after };
            self.session.query_group(GroupId::ROOT, &request).await
        };
        let mut listing = fetch_page(String::new()).await?;
        while let Some((last_name, _)) = listing.entries.last().filter(|_| listing.has_more) {
            let page = fetch_page(last_name.clone()).await?;
            if page.directory.inode.id == listing.directory.inode.id {
                listing.entries.extend(page.entries);
                listing.has_more = page.has_more;
            } else {
                check_deadline(location, deadline)?;
                listing = fetch_page(String::new()).await?;
            }
        }
        Ok(listing)
    }

    /// Moves an entry. An existing target gives `AlreadyExists` unless `replace` is set.
    /// If either path has a final slash, `source` must be a directory.
    pub async fn rename(&self, source: &str, target: &str, replace: bool) -> Result<()> {
        let has_final_slash = source.ends_with('/') || target.ends_with('/');
        let (source, target) = (Location::parse(source)?, Location::parse(target)?);
        let directory = has_final_slash.then(|| source.clone());
        self.change_entry(NamespaceChange::Rename { source, target, replace }, directory).await
    }

    /// Removes an entry, but no directory with entries. With a final slash, `path` must be a directory.
    pub async fn remove(&self, path: &str) -> Result<()> {
        let location = Location::parse(path)?;
        let directory = path.ends_with('/').then(|| location.clone());
        self.change_entry(NamespaceChange::Remove { location }, directory).await
    }

    /// Like [`Self::remove`], but the servers first remove every entry below a directory. After an error,
    /// the tree may be partly removed. After `OutcomeUnknown`, the servers may still be removing it.
    pub async fn remove_tree(&self, path: &str) -> Result<()> {
        let location = Location::parse(path)?;
        let directory = path.ends_with('/').then(|| location.clone());
        self.change_entry(NamespaceChange::RemoveTree { location }, directory).await
    }

    pub async fn create_directory(&self, path: &str, exist_ok: bool) -> Result<()> {
        let change =
            NamespaceChange::CreateDirectory { location: Location::parse(path)?, exist_ok };
        self.change_namespace(change).await.map(drop)
    }

    /// Creates the symbolic link `path`. Clients follow only a relative `target` that stays in the store.
    pub async fn create_symbolic_link(&self, target: &str, path: &str) -> Result<()> {
        let (location, target) = (parse_file_location(path)?, target.into());
        self.change_entry(NamespaceChange::CreateSymbolicLink { location, target }, None).await
    }

    /// Gives the entry `source`, which is no directory, the further name `path`.
    pub async fn create_hard_link(&self, source: &str, path: &str) -> Result<()> {
        let (source, target) = (parse_file_location(source)?, parse_file_location(path)?);
        self.change_entry(NamespaceChange::Link { source, target }, None).await
    }

    /// Returns the target of the symbolic link `path`.
    pub async fn read_link(&self, path: &str) -> Result<String> {
        let location = self.parse_location(path)?.to_last_entry();
        let details = match self.fetch_details(location.clone()).await {
            Ok((_, details)) => details,
            Err(error) => self.fall_back_to_tag(&location, error).await?.top().details.clone(),
        };
        details
            .link_target
            .ok_or_else(|| format_error!(InvalidArgument, "{path:?} is no symbolic link"))
    }

    pub async fn fetch_details(&self, location: Location) -> Result<(Inode, InodeDetails)> {
        self.session.query_group(GroupId::ROOT, &GetInodeDetails { location }).await
    }

    /// Applies `change` at most once, and returns the inode that it created, moved, changed or removed.
    pub async fn change_namespace(&self, change: NamespaceChange) -> Result<Inode> {
        self.change_namespace_if(change, ChangeOptions::default()).await
    }

    /// Like [`Self::change_namespace`], atomically with the checks of `options.preconditions`.
    pub async fn change_namespace_if(
        &self,
        change: NamespaceChange,
        options: ChangeOptions,
    ) -> Result<Inode> {
        self.send_change(change, options, &RequiredLocks::default()).await
    }

    /// Like [`Self::change_namespace_if`], but fails with `Fenced` if one of `locks` is revoked before
    /// the request arrives.
    pub async fn change_namespace_under_locks(
        &self,
        change: NamespaceChange,
        options: ChangeOptions,
        locks: &RequiredLocks,
    ) -> Result<Inode> {
        let deadline = self.session.compute_deadline();
        loop {
            match self.send_change(change.clone(), options.clone(), locks).await {
                Err(error) if error.kind == ErrorKind::Fenced => {
                    locks.prepare_repetition(deadline).await?;
                }
                result => return result,
            }
        }
    }

    /// Returns a revision of the namespace that includes every change acknowledged before the call.
    pub async fn get_namespace_revision(&self) -> Result<u64> {
        self.send_lookup(&InodeId::ROOT.into(), None).await?;
        Ok(self.get_seen_revision())
    }

    /// Streams the changes of the namespace after `after_revision`, in order and without gaps. Each
    /// item has at least one event, or is [`WatchResult::FellBehind`]: the consumer must then read the
    /// namespace again, and the stream continues from that revision. It waits through outages.
    pub fn watch_namespace(&self, after_revision: u64) -> NamespaceWatch {
        let watch =
            stream::try_unfold((self.clone(), after_revision), async |(client, revision)| {
                let result = client.wait_for_events(revision).await?;
                let (WatchResult::Events { revision, .. } | WatchResult::FellBehind { revision }) =
                    result;
                Ok(Some((result, (client, revision))))
            });
        watch.boxed()
    }

    /// Returns the highest revision of the namespace that any response has shown.
    pub(crate) fn get_seen_revision(&self) -> u64 {
        self.router().seen_revisions().get_revision(GroupId::ROOT)
    }

    pub(crate) async fn send_lookup(
        &self,
        location: &Location,
        min_revision: Option<u64>,
    ) -> Result<ResolvedInode> {
        let request = Lookup { location: location.clone(), min_revision };
        self.session.query_group(GroupId::ROOT, &request).await
    }

    /// Asks any replica that has reached `min_revision`. Only a majority can give an error (I3).
    pub(crate) async fn send_stale_lookup(
        &self,
        location: &Location,
        min_revision: u64,
    ) -> Result<ResolvedInode> {
        match self.send_lookup(location, Some(min_revision)).await {
            Err(error) if error.kind != ErrorKind::Unavailable => {
                self.send_lookup(location, None).await
            }
            result => result,
        }
    }

    async fn resolve_stale_location(&self, location: &Location) -> Result<ResolvedInode> {
        let deadline = self.session.compute_deadline();
        let mut resolved = self.send_stale_lookup(location, self.get_seen_revision()).await?;
        while let (Some(file), rename_revision @ 1..) =
            (resolved.inode.get_file(), resolved.rename_revision)
        {
            // The answer raises the minimum of later stale reads to a state that follows the rename.
            let minimum = MinimumState { rename_revision, ..Default::default() };
            let request =
                GetFileStatus { file, consistency: Consistency::Stale(minimum), token: None };
            match self.session.query_group(file.group, &request).await {
                Err(error) if error.kind == ErrorKind::NotFound => {}
                status => {
                    self.session.observe_version(file, status?.version);
                    break;
                }
            }
            let removed = std::mem::replace(&mut resolved, self.send_lookup(location, None).await?);
            if resolved.inode.id == removed.inode.id {
                break;
            }
            check_deadline(location, deadline)?;
        }
        Ok(resolved)
    }

    /// Applies `change`, or fails with `NotADirectory` if `directory` is the location of a file.
    async fn change_entry(
        &self,
        change: NamespaceChange,
        directory: Option<Location>,
    ) -> Result<()> {
        let expected = ExpectedEntry::AnyDirectory;
        let preconditions =
            Vec::from_iter(directory.map(|location| Precondition { location, expected }));
        let options = ChangeOptions { preconditions, ..Default::default() };
        self.change_namespace_if(change, options).await.map(drop)
    }

    async fn send_change(
        &self,
        change: NamespaceChange,
        options: ChangeOptions,
        locks: &RequiredLocks,
    ) -> Result<Inode> {
        let leases = locks.list_leases().await?;
        let (router, deadline) = (self.router(), self.session.compute_deadline());
        let request_id = self.generate_request_id();
        let mut request =
            ChangeNamespace { request_id, known_result_count: 0, change, options, leases };
        let mut recent_count =
            self.session.result_count.lock().filter(|&(_, time)| time.elapsed() < RESULT_COUNT_TTL);
        let mut refresh_count = 0;
        loop {
            let known_result_count = match recent_count {
                Some((count, _)) => count,
                None => self.fetch_result_count(deadline).await?,
            };
            request.known_result_count = known_result_count;
            let client = self.clone();
            let saved = SavedChange::Namespace { request_id, known_result_count };
            let sent_change = locks.record_change(saved, move || {
                client.clone().cancel_change(request_id, known_result_count)
            });
            let result = router.call_group(GroupId::ROOT, &request, deadline).await;
            refresh_count += 1;
            // A leader of format 4 can also give this refusal to an attempt that it has applied.
            let is_count_outdated = (recent_count.take().is_some()
                || router.get_map().has_format_version(5))
                && refresh_count <= MAX_COUNT_REFRESH_COUNT
                && matches!(
                    result,
                    Err(CallError { error: RpcError::ResultExpired, may_have_applied: false })
                );
            let result = result.map_err(classify_failed_change);
            let is_unknown =
                result.as_ref().is_err_and(|error| error.kind == ErrorKind::OutcomeUnknown);
            if let Some(change) = sent_change.filter(|_| is_count_outdated || !is_unknown) {
                change.record_answer();
            }
            if !is_count_outdated {
                return result;
            }
        }
    }

    pub(crate) fn generate_request_id(&self) -> u128 {
        let [high, low] = [(); 2].map(|()| u128::from(self.session.environment.generate_random()));
        high << 64 | low
    }

    pub(crate) async fn fetch_result_count(&self, deadline: Instant) -> Result<u64> {
        let send_time = Instant::now();
        let count = self.router().call_group(GroupId::ROOT, &GetResultCount {}, deadline).await?;
        *self.session.result_count.lock() = Some((count, send_time));
        Ok(count)
    }

    /// Gives `request_id` the result of a change that always fails, unless it has a result. The root
    /// group then applies no attempt that arrives later.
    pub(crate) async fn cancel_change(
        self,
        request_id: u128,
        known_result_count: u64,
    ) -> Result<(), CallError> {
        let change = NamespaceChange::Remove { location: InodeId::ROOT.into() };
        let (options, leases) = Default::default();
        let request = ChangeNamespace { request_id, known_result_count, change, options, leases };
        let deadline = self.session.compute_deadline();
        self.router().call_group(GroupId::ROOT, &request, deadline).await.map(drop)
    }

    async fn wait_for_events(&self, after_revision: u64) -> Result<WatchResult> {
        let poll_timeout = self.session.get_poll_timeout();
        let mut request = WatchNamespace { after_revision, poll_timeout };
        loop {
            let deadline = self.session.compute_deadline() + poll_timeout;
            let result = self.router().poll_group(GroupId::ROOT, &request, deadline).await;
            let is_empty =
                matches!(&result, Ok(WatchResult::Events { events, .. }) if events.is_empty());
            if !is_empty && !should_repeat_poll(&result, deadline, None) {
                return Ok(result?);
            }
            // A restricted token gets no events of the revisions that concern only other paths.
            if let Ok(WatchResult::Events { revision, .. }) = result {
                request.after_revision = revision;
            }
        }
    }
}
