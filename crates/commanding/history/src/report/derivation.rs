//! Derives a report from the copies, deliveries and outcomes of its command.

use super::{CancellationAuthority, ChainQueries, LogCoverage, OutcomeLog, Release};
use crate::authorization::{Authorization, LoggedCopy, RegistryScope};
use crate::outcomes::{OutcomeSequence, SatelliteStatements};
use crate::{CommandReport, CommandStage, FleetKeys, LoggedEntry};
use orbital_protocol::*;
use std::collections::BTreeSet;

impl CommandReport {
    /// Derives the report of command `id` from the `entries` that name it. Returns `None` if none holds its order.
    pub(crate) fn from_entries(
        keys: FleetKeys<'_>,
        id: CommandId,
        mut entries: Vec<&LoggedEntry>,
        chains: ChainQueries<'_>,
    ) -> Option<Self> {
        entries.sort_by_key(|entry| (entry.leaf.time, entry.location));
        let statements = SatelliteStatements::from_entries(keys, &entries, chains);
        let ledger_entries = entries.iter().filter(|entry| matches!(entry.leaf.entry, Entry::Command(_)));
        let mut copies: Vec<_> =
            ledger_entries.chain(&statements.authentic).filter_map(|entry| LoggedCopy::from_entry(entry, id)).collect();
        let order = &copies.first()?.command.order;
        let issued_at = copies.iter().map(|copy| copy.logged_at).min()?;
        let sequence = OutcomeSequence::from_statements(&statements.authentic, order.satellite, id);
        let outcomes = sequence.list_outcomes();
        let mut replaced_key_outcomes =
            OutcomeSequence::from_statements(&statements.unproven, order.satellite, id).list_outcomes();
        replaced_key_outcomes.retain(|outcome| !outcomes.contains(outcome));
        let deliveries = list_deliveries(&entries, order);
        let has_uplink = deliveries.iter().any(|delivery| matches!(delivery.event, DeliveryEvent::Uplinked { .. }));
        sort_copies(&mut copies);
        let last_kind = outcomes.last().map(|outcome| outcome.kind);
        let has_ended = last_kind.is_some_and(OutcomeKind::is_terminal);
        let is_open_cancellation = !has_ended && order.action.is_cancellation();
        let head_scope = if is_open_cancellation { RegistryScope::HeadWithReplacedKeys } else { RegistryScope::Head };
        let has_only_refusals = outcomes
            .iter()
            .all(|outcome| matches!(outcome.kind, OutcomeKind::Cancelled | OutcomeKind::Expired | OutcomeKind::Missed));
        // A gateway sends a copy for as long as the operation that voids it is pending, also if that was logged first.
        let end_time = order.get_start_deadline().max(issued_at);
        let may_be_sent = has_uplink || keys.was_routine(order, issued_at, end_time);
        let former_scope = if may_be_sent { RegistryScope::Closest } else { RegistryScope::LoggingOrPending };
        let is_recovery = keys.registries.get_head_registry().is_recovery_order(order);
        let was_unsent =
            has_only_refusals && deliveries.iter().all(|delivery| delivery.time > order.get_start_deadline());
        // An approval that commits after the last start time releases nothing, unless a gate can run it without a clock.
        if was_unsent && !is_recovery && issued_at <= order.get_start_deadline() {
            copies.retain(|copy| copy.logged_at <= end_time);
        }
        let mut candidates = copies.clone();
        if has_only_refusals && sequence.find_admitted_copy().is_none() {
            remove_unsent_orphans(keys, &mut candidates, former_scope);
        }
        let (copy, mut authorization, former_authorization) = match outcomes.last() {
            Some(outcome) => {
                let (copy, authorization) =
                    keys.select_admitted_copy(&candidates, sequence.find_admitted_copy(), outcome.time)?;
                (copy, authorization, None)
            }
            None => judge_copies(keys, &candidates, head_scope, former_scope)?,
        };
        if authorization.class == CommandClass::Routine && was_unsent && has_ended_unapproved(keys, &copies, end_time) {
            authorization = keys.select_copy(&[copy], RegistryScope::Logging)?.1;
        }
        let has_valid_copy = match last_kind {
            None => authorization.is_authorized,
            Some(_) => !has_ended && keys.select_copy(&copies, head_scope)?.1.is_authorized,
        };

        let Authorization { class, is_authorized, registry_sequence } = authorization;
        let status = copy.entry.status;
        let has_finality = |class| class == CommandClass::Routine || status == EntryStatus::RootFinal;
        let release = former_authorization.unwrap_or(authorization);
        // A later hazard table does not recall a command that gateways could send on its receipt.
        let was_routine = release.class == CommandClass::Routine || keys.was_routine(order, copy.logged_at, end_time);
        let was_released = release.is_authorized && (was_routine || status == EntryStatus::RootFinal);
        let has_orphaned_approval = !release.is_authorized
            && status != EntryStatus::Orphaned
            && !order.action.is_control()
            && keys.select_copy(&copies, former_scope).is_some_and(|(_, former)| former.is_authorized);
        // A command whose approval is voided or orphaned keeps its stage. An unsent request is open again, so that a second
        // person can find and sign it.
        let is_reopened = || order.action.is_control() && !has_uplink && keys.lacks_only_approver(&copies);
        let needs_approval = !is_authorized && (former_authorization.is_none() || is_reopened());
        let has_voided_release = !has_finality(release.class) && has_released_copy(keys, &copies, former_scope);
        let stage = match (last_kind, status) {
            (Some(kind), _) => CommandStage::Reported(kind),
            (None, EntryStatus::Orphaned) => CommandStage::Orphaned,
            (None, EntryStatus::Contested) => CommandStage::Contested,
            _ if has_orphaned_approval => CommandStage::AwaitingRoot,
            _ if needs_approval => CommandStage::AwaitingApproval,
            _ if has_uplink && (was_released || has_voided_release) => CommandStage::Uplinked,
            _ if !has_finality(release.class) && !has_voided_release => CommandStage::AwaitingRoot,
            _ => CommandStage::AwaitingUplink,
        };
        // A command on board outlives its entry, and the entry of its uplink can be late, or lost with the same center.
        let is_abandoned = stage == CommandStage::Orphaned && !was_released;
        let is_unreleased = !release.is_authorized || (status == EntryStatus::Orphaned && !was_released);
        let needs_pending_operations = is_unreleased && has_only_refusals && class == CommandClass::Hazardous;
        let has_pending_release =
            needs_pending_operations && keys.has_pending_release(chains.operations.values(), &copies, end_time);
        // A gateway can hold a root proof or a hazard table that this reader's head lacks.
        let was_uplinked = (release.is_authorized || has_pending_release) && has_uplink;
        let mut other_copies = Vec::<(SignedCommand, _)>::new();
        for other in copies.iter().filter(|other| !is_orphaned(other) && other.command != copy.command) {
            let is_new = other_copies.iter().all(|(known, _)| known != other.command);
            if is_new
                && other.command.authorize(keys.verifier.get_context(), keys.registries.get_head_registry()).is_ok()
            {
                other_copies.push((other.command.clone(), keys.list_signers(other)));
            }
        }
        let first_outcome_time = statements.authentic.first().map(|entry| entry.leaf.time);
        let may_have_unseen_approval = !release.is_authorized && last_kind.is_none() && !order.action.is_control();
        let holding_boots = if has_ended { Vec::new() } else { sequence.list_holding_boots() };
        Some(Self {
            id,
            stage,
            is_terminal: has_ended || (is_abandoned && order.action.is_control()),
            class,
            is_authorized,
            registry_sequence,
            is_registry_history_complete: keys.registries.is_complete(),
            command: copy.command.clone(),
            signers: keys.list_signers(&copy),
            location: copy.entry.location,
            status,
            leaf_hash: copy.entry.leaf.compute_hash(),
            claimed_location: copy.claimed_location,
            issued_at,
            logged_at: copy.logged_at,
            cancellations: Vec::new(),
            confirmations: Vec::new(),
            group: None,
            repeated_as: None,
            deliveries,
            outcomes,
            outcome_locations: statements.authentic.iter().map(|entry| entry.location).collect(),
            replaced_key_outcomes,
            generated_keys: list_generated_keys(keys, &statements.authentic, copy.command.order.satellite, id),
            held_boot: holding_boots.last().copied(),
            unread_centers: Vec::new(),
            software_version: None,
            campaign_refusal: None,
            release: Release {
                was_approved: release.is_authorized || last_kind.is_some(),
                was_deliverable: !is_abandoned && (was_released || was_uplinked || last_kind.is_some()),
                was_routine: was_routine || has_pending_release,
                approved_at: copies
                    .iter()
                    .filter(|copy| copy.command.signatures.len() > 1)
                    .map(|copy| copy.logged_at)
                    .min(),
                is_abandoned,
                has_valid_copy,
                has_orphaned_approval,
                former_authorization,
                may_have_unseen_approval,
                needs_pending_operations,
                has_pending_table: has_pending_release,
                earliest_run_time: if is_recovery { MissionTime::ZERO } else { order.get_start_time() },
            },
            coverage: LogCoverage::default(),
            authority: CancellationAuthority {
                other_copies,
                key_history: is_open_cancellation.then(|| keys.registries.get_key_history().clone()),
            },
            outcome_log: OutcomeLog {
                holding_boots,
                signing_boots: sequence.list_boots(),
                unapproved_outcome_time: first_outcome_time.filter(|_| is_unreleased && has_only_refusals),
                terminal_outcome_logged_at: (statements.authentic.iter())
                    .find(|entry| entry.leaf.entry.find_outcome(id).is_some_and(|outcome| outcome.kind.is_terminal()))
                    .map(|entry| entry.leaf.time),
                finished_target: None,
            },
        })
    }
}

