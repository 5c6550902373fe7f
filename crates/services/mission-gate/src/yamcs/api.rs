//! The calls of Yamcs's HTTP API, as `commands_service.proto` of release 5.12.8 defines them.

use super::YamcsConfig;
use anyhow::{Context, bail, ensure};
use base64::prelude::*;
use jiff::Timestamp;
use reqwest::{Method, StatusCode, Url};
use serde::Deserialize;
use serde_json::json;
use std::collections::BTreeMap;
use std::time::Duration;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: usize = 64 << 20;
const PAGE_LENGTH: usize = 500;
/// The first acknowledgment that a gate writes.
pub(super) const LOGGED_ACKNOWLEDGMENT: &str = "Orbital_Logged";

/// How far Yamcs has taken a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SendState {
    Queued,
    /// It has left its queue, and no link has confirmed it.
    Released,
    Sent {
        time_ms: i64,
    },
    /// Yamcs has rejected it, or a gate has taken it.
    Closed,
}

/// One command in the history. Times are Unix times on Yamcs's clock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct HistoryEntry {
    pub id: String,
    pub name: String,
    pub generation_ms: i64,
    pub state: SendState,
    pub username: Option<String>,
    pub comment: Option<String>,
    pub binary: Vec<u8>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct EntryJson {
    id: String,
    command_name: String,
    generation_time: String,
    #[serde(default)]
    attr: Vec<AttributeJson>,
}

#[derive(Deserialize)]
struct AttributeJson {
    name: String,
    #[serde(default)]
    value: ValueJson,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
struct ValueJson {
    /// A timestamp has it too.
    string_value: Option<String>,
    binary_value: Option<String>,
}

fn parse_time_ms(text: &str) -> anyhow::Result<i64> {
    Ok(text.parse::<Timestamp>().with_context(|| format!("{text:.40?} is not a time"))?.as_millisecond())
}

impl HistoryEntry {
    fn from_json(entry: EntryJson) -> anyhow::Result<Self> {
        let values = BTreeMap::from_iter(entry.attr.iter().map(|attribute| (&*attribute.name, &attribute.value)));
        let get_text = |name: &str| values.get(name)?.string_value.as_deref();
        let get_status = |acknowledgment: &str| get_text(&format!("{acknowledgment}_Status"));
        let generation_ms = parse_time_ms(&entry.generation_time)?;
        let has_failed = |acknowledgment| matches!(get_status(acknowledgment), Some("NOK" | "CANCELLED" | "TIMEOUT"));
        let state = if get_status(LOGGED_ACKNOWLEDGMENT).is_some() {
            SendState::Closed
        } else if get_status("Acknowledge_Sent") == Some("OK") {
            let time_ms = get_text("Acknowledge_Sent_Time").and_then(|text| parse_time_ms(text).ok());
            SendState::Sent { time_ms: time_ms.unwrap_or(generation_ms) }
        } else if ["Acknowledge_Queued", "Acknowledge_Released", "Acknowledge_Sent"].into_iter().any(has_failed) {
            SendState::Closed
        } else if get_status("Acknowledge_Released") == Some("OK") {
            SendState::Released
        } else if get_status("CommandComplete").is_some() {
            SendState::Closed
        } else {
            SendState::Queued
        };
        let binary = values.get("binary").and_then(|value| value.binary_value.as_deref()).unwrap_or_default();
        Ok(Self {
            generation_ms,
            state,
            username: get_text("username").map(str::to_owned),
            comment: get_text("comment").map(str::to_owned),
            binary: BASE64_STANDARD.decode(binary)?,
            id: entry.id,
            name: entry.command_name,
        })
    }
}

pub(super) fn parse_page(bytes: &[u8]) -> anyhow::Result<Vec<HistoryEntry>> {
    #[derive(Deserialize)]
    struct Page {
        commands: Option<Vec<EntryJson>>,
        /// Its name before Yamcs 5.10. Later releases send both.
        entry: Option<Vec<EntryJson>>,
    }
    let Page { commands, entry } = serde_json::from_slice(bytes)?;
    commands.or(entry).into_iter().flatten().map(HistoryEntry::from_json).collect()
}

pub(crate) struct YamcsApi {
    pub config: YamcsConfig,
    http: reqwest::Client,
    url: Url,
    credentials: Option<(String, String)>,
    access_token: tokio::sync::Mutex<Option<String>>,
}

impl YamcsApi {
    pub fn new(config: YamcsConfig) -> anyhow::Result<Self> {
        let url = config.parse_url().map_err(anyhow::Error::msg)?;
        let mut builder =
            reqwest::Client::builder().timeout(REQUEST_TIMEOUT).redirect(reqwest::redirect::Policy::none());
        if url.scheme() == "http" {
            builder = builder.tls_certs_only([]);
        }
        let read_credentials = |path: &std::path::Path| {
            let text = orbital_config::read_text(path)?;
            let pair = text.trim_end_matches(['\r', '\n']).split_once(':').filter(|_| text.trim().lines().count() == 1);
            let (user, password) =
                pair.with_context(|| format!("{} must have one line, USER:PASSWORD", path.display()))?;
            anyhow::Ok((user.to_owned(), password.to_owned()))
        };
        let credentials = config.credentials.as_deref().map(read_credentials).transpose()?;
        Ok(Self { config, http: builder.no_proxy().build()?, url, credentials, access_token: Default::default() })
    }

    /// Returns the time of the processor, on which the history's times are based.
    pub(super) async fn fetch_time_ms(&self) -> anyhow::Result<i64> {
        #[derive(Deserialize)]
        struct Processor {
            time: String,
        }
        let url = self.create_url(["processors", &self.config.instance, &self.config.processor]);
        let body = self.send_request(Method::GET, url, None).await?.context("it has no such instance or processor")?;
        parse_time_ms(&serde_json::from_slice::<Processor>(&body)?.time)
    }

