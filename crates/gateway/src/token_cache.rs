//! Asks the cluster whether a token is valid, and remembers a positive answer briefly.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_client::{Client, ClientOptions, ClusterAccess, Environment, ErrorKind, Result};
use piecelog_proto::format_error;
use piecelog_rpc::{ClusterRouter, MAX_TOKEN_BYTES, Secret};
use ring::digest::{SHA256, digest};
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// The gateway refuses a token at most this long after the nodes do.
pub(crate) const VALIDITY_DURATION: Duration = Duration::from_secs(1);
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the handshakes that requests with invalid tokens cause on the nodes.
const MAX_CONCURRENT_VERIFICATIONS: usize = 8;
const MAX_SEED_COUNT: usize = 8;

/// Tokens are compared by their hashes, so that the time of a comparison reveals nothing.
pub(crate) type TokenHash = [u8; 32];

pub(crate) fn compute_hash(token: &Secret) -> TokenHash {
    let hash = digest(&SHA256, token.as_str().as_bytes());
    hash.as_ref().try_into().expect("a SHA-256 digest has 32 bytes")
}

pub(crate) struct TokenCache {
    router: ClusterRouter,
    expiry_times: Mutex<BTreeMap<TokenHash, Instant>>,
    verifications: Semaphore,
    /// The gateway's own token does not queue behind the others.
    own_verification: Semaphore,
}

impl TokenCache {
    pub(crate) fn new(router: ClusterRouter) -> Self {
        let verifications = Semaphore::new(MAX_CONCURRENT_VERIFICATIONS);
        Self {
            router,
            expiry_times: Mutex::default(),
            verifications,
            own_verification: Semaphore::new(1),
        }
    }

    /// Accepts a token of any role, because every role may read.
    pub(crate) async fn verify_token(&self, token: Secret) -> Result<()> {
        if token.as_str().len() > MAX_TOKEN_BYTES {
            return Err(format_error!(
                PermissionDenied,
                "the token exceeds {MAX_TOKEN_BYTES} bytes"
            ));
        }
        let hash = compute_hash(&token);
        if self.is_cached(&hash) {
            return Ok(());
        }
        let is_own_token = hash == compute_hash(&self.router.pool().get_access().token);
        let (permits, timeout) = if is_own_token {
            (&self.own_verification, VALIDITY_DURATION / 2)
        } else {
            (&self.verifications, VERIFICATION_TIMEOUT)
        };
        let verification = self.verify_and_cache(token, is_own_token, permits, timeout);
        tokio::time::timeout(VERIFICATION_TIMEOUT, verification).await.map_err(|_| {
            format_error!(Unavailable, "no node verified the token within {VERIFICATION_TIMEOUT:?}")
        })?
    }

    /// While no node answers, the gateway's own token stays valid, so that it can show the outage.
    async fn verify_and_cache(
        &self,
        token: Secret,
        is_own_token: bool,
        permits: &Semaphore,
        timeout: Duration,
    ) -> Result<()> {
        let (hash, _permit) = (compute_hash(&token), permits.acquire().await);
        if !self.is_cached(&hash) {
            let now = Instant::now();
            match self.connect_with_token(token, timeout).await {
                Err(error) if is_own_token && error.kind == ErrorKind::Unavailable => {}
                result => result?,
            }
            let mut expiry_times = self.expiry_times.lock();
            expiry_times.retain(|_, expiry_time| *expiry_time > now);
            expiry_times.insert(hash, now + VALIDITY_DURATION);
        }
        Ok(())
    }

    fn is_cached(&self, hash: &TokenHash) -> bool {
        self.expiry_times.lock().get(hash).is_some_and(|&time| time > Instant::now())
    }

    /// The configured seeds may have left the cluster since the gateway started.
    fn list_current_seeds(&self) -> Vec<String> {
        let map = self.router.get_map();
        let mut nodes = Vec::from_iter(map.nodes.values());
        nodes.sort_by_key(|node| !node.is_up);
        nodes.iter().take(MAX_SEED_COUNT).map(|node| node.address.to_string()).collect()
    }

    pub(crate) fn build_access(&self, token: Secret) -> ClusterAccess {
        let access = ClusterAccess::clone(&self.router.pool().get_access());
        ClusterAccess { token, seeds: self.list_current_seeds(), ..access }
    }

    async fn connect_with_token(&self, token: Secret, timeout: Duration) -> Result<()> {
        let access = self.build_access(token);
        let options = ClientOptions { timeout, ..ClientOptions::default() };
        Client::connect(Environment::from_current_runtime(), access, options).await.map(drop)
    }
}
