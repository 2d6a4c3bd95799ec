//! What a client token states.
//!
//! A token is `pl_`, followed by the hexadecimal form of its encoded claims and of their signature.
//! Anyone can read the claims, but only nodes can verify them.

use std::sync::Arc;

use piecelog_proto::Role;
use piecelog_proto::access::TokenScope;
use piecelog_proto::cluster::ClusterEpoch;
use piecelog_proto::codec::{self, compact};
use piecelog_proto::membership::TokenInfo;
use serde::{Deserialize, Serialize};

use crate::Secret;

/// Exceeds the length of a token with the longest name and the largest scope.
pub const MAX_TOKEN_BYTES: usize = 3584;
const TOKEN_PREFIX: &str = "pl_";

type Signature = [u8; 32];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TokenClaims {
    pub id: u64,
    pub role: Role,
    pub expires_unix_ms: Option<u64>,
    pub epoch: ClusterEpoch,
    /// `None` in the first token of an epoch, and in tokens from before format version 4.
    pub details: Option<TokenDetails>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenDetails {
    pub name: Arc<str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scope: Option<Arc<TokenScope>>,
}

impl TokenClaims {
    /// The token that `init` generates. It precedes the formation, so it names no epoch.
    pub const FIRST_ADMIN: Self = Self::new_admin(ClusterEpoch { id: 0, recovery_count: 0 });

    /// Returns the token called `admin` with which a recovery begins `epoch`.
    pub const fn new_admin(epoch: ClusterEpoch) -> Self {
        Self { id: 0, role: Role::Admin, expires_unix_ms: None, epoch, details: None }
    }

    pub fn from_token(token: TokenInfo, epoch: ClusterEpoch) -> Self {
        let TokenInfo { id, name, role, expires_unix_ms, scope, .. } = token;
        let details = Some(TokenDetails { name: name.into(), scope: scope.map(Arc::new) });
        Self { id, role, expires_unix_ms, epoch, details }
    }

    pub fn is_valid_in(&self, epoch: ClusterEpoch) -> bool {
        self.epoch == epoch || (*self == Self::FIRST_ADMIN && epoch.recovery_count == 0)
    }

    pub fn has_expired(&self, now_unix_ms: u64) -> bool {
        self.expires_unix_ms.is_some_and(|expires_unix_ms| expires_unix_ms <= now_unix_ms)
    }

    pub fn get_name(&self) -> Arc<str> {
        match (&self.details, self.id) {
            (Some(details), _) => details.name.clone(),
            (None, 0) => "admin".into(),
            (None, id) => format!("id-{id}").into(),
        }
    }

    pub fn get_scope(&self) -> Option<&Arc<TokenScope>> {
        self.details.as_ref()?.scope.as_ref()
    }

    pub fn encode_token(&self, sign: impl FnOnce(&[u8]) -> Signature) -> Secret {
        let mut bytes = compact::encode(&(self.id, self.role, self.expires_unix_ms));
        if self.epoch != ClusterEpoch::default() || self.details.is_some() {
            compact::encode_into(&self.epoch, &mut bytes);
        }
        if let Some(details) = &self.details {
            codec::encode_into(details, &mut bytes);
        }
        bytes.extend(sign(&bytes));
        format!("{TOKEN_PREFIX}{}", hex::encode(bytes)).into()
    }

    /// Returns the claims of `token` if `verify` accepts their bytes and their signature.
    pub fn decode_token(
        token: &Secret,
        verify: impl FnOnce(&[u8], &Signature) -> bool,
    ) -> Option<Self> {
        let bytes = hex::decode(token.as_str().trim().strip_prefix(TOKEN_PREFIX)?).ok()?;
        let (mut rest, signature) = bytes.split_last_chunk()?;
        verify(rest, signature).then_some(())?;
        let (id, role, expires_unix_ms) = compact::take(&mut rest).ok()?;
        let epoch = (!rest.is_empty()).then(|| compact::take(&mut rest)).transpose().ok()?;
        let details = (!rest.is_empty()).then(|| codec::decode(rest)).transpose().ok()?;
        Some(Self { id, role, expires_unix_ms, epoch: epoch.unwrap_or_default(), details })
    }

    pub fn decode_unverified(token: &Secret) -> Option<Self> {
        Self::decode_token(token, |_, _| true)
    }
}
