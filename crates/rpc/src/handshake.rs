//! The first exchange on a connection: format version, cluster ID and token.
//!
//! Programs before format version 4 encode it positionally. Each side recognizes such a message by
//! its first byte, and names the cause.

use std::io;
use std::sync::Arc;

use piecelog_proto::cluster::Endpoint;
use piecelog_proto::{ClusterId, MIN_FORMAT_VERSION, Role, RpcError, codec};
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
    /// The highest format version that the sender supports.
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
    read_message(stream).await?.ok_or_else(|| {
        HandshakeError::Incompatible(format!(
            "the node runs a release before format version {MIN_FORMAT_VERSION}, which this program \
             needs: upgrade and restart all nodes"
        ))
    })?
}

/// Authenticates the client. The caller reports the result with [`send_handshake_result`].
pub(crate) async fn receive_hello(
    stream: &mut impl Stream,
    cluster_id: ClusterId,
    authenticator: &dyn Authenticator,
) -> Result<Arc<Peer>, HandshakeError> {
    let Some(hello) = read_message::<Hello>(stream).await? else {
        return Err(refuse_legacy_program(stream).await?);
    };
    if hello.cluster_id != cluster_id {
        return Err(HandshakeError::Incompatible(format!(
            "the node has cluster_id {cluster_id}, not {}",
            hello.cluster_id
        )));
    }
    let grant = authenticator.authenticate(&hello.token)?;
    let format_version = hello.format_version;
    authenticator.check_format_version(format_version)?;
    let endpoint = hello.sender.filter(|_| grant.get_role() == Some(Role::Node));
    Ok(Arc::new(Peer { grant, endpoint, format_version }))
}

pub(crate) async fn send_handshake_result(
    stream: &mut impl Stream,
    result: Result<(), &HandshakeError>,
) -> io::Result<()> {
    write_message(stream, &result).await
}

/// Answers in the encoding of formats 1 to 3. The program closes the connection after that frame.
async fn refuse_legacy_program(stream: &mut impl Stream) -> io::Result<HandshakeError> {
    /// The variant indexes of `Err(Rejected(Failed(Error { kind: PermissionDenied, .. })))`.
    const REFUSAL: [u8; 4] = [1, 1, 0, 3];
    let message = format!(
        "the node has format version {MIN_FORMAT_VERSION} or later, which this program lacks: \
         install the cluster's release of piecelog and restart the program"
    );
    let write_body = |body: &mut Vec<u8>| codec::compact::encode_into(&(REFUSAL, &message), body);
    write_frame(stream, write_body).await?;
    Ok(HandshakeError::Incompatible(message))
}

async fn write_message(stream: &mut impl Stream, message: &impl Serialize) -> io::Result<()> {
    write_frame(stream, |body| codec::encode_into(message, body)).await
}

async fn write_frame(
    stream: &mut impl Stream,
    write_body: impl FnOnce(&mut Vec<u8>),
) -> io::Result<()> {
    let frame = OutboundFrame::build(FrameHeader::default(), write_body, Payload::default());
    stream.write_all(&frame.map_err(io::Error::other)?.header_and_body).await?;
    stream.flush().await
}

/// Returns `None` for a message of formats 1 to 3, which starts with the byte 0 or 1.
async fn read_message<T: DeserializeOwned>(stream: &mut impl Stream) -> io::Result<Option<T>> {
    let frame = read_frame(stream, MAX_HANDSHAKE_BYTES).await?;
    if matches!(frame.body.first(), Some(0 | 1)) {
        return Ok(None);
    }
    codec::decode(&frame.body).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
