//! Rates, latency distributions and the per-second time series.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::clock::Timestamp;
use crate::operation::{Operation, Outcome, ReadKind};
use crate::report::{Interval, LatencySummary, MAX_MESSAGE_COUNT, Report, Sample};

/// Workloads give this file the largest share of their writes.
pub const HOT_FILE_INDEX: u32 = 0;

/// Divides a measurement into `count` consecutive intervals of `duration`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IntervalPlan {
    pub duration: Duration,
    pub count: u32,
}

/// Latencies in microseconds, to three significant digits.
struct LatencyHistogram(Histogram<u64>);

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(3).expect("3 is a valid precision"))
    }
}

impl LatencyHistogram {
    fn add_operation(&mut self, operation: &Operation) {
        let latency_us = (operation.end - operation.due).as_micros() as u64;
        self.0.record(latency_us).expect("the histogram grows as needed");
    }

    fn summarize(&self) -> LatencySummary {
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| self.0.value_at_quantile(quantile) as f64 / 1e3);
        LatencySummary { count: self.0.len(), p50, p99, p999, max }
    }
}

/// Totals of the measured operations of one second, or of the whole run.
#[derive(Default)]
struct Totals {
    write_latency: LatencyHistogram,
    write_bytes: u64,
    hot_file_write_count: u64,
    read_latency: LatencyHistogram,
    read_bytes: u64,
    scan_bytes: u64,
    orphan_count: u64,
    error_count: u64,
    /// The sum and the count of the values of each metric.
    metrics: BTreeMap<String, (f64, u32)>,
}

impl Totals {
    fn compute_metric_means(&self) -> BTreeMap<String, f64> {
        self.metrics
            .iter()
            .map(|(name, &(sum, count))| (name.clone(), sum / f64::from(count)))
            .collect()
    }

    fn summarize_interval(&self, start: Timestamp, duration: Duration) -> Interval {
        let duration_seconds = duration.as_secs_f64();
        Interval {
            start_unix_ms: start.0 / 1000,
            duration_seconds,
            writes_per_second: self.write_latency.0.len() as f64 / duration_seconds,
            write_bytes_per_second: self.write_bytes as f64 / duration_seconds,
            write_latency_ms: self.write_latency.summarize(),
            read_latency_ms: self.read_latency.summarize(),
            scan_bytes_per_second: self.scan_bytes as f64 / duration_seconds,
        }
    }

    fn add_operation(&mut self, operation: &Operation) {
        match operation.outcome {
            Outcome::Committed { change, .. } => {
                self.write_latency.add_operation(operation);
                self.write_bytes += change.count_bytes();
                self.hot_file_write_count += u64::from(operation.file_index == HOT_FILE_INDEX);
            }
            Outcome::Read { kind: ReadKind::Scan, length, .. } => self.scan_bytes += length,
            Outcome::Read { length, .. } => {
                self.read_latency.add_operation(operation);
                self.read_bytes += length;
            }
            Outcome::Metric { ref name, value } => {
                let (sum, count) = self.metrics.entry(name.clone()).or_default();
                *sum += value;
                *count += 1;
            }
            Outcome::Orphaned => self.orphan_count += 1,
            Outcome::Failed { .. } | Outcome::Unknown { .. } => self.error_count += 1,
            _ => {}
        }
    }
}

#[derive(Default)]
pub struct Statistics {
    start: Option<Timestamp>,
    end: Timestamp,
    totals: Totals,
    interval_plan: Option<IntervalPlan>,
    /// The totals of each interval, by its index.
    intervals: BTreeMap<u32, Totals>,
    /// The seconds that follow `report.time_series`, for which operations may still arrive.
    open_seconds: VecDeque<Totals>,
    disk_usage: BTreeMap<Timestamp, u64>,
    phases: BTreeMap<String, LatencyHistogram>,
    /// The fields that need no final computation.
    report: Report,
}

impl Statistics {
    pub fn new(interval_plan: Option<IntervalPlan>) -> Self {
        Self { interval_plan, ..Self::default() }
    }

    /// Only the first call has an effect.
    pub fn set_start(&mut self, start: Timestamp) {
        self.start.get_or_insert(start);
    }

    pub fn add_disk_usage(&mut self, time: Timestamp, used_bytes: u64) {
        self.disk_usage.insert(time, used_bytes);
    }

    pub fn add_operation(&mut self, operation: &Operation) {
        match &operation.outcome {
            Outcome::Failed { message } => self.add_error(message),
            Outcome::Unknown { message, .. } => {
                self.report.unknown_outcome_count += 1;
                self.add_error(message);
            }
            Outcome::Unsent { count } => self.report.unsent_write_count += count,
            Outcome::Phase { name } => {
                self.phases.entry(name.clone()).or_default().add_operation(operation);
            }
            _ => {}
        }
        if let Some(start) = self.start.filter(|_| operation.is_measured) {
            if matches!(operation.outcome, Outcome::Committed { .. } | Outcome::Read { .. }) {
                self.end = self.end.max(operation.end);
            }
            self.totals.add_operation(operation);
            if let Some(IntervalPlan { duration, count }) = self.interval_plan {
                let index = (operation.due - start).div_duration_f64(duration) as u32;
                // The schedules of several machines start a few milliseconds apart.
                self.intervals.entry(index.min(count - 1)).or_default().add_operation(operation);
            }
            let second = (operation.end - start).as_secs() as usize;
            let index = second.saturating_sub(self.report.time_series.len());
            if index >= self.open_seconds.len() {
                self.open_seconds.resize_with(index + 1, Totals::default);
            }
            self.open_seconds[index].add_operation(operation);
        }
    }

