//! Reads of a file that has too many possible contents to enumerate.

use piecelog_check::*;
use piecelog_proto::Version;

use crate::builder::*;

/// Version 12 has the letters `a` to `l` in any order.
fn create_ambiguous_history() -> History {
    let appends = ('a'..='l').map(|letter| create_append(&letter.to_string()));
    appends.fold(History::default(), History::with_unknown)
}

#[test]
fn a_lost_or_torn_acknowledged_write_violates_p2() {
    let history = create_ambiguous_history()
        .with_success(create_write(1, "XXXX"), 13)
        .with_success(create_write(2, "Y"), 14)
        .with_success(Call::Truncate { size: 4 }, 15)
        .push(create_append("Z"), Outcome::Ok(Reply::with_size(Version(16), 5)));
    history.clone().with_read(Selector::Latest, 16, "aXYXZ").assert_violations(&[]);
    for text in ["aXXXZ", "abYXZ", "aXYdZ", "aXYXX", "aXYX"] {
        history.clone().with_read(Selector::Latest, 16, text).assert_violations(&[Promise::P2]);
    }
}

#[test]
fn different_reads_of_one_version_violate_p2() {
    let history = create_ambiguous_history().with_unknown(create_write(2, "X")).push(
        Call::Read { selector: Selector::Latest, offset: 1, length: 2 },
        Outcome::Ok(Reply { data: encode_text("bc"), ..Version(12).into() }),
    );
    let add_read = |version, text| history.clone().with_read(Selector::Latest, version, text);
    add_read(12, "abcdefghijkl").assert_violations(&[]);
    add_read(13, "abXdefghijkl").assert_violations(&[]);
    add_read(12, "acbdefghijkl").assert_violations(&[Promise::P2]);
}

#[test]
fn a_read_that_shows_the_order_of_the_writes_is_verified() {
    let history = create_ambiguous_history().with_read(Selector::Latest, 12, "lkabjicdhgef");
    let report = check_history(&history.0, &CheckOptions::default());
    assert!(report.is_success(), "{report}");
}

fn check_unwritten_byte() -> CheckReport {
    let history = create_ambiguous_history().with_read(Selector::Latest, 12, "abcdefghijkX");
    check_history(&history.0, &CheckOptions::default())
}

#[test]
fn a_history_with_bytes_that_no_client_wrote_does_not_pass() {
    let report = check_unwritten_byte();
    assert!(!report.is_success() && !report.to_string().contains("passed"), "{report}");
}

#[test]
fn bytes_that_no_unknown_write_explains_are_a_violation() {
    let violation_count = check_unwritten_byte().violation_count;
    assert!(violation_count > 0, "the checker missed bytes that no client wrote");
}
