//! Publishes the uplinks that the planner would book for a new command, which dry runs and forecasts count.

use orbital_contact_plan::{FleetPlan, MAX_NOTICE_PASS_COUNT, Notice, OFFER_LIFETIME_MS, UplinkOffer};
use orbital_protocol::{FleetFormat, MissionTime, PlanChange, PrincipalId};

/// Offers are renewed this long before they expire.
const RENEWAL_MARGIN_MS: u64 = 5 * 60_000;

/// Returns whether `plan` lacks offers that last long enough.
pub(crate) fn are_offers_due(plan: &FleetPlan, now: MissionTime) -> bool {
    let periods = now.add_ms(RENEWAL_MARGIN_MS)..now.add_ms(OFFER_LIFETIME_MS + RENEWAL_MARGIN_MS);
    let mut changes = plan.changes.list_changes().map(|(_, signed)| &signed.change);
    plan.changes.get_format() >= FleetFormat::V4
        && !changes.any(|change| Notice::has_offers(change) && periods.contains(&change.expires_at))
}

/// `offers` is sorted by satellite. Returns no change if they would take over half of the room that a share keeps for heartbeats.
pub(crate) fn draft_offers(
    plan: &FleetPlan,
    offers: &[UplinkOffer],
    planner: PrincipalId,
    now: MissionTime,
) -> Vec<PlanChange> {
    let mut notices: Vec<Vec<UplinkOffer>> = Vec::new();
    for group in offers.chunk_by(|left, right| left.booking.pass.satellite == right.booking.pass.satellite) {
        match notices.last_mut().filter(|notice| notice.len() + group.len() <= MAX_NOTICE_PASS_COUNT) {
            Some(notice) => notice.extend(group),
            None => notices.push(group.to_vec()),
        }
    }
    // Two generations are in force at times.
    if 2 * notices.len() > plan.changes.get_share() / 16 {
        return Vec::new();
    }
    let create_change = |offers| Notice::UplinkOffers(offers).create_change(planner, plan.get_base_digest(), now);
    notices.into_iter().map(create_change).collect()
}
