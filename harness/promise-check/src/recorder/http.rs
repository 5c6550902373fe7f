//! Reads and searches through `orbital serve`.

use super::{Recorder, load::Sample};
use crate::record::{Answer, Location, SearchPage};
use anyhow::Context;
use orbital_protocol::{AccessToken, EntryProof, Hash, LogId, NodeId};
use serde::{Deserialize, de::DeserializeOwned};
use std::net::SocketAddr;
use std::time::Duration;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const TOKEN_VALIDITY: Duration = Duration::from_secs(12 * 3600);

pub(super) struct HttpReader {
    client: reqwest::Client,
    center: NodeId,
    entries_url: String,
    token: String,
}

#[derive(Deserialize)]
struct EntryResponse {
    proof: Option<Box<EntryProof>>,
    code: Option<String>,
    message: Option<String>,
}

#[derive(Deserialize)]
struct SearchResponse {
    items: Vec<SearchItem>,
    is_complete: bool,
}

#[derive(Deserialize)]
struct SearchItem {
    position: String,
}

impl HttpReader {
    pub fn new(recorder: &Recorder, address: SocketAddr) -> anyhow::Result<Self> {
        let (keys, principal) = (recorder.read_keys("auditor")?, recorder.create_client("auditor")?.get_principal()?);
        let expiry_unix_s = (orbital_config::get_unix_time() + TOKEN_VALIDITY).as_secs();
        let center = recorder.options.center;
        Ok(Self {
            client: reqwest::Client::builder().no_proxy().timeout(REQUEST_TIMEOUT).build()?,
            center,
            entries_url: format!("http://{address}/v1/centers/{center}/entries"),
            token: AccessToken::create(recorder.session.get_context(), &keys, principal, expiry_unix_s).to_string(),
        })
    }

    async fn fetch_json<T: DeserializeOwned>(&self, url_suffix: &str) -> anyhow::Result<T> {
        let request = self.client.get(format!("{}{url_suffix}", self.entries_url)).bearer_auth(&self.token);
        let body = request.send().await?.text().await?;
        serde_json::from_str(&body).with_context(|| format!("unexpected response {body}"))
    }

    pub async fn read_entry(&self, sample: &Sample) -> Answer {
        let Location { log, index } = sample.location;
        match self.fetch_json(&format!("/{}:{index}?leaf_hash={}", log.epoch, sample.leaf_hash)).await {
            Ok(EntryResponse { proof: Some(proof), .. }) => Answer::Proof(proof),
            Ok(EntryResponse { code, message, .. }) => match code.as_deref() {
                Some("not-found") => Answer::Absent,
                Some("orphaned") => Answer::Orphaned,
                Some("unavailable") => Answer::Unavailable,
                _ => Answer::Error(format!("{code:?}: {message:?}")),
            },
            Err(error) => Answer::Error(format!("{error:#}")),
        }
    }

    pub async fn search_digest(&self, digest: Hash) -> anyhow::Result<SearchPage> {
        let SearchResponse { items, is_complete } = self.fetch_json(&format!("?packet_digest={digest}")).await?;
        let parse_position = |SearchItem { position }| {
            let (epoch, index) = position.split_once(':').with_context(|| format!("invalid position {position}"))?;
            anyhow::Ok(Location { log: LogId { center: self.center, epoch: epoch.parse()? }, index: index.parse()? })
        };
        Ok(SearchPage { matches: items.into_iter().map(parse_position).collect::<Result<_, _>>()?, is_complete })
    }
}
