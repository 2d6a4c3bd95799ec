//! The attributes of files and directories, and the statistics of the file system.

use std::time::{Duration, Instant, SystemTime};

use fuser::asynchronous::{AttrResponse, StatfsResponse};
use fuser::{Errno, FileAttr, FileHandle, FileType, INodeNo, SetAttr, TimeOrNow};
use piecelog_admin::collect_cluster_status;
use piecelog_client::{EntryKind, FileStatus, Snapshot, Version, VersionSelector};
use piecelog_proto::cluster::RedundancyScheme;
use piecelog_proto::limits::MAX_FILE_BYTES;
use piecelog_proto::namespace::{Entry, ModificationTime, NamespaceChange, Owner};
use piecelog_proto::path::StorePath;

use crate::caller::Caller;
use crate::change_checks::confirm_fence;
use crate::error::{Result, convert_error};
use crate::handles::Access;
use crate::helper_threads::is_own_thread;
use crate::mount::Mount;
use crate::nodes::Node;

/// `st_blksize`, by which programs such as `cp` size their buffers.
const PREFERRED_IO_BYTES: u32 = 1 << 20;
const STATFS_BLOCK_BYTES: u32 = 4096;
/// Every MPI rank calls `statfs` when it opens a file, and an answer needs a request to every node.
const SPACE_TTL: Duration = Duration::from_secs(30);
/// The kernel checks the attributes before each read of a pinned version. Only its link count changes.
const SNAPSHOT_ATTRIBUTE_TTL: Duration = Duration::from_millis(250);

/// The attributes of one version of a file.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct VersionStatus {
    pub(crate) version: Version,
    pub(crate) size: u64,
    commit_unix_ms: u64,
}

impl VersionStatus {
    /// What a terminated mount leaves in the kernel.
    pub(crate) const FINAL: Self =
        Self { version: Version(u64::MAX), size: MAX_FILE_BYTES, commit_unix_ms: 0 };

    pub(crate) fn increment_time(self, distance_ms: u64) -> Self {
        Self { commit_unix_ms: self.commit_unix_ms + distance_ms, ..self }
    }

    /// Returns the commit time since the epoch, with a fraction of a millisecond that names the version.
    pub(crate) fn compute_unique_time(self) -> Duration {
        Duration::from_millis(self.commit_unix_ms)
            + Duration::from_nanos(self.version.0 % 999_999 + 1)
    }
}

impl From<FileStatus> for VersionStatus {
    fn from(status: FileStatus) -> Self {
        Self { version: status.version, size: status.size, commit_unix_ms: status.modified_unix_ms }
    }
}

pub(crate) async fn describe_snapshot(snapshot: &Snapshot) -> Result<VersionStatus> {
    let version = snapshot.version();
    let commit_unix_ms =
        snapshot.file().fetch_commit_unix_ms(version).await.map_err(convert_error)?.unwrap_or(0);
    Ok(VersionStatus { version, size: snapshot.size(), commit_unix_ms })
}

