//! The faults and governance operations of a random run that a scenario file cannot express.

use crate::{Branch, DiskState, EndorserBehavior, PlannerAction, Simulation};
use orbital_protocol::*;
use orbital_scenario::{Scenario, VALIDATOR_COUNT};
use std::sync::Arc;

const AUDITOR: PrincipalId = PrincipalId(3);
const NEW_PRINCIPAL: PrincipalId = PrincipalId(100);
/// An operator who neither owns nor signs any command.
pub(super) const UNRELATED_OPERATOR_NAME: &str = "unrelated-operator";
/// No command of a scenario has this APID.
const UNUSED_APID: u16 = 1_000;
/// The cancellations of a flood fill their quota until after the burns that follow it.
const FLOOD_VALIDITY_MS: u64 = 16 * super::HOUR_MS;

#[derive(Clone, Debug)]
pub(super) enum Disruption {
    NodeRestart(NodeId, DiskState),
    ValidatorRestart(NodeId, Vec<ValidatorId>, DiskState),
    /// All validators of the center exchange their disks and their backups.
    ValidatorDiskSwap(NodeId),
    ValidatorIsolation {
        center: NodeId,
        number: ValidatorId,
        duration_ms: u64,
    },
    /// Two validators of the center get twins.
    ValidatorTwins(NodeId, Vec<ValidatorId>),
    /// An entry for the twins' side of the center.
    RivalEntry(NodeId),
    /// The cancellation of the command with `index`, signed by [`UNRELATED_OPERATOR_NAME`] alone.
    CancellationCopy {
        center: NodeId,
        index: usize,
    },
    /// The first operator cancels `count` orders that were never logged.
    CancellationFlood {
        center: NodeId,
        satellite: NodeId,
        count: usize,
    },
    /// An order outside the limits of its signer, logged at this center.
    ExcessOrder(NodeId, super::principals::Excess),
    /// A third approver signs the command with this index, at its center.
    Countersignature(usize),
    /// The satellite gets the command to generate a key, which nobody registers.
    KeyGeneration(NodeId),
    /// The auditor at this center reads every log.
    ReadAudit(NodeId),
    /// The validators never run again, and the gateway loses its disk.
    CenterDestruction(NodeId),
    /// Destroys the validators of the center's closed epochs.
    ReplacedValidatorRemoval(NodeId),
    /// Drafts the retirement unless it has taken effect. Any concurrent operation can void the draft.
    CenterRetirement {
        center: NodeId,
        is_destroyed: bool,
    },
    /// Every gateway signs conflicting blocks.
    EquivocatingGateways {
        variant_count: u8,
    },
    SplitWitnessVotes(crate::space::VoteSplit),
    Endorser(NodeId, EndorserBehavior),
    EndorsementRecordLoss(NodeId, Vec<ValidatorId>),
    /// A queued operation, submitted through this center.
    Governance(NodeId, Operation),
    /// Plan changes, submitted through this center.
    PlanChange(NodeId, PlannerAction),
}

#[derive(Clone, Debug)]
pub(super) enum Operation {
    /// Rotates the key of a satellite or a gateway. It adds a satellite that is retired.
    RotateKey(NodeId),
    RetireSatellite(NodeId),
    ReplaceValidators(NodeId),
    /// Replaces the validators, and closes their epoch at the root's anchor.
    RebuildCenter(NodeId),
    /// The new center runs only if the scenario has it.
    AddCenter,
    AddPrincipal,
    LimitApprover(PrincipalLimits),
    RevokeAuditor,
    RevokePlanner,
    /// Adds a routine rule, and declares it a recovery rule.
    ExtendHazardTable,
    /// Replaces the plan with the actual contacts, and reverses the order of the proposers.
    CorrectContactPlan,
    /// Replaces the key that signs no operation.
    ReplaceGovernanceKey,
    SetParameters(Parameters),
    EnableWitnessVotes,
    SetEndorsers {
        centers: Vec<NodeId>,
        threshold: u8,
    },
    DisableWitnessVotes,
}

