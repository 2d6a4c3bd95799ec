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
use piecelog_proto::{Error, Result, format_error};

use crate::error::HttpResult;
use crate::server::Connection;
use crate::signature::SignedUrl;
use crate::state::{GatewayState, SharedState};
use crate::token_cache::VALIDITY_DURATION;
use crate::token_claims::TokenClaims;

pub(crate) async fn require_credentials(
    State(state): State<SharedState>,
    Extension(connection): Extension<Arc<Connection>>,
    mut request: Request,
    next: Next,
) -> HttpResult<Response> {
    let claims = verify_credentials(&state, request.uri(), request.headers()).await?;
    request.extensions_mut().insert(claims);
    connection.is_authenticated.store(true, Ordering::Relaxed);
    Ok(next.run(request).await)
}

/// Returns the cause once the credentials of an admitted request can no longer be verified.
pub(crate) async fn wait_for_revocation(state: SharedState, uri: Uri, headers: HeaderMap) -> Error {
    loop {
        if let Err(error) = verify_credentials(&state, &uri, &headers).await {
            return error;
        }
        tokio::time::sleep(VALIDITY_DURATION / 2).await;
    }
}

async fn verify_credentials(
    state: &GatewayState,
    uri: &Uri,
    headers: &HeaderMap,
) -> Result<TokenClaims> {
    let Some(url) = SignedUrl::parse(uri) else { return verify_bearer_token(state, headers).await };
    let id = state.create_signer().verify_url(&url, state.get_unix_ms() / 1000)?;
    let claims = TokenClaims { id, ..TokenClaims::default() };
    claims.check_validity(state.client.router())?;
    Ok(claims)
}

pub(crate) async fn verify_bearer_token(
    state: &GatewayState,
    headers: &HeaderMap,
) -> Result<TokenClaims> {
    let header = headers.typed_get::<Authorization<Bearer>>().ok_or_else(|| {
        format_error!(PermissionDenied, "send \"Authorization: Bearer TOKEN\", or use a signed URL")
    })?;
    state.tokens.verify_token(header.token().into()).await?;
    let claims = TokenClaims::parse_token(header.token()).unwrap_or_default();
    claims.check_validity(state.client.router())?;
    Ok(claims)
}
