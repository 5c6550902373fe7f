//! What the notices in force amount to: outages, operators' requests and the state of the planner service.

use crate::marked_edits::list_marked_requests;
use crate::{
    ContactPlan, Heartbeat, MAX_NOTICE_PASS_COUNT, MissionTime, NodeId, NodePeriod, Notice, Pass, PassBooking,
    RequestRefusal,
};
use orbital_protocol::{PlanChangeSet, PrincipalId, Registry, Role};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// With more planners, a share has no room for the heartbeats of two instances beside their differences.
const MAX_SERVICE_PLANNER_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the planner service supports at most {MAX_SERVICE_PLANNER_COUNT} principals with the planner role, and planner_count \
     is {0}; its heartbeats and changes do not fit in a smaller share"
)]
pub struct PlannerCountError(usize);

#[derive(Clone, Debug, Default)]
pub struct NoticeSummary {
    /// Sorted. Those of one node do not overlap.
    pub outages: Vec<NodePeriod>,
    /// Likewise. `outages` covers each of these periods.
    pub maintenance: Vec<NodePeriod>,
    /// By their nodes. Those of one pair do not overlap.
    requests: BTreeMap<[NodeId; 2], Vec<BookingRequest>>,
    /// The bookings that a later one overlaps. If that one is not met, the plan still has their passes.
    replaced_requests: Vec<BookingRequest>,
    /// Those beyond the active instance's heartbeat.
    further_refusals: Vec<RequestRefusal>,
    pub service: ServiceStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BookingRequest {
    pub booking: PassBooking,
    pub is_cancellation: bool,
    /// Set for a cancellation that names exactly the pass of an earlier request to book.
    pub is_withdrawal: bool,
    /// False for a marked difference. Its `issued_at` is 0, so every notice replaces it.
    pub has_notice: bool,
    pub principal: PrincipalId,
    pub issued_at: MissionTime,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct ServiceStatus {
    pub state: ServiceState,
    /// The newest heartbeat of each instance that is alive. If `state` is active, the first one holds the lease.
    pub instances: Vec<Heartbeat>,
    /// The greatest term of any heartbeat, and its instance.
    #[serde(skip)]
    pub newest_claim: Option<(u64, String)>,
    /// When nodes discard the last of the heartbeats.
    #[serde(skip)]
    pub retained_until: MissionTime,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum ServiceState {
    /// No instance has run for some days.
    #[default]
    Unused,
    Active,
    /// No instance holds the lease.
    Down,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct BookingStatus {
    #[serde(flatten)]
    pub booking: PassBooking,
    pub state: BookingState,
    /// The operator whose request concerns the pass.
    pub requested_by: Option<PrincipalId>,
    /// Why that request was refused.
    pub reason: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum BookingState {
    Booked,
    Requested,
    Refused,
    CancellationRequested,
    CancellationRefused,
    Cancelled,
}

impl BookingRequest {
    /// A cancellation concerns every pass that overlaps it, and a booking or its withdrawal only one that covers it.
    pub fn concerns_pass(&self, pass: &Pass) -> bool {
        let requested = &self.booking.pass;
        requested.overlaps_pass(pass)
            && (self.is_cancellation && !self.is_withdrawal
                || pass.start <= requested.start && requested.end <= pass.end)
    }
}

impl NoticeSummary {
    pub fn from_changes(changes: &PlanChangeSet, now: MissionTime) -> Self {
        let mut summary = Self::default();
        list_marked_requests(changes, now).into_iter().for_each(|request| summary.add_request(request));
        let mut heartbeats = Vec::new();
        let mut requested_passes = BTreeSet::new();
        for change in changes.list_changes().map(|(_, signed)| &signed.change).filter(|change| now < change.expires_at)
        {
            let Some((notice, issued_at)) = Notice::from_change(change) else { continue };
            let is_cancellation = matches!(notice, Notice::Cancel(_));
            match notice {
                Notice::Outage(period) => insert_period(&mut summary.outages, period),
                Notice::Maintenance(period) => {
                    insert_period(&mut summary.outages, period);
                    insert_period(&mut summary.maintenance, period);
                }
                Notice::OutageWithdrawal(period) => {
                    remove_period(&mut summary.outages, period);
                    remove_period(&mut summary.maintenance, period);
                }
                Notice::Book(bookings) | Notice::Cancel(bookings) => {
                    for booking in bookings.into_iter().filter(|booking| now < booking.pass.end) {
                        let is_withdrawal = is_cancellation && requested_passes.contains(&booking.pass);
                        requested_passes.extend((!is_cancellation).then_some(booking.pass));
                        let principal = change.planner;
                        summary.add_request(BookingRequest {
                            booking,
                            is_cancellation,
                            is_withdrawal,
                            has_notice: true,
                            principal,
                            issued_at,
                        });
                    }
                }
                Notice::Heartbeat(heartbeat) => {
                    summary.service.retained_until = change.expires_at.max(summary.service.retained_until);
                    heartbeats.push(heartbeat);
                }
                Notice::Refusals(refusals) => summary.further_refusals.extend(refusals),
                Notice::UrgentBookings(_) | Notice::UplinkOffers(_) => {}
            }
        }
        for periods in [&mut summary.outages, &mut summary.maintenance] {
            periods.retain(|period| period.start.max(now) < period.end);
            periods.sort_unstable();
        }
        summary.service.apply_heartbeats(heartbeats, now);
        summary
    }

    fn add_request(&mut self, request: BookingRequest) {
        let pass = request.booking.pass;
        let requests = self.requests.entry(pass.get_nodes()).or_default();
        let overlapping = requests.extract_if(.., |earlier| earlier.booking.pass.overlaps_pass(&pass));
        self.replaced_requests.extend(overlapping.filter(|earlier| !earlier.is_cancellation));
        if request.is_cancellation {
            self.replaced_requests.retain(|earlier| !request.concerns_pass(&earlier.booking.pass));
        }
        requests.push(request);
    }

    /// Returns the newest request to book that `pass` meets, among those that a later request overlaps.
    pub fn find_replaced_request(&self, pass: &Pass) -> Option<&BookingRequest> {
        self.replaced_requests.iter().rfind(|request| request.concerns_pass(pass))
    }

    pub fn list_requests(&self) -> impl Iterator<Item = &BookingRequest> {
        self.requests.values().flatten()
    }

    /// Returns notices for the marked requests that `target` does not meet, which would otherwise end without a refusal.
    pub fn restate_unmet_requests(&self, target: &ContactPlan) -> Vec<Notice> {
        let passes = target.list_passes();
        let split_unmet = |is_cancellation: bool| {
            let unmet = self.list_requests().filter(|request| {
                !request.has_notice
                    && request.is_cancellation == is_cancellation
                    && passes.iter().any(|pass| request.concerns_pass(pass)) == is_cancellation
            });
            let bookings = Vec::from_iter(unmet.map(|request| request.booking));
            Vec::from_iter(bookings.chunks(MAX_NOTICE_PASS_COUNT).map(<[_]>::to_vec)).into_iter()
        };
        split_unmet(true).map(Notice::Cancel).chain(split_unmet(false).map(Notice::Book)).collect()
    }

    /// Returns the newest request that overlaps `pass`.
    pub fn find_request(&self, pass: &Pass) -> Option<&BookingRequest> {
        self.requests.get(&pass.get_nodes())?.iter().rfind(|request| request.booking.pass.overlaps_pass(pass))
    }

    /// Returns `plan` without the passes that are in a declared outage, or that an operator has cancelled.
    pub fn select_available_passes(&self, plan: &ContactPlan) -> ContactPlan {
        plan.filter_contacts(|contact| {
            let pass = contact.into();
            !self.outages.iter().any(|outage| outage.affects_pass(&pass))
                && !self
                    .find_request(&pass)
                    .is_some_and(|request| request.is_cancellation && request.concerns_pass(&pass))
        })
    }

    /// Returns the available `opportunities` that need no radio of an unavailable pass, which keeps it until it leaves `plan`.
    pub fn select_bookable_passes(&self, opportunities: &ContactPlan, plan: &ContactPlan, slew_ms: u64) -> ContactPlan {
        let unavailable = plan.subtract_plan(&self.select_available_passes(plan)).list_passes();
        let available = self.select_available_passes(opportunities);
        let antennas = crate::Antennas::new(opportunities, plan);
        available.filter_contacts(|contact| {
            !unavailable.iter().any(|pass| antennas.has_shared_radio(pass, &contact.into(), slew_ms))
        })
    }

    /// Lists by start the passes of `plan`, and the requests that concern none of them.
    pub fn list_statuses(&self, plan: &ContactPlan) -> Vec<BookingStatus> {
        let mut statuses = Vec::new();
        let mut unplanned = BTreeMap::from_iter(self.list_requests().map(|request| (request.booking, request)));
        for booking in plan.list_bookings() {
            let mut request = self.find_replaced_request(&booking.pass);
            let requests = self.requests.get(&booking.pass.get_nodes()).into_iter().flatten();
            for concerning in requests.filter(|request| request.concerns_pass(&booking.pass)) {
                unplanned.remove(&concerning.booking);
                request = Some(concerning);
            }
            statuses.push(self.create_status(booking, request, true));
        }
        statuses
            .extend(unplanned.into_iter().map(|(booking, request)| self.create_status(booking, Some(request), false)));
        statuses.sort_by_key(|status| status.booking);
        statuses
    }

    fn create_status(&self, booking: PassBooking, request: Option<&BookingRequest>, is_planned: bool) -> BookingStatus {
        let open_request = request.filter(|request| request.is_cancellation == is_planned);
        let reason = open_request.and_then(|request| {
            let reported = self.service.get_active_instance().into_iter().flat_map(|active| &active.report.refusals);
            let mut refusals = reported.chain(&self.further_refusals);
            let refusal =
                refusals.find(|refusal| refusal.booking == request.booking && refusal.issued_at == request.issued_at);
            Some(refusal?.reason.clone())
        });
        let state = match (is_planned, open_request, &reason) {
            (true, None, _) => BookingState::Booked,
            (true, Some(_), None) => BookingState::CancellationRequested,
            (true, Some(_), Some(_)) => BookingState::CancellationRefused,
            (false, None, _) => BookingState::Cancelled,
            (false, Some(_), None) => BookingState::Requested,
            (false, Some(_), Some(_)) => BookingState::Refused,
        };
        BookingStatus { booking, state, requested_by: request.map(|request| request.principal), reason }
    }
}

fn insert_period(periods: &mut Vec<NodePeriod>, period: NodePeriod) {
    remove_period(periods, period);
    periods.push(period);
}

fn remove_period(periods: &mut Vec<NodePeriod>, period: NodePeriod) {
    let overlaps =
        |other: &mut NodePeriod| other.node == period.node && other.start < period.end && period.start < other.end;
    for other in Vec::from_iter(periods.extract_if(.., overlaps)) {
        let remainders = [NodePeriod { end: period.start, ..other }, NodePeriod { start: period.end, ..other }];
        periods.extend(remainders.into_iter().filter(|remainder| remainder.start < remainder.end));
    }
}

impl ServiceStatus {
    /// Checks that the service can work under `registry`.
    pub fn check_planner_count(registry: &Registry) -> Result<(), PlannerCountError> {
        let count = registry.principals.values().filter(|principal| principal.roles.contains(&Role::Planner)).count();
        if count <= MAX_SERVICE_PLANNER_COUNT { Ok(()) } else { Err(PlannerCountError(count)) }
    }

    pub fn get_active_instance(&self) -> Option<&Heartbeat> {
        if self.state == ServiceState::Active { self.instances.first() } else { None }
    }

    /// `heartbeats` are in the order of their issue.
    fn apply_heartbeats(&mut self, heartbeats: Vec<Heartbeat>, now: MissionTime) {
        if heartbeats.is_empty() {
            return;
        }
        let claims = heartbeats.iter().filter(|heartbeat| heartbeat.term.is_some());
        let newest = claims.max_by_key(|heartbeat| (heartbeat.term, &heartbeat.instance));
        self.newest_claim = newest.and_then(|claim| Some((claim.term?, claim.instance.clone())));
        let holder = newest.filter(|claim| now < claim.expires_at);
        self.state = if holder.is_some() { ServiceState::Active } else { ServiceState::Down };
        let mut others = BTreeMap::from_iter(heartbeats.iter().map(|heartbeat| (&heartbeat.instance, heartbeat)));
        others.retain(|name, other| now < other.expires_at && holder.is_none_or(|holder| holder.instance != **name));
        self.instances = holder.into_iter().chain(others.into_values()).cloned().collect();
    }
}
