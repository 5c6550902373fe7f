//! The urgent bookings of all instances, so that neither a takeover nor a restart renews the day's allowance.

use orbital_contact_plan::{Notice, Pass};
use orbital_protocol::{CryptoContext, MissionTime, PlanChangeSet, Registry, SignedPlanChange};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A new planner accounts for no pass that has ended this long ago.
const RETENTION_MS: u64 = 48 * 3_600_000;

#[derive(Default)]
pub(crate) struct UrgentBookings {
    booking_times: BTreeMap<Pass, MissionTime>,
}

impl UrgentBookings {
    /// Takes the valid notices among the `changes` of the logs, including those that have expired at the nodes.
    pub fn add_logged_changes(
        &mut self,
        context: &CryptoContext,
        registry: &Registry,
        now: MissionTime,
        changes: &[Arc<SignedPlanChange>],
    ) {
        for signed in changes {
            let Some((Notice::UrgentBookings(passes), issued_at)) = Notice::from_change(&signed.change) else {
                continue;
            };
            if PlanChangeSet::new(registry).insert_change(context, MissionTime::ZERO, signed.clone()).is_ok() {
                self.booking_times.extend(passes.into_iter().map(|pass| (pass, issued_at.min(now))));
            }
        }
        self.booking_times.retain(|pass, _| now < pass.end.add_ms(RETENTION_MS));
    }

    pub fn list_bookings(&self) -> Vec<(Pass, MissionTime)> {
        self.booking_times.iter().map(|(pass, time)| (*pass, *time)).collect()
    }
}
