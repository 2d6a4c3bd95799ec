//! Checks the bytes and sizes that operations returned (P2, P4), by a replay of each file.

use super::CheckOptions;
use super::file_history::FileHistory;
use super::replay::{Replay, SavedContents, get_reference};
use crate::{CheckReport, Violation};

/// A write rarely takes effect after its call has returned, so only a file that has violations
/// otherwise is replayed with each of these delays.
const RETRY_DELAYS_US: [u64; 3] = [10_000_000, 60_000_000, u64::MAX];

pub fn check_contents(files: &[FileHistory], options: &CheckOptions, report: &mut CheckReport) {
    let operations = files.iter().flat_map(|file| &file.operations);
    let mut saved: SavedContents =
        operations.filter_map(|&operation| Some((get_reference(operation)?, Vec::new()))).collect();
    // A clone is replayed after its source.
    let mut files: Vec<_> = files.iter().collect();
    files.sort_by_key(|file| file.find_clone().map(|clone| clone.start_us));
    for file in files {
        let mut findings = Replay::new(file, options, &mut saved, 0).run();
        let suspect_versions = std::mem::take(&mut findings.violated_versions);
        for max_delay_us in RETRY_DELAYS_US {
            if !findings.violations.is_empty() {
                findings = Replay::new(file, options, &mut saved, max_delay_us).run();
            }
        }
        if findings.violations.is_empty() {
            let versions = suspect_versions.intersection(&findings.unknown_versions);
            report.undecided_version_count += versions.count() as u64;
        }
        report.verified_read_count += findings.verified_read_count;
        report.unverified_read_count += findings.unverified_read_count;
        report.unverified_write_count += findings.unverified_write_count;
        for Violation { promise, message } in findings.violations {
            report.add_violation(promise, message);
        }
    }
}
