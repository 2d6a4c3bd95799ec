//! Plays the clients of one log group.

use std::time::Duration;

use piecelog_history::{
    Command, HistoryOptions, ImageInputs, ImageKey, ImageVersion, LogState, Output,
};
use piecelog_proto::cluster::RetentionPolicy;
use piecelog_proto::compaction::ImageCopy;
use piecelog_proto::log::{
    AcquirePin, Change, Commit, CommitImage, CommitResult, RequestHeader, VersionSelector,
};
use piecelog_proto::plan::ReadPlan;
use piecelog_proto::publication::{AddTag, NewTag, RemoveTag};
use piecelog_proto::reclamation::{GetPieceStates, PieceState};
use piecelog_proto::record::{Record, Run, UploadedPiece};
use piecelog_proto::{
    ByteRange, ErrorKind, FileId, FileKey, GroupId, LeaseId, RpcError, Sequence, StorageGroupId,
    StridedRange, Version,
};

pub const GROUP: GroupId = GroupId(1);
pub const STORAGE_GROUP: StorageGroupId = StorageGroupId(7);
pub const FILE: FileKey = FileKey { group: GROUP, id: FileId(1) };
pub const WINDOW_MS: u64 = 1000;
pub const RETENTION: RetentionPolicy =
    RetentionPolicy { window: Duration::from_millis(WINDOW_MS), history_bytes: 0 };

pub type Response = Result<Output, RpcError>;
pub type PieceKey = (LeaseId, Sequence);

pub struct Harness {
    pub state: LogState,
    pub lease: LeaseId,
    pub fence_count: u64,
    /// While it is `Some`, every command and its response is appended.
    pub trace: Option<Vec<(Command, Response)>>,
    /// The `copies` of the next image.
    pub image_copies: Vec<ImageCopy>,
    next_sequence: Sequence,
}

impl Default for Harness {
    fn default() -> Self {
        Self::new(HistoryOptions::default())
    }
}

impl Harness {
    /// Starts with a lease and the empty file [`FILE`].
    pub fn new(options: HistoryOptions) -> Self {
        let mut harness = Self::at_first_feature_level(options);
        harness.raise_feature_level();
        harness
    }

    pub fn raise_feature_level(&mut self) {
        self.apply(Command::RaiseFeatureLevel { level: piecelog_proto::FORMAT_VERSION }).unwrap();
    }

    pub fn at_first_feature_level(options: HistoryOptions) -> Self {
        let (state, next_sequence) = (LogState::new(GROUP, options), Sequence(0));
        let mut harness = Self {
            state,
            lease: LeaseId(0),
            fence_count: 0,
            trace: None,
            image_copies: vec![],
            next_sequence,
        };
        harness.open_lease();
        harness.apply(Command::CreateFile { file: FILE.id, retention: RETENTION }).unwrap();
        harness
    }

    pub fn apply(&mut self, command: Command) -> Response {
        let Some(trace) = &mut self.trace else { return self.state.apply(command) };
        let response = self.state.apply(command.clone());
        trace.push((command, response.clone()));
        response
    }

    /// Opens the lease that later requests use.
    pub fn open_lease(&mut self) -> LeaseId {
        let Ok(Output::Lease(lease)) = self.apply(Command::OpenLease {
            needs_linked_files: false,
            caller: None,
            client: "test".into(),
            secret: None,
            retry_timeout: Duration::ZERO,
        }) else {
            unreachable!()
        };
        self.lease = lease;
        lease
    }

    pub fn delete_file(&mut self, file: FileId) {
        self.apply(Command::DeleteFiles { files: file..=file }).unwrap();
    }

    pub fn end_lease(&mut self, lease: LeaseId) {
        self.apply(Command::EndLeases { leases: vec![lease.into()] }).unwrap();
    }

    pub fn settle_sequence(&mut self, (lease, sequence): PieceKey) {
        let settled = std::iter::once(sequence..sequence.next()).collect();
        self.apply(Command::SettleLease { lease: lease.into(), settled }).unwrap();
    }

    pub fn create_header(&mut self) -> RequestHeader {
        let sequence = self.next_sequence;
        self.next_sequence = sequence.next();
        RequestHeader { lease: self.lease.into(), sequence, settled: Default::default() }
    }

    /// Returns a record that maps `runs` to consecutive bytes of one new piece.
    pub fn create_record(&mut self, runs: &[StridedRange]) -> Record {
        let mut record = Record::default();
        self.extend_record(&mut record, runs);
        record
    }

    pub fn extend_record(&mut self, record: &mut Record, runs: &[StridedRange]) {
        let (piece_index, mut length) = (record.pieces.len() as u32, 0);
        for &rows in runs {
            record.runs.push(Run { rows, piece_index, piece_offset: length });
            length += rows.count_bytes() as u32;
        }
        let sequence = self.create_header().sequence;
        record.pieces.push(UploadedPiece { sequence, storage_group: STORAGE_GROUP, length });
    }

    pub fn create_commit(&mut self, file: FileKey, change: Change) -> Commit {
        Commit { header: self.create_header(), file, fence_count: self.fence_count, change }
    }

    /// Like a leader, applies `commit` in steps if it is too costly for one command.
    pub fn execute_commit(&mut self, commit: Commit) -> Response {
        let mut output = Output::Pending;
        // The leaders that logged entries below level 2 had no steps.
        if self.state.get_feature_level() < 2 || !self.state.needs_commit_steps(&commit) {
            output = self.apply(Command::Commit(commit.clone()))?;
        }
        if output == Output::Pending {
            for step in self.state.isolate_file(commit.file.id).plan_commit_steps(commit) {
                output = self.apply(Command::CommitStep(step))?;
            }
        }
        Ok(output)
    }

