//! The table of URLs, and the headers that every response has.

use axum::Router;
use axum::extract::State;
use axum::http::header::{self, HeaderValue};
use axum::http::{Method, StatusCode};
use axum::middleware::{from_fn, from_fn_with_state, map_response_with_state};
use axum::response::Response;
use axum::routing::get;
use tower_http::cors::{AllowHeaders, Any, CorsLayer};

use crate::authentication::{require_file_credentials, require_unrestricted_credentials};
use crate::error::HttpError;
use crate::failed_transfer::fail_error_transfer;
use crate::file_request::retry_with_link_expansion;
use crate::state::SharedState;
use crate::{api, content, dashboard, events, metrics};

const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; frame-ancestors 'none'";

pub(crate) fn build_router(state: SharedState) -> Router {
    // Any origin is safe, because a browser adds no credentials of its own: there are no cookies.
    let cors = CorsLayer::new()
        .allow_origin(Any)
        .allow_methods([Method::GET, Method::HEAD])
        .allow_headers(AllowHeaders::mirror_request())
        .expose_headers(Any);
    let file_routes = Router::new()
        .route("/files/{*path}", get(content::serve_file))
        .route("/api/list/", get(api::list_directory))
        .route("/api/list/{*path}", get(api::list_directory))
        .route("/api/stat/", get(api::get_path_status))
        .route("/api/stat/{*path}", get(api::get_path_status))
        .route("/api/history/{*path}", get(api::list_versions))
        .route("/api/tags/", get(api::list_tags))
        .route("/api/tags/{*path}", get(api::list_tags))
        .route("/api/fragments/{*path}", get(api::sample_fragments))
        .route("/api/events/{*path}", get(events::stream_events))
        .route("/api/health", get(api::get_health))
        .route("/api/sign/{*path}", get(api::sign_urls))
        .layer(from_fn(retry_with_link_expansion))
        .layer(from_fn_with_state(state.clone(), require_file_credentials));
    Router::new()
        .route("/api/status", get(api::get_cluster_status))
        .route("/api/activity", get(api::get_activity))
        .route("/api/hot-files", get(api::list_hot_files))
        .route("/api/load", get(api::get_load))
        .route("/api/usage", get(api::get_data_usage))
        .route("/metrics", get(metrics::serve_metrics))
        .fallback(async || {
            HttpError::new(StatusCode::NOT_FOUND, "unknown URL; files are at /files/PATH")
        })
        .layer(from_fn_with_state(state.clone(), require_unrestricted_credentials))
        .merge(file_routes)
        .layer(from_fn(fail_error_transfer))
        .route("/health", get(async || "live\n"))
        .merge(dashboard::build_router())
        .layer(cors)
        .layer(map_response_with_state(state.clone(), finish_response))
        .with_state(state)
}

async fn finish_response(State(state): State<SharedState>, mut response: Response) -> Response {
    let status = response.status();
    state.metrics.count_response(status);
    let mut set_default = |name, value| {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    };
    set_default(header::CACHE_CONTROL, "no-store");
    set_default(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY);
    set_default(header::X_CONTENT_TYPE_OPTIONS, "nosniff");
    if status == StatusCode::UNAUTHORIZED {
        set_default(header::WWW_AUTHENTICATE, "Bearer realm=\"piecelog\"");
    }
    response
}
