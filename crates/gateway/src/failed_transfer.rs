//! Makes the transfer of an error response fail for a client that ignores the status.
//!
//! netCDF-C takes the body of any complete response for the bytes of the file. It therefore gets a
//! `Content-Length` that exceeds the body by one byte, after which the connection closes.

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::Method;
use axum::http::header::{ACCEPT_ENCODING, RANGE, USER_AGENT};
use axum::middleware::Next;
use axum::response::Response;
use futures::{StreamExt, future, stream};
use headers::{Connection, ContentLength, HeaderMapExt};
use tokio::task::yield_now;

use crate::signature::SignedUrl;

pub(crate) async fn fail_error_transfer(request: Request, next: Next) -> Response {
    let may_ignore_status = may_come_from_netcdf(&request);
    let mut response = next.run(request).await;
    if !may_ignore_status || response.status().as_u16() < 400 {
        return response;
    }
    let length = response.body().size_hint().lower() + 1;
    response.headers_mut().typed_insert(ContentLength(length));
    response.headers_mut().typed_insert(Connection::close());
    // hyper discards its write buffer when a body ends early, and flushes it while a body is pending.
    let flush = stream::once(yield_now()).filter_map(|()| future::ready(None));
    response.map(|body| Body::from_stream(body.into_data_stream().chain(flush)))
}

/// netCDF-C can use only signed URLs, and sends `Range` without `Accept-Encoding` and `User-Agent`.
/// A proxy may change one of the three.
fn may_come_from_netcdf(request: &Request) -> bool {
    let has_header = |name| request.headers().contains_key(name);
    let differences = [!has_header(RANGE), has_header(ACCEPT_ENCODING), has_header(USER_AGENT)];
    request.method() == Method::GET
        && differences.into_iter().filter(|&differs| differs).count() <= 1
        && SignedUrl::parse(request.uri()).is_some()
}
