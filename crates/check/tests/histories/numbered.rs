//! Calls that return a version number.

use piecelog_check::*;
use piecelog_proto::{ErrorKind, Version};

use crate::builder::*;

#[test]
fn lost_write_violates_p1() {
    let mark_final = |operation: &mut Operation| operation.is_final = true;
    create_history()
        .with_read(Selector::Latest, 2, "aabbb")
        .edit_last(mark_final)
        .assert_violations(&[]);
    create_history()
        .with_read(Selector::Latest, 1, "aaaa")
        .edit_last(mark_final)
        .assert_violations(&[Promise::P1]);
    create_history().with_success(create_write(0, "c"), 2).assert_violations(&[Promise::P1]);
    let unreadable =
        create_history().with_error(create_read(Selector::Latest), ErrorKind::Unavailable);
    unreadable.assert_violations(&[]);
    unreadable.edit_last(mark_final).assert_violations(&[Promise::P1]);
}

#[test]
fn wrong_content_violates_p2() {
    create_history().with_read(Selector::Version(1), 1, "aaaa").assert_violations(&[]);
    for text in ["aabab", "aabb", "aabbb\0", "aaaa"] {
        create_history().with_read(Selector::Latest, 2, text).assert_violations(&[Promise::P2]);
    }
    create_history().with_read(Selector::Version(1), 2, "aabbb").assert_violations(&[Promise::P2]);
}

#[test]
fn truncated_bytes_must_not_return() {
    let history = create_history()
        .with_success(Call::Truncate { size: 1 }, 3)
        .with_success(create_write(3, "c"), 4);
    history.clone().with_read(Selector::Latest, 4, "a\0\0c").assert_violations(&[]);
    history.with_read(Selector::Latest, 4, "aabc").assert_violations(&[Promise::P2]);
}

#[test]
fn wrong_append_offset_violates_p2() {
    let append_at = |offset: u64| {
        create_history()
            .push(create_append("c"), Outcome::Ok(Reply::with_size(Version(3), offset + 1)))
    };
    append_at(5).assert_violations(&[]);
    append_at(4).assert_violations(&[Promise::P2]);
}

#[test]
fn writes_against_real_time_order_violate_p2() {
    let history = History::default()
        .with_success(create_write(0, "a"), 2)
        .with_success(create_write(0, "b"), 1);
    history.assert_violations(&[Promise::P2]);
    history.edit_last(|operation| operation.start_us = 1400).assert_violations(&[]);
}

#[test]
fn stale_latest_version_violates_p3() {
    let history = create_history().with_read(Selector::Latest, 1, "aaaa");
    history.assert_violations(&[Promise::P3]);
    history.edit_last(|operation| operation.start_us = 2400).assert_violations(&[]);
    let report_missing = |version| {
        create_history()
            .with_error(create_read(Selector::Version(version)), ErrorKind::VersionNotFound)
    };
    report_missing(3).assert_violations(&[]);
    report_missing(2).assert_violations(&[Promise::P3]);
}

#[test]
fn clock_skew_applies_only_between_clocks() {
    let options =
        CheckOptions { clock_skew: std::time::Duration::from_millis(1), ..Default::default() };
    let history = create_history().with_read(Selector::Latest, 1, "aaaa");
    assert!(check_history(&history.0, &options).violation_count > 0);
    assert!(
        check_history(&history.edit_last(|operation| operation.clock = 1).0, &options).is_success()
    );
}

#[test]
fn stale_read_below_the_clients_own_version_violates_p3() {
    let history = create_history().with_read(Selector::Stale, 1, "aaaa");
    history.assert_violations(&[Promise::P3]);
    history.edit_last(|operation| operation.client = 2).assert_violations(&[]);
}

#[test]
fn unknown_writes_appear_whole_in_any_order_or_not_at_all() {
    let history =
        create_history().with_unknown(create_write(0, "ccc")).with_unknown(create_write(1, "dd"));
    for (version, text) in [(2, "aabbb"), (3, "cccbb"), (3, "addbb"), (4, "cddbb"), (4, "cccbb")] {
        history.clone().with_read(Selector::Latest, version, text).assert_violations(&[]);
    }
    for (version, text) in [(3, "cabbb"), (3, "cddbb"), (4, "addbb"), (5, "cccbb")] {
        history
            .clone()
            .with_read(Selector::Latest, version, text)
            .assert_violations(&[Promise::P4]);
    }
    let history = history.with_read(Selector::Latest, 3, "cccbb");
    history.with_read(Selector::Latest, 3, "addbb").assert_violations(&[Promise::P2]);
}

