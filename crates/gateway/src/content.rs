//! `GET` and `HEAD /files/PATH`: redirects, conditional requests and ranges.

use std::ops::Range;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::{self, HeaderName, HeaderValue};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use futures::{StreamExt, TryStreamExt, stream};
use headers::{
    AcceptRanges, ContentLength, ContentRange, ContentType, ETag, HeaderMapExt, IfMatch,
    IfNoneMatch, IfRange,
};
use http_range::HttpRange;
use piecelog_client::{Snapshot, VersionSelector};

use crate::error::{HttpError, HttpResult};
use crate::file_request::{FileRequest, format_version_id};
use crate::mutable_urls::admit_request;
use crate::state::{GatewayState, SharedState};
use crate::token_claims::TokenClaims;

const VERSION_HEADER: HeaderName = HeaderName::from_static("x-piecelog-version");
const IMMUTABLE: HeaderValue = HeaderValue::from_static("private, max-age=86400, immutable");

pub(crate) async fn serve_file(
    State(state): State<SharedState>,
    file: FileRequest,
    request: Parts,
) -> HttpResult<Response> {
    let (key, snapshot) = state.pins.pin_version(&state.client, &file, Duration::ZERO).await?;
    if file.get_version_key().is_none() {
        admit_request(&state.client, &file, &request, key).await?;
        // `HEAD` resolves every mutable URL, which is the remedy for a refused range.
        if request.method == Method::HEAD || !matches!(file.selector, VersionSelector::Number(_)) {
            let redirect = Redirect::temporary(&file.format_immutable_url(key));
            return Ok(([(VERSION_HEADER, key.version.0)], redirect).into_response());
        }
    }
    let etag = format!("\"{}\"", format_version_id(file.cluster_id, key));
    let etag = etag.parse().expect("the ETag is valid");
    let mut response = build_content_response(&state, &snapshot, &etag, &request).await?;
    // Without a file key, the URL names other content once another file has the path.
    let status = response.status();
    if file.key.is_some() && (status.is_success() || status == StatusCode::NOT_MODIFIED) {
        response.headers_mut().insert(header::CACHE_CONTROL, IMMUTABLE);
    }
    let headers = response.headers_mut();
    headers.insert(VERSION_HEADER, key.version.0.into());
    headers.typed_insert(etag);
    headers.typed_insert(AcceptRanges::bytes());
    Ok(response)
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
    let (status, range) = match parse_range(request, etag, size) {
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
    let claims = *request.extensions.get().expect("the request is authenticated");
    Ok((status, headers, open_body(state, snapshot, range, claims).await?).into_response())
}

/// Returns the status of a conditional request that gets no content.
fn check_preconditions(headers: &HeaderMap, etag: &ETag) -> Option<StatusCode> {
    if headers.typed_get::<IfMatch>().is_some_and(|header| !header.precondition_passes(etag)) {
        return Some(StatusCode::PRECONDITION_FAILED);
    }
    let is_modified = headers.typed_get::<IfNoneMatch>()?.precondition_passes(etag);
    (!is_modified).then_some(StatusCode::NOT_MODIFIED)
}

/// Returns `None` if the whole file is requested. RFC 9110 defines ranges only for `GET`.
fn parse_range(request: &Parts, etag: &ETag, size: u64) -> HttpResult<Option<Range<u64>>> {
    if request.method != Method::GET {
        return Ok(None);
    }
    let headers = &request.headers;
    let is_outdated =
        headers.typed_get::<IfRange>().is_some_and(|header| header.is_modified(Some(etag), None));
    let is_applicable =
        |value: &&HeaderValue| !is_outdated && value.as_bytes().starts_with(b"bytes=");
    let Some(value) = headers.get(header::RANGE).filter(is_applicable) else { return Ok(None) };
    match HttpRange::parse_bytes(value.as_bytes(), size).as_deref() {
        Ok(&[HttpRange { start, length }]) if length > 0 => Ok(Some(start..start + length)),
        _ => Err(HttpError::new(
            StatusCode::RANGE_NOT_SATISFIABLE,
            format!("Range {value:?} must be one byte range that begins below the size {size}"),
        )),
    }
}

/// Reads the first chunk before the status is sent. A later error closes the connection, so the
/// client receives fewer bytes than `Content-Length`. The end of `claims` is such an error.
async fn open_body(
    state: &GatewayState,
    snapshot: &Snapshot,
    range: Range<u64>,
    claims: TokenClaims,
) -> HttpResult<Body> {
    let mut scan = state.downloads.start_download(snapshot.clone(), range)?;
    let first_chunk = scan.try_next().await?;
    let sent_bytes = state.metrics.sent_bytes.clone();
    let router = state.client.router().clone();
    claims.check_validity(&router)?;
    let chunks = stream::iter(first_chunk.map(Ok))
        .chain(scan.map(move |chunk| claims.check_validity(&router).and(chunk)))
        .inspect_ok(move |chunk| _ = sent_bytes.inc_by(chunk.len() as u64))
        .inspect_err(|error| tracing::warn!(%error, "a response ended early"));
    Ok(Body::from_stream(chunks))
}
