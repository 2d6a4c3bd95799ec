//! `GET /api/events/PATH`: one server-sent event per version.

use axum::Extension;
use axum::extract::State;
use axum::http::{HeaderMap, Uri};
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use piecelog_admin::VersionEvent;
use piecelog_client::{FileKey, Result, Version};
use piecelog_proto::ClusterId;
use piecelog_proto::gateway::VersionKey;
use serde::Deserialize;

use crate::authentication::wait_for_revocation;
use crate::error::{HttpError, HttpResult};
use crate::file_request::{FileRequest, Parameters, format_version_id};
use crate::restricted_sessions::Session;
use crate::state::SharedState;

#[derive(Deserialize)]
pub(crate) struct EventParameters {
    after: Option<String>,
}

pub(crate) async fn stream_events(
    State(state): State<SharedState>,
    Extension(Session { client, .. }): Extension<Session>,
    request: FileRequest,
    Parameters(EventParameters { after }): Parameters<EventParameters>,
    uri: Uri,
    headers: HeaderMap,
) -> HttpResult<impl IntoResponse> {
    if request.tree.is_some() {
        let message = format!("{:?} is in a directory tag, so it has no events", request.path);
        return Err(HttpError::from_bad_request(message));
    }
    let file = request.open_file(&client).await?;
    let (key, cluster_id) = (file.key(), request.cluster_id);
    let last_event_id = headers.get("last-event-id").and_then(|id| id.to_str().ok());
    let min_version = match last_event_id.filter(|id| !id.is_empty()).or(after.as_deref()) {
        Some(id) => compute_min_version(id, cluster_id, key)?,
        None => Version(0),
    };
    let watch = match request.key {
        Some(_) => {
            file.watch(request.selector, min_version).map_ok(move |reached| (key, reached)).boxed()
        }
        None => client.watch_path_from(&request.path, Some(request.selector), key, min_version),
    };
    let revocation = wait_for_revocation(state, uri, headers).map(Err).into_stream();
    // `try_unfold` ends the stream after its first error.
    let results =
        stream::try_unfold(stream::select(watch, revocation).boxed(), async |mut results| {
            Result::<_>::Ok(results.try_next().await?.map(|result| (result, results)))
        });
    let events = results.map(move |result| match result {
        Ok((file, reached)) => {
            let id = format_version_id(cluster_id, VersionKey { file, version: reached.version });
            Event::default().id(id).json_data(VersionEvent::from(reached))
        }
        Err(error) => Event::default().event("failure").json_data(error),
    });
    // Without this header, nginx withholds the events until its buffer is full.
    Ok(([("x-accel-buffering", "no")], Sse::new(events).keep_alive(KeepAlive::default())))
}

/// Returns the first version of `file` that follows `last_id`, an event ID or a version number.
fn compute_min_version(last_id: &str, cluster_id: ClusterId, file: FileKey) -> HttpResult<Version> {
    let number = last_id.split_once('-').map_or(last_id, |(number, _)| number);
    let version = number.parse().map(Version).map_err(|_| {
        HttpError::from_bad_request(format!(
            "after or Last-Event-ID {last_id:?} must be an event ID or a version number"
        ))
    })?;
    let is_same_file =
        last_id == number || last_id == format_version_id(cluster_id, VersionKey { file, version });
    Ok(Version(if is_same_file { version.0.saturating_add(1) } else { 0 }))
}
