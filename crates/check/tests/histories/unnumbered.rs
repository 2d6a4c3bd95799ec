//! Calls that return no version number, as those through the mount do.

use piecelog_check::*;
use piecelog_proto::Version;
use rand::prelude::*;

use crate::builder::*;

impl History {
    fn with_unnumbered(self, call: Call) -> Self {
        self.push(call, Outcome::Unnumbered(Reply::default()))
    }

    fn with_unnumbered_read(self, text: &str) -> Self {
        let reply = Reply { data: encode_text(text), ..Reply::default() };
        self.push(create_read(Selector::Latest), Outcome::Unnumbered(reply))
    }

    fn with_start(self, start_us: u64) -> Self {
        self.edit_last(|operation| operation.start_us = start_us)
    }
}

#[test]
fn write_creates_exactly_one_version_during_its_call() {
    let history = create_history().with_unnumbered(create_write(0, "cc"));
    history.assert_violations(&[]);
    for (version, text, expected) in [
        (3, "ccbbb", &[][..]),
        (2, "aabbb", &[Promise::P1]),
        (3, "cabbb", &[Promise::P2]),
        (4, "ccbbb", &[Promise::P4]),
    ] {
        history.clone().with_read(Selector::Latest, version, text).assert_violations(expected);
    }
    let early = create_history().with_read(Selector::Latest, 3, "ccbbb");
    early.with_unnumbered(create_write(0, "cc")).assert_violations(&[Promise::P4]);
}

#[test]
fn unknown_write_cannot_take_the_version_of_an_acknowledged_one() {
    let history =
        create_history().with_unknown(create_write(0, "x")).with_unnumbered(create_write(1, "c"));
    for (version, text, expected) in
        [(3, "acbbb", &[][..]), (4, "xcbbb", &[]), (3, "xabbb", &[Promise::P4])]
    {
        history.clone().with_read(Selector::Latest, version, text).assert_violations(expected);
    }
}

#[test]
fn writes_apply_in_real_time_order() {
    let ordered =
        create_history().with_unnumbered(create_append("c")).with_unnumbered(create_append("d"));
    let concurrent = ordered.clone().with_start(3400);
    ordered.clone().with_read(Selector::Latest, 4, "aabbbcd").assert_violations(&[]);
    ordered.with_read(Selector::Latest, 4, "aabbbdc").assert_violations(&[Promise::P2]);
    concurrent.with_read(Selector::Latest, 4, "aabbbdc").assert_violations(&[]);
}

#[test]
fn read_returns_a_version_that_was_the_latest_during_its_call() {
    let read_text = |text, start_us| {
        let history = create_history().with_unnumbered_read(text).with_start(start_us);
        history.with_success(create_write(0, "c"), 3)
    };
    read_text("aabbb", 3000).assert_violations(&[]);
    read_text("aaaa", 2400).assert_violations(&[]);
    for (text, start_us) in [("aaaa", 3000), ("aaba", 2400), ("cabbb", 3000)] {
        read_text(text, start_us).assert_violations(&[Promise::P2]);
    }
}

#[test]
fn reads_do_not_go_back_while_a_write_runs() {
    let read_texts = |first, second| {
        let history = create_history().with_unnumbered_read(first).with_unnumbered_read(second);
        let history = history.with_unnumbered(create_write(0, "c")).with_start(2600);
        history.with_read(Selector::Latest, 3, "cabbb")
    };
    read_texts("aabbb", "cabbb").assert_violations(&[]);
    read_texts("cabbb", "aabbb").assert_violations(&[Promise::P2]);
}

#[test]
fn calls_after_the_last_numbered_one_are_checked() {
    let history = History::default().with_unnumbered(create_write(0, "a"));
    history.clone().with_unnumbered_read("a").assert_violations(&[]);
    history.with_unnumbered_read("").assert_violations(&[Promise::P4]);
}

#[test]
fn two_lock_holders_cannot_append_at_the_same_offset() {
    let append_at = |offset: u64| {
        let create_outcome = |size| Outcome::Unnumbered(Reply::with_size(Version(0), size));
        create_history()
            .push(create_append("c"), create_outcome(6))
            .push(create_append("d"), create_outcome(offset + 1))
            .with_success(create_write(0, "e"), 5)
    };
    append_at(6).assert_violations(&[]);
    append_at(5).assert_violations(&[Promise::P4]);
}

