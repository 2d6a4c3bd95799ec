//! `status`.

mod load;

use std::cmp::Reverse;

use anyhow::{Result, ensure};
use clap::Args;
use piecelog_admin::{
    ClusterLoad, ClusterStatus, DataUsage, FileUsage, Health, NodeStatus, RaftGroupStatus,
    SiteStatus, collect_cluster_status, collect_data_usage, collect_load,
};
use piecelog_client::Client;
use piecelog_proto::GroupId;
use piecelog_proto::cluster::NodeState;
use piecelog_proto::log::space::SpaceUsage;
use serde::Serialize;

use crate::arguments::GlobalOptions;
use crate::output::{escape_control_characters, format_size, format_table};

/// The text lists this many files and held versions. The JSON has more.
const MAX_USAGE_ROW_COUNT: usize = 10;

#[derive(Args)]
pub struct StatusCommand {
    /// Exit with 1 unless the cluster is healthy
    #[arg(long)]
    check: bool,
    /// Omit the load, and what holds the data, which takes a scan of every index; use this for frequent polls
    #[arg(long)]
    brief: bool,
}

#[derive(Serialize)]
struct StatusReport<'a> {
    #[serde(flatten)]
    status: &'a ClusterStatus,
    data_usage: Option<DataUsage>,
    load: Option<ClusterLoad>,
}

impl StatusCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        ensure!(
            client.router().pool().get_restricted_token_id().is_none(),
            "status requires a token without paths and without a UID"
        );
        let status = collect_cluster_status(client).await;
        let load = if self.brief { None } else { Some(collect_load(client, &status).await) };
        let data_usage =
            if self.brief { None } else { Some(collect_data_usage(client, &status).await) };
        let mut sections = vec![
            format_summary(&status),
            format_nodes(&status.nodes),
            format_raft_groups(&status.raft_groups),
            format_totals(&status),
        ];
        if !status.sites.is_empty() {
            sections.insert(1, format_sites(&status.sites));
        }
        if status.nodes.iter().any(|node| !node.is_up) {
            sections.push("The totals and backlogs omit the nodes that are down.".to_owned());
        }
        sections.extend(load.iter().flat_map(load::format_load));
        if let Some(usage) = &data_usage {
            sections.extend([format_file_usage(usage), format_held_versions(&usage.files)]);
        }
        let printed = options.print_report(
            &StatusReport { status: &status, data_usage, load },
            sections.join("\n\n"),
        );
        ensure!(
            !self.check || status.health == Health::Healthy,
            "the cluster is {}",
            status.health
        );
        printed
    }
}

fn format_summary(status: &ClusterStatus) -> String {
    let mut summary = format!(
        "The cluster is {}: {} of {} nodes are up.",
        status.health,
        status.nodes.iter().filter(|node| node.is_up).count(),
        status.nodes.iter().filter(|node| !node.state.is_lost()).count(),
    );
    let problems = status.problems.iter().chain(&status.risks);
    summary.extend(problems.map(|problem| format!("\n- {}", escape_control_characters(problem))));
    summary
}

fn format_sites(sites: &[SiteStatus]) -> String {
    let rows = sites.iter().map(|site| {
        let node_counts = format!("{} of {}", site.up_node_count, site.node_count);
        let survival = if site.is_loss_survivable { "survived" } else { "not survived" };
        [site.name.clone(), site.state.to_string(), node_counts, survival.to_owned()]
    });
    format_table(["SITE", "STATE", ">NODES UP", "ITS LOSS IS"], rows)
}

