//! The certificate with which the gateway serves HTTPS.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use piecelog_rpc::check_reloadable_file;
use ring::digest::{SHA256, digest};
use rustls::ServerConfig;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

/// Files in PEM format.
#[derive(Clone, Debug)]
pub struct CertificateFiles {
    pub certificate_chain: PathBuf,
    pub private_key: PathBuf,
}

impl CertificateFiles {
    fn load_acceptor(&self) -> Result<TlsAcceptor> {
        let Self { certificate_chain, private_key } = self;
        let chain = CertificateDer::pem_file_iter(certificate_chain)
            .and_then(Iterator::collect)
            .map_err(redact_pem_error)
            .with_context(|| format!("cannot read the certificate {certificate_chain:?}"))?;
        let key = PrivateKeyDer::from_pem_file(private_key)
            .map_err(redact_pem_error)
            .with_context(|| format!("cannot read the private key {private_key:?}"))?;
        build_acceptor(chain, key)
            .with_context(|| format!("cannot use {certificate_chain:?} with {private_key:?}"))
    }
}

/// The parser's errors quote the file, and even the certificate's file may contain the key.
fn redact_pem_error(error: pem::Error) -> anyhow::Error {
    match error {
        pem::Error::Io(error) => error.into(),
        _ => anyhow!("the file has no valid PEM section of that type; check its line breaks"),
    }
}

pub(crate) struct TlsIdentity {
    files: Option<CertificateFiles>,
    acceptor: Mutex<TlsAcceptor>,
}

impl TlsIdentity {
    /// Returns `None`, for plain HTTP, only for a loopback `address` without `files`.
    pub(crate) fn select(address: IpAddr, files: Option<CertificateFiles>) -> Result<Option<Self>> {
        let acceptor = match &files {
            Some(files) => files.load_acceptor()?,
            None if address.is_loopback() => return Ok(None),
            None => generate_acceptor(address)?,
        };
        Ok(Some(Self { files, acceptor: acceptor.into() }))
    }

    pub(crate) fn get_acceptor(&self) -> TlsAcceptor {
        self.acceptor.lock().clone()
    }

    pub(crate) fn reload(&self) -> Result<()> {
        if let Some(files) = &self.files {
            check_reloadable_file(&files.certificate_chain)?;
            check_reloadable_file(&files.private_key)?;
            *self.acceptor.lock() = files.load_acceptor()?;
        }
        Ok(())
    }
}

fn generate_acceptor(address: IpAddr) -> Result<TlsAcceptor> {
    let generated = rcgen::generate_simple_self_signed([address.to_string()])?;
    let sha256_fingerprint = hex::encode(digest(&SHA256, generated.cert.der()));
    tracing::warn!(sha256_fingerprint, "no certificate is configured; using a self-signed one");
    build_acceptor(vec![generated.cert.into()], generated.signing_key.into())
}

#[expect(deprecated, reason = "ring is the provider that builds with only a C compiler")]
fn build_acceptor(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<TlsAcceptor> {
    let config =
        ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
    Ok(Arc::new(config).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_addresses_serve_plain_http() {
        for (address, expects_tls) in
            [("127.0.0.1", false), ("::1", false), ("0.0.0.0", true), ("::", true)]
        {
            let identity = TlsIdentity::select(address.parse().unwrap(), None).unwrap();
            assert_eq!(identity.is_some(), expects_tls, "{address}");
        }
    }
}
