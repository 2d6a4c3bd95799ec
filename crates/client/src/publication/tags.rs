//! Adds, removes and lists the tags of a file.

use std::time::Duration;

use piecelog_proto::log::VersionSelector;
use piecelog_proto::publication::{
    AddTag, JoinCollectiveTag, ListTags, NewTag, RemoveTag, Tag, validate_tag_name,
};
use piecelog_proto::{Result, Version};
use piecelog_rpc::CallError;
use tokio::time::Instant;

use super::should_repeat_poll;
use crate::File;
use crate::lease::{LeaseError, RankGuard};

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
        let (version, _) = self.send_request(build_request).await?;
        self.session.observe_version(self.key, version);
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
        let session = &self.session;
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
                    session.observe_version(self.key, version);
                    return Ok(version);
                }
                Ok(None) => has_joined = true,
                Err(failure) if should_repeat => has_joined |= failure.may_have_applied,
                Err(failure) => {
                    let may_have_applied = failure.may_have_applied || has_joined;
                    return Err(LeaseError::from(CallError { may_have_applied, ..failure }).into());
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
        let (version, _) = self.send_request(build_request).await?;
        self.session.observe_version(self.key, version);
        Ok(version)
    }

    /// Returns the tags, ordered by name.
    pub async fn list_tags(&self) -> Result<Vec<Tag>> {
        let mut tags: Vec<Tag> = Vec::new();
        loop {
            let start_after = tags.last().map(|tag| tag.name.clone());
            let page = self.query_log(&ListTags { file: self.key, start_after }).await?;
            page.tags.iter().for_each(|tag| self.session.observe_version(self.key, tag.version));
            tags.extend(page.tags);
            if !page.has_more {
                return Ok(tags);
            }
        }
    }
}
