//! Admits a request that has a valid signature or a token of the cluster.
//!
//! A route accepts a restricted token only if it is registered with [`require_file_credentials`]. Its
//! handler must then use the [`Session`] of the request instead of the gateway's own client.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::Response;
use headers::authorization::Bearer;
use headers::{Authorization, HeaderMapExt};
use piecelog_proto::{Error, Result, format_error};
use piecelog_rpc::Secret;

use crate::error::{HttpError, HttpResult};
use crate::restricted_sessions::Session;
use crate::server::Connection;
use crate::signature::SignedUrl;
use crate::state::{GatewayState, SharedState};
use crate::token_cache::VALIDITY_DURATION;
use crate::token_claims::TokenClaims;

pub(crate) async fn require_file_credentials(
    State(state): State<SharedState>,
    mut request: Request,
    next: Next,
) -> HttpResult<Response> {
    let mut session = state.get_own_session();
    let is_restricted = admit_request(&state, &mut request).await?.is_restricted;
    if is_restricted {
        let access = state.tokens.build_access(get_bearer_token(request.headers())?);
        session = state.restricted_sessions.acquire_session(&session, access)?;
    }
    // A signature permits only its own path, in which anyone who may write there could put a link.
    if SignedUrl::parse(request.uri()).is_some() {
        session.client = session.client.refuse_links();
    }
    request.extensions_mut().insert::<Session>(session);
    let mut response = next.run(request).await;
    // The nodes have accepted the token, so 401 would ask the client for another one in vain.
    if is_restricted && response.status() == StatusCode::UNAUTHORIZED {
        *response.status_mut() = StatusCode::FORBIDDEN;
    }
    Ok(response)
}

pub(crate) async fn require_unrestricted_credentials(
    State(state): State<SharedState>,
    mut request: Request,
    next: Next,
) -> HttpResult<Response> {
    if admit_request(&state, &mut request).await?.is_restricted {
        let message = "this URL requires a token without paths and without a UID";
        return Err(HttpError::new(StatusCode::FORBIDDEN, message));
    }
    Ok(next.run(request).await)
}

async fn admit_request(state: &GatewayState, request: &mut Request) -> Result<TokenClaims> {
    let claims = verify_credentials(state, request.uri(), request.headers()).await?;
    request.extensions_mut().insert(claims);
    let connection = request.extensions().get::<Arc<Connection>>();
    connection
        .expect("each request has a connection")
        .is_authenticated
        .store(true, Ordering::Relaxed);
    Ok(claims)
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
    let token = get_bearer_token(headers)?;
    state.tokens.verify_token(token.clone()).await?;
    let claims = TokenClaims::parse_token(&token).unwrap_or_default();
    claims.check_validity(state.client.router())?;
    Ok(claims)
}

fn get_bearer_token(headers: &HeaderMap) -> Result<Secret> {
    let header = headers.typed_get::<Authorization<Bearer>>().ok_or_else(|| {
        format_error!(PermissionDenied, "send \"Authorization: Bearer TOKEN\", or use a signed URL")
    })?;
    Ok(header.token().into())
}
