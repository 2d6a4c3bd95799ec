//! Before the upgrade to format version 3, the leader keeps chains of restores from being applied
//! at once. A single log service stands for the cluster, because a new one has that version.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use piecelog_history::{Command, Output};
use piecelog_log_service::{LogMachine, LogService};
use piecelog_proto::cluster::{ClusterMap, Endpoint, RetentionPolicy};
use piecelog_proto::compaction::BLOCK_BYTES;
use piecelog_proto::log::{Change, Commit, CommitImage, RequestHeader, VersionSelector};
use piecelog_proto::record::{Record, Run, UploadedPiece};
use piecelog_proto::*;
use piecelog_raft::{GroupOrigin, RaftHost, Replica};
use piecelog_rpc::*;
use piecelog_service::NodeContext;
use piecelog_sim_platform::{DirectoryFault, Disk, Simulation};
use piecelog_witness::DiskWitness;
use tokio::time::{Instant, sleep};

use crate::fixture::wait_until_resolved;

const NODE: NodeId = NodeId(1);
const ADDRESS: &str = "server.test:7000";
const FILE: FileKey = FileKey { group: GroupId(1), id: FileId(1) };
/// Maintenance needs many commands to apply one restore to these blocks.
const BLOCK_COUNT: u32 = 30_000;
const RESTORE_COUNT: u64 = 6;

struct NodeAuthenticator;

impl Authenticator for NodeAuthenticator {
    fn authenticate(&self, _: &Secret) -> Result<Arc<Grant>, RpcError> {
        Ok(Grant::new(Role::Node))
    }
}

struct Fixture {
    replica: Replica<LogMachine>,
    pool: ConnectionPool,
    disk: Disk,
    lease: LeaseId,
    next_sequence: Sequence,
}

