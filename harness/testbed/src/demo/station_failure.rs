//! The demo's failed station, and the planner service's recovery from it.

use super::{FLEET, print_event};
use crate::context::Context;
use indicatif::ProgressBar;
use orbital_contact_plan::{Contact, ContactPlan, FleetPlan};
use orbital_protocol::{MissionTime, NodeId};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

const HOUR_MS: u64 = 3_600_000;
const FAILURE_PERIOD: Range<MissionTime> = MissionTime(HOUR_MS / 4)..MissionTime(36 * HOUR_MS);
const EARLY_PASS_END: MissionTime = MissionTime(9 * HOUR_MS / 4);
/// The recovery is measured on the passes that start this long after its report.
const COMPARED_DELAYS_MS: Range<u64> = HOUR_MS / 2..8 * HOUR_MS;
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// An antenna that hears nothing, which nobody declares.
#[derive(Clone, Copy)]
pub(super) struct StationFailure {
    center: NodeId,
}

impl StationFailure {
    /// Selects the station with the most early passes, whose failure shows soonest.
    pub fn select_station(plan: &ContactPlan) -> Self {
        let count_early_passes =
            |center: &NodeId| count_passes(plan, FAILURE_PERIOD.start..EARLY_PASS_END, |sender| sender == *center);
        Self { center: FLEET.get_centers().max_by_key(count_early_passes).expect("the fleet has centers") }
    }

    pub fn remove_contacts(self, plan: &ContactPlan) -> ContactPlan {
        plan.filter_contacts(|&Contact { start, sender, receiver, .. }| {
            !(FAILURE_PERIOD.contains(&start) && [sender, receiver].contains(&self.center))
        })
    }

    /// Prints the failure, its detection and the rebooking as a client sees them, and returns after the last.
    pub async fn report_recovery(self, context: Arc<Context>, status_line: ProgressBar) {
        let Self { center } = self;
        let print_stage = |text: String| print_event(&context, &status_line, &text);
        context.sleep_until(FAILURE_PERIOD.start).await;
        print_stage(format!("station failed: the antenna of center {center} hears nothing, and nobody is told"));
        let client = context.create_auditor_client();
        let mut last_plan: Option<FleetPlan> = None;
        let mut is_detected = false;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let Ok(plan) = client.refresh_fleet_plan(last_plan.as_ref()).await else { continue };
            let plan = last_plan.insert(plan);
            let now = context.clock.get_time();
            if !is_detected {
                let health = client.get_fleet_health(&plan.current, now).await.get_node(center);
                if !health.state.is_down() || health.consecutive_miss_count == 0 {
                    continue;
                }
                is_detected = true;
                print_stage(format!(
                    "detected: station {center} has missed {} passes in a row",
                    health.consecutive_miss_count
                ));
            }
            let starts = now.add_ms(COMPARED_DELAYS_MS.start)..now.add_ms(COMPARED_DELAYS_MS.end);
            let plans = [plan.get_base(), &plan.current];
            let [planned_count, booked_count] =
                plans.map(|plan| count_passes(plan, starts.clone(), |sender| sender == center));
            if 2 * booked_count < planned_count {
                let [other_planned_count, other_booked_count] = plans
                    .map(|plan| count_passes(plan, starts.clone(), |sender| sender.is_center() && sender != center));
                return print_stage(format!(
                    "rebooked: for the next 8 hours, the planner service leaves it {booked_count} of {planned_count} \
                     passes, and gives the others {other_booked_count} instead of {other_planned_count}"
                ));
            }
        }
    }
}

fn count_passes(plan: &ContactPlan, starts: Range<MissionTime>, is_sender: impl Fn(NodeId) -> bool) -> usize {
    plan.get_contacts().iter().filter(|contact| starts.contains(&contact.start) && is_sender(contact.sender)).count()
}
