//! Storage services on loopback sockets and real files, with a mock root group and log group.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use piecelog_controller::storage_commands::apply_storage_commands;
use piecelog_proto::checksum::compute_chunk_checksums;
use piecelog_proto::cluster::{ClusterMap, NodeInfo, NodeRoles, NodeState, StorageGroup};
use piecelog_proto::membership::{ChangeNode, NodeChange};
use piecelog_proto::reclamation::{
    DeadPieces, GetPieceStates, ListDeadPieces, LogEpoch, PieceState, WaitForAllVoters,
};
use piecelog_proto::repair::{ChangeStorageGroups, CopyStatus, StorageCommand, VerifyParts};
use piecelog_proto::storage::{GetStorageStatus, StorageStatus, UploadCause, UploadPart};
use piecelog_proto::*;
use piecelog_rpc::*;
use piecelog_runtime::Environment;
use piecelog_service::NodeContext;
use piecelog_storage::StoreOptions;
use piecelog_storage_service::{StorageOptions, StorageService};
use rand::Rng;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use tokio::time::Instant;

pub const STORAGE_GROUP: StorageGroupId = StorageGroupId(0);
pub const PIECE_BYTES: usize = 5000;
const LOG_GROUP: GroupId = GroupId(1);
const LEASE: LeaseId = LeaseId(1);
const MOCK_NODE: NodeId = NodeId(100);
const TIMEOUT: Duration = Duration::from_secs(60);
const INTERVAL: Duration = Duration::from_millis(50);

/// The state of the mock groups. Pieces are named by their sequence.
#[derive(Default)]
pub struct MockState {
    cluster_id: ClusterId,
    map: ClusterMap,
    /// The nodes that receive each new map.
    pub subscribers: BTreeMap<u64, ClusterRouter>,
    /// A piece without an entry is unsettled.
    pub piece_states: BTreeMap<u64, PieceState>,
    /// The pieces that are dead only in answers to repair.
    pub pieces_dead_for_repair: Vec<u64>,
    pub death_queue: Vec<u64>,
    /// The number of entries that the death queue has discarded.
    pub death_queue_start: u64,
    pub death_query_count: usize,
    /// How often the state of each piece has been asked for.
    pub query_counts: BTreeMap<u64, usize>,
    /// The queries in `query_counts` that came with death cursors, which repair does not send.
    pub reclamation_query_counts: BTreeMap<u64, usize>,
    pub node_changes: Vec<(NodeId, NodeChange)>,
}

impl MockState {
    pub fn change_map<T>(&mut self, change: impl FnOnce(&mut ClusterMap) -> T) -> T {
        let result = change(&mut self.map);
        self.map.version += 1;
        for router in self.subscribers.values() {
            router.install_map(Arc::new(self.map.clone()));
        }
        result
    }

    fn get_piece_states(&mut self, request: GetPieceStates) -> Vec<PieceState> {
        let get_state = |(_, Sequence(sequence))| {
            *self.query_counts.entry(sequence).or_default() += 1;
            if !request.min_cursors.is_empty() {
                *self.reclamation_query_counts.entry(sequence).or_default() += 1;
            } else if self.pieces_dead_for_repair.contains(&sequence) {
                return PieceState::Dead;
            }
            self.piece_states.get(&sequence).copied().unwrap_or(PieceState::Unsettled)
        };
        request.pieces.into_iter().map(get_state).collect()
    }

    fn list_dead_pieces(&mut self, request: ListDeadPieces) -> Vec<DeadPieces> {
        self.death_query_count += 1;
        let (_, cursor) = request.cursors[0];
        let sequences = &self.death_queue[cursor.max(self.death_queue_start) as usize..];
        vec![DeadPieces {
            pieces: sequences.iter().map(|&sequence| (LEASE, Sequence(sequence))).collect(),
            next_cursor: self.death_queue.len() as u64,
            has_gap: cursor < self.death_queue_start,
        }]
    }
}

/// A node with a runtime of its own, so that all of its I/O has ended when it is dropped.
struct Process(Option<(Server, StorageService, Runtime)>);

impl Drop for Process {
    fn drop(&mut self) {
        tokio::task::block_in_place(|| drop(self.0.take()));
    }
}

pub struct Fixture {
    pub mock: Arc<Mutex<MockState>>,
    processes: BTreeMap<u64, Process>,
    pool: ConnectionPool,
    directory: TempDir,
    _mock_server: Server,
}

