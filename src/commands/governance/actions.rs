//! The command-line form of each governance action.

use super::limits::LimitArguments;
use crate::commands::{
    client_session::ClientSession,
    input::parse_role,
    names::{parse_node, resolve_principal},
    plan::loader::NameOptions,
};
use anyhow::Context;
use orbital_config::read_public_keys;
use orbital_contact_plan::ContactPlan;
use orbital_protocol::*;
use orbital_signer::read_public_key;
use std::path::PathBuf;

/// Key arguments are public key files from `orbital key generate`. A principal or a governor can also have an OpenSSH one.
#[derive(clap::Subcommand)]
pub enum ActionArguments {
    /// Add a principal, or replace its key and roles. Without a limit among the options, its number keeps its limits.
    SetPrincipal {
        id: PrincipalId,
        key: PathBuf,
        #[arg(long)]
        name: String,
        /// Of submitter, operator, approver, auditor, relay and planner.
        #[arg(long, required = true, value_delimiter = ',', value_parser = parse_role)]
        roles: Vec<Role>,
        #[command(flatten)]
        limits: LimitArguments,
    },
    /// Replace all limits of a principal. Satellites count none of its signatures outside them.
    LimitPrincipal {
        #[arg(value_name = "PRINCIPAL")]
        number_or_name: String,
        #[command(flatten)]
        limits: LimitArguments,
        /// Lift its limits.
        #[arg(long, conflicts_with = "LimitArguments", required_unless_present = "LimitArguments")]
        unlimited: bool,
    },
    /// Revoke a principal. Validators refuse its key once the operation is logged. Commands that it signed and that have not run lose its signature.
    RevokePrincipal {
        #[arg(value_name = "PRINCIPAL")]
        number_or_name: String,
    },
    /// Add a satellite, or replace its key. A voter's key is replaced only once it has proven that it holds the new one.
    SetSatellite {
        #[arg(value_parser = parse_node)]
        id: NodeId,
        key: PathBuf,
        /// Do not wait for that proof, because the present key is lost or has leaked. No outcome of the satellite counts
        /// until the new key is on board.
        #[arg(long)]
        allow_unproven_key: bool,
    },
    /// Replace a satellite's key with the one that it has proven in answer to `command issue --generate-key`.
    RekeySatellite {
        /// The identifier of that command.
        #[arg(value_parser = crate::commands::input::parse_hash)]
        command: CommandId,
    },
    /// Remove a satellite from the fleet.
    RetireSatellite {
        #[arg(value_parser = parse_node)]
        id: NodeId,
    },
    /// Replace the key of a center's gateway.
    SetGateway {
        #[arg(value_parser = parse_node)]
        id: NodeId,
        key: PathBuf,
    },
    /// Add a center.
    AddCenter {
        #[arg(value_parser = parse_node)]
        id: NodeId,
        gateway_key: PathBuf,
        #[command(flatten)]
        validators: ValidatorArguments,
    },
    /// Let a center's validators close its log, and take its gateway out of the fleet. The log stays provable.
    ///
    /// The operation applies only if no other one takes effect between this draft and its own.
    RetireCenter {
        #[arg(value_parser = parse_node)]
        id: NodeId,
    },
    /// Open a center's next epoch under the given validators, in order of their numbers.
    ReplaceValidators {
        #[arg(value_parser = parse_node)]
        id: NodeId,
        #[command(flatten)]
        validators: ValidatorArguments,
    },
    /// Close an epoch at its last anchor without its validators. Its later entries are orphaned.
    CloseEpoch {
        #[arg(value_parser = parse_node)]
        id: NodeId,
        epoch: u32,
    },
    /// Replace the hazard table with a TOML file of [[routine]] and [[recovery]] rules.
    SetHazardTable { file: PathBuf },
    /// Upload a contact plan to the gateways, and make it the fleet's.
    SetContactPlan {
        file: PathBuf,
        #[command(flatten)]
        name_options: NameOptions,
    },
    /// Upload XTCE files to the gateways, and make them the fleet's command dictionary.
    SetDictionary {
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Replace the governance keys.
    SetGovernanceKeys {
        #[arg(long)]
        threshold: u8,
        #[arg(required = true)]
        keys: Vec<PathBuf>,
    },
    /// Replace the parameters with a TOML file that has every field of `parameters` in the registry.
    SetParameters { file: PathBuf },
    /// Let satellites that lost their disks vote again, if too few others are left to finalize their rejoin.
    ///
    /// Draft it once every running satellite has been in contact with the ground since the loss.
    ReadmitSatellites {
        /// Go without the report of this center's gateway. May be repeated.
        #[arg(long = "skip-center", value_name = "CENTER", value_parser = parse_node)]
        skipped_centers: Vec<NodeId>,
        /// With witness votes: resume although intact satellites are locked on a rival of the base. No block is
        /// reverted, but a forked log can lose root-final entries.
        #[arg(long)]
        override_locks: bool,
    },
    /// Make entries root-final in one sweep instead of two, with the first six centers as endorsers.
    ///
    /// It needs a WAN, two centers and the newest format.
    EnableWitnessVotes,
    /// The same with the given centers as endorsers, or replace the endorsers.
    SetEndorsers {
        #[arg(required = true, value_parser = parse_node)]
        centers: Vec<NodeId>,
        /// How many of them must endorse a checkpoint [default: all]. With one less, an outage of one center costs nothing,
        /// and two fewer hacked centers can leave a fork contested.
        #[arg(long)]
        threshold: Option<u8>,
    },
    /// Return to two phases, which need no endorser.
    DisableWitnessVotes,
    /// Switch an upgraded fleet to the newest format, for good. A fleet with witness votes gets its endorsers.
    ///
    /// Every node on the ground must run this release, and every satellite must have reported its version.
    EnableFormat,
}

#[derive(clap::Args)]
pub struct ValidatorArguments {
    #[arg(required = true)]
    validator_keys: Vec<PathBuf>,
    /// How many key files to expect [default: as many as the center has validators, or for a new one the first center].
    #[arg(long)]
    validator_count: Option<usize>,
}

impl ValidatorArguments {
    fn read_validators(&self, registry: &Registry, center: NodeId) -> anyhow::Result<ValidatorSet> {
        let mut centers = [center].into_iter().chain(registry.list_active_centers());
        let present = centers.find_map(|center| registry.get_validators(registry.get_current_log(center)?));
        let key_count = self.validator_keys.len();
        let expected_count = self.validator_count.or(present.map(|set| set.members.len())).unwrap_or(key_count);
        anyhow::ensure!(
            key_count == expected_count,
            "got {key_count} validator keys, expected {expected_count}; to change the number of validators, and of the \
             faults that center {center} tolerates, pass --validator-count"
        );
        let members = self.validator_keys.iter().map(|path| read_public_keys(path));
        Ok(ValidatorSet { members: members.collect::<Result<_, _>>()? })
    }
}

impl ActionArguments {
    /// Returns whether the action can select endorsers that its arguments do not name.
    pub fn has_default_endorsers(&self) -> bool {
        matches!(self, Self::EnableWitnessVotes | Self::EnableFormat)
    }

