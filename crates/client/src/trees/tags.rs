//! Adds, removes, lists and selects the tags of a directory.

use std::time::Duration;

use piecelog_proto::directory_tags::{
    ChangeDirectoryTag, DirectoryTag, ExpandLinks, ExpandedPath, ListDirectoryTags, LookupTagged,
    TagChange, TreeKey, TreeSelection,
};
use piecelog_proto::log::VersionSelector;
use piecelog_proto::namespace::{LinkPolicy, Location};
use piecelog_proto::publication::{MAX_PAGE_ITEMS, NewTag, validate_tag_name};
use piecelog_proto::{Error, ErrorKind, GroupId, Result, RpcError, Version, format_error};
use piecelog_rpc::CallError;
use tokio::time::Instant;

use crate::publication::{RESPONSE_ALLOWANCE, should_repeat_poll};
use crate::{Client, MAX_TIMEOUT, TaggedTree, TreeDifference, classify_failed_change};

/// A `poll_timeout` of 0 would end a wait at an earlier tag of the same name.
const MIN_POLL_TIMEOUT: Duration = Duration::from_millis(1);

impl Client {
    /// Records the entries below the directory `path` and the latest version of each file, and returns
    /// the version of the tag. It reflects every write and change acknowledged before the call.
    pub async fn add_directory_tag(&self, path: &str, tag: NewTag) -> Result<Version> {
        self.add_directory_tag_at(self.parse_location(path)?, tag).await
    }

    /// Like [`Self::add_directory_tag`], for any location.
    pub async fn add_directory_tag_at(&self, location: Location, tag: NewTag) -> Result<Version> {
        validate_tag_name(&tag.name)?;
        let change = TagChange::Add { tag, rank: 0, rank_count: 1, timeout: Duration::ZERO };
        self.change_directory_tag(location, change, Duration::ZERO).await
    }

    /// Waits until all `rank_count` ranks have called, and then tags the directory for all of them.
    ///
    /// `timeout` defaults to that of the client. If it elapses for any rank, or a rank is silent for the
    /// lease timeout, before all have called, the attempt fails for all ranks and leaves no tag.
    pub async fn add_collective_directory_tag(
        &self,
        path: &str,
        tag: NewTag,
        rank: u32,
        rank_count: u32,
        timeout: Option<Duration>,
    ) -> Result<Version> {
        validate_tag_name(&tag.name)?;
        let timeout = timeout.unwrap_or(self.options().timeout).min(MAX_TIMEOUT);
        let change = TagChange::Add { tag, rank, rank_count, timeout };
        self.change_directory_tag(self.parse_location(path)?, change, timeout).await
    }

    /// Removes a tag, and returns its version.
    pub async fn remove_directory_tag(&self, path: &str, name: &str) -> Result<Version> {
        self.remove_directory_tag_at(self.parse_location(path)?, name).await
    }

    /// Like [`Self::remove_directory_tag`], for any location.
    pub async fn remove_directory_tag_at(&self, location: Location, name: &str) -> Result<Version> {
        validate_tag_name(name)?;
        self.change_directory_tag(location, TagChange::Remove { name: name.into() }, Duration::ZERO)
            .await
    }

    /// Returns the tags of a directory, ordered by version.
    pub async fn list_directory_tags(&self, path: &str) -> Result<Vec<DirectoryTag>> {
        self.list_directory_tags_at(self.parse_location(path)?).await
    }

    /// Like [`Self::list_directory_tags`], for any location.
    pub async fn list_directory_tags_at(&self, location: Location) -> Result<Vec<DirectoryTag>> {
        let mut request = ListDirectoryTags { location, min_version: Version(0) };
        let mut tags = Vec::new();
        loop {
            let page = self.session.query_group(GroupId::ROOT, &request).await?;
            let last_key = page.get(MAX_PAGE_ITEMS - 1).map(|tag| tag.key);
            tags.extend(page);
            let Some(key) = last_key else { return Ok(tags) };
            (request.location, request.min_version) = (key.directory.into(), key.version.next());
        }
    }

    /// Selects a tag of the directory `path`. `Latest` selects the one with the highest version.
    pub async fn open_tree(&self, path: &str, selector: VersionSelector) -> Result<TaggedTree> {
        let tree =
            self.look_up_tagged(self.parse_location(path)?, TreeSelection::Selector(selector));
        require_tree(tree.await?, path)
    }

    /// Opens `DIRECTORY@SELECTOR[/PATH]`, which may be any kind of entry.
    pub async fn open_tagged_path(&self, path: &str) -> Result<TaggedTree> {
        require_tree(self.find_tagged_path(&self.expand_path(path).await?).await?, path)
    }

