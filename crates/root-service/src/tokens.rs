//! The replicated list of client tokens. It holds no secrets.

use std::collections::BTreeSet;

use imbl::OrdMap;
use piecelog_controller::validation::validate_name;
use piecelog_proto::membership::TokenInfo;
use piecelog_proto::{Result, Role, format_error, require};
use piecelog_rpc::TokenClaims;
use serde::{Deserialize, Serialize};

const MAX_TOKEN_COUNT: usize = 10_000;
/// The cluster map lists each revoked token until it expires or the signing key changes.
const MAX_REVOKED_TOKEN_COUNT: usize = 100_000;
/// An expired token stays listed for a week, and stays registered for at least that long.
const EXPIRED_TOKEN_RETENTION_MS: u64 = 7 * 24 * 3600 * 1000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TokenRegistry(OrdMap<u64, TokenInfo>);

impl TokenRegistry {
    /// Starts with the token of a formation or a recovery.
    pub(crate) fn new(created_unix_ms: u64) -> Self {
        let TokenClaims { id, role, expires_unix_ms, .. } = TokenClaims::FIRST_ADMIN;
        let name = "admin".into();
        let token = TokenInfo {
            id,
            name,
            role,
            created_unix_ms,
            expires_unix_ms,
            is_revoked: false,
            scope: None,
        };
        Self(OrdMap::unit(id, token))
    }

    /// Returns the tokens that are not obsolete, oldest first.
    pub(crate) fn list_tokens(&self, now_unix_ms: u64) -> Vec<TokenInfo> {
        let tokens = self.0.values().filter(|token| !is_obsolete(token, now_unix_ms));
        let mut tokens: Vec<_> = tokens.cloned().collect();
        tokens.sort_by_key(|token| token.created_unix_ms);
        tokens
    }

    pub(crate) fn list_revoked_ids(&self) -> impl Iterator<Item = u64> {
        self.0.values().filter(|token| token.is_revoked).map(|token| token.id)
    }

    /// Returns the token that the first attempt with this ID registered.
    pub(crate) fn add_token(&mut self, token: TokenInfo, feature_level: u32) -> Result<TokenInfo> {
        let (name, now_unix_ms) = (&token.name, token.created_unix_ms);
        if let Some(known) = self.0.get(&token.id) {
            require!((&known.name, known.role) == (name, token.role), "id {} is in use", token.id);
            return Ok(known.clone());
        }
        validate_name("token name", name)?;
        require!(token.role != Role::Node, "role must be reader, writer or admin");
        token.scope.iter().try_for_each(|scope| scope.validate(token.role))?;
        let is_valid = |known: &TokenInfo| !known.is_revoked && !has_expired(known, now_unix_ms);
        if self.0.values().any(|known| known.name == *name && is_valid(known)) {
            return Err(format_error!(AlreadyExists, "a token called {name:?} already exists"));
        }
        if feature_level >= 3 {
            self.discard_excess_tokens(now_unix_ms, true, MAX_REVOKED_TOKEN_COUNT);
            self.discard_excess_tokens(now_unix_ms, false, MAX_TOKEN_COUNT);
        } else {
            self.discard_expired_tokens(now_unix_ms);
        }
        let revoked_count = if feature_level >= 3 { self.list_revoked_ids().count() } else { 0 };
        require!(
            revoked_count < MAX_REVOKED_TOKEN_COUNT,
            "the limit of {MAX_REVOKED_TOKEN_COUNT} revoked tokens is reached: replace cluster.token"
        );
        require!(
            self.0.len() - revoked_count < MAX_TOKEN_COUNT,
            "the limit of {MAX_TOKEN_COUNT} tokens is reached"
        );
        self.0.insert(token.id, token.clone());
        Ok(token)
    }

    pub(crate) fn revoke_tokens(&mut self, name: &str) -> Result<()> {
        let ids = self.find_ids(|token| token.name == name);
        if ids.is_empty() {
            return Err(format_error!(NotFound, "no token is called {name:?}"));
        }
        ids.iter().for_each(|id| self.0[id].is_revoked = true);
        Ok(())
    }

    /// Revokes `ids`, including those whose creation a recovery of format 3 has lost.
    pub(crate) fn restore_revocations(&mut self, ids: &BTreeSet<u64>) {
        for &id in ids {
            let token = self.0.entry(id).or_insert_with(|| TokenInfo {
                id,
                name: format!("unknown-{id}"),
                role: Role::Reader,
                created_unix_ms: 0,
                expires_unix_ms: None,
                is_revoked: true,
                scope: None,
            });
            token.is_revoked = true;
        }
    }

