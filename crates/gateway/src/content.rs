//! `GET` and `HEAD /files/PATH`: redirects, conditional requests and ranges.
//!
//! A URL is immutable if it has a file key and a version number. Any other URL is mutable, and
//! returns a part of a file only to a request that has the version's ETag. A caching proxy removes
//! `Range` and cuts the range out of the response, so a mutable URL neither redirects a `GET` nor
//! states the length of a whole file.

use std::ops::Range;
use std::time::Duration;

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
    IfNoneMatch, IfRange,
};
use http_range::HttpRange;
use piecelog_client::{Bytes, Snapshot, Version};

use crate::downloads::Part;
use crate::error::{HttpError, HttpResult};
use crate::file_request::{FileRequest, format_version_id};
use crate::restricted_sessions::Session;
use crate::state::{GatewayState, SharedState};
use crate::token_claims::TokenClaims;

const VERSION_HEADER: HeaderName = HeaderName::from_static("x-piecelog-version");
const IMMUTABLE: HeaderValue = HeaderValue::from_static("private, max-age=86400, immutable");
const MAX_RANGE_COUNT: usize = 10_000;
/// fsspec reports only the status line of an error.
const MUTABLE_RANGE_REASON: &str =
    "Conflict: a range needs an immutable URL, so open a signed URL or fs.info(url)[\"url\"]";

pub(crate) async fn serve_file(
    State(state): State<SharedState>,
    Extension(session): Extension<Session>,
    file: FileRequest,
    request: Parts,
) -> HttpResult<Response> {
    let (key, snapshot) = session.pins.pin_version(&session.client, &file, Duration::ZERO).await?;
    let etag = format!("\"{}\"", format_version_id(file.cluster_id, key));
    let etag = etag.parse().expect("the ETag is valid");
    let mut response = if file.get_version_key().is_some() {
        serve_immutable_url(&state, &snapshot, &etag, &request).await?
    } else {
        serve_mutable_url(&state, &snapshot, &etag, &request, &file.format_immutable_url(key))
            .await?
    };
    response.headers_mut().insert(VERSION_HEADER, key.version.0.into());
    response.headers_mut().typed_insert(etag);
    Ok(response)
}

async fn serve_immutable_url(
    state: &GatewayState,
    snapshot: &Snapshot,
    etag: &ETag,
    request: &Parts,
) -> HttpResult<Response> {
    let mut response = build_content_response(state, snapshot, etag, request).await?;
    if response.status().is_success() || response.status() == StatusCode::NOT_MODIFIED {
        response.headers_mut().insert(header::CACHE_CONTROL, IMMUTABLE);
    }
    response.headers_mut().typed_insert(AcceptRanges::bytes());
    Ok(response)
}

async fn serve_mutable_url(
    state: &GatewayState,
    snapshot: &Snapshot,
    etag: &ETag,
    request: &Parts,
    immutable_url: &str,
) -> HttpResult<Response> {
    let mut response = if request.method == Method::HEAD {
        Redirect::temporary(immutable_url).into_response()
    } else if get_byte_range(&request.headers).is_some() && !has_validator(&request.headers) {
        refuse_range(snapshot.version(), immutable_url).into_response()
    } else {
        build_content_response(state, snapshot, etag, request).await?
    };
    // A caching proxy could cut ranges out of a body of known length. HTTP/1.0 has no chunks, so only the
    // length tells a truncated body from a complete one.
    if response.status() == StatusCode::OK && request.version != axum::http::Version::HTTP_10 {
        response.headers_mut().remove(header::CONTENT_LENGTH);
    }
    let location = immutable_url.parse().expect("the URL is percent-encoded");
    response.headers_mut().insert(header::CONTENT_LOCATION, location);
    Ok(response)
}

fn has_validator(headers: &HeaderMap) -> bool {
    headers.typed_get::<IfMatch>().is_some_and(|header| !header.is_any())
        || headers.typed_get::<IfRange>().is_some()
}

