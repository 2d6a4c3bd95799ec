//! Lists the files that `fsck` verifies.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use piecelog_client::{Client, ErrorKind, FileKey, InodeId, Result, TaggedTree};
use piecelog_proto::file_listing::{ListFiles, ListStoredFiles};
use piecelog_proto::path::StorePath;
use piecelog_proto::{FileId, GroupId};
use tokio::time::Instant;

const MAX_CONCURRENT_LISTING_COUNT: usize = 32;

pub struct RetainedFiles {
    /// The live files at or below the path.
    pub files: Vec<(String, FileKey)>,
    /// The names of the files that only directory tags or the trash keep there. For the root directory,
    /// also of those that a pin or an open descriptor keeps.
    pub other_files: BTreeMap<FileKey, String>,
    /// The number of files that the path itself leads to, which may be in a directory tag.
    pub file_count: usize,
}

pub async fn list_retained_files(client: &Client, path: &str) -> Result<RetainedFiles> {
    let (map, mut other_files) = (client.router().get_map(), BTreeMap::new());
    let path = &client.expand_path(path).await?;
    if let Some(tree) = client.find_tagged_path(path).await? {
        add_tagged_files(&tree, path, &mut other_files).await?;
        return Ok(RetainedFiles { files: Vec::new(), file_count: other_files.len(), other_files });
    }
    // This listing comes first, so that a file that is created in between is not in it.
    if StorePath::parse(path)?.components().next().is_none() {
        let groups = map.list_log_groups().filter(|&group| !map.is_group_lost(group));
        let listings = Vec::from_iter(groups.map(|group| list_stored_files(client, group)));
        let keys = try_join_all(listings).await?.into_iter().flatten();
        other_files.extend(keys.map(|key| (key, format!("removed file {}", key.id))));
    }
    let files = list_files(client, path).await?;
    let path = client.expand_links(path).await?.map_or(path.clone(), |expanded| expanded.path);
    for entry in client.list_trash(&path).await? {
        other_files.insert(entry.removal.file, format!("{} in the trash", entry.path));
    }
    add_files_of_tags(client, &StorePath::parse(&path)?, &mut other_files).await?;
    files.iter().for_each(|(_, key)| _ = other_files.remove(key));
    Ok(RetainedFiles { file_count: files.len(), files, other_files })
}

/// Adds the files at or below `path` in the tags of the directories above, at and below it.
async fn add_files_of_tags(
    client: &Client,
    path: &StorePath,
    files: &mut BTreeMap<FileKey, String>,
) -> Result<()> {
    let (names, mut tags) = (Vec::from_iter(path.components()), Vec::new());
    for count in 0..names.len() {
        let (directory, rest) =
            (format!("/{}", names[..count].join("/")), names[count..].join("/"));
        let listed_tags = ignore_removal(client.list_directory_tags(&directory).await)?;
        tags.extend(listed_tags.into_iter().map(|tag| (tag, directory.clone(), rest.clone())));
    }
    let top = client.lookup_entry(path.as_str(), false).await?;
    let mut level = Vec::from_iter(top.is_directory().then(|| (path.to_string(), top.id)));
    while !level.is_empty() {
        let visit = async |(path, id): (String, InodeId)| {
            let tags = ignore_removal(client.list_directory_tags_at(id.into()).await)?;
            let entries = client.list_inodes(&id.into()).await.map(|page| page.entries);
            Result::<_>::Ok((path, tags, ignore_removal(entries)?))
        };
        let visits = stream::iter(std::mem::take(&mut level)).map(&visit);
        let mut visits = visits.buffered(MAX_CONCURRENT_LISTING_COUNT);
        while let Some((path, listed_tags, entries)) = visits.try_next().await? {
            let directories = entries.into_iter().filter(|(_, inode)| inode.is_directory());
            level.extend(directories.map(|(name, inode)| (join_paths(&path, &name), inode.id)));
            tags.extend(listed_tags.into_iter().map(|tag| (tag, path.clone(), String::new())));
        }
    }
    for (tag, directory, rest) in tags {
        let add_files = async {
            let tree = client.refuse_links().open_tree_entry(tag.key, &rest).await?;
            add_tagged_files(&tree, &join_paths(&format!("{directory}@{}", tag.name), &rest), files)
                .await
        };
        match add_files.await {
            // The tag lacks the path, or has just ended.
            Err(error)
                if matches!(
                    error.kind,
                    ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::VersionExpired
                ) => {}
            result => result?,
        }
    }
    Ok(())
}

async fn add_tagged_files(
    tree: &TaggedTree,
    top_path: &str,
    files: &mut BTreeMap<FileKey, String>,
) -> Result<()> {
    let entries = tree.walk().await?.into_iter();
    files.extend(
        entries.filter_map(|(path, entry)| {
            Some((entry.inode.get_file()?, join_paths(top_path, &path)))
        }),
    );
    Ok(())
}

fn join_paths(directory: &str, path: &str) -> String {
    match path {
        "" => directory.to_owned(),
        _ => format!("{}/{path}", directory.trim_end_matches('/')),
    }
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
