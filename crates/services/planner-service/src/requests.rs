//! Applies the operators' requests, and remembers what stations have refused.

use crate::truncate_text;
use orbital_contact_plan::{
    Antennas, BookingRequest, ContactPlan, DEFAULT_BYTES_PER_S, NoticeSummary, Pass, PassBooking, RequestRefusal,
};
use orbital_protocol::{MissionTime, Registry};
use std::collections::BTreeMap;

/// These two limits keep a heartbeat within the size of a plan change.
pub(crate) const MAX_REPORTED_REFUSAL_COUNT: usize = 48;
const MAX_REASON_BYTES: usize = 120;
pub(crate) const STATION_REFUSAL_PREFIX: &str = "the station refused: ";

/// Per pass that a station has refused to book or to cancel, the time and the station's reason.
pub(crate) type StationRefusals = BTreeMap<Pass, (MissionTime, String)>;

pub(crate) struct RequestContext<'a> {
    pub registry: &'a Registry,
    pub notices: &'a NoticeSummary,
    pub station_refusals: &'a StationRefusals,
    /// No pass that starts earlier can change.
    pub first_start: MissionTime,
    pub antennas: &'a Antennas,
    pub slew_ms: u64,
}

impl RequestContext<'_> {
    /// Returns `plan` with every request that can be met, and the reasons for the others, earliest first.
    pub fn apply_requests(&self, plan: &ContactPlan) -> (ContactPlan, Vec<RequestRefusal>) {
        let mut requests = Vec::from_iter(self.notices.list_requests());
        requests.sort_by_key(|request| (!request.is_cancellation, request.issued_at));
        let mut plan = plan.clone();
        let mut bookings = plan.list_passes();
        let mut refusals = Vec::new();
        for request in requests {
            if bookings.iter().any(|booking| request.concerns_pass(booking)) != request.is_cancellation {
                continue;
            }
            match self.list_displaced_passes(request, &bookings) {
                Ok(displaced) => {
                    plan = plan.filter_contacts(|contact| !displaced.contains(&contact.into()));
                    if !request.is_cancellation {
                        plan = plan.merge_plan(&ContactPlan::from_bookings([request.booking]));
                    }
                    bookings = plan.list_passes();
                }
                Err(reason) => {
                    let reason = truncate_text(&reason, MAX_REASON_BYTES);
                    refusals.push(RequestRefusal { booking: request.booking, issued_at: request.issued_at, reason });
                }
            }
        }
        refusals.sort_by_key(|refusal| refusal.booking);
        (plan, refusals)
    }

    /// Returns the passes of `plan` that must stay, and the opportunities that must not be booked.
    pub fn list_fixed_passes(&self, plan: &ContactPlan, opportunities: &ContactPlan) -> (Vec<Pass>, Vec<Pass>) {
        let requested = self.notices.list_requests().map(|request| request.booking.pass);
        let passes = requested.chain(self.station_refusals.keys().copied());
        let fixed =
            ContactPlan::from_bookings(passes.map(|pass| PassBooking { pass, bytes_per_s: DEFAULT_BYTES_PER_S }));
        (plan.select_overlapping(&fixed).list_passes(), opportunities.select_overlapping(&fixed).list_passes())
    }

    /// Returns the passes that `request` cancels, or whose radios it takes.
    fn list_displaced_passes(&self, request: &BookingRequest, bookings: &[Pass]) -> Result<Vec<Pass>, String> {
        request.booking.validate_fields(self.registry, request.issued_at).map_err(|error| error.to_string())?;
        let pass = request.booking.pass;
        let displaced = if request.is_cancellation {
            Vec::from_iter(bookings.iter().copied().filter(|booking| request.concerns_pass(booking)))
        } else {
            // Of a site's passes, those that the service has booked and can still cancel yield first.
            let mut nearby =
                Vec::from_iter(bookings.iter().copied().filter(|other| other.is_within_slew(&pass, self.slew_ms)));
            nearby.sort_by_key(|other| other.start < self.first_start || self.notices.find_request(other).is_some());
            self.antennas.list_displaced_passes(&pass, nearby, self.slew_ms)
        };
        for booking in displaced.iter().chain((!request.is_cancellation).then_some(&pass)) {
            if let Some((time, reason)) = self.station_refusals.get(booking)
                && *time >= request.issued_at
            {
                return Err(format!("{STATION_REFUSAL_PREFIX}{reason}"));
            }
            if booking.start < self.first_start {
                return Err(format!(
                    "the pass of nodes {} and {} starts within the lead time",
                    booking.satellite, booking.peer
                ));
            }
            let others = [
                self.notices.find_request(booking),
                self.notices.find_replaced_request(booking).filter(|_| !booking.overlaps_pass(&pass)),
            ];
            if others.into_iter().flatten().any(|other| !other.is_cancellation && other != request) {
                return Err(format!(
                    "an operator's pass of nodes {} and {} needs the radio",
                    booking.satellite, booking.peer
                ));
            }
        }
        Ok(displaced)
    }
}
