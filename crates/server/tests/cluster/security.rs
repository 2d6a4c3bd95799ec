//! Tokens, roles and certificates.

use std::time::Duration;

use futures::future::join_all;
use piecelog_admin::{list_tokens, revoke_token};
use piecelog_client::Client;
use piecelog_proto::membership::{CreateToken, ListTokens};
use piecelog_proto::{ErrorKind, Result, Role};
use piecelog_rpc::{CertificateAuthority, ClusterAccess, ServerOptions};
use piecelog_server::{ClusterSpec, NodeConfig};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};

use crate::fixture::{TestCluster, call_root, create_spec, read_text, run_cluster, run_unstarted};

pub async fn create_access(
    cluster: &TestCluster,
    admin: &Client,
    name: &str,
    role: Role,
    lifetime: Option<Duration>,
) -> Result<ClusterAccess> {
    let id = cluster.environment.generate_random();
    let token =
        call_root(admin, CreateToken { id, name: name.into(), role, lifetime, scope: None })
            .await?;
    Ok(ClusterAccess { token: token.into(), ..cluster.configs.client.clone() })
}

#[test]
fn expiry_and_revocation_end_open_connections_and_survive_a_restart() {
    run_cluster(3, async |cluster, admin| {
        for (name, lifetime) in [("expiring", Some(Duration::from_secs(2))), ("revoked", None)] {
            let access = create_access(cluster, admin, name, Role::Writer, lifetime).await.unwrap();
            let client = cluster.connect_with(access.clone()).await.unwrap();
            let file = client.create("/file", true).await.unwrap();
            file.write(0, "data".into()).await.unwrap();
            if lifetime.is_none() {
                piecelog_admin::revoke_token(admin, name.into()).await.unwrap();
            }
            sleep(Duration::from_secs(4)).await;
            assert_eq!(read_text(&file).await.unwrap_err().kind, ErrorKind::PermissionDenied);
            let error = file.write(0, "more".into()).await.unwrap_err();
            assert_eq!(error.kind, ErrorKind::PermissionDenied);

            (0..3).for_each(|index| cluster.cut_power(index));
            cluster.start_nodes([0]).await;
            let error = cluster.connect_with(access).await.err().unwrap();
            assert_eq!(error.kind, ErrorKind::PermissionDenied);
            cluster.start_nodes(1..3).await;
            cluster.wait_until_ready().await;
        }
        let tokens = call_root(admin, ListTokens {}).await.unwrap();
        let states: Vec<_> = tokens.iter().map(|token| (&*token.name, token.is_revoked)).collect();
        assert_eq!(states, [("admin", false), ("expiring", false), ("revoked", true)]);
    });
}

#[test]
fn an_applied_admin_change_whose_retry_is_denied_has_an_unknown_outcome() {
    run_cluster(3, async |cluster, admin| {
        let access = create_access(cluster, admin, "operator", Role::Admin, None).await.unwrap();
        let operator = cluster.connect_with(access).await.unwrap();
        list_tokens(&operator).await.unwrap();
        let network = &cluster.simulation.network;
        // The response could otherwise arrive before the link is blocked.
        network.set_added_latency("client", Duration::from_millis(20));
        let set_responses_blocked = |is_blocked| {
            for node in &cluster.configs.nodes {
                network.set_link_blocked(&node.name, "client", is_blocked);
            }
        };
        let revocations = (0..3).map(|index| {
            let mut maps = cluster.get_node(index).context().cluster_router.subscribe_map();
            Box::pin(
                async move { maps.wait_for(|map| !map.revoked_tokens.is_empty()).await.is_ok() },
            )
        });
        let (result, ()) = tokio::join!(revoke_token(&operator, "operator".into()), async {
            // The leader has applied the revocation, and its response has not arrived yet.
            futures::future::select_all(revocations).await;
            set_responses_blocked(true);
            // The keepalive timeout discards the response, which a reset does only at random.
            sleep(Duration::from_secs(13)).await;
            set_responses_blocked(false);
        });
        assert_eq!(result.unwrap_err().kind, ErrorKind::OutcomeUnknown);
        assert!(list_tokens(admin).await.unwrap().iter().any(|token| token.is_revoked));
    });
}

#[test]
fn invalid_tokens_are_not_created() {
    run_cluster(3, async |cluster, admin| {
        for (name, role, expected) in [
            ("admin", Role::Reader, ErrorKind::AlreadyExists),
            ("node", Role::Node, ErrorKind::InvalidArgument),
            ("", Role::Reader, ErrorKind::InvalidArgument),
            ("two\nlines", Role::Reader, ErrorKind::InvalidArgument),
        ] {
            let error = create_access(cluster, admin, name, role, None).await.unwrap_err();
            assert_eq!(error.kind, expected);
        }
    });
}

