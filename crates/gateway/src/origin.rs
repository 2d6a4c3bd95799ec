//! Determines the scheme and host by which a client has reached the gateway, also through a proxy.
//!
//! The headers need no trust: they affect only the URLs in the response to their own request.

use axum::http::HeaderMap;
use axum::http::uri::Authority;

use crate::error::{HttpError, HttpResult};

/// Returns `SCHEME://HOST`. `connection_scheme` applies without `X-Forwarded-Proto`.
pub(crate) fn get_origin(headers: &HeaderMap, connection_scheme: &str) -> HttpResult<String> {
    let scheme = get_first_value(headers, "x-forwarded-proto").unwrap_or(connection_scheme);
    let scheme = scheme.to_ascii_lowercase();
    if scheme != "http" && scheme != "https" {
        let message = format!("X-Forwarded-Proto {scheme:?} must be http or https");
        return Err(HttpError::from_bad_request(message));
    }
    let host = get_first_value(headers, "x-forwarded-host").or(get_first_value(headers, "host"));
    let host = host.ok_or_else(|| HttpError::from_bad_request("the Host header is missing"))?;
    let authority: Authority = host.parse().map_err(|error| {
        HttpError::from_bad_request(format!("host {host:?} is invalid: {error}"))
    })?;
    Ok(format!("{scheme}://{authority}"))
}

/// Each proxy of a chain appends a value, so the first one describes the client's request.
fn get_first_value<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()?.split(',').next().map(str::trim)
}
