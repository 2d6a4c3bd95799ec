//! Lists the files that `fsck` verifies.

use piecelog_client::{Client, EntryKind, ErrorKind, FileKey, Result};
use piecelog_proto::GroupId;
use piecelog_proto::file_listing::ListFiles;
use piecelog_proto::path::StorePath;
use tokio::time::Instant;

pub async fn list_files(client: &Client, path: &str) -> Result<Vec<(String, FileKey)>> {
    if !client.router().get_map().has_format_version(3) {
        return walk_directories(client, path).await;
    }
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

/// It may miss the entries that are renamed meanwhile.
async fn walk_directories(client: &Client, path: &str) -> Result<Vec<(String, FileKey)>> {
    let mut files = Vec::new();
    let mut entries = vec![(path.to_owned(), client.lookup(path).await?)];
    while let Some((path, kind)) = entries.pop() {
        match kind {
            EntryKind::File(key) => files.push((path, key)),
            EntryKind::Directory => {
                let children = ignore_removal(client.list(&path).await)?.into_iter();
                let parent = path.trim_end_matches('/');
                entries
                    .extend(children.map(|child| (format!("{parent}/{}", child.name), child.kind)));
            }
        }
    }
    Ok(files)
}

/// Treats a directory that was removed during the check as empty.
fn ignore_removal<T: Default>(result: Result<T>) -> Result<T> {
    match result {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}
