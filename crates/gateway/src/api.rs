//! The JSON reports, event streams and signed URLs under `/api`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::{Extension, Json};
use futures::{StreamExt, TryStreamExt};
use piecelog_admin::{
    ClusterLoad, ClusterStatus, DataUsage, Health, PathStatus, TagSummary, collect_data_usage,
    describe_path, describe_tagged_entry, list_directory_tag_summaries, list_tag_summaries,
    summarize_version,
};
use piecelog_client::{Client, EntryKind, ErrorKind, Version, VersionSelector, VersionSummary};
use piecelog_proto::compaction::BLOCK_BYTES;
use piecelog_proto::duration::parse_duration;
use piecelog_proto::publication::MAX_PAGE_ITEMS;
use serde::{Deserialize, Serialize};

use crate::error::{HttpError, HttpResult};
use crate::file_request::{FileRequest, Parameters, build_version_query};
use crate::origin::get_origin;
use crate::pins::MAX_URL_TTL;
use crate::restricted_sessions::Session;
use crate::sampler::{HotFile, Sample};
use crate::server::Connection;
use crate::state::SharedState;
use crate::token_claims::TokenClaims;

const DEFAULT_VERSION_COUNT: usize = 100;
const MAX_SAMPLED_BLOCK_COUNT: u64 = 512;
const MAX_CONCURRENT_SAMPLES: usize = 32;
const DEFAULT_URL_TTL: Duration = Duration::from_secs(3600);

pub(crate) async fn get_cluster_status(
    State(state): State<SharedState>,
) -> Json<Arc<ClusterStatus>> {
    Json(state.sampler.get_status().await)
}

/// Unlike the status, it reveals nothing that a restricted token may not know.
pub(crate) async fn get_health(State(state): State<SharedState>) -> Json<Health> {
    Json(state.sampler.get_status().await.health)
}

pub(crate) async fn get_load(State(state): State<SharedState>) -> Json<ClusterLoad> {
    Json(state.get_load().await)
}

pub(crate) async fn get_activity(State(state): State<SharedState>) -> Json<VecDeque<Sample>> {
    Json(state.sampler.list_samples())
}

pub(crate) async fn list_hot_files(State(state): State<SharedState>) -> Json<Vec<HotFile>> {
    Json(state.hot_files.get_or_compute(state.sampler.list_hot_files(&state.client)).await)
}

pub(crate) async fn get_data_usage(State(state): State<SharedState>) -> Json<DataUsage> {
    let status = state.sampler.get_status().await;
    Json(state.data_usage.get_or_compute(collect_data_usage(&state.client, &status)).await)
}

pub(crate) async fn list_directory(
    Extension(session): Extension<Session>,
    request: FileRequest,
) -> HttpResult<Json<Vec<PathStatus>>> {
    let path = select_directory_tag(&session, &request).await?.unwrap_or(request.path);
    Ok(Json(piecelog_admin::list_directory(&session.client, &path, true).await?))
}

/// Returns `DIRECTORY@VERSION` if `request` has a directory and a selector.
async fn select_directory_tag(
    session: &Session,
    request: &FileRequest,
) -> HttpResult<Option<String>> {
    if request.selector == VersionSelector::Latest || request.tree.is_some() {
        return Ok(None);
    }
    match session.client.open_tree(&request.path, request.selector.clone()).await {
        Err(error) if error.kind == ErrorKind::NotADirectory => Ok(None),
        tree => Ok(Some(tree?.format_tree_path(&request.path))),
    }
}

pub(crate) async fn get_path_status(
    Extension(session): Extension<Session>,
    request: FileRequest,
) -> HttpResult<Json<PathStatus>> {
    if let Some(tree) = &request.tree {
        return Ok(Json(describe_tagged_entry(&request.path, tree, tree.top())));
    }
    let summarize = |key| summarize_version(&session.client, key, request.selector.clone());
    let status =
        describe_path(&request.path, request.run_on_file(&session.client, summarize).await)?;
    if status.is_directory()
        && let Some(path) = select_directory_tag(&session, &request).await?
    {
        return Ok(Json(piecelog_admin::get_path_status(&session.client, &path).await?));
    }
    Ok(Json(status))
}

#[derive(Deserialize)]
pub(crate) struct HistoryParameters {
    before: Option<u64>,
    count: Option<usize>,
}

pub(crate) async fn list_versions(
    Extension(session): Extension<Session>,
    request: FileRequest,
    Parameters(HistoryParameters { before, count }): Parameters<HistoryParameters>,
) -> HttpResult<Json<Vec<VersionSummary>>> {
    let count = count.unwrap_or(DEFAULT_VERSION_COUNT);
    if count > MAX_PAGE_ITEMS {
        let message = format!("count {count} exceeds the limit {MAX_PAGE_ITEMS}");
        return Err(HttpError::from_bad_request(message));
    }
    let client = &session.client;
    let list = |key| async move {
        client.attach_file(key, 0).list_versions(before.map(Version), count).await
    };
    Ok(Json(request.run_on_file(client, list).await?))
}

