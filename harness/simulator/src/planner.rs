//! An honest or malicious holder of the planner's key.

use crate::{Branch, Simulation};
use anyhow::Context;
use orbital_contact_plan::{Contact, ContactPlan, FleetPlan, PlanDifference};
use orbital_protocol::*;
use orbital_scenario::Scenario;

const SUBMISSION_INTERVAL_MS: u64 = 100;

#[derive(Clone, Copy, Debug)]
pub enum PlannerAction {
    /// Replaces the scenario's plan with its actual contacts.
    CorrectPlan,
    CancelEveryPass,
    /// Claims that every satellite is always in contact with every other node.
    ClaimPermanentContact,
    /// Logs this many changes of the largest size that do not decode, all with the greatest sequence number.
    Flood(u16),
}

impl PlannerAction {
    /// Signs the changes with the key of the first planner in genesis, and submits them through `center`.
    pub fn submit_changes(
        self,
        scenario: &Scenario,
        simulation: &mut Simulation,
        center: NodeId,
    ) -> anyhow::Result<()> {
        let keys = simulation.get_keys();
        let now = simulation.get_time();
        let registry = &keys.genesis.registry;
        let planner = find_planner(registry).context("genesis has no planner")?;
        let base_plan = registry.contact_plan.digest;
        let create_change = |sequence, difference| PlanChange {
            planner,
            base_plan,
            sequence,
            expires_at: MissionTime::MAX,
            difference,
        };
        let changes = match self {
            Self::CorrectPlan => FleetPlan::new(scenario.plan.clone(), base_plan, PlanChangeSet::new(registry))
                .draft_changes(&scenario.actual, planner, now)?,
            Self::CancelEveryPass => {
                let difference =
                    PlanDifference { cleared_starts: MissionTime::ZERO..MissionTime::MAX, ..Default::default() };
                vec![create_change(now.0, difference.encode())]
            }
            Self::ClaimPermanentContact => {
                let nodes = scenario.fleet.get_satellites().chain(scenario.fleet.get_centers());
                let pairs = scenario
                    .fleet
                    .get_satellites()
                    .flat_map(|satellite| nodes.clone().map(move |node| (satellite, node)));
                let added = ContactPlan::new(pairs.flat_map(|(sender, receiver)| {
                    let contact =
                        Contact { start: MissionTime::ZERO, end: scenario.duration, sender, receiver, bytes_per_s: 1 };
                    [contact, contact.reverse_direction()]
                }));
                vec![create_change(now.0, PlanDifference { added, ..Default::default() }.encode())]
            }
            Self::Flood(change_count) => (0..change_count)
                .map(|index| create_change(u64::MAX, index.to_le_bytes().repeat(MAX_PLAN_DIFFERENCE_BYTES / 2)))
                .collect(),
        };
        let context = keys.context.clone();
        let signer = keys.create_signer(KeyOwner::Principal(planner));
        for change in changes {
            simulation.submit_entry(
                center,
                Branch::First,
                Entry::PlanChange(Box::new(change.sign_change(&context, &*signer))),
            )?;
            // Like the real client, the planner sends each change in a submission of its own.
            simulation.run_until(simulation.get_time().add_ms(SUBMISSION_INTERVAL_MS))?;
        }
        Ok(())
    }
}

pub(crate) fn find_planner(registry: &Registry) -> Option<PrincipalId> {
    registry.principals.iter().find(|(_, principal)| principal.roles.contains(&Role::Planner)).map(|(id, _)| *id)
}
