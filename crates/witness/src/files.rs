//! The two generation files, which are replaced alternately.
//!
//! Each records the change time (ctime) of the other. A file-level restore cannot preserve that,
//! whereas a crash at any point leaves a consistent pair.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use piecelog_legacy::ValueKind;
use piecelog_proto::NodeId;
use piecelog_proto::codec::DecodeError;
use piecelog_runtime::control_file::{ControlValue, read_control_file, write_control_file};
use piecelog_runtime::{Environment, File, OpenMode, recreate_directory};
use serde::{Deserialize, Serialize};

use crate::Lineage;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskRecord {
    pub lineage: Lineage,
    pub generation: u64,
    /// The highest generation that each peer has announced.
    pub peer_generations: BTreeMap<NodeId, u64>,
}

impl DiskRecord {
    pub fn get_peer_generation(&self, peer: NodeId) -> u64 {
        self.peer_generations.get(&peer).copied().unwrap_or(0)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct FileContent {
    write_count: u64,
    other_change_time_ns: Option<i64>,
    record: DiskRecord,
}

impl ControlValue for FileContent {
    const MAGIC: [u8; 8] = *b"PLGENERA";

    fn convert_legacy_value(body: &mut &[u8]) -> Result<Vec<u8>, DecodeError> {
        ValueKind::GenerationFile.convert_value(body)
    }
}

pub(crate) struct GenerationFiles {
    environment: Environment,
    directory: PathBuf,
    write_count: u64,
    /// The older file, and the change time that the newer one records for it.
    older_file: Option<(Arc<dyn File>, i64)>,
}

impl GenerationFiles {
    /// Also returns the newest record, and whether the files are the ones that the node wrote.
    pub async fn open(
        environment: Environment,
        directory: &Path,
    ) -> io::Result<(Self, DiskRecord, bool)> {
        environment.file_system().create_directory(directory).await?;
        environment.file_system().sync_directory(directory).await?;
        let mut files =
            Self { environment, directory: directory.to_owned(), write_count: 0, older_file: None };
        let mut newest = FileContent::default();
        let mut is_damaged = false;
        for path in [files.build_path(0), files.build_path(1)] {
            match read_control_file::<FileContent>(files.environment.file_system(), &path).await {
                Ok(Some(content)) if content.write_count > newest.write_count => newest = content,
                Ok(_) => {}
                Err(error) if error.kind() == io::ErrorKind::InvalidData => is_damaged = true,
                Err(error) => return Err(error),
            }
        }
        files.write_count = newest.write_count;
        files.older_file = files.open_file(newest.write_count + 1).await?;
        let other_change_time_ns = files.older_file.as_ref().map(|&(_, time_ns)| time_ns);
        let is_original = !is_damaged && other_change_time_ns == newest.other_change_time_ns;
        if is_original && files.write_count < 2 {
            files.write_record(&newest.record).await?;
        }
        Ok((files, newest.record, is_original))
    }

    /// Durably stores `record`. Both files exist afterwards.
    pub async fn write_record(&mut self, record: &DiskRecord) -> io::Result<()> {
        for write_count in self.write_count + 1..=(self.write_count + 1).max(2) {
            let other_file = self.open_file(self.write_count).await?;
            if other_file.is_none() && self.write_count > 0 {
                recreate_directory(self.environment.file_system(), &self.directory).await?;
            }
            let other_change_time_ns = other_file.as_ref().map(|&(_, time_ns)| time_ns);
            let content = FileContent { write_count, other_change_time_ns, record: record.clone() };
            let path = self.build_path(write_count);
            write_control_file(self.environment.file_system(), &path, &content).await?;
            (self.write_count, self.older_file) = (write_count, other_file);
        }
        Ok(())
    }

    /// Returns whether a start would take the files for copies, as after a `chmod`.
    pub async fn is_changed(&self) -> bool {
        let Some((file, time_ns)) = &self.older_file else { return true };
        file.check_linked().is_err()
            || file.get_metadata().await.is_ok_and(|metadata| metadata.change_time_ns != *time_ns)
    }

    /// Returns the file for `write_count` and its change time, if it exists.
    async fn open_file(&self, write_count: u64) -> io::Result<Option<(Arc<dyn File>, i64)>> {
        let path = self.build_path(write_count);
        let file = match self.environment.file_system().open_file(&path, OpenMode::Existing).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let time_ns = file.get_metadata().await?.change_time_ns;
        Ok(Some((file, time_ns)))
    }

    fn build_path(&self, write_count: u64) -> PathBuf {
        self.directory.join(format!("generation-{}", write_count % 2))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_deleted_directory_is_created_again_unless_its_parent_is_missing() {
        let (environment, root) =
            (Environment::from_current_runtime(), tempfile::tempdir().unwrap());
        let directory = root.path().join("node/witness");
        let open = async || GenerationFiles::open(environment.clone(), &directory).await.unwrap();
        let (mut files, mut record, _) = open().await;
        environment.file_system().remove_directory(&directory).await.unwrap();
        record.generation = 7;
        while files.is_changed().await {
            files.write_record(&record).await.unwrap();
        }
        let (_, stored_record, is_original) = open().await;
        assert!(is_original && stored_record == record);

        environment.file_system().remove_directory(&root.path().join("node")).await.unwrap();
        files.write_record(&record).await.unwrap_err();
    }

    #[tokio::test]
    async fn a_copy_of_the_files_is_not_original() {
        let environment = Environment::from_current_runtime();
        let (source, target) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let open = async |path| GenerationFiles::open(environment.clone(), path).await.unwrap();
        for generation in 0..3 {
            let (mut files, mut record, is_original) = open(source.path()).await;
            assert!(is_original);
            assert_eq!(record.generation, generation);
            record.generation += 1;
            files.write_record(&record).await.unwrap();

            // The resolution of ctime is one kernel tick.
            tokio::time::sleep(Duration::from_millis(20)).await;
            for name in ["generation-0", "generation-1"] {
                std::fs::copy(source.path().join(name), target.path().join(name)).unwrap();
            }
            let (_, copied_record, is_original) = open(target.path()).await;
            assert!(!is_original);
            assert_eq!(copied_record, record);
        }
    }
}
