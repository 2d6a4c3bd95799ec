//! Checks the files that have buffered writes, which create no version of their own and may be lost.
//!
//! Each write of such a file fills one *record*: all have one length, and begin at a multiple of it.
//! A write is *durable* if it was direct, if a numbered read has returned it, or if its handle has
//! since synced or made a write that is durable. Every read must reflect each durable write that
//! preceded it, so a write that one read has missed can never appear later.

use std::collections::{BTreeMap, BTreeSet};

use super::CheckOptions;
use crate::{Call, CheckReport, Operation, Outcome, Promise};

struct Write<'a> {
    operation: &'a Operation,
    /// The index of its record, unless it is an append without a reply.
    record: Option<u64>,
    data: Vec<u8>,
    is_durable: bool,
}

struct BufferedHistory<'a> {
    options: &'a CheckOptions,
    record_bytes: u64,
    writes: Vec<Write<'a>>,
    /// The indexes of the writes by their data, and by their record.
    by_data: BTreeMap<Vec<u8>, Vec<usize>>,
    by_record: BTreeMap<u64, Vec<usize>>,
}

/// Removes the operations on files with buffered writes, to which the other checks do not apply.
pub fn extract_and_check_files(
    operations: &mut Vec<&Operation>,
    options: &CheckOptions,
    report: &mut CheckReport,
) {
    let record_sizes =
        BTreeMap::from_iter(operations.iter().filter_map(|&operation| match &operation.call {
            Call::BufferedWrite { data, .. } => Some((&operation.path, data.len().max(1))),
            _ => None,
        }));
    for (path, record_bytes) in record_sizes {
        let operations =
            Vec::from_iter(operations.extract_if(.., |operation| operation.path == *path));
        match BufferedHistory::new(&operations, record_bytes, options) {
            Ok(history) => history.check_operations(&operations, report),
            Err(operation) => {
                let message = format!("{operation} uses no whole records of {record_bytes} bytes");
                report.add_violation(Promise::P2, message);
            }
        }
    }
}

fn get_handle(operation: &Operation) -> (u64, u64) {
    (operation.client, operation.opened_us)
}

impl<'a> BufferedHistory<'a> {
    fn new(
        operations: &[&'a Operation],
        record_bytes: u64,
        options: &'a CheckOptions,
    ) -> Result<Self, &'a Operation> {
        let (writes, by_data, by_record) = Default::default();
        let mut history = Self { options, record_bytes, writes, by_data, by_record };
        for &operation in operations.iter().filter(|operation| operation.may_have_effect()) {
            let (offset, data) = match &operation.call {
                Call::BufferedWrite { offset, data } => (*offset, data),
                Call::Append { data } => (None, data),
                Call::Write { ranges, .. } if ranges.len() == 1 => {
                    (Some(ranges[0].0), &ranges[0].1)
                }
                Call::Read { offset, length, .. }
                    if offset % record_bytes != 0 || length % record_bytes != 0 =>
                {
                    return Err(operation);
                }
                call if call.is_commit() => return Err(operation),
                _ => continue,
            };
            let offset = offset.or_else(|| operation.reply()?.size?.checked_sub(record_bytes));
            if data.len() != record_bytes || offset.is_some_and(|offset| offset % record_bytes != 0)
            {
                return Err(operation);
            }
            let (index, record) =
                (history.writes.len(), offset.map(|offset| offset / record_bytes));
            history.by_data.entry(data.to_bytes()).or_default().push(index);
            record.inspect(|&record| history.by_record.entry(record).or_default().push(index));
            let is_durable = operation.call.is_commit() && operation.reply().is_some();
            history.writes.push(Write { operation, record, data: data.to_bytes(), is_durable });
        }
        Ok(history)
    }

    fn check_operations(mut self, operations: &[&Operation], report: &mut CheckReport) {
        self.mark_durable_writes(operations);
        for read in
            operations.iter().filter(|operation| matches!(operation.call, Call::Read { .. }))
        {
            match self.check_read(read) {
                Ok(()) => report.verified_read_count += u64::from(read.reply().is_some()),
                Err((promise, message)) => {
                    report.add_violation(promise, format!("{read} {message}"))
                }
            }
        }
        self.check_appends(report);
    }

