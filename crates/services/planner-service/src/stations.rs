//! Gives each station its schedule, and reduces a plan to what the stations hold.

use crate::requests::StationRefusals;
use crate::settlement::PlanEdit;
use crate::truncate_text;
use anyhow::{Context, ensure};
use futures::future::join_all;
use orbital_config::{BookingEndpoint, read_token_file};
use orbital_contact_plan::{
    ContactPlan, MAX_SCHEDULE_BYTES, NoticeSummary, Pass, PassBooking, ScheduleId, ScheduleRequest, ScheduleResponse,
    StationPass, StationRefusal, UtcScale,
};
use orbital_protocol::{MissionTime, Registry, escape_text};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// For this long, a station that asks for it with `Retry-After` gets the same schedule again. A later cycle would omit the
/// passes that it has booked so far, and so cancel them.
const CONTINUATION_TIMEOUT: Duration = Duration::from_secs(180);
/// A station that asks for a longer delay counts as unreachable.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// An unchanged schedule is sent again this often, so that a station can withdraw a pass.
const REPEAT_INTERVAL_MS: u64 = 10 * 60_000;
/// The service asks a station again this long after its first refusal, unless an operator's request was refused.
const REFUSAL_RETRY_INTERVAL_MS: u64 = 15 * 60_000;
/// A refusal can change the schedules of other stations, which then need another request.
const MAX_ROUND_COUNT: usize = 4;
const MAX_ERROR_BYTES: usize = 100;

/// The values that all requests of one cycle share.
#[derive(Clone, Copy)]
pub(crate) struct RequestScope {
    pub now: MissionTime,
    pub term: u64,
    /// The end of the lead time, or the start of an earlier pass that an operator has requested.
    pub first_start: MissionTime,
    /// When a request has reached its station at the latest.
    pub arrival_time: MissionTime,
}

struct DueRequest {
    schedule: ScheduleId,
    scope: RequestScope,
    passes: Vec<PassBooking>,
}

pub(crate) struct Stations {
    http: reqwest::Client,
    utc: UtcScale,
    endpoints: BTreeMap<ScheduleId, BookingEndpoint>,
    /// Per schedule, the last request that succeeded, or the cause of the last failure.
    results: BTreeMap<ScheduleId, Result<(RequestScope, Vec<PassBooking>), String>>,
    pub refusals: StationRefusals,
    /// They say which site serves each requested pass.
    pub opportunities: ContactPlan,
}

/// The passes of a [`ScheduleResponse`], each with its reason.
struct Objections {
    refused: BTreeMap<PassBooking, String>,
    retained: BTreeMap<PassBooking, String>,
}

/// Fails for the `endpoints` with which the service does not start.
pub fn parse_endpoint_urls(endpoints: &BTreeMap<ScheduleId, BookingEndpoint>) -> anyhow::Result<Vec<reqwest::Url>> {
    let parse_endpoint = |(schedule, endpoint): (_, &BookingEndpoint)| {
        parse_url(endpoint).with_context(|| format!("endpoints.{schedule}.url is `{}`", endpoint.url))
    };
    endpoints.iter().map(parse_endpoint).collect()
}

impl Stations {
    pub fn new(endpoints: BTreeMap<ScheduleId, BookingEndpoint>, utc: UtcScale) -> anyhow::Result<Self> {
        let needs_certificates = parse_endpoint_urls(&endpoints)?.iter().any(|url| url.scheme() == "https");
        let mut builder =
            reqwest::Client::builder().timeout(REQUEST_TIMEOUT).redirect(reqwest::redirect::Policy::none());
        if !needs_certificates {
            builder = builder.tls_certs_only([]);
        }
        Ok(Self {
            http: builder.no_proxy().build()?,
            utc,
            endpoints,
            results: BTreeMap::new(),
            refusals: BTreeMap::new(),
            opportunities: ContactPlan::default(),
        })
    }

    /// Returns whether the last request for the schedule of `pass` failed.
    pub fn is_unreachable(&self, pass: &Pass) -> bool {
        matches!(self.results.get(&ScheduleId::from_peer(pass.peer)), Some(Err(_)))
    }

    pub fn list_errors(&self) -> Vec<(ScheduleId, String)> {
        self.results.iter().filter_map(|(schedule, result)| Some((*schedule, result.as_ref().err()?.clone()))).collect()
    }

