//! Expiring URLs for clients that cannot send a header.
//!
//! A signature covers the decoded path and all other query parameters, so it survives re-encoding
//! and permits exactly one resource. Gateways with the same token accept each other's signatures.

use axum::http::Uri;
use percent_encoding::percent_decode_str;
use piecelog_client::Result;
use piecelog_proto::{codec, format_error};
use piecelog_rpc::Secret;
use ring::hmac;

use crate::file_request::{QueryPairs, format_url};

const SIGNATURE_PARAMETER: &str = "signature";
/// In seconds since the Unix epoch.
const EXPIRY_PARAMETER: &str = "expires";
/// The ID of the token that requested the URL.
const ISSUER_PARAMETER: &str = "issuer";

pub(crate) struct SignedUrl {
    path: String,
    query: QueryPairs,
    signature: String,
}

impl SignedUrl {
    /// Returns `None` for a URL without a signature.
    pub(crate) fn parse(uri: &Uri) -> Option<Self> {
        let mut query: QueryPairs = serde_urlencoded::from_str(uri.query()?).ok()?;
        let index = query.iter().position(|(key, _)| key == SIGNATURE_PARAMETER)?;
        let (_, signature) = query.remove(index);
        let path = percent_decode_str(uri.path()).decode_utf8().ok()?.into_owned();
        Some(Self { path, query, signature })
    }

    fn get_number(&self, name: &str) -> Option<u64> {
        self.query.iter().find(|(key, _)| key == name)?.1.parse().ok()
    }
}

pub(crate) struct UrlSigner {
    key: hmac::Key,
}

impl UrlSigner {
    pub(crate) fn new(token: &Secret) -> Self {
        Self { key: hmac::Key::new(hmac::HMAC_SHA256, token.as_str().as_bytes()) }
    }

    pub(crate) fn sign_url(
        &self,
        path: &str,
        mut query: QueryPairs,
        expiry_unix_seconds: u64,
        token_id: Option<u64>,
    ) -> String {
        query.extend(token_id.map(|id| (ISSUER_PARAMETER.to_owned(), id.to_string())));
        query.push((EXPIRY_PARAMETER.to_owned(), expiry_unix_seconds.to_string()));
        let signature = hmac::sign(&self.key, &encode_message(path, &query));
        query.push((SIGNATURE_PARAMETER.to_owned(), hex::encode(signature)));
        format_url(path, &query)
    }

    /// Returns the ID of the token that requested `url`, if it has one.
    pub(crate) fn verify_url(&self, url: &SignedUrl, unix_seconds: u64) -> Result<Option<u64>> {
        let signature = hex::decode(&url.signature).unwrap_or_default();
        hmac::verify(&self.key, &encode_message(&url.path, &url.query), &signature)
            .map_err(|_| format_error!(PermissionDenied, "the signature does not match the URL"))?;
        let expiry = url.get_number(EXPIRY_PARAMETER).unwrap_or(0);
        if unix_seconds >= expiry {
            return Err(format_error!(PermissionDenied, "the URL expired at Unix time {expiry}"));
        }
        Ok(url.get_number(ISSUER_PARAMETER))
    }
}

/// The encoding must never change, because signed URLs stay valid across upgrades.
fn encode_message(path: &str, query: &QueryPairs) -> Vec<u8> {
    let mut query = Vec::from_iter(query);
    query.sort();
    codec::compact::encode(&(path, query))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_valid(signer: &UrlSigner, url: &str, unix_seconds: u64) -> bool {
        let url = SignedUrl::parse(&url.parse().unwrap()).unwrap();
        signer.verify_url(&url, unix_seconds).is_ok()
    }

    #[test]
    fn signature_of_an_earlier_release_is_valid() {
        let url = "/files/a%20b?version=7&file=1-42&cluster=5&issuer=3&expires=100&signature=\
                   9feb8d27765b5189bfcbebc5865493ce9277b06f32f3f43edb481e95621f35a8";
        assert!(is_valid(&UrlSigner::new(&"token".into()), url, 99));
    }

    #[test]
    fn signature_permits_one_url_until_it_expires() {
        let signer = UrlSigner::new(&"token".into());
        let url = signer.sign_url("/files/a b", vec![("version".into(), "7".into())], 100, Some(3));
        assert!(is_valid(&signer, &url, 99));
        assert!(is_valid(&signer, &url.replace("/a", "/%61"), 99));
        assert!(!is_valid(&signer, &url, 100));
        assert!(!is_valid(&UrlSigner::new(&"other token".into()), &url, 99));
        for (old, new) in [
            ("/files/", "/api/sign/"),
            ("version=7", "version=8"),
            ("issuer=3&", ""),
            ("=100", "=900"),
            ("?", "?file=1&"),
        ] {
            assert!(!is_valid(&signer, &url.replacen(old, new, 1), 99), "{new}");
        }
    }
}
