//! The removed entries that take no file to the trash: directories, symbolic links, special files, and
//! hard links of a file that has another one.
//!
//! The root group only records and lists them. A client restores one with an ordinary change.

use std::ops::Bound;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use piecelog_proto::digest::SetDigest;
use piecelog_proto::namespace::{Inode, Location};
use piecelog_proto::path::{find_lock_file_name, is_temporary_name, is_within};
use piecelog_proto::trash::{
    ListTrash, MAX_DISCARDED_NAME_COUNT, MAX_TRASH_PAGE_LENGTH, RemovedName, TrashPage, TrashPolicy,
};
use piecelog_proto::{FileId, FileKey, GroupId, InodeId};
use serde::{Deserialize, Serialize};

use super::{Trash, UNSTARTED_MS, compute_deadline_ms};
use crate::Namespace;
use crate::tree::scoped::{FormerEntry, FormerParent, ScopedTree};
use crate::tree::{ChangeContext, Resolution};

/// From this number of names, a hard link is recorded only under a policy with `all_files`.
const MAX_LINK_RECORD_COUNT: usize = 65_536;
const FIRST_FILE: FileKey = FileKey { group: GroupId::ROOT, id: FileId(0) };

/// The last two fields are indexes of the first.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct RemovedNames {
    pub by_path: OrdMap<Arc<str>, Arc<NameRecord>>,
    deadlines: OrdSet<(u64, Arc<str>)>,
    file_paths: OrdSet<(InodeId, Arc<str>)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NameRecord {
    /// Has the revision of the removal, and a mode that needs no ACL.
    inode: Inode,
    link_target: Option<String>,
    entry: FormerEntry,
    policy: TrashPolicy,
    deadline_ms: u64,
    /// Whether the file has returned from the trash since the removal of this name.
    #[serde(default)]
    is_file_restored: bool,
}

impl RemovedNames {
    pub fn find_first_deadline_ms(&self) -> Option<u64> {
        Some(self.deadlines.get_min()?.0)
    }

    pub fn add_to_digest(&self, digest: &mut SetDigest) {
        for (path, record) in &self.by_path {
            digest.add_record("removed name", (path, record.inode.id, record.deadline_ms));
        }
    }

    pub fn insert_record(&mut self, record: Arc<NameRecord>) {
        let path = Arc::<str>::from(record.entry.path.as_str());
        self.remove_record(&path);
        self.deadlines.insert((record.deadline_ms, path.clone()));
        self.file_paths.extend(record.inode.get_file().map(|_| (record.inode.id, path.clone())));
        self.by_path.insert(path, record);
    }

    fn remove_record(&mut self, path: &Arc<str>) -> Option<Arc<NameRecord>> {
        let record = self.by_path.remove(path)?;
        self.deadlines.remove(&(record.deadline_ms, path.clone()));
        self.file_paths.remove(&(record.inode.id, path.clone()));
        Some(record)
    }

    /// Iterates over the policies under which the file `id` has lost its recorded names.
    pub fn iter_policies(&self, id: InodeId) -> impl Iterator<Item = TrashPolicy> {
        let keys = self.file_paths.range((id, Arc::from(""))..);
        keys.take_while(move |key| key.0 == id).map(|(_, path)| self.by_path[path].policy)
    }

    /// Keeps the recorded names of the file `id` listed after it has left the trash.
    pub fn mark_file_restored(&mut self, id: InodeId) {
        let keys = self.file_paths.range((id, Arc::from(""))..);
        for (_, path) in keys.take_while(|key| key.0 == id) {
            Arc::make_mut(&mut self.by_path[path]).is_file_restored = true;
        }
    }

    /// Handles a bounded number of due deadlines.
    pub fn expire_records(&mut self, clock_ms: u64) {
        let deadlines = self.deadlines.iter().take_while(|(time_ms, _)| *time_ms <= clock_ms);
        for (deadline_ms, path) in Vec::from_iter(deadlines.take(MAX_TRASH_PAGE_LENGTH).cloned()) {
            let mut record = self.remove_record(&path).expect("a deadline has a record");
            if deadline_ms == UNSTARTED_MS {
                Arc::make_mut(&mut record).deadline_ms =
                    compute_deadline_ms(record.policy, clock_ms);
                self.insert_record(record);
            }
        }
    }

    /// Discards up to [`MAX_DISCARDED_NAME_COUNT`] of the names at or below `top`.
    pub fn discard_records(&mut self, top: &str) {
        let paths = self.iter_records(top, "").map(|(path, _)| path.clone());
        for path in Vec::from_iter(paths.take(MAX_DISCARDED_NAME_COUNT)) {
            self.remove_record(&path);
        }
    }

