//! The static files of the dashboard. They hold no data; the page fetches that with a token.

use axum::Router;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{Html, IntoResponse};
use axum::routing::get;

use crate::authentication::verify_bearer_token;
use crate::error::HttpError;
use crate::state::SharedState;

macro_rules! include_assets {
    ($($name:literal: $content_type:literal,)*) => {[$((
        concat!("/assets/", $name),
        concat!($content_type, "; charset=utf-8"),
        include_str!(concat!("../assets/", $name)),
    )),*]};
}

pub(crate) fn build_router() -> Router<SharedState> {
    let assets = include_assets! {
        "api.js": "text/javascript",
        "charts.js": "text/javascript",
        "elements.js": "text/javascript",
        "files.js": "text/javascript",
        "format.js": "text/javascript",
        "health.js": "text/javascript",
        "icon.svg": "image/svg+xml",
        "listings.js": "text/javascript",
        "load.js": "text/javascript",
        "main.js": "text/javascript",
        "overview.js": "text/javascript",
        "pagination.js": "text/javascript",
        "reports.js": "text/javascript",
        "style.css": "text/css",
    };
    let router = Router::new().route("/", get(serve_page));
    assets.into_iter().fold(router, |router, (path, content_type, content)| {
        router.route(path, get(([(header::CONTENT_TYPE, content_type)], content)))
    })
}

/// A browser sends no token here. It gets the page with status 401, and the page asks for one.
async fn serve_page(State(state): State<SharedState>, headers: HeaderMap) -> impl IntoResponse {
    let failure = verify_bearer_token(&state, &headers).await.err();
    (
        failure.map_or(StatusCode::OK, |error| HttpError::from(error).status),
        Html(include_str!("../assets/index.html")),
    )
}
