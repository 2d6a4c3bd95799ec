//! `GET` and `HEAD /files/PATH`: redirects, conditional requests and ranges.

use std::ops::Range;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::{self, HeaderName, HeaderValue};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use futures::{StreamExt, TryStreamExt, stream};
use headers::{
    AcceptRanges, ContentLength, ContentRange, ContentType, ETag, HeaderMapExt, IfMatch,
    IfNoneMatch, IfRange, UserAgent,
};
use http_range::HttpRange;
use piecelog_client::{Snapshot, VersionSelector};

use crate::error::{HttpError, HttpResult};
use crate::file_request::{FileRequest, VersionKey, format_url};
use crate::opened_versions::OpenedUrl;
use crate::server::Connection;
use crate::state::{GatewayState, SharedState};

const VERSION_HEADER: HeaderName = HeaderName::from_static("x-piecelog-version");
const IMMUTABLE: HeaderValue = HeaderValue::from_static("private, max-age=86400, immutable");

pub(crate) async fn serve_file(
    State(state): State<SharedState>,
    Extension(connection): Extension<Arc<Connection>>,
    file: FileRequest,
    request: Parts,
) -> HttpResult<Response> {
    if !matches!(file.selector, VersionSelector::Number(_)) {
        let key = select_version(&state, &connection, &file, &request).await?;
        let url = format_immutable_url(&file, key);
        return Ok(([(VERSION_HEADER, key.version.0)], Redirect::temporary(&url)).into_response());
    }
    let (key, snapshot) = state.pins.pin_version(&state.client, &file, state.pin_duration).await?;
    let etag = format!("\"{}-{}\"", key.file.id, key.version).parse().expect("the ETag is valid");
    let mut response = build_content_response(&state, &snapshot, &etag, &request).await?;
    // Without a file key, the URL names other content once another file has the path.
    if file.key.is_some() && response.status().is_success() {
        response.headers_mut().insert(header::CACHE_CONTROL, IMMUTABLE);
    }
    let headers = response.headers_mut();
    headers.insert(VERSION_HEADER, key.version.0.into());
    headers.typed_insert(etag);
    headers.typed_insert(AcceptRanges::bytes());
    Ok(response)
}

/// Resolves the latest version or a tag, unless the reader of a range has already opened a version.
async fn select_version(
    state: &GatewayState,
    connection: &Connection,
    file: &FileRequest,
    request: &Parts,
) -> HttpResult<VersionKey> {
    let headers = &request.headers;
    let url = OpenedUrl { address: connection.peer.ip(), url: request.uri.to_string() };
    let is_head = request.method == Method::HEAD;
    let has_validator = headers.typed_get::<IfMatch>().is_some_and(|header| !header.is_any())
        || headers.typed_get::<IfRange>().is_some();
    let could_mix = !is_head && !has_validator && headers.contains_key(header::RANGE);
    if could_mix
        && let Some((key, head_connection)) = state.opened_versions.find_head(&url)
        && (head_connection == connection.number || is_fsspec(headers))
    {
        return Ok(key);
    }
    let (key, _) = state.pins.pin_version(&state.client, file, state.pin_duration).await?;
    if !could_mix {
        state.opened_versions.record_version(url, key, is_head.then_some(connection.number));
    } else if is_fsspec(headers) || !state.opened_versions.admit_range(url, key) {
        let message = format!(
            "this range could mix versions, because the client's address may have received \
             another version of the URL; read version {} from the immutable URL {}",
            key.version,
            format_immutable_url(file, key)
        );
        return Err(HttpError::new(StatusCode::CONFLICT, message));
    }
    Ok(key)
}

/// fsspec opens each file with `HEAD`, and then spreads its ranges over a connection pool.
fn is_fsspec(headers: &HeaderMap) -> bool {
    headers.typed_get::<UserAgent>().is_some_and(|agent| agent.as_str().contains("aiohttp/"))
}

fn format_immutable_url(file: &FileRequest, key: VersionKey) -> String {
    format_url(&format!("/files{}", file.path), &key.to_query())
}

async fn build_content_response(
    state: &GatewayState,
    snapshot: &Snapshot,
    etag: &ETag,
    request: &Parts,
) -> HttpResult<Response> {
    if let Some(status) = check_preconditions(&request.headers, etag) {
        return Ok(status.into_response());
    }
    let size = snapshot.size();
    let mut headers = HeaderMap::new();
    let (status, range) = match parse_range(&request.headers, etag, size) {
        Ok(None) => (StatusCode::OK, 0..size),
        Ok(Some(range)) => {
            headers.typed_insert(
                ContentRange::bytes(range.clone(), size).expect("the range is valid"),
            );
            (StatusCode::PARTIAL_CONTENT, range)
        }
        Err(error) => {
            headers.typed_insert(ContentRange::unsatisfied_bytes(size));
            return Ok((headers, error).into_response());
        }
    };
    headers.typed_insert(ContentType::octet_stream());
    headers.typed_insert(ContentLength(range.end - range.start));
    if request.method == Method::HEAD {
        return Ok((status, headers).into_response());
    }
    Ok((status, headers, open_body(state, snapshot, range).await?).into_response())
}

/// Returns the status of a conditional request that gets no content.
fn check_preconditions(headers: &HeaderMap, etag: &ETag) -> Option<StatusCode> {
    if headers.typed_get::<IfMatch>().is_some_and(|header| !header.precondition_passes(etag)) {
        return Some(StatusCode::PRECONDITION_FAILED);
    }
    let is_modified = headers.typed_get::<IfNoneMatch>()?.precondition_passes(etag);
    (!is_modified).then_some(StatusCode::NOT_MODIFIED)
}

/// Returns `None` if the whole file is requested.
fn parse_range(headers: &HeaderMap, etag: &ETag, size: u64) -> HttpResult<Option<Range<u64>>> {
    let is_outdated =
        headers.typed_get::<IfRange>().is_some_and(|header| header.is_modified(Some(etag), None));
    let Some(value) = headers.get(header::RANGE).filter(|_| !is_outdated) else { return Ok(None) };
    match HttpRange::parse_bytes(value.as_bytes(), size).as_deref() {
        Ok(&[HttpRange { start, length }]) if length > 0 => Ok(Some(start..start + length)),
        _ => Err(HttpError::new(
            StatusCode::RANGE_NOT_SATISFIABLE,
            format!("Range {value:?} must be one byte range that begins below the size {size}"),
        )),
    }
}

/// Reads the first chunk before the status is sent. A later error closes the connection, so the
/// client receives fewer bytes than `Content-Length`.
async fn open_body(
    state: &GatewayState,
    snapshot: &Snapshot,
    range: Range<u64>,
) -> HttpResult<Body> {
    let mut scan = snapshot.scan(range.start, range.end - range.start);
    let first_chunk = scan.try_next().await?;
    let sent_bytes = state.metrics.sent_bytes.clone();
    let chunks = stream::iter(first_chunk.map(Ok))
        .chain(scan)
        .inspect_ok(move |chunk| _ = sent_bytes.inc_by(chunk.len() as u64))
        .inspect_err(|error| tracing::warn!(%error, "a response ended early"));
    Ok(Body::from_stream(chunks))
}