#[test]
fn a_new_node_token_invalidates_all_client_tokens() {
    run_cluster(3, async |cluster, _| {
        for index in 0..3 {
            cluster.shut_down_node(index).await;
            cluster.configs.nodes[index].cluster.token = "new node token".into();
        }
        cluster.start_nodes(0..3).await;
        let error = cluster.connect_with(cluster.configs.client.clone()).await.err().unwrap();
        assert_eq!(error.kind, ErrorKind::PermissionDenied);
        let node = cluster.connect_with(cluster.configs.nodes[0].cluster.clone()).await.unwrap();
        let access = create_access(cluster, &node, "new admin", Role::Admin, None).await;
        cluster.configs.client = access.unwrap();
    });
}

#[test]
fn unauthenticated_connections_lock_out_neither_clients_nor_peers() {
    run_cluster(3, async |cluster, _| {
        let ServerOptions { max_client_connection_count, max_handshake_count, .. } =
            ServerOptions::default();
        let network = cluster.environment.network();
        let open_stream = async |index: usize| {
            let mut stream = network.connect("server-0.test:7000").await.unwrap();
            // Half of them are idle, and half are in the middle of a frame.
            let _ = stream.write_all(&[0; 8][..index % 2 * 8]).await;
            stream
        };
        let stream_count = max_client_connection_count + max_handshake_count;
        let _streams = join_all((0..stream_count).map(open_stream)).await;
        let start_time = Instant::now();
        (1..3).for_each(|index| cluster.cut_power(index));
        cluster.start_nodes([1]).await;
        let file = cluster.connect_client().await.create("/file", false).await.unwrap();
        file.append("data".into()).await.unwrap();
        // The handshake timeout has not closed the connections yet.
        assert!(start_time.elapsed() < Duration::from_secs(10));
    });
}

/// Changes each node in turn, and checks that new connections to and from it work.
async fn reload_nodes(cluster: &mut TestCluster, change: impl Fn(&mut NodeConfig)) {
    for index in 0..3 {
        change(&mut cluster.configs.nodes[index]);
        let config = &cluster.configs.nodes[index];
        cluster.get_node(index).reload_config(config).unwrap();
        cluster.simulation.network.reset_connections(&config.name);
        sleep(Duration::from_secs(5)).await;
        cluster.wait_until_ready().await;
        let file = cluster.connect_client().await.create("/file", true).await.unwrap();
        file.append("x".into()).await.unwrap();
    }
}

#[test]
fn the_certificate_authority_is_replaced_without_a_restart() {
    run_unstarted(1, ClusterSpec { uses_tls: true, ..create_spec(3) }, async |cluster| {
        cluster.start_nodes(0..3).await;
        let old_access = cluster.configs.client.clone();
        let authority = CertificateAuthority::generate().unwrap();
        let both = old_access.ca_certificate.clone().map(|old| old + &authority.certificate);
        cluster.configs.client.ca_certificate = both.clone();
        reload_nodes(cluster, |config| config.cluster.ca_certificate = both.clone()).await;
        reload_nodes(cluster, |config| config.tls = authority.issue_node_certificate().ok()).await;
        let new = Some(authority.certificate);
        cluster.configs.client.ca_certificate = new.clone();
        reload_nodes(cluster, |config| config.cluster.ca_certificate = new.clone()).await;
        assert!(cluster.connect_with(old_access).await.is_err());
    });
}

#[test]
fn a_refused_reload_changes_nothing() {
    run_unstarted(1, ClusterSpec { uses_tls: true, ..create_spec(3) }, async |cluster| {
        cluster.start_nodes(0..3).await;
        let authority = CertificateAuthority::generate().unwrap();
        let mistakes: [fn(&mut NodeConfig); 3] = [
            |config| config.cluster.cluster_id.0 ^= 1,
            |config| config.cluster.ca_certificate = Some("damaged".into()),
            |config| config.tls.as_mut().unwrap().certificate = "damaged".into(),
        ];
        for add_mistake in mistakes {
            for index in 0..3 {
                let mut config = cluster.configs.nodes[index].clone();
                config.tls = authority.issue_node_certificate().ok();
                config.cluster.ca_certificate = Some(authority.certificate.clone());
                add_mistake(&mut config);
                let node = cluster.get_node(index);
                let get_access = || node.context().cluster_router.pool().get_access();
                let expected = get_access();
                assert!(node.reload_config(&config).is_err());
                assert!(get_access() == expected);
            }
            cluster.connect_client().await.create("/file", true).await.unwrap();
        }
    });
}
