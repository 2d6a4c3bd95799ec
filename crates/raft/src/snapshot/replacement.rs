//! Replaces the snapshot file of a group without allocating disk space.
//!
//! A group has two files, both preallocated beyond the size of its snapshot. The next snapshot
//! overwrites the spare file, and the two then exchange their names. Another program that fills the
//! disk therefore cannot prevent the truncation of the write-ahead log.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use piecelog_proto::GroupId;
use piecelog_runtime::{File, OpenMode, recreate_directory};

use super::{PublishedFile, SNAPSHOT_SUFFIX, SnapshotDirectory, SnapshotFile};

pub(super) const SPARE_SUFFIX: &str = ".spare";
/// The suffix of the old snapshot during the exchange of the names.
pub(super) const PREVIOUS_SUFFIX: &str = ".previous";
/// Releases of formats 1 to 3 wrote a snapshot under this suffix.
pub(super) const PARTIAL_SUFFIX: &str = ".partial";

/// The open spare file of a group.
pub(super) struct SpareFile {
    group: GroupId,
    pub file: Arc<dyn File>,
    reserved_length: u64,
}

impl SnapshotDirectory {
    pub(super) async fn open_spare_file(&self, group: GroupId) -> io::Result<SpareFile> {
        let path = self.build_path(group, SPARE_SUFFIX);
        let file_system = self.environment.file_system();
        let file = match file_system.open_file(&path, OpenMode::Create).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                recreate_directory(file_system, &self.path).await?;
                file_system.open_file(&path, OpenMode::Create).await?
            }
            file => file?,
        };
        Ok(SpareFile { group, reserved_length: file.get_metadata().await?.length, file })
    }

    /// After a lack of space, `spare` keeps its reservation. After any other error it is deleted,
    /// because a failed write is never repeated in the same file (I7).
    pub(super) async fn write_frames(
        &self,
        spare: &SpareFile,
        offset: u64,
        frames: Bytes,
    ) -> io::Result<()> {
        let end_offset = offset + frames.len() as u64;
        let Err(error) = spare.file.write_and_sync_at(offset, vec![frames]).await else {
            return Ok(());
        };
        if error.kind() == io::ErrorKind::StorageFull && end_offset > spare.reserved_length {
            spare.file.set_length(spare.reserved_length).await?;
        } else {
            self.remove_file(spare.group, SPARE_SUFFIX).await?;
        }
        Err(error)
    }

    /// Durably makes the spare file, which holds `snapshot`, the snapshot file of `group`.
    pub(super) async fn publish_spare_file(
        &self,
        group: GroupId,
        snapshot: &SnapshotFile,
    ) -> io::Result<()> {
        let file_system = self.environment.file_system();
        let mut published_files = self.published_files.lock().await;
        let is_reusable = published_files.get(&group).is_some_and(|old| !old.is_damaged);
        if is_reusable {
            ignore_absence(self.rename_file(group, SNAPSHOT_SUFFIX, PREVIOUS_SUFFIX).await)?;
            file_system.sync_directory(&self.path).await?;
        }
        self.rename_file(group, SPARE_SUFFIX, SNAPSHOT_SUFFIX).await?;
        file_system.sync_directory(&self.path).await?;
        published_files.insert(group, PublishedFile::new(snapshot));
        drop(published_files);
        // After a failure, the reservation creates another spare file.
        if !is_reusable || self.rename_file(group, PREVIOUS_SUFFIX, SPARE_SUFFIX).await.is_err() {
            drop(self.remove_file(group, PREVIOUS_SUFFIX).await);
        }
        self.reserve_space(group, snapshot).await;
        Ok(())
    }

    /// Completes or reverts an exchange of names that a crash has interrupted.
    pub(super) async fn recover_exchange(
        &self,
        group: GroupId,
        has_snapshot: bool,
    ) -> io::Result<()> {
        let target_suffix = if has_snapshot { SPARE_SUFFIX } else { SNAPSHOT_SUFFIX };
        self.rename_file(group, PREVIOUS_SUFFIX, target_suffix).await?;
        self.environment.file_system().sync_directory(&self.path).await
    }

    /// Resizes both files of `group`, so that each holds a snapshot that has grown by a quarter and
    /// by `min_growth_bytes`. A failure only leaves a smaller reservation.
    pub(super) async fn reserve_space(&self, group: GroupId, snapshot: &SnapshotFile) {
        let length = snapshot.length + snapshot.length / 4 + self.min_growth_bytes;
        let resize_files = async {
            self.resize_file(&*self.open_spare_file(group).await?.file, length).await?;
            self.resize_file(&*snapshot.file, length).await
        };
        if let Err(error) = resize_files.await {
            tracing::debug!(%group, %error, length, "cannot reserve the space of the next snapshot");
        }
    }

    async fn resize_file(&self, file: &dyn File, length: u64) -> io::Result<()> {
        let metadata = file.get_metadata().await?;
        if metadata.length > length {
            file.set_length(length).await?;
        }
        let missing_bytes = length.saturating_sub(metadata.allocated_bytes);
        if missing_bytes > 0 {
            let space = self.environment.file_system().get_disk_space(&self.path).await?;
            if space.available_bytes < missing_bytes + self.min_free_bytes {
                return Err(io::ErrorKind::StorageFull.into());
            }
            file.allocate_blocks(length).await?;
        }
        if metadata.length == length { Ok(()) } else { file.sync().await }
    }

    async fn rename_file(&self, group: GroupId, source: &str, target: &str) -> io::Result<()> {
        let [source, target] = [source, target].map(|suffix| self.build_path(group, suffix));
        self.environment.file_system().rename_file(&source, &target).await
    }

    pub(super) async fn remove_file(&self, group: GroupId, suffix: &str) -> io::Result<()> {
        let path = self.build_path(group, suffix);
        ignore_absence(self.environment.file_system().remove_file(&path).await)
    }
}

fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
