//! Reports what became of commands.

use crate::{Client, ClientError, ProvenEntry};
use orbital_net::ledger::{EntryLocation, Refusal, Request};
use orbital_protocol::*;
use serde::Serialize;
use std::collections::BTreeMap;

/// How far a command has come. Only `Reported` says anything about the satellite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum CommandStage {
    /// It lacks a valid signature that its class needs.
    AwaitingApproval,
    AwaitingRoot,
    /// It has the finality that its class needs.
    AwaitingUplink,
    /// A gateway claims to have sent it.
    Uplinked,
    /// A gateway claims that the window ended and no outcome has arrived; one may still arrive. Or the window ended
    /// before approval; see [`CommandReport::apply_time`].
    WindowEnded,
    Contested,
    /// It was logged on a branch that lost.
    Orphaned,
    /// The target signed this outcome.
    #[serde(untagged)]
    Reported(OutcomeKind),
}

impl std::fmt::Display for CommandStage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// Everything that one center has logged about a command.
#[derive(Clone, Debug, Serialize)]
pub struct CommandReport {
    pub id: CommandId,
    pub stage: CommandStage,
    pub class: CommandClass,
    /// Whether it has every signature that its class needs.
    pub is_authorized: bool,
    /// The logged copy that has come furthest.
    pub command: SignedCommand,
    pub location: EntryLocation,
    pub status: EntryStatus,
    /// When the first copy was logged.
    #[serde(rename = "issued_at_ms")]
    pub issued_at: MissionTime,
    /// When the copy at `location` was logged.
    #[serde(rename = "logged_at_ms")]
    pub logged_at: MissionTime,
    pub deliveries: Vec<Delivery>,
    /// Verified against the target's key.
    pub outcomes: Vec<Outcome>,
}

impl CommandReport {
    /// Changes the stage of an unapproved command to [`CommandStage::WindowEnded`] if `now` is after its window. No entry
    /// records that, because such a command never reaches a gateway, and a client has no clock of its own.
    pub fn apply_time(&mut self, now: MissionTime) {
        if self.stage == CommandStage::AwaitingApproval && now > self.command.order.not_after {
            self.stage = CommandStage::WindowEnded;
        }
    }

    /// Returns the target's last word on the command, if it has arrived.
    pub fn get_terminal_outcome(&self) -> Option<OutcomeKind> {
        self.outcomes.iter().map(|outcome| outcome.kind).find(|kind| kind.is_terminal())
    }

    pub fn list_signers(&self) -> Vec<PrincipalId> {
        self.command.signatures.iter().map(|(principal, _)| *principal).collect()
    }
}

impl Client {
    /// Collects the entries about a command from a quorum of the validators of `center`, and verifies each.
    pub async fn get_command_report(&self, center: NodeId, id: CommandId) -> Result<CommandReport, ClientError> {
        let is_expected = |_: &EntryLocation, leaf: &Leaf| get_command_id(leaf) == Some(id);
        let log = self.get_session().get_current_log(center)?;
        let entries = self.collect_entries(log, Request::FindCommand { command: id }, is_expected).await?;
        self.summarize_command(id, entries).ok_or(ClientError::CommandNotFound { center, command: id })
    }

    /// Returns a report for every command that `center` has logged, oldest first, and the earlier logs that its
    /// validators do not hold, whose commands are missing from the result.
    pub async fn list_command_reports(&self, center: NodeId) -> Result<(Vec<CommandReport>, Vec<LogId>), ClientError> {
        let (mut entries, mut missing_logs) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for log in (0..=self.get_session().get_current_log(center)?.epoch).map(|epoch| LogId { center, epoch }) {
            let mut next_index = Some(0);
            while let Some(index) = next_index {
                let page = match self.collect_control_entries(EntryLocation { log, index }).await {
                    Err(ClientError::Refused(Refusal::NotFound | Refusal::Unavailable)) => {
                        missing_logs.push(log);
                        break;
                    }
                    page => page?,
                };
                next_index = page.last().map(|(location, _)| location.index + 1);
                for (location, proven) in page {
                    if let Some(id) = get_command_id(&proven.entry.leaf) {
                        entries.entry(id).or_default().push((location, proven));
                    }
                }
            }
        }
        let mut reports: Vec<_> =
            entries.into_iter().filter_map(|(id, entries)| self.summarize_command(id, entries)).collect();
        reports.sort_by_key(|report| (report.issued_at, report.location));
        Ok((reports, missing_logs))
    }

