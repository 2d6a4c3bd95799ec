//! Replays an I/O trace as fast as possible, with one client per rank.
//!
//! Each rank keeps its own order. Locks, `open`, `close` and `fsync` are skipped, because every
//! write is atomic and durable.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Cursor, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use async_trait::async_trait;
use clap::Args;
use csv::StringRecord;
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

/// Returns the column names, in lower case, and a reader of the rows. The header line determines
/// the delimiter: a comma, a semicolon or a tab.
fn read_header(input: impl Read) -> anyhow::Result<(StringRecord, csv::Reader<impl Read>)> {
    let (mut input, mut line) = (BufReader::new(input), String::new());
    while !line.contains(char::is_alphanumeric) {
        line.clear();
        ensure!(input.read_line(&mut line)? > 0, "it has no header");
    }
    let delimiter = b",;\t".iter().find(|delimiter| line.as_bytes().contains(delimiter));
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(delimiter.copied().unwrap_or(b','))
        .trim(csv::Trim::All)
        .flexible(true)
        .from_reader(Cursor::new(line).chain(input));
    let names: Vec<_> = reader.headers()?.iter().map(str::to_lowercase).collect();
    for column in ["rank", "op", "offset", "length"] {
        ensure!(names.iter().any(|name| name == column), "the header {names:?} lacks {column:?}");
    }
    Ok((names.into(), reader))
}

fn parse_row(record: &StringRecord, header: &StringRecord) -> anyhow::Result<(u32, Option<Call>)> {
    let (field_count, expected) = (record.len(), header.len());
    ensure!(field_count == expected, "it has {field_count} fields, but the header has {expected}");
    let row: TraceRow = record.deserialize(Some(header)).map_err(|error| match error.kind() {
        csv::ErrorKind::Deserialize { err, .. } if let Some(index) = err.field() => {
            let (column, value) = (&header[index as usize], &record[index as usize]);
            anyhow!("{column} {value:?} must be an integer: {}", err.kind())
        }
        _ => error.into(),
    })?;
    Ok((row.rank, row.to_call()?))
}

/// Returns the calls of each rank.
fn parse_trace(input: impl Read) -> anyhow::Result<Vec<Vec<Call>>> {
    let (header, mut reader) = read_header(input)?;
    let mut ranks = BTreeMap::<u32, Vec<Call>>::new();
    for (record, row_number) in reader.records().zip(1..) {
        let record = record?;
        if record.iter().all(str::is_empty) {
            continue;
        }
        let (rank, call) =
            parse_row(&record, &header).with_context(|| format!("row {row_number} is invalid"))?;
        ranks.entry(rank).or_default().extend(call);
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
        let padded = format!("\n  \n{}", clean.replace('\n', "\n   \n,,,\n"));
        for text in [edited, &padded] {
            for delimiter in [",", ";", "\t"] {
                assert_eq!(parse_trace(text.replace(',', delimiter).as_bytes()).unwrap(), expected);
            }
        }
    }

    #[test]
    fn invalid_row_is_named() {
        for (row, expected) in [
            ("0,seek,0,0", "op \"seek\" is unknown"),
            ("0,write,1e3,8", "offset \"1e3\" must be an integer: invalid digit found in string"),
            ("0,write,1,024,8", "it has 5 fields, but the header has 4"),
        ] {
            let error =
                parse_trace(format!("rank,op,offset,length\n{row}\n").as_bytes()).unwrap_err();
            assert_eq!(format!("{error:#}"), format!("row 1 is invalid: {expected}"));
        }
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
