//! The state that a client shares with its files, snapshots and transactions.

use std::time::Duration;

use piecelog_proto::log::{FileStatus, GetFileStatus};
use piecelog_proto::publication::MAX_POLL_TIMEOUT;
use piecelog_proto::{FileKey, GroupId, Request, Result};
use piecelog_rpc::{ClusterRouter, compute_backoff};
use piecelog_runtime::sync::Mutex;
use piecelog_runtime::{Environment, Task};
use tokio::time::Instant;

use crate::ClientOptions;
use crate::config::watch_config;
use crate::hedge::HedgePolicy;
use crate::lease::LeaseTable;
use crate::observed_versions::ObservedVersions;
use crate::peers::PeerTable;
use crate::placement::Placement;
use crate::upload_window::UploadWindow;
use crate::write_back::DelegationTable;

pub(crate) struct Session {
    pub(crate) environment: Environment,
    pub(crate) router: ClusterRouter,
    pub(crate) options: ClientOptions,
    pub(crate) leases: LeaseTable,
    pub(crate) delegations: DelegationTable,
    /// Code that holds several of the next three locks acquires them in this order.
    pub(crate) placement: Mutex<Placement>,
    pub(crate) peers: Mutex<PeerTable>,
    pub(crate) hedge_policy: Mutex<HedgePolicy>,
    pub(crate) upload_window: UploadWindow,
    pub(crate) observed_versions: Mutex<ObservedVersions>,
    /// The last answer to `GetResultCount`, and when it was requested.
    pub(crate) result_count: Mutex<Option<(u64, Instant)>>,
    _config_watcher: Option<Task>,
}

impl Session {
    pub(crate) fn new(router: ClusterRouter, options: ClientOptions) -> Self {
        let environment = router.pool().environment().clone();
        let watch_path = |path| environment.spawn(watch_config(router.pool().clone(), path));
        Self {
            _config_watcher: options.config_path.clone().map(watch_path),
            leases: LeaseTable::new(router.clone(), options.clone()),
            delegations: DelegationTable::default(),
            hedge_policy: Mutex::new(HedgePolicy::new(options.min_hedge_delay)),
            placement: Mutex::new(Placement::new(environment.create_rng())),
            peers: Mutex::new(PeerTable::new(router.pool().get_access().site.clone())),
            upload_window: UploadWindow::new(),
            observed_versions: Mutex::default(),
            result_count: Mutex::default(),
            environment,
            router,
            options,
        }
    }

    pub(crate) fn compute_deadline(&self) -> Instant {
        Instant::now() + self.options.timeout
    }

    /// Returns how long a server may hold a long poll.
    pub(crate) fn get_poll_timeout(&self) -> Duration {
        (self.options.timeout / 4).min(MAX_POLL_TIMEOUT)
    }

    /// Sends a request that changes nothing to a Raft group.
    pub(crate) async fn query_group<R: Request>(
        &self,
        group: GroupId,
        request: &R,
    ) -> Result<R::Response> {
        Ok(self.router.call_group(group, request, self.compute_deadline()).await?)
    }

    pub(crate) async fn fetch_file_status(
        &self,
        file: FileKey,
        allow_stale: bool,
    ) -> Result<FileStatus> {
        let token = if allow_stale { None } else { self.delegations.commit_buffer(file).await? };
        let consistency = self.get_consistency(file, false, allow_stale);
        let request = GetFileStatus { file, consistency, token };
        let status = self.query_group(file.group, &request).await?;
        self.observe_version(file, status.version);
        Ok(status)
    }

    /// Backs off in proportion to the time since `start_time`. A map newer than `map_version` ends
    /// the wait early.
    pub(crate) async fn wait_before_retry(&self, start_time: Instant, map_version: u64) {
        self.router.request_map_refresh(None);
        let delay = compute_backoff(start_time.elapsed());
        let mut maps = self.router.subscribe_map();
        let newer_map = maps.wait_for(|map| map.version > map_version);
        let _ = tokio::time::timeout(self.environment.add_jitter(delay), newer_map).await;
    }
}
