//! One file: its versions, block index, tags and locks, and their maintenance.

mod collective;
mod commits;
mod locks;
mod steps;
mod tags;
mod timed_pins;

use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use piecelog_proto::cluster::RetentionPolicy;
use piecelog_proto::compaction::BLOCK_BYTES;
use piecelog_proto::limits::MAX_RUNS_PER_VERSION;
use piecelog_proto::log::{CommitImage, FileStatus, PinnedVersion, VersionSelector, check_fence};
use piecelog_proto::publication::ChangeKind;
use piecelog_proto::{ByteRange, FileId, Result, Version, format_error};
use serde::{Deserialize, Serialize};

use self::collective::CollectiveTag;
use self::locks::LockTable;
pub(crate) use self::locks::describe_lock_conflict;
pub use self::steps::CommitStep;
use self::tags::TagTable;
pub(crate) use self::tags::{CLOSED_TAG_REVISION, TAG_REMOVAL_UNITS};
use crate::context::Context;
use crate::index::{BlockIndex, CopySource, PendingCopy, PlacedRecord, PruningScope};
use crate::versions::VersionLog;

/// How often maintenance checks whether the request of a staged record has ended.
const STAGING_CHECK_MS: u64 = 1000;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Timer {
    Tag(Arc<str>),
    CollectiveTag(Arc<str>),
    Pin { version: Version, pending_duration: Option<Duration> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct File {
    pub versions: VersionLog,
    pub index: BlockIndex,
    pub tags: TagTable,
    pub locks: LockTable,
    /// A deleted file exists only for its pinned versions, and until it is pruned.
    pub is_deleted: bool,
    /// A trashed file keeps all its data, and is charged to no quota.
    #[serde(default)]
    pub is_trashed: bool,
    /// Whether only holds keep the removed file from its deletion, or from being hidden in the trash.
    #[serde(default)]
    pub is_unlinked: bool,
    /// Applies while `is_trashed` is set.
    #[serde(default)]
    pub trash_access: TrashAccess,
    /// The revision of the namespace in the last command that has trashed or restored the file.
    #[serde(default)]
    pub trash_revision: u64,
    /// The time of the file's entry in the timer queue of the log group.
    pub maintenance_ms: Option<u64>,
    /// Since when every maintenance has left work undone.
    backlog_start_ms: Option<u64>,
    pub fence_count: u64,
    collective_tags: OrdMap<Arc<str>, CollectiveTag>,
    /// By deadline. Deadline 0 starts a timeout at the next maintenance, when the clock is current.
    timers: OrdSet<(u64, Timer)>,
}

/// What the handles of a trashed file can do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TrashAccess {
    /// The file was removed, so only its pinned versions can be read.
    #[default]
    Pinned,
    /// The file was replaced, and a write would evade its quota.
    ReadOnly,
    /// The file was replaced.
    Full,
}

impl File {
    pub fn new(retention: RetentionPolicy, context: &mut Context) -> Self {
        Self {
            versions: VersionLog::new(retention, context),
            index: BlockIndex::default(),
            tags: TagTable::default(),
            locks: LockTable::default(),
            is_deleted: false,
            is_trashed: false,
            is_unlinked: false,
            trash_access: TrashAccess::Pinned,
            trash_revision: 0,
            maintenance_ms: None,
            backlog_start_ms: None,
            fence_count: 0,
            collective_tags: OrdMap::new(),
            timers: OrdSet::new(),
        }
    }

    /// Returns a file with a pending copy of this one, whose ID is `id`.
    pub fn clone_version(
        &self,
        id: FileId,
        version: Version,
        retention: RetentionPolicy,
        context: &mut Context,
    ) -> Result<Self> {
        let source = self.select_version(&VersionSelector::Number(version))?;
        let reserved_bytes = self.index.estimate_clone_bytes();
        context.check_index_space(reserved_bytes)?;
        let mut target = Self::new(retention, context);
        let mut copy = PendingCopy::new(CopySource::Clone(id, version), Version(1));
        copy.reserve_bytes(reserved_bytes, context);
        target.index.begin_copy(copy, source.size, context);
        target.versions.push_version(ChangeKind::Clone, source.size, 0, context);
        Ok(target)
    }

    pub fn get_status(&self) -> FileStatus {
        let info = self.versions.get_latest_info();
        FileStatus {
            version: self.versions.get_latest(),
            size: info.size,
            oldest_contiguous_version: self.versions.get_floor(),
            fence_count: self.fence_count,
            modified_unix_ms: info.committed_unix_ms,
            hole_bytes: self.count_hole_bytes(info.size),
        }
    }

    /// Returns a lower bound of the holes of a retained version with `size`.
    pub fn count_hole_bytes(&self, size: u64) -> u64 {
        // The blocks of a pending copy are not in the index yet.
        match self.index.pending_copies.is_empty() {
            true => size.saturating_sub(self.index.count_blocks() * BLOCK_BYTES),
            false => 0,
        }
    }

    /// Fails unless the selected version is retained.
    pub fn select_version(&self, selector: &VersionSelector) -> Result<PinnedVersion> {
        let version = match selector {
            VersionSelector::Latest => self.versions.get_latest(),
            VersionSelector::Number(version) => *version,
            VersionSelector::Tag(pattern) => self
                .tags
                .find_version(pattern, Version(0))?
                .ok_or_else(|| format_error!(VersionNotFound, "no tag matches {pattern:?}"))?,
        };
        Ok(PinnedVersion { version, size: self.versions.get_info(version)?.size })
    }

    /// Returns whether anything but tags holds `version`. A deleted file may still have tags.
    pub fn is_pinned(&self, version: Version) -> bool {
        self.versions.count_holds(version) > self.tags.iter_names(version).count() as u64
    }

    /// Returns whether `version` is pinned, but neither tagged nor in the contiguous history.
    pub fn is_only_held(&self, version: Version) -> bool {
        version < self.versions.get_floor()
            && self.tags.iter_names(version).next().is_none()
            && self.is_pinned(version)
    }

    pub fn release_hold(&mut self, version: Version) {
        if self.versions.release_hold(version) {
            self.index.release_hold(version);
        }
    }

    /// Advances the pending copies until the budget is exhausted. The caller releases the source of
    /// a completed clone.
    pub fn advance_copies(&mut self, context: &mut Context) {
        while let Some(source) = self.index.advance_copy(context) {
            if let CopySource::Restore(version) = source {
                self.release_hold(version);
            }
        }
    }

    /// Cancels, within the budget, the copies of a deleted file that no pin or clone can read.
    /// Returns whether it has cancelled all of them.
    fn cancel_copies(&mut self, context: &mut Context) -> bool {
        while let Some(copy) = self.index.pending_copies.back()
            && self.versions.find_hold(copy.version..Version(u64::MAX)).is_none()
        {
            match self.index.cancel_last_copy(context) {
                None => return false,
                Some(CopySource::Restore(version)) => self.release_hold(version),
                Some(_) => {}
            }
        }
        true
    }

    pub fn check_fence(&self, fence_count: u64) -> Result<()> {
        check_fence(fence_count, self.fence_count)
    }

    pub fn raise_fence(&mut self, increment: u64, context: &mut Context) {
        self.fence_count += increment;
        let error = format_error!(Fenced, "a fencing restore ended the collective tag");
        self.fail_collective_tags(&error, context);
    }

    pub fn apply_image(&mut self, image: CommitImage, context: &mut Context) -> Result<()> {
        let CommitImage { header, version, mut cleared, record, .. } = image;
        let size = self.versions.get_info(version)?.size;
        let record = PlacedRecord::new(&record, header.lease.id, 0, context)?;
        if record.end > size {
            let end = record.end;
            return Err(format_error!(InvalidArgument, "image end {end} exceeds file size {size}"));
        }
        ByteRange::validate_ascending(&cleared, MAX_RUNS_PER_VERSION)?;
        // The bytes beyond the size are zeros too, which lets the image fill its last block.
        if let Some(last) = cleared.last_mut().filter(|last| last.end >= size) {
            last.end = last.end.next_multiple_of(context.options.block_bytes.into());
        }
        self.index.insert_image(&cleared, record, version, &self.versions, context);
        Ok(())
    }

    /// Ends the retention of every unpinned version, by adding an unreadable empty version.
    pub fn delete_content(&mut self, context: &mut Context) {
        (self.is_deleted, self.is_trashed) = (true, false);
        self.versions.set_account(None, &mut context.accounts);
        self.remove_all_tags(&mut context.get_command_budget());
        self.fail_waiting_requests(context);
        self.versions.push_version(ChangeKind::Truncate, 0, 0, context);
        self.versions.raise_floor(self.versions.get_latest(), context);
    }

    /// Fails the ranks and the lock requests that wait on a removed file.
    pub fn fail_waiting_requests(&mut self, context: &mut Context) {
        let error = format_error!(NotFound, "the file was deleted");
        self.fail_collective_tags(&error, context);
        self.locks.fail_waits(&error.into(), &mut context.leases);
    }

    pub fn is_removed(&self) -> bool {
        self.is_deleted || (self.is_trashed && self.trash_access == TrashAccess::Pinned)
    }

    pub fn require_writable(&self) -> Result<()> {
        if self.is_trashed && self.trash_access == TrashAccess::ReadOnly {
            return Err(format_error!(
                QuotaExceeded,
                "a rename has replaced the file, and the trash accepts no write to a file from a \
                 directory with a quota"
            ));
        }
        Ok(())
    }

    /// Iterates over the version of each tag and timed pin.
    pub fn iter_own_holds(&self) -> impl Iterator<Item = Version> {
        self.tags.iter_versions().chain(self.iter_timed_pins().map(|pin| pin.version))
    }

    /// Returns whether each timer of a restored file ends with its tag.
    pub fn has_valid_timers(&self) -> bool {
        self.timers.iter().all(|(deadline_ms, timer)| match timer {
            Timer::Tag(name) => self.tags.has_timer(name, *deadline_ms),
            Timer::CollectiveTag(name) => (self.collective_tags.get(name))
                .is_some_and(|attempt| [0, attempt.deadline_ms].contains(deadline_ms)),
            Timer::Pin { .. } => true,
        })
    }

    pub fn get_last_activity_ms(&self) -> u64 {
        self.versions.last_commit_ms.max(self.backlog_start_ms.unwrap_or(0))
    }

    /// Returns whether the file exists, and has no lock, timer or unfinished collective tag.
    pub fn has_only_versions(&self) -> bool {
        !self.is_deleted
            && self.locks.count_locks() == 0
            && self.timers.is_empty()
            && self.collective_tags.is_empty()
    }

    pub fn is_removable(&self) -> bool {
        self.is_deleted
            && self.index.count_blocks() == 0
            && self.index.pending_copies.is_empty()
            && self.index.staged_copies.is_empty()
            && !self.versions.has_holds()
    }

    /// Does the work that is due, within the budget, and returns the time of the next work.
    /// The clock must be current.
    pub fn run_maintenance(&mut self, context: &mut Context) -> Option<u64> {
        let now_ms = context.clock.now_ms;
        self.versions.expire_versions(context);
        while let Some(timer) = context.pop_due_timer(&mut self.timers) {
            match timer {
                Timer::Tag(name) => self.handle_tag_timer(name, context),
                Timer::CollectiveTag(name) => self.handle_collective_timer(name, context),
                Timer::Pin { version, pending_duration } => {
                    self.handle_pin_timer(version, pending_duration, now_ms)
                }
            }
        }
        self.index.prune_blocks(PruningScope::All, &self.versions, context);
        let latest = self.versions.get_latest();
        if !self.is_deleted || !context.has_feature_level(2) || self.cancel_copies(context) {
            self.advance_copies(context);
        }
        if !self.index.discard_abandoned_copies(self.is_deleted, context)
            || (self.is_deleted && !self.remove_all_tags(&mut context.budget))
            || !self.index.pending_copies.is_empty()
            || (self.is_deleted && !self.index.clear_incrementally(latest, context))
            || self.index.has_due_work(self.versions.get_floor())
        {
            self.backlog_start_ms.get_or_insert(now_ms);
            return Some(now_ms);
        }
        self.backlog_start_ms = None;
        let next_timer_ms = self.timers.get_min().map(|&(deadline_ms, _)| deadline_ms.max(now_ms));
        let staging_check_ms = self.index.staged_copies.first().map(|_| now_ms + STAGING_CHECK_MS);
        let expiry_ms = self.versions.get_next_expiry_ms(now_ms);
        [next_timer_ms, staging_check_ms, expiry_ms].into_iter().flatten().min()
    }
}
