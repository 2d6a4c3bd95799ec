//! Records administrative commands, and serves the audit log of the root group.

use std::sync::Arc;

use piecelog_proto::audit::{AddAuditRecord, AuditRecord, ListRootAudit};
use piecelog_proto::cluster::ClusterSettings;
use piecelog_proto::membership::{AdminChange, ChangeNode, NodeChange, TokenInfo};
use piecelog_rpc::{Peer, Router};

use super::RootService;
use super::machine::RootCommand;

impl RootService {
    pub(super) fn register_audit_requests(self: &Arc<Self>, router: &mut Router) {
        router.add_async_handler(self, |service, ListRootAudit(query)| async move {
            let log = service.query_latest(|state| state.namespace.audit.clone()).await?;
            Ok(service.context.environment.run_blocking(move || log.list_page(query)).await)
        });
        router.add_async_handler(self, |service, AddAuditRecord(record)| async move {
            service.execute_command(RootCommand::Audited { record, command: None }).await.map(drop)
        });
    }

    /// Makes `command` leave an audit record, if a client has requested it.
    pub(super) fn audit_command(
        &self,
        peer: &Peer,
        (action, detail): (&str, String),
        command: RootCommand,
    ) -> RootCommand {
        let Some(caller) = peer.get_caller() else { return command };
        let record =
            AuditRecord::new(caller, self.context.environment.get_unix_ms(), action, detail);
        RootCommand::Audited { record, command: Some(command.into()) }
    }

    /// Returns the action and the detail of an audit record.
    pub(super) fn describe_admin_change(&self, change: &AdminChange) -> (&'static str, String) {
        let map = self.context.cluster_router.get_map();
        match change {
            AdminChange::Node(ChangeNode { node, change }) => {
                let action = match change {
                    NodeChange::Drain | NodeChange::DrainFailedDisks => "node drain",
                    NodeChange::Activate | NodeChange::ActivateRecoveredDisks => {
                        "node drain --cancel"
                    }
                    NodeChange::Remove => "node remove",
                    NodeChange::DeclareLost => "node remove --lost",
                };
                (action, map.nodes.get(node).map_or(node.to_string(), |info| info.name.clone()))
            }
            AdminChange::Settings(request) => {
                ("settings", list_changed_fields(&map.settings, &request.settings))
            }
            AdminChange::Revocation(request) => ("token revoke", request.name.clone()),
        }
    }
}

pub(super) fn describe_new_token(token: &TokenInfo) -> (&'static str, String) {
    let mut detail = format!("{} --role {}", token.name, token.role);
    if let Some(scope) = &token.scope {
        detail.extend(scope.paths.iter().map(|path| format!(" --path {path}")));
        if let Some(user) = &scope.user {
            detail += &format!(" --uid {}", user.user_id);
            detail.extend(user.group_ids.iter().map(|group_id| format!(" --gid {group_id}")));
        }
    }
    ("token create", detail)
}

/// The pretty form of `Debug` has one line per field.
fn list_changed_fields(old: &ClusterSettings, new: &ClusterSettings) -> String {
    let [old, new] = [old, new].map(|settings| format!("{settings:#?}"));
    let lines = new.lines().filter(|&line| !old.lines().any(|old_line| old_line == line));
    Vec::from_iter(lines.map(|line| line.trim().trim_end_matches(','))).join(", ")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_record_names_only_the_changed_settings() {
        let old = ClusterSettings::default();
        let new = ClusterSettings { lease_timeout: Duration::from_secs(7), ..old };
        assert_eq!(list_changed_fields(&old, &new), "lease_timeout: 7s");
    }
}
