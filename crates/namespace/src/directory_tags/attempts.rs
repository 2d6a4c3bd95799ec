//! The commands that add and remove directory tags.
//!
//! A request to add one joins an *attempt*. Once that has all its ranks, the leader begins a *draft*,
//! has the log groups hold its versions, and logs its chunks. One command then publishes the tree, or
//! discards the draft, and records the result of every rank. A new leader begins another draft.

use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, Vector};
use piecelog_proto::access::Caller;
use piecelog_proto::audit::describe_new_tag;
use piecelog_proto::directory_tags::{
    ChangeDirectoryTag, MAX_DIRECTORY_RANK_COUNT, MAX_TAGGED_ENTRY_COUNT, MAX_TREE_COUNT,
    TagChange, TreeKey,
};
use piecelog_proto::namespace::{Location, NamespaceChange};
use piecelog_proto::publication::{NewTag, describe_collective_timeout, validate_tag_name};
use piecelog_proto::{Error, InodeId, Result, RpcError, Version, format_error, require};
use serde::{Deserialize, Serialize};

use super::chunks::{ChunkId, check_byte_count};
use super::{Chunk, DirectoryTags, StoredTree};
use crate::tree::{ChangeContext, require_directory};
use crate::{AppliedChange, Namespace};

const MAX_ATTEMPT_COUNT: usize = 4096;
const MAX_PENDING_REQUEST_COUNT: usize = 1 << 18;
const MAX_EXPIRIES_PER_COMMAND: usize = 16;

