//! `orbital governance submit`.

use super::key_replacement::LossArguments;
use super::open_commands::{CommandScanner, ConsentArguments, Scan};
use super::prediction::Prediction;
use super::{
    OperationFile, endorsers, key_replacement, preconditions, predict_state, read_operation, rekeying, replacements,
};
use crate::commands::plan::voided_notices::describe_voided_notices;
use crate::commands::relog::{get_relog_directory, relog_orphaned_entries};
use crate::commands::{client_session::ClientSession, progress::start_spinner};
use anyhow::{Context, bail, ensure};
use orbital_client::PendingGovernance;
use orbital_protocol::*;
use std::{path::Path, time::Duration};

const HEAD_POLL_INTERVAL: Duration = Duration::from_millis(250);
const SCAN_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub async fn submit_operation(
    session: &ClientSession,
    path: &Path,
    should_wait: bool,
    accepted_losses: &LossArguments,
    consent: ConsentArguments,
) -> anyhow::Result<()> {
    let client = &session.client;
    let context = client.get_session().get_context();
    let file = read_operation(path, context)?;
    let OperationFile { governance, open_commands: drafted_commands, .. } = &file;
    let operation = &governance.operation;
    if let Some(result) = find_operation_result(session, operation).await? {
        check_operation_result(result)?;
        relog_closed_epochs(session, operation, should_wait).await;
        let result = serde_json::json!({
            "log": null, "index": null, "is_effective": true, "hash": operation.compute_id().hash,
        });
        return session.print_result(&result, "It is already in effect, so nothing was logged.");
    }
    let mut prediction = Prediction::fetch(session, governance).await?;
    let scanner = CommandScanner::new(session, operation);
    let principal = client.get_principal()?;
    let get_key = |state: &RootState| state.registry.get_client(principal).map(|(key, _)| *key);
    ensure!(
        !should_wait || get_key(&prediction.expected_state) == get_key(&prediction.head.state),
        "this operation revokes or replaces the profile's own key, so it cannot wait; omit --wait, or use --as or --profile"
    );
    if prediction.is_logged {
        eprintln!("The operation is already logged, and stays pending whatever the options of this call are.");
        if let Err(error) = check_operation(session, &file, &prediction, accepted_losses).await {
            eprintln!("warning: {error:#}");
        }
        scanner.obtain_consent(&prediction.list_changes(context), false, true).await?;
    } else {
        check_operation(session, &file, &prediction, accepted_losses).await?;
        let are_kept = consent.keeps_commands(drafted_commands);
        scanner.obtain_consent(&prediction.list_changes(context), are_kept, consent.void_commands).await?;
        if are_kept {
            prediction = wait_for_commands(session, &scanner, &file, accepted_losses).await?;
        }
    }
    if should_wait {
        for log in list_closed_logs(operation) {
            // A failure must not stop the operation. It leads to the note that names `orbital relog`.
            let _best_effort = std::fs::create_dir_all(get_relog_directory(session, log));
        }
    }
    let Prediction { head, pending, expected_state, before, after, .. } = prediction;
    let voided_notices =
        describe_voided_notices(session, &before.registry, &after.registry, operation.is_urgent()).await?;
    let submitter = client.open_submitter(session.center);
    let entry = Entry::Governance(Box::new(governance.clone()));
    let location = session.await_receipt(&submitter, submitter.submit_entries(vec![entry])).await?.get_location(0);
    rekeying::print_required_proofs(operation, &head.state.registry);
    for description in voided_notices {
        eprintln!("warning: {description}");
    }
    // The revocation is logged first, because validators follow it until the new keys are in effect.
    ensure!(
        !operation.has_revocation() || governance.verify(context, &pending.state.registry.governance_keys).is_ok(),
        "the revocation is logged, but it may end when the pending governance keys take effect; draft it again now, and sign with the current and the new keys"
    );
    if should_wait {
        let _spinner = start_spinner("waiting for the root to finalize the operation".into());
        wait_for_effect(session, governance, &expected_state.registry).await?;
        super::quorum::print_pending_admissions(session, operation);
    }
    relog_closed_epochs(session, operation, should_wait).await;
    let result = serde_json::json!({
        "log": location.log, "index": location.index, "is_effective": should_wait, "hash": operation.compute_id().hash,
    });
    let effect = match (should_wait, operation.has_revocation()) {
        (true, _) => "It is in effect.",
        (false, true) if may_lack_governance_keys(session) => {
            "It takes effect once it is root-final. Validators refuse the revoked keys as soon as they have the current governance keys, which a center without a WAN gets in a pass."
        }
        (false, true) => "It takes effect once it is root-final. Validators refuse the revoked keys from now on.",
        (false, false) => "It takes effect once it is root-final.",
    };
    session.print_result(&result, format!("Logged in {} at index {}. {effect}", location.log, location.index))
}

