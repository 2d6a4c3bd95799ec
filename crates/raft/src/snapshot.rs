//! Snapshot files: one per group, written or downloaded as a stream and replaced atomically.
//!
//! A file is a sequence of frames. The first chunk holds the magic number, the format version and
//! the [`SnapshotMetadata`]; the state machine's chunks follow. Operations on the file of one group
//! must not overlap.

mod frame;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use piecelog_proto::{FIRST_FORMAT_VERSION, GroupId, codec};
use piecelog_runtime::{Environment, File, OpenMode};
use raft::eraftpb::Snapshot;
use serde::{Deserialize, Serialize};

use self::frame::{EMPTY_FRAME_BYTES, Frame, FrameKind, encode_chunk, encode_frame, read_chunk};
use crate::log::LogPosition;
use crate::membership::Membership;
use crate::scrub::VerificationDepth;
use crate::{RaftOptions, SnapshotChunks, StateMachine};

const MAGIC: [u8; 8] = *b"PLSNAPSH";
const SNAPSHOT_SUFFIX: &str = ".snapshot";
const PARTIAL_SUFFIX: &str = ".partial";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotMetadata {
    /// The last entry that the snapshot includes.
    pub position: LogPosition,
    pub membership: Membership,
}

impl SnapshotMetadata {
    pub fn from_raft(snapshot: &Snapshot) -> Self {
        codec::compact::decode(&snapshot.data).expect("the snapshot was built by to_raft")
    }

    pub fn to_raft(&self) -> Snapshot {
        let mut snapshot =
            Snapshot { data: codec::compact::encode(self).into(), ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (self.position.term, self.position.index);
        metadata.set_conf_state(self.membership.to_raft());
        snapshot
    }

    fn encode_header(&self) -> Vec<u8> {
        codec::compact::encode(&(MAGIC, FIRST_FORMAT_VERSION, self))
    }

    fn decode_header(mut chunk: &[u8]) -> io::Result<Self> {
        match codec::compact::take(&mut chunk).map_err(describe_invalid_data)? {
            (MAGIC, FIRST_FORMAT_VERSION) => {
                codec::compact::decode(chunk).map_err(describe_invalid_data)
            }
            (_, version) => Err(io::Error::new(
                io::ErrorKind::Unsupported,
                format!(
                    "snapshot format version {version} differs from supported {FIRST_FORMAT_VERSION}"
                ),
            )),
        }
    }
}

/// A complete and durable snapshot.
#[derive(Clone)]
pub(crate) struct SnapshotFile {
    pub metadata: SnapshotMetadata,
    pub length: u64,
    file: Arc<dyn File>,
}

impl SnapshotFile {
    /// Returns the verified encoding of the frame at `offset`.
    pub async fn read_frame(&self, offset: u64) -> io::Result<Bytes> {
        Ok(Frame::read(&*self.file, offset).await?.as_bytes().clone())
    }
}

pub(crate) struct SnapshotDirectory {
    environment: Environment,
    path: PathBuf,
    frame_bytes: usize,
}

impl SnapshotDirectory {
    /// Also returns the groups that have a snapshot.
    pub async fn open(
        environment: &Environment,
        path: PathBuf,
        options: &RaftOptions,
    ) -> io::Result<(Self, Vec<GroupId>)> {
        let file_system = environment.file_system();
        file_system.create_directory(&path).await?;
        file_system.sync_directory(&path).await?;
        let names = file_system.list_directory(&path).await?;
        for name in names.iter().filter(|name| name.ends_with(PARTIAL_SUFFIX)) {
            file_system.remove_file(&path.join(name)).await?;
        }
        let groups =
            names.iter().filter_map(|name| name.strip_suffix(SNAPSHOT_SUFFIX)?.parse().ok());
        let frame_bytes = options.snapshot_frame_bytes;
        let directory = Self { environment: environment.clone(), path, frame_bytes };
        Ok((directory, groups.map(GroupId).collect()))
    }

    /// Each step is synced, so that no large flush delays the write-ahead log.
    pub async fn write_snapshot(
        &self,
        group: GroupId,
        metadata: SnapshotMetadata,
        chunks: SnapshotChunks,
    ) -> io::Result<SnapshotFile> {
        let file = self.create_partial_file(group).await?;
        let frame_bytes = self.frame_bytes;
        let start_encoding =
            |chunks| self.environment.run_blocking(move || encode_next_frames(chunks, frame_bytes));
        let mut encoding =
            Some(start_encoding(Box::new([metadata.encode_header()].into_iter().chain(chunks))));
        let mut length = 0;
        while let Some(task) = encoding {
            let (frames, remaining) = task.await;
            encoding = remaining.map(start_encoding);
            file.write_and_sync_at(length, vec![frames.clone()]).await?;
            length += frames.len() as u64;
        }
        self.publish_partial_file(group).await?;
        Ok(SnapshotFile { metadata, length, file })
    }