pub type AttemptId = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TagCommand {
    Change(Box<ChangeDirectoryTag>),
    /// Discards any earlier draft of the attempt, and allocates a version.
    BeginDraft {
        attempt: AttemptId,
    },
    /// This command and the next have no effect unless the attempt has the draft `version`.
    AppendChunks {
        attempt: AttemptId,
        version: Version,
        chunks: Vec<Chunk>,
    },
    /// The result is the number of the entries.
    FinishDraft {
        attempt: AttemptId,
        version: Version,
        result: Result<u64>,
    },
    /// Fails an attempt that still lacks a rank.
    FailAttempt {
        attempt: AttemptId,
        error: Error,
    },
    /// Ends the attempts and a bounded number of the tags that have expired.
    Expire,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    pub directory: InodeId,
    tag: NewTag,
    rank_count: u32,
    /// The request ID of each rank that has reported.
    pub requests: OrdMap<u32, u128>,
    deadline_ms: u64,
    pub(super) draft: Option<Draft>,
    /// The caller of the last rank.
    caller: Option<Arc<Caller>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Draft {
    version: Version,
    pub chunk_ids: Vector<ChunkId>,
}

impl Attempt {
    pub fn has_all_ranks(&self) -> bool {
        self.requests.len() == self.rank_count as usize
    }

    pub fn get_draft_version(&self) -> Option<Version> {
        Some(self.draft.as_ref()?.version)
    }

    pub(super) fn find_deadline_ms(&self) -> Option<u64> {
        (!self.has_all_ranks()).then_some(self.deadline_ms)
    }

    fn check_rank(&self, rank: u32, rank_count: u32) -> Result<()> {
        let (name, expected) = (&self.tag.name, self.rank_count);
        let cause = match self.requests.contains_key(&rank) {
            _ if rank_count != expected => {
                format!("has rank_count {rank_count}; expected {expected}")
            }
            true => "reported twice".to_owned(),
            false => return Ok(()),
        };
        Err(format_error!(Conflict, "rank {rank} of collective tag {name:?} {cause}"))
    }
}

impl DirectoryTags {
    pub fn attempts(&self) -> &OrdMap<AttemptId, Attempt> {
        &self.attempts
    }

    pub fn is_pending(&self, request_id: u128) -> bool {
        self.pending_requests.contains(&request_id)
    }

    pub(super) fn discard_draft(&mut self, draft: Option<Draft>) {
        if let Some(draft) = draft {
            self.end_tree(draft.version, draft.chunk_ids.iter());
        }
    }

    fn compute_deadline_ms(&self, duration: Duration) -> u64 {
        self.clock_ms.saturating_add(duration.as_millis().try_into().unwrap_or(u64::MAX))
    }

    /// Returns the attempt that a rank joins.
    fn find_or_add_attempt(
        &mut self,
        directory: InodeId,
        tag: NewTag,
        rank_count: u32,
    ) -> Result<AttemptId> {
        if self.attempts.len() >= MAX_ATTEMPT_COUNT
            || self.pending_requests.len() >= MAX_PENDING_REQUEST_COUNT
        {
            return Err(format_error!(
                Unavailable,
                "the limit of {MAX_ATTEMPT_COUNT} unfinished directory tags, or of \
                 {MAX_PENDING_REQUEST_COUNT} waiting ranks, is reached"
            ));
        }
        let open_attempt = self.attempts.iter().find(|(_, attempt)| {
            (attempt.directory, &attempt.tag.name) == (directory, &tag.name)
                && !attempt.has_all_ranks()
        });
        if let Some((&id, _)) = open_attempt.filter(|_| rank_count > 1) {
            return Ok(id);
        }
        self.last_attempt_id += 1;
        let requests = OrdMap::new();
        let attempt = Attempt {
            directory,
            tag,
            rank_count,
            requests,
            deadline_ms: u64::MAX,
            draft: None,
            caller: None,
        };
        self.attempts.insert(self.last_attempt_id, attempt);
        Ok(self.last_attempt_id)
    }

    fn begin_draft(&mut self, id: AttemptId) {
        if let Some(attempt) = self.attempts.get_mut(&id) {
            self.last_version = self.last_version.next();
            let draft = Draft { version: self.last_version, chunk_ids: Vector::new() };
            let earlier_draft = attempt.draft.replace(draft);
            self.discard_draft(earlier_draft);
        }
    }

    fn has_draft(&self, id: AttemptId, version: Version) -> bool {
        self.attempts.get(&id).and_then(Attempt::get_draft_version) == Some(version)
    }

    /// Shares each chunk with the tree of the same name, or with the newest tree of the directory.
    fn append_chunks(&mut self, id: AttemptId, chunks: Vec<Chunk>) -> Result<()> {
        let Attempt { directory, tag, .. } = &self.attempts[&id];
        let named = self.find_named_tree(*directory, &tag.name).map(|key| &self.trees[&key]);
        let newest =
            self.iter_directory_trees(*directory, Version(0)).next_back().map(|(_, tree)| tree);
        let bases =
            Vec::from_iter(named.into_iter().chain(newest).map(|tree| tree.chunk_ids.clone()));
        let draft = self.attempts[&id].draft.as_mut().expect("the attempt has a draft");
        for chunk in chunks {
            let table = &mut self.chunks;
            let mut candidates =
                bases.iter().filter_map(|ids| ids.get(table.find_index(ids, &chunk.first_key)));
            match candidates.find(|&&id| *table.get_chunk(id) == chunk) {
                Some(&id) => {
                    table.add_reference(id);
                    draft.chunk_ids.push_back(id);
                }
                None => {
                    check_byte_count(table.byte_count + chunk.count_bytes() as u64)?;
                    self.last_chunk_id += 1;
                    table.insert_chunk(self.last_chunk_id, (chunk, 1));
                    draft.chunk_ids.push_back(self.last_chunk_id);
                }
            }
        }
        Ok(())
    }

    /// The tree that loses its name to the draft stays readable by its version for `retention`.
    fn publish_draft(
        &mut self,
        id: AttemptId,
        entry_count: u64,
        retention: Duration,
        unix_ms: u64,
    ) -> Result<Version> {
        let Attempt { directory, tag, draft, .. } = self.attempts[&id].clone();
        let Draft { version, chunk_ids } = draft.expect("the attempt has a draft");
        let deadline_ms = tag.ttl.map(|ttl| self.compute_deadline_ms(ttl));
        let named_key = self.find_named_tree(directory, &tag.name);
        if let Some(key) = named_key {
            if self.trees[&key].chunk_ids.iter().eq(&chunk_ids)
                && self.trees[&key].lost_files.is_empty()
            {
                let tree = self.take_tree(key);
                self.insert_tree(key, StoredTree { deadline_ms, ..tree });
                return Ok(key.version);
            }
            if !tag.replace {
                let (name, version) = (tag.name, key.version);
                return Err(format_error!(
                    AlreadyExists,
                    "tag {name:?} already names version {version}"
                ));
            }
        }
        if self.trees.len() >= MAX_TREE_COUNT
            || self.entry_count + entry_count > MAX_TAGGED_ENTRY_COUNT
        {
            return Err(format_error!(
                NoSpace,
                "tag {:?} with {entry_count} entries would exceed the limit of {MAX_TREE_COUNT} \
                 directory tags, or of {MAX_TAGGED_ENTRY_COUNT} entries in all of them",
                tag.name
            ));
        }
        if let Some(key) = named_key {
            let (tree, deadline_ms) =
                (self.take_tree(key), Some(self.compute_deadline_ms(retention)));
            self.insert_tree(key, StoredTree { name: None, deadline_ms, ..tree });
        }
        let (name, chunk_ids) = (Some(tag.name.into()), Arc::from_iter(chunk_ids));
        let tree = StoredTree {
            name,
            deadline_ms,
            created_unix_ms: unix_ms,
            entry_count,
            chunk_ids,
            lost_files: Default::default(),
            has_reused_name: false,
            later_removals: Default::default(),
        };
        self.insert_tree(TreeKey { directory, version }, tree);
        self.attempts[&id].draft = None;
        Ok(version)
    }
}

impl Namespace {
    /// `retention` is the retention window of the cluster.
    pub(crate) fn apply_tag_command(
        &mut self,
        command: TagCommand,
        clock_ms: u64,
        retention: Duration,
        context: ChangeContext,
    ) -> Result<(), RpcError> {
        let tags = &mut self.directory_tags;
        tags.clock_ms = tags.clock_ms.max(clock_ms);
        match command {
            TagCommand::Change(request) => self.change_tag(*request, context)?,
            TagCommand::BeginDraft { attempt } => {
                if context.feature_level >= 5 {
                    self.skip_hidden_versions(attempt);
                }
                self.directory_tags.begin_draft(attempt);
            }
            TagCommand::AppendChunks { attempt, version, chunks } => {
                if tags.has_draft(attempt, version)
                    && let Err(error) = tags.append_chunks(attempt, chunks)
                {
                    self.finish_attempt(attempt, Err(error), context);
                }
            }
            TagCommand::FinishDraft { attempt, version, result } => {
                if tags.has_draft(attempt, version) {
                    let directory = self.tree.get_inode(&tags.attempts[&attempt].directory.into());
                    let result = directory.and(result).and_then(|entry_count| {
                        tags.publish_draft(attempt, entry_count, retention, context.unix_ms)
                    });
                    self.finish_attempt(attempt, result, context);
                }
            }
            TagCommand::FailAttempt { attempt, error } => {
                if tags.attempts.get(&attempt).is_some_and(|attempt| !attempt.has_all_ranks()) {
                    self.finish_attempt(attempt, Err(error), context);
                }
            }
            TagCommand::Expire => self.expire_tags(context),
        }
        Ok(())
    }

    /// Ends the next versions for which `DIRECTORY@VERSION` is the name of an entry.
    fn skip_hidden_versions(&mut self, attempt: AttemptId) {
        let Some(&Attempt { directory, .. }) = self.directory_tags.attempts.get(&attempt) else {
            return;
        };
        let first_version = self.directory_tags.last_version.next();
        let mut version = first_version;
        while self.is_selector_hidden(directory, &version.to_string()) {
            self.directory_tags.last_version = version;
            version = version.next();
        }
        self.directory_tags.end_versions(first_version.0..=version.0 - 1);
    }

    /// Refuses to change a tree, to hide it behind an entry of its name, or to remove its directory.
    pub(crate) fn protect_tagged_trees(
        &self,
        change: &NamespaceChange,
        feature_level: u32,
    ) -> Result<()> {
        let tags = &self.directory_tags;
        if tags.trees.is_empty() {
            return Ok(());
        }
        for location in change.list_locations() {
            if let Some((directory, selector, _)) =
                self.split_changed_location(change, location, feature_level)
                && tags.select_tree(directory, &selector, Version(0)).is_ok()
            {
                return Err(format_error!(
                    InvalidArgument,
                    "{location} names a directory tag, which is read-only"
                ));
            }
        }
        let find_id = |location: &Location| Some(self.tree.get_entry_inode(location).ok()?.id);
        let removed = match change {
            NamespaceChange::Remove { location } => location,
            NamespaceChange::Rename { source, target, replace: true }
                if find_id(source) != find_id(target) =>
            {
                target
            }
            _ => return Ok(()),
        };
        match find_id(removed).and_then(|id| tags.find_newest_name(id)) {
            Some(name) => Err(format_error!(
                DirectoryNotEmpty,
                "directory {removed} has the tag {name:?}; remove its tags first"
            )),
            None => Ok(()),
        }
    }

    fn change_tag(
        &mut self,
        request: ChangeDirectoryTag,
        context: ChangeContext,
    ) -> Result<(), RpcError> {
        let request_id = request.request_id;
        if matches!(request.change, TagChange::Withdraw) {
            let attempts = self.directory_tags.attempts.iter();
            let mut open_attempts = attempts.filter(|(_, attempt)| !attempt.has_all_ranks());
            let attempt = open_attempts
                .find(|(_, attempt)| attempt.requests.values().any(|&id| id == request_id));
            if let Some((&id, _)) = attempt {
                self.finish_attempt(id, Err(describe_withdrawal()), context);
            }
        }
        if !self.directory_tags.is_pending(request_id)
            && self.results.find_result_by_id(request_id, request.known_result_count)?.is_none()
            && let Some(result) = self.begin_tag_change(request, context).transpose()
        {
            self.results.record_result(request_id, result, context);
        }
        Ok(())
    }

    /// Returns `None` if the request has joined an attempt.
    fn begin_tag_change(
        &mut self,
        ChangeDirectoryTag { request_id, location, change, caller, .. }: ChangeDirectoryTag,
        context: ChangeContext,
    ) -> Result<Option<AppliedChange>> {
        match change {
            // The result makes a delayed `Add` fail.
            TagChange::Withdraw => return Err(describe_withdrawal()),
            TagChange::Fence => {
                return Ok(Some(self.fence_attempts(&location, caller.as_deref(), context)));
            }
            TagChange::Add { .. } | TagChange::Remove { .. } => {}
        }
        if let Some(scope) = caller.as_ref().and_then(|caller| caller.scope.as_ref()) {
            self.tree.restrict(scope).check_tags(&location, true)?;
            if context.feature_level >= 5 {
                self.check_selector(&location, scope)?;
            }
        }
        require!(
            self.split_tagged_location(&location, context.feature_level).is_none(),
            "{location} has a selector, but only a live directory has tags"
        );
        let inode = self.tree.get_inode(&location)?;
        require_directory(&inode, &location)?;
        let tags = &mut self.directory_tags;
        match change {
            TagChange::Remove { name } => {
                let key = tags.find_named_tree(inode.id, &name);
                let key = key
                    .ok_or_else(|| format_error!(VersionNotFound, "tag {name:?} does not exist"))?;
                tags.remove_tree(key, context);
                self.audit_directory_tag(caller.as_deref(), ("tag rm", name), key, context);
                Ok(Some(AppliedChange { tag_version: Some(key.version), ..inode.into() }))
            }
            TagChange::Add { tag, rank, rank_count, timeout } => {
                validate_tag_name(&tag.name)?;
                require!(
                    rank < rank_count && rank_count <= MAX_DIRECTORY_RANK_COUNT,
                    "rank {rank} must be below rank_count {rank_count}, which must be at most \
                     {MAX_DIRECTORY_RANK_COUNT}"
                );
                let id = tags.find_or_add_attempt(inode.id, tag, rank_count)?;
                let deadline_ms = tags.compute_deadline_ms(timeout);
                let attempt = &mut tags.attempts[&id];
                if let Err(error) = attempt.check_rank(rank, rank_count) {
                    self.finish_attempt(id, Err(error.clone()), context);
                    return Err(error);
                }
                attempt.requests.insert(rank, request_id);
                attempt.caller = caller;
                attempt.deadline_ms = attempt.deadline_ms.min(deadline_ms);
                tags.pending_requests.insert(request_id);
                Ok(None)
            }
            TagChange::Withdraw | TagChange::Fence => unreachable!("{change:?} has returned"),
        }
    }

    fn fence_attempts(
        &mut self,
        location: &Location,
        caller: Option<&Caller>,
        context: ChangeContext,
    ) -> AppliedChange {
        let tree = &self.tree;
        let top = tree.get_entry_inode(location).ok().map(|inode| inode.id);
        let mut scoped = caller.and_then(|caller| Some(tree.restrict(caller.scope.as_ref()?)));
        let attempts = self.directory_tags.attempts.iter().filter(|(_, attempt)| {
            let directory = attempt.directory;
            (directory == location.base
                || tree.iter_directories(directory).any(|id| Some(id) == top))
                && scoped
                    .as_mut()
                    .is_none_or(|tree| tree.check_tags(&directory.into(), true).is_ok())
        });
        for id in Vec::from_iter(attempts.map(|(&id, _)| id)) {
            let name = &self.directory_tags.attempts[&id].tag.name;
            let error = format_error!(Fenced, "a restore has fenced the directory tag {name:?}");
            self.finish_attempt(id, Err(error), context);
        }
        let inode = self.tree.get_existing_inode(InodeId::ROOT);
        AppliedChange { tag_version: Some(Version(0)), ..inode.into() }
    }

    fn finish_attempt(&mut self, id: AttemptId, result: Result<Version>, context: ChangeContext) {
        let tags = &mut self.directory_tags;
        let attempt = tags.attempts.remove(&id).expect("the attempt exists");
        // `publish_draft` has taken the draft, unless the tag already had an equal tree.
        let is_new_tree = attempt.draft.is_none();
        tags.discard_draft(attempt.draft);
        tags.finished_attempt_count += 1;
        let result = result.map(|version| {
            let inode = self.tree.get_existing_inode(attempt.directory);
            AppliedChange { tag_version: Some(version), ..inode.into() }
        });
        for request_id in attempt.requests.values() {
            tags.pending_requests.remove(request_id);
            self.results.record_result(*request_id, result.clone(), context);
        }
        if let Ok(AppliedChange { tag_version: Some(version), .. }) = result {
            let key = TreeKey { directory: attempt.directory, version };
            if context.feature_level >= 5 && is_new_tree {
                let is_reused = self.is_former_name(key.directory, &attempt.tag.name);
                self.directory_tags.trees[&key].has_reused_name = is_reused;
            }
            self.record_selectors(key.directory, version..=version);
            self.record_selectors(key.directory, &attempt.tag.name..=&attempt.tag.name);
            self.audit_directory_tag(
                attempt.caller.as_deref(),
                describe_new_tag(&attempt.tag),
                key,
                context,
            );
        }
    }

    fn expire_tags(&mut self, context: ChangeContext) {
        let tags = &mut self.directory_tags;
        let clock_ms = tags.clock_ms;
        let expired =
            tags.deadlines.iter().take_while(|&&(deadline_ms, _)| deadline_ms <= clock_ms);
        for key in Vec::from_iter(expired.take(MAX_EXPIRIES_PER_COMMAND).map(|&(_, key)| key)) {
            tags.remove_tree(key, context);
        }
        for (id, attempt) in tags.attempts.clone() {
            if attempt.find_deadline_ms().is_some_and(|deadline_ms| deadline_ms <= clock_ms) {
                let ranks = attempt.requests.keys();
                let error =
                    describe_collective_timeout(&attempt.tag.name, ranks, attempt.rank_count);
                self.finish_attempt(id, Err(error), context);
            }
        }
    }
}

fn describe_withdrawal() -> Error {
    format_error!(Unavailable, "a rank of the collective tag has abandoned its call")
}