    /// Commits `change`, and settles the request and its pieces.
    pub fn commit_change(
        &mut self,
        file: FileKey,
        change: Change,
    ) -> Result<CommitResult, RpcError> {
        let record = change.get_record().cloned().unwrap_or_default();
        let commit = self.create_commit(file, change);
        let sequence = commit.header.sequence;
        let response = self.execute_commit(commit);
        self.settle_request(sequence, &record);
        let Output::Committed(result) = response? else { unreachable!() };
        Ok(result)
    }

    /// Writes one contiguous range of [`FILE`] and returns its piece.
    pub fn write_range(&mut self, offset: u64, length: u64) -> PieceKey {
        let record = self.create_record(&[ByteRange::new(offset, offset + length).into()]);
        let piece = (self.lease, record.pieces[0].sequence);
        self.commit_change(FILE, create_write(record)).unwrap();
        piece
    }

    pub fn commit_image(
        &mut self,
        file: FileKey,
        version: Version,
        cleared: Vec<ByteRange>,
        record: &Record,
    ) -> Response {
        let (header, image) = (self.create_header(), record.clone());
        let copies = std::mem::take(&mut self.image_copies);
        let image = CommitImage { header, file, version, cleared, record: image, copies };
        let sequence = image.header.sequence;
        let response = self.apply(Command::CommitImage(image));
        self.settle_request(sequence, record);
        response
    }

    pub fn settle_request(&mut self, request: Sequence, record: &Record) {
        let sequences = record.pieces.iter().map(|piece| piece.sequence).chain([request]);
        let settled = sequences.map(|sequence| sequence..sequence.next()).collect();
        self.apply(Command::SettleLease { lease: self.lease.into(), settled }).unwrap();
    }

    /// Returns the sequence whose settling releases the pin.
    pub fn acquire_pin(&mut self, file: FileKey, version: Version) -> Result<PieceKey, RpcError> {
        let (header, selector) = (self.create_header(), VersionSelector::Number(version));
        let key = (header.lease.id, header.sequence);
        self.apply(Command::AcquirePin(AcquirePin { header, file, selector })).map(|_| key)
    }

    pub fn add_tag(&mut self, file: FileKey, tag: NewTag, version: Version) -> Response {
        let (header, selector) = (self.create_header(), VersionSelector::Number(version));
        let fence_count = self.fence_count;
        self.apply(Command::AddTag(AddTag { header, file, fence_count, tag, selector }))
    }

    pub fn remove_tag(&mut self, file: FileKey, name: &str) -> Response {
        let header = self.create_header();
        self.apply(Command::RemoveTag(RemoveTag {
            header,
            file,
            name: name.into(),
            fence_count: u64::MAX,
        }))
    }

    /// Applies one `AdvanceClock`, which may leave a backlog.
    pub fn advance_clock_once(&mut self, elapsed_ms: u64) {
        let now_ms = self.state.get_clock_ms() + elapsed_ms;
        self.apply(Command::AdvanceClock {
            now_ms,
            unix_ms: now_ms,
            applied_commit_count: self.state.get_commit_count(),
        })
        .unwrap();
    }

    /// Advances the clock and completes all work that is then due.
    pub fn advance_clock(&mut self, elapsed_ms: u64) {
        self.advance_clock_once(elapsed_ms);
        while self.state.has_maintenance_backlog() {
            self.advance_clock_once(0);
        }
    }

    /// Expires and prunes every superseded version that is not held.
    pub fn expire_history(&mut self) {
        self.advance_clock(0);
        self.advance_clock(WINDOW_MS);
    }

    pub fn get_piece_state(&self, piece: PieceKey) -> PieceState {
        let request = GetPieceStates { group: GROUP, pieces: vec![piece], min_cursors: vec![] };
        self.state.get_piece_states(&request).unwrap()[0]
    }

    pub fn get_floor(&self, file: FileKey) -> Version {
        self.state.get_file_status(file.id).unwrap().oldest_contiguous_version
    }

    pub fn resolve_range(
        &self,
        file: FileKey,
        version: Version,
        range: ByteRange,
    ) -> piecelog_proto::Result<ReadPlan> {
        self.state.resolve_read(file.id, &VersionSelector::Number(version), &[range])
    }
}

/// Lists the fragmented blocks of all files.
pub fn list_fragmented_blocks(state: &LogState) -> Vec<ImageInputs> {
    let files = state.list_file_statistics(None, usize::MAX).into_iter().map(|file| file.file);
    let starts = files.map(|file| ImageKey { file, version: ImageVersion::Latest, block_index: 0 });
    starts.flat_map(|start| state.iter_image_inputs(start)).collect()
}

pub fn create_write(record: Record) -> Change {
    Change::Write { record, if_unchanged_since: None }
}

pub fn create_tag(name: &str) -> NewTag {
    NewTag { name: name.into(), ..NewTag::default() }
}

#[track_caller]
pub fn get_error_kind<T: std::fmt::Debug>(result: Result<T, impl Into<RpcError>>) -> ErrorKind {
    match result.map_err(Into::into) {
        Err(RpcError::Failed(error)) => error.kind,
        other => panic!("expected a final error, got {other:?}"),
    }
}