#[test]
fn unknown_write_may_apply_late_but_not_early() {
    let late =
        create_history().with_unknown(create_append("c")).with_success(create_append("d"), 3);
    late.with_read(Selector::Latest, 4, "aabbbdc").assert_violations(&[]);
    let early = create_history().with_read(Selector::Latest, 3, "aabbbc");
    early.with_unknown(create_append("c")).assert_violations(&[Promise::P4]);
}

#[test]
fn duplicated_append_and_applied_failure_violate_p4() {
    create_history().with_success(create_append("c"), 4).assert_violations(&[Promise::P4]);
    let history = create_history().with_error(create_write(0, "c"), ErrorKind::Unavailable);
    history.with_read(Selector::Latest, 3, "cabbb").assert_violations(&[Promise::P4]);
}

#[test]
fn verification_resumes_after_too_many_unknown_outcomes() {
    let text = "abcdefghijkl";
    let add_append =
        |history: History, letter: char| history.with_unknown(create_append(&letter.to_string()));
    // The write hides the order of the appends from the read.
    let history = (text.chars().fold(History::default(), add_append))
        .with_success(create_write(0, text), 13)
        .with_read(Selector::Latest, 13, text);
    let report = check_history(&history.0, &CheckOptions::default());
    assert_eq!((report.violation_count, report.unverified_read_count), (0, 1));
    history.with_read(Selector::Latest, 13, "bacdefghijkl").assert_violations(&[Promise::P2]);
}

#[test]
fn success_without_a_majority_violates_p5() {
    let history =
        create_history().with_entry(Entry::Isolation { client: 1, start_us: 3000, end_us: 9000 });
    history.clone().with_read(Selector::Stale, 2, "aabbb").assert_violations(&[]);
    history.clone().with_read(Selector::Latest, 2, "aabbb").assert_violations(&[Promise::P5]);
    history.with_success(create_write(0, "c"), 3).assert_violations(&[Promise::P5]);
}

#[test]
fn a_failed_read_without_a_fault_violates_p1() {
    for kind in [ErrorKind::Unavailable, ErrorKind::Corruption] {
        let fail_read = |clock, start_us, end_us| {
            let history = create_history().with_error(create_read(Selector::Latest), kind);
            history.with_entry(Entry::FaultFree { clock, start_us, end_us })
        };
        fail_read(0, 0, 9000).assert_violations(&[Promise::P1]);
        fail_read(0, 0, 2000).assert_violations(&[]);
        fail_read(0, 8000, 9000).assert_violations(&[]);
        fail_read(1, 0, 9000).assert_violations(&[]);
    }
}

/// Checks a read that fails from 3000 to 3500 µs and then succeeds, after `edit` of the failure. Its
/// timeout is 700 µs.
fn check_repeated_read(fault_start_us: u64, edit: impl FnOnce(&mut Operation)) -> CheckReport {
    let history = create_history()
        .with_error(create_read(Selector::Latest), ErrorKind::Unavailable)
        .edit_last(edit)
        .with_read(Selector::Latest, 2, "aabbb")
        .with_entry(Entry::NoInjectedFault {
            clock: 0,
            start_us: 0,
            end_us: fault_start_us,
            timeout_us: Some(700),
        });
    check_history(&history.0, &CheckOptions::default())
}

#[test]
fn a_failed_read_passes_only_with_an_injected_fault() {
    assert!(!check_repeated_read(9000, |_| {}).is_success());
    assert!(check_repeated_read(3200, |_| {}).is_success());
    assert!(check_repeated_read(9000, |read| read.interface = Interface::Mount).is_success());
    let message = "the call never returned".to_owned();
    let outcome = Outcome::Error { kind: ErrorKind::OutcomeUnknown, message };
    assert!(check_repeated_read(9000, |read| read.outcome = outcome).is_success());
}

#[test]
fn a_failed_read_on_real_machines_is_decided() {
    assert_eq!(check_repeated_read(9000, |_| {}).violation_count, 1);

    let report = check_repeated_read(9000, |read| read.end_us = 3700);
    assert!(report.is_success() && report.timed_out_read_count == 1, "{report}");

    let outcome = Outcome::Error { kind: ErrorKind::Corruption, message: String::new() };
    let report = check_repeated_read(9000, |read| (read.end_us, read.outcome) = (3700, outcome));
    assert_eq!(report.violation_count, 1);
}

#[test]
fn a_read_whose_timeout_outlasts_a_fault_must_succeed() {
    let report = check_repeated_read(3200, |read| (read.end_us, read.is_final) = (3700, true));
    assert_eq!(report.violation_count, 1);
}

