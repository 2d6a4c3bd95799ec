//! This node's replica of one log group, with the unreplicated state that serves it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use piecelog_client::Client;
use piecelog_compactor::{Scheduler, SchedulerOptions};
use piecelog_proto::RpcError;
use piecelog_proto::cluster::ClusterSettings;
use piecelog_proto::log::LogGroupStatus;
use piecelog_raft::Replica;
use piecelog_service::NodeContext;
use piecelog_service::feature_level::require_migrated_state;
use tokio::sync::Notify;

use super::LogMachine;
use super::admission::Admission;
use super::commits::SteppedCommits;
use super::dead_chunk_queue::DeadChunkQueue;
use super::file_permissions::PermissionCache;
use super::inline_writes::InlineAdmission;
use super::leader::LeaderState;
use super::long_polls::Subscriptions;
use super::path_changes::PathChanges;
use super::query_threads::QueryThreads;
use super::reconciliation::ReconciliationFlag;
use super::sealing::IndexGrowth;

pub(super) struct LogGroup {
    pub context: NodeContext,
    pub replica: Replica<LogMachine>,
    /// `Some` while this node leads, but it follows a change of leadership with a short delay.
    pub leader_state: Mutex<Option<LeaderState>>,
    pub subscriptions: Subscriptions,
    pub admission: Admission,
    pub stepped_commits: SteppedCommits,
    pub path_changes: PathChanges,
    pub permission_cache: PermissionCache,
    /// Reads packs for restricted tokens.
    pub pack_reader: OnceLock<Client>,
    pub inline_admission: Mutex<InlineAdmission>,
    /// Notified after each inline commit, which may have filled a pack.
    pub inline_commits: Notify,
    /// All groups of the node share them.
    pub query_threads: Arc<QueryThreads>,
    pub scheduler: Scheduler,
    /// `Some` while this node leads.
    pub dead_chunks: Mutex<Option<DeadChunkQueue>>,
    pub index_growth: Mutex<IndexGrowth>,
    /// Lets one scan for a space report or for pins run at a time.
    pub space_scan: tokio::sync::Mutex<()>,
    /// Caches the success of [`Self::require_migration`], so that requests take no state lock for it.
    is_migrated: AtomicBool,
    /// Every response carries this revision of the tags.
    pub tag_revision: Arc<AtomicU64>,
    pub reconciliation: Arc<ReconciliationFlag>,
}

impl LogGroup {
    pub fn new(
        context: NodeContext,
        replica: Replica<LogMachine>,
        scheduler: SchedulerOptions,
        query_threads: Arc<QueryThreads>,
    ) -> Self {
        let tag_revision = replica.read_state().share_tag_revision();
        let reconciliation = replica.read_state().share_reconciliation_flag();
        Self {
            tag_revision,
            reconciliation,
            context,
            replica,
            leader_state: Mutex::default(),
            subscriptions: Subscriptions::default(),
            admission: Admission::default(),
            stepped_commits: SteppedCommits::default(),
            path_changes: PathChanges::default(),
            permission_cache: PermissionCache::default(),
            pack_reader: OnceLock::new(),
            inline_admission: Mutex::default(),
            inline_commits: Notify::new(),
            query_threads,
            scheduler: Scheduler::new(scheduler),
            dead_chunks: Mutex::default(),
            index_growth: Mutex::default(),
            space_scan: tokio::sync::Mutex::default(),
            is_migrated: AtomicBool::new(false),
        }
    }

    /// Refuses a request until the replica has reached the lowest feature level that serves clients.
    pub fn require_migration(&self) -> Result<(), RpcError> {
        if !self.is_migrated.load(Ordering::Relaxed) {
            require_migrated_state(&self.replica)?;
            self.is_migrated.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    pub async fn run_background_work(self: Arc<Self>) {
        futures::join!(self.run_leader_terms(), self.notify_subscribers(), self.watch_index());
    }

    pub fn get_settings(&self) -> ClusterSettings {
        self.context.cluster_router.get_map().settings
    }

    pub fn get_status(&self) -> LogGroupStatus {
        let is_leader = self.replica.get_leadership().is_leading;
        let backlog = is_leader.then(|| self.scheduler.get_backlog());
        let dead_bytes = self.dead_chunks.lock().as_ref().and_then(|queue| queue.dead_bytes);
        let status = self.replica.read_state().get_status();
        LogGroupStatus {
            is_leader,
            live_piece_bytes: status.live_piece_bytes.saturating_sub(dead_bytes.unwrap_or(0)),
            omits_freed_chunks: dead_bytes.is_some(),
            compaction_backlog: backlog.unwrap_or_default(),
            sealing: self.get_seal_status(),
            ..status
        }
    }
}
