//! What all requests share.

use std::sync::Arc;
use std::time::Duration;

use piecelog_client::{Client, ClusterAccess};

use crate::metrics::RequestMetrics;
use crate::opened_versions::OpenedVersions;
use crate::pins::PinTable;
use crate::sampler::Sampler;
use crate::signature::UrlSigner;
use crate::token_cache::TokenCache;

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) type SharedState = Arc<GatewayState>;

pub(crate) struct GatewayState {
    pub(crate) client: Client,
    /// How long a version stays pinned after a request for it.
    pub(crate) pin_duration: Duration,
    pub(crate) pins: PinTable,
    pub(crate) opened_versions: OpenedVersions,
    pub(crate) signer: UrlSigner,
    pub(crate) tokens: TokenCache,
    pub(crate) sampler: Sampler,
    pub(crate) metrics: RequestMetrics,
}

impl GatewayState {
    pub(crate) fn new(client: Client, access: ClusterAccess, pin_duration: Duration) -> Self {
        Self {
            client,
            pin_duration,
            pins: PinTable::default(),
            opened_versions: OpenedVersions::new(pin_duration),
            signer: UrlSigner::new(&access.token),
            tokens: TokenCache::new(access),
            sampler: Sampler::default(),
            metrics: RequestMetrics::default(),
        }
    }

    pub(crate) fn get_unix_ms(&self) -> u64 {
        self.client.router().pool().environment().get_unix_ms()
    }

    pub(crate) async fn run_expiry(&self) {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            self.pins.remove_expired();
            self.opened_versions.remove_expired();
        }
    }
}