    fn add_error(&mut self, message: &str) {
        self.report.error_count += 1;
        if self.report.errors.len() < MAX_MESSAGE_COUNT {
            self.report.errors.push(message.to_owned());
        }
    }

    /// Completes and returns the samples of the seconds that ended before `watermark`.
    pub fn close_seconds(&mut self, watermark: Timestamp) -> &[Sample] {
        let Some(start) = self.start else { return &[] };
        let time_series = &mut self.report.time_series;
        let first_index = time_series.len();
        for second in first_index as u64..(watermark - start).as_secs() {
            let Some(totals) = self.open_seconds.pop_front() else { break };
            let end = start + Duration::from_secs(second + 1);
            time_series.push(Sample {
                second,
                write_count: totals.write_latency.0.len(),
                write_bytes: totals.write_bytes,
                write_latency_ms: totals.write_latency.summarize(),
                read_bytes: totals.read_bytes + totals.scan_bytes,
                read_latency_ms: totals.read_latency.summarize(),
                error_count: totals.error_count,
                metrics: totals.compute_metric_means(),
                disk_used_bytes: self.disk_usage.range(..end).next_back().map(|(_, &bytes)| bytes),
            });
        }
        &time_series[first_index..]
    }

    pub fn finish(mut self) -> Report {
        self.close_seconds(Timestamp::MAX);
        let duration_seconds = self.start.map_or(0.0, |start| (self.end - start).as_secs_f64());
        let compute_rate = |count: u64| count as f64 / duration_seconds.max(f64::EPSILON);
        let summarize_interval = |(&index, totals): (&u32, &Totals)| {
            let duration = self.interval_plan?.duration;
            Some(totals.summarize_interval(self.start? + duration * index, duration))
        };
        let intervals = self.intervals.iter().filter_map(summarize_interval).collect();
        let Self { totals, phases, .. } = self;
        Report {
            start_unix_ms: self.start.unwrap_or_default().0 / 1000,
            duration_seconds,
            write_count: totals.write_latency.0.len(),
            writes_per_second: compute_rate(totals.write_latency.0.len()),
            hot_file_writes_per_second: compute_rate(totals.hot_file_write_count),
            write_bytes_per_second: compute_rate(totals.write_bytes),
            write_latency_ms: totals.write_latency.summarize(),
            orphan_count: totals.orphan_count,
            reads_per_second: compute_rate(totals.read_latency.0.len()),
            read_latency_ms: totals.read_latency.summarize(),
            read_bytes_per_second: compute_rate(totals.read_bytes + totals.scan_bytes),
            scan_bytes_per_second: compute_rate(totals.scan_bytes),
            phase_latency_ms: phases
                .into_iter()
                .map(|(name, phase)| (name, phase.summarize()))
                .collect(),
            metrics: totals.compute_metric_means(),
            intervals,
            ..self.report
        }
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::Version;

    use super::*;
    use crate::operation::Change;

    fn create_commit(due_ms: u64, end_ms: u64, is_measured: bool) -> Operation {
        let (due, end) = (Timestamp(due_ms * 1000), Timestamp(end_ms * 1000));
        let outcome =
            Outcome::Committed { version: Version(1), change: Change::Truncate { size: 0 } };
        Operation { file_index: 0, due, start: end, end, is_measured, outcome }
    }

    #[test]
    fn an_operation_counts_in_the_interval_in_which_it_was_due() {
        let mut statistics =
            Statistics::new(Some(IntervalPlan { duration: Duration::from_secs(2), count: 2 }));
        statistics.set_start(Timestamp(1_000_000));
        for (due_ms, end_ms) in [(1000, 1001), (2900, 3400), (3100, 3102), (5001, 5002)] {
            statistics.add_operation(&create_commit(due_ms, end_ms, true));
        }
        let describe_interval = |interval: &Interval| {
            let max_latency_ms = interval.write_latency_ms.max as u64;
            (interval.start_unix_ms, interval.writes_per_second, max_latency_ms)
        };
        let actual: Vec<_> = statistics.finish().intervals.iter().map(describe_interval).collect();
        assert_eq!(actual, [(1000, 1.0, 500), (3000, 1.0, 2)]);
    }

    #[test]
    fn stall_counts_from_the_due_time_and_leaves_empty_seconds() {
        let mut statistics = Statistics::default();
        statistics.set_start(Timestamp(1_000_000));
        statistics.add_operation(&create_commit(0, 1100, false));
        statistics.add_operation(&create_commit(1200, 1201, true));
        assert_eq!(statistics.close_seconds(Timestamp(2_000_000)).len(), 1);
        statistics.add_operation(&create_commit(2000, 3500, true));
        let report = statistics.finish();
        let counts: Vec<u64> = report.time_series.iter().map(|sample| sample.write_count).collect();
        assert_eq!(counts, [1, 0, 1]);
        assert_eq!(report.writes_per_second, 0.8);
        assert!((1500.0..1502.0).contains(&report.write_latency_ms.max));
    }
}
