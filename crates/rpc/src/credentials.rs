//! Tokens, certificates, and what a client needs to reach a cluster.

use std::fmt;

use piecelog_proto::{ClusterId, Error, Result, format_error};
use piecelog_runtime::Environment;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use serde::{Deserialize, Serialize};

/// Every node certificate has this name. The cluster's private CA is what identifies a node as a
/// member, so that addresses can change without new certificates.
pub(crate) const NODE_SERVER_NAME: &str = "node.piecelog.invalid";

/// A token or private key, which debug output omits.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Secret(String);

impl Secret {
    /// Returns a token of 256 random bits.
    pub fn generate_token(environment: &Environment) -> Self {
        Self((0..4).map(|_| format!("{:016x}", environment.generate_random())).collect())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl<T: Into<String>> From<T> for Secret {
    fn from(value: T) -> Self {
        Self(value.into())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<secret>")
    }
}

/// The content of a client configuration file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterAccess {
    pub cluster_id: ClusterId,
    /// The `host:port` addresses from which to obtain the cluster map.
    pub seeds: Vec<String>,
    pub token: Secret,
    /// One or more trusted CA certificates in PEM format, or `None` for a cluster without TLS.
    #[serde(with = "explicit_option")]
    pub ca_certificate: Option<String>,
    /// The site of the client's machine. The client reads from the nodes of that site if it can.
    pub site: Option<String>,
}

/// Stores `None` as the text `none`, so that a missing key cannot turn TLS off.
mod explicit_option {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(
        value: &Option<String>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(value.as_deref().unwrap_or("none"))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<String>, D::Error> {
        let text = String::deserialize(deserializer)?;
        Ok((!text.trim().eq_ignore_ascii_case("none")).then_some(text))
    }
}

/// A node's certificate and private key, in PEM format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeCertificate {
    pub certificate: String,
    pub private_key: Secret,
}

/// A cluster's CA certificate and private key, in PEM format.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateAuthority {
    pub certificate: String,
    pub private_key: Secret,
}

impl CertificateAuthority {
    pub fn generate() -> Result<Self> {
        let key = generate_key()?;
        let certificate = build_ca_parameters().self_signed(&key).map_err(convert_error)?;
        Ok(Self { certificate: certificate.pem(), private_key: key.serialize_pem().into() })
    }

    pub fn issue_node_certificate(&self) -> Result<NodeCertificate> {
        let ca_key = KeyPair::from_pem(self.private_key.as_str()).map_err(convert_error)?;
        let issuer = Issuer::new(build_ca_parameters(), ca_key);
        let key = generate_key()?;
        let certificate = CertificateParams::new([NODE_SERVER_NAME.to_owned()])
            .and_then(|parameters| parameters.signed_by(&key, &issuer))
            .map_err(convert_error)?;
        Ok(NodeCertificate {
            certificate: certificate.pem(),
            private_key: key.serialize_pem().into(),
        })
    }
}

fn build_ca_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "piecelog cluster CA");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

/// The library's default curve is P-384, which would take most of the CPU time of a handshake.
fn generate_key() -> Result<KeyPair> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(convert_error)
}

fn convert_error(error: rcgen::Error) -> Error {
    format_error!(InvalidArgument, "cannot create a certificate: {error}")
}