impl Mount {
    pub(crate) async fn get_attributes(
        &self,
        thread_id: u32,
        number: INodeNo,
        is_seek: bool,
    ) -> Result<AttrResponse> {
        let mut node = self.get_node(number)?;
        let update = self.kernel_cache.lookups.find_update(thread_id);
        let update_status = update.and_then(|(other, status)| (other == number).then_some(status));
        if let Some(status) = update_status.filter(|_| is_seek) {
            return Ok(AttrResponse::new(Duration::ZERO, build_attributes(&node, status)));
        }
        // The permission checks of helper threads need only the mode, and must not wait for a group.
        let is_opening = update_status.is_some() || self.read_guard.is_listener(thread_id);
        if is_opening {
            // This makes the kernel discard the attributes after the check.
            self.notifier.wait().inval_inode(number, -1, 0)?;
        }
        if is_opening || number == INodeNo::ROOT && is_own_thread(thread_id) {
            return Ok(AttrResponse::new(
                Duration::ZERO,
                build_attributes(&node, Default::default()),
            ));
        }
        // Seeks that queue on the inode lock would otherwise delay the shutdown one after another.
        self.shutdown.require_running()?;
        let open_file = node.open_file.upgrade();
        let is_snapshot = open_file.as_ref().is_some_and(|file| file.is_snapshot());
        // While a process locks an inherited descriptor, the mount must notice every other reader.
        let is_cacheable = open_file.as_ref().is_some_and(|file| {
            matches!(&file.access, Access::Snapshot(pinned)
                if !pinned.readers.lock().has_lock_of_other_process(file.process_id))
        });
        let status = match open_file {
            Some(file) => {
                if let (Access::Snapshot(pinned), true) = (&file.access, is_seek) {
                    self.pass_read_barrier(number, pinned, thread_id).await?;
                }
                if !is_seek {
                    self.refresh_open_entry(number, &file).await?;
                    node = self.get_node(number)?;
                }
                file.fetch_status().await?
            }
            None => {
                let status = self.fetch_status(&node).await;
                status.map_err(|error| self.request_new_lookup(&node, error))?
            }
        };
        if let EntryKind::File(key) = node.entry.kind {
            self.nodes.lock().get_node(number)?.record_size(status.size);
            self.kernel_cache.record_attributes(key, number, status, thread_id).await;
            if is_seek && !is_snapshot {
                self.kernel_cache.set_exact_size(key, number, status).await?;
            }
        } else {
            node = self.confirm_path(number).await?;
            self.nodes.lock().get_node(number)?.record_entry(&node);
        }
        self.shutdown.require_running()?;
        self.nodes.lock().get_node(number)?.reported_status = Some(status);
        let ttl = if is_cacheable && is_seek { SNAPSHOT_ATTRIBUTE_TTL } else { Duration::ZERO };
        Ok(AttrResponse::new(ttl, build_attributes(&node, status)))
    }

    pub(crate) async fn fetch_status(&self, node: &Node) -> Result<VersionStatus> {
        let EntryKind::File(key) = node.entry.kind else { return Ok(VersionStatus::default()) };
        let selector = node.selector.clone().unwrap_or_default();
        if selector == VersionSelector::Latest {
            return Ok(self.client.stat_key(key).await.map_err(convert_error)?.into());
        }
        let snapshot = self.client.attach_file(key, 0).open_unpinned(selector, false).await;
        describe_snapshot(&snapshot.map_err(convert_error)?).await
    }

    pub(crate) async fn set_attributes(
        &self,
        thread_id: u32,
        number: INodeNo,
        changes: SetAttr,
        handle: Option<FileHandle>,
    ) -> Result<AttrResponse> {
        let node = self.get_node(number)?;
        if node.selector.is_some() {
            return Err(Errno::EROFS);
        }
        let old_owner = node.get_owner();
        let owner = Some(Owner {
            user_id: changes.uid.unwrap_or(old_owner.user_id),
            group_id: changes.gid.unwrap_or(old_owner.group_id),
        })
        .filter(|&owner| owner != old_owner);
        if owner.is_some() && !self.has_inode_details() {
            return Err(Errno::EPERM);
        }
        if let Some(size) = changes.size {
            self.truncate_file(self.identify_caller(thread_id, number), &node, handle, size)
                .await?;
            self.kernel_cache.record_write(node.get_file_key()?, number, size).await;
        }
        let mode = changes.mode.map(|mode| mode.bits());
        // A truncation sets the time by itself.
        let time = changes.mtime.filter(|_| changes.size.is_none());
        if owner.is_some() || mode.is_some() || time.is_some() {
            let change = self.store_attributes(number, owner, mode, time);
            let node = self.run_under_process_locks(thread_id, change).await?;
            // After a later `ESTALE`, the kernel would repeat the change on another directory.
            if node.entry.kind == EntryKind::Directory {
                let attributes = build_attributes(&node, Default::default());
                return Ok(AttrResponse::new(Duration::ZERO, attributes));
            }
        }
        self.get_attributes(thread_id, number, false).await
    }