    /// `registry` includes the earlier actions of the operation, and `pending` the pending operations instead.
    pub async fn create_actions(
        &self,
        session: &ClientSession,
        registry: &Registry,
        pending: &Registry,
    ) -> anyhow::Result<Vec<GovernanceAction>> {
        let head = session.client.get_session().get_head();
        // Returns whether a pending operation gives the number of the principal with `name` to another person.
        let is_reassigned = |id: PrincipalId, name: &str| {
            let [present, next] = [&*head.state.registry, pending].map(|registry| registry.principals.get(&id));
            present.is_some_and(|present| present.name == name) && next.is_some_and(|next| next.name != name)
        };
        Ok(vec![match *self {
            Self::SetPrincipal { id, ref key, ref name, ref roles, ref limits } => {
                let principal = Principal { name: name.clone(), key: read_public_key(key)?, roles: roles.clone() };
                let action = GovernanceAction::SetPrincipal { id, principal };
                if !limits.is_empty() {
                    return Ok(vec![action, limits.create_action(session, registry, id)?]);
                }
                if let Some(limits) = registry.get_principal_limits(id) {
                    eprintln!(
                        "Principal {id} keeps the limits {}; `limit-principal` changes them.",
                        serde_json::to_string(limits)?
                    );
                }
                action
            }
            Self::LimitPrincipal { ref number_or_name, ref limits, .. } => {
                if let Ok(id) = resolve_principal(number_or_name, &head.state.registry) {
                    anyhow::ensure!(
                        !is_reassigned(id, number_or_name),
                        "a pending operation gives the number {id} of {number_or_name} to another principal, whom the \
                         limits would then bind"
                    );
                }
                limits.create_action(session, registry, resolve_principal(number_or_name, registry)?)?
            }
            Self::RevokePrincipal { ref number_or_name } => {
                let id = resolve_principal(number_or_name, registry)?;
                let key = registry.principals[&id].key;
                if is_reassigned(id, number_or_name) {
                    eprintln!(
                        "A pending operation gives number {id} to another principal, so only this key is revoked."
                    );
                    return Ok(vec![GovernanceAction::RevokeKey { key }]);
                }
                return Ok(vec![GovernanceAction::RevokePrincipal { id }, GovernanceAction::RevokeKey { key }]);
            }
            Self::SetSatellite { id, ref key, allow_unproven_key } => {
                return Ok(super::rekeying::create_key_actions(
                    registry,
                    id,
                    read_public_keys(key)?,
                    allow_unproven_key,
                ));
            }
            Self::RekeySatellite { command } => {
                super::rekeying::create_rekeying_action(session, registry, command).await?
            }
            Self::RetireSatellite { id } => GovernanceAction::RetireSatellite { id },
            Self::SetGateway { id, ref key } => {
                GovernanceAction::SetGateway { center: id, keys: read_public_keys(key)? }
            }
            Self::AddCenter { id, ref gateway_key, ref validators } => GovernanceAction::AddCenter {
                center: id,
                gateway: read_public_keys(gateway_key)?,
                validators: validators.read_validators(registry, id)?,
            },
            Self::RetireCenter { id } => return create_retirement_actions(session, registry, id),
            Self::ReplaceValidators { id, ref validators } => GovernanceAction::ReplaceValidators {
                center: id,
                validators: validators.read_validators(registry, id)?,
            },
            Self::CloseEpoch { id, epoch } => GovernanceAction::CloseEpoch { log: LogId { center: id, epoch } },
            Self::SetHazardTable { ref file } => return super::hazard_file::read_hazard_actions(file),
            Self::SetContactPlan { ref file, ref name_options } => {
                let mut loader = name_options.create_fleet_loader(session.utc)?;
                upload_plan(session, registry, &loader.read_plan(file)?).await?
            }
            Self::SetDictionary { ref files } => {
                let (dictionary, text) = crate::commands::input::read_dictionary(files)?;
                session.client.upload_blob(text.into()).await.context("cannot upload the dictionary")?;
                GovernanceAction::SetDictionary { dictionary }
            }
            Self::SetGovernanceKeys { threshold, ref keys } => {
                let keys = keys.iter().map(|path| read_public_key(path)).collect::<Result<_, _>>()?;
                GovernanceAction::SetGovernanceKeys { keys: GovernanceKeys { threshold, keys } }
            }
            Self::SetParameters { ref file } => {
                GovernanceAction::SetParameters { parameters: orbital_config::read_toml(file)? }
            }
            Self::ReadmitSatellites { ref skipped_centers, override_locks } => {
                return super::readmission::draft_readmission(session, skipped_centers, override_locks).await;
            }
            Self::EnableWitnessVotes => {
                anyhow::ensure!(!registry.committee.has_endorsers(), GovernanceError::WitnessVotesEnabled);
                create_endorser_action(registry, None, None)?
            }
            Self::SetEndorsers { ref centers, threshold } => {
                create_endorser_action(registry, Some(centers.clone()), threshold)?
            }
            Self::DisableWitnessVotes => {
                anyhow::ensure!(registry.committee.has_witness_votes(), "the fleet already runs in two phases");
                GovernanceAction::DisableWitnessVotes {}
            }
            Self::EnableFormat => return Ok(create_format_actions(registry)),
        }])
    }
}

/// The default `centers` are the first that are not retired, and the default `threshold` is their number.
fn create_endorser_action(
    registry: &Registry,
    centers: Option<Vec<NodeId>>,
    threshold: Option<u8>,
) -> anyhow::Result<GovernanceAction> {
    anyhow::ensure!(
        registry.parameters.has_wan,
        "witness votes need endorsements, which need a WAN between the centers"
    );
    let centers = centers.unwrap_or_else(|| registry.list_active_centers().take(MAX_ENDORSER_COUNT).collect());
    anyhow::ensure!(centers.len() >= MIN_ENDORSER_COUNT, EndorsersError::InvalidCount(centers.len()));
    let threshold = threshold.unwrap_or(centers.len().try_into().unwrap_or(u8::MAX));
    Ok(GovernanceAction::SetEndorsers { centers, threshold })
}

/// Witness votes without endorsers can leave a fork contested, so the same operation adds endorsers if it can.
fn create_format_actions(registry: &Registry) -> Vec<GovernanceAction> {
    let mut actions = vec![GovernanceAction::EnableFormat { format: FleetFormat::NEWEST }];
    if registry.committee.finality == FinalityMode::Witness {
        match create_endorser_action(registry, None, None) {
            Ok(action) => actions.push(action),
            Err(error) => eprintln!(
                "warning: the fleet keeps witness votes without endorsers ({error}). A fork can leave entries contested for \
                 good until `disable-witness-votes`."
            ),
        }
    }
    actions
}

/// Without a WAN only the center's own gateway can carry its closing anchor, so retirement takes two operations.
fn create_retirement_actions(
    session: &ClientSession,
    registry: &Registry,
    center: NodeId,
) -> anyhow::Result<Vec<GovernanceAction>> {
    let state = &session.client.get_session().get_head().state;
    let mut actions = Vec::new();
    if registry.get_current_log(center).and_then(|log| state.get_active_validators(log)).is_some() {
        actions = registry.create_closing_actions(center)?;
    }
    let has_active_log = state.chain.logs.iter().any(|(log, state)| log.center == center && state.status.is_active());
    if has_active_log && !registry.parameters.has_wan {
        let instruction = format!("draft `retire-center {center}` again once its log is closed, to retire its gateway");
        anyhow::ensure!(!actions.is_empty(), instruction);
        eprintln!("The fleet has no WAN, so {instruction}.");
        return Ok(actions);
    }
    actions.extend(registry.create_retirement_actions(&*session.client.get_session().get_context().scheme, center)?);
    Ok(actions)
}

async fn upload_plan(
    session: &ClientSession,
    registry: &Registry,
    plan: &ContactPlan,
) -> anyhow::Result<GovernanceAction> {
    let satellites = registry.list_satellites();
    let centers: Vec<_> = registry.list_active_centers().collect();
    plan.check_fleet_usability(registry, session.get_time()?)
        .map_err(|error| anyhow::Error::msg(error.format_message(session.utc)))?;
    if let Some(overlap) = crate::commands::plan::update::describe_overlap(plan, plan, session.utc) {
        eprintln!("warning: {overlap}");
    }
    let bytes = plan.encode_compact();
    anyhow::ensure!(
        bytes.len() <= MAX_BLOB_BYTES as usize,
        "the {} contacts take {} bytes, and a satellite stores a plan of at most {MAX_BLOB_BYTES}; shorten the plan",
        plan.get_contacts().len(),
        bytes.len()
    );
    let (blob, _) = session.client.upload_blob(bytes).await.context("cannot upload the contact plan")?;
    let proposers = orbital_root::order_proposers(
        plan,
        &satellites,
        &centers,
        registry.parameters.has_wan,
        registry.governance_sequence,
    );
    Ok(GovernanceAction::SetContactPlan { plan: blob, proposers })
}
