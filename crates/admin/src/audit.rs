//! Merges the audit logs of all Raft groups.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use piecelog_client::Client;
use piecelog_proto::audit::{AuditPage, AuditQuery, AuditRecord, ListLogAudit, ListRootAudit};
use piecelog_proto::namespace::{FindPaths, MAX_FIND_FILES};
use piecelog_proto::path::{StorePath, is_within};
use piecelog_proto::{FileId, GroupId, Result};
use serde::Serialize;
use tokio::time::Instant;

#[derive(Debug, Serialize)]
pub struct AuditReport {
    /// Oldest first, by the clocks of the leaders.
    pub records: Vec<AuditRecord>,
    /// Some records of the requested period, up to this time, have been displaced by newer ones.
    pub discarded_unix_ms: Option<u64>,
}

/// Returns the records from `since_unix_ms` that concern `path`, an entry below it or a directory above it.
pub async fn collect_audit_records(
    client: &Client,
    path: Option<&StorePath>,
    since_unix_ms: u64,
) -> Result<AuditReport> {
    // This fetches the root leader's map, which has every log group.
    crate::fetch_settings(client).await?;
    let map = client.router().get_map();
    let groups = std::iter::once(GroupId::ROOT).chain(map.list_log_groups());
    let logs = try_join_all(groups.map(|group| fetch_log(client, group, since_unix_ms))).await?;
    let discarded_unix_ms = logs.iter().filter_map(|log| log.discarded_unix_ms).max();
    let records = logs.into_iter().flat_map(|log| log.records);
    let mut records = Vec::from_iter(records.map(|(_, record)| Arc::unwrap_or_clone(record)));
    records.sort_by_key(|record| record.unix_ms);

    let files = records.iter().filter_map(|record| record.file).collect();
    let current_paths = fetch_paths(client, files).await?;
    // A file had the path that its next rename or removal names, or else the one that it has now.
    let mut later_paths = current_paths.clone();
    for record in records.iter_mut().rev() {
        match (record.file, &record.path) {
            (Some(file), Some(path)) => drop(later_paths.insert(file, path.clone())),
            (Some(file), None) => record.path = later_paths.get(&file).cloned(),
            (None, _) => {}
        }
    }
    if let Some(selected) = path.map(|path| path.as_str().trim_end_matches('/')) {
        records.retain(|record| {
            let current_path = record.file.and_then(|file| current_paths.get(&file));
            let mut paths = record.path.iter().chain(&record.target).chain(current_path);
            paths.any(|path| is_within(path, selected) || is_within(selected, path))
        });
    }
    let discarded_unix_ms = discarded_unix_ms.filter(|&unix_ms| unix_ms >= since_unix_ms);
    Ok(AuditReport { records, discarded_unix_ms })
}

/// Returns all pages as one, in the order of the group's commands.
async fn fetch_log(client: &Client, group: GroupId, since_unix_ms: u64) -> Result<AuditPage> {
    let (router, mut records, mut start) = (client.router(), Vec::new(), None);
    loop {
        let query = AuditQuery { since_unix_ms, start };
        let deadline = Instant::now() + client.options().timeout;
        let page = match group {
            GroupId::ROOT => router.call_group(group, &ListRootAudit(query), deadline).await?,
            _ => router.call_group(group, &ListLogAudit(group, query), deadline).await?,
        };
        records.extend(page.records);
        start = page.next_start;
        if start.is_none() {
            records.sort_by_key(|&(sequence, _)| sequence);
            return Ok(AuditPage {
                records,
                next_start: None,
                discarded_unix_ms: page.discarded_unix_ms,
            });
        }
    }
}

async fn fetch_paths(
    client: &Client,
    files: BTreeSet<FileId>,
) -> Result<BTreeMap<FileId, Box<str>>> {
    let mut paths = BTreeMap::new();
    for files in Vec::from_iter(files).chunks(MAX_FIND_FILES) {
        let (request, deadline) =
            (FindPaths { files: files.into() }, Instant::now() + client.options().timeout);
        let results = client.router().call_group(GroupId::ROOT, &request, deadline).await?;
        paths.extend(
            files
                .iter()
                .zip(results)
                .filter_map(|(&file, path)| Some((file, path?.as_str().into()))),
        );
    }
    Ok(paths)
}
