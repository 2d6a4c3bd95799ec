//! The first exchange on a connection: format version, cluster ID and token.

use std::io;
use std::sync::Arc;

use piecelog_proto::cluster::Endpoint;
use piecelog_proto::{ClusterId, FORMAT_VERSION, Role, RpcError, codec};
use piecelog_runtime::Stream;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;

use crate::frame::{FrameHeader, OutboundFrame, read_frame};
use crate::{Authenticator, Payload, Peer, Secret};

/// The limit for a frame from a peer that has not authenticated yet.
const MAX_HANDSHAKE_BYTES: usize = 4096;

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub(crate) format_version: u32,
    pub(crate) cluster_id: ClusterId,
    pub(crate) token: Secret,
    pub(crate) sender: Option<Endpoint>,
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum HandshakeError {
    /// The address belongs to another cluster, format version or protocol.
    #[error("{0}")]
    Incompatible(String),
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
    stream: &mut impl Stream,
    hello: &Hello,
) -> Result<(), HandshakeError> {
    write_message(stream, hello).await?;
    read_message(stream).await?
}

/// Authenticates the client. The caller reports the result with [`send_handshake_result`].
pub(crate) async fn receive_hello(
    stream: &mut impl Stream,
    cluster_id: ClusterId,
    authenticator: &dyn Authenticator,
) -> Result<Arc<Peer>, HandshakeError> {
    let hello: Hello = read_message(stream).await?;
    if hello.format_version != FORMAT_VERSION {
        return Err(HandshakeError::Incompatible(format!(
            "the node has format version {FORMAT_VERSION}, not {}",
            hello.format_version
        )));
    }
    if hello.cluster_id != cluster_id {
        return Err(HandshakeError::Incompatible(format!(
            "the node has cluster_id {cluster_id}, not {}",
            hello.cluster_id
        )));
    }
    let grant = authenticator.authenticate(&hello.token)?;
    let endpoint = hello.sender.filter(|_| grant.get_role() == Some(Role::Node));
    Ok(Arc::new(Peer { grant, endpoint }))
}

pub(crate) async fn send_handshake_result(
    stream: &mut impl Stream,
    result: Result<(), &HandshakeError>,
) -> io::Result<()> {
    write_message(stream, &result).await
}

async fn write_message(stream: &mut impl Stream, message: &impl Serialize) -> io::Result<()> {
    let frame = OutboundFrame::encode(FrameHeader::default(), message, Payload::default());
    stream.write_all(&frame.map_err(io::Error::other)?.header_and_body).await?;
    stream.flush().await
}

async fn read_message<T: DeserializeOwned>(stream: &mut impl Stream) -> io::Result<T> {
    let frame = read_frame(stream, MAX_HANDSHAKE_BYTES).await?;
    codec::decode(&frame.body).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