impl Disruption {
    pub fn apply_disruption(&self, scenario: &Scenario, simulation: &mut Simulation) -> anyhow::Result<()> {
        match self {
            &Self::NodeRestart(node, disk_state) => {
                simulation.restart_node(node, disk_state);
                Ok(())
            }
            Self::ValidatorRestart(center, numbers, disk_state) => {
                simulation.restart_validators(*center, numbers, *disk_state)
            }
            &Self::ValidatorDiskSwap(center) => simulation.ground.swap_validator_disks(&mut simulation.context, center),
            &Self::ValidatorIsolation { center, number, duration_ms } => {
                simulation.isolate_validator(center, number, duration_ms)
            }
            Self::ValidatorTwins(center, numbers) => simulation.add_validator_twins(*center, numbers),
            &Self::RivalEntry(center) => {
                let entry = Entry::OperatorAction { bytes: codec::encode(&simulation.get_time()) };
                simulation.submit_entry(center, Branch::Second, entry)
            }
            &Self::CancellationCopy { center, index } => {
                let entry = sign_cancellation_copy(scenario, simulation, index);
                simulation.submit_entry(center, Branch::First, entry)
            }
            &Self::CancellationFlood { center, satellite, count } => (0..count).try_for_each(|index| {
                let entry = sign_flood_cancellation(scenario, simulation, satellite, index);
                simulation.submit_entry(center, Branch::First, entry)
            }),
            &Self::ExcessOrder(center, excess) => {
                let entry = excess.sign_entry(simulation);
                simulation.submit_entry(center, Branch::First, entry)
            }
            &Self::Countersignature(index) => {
                let entry = super::principals::countersign_command(scenario, simulation, index);
                entry.map_or(Ok(()), |entry| {
                    simulation.submit_entry(scenario.commands[index].center, Branch::First, entry)
                })
            }
            &Self::KeyGeneration(satellite) => {
                let entry = super::principals::sign_key_generation(simulation, satellite);
                simulation.submit_entry(NodeId::FIRST_CENTER, Branch::First, entry)
            }
            &Self::ReadAudit(center) => simulation.ground.start_read_audit(&mut simulation.context, center),
            &Self::CenterDestruction(center) => {
                simulation.restart_node(center, DiskState::Empty);
                simulation.ground.destroy_validators(&mut simulation.context, center, u32::MAX)
            }
            &Self::ReplacedValidatorRemoval(center) => {
                let mut logs = simulation.get_client_head(center).state.chain.logs.iter();
                let active_log = logs.find(|(log, state)| log.center == center && state.status.is_active());
                let end_epoch = active_log.map_or(0, |(log, _)| log.epoch);
                simulation.ground.destroy_validators(&mut simulation.context, center, end_epoch)
            }
            &Self::CenterRetirement { center, is_destroyed } => submit_retirement(simulation, center, is_destroyed),
            &Self::PlanChange(center, action) => action.submit_changes(scenario, simulation, center),
            &Self::EquivocatingGateways { variant_count } => {
                simulation.equivocate_as_sequencer(variant_count);
                Ok(())
            }
            &Self::SplitWitnessVotes(split) => {
                simulation.split_witness_votes(split);
                Ok(())
            }
            &Self::Endorser(center, behavior) => {
                simulation.set_endorser_behavior(center, behavior);
                Ok(())
            }
            Self::EndorsementRecordLoss(center, numbers) => simulation.wipe_endorsement_records(*center, numbers),
            Self::Governance(center, operation) => {
                let actions = operation.prepare_actions(scenario, simulation, *center);
                simulation.submit_governance(*center, actions)
            }
        }
    }
}

fn submit_retirement(simulation: &mut Simulation, center: NodeId, is_destroyed: bool) -> anyhow::Result<()> {
    let keys = simulation.get_keys();
    let registry = &simulation.get_client_head(NodeId::FIRST_CENTER).state.registry;
    if registry.is_center_retired(center) {
        return Ok(());
    }
    let mut actions = registry.create_closing_actions(center)?;
    actions.extend(
        registry.get_current_log(center).filter(|_| is_destroyed).map(|log| GovernanceAction::CloseEpoch { log }),
    );
    actions.extend(registry.create_retirement_actions(&*keys.context.scheme, center)?);
    let entry = Entry::Governance(Box::new(keys.sign_governance(registry.governance_sequence, actions)));
    simulation.submit_entry(NodeId::FIRST_CENTER, Branch::First, entry)
}

fn sign_flood_cancellation(scenario: &Scenario, simulation: &Simulation, satellite: NodeId, index: usize) -> Entry {
    let now = simulation.get_time();
    let nonce = (u128::MAX - index as u128).to_le_bytes();
    let order = CommandOrder {
        nonce,
        satellite,
        not_before: now,
        not_after: now.add_ms(FLOOD_VALIDITY_MS),
        execute_at: None,
        extensions: OrderExtensions::default(),
        ..scenario.create_order(0, 0).0
    };
    let cancellation = order.create_cancellation(nonce);
    Entry::Command(Box::new(simulation.get_keys().sign_command(cancellation, &[FleetSpec::FIRST_OPERATOR])))
}