/// Runs `scenario` at feature level 2, on a file whose versions 1 and 2 have written all blocks.
fn run_with_file(scenario: impl AsyncFnOnce(&mut Fixture)) {
    Simulation::run(1, async |simulation| {
        let machine = simulation.add_machine("server.test");
        let (environment, cluster_id) = (machine.start_process(), ClusterId(1));
        let access =
            ClusterAccess { cluster_id, seeds: vec![], token: "node".into(), ca_certificate: None };
        let pool = ConnectionPool::new(environment.clone(), &access, Default::default()).unwrap();
        let peers = ClusterRouter::new(pool.clone());
        peers
            .install_map(ClusterMap { version: 1, format_version: 2, ..Default::default() }.into());
        let path = "/data".as_ref();
        let witness =
            DiskWitness::open(environment.clone(), path, NODE, peers.clone(), Default::default());
        let (witness, options) = (witness.await.unwrap(), Default::default());
        let host = RaftHost::open(environment.clone(), path, NODE, peers.clone(), witness, options);
        let (host, origin) = (host.await.unwrap(), GroupOrigin::Founder { voters: vec![NODE] });
        let create_state = || LogMachine::new(FILE.group, Default::default());
        let replica = host.open_group(FILE.group, origin, create_state).await.unwrap();

        let context = NodeContext {
            environment: environment.clone(),
            node_id: NODE,
            data_directories: Arc::new([]),
            cluster_router: peers,
        };
        let (service, mut router) =
            (LogService::new(context, Default::default()), Router::new(environment.clone()));
        service.register(&mut router);
        service.attach_replica(FILE.group, replica.clone());
        let listener = environment.network().listen(ADDRESS).await.unwrap();
        let identity = ServerIdentity { cluster_id, node_id: NODE, certificate: None };
        let authenticator = Arc::new(NodeAuthenticator);
        let _server =
            Server::start(listener, identity, authenticator, router, Default::default()).unwrap();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(replica.read_state().get_feature_level(), 2);

        let retention = RetentionPolicy { window: Duration::from_secs(3600), history_bytes: 0 };
        replica.execute(Command::CreateFile { file: FILE.id, retention }).await.unwrap().unwrap();
        let opening = replica.execute(Command::OpenLease { client: "test".into() });
        let Ok(Ok(Output::Lease(lease))) = opening.await else { panic!("no lease was opened") };
        let disk = machine.disk().clone();
        let mut fixture = Fixture { replica, pool, disk, lease, next_sequence: Sequence(0) };
        for _ in 0..2 {
            let write = fixture.create_write(BLOCK_COUNT);
            fixture.send_request(&write).await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;
        scenario(&mut fixture).await;
    });
}

impl Fixture {
    fn create_header(&mut self) -> RequestHeader {
        let sequence = self.next_sequence;
        self.next_sequence = sequence.next();
        RequestHeader { lease: self.lease.into(), sequence, settled: Default::default() }
    }

    /// Maps the first byte of each of `block_count` blocks to a new piece.
    fn create_record(&mut self, block_count: u32) -> Record {
        let rows = StridedRange { offset: 0, length: 1, stride: BLOCK_BYTES, count: block_count };
        let (sequence, storage_group) = (self.create_header().sequence, StorageGroupId(0));
        let mut record = Record::default();
        record.runs.push(Run { rows, piece_index: 0, piece_offset: 0 });
        record.pieces.push(UploadedPiece { sequence, storage_group, length: block_count });
        record
    }

    fn create_commit(&mut self, change: Change) -> Commit {
        Commit { header: self.create_header(), file: FILE, fence_count: 0, change }
    }

    fn create_write(&mut self, block_count: u32) -> Commit {
        let record = self.create_record(block_count);
        self.create_commit(Change::Write { record, if_unchanged_since: None })
    }

    fn create_restore(&mut self, source: u64) -> Commit {
        let selector = VersionSelector::Number(Version(source));
        self.create_commit(Change::Restore { selector, fence: false })
    }

    /// Logs restores of the versions 1 to `count` without any check, as an earlier release did.
    async fn log_restores(&mut self, count: u64) {
        let commits = Vec::from_iter((1..=count).map(|source| self.create_restore(source)));
        let executions =
            commits.into_iter().map(|commit| self.replica.execute(Command::Commit(commit)));
        for result in join_all(executions).await {
            result.unwrap().unwrap();
        }
    }

    async fn send_request<R: Request>(&self, request: &R) -> Result<(), RpcError> {
        let endpoint = Endpoint { node: Some(NODE), address: ADDRESS.into() };
        let deadline = Instant::now() + Duration::from_secs(20);
        self.pool.call(&endpoint, request, deadline).await.map(drop)
    }

    fn has_restore_chain(&self) -> bool {
        self.replica.read_state().has_restore_chain(FILE.id)
    }

    fn set_disk_hung(&self, is_hung: bool) {
        self.disk
            .set_directory_fault(is_hung.then(|| ("/data".into(), DirectoryFault::HungWrites)));
    }

    /// Checks that `request` is refused during a chain of restores, and accepted after it.
    async fn check_wait_for_chain<R: Request>(&mut self, request: R) {
        self.log_restores(RESTORE_COUNT).await;
        assert!(self.has_restore_chain());
        assert_eq!(self.send_request(&request).await, Err(RpcError::Overloaded));
        wait_until_resolved(async || self.has_restore_chain().then(|| "a chain remains".into()))
            .await;
        assert_eq!(self.send_request(&request).await, Ok(()));
    }
}

#[test]
fn a_leader_builds_no_chain_of_restores() {
    run_with_file(async |fixture| {
        for source in 1..=RESTORE_COUNT {
            let restore = fixture.create_restore(source);
            assert_eq!(fixture.send_request(&restore).await, Ok(()));
            assert!(!fixture.has_restore_chain(), "after the restore of version {source}");
        }
    });
}

#[test]
fn a_restore_of_a_restore_is_refused_while_maintenance_stalls() {
    run_with_file(async |fixture| {
        fixture.log_restores(1).await;
        fixture.set_disk_hung(true);
        let restore = fixture.create_restore(3);
        assert_eq!(fixture.send_request(&restore).await, Err(RpcError::Overloaded));
        fixture.set_disk_hung(false);
        assert_eq!(fixture.send_request(&restore).await, Ok(()));
    });
}

#[test]
fn a_write_waits_for_a_chain_that_an_earlier_release_accepted() {
    run_with_file(async |fixture| {
        let write = fixture.create_write(1);
        fixture.check_wait_for_chain(write).await;
    });
}

#[test]
fn an_image_waits_for_a_chain_that_an_earlier_release_accepted() {
    run_with_file(async |fixture| {
        let (record, header) = (fixture.create_record(1), fixture.create_header());
        let (version, cleared) = (Version(2), vec![ByteRange::new(0, 1)]);
        fixture
            .check_wait_for_chain(CommitImage { header, file: FILE, version, cleared, record })
            .await;
    });
}