    /// Forgets all refusals of a schedule together, so that the next search has all its opportunities again.
    pub fn expire_refusals(&mut self, now: MissionTime, notices: &NoticeSummary) {
        let is_requested = |pass: &Pass| notices.find_request(pass).is_some();
        let is_old = |time: &MissionTime| now.get_ms_since(*time) >= REFUSAL_RETRY_INTERVAL_MS;
        let old_refusals = self.refusals.iter().filter(|(pass, (time, _))| is_old(time) && !is_requested(pass));
        let schedules = BTreeSet::from_iter(old_refusals.map(|(pass, _)| ScheduleId::from_peer(pass.peer)));
        self.refusals.retain(|pass, _| {
            pass.end > now && (is_requested(pass) || !schedules.contains(&ScheduleId::from_peer(pass.peer)))
        });
    }

    /// Afterwards, every booking of `edit` has been accepted. The service's own cancellation holds unless its station has
    /// refused it, because a later request repeats it. Every pass that a station retains is in the target. `record_progress` is
    /// called whenever a station continues.
    pub async fn negotiate_edit(
        &mut self,
        edit: &mut PlanEdit<'_>,
        scope: RequestScope,
        registry: &Registry,
        record_progress: &(dyn Fn() + Sync),
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + CONTINUATION_TIMEOUT;
        let mut retained_bookings = BTreeSet::new();
        let mut failed_schedules = BTreeSet::new();
        let mut refused_passes = BTreeSet::new();
        for _ in 0..=MAX_ROUND_COUNT {
            let mut requests = self.list_due_requests(edit, scope);
            requests.retain(|request| !failed_schedules.contains(&request.schedule));
            if requests.is_empty() {
                return Ok(());
            }
            let responses =
                join_all(requests.iter().map(|request| self.send_schedule(request, deadline, record_progress))).await;
            for (DueRequest { schedule, scope, passes }, response) in requests.into_iter().zip(responses) {
                match response {
                    Ok(Objections { refused, mut retained }) => {
                        retained.retain(|booking, _| booking.validate_fields(registry, scope.now).is_ok());
                        refused_passes.extend(refused.keys().map(|booking| booking.pass));
                        retained_bookings.extend(retained.keys().copied());
                        self.record_refusals(refused.into_iter().chain(retained), scope.now);
                        self.results.insert(schedule, Ok((scope, passes)));
                    }
                    Err(error) => {
                        tracing::warn!(%schedule, "cannot send the schedule: {error:#}");
                        failed_schedules.insert(schedule);
                        self.results
                            .insert(schedule, Err(truncate_text(&error.root_cause().to_string(), MAX_ERROR_BYTES)));
                    }
                }
            }
            edit.revert_bookings(|pass| refused_passes.contains(pass) || self.is_unreachable(pass));
            // An operator takes `cancelled` for the station's answer.
            let requested = edit.requested_cancellations.clone();
            edit.revert_cancellations(|pass| requested.contains(pass) && self.is_unreachable(pass));
            edit.remove_passes(&refused_passes);
            edit.insert_retained_passes(&retained_bookings, scope.first_start);
        }
        anyhow::bail!("the stations have not agreed on a schedule in {MAX_ROUND_COUNT} rounds")
    }

    fn record_refusals(&mut self, refusals: impl Iterator<Item = (PassBooking, String)>, now: MissionTime) {
        for (PassBooking { pass, .. }, reason) in refusals {
            let start = self.utc.format_time(pass.start);
            tracing::warn!(satellite = %pass.satellite, peer = %pass.peer, start, reason, "a station refused a change");
            self.refusals.insert(pass, (now, reason));
        }
    }

