//! Sends every request type with every kind of token.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::statistics::GetRequestStatistics;
use piecelog_proto::{ErrorKind, Request, Role, RpcError};
use piecelog_rpc::{ClusterAccess, ConnectionPool, PoolOptions};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::fixture::run_cluster;
use crate::restricted_tokens::create_restricted_access;
use crate::security::create_access;

/// A body that no method can decode. `InvalidArgument` therefore shows that it was permitted.
#[derive(Serialize, Deserialize)]
struct Malformed<const METHOD: u16>([u8; 32]);

impl<const METHOD: u16> Request for Malformed<METHOD> {
    const METHOD: u16 = METHOD;
    const NAME: &'static str = "Malformed";
    const ROLE: Role = Role::Reader;
    type Response = ();
}

type Sender = fn(&ConnectionPool) -> BoxFuture<'static, Result<(), RpcError>>;

fn call_node<R: Request>(
    pool: &ConnectionPool,
    request: R,
) -> BoxFuture<'static, Result<R::Response, RpcError>> {
    let endpoint = Endpoint { node: None, address: "server-0.test:7000".into() };
    pool.call(&endpoint, &request, Instant::now() + Duration::from_secs(5)).boxed()
}

macro_rules! list_methods {
    ($($role:ident: $($method:literal)*;)*) => {
        &[$($(($method, Role::$role, |pool| call_node(pool, Malformed::<$method>([0xff; 32]))),)*)*]
    };
}

/// The lowest role that may use each method number.
const EXPECTED_ROLES: &[(u16, Role, Sender)] = list_methods! {
    Reader: 141 145;
    Admin: 142 143;
    Node: 140 144 32908;
    Admin: 229;
    Writer: 250;
    Reader: 251 252 253 254;
    Node: 914 915 916 33682 33683 33684;
    Reader: 324 328;
    Writer: 325 326 327;
    Reader: 217 230 240 241 242 243 317 318 504 505 506 810 811;
    Reader: 100 130 200 201 204 205 206 207 208 300 301 302 304 305 306 308 321 322 323 330 401 402 410 412;
    Reader: 212 213 319 320 450 451 500 502 710 711 712 719 804 809 903 904 905 906 908 1000 1002;
    Writer: 202 203 209 218 303 360 362 400 411 900 901 902 907 911 912 913;
    Admin: 110 111 112 113 114 115 120 121 122 219 340 341 342 343 403;
    Node: 150 151 152 153 154 155 156 157 158 164 165 166 167 307 309 310 311 361 501 503 509 510 600 601 700 701 703 704 750;
    Node: 312 399 800 801 802 803 805 812 820 830 831;
    Reader: 260 261 262;
    Node: 930 931 932 32987 33698 33699 33700;
    Node: 263 920 921 922 923 924 33031 33688 33689 33690 33691 33692;
    // The forwarded forms of requests, whose numbers are higher by 32768.
    Node: 32921 32923 32968 33069 33073 33077 33078 33089 33167;
};

#[test]
fn exactly_the_permitted_roles_reach_each_method() {
    run_cluster(3, async |cluster, admin| {
        let served = call_node(admin.router().pool(), GetRequestStatistics {}).await.unwrap();
        let mut callers = vec![(Some(Role::Node), cluster.configs.nodes[1].cluster.clone())];
        for token in ["", "pl_00"] {
            callers.push((None, ClusterAccess { token: token.into(), ..callers[0].1.clone() }));
        }
        for role in [Role::Reader, Role::Writer, Role::Admin] {
            let access = create_access(cluster, admin, &format!("a {role}"), role, None).await;
            callers.push((Some(role), access.unwrap()));
        }
        for (role, access) in callers {
            let environment = cluster.environment.clone();
            let pool = ConnectionPool::new(environment, &access, PoolOptions::default()).unwrap();
            for method in &served {
                let row = EXPECTED_ROLES.iter().find(|row| row.0 == method.method);
                let Some(&(_, required_role, send)) = row else {
                    panic!("add {} ({}) to EXPECTED_ROLES", method.method, method.name);
                };
                let expected = match role >= Some(required_role) {
                    true => ErrorKind::InvalidArgument,
                    false => ErrorKind::PermissionDenied,
                };
                let result = send(&pool).await;
                let is_expected =
                    matches!(&result, Err(RpcError::Failed(error)) if error.kind == expected);
                assert!(is_expected, "{} with the role {role:?} gave {result:?}", method.name);
            }
        }
    });
}

/// The methods whose use by a restricted token has been reviewed. See `piecelog_proto::access`.
const RESTRICTED_METHODS: &[&[u16]] = &[
    &[100, 141, 200, 201, 202, 203, 204, 206, 207, 240, 241, 242, 243, 250, 251, 252, 253, 254],
    &[260, 261, 262],
    &[300, 301, 302, 303, 304, 305, 306, 317, 318, 320, 321, 322, 323, 324, 325, 326, 327, 328],
    &[400, 401, 402, 719, 900, 901, 902, 903, 904, 905, 906, 907, 908, 913, 1000, 1002],
];

#[test]
fn a_restricted_token_reaches_only_the_reviewed_methods() {
    run_cluster(3, async |cluster, admin| {
        let served = call_node(admin.router().pool(), GetRequestStatistics {}).await.unwrap();
        let access = create_restricted_access(cluster, admin, &["/"], None).await;
        let environment = cluster.environment.clone();
        let pool = ConnectionPool::new(environment, &access, PoolOptions::default()).unwrap();
        for method in &served {
            let (_, _, send) = EXPECTED_ROLES.iter().find(|row| row.0 == method.method).unwrap();
            let expected = match RESTRICTED_METHODS.concat().contains(&method.method) {
                true => ErrorKind::InvalidArgument,
                false => ErrorKind::PermissionDenied,
            };
            let result = send(&pool).await;
            let is_expected =
                matches!(&result, Err(RpcError::Failed(error)) if error.kind == expected);
            assert!(is_expected, "{} ({}) gave {result:?}", method.name, method.method);
        }
        // Only a relay may state the identity of another client.
        let result = call_node(&pool, Malformed::<{ 200 | 1 << 14 }>([0xff; 32])).await;
        assert!(
            matches!(result, Err(RpcError::Failed(error)) if error.message.contains("only a node"))
        );
    });
}
