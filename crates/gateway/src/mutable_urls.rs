//! Refuses a range that could give its reader a second version of a mutable URL.
//!
//! Nothing in a request identifies its reader, which may pause and then continue on another
//! connection, from another address or at another gateway. The root group therefore records what
//! each mutable URL has served to anyone. A range without a validator gets the current version if
//! its URL has never served another, and otherwise an error.
//!
//! An fsspec file also sends a request without `Range`, for `read()` at offset 0. A second record
//! per URL therefore holds the version of which fsspec has received ranges.

use axum::http::request::Parts;
use axum::http::{Method, StatusCode, header};
use headers::{HeaderMapExt, IfMatch, IfRange, UserAgent};
use piecelog_client::{Client, FileId, FileKey, GroupId, Result, Version};
use piecelog_proto::codec;
use piecelog_proto::gateway::{RecordServedVersion, VersionKey};
use ring::digest::{SHA256, digest};
use serde::Serialize;
use tokio::time::Instant;

use crate::error::{HttpError, HttpResult};
use crate::file_request::FileRequest;

const CONFLICT_REASON: &str =
    "Conflict: a range could mix versions, so open a signed URL or fs.info(url)[\"url\"]";

/// Behind a proxy, these clients differ from fsspec only by `User-Agent` and `Accept-Encoding`.
const OTHER_AGENT_PREFIXES: [&str; 4] = ["curl/", "Wget/", "python-requests/", "python-httpx/"];

/// In the record of fsspec's ranges: the URL changed before fsspec received any.
const NO_VERSION: VersionKey =
    VersionKey { file: FileKey { group: GroupId::ROOT, id: FileId(0) }, version: Version(0) };

/// Records that the mutable URL of `file` serves `current`, unless `request` could mix versions.
pub(crate) async fn admit_request(
    client: &Client,
    file: &FileRequest,
    request: &Parts,
    current: VersionKey,
) -> HttpResult<()> {
    // Other query parameters do not count, because a reader may vary them to bypass caches.
    let url = (&file.path, &file.selector, file.key);
    let (url_digest, could_mix) = (compute_digest(&url), could_mix_versions(request));
    let record = RecordServedVersion { url_digest, version: current, only_if_first: could_mix };
    let is_only_version = record_served_version(client, &record).await? == Some(current);
    let mut is_admitted = !could_mix || is_only_version;
    // This is either an admitted range, or a whole file that such ranges may have preceded.
    let custom_agent = find_custom_fsspec_agent(request);
    if (is_from_fsspec(request) || custom_agent.is_some())
        && is_unconditional_get(request)
        && could_mix == is_only_version
    {
        let version = if could_mix { current } else { NO_VERSION };
        let url_digest = match custom_agent {
            Some(agent) => compute_digest(&(url, "fsspec", agent)),
            None => compute_digest(&(url, "fsspec")),
        };
        let record = RecordServedVersion { url_digest, version, only_if_first: true };
        let served = record_served_version(client, &record).await?;
        is_admitted = served == Some(version) || served == Some(current);
    }
    if is_admitted {
        return Ok(());
    }
    let message = format!(
        "this request could mix versions, because the URL has served another version; send \
         If-Match, or read version {} from the immutable URL {}",
        current.version,
        file.format_immutable_url(current)
    );
    Err(HttpError::new(StatusCode::CONFLICT, message).with_reason_phrase(CONFLICT_REASON))
}

fn compute_digest(value: &impl Serialize) -> u128 {
    let hash = digest(&SHA256, &codec::compact::encode(value));
    u128::from_le_bytes(*hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}

/// A caching proxy removes `Range` and cuts the range out of the response. fsspec's ranges are then
/// still recognizable, because only they have `Accept-Encoding: identity`.
fn could_mix_versions(request: &Parts) -> bool {
    let headers = &request.headers;
    let is_identity = headers.get(header::ACCEPT_ENCODING).is_some_and(|value| value == "identity");
    let is_range = headers.contains_key(header::RANGE) || is_from_fsspec(request) && is_identity;
    is_range && is_unconditional_get(request)
}

/// fsspec sends the default `User-Agent` of its HTTP library.
fn is_from_fsspec(request: &Parts) -> bool {
    request
        .headers
        .typed_get::<UserAgent>()
        .is_some_and(|agent| agent.as_str().contains("aiohttp/"))
}

/// Returns a `User-Agent` other than aiohttp's, unless the request shows that it is from another
/// client. A caller of fsspec can replace the value of each header, so no value is required.
fn find_custom_fsspec_agent(request: &Parts) -> Option<&[u8]> {
    let get_value = |name: &str| request.headers.get(name).map(|value| value.as_bytes());
    let agent = get_value("user-agent")?;
    let is_fetch = get_value("accept-language")
        .is_some_and(|language| language == b"*" || get_value("sec-fetch-mode").is_some());
    let default_encoding = if get_value("range").is_some() { "identity" } else { "gzip, deflate" };
    let has_default_encoding =
        get_value("accept-encoding")?.starts_with(default_encoding.as_bytes());
    let is_other_agent =
        OTHER_AGENT_PREFIXES.iter().any(|prefix| agent.starts_with(prefix.as_bytes()));
    let is_other_client = is_fetch
        || is_other_agent && !has_default_encoding
        || get_value("connection").is_some_and(|value| value.eq_ignore_ascii_case(b"keep-alive"))
        || get_value("accept").is_none();
    (!is_other_client && !is_from_fsspec(request)).then_some(agent)
}

fn is_unconditional_get(request: &Parts) -> bool {
    let headers = &request.headers;
    let has_validator = headers.typed_get::<IfMatch>().is_some_and(|header| !header.is_any())
        || headers.typed_get::<IfRange>().is_some();
    request.method == Method::GET && !has_validator
}

async fn record_served_version(
    client: &Client,
    request: &RecordServedVersion,
) -> Result<Option<VersionKey>> {
    let deadline = Instant::now() + client.options().timeout;
    Ok(client.router().call_group(GroupId::ROOT, request, deadline).await?)
}
