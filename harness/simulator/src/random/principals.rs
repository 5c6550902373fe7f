//! Limited principals, orders that exceed their limits, countersignatures and generated keys.

use super::disruption::{Disruption, Operation};
use super::{HOUR_MS, RandomRun, choose};
use crate::Simulation;
use anyhow::ensure;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_scenario::{CommandKind, Scenario};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// Has the roles of an operator and an approver, for routine commands to satellite 1 until [`EXPIRY`].
const LIMITED_OPERATOR_NAME: &str = "limited-operator";
const DEPUTY_NAME: &str = "deputy";
const EXPIRY: MissionTime = MissionTime(20 * HOUR_MS);
/// No command of a scenario has a nonce from here on.
const FIRST_NONCE: u128 = 1 << 100;
const BURN_APID: u16 = 0x100;

/// The limit that an order exceeds.
#[derive(Clone, Copy, Debug)]
pub(super) enum Excess {
    Satellite,
    Class,
    Expiry,
}

impl Excess {
    fn create_order(self) -> CommandOrder {
        let (satellite, apid, not_after) = match self {
            Self::Satellite => (2, HOUSEKEEPING_APID, EXPIRY),
            Self::Class => (1, BURN_APID, EXPIRY),
            Self::Expiry => (1, HOUSEKEEPING_APID, EXPIRY.add_ms(1)),
        };
        CommandOrder { not_after, ..TestFleet::create_order(NodeId(satellite), apid, FIRST_NONCE + self as u128) }
    }

    /// Returns the entry with which the first operator, who has no limits, gets the order past the validators.
    pub fn sign_entry(self, simulation: &Simulation) -> Entry {
        let keys = simulation.get_keys();
        let mut signers = vec![find_principal(&keys.genesis.registry, LIMITED_OPERATOR_NAME)];
        signers.extend(matches!(self, Self::Class).then_some(FleetSpec::FIRST_OPERATOR));
        Entry::Command(Box::new(keys.sign_command(self.create_order(), &signers)))
    }
}

/// Returns the command with `index` under the signatures of both operators and a third approver.
pub(super) fn countersign_command(scenario: &Scenario, simulation: &Simulation, index: usize) -> Option<Entry> {
    // A copy of a command without a receipt could be its first entry.
    simulation.get_observer().get_command_entry(index)?;
    let keys = simulation.get_keys();
    let deputy = find_principal(&keys.genesis.registry, DEPUTY_NAME);
    let order = simulation
        .get_operators()
        .get_order(index)
        .filter(|_| !scenario.does_center_fork(scenario.commands[index].center))?;
    let signers = [FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR, deputy];
    Some(Entry::Command(Box::new(keys.sign_command(order.clone(), &signers))))
}

pub(super) fn sign_key_generation(simulation: &Simulation, satellite: NodeId) -> Entry {
    let not_before = simulation.get_time();
    let order = TestFleet::create_order(satellite, BURN_APID, FIRST_NONCE - 1);
    let order = CommandOrder {
        not_before,
        not_after: not_before.add_ms(24 * HOUR_MS),
        action: CommandAction::GenerateKey {},
        ..order
    };
    Entry::Command(Box::new(
        simulation.get_keys().sign_command(order, &[FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR]),
    ))
}

fn find_principal(registry: &Registry, name: &str) -> PrincipalId {
    *registry.principals.iter().find(|(_, principal)| principal.name == name).expect("genesis has the principal").0
}

impl RandomRun {
    /// Also limits the approver of the scenario's commands, so narrowly that they just remain valid.
    pub(super) fn draw_principals(&mut self, random: &mut ChaCha8Rng) {
        self.options.add_fleet_change(|spec| {
            spec.add_principal(DEPUTY_NAME.into(), vec![Role::Approver]);
            let id = spec.add_principal(LIMITED_OPERATOR_NAME.into(), vec![Role::Operator, Role::Approver]);
            let (satellites, class) = (Some([NodeId(1)].into()), Some(CommandClass::Routine));
            spec.principal_limits.insert(id, PrincipalLimits { satellites, class, expires_at: Some(EXPIRY) });
        });
        let centers = Vec::from_iter(self.scenario.fleet.get_centers());
        for excess in [Excess::Satellite, Excess::Class, Excess::Expiry] {
            let center = choose(random, &centers);
            self.add_disruption(random, Disruption::ExcessOrder(center, excess));
        }
        for (index, command) in self.scenario.commands.iter().enumerate() {
            if command.kind != CommandKind::Routine && random.random() {
                let time = command.submit_time.add_ms(random.random_range(1..8 * HOUR_MS));
                self.disruptions.push((time, Disruption::Countersignature(index)));
            }
        }
        let satellite = choose(random, &self.scenario.commands).satellite;
        self.add_disruption(random, Disruption::KeyGeneration(satellite));
        if random.random() {
            let satellites = Some(self.scenario.commands.iter().map(|command| command.satellite).collect());
            let limits = PrincipalLimits { satellites, ..Default::default() };
            self.add_disruption(random, Disruption::Governance(NodeId::FIRST_CENTER, Operation::LimitApprover(limits)));
        }
    }

    pub(super) fn check_excess_orders(&self, simulation: &Simulation) -> anyhow::Result<()> {
        for (_, disruption) in &self.disruptions {
            if let Disruption::ExcessOrder(_, excess) = disruption {
                let has_run = simulation.get_observer().was_executed(excess.create_order().compute_id());
                ensure!(!has_run, "an order has run although it exceeds its signer's limit {excess:?}");
            }
        }
        Ok(())
    }
}
