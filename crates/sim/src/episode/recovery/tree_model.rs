//! A directory with a quota, directory tags and files in the trash, whose state is divided between the
//! root group and the log groups. Whichever a recovery has rolled back, the model requires that:
//!
//! - each listed file can be read, and no file in the trash can;
//! - a file of a tag has its tagged content, or is among those that the tag reports as lost;
//! - a tag loses no file if both groups have known it throughout;
//! - the quota counts the sizes of the listed files.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use piecelog_client::{Client, ErrorKind, NewTag, QuotaLimits};
use piecelog_sim_platform::Random;

const DIRECTORY: &str = "/tree";
const FILE_COUNT: usize = 6;

type Contents = BTreeMap<String, Vec<u8>>;

#[derive(Default)]
pub(super) struct TreeModel {
    /// Includes the removed and the lost tags.
    tags: BTreeMap<String, Contents>,
    /// The tags that every replica knew at the last [`Self::record_replication`], and still exist.
    replicated_tags: BTreeSet<String>,
}

impl TreeModel {
    pub async fn change_randomly(&mut self, client: &Client, random: &Random) -> Result<()> {
        client.create_directory(DIRECTORY, true).await?;
        for _ in 0..random.sample_range(5..25) {
            let path = format!("{DIRECTORY}/{}", random.sample_range(0..FILE_COUNT));
            let result = match random.sample_range(0..10) {
                0..4 => write_file(client, &path, random).await,
                4 | 5 => client.remove(&path).await,
                6 => client.restore_from_trash(&path, None, None).await.map(drop),
                7 => self.add_tag(client).await,
                8 => self.remove_tag(client, random).await,
                _ if random.sample_bool(0.3) => client.remove_quota(DIRECTORY).await,
                _ => client.set_quota(DIRECTORY, QuotaLimits::default()).await,
            };
            let is_expected = |kind| matches!(kind, ErrorKind::NotFound | ErrorKind::AlreadyExists);
            result.or_else(|error| if is_expected(error.kind) { Ok(()) } else { Err(error) })?;
        }
        self.check_state(client).await
    }

    async fn add_tag(&mut self, client: &Client) -> piecelog_client::Result<()> {
        let name = format!("tag-{}", self.tags.len());
        self.tags.insert(name.clone(), read_directory(client).await?);
        client.add_directory_tag(DIRECTORY, NewTag { name, ..NewTag::default() }).await.map(drop)
    }

    async fn remove_tag(
        &mut self,
        client: &Client,
        random: &Random,
    ) -> piecelog_client::Result<()> {
        let tags = client.list_directory_tags(DIRECTORY).await?;
        if let Some(tag) = tags.get(random.sample_range(0..tags.len() + 1)) {
            self.replicated_tags.remove(&tag.name);
            client.remove_directory_tag(DIRECTORY, &tag.name).await?;
        }
        Ok(())
    }

    pub async fn record_replication(&mut self, client: &Client) -> Result<()> {
        let tags = client.list_directory_tags(DIRECTORY).await?.into_iter();
        self.replicated_tags =
            tags.filter(|tag| tag.lost_file_count == 0).map(|tag| tag.name).collect();
        Ok(())
    }

    pub async fn check_state(&self, client: &Client) -> Result<()> {
        let contents = read_directory(client).await.context("a listed file is unreadable")?;
        let byte_count = contents.values().map(|data| data.len() as u64).sum::<u64>();
        for quota in client.list_quotas(DIRECTORY).await? {
            ensure!(quota.used_bytes == byte_count, "{quota:?}; expected {byte_count} used bytes");
        }
        for entry in client.list_trash(DIRECTORY).await? {
            let result = client.attach_file(entry.removal.file, 0).stat().await;
            ensure!(
                result.is_err_and(|error| error.kind == ErrorKind::NotFound),
                "{entry:?} is not hidden"
            );
        }
        let mut missing_tags = self.replicated_tags.clone();
        for tag in client.list_directory_tags(DIRECTORY).await? {
            let mut lost_count = 0;
            for (name, expected) in &self.tags[&tag.name] {
                let path = format!("{DIRECTORY}@{}/{name}", tag.name);
                match read_file(client, &path).await {
                    Err(error) if error.kind == ErrorKind::VersionExpired => lost_count += 1,
                    data => ensure!(
                        data.context(path.clone())? == *expected,
                        "{path} has wrong content"
                    ),
                }
            }
            ensure!(
                lost_count == tag.lost_file_count,
                "{lost_count} files of {tag:?} are unreadable"
            );
            if lost_count == 0 {
                missing_tags.remove(&tag.name);
            }
        }
        ensure!(missing_tags.is_empty(), "the tags {missing_tags:?} are missing or incomplete");
        Ok(())
    }

    pub async fn remove_directory(&mut self, client: &Client) -> Result<()> {
        self.replicated_tags.clear();
        for tag in client.list_directory_tags(DIRECTORY).await? {
            client.remove_directory_tag(DIRECTORY, &tag.name).await?;
        }
        client.remove_tree(DIRECTORY).await?;
        client.empty_trash(DIRECTORY).await?;
        Ok(())
    }
}

/// A file with a tag goes to the trash at its removal.
async fn write_file(client: &Client, path: &str, random: &Random) -> piecelog_client::Result<()> {
    let file = client.create(path, true).await?;
    file.write(random.sample_range(0..100), random.generate_bits().to_string().into()).await?;
    if random.sample_bool(0.5) {
        let tag = NewTag { name: "keep".into(), replace: true, ..NewTag::default() };
        file.add_tag(tag, Default::default()).await?;
    }
    Ok(())
}

async fn read_file(client: &Client, path: &str) -> piecelog_client::Result<Vec<u8>> {
    Ok(client.pin(path).await?.read(0, 4096).await?.into())
}

async fn read_directory(client: &Client) -> piecelog_client::Result<Contents> {
    let mut contents = Contents::new();
    for entry in client.list(DIRECTORY).await? {
        let data = read_file(client, &format!("{DIRECTORY}/{}", entry.name)).await?;
        contents.insert(entry.name, data);
    }
    Ok(contents)
}