pub(crate) async fn list_tags(
    Extension(session): Extension<Session>,
    request: FileRequest,
) -> HttpResult<Json<Vec<TagSummary>>> {
    let client = &session.client;
    let list = |key| async move { list_tag_summaries(&client.attach_file(key, 0)).await };
    Ok(Json(match request.run_on_file(client, list).await {
        Err(error) if error.kind == ErrorKind::IsADirectory => {
            list_directory_tag_summaries(client, &request.path).await?
        }
        tags => tags?,
    }))
}

/// The fragment counts of evenly spaced blocks of one version.
#[derive(Serialize)]
pub(crate) struct FragmentMap {
    version: Version,
    block_bytes: u64,
    /// The distance between the offsets of consecutive sampled blocks.
    stride_bytes: u64,
    /// 0 is a hole.
    fragment_counts: Vec<u64>,
}

pub(crate) async fn sample_fragments(
    Extension(session): Extension<Session>,
    request: FileRequest,
) -> HttpResult<Json<FragmentMap>> {
    let (client, selector) = (&session.client, &request.selector);
    let pin = |key| async move { client.attach_file(key, 0).pin(selector.clone()).await };
    let snapshot = request.run_on_version(client, pin).await?;
    let stride_bytes =
        snapshot.size().div_ceil(MAX_SAMPLED_BLOCK_COUNT * BLOCK_BYTES).max(1) * BLOCK_BYTES;
    let fragment_counts = futures::stream::iter(0..snapshot.size().div_ceil(stride_bytes))
        .map(|index| snapshot.count_fragments(index * stride_bytes, BLOCK_BYTES))
        .buffered(MAX_CONCURRENT_SAMPLES)
        .try_collect()
        .await?;
    let version = snapshot.version();
    Ok(Json(FragmentMap { version, block_bytes: BLOCK_BYTES, stride_bytes, fragment_counts }))
}

#[derive(Deserialize)]
pub(crate) struct SignParameters {
    ttl: Option<String>,
}

#[derive(Serialize)]
pub(crate) struct SignedUrls {
    /// The content of `version`, which stays pinned until the URL expires.
    url: String,
    /// The events of the file's new versions, or of those that the request's tag pattern selects.
    events_url: String,
    version: Version,
    expires_unix_ms: u64,
}

pub(crate) async fn sign_urls(
    State(state): State<SharedState>,
    Extension(connection): Extension<Arc<Connection>>,
    Extension(session): Extension<Session>,
    Extension(claims): Extension<TokenClaims>,
    request: FileRequest,
    Parameters(SignParameters { ttl }): Parameters<SignParameters>,
    headers: HeaderMap,
) -> HttpResult<Json<SignedUrls>> {
    let ttl = ttl.as_deref().map_or(Ok(DEFAULT_URL_TTL), parse_duration);
    let ttl = ttl.map_err(|error| HttpError::from_bad_request(format!("invalid ttl: {error}")))?;
    if ttl > MAX_URL_TTL {
        return Err(HttpError::from_bad_request(format!("ttl {ttl:?} exceeds {MAX_URL_TTL:?}")));
    }
    let origin = get_origin(&headers, connection.scheme)?;
    // The gateway's own token looks up the tag in the path of a signed URL, which `file=` has not needed.
    if claims.is_restricted
        && request.key.is_some()
        && let Err(error) = session.client.find_tagged_path(&request.path).await
        && matches!(error.kind, ErrorKind::PermissionDenied | ErrorKind::Unavailable)
    {
        return Err(error.into());
    }
    let (key, _) = session.pins.pin_version(&session.client, &request, ttl).await?;
    let expiry_unix_seconds = (state.get_unix_ms() + ttl.as_millis() as u64).div_ceil(1000);
    let sign = |prefix: &str, path: &str, query| {
        let url = state.create_signer().sign_url(
            &(prefix.to_owned() + path),
            query,
            expiry_unix_seconds,
            claims.id,
        );
        format!("{origin}{url}")
    };
    let mut events_query = match &request.selector {
        VersionSelector::Tag(pattern) => vec![("version".to_owned(), pattern.clone())],
        _ => Vec::new(),
    };
    // The gateway's own token serves a signed URL. It follows no link, and for a restricted token it must
    // not follow the path to another file.
    let events_path = match claims.is_restricted {
        true => None,
        false => find_path_without_links(&session.client, &request.path).await?,
    };
    if events_path.is_none() {
        let pairs = build_version_query(request.cluster_id, key).into_iter();
        events_query.extend(pairs.filter(|(name, _)| name != "version"));
    }
    Ok(Json(SignedUrls {
        url: sign(
            "/files",
            &request.format_stable_path(),
            build_version_query(request.cluster_id, key),
        ),
        events_url: sign(
            "/api/events",
            events_path.as_ref().unwrap_or(&request.path),
            events_query,
        ),
        version: key.version,
        expires_unix_ms: expiry_unix_seconds * 1000,
    }))
}

/// Returns `None` if the links in `path` cannot be expanded.
async fn find_path_without_links(client: &Client, path: &str) -> HttpResult<Option<String>> {
    if let Some(expanded) = client.expand_links(path).await? {
        return Ok(Some(expanded.path));
    }
    let kind = client.refuse_links().lookup(path).await;
    Ok(matches!(kind, Ok(EntryKind::File(_))).then(|| path.to_owned()))
}