    /// Opens the entry `path` of the tree `key`, whatever the names of its directory and its tag are now.
    pub async fn open_tree_entry(&self, key: TreeKey, path: &str) -> Result<TaggedTree> {
        let location =
            Location { base: key.directory, ..self.parse_location(&format!("/{path}"))? };
        let tree = self.look_up_tagged(location, TreeSelection::Key(key)).await?;
        check_final_slash(tree.as_ref(), path)?;
        require_tree(tree, path)
    }

    /// Returns `path`, with the targets in place of its symbolic links if one of them has a selector.
    pub async fn expand_path(&self, path: &str) -> Result<String> {
        let expanded = self.expand_links(path).await?.filter(|path| path.has_link_selector);
        let final_slash = if path.ends_with('/') { "/" } else { "" };
        Ok(expanded.map_or_else(|| path.to_owned(), |expanded| expanded.path + final_slash))
    }

    /// See [`ExpandLinks`]. It also returns `None` for an invalid `path`, and below format version 5.
    pub async fn expand_links(&self, path: &str) -> Result<Option<ExpandedPath>> {
        match self.parse_location(path) {
            Ok(location) if self.router().get_map().has_format_version(5) => {
                self.session.query_group(GroupId::ROOT, &ExpandLinks { location }).await
            }
            _ => Ok(None),
        }
    }

    /// Like [`Self::open_tagged_path`], but returns `None` if `path` has another form, or if an entry
    /// has the name with the `@`.
    pub async fn find_tagged_path(&self, path: &str) -> Result<Option<TaggedTree>> {
        let Some(location) = self.parse_tagged_location(path) else { return Ok(None) };
        let tree = self.look_up_tagged(location, TreeSelection::InPath).await?;
        check_final_slash(tree.as_ref(), path)?;
        Ok(tree)
    }

    /// Runs [`TaggedTree::diff`] on the tagged `old_path`.
    pub async fn diff_tree(
        &self,
        old_path: &str,
        new_path: Option<&str>,
    ) -> Result<Vec<TreeDifference>> {
        self.open_tagged_path(old_path).await?.diff(new_path).await
    }

    /// Runs [`TaggedTree::clone_to`] on the tagged `path`.
    pub async fn clone_tree(&self, path: &str, target_path: &str) -> Result<()> {
        self.open_tagged_path(path).await?.clone_to(target_path).await
    }

    /// Runs [`TaggedTree::restore`] on the tagged `path`.
    pub async fn restore_tree(&self, path: &str, fence: bool) -> Result<()> {
        self.open_tagged_path(path).await?.restore(fence).await
    }

    /// Waits until `selector` selects a tag of the directory `path` with at least `min_version`, or
    /// fails with `WaitTimeout` after `timeout`.
    pub async fn wait_for_directory_tag(
        &self,
        path: &str,
        selector: VersionSelector,
        min_version: Version,
        timeout: Option<Duration>,
    ) -> Result<TaggedTree> {
        let end_time = Instant::now() + timeout.unwrap_or(MAX_TIMEOUT).min(MAX_TIMEOUT);
        let tree = TreeSelection::Selector(selector);
        require_tree(self.wait_for_tree(path, tree, min_version, end_time).await?, path)
    }

    /// Returns `None` if `path` cannot be in a directory tag. The selector of a file may make the last
    /// name too long for a path.
    pub(crate) fn parse_tagged_location(&self, path: &str) -> Option<Location> {
        path.contains('@').then(|| self.parse_location(path).ok()).flatten()
    }

    /// Returns the tagged entry at `location`, whose lookup among the live entries has given `error`.
    /// If `location` names no tag, it returns that error.
    pub(crate) async fn fall_back_to_tag(
        &self,
        location: &Location,
        error: Error,
    ) -> Result<TaggedTree> {
        let mut location = location.clone();
        if error.kind == ErrorKind::InvalidArgument && location.links != LinkPolicy::Never {
            let client = self.with_link_policy(location.links);
            location = client
                .parse_location(&Box::pin(client.expand_path(location.path.as_str())).await?)?;
        } else if error.kind != ErrorKind::NotFound {
            return Err(error);
        }
        if !location.path.as_str().contains('@') {
            return Err(error);
        }
        match Box::pin(self.look_up_tagged(location, TreeSelection::InPath)).await {
            // The `@` may be part of a name that does not exist yet.
            Err(failure) if failure.kind == ErrorKind::VersionNotFound => {
                Err(format_error!(NotFound, "{error}, and {failure}"))
            }
            tree => tree?.ok_or(error),
        }
    }

