//! The content of files, pieces and packs, and the availability of that content.

use std::time::Duration;

use bytes::Bytes;
use piecelog_client::{Client, ClientOptions, File};
use piecelog_proto::access::{Capability, GetUploadCapability};
use piecelog_proto::checksum::compute_chunk_checksums;
use piecelog_proto::log::{Consistency, ResolveRead, VersionSelector};
use piecelog_proto::namespace::HoldFiles;
use piecelog_proto::plan::{PieceLocation, ReadPlan};
use piecelog_proto::storage::{FetchParts, Fragment, PartKind, UploadCause, UploadPart};
use piecelog_proto::{
    ByteRange, ErrorKind, FileId, FileKey, GroupId, PieceId, Request, Result, RpcError, Sequence,
};
use piecelog_rpc::ClusterAccess;
use tokio::time::{Instant, sleep};

use super::{assert_denied, connect_restricted, create_file, create_restricted_access};
use crate::fixture::{
    TestCluster, call_root, create_spec, read_text, run_cluster, run_unstarted, wait_until_resolved,
};

fn compute_deadline() -> Instant {
    Instant::now() + Duration::from_secs(10)
}

async fn resolve_file(client: &Client, file: FileKey) -> Result<ReadPlan> {
    let request = ResolveRead {
        file,
        selector: VersionSelector::Latest,
        consistency: Consistency::Linearizable,
        ranges: [ByteRange::new(0, 1 << 30)].into(),
        is_background: true,
    };
    Ok(client.router().call_group(file.group, &request, compute_deadline()).await?)
}

async fn call_holder<R: Request>(
    client: &Client,
    piece: PieceLocation,
    request: R,
    payload: &'static [u8],
) -> Result<()> {
    let map = client.router().get_map();
    let holder = map.storage_groups[&piece.storage_group].current.members[0];
    let (pool, endpoint) = (client.router().pool(), map.get_endpoint(holder).unwrap());
    match pool
        .call_with_payload(&endpoint, &request, Bytes::from(payload), compute_deadline())
        .await
    {
        Ok(_) => Ok(()),
        Err(RpcError::Failed(error)) => Err(error),
        Err(error) => panic!("{error}"),
    }
}

async fn fetch_piece(
    client: &Client,
    piece: PieceLocation,
    capabilities: &[Capability],
) -> Result<()> {
    let parts = vec![(Fragment { piece: piece.id, offset: 0, length: 1 }, PartKind::Copy)];
    let request = FetchParts { parts, min_length: 0, capabilities: capabilities.to_vec() };
    call_holder(client, piece, request, b"").await
}

/// Unlike the clients of the fixture, it writes inline.
async fn connect_inline(
    cluster: &TestCluster,
    access: ClusterAccess,
    min_relay_node_count: usize,
) -> Client {
    let options = ClientOptions { min_relay_node_count, ..Default::default() };
    Client::connect(cluster.environment.clone(), access, options).await.unwrap()
}

#[test]
fn file_piece_and_lease_ids_of_others_give_no_access() {
    run_cluster(3, async |cluster, admin| {
        let secret = create_file(admin, "/secret", "secret").await.key();
        let client = connect_restricted(cluster, admin, &["/work"], None).await;
        let file = client.attach_file(secret, 0);
        assert_denied(file.stat().await);
        assert_denied(read_text(&file).await);
        assert_denied(file.write(0, "x".into()).await);
        assert_denied(file.list_tags().await);
        assert_denied(file.pin(VersionSelector::Latest).await);

        let own = resolve_file(&client, create_file(&client, "/work/own", "own").await.key())
            .await
            .unwrap();
        fetch_piece(&client, own.pieces[0], &own.capabilities).await.unwrap();
        let piece = resolve_file(admin, secret).await.unwrap().pieces[0];
        for capabilities in [&[][..], &[Capability::default()], &own.capabilities] {
            assert_denied(fetch_piece(&client, piece, capabilities).await);
        }

        // A piece under the next ID of another lease would replace the data of its next write.
        let PieceId { group, lease, .. } = piece.id;
        let request = GetUploadCapability { group, lease: lease.into() };
        assert_denied(client.router().call_group(group, &request, compute_deadline()).await);
        for capability in [None, Some(own.capabilities[0])] {
            let request = UploadPart {
                piece: PieceId { group, lease, sequence: Sequence(100) },
                storage_group: piece.storage_group,
                epoch: cluster.get_map().storage_groups[&piece.storage_group].current.epoch,
                checksums: compute_chunk_checksums(b"forged"),
                cause: UploadCause::Write,
                shard: None,
                capability,
            };
            assert_denied(call_holder(&client, piece, request, b"forged").await);
        }

        // A file that has no inode yet may become the file of another user.
        let future_file = FileKey { id: FileId(secret.id.0 + 1000), ..secret };
        let error = client.attach_file(future_file, 0).truncate(1).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
    });
}

