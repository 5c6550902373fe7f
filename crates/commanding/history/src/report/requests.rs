//! The cancellations and confirmations in a report, and their effect on its stage.

use super::ChainQueries;
use crate::authorization::LoggedCopy;
use crate::{CommandReport, CommandSigner, CommandStage, FleetKeys, LoggedEntry};
use orbital_protocol::*;
use serde::Serialize;
use std::sync::Arc;

/// A logged order that cancels or confirms another.
#[derive(Clone, Debug, Serialize)]
pub struct CommandRequest {
    pub id: CommandId,
    pub stage: CommandStage,
    /// Whether it has the signatures that it needs to act on its command.
    pub is_authorized: bool,
    pub signers: Vec<CommandSigner>,
    #[serde(rename = "issued_at_ms")]
    pub issued_at: MissionTime,
    #[serde(skip)]
    pub command: SignedCommand,
    #[serde(skip)]
    pub location: EntryLocation,
    /// Whether it is a cancellation that had authority, and has lost it to a governance operation before its outcome.
    #[serde(skip)]
    pub is_voided: bool,
    /// Whether a gateway has logged an uplink to the target itself, and not only to a carrier.
    #[serde(skip)]
    pub is_sent_to_target: bool,
    #[serde(skip)]
    pub(crate) key_history: Option<Arc<PrincipalKeyHistory>>,
}

impl CommandRequest {
    /// Returns whether this cancellation has authority, and is on its way to the target or has been applied.
    pub(crate) fn is_effective(&self) -> bool {
        let is_applied = self.stage == CommandStage::Reported(OutcomeKind::Executed);
        self.is_authorized && !self.is_voided && (self.stage.is_under_way() || is_applied)
    }

    /// Returns the names of the signers, with control characters escaped.
    pub fn format_signer_names(&self) -> String {
        Vec::from_iter(self.signers.iter().map(|signer| escape_text(&signer.name))).join(" and ")
    }
}

impl CommandReport {
    /// Derives the report of a cancellation or confirmation of this command. Anyone can log a copy of a cancellation
    /// under their own signature, so copies without authority count only if there is no other.
    pub(crate) fn derive_request(
        &self,
        keys: FleetKeys<'_>,
        id: CommandId,
        mut entries: Vec<&LoggedEntry>,
        chains: ChainQueries<'_>,
    ) -> Option<Self> {
        let judge_copy = |entry: &LoggedEntry| {
            let copy = LoggedCopy::from_entry(entry, id)?;
            Some(self.is_cancellable_by(keys, copy.command, copy.logged_at))
        };
        if entries.iter().any(|entry| judge_copy(entry) == Some(true)) {
            entries.retain(|entry| judge_copy(entry) != Some(false) || entry.leaf.entry.find_outcome(id).is_some());
        }
        let mut request = Self::from_entries(keys, id, entries, chains)?;
        request.apply_target(self);
        Some(request)
    }

    /// Ends this cancellation or confirmation if it lacks its approval, and `target`, which it names, has ended.
    pub(crate) fn apply_target(&mut self, target: &Self) {
        if let Some(kind) = target.get_terminal_outcome()
            && !target.is_blocked_packet()
            && !self.release.was_approved
            && !self.is_terminal
        {
            let has_expired_first =
                target.outcome_log.terminal_outcome_logged_at > Some(self.command.order.get_start_deadline());
            self.stage = if has_expired_first { CommandStage::WindowEnded } else { CommandStage::Withdrawn };
            self.is_terminal = true;
            self.outcome_log.finished_target = Some((target.id, kind));
        }
    }

    /// An operation takes effect hours after it is logged, so the registry that a gate applies to `request` can be older
    /// than `logged_at`. Whether its signers are still valid is part of its own authorization.
    fn is_cancellable_by(&self, keys: FleetKeys<'_>, request: &SignedCommand, logged_at: MissionTime) -> bool {
        let context = keys.verifier.get_context();
        let mut registries = keys.registries.list_registries_around(logged_at);
        let signed_registry = registries.find(|registry| request.authorize(context, registry).is_ok());
        let registry = signed_registry.unwrap_or(keys.registries.get_registry_at(logged_at));
        let mut copies = std::iter::once(&self.command).chain(self.authority.other_copies.iter().map(|(copy, _)| copy));
        request.order.action.is_cancellation() && copies.any(|copy| request.may_cancel(copy, context, registry))
    }

