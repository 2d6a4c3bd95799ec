//! Gives the copy of a file in a store the versions and the tags of its source.
//!
//! A pattern selects the tag with the highest version, so the versions keep the order of the source.
//! If the source has tagged a version below those already copied, they are restored above it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use piecelog_client::{ErrorKind, NewTag, Snapshot};
use piecelog_proto::publication::ChangeKind;

use super::claim::Claim;
use super::content::select_version;
use super::marker::hash_tag_name;
use super::writer::{FileCopy, VersionWriter};
use crate::content::Source;
use crate::mirror::OVERWRITE_HINT;
use crate::pass::Pass;
use crate::transfer::{Base, Plan, run_transfer};
use crate::tree::{FileState, Tag};

const MIN_TTL_TOLERANCE: Duration = Duration::from_secs(5);
const MAX_TTL_TOLERANCE: Duration = Duration::from_secs(60);

pub struct FileUpdate<'a> {
    pub pass: &'a Pass,
    pub source: &'a dyn Source,
    pub copy: FileCopy<'a>,
    pub expected: &'a FileState,
    /// The tags at the target before the update.
    pub tags: BTreeMap<&'a str, &'a piecelog_client::Tag>,
}

impl FileUpdate<'_> {
    pub async fn run(&self) -> Result<()> {
        let copy = &self.copy;
        let is_untagged = |version: &u64| self.tags.values().all(|tag| tag.version.0 != *version);
        if let Some(former_head) = copy.settle_claim().await?.filter(is_untagged) {
            let mut marker = copy.marker.borrow_mut();
            let copies = marker.versions.values_mut().filter(|version| **version == former_head);
            copies.for_each(|version| *version = copy.get_head_version());
        }
        let head_version = copy.get_head_version();
        self.update_marker()?;
        let copied_versions = copy.marker.borrow().versions.clone();
        let expected_versions = self.expected.list_versions();
        let mut tags_by_version = BTreeMap::<_, Vec<_>>::new();
        for (name, tag) in &self.expected.tags {
            tags_by_version.entry(tag.version).or_default().push((name.as_str(), tag));
        }
        // A tag waits until those of all higher versions are above it, and the pins retain its version.
        let (mut pending_tags, mut pins, mut min_version) = (Vec::new(), Vec::new(), 0);
        for &version in &expected_versions {
            let has_later_copy =
                copied_versions.range(version..).any(|(&later, _)| later > version);
            let copied_version = copied_versions.get(&version).copied();
            min_version = match copied_version {
                Some(copied_version) if copied_version >= min_version => copied_version,
                _ => {
                    if has_later_copy && copy.get_head_version() == head_version {
                        pins.push(copy.pin_head().await?);
                    }
                    pins.extend(self.append_version(version, copied_version).await?);
                    copy.get_head_version()
                }
            };
            let tags = tags_by_version.remove(&version).unwrap_or_default();
            pending_tags.extend(tags.into_iter().map(|(name, tag)| (name, tag, min_version)));
            if !has_later_copy {
                self.add_tags(&mut pending_tags).await?;
                pins.clear();
            }
        }
        self.add_tags(&mut pending_tags).await?;
        let latest_copy = copy.marker.borrow().versions[&self.expected.version];
        if latest_copy != copy.get_head_version() {
            self.append_version(self.expected.version, Some(latest_copy)).await?;
        }
        copy.save_marker().await
    }

    /// Forgets the versions that only the retention keeps, and claims the names of the new tags.
    fn update_marker(&self) -> Result<()> {
        let mut marker = self.copy.marker.borrow_mut();
        // Format version 4 has claimed a commit in this field.
        marker.max_version = marker.max_version.min(self.copy.get_head_version());
        let mut retained = BTreeSet::from_iter(self.tags.values().map(|tag| tag.version.0));
        retained.insert(self.copy.get_head_version());
        // Several versions of the source can have one copy, of which only the highest is a base.
        let (expected_versions, mut copies) = (self.expected.list_versions(), BTreeSet::new());
        let versions = std::mem::take(&mut marker.versions).into_iter().rev();
        marker.versions.extend(versions.filter(|(version, copy)| {
            retained.contains(copy) && (copies.insert(*copy) || expected_versions.contains(version))
        }));
        let existing = BTreeSet::from_iter(self.tags.keys().map(|name| hash_tag_name(name)));
        marker.tags.retain(|hash| existing.contains(hash));
        for name in self.expected.tags.keys() {
            ensure!(
                !marker.tags.insert(hash_tag_name(name))
                    || !self.tags.contains_key(name.as_str())
                    || self.pass.options.overwrite,
                "the target has a tag {name:?} that was not copied from this source; {OVERWRITE_HINT}"
            );
        }
        Ok(())
    }

    /// Makes the head a copy of `version`, from its `earlier_copy` or else from the source.
    async fn append_version(
        &self,
        version: u64,
        earlier_copy: Option<u64>,
    ) -> Result<Option<Snapshot>> {
        let copy = &self.copy;
        let pin = match earlier_copy {
            Some(earlier_copy) => {
                copy.marker.borrow_mut().checkpoint = None;
                copy.save_marker().await?;
                let selector = select_version(earlier_copy);
                let size = copy.file.open_unpinned(selector.clone(), false).await?.size();
                let claim = Claim::new(ChangeKind::Restore, size);
                Some(copy.advance_head(claim, copy.file.restore(selector, false)).await?)
            }
            None => self.transfer_version(version).await?,
        };
        {
            let mut marker = copy.marker.borrow_mut();
            marker.versions.insert(version, copy.get_head_version());
            (marker.checkpoint, marker.max_version) = (None, copy.get_head_version());
        }
        copy.save_marker().await?;
        Ok(pin)
    }

    /// Returns a pin of the new version if it is not the latest one.
    async fn transfer_version(&self, version: u64) -> Result<Option<Snapshot>> {
        let copy = &self.copy;
        let origin = copy.marker.borrow().origin;
        let content = self.source.open_content(origin, version).await?;
        let plan = Plan::new(content, self.open_base().await?).await?;
        let checkpoint = copy.marker.borrow().checkpoint;
        if checkpoint
            .is_some_and(|(prefix_version, _)| prefix_version != version || plan.base.is_none())
        {
            copy.marker.borrow_mut().checkpoint = None;
            copy.save_marker().await?;
        }
        let writer = VersionWriter::new(copy, version, plan.base.is_some());
        run_transfer(self.pass, plan, &writer).await?;
        Ok(if version == self.expected.version { None } else { Some(copy.pin_head().await?) })
    }

    /// Returns the head, after it has discarded what follows a checkpoint.
    async fn open_base(&self) -> Result<Option<Base>> {
        let (copy, (head_version, size)) = (&self.copy, self.copy.head.get());
        if size == 0 {
            return Ok(None);
        }
        let marker = copy.marker.borrow().clone();
        let (snapshot, version) = match marker.checkpoint {
            Some((version, prefix_size)) if prefix_size <= size => {
                let claim = Claim::new(ChangeKind::Truncate, prefix_size);
                (copy.advance_head(claim, copy.file.truncate(prefix_size)).await?, Some(version))
            }
            _ => {
                let mut versions = marker.versions.iter().rev();
                let version = versions.find(|(_, version)| **version == head_version);
                (copy.pin_head().await?, version.map(|(&version, _)| version))
            }
        };
        Ok(Some(Base { content: Arc::new(snapshot), version }))
    }

    /// Adds each name to its version at the target, from the highest version down.
    async fn add_tags(&self, tags: &mut Vec<(&str, &Tag, u64)>) -> Result<()> {
        for (name, tag, version) in tags.drain(..).rev() {
            let ttl = tag.ttl_seconds.map(Duration::from_secs);
            let existing = self.tags.get(name).filter(|existing| existing.version.0 == version);
            if existing.is_some_and(|existing| is_similar_ttl(existing.ttl, ttl)) {
                continue;
            }
            self.copy.save_marker().await?;
            let replace = self.tags.contains_key(name);
            if replace {
                self.copy.lock.confirm_held().await?;
            }
            let tag = NewTag { name: name.to_owned(), ttl, replace };
            self.copy.file.add_tag(tag, select_version(version)).await?;
            self.pass.progress.update_counts(|counts| counts.tag_count += 1);
        }
        Ok(())
    }

    pub async fn remove_obsolete_tags(&self) -> Result<()> {
        for &name in self.tags.keys().filter(|&&name| !self.expected.tags.contains_key(name)) {
            let hash = hash_tag_name(name);
            if self.pass.may_delete() && self.copy.marker.borrow().tags.contains(&hash) {
                self.copy.lock.confirm_held().await?;
                match self.copy.file.remove_tag(name).await {
                    Err(error) if error.kind == ErrorKind::VersionNotFound => {}
                    result => _ = result?,
                }
                self.copy.marker.borrow_mut().tags.remove(&hash);
                self.pass.progress.update_counts(|counts| counts.removed_count += 1);
            }
        }
        self.copy.save_marker().await
    }
}

fn is_similar_ttl(first: Option<Duration>, second: Option<Duration>) -> bool {
    match (first, second) {
        (Some(first), Some(second)) => first.abs_diff(second) <= compute_ttl_tolerance(first),
        _ => first == second,
    }
}

/// A tag is added again only if its TTL differs by more than this, since both TTLs are running.
pub fn compute_ttl_tolerance(ttl: Duration) -> Duration {
    (ttl / 10).clamp(MIN_TTL_TOLERANCE, MAX_TTL_TOLERANCE)
}