#[test]
fn early_expiry_violates_retention() {
    let expire_version = |retention_us, history_bytes, lease_timeout_us| {
        let selector = Selector::Pinned { version: 1, since_us: 1600 };
        let history = create_history().with_error(create_read(selector), ErrorKind::VersionExpired);
        let history = history.with_read(Selector::Latest, 2, "aabbb");
        history.with_entry(Entry::Settings { retention_us, history_bytes, lease_timeout_us })
    };
    expire_version(1500, 4096, 1500).assert_violations(&[]);
    expire_version(1501, 4096, 1500).assert_violations(&[Promise::Retention]);
    expire_version(1500, 4097, 1500).assert_violations(&[Promise::Retention]);
    expire_version(1500, 4096, 1501).assert_violations(&[Promise::Retention]);
}

#[test]
fn conditional_write_fails_exactly_on_an_overlap() {
    let create_call = |offset| Call::Write {
        ranges: vec![(offset, encode_text("cc"))],
        if_unchanged_since: Some(1),
    };
    create_history().with_success(create_call(0), 3).assert_violations(&[]);
    create_history()
        .with_success(create_call(1), 3)
        .assert_violations(&[Promise::ConditionalWrite]);
    let reject_call = |offset| {
        create_history()
            .with_error(create_call(offset), ErrorKind::Conflict)
            .with_read(Selector::Latest, 2, "aabbb")
            .with_entry(Entry::Settings {
                retention_us: 9000,
                history_bytes: 0,
                lease_timeout_us: 0,
            })
    };
    reject_call(1).assert_violations(&[]);
    reject_call(0).assert_violations(&[Promise::ConditionalWrite]);
}

#[test]
fn restore_and_clone_have_the_content_of_their_source() {
    let restored = create_history().with_success(Call::Restore { version: 1, fence: false }, 3);
    let cloned = create_history()
        .with_success(Call::Clone { source: "/file".to_owned(), version: 1 }, 1)
        .on_path("/copy");
    for (text, expected) in [("aaaa", &[][..]), ("aabbb", &[Promise::P2])] {
        restored.clone().with_read(Selector::Latest, 3, text).assert_violations(expected);
        cloned
            .clone()
            .with_read(Selector::Latest, 1, text)
            .on_path("/copy")
            .assert_violations(expected);
    }
}

#[test]
fn diff_covers_every_changed_byte() {
    let return_ranges = |ranges| {
        let call = Call::Diff { old_version: 1, new_version: 2 };
        create_history().push(call, Outcome::Ok(Reply { ranges, ..Version(2).into() }))
    };
    return_ranges(vec![(1, 4)]).assert_violations(&[]);
    return_ranges(vec![(3, 2)]).assert_violations(&[Promise::P2]);
}

#[test]
fn write_through_an_older_handle_violates_fencing() {
    let history = create_history()
        .with_success(Call::Restore { version: 1, fence: true }, 3)
        .with_success(create_write(0, "c"), 4);
    history.assert_violations(&[]);
    history.clone().edit_last(|operation| operation.opened_us = 3600).assert_violations(&[]);
    history
        .edit_last(|operation| operation.opened_us = 2600)
        .assert_violations(&[Promise::Fencing]);
    create_history()
        .with_error(create_write(0, "c"), ErrorKind::Fenced)
        .assert_violations(&[Promise::Fencing]);
}

#[test]
fn paths_change_in_real_time_order() {
    let created = History::default().with_success(Call::Create, 0);
    created
        .clone()
        .with_error(Call::Remove, ErrorKind::NotFound)
        .assert_violations(&[Promise::Naming]);
    let renamed = created.with_success(Call::Rename { target: "/new".to_owned() }, 0);
    let found = renamed.clone().with_success(Call::Lookup, 0);
    let missing = renamed.with_error(Call::Lookup, ErrorKind::NotFound);
    found.assert_violations(&[Promise::Naming]);
    found.on_path("/new").assert_violations(&[]);
    missing.assert_violations(&[]);
    missing.on_path("/new").assert_violations(&[Promise::Naming]);
    History::default()
        .with_error(Call::Create, ErrorKind::AlreadyExists)
        .assert_violations(&[Promise::Errors]);
}

#[test]
fn tag_keeps_its_version_until_it_is_removed() {
    let (name, selector) = ("step".to_owned(), Selector::Tag("step".to_owned()));
    let history = create_history().with_success(
        Call::AddTag { name: name.clone(), selector: Selector::Version(1), ttl_us: None },
        1,
    );
    history.clone().with_read(selector.clone(), 1, "aaaa").assert_violations(&[]);
    history.clone().with_read(selector.clone(), 2, "aabbb").assert_violations(&[Promise::Naming]);
    let add_miss = |history: History| {
        history.with_error(create_read(selector.clone()), ErrorKind::VersionNotFound)
    };
    add_miss(history.clone()).assert_violations(&[Promise::Naming]);
    add_miss(history.with_unknown(Call::RemoveTag { name })).assert_violations(&[]);
}

