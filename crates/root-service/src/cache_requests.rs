//! Serves the caches of the namespace, and delays the responses that one of them could contradict.

use std::sync::Arc;
use std::time::Duration;

use piecelog_namespace::{DirectoryTree, Namespace, NamespaceCommand};
use piecelog_proto::namespace::{
    CACHE_POLL_DURATION, CacheFill, CacheId, CacheNotice, CloseCache, EntryKey, EntrySelection,
    FillCache, ListDirectory, Location, OpenCache, PollCache,
};
use piecelog_proto::{InodeId, Result, RpcError, format_error};
use piecelog_raft::Replica;
use piecelog_rpc::{Peer, Router};
use tokio::time::{Instant, sleep, timeout_at};

use super::cache_leases::CacheLeases;
use super::machine::RootCommand;
use super::restricted_queries::{find_child, is_listable, list_directory, look_up};
use super::{RootMachine, RootService};

const MAX_CACHE_COUNT: usize = 65_536;
/// Each fill of a directory with up to this many entries returns all of them.
const SMALL_DIRECTORY_LENGTH: usize = 32;
const EXPIRY_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the inodes that decide what `locations` name.
pub(super) fn list_dependencies<'a>(
    tree: &DirectoryTree,
    locations: impl IntoIterator<Item = &'a Location>,
) -> Vec<InodeId> {
    let list_ids = |location: &Location| {
        let inodes = tree.list_visited_inodes(location).into_iter();
        inodes.map(|inode| inode.id).chain([location.base])
    };
    locations.into_iter().flat_map(list_ids).collect()
}

impl RootService {
    pub(super) fn register_cache_requests(self: &Arc<Self>, router: &mut Router) {
        router.add_async_handler(self, Self::open_cache);
        router.add_async_handler(self, Self::poll_cache);
        router.add_async_handler(self, Self::close_cache);
        self.add_peer_handler(router, Self::fill_cache);
    }

    /// Returns the applied tree, once no cache can show an earlier state of the `list_inodes`.
    pub(super) async fn wait_for_caches(
        &self,
        list_inodes: impl FnOnce(&DirectoryTree) -> Vec<InodeId>,
    ) -> Result<DirectoryTree, RpcError> {
        let (tree, outdated) = self.update_leases(None, |leases, Namespace { tree, .. }| {
            (tree.clone(), leases.find_outdated_caches(|| list_inodes(tree), Instant::now()))
        })?;
        outdated.wait_until_current().await;
        Ok(tree)
    }

    /// Runs on the leader. It issues the notices that no request waits for, and ends expired leases.
    pub(super) async fn maintain_caches(&self, replica: &Replica<RootMachine>) {
        let issue_notices = async {
            let mut applied_index = replica.watch_applied_index();
            while applied_index.changed().await.is_ok() {
                let _ = self.update_leases(None, |_, _| ());
            }
        };
        let expire_leases = async {
            loop {
                sleep(EXPIRY_INTERVAL).await;
                let list_caches = |leases: &mut CacheLeases, namespace: &Namespace| {
                    leases.expire_leases(Instant::now());
                    let caches = namespace.caches.iter().copied();
                    Vec::from_iter(caches.filter(|&cache| !leases.has_lease(cache)))
                };
                let unleased_caches = self.update_leases(None, list_caches).unwrap_or_default();
                if !unleased_caches.is_empty() {
                    let command = NamespaceCommand::CloseCaches(unleased_caches);
                    // The next iteration repeats a command that has failed.
                    let _ = replica.execute(RootCommand::Namespace(command)).await;
                }
            }
        };
        tokio::join!(issue_notices, expire_leases);
    }

    /// The lease exists before its command, so no leader can close the record of a valid one.
    async fn open_cache(self: Arc<Self>, _: OpenCache) -> Result<CacheId, RpcError> {
        let cache = CacheId(self.context.environment.generate_random());
        let replica = self.get_leading_replica()?;
        let term = replica.get_leadership().term;
        self.update_leases(Some(term), |leases, _| {
            if leases.count_leases() >= MAX_CACHE_COUNT {
                return Err(format_error!(
                    NoSpace,
                    "the limit of {MAX_CACHE_COUNT} caches is reached"
                ));
            }
            leases.open_lease(cache, Instant::now());
            Ok(())
        })??;
        let command = RootCommand::Namespace(NamespaceCommand::OpenCache(cache));
        replica.execute_in_term(term, command).await?.map(|_| cache)
    }

