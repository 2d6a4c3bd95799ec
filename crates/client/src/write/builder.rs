//! Builds a commit record from a stream of ranges, uploading their pieces in parallel.
//!
//! At most `max_concurrent_uploads` times `piece_bytes`, or one piece, is being uploaded. All pieces
//! belong to one lease, and the record exists only once every piece is durable on a quorum (I1).

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use piecelog_proto::Result;
use piecelog_proto::record::Record;
use piecelog_proto::storage::UploadCause;
use piecelog_runtime::Task;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::WriteRange;
use super::packer::PiecePacker;
use super::upload::{DurablePiece, upload_piece};
use crate::File;
use crate::lease::Lease;

pub(crate) struct RecordBuilder {
    pub(crate) file: File,
    pub(crate) cause: UploadCause,
    /// Whether the pieces need [more than a quorum](super::upload::rewrites).
    pub(crate) is_rewrite: bool,
    packer: PiecePacker,
    lease: Option<Arc<Lease>>,
    pieces: SmallVec<[DurablePiece; 1]>,
    /// The uploads of the pieces that follow `pieces`, in order.
    uploads: VecDeque<Task<Result<DurablePiece>>>,
}

/// The lease of a record, and its pieces, which are reclaimed if this is dropped before the commit.
pub(crate) struct RecordPieces {
    pub(crate) lease: Arc<Lease>,
    _pieces: SmallVec<[DurablePiece; 1]>,
}

impl RecordBuilder {
    pub(crate) fn new(file: File) -> Self {
        Self {
            packer: PiecePacker::new(file.session.options.piece_bytes),
            file,
            cause: UploadCause::Write,
            is_rewrite: false,
            lease: None,
            pieces: SmallVec::new(),
            uploads: VecDeque::new(),
        }
    }

    /// After an error, or if the future is dropped, the builder lacks data and must be discarded.
    pub(crate) async fn add_range(&mut self, range: &WriteRange<'_>) -> Result<()> {
        let mut position = 0;
        while let Some(data) = self.packer.pack_range(range, &mut position)? {
            Box::pin(self.start_upload(data)).await?;
        }
        Ok(())
    }

    /// Returns a record without pieces and its data, if one inline commit can carry them.
    pub(super) fn build_inline_record(&self) -> Option<(Record, Bytes)> {
        let ((runs, data), session) = (self.packer.get_only_piece()?, &self.file.session);
        let is_inline = (1..=session.options.max_inline_bytes).contains(&data.len());
        is_inline.then(|| (Record { runs: runs.into(), ..Record::default() }, data.clone()))
    }

    /// Uploads the last piece, and waits for all others.
    pub(crate) async fn finish_record(
        mut self,
        deadline: Instant,
    ) -> Result<(Record, RecordPieces)> {
        let lease = self.acquire_lease(deadline).await?;
        let mut last_piece = None;
        if let Some(data) = self.packer.take_piece() {
            let session = &self.file.session;
            last_piece = Some(
                upload_piece(session, &lease, data, self.cause, self.is_rewrite, deadline).await?,
            );
        }
        for upload in self.uploads {
            self.pieces.push(upload.await?);
        }
        self.pieces.extend(last_piece);
        let pieces = self.pieces.iter().map(|piece| piece.description).collect();
        let record = Record { pieces, runs: self.packer.into_runs(self.pieces.len()) };
        Ok((record, RecordPieces { lease, _pieces: self.pieces }))
    }

    async fn start_upload(&mut self, data: Bytes) -> Result<()> {
        let (session, cause, is_rewrite) = (self.file.session.clone(), self.cause, self.is_rewrite);
        let max_bytes = session.options.max_concurrent_uploads * session.options.piece_bytes;
        while (self.uploads.len() + 1) * self.packer.get_piece_bytes() > max_bytes
            && let Some(oldest_upload) = self.uploads.pop_front()
        {
            self.pieces.push(oldest_upload.await?);
        }
        let deadline = session.compute_deadline();
        let lease = self.acquire_lease(deadline).await?;
        let upload =
            async move { upload_piece(&session, &lease, data, cause, is_rewrite, deadline).await };
        self.uploads.push_back(self.file.session.environment.spawn(upload));
        Ok(())
    }

    pub(super) async fn acquire_lease(&mut self, deadline: Instant) -> Result<Arc<Lease>> {
        let lease = match self.lease.take() {
            Some(lease) => lease,
            None => self.file.acquire_lease(deadline).await?,
        };
        Ok(self.lease.insert(lease).clone())
    }
}
