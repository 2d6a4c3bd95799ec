//! The history format: one JSON entry per line, in any order. Times are in microseconds.

use std::fmt;

use piecelog_proto::{ErrorKind, Version};
use serde::{Deserialize, Serialize};

use crate::Data;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    Operation(Box<Operation>),
    /// During this interval, `client` could reach no node that could reach a majority.
    Isolation {
        client: u64,
        start_us: u64,
        end_us: u64,
    },
    /// An isolation of all clients that use `clock`.
    RecorderIsolation {
        clock: u32,
        start_us: u64,
        end_us: u64,
    },
    /// During this interval on `clock`, the cluster had recovered and no fault was injected.
    FaultFree {
        clock: u32,
        start_us: u64,
        end_us: u64,
    },
    /// Like `FaultFree`, on real machines, whose load can delay a read beyond the clients' timeout
    /// `timeout_us`. A failure that this does not explain is a violation.
    NoInjectedFault {
        clock: u32,
        start_us: u64,
        end_us: u64,
        #[serde(default)]
        timeout_us: Option<u64>,
    },
    /// The cluster's settings, which replace those of the `CheckOptions`.
    Settings {
        retention_us: u64,
        history_bytes: u64,
        lease_timeout_us: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    pub client: u64,
    #[serde(default)]
    pub interface: Interface,
    /// Times of the same clock compare exactly, and others only beyond the clock skew.
    #[serde(default)]
    pub clock: u32,
    pub start_us: u64,
    pub end_us: u64,
    pub path: String,
    /// When the file handle had been opened, which also identifies it within the client.
    #[serde(default)]
    pub opened_us: u64,
    /// Whether all faults had ended or the timeout outlasted them, so that the cluster had to answer.
    #[serde(default)]
    pub is_final: bool,
    pub call: Call,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Interface {
    #[default]
    Rust,
    Python,
    Mount,
    Http,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    /// A plain, vectored, strided or transactional write of `(offset, data)` pairs, in order.
    Write {
        ranges: Vec<(u64, Data)>,
        if_unchanged_since: Option<u64>,
    },
    Append {
        data: Data,
    },
    /// A write through write-back, at `offset` or else at the end of the file. It may be lost until a
    /// later `Sync` of its handle succeeds.
    BufferedWrite {
        offset: Option<u64>,
        data: Data,
    },
    Sync,
    Truncate {
        size: u64,
    },
    Replace {
        data: Data,
    },
    Restore {
        version: u64,
        fence: bool,
    },
    Read {
        selector: Selector,
        offset: u64,
        length: u64,
    },
    /// Any call that returns a version without its data, such as stat, pin or wait.
    Stat {
        selector: Selector,
    },
    /// One event of a watch of the latest version.
    Watch {
        min_version: u64,
    },
    /// One entry of the list of retained versions.
    Log {
        selector: Selector,
    },
    /// Changes the file's retention policy.
    SetRetention {
        retention_us: u64,
        history_bytes: u64,
    },
    /// The reply's version is `new_version`.
    Diff {
        old_version: u64,
        new_version: u64,
    },
    /// Adds a tag under a name that the file never had. A collective tag has one call per rank.
    AddTag {
        name: String,
        selector: Selector,
        ttl_us: Option<u64>,
    },
    RemoveTag {
        name: String,
    },
    /// Creates a path that never existed.
    Create,
    /// Creates a path that never existed. Its version 1 has the content of the source.
    Clone {
        source: String,
        version: u64,
    },
    Lookup,
    /// Renames a file that is never written to a path that never existed.
    Rename {
        target: String,
    },
    Remove,
    /// Renames a file that is not in the history over `path`. No later call looks `path` up.
    RenameOver,
    /// Restores from the trash what an acknowledged `RenameOver` has replaced, and selects `tag` in it.
    LookupBackup {
        tag: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Selector {
    Latest,
    Stale,
    Version(u64),
    /// A version that the client has held a pin on since a request that started at `since_us`.
    Pinned {
        version: u64,
        since_us: u64,
    },
    Tag(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Ok(Reply),
    /// A commit, or a read or stat of the latest version, that succeeded and returned no version.
    Unnumbered(Reply),
    /// A call that never returned has the kind `OutcomeUnknown`.
    Error {
        kind: ErrorKind,
        message: String,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Reply {
    pub version: u64,
    /// The size of the file at `version`. For an append, that is its offset plus its length.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub size: Option<u64>,
    #[serde(skip_serializing_if = "Data::is_empty")]
    pub data: Data,
    /// The `(offset, length)` pairs of a diff.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ranges: Vec<(u64, u64)>,
}

impl Reply {
    pub fn with_size(version: Version, size: u64) -> Self {
        Self { size: Some(size), ..version.into() }
    }
}

impl From<Version> for Reply {
    fn from(version: Version) -> Self {
        Self { version: version.0, ..Self::default() }
    }
}

impl Call {
    /// Whether success creates a version.
    pub fn is_commit(&self) -> bool {
        matches!(
            self,
            Self::Write { .. }
                | Self::Append { .. }
                | Self::Truncate { .. }
                | Self::Replace { .. }
                | Self::Restore { .. }
        )
    }

    pub fn selector(&self) -> Option<&Selector> {
        match self {
            Self::Read { selector, .. }
            | Self::Stat { selector }
            | Self::Log { selector }
            | Self::AddTag { selector, .. } => Some(selector),
            _ => None,
        }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Self::Write { if_unchanged_since: None, .. } => "write",
            Self::Write { .. } => "conditional_write",
            Self::Append { .. } => "append",
            Self::BufferedWrite { .. } => "buffered_write",
            Self::Sync => "sync",
            Self::Truncate { .. } => "truncate",
            Self::Replace { .. } => "replace",
            Self::Restore { .. } => "restore",
            Self::Read { .. } => "read",
            Self::Stat { .. } => "stat",
            Self::Watch { .. } => "watch",
            Self::Log { .. } => "log",
            Self::SetRetention { .. } => "set_retention",
            Self::Diff { .. } => "diff",
            Self::AddTag { .. } => "add_tag",
            Self::RemoveTag { .. } => "remove_tag",
            Self::Create => "create",
            Self::Clone { .. } => "clone",
            Self::Lookup => "lookup",
            Self::Rename { .. } => "rename",
            Self::Remove => "remove",
            Self::RenameOver => "rename_over",
            Self::LookupBackup { .. } => "lookup_backup",
        }
    }
}

impl Operation {
    pub fn reply(&self) -> Option<&Reply> {
        match &self.outcome {
            Outcome::Ok(reply) | Outcome::Unnumbered(reply) => Some(reply),
            Outcome::Error { .. } => None,
        }
    }

    pub fn error_kind(&self) -> Option<ErrorKind> {
        match self.outcome {
            Outcome::Ok(_) | Outcome::Unnumbered(_) => None,
            Outcome::Error { kind, .. } => Some(kind),
        }
    }

    pub fn is_unknown(&self) -> bool {
        self.error_kind() == Some(ErrorKind::OutcomeUnknown)
    }

    pub fn may_have_effect(&self) -> bool {
        self.reply().is_some() || self.is_unknown()
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { client, interface, clock, start_us, end_us, path, call, .. } = self;
        write!(formatter, "[{interface:?} client {client}, ")?;
        write!(formatter, "{start_us}..{end_us} us on clock {clock}, ")?;
        write!(formatter, "{} {path:?}", call.name())?;
        if let Some(selector) = call.selector() {
            write!(formatter, " at {selector:?}")?;
        }
        match &self.outcome {
            Outcome::Ok(reply) => write!(formatter, " -> version {}]", reply.version),
            Outcome::Unnumbered(_) => write!(formatter, " -> success]"),
            Outcome::Error { kind, message } => write!(formatter, " -> {kind:?} {message:?}]"),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("line {line_number} is not a history entry: {error}")]
pub struct ParseError {
    line_number: usize,
    error: serde_json::Error,
}

pub fn parse_history(text: &str) -> Result<Vec<Entry>, ParseError> {
    let lines = text.trim_start_matches('\u{feff}').lines().zip(1..);
    lines
        .filter(|(line, _)| !line.trim().is_empty())
        .map(|(line, line_number)| {
            serde_json::from_str(line).map_err(|error| ParseError { line_number, error })
        })
        .collect()
}

pub fn format_history(history: &[Entry]) -> String {
    let format_entry =
        |entry| serde_json::to_string(entry).expect("an entry is serializable") + "\n";
    history.iter().map(format_entry).collect()
}
