//! Builds the index of a 200 GB file without storing its data, for `scripts/measure_restart.py`.
//! The commits name pieces that were never uploaded, so the file cannot be read.
//!
//! Usage: `fill_index PATH COUNT` commits random 4 KiB writes, and `fill_index PATH` an image of
//! every block.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use piecelog_client::{Client, ClientOptions, Environment, VersionSelector, load_config};
use piecelog_proto::compaction::BLOCK_BYTES;
use piecelog_proto::log::{
    Change, Commit, CommitImage, CommitRequest, Consistency, OpenLease, RequestHeader, ResolveRead,
};
use piecelog_proto::plan::RunSource;
use piecelog_proto::record::{Record, Run, UploadedPiece};
use piecelog_proto::{ByteRange, FileKey, LeaseId, Request, Sequence, StorageGroupId};
use rangemap::RangeSet;
use tokio::time::Instant;

const FILE_BYTES: u64 = 200_000_000_000;
const WRITE_BYTES: u64 = 4096;
const WRITER_COUNT: u64 = 2000;

struct Writer {
    client: Client,
    file: FileKey,
    lease: LeaseId,
    next_sequence: Sequence,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let path = std::env::args().nth(1).context("usage: fill_index PATH [COUNT]")?;
    let write_count: Option<u64> = std::env::args().nth(2).map(|text| text.parse()).transpose()?;
    let environment = Environment::from_current_runtime();
    let options = ClientOptions::default();
    let client = Client::connect(environment.clone(), load_config(None)?, options).await?;
    let file = client.create(&path, true).await?.key();
    let tasks = (0..WRITER_COUNT).map(|index| {
        let (client, lease, next_sequence) = (client.clone(), LeaseId(0), Sequence(0));
        environment.spawn(Writer { client, file, lease, next_sequence }.run(index, write_count))
    });
    try_join_all(tasks).await.map(drop)
}

impl Writer {
    async fn run(mut self, index: u64, write_count: Option<u64>) -> Result<()> {
        let request = OpenLease {
            group: self.file.group,
            client: String::new(),
            secret: None,
            retry_timeout: Duration::ZERO,
        };
        self.lease = self.call_log(request).await?;
        if let Some(write_count) = write_count {
            for _ in (index..write_count).step_by(WRITER_COUNT as usize) {
                self.commit_write().await?;
            }
            return Ok(());
        }
        for block_index in (index..FILE_BYTES.div_ceil(BLOCK_BYTES)).step_by(WRITER_COUNT as usize)
        {
            self.commit_image(ByteRange::from_offset(block_index * BLOCK_BYTES, BLOCK_BYTES)?)
                .await?;
        }
        Ok(())
    }

    async fn call_log<R: Request>(&self, request: R) -> piecelog_proto::Result<R::Response> {
        let deadline = Instant::now() + ClientOptions::default().timeout;
        Ok(self.client.router().call_group(self.file.group, &request, deadline).await?)
    }

    async fn commit_write(&mut self) -> Result<()> {
        let random = self.client.router().pool().environment().generate_random();
        let range = ByteRange::from_offset(random % (FILE_BYTES - WRITE_BYTES), WRITE_BYTES)?;
        let (header, record) = self.create_request([range]);
        let change = Change::Write { record, if_unchanged_since: None };
        let commit = Commit { header, file: self.file, fence_count: 0, change };
        self.call_log(CommitRequest::from(commit)).await?;
        Ok(())
    }

    async fn commit_image(&mut self, range: ByteRange) -> Result<()> {
        let (file, selector) = (self.file, VersionSelector::Latest);
        let (ranges, consistency) = ([range].into(), Consistency::Linearizable);
        let plan = self
            .call_log(ResolveRead { file, selector, ranges, consistency, is_background: false })
            .await?;
        let runs = plan.runs.iter().filter(|run| run.source != RunSource::Zeros);
        let extents: RangeSet<_> =
            runs.map(|run| run.rows.offset..run.rows.get_bounds().end).collect();
        let (header, record) = self
            .create_request(extents.iter().map(|extent| ByteRange::new(extent.start, extent.end)));
        let (version, cleared) = (plan.version, vec![range]);
        Ok(self
            .call_log(CommitImage { header, file, version, cleared, record, copies: vec![] })
            .await?)
    }

    /// Returns a request that settles the earlier ones, and maps `ranges` to one new piece.
    fn create_request(
        &mut self,
        ranges: impl IntoIterator<Item = ByteRange>,
    ) -> (RequestHeader, Record) {
        let (sequence, mut record, mut length) = (self.next_sequence, Record::default(), 0);
        self.next_sequence.0 += 2;
        for range in ranges {
            record.runs.push(Run { rows: range.into(), piece_index: 0, piece_offset: length });
            length += range.len() as u32;
        }
        record.pieces.push(UploadedPiece { sequence, storage_group: StorageGroupId(0), length });
        let settled = std::iter::once(Sequence(0)..sequence).collect();
        (RequestHeader { lease: self.lease.into(), sequence: sequence.next(), settled }, record)
    }
}