/// Waits until every log is read and the operation voids nothing. That can last for days, in which others issue commands
/// and change the registry, so each scan has its own prediction. Returns the last one, which has passed every check.
async fn wait_for_commands(
    session: &ClientSession,
    scanner: &CommandScanner<'_>,
    file: &OperationFile,
    accepted_losses: &LossArguments,
) -> anyhow::Result<Prediction> {
    let spinner = start_spinner("waiting for the open commands to end".into());
    let context = session.client.get_session().get_context();
    let mut checked: Option<Prediction> = None;
    loop {
        match session.client.refresh_head(session.center).await {
            Err(error) if error.is_retryable() => {
                tokio::time::sleep(SCAN_POLL_INTERVAL).await;
                continue;
            }
            result => drop(result?),
        }
        let prediction = Prediction::fetch(session, &file.governance).await?;
        let Scan { items, unread_logs } = scanner.scan_commands(&prediction.list_changes(context), false).await?;
        let (command_count, unread_log_count) = (items.len(), unread_logs.len());
        if command_count > 0 || unread_log_count > 0 {
            checked = None;
            spinner
                .set_message(format!("waiting for {command_count} open commands and {unread_log_count} unread logs"));
            tokio::time::sleep(SCAN_POLL_INTERVAL).await;
        } else if checked.is_some_and(|checked| checked.has_same_registries(&prediction)) {
            return Ok(prediction);
        } else {
            // The checks take time, so another scan follows them.
            check_operation(session, file, &prediction, accepted_losses).await?;
            checked = Some(prediction);
        }
    }
}

/// Returns whether a center's head can have earlier governance keys than the session's for longer than a moment.
fn may_lack_governance_keys(session: &ClientSession) -> bool {
    let session = session.client.get_session();
    let registry = &session.get_head().state.registry;
    !registry.parameters.has_wan
        && registry.governance_keys != session.get_verifier().get_genesis_registry().governance_keys
}

/// Returns the result of `operation`, if the root has taken it by the session's head. Fails if that cannot be read.
async fn find_operation_result(
    session: &ClientSession,
    operation: &GovernanceOperation,
) -> anyhow::Result<Option<OperationResult>> {
    let registry = &session.client.get_session().get_head().state.registry;
    if let Some(record) = registry.find_operation_record(operation.compute_id().hash) {
        return Ok(Some(record.result));
    }
    if operation.is_queued()
        || operation.sequence >= registry.governance_sequence
        || registry.get_operation_record(operation.sequence).is_some()
    {
        return Ok(None);
    }
    // One that is not queued may leave no record. It has applied if no other operation at its sequence leads to the head.
    let history = session.client.collect_registries().await;
    ensure!(
        history.is_complete(),
        "this operation may be in effect: the root has taken one at its sequence {}, and some governance entries cannot \
         be read; retry once more centers answer, or compare with `orbital governance registry`",
        operation.sequence
    );
    let versions = history.get_versions().iter();
    let successors = versions.filter(|version| version.registry.governance_sequence == operation.sequence + 1);
    let operations = successors.map(|version| version.operation.as_ref().map(|logged| &logged.governance.operation));
    Ok(operations.eq([Some(operation)]).then_some(OperationResult::Applied))
}

fn check_operation_result(result: OperationResult) -> anyhow::Result<()> {
    match result {
        OperationResult::Applied => Ok(()),
        OperationResult::Overridden => bail!(
            "a later draft or a revocation overrides some actions, and the others are in effect; compare with `orbital governance registry`"
        ),
        OperationResult::Refused => bail!(
            "the root refused the operation, which conflicts with an earlier one; only its revocations, if any, are in effect"
        ),
    }
}

