//! Records restores, and changes of tags and of retention, under the caller of their lease.

use piecelog_proto::audit::{AuditLog, AuditRecord, MAX_LOG_AUDIT_BYTES, describe_new_tag};
use piecelog_proto::log::{Change, Commit, VersionSelector};
use piecelog_proto::publication::{
    AddTag, JoinCollectiveTag, RemoveTag, SetRetention, VersionAction, VersionChange,
};

use super::LogState;
use crate::{Command, Output};

const RETENTION_ACTION: &str = "retention";

impl LogState {
    pub fn audit_log(&self) -> &AuditLog {
        &self.audit
    }

    /// Returns `None` for a command that leaves no record, and for the repetition of a request.
    pub(super) fn draft_audit_record(&self, command: &Command) -> Option<AuditRecord> {
        let (header, file, (action, detail)) = match command {
            Command::Commit(Commit {
                header,
                file,
                change: Change::Restore { selector, fence },
                ..
            }) => (header, file, describe_restore(selector, *fence)),
            Command::BoundedChange {
                change: VersionChange { header, file, selector, action, .. },
                ..
            } => {
                let description = match action {
                    VersionAction::AddTag(tag) => describe_new_tag(tag),
                    VersionAction::Restore { fence } => describe_restore(selector, *fence),
                };
                (header, file, description)
            }
            Command::AddTag(AddTag { header, file, tag, .. })
            | Command::JoinCollectiveTag(JoinCollectiveTag { header, file, tag, .. }) => {
                (header, file, describe_new_tag(tag))
            }
            Command::RemoveTag(RemoveTag { header, file, name, .. }) => {
                (header, file, ("tag rm", name.clone()))
            }
            Command::SetRetention(SetRetention { header, file, window, history_bytes, .. }) => {
                let window = window.map(|window| format!("window {window:?}"));
                let size = history_bytes.map(|bytes| format!("history size {bytes}"));
                let detail = Vec::from_iter(window.into_iter().chain(size)).join(", ");
                (header, file, (RETENTION_ACTION, detail))
            }
            _ => return None,
        };
        let caller = self.context.leases.get(header.lease.id)?.caller.as_ref()?;
        let record = AuditRecord::new(caller, self.context.clock.unix_ms, action, detail);
        let is_new = self.find_response(header.lease.id, header.sequence).is_none();
        is_new.then_some(AuditRecord { file: Some(file.id), ..record })
    }

    /// Adds `draft` if `output` shows that its command has taken effect.
    pub(super) fn finish_audit_record(&mut self, mut draft: AuditRecord, output: Output) {
        match output {
            Output::Tagged(version) => {
                draft.detail = format!("{}: version {version}", draft.detail).into()
            }
            Output::Committed(result) => {
                draft.detail = format!("{}: new version {}", draft.detail, result.version).into();
            }
            Output::Done if *draft.action == *RETENTION_ACTION => {}
            _ => return,
        }
        self.audit.add_record(draft, MAX_LOG_AUDIT_BYTES);
    }
}

fn describe_restore(selector: &VersionSelector, fence: bool) -> (&'static str, String) {
    let selector = match selector {
        VersionSelector::Latest => "the latest version".into(),
        VersionSelector::Number(version) => format!("@{version}"),
        VersionSelector::Tag(name) => format!("@{name}"),
    };
    ("restore", selector + if fence { " --fence" } else { "" })
}