    /// Lists the commands that were generated from `start_ms` on, some of them twice. Yamcs's continuation token would
    /// skip commands that differ only in their origin.
    pub(super) async fn list_commands(&self, mut start_ms: i64) -> anyhow::Result<Vec<HistoryEntry>> {
        let mut entries = Vec::new();
        loop {
            let mut url = self.create_url(["archive", &self.config.instance, "commands"]);
            let (start, limit) = (Timestamp::from_millisecond(start_ms)?.to_string(), PAGE_LENGTH.to_string());
            url.query_pairs_mut().extend_pairs([("order", "asc"), ("start", &start), ("limit", &limit)]);
            let page =
                parse_page(&self.send_request(Method::GET, url, None).await?.context("it has no such instance")?)?;
            let next_start_ms = page.get(PAGE_LENGTH - 1).map(|entry| entry.generation_ms.max(start_ms + 1));
            entries.extend(page);
            let Some(next_start_ms) = next_start_ms else { return Ok(entries) };
            start_ms = next_start_ms;
        }
    }

    pub(super) async fn fetch_command(&self, id: &str) -> anyhow::Result<Option<HistoryEntry>> {
        let url = self.create_url(["archive", &self.config.instance, "commands", id]);
        let body = self.send_request(Method::GET, url, None).await?;
        body.map(|body| HistoryEntry::from_json(serde_json::from_slice(&body)?)).transpose()
    }

    /// Yamcs takes only text values, and stores them in order.
    pub(super) async fn write_attributes(
        &self,
        id: &str,
        command_name: &str,
        attributes: &[(String, String)],
    ) -> anyhow::Result<()> {
        let segments = ["processors", &self.config.instance, &self.config.processor, "commandhistory"];
        let url = self.create_url(segments.into_iter().chain(command_name.split('/').skip(1)));
        let format_attribute =
            |(name, text): &_| json!({"name": name, "value": {"type": "STRING", "stringValue": text}});
        let body = json!({"id": id, "attributes": Vec::from_iter(attributes.iter().map(format_attribute))});
        self.send_request(Method::POST, url, Some(body))
            .await?
            .map(drop)
            .context("it has no such instance or processor")
    }

    fn create_url<'a>(&self, segments: impl IntoIterator<Item = &'a str>) -> Url {
        let mut url = self.url.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().push("api").extend(segments);
        url
    }

    /// Returns `None` for status 404.
    async fn send_request(
        &self,
        method: Method,
        url: Url,
        body: Option<serde_json::Value>,
    ) -> anyhow::Result<Option<Vec<u8>>> {
        let mut refused_token = None;
        loop {
            let mut request = self.http.request(method.clone(), url.clone());
            let token = self.get_access_token(refused_token.as_ref()).await?;
            if let Some(token) = &token {
                request = request.bearer_auth(token);
            }
            if let Some(body) = &body {
                request = request.header("content-type", "application/json").body(body.to_string());
            }
            match read_response(request).await? {
                (StatusCode::NOT_FOUND, _) => return Ok(None),
                (status, bytes) if status.is_success() => return Ok(Some(bytes)),
                (StatusCode::UNAUTHORIZED, _) if token.is_some() && refused_token.is_none() => refused_token = token,
                (StatusCode::UNAUTHORIZED, _) => bail!("it needs a user and a password; check yamcs.credentials"),
                (status, bytes) => {
                    bail!("status {status}: {:?}", String::from_utf8_lossy(&bytes[..bytes.len().min(300)]))
                }
            }
        }
    }

    /// Logs in unless it has another token than `refused_token`. With basic authentication, Yamcs would hash the password and
    /// log a line for each request.
    async fn get_access_token(&self, refused_token: Option<&String>) -> anyhow::Result<Option<String>> {
        #[derive(Deserialize)]
        struct Grant {
            access_token: String,
        }
        let Some((user, password)) = &self.credentials else { return Ok(None) };
        let mut token = self.access_token.lock().await;
        if token.is_none() || token.as_ref() == refused_token {
            let (mut url, mut form) = (self.url.clone(), self.url.clone());
            url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(["auth", "token"]);
            form.query_pairs_mut().clear().extend_pairs([
                ("grant_type", "password"),
                ("username", user),
                ("password", password),
            ]);
            let request = self.http.post(url).header("content-type", "application/x-www-form-urlencoded");
            let (status, bytes) = read_response(request.body(form.query().unwrap_or_default().to_owned())).await?;
            ensure!(status.is_success(), "the login of {user:?} has status {status}; check yamcs.credentials");
            *token = Some(serde_json::from_slice::<Grant>(&bytes)?.access_token);
        }
        Ok(token.clone())
    }
}

async fn read_response(request: reqwest::RequestBuilder) -> anyhow::Result<(StatusCode, Vec<u8>)> {
    let mut response = request.header("accept", "application/json").send().await?;
    let mut bytes = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        bytes.extend_from_slice(&chunk);
        ensure!(bytes.len() <= MAX_RESPONSE_BYTES, "its answer exceeds {MAX_RESPONSE_BYTES} bytes");
    }
    Ok((response.status(), bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_each_entry_once_under_either_field_name() {
        let entries = json!([{"id": "1", "commandName": "/a", "generationTime": "2031-05-04T12:00:00Z"}]);
        for page in
            [json!({"entry": entries}), json!({"commands": entries}), json!({"entry": entries, "commands": entries})]
        {
            assert_eq!(parse_page(page.to_string().as_bytes()).unwrap().len(), 1, "{page}");
        }
    }
}
