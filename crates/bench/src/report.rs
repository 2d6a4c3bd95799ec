//! The result of a benchmark, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

/// A report quotes this many errors and this many mismatches.
pub const MAX_MESSAGE_COUNT: usize = 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The end of the warm-up, which is also the start of `time_series`.
    pub start_unix_ms: u64,
    /// From the end of the warm-up until the last measured operation completed.
    pub duration_seconds: f64,
    pub write_count: u64,
    pub writes_per_second: f64,
    pub hot_file_writes_per_second: f64,
    pub write_bytes_per_second: f64,
    pub write_latency_ms: LatencySummary,
    /// Writes that were due but not sent, because the cluster did not sustain the rate.
    pub unsent_write_count: u64,
    pub orphan_count: u64,
    /// Reads other than scans.
    pub reads_per_second: f64,
    pub read_latency_ms: LatencySummary,
    /// All reads, scans included.
    pub read_bytes_per_second: f64,
    pub scan_bytes_per_second: f64,
    /// The durations of workload-specific phases.
    pub phase_latency_ms: BTreeMap<String, LatencySummary>,
    /// Workload-specific results.
    pub metrics: BTreeMap<String, f64>,
    /// Failed operations of the whole run, including those with unknown outcomes.
    pub error_count: u64,
    pub unknown_outcome_count: u64,
    pub errors: Vec<String>,
    #[serde(flatten)]
    pub verdict: VerificationResult,
    pub time_series: Vec<Sample>,
    /// One entry for each rate of a run with several.
    #[serde(default)]
    pub intervals: Vec<Interval>,
}

/// The operations that were due in one part of the measurement. The fields are those of [`Report`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Interval {
    pub start_unix_ms: u64,
    pub duration_seconds: f64,
    pub writes_per_second: f64,
    pub write_bytes_per_second: f64,
    pub write_latency_ms: LatencySummary,
    pub read_latency_ms: LatencySummary,
    pub scan_bytes_per_second: f64,
}

/// The verifier's result for the whole run, start-up and read-back included.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VerificationResult {
    pub mismatch_count: u64,
    pub mismatches: Vec<String>,
    pub verified_bytes: u64,
    /// Bytes whose expected values depend on unknown outcomes or on other machines' records.
    pub unverified_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LatencySummary {
    pub count: u64,
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

/// The operations that completed in one second of the measurement.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub second: u64,
    pub write_count: u64,
    pub write_bytes: u64,
    pub write_latency_ms: LatencySummary,
    pub read_bytes: u64,
    pub read_latency_ms: LatencySummary,
    pub error_count: u64,
    pub metrics: BTreeMap<String, f64>,
    /// The size of the segment files of all storage nodes, as last reported by each.
    pub disk_used_bytes: Option<u64>,
}

impl Report {
    pub fn is_success(&self) -> bool {
        self.error_count == 0 && self.verdict.mismatch_count == 0
    }

    fn list_rows(&self) -> Vec<(&str, String)> {
        let mut rows = vec![("duration", format!("{:.1} s", self.duration_seconds))];
        if self.write_count > 0 {
            let rates = format!(
                "{:.0}/s ({:.0}/s on the hot file), {}",
                self.writes_per_second,
                self.hot_file_writes_per_second,
                format_bandwidth(self.write_bytes_per_second)
            );
            rows.extend([("writes", rates), ("write latency", self.write_latency_ms.to_string())]);
        }
        rows.extend(self.intervals.iter().map(|interval| {
            ("", format!("at {:.0}/s: {}", interval.writes_per_second, interval.write_latency_ms))
        }));
        if self.read_latency_ms.count > 0 {
            let bandwidth =
                format_bandwidth(self.read_bytes_per_second - self.scan_bytes_per_second);
            rows.push(("reads", format!("{:.0}/s, {bandwidth}", self.reads_per_second)));
            rows.push(("read latency", self.read_latency_ms.to_string()));
        }
        if self.scan_bytes_per_second > 0.0 {
            rows.push(("scans", format_bandwidth(self.scan_bytes_per_second)));
        }
        rows.extend(
            self.phase_latency_ms.iter().map(|(name, value)| (&name[..], value.to_string())),
        );
        rows.extend(
            self.metrics.iter().map(|(name, value)| (&name[..], format_metric(name, *value))),
        );
        let counts = [("unsent writes", self.unsent_write_count), ("orphans", self.orphan_count)];
        rows.extend(counts.iter().filter(|row| row.1 > 0).map(|row| (row.0, row.1.to_string())));
        if let Some(bytes) =
            self.time_series.iter().filter_map(|sample| sample.disk_used_bytes).max()
        {
            rows.push(("peak disk usage", format_bytes(bytes)));
        }
        rows.push(("verified", format_bytes(self.verdict.verified_bytes)));
        if self.verdict.unverified_bytes > 0 {
            rows.push(("not verified", format_bytes(self.verdict.unverified_bytes)));
        }
        rows.push(("errors", self.error_count.to_string()));
        rows.extend(self.errors.iter().map(|message| ("", message.clone())));
        rows.push(("mismatches", self.verdict.mismatch_count.to_string()));
        rows.extend(self.verdict.mismatches.iter().map(|message| ("", message.clone())));
        rows
    }
}

fn format_bytes(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

fn format_bandwidth(bytes_per_second: f64) -> String {
    format!("{}/s", format_bytes(bytes_per_second as u64))
}

fn format_metric(name: &str, value: f64) -> String {
    if name.ends_with("bytes_per_second") { format_bandwidth(value) } else { format!("{value:.2}") }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.list_rows();
        let width = rows.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
        let lines: Vec<_> =
            rows.iter().map(|(name, value)| format!("{name:width$}  {value}")).collect();
        formatter.write_str(&lines.join("\n"))
    }
}

impl fmt::Display for LatencySummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50, p99, p999, max, .. } = self;
        write!(formatter, "p50 {p50:.2} ms, p99 {p99:.2} ms, p99.9 {p999:.2} ms, max {max:.2} ms")
    }
}

impl fmt::Display for Sample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:>4} s: {} writes/s, p99 {:.2} ms, max {:.2} ms; reads {}; {} errors",
            self.second + 1,
            self.write_count,
            self.write_latency_ms.p99,
            self.write_latency_ms.max,
            format_bandwidth(self.read_bytes as f64),
            self.error_count
        )?;
        self.disk_used_bytes
            .map_or(Ok(()), |bytes| write!(formatter, "; disk {}", format_bytes(bytes)))
    }
}
