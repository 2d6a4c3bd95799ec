//! Answers lookups without a request, and yet reflects every completed change of the namespace.
//!
//! The cache has names and the attributes that the root group stores, under a lease (see
//! [`piecelog_proto::namespace::OpenCache`]). It has no sizes or versions, so it delays no write.

mod content;
mod lease;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use piecelog_proto::namespace::{
    CacheFill, CacheId, EntryKey, EntrySelection, FillCache, Inode, InodeDetails, ResolvedInode,
    is_covered_by_directory,
};
use piecelog_proto::{ErrorKind, GroupId, InodeId, Result};
use piecelog_runtime::sync::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use self::content::{Content, Timestamp};
use crate::Client;

type FillKey = (InodeId, EntrySelection);

/// No method follows a symbolic link.
pub struct NamespaceCache {
    client: Client,
    /// `None` without a lease.
    content: Mutex<Option<Content>>,
    /// The sender of each channel is dropped when its request ends.
    running_fills: Mutex<BTreeMap<FillKey, watch::Receiver<()>>>,
    lease_request: Notify,
    is_used: AtomicBool,
}

/// Keeps an item of [`NamespaceCache::running_fills`].
struct RunningFill<'a> {
    cache: &'a NamespaceCache,
    key: FillKey,
    _completion: watch::Sender<()>,
}

impl Drop for RunningFill<'_> {
    fn drop(&mut self) {
        self.cache.running_fills.lock().remove(&self.key);
    }
}

impl NamespaceCache {
    /// The cache keeps entries only while [`Self::maintain_lease`] runs.
    pub fn new(client: Client) -> Self {
        let (content, running_fills, lease_request, is_used) = Default::default();
        Self { client, content, running_fills, lease_request, is_used }
    }

    /// Returns the value for [`piecelog_proto::namespace::ChangeOptions::author`].
    pub fn get_id(&self) -> Option<CacheId> {
        self.content.lock().as_ref().map(|content| content.id)
    }

    /// Returns the inode that `key` names. Fails with `NotFound` only if the directory is missing.
    pub async fn find_entry(&self, key: &EntryKey) -> Result<Option<Inode>> {
        loop {
            let find_in_fill = |fill: CacheFill| {
                fill.entries
                    .into_iter()
                    .find(|(name, _)| **name == *key.name)
                    .map(|(_, inode)| inode)
            };
            let fill_key = || (key.directory, EntrySelection::Name(key.name.to_string()));
            let entry =
                self.find_or_fill(|content| content.find_entry(key), fill_key, find_in_fill);
            match entry.await? {
                Some(inode) if !is_covered_by_directory(&inode) => {
                    match self.get_inode(inode.id).await {
                        // The entry has changed since.
                        Err(error) if error.kind == ErrorKind::NotFound => {}
                        result => return Ok(Some(result?.inode)),
                    }
                }
                entry => return Ok(entry),
            }
        }
    }

    pub async fn get_inode(&self, id: InodeId) -> Result<ResolvedInode> {
        let find_inode = |content: &Content| Some(content.find_interest(id)?.inode);
        self.find_or_fill(find_inode, || (id, EntrySelection::Nothing), |fill| fill.inode).await
    }

    /// Like [`Self::get_inode`], but needs no interest of its own while `key` still names the inode.
    pub async fn get_child(&self, id: InodeId, key: &EntryKey) -> Result<(Inode, Option<InodeId>)> {
        if let Some(child) = self.find_child(id, key) {
            return Ok(child);
        }
        self.get_inode(id).await.map(|resolved| (resolved.inode, resolved.parent))
    }

    /// Returns whether the cache knows that `key` names the inode `id`. It sends no request.
    pub fn is_linked(&self, id: InodeId, key: &EntryKey) -> bool {
        self.query_content(|content| content.find_entry(key)?).is_some_and(|inode| inode.id == id)
    }

    /// Returns whether [`Self::find_entry`] would need no request now.
    pub fn contains_entry(&self, key: &EntryKey) -> bool {
        let find_attributes = |content: &Content| match content.find_entry(key)? {
            Some(inode) if !is_covered_by_directory(&inode) => {
                content.find_interest(inode.id).map(drop)
            }
            _ => Some(()),
        };
        self.query_content(find_attributes).is_some()
    }

