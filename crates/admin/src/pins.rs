//! Lists and releases the pins of any client.

use futures::future::{join_all, try_join_all};
use piecelog_client::{Client, classify_failed_change};
use piecelog_proto::log::pins::{
    ListPins, MAX_LISTED_PINS, PinSummary, ReleaseSelectedPins, SelectPins,
};
use piecelog_proto::namespace::MAX_FIND_FILES;
use piecelog_proto::namespace::ReleaseHolds;
use piecelog_proto::{ErrorKind, FileId, FileKey, GroupId, LeaseId, Result, Version, format_error};
use serde::Serialize;
use tokio::time::Instant;

use crate::{FilePath, find_paths};

/// The pins that one lease has on one version, or all timed pins of that version.
#[derive(Clone, Debug, Serialize)]
pub struct PinStatus {
    pub file_id: FileId,
    #[serde(flatten)]
    pub path: FilePath,
    pub version: Version,
    pub pin_count: u64,
    /// `None` for timed pins, like `client`.
    pub lease: Option<LeaseId>,
    pub client: Option<String>,
    /// The time until the last timed pin ends.
    pub remaining_seconds: Option<f64>,
}

/// Returns `group`, which may be newer than the client's map, or else all log groups.
fn select_groups(client: &Client, group: Option<GroupId>) -> Vec<GroupId> {
    group.map_or_else(|| client.router().get_map().list_log_groups().collect(), |group| vec![group])
}

/// Lists the pins of `file`, or of all files.
pub async fn list_pins(client: &Client, file: Option<FileKey>) -> Result<Vec<PinStatus>> {
    let groups = select_groups(client, file.map(|key| key.group)).into_iter();
    let calls = groups.map(|group| list_group_pins(client, group, file.map(|key| key.id)));
    let mut summaries = try_join_all(calls).await?.concat();
    summaries.sort_by_key(|summary| summary.key);
    let mut paths = Vec::with_capacity(summaries.len());
    for pins in summaries.chunks(MAX_FIND_FILES) {
        paths.extend(find_paths(client, pins.iter().map(|pin| pin.key.file).collect()).await);
    }
    let pins = summaries.into_iter().zip(paths).map(|(summary, path)| PinStatus {
        file_id: summary.key.file,
        path,
        version: summary.key.version,
        pin_count: summary.pin_count,
        lease: summary.key.lease,
        client: summary.client,
        remaining_seconds: summary.remaining_time.map(|duration| duration.as_secs_f64()),
    });
    Ok(pins.collect())
}

async fn list_group_pins(
    client: &Client,
    group: GroupId,
    file: Option<FileId>,
) -> Result<Vec<PinSummary>> {
    let mut pins = Vec::<PinSummary>::new();
    loop {
        let request = ListPins { group, file, start_after: pins.last().map(|last| last.key) };
        let deadline = Instant::now() + client.options().timeout;
        let page = client.router().call_group(group, &request, deadline).await?;
        let is_last_page = page.len() < MAX_LISTED_PINS;
        pins.extend(page);
        if is_last_page {
            return Ok(pins);
        }
    }
}

/// Ends the pins of `version`, or of all versions, and returns their number. Without `group` it
/// asks every log group, because the namespace does not know the group of a removed file.
pub async fn release_pins(
    client: &Client,
    group: Option<GroupId>,
    id: FileId,
    version: Option<Version>,
) -> Result<u64> {
    let deadline = Instant::now() + client.options().timeout;
    let calls = select_groups(client, group).into_iter().map(async |group| {
        let (selection, mut count) = (SelectPins { file: FileKey { group, id }, version }, 0);
        let result = select_and_release_pins(client, selection, deadline, &mut count).await;
        (count, result.err())
    });
    let (counts, errors): (Vec<u64>, Vec<_>) = join_all(calls).await.into_iter().unzip();
    let released_count = counts.into_iter().sum();
    match errors.into_iter().flatten().max_by_key(|error| error.kind == ErrorKind::OutcomeUnknown) {
        None => Ok(released_count),
        Some(error) if released_count == 0 => Err(error),
        Some(error) => Err(format_error!(
            OutcomeUnknown,
            "{released_count} pins were released, and others may remain: {error}"
        )),
    }
}

/// Closes the files of each mount that has been silent for the lease timeout. Returns their number.
pub async fn release_holds(client: &Client) -> Result<u64> {
    let deadline = Instant::now() + client.options().timeout;
    let result = client.router().call_group(GroupId::ROOT, &ReleaseHolds {}, deadline).await;
    result.map_err(classify_failed_change)
}

async fn select_and_release_pins(
    client: &Client,
    selection: SelectPins,
    deadline: Instant,
    released_count: &mut u64,
) -> Result<()> {
    let (router, file) = (client.router(), selection.file);
    loop {
        let pins = router.call_group(file.group, &selection, deadline).await?;
        let (pin_count, request) = (pins.len(), ReleaseSelectedPins { file, pins });
        router.call_group(file.group, &request, deadline).await.map_err(classify_failed_change)?;
        *released_count += pin_count as u64;
        if pin_count < MAX_LISTED_PINS {
            return Ok(());
        }
    }
}
