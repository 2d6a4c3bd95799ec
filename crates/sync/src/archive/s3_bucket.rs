//! Stores an archive under a prefix of an S3 bucket. It contacts only the given endpoint.

use std::io::Read;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use md5::{Digest, Md5};
use rusty_s3::actions::ListObjectsV2;
use rusty_s3::{Credentials, S3Action, UrlStyle};
use ureq::Agent;
use ureq::http::header::ETAG;
use ureq::http::{Request, Response, StatusCode};
use ureq::tls::{RootCerts, TlsConfig};

use super::bucket::{
    Bucket, MANIFEST_NAME, MAX_OBJECT_BYTES, ManifestTag, OBJECT_DIRECTORY_NAME, ObjectName,
};
use crate::content::TargetTaken;
use crate::tree::{RESERVED_NAME, join_path};

const SIGNATURE_TTL: Duration = Duration::from_secs(900);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_IDLE_CONNECTION_COUNT: usize = 128;

#[derive(Clone, Debug)]
pub struct S3Options {
    /// Defaults to that of AWS for `region`.
    pub endpoint: Option<String>,
    pub region: String,
    /// How long a request is retried, and how long it may make no progress.
    pub timeout: Duration,
}

pub struct S3Bucket {
    agent: Agent,
    bucket: rusty_s3::Bucket,
    credentials: Credentials,
    /// The start of each key, without a final slash.
    prefix: String,
    timeout: Duration,
}

impl S3Bucket {
    /// Takes the credentials from the environment, and sends no request.
    #[expect(deprecated, reason = "the provider lacks only post-quantum key exchange")]
    pub fn new(name: &str, prefix: &str, options: &S3Options) -> Result<Self> {
        let credentials = Credentials::from_env().context(
            "S3 needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
        )?;
        let region = options.region.clone();
        ensure!(
            region.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte)),
            "{region:?} is no S3 region"
        );
        let endpoint = options
            .endpoint
            .clone()
            .unwrap_or_else(|| format!("https://s3.{region}.amazonaws.com"));
        let describe_error = || format!("the S3 endpoint {endpoint:?} is no http or https URL");
        let url = endpoint.parse().with_context(describe_error)?;
        let bucket = rusty_s3::Bucket::new(url, UrlStyle::Path, name.to_owned(), region)
            .with_context(describe_error)?;
        let tls_config = TlsConfig::builder()
            .root_certs(RootCerts::PlatformVerifier)
            .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::ring::default_provider()));
        let timeout = Some(options.timeout);
        let config = Agent::config_builder()
            .tls_config(tls_config.build())
            .http_status_as_error(false)
            .max_redirects(0)
            .max_idle_connections(MAX_IDLE_CONNECTION_COUNT)
            .max_idle_connections_per_host(MAX_IDLE_CONNECTION_COUNT)
            .timeout_connect(timeout)
            .timeout_per_read(timeout)
            .timeout_per_write(timeout);
        let prefix = join_path(prefix, RESERVED_NAME);
        Ok(Self {
            agent: config.build().new_agent(),
            bucket,
            credentials,
            prefix,
            timeout: options.timeout,
        })
    }

    /// Returns the URL of the bucket, which identifies it among all endpoints.
    pub fn get_url(&self) -> &str {
        self.bucket.base_url().as_str()
    }

    fn get_object_key(&self, name: impl std::fmt::Display) -> String {
        format!("{}/{OBJECT_DIRECTORY_NAME}/{name}", self.prefix)
    }

    fn read_key(&self, key: &str) -> Result<Option<Response<Bytes>>> {
        let response =
            self.send_request(&self.bucket.get_object(Some(&self.credentials), key), &[], &[])?;
        match find_error_code(&response) {
            Some("NoSuchKey") => Ok(None),
            _ => check_status(response).map(Some),
        }
    }

    /// Repeats a request after a failure of the network or the server, until the timeout.
    fn send_request<'a, A: S3Action<'a>>(
        &self,
        action: &A,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<Response<Bytes>> {
        let (mut deadline, mut delay) = (None, FIRST_RETRY_DELAY);
        loop {
            let mut request = Request::builder()
                .method(A::METHOD.to_str())
                .uri(action.sign(SIGNATURE_TTL).as_str());
            for &(name, value) in headers {
                request = request.header(name, value);
            }
            let result = match A::METHOD {
                rusty_s3::Method::Put => self.agent.run(request.body(body)?),
                _ => self.agent.run(request.body(())?),
            };
            let result = result.and_then(read_body);
            let is_transient = match &result {
                Ok(response) => {
                    response.status().is_server_error()
                        || [StatusCode::TOO_MANY_REQUESTS, StatusCode::CONFLICT]
                            .contains(&response.status())
                        || find_error_code(response) == Some("RequestTimeout")
                }
                // An invalid certificate gives `InvalidData`.
                Err(ureq::Error::Io(error)) => error.kind() != std::io::ErrorKind::InvalidData,
                Err(error) => matches!(
                    error,
                    ureq::Error::Timeout(_)
                        | ureq::Error::ConnectionFailed
                        | ureq::Error::HostNotFound
                ),
            };
            // The first attempt may itself have stalled for the timeout.
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + self.timeout);
            if !is_transient || Instant::now() + delay > deadline {
                return result.with_context(|| format!("the request to {} failed", self.get_url()));
            }
            std::thread::sleep(delay.mul_f64(rand::random_range(0.5..1.0)));
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }
}

