//! Keeps the lease of a cache while the cache is in use.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use piecelog_proto::GroupId;
use piecelog_proto::namespace::{CACHE_EXPIRY_DURATION, CacheId, CloseCache, OpenCache, PollCache};
use tokio::time::{Instant, sleep};

use super::NamespaceCache;
use super::content::Content;

/// A cache without a lookup for this long ends its lease, so an idle client delays and costs nothing.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A cache with more inodes and names, of about 200 bytes each, starts again.
const MAX_ITEM_COUNT: usize = 1 << 19;
const RETRY_DELAY: Duration = Duration::from_secs(1);

impl NamespaceCache {
    /// Maintains the lease, and never returns. Without it, each lookup is a request.
    ///
    /// No file for which [`Self::is_linked`] has returned true is deleted before the next call of
    /// `send_holds` has returned, unless the lease expires first.
    pub async fn maintain_lease<F: Future<Output = ()>>(&self, send_holds: impl Fn() -> F) {
        loop {
            self.lease_request.notified().await;
            let send_time = self.get_timestamp();
            let Ok(cache) = self.client.session.query_group(GroupId::ROOT, &OpenCache {}).await
            else {
                sleep(RETRY_DELAY).await;
                continue;
            };
            *self.content.lock() = Some(Content::new(cache, send_time));
            self.poll_notices(cache, &send_holds).await;
            *self.content.lock() = None;
            send_holds().await;
            self.send_close(cache).await;
        }
    }

    /// Ends the lease, which would otherwise delay changes until it expires. The future of
    /// [`Self::maintain_lease`] must have been dropped.
    pub async fn close(&self) {
        let cache = self.content.lock().take().map(|content| content.id);
        if let Some(cache) = cache {
            self.send_close(cache).await;
        }
    }

    /// Returns when the lease has ended, or must end.
    async fn poll_notices<F: Future<Output = ()>>(
        &self,
        cache: CacheId,
        send_holds: impl Fn() -> F,
    ) {
        let (mut notice_count, mut last_use) = (0, Instant::now());
        while last_use.elapsed() < IDLE_TIMEOUT {
            let (request, send_time) = (PollCache { cache, notice_count }, self.get_timestamp());
            let deadline = send_time.instant + 2 * CACHE_EXPIRY_DURATION;
            let poll = self.client.router().poll_group(GroupId::ROOT, &request, deadline);
            let Ok(Some(notices)) = poll.await else { return };
            let mut may_end_entry = false;
            {
                let mut content = self.content.lock();
                let Some(content) = content.as_mut() else { return };
                notices
                    .into_iter()
                    .for_each(|notice| may_end_entry |= content.apply_notice(notice));
                (content.renewal_time, notice_count) = (send_time, content.notice_count);
                if content.item_count > MAX_ITEM_COUNT {
                    return;
                }
            }
            if may_end_entry {
                send_holds().await;
            }
            if self.is_used.swap(false, Relaxed) {
                last_use = Instant::now();
            }
        }
    }

    /// After a failure, the lease expires.
    async fn send_close(&self, cache: CacheId) {
        let deadline = Instant::now() + CACHE_EXPIRY_DURATION;
        let _ =
            self.client.router().call_group(GroupId::ROOT, &CloseCache { cache }, deadline).await;
    }
}
