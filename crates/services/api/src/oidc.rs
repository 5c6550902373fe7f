//! Admits readers by the ID tokens of an OpenID Connect provider. No such token can sign or submit anything.

use crate::error::{ApiError, ApiResult};
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{AlgorithmFamily, DecodingKey, Validation};
use parking_lot::Mutex;
use reqwest::{RequestBuilder, Url};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_RESPONSE_BYTES: usize = 1 << 20;
const KEY_REFRESH_INTERVAL: Duration = Duration::from_secs(600);
/// For how long the keys outlast an outage of the provider.
const MAX_KEY_AGE: Duration = Duration::from_secs(3600);
/// Anyone can present a token with an unknown key, or a code, so both cause only a bounded load on the provider.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_LOGIN_COUNT: usize = 8;

#[derive(Clone)]
pub struct OidcOptions {
    pub issuer: String,
    pub client_id: String,
    pub client_secret: Option<String>,
    /// Pairs of a claim and a value, of which a token must have one. A provider also signs for people outside the team.
    pub allowed_claims: Vec<(String, String)>,
}

#[derive(Clone)]
pub(crate) struct OidcReader {
    pub name: String,
    pub expiry_unix_s: u64,
}

/// OpenID Connect Discovery 1.0, section 3.
#[derive(Deserialize)]
struct Metadata {
    issuer: String,
    authorization_endpoint: String,
    token_endpoint: String,
    jwks_uri: String,
    #[serde(default)]
    scopes_supported: Vec<String>,
    /// Empty means `client_secret_basic`.
    #[serde(default)]
    token_endpoint_auth_methods_supported: Vec<String>,
}

impl Metadata {
    /// Some providers send a claim only for the scope of its name.
    fn format_scope(&self, allowed_claims: &[(String, String)]) -> String {
        let mut scopes = vec!["openid", "email", "profile"];
        for (name, _) in allowed_claims {
            if self.scopes_supported.contains(name) && !scopes.contains(&name.as_str()) {
                scopes.push(name);
            }
        }
        scopes.join(" ")
    }
}

struct Discovery {
    metadata: Metadata,
    keys: Vec<(Option<String>, DecodingKey)>,
    fetch_time: Instant,
}

impl Discovery {
    fn list_keys<'a>(&'a self, key_id: Option<&'a str>) -> impl Iterator<Item = &'a DecodingKey> {
        self.keys.iter().filter(move |(id, _)| key_id.is_none() || id.as_deref() == key_id).map(|(_, key)| key)
    }
}

pub(crate) struct OidcProvider {
    options: OidcOptions,
    http: reqwest::Client,
    discovery: Mutex<Option<Arc<Discovery>>>,
    /// The time and the error of the last attempt.
    last_refresh: tokio::sync::Mutex<Option<(Instant, String)>>,
    login_permits: Semaphore,
}

impl OidcProvider {
    /// Sends no request, so the server also starts during an outage of the provider.
    pub fn new(options: OidcOptions) -> Result<Self, String> {
        let mut builder =
            reqwest::Client::builder().timeout(REQUEST_TIMEOUT).redirect(reqwest::redirect::Policy::none());
        if parse_url(&options.issuer)?.scheme() == "http" {
            builder = builder.tls_certs_only([]).no_proxy();
        }
        Ok(Self {
            options,
            http: builder.build().map_err(|error| error.to_string())?,
            discovery: Mutex::default(),
            last_refresh: Default::default(),
            login_permits: Semaphore::new(MAX_CONCURRENT_LOGIN_COUNT),
        })
    }

    pub fn get_client_id(&self) -> &str {
        &self.options.client_id
    }

    /// Also returns the scope to request there.
    pub async fn fetch_authorization_endpoint(&self) -> ApiResult<(String, String)> {
        let metadata = &self.get_discovery(|_| true).await?.metadata;
        Ok((metadata.authorization_endpoint.clone(), metadata.format_scope(&self.options.allowed_claims)))
    }

