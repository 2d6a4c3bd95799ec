//! Requests the URLs that the gateway of the last release has signed from a gateway of this one.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use piecelog_client::{Client, ClientOptions, load_config};
use piecelog_gateway::{Gateway, GatewayOptions};
use piecelog_runtime::{Environment, FileSystem, Network, Platform};
use serde::Deserialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::AbortHandle;

use crate::{
    ARCHIVE_DIRECTORY, LAST_RELEASE, compute_sha256, extract_archive, load_manifest, run_cluster,
};

#[derive(Clone, Deserialize)]
pub struct ExpectedUrl {
    url: String,
    signed_unix_ms: u64,
    sha256: String,
}

/// Stops the wall clock of `environment` at `time`, so that the URLs never expire.
struct FixedClock {
    environment: Environment,
    time: SystemTime,
}

impl Platform for FixedClock {
    fn spawn(&self, future: BoxFuture<'static, ()>) -> AbortHandle {
        tokio::spawn(future).abort_handle()
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) -> AbortHandle {
        tokio::task::spawn_blocking(job).abort_handle()
    }

    fn get_system_time(&self) -> SystemTime {
        self.time
    }

    fn generate_random(&self) -> u64 {
        self.environment.generate_random()
    }

    fn network(&self) -> &dyn Network {
        self.environment.network()
    }

    fn file_system(&self) -> &dyn FileSystem {
        self.environment.file_system()
    }
}

/// Returns the status line and the body of the response to a request without a token.
async fn fetch_url(gateway: &Gateway, url: &str) -> (String, Vec<u8>) {
    let address = gateway.get_base_url().unwrap().replace("http://", "");
    let (mut stream, mut response) = (TcpStream::connect(&address).await.unwrap(), Vec::new());
    let request = format!("GET {url} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    stream.read_to_end(&mut response).await.unwrap();
    let body_offset = response.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4;
    let body = response.split_off(body_offset);
    (String::from_utf8(response).unwrap().lines().next().unwrap().into(), body)
}

#[test]
fn signed_urls_of_the_last_release_give_their_versions() {
    let archive = Path::new(ARCHIVE_DIRECTORY).join(format!("{LAST_RELEASE}.tar.xz"));
    let directory = extract_archive(&archive);
    let urls = load_manifest(directory.path()).signed_urls;
    assert_eq!(urls.len(), 2);
    run_cluster(directory.path(), async |client| {
        let environment = client.router().pool().environment().clone();
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(urls[1].signed_unix_ms);
        let environment = Environment::new(Arc::new(FixedClock { environment, time }));
        let access = load_config(Some(&directory.path().join("client.toml"))).unwrap();
        let client = Client::connect(environment, access, ClientOptions::default()).await.unwrap();
        let options = GatewayOptions {
            listen_address: "127.0.0.1:0".into(),
            certificate_files: None,
            pin_duration: Duration::from_secs(60),
            max_pin_count: 10,
        };
        let gateway = Gateway::bind(client, options).await.unwrap();
        let check_urls = async {
            for ExpectedUrl { url, sha256, .. } in &urls {
                let (status, body) = fetch_url(&gateway, url).await;
                assert_eq!(status, "HTTP/1.1 200 OK", "{}", String::from_utf8_lossy(&body));
                assert_eq!(&compute_sha256(&body), sha256, "{url}");
                let changed_url = url.replace("version=4", "version=5");
                assert_eq!(fetch_url(&gateway, &changed_url).await.0, "HTTP/1.1 401 Unauthorized");
            }
        };
        tokio::select! {
            biased;
            () = check_urls => {}
            () = gateway.run() => unreachable!("a gateway runs until it is dropped"),
        }
    });
}
