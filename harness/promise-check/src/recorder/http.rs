//! Reads, searches and subscribes through `orbital serve`.

use super::{POLL_INTERVAL, Recorder, load::Sample};
use crate::record::{Answer, Event, Location, SearchPage};
use anyhow::Context;
use orbital_contact_plan::Pass;
use orbital_protocol::{AccessToken, EntryProof, Hash, LogId, NodeId};
use serde::{Deserialize, de::DeserializeOwned};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const STREAM_DURATION: Duration = Duration::from_secs(7);
const BOOKING_INTERVAL: Duration = Duration::from_secs(3);
const BOOKING_HORIZON_MS: u64 = 6 * 3_600_000;
const TOKEN_VALIDITY: Duration = Duration::from_secs(12 * 3600);

pub(super) struct HttpReader {
    client: reqwest::Client,
    center: NodeId,
    base_url: String,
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
    items: Vec<ListedEntry>,
    is_complete: bool,
}

#[derive(Deserialize)]
struct StreamError {
    unreadable_range: UnreadableRange,
}

#[derive(Deserialize)]
struct UnreadableRange {
    position: String,
    end_index: u64,
    next_cursor: String,
}

#[derive(Deserialize)]
struct ListedEntry {
    position: String,
}

#[derive(Deserialize)]
struct BookingResponse {
    items: Vec<ListedBooking>,
}

#[derive(Deserialize)]
struct ListedBooking {
    #[serde(flatten)]
    pass: Pass,
    state: String,
}

fn parse_position(center: NodeId, position: &str) -> anyhow::Result<Location> {
    let (epoch, index) = position.split_once(':').with_context(|| format!("invalid position {position}"))?;
    Ok(Location { log: LogId { center, epoch: epoch.parse()? }, index: index.parse()? })
}

impl HttpReader {
    pub fn new(recorder: &Recorder, address: SocketAddr) -> anyhow::Result<Self> {
        let keys = recorder.read_keys("auditor")?;
        let principal = recorder.create_client("auditor")?.get_principal()?;
        let expiry_unix_s = (orbital_config::get_unix_time() + TOKEN_VALIDITY).as_secs();
        let center = recorder.options.center;
        Ok(Self {
            client: reqwest::Client::builder().no_proxy().timeout(REQUEST_TIMEOUT).build()?,
            center,
            base_url: format!("http://{address}/v1"),
            token: AccessToken::create(recorder.session.get_context(), &keys, principal, expiry_unix_s)
                .expect("the key is in memory")
                .to_string(),
        })
    }

    fn create_request(&self, path: &str) -> reqwest::RequestBuilder {
        self.client.get(format!("{}/{path}", self.base_url)).bearer_auth(&self.token)
    }

    async fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        let body = self.create_request(path).send().await?.text().await?;
        serde_json::from_str(&body).with_context(|| format!("unexpected response {body}"))
    }

    pub async fn read_entry(&self, sample: &Sample) -> Answer {
        let Location { log, index } = sample.location;
        let path = format!("centers/{}/entries/{}:{index}?leaf_hash={}", log.center, log.epoch, sample.leaf_hash);
        match self.fetch_json(&path).await {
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

    pub async fn search_digest(&self, center: NodeId, digest: Hash) -> anyhow::Result<SearchPage> {
        let SearchResponse { items, is_complete } =
            self.fetch_json(&format!("centers/{center}/entries?packet_digest={digest}")).await?;
        let matches = items.iter().map(|item| parse_position(center, &item.position)).collect::<Result<_, _>>()?;
        Ok(SearchPage { matches, is_complete })
    }

    pub async fn record_bookings(self: Arc<Self>, recorder: Arc<Recorder>) {
        loop {
            let path = format!("bookings?to_ms={}", recorder.clock.get_time().add_ms(BOOKING_HORIZON_MS).0);
            if let Ok(BookingResponse { items }) = self.fetch_json(&path).await {
                let booked = items.into_iter().filter(|item| item.state == "booked");
                recorder.write_event(Event::Bookings(booked.map(|item| item.pass).collect()));
            }
            tokio::time::sleep(BOOKING_INTERVAL).await;
        }
    }

    /// Follows the center's command entries. Each stream ends after `STREAM_DURATION`, so that resumption is tested.
    pub async fn follow_commands(self: Arc<Self>, recorder: Arc<Recorder>) {
        let mut last_event_id = None;
        loop {
            // The checker reports any entry that an error has cost.
            let _ = self.record_stream(&recorder, &mut last_event_id).await;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn record_stream(&self, recorder: &Recorder, last_event_id: &mut Option<String>) -> anyhow::Result<()> {
        let mut request =
            self.create_request(&format!("centers/{}/events?kind=command", self.center)).timeout(STREAM_DURATION);
        if let Some(id) = last_event_id {
            request = request.header("Last-Event-ID", id.as_str());
        }
        let mut response = request.send().await?;
        let mut buffer = Vec::new();
        while let Some(chunk) = response.chunk().await? {
            buffer.extend(chunk);
            while let Some(length) = buffer.windows(2).position(|pair| pair == b"\n\n") {
                let text = String::from_utf8(buffer.drain(..length + 2).collect())?;
                let find_field = |prefix| text.lines().find_map(|line| line.strip_prefix(prefix)).map(str::trim);
                match (find_field("event:"), find_field("data:")) {
                    (Some("entry"), Some(data)) => {
                        let ListedEntry { position } = serde_json::from_str(data)?;
                        recorder.write_event(Event::Streamed(parse_position(self.center, &position)?));
                    }
                    (Some("orphaned"), Some(data)) => {
                        recorder.write_event(Event::StreamRewound(parse_position(
                            self.center,
                            serde_json::from_str(data)?,
                        )?));
                    }
                    (Some("error"), Some(data)) => {
                        let StreamError { unreadable_range: range } = serde_json::from_str(data)?;
                        let start = parse_position(self.center, &range.position)?;
                        recorder.write_event(Event::StreamUnreadable { start, end_index: range.end_index });
                        *last_event_id = Some(range.next_cursor);
                    }
                    _ => {}
                }
                *last_event_id = find_field("id:").map(str::to_owned).or(last_event_id.take());
            }
        }
        Ok(())
    }
}