#[test]
fn conditions_and_fences_apply_to_unnumbered_writes() {
    let history = create_history().with_unnumbered(create_write(0, "c"));
    for (offset, expected) in [(1, &[][..]), (0, &[Promise::ConditionalWrite])] {
        let ranges = vec![(offset, encode_text("d"))];
        let call = Call::Write { ranges, if_unchanged_since: Some(2) };
        history.clone().with_success(call, 4).assert_violations(expected);
    }
    let history = create_history()
        .with_success(Call::Restore { version: 1, fence: true }, 3)
        .with_unnumbered(create_write(0, "c"));
    for (opened_us, expected) in [(3600, &[][..]), (2600, &[Promise::Fencing])] {
        let history = history.clone().edit_last(|operation| operation.opened_us = opened_us);
        history.assert_violations(expected);
    }
}

#[test]
fn isolation_of_a_recorder_covers_its_clients() {
    let isolate_clock = |clock| {
        create_history()
            .with_entry(Entry::RecorderIsolation { clock, start_us: 3000, end_us: 9000 })
            .with_unnumbered_read("aabbb")
    };
    isolate_clock(1).assert_violations(&[]);
    isolate_clock(0).assert_violations(&[Promise::P5]);
}

#[test]
fn verification_of_unnumbered_calls_resumes_after_too_many_states() {
    let add_append =
        |history: History, letter: char| history.with_unknown(create_append(&letter.to_string()));
    let history = "abcdefghijkl"
        .chars()
        .fold(History::default(), add_append)
        // This write hides the order of the appends from the read.
        .with_unnumbered(create_write(0, "abcdefghijklm"))
        .with_read(Selector::Latest, 13, "abcdefghijklm")
        .with_unnumbered(Call::Truncate { size: 1 });
    let report = check_history(&history.0, &CheckOptions::default());
    assert_eq!((report.violation_count, report.unverified_write_count), (0, 1));
    history.with_read(Selector::Latest, 14, "ab").assert_violations(&[Promise::P4]);
}

#[test]
fn wrong_read_that_blocks_a_later_write_is_named() {
    let history = create_history()
        .with_unnumbered_read("wrong")
        .with_unnumbered(create_write(0, "c"))
        .with_read(Selector::Latest, 3, "cabbb");
    let report = check_history(&history.0, &CheckOptions::default());
    assert!(report.violations[0].message.contains("3000..3500"), "{report}");
}

/// Returns a correct history of overlapping calls.
fn generate_history(seed: u64) -> History {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (mut history, mut text, mut version) = (create_history(), "aabbb".to_owned(), 2);
    for letter in ('c'..='n').map(String::from) {
        if rng.random() {
            let offset = rng.random_range(0..text.len());
            text.replace_range(offset..=offset, &letter);
            version += 1;
            let call = create_write(offset as u64, &letter);
            history = match rng.random_range(0..4) {
                0 => history.with_success(call, version),
                1 => history.with_unknown(call),
                _ => history.with_unnumbered(call),
            };
        } else if rng.random_ratio(1, 4) {
            history = history.with_read(Selector::Latest, version, &text);
        } else {
            history = history.with_unnumbered_read(&text);
        }
        history = history.edit_last(|operation| {
            let mut generate_delay_us = || rng.random_range(0..6000) * rng.random_range(0..2u64);
            operation.start_us = operation.start_us.saturating_sub(generate_delay_us());
            operation.end_us += generate_delay_us();
        });
    }
    history.with_read(Selector::Latest, version, &text)
}

#[test]
fn every_wrong_read_among_overlapping_calls_is_named() {
    let mut failures = Vec::new();
    for seed in 0..10_000 {
        let history = generate_history(seed);
        history.assert_violations(&[]);
        for index in 0..history.0.len() {
            let mut entries = history.0.clone();
            let Entry::Operation(operation) = &mut entries[index] else { continue };
            let (Call::Read { .. }, Outcome::Unnumbered(reply)) =
                (&operation.call, &mut operation.outcome)
            else {
                continue;
            };
            reply.data = encode_text("wrong");
            let description = operation.to_string();
            let report = check_history(&entries, &CheckOptions::default());
            let Violation { promise, message } = &report.violations[0];
            let is_named = message.contains(&description);
            if !is_named || !matches!(promise, Promise::P2 | Promise::P4) {
                failures.push((seed, *promise, is_named));
            }
        }
    }
    assert_eq!(failures, []);
}
