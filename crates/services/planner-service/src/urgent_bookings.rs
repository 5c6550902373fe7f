//! The urgent bookings of all instances, so that neither a takeover nor a restart renews the day's allowance.

use orbital_client::LoggedPlanChanges;
use orbital_contact_plan::{Notice, Pass};
use orbital_protocol::{CryptoContext, MissionTime, PlanChangeSet};
use std::collections::{BTreeMap, BTreeSet};

/// A new planner accounts for no pass that has ended this long ago.
const RETENTION_MS: u64 = 48 * 3_600_000;

#[derive(Default)]
pub(crate) struct UrgentBookings {
    booking_times: BTreeMap<Pass, MissionTime>,
}

impl UrgentBookings {
    /// Returns how long after its expiry a notice can still count. It expires soon after its issue, up to a horizon before its passes.
    pub fn compute_lookback_ms(options: &orbital_planner::PlannerOptions) -> u64 {
        options.horizon_ms + RETENTION_MS
    }

    /// Takes the notices that were valid when they were logged, unless their key is revoked. A new key or base plan voids a
    /// notice, but its passes have used the allowance.
    pub fn add_logged_changes(&mut self, context: &CryptoContext, now: MissionTime, logged: &LoggedPlanChanges) {
        let governance = &logged.registries.get_head_registry().extensions.governance;
        let revoked_keys = BTreeSet::from_iter(governance.list_keys_revoked_since(0));
        for (logged_at, signed) in &logged.changes {
            let Some((Notice::UrgentBookings(passes), issued_at)) = Notice::from_change(&signed.change) else {
                continue;
            };
            let was_valid = logged.registries.list_registries_until(*logged_at).any(|registry| {
                PlanChangeSet::new(registry).insert_change(context, MissionTime::ZERO, signed.clone()).is_ok()
                    && !revoked_keys.contains(&registry.principals[&signed.change.planner].key)
            });
            if was_valid {
                self.booking_times.extend(passes.into_iter().map(|pass| (pass, issued_at.min(now))));
            }
        }
        self.booking_times.retain(|pass, _| now < pass.end.add_ms(RETENTION_MS));
    }

    pub fn list_bookings(&self) -> Vec<(Pass, MissionTime)> {
        self.booking_times.iter().map(|(pass, time)| (*pass, *time)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_protocol::*;

    #[test]
    fn count_urgent_bookings_after_new_key_or_base_plan_but_not_after_revocation() {
        let id = PrincipalId(5);
        let mut spec = FleetSpec::new(4, 1);
        spec.add_principal("planner".to_owned(), vec![Role::Planner]);
        let fleet = TestFleet::create_stand_in(&spec);
        let registry = &fleet.genesis.registry;
        let pass = Pass { start: MissionTime(10), end: MissionTime(20), satellite: NodeId(1), peer: NodeId(1001) };
        let change = Notice::UrgentBookings(vec![pass]).create_change(id, registry.contact_plan.digest, MissionTime(1));
        let signed = change.sign_change(&fleet.context, &*fleet.create_signer(KeyOwner::Principal(id)));
        let key = fleet.create_signer(KeyOwner::Principal(PrincipalId(50))).get_ed25519_key();
        let plan = BlobId::from_bytes(b"other").unwrap();
        for (action, expected_count) in [
            (
                GovernanceAction::SetPrincipal { id, principal: Principal { key, ..registry.principals[&id].clone() } },
                1,
            ),
            (GovernanceAction::SetContactPlan { plan, proposers: registry.proposers.clone() }, 1),
            (GovernanceAction::RevokePrincipal { id }, 0),
        ] {
            let governance = fleet.sign_queued_governance(0, 0, vec![action.clone()]);
            let mut state = fleet.genesis.create_snapshot().state;
            state.apply_governance(&fleet.context, &governance).unwrap();
            let operations = [LoggedOperation { logged_at: MissionTime(2), governance }];
            let registries = RegistryHistory::reconstruct(&fleet.context, &fleet.genesis, &state.registry, operations);
            let changes = vec![(MissionTime(1), signed.clone().into())];
            let logged = LoggedPlanChanges { registries: registries.into(), changes };
            let mut bookings = UrgentBookings::default();
            bookings.add_logged_changes(&fleet.context, MissionTime(3), &logged);
            assert_eq!(bookings.list_bookings().len(), expected_count, "{action:?}");
        }
    }
}