impl Fixture {
    /// Starts nodes 1 to `node_count`, of which the first three form the storage group.
    pub async fn start(node_count: u64) -> Self {
        let environment = Environment::from_current_runtime();
        let mock = Arc::new(Mutex::new(MockState::default()));
        // A node of another test can take the port of a stopped node.
        let cluster_id = ClusterId(environment.create_rng().random());
        mock.lock().cluster_id = cluster_id;
        let router = create_mock_router(&environment, &mock);
        let mut fixture = Self {
            _mock_server: start_server(&environment, &mock, MOCK_NODE, router).await,
            mock,
            processes: BTreeMap::new(),
            pool: create_pool(&environment, cluster_id),
            directory: tempfile::tempdir().unwrap(),
        };
        let raft_groups = [GroupId::ROOT, LOG_GROUP].map(|group| (group, vec![MOCK_NODE]));
        fixture.mock.lock().change_map(|map| map.raft_groups.extend(raft_groups));
        for number in 1..=node_count {
            fixture.start_node(number).await;
        }
        let members = [1, 2, 3].map(NodeId);
        fixture
            .apply_command(StorageCommand::CreateGroup { storage_group: STORAGE_GROUP, members });
        fixture
    }

    /// Returns once the node has rejoined.
    pub async fn start_node(&mut self, number: u64) {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let environment =
            runtime.spawn(async { Environment::from_current_runtime() }).await.unwrap();
        let cluster_id = self.mock.lock().cluster_id;
        let context = NodeContext {
            environment: environment.clone(),
            node_id: NodeId(number),
            data_directories: [self.get_directory(number)].into(),
            cluster_router: ClusterRouter::new(create_pool(&environment, cluster_id)),
        };
        self.mock.lock().subscribers.insert(number, context.cluster_router.clone());
        let service = StorageService::start(&context, Vec::new(), create_options()).await.unwrap();
        let mut router = Router::new(environment.clone());
        service.register(&mut router);
        let server = start_server(&environment, &self.mock, NodeId(number), router).await;
        self.processes.insert(number, Process(Some((server, service, runtime))));
        self.wait_for_status(number, |status| status.has_rejoined).await;
    }

    pub fn stop_node(&mut self, number: u64) {
        self.processes.remove(&number);
    }

    /// Blocks the only worker thread of the node until the result is dropped.
    pub async fn pause_node(&self, number: u64) -> mpsc::Sender<()> {
        let (_, _, runtime) = self.processes[&number].0.as_ref().unwrap();
        let (guard_sender, guard_receiver) = oneshot::channel();
        runtime.spawn(async {
            let (guard, receiver) = mpsc::channel();
            guard_sender.send(guard).unwrap();
            receiver.recv().ok();
        });
        guard_receiver.await.unwrap()
    }

    pub fn get_directory(&self, number: u64) -> PathBuf {
        self.directory.path().join(number.to_string())
    }

    pub fn get_group(&self) -> StorageGroup {
        self.mock.lock().map.storage_groups[&STORAGE_GROUP].clone()
    }

    fn apply_command(&self, command: StorageCommand) {
        self.mock.lock().change_map(|map| apply_storage_commands(map, &[command]));
    }

    pub fn replace_member(&self, old_number: u64, new_number: u64) {
        self.apply_command(StorageCommand::ReplaceMember {
            storage_group: STORAGE_GROUP,
            epoch: self.get_group().current.epoch,
            old_member: NodeId(old_number),
            new_member: NodeId(new_number),
        });
    }

    pub fn declare_lost(&self, number: u64) {
        let mut mock = self.mock.lock();
        mock.change_map(|map| map.nodes.get_mut(&NodeId(number)).unwrap().state = NodeState::Lost);
    }

    pub async fn call_node<R: Request>(
        &self,
        number: u64,
        request: R,
        payload: Bytes,
    ) -> Result<(R::Response, Bytes), RpcError> {
        let endpoint = self.mock.lock().map.get_endpoint(NodeId(number)).unwrap();
        self.pool.call_with_payload(&endpoint, &request, payload, Instant::now() + TIMEOUT).await
    }

    pub async fn try_upload(
        &self,
        sequence: u64,
        number: u64,
        epoch: Epoch,
    ) -> Result<(), RpcError> {
        let (piece, data) = (create_piece_id(sequence), create_piece_data(sequence));
        let checksums = compute_chunk_checksums(&data);
        let request = UploadPart {
            capability: None,
            piece,
            storage_group: STORAGE_GROUP,
            epoch,
            checksums,
            cause: UploadCause::Write,
            shard: None,
        };
        self.call_node(number, request, data).await.map(drop)
    }

    pub async fn upload_pieces(&self, sequences: impl IntoIterator<Item = u64>, numbers: &[u64]) {
        for sequence in sequences {
            for &number in numbers {
                self.try_upload(sequence, number, self.get_group().current.epoch).await.unwrap();
            }
        }
    }

