//! What all requests share.

use std::sync::Arc;
use std::time::Duration;

use piecelog_admin::{ClusterLoad, DataUsage, collect_load};
use piecelog_client::Client;

use crate::cached::Cached;
use crate::downloads::DownloadLimits;
use crate::metrics::RequestMetrics;
use crate::pins::PinTable;
use crate::restricted_sessions::{RestrictedSessions, Session};
use crate::sampler::{HotFile, SAMPLE_INTERVAL, Sampler};
use crate::signature::UrlSigner;
use crate::token_cache::TokenCache;

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
const DATA_USAGE_MAX_AGE: Duration = Duration::from_secs(10);

pub(crate) type SharedState = Arc<GatewayState>;

pub(crate) struct GatewayState {
    pub(crate) client: Client,
    pub(crate) pins: Arc<PinTable>,
    pub(crate) restricted_sessions: RestrictedSessions,
    pub(crate) downloads: DownloadLimits,
    pub(crate) tokens: TokenCache,
    pub(crate) sampler: Sampler,
    pub(crate) hot_files: Cached<Vec<HotFile>>,
    pub(crate) data_usage: Cached<DataUsage>,
    load: Cached<ClusterLoad>,
    pub(crate) metrics: RequestMetrics,
}

impl GatewayState {
    pub(crate) fn new(client: Client, pin_duration: Duration, max_pin_count: usize) -> Self {
        Self {
            tokens: TokenCache::new(client.router().clone()),
            client,
            pins: Arc::new(PinTable::new(pin_duration, max_pin_count)),
            restricted_sessions: RestrictedSessions::default(),
            downloads: DownloadLimits::new(),
            sampler: Sampler::default(),
            hot_files: Cached::new(SAMPLE_INTERVAL),
            data_usage: Cached::new(DATA_USAGE_MAX_AGE),
            load: Cached::new(SAMPLE_INTERVAL),
            metrics: RequestMetrics::default(),
        }
    }

    /// The key follows the configured token, so replacing that token invalidates all signed URLs.
    pub(crate) fn create_signer(&self) -> UrlSigner {
        let router = self.client.router();
        let token = &router.pool().get_access().token;
        // The node token and the token of `init` are valid in more than one epoch.
        match router.get_map().epoch.id {
            0 => UrlSigner::new(token),
            epoch_id => UrlSigner::new(&format!("{} {epoch_id}", token.as_str()).into()),
        }
    }

    pub(crate) async fn get_load(&self) -> ClusterLoad {
        let status = self.sampler.get_status().await;
        self.load.get_or_compute(collect_load(&self.client, &status)).await
    }

    pub(crate) fn get_own_session(&self) -> Session {
        Session { client: self.client.clone(), pins: self.pins.clone() }
    }

    pub(crate) fn get_unix_ms(&self) -> u64 {
        self.client.router().pool().environment().get_unix_ms()
    }

    pub(crate) async fn run_expiry(&self) {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            self.pins.remove_expired();
            self.restricted_sessions.remove_expired();
        }
    }
}
