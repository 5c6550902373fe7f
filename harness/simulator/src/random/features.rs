//! Names what a seed has drawn and what occurred in its run, so that a count over many seeds shows their coverage.

use super::RandomRun;
use super::disruption::Disruption;
use crate::Simulation;
use orbital_protocol::FinalityMode;
use orbital_scenario::{FaultKind, Report};
use std::collections::BTreeSet;
use std::fmt::Debug;

impl RandomRun {
    pub fn list_drawn_features(&self) -> BTreeSet<String> {
        let Self { scenario, options, parameters, .. } = self;
        let faults = scenario.faults.iter().map(|fault| match &fault.kind {
            FaultKind::CenterByzantine { strategy, .. } => format!("CenterByzantine {strategy:?}"),
            FaultKind::SatelliteByzantine { .. } => format!("SatelliteByzantine {:?}", options.byzantine_behavior),
            kind => format_variant(kind),
        });
        let disruptions = self.disruptions.iter().map(|(_, disruption)| match disruption {
            Disruption::Governance(_, operation) => format!("Governance {}", format_variant(operation)),
            Disruption::Endorser(_, behavior) => format!("Endorser {}", format_variant(behavior)),
            Disruption::PlanChange(_, action) => format!("PlanChange {}", format_variant(action)),
            Disruption::NodeRestart(_, disk_state) | Disruption::ValidatorRestart(.., disk_state) => {
                format!("{} {disk_state:?}", format_variant(disruption))
            }
            disruption => format_variant(disruption),
        });
        let commands = scenario.commands.iter().map(|command| format!("{:?}", command.kind));
        let flags = select_names([
            ("shipped defaults", self.has_defaults),
            ("plain witness votes from genesis", self.finality == FinalityMode::Witness),
            (
                "endorsers from genesis",
                self.finality == FinalityMode::Endorsed && self.list_endorsing_centers().is_some(),
            ),
            ("no WAN", !parameters.has_wan),
            ("no sequencer", !parameters.has_sequencer),
            ("no monotonic counter", !options.has_monotonic_counter),
            ("subscribers", options.entries_per_s == 0),
            ("predecessor", scenario.commands.iter().any(|command| command.predecessor.is_some())),
            ("expired predecessor", scenario.commands.iter().any(|command| command.expiry_time.is_some())),
            ("replacement", scenario.commands.iter().any(|command| command.replaces.is_some())),
            ("selection", scenario.commands.iter().any(|command| command.select_time.is_some())),
        ]);
        let cases = self.cancellation_case.iter().map(format_variant);
        faults
            .chain(disruptions)
            .chain(commands)
            .chain(flags)
            .chain(cases)
            .map(|name| format!("drawn: {name}"))
            .collect()
    }
}

pub(super) fn list_observed_features(simulation: &Simulation, report: &Report, has_readmission: bool) -> Vec<String> {
    let outcomes = (0..report.commands.len()).flat_map(|index| simulation.get_observer().list_decisions(index));
    let outcomes = outcomes.map(|(_, kind)| format!("outcome {kind:?}"));
    let statuses = report.commands.iter().map(|command| format!("status {:?}", command.status));
    let counts = simulation.get_observer().get_status_counts();
    let flags = select_names([
        ("status of an unreported run", counts.unreported_run_count > 0),
        ("status with an unread center", counts.unread_center_count > 0),
        ("forecast", counts.forecast_count > 0),
        ("view change", report.view_change_count > 0),
        ("fork evidence", !report.forks.is_empty()),
        ("orphaned entries", report.forks.iter().any(|fork| fork.orphaned_count > 0)),
        ("run of a private command", report.recovered_command_count > 0),
        ("log repair", simulation.get_transfer_counts().repair_count > 0),
        ("witnessed proof", report.witnessed_header_count > 0),
        ("ranges from an endorser", simulation.has_served_endorsed_ranges()),
        ("readmission", has_readmission),
        ("admitted satellite", report.satellites.iter().any(|satellite| satellite.voting_s > Some(0.0))),
        ("silent launched satellite", report.satellites.iter().any(|satellite| satellite.voting_s.is_none())),
    ]);
    let steps = simulation.get_dispute_steps().iter().map(|step| format!("dispute {step:?}"));
    outcomes.chain(statuses).chain(steps).chain(flags).map(|name| format!("observed: {name}")).collect()
}

fn select_names(flags: impl IntoIterator<Item = (&'static str, bool)>) -> impl Iterator<Item = String> {
    flags.into_iter().filter(|(_, is_set)| *is_set).map(|(name, _)| name.to_owned())
}

fn format_variant(value: &impl Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}
