//! Logged commands must keep their effect, or a replay could refer to pieces that are reclaimed.
//!
//! The archive holds the first 400 commands of about 100 of these tests at the feature levels 0 to 3,
//! and the snapshots that the last release of format 3 built from them. Never regenerate it.

use std::process;

use bytes::Bytes;
use minicbor::data::Token;
use piecelog_history::{Command, HistoryOptions, LogState};
use piecelog_legacy::ValueKind;
use piecelog_proto::FORMAT_VERSION;
use piecelog_proto::codec::compact;
use serde::Deserialize;

use crate::harness::GROUP;

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases/97b0e16.tar.xz");
const TRACE_COUNT: usize = 105;

#[derive(Deserialize)]
struct Trace {
    name: String,
    options: RecordedOptions,
    /// Each part of the log, and the snapshot that follows it.
    parts: Vec<(Bytes, Bytes)>,
}

/// Declares the recorded fields of [`HistoryOptions`], in their recorded order.
macro_rules! define_recorded_options {
    ($($field:ident: $type:ty),*) => {
        #[derive(Deserialize)]
        struct RecordedOptions { $($field: $type),* }

        impl RecordedOptions {
            fn create_state(&self) -> LogState {
                let mut options = HistoryOptions::default();
                $(options.$field = self.$field;)*
                LogState::new(GROUP, options)
            }
        }
    };
}

define_recorded_options!(
    block_bytes: u32, result_retention: std::time::Duration, max_lease_count: usize,
    max_results_per_lease: usize, max_settled_ranges: usize, max_index_bytes: u64,
    max_unpacked_entries: u64, death_queue_length: u64, maintenance_budget: usize,
    max_command_units: usize, max_step_entries: usize, max_analysis_rows: u32,
    max_rewind_entries: usize, max_plan_runs: usize, pack_bytes: usize, max_inline_bytes: u64
);

/// Returns the snapshot of a replica that restores the snapshot after `restored_count` parts of
/// `trace`, replays the others, and is then migrated.
fn migrate_replica(trace: &Trace, restored_count: usize) -> Vec<u8> {
    let mut state = trace.options.create_state();
    let (restored, replayed) = trace.parts.split_at(restored_count);
    if let Some((_, snapshot)) = restored.last() {
        state.restore_chunk(snapshot).expect(&trace.name);
        state.validate_snapshot().expect(&trace.name);
    }
    for mut commands in replayed.iter().map(|(commands, _)| &commands[..]) {
        while !commands.is_empty() {
            _ = state.apply(ValueKind::LogCommand.take_record(&mut commands).expect(&trace.name));
        }
    }
    state.apply(Command::RaiseFeatureLevel { level: FORMAT_VERSION }).unwrap();
    // The packing of index entries is not replicated, and a restored snapshot normalizes it.
    let mut copy = trace.options.create_state();
    state.create_snapshot().for_each(|chunk| copy.restore_chunk(&chunk).unwrap());
    copy.create_snapshot().flatten().collect()
}

/// Omits the messages of stored errors, which a release may reword.
fn list_tokens(snapshot: &[u8]) -> Vec<Token<'_>> {
    let mut tokens = Vec::new();
    let mut input = minicbor::decode::Tokenizer::new(snapshot).map(Result::unwrap);
    while let Some(token) = input.next() {
        if token == Token::String("message") {
            input.next();
        }
        tokens.push(token);
    }
    tokens
}

#[test]
fn replayed_and_restored_replicas_of_a_release_migrate_to_the_same_state() {
    let output = process::Command::new("tar").args(["-xJOf", ARCHIVE]).output().unwrap();
    let (mut input, mut trace_count) = (&output.stdout[..], 0);
    while !input.is_empty() {
        let trace: Trace = compact::take(&mut input).unwrap();
        let expected = migrate_replica(&trace, trace.parts.len());
        let expected = list_tokens(&expected);
        for restored_count in 0..trace.parts.len() {
            let actual = migrate_replica(&trace, restored_count);
            let actual = list_tokens(&actual);
            let index =
                actual.iter().zip(&expected).take_while(|(left, right)| left == right).count();
            let show_difference = |tokens: &[Token]| {
                format!("{:?}", &tokens[index.saturating_sub(8)..tokens.len().min(index + 2)])
            };
            assert!(
                actual == expected,
                "{}: the replay gives {}, but the release's snapshot {}",
                trace.name,
                show_difference(&actual),
                show_difference(&expected)
            );
        }
        trace_count += 1;
    }
    assert_eq!(trace_count, TRACE_COUNT);
}
