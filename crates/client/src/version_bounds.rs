//! Proves that a replica is newer than the tags that a client has seen.
//!
//! A tag can move to a lower version, and no response tells the age of its tags. After it has seen
//! a tag, the client therefore fetches the file's latest version in the background. A replica with a
//! higher version has also applied every change of a tag that the client saw.

use std::sync::{Arc, Weak};
use std::time::Duration;

use piecelog_proto::log::{Consistency, GetFileStatus};
use piecelog_proto::{FileKey, Version};
use tokio::time::Instant;

use crate::File;
use crate::observations::ObservedTags;
use crate::session::Session;

/// Without a bound, only the stale reads that contradict an observed tag need a majority.
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

impl File {
    /// Must follow each observation of a tag. One query per file runs at a time.
    pub(crate) fn refresh_version_bound(&self) {
        if self.session.bound_queries.lock().insert(self.key.id) {
            let query = fetch_version_bound(Arc::downgrade(&self.session), self.key);
            self.session.environment.spawn(query).detach();
        }
    }

    /// Returns a consistency whose answer is at least as new as all observed versions and tags,
    /// except for the returned tags.
    pub(crate) fn get_newer_tag_consistency(&self) -> Option<(Consistency, ObservedTags)> {
        let observations = self.session.observations.lock();
        let (Version(bound), later_tags) = observations.tags.select_after_bound(self.key.id)?;
        let min_version = observations.versions.get_min_version(self.key.id);
        let min_version = min_version.max(Version(bound.saturating_add(1)));
        Some((Consistency::Stale { min_version }, later_tags))
    }
}

async fn fetch_version_bound(session: Weak<Session>, file: FileKey) -> Option<()> {
    let request = GetFileStatus { file, consistency: Consistency::Linearizable };
    loop {
        let (router, start_time) = session.upgrade().map(|session| {
            (session.router.clone(), session.observations.lock().tags.begin_call())
        })?;
        let status = router.call_group(file.group, &request, Instant::now() + QUERY_TIMEOUT).await;
        let session = session.upgrade()?;
        let tags = &mut session.observations.lock().tags;
        if status
            .map_or(true, |status| tags.record_version_bound(file.id, status.version, start_time))
        {
            session.bound_queries.lock().remove(&file.id);
            return Some(());
        }
    }
}
