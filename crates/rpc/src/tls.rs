//! Configures TLS 1.3, which every connection uses unless the cluster has no CA.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::{Error, Result, format_error};
use piecelog_runtime::Stream;
use rustls::client::UnbufferedClientConnection;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::UnbufferedServerConnection;
use rustls::time_provider::{DefaultTimeProvider, TimeProvider};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::NodeCertificate;
use crate::credentials::NODE_SERVER_NAME;
use crate::handshake::{HandshakeError, send_handshake_result};
use crate::transport::{Cipher, Transport};

/// The record type and major version with which every TLS connection begins.
const TLS_HANDSHAKE_PREFIX: [u8; 2] = [22, 3];
/// 1975-01-01, from which every generated certificate is valid.
const CERTIFICATE_START_TIME: Duration = Duration::from_secs(157_766_400);

/// Treats a clock that was reset to 1970 as being at [`CERTIFICATE_START_TIME`].
#[derive(Debug)]
struct ClampedTime<T>(T);

impl<T: TimeProvider> TimeProvider for ClampedTime<T> {
    fn current_time(&self) -> Option<UnixTime> {
        Some(self.0.current_time()?.max(UnixTime::since_unix_epoch(CERTIFICATE_START_TIME)))
    }
}

#[derive(Clone)]
pub(crate) struct TlsConnector(Option<Arc<ClientConfig>>);

impl TlsConnector {
    pub(crate) fn new(ca_certificate: Option<&str>) -> Result<Self> {
        Self::with_clock(ca_certificate, DefaultTimeProvider)
    }

    fn with_clock(
        ca_certificate: Option<&str>,
        clock: impl TimeProvider + 'static,
    ) -> Result<Self> {
        let Some(pem) = ca_certificate else { return Ok(Self(None)) };
        let mut roots = RootCertStore::empty();
        for certificate in parse_certificates("ca_certificate", pem)? {
            roots
                .add(certificate)
                .map_err(|error| describe_invalid_key("ca_certificate", error))?;
        }
        let mut config = ClientConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.time_provider = Arc::new(ClampedTime(clock));
        config.resumption = rustls::client::Resumption::disabled();
        Ok(Self(Some(Arc::new(config))))
    }

    pub(crate) async fn wrap_stream(&self, stream: Box<dyn Stream>) -> io::Result<Transport> {
        let mut transport = Transport::new(stream);
        if let Some(config) = &self.0 {
            let name =
                ServerName::try_from(NODE_SERVER_NAME).expect("the name is a valid DNS name");
            let connection = UnbufferedClientConnection::new(config.clone(), name);
            transport
                .start_tls(Cipher::Client(connection.map_err(io::Error::other)?.into()))
                .await?;
        }
        Ok(transport)
    }
}

#[derive(Clone)]
pub(crate) struct TlsAcceptor(Option<Arc<ServerConfig>>);

impl TlsAcceptor {
    pub(crate) fn new(certificate: Option<&NodeCertificate>) -> Result<Self> {
        let Some(certificate) = certificate else { return Ok(Self(None)) };
        let key = PrivateKeyDer::from_pem_slice(certificate.private_key.as_str().as_bytes())
            .map_err(|_| describe_invalid_key("private_key", "it contains no PEM private key"))?;
        let mut config = ServerConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_no_client_auth()
            .with_single_cert(parse_certificates("certificate", &certificate.certificate)?, key)
            .map_err(|error| describe_invalid_key("certificate", error))?;
        config.send_tls13_tickets = 0;
        Ok(Self(Some(Arc::new(config))))
    }

    pub(crate) async fn wrap_stream(&self, stream: Box<dyn Stream>) -> io::Result<Transport> {
        let mut transport = Transport::new(stream);
        let Some(config) = &self.0 else { return Ok(transport) };
        let prefix = transport.peek_bytes().await?.first_chunk();
        if prefix.is_some_and(|prefix| *prefix != TLS_HANDSHAKE_PREFIX) {
            let error =
                HandshakeError::Incompatible("the node requires TLS; set ca_certificate".into());
            send_handshake_result(&mut transport, Err(&error)).await?;
            return Err(io::Error::other(error));
        }
        let connection =
            UnbufferedServerConnection::new(config.clone()).map_err(io::Error::other)?;
        transport.start_tls(Cipher::Server(connection.into())).await?;
        Ok(transport)
    }
}

#[expect(deprecated, reason = "the provider lacks only post-quantum key exchange")]
fn build_provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    // The provider prefers P-384, which costs many times as much per handshake.
    let kx_groups = vec![ring::kx_group::X25519];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

fn parse_certificates(key: &str, pem: &str) -> Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes())
        .collect::<Result<_, _>>()
        .map_err(|error| describe_invalid_key(key, error))?;
    if certificates.is_empty() {
        return Err(describe_invalid_key(key, "it contains no PEM certificate"));
    }
    Ok(certificates)
}

fn describe_invalid_key(key: &str, cause: impl std::fmt::Display) -> Error {
    format_error!(InvalidArgument, "{key} is invalid: {cause}")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CertificateAuthority;
    use crate::frame::OutboundFrame;

    #[derive(Debug)]
    struct ResetClock;

    impl TimeProvider for ResetClock {
        fn current_time(&self) -> Option<UnixTime> {
            Some(UnixTime::since_unix_epoch(Duration::ZERO))
        }
    }

    #[tokio::test]
    async fn a_clock_that_was_reset_to_1970_accepts_a_node_certificate() {
        let authority = CertificateAuthority::generate().unwrap();
        let server = TlsAcceptor::new(Some(&authority.issue_node_certificate().unwrap()));
        let client = TlsConnector::with_clock(Some(&authority.certificate), ResetClock);
        let (client, server) = (client.unwrap(), server.unwrap());
        let (client_stream, server_stream) = tokio::io::duplex(32 << 10);
        let connection = async {
            let mut transport = client.wrap_stream(Box::new(client_stream)).await?;
            transport.send_handshake_frame(OutboundFrame::encode_keepalive()).await?;
            Ok(transport)
        };
        tokio::try_join!(connection, server.wrap_stream(Box::new(server_stream))).unwrap();
    }
}
