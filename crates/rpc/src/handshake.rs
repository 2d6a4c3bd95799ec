//! The first exchange on a connection: format version, cluster ID and token.
//!
//! [`Hello`] has the layout of format version 1. The call ID of its frame, which that version sets
//! to 0 and ignores, is the highest format version that the sender supports.

use std::io;
use std::sync::Arc;

use piecelog_proto::cluster::Endpoint;
use piecelog_proto::{ClusterId, FIRST_FORMAT_VERSION, FORMAT_VERSION, Role, RpcError, codec};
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
    let header = FrameHeader { call_id: FORMAT_VERSION.into(), ..FrameHeader::default() };
    write_message(stream, header, hello).await?;
    read_message(stream).await?.1
}

/// Authenticates the client. The caller reports the result with [`send_handshake_result`].
pub(crate) async fn receive_hello(
    stream: &mut impl Stream,
    cluster_id: ClusterId,
    authenticator: &dyn Authenticator,
) -> Result<Arc<Peer>, HandshakeError> {
    let (header, hello): (_, Hello) = read_message(stream).await?;
    if hello.format_version != FIRST_FORMAT_VERSION {
        return Err(HandshakeError::Incompatible(format!(
            "the node expects a handshake of format version {FIRST_FORMAT_VERSION}, not {}",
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
    let format_version = header.call_id.try_into().unwrap_or(u32::MAX).max(FIRST_FORMAT_VERSION);
    authenticator.check_format_version(format_version)?;
    let endpoint = hello.sender.filter(|_| grant.get_role() == Some(Role::Node));
    Ok(Arc::new(Peer { grant, endpoint, format_version }))
}

pub(crate) async fn send_handshake_result(
    stream: &mut impl Stream,
    result: Result<(), &HandshakeError>,
) -> io::Result<()> {
    write_message(stream, FrameHeader::default(), &result).await
}

async fn write_message(
    stream: &mut impl Stream,
    header: FrameHeader,
    message: &impl Serialize,
) -> io::Result<()> {
    let frame = OutboundFrame::encode(header, message, Payload::default());
    stream.write_all(&frame.map_err(io::Error::other)?.header_and_body).await?;
    stream.flush().await
}

async fn read_message<T: DeserializeOwned>(
    stream: &mut impl Stream,
) -> io::Result<(FrameHeader, T)> {
    let frame = read_frame(stream, MAX_HANDSHAKE_BYTES).await?;
    let message = codec::decode(&frame.body)
        .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
    Ok((frame.header, message))
}
