//! Errors as HTTP responses with a JSON body.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use piecelog_client::{Error, ErrorKind};
use serde_json::json;

pub(crate) type HttpResult<T> = Result<T, HttpError>;

#[derive(Debug)]
pub(crate) struct HttpError {
    pub(crate) status: StatusCode,
    message: String,
}

impl HttpError {
    pub(crate) fn new(status: StatusCode, message: impl ToString) -> Self {
        Self { status, message: message.to_string() }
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
        Self { status, message }
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        (self.status, Json(json!({ "error": self.message }))).into_response()
    }
}
