//! Client tokens.
//!
//! A token is `pl_`, followed by the hexadecimal form of its encoded claims and their HMAC-SHA256
//! under the cluster's node token. Any node therefore verifies a token without the root group.

use piecelog_proto::{Role, codec};
use piecelog_rpc::Secret;
use ring::hmac;
use serde::{Deserialize, Serialize};

const TOKEN_PREFIX: &str = "pl_";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TokenClaims {
    pub(crate) id: u64,
    pub(crate) role: Role,
    pub(crate) expires_unix_ms: Option<u64>,
}

impl TokenClaims {
    /// The token that is generated with the cluster.
    pub(crate) const FIRST_ADMIN: Self = Self { id: 0, role: Role::Admin, expires_unix_ms: None };

    pub(crate) fn sign(&self, node_token: &Secret) -> Secret {
        let mut bytes = codec::encode(self);
        bytes.extend_from_slice(hmac::sign(&create_key(node_token), &bytes).as_ref());
        format!("{TOKEN_PREFIX}{}", hex::encode(bytes)).into()
    }
}

fn create_key(node_token: &Secret) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, node_token.as_str().as_bytes())
}
