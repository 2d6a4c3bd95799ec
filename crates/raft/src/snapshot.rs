//! Snapshot files: one per group, written or downloaded as a stream and replaced atomically.
//!
//! A file is a sequence of frames. The first chunk holds the magic number, the format version and
//! the [`SnapshotMetadata`]; the state machine's chunks follow. Operations on the file of one group
//! must not overlap.

mod frame;
mod replacement;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use piecelog_proto::{FIRST_FORMAT_VERSION, FORMAT_VERSION, GroupId, MIN_FORMAT_VERSION, codec};
use piecelog_runtime::{Environment, File, OpenMode, is_out_of_resources};
use raft::eraftpb::Snapshot;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use self::frame::{EMPTY_FRAME_BYTES, Frame, FrameKind, encode_chunk, encode_frame, read_chunk};
use self::replacement::{PARTIAL_SUFFIX, PREVIOUS_SUFFIX, SPARE_SUFFIX};
use crate::history::History;
use crate::log::LogPosition;
use crate::membership::Membership;
use crate::scrub::VerificationDepth;
use crate::{RaftOptions, SnapshotChunks, StateMachine, legacy};

const MAGIC: [u8; 8] = *b"PLSNAPSH";
const SNAPSHOT_SUFFIX: &str = ".snapshot";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotMetadata {
    /// Ends with the last entry that the snapshot includes.
    pub history: History,
    pub membership: Membership,
}

impl SnapshotMetadata {
    pub fn position(&self) -> LogPosition {
        self.history.position()
    }

    pub fn from_raft(snapshot: &Snapshot) -> Self {
        codec::decode(&snapshot.data).expect("the snapshot was built by to_raft")
    }

    pub fn to_raft(&self) -> Snapshot {
        let mut snapshot = Snapshot { data: codec::encode(self).into(), ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (self.position().term, self.position().index);
        metadata.set_conf_state(self.membership.to_raft());
        snapshot
    }

    fn encode_header(&self) -> Vec<u8> {
        let mut header = codec::compact::encode(&(MAGIC, MIN_FORMAT_VERSION));
        codec::encode_into(self, &mut header);
        header
    }

    fn decode_header(mut chunk: &[u8]) -> io::Result<Self> {
        let metadata = match codec::compact::take(&mut chunk).map_err(describe_invalid_data)? {
            (MAGIC, FIRST_FORMAT_VERSION) => legacy::decode_snapshot_metadata(chunk),
            (MAGIC, MIN_FORMAT_VERSION..=FORMAT_VERSION) => codec::decode(chunk),
            (_, version) => {
                let message = format!(
                    "the snapshot has format version {version}, but the highest supported one is \
                     {FORMAT_VERSION}"
                );
                return Err(io::Error::new(io::ErrorKind::Unsupported, message));
            }
        };
        metadata.map_err(describe_invalid_data)
    }
}

/// A complete and durable snapshot.
#[derive(Clone)]
pub(crate) struct SnapshotFile {
    pub metadata: SnapshotMetadata,
    pub length: u64,
    file: Arc<dyn File>,
}

/// The file that has the name of a group's snapshot.
struct PublishedFile {
    snapshot: SnapshotFile,
    /// A damaged file may have a bad sector, so it does not become the spare file.
    is_damaged: bool,
}

impl PublishedFile {
    fn new(snapshot: &SnapshotFile) -> Self {
        Self { snapshot: snapshot.clone(), is_damaged: false }
    }
}

pub(crate) struct SnapshotDirectory {
    environment: Environment,
    path: PathBuf,
    frame_bytes: usize,
    /// The growth of a snapshot for which even the smallest one reserves space.
    min_growth_bytes: u64,
    /// The free space that a reservation leaves to the write-ahead log.
    min_free_bytes: u64,
    /// The lock is held while the name of a snapshot changes.
    published_files: Mutex<BTreeMap<GroupId, PublishedFile>>,
}

impl SnapshotDirectory {
    /// Also returns the groups that have a snapshot.
    pub async fn open(
        environment: &Environment,
        path: PathBuf,
        options: &RaftOptions,
    ) -> io::Result<(Self, BTreeSet<GroupId>)> {
        let file_system = environment.file_system();
        file_system.create_directory(&path).await?;
        file_system.sync_directory(&path).await?;
        let names = file_system.list_directory(&path).await?;
        let directory = Self {
            environment: environment.clone(),
            path,
            frame_bytes: options.snapshot_frame_bytes,
            min_growth_bytes: options.segment_bytes / 16,
            min_free_bytes: options.segment_bytes * 4,
            published_files: Mutex::default(),
        };
        let list_groups = |suffix| -> BTreeSet<GroupId> {
            let numbers = names.iter().filter_map(|name| name.strip_suffix(suffix)?.parse().ok());
            numbers.map(GroupId).collect()
        };
        let mut groups = list_groups(SNAPSHOT_SUFFIX);
        for group in list_groups(PREVIOUS_SUFFIX) {
            directory.recover_exchange(group, !groups.insert(group)).await?;
        }
        for group in list_groups(PARTIAL_SUFFIX) {
            directory.remove_file(group, PARTIAL_SUFFIX).await?;
        }
        for &group in list_groups(SPARE_SUFFIX).difference(&groups) {
            directory.remove_file(group, SPARE_SUFFIX).await?;
        }
        Ok((directory, groups))
    }