    fn list_due_requests(&self, edit: &PlanEdit<'_>, scope: RequestScope) -> Vec<DueRequest> {
        let bookings = edit.target.list_bookings();
        let create_request = |&schedule: &ScheduleId| {
            let select_passes = |bookings: &[PassBooking], first_start| {
                let is_selected = |booking: &PassBooking| {
                    ScheduleId::from_peer(booking.pass.peer) == schedule && booking.pass.start >= first_start
                };
                Vec::from_iter(bookings.iter().copied().filter(is_selected))
            };
            let create_from = |first_start| {
                let passes = select_passes(&bookings, first_start);
                Some(DueRequest { schedule, scope: RequestScope { first_start, ..scope }, passes })
            };
            // A station may have accepted a change that was never logged, and whose pass is within the lead time by now.
            let min_start = scope.arrival_time.min(scope.first_start);
            let last_result = self.results.get(&schedule).and_then(|result| result.as_ref().ok());
            let Some((last, sent)) = last_result.filter(|(last, _)| last.term == scope.term) else {
                return create_from(min_start);
            };
            let compared_start = last.first_start.max(min_start);
            let [sent, planned] = [sent, &bookings].map(|passes| select_passes(passes, compared_start));
            let is_imminent = |booking: &&PassBooking| booking.pass.start < scope.first_start;
            if sent.iter().filter(is_imminent).ne(planned.iter().filter(is_imminent)) {
                return create_from(min_start);
            }
            let is_due = sent != planned
                // The last request has left out the passes in between, so the station may hold one that is now cancelled.
                || scope.first_start < last.first_start
                || scope.now.get_ms_since(last.now) >= REPEAT_INTERVAL_MS;
            if is_due { create_from(scope.first_start) } else { None }
        };
        self.endpoints.keys().filter_map(create_request).collect()
    }

    async fn send_schedule(
        &self,
        &DueRequest { schedule, scope, ref passes }: &DueRequest,
        deadline: Instant,
        record_progress: &(dyn Fn() + Sync),
    ) -> anyhow::Result<Objections> {
        let endpoint = &self.endpoints[&schedule];
        let convert_booking = |booking: &PassBooking| StationPass {
            site: self.opportunities.get_sites().find_site(&booking.pass).map(|site| site.name.clone()),
            ..StationPass::from_booking(*booking, self.utc)
        };
        let body = ScheduleRequest {
            term: scope.term,
            from_utc: self.utc.format_time(scope.first_start),
            passes: passes.iter().map(convert_booking).collect(),
        };
        let token = read_token_file(&endpoint.token_file).map_err(|error| anyhow::anyhow!("token_file: {error}"))?;
        let mut response = loop {
            let request = self.http.put(&endpoint.url).bearer_auth(&token).header("content-type", "application/json");
            let response = request.body(serde_json::to_vec(&body)?).send().await?;
            match find_retry_delay(&response).filter(|delay| Instant::now() + *delay < deadline) {
                Some(delay) => tokio::time::sleep(delay).await,
                None => break response,
            }
            record_progress();
        };
        let mut bytes = Vec::new();
        while let Some(chunk) = response.chunk().await? {
            ensure!(bytes.len() + chunk.len() <= MAX_SCHEDULE_BYTES, "the response exceeds {MAX_SCHEDULE_BYTES} bytes");
            bytes.extend(chunk);
        }
        let status = response.status();
        ensure!(status.is_success(), "HTTP status {status}: {}", sanitize_text(&String::from_utf8_lossy(&bytes)));
        let ScheduleResponse { refused, retained } =
            serde_json::from_slice(&bytes).map_err(|error| anyhow::anyhow!("invalid response: {error}"))?;
        Ok(Objections {
            refused: self.parse_refusals(schedule, refused)?,
            retained: self.parse_refusals(schedule, retained)?,
        })
    }

    /// A station has a say only in the passes of its own schedule.
    fn parse_refusals(
        &self,
        schedule: ScheduleId,
        refusals: Vec<StationRefusal>,
    ) -> anyhow::Result<BTreeMap<PassBooking, String>> {
        let mut reasons = BTreeMap::new();
        for StationRefusal { pass, reason } in refusals {
            let booking = pass.to_booking(self.utc).map_err(anyhow::Error::msg)?;
            if ScheduleId::from_peer(booking.pass.peer) == schedule {
                reasons.insert(booking, sanitize_text(&reason));
            }
        }
        Ok(reasons)
    }
}

fn find_retry_delay(response: &reqwest::Response) -> Option<Duration> {
    let seconds: u64 = response.headers().get(reqwest::header::RETRY_AFTER)?.to_str().ok()?.parse().ok()?;
    let delay = Duration::from_secs(seconds.max(1));
    (response.status() == reqwest::StatusCode::SERVICE_UNAVAILABLE && delay <= MAX_RETRY_DELAY).then_some(delay)
}

fn sanitize_text(text: &str) -> String {
    escape_text(&truncate_text(text.trim(), MAX_ERROR_BYTES))
}