    /// Returns the ID token for an authorization `code` (RFC 6749, section 4.1.3, and RFC 7636).
    pub async fn redeem_code(&self, code: &str, code_verifier: &str, redirect_uri: &str) -> ApiResult<String> {
        let _permit =
            self.login_permits.try_acquire().map_err(|_| ApiError::from_temporary_failure("too many logins"))?;
        let fields = [("code", code), ("code_verifier", code_verifier), ("redirect_uri", redirect_uri)];
        let request = self.create_token_request(&self.get_discovery(|_| true).await?.metadata, fields);
        let answer: Value = fetch_json(request).await.map_err(convert_provider_error)?;
        let create_error = || {
            let description = answer.get("error_description").map_or(String::new(), |text| format!(", {text}"));
            ApiError::from_unauthorized(format!(
                "the OIDC provider refused the login: {}{description}",
                answer["error"]
            ))
        };
        answer["id_token"].as_str().map(String::from).ok_or_else(create_error)
    }

    /// RFC 6749, section 2.3: a request authenticates its client in only one way.
    fn create_token_request(&self, metadata: &Metadata, fields: [(&str, &str); 3]) -> RequestBuilder {
        let OidcOptions { client_id, client_secret, .. } = &self.options;
        let is_supported =
            |method: &str| metadata.token_endpoint_auth_methods_supported.iter().any(|name| name == method);
        let mut body = form_urlencoded::Serializer::new(String::new());
        body.append_pair("grant_type", "authorization_code").extend_pairs(fields);
        let mut request = self.http.post(&metadata.token_endpoint);
        match client_secret {
            Some(secret) if is_supported("client_secret_basic") || !is_supported("client_secret_post") => {
                let encode_text = |text: &str| String::from_iter(form_urlencoded::byte_serialize(text.as_bytes()));
                request = request.basic_auth(encode_text(client_id), Some(encode_text(secret)));
            }
            secret => {
                body.append_pair("client_id", client_id)
                    .extend_pairs(secret.iter().map(|secret| ("client_secret", secret)));
            }
        }
        request.header("content-type", "application/x-www-form-urlencoded").body(body.finish())
    }

    /// Follows OpenID Connect Core 1.0, section 3.1.3.7.
    pub async fn verify_token(&self, token: &str) -> ApiResult<OidcReader> {
        let create_error = |cause: String| ApiError::from_unauthorized(format!("the ID token is invalid: {cause}"));
        let header = jsonwebtoken::decode_header(token).map_err(|error| create_error(error.to_string()))?;
        let key_id = header.kid.as_deref();
        let discovery = self.get_discovery(|discovery| discovery.list_keys(key_id).next().is_some()).await?;
        let mut validation = Validation::new(header.alg);
        validation.set_required_spec_claims(&["iss", "sub", "aud", "exp"]);
        validation.set_issuer(&[&self.options.issuer]);
        validation.set_audience(&[&self.options.client_id]);
        validation.validate_nbf = true;
        let keys = discovery.list_keys(key_id).filter(|key| key.family().algorithms().contains(&header.alg));
        let claims = keys.map(|key| jsonwebtoken::decode::<Value>(token, key, &validation)).reduce(Result::or);
        let claims = claims.ok_or_else(|| create_error("the provider has no key for it".into()))?;
        let claims = claims.map_err(|error| create_error(error.to_string()))?.claims;
        if claims["azp"].as_str().is_some_and(|party| party != self.options.client_id) {
            return Err(create_error("it was issued to another client".into()));
        }
        let name = claims["email"].as_str().or(claims["sub"].as_str()).unwrap_or_default().to_owned();
        if !self.options.allowed_claims.iter().any(|(name, value)| has_claim(&claims, name, value)) {
            let is_own_address =
                |(claim, value): &(String, String)| claim == "email" && value.eq_ignore_ascii_case(&name);
            let cause = if self.options.allowed_claims.iter().any(is_own_address) {
                "is allowed, but the token's email_verified is not true"
            } else {
                "has none of the claims that --oidc-allow names"
            };
            return Err(ApiError::from_unauthorized(format!("{name} {cause}")));
        }
        Ok(OidcReader { name, expiry_unix_s: claims["exp"].as_f64().unwrap_or_default() as u64 })
    }

