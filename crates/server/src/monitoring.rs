//! The HTTP endpoints `/metrics`, `/health/live` and `/health/ready`.
//!
//! They need no token, so they reveal only counts and node names, and never paths or secrets.

mod metrics;
mod report;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use piecelog_rpc::{RequestStatistics, Server};
use piecelog_runtime::{Listener, Stream};

use self::metrics::Metrics;
pub(crate) use self::report::NodeReport;
use crate::services::Services;

/// Beyond this count, the oldest connection is closed.
const MAX_CONNECTION_COUNT: usize = 64;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// A hung disk must not withhold the other metrics.
const DISK_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const PLAIN_TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) struct Monitor {
    pub(crate) services: Arc<Services>,
    pub(crate) server: Arc<Server>,
    pub(crate) statistics: Arc<RequestStatistics>,
}

impl Monitor {
    pub(crate) async fn serve_connections(self: Arc<Self>, mut listener: Box<dyn Listener>) {
        let mut connections = VecDeque::new();
        loop {
            match listener.accept().await {
                Ok(stream) => {
                    let task = self
                        .services
                        .context
                        .environment
                        .spawn(self.clone().serve_connection(stream));
                    connections.push_front(task);
                    connections.truncate(MAX_CONNECTION_COUNT);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection at metrics_address");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn serve_connection(self: Arc<Self>, stream: Box<dyn Stream>) {
        let monitor = &*self;
        let service = service_fn(|request| async move {
            Ok::<_, Infallible>(monitor.create_response(request.uri().path()).await)
        });
        let connection =
            http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
        if let Ok(Err(error)) = tokio::time::timeout(CONNECTION_TIMEOUT, connection).await {
            tracing::debug!(%error, "an HTTP connection failed");
        }
    }

    async fn create_response(&self, path: &str) -> Response<String> {
        let collect_report = || NodeReport::collect(&self.services);
        let (status, content_type, body) = match path {
            "/metrics" => {
                let query = tokio::time::timeout(DISK_TIMEOUT, self.services.read_log_disk_space());
                let metrics = Metrics {
                    log_disk_space: query.await.ok().flatten(),
                    report: collect_report(),
                    connection_count: self.server.count_connections(),
                    methods: self.statistics.list_methods(),
                };
                (StatusCode::OK, OPEN_METRICS, metrics.encode_text())
            }
            "/health/live" => (StatusCode::OK, PLAIN_TEXT, "live\n".into()),
            "/health/ready" => match collect_report().list_readiness_problems().as_slice() {
                [] => (StatusCode::OK, PLAIN_TEXT, "ready\n".into()),
                problems => {
                    (StatusCode::SERVICE_UNAVAILABLE, PLAIN_TEXT, problems.join("\n") + "\n")
                }
            },
            _ => {
                let message = "the paths are /metrics, /health/live and /health/ready\n";
                (StatusCode::NOT_FOUND, PLAIN_TEXT, message.into())
            }
        };
        let response = Response::builder().status(status).header(CONTENT_TYPE, content_type);
        response.body(body).expect("the status and the header are valid")
    }
}
