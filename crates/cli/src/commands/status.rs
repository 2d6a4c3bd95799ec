//! `status`.

use anyhow::{Result, ensure};
use clap::Args;
use piecelog_admin::{ClusterStatus, Health, NodeStatus, RaftGroupStatus, collect_cluster_status};
use piecelog_client::Client;
use piecelog_proto::GroupId;
use piecelog_proto::cluster::NodeState;

use crate::arguments::GlobalOptions;
use crate::output::{escape_control_characters, format_size, format_table};

#[derive(Args)]
pub struct StatusCommand {
    /// Exit with 1 unless the cluster is healthy
    #[arg(long)]
    check: bool,
}

impl StatusCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let status = collect_cluster_status(client).await;
        let sections = [
            format_summary(&status),
            format_nodes(&status.nodes),
            format_raft_groups(&status.raft_groups),
            format_totals(&status),
        ];
        options.print_report(&status, sections.join("\n\n"))?;
        ensure!(
            !self.check || status.health == Health::Healthy,
            "the cluster is {}",
            status.health
        );
        Ok(())
    }
}

fn format_summary(status: &ClusterStatus) -> String {
    let mut summary = format!(
        "The cluster is {}: {} of {} nodes are up.",
        status.health,
        status.nodes.iter().filter(|node| node.is_up).count(),
        status.nodes.iter().filter(|node| node.state != NodeState::Lost).count(),
    );
    let problems = status.problems.iter();
    summary.extend(problems.map(|problem| format!("\n- {}", escape_control_characters(problem))));
    summary
}

fn format_nodes(nodes: &[NodeStatus]) -> String {
    let rows = nodes.iter().map(|node| {
        let roles = match (node.roles.storage, node.roles.log) {
            (true, true) => "storage,log",
            (true, false) => "storage",
            (false, _) => "log",
        };
        let state = match (node.state, node.is_up) {
            (NodeState::Lost, _) => "lost",
            (_, false) => "down",
            (NodeState::Active, true) => "up",
            (_, true) => "draining",
        };
        let [pieces, used, free] = node.storage.as_ref().map_or_else(Default::default, |storage| {
            let (used, free) = (format_size(storage.used_bytes), format_size(storage.free_bytes));
            [storage.piece_count.to_string(), used, free]
        });
        let NodeStatus { name, address, failure_domain, .. } = node;
        [name, address, roles, failure_domain, state, &pieces, &used, &free].map(str::to_owned)
    });
    format_table(["NODE", "ADDRESS", "ROLES", "DOMAIN", "STATE", ">PIECES", ">USED", ">FREE"], rows)
}

fn format_raft_groups(groups: &[RaftGroupStatus]) -> String {
    let rows = groups.iter().map(|group| {
        let name = match group.id {
            GroupId::ROOT => "root".to_owned(),
            id => format!("log {id}"),
        };
        let leader = group.leader.as_deref().unwrap_or("none").to_owned();
        let members = format!("{}/{}", group.available_member_count, group.members.len());
        let [files, leases, pins, retained] =
            group.log.as_ref().map_or_else(Default::default, |log| {
                let [files, leases, pins] =
                    [log.file_count, log.lease_count, log.pin_count].map(|count| count.to_string());
                [files, leases, pins, format_size(log.live_piece_bytes)]
            });
        [name, leader, group.term.to_string(), members, files, leases, pins, retained]
    });
    let headers =
        ["GROUP", "LEADER", ">TERM", ">MEMBERS", ">FILES", ">LEASES", ">PINS", ">RETAINED"];
    format_table(headers, rows)
}

fn format_totals(status: &ClusterStatus) -> String {
    let space = &status.space;
    format!(
        "Data:    {} retained\n\
         Disks:   {} used, {} free, in {} storage groups\n\
         Backlog: {} pieces to repair, {} to compact",
        format_size(space.retained_bytes),
        format_size(space.used_bytes),
        format_size(space.free_bytes),
        status.storage_groups.len(),
        status.repair_backlog_count,
        format_size(status.compaction_backlog_bytes),
    )
}
