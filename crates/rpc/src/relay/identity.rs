//! Tells the recipient of a relayed request which client has sent it.
//!
//! The method number has [`IDENTITY_FLAG`], and the payload is the encoded [`ClientIdentity`].

use std::sync::Arc;

use bytes::Bytes;
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::codec;
use piecelog_proto::log::CommitRequest;
use piecelog_proto::{Request, Result, Role, format_error};
use tokio::time::Instant;

use crate::frame::InboundFrame;
use crate::{Call, ClientIdentity, ConnectionPool, Payload, Peer};

pub(crate) const IDENTITY_FLAG: u16 = 1 << 14;

/// Sends one attempt of the `request` of `peer`.
pub(super) fn call_for_peer<R: Request>(
    pool: &ConnectionPool,
    endpoint: &Endpoint,
    request: &R,
    peer: &Peer,
    deadline: Instant,
) -> Call<R> {
    // The lease of a commit names its client, so only a restriction has to travel with each one.
    let is_needed = R::METHOD != CommitRequest::METHOD || peer.get_scope().is_some();
    let (method, payload) = match peer.client.as_ref().filter(|_| is_needed) {
        Some(client) => (R::METHOD | IDENTITY_FLAG, Bytes::from(codec::encode(client)).into()),
        None => (R::METHOD, Payload::default()),
    };
    pool.call_method(endpoint, method, request, payload, deadline)
}

/// Restores the request that the client has sent, and adds that client to `peer`.
pub(crate) fn adopt_identity(frame: &mut InboundFrame, peer: &mut Arc<Peer>) -> Result<()> {
    if peer.grant.get_role() != Some(Role::Node) {
        return Err(format_error!(PermissionDenied, "only a node may relay a request"));
    }
    let client: ClientIdentity = codec::decode(&std::mem::take(&mut frame.payload))
        .map_err(|error| format_error!(PermissionDenied, "malformed client identity: {error}"))?;
    frame.header.method &= !IDENTITY_FLAG;
    let (grant, endpoint) = (peer.grant.clone(), peer.endpoint.clone());
    *peer = Arc::new(Peer { grant, endpoint, client: Some(client), load: None });
    Ok(())
}