    /// Fetches the provider's metadata and keys again if they are old, or if `is_sufficient` does not hold.
    async fn get_discovery(&self, is_sufficient: impl Fn(&Discovery) -> bool) -> ApiResult<Arc<Discovery>> {
        let get_cached = |max_age| self.discovery.lock().clone().filter(|cached| cached.fetch_time.elapsed() < max_age);
        if let Some(cached) = get_cached(KEY_REFRESH_INTERVAL).filter(|cached| is_sufficient(cached)) {
            return Ok(cached);
        }
        let mut last_refresh = self.last_refresh.lock().await;
        if last_refresh.as_ref().is_none_or(|(time, _)| time.elapsed() >= MIN_REFRESH_INTERVAL) {
            // A caller that disconnects drops this future, and its attempt counts too.
            *last_refresh = Some((Instant::now(), "the last request was interrupted".into()));
            let result = self.fetch_discovery().await.map(|discovery| *self.discovery.lock() = Some(discovery.into()));
            *last_refresh = Some((Instant::now(), result.err().unwrap_or_default()));
        }
        let cause = last_refresh.as_ref().map(|(_, cause)| cause.clone()).unwrap_or_default();
        get_cached(MAX_KEY_AGE).ok_or_else(|| convert_provider_error(cause))
    }

    async fn fetch_discovery(&self) -> Result<Discovery, String> {
        let issuer = &self.options.issuer;
        let url = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
        let metadata: Metadata = fetch_json(self.http.get(url)).await?;
        if metadata.issuer != *issuer {
            return Err(format!("its issuer is `{}`, expected `{issuer}`", metadata.issuer));
        }
        parse_url(&metadata.authorization_endpoint).and(parse_url(&metadata.token_endpoint))?;
        let keys = decode_keys(&fetch_json(self.http.get(parse_url(&metadata.jwks_uri)?)).await?)?;
        Ok(Discovery { metadata, keys, fetch_time: Instant::now() })
    }
}

/// Fails for an error in JSON, which must not replace the known keys.
fn decode_keys(key_set: &Value) -> Result<Vec<(Option<String>, DecodingKey)>, String> {
    // A set may hold keys of unknown types. A published symmetric key would let anyone sign.
    let decode_key = |value: &Value| {
        let key = Jwk::deserialize(value).ok()?;
        let decoding_key = DecodingKey::from_jwk(&key).ok().filter(|key| key.family() != AlgorithmFamily::Hmac)?;
        Some((key.common.key_id, decoding_key))
    };
    let keys = key_set["keys"].as_array().ok_or_else(|| format!("its key set is {:.200}", key_set.to_string()))?;
    Ok(keys.iter().filter_map(decode_key).collect())
}

/// A claim may be a list, as that of groups is, and `name` a path such as `realm_access.roles`. Some providers let their
/// users enter any address.
fn has_claim(claims: &Value, name: &str, expected: &str) -> bool {
    let claim = claims.get(name).unwrap_or_else(|| name.split('.').fold(claims, |value, member| &value[member]));
    let values = claim.as_array().map_or(std::slice::from_ref(claim), Vec::as_slice);
    let is_expected = |value: &Value| match value {
        Value::String(text) if name == "email" => {
            text.eq_ignore_ascii_case(expected) && has_claim(claims, "email_verified", "true")
        }
        Value::String(text) => text == expected,
        Value::Bool(_) | Value::Number(_) => {
            name != "email" && expected.parse::<Value>().is_ok_and(|other| other == *value)
        }
        _ => false,
    };
    values.iter().any(is_expected)
}

