//! Lists the files that `fsck` verifies.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use piecelog_client::{Client, ErrorKind, FileKey, Result};
use piecelog_proto::file_listing::{ListFiles, ListStoredFiles};
use piecelog_proto::path::StorePath;
use piecelog_proto::{FileId, GroupId};
use tokio::time::Instant;

/// Returns the files at or below `path`. For the root directory, it also returns the files that
/// have lost their path, but that a pin or an open descriptor keeps.
pub async fn list_retained_files(
    client: &Client,
    path: &str,
) -> Result<(Vec<(String, FileKey)>, BTreeSet<FileKey>)> {
    let (map, mut removed_files) = (client.router().get_map(), BTreeSet::new());
    // This listing comes first, so that a file that is created in between is not in it.
    if StorePath::parse(path)?.components().next().is_none() {
        let groups = map.list_log_groups().filter(|&group| !map.is_group_lost(group));
        let listings = Vec::from_iter(groups.map(|group| list_stored_files(client, group)));
        removed_files.extend(try_join_all(listings).await?.into_iter().flatten());
    }
    let files = list_files(client, path).await?;
    files.iter().for_each(|(_, key)| _ = removed_files.remove(key));
    Ok((files, removed_files))
}

async fn list_stored_files(client: &Client, group: GroupId) -> Result<Vec<FileKey>> {
    let (mut next_start, mut files) = (Some(FileId(0)), Vec::new());
    while let Some(start) = next_start {
        let (request, deadline) =
            (ListStoredFiles { group, start }, Instant::now() + client.options().timeout);
        let page = client.router().call_group(group, &request, deadline).await?;
        files.extend(page.files.into_iter().map(|(id, _)| FileKey { group, id }));
        next_start = page.next_start;
    }
    Ok(files)
}

async fn list_files(client: &Client, path: &str) -> Result<Vec<(String, FileKey)>> {
    // This refuses a file whose path has a final slash.
    client.lookup(path).await?;
    let (mut request, mut files) =
        (ListFiles { path: StorePath::parse(path)?, start_after: None }, Vec::new());
    loop {
        let deadline = Instant::now() + client.options().timeout;
        let page = client.router().call_group(GroupId::ROOT, &request, deadline).await?;
        request.start_after = page.files.last().map(|&(_, key)| key);
        files.extend(page.files);
        if !page.has_more {
            return Ok(files);
        }
    }
}

/// Treats a file that was removed during the check as empty.
pub fn ignore_removal<T: Default>(result: Result<T>) -> Result<T> {
    match result {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}