    fn summarize_command(&self, id: CommandId, entries: Vec<(EntryLocation, ProvenEntry)>) -> Option<CommandReport> {
        let head = self.get_session().get_head();
        let registry = &head.state.registry;
        let (mut copies, mut deliveries, mut outcomes) = (Vec::new(), Vec::new(), Vec::new());
        let issued_at = entries.iter().map(|(_, proven)| proven.entry.leaf.time).min()?;
        for (location, ProvenEntry { entry, .. }) in entries {
            match entry.leaf.entry {
                Entry::Command(command) => {
                    let authorization = command.authorize(self.get_session().get_context(), registry);
                    let has_operator = !matches!(authorization, Err(CommandError::MissingOperator));
                    let rank = (
                        entry.status != EntryStatus::Orphaned,
                        authorization.is_ok(),
                        has_operator,
                        entry.status == EntryStatus::RootFinal,
                    );
                    copies.push((rank, std::cmp::Reverse(location), entry.status, entry.leaf.time, *command));
                }
                Entry::Delivery(delivery) => deliveries.push(*delivery),
                Entry::Outcome(signed) => outcomes.push(*signed),
                _ => {}
            }
        }
        let ((_, is_authorized, ..), location, status, logged_at, command) =
            copies.into_iter().max_by_key(|copy| (copy.0, copy.1))?;
        outcomes.retain(|signed| {
            signed.outcome.satellite == command.order.satellite && self.is_signed_by_satellite(&head, signed)
        });
        let mut outcomes: Vec<_> = outcomes.into_iter().map(|signed| signed.outcome).collect();
        outcomes.sort_by_key(|outcome| (outcome.kind.is_terminal(), outcome.time));
        outcomes.dedup();
        let class = registry.hazard_table.classify_action(&command.order.action);
        let stage = match (outcomes.last(), status) {
            (Some(outcome), _) => CommandStage::Reported(outcome.kind),
            (None, EntryStatus::Orphaned) => CommandStage::Orphaned,
            (None, EntryStatus::Contested) => CommandStage::Contested,
            _ if !is_authorized => CommandStage::AwaitingApproval,
            _ if deliveries.iter().any(|delivery| delivery.event == DeliveryEvent::Expired) => {
                CommandStage::WindowEnded
            }
            _ if class == CommandClass::Hazardous && status != EntryStatus::RootFinal => CommandStage::AwaitingRoot,
            _ if deliveries.is_empty() => CommandStage::AwaitingUplink,
            _ => CommandStage::Uplinked,
        };
        Some(CommandReport {
            id,
            stage,
            class,
            is_authorized,
            command,
            location: location.0,
            status,
            issued_at,
            logged_at,
            deliveries,
            outcomes,
        })
    }

    /// Accepts the satellite's key in any committee, so that an outcome stays valid after a key rotation.
    fn is_signed_by_satellite(&self, head: &RootSnapshot, signed: &SignedOutcome) -> bool {
        let verifier = &self.get_trust().verifier;
        let committees =
            (0..=head.state.registry.committee.epoch).rev().filter_map(|epoch| verifier.get_committee(epoch).ok());
        committees
            .filter_map(|committee| Some(committee.get_keys(signed.outcome.satellite)?.ed25519))
            .any(|key| verifier.get_context().verify_ed25519(&key, &signed.outcome, &signed.signature))
    }
}

/// Returns the command that a command, delivery or outcome entry is about.
fn get_command_id(leaf: &Leaf) -> Option<CommandId> {
    match &leaf.entry {
        Entry::Command(command) => Some(command.order.compute_id()),
        Entry::Delivery(delivery) => Some(delivery.command),
        Entry::Outcome(signed) => Some(signed.outcome.command),
        _ => None,
    }
}