    fn iter_records<'a>(
        &'a self,
        top: &'a str,
        start_after: &str,
    ) -> impl Iterator<Item = (&'a Arc<str>, &'a Arc<NameRecord>)> + use<'a> {
        let top = top.trim_end_matches('/');
        let prefix = format!("{top}/");
        let start = Bound::Excluded(Arc::<str>::from(start_after.max(&prefix)));
        let below = self.by_path.range::<_, Arc<str>>((start, Bound::Unbounded));
        let own = self.by_path.get_key_value(top).filter(|_| start_after < top);
        own.into_iter().chain(below.take_while(move |(path, _)| is_within(path, top)))
    }
}

impl Trash {
    /// Returns a page with only names. Without `all_files`, a hard link counts while the trash has its file,
    /// and after the restoration of that file.
    pub fn list_names(&self, request: &ListTrash, mut tree: Option<ScopedTree>) -> TrashPage {
        let start_after = request.start_after.as_ref().map_or("", |(path, _)| path);
        let depth = request.path.components().count();
        let records = self.names.iter_records(request.path.as_str(), start_after);
        let user_id = tree.as_ref().and_then(|tree| Some(tree.get_user()?.user_id));
        let mut has_hidden_files = false;
        let records = records.map(|(_, record)| record).filter(|record| {
            let NameRecord { inode, entry, policy, is_file_restored, .. } = &***record;
            let is_kept = policy.all_files
                || *is_file_restored
                || inode.get_file().is_some_and(|file| self.files.contains_key(&file));
            is_kept
                && tree.as_mut().is_none_or(|tree| {
                    let is_visible = tree.is_former_entry_listed(entry, inode, depth);
                    has_hidden_files |= !is_visible && tree.may_search_former_entry(entry, depth);
                    is_visible
                })
        });
        let names = records.take(MAX_TRASH_PAGE_LENGTH).map(|record| record.describe_name());
        let names = Vec::from_iter(names);
        let next_start = names.get(MAX_TRASH_PAGE_LENGTH - 1);
        let next_start = next_start.map(|name| (name.path.clone(), FIRST_FILE));
        TrashPage { entries: Vec::new(), next_start, has_hidden_files, names, user_id }
    }
}

impl NameRecord {
    fn describe_name(&self) -> RemovedName {
        let Inode { mode, owner, kind, revision, .. } = self.inode;
        let parents = self.entry.parents.iter().map(|parent| (parent.get_mode(), parent.owner));
        RemovedName {
            path: self.entry.path.clone(),
            revision,
            kind,
            link_target: self.link_target.clone(),
            attributes: [(mode, owner)].into_iter().chain(parents).collect(),
        }
    }
}

impl Namespace {
    /// Must precede the removal of `location`, if that exists, because the removal may discard its inode.
    pub(crate) fn record_removed_name(&mut self, location: &Location, context: ChangeContext) {
        let resolution =
            self.tree.resolve_entry(location).ok().filter(|resolution| {
                resolution.missing_names.is_empty() && context.feature_level >= 5
            });
        let Some(Resolution { inode, entry: Some(entry), .. }) = resolution else { return };
        let names = &self.trash.names;
        let is_file = inode.get_file().is_some();
        // The record of the file has its last name, but a restoration at another name ends that record.
        if is_file && inode.link_count == 1 && names.iter_policies(inode.id).next().is_none() {
            return;
        }
        let own_policy = self.trash.policies.get(&inode.id).copied();
        let policy = own_policy.unwrap_or_else(|| match inode.link_count {
            1 => self.find_file_policy(inode.id, entry),
            _ => self.find_trash_policy(entry.directory),
        });
        let is_kept = policy.all_files || (is_file && names.by_path.len() < MAX_LINK_RECORD_COUNT);
        if !is_kept || policy.retention.is_zero() {
            return;
        }
        let entry = self.tree.build_former_entry(entry, context.feature_level);
        let is_temporary = |name| is_temporary_name(name) || find_lock_file_name(name).is_some();
        if entry.path.split('/').any(is_temporary) {
            return;
        }
        let mode = FormerParent::new(&self.tree, inode.id).get_mode();
        let record = NameRecord {
            inode: Inode { mode, revision: context.revision, ..inode },
            link_target: self.tree.get_details(inode.id).link_target,
            entry,
            policy,
            deadline_ms: UNSTARTED_MS,
            is_file_restored: false,
        };
        self.trash.names.insert_record(Arc::new(record));
    }
}
