//! Publishes the refusals of operators' requests, and reads them back, so that no takeover or restart asks a station again.

use crate::requests::{STATION_REFUSAL_PREFIX, StationRefusals};
use orbital_contact_plan::{FleetPlan, Notice, NoticeSummary, PassBooking, RequestRefusal};
use orbital_protocol::{
    CryptoContext, MissionTime, PlanChange, PlanChangeSet, PrincipalId, Registry, SignedPlanChange,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// With the limit on a reason, this many fit in one plan change.
const MAX_NOTICE_REFUSAL_COUNT: usize = 96;
/// A notice is renewed this long before it expires.
const RENEWAL_MARGIN_MS: u64 = 5 * 60_000;

/// The reason of each station's refusal that any instance has published, by the booking and the time of its request.
#[derive(Default)]
pub(crate) struct LoggedRefusals(BTreeMap<(PassBooking, MissionTime), String>);

impl LoggedRefusals {
    /// Ignores a change that is invalid under `registry`.
    pub fn add_changes<'a>(
        &mut self,
        context: &CryptoContext,
        registry: &Registry,
        changes: impl IntoIterator<Item = &'a Arc<SignedPlanChange>>,
    ) {
        for signed in changes {
            let refusals = match Notice::from_change(&signed.change) {
                Some((Notice::Heartbeat(heartbeat), _)) => heartbeat.report.refusals,
                Some((Notice::Refusals(refusals), _)) => refusals,
                _ => continue,
            };
            let convert_refusal = |refusal: &RequestRefusal| {
                let reason = refusal.reason.strip_prefix(STATION_REFUSAL_PREFIX)?;
                Some(((refusal.booking, refusal.issued_at), reason.to_owned()))
                    .filter(|(key, _)| !self.0.contains_key(key))
            };
            let new_refusals = Vec::from_iter(refusals.iter().filter_map(convert_refusal));
            if !new_refusals.is_empty()
                && PlanChangeSet::new(registry).insert_change(context, MissionTime::ZERO, signed.clone()).is_ok()
            {
                self.0.extend(new_refusals);
            }
        }
    }

    /// Adds to `refusals` those whose requests have not been repeated since.
    pub fn restore_refusals(&mut self, notices: &NoticeSummary, now: MissionTime, refusals: &mut StationRefusals) {
        self.0.retain(|(booking, _), _| now < booking.pass.end);
        for request in notices.list_requests().filter(|request| request.has_notice) {
            if let Some(reason) = self.0.get(&(request.booking, request.issued_at))
                && refusals.get(&request.booking.pass).is_none_or(|(time, _)| *time < request.issued_at)
            {
                refusals.insert(request.booking.pass, (request.issued_at, reason.clone()));
            }
        }
    }
}

/// Returns the notices for those of `refusals` that no notice of `plan` has for long enough. `refusals` do not fit in a heartbeat.
pub(crate) fn draft_refusals(
    plan: &FleetPlan,
    refusals: &[RequestRefusal],
    planner: PrincipalId,
    now: MissionTime,
) -> Vec<PlanChange> {
    let mut published = BTreeSet::new();
    let mut notice_count = 0;
    for (_, signed) in plan.changes.list_changes().filter(|_| !refusals.is_empty()) {
        if let Some((Notice::Refusals(listed), _)) = Notice::from_change(&signed.change) {
            notice_count += 1;
            let is_lasting = signed.change.expires_at > now.add_ms(RENEWAL_MARGIN_MS);
            published.extend(listed.iter().filter(|_| is_lasting).map(|refusal| (refusal.booking, refusal.issued_at)));
        }
    }
    let is_due = |refusal: &&RequestRefusal| !published.contains(&(refusal.booking, refusal.issued_at));
    let due = Vec::from_iter(refusals.iter().filter(is_due).cloned());
    let create_change =
        |refusals: &[_]| Notice::Refusals(refusals.to_vec()).create_change(planner, plan.get_base_digest(), now);
    // They share the room for heartbeats with the offers.
    let max_count = (plan.changes.get_share() / 32).max(1).saturating_sub(notice_count);
    due.chunks(MAX_NOTICE_REFUSAL_COUNT).take(max_count).map(create_change).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_contact_plan::{BookingState, ContactPlan, Pass};
    use orbital_fixtures::TestFleet;
    use orbital_protocol::{FleetSpec, KeyOwner, NodeId, Role};

    #[test]
    fn show_and_restore_every_refusal_until_its_request_is_repeated() {
        let (planner, mut spec) = (PrincipalId(5), FleetSpec::new(4, 1));
        spec.add_principal("planner".to_owned(), vec![Role::Planner]);
        let fleet = TestFleet::create_stand_in(&spec);
        let (registry, now) = (&fleet.genesis.registry, MissionTime(9));
        let base = registry.contact_plan.digest;
        let add_change = |changes: &mut PlanChangeSet, change: PlanChange| {
            let signed = change.sign_change(&fleet.context, &*fleet.create_signer(KeyOwner::Principal(planner)));
            changes.insert_change(&fleet.context, now, signed.into()).unwrap();
        };
        let bookings = Vec::from_iter((1..=200).map(|hour| {
            let start = MissionTime(hour * 3_600_000);
            let pass = Pass { start, end: start.add_ms(1000), satellite: NodeId(1), peer: NodeId(1001) };
            PassBooking { pass, bytes_per_s: 2000 }
        }));
        let mut changes = PlanChangeSet::new(registry);
        add_change(&mut changes, Notice::Book(bookings.clone()).create_change(planner, base, MissionTime(1)));
        let reason = format!("{STATION_REFUSAL_PREFIX}{}", "x".repeat(99));
        let create_refusal = |&booking| RequestRefusal { booking, issued_at: MissionTime(1), reason: reason.clone() };
        let refusals = Vec::from_iter(bookings.iter().map(create_refusal));
        let draft_changes = |changes: &PlanChangeSet| {
            draft_refusals(&FleetPlan::new(ContactPlan::default(), base, changes.clone()), &refusals, planner, now)
        };
        draft_changes(&changes).into_iter().for_each(|change| add_change(&mut changes, change));
        assert!(draft_changes(&changes).is_empty());

        add_change(&mut changes, Notice::Book(vec![bookings[0]]).create_change(planner, base, MissionTime(2)));
        let notices = NoticeSummary::from_changes(&changes, now);
        let statuses = notices.list_statuses(&ContactPlan::default());
        assert_eq!(statuses.iter().filter(|status| status.state == BookingState::Refused).count(), 199);
        let (mut logged, mut restored) = (LoggedRefusals::default(), StationRefusals::new());
        logged.add_changes(&fleet.context, registry, changes.list_changes().map(|(_, signed)| signed));
        logged.restore_refusals(&notices, now, &mut restored);
        assert!(restored.keys().eq(bookings[1..].iter().map(|booking| &booking.pass)));
    }
}
