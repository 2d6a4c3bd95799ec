//! Adds, removes and lists the tags of a file.

use std::time::Duration;

use piecelog_proto::log::VersionSelector;
use piecelog_proto::publication::{
    AddTag, JoinCollectiveTag, ListTags, NewTag, RemoveTag, Tag, validate_tag_name,
};
use piecelog_proto::{Error, ErrorKind, Result, Version};
use piecelog_rpc::CallError;
use tokio::time::Instant;

use super::should_repeat_poll;
use crate::File;
use crate::lease::{LeaseError, RankGuard};
use crate::observations::{LogicalTime, TagState};

impl File {
    /// Tags a retained version, which then stays retained, and returns it.
    pub async fn add_tag(&self, tag: NewTag, selector: VersionSelector) -> Result<Version> {
        validate_tag_name(&tag.name)?;
        let build_request = |header| AddTag {
            header,
            file: self.key,
            fence_count: self.fence_count(),
            tag: tag.clone(),
            selector: selector.clone(),
        };
        let start_time = self.begin_tag_call();
        let (version, _) = (self.send_request(build_request).await).inspect_err(|error| {
            self.observe_selection(&selector, Err(error), start_time);
            self.observe_refused_tag(&tag, error, start_time);
        })?;
        self.observe_selection(&selector, Ok(version), start_time);
        self.observe_new_tag(&tag, version, start_time);
        Ok(version)
    }

    /// Waits until all `rank_count` ranks have called, then tags the latest version and returns it.
    ///
    /// `timeout` defaults to that of the client. If it elapses for any rank, or a rank's lease ends
    /// or its future is dropped, the attempt fails for all ranks and leaves no tag.
    pub async fn add_collective_tag(
        &self,
        tag: NewTag,
        rank: u32,
        rank_count: u32,
        timeout: Option<Duration>,
    ) -> Result<Version> {
        validate_tag_name(&tag.name)?;
        let (session, start_time) = (&self.session, self.begin_tag_call());
        let guard = self.acquire_lease(session.compute_deadline()).await?.allocate_sequence();
        let request = JoinCollectiveTag {
            header: guard.build_header(),
            file: self.key,
            fence_count: self.fence_count(),
            tag,
            rank,
            rank_count,
            timeout: timeout.unwrap_or(session.options.timeout).min(crate::MAX_TIMEOUT),
            poll_timeout: session.get_poll_timeout(),
        };
        let (lease, guard) = (guard.lease.clone(), RankGuard::new(guard));
        let (mut has_joined, end_time) = (false, Instant::now() + request.timeout);
        loop {
            let deadline = session.compute_deadline() + request.poll_timeout;
            let result = session.router.poll_group(self.key.group, &request, deadline).await;
            let should_repeat = should_repeat_poll(&result, deadline, Some(end_time));
            match lease.check_result(result) {
                Ok(Some(version)) => {
                    guard.finish_call();
                    self.observe_new_tag(&request.tag, version, start_time);
                    return Ok(version);
                }
                Ok(None) => has_joined = true,
                Err(failure) if should_repeat => has_joined |= failure.may_have_applied,
                Err(failure) => {
                    let may_have_applied = failure.may_have_applied || has_joined;
                    let error = LeaseError::from(CallError { may_have_applied, ..failure }).into();
                    self.observe_refused_tag(&request.tag, &error, start_time);
                    return Err(error);
                }
            }
        }
    }

    /// Removes a tag, and returns the version that it named.
    pub async fn remove_tag(&self, name: &str) -> Result<Version> {
        validate_tag_name(name)?;
        let build_request = |header| RemoveTag {
            header,
            file: self.key,
            fence_count: self.fence_count(),
            name: name.to_owned(),
        };
        let start_time = self.begin_tag_call();
        let selector = VersionSelector::Tag(name.to_owned());
        let (version, _) = (self.send_request(build_request).await)
            .inspect_err(|error| self.observe_selection(&selector, Err(error), start_time))?;
        self.session.observe_version(self.key, version);
        self.observe_tag(name, TagState::Absent, start_time);
        Ok(version)
    }

    /// Returns the tags, ordered by name.
    pub async fn list_tags(&self) -> Result<Vec<Tag>> {
        let mut tags: Vec<Tag> = Vec::new();
        let start_time = self.begin_tag_call();
        loop {
            let start_after = tags.last().map(|tag| tag.name.clone());
            let page = self.query_log(&ListTags { file: self.key, start_after }).await?;
            page.tags.iter().for_each(|tag| self.session.observe_version(self.key, tag.version));
            tags.extend(page.tags);
            if !page.has_more {
                self.session.observations.lock().tags.record_listing(
                    self.key.id,
                    &tags,
                    start_time,
                );
                self.refresh_version_bound();
                return Ok(tags);
            }
        }
    }

    /// `AlreadyExists` shows that the name of `tag` does not select the requested version.
    pub(crate) fn observe_refused_tag(&self, tag: &NewTag, error: &Error, start_time: LogicalTime) {
        if error.kind == ErrorKind::AlreadyExists {
            self.observe_tag(&tag.name, TagState::Unknown, start_time);
        }
    }

    pub(crate) fn observe_new_tag(&self, tag: &NewTag, version: Version, start_time: LogicalTime) {
        self.session.observe_version(self.key, version);
        self.observe_tag(&tag.name, TagState::Exactly(version), start_time);
    }
}