fn parse_url(text: &str) -> Result<Url, String> {
    let is_loopback = |url: &Url| {
        let host = url.host_str().unwrap_or_default();
        host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|address: IpAddr| address.is_loopback())
    };
    let url =
        Url::parse(text).ok().filter(|url| url.scheme() == "https" || (url.scheme() == "http" && is_loopback(url)));
    url.ok_or_else(|| format!("`{text}` is not an https URL, or an http URL on loopback"))
}

async fn fetch_json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, String> {
    let mut response = request.send().await.map_err(|error| error.to_string())?;
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(|error| error.to_string())? {
        body.extend(chunk);
        if body.len() > MAX_RESPONSE_BYTES {
            return Err(format!("{} returns more than {MAX_RESPONSE_BYTES} bytes", response.url()));
        }
    }
    serde_json::from_slice(&body).map_err(|error| format!("{} returns {}: {error}", response.url(), response.status()))
}

fn convert_provider_error(cause: String) -> ApiError {
    ApiError::from_temporary_failure(format!("the OIDC provider is unavailable: {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_listed_claims_and_only_verified_addresses() {
        let mut claims = serde_json::json!({"groups": ["flight", "ground"], "email": "a@example.org"});
        assert!(has_claim(&claims, "groups", "ground") && !has_claim(&claims, "groups", "gro"));
        assert!(!has_claim(&claims, "email", "a@example.org") && !has_claim(&claims, "absent", "null"));
        claims["email_verified"] = true.into();
        assert!(has_claim(&claims, "email", "a@example.org"));
    }

    #[test]
    fn match_scalars_nested_claims_and_addresses_in_any_case() {
        let claims = serde_json::json!({
            "admin": true, "realm": {"roles": ["flight"]}, "a.b": 7, "email": "A@example.org", "email_verified": "true",
        });
        for (name, value) in [("admin", "true"), ("realm.roles", "flight"), ("a.b", "7"), ("email", "a@example.org")] {
            assert!(has_claim(&claims, name, value), "{name}");
        }
        assert!(!has_claim(&claims, "admin", "false") && !has_claim(&claims, "realm.roles.x", "flight"));
    }

    #[test]
    fn take_no_error_for_an_empty_key_set() {
        assert!(decode_keys(&serde_json::json!({"error": "unavailable"})).is_err());
        assert!(decode_keys(&serde_json::json!({"keys": []})).is_ok());
    }

    fn create_metadata(method: &str) -> Metadata {
        let url = "http://127.0.0.1:9";
        let metadata = serde_json::json!({
            "issuer": url, "authorization_endpoint": url, "token_endpoint": url, "jwks_uri": url,
            "scopes_supported": ["email", "groups"], "token_endpoint_auth_methods_supported": [method],
        });
        Metadata::deserialize(metadata).unwrap()
    }

    #[test]
    fn request_scope_of_each_allowed_claim_that_has_one() {
        let allowed_claims = ["groups", "groups", "email", "roles"].map(|name| (name.to_owned(), String::new()));
        assert_eq!(create_metadata("none").format_scope(&allowed_claims), "openid email profile groups");
    }

    #[test]
    fn authenticate_client_in_one_supported_way() {
        let issuer = "http://127.0.0.1:9".into();
        let options =
            OidcOptions { issuer, client_id: "a".into(), client_secret: Some("b".into()), allowed_claims: Vec::new() };
        let provider = OidcProvider::new(options).unwrap();
        for (method, is_in_body) in [("client_secret_basic", false), ("client_secret_post", true)] {
            let request = provider.create_token_request(&create_metadata(method), [("code", "c"); 3]).build().unwrap();
            let body = String::from_utf8_lossy(request.body().unwrap().as_bytes().unwrap());
            assert_eq!(
                (body.contains("client_"), request.headers().contains_key("authorization")),
                (is_in_body, !is_in_body)
            );
        }
    }

    #[test]
    fn accept_cleartext_provider_only_on_loopback() {
        assert!(["https://id.example", "http://127.0.0.1:9", "http://[::1]"].iter().all(|url| parse_url(url).is_ok()));
        assert!(["http://id.example", "javascript:0", "id.example"].iter().all(|url| parse_url(url).is_err()));
    }
}
