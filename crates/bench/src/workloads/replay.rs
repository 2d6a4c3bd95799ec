//! Replays an I/O trace as fast as possible, with one client per rank.
//!
//! Each rank keeps its own order. Locks, `open`, `close` and `fsync` are skipped, because every
//! write is atomic and durable.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use async_trait::async_trait;
use clap::Args;
use flate2::read::MultiGzDecoder;
use futures::future::join_all;
use piecelog_proto::{ByteRange, StridedRange};
use serde::{Deserialize, Serialize};

use super::{Layout, Workload};
use crate::arguments::CommonArguments;
use crate::distribution::MAX_OPERATION_BYTES;
use crate::recorded_file::RecordedFile;
use crate::worker::{Worker, set_up_clients};

#[derive(Clone, Debug, Args, Serialize, Deserialize)]
pub struct Replay {
    /// A CSV file with the columns rank, op, offset and length; compressed if it ends in .gz
    trace: PathBuf,
    /// Combine a rank's consecutive writes of equal length and spacing into one strided write
    #[arg(long)]
    strided: bool,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(Deserialize)]
struct TraceRow {
    rank: u32,
    op: String,
    offset: i64,
    length: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Call {
    Write(StridedRange),
    Read(ByteRange),
    Append { length: u64 },
    Truncate { size: u64 },
}

impl TraceRow {
    fn to_call(&self) -> anyhow::Result<Option<Call>> {
        let Self { offset, length, .. } = *self;
        ensure!(length <= MAX_OPERATION_BYTES, "length {length} exceeds {MAX_OPERATION_BYTES}");
        let get_range = || {
            let offset =
                u64::try_from(offset).with_context(|| format!("offset {offset} is negative"))?;
            anyhow::Ok(ByteRange::from_offset(offset, length)?)
        };
        Ok(match self.op.to_lowercase().as_str() {
            "write" | "append" if length == 0 => None,
            "write" => Some(Call::Write(get_range()?.into())),
            "append" => Some(Call::Append { length }),
            "read" => Some(Call::Read(get_range()?)),
            "truncate" => Some(Call::Truncate { size: get_range()?.start }),
            "lock_write" | "unlock" | "open" | "close" | "fsync" => None,
            _ => anyhow::bail!("op {:?} is unknown", self.op),
        })
    }
}

/// Returns the calls of each rank.
fn parse_trace(input: impl Read) -> anyhow::Result<Vec<Vec<Call>>> {
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(input);
    let headers = reader.headers()?.iter().map(str::to_lowercase).collect();
    reader.set_headers(headers);
    let mut ranks = BTreeMap::<u32, Vec<Call>>::new();
    for (row, row_number) in reader.deserialize().zip(1..) {
        let row: TraceRow = row?;
        let call = row.to_call().with_context(|| format!("row {row_number} is invalid"))?;
        ranks.entry(row.rank).or_default().extend(call);
    }
    ensure!(!ranks.is_empty(), "it has no rows");
    Ok(ranks.into_values().collect())
}

fn load_trace(path: &Path) -> anyhow::Result<Vec<Vec<Call>>> {
    let file = File::open(path).with_context(|| format!("cannot open the trace {path:?}"))?;
    let is_compressed = path.extension().is_some_and(|extension| extension == "gz");
    let result =
        if is_compressed { parse_trace(MultiGzDecoder::new(file)) } else { parse_trace(file) };
    result.with_context(|| format!("cannot read the trace {path:?}"))
}

fn combine_strided_writes(calls: &mut Vec<Call>) {
    calls.dedup_by(|next, previous| {
        let (Call::Write(row), Call::Write(rows)) = (*next, previous) else { return false };
        let stride = row.offset.saturating_sub(rows.get_row(rows.count - 1).start);
        let is_next_row = row.length == rows.length
            && stride >= row.length
            && (rows.count == 1 || stride == rows.stride)
            && rows.count_bytes() + row.length <= MAX_OPERATION_BYTES;
        if is_next_row {
            *rows = StridedRange { stride, count: rows.count + 1, ..*rows };
        }
        is_next_row
    });
}

async fn replay_calls(file: RecordedFile, calls: &[Call]) {
    for &call in calls {
        match call {
            Call::Write(rows) => file.write(rows, None).await,
            Call::Read(range) => file.read_latest(range, None).await,
            Call::Append { length } => file.append(length).await,
            Call::Truncate { size } => file.truncate(size).await,
        }
    }
}

#[async_trait]
impl Workload for Replay {
    fn common(&self) -> &CommonArguments {
        &self.common
    }

    fn plan_layout(&self) -> anyhow::Result<Layout> {
        Ok(Layout::for_clients(&self.common, load_trace(&self.trace)?.len() as u32))
    }

    async fn run(&self, worker: &Worker) -> anyhow::Result<()> {
        let mut ranks = load_trace(&self.trace)?;
        if self.strided {
            ranks.iter_mut().for_each(combine_strided_writes);
        }
        let indexes = worker.split_by_process(ranks.len() as u64);
        let files = set_up_clients(indexes.clone(), |_| worker.open_with_new_client(0)).await?;
        worker.recorder.start_measurement(worker.wait_at_barrier().await?);
        join_all(
            indexes.zip(files).map(|(index, file)| replay_calls(file, &ranks[index as usize])),
        )
        .await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn edited_trace_equals_a_clean_one() {
        let clean = "rank,op,offset,length\n1,append,-1,7\n0,open,0,0\n0,write,5,10\n";
        let edited = "\u{feff}Rank, OP,offset,length\r\n1, Append ,-1,7\r\n\r\n0,write,5,10\r\n";
        let expected = [[Call::Write(ByteRange::new(5, 15).into())], [Call::Append { length: 7 }]];
        assert_eq!(parse_trace(clean.as_bytes()).unwrap(), expected);
        assert_eq!(parse_trace(edited.as_bytes()).unwrap(), expected);
    }

    #[test]
    fn invalid_row_is_named() {
        let error = parse_trace(&b"rank,op,offset,length\n0,seek,0,0\n"[..]).unwrap_err();
        assert_eq!(format!("{error:#}"), "row 1 is invalid: op \"seek\" is unknown");
    }

    #[test]
    fn evenly_spaced_writes_are_combined() {
        let create_write = |offset| Call::Write(ByteRange::new(offset, offset + 4).into());
        let mut calls = [0, 10, 20, 35, 2].map(create_write).to_vec();
        combine_strided_writes(&mut calls);
        let rows = StridedRange { offset: 0, length: 4, stride: 10, count: 3 };
        assert_eq!(calls, [Call::Write(rows), create_write(35), create_write(2)]);
    }
}
