//! The genesis parameters that follow from a contact plan.

use crate::order_proposers;
use orbital_contact_plan::ContactPlan;
use orbital_protocol::{BlobId, FleetSpec, MAX_SMALL_COMMITTEE_SIZE, NodeId};

/// Every satellite verifies every anchor. A large fleet therefore has one default anchor interval for each this many centers,
/// which delays only the root proofs of routine entries (`journal/pass-bytes.md`).
const CENTERS_PER_ANCHOR_INTERVAL: u16 = 14;
/// A large fleet's blocks are minutes apart anyway, and this `anchor_delay_ms` saves a tenth of their bytes.
const LARGE_FLEET_ANCHOR_DELAY_MS: u64 = 30_000;

/// Returns the default fleet for `plan`: [`FleetSpec::new`] with the plan's digest and proposer order.
pub fn create_fleet_spec(satellite_count: u16, center_count: u16, plan: &ContactPlan, has_wan: bool) -> FleetSpec {
    let mut spec = FleetSpec::new(satellite_count, center_count);
    spec.contact_plan = BlobId::from_bytes(&plan.encode()).expect("a plan has less than 4 GiB");
    spec.parameters.has_wan = has_wan;
    if usize::from(satellite_count) > MAX_SMALL_COMMITTEE_SIZE {
        spec.parameters.anchor_interval_ms *= u64::from((center_count / CENTERS_PER_ANCHOR_INTERVAL).max(1));
        spec.parameters.anchor_delay_ms = LARGE_FLEET_ANCHOR_DELAY_MS;
    }
    let satellites: Vec<_> = (1..=satellite_count).map(NodeId).collect();
    let centers: Vec<_> = (NodeId::FIRST_CENTER.0..=u16::MAX).take(center_count.into()).map(NodeId).collect();
    spec.proposers = order_proposers(plan, &satellites, &centers, has_wan, 0);
    spec
}