#[test]
fn backup_has_exactly_the_tags_that_were_added() {
    let add_tag = Call::AddTag { name: "keep".into(), selector: Selector::Latest, ttl_us: None };
    let lookup = Call::LookupBackup { tag: "keep".into() };
    let tagged =
        History::default().with_success(add_tag.clone(), 0).with_success(Call::RenameOver, 0);
    tagged.clone().with_success(lookup.clone(), 0).assert_violations(&[]);
    tagged.with_error(lookup.clone(), ErrorKind::NotFound).assert_violations(&[Promise::Naming]);
    let refused = History::default()
        .with_success(Call::RenameOver, 0)
        .with_error(add_tag, ErrorKind::NotFound);
    refused.clone().with_error(lookup.clone(), ErrorKind::NotFound).assert_violations(&[]);
    refused.with_success(lookup, 0).assert_violations(&[Promise::Naming]);
}

#[test]
fn edited_file_parses_and_a_bad_line_is_named() {
    let history = create_history().0;
    let text = format!("\u{feff}{}", format_history(&history).replace('\n', " \r\n\r\n"));
    assert_eq!(parse_history(&text).expect("the history parses"), history);
    let error = parse_history(&(text + "{}")).expect_err("line 5 is invalid");
    assert!(error.to_string().starts_with("line 5 "), "{error}");
}

#[test]
fn collective_tag_has_one_outcome_for_all_ranks() {
    let call = Call::AddTag { name: "step".to_owned(), selector: Selector::Latest, ttl_us: None };
    let history = create_history()
        .with_success(call.clone(), 2)
        .edit_last(|operation| operation.end_us = 4500);
    history.clone().with_success(call.clone(), 2).assert_violations(&[]);
    history.with_error(call, ErrorKind::WaitTimeout).assert_violations(&[Promise::Naming]);
}

#[test]
fn pin_survives_the_removal_of_its_file() {
    let selector = Selector::Pinned { version: 2, since_us: 2600 };
    let settings = Entry::Settings { retention_us: 0, history_bytes: 0, lease_timeout_us: 9000 };
    let history = create_history().with_entry(settings).with_success(Call::Remove, 0);
    history.clone().with_read(selector.clone(), 2, "aabbb").assert_violations(&[]);
    history
        .with_error(create_read(selector), ErrorKind::NotFound)
        .assert_violations(&[Promise::Retention]);
}

#[test]
fn expired_version_cannot_be_restored() {
    let history =
        create_history().with_error(create_read(Selector::Version(1)), ErrorKind::VersionExpired);
    history
        .with_success(Call::Restore { version: 1, fence: false }, 3)
        .assert_violations(&[Promise::Retention]);
}

#[test]
fn tag_lasts_for_its_ttl() {
    let lose_tag = |ttl_us| {
        let (name, selector) = ("step".to_owned(), Selector::Latest);
        let read = create_read(Selector::Tag(name.clone()));
        let history = create_history().with_success(Call::AddTag { name, selector, ttl_us }, 2);
        history.with_error(read, ErrorKind::VersionNotFound)
    };
    lose_tag(Some(1500)).assert_violations(&[]);
    lose_tag(Some(1501)).assert_violations(&[Promise::Naming]);
}

#[test]
fn watch_advances_through_existing_versions() {
    let return_version =
        |version| create_history().with_success(Call::Watch { min_version: 2 }, version);
    return_version(1).assert_violations(&[Promise::P2]);
    return_version(2).assert_violations(&[]);
    return_version(3).assert_violations(&[Promise::P4]);
}

#[test]
fn log_lists_retained_versions_with_their_sizes() {
    let call = Call::Log { selector: Selector::Version(1) };
    let list_size =
        |size| create_history().push(call.clone(), Outcome::Ok(Reply::with_size(Version(1), size)));
    list_size(4).assert_violations(&[]);
    list_size(5).assert_violations(&[Promise::P2]);
    let settings = Entry::Settings { retention_us: 9000, history_bytes: 0, lease_timeout_us: 0 };
    let omitted = create_history().with_error(call, ErrorKind::VersionExpired);
    omitted.with_entry(settings).assert_violations(&[Promise::Retention]);
}

#[test]
fn retention_of_a_file_replaces_that_of_the_cluster() {
    let expire_version = |retention_us| {
        History::default()
            .with_success(Call::SetRetention { retention_us, history_bytes: 0 }, 0)
            .with_success(create_write(0, "a"), 1)
            .with_error(create_read(Selector::Version(0)), ErrorKind::VersionExpired)
    };
    expire_version(1500).assert_violations(&[]);
    expire_version(1501).assert_violations(&[Promise::Retention]);
}
