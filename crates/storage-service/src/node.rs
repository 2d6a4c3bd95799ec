//! The state that the handlers and background tasks of the storage role share.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_proto::comparison::PieceRange;
use piecelog_proto::repair::ListingScope;
use piecelog_proto::{Epoch, GroupId, NodeId, PieceId, RpcError, StorageGroupId};
use piecelog_rpc::ClusterRouter;
use piecelog_runtime::Environment;
use piecelog_service::NodeContext;
use piecelog_service::log_activity::LogActivityWatcher;
use piecelog_storage::{PartId, Piece, PieceInfo, PieceStore, PutCause, StoreDirectory};
use rand::seq::IteratorRandom;
use rustc_hash::FxHashSet;
use tokio::sync::watch;

use super::StorageOptions;
use super::byte_budget::ByteBudget;
use super::disk_health::PutOutcomes;
use super::epoch_gate::EpochGate;
use super::handover::Offers;
use super::piece_repair::Part;
use super::repair_throttle::RepairThrottle;
use super::stored_piece_log::StoredPieceLog;
use super::synchronizer::Synchronizer;

const DIRECTORY_NAME: &str = "pieces";
/// The timeout of a call that another node could answer too.
pub const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// The timeout of a call to a member of a storage group, which may queue behind bulk transfers.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(20);

pub struct StorageNode {
    pub id: NodeId,
    pub environment: Environment,
    pub cluster_router: ClusterRouter,
    pub log_activity: Arc<LogActivityWatcher>,
    pub options: StorageOptions,
    pub store: PieceStore,
    pub epoch_gate: Arc<EpochGate>,
    pub stored_piece_log: Arc<Mutex<StoredPieceLog>>,
    pub synchronizers: Mutex<BTreeMap<StorageGroupId, Weak<Synchronizer>>>,
    pub offers: Offers,
    /// For the fetches of clients. A task takes budgets only in the order of these three fields, and each
    /// once, so no cycle of waits can form, on one node or across nodes.
    pub fetch_budget: ByteBudget,
    /// For the pieces that fetches decode.
    pub decoding_budget: ByteBudget,
    /// For the parts that repair, decoding and verification read.
    pub transfer_budget: ByteBudget,
    pub repair_throttle: RepairThrottle,
    pub repaired_bytes: AtomicU64,
    /// The pieces whose repair puts are in the store's queues.
    pub queued_repairs: watch::Sender<FxHashSet<PieceId>>,
    pub put_outcomes: Arc<PutOutcomes>,
}

impl StorageNode {
    pub async fn open(
        context: &NodeContext,
        unopened_directories: Vec<StoreDirectory>,
        options: StorageOptions,
    ) -> io::Result<Self> {
        let directories = context.data_directories.iter().map(StoreDirectory::from);
        let mut directories = Vec::from_iter(directories.chain(unopened_directories));
        directories.iter_mut().for_each(|directory| directory.path.push(DIRECTORY_NAME));
        let environment = context.environment.clone();
        Ok(Self {
            id: context.node_id,
            store: PieceStore::open(&environment, directories, options.store.clone()).await?,
            environment,
            cluster_router: context.cluster_router.clone(),
            log_activity: Arc::default(),
            epoch_gate: Arc::new(EpochGate::new(context.node_id, context.cluster_router.clone())),
            stored_piece_log: Arc::default(),
            synchronizers: Mutex::default(),
            offers: Offers::default(),
            fetch_budget: ByteBudget::new(options.max_concurrent_read_bytes),
            decoding_budget: ByteBudget::new(options.max_concurrent_read_bytes / 4),
            transfer_budget: ByteBudget::new(options.max_concurrent_read_bytes / 2),
            repair_throttle: RepairThrottle::new(options.repair_bytes_per_second),
            repaired_bytes: AtomicU64::new(0),
            queued_repairs: watch::Sender::default(),
            put_outcomes: Arc::default(),
            options,
        })
    }

    /// Stores `piece` under `epoch` of `storage_group`, which is its origin or a successor of that,
    /// and logs it. The epoch is checked again once the piece is listed, so success
    /// proves that every listing after the seal includes the piece (I8).
    pub fn store_piece(
        &self,
        piece: Piece,
        storage_group: StorageGroupId,
        epoch: Epoch,
        cause: PutCause,
        completion: impl FnOnce(Result<(), RpcError>) + Send + 'static,
    ) {
        let (stored_piece_log, origin) = (self.stored_piece_log.clone(), piece.storage_group);
        let id = PartId { piece: piece.id, slot: piece.shard.map(|shard| shard.slot) };
        let (put_outcomes, epoch_gate) = (self.put_outcomes.clone(), self.epoch_gate.clone());
        if let Err(error) = epoch_gate.admit_put(storage_group, epoch, piece.shard.into()) {
            return completion(Err(error));
        }
        self.store.submit_put(piece, cause, move |result| {
            put_outcomes.record_result(&result);
            completion(result.and_then(|()| {
                stored_piece_log.lock().record_part(origin, id);
                epoch_gate.check_epoch(storage_group, epoch)
            }));
        });
    }

    /// Returns one page of the stored pieces of a group, in ID order, and the `start_after` of the
    /// next page. A page that is not full is the last, so a listing ends while uploads continue.
    pub fn list_page(
        &self,
        storage_group: StorageGroupId,
        range: PieceRange,
    ) -> (Vec<PieceId>, Option<PieceId>) {
        let max_count = self.options.page_piece_count;
        let pieces = self.store.list_range(storage_group, range, max_count);
        let next_start_after = pieces.get(max_count - 1).copied();
        (pieces, next_start_after)
    }

    pub fn get_synchronizer(&self, storage_group: StorageGroupId) -> Option<Arc<Synchronizer>> {
        self.synchronizers.lock().get(&storage_group)?.upgrade()
    }

    /// Returns what a listing that begins after this call proves, if the node has sealed all epochs
    /// before `epoch`.
    pub fn get_listing_scope(&self, epoch: Epoch) -> Option<ListingScope> {
        let first_epoch = self.epoch_gate.confirm_seal(epoch)?;
        let has_absent_disk = !self.store.list_absent_disks().is_empty();
        Some(ListingScope { first_epoch, has_absent_disk })
    }

    /// Returns the part of `piece` that the map assigns to the node, or else any that it stores.
    pub fn find_part(&self, piece: PieceId) -> Option<PieceInfo> {
        let (parts, map) = (self.store.list_parts(piece), self.cluster_router.get_map());
        let group = map.storage_groups.get(&map.locate_piece(parts.first()?.storage_group, piece));
        let expected = group.and_then(|group| Part::find_expected(group, self.id));
        let part = parts.iter().find(|part| Some(part.shard.into()) == expected);
        Some(*part.unwrap_or(&parts[0]))
    }

    /// Chooses at random, so that a replica that lags or is cut off delays only some queries.
    pub fn choose_log_replica(&self, log_group: GroupId) -> Result<NodeId, RpcError> {
        let map = self.cluster_router.get_map();
        (map.raft_groups.get(&log_group).into_iter().flatten().copied())
            .filter(|replica| map.is_node_up(*replica))
            .choose(&mut self.environment.create_rng())
            .ok_or_else(|| RpcError::Refused(format!("no replica of log group {log_group} is up")))
    }

    pub async fn sleep_with_jitter(&self, duration: Duration) {
        tokio::time::sleep(self.environment.add_jitter(duration)).await;
    }
}