/// Lists the distinct claims of gateways. A claim that the window ended is omitted unless the ledger's time agrees. It sets no
/// stage even then, since both rest on one center's clock.
fn list_deliveries(entries: &[&LoggedEntry], order: &CommandOrder) -> Vec<Delivery> {
    let mut encodings = BTreeSet::new();
    let mut deliveries = Vec::new();
    for Leaf { time, entry, .. } in entries.iter().map(|entry| &entry.leaf) {
        let Entry::Delivery(delivery) = entry else { continue };
        if delivery.event == DeliveryEvent::Expired && *time < order.not_after {
            continue;
        }
        let is_new = encodings.insert(codec::encode(delivery));
        if is_new {
            deliveries.push((**delivery).clone());
        }
    }
    deliveries
}

fn list_generated_keys(
    keys: FleetKeys<'_>,
    statements: &[&LoggedEntry],
    target: NodeId,
    id: CommandId,
) -> Vec<NodeKeys> {
    let mut generated_keys = Vec::new();
    for signed in statements.iter().filter_map(|entry| entry.leaf.entry.get_link()) {
        if let ChainEvent::KeyGenerated { next_key, .. } = &signed.link.event
            && signed.link.satellite == target
            && !generated_keys.contains(&next_key.keys)
            && next_key.verify(keys.verifier.get_context(), id)
        {
            generated_keys.push(next_key.keys.clone());
        }
    }
    generated_keys
}