    /// Stores the attributes that are not `None`, and returns the updated node `number`.
    pub(crate) async fn store_attributes(
        &self,
        number: INodeNo,
        owner: Option<Owner>,
        mode: Option<u16>,
        time: Option<TimeOrNow>,
    ) -> Result<Node> {
        let mut node = self.get_node(number)?;
        // The kernel has authorized the caller from its cached owner, which may precede a `chown`.
        if node.details.owner.is_some()
            && let Ok(current) = self.confirm_path(number).await
            && current.get_owner() != node.get_owner()
        {
            return Err(Errno::ESTALE);
        }
        let entry = self.send_attributes(&node, owner, mode, time).await;
        node.entry = entry.map_err(|error| self.request_new_lookup(&node, error))?;
        node.details.owner = owner.or(node.details.owner);
        node.details.changed_unix_ms =
            Some(self.client.router().pool().environment().get_unix_ms());
        self.nodes.lock().get_node(number)?.record_entry(&node);
        Ok(node)
    }

    async fn send_attributes(
        &self,
        node: &Node,
        owner: Option<Owner>,
        mode: Option<u16>,
        time: Option<TimeOrNow>,
    ) -> Result<Entry> {
        if let EntryKind::File(key) = node.entry.kind {
            self.confirm_locks(key).await?;
        }
        if let Some(open_file) = node.open_file.upgrade().filter(|file| !file.is_snapshot()) {
            confirm_fence(&open_file.file).await?;
        }
        let mut modified = None;
        if let Some(time) = time {
            let version = self.fetch_status(node).await?.version;
            modified = Some(ModificationTime { unix_ns: convert_to_unix_ns(time)?, version });
        }
        let path = StorePath::parse(&node.path).map_err(convert_error)?;
        let owner_change =
            owner.map(|owner| NamespaceChange::SetOwner { path: path.clone(), owner });
        let other_change = (mode.is_some() || modified.is_some())
            .then_some(NamespaceChange::SetAttributes { path, mode, modified });
        let apply_changes = async {
            let mut entry = node.entry;
            for change in [owner_change, other_change].into_iter().flatten() {
                entry = self.apply_change(change, vec![node.build_precondition()?], None).await?;
            }
            Ok(entry)
        };
        match apply_changes.await {
            // A removed file has no entry in the root group, so only this node changes.
            Err(Errno::ENOENT) => Ok(Entry {
                mode: mode.unwrap_or(node.entry.mode),
                modified: modified.unwrap_or(node.entry.modified),
                ..node.entry
            }),
            result => result,
        }
    }

    /// Reports the space for user data, at the redundancy of new large pieces.
    pub(crate) async fn get_statistics(&self) -> StatfsResponse {
        let mut cache = self.space_cache.lock().await;
        let entry = match cache.take().filter(|(time, _)| time.elapsed() < SPACE_TTL) {
            Some(entry) => entry,
            None => (Instant::now(), collect_cluster_status(&self.client).await.space),
        };
        let (_, space) = cache.insert(entry);
        let map = self.client.router().get_map();
        let mut groups = map.storage_groups.values();
        let coded_group =
            groups.find(|group| group.scheme.is_coded() && map.accepts_new_pieces(group));
        let scheme = coded_group.map_or(RedundancyScheme::REPLICATED, |group| group.scheme);
        let count_blocks = |byte_count| {
            byte_count / scheme.member_count() as u64 * u64::from(scheme.data_count)
                / u64::from(STATFS_BLOCK_BYTES)
        };
        let free_count = count_blocks(space.free_bytes);
        let mut response = StatfsResponse::default();
        response.blocks = count_blocks(space.used_bytes) + free_count;
        (response.bfree, response.bavail) = (free_count, free_count);
        (response.bsize, response.frsize) = (STATFS_BLOCK_BYTES, STATFS_BLOCK_BYTES);
        response
    }