    /// Returns the sequences below 100 of which the node has a valid copy.
    pub async fn list_valid_pieces(&self, number: u64) -> Vec<u64> {
        let mut statuses = Vec::new();
        while statuses.len() < 100 {
            let request = VerifyParts {
                max_metadata_age_ms: 10_000,
                is_throttled: false,
                pieces: (statuses.len() as u64..100).map(create_piece_id).collect(),
            };
            statuses.extend(self.call_node(number, request, Bytes::new()).await.unwrap().0);
        }
        (0..100)
            .filter(|&index| matches!(statuses[index as usize].0, CopyStatus::Valid { .. }))
            .collect()
    }

    pub async fn wait_for_pieces(&self, numbers: &[u64], expected: impl IntoIterator<Item = u64>) {
        let expected = Vec::from_iter(expected);
        for &number in numbers {
            wait_until(async || self.list_valid_pieces(number).await == expected).await;
        }
    }

    pub async fn wait_for_status(&self, number: u64, condition: impl Fn(StorageStatus) -> bool) {
        let call = || self.call_node(number, GetStorageStatus {}, Bytes::new());
        wait_until(async || call().await.is_ok_and(|(status, _)| condition(status))).await;
    }

    pub async fn wait_for_completion(&self) {
        wait_until(async || self.get_group().previous.is_empty()).await;
    }

    /// Waits until the nodes have read the death queue 30 more times.
    pub async fn wait_for_rounds(&self) {
        let expected = self.mock.lock().death_query_count + 30;
        wait_until(async || self.mock.lock().death_query_count >= expected).await;
    }
}

pub fn create_piece_id(sequence: u64) -> PieceId {
    PieceId { group: LOG_GROUP, lease: LEASE, sequence: Sequence(sequence) }
}

pub fn create_piece_data(sequence: u64) -> Bytes {
    format!("piece{sequence:05}").repeat(PIECE_BYTES / 10).into()
}

pub async fn wait_until(condition: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

fn create_options() -> StorageOptions {
    StorageOptions {
        store: StoreOptions { segment_bytes: 1 << 20, ..Default::default() },
        page_piece_count: 7,
        reclamation_interval: INTERVAL,
        comparison_interval: INTERVAL,
        scrub_interval: INTERVAL,
        disk_failure_timeout: Duration::from_secs(1),
        ..Default::default()
    }
}

fn create_mock_router(environment: &Environment, mock: &Arc<Mutex<MockState>>) -> Router {
    let mut router = Router::new(environment.clone());
    router.add_async_handler(mock, async |mock, request| Ok(mock.lock().get_piece_states(request)));
    router.add_async_handler(mock, async |mock, request| Ok(mock.lock().list_dead_pieces(request)));
    router.add_async_handler(mock, async |_, _: WaitForAllVoters| Ok(LogEpoch::default()));
    router.add_async_handler(mock, async |mock, ChangeStorageGroups { commands }| {
        Ok(mock.lock().change_map(|map| apply_storage_commands(map, &commands)))
    });
    router.add_async_handler(mock, async |mock, ChangeNode { node, change }| {
        mock.lock().node_changes.push((node, change));
        Ok(())
    });
    router
}

fn create_pool(environment: &Environment, cluster_id: ClusterId) -> ConnectionPool {
    let token = "token".into();
    let access = ClusterAccess { cluster_id, seeds: Vec::new(), token, ..ClusterAccess::default() };
    ConnectionPool::new(environment.clone(), &access, PoolOptions::default()).unwrap()
}

/// Starts a server and adds it to the map.
async fn start_server(
    environment: &Environment,
    mock: &Mutex<MockState>,
    node_id: NodeId,
    router: Router,
) -> Server {
    let listener = environment.network().listen("127.0.0.1:0").await.unwrap();
    let info = NodeInfo {
        name: node_id.to_string(),
        address: listener.get_address().unwrap().into(),
        roles: NodeRoles { storage: node_id != MOCK_NODE, log: node_id == MOCK_NODE },
        failure_domain: node_id.to_string(),
        site: None,
        is_up: true,
        state: mock.lock().map.nodes.get(&node_id).map_or(NodeState::Active, |info| info.state),
        health: Default::default(),
    };
    mock.lock().change_map(|map| map.nodes.insert(node_id, info));
    let identity =
        ServerIdentity { cluster_id: mock.lock().cluster_id, node_id, certificate: None };
    let authenticator = Arc::new(NodeAuthenticator);
    Server::start(listener, identity, authenticator, router, ServerOptions::default()).unwrap()
}

struct NodeAuthenticator;

impl Authenticator for NodeAuthenticator {
    fn authenticate(&self, _: &Secret) -> Result<Arc<Grant>, RpcError> {
        Ok(Grant::new(Role::Node))
    }
}