    /// Returns the result of [`Self::get_child`], if that needs no request now.
    pub fn find_child(&self, id: InodeId, key: &EntryKey) -> Option<(Inode, Option<InodeId>)> {
        let is_child = |inode: &Inode| inode.id == id && is_covered_by_directory(inode);
        self.query_content(|content| match content.find_interest(id) {
            Some(interest) => Some((interest.inode.inode, interest.inode.parent)),
            None => Some((content.find_entry(key)?.filter(is_child)?, Some(key.directory))),
        })
    }

    /// Returns the directory, and the name, ID and kind of each entry in the order of the names. An
    /// entry that is added or removed during the call may be missing.
    pub async fn list_directory(
        &self,
        id: InodeId,
    ) -> Result<(ResolvedInode, Vec<(String, Inode)>)> {
        let find_listing = |content: &Content| {
            let interest = content.find_interest(id)?;
            Some(((interest.inode, interest.list_entries()?), true))
        };
        let first_page = || (id, EntrySelection::After(String::new()));
        let convert_page = |fill: CacheFill| ((fill.inode, fill.entries), fill.is_complete);
        let ((directory, mut entries), mut is_complete) =
            self.find_or_fill(find_listing, first_page, convert_page).await?;
        while let Some((last_name, _)) = entries.last().filter(|_| !is_complete) {
            let page = self.send_fill((id, EntrySelection::After(last_name.clone()))).await?;
            entries.extend(page.entries);
            is_complete = page.is_complete;
        }
        Ok((directory, entries))
    }

    /// Returns the details of `inode`, or of a later state of it.
    pub async fn get_details(&self, inode: &Inode) -> Result<Arc<InodeDetails>> {
        if !inode.has_extended_attributes && !inode.is_symbolic_link() {
            return Ok(Arc::default());
        }
        if let Some(details) = self.query_content(|content| content.find_details(inode)) {
            return Ok(details);
        }
        let (inode, details) = self.client.fetch_details(inode.id.into()).await?;
        let details = Arc::new(details);
        if let Some(content) = self.content.lock().as_mut() {
            content.store_details(&inode, details.clone());
        }
        Ok(details)
    }

    /// Concurrent calls with one key wait for the request of the first, and then try the cache again.
    /// Its response may precede their start, so they cannot use that.
    async fn find_or_fill<T>(
        &self,
        find: impl Fn(&Content) -> Option<T>,
        build_key: impl FnOnce() -> FillKey,
        convert_fill: impl FnOnce(CacheFill) -> T,
    ) -> Result<T> {
        if let Some(value) = self.query_content(&find) {
            return Ok(value);
        }
        let key = build_key();
        let _running = match self.start_fill(&key) {
            Ok(running) => Some(running),
            Err(mut completion) => {
                // Without a valid lease, waiting would only add the time of that request.
                if self.query_content(|_| Some(())).is_some() {
                    let _ = completion.changed().await;
                }
                if let Some(value) = self.query_content(&find) {
                    return Ok(value);
                }
                None
            }
        };
        self.send_fill(key).await.map(convert_fill)
    }

    fn start_fill(&self, key: &FillKey) -> Result<RunningFill<'_>, watch::Receiver<()>> {
        let mut running_fills = self.running_fills.lock();
        if let Some(completion) = running_fills.get(key) {
            return Err(completion.clone());
        }
        let (_completion, receiver) = watch::channel(());
        running_fills.insert(key.clone(), receiver);
        Ok(RunningFill { cache: self, key: key.clone(), _completion })
    }

    async fn send_fill(&self, (inode, entries): FillKey) -> Result<CacheFill> {
        let request = FillCache { cache: self.get_id(), inode, entries };
        if request.cache.is_none() {
            self.lease_request.notify_one();
        }
        let fill = self.client.session.query_group(GroupId::ROOT, &request).await?;
        let mut content = self.content.lock();
        if let Some(content) = content.as_mut().filter(|content| Some(content.id) == request.cache)
        {
            content.store_fill(&request.entries, &fill);
        }
        Ok(fill)
    }

    /// The clocks are read after the call has begun, so a pause at any point leaves the answer right.
    fn query_content<T>(&self, query: impl FnOnce(&Content) -> Option<T>) -> Option<T> {
        self.is_used.store(true, Relaxed);
        let content = self.content.lock();
        content.as_ref().filter(|content| content.is_valid(self.get_timestamp())).and_then(query)
    }

    fn get_timestamp(&self) -> Timestamp {
        Timestamp {
            instant: Instant::now(),
            unix_ms: self.client.session.environment.get_unix_ms(),
        }
    }
}