fn sign_cancellation_copy(scenario: &Scenario, simulation: &Simulation, index: usize) -> Entry {
    let command = scenario.commands[index];
    let state = &simulation.get_client_head(command.center).state;
    let (order, _) = scenario.create_order(index, state.get_incarnation(command.satellite));
    let cancellation = match scenario.create_cancellation(index, &order) {
        Some((_, cancellation)) => cancellation,
        None => order.create_cancellation(order.nonce),
    };
    let mut principals = state.registry.principals.iter();
    let (&operator, _) =
        principals.find(|(_, principal)| principal.name == UNRELATED_OPERATOR_NAME).expect("genesis has the operator");
    Entry::Command(Box::new(simulation.get_keys().sign_command(cancellation, &[operator])))
}

impl Operation {
    /// Installs the key or uploads the plan that the operation needs, and returns its actions.
    fn prepare_actions(
        &self,
        scenario: &Scenario,
        simulation: &mut Simulation,
        center: NodeId,
    ) -> Vec<GovernanceAction> {
        use GovernanceAction::*;
        let head = Arc::clone(simulation.get_client_head(center));
        let fleet = simulation.get_keys().fleet;
        let registry = &head.state.registry;
        let seed = codec::hash_value("orbital/1/rotated-key", &(format!("{self:?}"), simulation.get_time()));
        let signer = orbital_fixtures::create_stand_in_signer(seed.0);
        let keys = signer.get_node_keys();
        let create_validators = |center, epoch| fleet.create_validator_set(LogId { center, epoch }, VALIDATOR_COUNT);
        match *self {
            Self::RotateKey(node) => {
                simulation.install_key(node, signer);
                vec![if node.is_satellite() {
                    SetSatellite { id: node, keys }
                } else {
                    SetGateway { center: node, keys }
                }]
            }
            Self::RetireSatellite(id) => vec![RetireSatellite { id }],
            Self::ReplaceValidators(center) | Self::RebuildCenter(center) => {
                let log = registry.get_current_log(center).expect("genesis has the center");
                let mut actions =
                    vec![ReplaceValidators { center, validators: create_validators(center, log.epoch + 1) }];
                actions.extend(matches!(self, Self::RebuildCenter(_)).then_some(CloseEpoch { log }));
                actions
            }
            Self::AddCenter => {
                let center =
                    NodeId(NodeId::FIRST_CENTER.0 + simulation.get_keys().genesis.registry.centers.len() as u16);
                vec![simulation.create_center_addition(center)]
            }
            Self::AddPrincipal => {
                let principal = Principal { name: "operator-3".into(), key: keys.ed25519, roles: vec![Role::Operator] };
                vec![SetPrincipal { id: NEW_PRINCIPAL, principal }]
            }
            Self::LimitApprover(ref limits) => {
                vec![SetPrincipalLimits { id: FleetSpec::SECOND_OPERATOR, limits: limits.clone() }]
            }
            Self::RevokeAuditor => {
                let key = fleet.create_signer(KeyOwner::Principal(AUDITOR)).get_ed25519_key();
                vec![RevokePrincipal { id: AUDITOR }, RevokeKey { key }]
            }
            Self::RevokePlanner => {
                Vec::from_iter(crate::planner::find_planner(registry).map(|id| RevokePrincipal { id }))
            }
            Self::ExtendHazardTable => {
                let rules = vec![RoutineRule { apid: UNUSED_APID, offset: 0, pattern: Vec::new() }];
                let table = HazardTable { routine: [&registry.hazard_table.routine[..], &rules].concat() };
                vec![SetHazardTable { table }, SetRecoveryRules { rules }]
            }
            Self::CorrectContactPlan => {
                let bytes = scenario.actual.encode();
                scenario.fleet.get_centers().for_each(|gateway| simulation.upload_blob(gateway, bytes.clone()));
                let plan = BlobId::from_bytes(&bytes).expect("the plan is below 4 GiB");
                vec![SetContactPlan { plan, proposers: registry.proposers.iter().rev().copied().collect() }]
            }
            Self::ReplaceGovernanceKey => {
                let mut governance_keys = registry.governance_keys.clone();
                let unused_key = fleet.create_signer(KeyOwner::Governance(governance_keys.threshold)).get_ed25519_key();
                governance_keys.keys.retain(|key| *key != unused_key);
                governance_keys.keys.push(keys.ed25519);
                vec![SetGovernanceKeys { keys: governance_keys }]
            }
            Self::EnableWitnessVotes => vec![EnableWitnessVotes {}],
            Self::SetEndorsers { ref centers, threshold } => vec![SetEndorsers { centers: centers.clone(), threshold }],
            Self::DisableWitnessVotes => vec![DisableWitnessVotes {}],
            Self::SetParameters(ref parameters) => vec![SetParameters { parameters: parameters.clone() }],
        }
    }
}
