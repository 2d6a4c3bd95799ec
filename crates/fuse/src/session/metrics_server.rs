//! Serves `/metrics` over HTTP, without a token.

use std::convert::Infallible;
use std::future::{pending, ready};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::{StreamExt, stream};
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::dispatch::Dispatcher;

const MAX_CONNECTION_COUNT: usize = 64;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) async fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let describe_error =
        |error| io::Error::other(format!("cannot listen on --metrics-address {address}: {error}"));
    TcpListener::bind(address).await.map_err(describe_error)
}

/// Without a `listener`, it waits until a killed mount has freed `address`. It never returns.
pub(crate) async fn serve_metrics(
    dispatcher: &Dispatcher,
    address: Option<SocketAddr>,
    mut listener: Option<TcpListener>,
) {
    let Some(address) = address else { return pending().await };
    let listener = loop {
        match listener {
            Some(listener) => break listener,
            None => sleep(RETRY_DELAY).await,
        }
        listener = bind_listener(address).await.ok();
    };
    let accept_connection = |()| async {
        loop {
            match listener.accept().await {
                Ok((connection, _)) => return Some((connection, ())),
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    };
    let serve_connection = |connection| async move {
        let service = service_fn(|request| {
            let response = match request.uri().path() {
                "/metrics" => Response::builder()
                    .header(CONTENT_TYPE, OPEN_METRICS)
                    .body(dispatcher.encode_metrics()),
                _ => Response::builder()
                    .status(StatusCode::NOT_FOUND)
                    .body("the path is /metrics\n".into()),
            };
            ready(Ok::<_, Infallible>(response.expect("the status and the header are valid")))
        });
        let exchange = http1::Builder::new()
            .keep_alive(false)
            .serve_connection(TokioIo::new(connection), service);
        let _ = timeout(CONNECTION_TIMEOUT, exchange).await;
    };
    stream::unfold((), accept_connection)
        .for_each_concurrent(MAX_CONNECTION_COUNT, serve_connection)
        .await;
}
