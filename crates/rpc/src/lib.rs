//! Remote calls between clients and nodes: framing, TLS, authentication and routing.
//!
//! A caller sends typed requests through a [`ConnectionPool`], or through a [`ClusterRouter`] when
//! the recipient is a Raft group. A node registers a handler for each request type on a [`Router`]
//! and passes it to a [`Server`].

mod authentication;
mod backoff;
mod capabilities;
mod cluster_router;
mod connection;
mod connector;
mod credentials;
mod first_ready;
mod frame;
mod group_call;
mod handshake;
mod load;
mod member_call;
mod moved_nodes;
mod pool;
mod private_toml;
mod relay;
mod responder;
mod retry_gate;
mod router;
mod seen_revisions;
mod send_queue;
mod server;
mod statistics;
mod tls;
mod token_claims;
mod transport;

pub use authentication::{Authenticator, ClientIdentity, Grant, Peer};
pub use backoff::compute_backoff;
pub use capabilities::CapabilityKey;
pub use cluster_router::{ClusterRouter, compute_lowering_delay};
pub use connection::{Call, ConnectionState};
pub use credentials::{CertificateAuthority, ClusterAccess, NodeCertificate, Secret};
pub use first_ready::poll_first_ready;
pub use frame::{Payload, inspect_frame};
pub use group_call::CallError;
pub use load::LoadTable;
pub use pool::{ConnectionPool, PoolOptions};
pub use private_toml::{
    check_reloadable_file, describe_toml_error, parse_private_toml, redact_secrets,
};
pub use relay::register_relay;
pub use responder::Responder;
pub use router::Router;
pub use seen_revisions::SeenRevisions;
pub use server::{Server, ServerIdentity, ServerOptions};
pub use statistics::RequestStatistics;
pub use token_claims::{MAX_TOKEN_BYTES, TokenClaims, TokenDetails};