#[test]
fn packed_data_is_readable_but_its_pack_is_not() {
    let mut spec = create_spec(3);
    spec.settings.log_group_count = 1;
    run_unstarted(1, spec, async |cluster| {
        cluster.start_nodes(0..3).await;
        let admin = connect_inline(cluster, cluster.configs.client.clone(), usize::MAX).await;
        let access = create_restricted_access(cluster, &admin, &["/work"], None).await;
        let client = connect_inline(cluster, access, usize::MAX).await;
        let secret = admin.create("/secret", false).await.unwrap();
        let file = client.create("/work/file", false).await.unwrap();
        let mut expected = vec![0; 1 << 20];
        // The strided rows exceed the ranges of one plan, and the large write hides packed bytes.
        for index in 0..160 {
            let (offset, data) = (index * 6000, vec![index as u8 + 1; 2048]);
            secret.append(vec![255; 2048].into()).await.unwrap();
            file.write_strided(offset as u64, 16, 40, data.clone().into()).await.unwrap();
            (0..128).for_each(|row| expected[offset + row * 40..][..16].fill(data[0]));
        }
        file.write(10_000, vec![254; 20_000].into()).await.unwrap();
        expected[10_000..30_000].fill(254);
        let size = file.truncate(expected.len() as u64).await.map(|_| expected.len()).unwrap();
        wait_until_resolved(async || {
            let plan = resolve_file(&admin, secret.key()).await.unwrap();
            plan.pieces.is_empty().then(|| "no pack is stored".into())
        })
        .await;

        assert!(file.read(0, size as u64).await.unwrap().data == expected);
        let snapshot = file.pin(VersionSelector::Latest).await.unwrap();
        for offset in [5, 6010, 9990, 29_990, 500_000, 500_100] {
            let data = snapshot.read(offset as u64, 7000).await.unwrap();
            assert!(data == expected[offset..][..7000], "the data at offset {offset} differs");
        }
        let pack = resolve_file(&admin, secret.key()).await.unwrap().pieces[0];
        let plan = resolve_file(&client, file.key()).await.unwrap();
        assert!(plan.pieces.contains(&pack) && plan.resolved_end < size as u64);
        for capability in plan.capabilities {
            assert_denied(fetch_piece(&client, pack, &[capability]).await);
        }
    });
}

#[test]
fn a_relay_passes_the_restriction_on() {
    run_cluster(6, async |cluster, admin| {
        let secret = create_file(admin, "/secret", "secret").await.key();
        let access = create_restricted_access(cluster, admin, &["/work"], None).await;
        for _ in 0..6 {
            let client = connect_inline(cluster, access.clone(), 1).await;
            assert_denied(client.lookup("/secret").await);
            assert_denied(client.attach_file(secret, 0).write(0, "x".into()).await);
            assert_denied(client.attach_file(secret, 0).pin(VersionSelector::Latest).await);
            let file = client.create("/work/file", true).await.unwrap();
            file.write(0, vec![1; 100_000].into()).await.unwrap();
            assert!(file.read(0, 100_000).await.unwrap().data == vec![1; 100_000]);
        }
    });
}

async fn replace_leader(cluster: &mut TestCluster, client: &Client, group: GroupId) {
    let leader = client.router().get_presumed_leader(group).unwrap();
    let index = (0..3).find(|&index| cluster.get_node_id(index) == leader).unwrap();
    cluster.cut_power(index);
    sleep(Duration::from_secs(3)).await;
    cluster.start_nodes([index]).await;
}

#[test]
fn removed_files_stay_usable_for_their_holders_after_a_failover() {
    run_cluster(3, async |cluster, admin| {
        let client = connect_restricted(cluster, admin, &["/work"], None).await;
        let other = connect_restricted(cluster, admin, &["/other"], None).await;
        let pinned = create_file(&client, "/work/pinned", "pinned").await;
        let snapshot = pinned.pin(VersionSelector::Latest).await.unwrap();
        client.remove("/work/pinned").await.unwrap();
        replace_leader(cluster, &client, pinned.key().group).await;
        assert_eq!(snapshot.read(0, 6).await.unwrap(), "pinned");
        assert_eq!(pinned.truncate(0).await.unwrap_err().kind, ErrorKind::NotFound);
        let selector = VersionSelector::Number(snapshot.version());
        let result = other.attach_file(pinned.key(), 0).read_version(0, 6, selector).await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::NotFound);

        let held = client.create("/work/directory/held", false).await.unwrap();
        call_root(
            &client,
            HoldFiles { holder: 1, revision: 1, files: vec![held.key()], ..Default::default() },
        )
        .await
        .unwrap();
        for path in ["/work/directory/held", "/work/directory"] {
            client.remove(path).await.unwrap();
        }
        held.write(0, "held".into()).await.unwrap();
        assert_eq!(read_text(&held).await.unwrap(), "held");
        assert_denied(read_text(&other.attach_file(held.key(), 0)).await);
    });
}

#[test]
fn an_open_file_stays_usable_without_the_root_group() {
    run_cluster(9, async |cluster, admin| {
        let client = connect_restricted(cluster, admin, &["/work"], None).await;
        let map = cluster.get_map();
        let root_voters = &map.raft_groups[&GroupId::ROOT][..2];
        let is_separate = |file: &File| {
            let voters = &map.raft_groups[&file.key().group];
            voters.iter().filter(|voter| root_voters.contains(voter)).count() < 2
        };
        let mut files = Vec::new();
        for index in 0..map.raft_groups.len() {
            files.push(create_file(&client, &format!("/work/{index}"), "data").await);
        }
        let file = files.into_iter().find(is_separate).unwrap();
        let indexes = Vec::from_iter(
            (0..9).filter(|&index| root_voters.contains(&cluster.get_node_id(index))),
        );
        indexes.iter().for_each(|&index| cluster.cut_power(index));
        for size in 0..8 {
            sleep(Duration::from_secs(2)).await;
            file.truncate(size).await.unwrap();
        }
        cluster.start_nodes(indexes).await;
        cluster.wait_until_ready().await;
    });
}
