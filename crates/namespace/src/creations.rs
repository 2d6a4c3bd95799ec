//! The creation of a file, which takes two commands unless there is a spare file.
//!
//! The first allocates the file ID and records an intent. Once the log group has the history, the
//! second links the inode, and only then does the change take effect. Both commands check the
//! preconditions of the request, and its permission.

use piecelog_proto::cluster::{ClusterMap, compute_majority};
use piecelog_proto::namespace::{ChangeOptions, EntryKind, Inode, Location, NamespaceChange};
use piecelog_proto::{ErrorKind, FileId, FileKey, GroupId, InodeId, Result, Version, require};
use serde::{Deserialize, Serialize};

use crate::permissions::check_permission;
use crate::tree::{ChangeContext, describe_existing_entry, describe_unexpected_directory};
use crate::{ChangeProgress, FILE_COUNTER_BITS, Intent, Namespace};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Creation {
    pub(crate) request_id: u128,
    pub(crate) location: Location,
    pub(crate) exist_ok: bool,
    pub clone_source: Option<(FileKey, Version)>,
    pub(crate) options: ChangeOptions,
    /// The directory whose quota the file is charged to.
    #[serde(default)]
    pub account: Option<InodeId>,
}

impl Namespace {
    pub(crate) fn begin_creation(
        &mut self,
        creation: Creation,
        map: &ClusterMap,
        context: ChangeContext,
    ) -> Result<ChangeProgress> {
        if let Some(inode) = self.find_existing_file(&creation)? {
            return Ok(ChangeProgress::Applied(inode.into()));
        }
        let creation =
            Creation { account: self.tree.find_new_account(&creation.location), ..creation };
        if let (None, None, Some(_)) = (creation.clone_source, creation.account, context.author)
            && let Some(file) = self.take_spare_file(map, context)
        {
            let id = self.link_new_file(&creation, file, context)?.id;
            // The time of version 0 is earlier.
            let inode =
                self.tree.update_inode(id, |inode| inode.changed_unix_ms = Some(context.unix_ms));
            return Ok(ChangeProgress::Applied(inode.into()));
        }
        let group = match creation.clone_source {
            Some((source, _)) => source.group,
            None => self.choose_group(map),
        };
        require!(map.list_log_groups().any(|id| id == group), "log group {group} does not exist");
        let file = self.allocate_files(group, 1);
        self.pending_locations.insert(creation.location.clone(), file);
        self.intents.insert(file, Intent::Create(creation));
        Ok(ChangeProgress::Pending { file })
    }

    pub(crate) fn finish_creation(
        &mut self,
        file: FileKey,
        result: Result<()>,
        context: ChangeContext,
    ) {
        let creation = match self.intents.get(&file) {
            Some(Intent::Create(creation)) => creation.clone(),
            Some(&Intent::Prepare(order)) => {
                return self.finish_preparation(file, order, result.is_ok());
            }
            _ => return,
        };
        let Creation { request_id, location, options, .. } = &creation;
        let context = context.with_options(options);
        self.pending_locations.remove(location);
        let has_lost_error = result.as_ref().is_err_and(|error| error.kind == ErrorKind::Conflict);
        if has_lost_error && creation.clone_source.is_some() && context.feature_level >= 5 {
            // Without a result, the request is applied again with another file ID.
            return self.delete_files([file]);
        }
        if self.tree.is_outdated_account(location, creation.account, context) {
            // Without a result, the request is applied again.
            return self.delete_files([file]);
        }
        // A rename may have taken the name, or moved a parent, since the creation began.
        let change = NamespaceChange::CreateFile { location: location.clone(), exist_ok: false };
        let result = result.and_then(|()| check_permission(&self.tree, &change, options));
        let result = result.and_then(|()| self.check_preconditions(&options.preconditions));
        let result = match result.and_then(|()| self.find_existing_file(&creation)).transpose() {
            Some(result) => {
                self.delete_files([file]);
                result
            }
            None => {
                self.intents.remove(&file);
                self.link_new_file(&creation, file, context)
            }
        };
        self.results.record_result(*request_id, result.map(Into::into), context);
    }

    /// Gives `file`, which has a history, its inode and its hold. It deletes the file after a failure.
    fn link_new_file(
        &mut self,
        Creation { location, options, account, .. }: &Creation,
        file: FileKey,
        context: ChangeContext,
    ) -> Result<Inode> {
        self.tree.check_entry_limits(location, 0).inspect_err(|_| self.delete_files([file]))?;
        if let Some(hold) = options.creation_hold {
            self.holds.add_created_file(hold, file).inspect_err(|_| self.delete_files([file]))?;
        }
        let inode = self.tree.create_inode(location, EntryKind::File(file), options, context);
        if self.tree.find_account(inode.id) != *account {
            self.tree.mark_unassigned(inode.id, context);
        }
        Ok(inode)
    }

    /// Returns the last of `file_count` new IDs.
    pub(crate) fn allocate_files(&mut self, group: GroupId, file_count: u64) -> FileKey {
        let count = self.allocated_file_counts.entry(group).or_default();
        *count += file_count;
        assert!(*count < 1 << FILE_COUNTER_BITS, "log group {group} has used all of its file IDs");
        FileKey { group, id: FileId(u64::from(group.0) << FILE_COUNTER_BITS | *count) }
    }

    /// Rotates through the groups that have a majority and the least pressure, because the files that
    /// are created together tend to be busy together.
    pub(crate) fn choose_group(&mut self, map: &ClusterMap) -> GroupId {
        let next_group = map.list_log_groups().min_by_key(|&group| {
            (
                !has_majority(map, group),
                map.get_log_pressure(group),
                group <= self.last_chosen_group,
            )
        });
        self.last_chosen_group = next_group.expect("a cluster has a log group");
        self.last_chosen_group
    }

    /// Returns the file that already satisfies `creation`, or `None` if its location is free.
    fn find_existing_file(&self, creation: &Creation) -> Result<Option<Inode>> {
        let location = &creation.location;
        match self.tree.find_inode(location)? {
            Some(_) if !creation.exist_ok => Err(describe_existing_entry(location)),
            Some(inode) if inode.is_directory() => Err(describe_unexpected_directory(location)),
            Some(inode) if inode.get_file().is_none() => Err(describe_existing_entry(location)),
            inode => Ok(inode),
        }
    }
}

pub(crate) fn has_majority(map: &ClusterMap, group: GroupId) -> bool {
    // The further hosts of a pending change do not vote yet. Formats 1 and 2 count them.
    let voters = map.list_voters(group);
    let hosts = map.raft_groups.get(&group).filter(|_| !map.has_format_version(3));
    let hosts = hosts.map_or(voters, Vec::as_slice);
    hosts.iter().filter(|&&host| map.is_node_up(host)).count() >= compute_majority(voters.len())
}
