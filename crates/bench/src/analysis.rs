//! Turns the events of a run into a report, live or from the record files of several machines.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::clock::Timestamp;
use crate::frame::read_frame;
use crate::operation::{Batch, Outcome};
use crate::report::{Report, Sample, VerificationResult};
use crate::statistics::{IntervalPlan, Statistics};
use crate::verifier::Verifier;

/// The first frame of a record file. Events follow, up to a batch with the maximum watermark.
#[derive(Debug, Serialize, Deserialize)]
pub struct RecordHeader {
    pub directory: String,
    pub machine_index: u32,
    pub machine_count: u32,
    pub interval_plan: Option<IntervalPlan>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Event {
    Batch(Batch),
    DiskUsage { time: Timestamp, used_bytes: u64 },
}

pub struct Analysis {
    statistics: Statistics,
    /// Absent if the events lack the writes of other machines.
    verifier: Option<Verifier>,
    unverified_bytes: u64,
}

impl Analysis {
    pub fn new(verifier: Option<Verifier>, interval_plan: Option<IntervalPlan>) -> Self {
        Self { statistics: Statistics::new(interval_plan), verifier, unverified_bytes: 0 }
    }

    /// Returns the newly completed samples. A watermark must hold for all sources of events.
    pub fn add_event(&mut self, event: Event) -> &[Sample] {
        match event {
            Event::Batch(batch) => self.add_batch(batch),
            Event::DiskUsage { time, used_bytes } => {
                self.statistics.add_disk_usage(time, used_bytes);
                &[]
            }
        }
    }

    fn add_batch(&mut self, batch: Batch) -> &[Sample] {
        if let Some(start) = batch.measurement_start {
            self.statistics.set_start(start);
        }
        for operation in batch.operations {
            self.statistics.add_operation(&operation);
            match (&mut self.verifier, &operation.outcome) {
                (Some(verifier), _) => verifier.add_operation(operation),
                (None, Outcome::Read { length, .. }) => self.unverified_bytes += length,
                (None, _) => {}
            }
        }
        if let Some(verifier) = &mut self.verifier {
            verifier.verify_until(batch.watermark);
        }
        self.statistics.close_seconds(batch.watermark)
    }

    pub fn finish(self) -> Report {
        let unverified = VerificationResult {
            unverified_bytes: self.unverified_bytes,
            ..VerificationResult::default()
        };
        let verdict = self.verifier.map_or(unverified, Verifier::finish);
        Report { verdict, ..self.statistics.finish() }
    }
}

struct RecordReader<'a> {
    path: &'a Path,
    input: BufReader<File>,
}

impl<'a> RecordReader<'a> {
    fn open(path: &'a Path) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
        Ok(Self { path, input: BufReader::new(file) })
    }

    fn read_message<T: serde::de::DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        read_frame(&mut self.input)
            .and_then(|message| message.context("the run did not finish"))
            .with_context(|| format!("{:?} is not a complete benchmark record", self.path))
    }
}

/// Streams the records in time order, so memory does not grow with their length.
pub fn merge_records(paths: &[PathBuf], clock_skew: Duration) -> anyhow::Result<Report> {
    let mut readers: Vec<_> =
        paths.iter().map(|path| RecordReader::open(path)).collect::<Result<_, _>>()?;
    let headers: Vec<RecordHeader> =
        readers.iter_mut().map(RecordReader::read_message).collect::<Result<_, _>>()?;
    validate_headers(&headers)?;
    let mut analysis = Analysis::new(Some(Verifier::new(clock_skew)?), headers[0].interval_plan);
    let mut watermarks: BTreeSet<_> =
        (0..readers.len()).map(|index| (Timestamp(0), index)).collect();
    while let Some(&(watermark, index)) = watermarks.first()
        && watermark < Timestamp::MAX
    {
        let mut event = readers[index].read_message()?;
        if let Event::Batch(batch) = &mut event {
            watermarks.pop_first();
            watermarks.insert((batch.watermark, index));
            batch.watermark = watermarks.first().expect("every reader has a watermark").0;
        }
        analysis.add_event(event);
    }
    Ok(analysis.finish())
}

fn validate_headers(headers: &[RecordHeader]) -> anyhow::Result<()> {
    let RecordHeader { directory, machine_count, .. } = &headers[0];
    for header in headers {
        ensure!(
            header.directory == *directory,
            "the records are from different runs: --directory {directory:?} and {:?}",
            header.directory
        );
    }
    let mut indexes: Vec<u32> = headers.iter().map(|header| header.machine_index).collect();
    indexes.sort_unstable();
    ensure!(
        indexes.iter().copied().eq(0..*machine_count),
        "expected one record from each of {machine_count} machines, got machine indexes {indexes:?}"
    );
    Ok(())
}