/// Checks the operation against the session's head and the pending operations.
async fn check_operation(
    session: &ClientSession,
    OperationFile { governance, replaced_principals, restricted_principals, excluded_endorsers, .. }: &OperationFile,
    Prediction { head, pending, expected_state, before, after, .. }: &Prediction,
    accepted_losses: &LossArguments,
) -> anyhow::Result<()> {
    let context = session.client.get_session().get_context();
    let operation = &governance.operation;
    let PendingGovernance { state: pending_state, operations, unread_logs } = pending;
    if let Err(error) = predict_state(context, operation, &head.state)
        && predict_state(context, operation, pending_state).is_err()
    {
        if !operation.has_revocation() {
            return Err(error.context("the root would refuse this operation"));
        }
        eprintln!("warning: only a part of this operation will take effect: {error:#}");
    }
    if operation.replaces_governance_keys() {
        key_replacement::check_unread_logs(unread_logs, &accepted_losses.skipped_centers, expected_state)?;
        key_replacement::check_pending_operations(
            context,
            operation,
            session.center,
            operations,
            accepted_losses,
            [&head.state, pending_state, expected_state].map(|state| &*state.registry),
        )?;
    }
    ensure!(
        operation.has_revocation() || governance.verify(context, &pending_state.registry.governance_keys).is_ok(),
        "the pending governance keys may take effect first, and have not signed this operation; draft it again, and sign with the current and the new keys"
    );
    super::versions::check_versions(session, before, after).await?;
    if before.registry != head.state.registry {
        // The root may take this operation before the pending ones.
        super::versions::check_versions(session, &head.state, expected_state).await?;
        super::versions::warn_of_launches(&head.state.registry, &before.registry, &after.registry);
    }
    // `after` lacks the actions that the root would refuse.
    let unchecked_state = operation.compute_next_state(&*context.scheme, before).unwrap_or_else(|_| after.clone());
    preconditions::check_transition(operation, before, &unchecked_state)?;
    head.check_growth(before, after)?;
    super::operation_size::check_operation_size(session, governance, &head.state.registry).await?;
    preconditions::check_unread_logs(operation, unread_logs, before, after)?;
    preconditions::check_satellite_numbers(session, operation, &before.registry, &unchecked_state.registry)?;
    rekeying::check_pending_rekeyings(context, operation, operations.values().flatten(), &head.state.registry)?;
    rekeying::check_drafted_format(session, operation, &before.registry).await?;
    super::quorum::check_quorum(session, &before.registry, &after.registry).await?;
    unchecked_state.check_open_epoch_remains(before)?;
    endorsers::check_excluded_centers(operation, &after.registry, excluded_endorsers.as_deref())?;
    replacements::check_restrictions(operation, &before.registry, restricted_principals)?;
    replacements::check_replacements(operation, &before.registry, replaced_principals)?;
    preconditions::check_planner_shares(session, &before.registry, &after.registry).await?;
    preconditions::check_remaining_plan(session, operation, &before.registry, &after.registry).await?;
    preconditions::check_voided_changes(session, &before.registry, &after.registry).await?;
    preconditions::check_remaining_principals(operation, &head.state.registry, &pending_state.registry)
}

fn list_closed_logs(operation: &GovernanceOperation) -> impl Iterator<Item = LogId> {
    operation.actions.iter().filter_map(|action| match action {
        GovernanceAction::CloseEpoch { log } => Some(*log),
        _ => None,
    })
}

/// Logs what closing an epoch has orphaned again. A failure is only a warning, because the operation is in effect.
async fn relog_closed_epochs(session: &ClientSession, operation: &GovernanceOperation, has_waited: bool) {
    for log in list_closed_logs(operation) {
        let advice = format!("run `orbital relog {} {}` to log its orphaned entries again", log.center, log.epoch);
        let head = session.client.get_session().get_head();
        let status = head.state.chain.logs.get(&log).map(|state| &state.status);
        if status.is_none_or(EpochStatus::is_active) {
            eprintln!("note: once {log} is closed, {advice}");
            continue;
        }
        // Only the profile that has logged the operation knows which entries have their copies.
        let has_logged_operation = get_relog_directory(session, log).is_dir();
        // Validators that sign two branches can also invent entries, so an operator decides about those.
        if !has_waited || !has_logged_operation || status != Some(&EpochStatus::Closed) {
            eprintln!("note: {advice}, unless that has been done");
            continue;
        }
        match relog_orphaned_entries(session, log, false).await {
            Ok(report) => eprintln!("{report}"),
            Err(error) => eprintln!("warning: {error:#}; {advice}"),
        }
    }
}

/// An operation that is not queued may leave no record. It is in effect if the registry becomes `expected_registry`.
async fn wait_for_effect(
    session: &ClientSession,
    governance: &SignedGovernance,
    expected_registry: &Hashed<Registry>,
) -> anyhow::Result<()> {
    let id = governance.operation.compute_id();
    let client = &session.client;
    loop {
        let state = &client.get_session().get_head().state;
        match state.registry.find_operation_record(id.hash).map(|record| record.result) {
            Some(result) => return check_operation_result(result),
            None if state.registry.is_equal_except_admissions(expected_registry) => return Ok(()),
            None if id.is_expired(&state.registry) => bail!(orbital_protocol::GovernanceError::Expired),
            None if !governance.operation.is_queued()
                && state.registry.get_operation_record(id.order.sequence).is_some() =>
            {
                bail!("another operation took effect first, so this one never will; draft it again, into a new file")
            }
            None if id.is_superseded(&state.registry) => {
                bail!("another operation has changed the registry; compare with `orbital governance registry`")
            }
            None => {}
        }
        governance
            .verify(client.get_session().get_context(), &state.registry.governance_keys)
            .context("the governance keys were replaced first; draft the operation again, for the new keys")?;
        tokio::time::sleep(HEAD_POLL_INTERVAL).await;
        if let Err(error) = client.refresh_head(session.center).await
            && !error.is_retryable()
        {
            // As a refusal, the error would state that the operation has no effect.
            bail!("the operation is logged and may be in effect, but its result cannot be read: {error}");
        }
    }
}
