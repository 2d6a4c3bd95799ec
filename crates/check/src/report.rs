//! The result of checking a history.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::Interface;

const MAX_LISTED_VIOLATIONS: usize = 20;

/// The promises of `docs/concepts/guarantees.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// An acknowledged write survives.
    P1,
    /// Each file has one order of versions, and a read returns exactly one of them.
    P2,
    /// A read of the latest version is current, and no client goes back in time.
    P3,
    /// An unacknowledged write appears whole, at most once, or not at all.
    P4,
    /// A minority accepts no write and answers no read of the latest version.
    P5,
    /// Versions stay readable while they are pinned or within the retention policy.
    Retention,
    /// A conditional write fails if, and only if, a later write touched its bytes.
    ConditionalWrite,
    /// A fencing restore stops the writes of older handles, and nothing else does.
    Fencing,
    /// Changes of paths and tags take effect once, and at one instant.
    Naming,
    /// An error has a cause.
    Errors,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct InterfaceCounts {
    pub operation_count: u64,
    /// The writes and the reads that succeeded.
    pub write_count: u64,
    pub read_count: u64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct CheckReport {
    pub operation_count: u64,
    pub acknowledged_write_count: u64,
    pub unknown_write_count: u64,
    pub verified_read_count: u64,
    /// Reads for which too many unknown outcomes had to be considered together.
    pub unverified_read_count: u64,
    /// Unnumbered writes whose versions were not searched for, for the same reason.
    pub unverified_write_count: u64,
    /// Versions that only a write that took effect after its call can explain, and for which too
    /// many such writes had to be considered.
    pub undecided_version_count: u64,
    /// Reads that reached their timeout on real machines without an injected fault.
    pub timed_out_read_count: u64,
    pub interface_counts: BTreeMap<Interface, InterfaceCounts>,
    /// Operations that ran entirely while their client was cut off from the majority.
    pub isolated_operation_count: u64,
    /// For each call, how often it succeeded (`Ok`) and how often it failed with each error kind.
    pub outcome_counts: BTreeMap<&'static str, BTreeMap<String, u64>>,
    pub violation_count: u64,
    /// The first violations.
    pub violations: Vec<Violation>,
}

impl CheckReport {
    /// Whether every call was verified, and none violates a promise.
    pub fn is_success(&self) -> bool {
        self.violation_count == 0
            && self.unverified_read_count == 0
            && self.unverified_write_count == 0
            && self.undecided_version_count == 0
    }

    /// Whether the check found no violation, but cannot exclude one.
    pub fn is_inconclusive(&self) -> bool {
        self.violation_count == 0 && !self.is_success()
    }

    pub(crate) fn add_violation(&mut self, promise: Promise, message: String) {
        self.violation_count += 1;
        if self.violations.len() < MAX_LISTED_VIOLATIONS {
            self.violations.push(Violation { promise, message });
        }
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "operations: {} ({} while isolated)",
            self.operation_count, self.isolated_operation_count
        )?;
        for (call, counts) in &self.outcome_counts {
            let counts: Vec<_> =
                counts.iter().map(|(kind, count)| format!("{count} {kind}")).collect();
            writeln!(formatter, "  {call}: {}", counts.join(", "))?;
        }
        for (interface, counts) in &self.interface_counts {
            writeln!(
                formatter,
                "{interface:?}: {} operations, {} successful writes, {} successful reads",
                counts.operation_count, counts.write_count, counts.read_count
            )?;
        }
        writeln!(
            formatter,
            "writes: {} acknowledged, {} with unknown outcomes, {} not verified",
            self.acknowledged_write_count, self.unknown_write_count, self.unverified_write_count
        )?;
        writeln!(
            formatter,
            "reads: {} verified, {} not verified",
            self.verified_read_count, self.unverified_read_count
        )?;
        writeln!(formatter, "undecided versions: {}", self.undecided_version_count)?;
        writeln!(formatter, "timed-out reads without a fault: {}", self.timed_out_read_count)?;
        let result = match (self.is_success(), self.is_inconclusive()) {
            (true, _) => "passed",
            (_, true) => "inconclusive",
            _ => "failed",
        };
        writeln!(formatter, "result: {result}")?;
        write!(formatter, "violations: {}", self.violation_count)?;
        self.violations.iter().try_for_each(|Violation { promise, message }| {
            write!(formatter, "\n  {promise:?}: {message}")
        })
    }
}
