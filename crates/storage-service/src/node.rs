//! The state that the handlers and background tasks of the storage role share.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use piecelog_proto::{Epoch, GroupId, NodeId, PieceId, Request, RpcError, StorageGroupId};
use piecelog_rpc::{ClusterRouter, Payload};
use piecelog_runtime::{Environment, Throttle};
use piecelog_service::NodeContext;
use piecelog_storage::{Piece, PieceStore, PutCause};
use rand::seq::IteratorRandom;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::StorageOptions;
use super::arrivals::Arrivals;
use super::disk_health::PutOutcomes;
use super::epoch_gate::EpochGate;
use super::handover::Offers;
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
    pub options: StorageOptions,
    pub store: PieceStore,
    pub epoch_gate: Arc<EpochGate>,
    pub arrivals: Arc<Mutex<Arrivals>>,
    pub synchronizers: Mutex<BTreeMap<StorageGroupId, Weak<Synchronizer>>>,
    pub offers: Offers,
    /// One permit per byte that is being read.
    pub read_permits: Semaphore,
    pub repair_throttle: Throttle,
    pub repaired_bytes: AtomicU64,
    pub put_outcomes: Arc<PutOutcomes>,
}

impl StorageNode {
    pub async fn open(context: &NodeContext, options: StorageOptions) -> io::Result<Self> {
        let directories: Vec<_> =
            context.data_directories.iter().map(|path| path.join(DIRECTORY_NAME)).collect();
        let environment = context.environment.clone();
        Ok(Self {
            id: context.node_id,
            store: PieceStore::open(&environment, &directories, options.store.clone()).await?,
            environment,
            cluster_router: context.cluster_router.clone(),
            epoch_gate: Arc::new(EpochGate::new(context.node_id, context.cluster_router.clone())),
            arrivals: Arc::default(),
            synchronizers: Mutex::default(),
            offers: Offers::default(),
            read_permits: Semaphore::new(options.max_concurrent_read_bytes as usize),
            repair_throttle: Throttle::new(options.repair_bytes_per_second),
            repaired_bytes: AtomicU64::new(0),
            put_outcomes: Arc::default(),
            options,
        })
    }

    /// Stores `piece` under `epoch` of `storage_group`, which is its origin or a successor of that,
    /// and records its arrival. The epoch is checked again once the piece is listed, so success
    /// proves that every listing after the seal includes the piece (I8).
    pub fn store_piece(
        &self,
        piece: Piece,
        storage_group: StorageGroupId,
        epoch: Epoch,
        cause: PutCause,
        completion: impl FnOnce(Result<(), RpcError>) + Send + 'static,
    ) {
        let (arrivals, origin, id) = (self.arrivals.clone(), piece.storage_group, piece.id);
        let (put_outcomes, epoch_gate) = (self.put_outcomes.clone(), self.epoch_gate.clone());
        let admission = match epoch_gate.admit_put(storage_group, epoch, piece.shard.into()) {
            Ok(admission) => admission,
            Err(error) => return completion(Err(error)),
        };
        self.store.submit_put(piece, cause, move |result| {
            drop(admission);
            put_outcomes.record_result(&result);
            completion(result.and_then(|()| {
                arrivals.lock().record_piece(origin, id);
                epoch_gate.check_epoch(storage_group, epoch)
            }));
        });
    }

    /// Returns one page of the stored pieces of a group, in ID order, and the `start_after` of the
    /// next page. A page that is not full is the last, so a listing ends while uploads continue.
    pub fn list_page(
        &self,
        storage_group: StorageGroupId,
        start_after: Option<PieceId>,
    ) -> (Vec<PieceId>, Option<PieceId>) {
        let max_count = self.options.page_piece_count;
        let pieces = self.store.list_pieces(storage_group, start_after, max_count);
        (pieces.iter().map(|info| info.id).collect(), pieces.get(max_count - 1).map(|info| info.id))
    }

    /// Makes one attempt of a call.
    pub async fn call_node<R: Request>(
        &self,
        recipient: NodeId,
        request: &R,
        timeout: Duration,
    ) -> Result<(R::Response, Bytes), RpcError> {
        call_node(&self.cluster_router, recipient, request, timeout).await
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

pub async fn call_node<R: Request>(
    router: &ClusterRouter,
    recipient: NodeId,
    request: &R,
    timeout: Duration,
) -> Result<(R::Response, Bytes), RpcError> {
    let endpoint = router.get_endpoint(recipient).ok_or(RpcError::StaleMap)?;
    let deadline = Instant::now() + timeout;
    let call = router.pool().call_with_payload(&endpoint, request, Payload::default(), deadline);
    let result = call.await;
    if let Err(RpcError::StaleMap) = result {
        router.request_map_refresh(Some(&endpoint));
    }
    result
}
