//! Operations on the retained versions of a file: listing, diff, clone, restore and retention.

use std::time::Duration;

use piecelog_proto::cluster::RetentionPolicy;
use piecelog_proto::log::{Change, VersionSelector};
use piecelog_proto::namespace::NamespaceChange;
use piecelog_proto::publication::{
    DiffVersions, GetRetention, ListVersions, MAX_PAGE_ITEMS, SetRetention, VersionSummary,
};
use piecelog_proto::{ByteRange, Result, Version};

use crate::client::{get_file_key, parse_file_location};
use crate::read::merge_overlaps;
use crate::{Client, File};

impl File {
    /// Describes up to `max_count` retained versions below `before`, newest first.
    pub async fn list_versions(
        &self,
        mut before: Option<Version>,
        max_count: usize,
    ) -> Result<Vec<VersionSummary>> {
        let mut summaries = Vec::new();
        while summaries.len() < max_count {
            let page_limit = MAX_PAGE_ITEMS.min(max_count - summaries.len());
            let request =
                ListVersions { file: self.key, before, max_count: page_limit as u32, tag: None };
            let page = self.query_log(&request).await?;
            let is_last_page = page.len() < page_limit;
            before = page.last().map(|summary| summary.version);
            summaries.extend(page);
            if is_last_page {
                break;
            }
        }
        if let Some(newest) = summaries.first() {
            self.session.observe_version(self.key, newest.version);
        }
        Ok(summaries)
    }

    /// Returns the commit time of the newest retained version up to `version`.
    pub async fn fetch_commit_unix_ms(&self, version: Version) -> Result<Option<u64>> {
        let summary = self.fetch_selection(&VersionSelector::Number(version), version).await?;
        Ok(summary.map(|summary| summary.committed_unix_ms))
    }

    /// Describes the newest retained version up to `version`, which `selector` has selected.
    pub async fn fetch_selection(
        &self,
        selector: &VersionSelector,
        version: Version,
    ) -> Result<Option<VersionSummary>> {
        let tag =
            if let VersionSelector::Tag(tag) = selector { Some(tag.to_string()) } else { None };
        let request =
            ListVersions { file: self.key, before: Some(version.next()), max_count: 1, tag };
        Ok(self.query_log(&request).await?.pop())
    }

    /// Returns ascending, disjoint ranges that cover every byte in which two versions differ.
    pub async fn diff(&self, old: VersionSelector, new: VersionSelector) -> Result<Vec<ByteRange>> {
        let (old, new) = tokio::try_join!(biased; self.pin(old), self.pin(new))?;
        let mut ranges = Vec::new();
        let mut next_start = Some(0);
        while let Some(start) = next_start {
            let request =
                DiffVersions { file: self.key, old: old.version(), new: new.version(), start };
            let page = self.query_log(&request).await?;
            ranges.extend(page.ranges);
            next_start = page.next_start;
        }
        Ok(merge_overlaps(ranges))
    }

    /// Creates a file whose version 1 has the content of the selected version. No data is copied.
    pub async fn clone_to(&self, target_path: &str, selector: VersionSelector) -> Result<Self> {
        let target = parse_file_location(target_path)?;
        let source = self.pin(selector).await?;
        let change = NamespaceChange::CloneFile {
            source: self.key,
            version: source.version(),
            target: target.clone(),
        };
        let inode = Client::from_session(self.session.clone()).change_namespace(change).await?;
        let key = get_file_key(&target, inode)?;
        self.session.observe_version(key, Version(1));
        Ok(Self::new(self.session.clone(), key, 0))
    }

    /// Creates a version with the content of the selected one. No data is copied.
    ///
    /// With `fence`, writes through every handle opened before fail with `Fenced`, except through
    /// this handle and its clones.
    pub async fn restore(&self, selector: VersionSelector, fence: bool) -> Result<Version> {
        let result = self.commit_change(Change::Restore { selector, fence }).await?;
        self.raise_fence_count(result.fence_count);
        Ok(result.version)
    }

    pub async fn get_retention(&self) -> Result<RetentionPolicy> {
        self.query_log(&GetRetention { file: self.key }).await
    }

    /// Changes the given fields of the file's [`RetentionPolicy`].
    pub async fn set_retention(
        &self,
        window: Option<Duration>,
        history_bytes: Option<u64>,
    ) -> Result<()> {
        let build_request = |header| SetRetention {
            header,
            file: self.key,
            fence_count: self.fence_count(),
            window,
            history_bytes,
        };
        self.send_request(build_request).await.map(drop)
    }
}