    async fn truncate_file(
        &self,
        caller: Caller,
        node: &Node,
        handle: Option<FileHandle>,
        size: u64,
    ) -> Result<()> {
        if size > MAX_FILE_BYTES {
            return Err(Errno::EFBIG);
        }
        let _guard = self.shutdown.admit_request()?;
        let file = match handle {
            Some(handle) => {
                let open_file = self.files.get_item(handle)?;
                let writer = open_file.get_writer().ok_or(Errno::EBADF)?;
                let may_be_rollback = async {
                    let key = open_file.file.key();
                    let updated_size = (open_file.number.get())
                        .and_then(|&number| self.kernel_cache.find_size(key, number));
                    Ok(size == updated_size.unwrap_or(node.cached_size)
                        && size < open_file.fetch_status().await?.size)
                };
                writer.require_explicit_truncation(caller, size, may_be_rollback).await?;
                open_file.file.clone()
            }
            None => self.client.open_key(node.get_file_key()?).await.map_err(convert_error)?,
        };
        let (file, locks) = self.bind_to_process_locks(caller.thread_id, &file).await?;
        let file = self.locks.select_write_handle(&file, None);
        locks.run_change(async { file.truncate(size).await.map(drop).map_err(convert_error) }).await
    }
}

pub(crate) fn get_file_type(kind: EntryKind) -> FileType {
    if kind == EntryKind::Directory { FileType::Directory } else { FileType::RegularFile }
}

pub(crate) fn build_attributes(node: &Node, status: VersionStatus) -> FileAttr {
    let (ino, kind) = (node.compute_inode_number(status.version), get_file_type(node.entry.kind));
    let modified = node.entry.modified;
    let time = convert_from_unix_ns(if modified.version == status.version {
        modified.unix_ns
    } else {
        ModificationTime::from_unix_ms(status.commit_unix_ms).unix_ns
    });
    let changed_unix_ms = match node.entry.kind {
        EntryKind::File(_) => node.details.changed_unix_ms.max(Some(status.commit_unix_ms)),
        EntryKind::Directory => node.details.changed_unix_ms,
    };
    let changed = changed_unix_ms.map_or(modified, ModificationTime::from_unix_ms);
    let owner = node.get_owner();
    FileAttr {
        ino,
        size: status.size,
        blocks: status.size.div_ceil(512),
        atime: time,
        mtime: time,
        ctime: convert_from_unix_ns(changed.unix_ns),
        crtime: time,
        kind,
        perm: node.entry.mode,
        nlink: (!node.is_unlinked).into(),
        uid: owner.user_id,
        gid: owner.group_id,
        rdev: 0,
        blksize: PREFERRED_IO_BYTES,
        flags: 0,
    }
}

fn convert_from_unix_ns(unix_ns: i64) -> SystemTime {
    let distance = Duration::from_nanos(unix_ns.unsigned_abs());
    if unix_ns < 0 { SystemTime::UNIX_EPOCH - distance } else { SystemTime::UNIX_EPOCH + distance }
}

fn convert_to_unix_ns(time: TimeOrNow) -> Result<i64> {
    let time = match time {
        TimeOrNow::SpecificTime(time) => time,
        // A later commit in the same millisecond must not get an earlier time.
        TimeOrNow::Now => {
            let unix_ns = convert_to_unix_ns(TimeOrNow::SpecificTime(SystemTime::now()))?;
            return Ok(unix_ns - unix_ns % 1_000_000);
        }
    };
    let unix_ns = match time.duration_since(SystemTime::UNIX_EPOCH) {
        Ok(distance) => distance.as_nanos() as i128,
        Err(error) => -(error.duration().as_nanos() as i128),
    };
    unix_ns.try_into().map_err(|_| Errno::EINVAL)
}
