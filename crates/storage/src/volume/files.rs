//! The names of a disk's volume files.
//!
//! A file has the extension `volume` only after both of its superblocks are durable.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use piecelog_runtime::FileSystem;
use piecelog_segment::{build_numbered_path, parse_numbers};

const VOLUME_EXTENSION: &str = "volume";
const TEMPORARY_EXTENSION: &str = "new";

pub(crate) struct VolumeFiles {
    directory: PathBuf,
    next_sequence: AtomicU64,
}

impl VolumeFiles {
    /// Removes incomplete files, and returns the ascending sequence numbers of the volumes.
    pub async fn open(
        file_system: &dyn FileSystem,
        directory: &Path,
    ) -> io::Result<(Self, Vec<u64>)> {
        let names = file_system.list_directory(directory).await?;
        let sequences = parse_numbers(&names, VOLUME_EXTENSION);
        let incomplete_sequences = parse_numbers(&names, TEMPORARY_EXTENSION);
        let last_sequence = sequences.iter().chain(&incomplete_sequences).max().unwrap_or(&0);
        let files = Self { directory: directory.into(), next_sequence: (last_sequence + 1).into() };
        for sequence in incomplete_sequences {
            file_system.remove_file(&files.build_temporary_path(sequence)).await?;
        }
        Ok((files, sequences))
    }

    pub fn allocate_sequence(&self) -> u64 {
        self.next_sequence.fetch_add(1, Relaxed)
    }

    pub fn build_path(&self, sequence: u64) -> PathBuf {
        build_numbered_path(&self.directory, sequence, VOLUME_EXTENSION)
    }

    pub fn build_temporary_path(&self, sequence: u64) -> PathBuf {
        build_numbered_path(&self.directory, sequence, TEMPORARY_EXTENSION)
    }
}