fn refuse_range(version: Version, immutable_url: &str) -> HttpError {
    let message = format!(
        "ranges of this URL could mix versions; read version {version} from the immutable URL \
         {immutable_url}"
    );
    HttpError::new(StatusCode::CONFLICT, message).with_reason_phrase(MUTABLE_RANGE_REASON)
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
    headers.typed_insert(ContentType::octet_stream());
    let (status, parts) = match parse_ranges(request, etag, size) {
        Ok(None) => (StatusCode::OK, vec![Part { prefix: Bytes::new(), range: 0..size }]),
        Ok(Some(ranges)) => {
            let boundary = state.client.router().pool().environment().generate_random();
            (StatusCode::PARTIAL_CONTENT, describe_ranges(ranges, size, boundary, &mut headers))
        }
        Err(error) => {
            headers.clear();
            headers.typed_insert(ContentRange::unsatisfied_bytes(size));
            return Ok((headers, error).into_response());
        }
    };
    headers.typed_insert(ContentLength(parts.iter().map(Part::count_bytes).sum()));
    if request.method == Method::HEAD {
        return Ok((status, headers).into_response());
    }
    let claims = *request.extensions.get().expect("the request is authenticated");
    Ok((status, headers, open_body(state, snapshot, parts, claims).await?).into_response())
}

/// Several ranges become a `multipart/byteranges` body, in the order of the request.
fn describe_ranges(
    ranges: Vec<Range<u64>>,
    size: u64,
    boundary: u64,
    headers: &mut HeaderMap,
) -> Vec<Part> {
    if let [range] = &ranges[..] {
        headers.typed_insert(ContentRange::bytes(range.clone(), size).expect("the range is valid"));
        return vec![Part { prefix: Bytes::new(), range: range.clone() }];
    }
    let content_type = format!("multipart/byteranges; boundary={boundary:016x}");
    headers.insert(header::CONTENT_TYPE, content_type.parse().expect("the type is ASCII"));
    let parts = ranges.into_iter().map(|range| {
        let prefix = format!(
            "\r\n--{boundary:016x}\r\nContent-Type: application/octet-stream\r\n\
             Content-Range: bytes {}-{}/{size}\r\n\r\n",
            range.start,
            range.end - 1
        );
        Part { prefix: prefix.into(), range }
    });
    parts
        .chain([Part { prefix: format!("\r\n--{boundary:016x}--\r\n").into(), range: 0..0 }])
        .collect()
}

/// Returns the status of a conditional request that gets no content.
fn check_preconditions(headers: &HeaderMap, etag: &ETag) -> Option<StatusCode> {
    if headers.typed_get::<IfMatch>().is_some_and(|header| !header.precondition_passes(etag)) {
        return Some(StatusCode::PRECONDITION_FAILED);
    }
    let is_modified = headers.typed_get::<IfNoneMatch>()?.precondition_passes(etag);
    (!is_modified).then_some(StatusCode::NOT_MODIFIED)
}

fn get_byte_range(headers: &HeaderMap) -> Option<&HeaderValue> {
    headers.get(header::RANGE).filter(|value| value.as_bytes().starts_with(b"bytes="))
}

/// Returns `None` if the whole file is requested. RFC 9110 defines ranges only for `GET`.
fn parse_ranges(request: &Parts, etag: &ETag, size: u64) -> HttpResult<Option<Vec<Range<u64>>>> {
    if request.method != Method::GET {
        return Ok(None);
    }
    let headers = &request.headers;
    let is_outdated =
        headers.typed_get::<IfRange>().is_some_and(|header| header.is_modified(Some(etag), None));
    let Some(value) = get_byte_range(headers).filter(|_| !is_outdated) else { return Ok(None) };
    let ranges = HttpRange::parse_bytes(value.as_bytes(), size).unwrap_or_default();
    let ranges = ranges.iter().map(|range| range.start..range.start + range.length);
    let ranges = Vec::from_iter(ranges.filter(|range| !range.is_empty()));
    let count_bytes = || ranges.iter().map(|range| range.end - range.start).sum::<u64>();
    if !(1..=MAX_RANGE_COUNT).contains(&ranges.len()) || count_bytes() > size {
        return Err(HttpError::new(
            StatusCode::RANGE_NOT_SATISFIABLE,
            format!(
                "Range must have 1 to {MAX_RANGE_COUNT} byte ranges that begin below the size \
                 {size}, and whose total length does not exceed it"
            ),
        ));
    }
    Ok(Some(ranges))
}

/// Reads the first chunk before the status is sent. A later error closes the connection before the
/// end of the body. The expiry or revocation of `claims` is such an error.
async fn open_body(
    state: &GatewayState,
    snapshot: &Snapshot,
    parts: Vec<Part>,
    claims: TokenClaims,
) -> HttpResult<Body> {
    let mut scan = state.downloads.start_download(snapshot.clone(), parts)?;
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
