//! Refuses a range that could give its reader a second version of a mutable URL.
//!
//! Nothing in a request identifies its reader, which may pause and then continue on another
//! connection, from another address or at another gateway. The root group therefore records what
//! each mutable URL has served to anyone. A range without a validator gets the current version if
//! its URL has never served another, and otherwise an error.

use axum::http::request::Parts;
use axum::http::{Method, StatusCode, header};
use headers::{HeaderMapExt, IfMatch, IfRange};
use piecelog_client::{Client, GroupId, Result};
use piecelog_proto::codec;
use piecelog_proto::gateway::{RecordServedVersion, VersionKey};
use ring::digest::{SHA256, digest};
use tokio::time::Instant;

use crate::error::{HttpError, HttpResult};
use crate::file_request::FileRequest;

const CONFLICT_REASON: &str =
    "Conflict: a range could mix versions, so open a signed URL or fs.info(url)[\"url\"]";

/// Records that the mutable URL of `file` serves `current`, unless `request` could mix versions.
pub(crate) async fn admit_request(
    client: &Client,
    file: &FileRequest,
    request: &Parts,
    current: VersionKey,
) -> HttpResult<()> {
    let (url_digest, could_mix) = (compute_url_digest(file), could_mix_versions(request));
    let record = RecordServedVersion { url_digest, version: current, only_if_first: could_mix };
    let only_version = record_served_version(client, &record).await?;
    if !could_mix || only_version == Some(current) {
        return Ok(());
    }
    let message = format!(
        "this range could mix versions, because the URL has served another version; send \
         If-Match, or read version {} from the immutable URL {}",
        current.version,
        file.format_immutable_url(current)
    );
    Err(HttpError::new(StatusCode::CONFLICT, message).with_reason_phrase(CONFLICT_REASON))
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

async fn record_served_version(
    client: &Client,
    request: &RecordServedVersion,
) -> Result<Option<VersionKey>> {
    let deadline = Instant::now() + client.options().timeout;
    Ok(client.router().call_group(GroupId::ROOT, request, deadline).await?)
}