    /// Adds a cancellation or confirmation of this command. One that nobody has validly signed is ignored.
    pub(crate) fn add_request(&mut self, keys: FleetKeys<'_>, report: Self) {
        let is_signed_under =
            |registry: &Hashed<Registry>| report.command.authorize(keys.verifier.get_context(), registry).is_ok();
        let has_lost_signature = !report.release.has_valid_copy
            && report.get_terminal_outcome().is_none()
            && keys.registries.list_registries_until(report.logged_at).any(is_signed_under);
        let target_uplink = DeliveryEvent::Uplinked { satellite: self.command.order.satellite };
        let is_sent_to_target = report.deliveries.iter().any(|delivery| delivery.event == target_uplink);
        let stage = self.select_request_stage(&report);
        let Self { id, is_authorized, signers, issued_at, logged_at, command, location, authority, .. } = report;
        if signers.is_empty() {
            return;
        }
        let mut request = CommandRequest {
            id,
            stage,
            is_authorized,
            signers,
            issued_at,
            command,
            location,
            is_voided: false,
            is_sent_to_target,
            key_history: authority.key_history,
        };
        if let CommandAction::Confirm { boot, .. } = request.command.order.action {
            // The target has refuted that boot, which a clock that was behind may have put in the last position.
            if stage == CommandStage::Reported(OutcomeKind::WrongBoot) && self.outcome_log.holding_boots.len() > 1 {
                self.outcome_log.holding_boots.retain(|other| *other != boot);
                self.held_boot = self.outcome_log.holding_boots.last().copied();
            }
            return self.confirmations.push(request);
        }
        // Once its command has ended, a cancellation ends as executed whoever has signed it. A gate applies an orphaned one too.
        let had_authority = self.is_cancellable_by(keys, &request.command, logged_at);
        request.is_authorized &= had_authority;
        request.is_voided = had_authority && has_lost_signature;
        if self.stage == CommandStage::AwaitingApproval && self.is_withdrawn_by(&request) {
            self.stage = CommandStage::Withdrawn;
        }
        self.cancellations.push(request);
    }

    /// Returns the stage of `request` for this command. A cancellation of several commands has the worst of their results.
    fn select_request_stage(&self, request: &Self) -> CommandStage {
        use OutcomeKind::{Accepted, CancelledTooLate, EffectUnknown, WrongIncarnation};
        if matches!(request.stage, CommandStage::Reported(CancelledTooLate | EffectUnknown | WrongIncarnation))
            && request.command.order.list_cancelled_ids().len() > 1
        {
            return CommandStage::Reported(
                self.get_terminal_outcome().map_or(Accepted, OutcomeKind::derive_cancellation_outcome),
            );
        }
        request.stage
    }

    /// Returns the copy that best shows the authority of `signer` over this command, and its signers.
    pub fn select_evidence(&self, signer: PrincipalId) -> (&SignedCommand, &[CommandSigner]) {
        let has_signer = |signers: &[CommandSigner]| signers.iter().any(|other| other.principal == signer);
        match self.authority.other_copies.iter().find(|(_, signers)| has_signer(signers)) {
            Some((copy, signers)) if !has_signer(&self.signers) => (copy, signers),
            _ => (&self.command, &self.signers),
        }
    }

    /// A command without an approval has ended at its last start time, so a later cancellation does not change its stage.
    fn is_withdrawn_by(&self, cancellation: &CommandRequest) -> bool {
        let is_voided = self.release.former_authorization.is_some();
        (cancellation.is_authorized || cancellation.is_voided)
            && (is_voided || cancellation.issued_at <= self.command.order.get_start_deadline())
    }

    /// A voided cancellation counts, because no entry shows whether its operation took effect before the command ended.
    pub(crate) fn was_withdrawn(&self) -> bool {
        self.cancellations.iter().any(|request| self.is_withdrawn_by(request))
    }

    /// Restores the terminal stage that a command without an approval had before its target answered its cancellation.
    /// Call it after the last [`Self::add_request`].
    pub(crate) fn restore_unapproved_end(&mut self) {
        let (stage, end_time) = match self.was_withdrawn() {
            _ if self.status == EntryStatus::Orphaned => (CommandStage::Orphaned, self.get_orphaned_end_time()),
            true if self.release.has_orphaned_approval => (CommandStage::WindowEnded, self.get_outcome_deadline()),
            true => (CommandStage::Withdrawn, self.get_outcome_deadline()),
            false => (CommandStage::WindowEnded, self.command.order.get_start_deadline()),
        };
        if self.outcome_log.unapproved_outcome_time.is_some_and(|time| time > end_time)
            && !self.release.has_pending_table
        {
            self.stage = stage;
            self.release.was_approved = false;
            self.release.was_deliverable = false;
        }
    }
}