impl Bucket for S3Bucket {
    fn read_manifest(&self) -> Result<Option<(Bytes, ManifestTag)>> {
        let response = self.read_key(&join_path(&self.prefix, MANIFEST_NAME))?;
        response
            .map(|response| Ok((response.body().clone(), get_entity_tag(&response)?)))
            .transpose()
    }

    fn replace_manifest(&self, content: &[u8], expected: Option<&str>) -> Result<ManifestTag> {
        let key = join_path(&self.prefix, MANIFEST_NAME);
        let condition = expected.map_or(("if-none-match", "*"), |tag| ("if-match", tag));
        // Without it, SeaweedFS stores an empty manifest if the connection ends before the body.
        let checksum = BASE64_STANDARD.encode(Md5::digest(content));
        let headers = [condition, ("content-md5", &checksum)];
        let mut action = self.bucket.put_object(Some(&self.credentials), &key);
        for (name, value) in headers {
            action.headers_mut().insert(name, value);
        }
        let response = self.send_request(&action, &headers, content)?;
        if response.status() != StatusCode::PRECONDITION_FAILED {
            return get_entity_tag(&check_status(response)?);
        }
        // An attempt whose response was lost may have succeeded.
        match self.read_manifest()? {
            Some((stored, tag)) if stored == content => Ok(tag),
            _ => bail!(TargetTaken),
        }
    }

    fn read_object(&self, name: ObjectName) -> Result<Option<Bytes>> {
        Ok(self.read_key(&self.get_object_key(name))?.map(Response::into_body))
    }

    fn write_object(&self, name: ObjectName, content: &[u8]) -> Result<()> {
        let key = self.get_object_key(name);
        let action = self.bucket.put_object(Some(&self.credentials), &key);
        check_status(self.send_request(&action, &[], content)?).map(drop)
    }

    fn list_objects(&self) -> Result<Vec<ObjectName>> {
        let (prefix, mut names) = (self.get_object_key(""), Vec::new());
        let mut action = self.bucket.list_objects_v2(Some(&self.credentials));
        action.with_prefix(prefix.clone());
        loop {
            let response = check_status(self.send_request(&action, &[], &[])?)?;
            let page = ListObjectsV2::parse_response(str::from_utf8(response.body())?)?;
            let keys = page.contents.iter().filter_map(|object| object.key.strip_prefix(&prefix));
            names.extend(keys.filter_map(|name| ObjectName::try_from(name.to_owned()).ok()));
            match page.next_continuation_token {
                Some(token) => action.with_continuation_token(token),
                None => return Ok(names),
            }
        }
    }

    fn delete_object(&self, name: ObjectName) -> Result<()> {
        let key = self.get_object_key(name);
        let action = self.bucket.delete_object(Some(&self.credentials), &key);
        check_status(self.send_request(&action, &[], &[])?).map(drop)
    }
}

fn read_body(response: Response<ureq::Body>) -> Result<Response<Bytes>, ureq::Error> {
    let (parts, body) = response.into_parts();
    let length = body.content_length().filter(|&length| length <= MAX_OBJECT_BYTES);
    let mut content = Vec::with_capacity(length.unwrap_or(0) as usize);
    body.into_with_config().limit(MAX_OBJECT_BYTES).reader().read_to_end(&mut content)?;
    Ok(Response::from_parts(parts, content.into()))
}

fn find_error_code(response: &Response<Bytes>) -> Option<&str> {
    let text =
        str::from_utf8(Some(response).filter(|response| !response.status().is_success())?.body())
            .ok()?;
    Some(text.split_once("<Code>")?.1.split_once("</Code>")?.0)
}

fn check_status(response: Response<Bytes>) -> Result<Response<Bytes>> {
    match response.status() {
        status if status.is_success() => Ok(response),
        status => Err(anyhow!(
            "S3 answers {status} with code {:?}",
            find_error_code(&response).unwrap_or_default()
        )),
    }
}

fn get_entity_tag(response: &Response<Bytes>) -> Result<ManifestTag> {
    Ok(response.headers().get(ETAG).context("the response has no ETag")?.to_str()?.to_owned())
}
