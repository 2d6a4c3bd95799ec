//! The first exchange on a connection: format version, cluster ID and token.
//!
//! Programs before format version 4 encode it positionally. Each side recognizes such a message by
//! its first byte, and names the cause.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::{ClusterId, FORMAT_VERSION, MIN_FORMAT_VERSION, Role, RpcError, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::frame::{FrameHeader, OutboundFrame};
use crate::load::ConnectionLoad;
use crate::transport::Transport;
use crate::{Authenticator, Payload, Peer, Secret};

/// The limit of Linux.
const MAX_HOST_NAME_LENGTH: usize = 64;

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The highest format version that the sender supports.
    pub(crate) format_version: u32,
    pub(crate) cluster_id: ClusterId,
    pub(crate) token: Secret,
    pub(crate) sender: Option<Endpoint>,
    /// Whether the sender's end belongs to its consensus loop. The recipient's end then does too.
    #[serde(default)]
    pub(crate) is_for_consensus: bool,
    #[serde(default)]
    pub(crate) host_name: String,
    /// See [`crate::PoolOptions::checks_modes`].
    #[serde(default)]
    pub(crate) checks_modes: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum HandshakeError {
    /// The address belongs to another cluster or protocol.
    #[error("{0}")]
    Incompatible(String),
    #[error(
        "the node runs a release before format version {MIN_FORMAT_VERSION}: upgrade and restart \
         all nodes"
    )]
    EarlierRelease,
    #[error(transparent)]
    Rejected(#[from] RpcError),
}

impl From<io::Error> for HandshakeError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::InvalidData {
            Self::Incompatible(format!(
                "handshake failed ({error}); check seeds and ca_certificate"
            ))
        } else {
            Self::Rejected(RpcError::Refused(error.to_string()))
        }
    }
}

pub(crate) async fn send_hello(
    transport: &mut Transport,
    hello: &Hello,
) -> Result<(), HandshakeError> {
    write_message(transport, hello).await?;
    let body = read_body(transport).await?;
    if is_positional(&body) { Err(HandshakeError::EarlierRelease) } else { decode_body(&body)? }
}

/// Authenticates the client, and returns whether its connection is for consensus. The caller reports
/// the result with [`send_handshake_result`].
pub(crate) async fn receive_hello(
    transport: &mut Transport,
    cluster_id: ClusterId,
    authenticator: &dyn Authenticator,
    address: Option<IpAddr>,
) -> Result<(Arc<Peer>, bool), HandshakeError> {
    let body = read_body(transport).await?;
    if is_positional(&body) {
        refuse_earlier_release(transport, &body).await?;
        return Err(HandshakeError::EarlierRelease);
    }
    let hello: Hello = decode_body(&body)?;
    if hello.cluster_id != cluster_id {
        return Err(HandshakeError::Incompatible(format!(
            "the node has cluster_id {cluster_id}, not {}",
            hello.cluster_id
        )));
    }
    let grant = authenticator.authenticate(&hello.token)?;
    let is_node = grant.get_role() == Some(Role::Node);
    if is_node {
        authenticator.check_node_format(hello.format_version)?;
    }
    let machine = describe_machine(&hello.host_name, address);
    let client = grant.identify_client(machine, hello.checks_modes);
    let load = client.as_ref().map(|client| ConnectionLoad::new(client.caller.clone()));
    let peer = Peer { grant, endpoint: hello.sender.filter(|_| is_node), client, load };
    Ok((Arc::new(peer), is_node && hello.is_for_consensus))
}

/// A client can state any `host_name`, so only the characters of a real one are kept.
fn describe_machine(host_name: &str, address: Option<IpAddr>) -> String {
    let is_valid =
        |character: &char| character.is_ascii_alphanumeric() || "-._".contains(*character);
    let name = String::from_iter(host_name.chars().filter(is_valid).take(MAX_HOST_NAME_LENGTH));
    match address {
        Some(address) if name.is_empty() => address.to_string(),
        Some(address) => format!("{name}/{address}"),
        None => name,
    }
}

pub(crate) async fn send_handshake_result(
    transport: &mut Transport,
    result: Result<(), &HandshakeError>,
) -> io::Result<()> {
    write_message(transport, &result).await
}

/// Answers in the encoding of formats 1 to 3. The program closes the connection after that frame.
///
/// A client gets a final error. A node would take such an error for the result of its request, so it
/// gets that of an unreachable peer: a mixed cluster behaves like a partitioned one.
async fn refuse_earlier_release(transport: &mut Transport, hello: &[u8]) -> io::Result<()> {
    /// The format version, the cluster ID, the token, and a node's own ID and address.
    type PositionalHello<'a> = (u32, u64, &'a str, Option<(Option<u64>, &'a str)>);
    let variant_indexes: &[u8] = match codec::compact::decode::<PositionalHello>(hello) {
        // Err(Rejected(Refused(message)))
        Ok((.., Some(_))) => &[1, 1, 1],
        // Err(Rejected(Failed(Error { kind: PermissionDenied, message })))
        _ => &[1, 1, 0, 3],
    };
    let message = format!(
        "the node has format version {FORMAT_VERSION}, which this program lacks: install the \
         cluster's release of piecelog and restart the program"
    );
    let write_body = |body: &mut Vec<u8>| {
        body.extend(variant_indexes);
        codec::compact::encode_into(&message, body);
    };
    write_frame(transport, write_body).await
}

async fn write_message(transport: &mut Transport, message: &impl Serialize) -> io::Result<()> {
    write_frame(transport, |body| codec::encode_into(message, body)).await
}

async fn write_frame(
    transport: &mut Transport,
    write_body: impl FnOnce(&mut Vec<u8>),
) -> io::Result<()> {
    let frame = OutboundFrame::build(FrameHeader::default(), write_body, Payload::default());
    transport.send_handshake_frame(frame.map_err(io::Error::other)?).await
}

async fn read_body(transport: &mut Transport) -> io::Result<Bytes> {
    Ok(transport.receive_handshake_frame().await?.body)
}

/// A message of formats 1 to 3 starts with the format version 1, or with the index of `Ok` or `Err`.
fn is_positional(body: &[u8]) -> bool {
    matches!(body.first(), Some(0 | 1))
}

fn decode_body<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    codec::decode(body).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
