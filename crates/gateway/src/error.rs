//! Errors as HTTP responses with a JSON body.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use hyper::ext::ReasonPhrase;
use piecelog_client::{Error, ErrorKind};
use serde_json::json;

pub(crate) type HttpResult<T> = Result<T, HttpError>;

#[derive(Debug)]
pub(crate) struct HttpError {
    pub(crate) status: StatusCode,
    message: String,
    reason_phrase: Option<ReasonPhrase>,
}

impl HttpError {
    pub(crate) fn new(status: StatusCode, message: impl ToString) -> Self {
        Self { status, message: message.to_string(), reason_phrase: None }
    }

    /// Replaces the text of the status line, which is all that some clients report of an error.
    pub(crate) fn with_reason_phrase(self, phrase: &'static str) -> Self {
        Self { reason_phrase: Some(ReasonPhrase::from_static(phrase.as_bytes())), ..self }
    }

    pub(crate) fn from_bad_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }
}

impl From<Error> for HttpError {
    fn from(Error { kind, message }: Error) -> Self {
        let status = match kind {
            ErrorKind::NotFound | ErrorKind::VersionNotFound | ErrorKind::NotADirectory => {
                StatusCode::NOT_FOUND
            }
            ErrorKind::InvalidArgument | ErrorKind::IsADirectory => StatusCode::BAD_REQUEST,
            ErrorKind::PermissionDenied => StatusCode::UNAUTHORIZED,
            ErrorKind::VersionExpired => StatusCode::GONE,
            ErrorKind::Conflict => StatusCode::CONFLICT,
            ErrorKind::Unavailable | ErrorKind::OutcomeUnknown => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::BAD_GATEWAY,
        };
        Self::new(status, message)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let body = Json(json!({ "error": self.message }));
        (self.status, self.reason_phrase.map(Extension), body).into_response()
    }
}
