//! The actions on tags, clones, restores, diffs and waits.

use futures::future::join_all;
use piecelog_client::VersionSelector;
use piecelog_proto::publication::NewTag;
use piecelog_proto::{Result, Version};
use rand::prelude::*;

use super::{Actor, Handle, SEARCH_DEPTH, Target, generate_id, select_version};
use crate::{Call, Reply, Selector};

const MAX_TAG_COUNT: usize = 2;
const RANK_COUNT: u32 = 3;

impl Actor<'_> {
    pub(super) async fn change_tag(&mut self, handle: &Handle) -> Result<()> {
        if self.tags.len() == MAX_TAG_COUNT {
            let (handle, name) = self.tags.remove(usize::from(self.rng.random_bool(0.95)));
            let (call, future) =
                (Call::RemoveTag { name: name.clone() }, handle.file.remove_tag(&name));
            return self.session.record_version(&handle, call, future).await;
        }
        let name = format!("tag-{:x}", generate_id(&mut self.rng));
        let tag = NewTag { name: name.clone(), ..NewTag::default() };
        if self.rng.random_bool(0.3) {
            self.add_collective_tag(handle, &tag).await?;
        } else {
            let (selector, version_selector) = self.choose_selector(handle);
            let tag =
                NewTag { ttl: self.rng.random_bool(0.4).then(|| self.generate_lifetime()), ..tag };
            let ttl_us = tag.ttl.map(|ttl| ttl.as_micros() as u64);
            let call = Call::AddTag { name: name.clone(), selector, ttl_us };
            self.session
                .record_version(handle, call, handle.file.add_tag(tag, version_selector))
                .await?;
        }
        self.tags.push((handle.clone(), name));
        Ok(())
    }

    /// Reports several ranks, one after another.
    async fn add_collective_tag(&self, handle: &Handle, tag: &NewTag) -> Result<()> {
        let report_rank = |rank| async move {
            tokio::time::sleep(self.session.options.mean_pause * rank).await;
            let call =
                Call::AddTag { name: tag.name.clone(), selector: Selector::Latest, ttl_us: None };
            let future = handle.file.add_collective_tag(tag.clone(), rank, RANK_COUNT, None);
            self.session.record_version(handle, call, future).await
        };
        join_all((0..RANK_COUNT).map(report_rank)).await.into_iter().collect()
    }

    /// Reads one of this actor's tags, or one that any client has just added or removed.
    pub(super) async fn read_tag(&mut self, handle: &Handle) -> Result<()> {
        let recent_tag =
            self.session.recorder.find_recent(SEARCH_DEPTH, |operation| match &operation.call {
                Call::AddTag { name, .. } | Call::RemoveTag { name }
                    if operation.path == handle.target.path =>
                {
                    Some((handle.clone(), name.clone()))
                }
                _ => None,
            });
        let Some((handle, name)) =
            self.tags.iter().cloned().chain(recent_tag).choose(&mut self.rng)
        else {
            return Ok(());
        };
        let range = self.generate_read_range();
        let future = handle.file.read_version(range.0, range.1, VersionSelector::Tag(name.clone()));
        self.session.record_read(&handle.target, Selector::Tag(name), range, future).await
    }

    pub(super) async fn wait_for_version(&mut self, handle: &Handle) -> Result<()> {
        let version = self.choose_version(handle, 2) + 1;
        let future = handle
            .file
            .wait_for_version(select_version(version), Some(self.session.options.mean_pause));
        self.session
            .record_version(handle, Call::Stat { selector: Selector::Version(version) }, future)
            .await
    }

    pub(super) async fn diff_versions(&mut self, handle: &Handle) -> Result<()> {
        let new_version = self.choose_version(handle, 10);
        let old_version = new_version.saturating_sub(self.generate_length(30)).max(1);
        let future = handle.file.diff(select_version(old_version), select_version(new_version));
        let result = self.session.record_call(
            &handle.target,
            Call::Diff { old_version, new_version },
            future,
            |ranges| Reply {
                ranges: ranges.iter().map(|range| (range.start, range.len())).collect(),
                ..Version(new_version).into()
            },
        );
        result.await.map(drop)
    }

    pub(super) async fn restore_version(&mut self, handle: &Handle) -> Result<()> {
        let (version, fence) = (self.choose_version(handle, 100), self.rng.random_bool(0.2));
        let future = handle.file.restore(select_version(version), fence);
        self.session.record_version(handle, Call::Restore { version, fence }, future).await
    }

    /// The clone replaces this actor's previous one, which may be its source.
    pub(super) async fn clone_file(&mut self, handle: &Handle) -> Result<()> {
        let (path, version) = (self.generate_path(), self.choose_version(handle, 10));
        let call = Call::Clone { source: handle.target.path.clone(), version };
        let future = handle.file.clone_to(&path, select_version(version));
        let file = self
            .session
            .record_call(&path.clone().into(), call, future, |_| Version(1).into())
            .await?;
        let target = Target { path: path.clone(), opened_us: self.session.recorder.read_clock() };
        let clone = Handle { file, target };
        self.files.push((path, Some(clone.clone())));
        self.remove_previous_clone().await?;
        self.change_retention(&clone).await
    }

    async fn remove_previous_clone(&mut self) -> Result<()> {
        let clone_index = self.session.options.file_count;
        if self.files.len() == clone_index + 1 {
            return Ok(());
        }
        let (old_path, _) = self.files.remove(clone_index);
        self.tags.retain(|(handle, _)| handle.target.path != old_path);
        self.record_path_call(&old_path, Call::Remove, self.session.client.remove(&old_path)).await
    }
}
