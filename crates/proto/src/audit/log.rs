//! A bounded set of audit records.
//!
//! A full log discards the oldest record of the token whose records take the most space. No token can
//! therefore erase the records of a less active one.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};

use super::{AuditPage, AuditQuery, AuditRecord};

const MAX_PAGE_LENGTH: usize = 4096;

/// The name of the token, and the sequence number.
pub type AuditKey = (Arc<str>, u64);

/// A clone takes constant time. A snapshot consists of [`Self::iter_records`] and `discarded_unix_ms`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AuditLog {
    records: OrdMap<AuditKey, Arc<AuditRecord>>,
    token_bytes: OrdMap<Arc<str>, u64>,
    /// The items of `token_bytes`, by size.
    tokens_by_size: OrdSet<(u64, Arc<str>)>,
    total_bytes: u64,
    /// The newest record is never discarded, so this follows from `records`.
    last_sequence: u64,
    pub discarded_unix_ms: Option<u64>,
}

impl AuditLog {
    pub fn add_record(&mut self, record: AuditRecord, max_bytes: u64) {
        while self.total_bytes + record.count_bytes() > max_bytes && self.discard_record() {}
        self.restore_record(self.last_sequence.saturating_add(1), record.into());
    }

    /// Returns whether `record` is one of the last few of its token, as after a retry.
    pub fn contains_recent(&self, record: &AuditRecord) -> bool {
        let records =
            self.records.range((record.token.clone(), 0)..=(record.token.clone(), u64::MAX));
        records.rev().take(64).any(|(_, other)| **other == *record)
    }

    pub fn restore_record(&mut self, sequence: u64, record: Arc<AuditRecord>) {
        self.last_sequence = self.last_sequence.max(sequence);
        self.add_bytes(&record.token, record.count_bytes() as i64);
        self.records.insert((record.token.clone(), sequence), record);
    }

    /// Takes constant time until the iterator is first used.
    pub fn iter_records(&self) -> impl Iterator<Item = (u64, Arc<AuditRecord>)> + use<> {
        let records = std::iter::once(self.records.clone()).flatten();
        records.map(|((_, sequence), record)| (sequence, record))
    }

    pub fn list_page(&self, AuditQuery { since_unix_ms, start }: AuditQuery) -> AuditPage {
        let records = self.records.range(start.unwrap_or_default()..);
        let mut records = records.filter(|(_, record)| record.unix_ms >= since_unix_ms);
        let page = records.by_ref().take(MAX_PAGE_LENGTH);
        AuditPage {
            records: page.map(|((_, sequence), record)| (*sequence, record.clone())).collect(),
            next_start: records.next().map(|(key, _)| key.clone()),
            discarded_unix_ms: self.discarded_unix_ms,
        }
    }

    /// Returns false if the log is empty.
    fn discard_record(&mut self) -> bool {
        let Some((_, token)) = self.tokens_by_size.get_max().cloned() else { return false };
        let oldest = self.records.range((token.clone(), 0)..).next();
        let Some((key, record)) = oldest.map(|(key, record)| (key.clone(), record.clone())) else {
            return false;
        };
        self.records.remove(&key);
        self.add_bytes(&record.token, -(record.count_bytes() as i64));
        self.discarded_unix_ms = self.discarded_unix_ms.max(Some(record.unix_ms));
        true
    }

    fn add_bytes(&mut self, token: &Arc<str>, byte_count: i64) {
        let old_bytes = self.token_bytes.remove(token).unwrap_or(0);
        self.tokens_by_size.remove(&(old_bytes, token.clone()));
        self.total_bytes = self.total_bytes.saturating_add_signed(byte_count);
        if let new_bytes @ 1.. = old_bytes.saturating_add_signed(byte_count) {
            self.token_bytes.insert(token.clone(), new_bytes);
            self.tokens_by_size.insert((new_bytes, token.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_displaces_only_its_own_records_and_a_snapshot_restores_the_rest() {
        let build_record = |token: &str, unix_ms| AuditRecord {
            unix_ms,
            token: token.into(),
            ..Default::default()
        };
        let (mut log, max_bytes) = (AuditLog::default(), 5000 * build_record("a", 0).count_bytes());
        log.add_record(build_record("b", 0), max_bytes);
        (1..=6000).for_each(|unix_ms| log.add_record(build_record("a", unix_ms), max_bytes));

        let first_page = log.list_page(AuditQuery::default());
        let last_page =
            log.list_page(AuditQuery { since_unix_ms: 0, start: first_page.next_start });
        let records = first_page.records.iter().chain(&last_page.records);
        assert!(records.map(|(_, record)| record.unix_ms).eq((1002..=6000).chain([0])));
        assert_eq!((last_page.next_start, last_page.discarded_unix_ms), (None, Some(1001)));
        assert_eq!(
            log.list_page(AuditQuery { since_unix_ms: 5991, start: None }).records.len(),
            10
        );

        let mut restored =
            AuditLog { discarded_unix_ms: log.discarded_unix_ms, ..Default::default() };
        log.iter_records().for_each(|(sequence, record)| restored.restore_record(sequence, record));
        assert!(restored == log);
    }
}
