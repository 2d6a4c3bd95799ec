//! Checks the bytes and sizes that operations returned (P2, P4), by a replay of each file.

use super::CheckOptions;
use super::file_history::FileHistory;
use super::replay::{Replay, SavedContents, get_reference};
use crate::{CheckReport, Violation};

pub fn check_contents(files: &[FileHistory], options: &CheckOptions, report: &mut CheckReport) {
    let operations = files.iter().flat_map(|file| &file.operations);
    let mut saved: SavedContents =
        operations.filter_map(|&operation| Some((get_reference(operation)?, Vec::new()))).collect();
    // A clone is replayed after its source.
    let mut files: Vec<_> = files.iter().collect();
    files.sort_by_key(|file| file.find_clone().map(|clone| clone.start_us));
    for file in files {
        // A write rarely takes effect long after its call has returned, so the first attempt
        // leaves those candidates out.
        let mut findings = Replay::new(file, options, &mut saved, false).run();
        if !findings.violations.is_empty() {
            findings = Replay::new(file, options, &mut saved, true).run();
            report.delayed_write_file_count += u64::from(findings.violations.is_empty());
        }
        report.verified_read_count += findings.verified_read_count;
        report.unverified_read_count += findings.unverified_read_count;
        report.unverified_write_count += findings.unverified_write_count;
        for Violation { promise, message } in findings.violations {
            report.add_violation(promise, message);
        }
    }
}