    /// Returns `result` of an operation on the live entry `path`, unless it calls a tagged entry absent.
    pub(crate) async fn explain_absence<T>(&self, path: &str, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::NotFound)
            && let Ok(Some(_)) = Box::pin(self.find_tagged_path(path)).await
        {
            return Err(format_error!(
                InvalidArgument,
                "{path:?} is in a directory tag, which is read-only; this operation needs a live entry"
            ));
        }
        result
    }

    pub(crate) async fn wait_for_tree(
        &self,
        path: &str,
        tree: TreeSelection,
        min_version: Version,
        end_time: Instant,
    ) -> Result<Option<TaggedTree>> {
        let (session, location) = (&self.session, self.parse_location(path)?);
        let mut request =
            LookupTagged { location, tree, min_version, poll_timeout: Duration::ZERO };
        loop {
            let poll_timeout = session.get_poll_timeout().min(end_time - Instant::now());
            request.poll_timeout = poll_timeout.max(MIN_POLL_TIMEOUT);
            let deadline = (session.compute_deadline() + request.poll_timeout)
                .min(end_time.max(Instant::now()) + RESPONSE_ALLOWANCE);
            let result = session.router.poll_group(GroupId::ROOT, &request, deadline).await;
            if should_repeat_poll(&result, deadline, Some(end_time)) {
                continue;
            }
            match result.map_err(Error::from) {
                Err(error) if error.kind != ErrorKind::VersionNotFound => return Err(error),
                Err(_) if Instant::now() < end_time => {}
                Err(error) => {
                    return Err(format_error!(WaitTimeout, "the timeout elapsed, and {error}"));
                }
                Ok(lookup) => return Ok(lookup.map(|lookup| TaggedTree::new(self.clone(), lookup))),
            }
        }
    }

    /// See [`LookupTagged`].
    pub async fn look_up_tagged(
        &self,
        location: Location,
        tree: TreeSelection,
    ) -> Result<Option<TaggedTree>> {
        let request =
            LookupTagged { location, tree, min_version: Version(0), poll_timeout: Duration::ZERO };
        let lookup = self.session.query_group(GroupId::ROOT, &request).await?;
        Ok(lookup.map(|lookup| TaggedTree::new(self.clone(), lookup)))
    }

    /// Fails the unfinished tags that could record the entries at `location`. See [`TagChange::Fence`].
    pub(super) async fn fence_directory_tags(&self, location: Location) -> Result<()> {
        if self.router().get_map().has_format_version(5) {
            self.change_directory_tag(location, TagChange::Fence, Duration::ZERO).await?;
        }
        Ok(())
    }

    /// The change may wait for other ranks for `wait_timeout`, in addition to the timeout of the client.
    async fn change_directory_tag(
        &self,
        location: Location,
        change: TagChange,
        wait_timeout: Duration,
    ) -> Result<Version> {
        let session = &self.session;
        let start_deadline = session.compute_deadline();
        let request = ChangeDirectoryTag {
            caller: None,
            request_id: self.generate_request_id(),
            known_result_count: self.fetch_result_count(start_deadline).await?,
            location,
            change,
            poll_timeout: session.get_poll_timeout(),
        };
        let (mut may_have_applied, end_time) = (false, start_deadline + wait_timeout);
        let is_collective = matches!(request.change, TagChange::Add { rank_count: 2.., .. });
        let mut guard = DirectoryRankGuard(is_collective.then_some((self, &request)));
        loop {
            let result = session.router.poll_group(GroupId::ROOT, &request, end_time).await;
            if let Ok(Some(_)) | Err(CallError { error: RpcError::Failed(_), .. }) = result {
                guard.0 = None;
            }
            let failure = match result {
                Ok(Some(version)) => return Ok(version),
                Ok(None) => {
                    may_have_applied = true;
                    continue;
                }
                Err(failure) => failure,
            };
            may_have_applied |= failure.may_have_applied;
            return Err(classify_failed_change(CallError { may_have_applied, ..failure }));
        }
    }
}

/// Withdraws the rank of a request that has no result yet when the guard is dropped.
struct DirectoryRankGuard<'a>(Option<(&'a Client, &'a ChangeDirectoryTag)>);

impl Drop for DirectoryRankGuard<'_> {
    fn drop(&mut self) {
        if let Some((client, request)) = self.0
            && client.router().get_map().has_format_version(5)
        {
            let request = ChangeDirectoryTag { change: TagChange::Withdraw, ..request.clone() };
            let session = client.session.clone();
            // After a failure, the rank ends with the lease timeout.
            let withdraw = async move {
                session.router.poll_group(GroupId::ROOT, &request, session.compute_deadline()).await
            };
            client.session.environment.spawn(withdraw).detach();
        }
    }
}

fn check_final_slash(tree: Option<&TaggedTree>, path: &str) -> Result<()> {
    if path.ends_with('/') && tree.is_some_and(|tree| !tree.top().inode.is_directory()) {
        return Err(format_error!(NotADirectory, "{path:?} is not a directory"));
    }
    Ok(())
}

pub(super) fn require_tree(tree: Option<TaggedTree>, path: &str) -> Result<TaggedTree> {
    tree.ok_or_else(|| {
        format_error!(NotFound, "{path:?} names no directory tag; expected DIRECTORY@SELECTOR")
    })
}
