//! Checks the names, settings and roles that operators supply.

use std::collections::BTreeSet;
use std::time::Duration;

use piecelog_proto::cluster::{
    ClusterMap, ClusterSettings, MAX_VOTER_COUNT, MIN_VOTER_COUNT, NodeInfo, NodeRoles,
    REPLICA_COUNT,
};
use piecelog_proto::limits::MAX_NAME_BYTES;
use piecelog_proto::{NodeId, Result, require};

use crate::voter_placement::compute_min_site_excess;

const MIN_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_DURATION: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

pub fn validate_name(key: &str, name: &str) -> Result<()> {
    require!(
        (1..=MAX_NAME_BYTES).contains(&name.len()),
        "{key} has {} bytes, but must have 1 to {MAX_NAME_BYTES}",
        name.len()
    );
    require!(!name.contains(char::is_control), "{key} {name:?} contains a control character");
    Ok(())
}

/// Refuses a new spelling of a site or a failure domain of other nodes, which would count as a second one.
pub fn validate_spelling(map: &ClusterMap, node: NodeId, info: &NodeInfo) -> Result<()> {
    let members = map.nodes.iter().filter(|(_, member)| !member.state.is_lost());
    let others = members.filter(|&(&id, member)| id != node && member.name != info.name);
    let others = others.map(|(_, member)| member);
    let known = map.nodes.get(&node);
    if let Some(site) = info.site.as_ref().filter(|_| known.is_none_or(|old| old.site != info.site))
    {
        require_known_spelling("site", site, others.clone().flat_map(|other| &other.site))?;
    }
    if known.is_some_and(|old| old.failure_domain == info.failure_domain) {
        return Ok(());
    }
    let domains = others.filter(|other| other.site == info.site).map(|other| &other.failure_domain);
    require_known_spelling("failure_domain", &info.failure_domain, domains)
}

fn require_known_spelling<'a>(
    key: &str,
    value: &String,
    known_values: impl Iterator<Item = &'a String>,
) -> Result<()> {
    let lowercase_value = value.to_lowercase();
    let spellings =
        BTreeSet::from_iter(known_values.filter(|known| known.to_lowercase() == lowercase_value));
    require!(
        spellings.is_empty() || spellings.contains(value),
        "{key} {value:?} differs from {spellings:?} of other nodes only in letter case; use one spelling"
    );
    Ok(())
}

pub fn validate_settings(settings: &ClusterSettings) -> Result<()> {
    for (key, value, minimum) in [
        ("retention", settings.retention.window, Duration::ZERO),
        ("seal_after", settings.seal_after, Duration::ZERO),
        ("lease_timeout", settings.lease_timeout, MIN_TIMEOUT),
        ("replacement_timeout", settings.replacement_timeout, MIN_TIMEOUT),
    ] {
        require!(
            (minimum..=MAX_DURATION).contains(&value),
            "{key} {value:?} must be between {minimum:?} and 10 years"
        );
    }
    let max_index_bytes = settings.max_index_bytes;
    require!(max_index_bytes >= 1 << 20, "max_index_size {max_index_bytes} must be at least 1 MiB");
    let voter_count = settings.log_replica_count;
    require!(
        [MIN_VOTER_COUNT, MAX_VOTER_COUNT].contains(&voter_count),
        "log_replicas {voter_count} must be {MIN_VOTER_COUNT} or {MAX_VOTER_COUNT}"
    );
    Ok(())
}

/// Checks that `nodes` can host groups of `voter_count` voters. With log nodes at three or more
/// sites, no site may need a majority of them.
pub fn validate_log_nodes<'a>(
    nodes: impl Iterator<Item = &'a NodeInfo> + Clone,
    voter_count: usize,
) -> Result<()> {
    let log_count = nodes.clone().filter(|info| info.roles.log).count();
    require!(
        log_count >= voter_count,
        "log_replicas {voter_count} needs as many active nodes with the log role, but the cluster \
         would have {log_count}; add a log node, or use --log-replicas {MIN_VOTER_COUNT}"
    );
    require!(
        compute_min_site_excess(nodes.clone(), MIN_VOTER_COUNT) > 0
            || compute_min_site_excess(nodes, voter_count) == 0,
        "with log_replicas {voter_count}, one site would have a majority of the voters: two sites \
         need two active log nodes each"
    );
    Ok(())
}

pub fn validate_role_counts(roles: impl Iterator<Item = NodeRoles> + Clone) -> Result<()> {
    let log_count = roles.clone().filter(|roles| roles.log).count();
    let storage_count = roles.filter(|roles| roles.storage).count();
    require!(
        log_count.min(storage_count) >= REPLICA_COUNT,
        "a cluster needs at least {REPLICA_COUNT} nodes with each role, but would have \
         {log_count} with the log role and {storage_count} with the storage role"
    );
    Ok(())
}
