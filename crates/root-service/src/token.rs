//! Signs client tokens with HMAC-SHA256 under the cluster's node token. Any node therefore verifies
//! a token without the root group.

use piecelog_rpc::{CapabilityKey, Secret, TokenClaims};
use ring::hmac;
use subtle::ConstantTimeEq;

pub fn sign_token(claims: &TokenClaims, node_token: &Secret) -> Secret {
    claims.encode_token(|message| compute_tag(node_token, message))
}

/// Returns the claims of `token` if it was signed with `node_token`.
pub fn verify_token(token: &Secret, node_token: &Secret) -> Option<TokenClaims> {
    let key = create_key(node_token);
    TokenClaims::decode_token(token, |message, tag| hmac::verify(&key, message, tag).is_ok())
}

/// Compares in constant time.
pub fn is_node_token(token: &Secret, node_token: &Secret) -> bool {
    token.as_str().as_bytes().ct_eq(node_token.as_str().as_bytes()).into()
}

/// Identifies `node_token` without revealing it.
pub fn compute_key_digest(node_token: &Secret) -> u64 {
    u64::from_le_bytes(compute_tag(node_token, b"key digest"))
}

pub fn derive_capability_key(node_token: &Secret) -> CapabilityKey {
    CapabilityKey(compute_tag(node_token, b"capability key"))
}

fn compute_tag<const N: usize>(node_token: &Secret, message: &[u8]) -> [u8; N] {
    let tag = hmac::sign(&create_key(node_token), message);
    *tag.as_ref().first_chunk().expect("a tag has 32 bytes")
}

fn create_key(node_token: &Secret) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, node_token.as_str().as_bytes())
}

#[cfg(test)]
mod tests {
    use piecelog_proto::Role;
    use piecelog_proto::access::{
        MAX_GROUP_COUNT, MAX_SCOPE_PATH_BYTES, MAX_SCOPE_PATH_COUNT, TokenScope, TokenUser,
    };
    use piecelog_proto::cluster::ClusterEpoch;
    use piecelog_proto::limits::MAX_NAME_BYTES;
    use piecelog_proto::path::StorePath;
    use piecelog_rpc::{MAX_TOKEN_BYTES, TokenDetails};

    use super::*;

    fn build_largest_details() -> TokenDetails {
        let name = "x".repeat(MAX_SCOPE_PATH_BYTES / MAX_SCOPE_PATH_COUNT - 1);
        let paths = vec![StorePath::parse(&format!("/{name}")).unwrap(); MAX_SCOPE_PATH_COUNT];
        let user = TokenUser { user_id: u32::MAX, group_ids: vec![u32::MAX; MAX_GROUP_COUNT] };
        let scope = TokenScope { paths, user: Some(user) };
        scope.validate(Role::Reader).unwrap();
        TokenDetails { name: "x".repeat(MAX_NAME_BYTES).into(), scope: Some(scope.into()) }
    }

    #[test]
    fn only_an_unmodified_token_of_the_same_cluster_is_accepted() {
        let node_token = Secret::from("node token");
        let epoch = ClusterEpoch { id: u64::MAX, recovery_count: 1 };
        for details in [None, Some(build_largest_details())] {
            let (role, expires_unix_ms) = (Role::Reader, Some(u64::MAX));
            let claims = TokenClaims { id: u64::MAX, role, expires_unix_ms, epoch, details };
            let token = sign_token(&claims, &node_token);
            assert!(token.as_str().len() <= MAX_TOKEN_BYTES);
            assert_eq!(verify_token(&token, &node_token), Some(claims));
            assert_eq!(verify_token(&token, &"other".into()), None);
            for (index, character) in token.as_str().char_indices() {
                let mut modified = token.as_str().to_owned();
                modified.replace_range(index..=index, if character == '1' { "2" } else { "1" });
                for text in [&modified, &token.as_str()[..index]] {
                    assert_eq!(verify_token(&text.into(), &node_token), None);
                }
            }
        }
    }
}
