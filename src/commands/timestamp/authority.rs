//! RFC 3161 over HTTP, as in its section 3.4.

use crate::commands::input::read_input_file;
use anyhow::{Context, ensure};
use orbital_evidence::{Authorities, TokenRequest};
use orbital_protocol::Hash;
use reqwest::Url;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

const MAX_RESPONSE_BYTES: usize = 1 << 18;

pub fn read_authorities(path: &Path) -> anyhow::Result<Authorities> {
    Authorities::parse_certificates(&read_input_file(path)?).with_context(|| format!("cannot use {}", path.display()))
}

/// A token is signed and repeats the request's nonce, so the transport needs no protection.
pub struct Authority {
    url: Url,
    http: reqwest::Client,
    trusted: Authorities,
}

impl Authority {
    pub fn new(url: Url, ca_path: &Path, timeout: Duration) -> anyhow::Result<Self> {
        ensure!(["http", "https"].contains(&url.scheme()), "--authority must be an http or https URL");
        let mut builder = reqwest::Client::builder().timeout(timeout).redirect(reqwest::redirect::Policy::none());
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        if host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback()) {
            builder = builder.no_proxy();
        }
        if url.scheme() == "http" {
            builder = builder.tls_certs_only([]);
        }
        Ok(Self { url, http: builder.build()?, trusted: read_authorities(ca_path)? })
    }

    pub async fn request_token(&self, digest: Hash) -> anyhow::Result<Vec<u8>> {
        let request = TokenRequest::new(digest, rand::random());
        let fetch_token = async {
            let post = self.http.post(self.url.clone()).header("content-type", "application/timestamp-query");
            let mut response = post.body(request.encode_request()).send().await.map_err(reqwest::Error::without_url)?;
            ensure!(response.status().is_success(), "it answers with status {}", response.status());
            let mut bytes = Vec::new();
            while let Some(chunk) = response.chunk().await.map_err(reqwest::Error::without_url)? {
                bytes.extend_from_slice(&chunk);
                ensure!(bytes.len() <= MAX_RESPONSE_BYTES, "its response exceeds {MAX_RESPONSE_BYTES} bytes");
            }
            request.accept_response(&bytes, &self.trusted)
        };
        // The rest of the URL can hold a password.
        let origin = self.url.origin().ascii_serialization();
        fetch_token.await.with_context(|| format!("no timestamp from the authority at {origin}"))
    }
}