    async fn poll_cache(
        self: Arc<Self>,
        PollCache { cache, notice_count }: PollCache,
    ) -> Result<Option<Vec<CacheNotice>>, RpcError> {
        let receipt_time = Instant::now();
        let issued_count =
            self.update_leases(None, |leases, _| leases.acknowledge_notices(cache, notice_count))?;
        let Some(mut issued_count) = issued_count else { return Ok(None) };
        self.query_latest(|_| ()).await?;
        let notice = async { issued_count.wait_for(|&count| count > notice_count).await.map(drop) };
        let _ = timeout_at(receipt_time + CACHE_POLL_DURATION, notice).await;
        self.update_leases(None, |leases, _| leases.renew_lease(cache, notice_count, receipt_time))
    }

    async fn close_cache(
        self: Arc<Self>,
        CloseCache { cache }: CloseCache,
    ) -> Result<(), RpcError> {
        self.update_leases(None, |leases, _| leases.close_lease(cache))
    }

    async fn fill_cache(
        self: Arc<Self>,
        FillCache { cache, inode: id, entries }: FillCache,
        peer: Arc<Peer>,
    ) -> Result<CacheFill, RpcError> {
        self.query_latest(|_| ()).await?;
        let (tree, notice_count, outdated) = self.update_leases(None, |leases, namespace| {
            let tree = namespace.tree.clone();
            let cache = cache.filter(|_| look_up(&tree, &id.into(), &peer).is_ok());
            let notice_count = cache.and_then(|cache| leases.add_interest(cache, id));
            (tree, notice_count, leases.find_outdated_caches(|| vec![id], Instant::now()))
        })?;
        outdated.wait_until_current().await;
        Ok(CacheFill { notice_count, ..self.build_fill(&tree, id, entries, &peer)? })
    }

    fn build_fill(
        &self,
        tree: &DirectoryTree,
        id: InodeId,
        selection: EntrySelection,
        peer: &Peer,
    ) -> Result<CacheFill> {
        let inode = look_up(tree, &id.into(), peer)?;
        let mut fill =
            CacheFill { notice_count: None, inode, entries: Vec::new(), is_complete: false };
        let (start_after, max_count) = match &selection {
            EntrySelection::Nothing if !inode.inode.is_directory() => return Ok(fill),
            EntrySelection::After(name) => (name.clone(), self.options.max_page_length),
            _ => (String::new(), SMALL_DIRECTORY_LENGTH),
        };
        let request = ListDirectory { location: id.into(), start_after };
        let is_listing = matches!(selection, EntrySelection::After(_));
        if is_listing || !inode.inode.is_directory() || is_listable(tree, &inode.inode, peer) {
            let page = list_directory(tree, &request, max_count, peer)?;
            if is_listing || !page.has_more {
                return Ok(CacheFill {
                    entries: page.entries,
                    is_complete: !page.has_more,
                    ..fill
                });
            }
        }
        if let EntrySelection::Name(name) = selection {
            let child = find_child(tree, &EntryKey::new(id, &name), peer);
            fill.entries.extend(child.map(|child| (name.clone(), child)));
            if child.is_some() && is_listable(tree, &inode.inode, peer) {
                // Programs such as `rm` and `cp` continue in the order of the listing.
                let request = ListDirectory { start_after: name, ..request };
                fill.entries.extend(list_directory(tree, &request, max_count, peer)?.entries);
            }
        }
        Ok(fill)
    }

    /// Runs `update` on the leases of the current term, which must be any `expected_term`. They have
    /// the notices for the state that it receives.
    fn update_leases<T>(
        &self,
        expected_term: Option<u64>,
        update: impl FnOnce(&mut CacheLeases, &Namespace) -> T,
    ) -> Result<T, RpcError> {
        let replica = self.get_leading_replica()?;
        let mut leases = self.cache_leases.lock();
        let (leadership, state) = (replica.get_leadership(), replica.read_state());
        // The state of a later term may have changes for which these leases have no notices.
        if !leadership.is_leading
            || replica.get_leadership() != leadership
            || expected_term.is_some_and(|term| term != leadership.term)
        {
            return Err(RpcError::NotLeader { leader: None });
        }
        leases.take_if(|&mut (term, _)| term != leadership.term);
        let (_, leases) = leases.get_or_insert_with(|| {
            (leadership.term, CacheLeases::new(&state.namespace, Instant::now()))
        });
        leases.issue_notices(&state.namespace.tree, Instant::now());
        Ok(update(leases, &state.namespace))
    }
}
