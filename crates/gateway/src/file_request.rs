//! Converts between URLs and the files and versions that they name.

use std::future::ready;

use axum::body::Body;
use axum::extract::{FromRequestParts, Path, Query, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use futures::future::OptionFuture;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use piecelog_client::{
    Client, ErrorKind, File, FileId, FileKey, GroupId, Result, TaggedTree, VersionSelector,
    parse_selector,
};
use piecelog_proto::gateway::VersionKey;
use piecelog_proto::path::StorePath;
use piecelog_proto::selector::split_selected_name;
use piecelog_proto::{ClusterId, format_error};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::error::{HttpError, HttpResult};
use crate::restricted_sessions::Session;
use crate::signature::SignedUrl;
use crate::state::SharedState;

const ESCAPED_IN_PATHS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_').remove(b'~');

pub(crate) type QueryPairs = Vec<(String, String)>;

/// Percent-encodes `path` and `query` as a URL without scheme and host.
pub(crate) fn format_url(path: &str, query: &QueryPairs) -> String {
    let query = serde_urlencoded::to_string(query).expect("pairs of strings can be encoded");
    format!("{}?{query}", utf8_percent_encode(path, ESCAPED_IN_PATHS))
}

/// Returns the query that makes a URL immutable.
pub(crate) fn build_version_query(cluster_id: ClusterId, key: VersionKey) -> QueryPairs {
    let FileKey { group, id } = key.file;
    let pairs = [
        ("version", key.version.to_string()),
        ("file", format!("{group}-{id}")),
        ("cluster", cluster_id.to_string()),
    ];
    pairs.map(|(key, value)| (key.to_owned(), value)).into()
}

/// Returns the ETag and event ID of `key`, which no other version, file or cluster has.
pub(crate) fn format_version_id(cluster_id: ClusterId, key: VersionKey) -> String {
    format!("{}-{}-{}-{cluster_id}", key.version, key.file.group, key.file.id)
}

fn parse_file_key(text: &str) -> HttpResult<FileKey> {
    let parse = || {
        let (group, id) = text.split_once('-')?;
        Some(FileKey { group: GroupId(group.parse().ok()?), id: FileId(id.parse().ok()?) })
    };
    parse().ok_or_else(|| HttpError::from_bad_request(format!("file {text:?} must be GROUP-ID")))
}

/// Other unknown parameters are ignored, but these would silently select the latest version.
fn check_parameter_name(name: &str) -> HttpResult<()> {
    if name != "version" && ["version", "tag"].contains(&name.to_ascii_lowercase().as_str()) {
        let message = format!("unknown parameter {name:?}; expected version=NUMBER or version=TAG");
        return Err(HttpError::from_bad_request(message));
    }
    Ok(())
}

/// Like [`Query`], with a JSON error.
pub(crate) struct Parameters<T>(pub(crate) T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> HttpResult<Self> {
        Ok(Self(Query::try_from_uri(&parts.uri).map_err(HttpError::from_bad_request)?.0))
    }
}

/// The part `PATH[?version=SELECTOR][&file=GROUP-ID][&cluster=ID]` of a URL.
pub(crate) struct FileRequest {
    pub(crate) path: String,
    pub(crate) selector: VersionSelector,
    /// Takes precedence over `path`.
    pub(crate) key: Option<FileKey>,
    pub(crate) cluster_id: ClusterId,
    /// Present if `path` is in a directory tag. For a file, `selector` is then its tagged version.
    pub(crate) tree: Option<TaggedTree>,
}

#[derive(Deserialize)]
struct FileParameters {
    version: Option<String>,
    file: Option<String>,
    cluster: Option<u64>,
}

impl FromRequestParts<SharedState> for FileRequest {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &SharedState) -> HttpResult<Self> {
        let path = Option::<Path<String>>::from_request_parts(parts, state).await;
        let path = path.map_err(HttpError::from_bad_request)?.map(|path| path.0);
        let Parameters(FileParameters { version, file, cluster }) =
            Parameters::from_request_parts(parts, state).await?;
        let Parameters::<QueryPairs>(pairs) = Parameters::from_request_parts(parts, state).await?;
        pairs.iter().try_for_each(|(name, _)| check_parameter_name(name))?;
        let cluster_id = state.client.router().get_public_id();
        if let Some(other_id) = cluster.filter(|&id| id != cluster_id.0) {
            return Err(format_error!(
                NotFound,
                "the URL belongs to cluster {other_id}, but the gateway serves cluster {cluster_id}; \
                 a new formation or a recovery of the root group changes that ID"
            )
            .into());
        }
        let mut path = format!("/{}", path.unwrap_or_default());
        let mut selector = version.as_deref().map(parse_selector).transpose()?.unwrap_or_default();
        let key = file.as_deref().map(parse_file_key).transpose()?;
        let Session { client, .. } = parts.extensions.get().expect("the request is authenticated");
        let mut tree = None;
        if key.is_none() {
            if parts.extensions.get::<LinkExpansion>().is_some() {
                path = client.expand_path(&path).await?;
            }
            tree = client.find_tagged_path(&path).await?;
            // A signature permits only its own path.
            let file_version = match tree.is_none() && SignedUrl::parse(&parts.uri).is_none() {
                true => find_file_version(client, &path).await?,
                false => None,
            };
            if version.is_some() && (tree.is_some() || file_version.is_some()) {
                let subject =
                    if tree.is_some() { "is in a directory tag" } else { "has a selector" };
                let message = format!("{path:?} {subject}, so it takes no version");
                return Err(HttpError::from_bad_request(message));
            }
            (path, selector) = file_version.unwrap_or((path, selector));
        }
        if let Some(content) = tree.as_ref().and_then(|tree| tree.top().content) {
            selector = VersionSelector::Number(content.version);
        }
        Ok(Self { cluster_id, path, selector, key, tree })
    }
}

