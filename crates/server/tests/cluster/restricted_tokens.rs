//! Tokens with paths or a UID, also with requests that name IDs which they were never given.

mod data;
mod directory_tags;
mod modes;
mod paths;

use std::fmt::Debug;

use piecelog_admin::create_restricted_token;
use piecelog_client::{Client, File};
use piecelog_proto::access::{TokenScope, TokenUser};
use piecelog_proto::namespace::{AttributeChanges, Location, NamespaceChange, Owner};
use piecelog_proto::path::StorePath;
use piecelog_proto::{Error, ErrorKind, Result, Role};
use piecelog_rpc::ClusterAccess;

use crate::fixture::TestCluster;

/// Creates a writer token. `user` has the UID, followed by the GIDs.
pub async fn create_restricted_access(
    cluster: &TestCluster,
    admin: &Client,
    paths: &[&str],
    user: Option<&[u32]>,
) -> ClusterAccess {
    let scope = TokenScope {
        paths: paths.iter().map(|path| StorePath::parse(path).unwrap()).collect(),
        user: user.map(|ids| TokenUser { user_id: ids[0], group_ids: ids[1..].to_vec() }),
    };
    let name = format!("token-{}", cluster.environment.generate_random());
    let token = create_restricted_token(admin, name, Role::Writer, None, scope).await.unwrap();
    ClusterAccess { token, ..cluster.configs.client.clone() }
}

pub async fn connect_restricted(
    cluster: &TestCluster,
    admin: &Client,
    paths: &[&str],
    user: Option<&[u32]>,
) -> Client {
    let access = create_restricted_access(cluster, admin, paths, user).await;
    cluster.connect_with(access).await.unwrap()
}

async fn create_file(client: &Client, path: &str, text: &'static str) -> File {
    let file = client.create(path, false).await.unwrap();
    file.write(0, text.into()).await.unwrap();
    file
}

async fn set_attributes(
    client: &Client,
    path: &str,
    mode: Option<u16>,
    owner: Option<(u32, u32)>,
) -> Result<()> {
    let owner = owner.map(|(user_id, group_id)| Owner { user_id, group_id });
    let changes = AttributeChanges { mode, owner, ..Default::default() };
    let change = NamespaceChange::SetAttributes { location: Location::parse(path)?, changes };
    client.change_namespace(change).await.map(drop)
}

#[track_caller]
fn assert_denied<T>(result: Result<T, impl Into<Error> + Debug>) {
    match result.map_err(Into::into) {
        Ok(_) => panic!("the request succeeded"),
        Err(error) => assert_eq!(error.kind, ErrorKind::PermissionDenied, "{error}"),
    }
}
