//! Records removals and renames, also those that a token was denied, and changes of directory tags.

use piecelog_proto::access::Caller;
use piecelog_proto::audit::{AuditRecord, MAX_ROOT_AUDIT_BYTES};
use piecelog_proto::directory_tags::TreeKey;
use piecelog_proto::namespace::{ChangeOptions, Location, NamespaceChange};
use piecelog_proto::quota::QuotaLimits;
use piecelog_proto::trash::TrashPolicy;
use piecelog_proto::{ErrorKind, InodeId, Result};

use crate::Namespace;
use crate::tree::ChangeContext;

impl Namespace {
    /// Any command of the root group may call this.
    pub fn add_audit_record(&mut self, record: AuditRecord) {
        self.audit.add_record(record, MAX_ROOT_AUDIT_BYTES);
    }

    pub(crate) fn audit_directory_tag(
        &mut self,
        caller: Option<&Caller>,
        (action, tag): (&str, String),
        TreeKey { directory, version }: TreeKey,
        context: ChangeContext,
    ) {
        let Some(caller) = caller else { return };
        let path = self.tree.find_path(directory).map_or("/".into(), |path| path.as_str().into());
        let record =
            AuditRecord::new(caller, context.unix_ms, action, format!("{tag}: version {version}"));
        self.add_audit_record(AuditRecord { path: Some(path), ..record });
    }

    /// Describes `change` by the paths that it names before it is applied.
    pub(crate) fn draft_audit_records(
        &self,
        change: &NamespaceChange,
        options: &ChangeOptions,
        unix_ms: u64,
    ) -> Vec<AuditRecord> {
        let Some(caller) = &options.caller else { return Vec::new() };
        let draft = |action, location: &Location, target: Option<&Location>| AuditRecord {
            path: Some(self.tree.describe_entry(location).into()),
            target: target.map(|target| self.tree.describe_entry(target).into()),
            file: self
                .tree
                .get_entry_inode(location)
                .ok()
                .and_then(|inode| Some(inode.get_file()?.id)),
            ..AuditRecord::new(caller, unix_ms, action, "")
        };
        match change {
            // A client cancels a change with this one, which always fails.
            NamespaceChange::Remove { location } if *location == InodeId::ROOT.into() => Vec::new(),
            NamespaceChange::Remove { location } => vec![draft("rm", location, None)],
            NamespaceChange::RemoveTree { location } => vec![draft("rm -r", location, None)],
            NamespaceChange::RestoreFile { file, target } => {
                vec![AuditRecord { file: Some(file.id), ..draft("trash restore", target, None) }]
            }
            NamespaceChange::EmptyTrash { path, removals } => {
                let record = AuditRecord::new(
                    caller,
                    unix_ms,
                    "trash empty",
                    format!("{} files", removals.len()),
                );
                vec![AuditRecord { path: Some(path.as_str().into()), ..record }]
            }
            NamespaceChange::SetTrashPolicy { location, policy, .. } => {
                let detail = policy.map_or("--inherit".into(), describe_trash_policy);
                vec![AuditRecord { detail: detail.into(), ..draft("trash policy", location, None) }]
            }
            NamespaceChange::SetQuota { location, limits: Some(limits), .. } => {
                vec![AuditRecord {
                    detail: describe_quota_limits(limits).into(),
                    ..draft("quota set", location, None)
                }]
            }
            NamespaceChange::SetQuota { location, limits: None, .. } => {
                vec![draft("quota rm", location, None)]
            }
            NamespaceChange::Rename { source, target, replace } => {
                let [moved, replaced] =
                    [source, target].map(|location| self.tree.get_entry_inode(location).ok());
                let is_replacement = *replace && replaced.is_some() && replaced != moved;
                let replacement = is_replacement.then(|| draft("replace", target, None));
                replacement.into_iter().chain([draft("mv", source, Some(target))]).collect()
            }
            NamespaceChange::Exchange { source, target } => {
                vec![
                    draft("exchange", source, Some(target)),
                    draft("exchange", target, Some(source)),
                ]
            }
            NamespaceChange::CreateFile { .. }
            | NamespaceChange::CreateDirectory { .. }
            | NamespaceChange::CreateSymbolicLink { .. }
            | NamespaceChange::CreateSpecial { .. }
            | NamespaceChange::Link { .. }
            | NamespaceChange::CloneFile { .. }
            | NamespaceChange::SetAttributes { .. }
            | NamespaceChange::SetExtendedAttribute { .. }
            | NamespaceChange::LinkBackup { .. } => Vec::new(),
        }
    }

    /// Adds `drafts`, unless their change has failed for another reason than its permission.
    pub(crate) fn finish_audit_records<T>(&mut self, drafts: Vec<AuditRecord>, result: &Result<T>) {
        let is_denied =
            result.as_ref().is_err_and(|error| error.kind == ErrorKind::PermissionDenied);
        if is_denied || result.is_ok() {
            drafts
                .into_iter()
                .for_each(|draft| self.add_audit_record(AuditRecord { is_denied, ..draft }));
        }
    }
}

fn describe_trash_policy(TrashPolicy { retention, all_files }: TrashPolicy) -> String {
    format!(
        "--retention {retention:?} {}",
        if all_files { "--all-files" } else { "--tagged-files" }
    )
}

fn describe_quota_limits(QuotaLimits { max_bytes, max_files }: &QuotaLimits) -> String {
    let bytes = max_bytes.map(|byte_count| format!("--bytes {byte_count}"));
    let files = max_files.map(|file_count| format!("--files {file_count}"));
    Vec::from_iter(bytes.into_iter().chain(files)).join(" ")
}
