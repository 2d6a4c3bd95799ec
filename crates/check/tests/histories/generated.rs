//! Random histories of one file in which most writes have unknown outcomes.

use piecelog_check::*;
use piecelog_proto::Version;
use rand::prelude::*;

use crate::builder::*;

const FILE_BYTES: u64 = 400;
const SEED_COUNT: u64 = 200;

fn generate_write(version_count: u64, rng: &mut SmallRng) -> Call {
    let generate_data = |rng: &mut SmallRng| Data::generate(rng.random_range(1..60), rng);
    match rng.random_range(0..40) {
        0 => Call::Restore { version: rng.random_range(0..version_count), fence: false },
        1 => Call::Replace { data: generate_data(rng) },
        2..5 => Call::Truncate { size: rng.random_range(0..FILE_BYTES) },
        5..12 => Call::Append { data: generate_data(rng) },
        _ => {
            let range_count = rng.random_range(1..3);
            let generate_range = |_| (rng.random_range(0..FILE_BYTES), generate_data(rng));
            let ranges = (0..range_count).map(generate_range).collect();
            Call::Write { ranges, if_unchanged_since: None }
        }
    }
}

fn apply_write(contents: &[Data], call: &Call) -> Data {
    let content = contents.last().expect("version 0 exists");
    match call {
        Call::Write { ranges, .. } => (ranges.iter())
            .fold(content.clone(), |content, (offset, data)| content.overwrite(*offset, data)),
        Call::Append { data } => content.overwrite(content.len(), data),
        Call::Truncate { size } => content.resize(*size),
        Call::Replace { data } => data.clone(),
        Call::Restore { version, .. } => contents[*version as usize].clone(),
        _ => panic!("{call:?} is no write"),
    }
}

/// Returns a correct history that ends with a read of the whole file. Before it, about 12 concurrent
/// writes have unknown outcomes, and half of them take effect.
fn generate_history(seed: u64) -> History {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (mut history, mut contents) = (History::default(), vec![Data::default()]);
    for index in 0..=24 {
        let version_count = contents.len() as u64;
        if index == 24 || rng.random_bool(0.1) {
            let offset = if index == 24 { 0 } else { rng.random_range(0..FILE_BYTES) };
            let length = if index == 24 { 1 << 20 } else { 50 };
            let data = contents[contents.len() - 1].slice(offset, length);
            let reply = Reply { data, ..Version(version_count - 1).into() };
            let call = Call::Read { selector: Selector::Latest, offset, length };
            history = history.push(call, Outcome::Ok(reply));
            continue;
        }
        let call = generate_write(version_count, rng);
        let is_acknowledged = index < 8 || rng.random_bool(0.15);
        if is_acknowledged || rng.random() {
            contents.push(apply_write(&contents, &call));
        }
        history = if is_acknowledged {
            history.with_success(call, version_count)
        } else {
            history.with_unknown(call).edit_last(|write| write.end_us = 25_000)
        };
    }
    history
}

fn check_seeds(edit: impl Fn(History) -> History) -> Vec<CheckReport> {
    let check_seed = |seed| check_history(&edit(generate_history(seed)).0, &Default::default());
    (0..SEED_COUNT).map(check_seed).collect()
}

#[test]
fn correct_histories_have_no_violation_and_most_pass() {
    let reports = check_seeds(|history| history);
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation_count, 0, "seed {seed}: {report}");
    }
    let success_count = reports.iter().filter(|report| report.is_success()).count();
    assert!(success_count >= reports.len() * 9 / 10, "only {success_count} histories pass");
}

#[test]
fn a_byte_that_no_client_wrote_never_passes_and_is_mostly_a_violation() {
    let reports = check_seeds(|history| {
        history.edit_last(|read| {
            let Outcome::Ok(reply) = &mut read.outcome else { panic!("the read has failed") };
            // No payload has a byte above 250.
            reply.data = reply.data.overwrite(reply.data.len() / 2, &Data::from_bytes(&[255]));
        })
    });
    assert!(!reports.iter().any(CheckReport::is_success));
    let violation_count = reports.iter().filter(|report| report.violation_count > 0).count();
    assert!(violation_count >= reports.len() * 19 / 20, "only {violation_count} are violations");
}
