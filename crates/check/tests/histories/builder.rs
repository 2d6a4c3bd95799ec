//! Builds small histories.

use piecelog_check::*;
use piecelog_proto::{ErrorKind, Version};

/// Operations of client 1 on one file, one per millisecond and each 500 µs long.
#[derive(Clone, Default)]
pub struct History(pub Vec<Entry>);

impl History {
    pub fn push(mut self, call: Call, outcome: Outcome) -> Self {
        let start_us = 1000 * (self.0.len() as u64 + 1);
        self.0.push(Entry::Operation(Box::new(Operation {
            client: 1,
            interface: Interface::Rust,
            clock: 0,
            start_us,
            end_us: start_us + 500,
            path: "/file".to_owned(),
            opened_us: 0,
            is_final: false,
            call,
            outcome,
        })));
        self
    }

    pub fn edit_last(mut self, edit: impl FnOnce(&mut Operation)) -> Self {
        let Some(Entry::Operation(operation)) = self.0.last_mut() else { panic!("no operation") };
        edit(operation);
        self
    }

    pub fn on_path(self, path: &str) -> Self {
        self.edit_last(|operation| operation.path = path.to_owned())
    }

    pub fn with_entry(mut self, entry: Entry) -> Self {
        self.0.push(entry);
        self
    }

    pub fn with_success(self, call: Call, version: u64) -> Self {
        self.push(call, Outcome::Ok(Version(version).into()))
    }

    pub fn with_error(self, call: Call, kind: ErrorKind) -> Self {
        self.push(call, Outcome::Error { kind, message: String::new() })
    }

    pub fn with_unknown(self, call: Call) -> Self {
        self.with_error(call, ErrorKind::OutcomeUnknown)
    }

    pub fn with_read(self, selector: Selector, version: u64, text: &str) -> Self {
        self.push(
            create_read(selector),
            Outcome::Ok(Reply { data: encode_text(text), ..Version(version).into() }),
        )
    }

    #[track_caller]
    pub fn assert_violations(&self, expected: &[Promise]) {
        let history = parse_history(&format_history(&self.0)).expect("the history parses");
        let options = CheckOptions { clock_skew: std::time::Duration::ZERO, ..Default::default() };
        let report = check_history(&history, &options);
        let promises: Vec<_> =
            report.violations.iter().map(|violation| violation.promise).collect();
        assert_eq!(promises, expected, "{report}");
    }
}

pub fn encode_text(text: &str) -> Data {
    Data::from_bytes(text.as_bytes())
}

pub fn create_write(offset: u64, text: &str) -> Call {
    Call::Write { ranges: vec![(offset, encode_text(text))], if_unchanged_since: None }
}

pub fn create_append(text: &str) -> Call {
    Call::Append { data: encode_text(text) }
}

pub fn create_read(selector: Selector) -> Call {
    Call::Read { selector, offset: 0, length: 100 }
}

/// Version 1 is `aaaa` and version 2 is `aabbb`.
pub fn create_history() -> History {
    History::default()
        .with_success(create_write(0, "aaaa"), 1)
        .with_success(create_write(2, "bbb"), 2)
}