    /// Returns the index and the content of each record that `read` has returned.
    fn split_records(&self, read: &Operation) -> Vec<(u64, Vec<u8>)> {
        let (Call::Read { offset, .. }, Some(reply)) = (&read.call, read.reply()) else {
            return Vec::new();
        };
        let data = reply.data.to_bytes();
        (offset / self.record_bytes..)
            .zip(data.chunks(self.record_bytes as usize).map(Vec::from))
            .collect()
    }

    /// Returns the indexes of the writes from which `read` can have `data` in `record`.
    fn list_sources(&self, read: &Operation, record: u64, data: &[u8]) -> Vec<usize> {
        let is_source = |&index: &usize| {
            let write = &self.writes[index];
            write.record.is_none_or(|other| other == record)
                && !self.options.precedes(read, write.operation)
        };
        self.by_data.get(data).into_iter().flatten().copied().filter(is_source).collect()
    }

    fn mark_durable_writes(&mut self, operations: &[&Operation]) {
        let mut durable_starts = BTreeMap::<_, u64>::new();
        let mut record_durability = |operation: &Operation| {
            let start_us = durable_starts.entry(get_handle(operation)).or_default();
            *start_us = operation.start_us.max(*start_us);
        };
        for &operation in operations {
            if operation.call == Call::Sync && operation.reply().is_some() {
                record_durability(operation);
            } else if matches!(operation.outcome, Outcome::Ok(_)) {
                for (record, data) in self.split_records(operation) {
                    if let [index] = self.list_sources(operation, record, &data)[..] {
                        record_durability(self.writes[index].operation);
                    }
                }
            }
        }
        for Write { operation, is_durable, .. } in &mut self.writes {
            let start_us = durable_starts.get(&get_handle(operation));
            *is_durable |= operation.reply().is_some() && start_us >= Some(&operation.start_us);
        }
    }

    fn check_read(&self, read: &Operation) -> Result<(), (Promise, String)> {
        let (Call::Read { offset, length, .. }, Some(_)) = (&read.call, read.reply()) else {
            return Ok(());
        };
        let contents = BTreeMap::from_iter(self.split_records(read));
        let range = offset / self.record_bytes..offset.saturating_add(*length) / self.record_bytes;
        let written = self.by_record.range(range).map(|(record, _)| record);
        for &record in BTreeSet::from_iter(written.chain(contents.keys())) {
            let data = contents.get(&record).filter(|data| {
                data.len() as u64 != self.record_bytes || data.iter().any(|&byte| byte != 0)
            });
            let sources =
                data.map(|data| self.list_sources(read, record, data)).unwrap_or_default();
            if data.is_some() && sources.is_empty() {
                return Err((
                    Promise::P4,
                    format!("has in record {record} what no write has stored there"),
                ));
            }
            let is_superseded = |source: &Write, write: &Write| {
                source.operation.reply().is_some()
                    && self.options.precedes(source.operation, write.operation)
            };
            let is_missing = |write: &&Write| {
                (write.is_durable
                    || get_handle(write.operation) == get_handle(read)
                        && write.operation.reply().is_some())
                    && data != Some(&write.data)
                    && self.options.precedes(write.operation, read)
                    && sources.iter().all(|&index| is_superseded(&self.writes[index], write))
            };
            let indexes = self.by_record.get(&record).into_iter().flatten();
            if let Some(write) = indexes.map(|&index| &self.writes[index]).find(is_missing) {
                return Err((Promise::P3, format!("lacks {} in record {record}", write.operation)));
            }
        }
        Ok(())
    }

    /// A durable append lies beyond every earlier write, and shares its record with no other append.
    fn check_appends(&self, report: &mut CheckReport) {
        let is_append = |write: &Write| {
            matches!(
                write.operation.call,
                Call::Append { .. } | Call::BufferedWrite { offset: None, .. }
            )
        };
        let durable = Vec::from_iter(
            self.writes.iter().filter(|write| write.is_durable && write.record.is_some()),
        );
        for &append in durable.iter().filter(|write| is_append(write)) {
            let is_conflict = |other: &&&Write| {
                other.record >= append.record
                    && self.options.precedes(other.operation, append.operation)
                    || other.record == append.record
                        && is_append(other)
                        && !std::ptr::eq(**other, append)
            };
            if let Some(other) = durable.iter().find(is_conflict) {
                let message =
                    format!("{} has not appended after {}", append.operation, other.operation);
                report.add_violation(Promise::P2, message);
            }
        }
    }
}
