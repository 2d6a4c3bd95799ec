//! Client tokens.
//!
//! A token is `pl_`, followed by the hexadecimal form of its encoded claims and their HMAC-SHA256
//! under the cluster's node token. Any node therefore verifies a token without the root group.

use piecelog_proto::cluster::ClusterEpoch;
use piecelog_proto::membership::TokenInfo;
use piecelog_proto::{Role, codec};
use piecelog_rpc::Secret;
use ring::digest::SHA256_OUTPUT_LEN;
use ring::hmac;
use subtle::ConstantTimeEq;

const TOKEN_PREFIX: &str = "pl_";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TokenClaims {
    pub id: u64,
    pub role: Role,
    pub expires_unix_ms: Option<u64>,
    pub epoch: ClusterEpoch,
}

impl TokenClaims {
    /// The token that `init` generates. It precedes the formation, so it names no epoch.
    pub const FIRST_ADMIN: Self = Self::new_admin(ClusterEpoch { id: 0, recovery_count: 0 });

    /// Returns the token called `admin` with which a recovery begins `epoch`.
    pub const fn new_admin(epoch: ClusterEpoch) -> Self {
        Self { id: 0, role: Role::Admin, expires_unix_ms: None, epoch }
    }

    pub fn from_token(token: &TokenInfo, epoch: ClusterEpoch) -> Self {
        Self { id: token.id, role: token.role, expires_unix_ms: token.expires_unix_ms, epoch }
    }

    pub fn is_valid_in(&self, epoch: ClusterEpoch) -> bool {
        self.epoch == epoch || (*self == Self::FIRST_ADMIN && epoch.recovery_count == 0)
    }

    pub fn sign(&self, node_token: &Secret) -> Secret {
        let mut bytes = codec::compact::encode(&(self.id, self.role, self.expires_unix_ms));
        if self.epoch != ClusterEpoch::default() {
            codec::compact::encode_into(&self.epoch, &mut bytes);
        }
        bytes.extend_from_slice(hmac::sign(&create_key(node_token), &bytes).as_ref());
        format!("{TOKEN_PREFIX}{}", hex::encode(bytes)).into()
    }

    /// Returns the claims of `token` if it was signed with `node_token`.
    pub fn verify(token: &Secret, node_token: &Secret) -> Option<Self> {
        let bytes = hex::decode(token.as_str().trim().strip_prefix(TOKEN_PREFIX)?).ok()?;
        let (mut claims, tag) = bytes.split_last_chunk::<SHA256_OUTPUT_LEN>()?;
        hmac::verify(&create_key(node_token), claims, tag).ok()?;
        let (id, role, expires_unix_ms) = codec::compact::take(&mut claims).ok()?;
        let epoch = match claims {
            [] => ClusterEpoch::default(),
            _ => codec::compact::decode(claims).ok()?,
        };
        Some(Self { id, role, expires_unix_ms, epoch })
    }

    pub fn has_expired(&self, now_unix_ms: u64) -> bool {
        self.expires_unix_ms.is_some_and(|expires_unix_ms| expires_unix_ms <= now_unix_ms)
    }
}

/// Compares in constant time.
pub fn is_node_token(token: &Secret, node_token: &Secret) -> bool {
    token.as_str().as_bytes().ct_eq(node_token.as_str().as_bytes()).into()
}

/// Identifies `node_token` without revealing it.
pub fn compute_key_digest(node_token: &Secret) -> u64 {
    let tag = hmac::sign(&create_key(node_token), b"key digest");
    u64::from_le_bytes(*tag.as_ref().first_chunk().expect("a tag has 32 bytes"))
}

fn create_key(node_token: &Secret) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, node_token.as_str().as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unmodified_token_of_the_same_cluster_is_accepted() {
        let node_token = Secret::from("node token");
        let epoch = ClusterEpoch { id: 300, recovery_count: 1 };
        let claims = TokenClaims { id: 7, role: Role::Reader, expires_unix_ms: Some(1000), epoch };
        let token = claims.sign(&node_token);
        assert_eq!(TokenClaims::verify(&token, &node_token), Some(claims));
        assert_eq!(TokenClaims::verify(&token, &"other".into()), None);
        for (index, character) in token.as_str().char_indices() {
            let mut modified = token.as_str().to_owned();
            modified.replace_range(index..=index, if character == '1' { "2" } else { "1" });
            for text in [&modified, &token.as_str()[..index]] {
                assert_eq!(TokenClaims::verify(&text.into(), &node_token), None);
            }
        }
    }
}