    /// Revokes each registered token that `other` has revoked.
    pub(crate) fn copy_revocations(&mut self, other: &Self) {
        for id in other.list_revoked_ids() {
            if let Some(token) = self.0.get_mut(&id) {
                token.is_revoked = true;
            }
        }
    }

    /// Reflects a change of the signing key, after which no revocation is needed.
    pub(crate) fn expire_all_tokens(&mut self, unix_ms: u64) {
        for id in self.find_ids(|token| token.is_revoked) {
            self.0.remove(&id);
        }
        for id in self.find_ids(|token| !has_expired(token, unix_ms)) {
            self.0[&id].expires_unix_ms = Some(unix_ms);
        }
    }

    fn discard_expired_tokens(&mut self, now_unix_ms: u64) {
        for id in self.find_ids(|token| is_obsolete(token, now_unix_ms)) {
            self.0.remove(&id);
        }
    }

    /// Discards the obsolete tokens that expire first, until fewer than `max_count` have
    /// `is_revoked`. If `now_unix_ms` is ahead, a discarded token stays valid and is irrevocable.
    fn discard_excess_tokens(&mut self, now_unix_ms: u64, is_revoked: bool, max_count: usize) {
        let mut ids = self.find_ids(|token| token.is_revoked == is_revoked);
        let Some(excess_count) = (ids.len() + 1).checked_sub(max_count) else { return };
        ids.retain(|id| is_obsolete(&self.0[id], now_unix_ms));
        ids.sort_by_cached_key(|id| self.0[id].expires_unix_ms);
        for id in ids.iter().take(excess_count) {
            self.0.remove(id);
        }
    }

    fn find_ids(&self, predicate: impl Fn(&TokenInfo) -> bool) -> Vec<u64> {
        self.0.values().filter(|token| predicate(token)).map(|token| token.id).collect()
    }
}

fn has_expired(token: &TokenInfo, now_unix_ms: u64) -> bool {
    token.expires_unix_ms.is_some_and(|expires_unix_ms| expires_unix_ms <= now_unix_ms)
}

fn is_obsolete(token: &TokenInfo, now_unix_ms: u64) -> bool {
    has_expired(token, now_unix_ms.saturating_sub(EXPIRED_TOKEN_RETENTION_MS))
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: u64 = 24 * 3600 * 1000;

    /// Returns a token whose name is its `id`.
    fn build_token(id: u64, created_unix_ms: u64, expires_unix_ms: u64) -> TokenInfo {
        let (name, expires_unix_ms) = (id.to_string(), Some(expires_unix_ms));
        let role = Role::Writer;
        TokenInfo {
            id,
            name,
            role,
            created_unix_ms,
            expires_unix_ms,
            is_revoked: false,
            scope: None,
        }
    }

    #[test]
    fn a_clock_step_undoes_no_revocation() {
        let mut registry = TokenRegistry::new(0);
        for id in [1, 2] {
            registry.add_token(build_token(id, 0, 30 * DAY_MS), 4).unwrap();
        }
        registry.revoke_tokens("1").unwrap();
        registry.add_token(build_token(3, 60 * DAY_MS, 90 * DAY_MS), 4).unwrap();
        assert!(registry.list_revoked_ids().eq([1]), "the revocation is lost");
        registry.revoke_tokens("2").unwrap();
        assert_eq!(registry.list_tokens(DAY_MS).len(), 4);
        assert_eq!(registry.list_tokens(60 * DAY_MS).len(), 2);
    }

    #[test]
    fn a_full_registry_discards_only_the_token_that_expired_first() {
        for (is_revoked, count) in [(false, MAX_TOKEN_COUNT), (true, MAX_REVOKED_TOKEN_COUNT)] {
            let count = count as u64;
            let build_entry =
                |id| (id, TokenInfo { is_revoked, ..build_token(id, 0, DAY_MS + count - id) });
            let mut registry = TokenRegistry((1..=count).map(build_entry).collect());
            registry.add_token(build_token(0, 7 * DAY_MS, u64::MAX), 3).unwrap_err();
            registry.add_token(build_token(0, 9 * DAY_MS, u64::MAX), 3).unwrap();
            assert!(registry.0.keys().copied().eq(0..count));
        }
    }

    #[test]
    fn revoked_tokens_do_not_count_toward_the_limit_from_level_3() {
        let mut registry = TokenRegistry::new(0);
        registry.restore_revocations(&(1..MAX_TOKEN_COUNT as u64).collect());
        let token = TokenInfo { id: u64::MAX, name: "next".into(), ..registry.0[&0].clone() };
        registry.add_token(token.clone(), 2).unwrap_err();
        registry.add_token(token, 3).unwrap();
    }
}