fn parse_url(endpoint: &BookingEndpoint) -> anyhow::Result<reqwest::Url> {
    let url = reqwest::Url::parse(&endpoint.url)?;
    let address = url.host_str().and_then(|host| host.trim_matches(['[', ']']).parse::<IpAddr>().ok());
    let allows_plain_http = endpoint.allows_plain_http || address.is_some_and(|address| address.is_loopback());
    ensure!(
        url.scheme() == "https" || (url.scheme() == "http" && allows_plain_http),
        "expected https://, or http:// with a loopback address"
    );
    Ok(url)
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::http::StatusCode;
    use orbital_fixtures::TestFleet;
    use orbital_protocol::{FleetSpec, NodeId};
    use serde_json::{Value, json};

    const UTC: UtcScale = UtcScale::new(1_893_456_000_000);
    const SCOPE: RequestScope = RequestScope {
        now: MissionTime::ZERO,
        term: 1,
        first_start: MissionTime(900_000),
        arrival_time: MissionTime(30_000),
    };

    fn create_booking(start_s: u64, center: u16) -> PassBooking {
        let start = MissionTime::from_seconds(start_s);
        let pass = Pass { start, end: start.add_ms(480_000), satellite: NodeId(1), peer: NodeId(center) };
        PassBooking { pass, bytes_per_s: 2000 }
    }

    fn list_objections(bookings: &[PassBooking]) -> Value {
        let create_refusal = |booking: &PassBooking| StationRefusal {
            pass: StationPass::from_booking(*booking, UTC),
            reason: "no".into(),
        };
        json!(Vec::from_iter(bookings.iter().map(create_refusal)))
    }

    async fn start_station(router: axum::Router) -> (Stations, tempfile::NamedTempFile) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let token_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&token_file, "0123456789abcdef0123456789abcdef").unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        let endpoint = BookingEndpoint { url, token_file: token_file.path().into(), allows_plain_http: false };
        tokio::spawn(axum::serve(listener, router).into_future());
        (Stations::new([(ScheduleId::Station(NodeId(1001)), endpoint)].into(), UTC).unwrap(), token_file)
    }

    async fn negotiate_edit(stations: &mut Stations, edit: &mut PlanEdit<'_>) {
        let registry = TestFleet::create_stand_in(&FleetSpec::new(4, 2)).genesis.registry;
        stations.negotiate_edit(edit, SCOPE, &registry, &|| {}).await.unwrap();
    }

    #[tokio::test]
    async fn keep_bookings_of_station_that_needs_several_requests() {
        let request_count = std::sync::Arc::new(std::sync::atomic::AtomicU32::new(0));
        let send_answer = async move |_: String| {
            let is_complete = request_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed) > 0;
            let status = if is_complete { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
            (status, [("retry-after", "1")], "{}")
        };
        let (mut stations, _token_file) = start_station(axum::Router::new().fallback(send_answer)).await;
        let (current, target) = (ContactPlan::default(), ContactPlan::from_bookings([create_booking(5000, 1001)]));
        let mut edit = PlanEdit::new(&current, target.clone(), Default::default(), 60_000);
        negotiate_edit(&mut stations, &mut edit).await;
        assert_eq!((edit.target, stations.list_errors()), (target, Vec::new()));
    }

    #[tokio::test]
    async fn keep_pass_whose_requested_cancellation_has_no_answer() {
        let router = axum::Router::new().fallback(async |_: String| StatusCode::SERVICE_UNAVAILABLE);
        let (mut stations, _token_file) = start_station(router).await;
        let bookings = [5000, 9000].map(|start_s| create_booking(start_s, 1001));
        let current = ContactPlan::from_bookings(bookings);
        let mut edit = PlanEdit::new(&current, ContactPlan::default(), Default::default(), 60_000);
        edit.requested_cancellations.insert(bookings[0].pass);
        negotiate_edit(&mut stations, &mut edit).await;
        assert_eq!(edit.target.list_bookings(), bookings[..1]);
    }

    /// Returns the passes that remain of `plan` if station 1001 gives `answer` to every request.
    async fn negotiate_plan(plan: &[PassBooking], answer: Value) -> (Vec<PassBooking>, Stations) {
        let router = axum::Router::new().fallback(async move |_: String| answer.to_string());
        let (mut stations, _token_file) = start_station(router).await;
        let current = &ContactPlan::from_bookings(plan.iter().copied());
        let mut edit = PlanEdit::new(current, current.clone(), Default::default(), 60_000);
        negotiate_edit(&mut stations, &mut edit).await;
        assert_eq!(stations.list_errors(), []);
        (edit.target.list_bookings(), stations)
    }

    #[tokio::test]
    async fn read_null_and_absent_lists_as_empty() {
        let plan = [create_booking(5000, 1001)];
        assert_eq!(negotiate_plan(&plan, json!({"refused": null})).await.0, plan);
    }

    #[tokio::test]
    async fn remove_withdrawn_passes_of_own_station_also_within_lead_time() {
        let plan = [create_booking(100, 1001), create_booking(5000, 1001), create_booking(9000, 1002)];
        let answer = json!({"refused": list_objections(&plan), "retained": []});
        assert_eq!(negotiate_plan(&plan, answer).await.0, plan[2..]);
    }

    #[tokio::test]
    async fn restore_retained_pass_that_has_left_the_plan() {
        let [retained, conflicting, other] =
            [(5000, 1001), (5100, 1002), (9000, 1002)].map(|(start_s, center)| create_booking(start_s, center));
        let answer = json!({"refused": [], "retained": list_objections(&[retained])});
        assert_eq!(negotiate_plan(&[conflicting, other], answer).await.0, [retained, other]);
    }

    /// Returns the `from_utc` of each request that is due for `plan`.
    fn list_first_starts(stations: &Stations, plan: &[PassBooking], scope: RequestScope) -> Vec<MissionTime> {
        let current = &ContactPlan::from_bookings(plan.iter().copied());
        let requests =
            stations.list_due_requests(&PlanEdit::new(current, current.clone(), Default::default(), 60_000), scope);
        requests.iter().map(|request| request.scope.first_start).collect()
    }

    #[tokio::test]
    async fn send_schedule_after_cancellation_within_lead_time() {
        let plan = [create_booking(600, 1001)];
        let (_, mut stations) = negotiate_plan(&plan, json!({})).await;
        stations.results.values_mut().for_each(|result| *result = Ok((SCOPE, Vec::new())));
        assert_eq!(list_first_starts(&stations, &plan, SCOPE), []);
        let first_start = plan[0].pass.start;
        assert_eq!(list_first_starts(&stations, &[], RequestScope { first_start, ..SCOPE }), [first_start]);
    }

    #[tokio::test]
    async fn send_passes_within_lead_time_if_station_may_differ_from_plan() {
        let plan = [create_booking(600, 1001)];
        let (_, mut stations) = negotiate_plan(&plan, json!({})).await;
        let later = RequestScope { now: MissionTime(REPEAT_INTERVAL_MS), ..SCOPE };
        assert_eq!(list_first_starts(&stations, &plan, later), [SCOPE.first_start]);
        // A takeover, a change that was not logged, and a request without an answer.
        assert_eq!(list_first_starts(&stations, &plan, RequestScope { term: 2, ..SCOPE }), [SCOPE.arrival_time]);
        assert_eq!(list_first_starts(&stations, &[], SCOPE), [SCOPE.arrival_time]);
        stations.results.values_mut().for_each(|result| *result = Err("timeout".into()));
        assert_eq!(list_first_starts(&stations, &plan, SCOPE), [SCOPE.arrival_time]);
    }

    #[tokio::test]
    async fn ask_again_for_refused_pass() {
        let plan = [create_booking(500_000, 1001)];
        let (_, mut stations) = negotiate_plan(&plan, json!({"refused": list_objections(&plan), "retained": []})).await;
        for (now_ms, expected_count) in [(REFUSAL_RETRY_INTERVAL_MS - 1, 1), (REFUSAL_RETRY_INTERVAL_MS, 0)] {
            stations.expire_refusals(MissionTime(now_ms), &NoticeSummary::default());
            assert_eq!(stations.refusals.len(), expected_count);
        }
    }

    #[test]
    fn require_tls_beyond_loopback() {
        for (url, allows_plain_http, is_valid) in [
            ("https://station.invalid/schedule", false, true),
            ("http://127.0.0.1:8000/", false, true),
            ("http://[::1]:8000/", false, true),
            ("http://station.invalid/", false, false),
            ("http://station.invalid/", true, true),
            ("station.invalid", true, false),
        ] {
            let endpoint = BookingEndpoint { url: url.to_owned(), token_file: "token".into(), allows_plain_http };
            assert_eq!(parse_url(&endpoint).is_ok(), is_valid, "{url}");
        }
    }
}
