//! The audit log: who has removed, renamed, restored, tagged or administered what.
//!
//! Each Raft group has its own log in its replicated state, and adds a record with the command that
//! makes the change.

mod log;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::log::{AuditKey, AuditLog};
use crate::access::Caller;
use crate::publication::NewTag;
use crate::{FileId, GroupId, define_methods};

define_methods! {
    142, Admin: ListRootAudit => AuditPage;
    143, Admin: ListLogAudit => AuditPage;
    144, Node: AddAuditRecord => ();
}

/// The limits of [`AuditRecord::count_bytes`] in the root group, and in each log group.
pub const MAX_ROOT_AUDIT_BYTES: u64 = 32 << 20;
pub const MAX_LOG_AUDIT_BYTES: u64 = 8 << 20;
/// The memory of a record without its text.
const RECORD_BYTES: usize = 200;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRecord {
    pub unix_ms: u64,
    pub token: Arc<str>,
    pub machine: Arc<str>,
    /// Named like the command of the CLI, such as `rm` or `tag add`.
    pub action: Box<str>,
    /// A log group knows only `file`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub path: Option<Box<str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub target: Option<Box<str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file: Option<FileId>,
    /// The further arguments, such as the name of a tag.
    #[serde(default, skip_serializing_if = "str::is_empty")]
    pub detail: Box<str>,
    /// Whether the token lacked the permission, so that nothing has changed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_denied: bool,
}

impl AuditRecord {
    pub fn new(caller: &Caller, unix_ms: u64, action: &str, detail: impl Into<Box<str>>) -> Self {
        let (token, machine) = (caller.token_name.clone(), caller.machine.clone());
        Self {
            unix_ms,
            token,
            machine,
            action: action.into(),
            detail: detail.into(),
            ..Self::default()
        }
    }

    pub fn count_bytes(&self) -> u64 {
        let paths = [&self.path, &self.target].map(|path| path.as_deref().unwrap_or_default());
        let texts = [&*self.token, &*self.machine, &*self.action, &*self.detail];
        (RECORD_BYTES + texts.iter().chain(&paths).map(|text| text.len()).sum::<usize>()) as u64
    }
}

/// Returns the action and the detail of the record of a new tag.
pub fn describe_new_tag(NewTag { name, ttl, replace }: &NewTag) -> (&'static str, String) {
    let ttl = ttl.map(|ttl| format!(" --ttl {ttl:?}")).unwrap_or_default();
    ("tag add", format!("{name}{ttl}{}", if *replace { " --replace" } else { "" }))
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AuditQuery {
    pub since_unix_ms: u64,
    /// The `next_start` of the previous page.
    pub start: Option<AuditKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRootAudit(pub AuditQuery);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLogAudit(pub GroupId, pub AuditQuery);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditPage {
    /// Each with its sequence number, which orders the records of one group.
    pub records: Vec<(u64, Arc<AuditRecord>)>,
    /// `None` on the last page.
    pub next_start: Option<AuditKey>,
    /// The time of the newest record that the limit has displaced.
    pub discarded_unix_ms: Option<u64>,
}

/// Records in the root group an administrative request that another group or a node has served.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddAuditRecord(pub AuditRecord);
