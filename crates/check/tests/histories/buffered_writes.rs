//! Files with buffered writes, whose records have two bytes here.

use piecelog_check::*;

/// Returns the violated promises of consecutive steps. `write`, `append`, `sync` and `own-read` use one
/// buffered handle, and `direct` and `read` belong to another client.
fn check_steps(steps: &str) -> Vec<Promise> {
    let build_entry = |(index, step): (u64, &str)| {
        let (name, text) = step.split_once(' ').unwrap_or((step, ""));
        let data = Data::from_bytes(text.as_bytes());
        let read = Call::Read { selector: Selector::Latest, offset: 0, length: 8 };
        let (is_buffered, call, reply) = match name {
            "write" => (true, Call::BufferedWrite { offset: Some(0), data }, Reply::default()),
            "append" => (
                true,
                Call::BufferedWrite { offset: None, data },
                Reply { size: Some(4), ..Reply::default() },
            ),
            "sync" => (true, Call::Sync, Reply::default()),
            "direct" => (
                false,
                Call::Write { ranges: vec![(0, data)], if_unchanged_since: None },
                Reply::default(),
            ),
            _ => (name == "own-read", read, Reply { data, ..Reply::default() }),
        };
        Entry::Operation(Box::new(Operation {
            client: is_buffered.into(),
            interface: Interface::Rust,
            clock: 0,
            start_us: 10 * index,
            end_us: 10 * index + 5,
            path: "/file".to_owned(),
            opened_us: 0,
            is_final: false,
            call,
            outcome: if is_buffered { Outcome::Unnumbered(reply) } else { Outcome::Ok(reply) },
        }))
    };
    let history = Vec::from_iter((1..).zip(steps.split(", ")).map(build_entry));
    check_history(&history, &CheckOptions::default())
        .violations
        .iter()
        .map(|violation| violation.promise)
        .collect()
}

#[test]
fn write_may_be_lost_only_with_all_later_ones_of_its_handle() {
    for steps in [
        "write aa, read",
        "write aa, own-read aa, read",
        "write aa, append bb, read aa",
        "write aa, direct bb, sync, read bb",
        "write aa, append bb, sync, read aabb",
    ] {
        assert_eq!(check_steps(steps), [], "{steps}");
    }
    for (steps, promise) in [
        ("write aa, sync, read", Promise::P3),
        ("write aa, own-read", Promise::P3),
        ("write aa, read, sync", Promise::P3),
        ("write aa, read, read aa", Promise::P3),
        ("write aa, direct bb, read aa", Promise::P3),
        ("write aa, direct bb, own-read aa", Promise::P3),
        ("write aa, append bb, read \0\0bb", Promise::P3),
        ("write aa, write bb, read ab", Promise::P4),
        ("append aa, read aaaa", Promise::P4),
        ("read aa, write aa", Promise::P4),
        ("append aa, append bb, sync", Promise::P2),
        ("write aa, write b", Promise::P2),
    ] {
        assert_eq!(check_steps(steps).first(), Some(&promise), "{steps}");
    }
}
