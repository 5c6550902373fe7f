//! `orbital governance`: drafts, signs and submits changes to the registry.

mod actions;
mod endorsers;
mod hazard_file;
mod key_replacement;
mod limits;
mod open_commands;
mod operation_size;
mod preconditions;
mod prediction;
mod quorum;
mod readmission;
mod rekeying;
mod replacements;
mod submit;
mod versions;

use super::client_session::{ClientArguments, ClientSession};
use anyhow::{Context, ensure};
use open_commands::{CommandScanner, ConsentArguments, OpenCommands};
use orbital_protocol::{codec::Statement, *};
use replacements::ReplacedPrincipal;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

const FILE_FORMAT_VERSION: u32 = 1;

/// Change keys, validators, satellites, the hazard table or the contact plan.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Print the registry of the newest root head as JSON.
    Registry {
        #[command(flatten)]
        client: ClientArguments,
    },
    /// List the satellites, and which of them vote.
    Satellites {
        #[command(flatten)]
        client: ClientArguments,
    },
    /// List the software version that each satellite has last reported.
    Versions {
        #[command(flatten)]
        client: ClientArguments,
    },
    /// Add an action to an operation file, creating it if necessary, and check it against the registry.
    Draft {
        file: PathBuf,
        #[command(subcommand)]
        action: actions::ActionArguments,
        #[command(flatten)]
        consent: ConsentArguments,
        #[command(flatten)]
        client: ClientArguments,
    },
    /// Print an operation and add a governance key's signature to it. Needs no network.
    Sign {
        file: PathBuf,
        /// A governance key file, which may name a key in ssh-agent or on a token.
        #[arg(long)]
        key: PathBuf,
        #[arg(long)]
        genesis: PathBuf,
        /// Sign although the operation voids the open commands that the file lists.
        #[arg(long)]
        void_commands: bool,
    },
    /// Log a signed operation. It takes effect once the root has finalized it. Any number may be pending, except
    /// beside the retirement of a center.
    Submit {
        file: PathBuf,
        /// Wait until it has taken effect, which takes hours of mission time.
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        accepted_losses: key_replacement::LossArguments,
        #[command(flatten)]
        consent: ConsentArguments,
        #[command(flatten)]
        client: ClientArguments,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OperationFile {
    format_version: u32,
    genesis_hash: Hash,
    /// The registry's keys at drafting time, with which `sign` rejects a wrong key offline. The root does not read them.
    governance_keys: GovernanceKeys,
    #[serde(default, skip_serializing_if = "OpenCommands::is_default")]
    open_commands: OpenCommands,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    replaced_principals: Vec<ReplacedPrincipal>,
    /// The name of each principal whose number the operation revokes or limits, at drafting time. It is not signed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    restricted_principals: BTreeMap<PrincipalId, String>,
    /// The centers that the drafter has left out of the operation's endorsers. It is not signed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    excluded_endorsers: Option<Vec<NodeId>>,
    governance: SignedGovernance,
}

pub fn run_command(Arguments { step }: Arguments) -> anyhow::Result<()> {
    match step {
        Step::Registry { client } => client.run_session(async |session| {
            let registry = &session.client.get_session().get_head().state.registry;
            session.print_result(registry, serde_json::to_string_pretty(registry)?)
        }),
        Step::Satellites { client } => client.run_session(quorum::print_satellites),
        Step::Versions { client } => client.run_session(versions::print_versions),
        Step::Draft { file, action, consent, client } => {
            client.run_session(async |session| draft_action(session, &file, &action, consent).await)
        }
        Step::Sign { file, key, genesis, void_commands } => sign_operation(&file, &key, &genesis, void_commands),
        Step::Submit { file, wait, accepted_losses, consent, client } => {
            client.run_session_with_failover(async |session| {
                submit::submit_operation(session, &file, wait, &accepted_losses, consent).await
            })
        }
    }
}

async fn draft_action(
    session: &ClientSession,
    path: &Path,
    action: &actions::ActionArguments,
    consent: ConsentArguments,
) -> anyhow::Result<()> {
    let context = session.client.get_session().get_context();
    let head = session.client.get_session().get_head();
    let previous_bytes = read_optional_file(path)?;
    let pending_state = session.client.collect_pending_state(None).await.state;
    let mut earlier_actions = Vec::new();
    let mut keeps_commands = consent.keep_commands;
    let mut sequence = head.state.registry.governance_sequence;
    // The actions of a retirement are derived from the registry, so they must not apply to a later one.
    let mut is_queued = !matches!(action, actions::ActionArguments::RetireCenter { .. });
    if previous_bytes.is_some() {
        let OperationFile { governance, open_commands, .. } = read_operation(path, context)?;
        keeps_commands = consent.keeps_commands(&open_commands);
        ensure!(governance.signatures.is_empty(), "{} is already signed; draft into a new file", path.display());
        if governance.operation.is_queued() {
            check_earlier_actions(context, &governance.operation, &head.state, &pending_state).with_context(|| {
                format!(
                    "the earlier actions no longer apply; {} is unchanged, so draft into a new file",
                    path.display()
                )
            })?;
        } else {
            is_queued = false;
            sequence = governance.operation.sequence;
        }
        earlier_actions = governance.operation.actions;
        earlier_actions.retain(|action| !matches!(action, GovernanceAction::Queue { .. }));
    }
    let drafted_unix_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis().try_into()?;
    let create_operation = |actions| match is_queued {
        true => GovernanceOperation::create_queued(sequence, drafted_unix_ms, actions),
        false => GovernanceOperation { sequence, actions },
    };
    if !is_queued {
        preconditions::check_exclusive_sequence(sequence, &head.state.registry, &pending_state.registry)?;
    }
    let extend_operation = async |state: &RootState| {
        let mut operation = create_operation(earlier_actions.clone());
        let registry =
            predict_state(context, &operation, state).context("the earlier actions no longer apply")?.registry;
        operation.actions.extend(action.create_actions(session, &registry, &pending_state.registry).await?);
        let operation = create_operation(operation.actions);
        predict_state(context, &operation, state).context("the action does not apply")?;
        anyhow::Ok(operation)
    };
    // Default endorsers must include the centers that are being added.
    let [first_state, second_state] =
        if action.has_default_endorsers() { [&pending_state, &head.state] } else { [&head.state, &pending_state] };
    let operation = match extend_operation(first_state).await {
        Err(_) if pending_state.registry != head.state.registry => extend_operation(second_state).await?,
        result => result?,
    };
    let operation = cover_key_replacement(operation, &head.state.registry, &pending_state.registry);
    let (before, after) = match operation.compute_next_state(&*context.scheme, &pending_state) {
        Ok(after) => (&pending_state, after),
        Err(_) => (&head.state, operation.compute_next_state(&*context.scheme, &head.state)?),
    };
    preconditions::check_urgent_actions(&operation)?;
    preconditions::check_transition(&operation, before, &after)?;
    head.check_growth(before, &after)?;
    preconditions::check_satellite_numbers(session, &operation, &before.registry, &after.registry)?;
    quorum::check_quorum(session, &before.registry, &after.registry).await?;
    preconditions::check_remaining_principals(&operation, &head.state.registry, &pending_state.registry)?;
    // A further action of the same file can still open an epoch or set a plan.
    let share_result = preconditions::check_planner_shares(session, &before.registry, &after.registry).await;
    let revival_result = preconditions::check_voided_changes(session, &before.registry, &after.registry).await;
    if let Err(error) =
        after.check_open_epoch_remains(before).map_err(anyhow::Error::from).and(share_result).and(revival_result)
    {
        eprintln!("warning: `submit` will refuse this file as it is: {error:#}");
    }
    versions::check_versions(session, before, &after).await?;
    let expected_state = operation.compute_next_state(&*context.scheme, &head.state).unwrap_or(head.state.clone());
    let changes = prediction::list_changes(context, [(before, &after), (&head.state, &expected_state)]);
    let open_commands = CommandScanner::new(session, &operation)
        .obtain_consent(&changes, keeps_commands, consent.void_commands)
        .await?;
    let excluded_endorsers = endorsers::list_excluded_centers(&operation, &after.registry);
    let replaced_principals = replacements::list_replaced_principals(&operation, &before.registry);
    replacements::print_replacements(&replaced_principals);
    let restricted_principals = replacements::list_restricted_principals(&operation, &before.registry);
    replacements::print_restrictions(&restricted_principals);
    rekeying::print_required_proofs(&operation, &head.state.registry);
    let file = OperationFile {
        open_commands,
        replaced_principals,
        restricted_principals,
        excluded_endorsers,
        format_version: FILE_FORMAT_VERSION,
        genesis_hash: context.genesis_hash,
        governance_keys: head.state.registry.governance_keys.clone(),
        governance: SignedGovernance::create_unsigned(operation),
    };
    write_operation(path, &file, previous_bytes)?;
    let is_implied = |action: &GovernanceAction| {
        matches!(
            action,
            GovernanceAction::Queue { .. }
                | GovernanceAction::RevokeKey { .. }
                | GovernanceAction::RequireSigners { .. }
                | GovernanceAction::RequireProvenKey { .. }
        )
    };
    let action_count = file.governance.operation.actions.iter().filter(|action| !is_implied(action)).count().max(1);
    let threshold = file.governance_keys.threshold;
    session.print_result(
        &file.governance,
        format!("{}: action_count {action_count}; needs {threshold} signatures", path.display()),
    )
}

/// Checks `operation` under its own [`DraftOrder`]. Appending an action renews that order, which would let the earlier
/// actions undo the revocations and operations since their draft.
fn check_earlier_actions(
    context: &CryptoContext,
    operation: &GovernanceOperation,
    current: &RootState,
    pending: &RootState,
) -> anyhow::Result<()> {
    let applies_after_pending = operation.compute_next_state(&*context.scheme, pending).is_ok();
    predict_state(context, operation, if applies_after_pending { pending } else { current }).map(drop)
}

/// Returns the state after `operation`. Fails unless every action would take effect.
fn predict_state(
    context: &CryptoContext,
    operation: &GovernanceOperation,
    state: &RootState,
) -> anyhow::Result<RootState> {
    let state = operation.compute_next_state(&*context.scheme, state)?;
    let record = state.registry.find_operation_record(operation.compute_hash());
    ensure!(
        record.is_none_or(|record| record.result == OperationResult::Applied),
        "a later draft or a revocation overrides one of the actions"
    );
    Ok(state)
}

/// Keeps a replacement of the governance keys from invalidating `operation`, and `operation` from invalidating a pending
/// revocation. `pending` is the registry after the pending operations.
fn cover_key_replacement(
    operation: GovernanceOperation,
    current: &Registry,
    pending: &Registry,
) -> GovernanceOperation {
    let mut implied_actions = Vec::new();
    if pending.governance_keys != current.governance_keys {
        eprintln!("New governance keys are pending, so both the current and the new keys must sign.");
        let key_sets = vec![current.governance_keys.clone(), pending.governance_keys.clone()];
        implied_actions.push(GovernanceAction::RequireSigners { key_sets });
    }
    if operation.replaces_governance_keys() {
        for key in pending.extensions.governance.list_keys_revoked_since(current.governance_sequence) {
            let action = GovernanceAction::RevokeKey { key };
            if !operation.actions.contains(&action) {
                let owner = current.principals.iter().find(|(_, principal)| principal.key == key);
                let subject = owner.map_or(format!("key {key}"), |(id, _)| format!("principal {id}"));
                eprintln!("The operation repeats the pending revocation of {subject}.");
                implied_actions.push(action);
            }
        }
    }
    let actions =
        operation.actions.into_iter().filter(|action| !matches!(action, GovernanceAction::RequireSigners { .. }));
    GovernanceOperation { sequence: operation.sequence, actions: implied_actions.into_iter().chain(actions).collect() }
}

fn sign_operation(path: &Path, key_path: &Path, genesis_path: &Path, may_void_commands: bool) -> anyhow::Result<()> {
    let context = orbital_config::read_genesis(genesis_path)?.create_context(Arc::new(StandardScheme::default()));
    let previous_bytes = read_optional_file(path)?;
    let mut file = read_operation(path, &context)?;
    let key = orbital_signer::PrincipalKey::open_file(key_path)?;
    let key_sets = file.governance.operation.get_required_signers(&file.governance_keys).to_vec();
    let signer_keys: std::collections::BTreeSet<_> = key_sets.iter().flat_map(|set| &set.keys).collect();
    ensure!(
        signer_keys.contains(&key.get_public_key()),
        "{} is not one of the {} governance keys; {} is unchanged",
        key_path.display(),
        signer_keys.len(),
        path.display()
    );
    replacements::print_replacements(&file.replaced_principals);
    replacements::print_restrictions(&file.restricted_principals);
    file.open_commands.require_consent(may_void_commands)?;
    let signature = context.request_signature(&key, &file.governance.operation)?;
    file.governance.insert_signature(key.get_public_key(), signature);
    write_operation(path, &file, previous_bytes)?;
    let governance = &file.governance;
    println!("{}", serde_json::to_string_pretty(&governance.operation)?);
    let describe_progress = |set: &GovernanceKeys| {
        let signature_count = file.governance.signatures.iter().filter(|(key, _)| set.keys.contains(key)).count();
        format!("{signature_count} of {} required signatures", set.threshold)
    };
    let progress = Vec::from_iter(key_sets.iter().map(describe_progress)).join(", and from the new keys ");
    println!("Signed operation {}; it has {progress}.", file.governance.operation.compute_hash());
    Ok(())
}

fn read_operation(path: &Path, context: &CryptoContext) -> anyhow::Result<OperationFile> {
    let file: OperationFile = codec::parse_versioned_json(FILE_FORMAT_VERSION, &orbital_config::read_text(path)?)
        .with_context(|| format!("{} is not an operation file", path.display()))?;
    ensure!(
        file.genesis_hash == context.genesis_hash,
        "{} is for genesis {}, expected {}",
        path.display(),
        file.genesis_hash,
        context.genesis_hash
    );
    Ok(file)
}

fn read_optional_file(path: &Path) -> anyhow::Result<Option<Vec<u8>>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Fails if the file no longer has `previous_bytes`, since the write would then drop another call's action or signature.
fn write_operation(path: &Path, file: &OperationFile, previous_bytes: Option<Vec<u8>>) -> anyhow::Result<()> {
    // The write replaces the file, so the lock is on its directory. Some network file systems lock no directory.
    let directory = std::fs::File::open(std::path::absolute(path)?.with_file_name("."));
    let _lock = directory.and_then(|directory| directory.lock().map(|()| directory));
    ensure!(
        read_optional_file(path)? == previous_bytes,
        "another call has changed {} meanwhile, so this one has not; repeat it",
        path.display()
    );
    Ok(orbital_config::write_text(path, &(serde_json::to_string_pretty(file)? + "\n"))?)
}
