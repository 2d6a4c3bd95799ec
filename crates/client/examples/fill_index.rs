//! Builds the index of large files without storing their data, for the measurement scripts.
//! The commits name pieces that were never uploaded, so the files cannot be read.
//!
//! - `fill_index overwrite PATH COUNT WRITE_BYTES` commits random writes to a file of 200 GB.
//! - `fill_index compact PATH` commits an image of every block of that file.
//! - `fill_index archive DIRECTORY FILE_COUNT` fills files of 50 GB with pieces of 4 MiB, which are
//!   sealed without a rewrite.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::TryFutureExt;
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
const WRITER_COUNT: u64 = 2000;
const ARCHIVE_FILE_BYTES: u64 = 50_000_000_000;
const ARCHIVE_COMMIT_BYTES: u64 = 64 << 20;
const ARCHIVE_PIECE_BYTES: u64 = 4 << 20;

struct Writer {
    client: Client,
    file: FileKey,
    lease: LeaseId,
    next_sequence: Sequence,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [action, path, numbers @ ..] = &arguments[..] else { bail!("missing ACTION or PATH") };
    let numbers = numbers.iter().map(|text| text.parse()).collect::<Result<Vec<u64>, _>>()?;
    let environment = Environment::from_current_runtime();
    let options = ClientOptions::default();
    let client = Client::connect(environment.clone(), load_config(None)?, options).await?;
    let start_writer =
        |index, path| Writer::open(client.clone(), path).map_ok(move |writer| (index, writer));
    let start_writers = || (0..WRITER_COUNT).map(|index| start_writer(index, path.clone()));
    let tasks = match (action.as_str(), &numbers[..]) {
        ("overwrite", &[count, write_bytes]) => Vec::from_iter(start_writers().map(|start| {
            environment.spawn(start.and_then(move |(index, writer)| {
                writer.overwrite_ranges((count + index) / WRITER_COUNT, write_bytes)
            }))
        })),
        ("compact", []) => Vec::from_iter(start_writers().map(|start| {
            environment.spawn(start.and_then(|(index, writer)| writer.compact_blocks(index)))
        })),
        ("archive", &[file_count]) => Vec::from_iter((0..file_count).map(|index| {
            let start = start_writer(index, format!("{path}/{index}"));
            environment.spawn(start.and_then(|(_, writer)| writer.fill_archive_file()))
        })),
        _ => bail!("invalid arguments {arguments:?}"),
    };
    try_join_all(tasks).await.map(drop)
}

impl Writer {
    async fn open(client: Client, path: String) -> Result<Self> {
        let file = client.create(&path, true).await?.key();
        let mut writer = Self { client, file, lease: LeaseId(0), next_sequence: Sequence(0) };
        let request = OpenLease {
            needs_linked_files: false,
            group: file.group,
            client: String::new(),
            secret: None,
            retry_timeout: Duration::ZERO,
        };
        writer.lease = writer.call_log(request).await?;
        Ok(writer)
    }

    async fn overwrite_ranges(mut self, count: u64, write_bytes: u64) -> Result<()> {
        for _ in 0..count {
            let random = self.client.router().pool().environment().generate_random();
            let range = ByteRange::from_offset(random % (FILE_BYTES - write_bytes), write_bytes)?;
            self.commit_write([range]).await?;
        }
        Ok(())
    }

    async fn compact_blocks(mut self, first_index: u64) -> Result<()> {
        for index in (first_index..FILE_BYTES.div_ceil(BLOCK_BYTES)).step_by(WRITER_COUNT as usize)
        {
            self.commit_image(ByteRange::from_offset(index * BLOCK_BYTES, BLOCK_BYTES)?).await?;
        }
        Ok(())
    }

    async fn fill_archive_file(mut self) -> Result<()> {
        for start in (0..ARCHIVE_FILE_BYTES).step_by(ARCHIVE_COMMIT_BYTES as usize) {
            let starts =
                (start..start + ARCHIVE_COMMIT_BYTES).step_by(ARCHIVE_PIECE_BYTES as usize);
            self.commit_write(
                starts.map(|start| ByteRange::new(start, start + ARCHIVE_PIECE_BYTES)),
            )
            .await?;
        }
        Ok(())
    }

    async fn call_log<R: Request>(&self, request: R) -> piecelog_proto::Result<R::Response> {
        let deadline = Instant::now() + ClientOptions::default().timeout;
        Ok(self.client.router().call_group(self.file.group, &request, deadline).await?)
    }

    /// Each of `ranges` gets its own piece.
    async fn commit_write(&mut self, ranges: impl IntoIterator<Item = ByteRange>) -> Result<()> {
        let (header, record) = self.create_request(ranges.into_iter().map(|range| [range]));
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
        let ranges = extents.iter().map(|extent| ByteRange::new(extent.start, extent.end));
        let (header, record) = self.create_request([ranges]);
        let (version, cleared) = (plan.version, vec![range]);
        Ok(self
            .call_log(CommitImage { header, file, version, cleared, record, copies: vec![] })
            .await?)
    }

    /// Returns a request that settles the earlier ones, and maps each list of ranges in `pieces` to
    /// a new piece.
    fn create_request(
        &mut self,
        pieces: impl IntoIterator<Item = impl IntoIterator<Item = ByteRange>>,
    ) -> (RequestHeader, Record) {
        let settled = std::iter::once(Sequence(0)..self.next_sequence).collect();
        let mut record = Record::default();
        for (ranges, piece_index) in pieces.into_iter().zip(0..) {
            let (sequence, mut length) = (self.allocate_sequence(), 0);
            for range in ranges {
                record.runs.push(Run { rows: range.into(), piece_index, piece_offset: length });
                length += range.len() as u32;
            }
            record.pieces.push(UploadedPiece {
                sequence,
                storage_group: StorageGroupId(0),
                length,
            });
        }
        let sequence = self.allocate_sequence();
        (RequestHeader { lease: self.lease.into(), sequence, settled }, record)
    }

    fn allocate_sequence(&mut self) -> Sequence {
        let next_sequence = self.next_sequence.next();
        std::mem::replace(&mut self.next_sequence, next_sequence)
    }
}
