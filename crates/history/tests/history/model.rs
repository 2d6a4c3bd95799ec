//! The reference model: every version of a file is a plain array.

use std::collections::{BTreeMap, BTreeSet};

use piecelog_proto::log::{Change, VersionSelector};
use piecelog_proto::plan::{ReadPlan, RunSource};
use piecelog_proto::record::Record;
use piecelog_proto::{LeaseId, StridedRange, Version};

use crate::harness::PieceKey;

/// A byte is identified by the piece and piece offset at which a writer supplied it, so that no two
/// written bytes are equal. `None` is a zero.
pub type Byte = Option<(PieceKey, u32)>;

#[derive(Default)]
pub struct ModelVersion {
    pub bytes: Vec<Byte>,
    /// The offsets that the record of the commit wrote.
    pub written_offsets: BTreeSet<usize>,
    pub pieces: BTreeSet<PieceKey>,
    /// The commit may also have changed other offsets.
    pub has_cleared: bool,
}

pub struct ModelFile {
    pub versions: Vec<ModelVersion>,
    pub pins: Vec<(PieceKey, Version)>,
    pub tags: BTreeMap<String, Version>,
    pub is_deleted: bool,
}

impl ModelFile {
    pub fn new() -> Self {
        let versions = vec![ModelVersion::default()];
        Self { versions, pins: vec![], tags: BTreeMap::new(), is_deleted: false }
    }

    pub fn get_latest(&self) -> Version {
        Version(self.versions.len() as u64 - 1)
    }

    pub fn get_bytes(&self, version: Version) -> &[Byte] {
        &self.versions[version.0 as usize].bytes
    }

    pub fn list_held(&self) -> BTreeSet<Version> {
        self.pins.iter().map(|pin| pin.1).chain(self.tags.values().copied()).collect()
    }

    pub fn apply_change(&mut self, change: &Change, lease: LeaseId) {
        let mut bytes = self.get_bytes(self.get_latest()).to_vec();
        let mut base_offset = 0;
        match change {
            Change::Write { .. } => {}
            Change::Append { .. } => base_offset = bytes.len(),
            Change::Truncate { size } => bytes.resize(*size as usize, None),
            Change::Replace { size, .. } => bytes = vec![None; *size as usize],
            Change::Restore { selector, .. } => {
                let VersionSelector::Number(version) = selector else { unreachable!() };
                bytes = self.get_bytes(*version).to_vec();
            }
        }
        let (mut written_offsets, mut pieces) = (BTreeSet::new(), BTreeSet::new());
        let records = change.get_record().into_iter();
        for (offset, byte) in records.flat_map(|record| iter_record_bytes(record, lease)) {
            let offset = base_offset + offset;
            bytes.resize(bytes.len().max(offset + 1), None);
            bytes[offset] = byte;
            written_offsets.insert(offset);
            pieces.extend(byte.map(|(piece, _)| piece));
        }
        let has_cleared = !matches!(change, Change::Write { .. } | Change::Append { .. });
        self.versions.push(ModelVersion { bytes, written_offsets, pieces, has_cleared });
    }
}

/// Iterates over the file offset and the source of each byte of `record`, in order.
pub fn iter_record_bytes(record: &Record, lease: LeaseId) -> impl Iterator<Item = (usize, Byte)> {
    record.runs.iter().flat_map(move |run| {
        let piece = (lease, record.pieces[run.piece_index as usize].sequence);
        iter_offsets(run.rows).zip((run.piece_offset..).map(move |offset| Some((piece, offset))))
    })
}

/// Overlays the runs of `plan` as a client does, and returns the source of each byte.
pub fn overlay_plan(plan: &ReadPlan) -> Vec<Byte> {
    let mut bytes = vec![None; plan.size as usize];
    for run in &plan.runs {
        for (offset, index) in iter_offsets(run.rows).zip(0..) {
            let Some(byte) = bytes.get_mut(offset) else { break };
            *byte = match run.source {
                RunSource::Zeros => None,
                RunSource::Inline(_) => unreachable!("the model has no inline writes"),
                RunSource::Piece { piece_index, piece_offset } => {
                    let id = plan.pieces[piece_index as usize].id;
                    Some(((id.lease, id.sequence), piece_offset + index))
                }
            };
        }
    }
    bytes
}

fn iter_offsets(rows: StridedRange) -> impl Iterator<Item = usize> {
    let rows = (0..rows.count).map(move |row_index| rows.get_row(row_index));
    rows.flat_map(|row| row.start as usize..row.end as usize)
}