fn format_nodes(nodes: &[NodeStatus]) -> String {
    let rows = nodes.iter().map(|node| {
        let roles = match (node.roles.storage, node.roles.log) {
            (true, true) => "storage,log",
            (true, false) => "storage",
            (false, _) => "log",
        };
        let state = match (node.state, node.is_up) {
            (NodeState::Lost | NodeState::Removed, _) => "lost",
            (_, false) => "down",
            (NodeState::Active, true) => "up",
            (_, true) => "draining",
        };
        let [pieces, used, free] = node.storage.as_ref().map_or_else(Default::default, |storage| {
            let (used, free) = (format_size(storage.used_bytes), format_size(storage.free_bytes));
            [storage.piece_count.to_string(), used, free]
        });
        let NodeStatus { name, address, failure_domain, site, .. } = node;
        let domain =
            site.as_ref().map_or(failure_domain.clone(), |site| format!("{site}/{failure_domain}"));
        [name, address, roles, &domain, state, &pieces, &used, &free].map(str::to_owned)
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
                [files, leases, pins, format_known_size(log.get_retained_bytes())]
            });
        [name, leader, group.term.to_string(), members, files, leases, pins, retained]
    });
    let headers =
        ["GROUP", "LEADER", ">TERM", ">MEMBERS", ">FILES", ">LEASES", ">PINS", ">RETAINED"];
    format_table(headers, rows)
}

fn format_known_size(byte_count: Option<u64>) -> String {
    byte_count.map_or_else(|| "unknown".to_owned(), format_size)
}

fn format_totals(status: &ClusterStatus) -> String {
    let space = &status.space;
    format!(
        "Data:    {} retained, {} awaiting reclamation (one copy)\n\
         Disks:   {} used, {} free, in {} storage groups ({} coded)\n\
         Backlog: {} pieces to repair, {} to compact, {} to seal\n\
         Index:   {} of memory, {} of data sealed, {}",
        format_known_size(space.retained_bytes),
        format_known_size(space.awaiting_reclamation_bytes),
        format_size(space.used_bytes),
        format_size(space.free_bytes),
        status.storage_groups.len(),
        status.storage_groups.iter().filter(|group| group.scheme.is_coded()).count(),
        status.repair_backlog_count,
        format_size(status.compaction_backlog_bytes),
        format_size(status.seal_backlog_bytes),
        format_size(status.sum_logs(|log| log.index_bytes)),
        format_size(status.sealed_bytes),
        format_index_growth(status.index_full_seconds),
    )
}

fn format_index_growth(full_seconds: Option<u64>) -> String {
    let time = match full_seconds {
        None => return "not growing".to_owned(),
        Some(seconds @ ..7200) => format!("{} minutes", seconds / 60),
        Some(seconds @ ..172_800) => format!("{} hours", seconds / 3600),
        Some(seconds) => format!("{} days", seconds / 86_400),
    };
    format!("full in {time} at the recent growth")
}

fn format_file_name(file: &FileUsage) -> String {
    match &file.path.path {
        Some(path) => path.clone(),
        None if file.path.is_removed => format!("removed file {}", file.file_id),
        None => format!("file {} (unknown path)", file.file_id),
    }
}

fn format_file_usage(data_usage: &DataUsage) -> String {
    let format_row = |name, usage: SpaceUsage| {
        let [visible, history, tagged, pinned, trash] = [
            usage.visible_bytes,
            usage.history_bytes,
            usage.tagged_bytes,
            usage.pinned_bytes,
            usage.trash_bytes,
        ]
        .map(format_size);
        [name, visible, history, tagged, pinned, trash]
    };
    let total_name = if data_usage.is_complete { "all files" } else { "all available files" };
    let total_row = format_row(total_name.to_owned(), data_usage.total);
    let files = data_usage.files.iter().take(MAX_USAGE_ROW_COUNT);
    let rows = files.map(|file| format_row(format_file_name(file), file.usage)).chain([total_row]);
    format_table(["FILE", ">VISIBLE", ">HISTORY", ">TAGGED", ">PINNED", ">TRASH"], rows)
}

fn format_held_versions(files: &[FileUsage]) -> String {
    let versions =
        files.iter().flat_map(|file| file.held_versions.iter().map(move |held| (file, held)));
    let mut versions = Vec::from_iter(versions);
    versions.sort_by_key(|(_, held)| Reverse(held.held_bytes));
    let rows = versions.into_iter().take(MAX_USAGE_ROW_COUNT).map(|(file, held)| {
        let name = format!("{}@{}", format_file_name(file), held.version);
        [name, format_size(held.held_bytes), held.holders.join(", ")]
    });
    format_table(["VERSION", ">HOLDS", "HELD BY"], rows)
}