    /// Copies the frames that `fetch_frame(offset)` returns, and restores them into `state`.
    pub async fn download_snapshot<S: StateMachine, F: Future<Output = io::Result<Bytes>>>(
        &self,
        group: GroupId,
        state: S,
        fetch_frame: impl Fn(u64) -> F,
    ) -> io::Result<(SnapshotFile, S)> {
        let file = self.create_partial_file(group).await?;
        let mut offset = 0;
        let mut frame = Frame::decode(fetch_frame(offset).await?, offset)?;
        while !frame.has_kind(FrameKind::EndOfFile) {
            let write = file.write_and_sync_at(offset, vec![frame.as_bytes().clone()]);
            offset += frame.as_bytes().len() as u64;
            let (written, fetched) = futures::join!(write, fetch_frame(offset));
            frame = Frame::decode(written.and(fetched)?, offset)?;
        }
        file.write_and_sync_at(offset, vec![frame.as_bytes().clone()]).await?;
        let snapshot = self.restore_state(file, state).await?;
        self.publish_partial_file(group).await?;
        Ok(snapshot)
    }

    /// Restores the snapshot into `state`. Fails with `NotFound` if there is none, and with
    /// `InvalidData` if it is corrupt.
    pub async fn load_snapshot<S: StateMachine>(
        &self,
        group: GroupId,
        state: S,
    ) -> io::Result<(SnapshotFile, S)> {
        let path = self.build_snapshot_path(group);
        let file = self.environment.file_system().open_file(&path, OpenMode::Existing).await?;
        self.restore_state(file, state).await
    }

    /// Checks the file that a restart would load.
    pub async fn verify_snapshot(
        &self,
        group: GroupId,
        depth: VerificationDepth,
    ) -> io::Result<()> {
        let (file_system, path) = (self.environment.file_system(), self.build_snapshot_path(group));
        let (file, mut offset) = match depth {
            VerificationDepth::Content => {
                (file_system.open_file(&path, OpenMode::Uncached).await?, 0)
            }
            VerificationDepth::Length => {
                let file = file_system.open_file(&path, OpenMode::Existing).await?;
                let length = file.get_metadata().await?.length;
                (file, length.saturating_sub(EMPTY_FRAME_BYTES))
            }
        };
        while read_chunk(&*file, &mut offset).await?.is_some() {}
        Ok(())
    }

    pub fn build_snapshot_path(&self, group: GroupId) -> PathBuf {
        self.build_path(group, SNAPSHOT_SUFFIX)
    }

    pub async fn remove_snapshot(&self, group: GroupId) -> io::Result<()> {
        self.remove_partial_file(group).await?;
        self.remove_file(group, SNAPSHOT_SUFFIX).await?;
        self.environment.file_system().sync_directory(&self.path).await
    }

    /// Frees the space that a failed write or download occupies.
    pub async fn remove_partial_file(&self, group: GroupId) -> io::Result<()> {
        self.remove_file(group, PARTIAL_SUFFIX).await
    }

    async fn restore_state<S: StateMachine>(
        &self,
        file: Arc<dyn File>,
        mut state: S,
    ) -> io::Result<(SnapshotFile, S)> {
        let mut offset = 0;
        let header = read_chunk(&*file, &mut offset).await?.unwrap_or_default();
        let metadata = SnapshotMetadata::decode_header(&header)?;
        if !metadata.membership.is_well_formed() {
            let message = format!("{:?} is malformed", metadata.membership);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let mut next_chunk = read_chunk(&*file, &mut offset).await?;
        while let Some(chunk) = next_chunk {
            let restore =
                self.environment.run_blocking(move || state.restore_chunk(&chunk).map(|()| state));
            let end_offset = offset;
            next_chunk = read_chunk(&*file, &mut offset).await?;
            // The checksum matches, so a copy from a peer would be rejected too.
            state = restore.await.map_err(|error| {
                io::Error::other(format!(
                    "cannot decode the chunk before offset {end_offset}: {error}"
                ))
            })?;
        }
        let validate = move || state.validate_snapshot().map(|()| state);
        let state = (self.environment.run_blocking(validate).await)
            .map_err(|cause| io::Error::other(format!("the snapshot is inconsistent: {cause}")))?;
        Ok((SnapshotFile { metadata, length: offset, file }, state))
    }

    async fn create_partial_file(&self, group: GroupId) -> io::Result<Arc<dyn File>> {
        self.remove_partial_file(group).await?;
        let path = self.build_path(group, PARTIAL_SUFFIX);
        self.environment.file_system().open_file(&path, OpenMode::Create).await
    }

    async fn publish_partial_file(&self, group: GroupId) -> io::Result<()> {
        let file_system = self.environment.file_system();
        let source = self.build_path(group, PARTIAL_SUFFIX);
        file_system.rename_file(&source, &self.build_snapshot_path(group)).await?;
        file_system.sync_directory(&self.path).await
    }

    async fn remove_file(&self, group: GroupId, suffix: &str) -> io::Result<()> {
        match self.environment.file_system().remove_file(&self.build_path(group, suffix)).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn build_path(&self, group: GroupId, suffix: &str) -> PathBuf {
        self.path.join(format!("{group}{suffix}"))
    }
}

/// Encodes at least `frame_bytes`, or else the end of the file. Also returns the remaining chunks.
fn encode_next_frames(
    mut chunks: SnapshotChunks,
    frame_bytes: usize,
) -> (Bytes, Option<SnapshotChunks>) {
    let mut frames = Vec::new();
    while frames.len() < frame_bytes {
        let Some(chunk) = chunks.next() else {
            encode_frame(FrameKind::EndOfFile, &[], &mut frames);
            return (frames.into(), None);
        };
        encode_chunk(&chunk, frame_bytes, &mut frames);
    }
    (frames.into(), Some(chunks))
}

fn describe_invalid_data(error: codec::DecodeError) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}
