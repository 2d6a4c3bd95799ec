//! Admits a request that has a valid signature or a token of the cluster.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, Uri};
use axum::middleware::Next;
use axum::response::Response;
use headers::authorization::Bearer;
use headers::{Authorization, HeaderMapExt};
use piecelog_proto::format_error;

use crate::error::HttpResult;
use crate::server::Connection;
use crate::signature::SignedUrl;
use crate::state::{GatewayState, SharedState};
use crate::token_cache::VALIDITY_DURATION;

pub(crate) async fn require_credentials(
    State(state): State<SharedState>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> HttpResult<Response> {
    verify_credentials(&state, request.uri(), request.headers()).await?;
    connection.is_authenticated.store(true, Ordering::Relaxed);
    Ok(next.run(request).await)
}

/// Resolves once the credentials of an admitted request are no longer valid.
pub(crate) async fn wait_for_revocation(state: SharedState, uri: Uri, headers: HeaderMap) {
    while verify_credentials(&state, &uri, &headers).await.is_ok() {
        tokio::time::sleep(VALIDITY_DURATION).await;
    }
}

async fn verify_credentials(
    state: &GatewayState,
    uri: &Uri,
    headers: &HeaderMap,
) -> HttpResult<()> {
    match SignedUrl::parse(uri) {
        Some(url) => Ok(state.create_signer().verify_url(&url, state.get_unix_ms() / 1000)?),
        None => verify_bearer_token(state, headers).await,
    }
}

pub(crate) async fn verify_bearer_token(
    state: &GatewayState,
    headers: &HeaderMap,
) -> HttpResult<()> {
    let header = headers.typed_get::<Authorization<Bearer>>().ok_or_else(|| {
        format_error!(PermissionDenied, "send \"Authorization: Bearer TOKEN\", or use a signed URL")
    })?;
    Ok(state.tokens.verify_token(header.token().into()).await?)
}