/// Returns the parts of `PATH@SELECTOR`, unless an entry has the name with the `@`.
async fn find_file_version(
    client: &Client,
    path: &str,
) -> Result<Option<(String, VersionSelector)>> {
    use ErrorKind::{InvalidArgument, IsADirectory, NotADirectory, NotFound};
    let Some((file_path, _)) = split_selected_name(path) else { return Ok(None) };
    match client.run_on_version(path, false, |_, selector| ready(Ok(selector))).await {
        Ok(VersionSelector::Latest) => Ok(None),
        Err(error)
            if matches!(error.kind, InvalidArgument | IsADirectory | NotADirectory | NotFound) =>
        {
            Ok(None)
        }
        selector => Ok(Some((file_path.to_owned(), selector?))),
    }
}

/// Marks a request whose path may lead through a link to a selector.
#[derive(Clone)]
struct LinkExpansion;

/// Repeats a refused request with [`LinkExpansion`], so that other requests need no further lookup.
pub(crate) async fn retry_with_link_expansion(request: Request, next: Next) -> Response {
    let (mut parts, body) = request.into_parts();
    let response = next.clone().run(Request::from_parts(parts.clone(), body)).await;
    if response.status() != StatusCode::BAD_REQUEST {
        return response;
    }
    parts.extensions.insert(LinkExpansion);
    next.run(Request::from_parts(parts, Body::empty())).await
}

impl FileRequest {
    /// Returns a path that keeps its directory tag when a pattern or a link selects another.
    pub(crate) fn format_stable_path(&self) -> String {
        let format_path =
            |tree: &TaggedTree| Some(format!("{}/{}", tree.tree_path()?, tree.top_path()));
        let path = self.tree.as_ref().and_then(format_path);
        path.filter(|path| StorePath::parse(path).is_ok()).unwrap_or_else(|| self.path.clone())
    }

    /// Returns the version that an immutable URL names.
    pub(crate) fn get_version_key(&self) -> Option<VersionKey> {
        let VersionSelector::Number(version) = self.selector else { return None };
        Some(VersionKey { file: self.key?, version })
    }

    pub(crate) fn format_immutable_url(&self, key: VersionKey) -> String {
        format_url(
            &format!("/files{}", self.format_stable_path()),
            &build_version_query(self.cluster_id, key),
        )
    }

    pub(crate) async fn open_file(&self, client: &Client) -> Result<File> {
        self.run_on_file(client, |key| client.open_key(key)).await
    }

    /// See [`Client::run_on_confirmed_path`].
    pub(crate) async fn run_on_file<T, F: Future<Output = Result<T>>>(
        &self,
        client: &Client,
        operation: impl Fn(FileKey) -> F,
    ) -> Result<T> {
        self.run_confirmed(client, true, operation).await
    }

    /// Like [`Self::run_on_file`], for an `operation` that reads no tag other than the selector.
    pub(crate) async fn run_on_version<T, F: Future<Output = Result<T>>>(
        &self,
        client: &Client,
        operation: impl Fn(FileKey) -> F,
    ) -> Result<T> {
        let reads_tags = matches!(self.selector, VersionSelector::Tag(_));
        self.run_confirmed(client, reads_tags, operation).await
    }

    async fn run_confirmed<T, F: Future<Output = Result<T>>>(
        &self,
        client: &Client,
        reads_tags: bool,
        operation: impl Fn(FileKey) -> F,
    ) -> Result<T> {
        if let Some(tree) = &self.tree {
            return tree.run_on_version(|key, _| operation(key)).await;
        }
        let Some(key) = self.key else {
            return client.run_on_confirmed_path(&self.path, reads_tags, operation).await;
        };
        let is_known = || client.router().get_map().list_log_groups().any(|id| id == key.group);
        if !is_known() {
            // This fetches the root leader's map, because the group may be new.
            piecelog_admin::fetch_settings(client).await?;
        }
        if !is_known() {
            return Err(format_error!(NotFound, "log group {} does not exist", key.group));
        }
        match operation(key).await {
            // A URL in a directory tag redirects to an immutable one, and the tag may have ended since.
            Err(error) if error.kind == ErrorKind::NotFound => {
                let pin_tagged_file = async {
                    let tree = client.find_tagged_path(&self.path).await?;
                    OptionFuture::from(tree.as_ref().map(|tree| tree.pin_top())).await.transpose()
                };
                // Any other error would describe `path`, which `key` overrides.
                match pin_tagged_file.await {
                    Err(failure)
                        if matches!(
                            failure.kind,
                            ErrorKind::VersionExpired | ErrorKind::Unavailable
                        ) =>
                    {
                        Err(failure)
                    }
                    _ => Err(error),
                }
            }
            result => result,
        }
    }
}
