//! Keeps a range reader on the version that it began with, although it does not keep the redirect.
//!
//! Nothing in a request identifies its reader, which may pause and then continue on another
//! connection, from another address or at another gateway. The root group therefore records what
//! each mutable URL has served to anyone. A range without a validator gets the only version that
//! its URL has ever served, or an error.

use std::collections::VecDeque;
use std::time::Duration;

use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, header};
use headers::{HeaderMapExt, IfMatch, IfRange, UserAgent};
use parking_lot::Mutex;
use piecelog_client::{Client, GroupId, Result};
use piecelog_proto::codec;
use piecelog_proto::gateway::{RecordServedVersion, VersionKey};
use ring::digest::{SHA256, digest};
use tokio::time::Instant;

use crate::error::{HttpError, HttpResult};
use crate::file_request::FileRequest;
use crate::server::Connection;
use crate::state::GatewayState;

const MAX_OPENED_URL_COUNT: usize = 1024;

/// The URL digests of one connection's `HEAD` requests, with their times. A superseded version is
/// correct for a client that has resolved its URL, and stale for any other. A missing entry can only
/// cause an error.
#[derive(Default)]
pub(crate) struct OpenedUrls(Mutex<VecDeque<(u128, Instant)>>);

impl OpenedUrls {
    fn insert(&self, url_digest: u128) {
        let mut entries = self.0.lock();
        entries.truncate(MAX_OPENED_URL_COUNT - 1);
        entries.push_front((url_digest, Instant::now()));
    }

    fn contains(&self, url_digest: u128, max_age: Duration) -> bool {
        self.0.lock().iter().any(|(digest, time)| *digest == url_digest && time.elapsed() < max_age)
    }
}

/// Returns the version for a request to the mutable URL of `file`, which now names `current`.
pub(crate) async fn select_version(
    state: &GatewayState,
    connection: &Connection,
    file: &FileRequest,
    request: &Parts,
    current: VersionKey,
) -> HttpResult<VersionKey> {
    let (url_digest, could_mix) = (compute_url_digest(file), could_mix_versions(request));
    let record = RecordServedVersion { url_digest, version: current, only_if_first: could_mix };
    let only_version = record_served_version(&state.client, &record).await?;
    let is_handle = is_fsspec_handle(&request.headers);
    if is_handle && request.method == Method::HEAD && only_version.is_some() {
        connection.opened_urls.insert(url_digest);
    }
    let is_open = is_handle && connection.opened_urls.contains(url_digest, state.pins.pin_duration);
    match only_version {
        _ if !could_mix => Ok(current),
        Some(key) if key == current || is_open => Ok(key),
        _ => Err(HttpError::new(
            StatusCode::CONFLICT,
            format!(
                "this range could mix versions, because the URL has served another version; send \
                 If-Match, or read version {} from the immutable URL {}",
                current.version,
                file.format_immutable_url(current)
            ),
        )),
    }
}

/// Other query parameters do not count, because a reader may vary them to bypass caches.
fn compute_url_digest(file: &FileRequest) -> u128 {
    let hash = digest(&SHA256, &codec::encode(&(&file.path, &file.selector, file.key)));
    u128::from_le_bytes(*hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}

fn could_mix_versions(request: &Parts) -> bool {
    let headers = &request.headers;
    let has_validator = headers.typed_get::<IfMatch>().is_some_and(|header| !header.is_any())
        || headers.typed_get::<IfRange>().is_some();
    request.method == Method::GET && headers.contains_key(header::RANGE) && !has_validator
}

/// An open file of fsspec asks for the identity encoding. Its `cat_file` does not, and is a new read
/// that must not get a superseded version (P3).
fn is_fsspec_handle(headers: &HeaderMap) -> bool {
    headers.typed_get::<UserAgent>().is_some_and(|agent| agent.as_str().contains("aiohttp/"))
        && headers.get(header::ACCEPT_ENCODING).is_some_and(|encoding| encoding == "identity")
}

async fn record_served_version(
    client: &Client,
    request: &RecordServedVersion,
) -> Result<Option<VersionKey>> {
    let deadline = Instant::now() + client.options().timeout;
    Ok(client.router().call_group(GroupId::ROOT, request, deadline).await?)
}
