//! Commits that carry their data, and the transfer of that data to storage nodes.

use crate::CommitInline;
use bytes::Bytes;
use piecelog_proto::log::inline::StorePack;
use piecelog_proto::log::{Change, RequestHeader};
use piecelog_proto::record::{Record, UploadedPiece};
use piecelog_proto::{Result, RpcError, Sequence, StorageGroupId, format_error};

use super::LogState;
use crate::Output;
use crate::command_limits::check_inline_record;
use crate::leases::StoredResult;
use crate::packs::PACK_LEASE;
use crate::pieces::PieceAddress;

const DECLINED: StoredResult = StoredResult::Succeeded(Output::Done);

impl LogState {
    /// Iterates, oldest first, over the full packs that are not stored.
    pub fn iter_full_packs(&self) -> impl Iterator<Item = u64> {
        let packs = &self.context.packs;
        packs.inline_numbers.range(..packs.open_number).copied()
    }

    /// Returns `None` unless the pack is full and not stored.
    pub fn get_pack_data(&self, number: u64) -> Option<&[u8]> {
        let packs = &self.context.packs;
        packs.by_number.get(number).filter(|_| number < packs.open_number)?.get_data()
    }

    pub(super) fn apply_inline_commit(
        &mut self,
        request: CommitInline,
    ) -> Result<Output, RpcError> {
        let CommitInline { mut commit, data } = request;
        // The lease of a commit's header owns the pieces of its record.
        let header = commit.header.clone();
        commit.header.lease.id = PACK_LEASE;
        self.execute_once(&header, |state| {
            let (record, context) =
                (validate_record(&mut commit.change, &data)?, &mut state.context);
            if context.packs.inline_bytes + data.len() as u64 > context.options.max_inline_bytes {
                return Ok(DECLINED);
            }
            let offsets = context.packs.append_data(&data, context.options.pack_bytes);
            let (number, piece) = (context.packs.open_number, &mut record.pieces[0]);
            (piece.sequence, piece.length) = (Sequence(number), offsets.end);
            record.runs.iter_mut().for_each(|run| run.piece_offset += offsets.start);
            let result = state.change_file(&header, commit.file.id, |file, context| {
                file.apply_commit(&commit, context)
            });
            state.context.release_pack_reference(number, offsets);
            // A condition that is too costly for one command needs the steps of an uploaded write.
            Ok(result?
                .map_or(DECLINED, |result| StoredResult::Succeeded(Output::Committed(result))))
        })
    }

    pub(super) fn decline_inline_commit(
        &mut self,
        header: &RequestHeader,
    ) -> Result<Output, RpcError> {
        self.execute_once(header, |_| Ok(DECLINED))
    }

    pub(super) fn store_pack(&mut self, request: &StorePack) -> Result<Output, RpcError> {
        let UploadedPiece { sequence, storage_group, length } = request.piece;
        let (lease, number) = (request.header.lease.id, request.pack_number);
        self.execute_once(&request.header, |state| {
            state.context.check_unsettled(lease, &[request.piece])?;
            if let Some(pack_bytes) = state.get_pack_data(number).map(<[u8]>::len) {
                if pack_bytes != length as usize {
                    return Err(format_error!(
                        InvalidArgument,
                        "piece length {length} differs from the {pack_bytes} bytes of pack {number}"
                    ));
                }
                let piece = PieceAddress { key: (lease, sequence), storage_group };
                state.context.store_pack(number, piece, length);
            }
            Ok(StoredResult::Succeeded(Output::Done))
        })
    }
}

/// Returns the record of `change`, with one piece that has the length of `data`.
fn validate_record<'a>(change: &'a mut Change, data: &Bytes) -> Result<&'a mut Record> {
    let length = data.len();
    check_inline_record(change, length)?;
    let record = change.get_record_mut().expect("check_inline_record requires a record");
    let (sequence, storage_group) = (Sequence(0), StorageGroupId(0));
    record.pieces.push(UploadedPiece { sequence, storage_group, length: length as u32 });
    record.validate()?;
    Ok(record)
}