fn is_orphaned(copy: &LoggedCopy<'_>) -> bool {
    copy.entry.status == EntryStatus::Orphaned
}

/// Returns whether one of `copies` has had the signatures and the finality for an uplink, under an earlier registry.
fn has_released_copy(keys: FleetKeys<'_>, copies: &[LoggedCopy<'_>], former_scope: RegistryScope) -> bool {
    let was_released = |copy: &LoggedCopy<'_>| {
        keys.select_copy(&[*copy], former_scope).is_some_and(|(_, former)| {
            former.is_authorized
                && (former.class == CommandClass::Routine || copy.entry.status == EntryStatus::RootFinal)
        })
    };
    keys.registries.get_versions().len() > 1 && copies.iter().filter(|copy| !is_orphaned(copy)).any(was_released)
}

/// Puts the copies that have come furthest first, and those of the target last.
fn sort_copies(copies: &mut [LoggedCopy<'_>]) {
    copies.sort_by_key(|copy| {
        (copy.claimed_location.is_some(), is_orphaned(copy), copy.entry.status != EntryStatus::RootFinal)
    });
}

/// Returns whether each of `copies` was hazardous, and unapproved or orphaned, under every registry up to `end_time`. A
/// later hazard table has no bearing on such a command.
fn has_ended_unapproved(keys: FleetKeys<'_>, copies: &[LoggedCopy<'_>], end_time: MissionTime) -> bool {
    keys.registries.list_registries_until(end_time).all(|registry| {
        copies.iter().all(|copy @ LoggedCopy { command, .. }| {
            registry.hazard_table.classify_action(&command.order.action) == CommandClass::Hazardous
                && (is_orphaned(copy) || command.authorize(keys.verifier.get_context(), registry).is_err())
        })
    })
}

/// Unless all `copies` are orphaned, removes the orphaned ones that no gateway can have sent.
fn remove_unsent_orphans(keys: FleetKeys<'_>, copies: &mut Vec<LoggedCopy<'_>>, former_scope: RegistryScope) {
    if !copies.iter().all(is_orphaned) {
        // A routine copy is sent on its receipt, and runs even if it is orphaned afterwards.
        let was_released = |copy: &LoggedCopy<'_>| {
            let selection = keys.select_copy(&[*copy], former_scope);
            selection.is_some_and(|(_, former)| former.is_authorized && former.class == CommandClass::Routine)
        };
        copies.retain(|copy| !is_orphaned(copy) || was_released(copy));
    }
}

/// Selects among the sorted `copies` of a command without an outcome. Returns the copy, its authorization, and the
/// authorization that it has lost.
fn judge_copies<'a>(
    keys: FleetKeys<'_>,
    copies: &[LoggedCopy<'a>],
    head_scope: RegistryScope,
    former_scope: RegistryScope,
) -> Option<(LoggedCopy<'a>, Authorization, Option<Authorization>)> {
    let (copy, authorization) = keys.select_copy(copies, head_scope)?;
    if !authorization.is_authorized
        && let Some((former_copy, former)) = keys.select_copy(copies, former_scope)
        && former.is_authorized
    {
        return Some((former_copy, authorization, Some(former)));
    }
    Some((copy, authorization, None))
}