    /// Each step is synced, so that no large flush delays the write-ahead log.
    pub async fn write_snapshot(
        &self,
        group: GroupId,
        metadata: SnapshotMetadata,
        chunks: SnapshotChunks,
    ) -> io::Result<SnapshotFile> {
        let spare = self.open_spare_file(group).await?;
        let frame_bytes = self.frame_bytes;
        let start_encoding =
            |chunks| self.environment.run_blocking(move || encode_next_frames(chunks, frame_bytes));
        let mut encoding =
            Some(start_encoding(Box::new([metadata.encode_header()].into_iter().chain(chunks))));
        let mut length = 0;
        while let Some(task) = encoding {
            let (frames, remaining) = task.await;
            encoding = remaining.map(start_encoding);
            self.write_frames(&spare, length, frames.clone()).await?;
            length += frames.len() as u64;
        }
        let snapshot = SnapshotFile { metadata, length, file: spare.file };
        self.publish_spare_file(group, &snapshot).await?;
        Ok(snapshot)
    }

    /// Copies the frames that `fetch_frame(offset)` returns, and restores them into `state`.
    pub async fn download_snapshot<S: StateMachine, F: Future<Output = io::Result<Bytes>>>(
        &self,
        group: GroupId,
        state: S,
        fetch_frame: impl Fn(u64) -> F,
    ) -> io::Result<(SnapshotFile, S)> {
        let spare = self.open_spare_file(group).await?;
        let mut offset = 0;
        let mut frame = Frame::decode(fetch_frame(offset).await?, offset)?;
        while !frame.has_kind(FrameKind::EndOfFile) {
            let write = self.write_frames(&spare, offset, frame.as_bytes().clone());
            offset += frame.as_bytes().len() as u64;
            let (written, fetched) = futures::join!(write, fetch_frame(offset));
            frame = Frame::decode(written.and(fetched)?, offset)?;
        }
        self.write_frames(&spare, offset, frame.as_bytes().clone()).await?;
        let restored = self.restore_state(spare.file, state).await;
        if restored.is_err() {
            // The cause may be a bad sector.
            self.remove_file(group, SPARE_SUFFIX).await?;
        }
        let (snapshot, state) = restored?;
        self.publish_spare_file(group, &snapshot).await?;
        Ok((snapshot, state))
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
        let (snapshot, state) = self.restore_state(file, state).await?;
        self.published_files.lock().await.insert(group, PublishedFile::new(&snapshot));
        self.reserve_space(group, &snapshot).await;
        Ok((snapshot, state))
    }

    /// Checks the file that a restart would load, if `group` has one.
    pub async fn verify_snapshot(
        &self,
        group: GroupId,
        depth: VerificationDepth,
    ) -> io::Result<()> {
        let published_files = self.published_files.lock().await;
        let Some(published) = published_files.get(&group) else { return Ok(()) };
        let expected = published.snapshot.clone();
        let (mode, mut offset) = match depth {
            VerificationDepth::Content => (OpenMode::Uncached, 0),
            VerificationDepth::Length => (OpenMode::Existing, expected.length - EMPTY_FRAME_BYTES),
        };
        let path = self.build_snapshot_path(group);
        let file = self.environment.file_system().open_file(&path, mode).await;
        drop(published_files);
        let read_chunks = async {
            let file = file?;
            while read_chunk(&*file, &mut offset).await?.is_some() {}
            Ok(())
        };
        match read_chunks.await {
            Err(error) if is_out_of_resources(&error) => Ok(()),
            Err(error) if self.record_damage(group, &expected).await => Err(error),
            _ => Ok(()),
        }
    }

    /// Returns the verified encoding of the frame at `offset` of the snapshot of `group`, or `None`
    /// unless that snapshot is at `index`.
    pub async fn read_frame(
        &self,
        group: GroupId,
        index: u64,
        offset: u64,
    ) -> io::Result<Option<Bytes>> {
        let find_snapshot = async || {
            let snapshot = self.published_files.lock().await.get(&group)?.snapshot.clone();
            (snapshot.metadata.position().index == index).then_some(snapshot)
        };
        let Some(snapshot) = find_snapshot().await else { return Ok(None) };
        match Frame::read(&*snapshot.file, offset).await {
            // A file that was replaced during the read may hold a part of a later snapshot.
            Ok(frame) => Ok(find_snapshot().await.map(|_| frame.as_bytes().clone())),
            Err(error) if self.record_damage(group, &snapshot).await => Err(error),
            Err(_) => Ok(None),
        }
    }

    /// Returns false if `snapshot` has been replaced or removed, which explains a failed read.
    async fn record_damage(&self, group: GroupId, snapshot: &SnapshotFile) -> bool {
        let mut published_files = self.published_files.lock().await;
        let is_same =
            |other: &&mut PublishedFile| Arc::ptr_eq(&other.snapshot.file, &snapshot.file);
        let published = published_files.get_mut(&group).filter(is_same);
        published.map(|published| published.is_damaged = true).is_some()
    }

    pub fn build_snapshot_path(&self, group: GroupId) -> PathBuf {
        self.build_path(group, SNAPSHOT_SUFFIX)
    }

    pub async fn remove_snapshot(&self, group: GroupId) -> io::Result<()> {
        self.published_files.lock().await.remove(&group);
        for suffix in [SPARE_SUFFIX, PREVIOUS_SUFFIX, SNAPSHOT_SUFFIX] {
            self.remove_file(group, suffix).await?;
        }
        self.environment.file_system().sync_directory(&self.path).await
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
