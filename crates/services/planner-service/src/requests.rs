//! Applies the operators' requests, and remembers what stations have refused.

use crate::settlement::convert_booking;
use crate::truncate_text;
use orbital_contact_plan::{BookingRequest, ContactPlan, NoticeSummary, PassBooking, RequestRefusal};
use orbital_planner::{Pass, list_passes};
use orbital_protocol::{MissionTime, Registry};
use std::collections::BTreeMap;

/// These two limits keep a heartbeat within the size of a plan change.
const MAX_REPORTED_REFUSAL_COUNT: usize = 48;
const MAX_REASON_BYTES: usize = 120;

/// Per pass that a station has refused to book or to cancel, the time and the station's reason.
pub(crate) type StationRefusals = BTreeMap<PassBooking, (MissionTime, String)>;

pub(crate) struct RequestContext<'a> {
    pub registry: &'a Registry,
    pub notices: &'a NoticeSummary,
    pub station_refusals: &'a StationRefusals,
    /// No pass that starts earlier can change.
    pub first_start: MissionTime,
    pub slew_ms: u64,
}

impl RequestContext<'_> {
    /// Returns `plan` with every request that can be met, and the reasons for the earliest of the others.
    pub fn apply_requests(&self, plan: &ContactPlan) -> (ContactPlan, Vec<RequestRefusal>) {
        let mut requests = Vec::from_iter(self.notices.list_requests());
        requests.sort_by_key(|request| (!request.is_cancellation, request.issued_at));
        let mut plan = plan.clone();
        let mut bookings = plan.list_bookings();
        let mut refusals = Vec::new();
        for request in requests {
            if bookings.iter().any(|booking| booking.overlaps_pass(&request.pass)) != request.is_cancellation {
                continue;
            }
            match self.list_displaced_passes(request, &bookings) {
                Ok(displaced) => {
                    plan = plan.filter_contacts(|contact| !displaced.contains(&contact.into()));
                    if !request.is_cancellation {
                        plan = plan.merge_plan(&ContactPlan::from_bookings([request.pass]));
                    }
                    bookings = plan.list_bookings();
                }
                Err(reason) => {
                    let reason = truncate_text(&reason, MAX_REASON_BYTES);
                    refusals.push(RequestRefusal { pass: request.pass, issued_at: request.issued_at, reason });
                }
            }
        }
        refusals.sort_by_key(|refusal| refusal.pass);
        refusals.truncate(MAX_REPORTED_REFUSAL_COUNT);
        (plan, refusals)
    }

    /// Returns the passes of `plan` that must stay, and the opportunities that must not be booked.
    pub fn list_fixed_passes(&self, plan: &ContactPlan, opportunities: &ContactPlan) -> (Vec<Pass>, Vec<Pass>) {
        let requested = self.notices.list_requests().map(|request| request.pass);
        let fixed = ContactPlan::from_bookings(requested.chain(self.station_refusals.keys().copied()));
        (list_passes(&plan.select_overlapping(&fixed)), list_passes(&opportunities.select_overlapping(&fixed)))
    }

    /// Returns the passes that `request` cancels, or whose radios it takes.
    fn list_displaced_passes(&self, request: &BookingRequest, bookings: &[PassBooking]) -> Result<Vec<Pass>, String> {
        request.pass.validate_fields(self.registry, request.issued_at).map_err(|error| error.to_string())?;
        let pass = convert_booking(&request.pass);
        let is_displaced = |booking: &&PassBooking| match request.is_cancellation {
            true => booking.overlaps_pass(&request.pass),
            false => convert_booking(booking).has_radio_conflict(&pass, self.slew_ms),
        };
        let displaced = Vec::from_iter(bookings.iter().filter(is_displaced));
        for booking in displaced.iter().copied().chain((!request.is_cancellation).then_some(&request.pass)) {
            if let Some((time, reason)) = self.station_refusals.get(booking)
                && *time >= request.issued_at
            {
                return Err(format!("the station refused: {reason}"));
            }
            if booking.start < self.first_start {
                return Err(format!(
                    "the pass of nodes {} and {} starts within the lead time",
                    booking.satellite, booking.peer
                ));
            }
            if self.notices.find_request(booking).is_some_and(|other| !other.is_cancellation && other != request) {
                return Err(format!(
                    "an operator's pass of nodes {} and {} needs the radio",
                    booking.satellite, booking.peer
                ));
            }
        }
        Ok(displaced.into_iter().map(convert_booking).collect())
    }
}
