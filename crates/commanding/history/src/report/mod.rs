//! The report of one command, derived from the entries of all centers.

mod coverage;
mod derivation;
mod group;
mod repetition;
mod requests;

pub use coverage::may_have_lost_tail;
pub(crate) use coverage::{LogCoverage, MAX_PENDING_PERIOD_MS};
pub use group::{CommandGroup, GroupOrder};
pub use requests::CommandRequest;

use crate::authorization::Authorization;
use crate::{CommandRefusal, CommandSigner, CommandStage};
use orbital_protocol::*;
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::Arc;

/// What a report needs of the entries that do not name its command.
#[derive(Clone, Copy)]
pub(crate) struct ChainQueries<'a> {
    /// Returns whether the hash chain connects a link to a statement under a valid key.
    pub is_chained: &'a dyn Fn(&ChainLink) -> bool,
    pub operations: &'a BTreeMap<EntryLocation, LoggedOperation>,
}

/// Everything that the centers have logged about a command. [`Self::derive_status`] says what follows from it.
#[derive(Clone, Debug, Serialize)]
pub struct CommandReport {
    pub id: CommandId,
    /// The stage that the entries show, until [`Self::apply_time`] adds the deadlines.
    pub stage: CommandStage,
    /// Whether nothing further is expected. An outcome that arrives late can still replace `outcome-unknown`.
    pub is_terminal: bool,
    pub class: CommandClass,
    /// Whether it has every signature that its class needs.
    pub is_authorized: bool,
    /// The `governance_sequence` of the registry under which `class` and `is_authorized` hold: the newest while the
    /// command is on its way, and that of its time afterwards.
    pub registry_sequence: u64,
    /// False if a governance operation was not found, so that a former key or name may be unknown.
    pub is_registry_history_complete: bool,
    /// The copy that its target has admitted, or else the logged copy that has come furthest.
    pub command: SignedCommand,
    pub signers: Vec<CommandSigner>,
    pub location: EntryLocation,
    pub status: EntryStatus,
    /// The hash of the leaf at `location`. In a forked log it selects the branch of a proof.
    pub leaf_hash: Hash,
    /// Set if the entry at `location` is the target's copy: where the command should have been logged, but was not found.
    pub claimed_location: Option<EntryLocation>,
    /// When the first copy was logged.
    #[serde(rename = "issued_at_ms")]
    pub issued_at: MissionTime,
    /// When the copy at `location` was logged.
    #[serde(rename = "logged_at_ms")]
    pub logged_at: MissionTime,
    pub cancellations: Vec<CommandRequest>,
    pub confirmations: Vec<CommandRequest>,
    /// Set if it has or is a replacement or an alternative, or is a selection.
    pub group: Option<CommandGroup>,
    /// The command as which its mission gate has issued the packet again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub repeated_as: Option<CommandId>,
    pub deliveries: Vec<Delivery>,
    /// Verified against the target's key. The last one determines the stage.
    pub outcomes: Vec<Outcome>,
    /// The entries with those outcomes, in order of logging.
    pub outcome_locations: Vec<EntryLocation>,
    /// Signed only with a key that had been replaced when they were logged, and not confirmed by the target's hash chain.
    /// They may be forged, and set no stage.
    pub replaced_key_outcomes: Vec<Outcome>,
    /// The distinct keys that its target has proven in answer to it. An honest target proves at most one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub generated_keys: Vec<NodeKeys>,
    /// While the command may be held: the boot that a confirmation must name.
    pub held_boot: Option<BootId>,
    /// The centers that were not read to the end. They may have logged more about the command.
    pub unread_centers: Vec<NodeId>,
    /// While a cancellation is open: the software version in the target's newest statement that was read.
    #[serde(skip)]
    pub software_version: Option<u8>,
    /// Why its campaign can no longer be approved. See [`Self::apply_campaign_refusals`].
    #[serde(skip)]
    pub(crate) campaign_refusal: Option<CommandRefusal>,
    #[serde(skip)]
    pub(crate) release: Release,
    #[serde(skip)]
    pub(crate) coverage: LogCoverage,
    #[serde(skip)]
    pub(crate) authority: CancellationAuthority,
    #[serde(skip)]
    pub(crate) outcome_log: OutcomeLog,
}

/// What the entries show about the signatures and the finality that a gate demands.
#[derive(Clone, Debug)]
pub(crate) struct Release {
    /// Whether it has had every signature that it needed, so that gateways may yet send it and its target answer.
    pub was_approved: bool,
    /// Whether a gate may have admitted it.
    pub was_deliverable: bool,
    /// Whether it has been routine since it was logged, so that it can have been sent without a root proof.
    pub was_routine: bool,
    /// When the first copy with two signatures was logged.
    pub approved_at: Option<MissionTime>,
    /// Whether its entry was orphaned before it could be sent.
    pub is_abandoned: bool,
    /// Whether the newest registry authorizes one of its copies.
    pub has_valid_copy: bool,
    /// Whether its order stands, and every copy with its approval was orphaned before it could be sent. `was_approved` is false.
    pub has_orphaned_approval: bool,
    /// Set if it was authorized when it was logged, and is not under the newest registry.
    pub former_authorization: Option<Authorization>,
    /// Whether no center that was read has an approval that can release it, so that an unread center may hide one.
    pub may_have_unseen_approval: bool,
    /// Whether only its class keeps it from being sent, so that its report depends on the pending governance operations.
    pub needs_pending_operations: bool,
    /// Whether one of those was logged by its last start time, and makes it routine.
    pub has_pending_table: bool,
    /// Its first start time, or 0 for a recovery command, which a gate without a confirmed time starts at once.
    pub earliest_run_time: MissionTime,
}

/// The signatures that decide whether a cancellation counts.
#[derive(Clone, Debug)]
pub(crate) struct CancellationAuthority {
    /// The command's other authorized copies, whose signers may cancel it too.
    pub other_copies: Vec<(SignedCommand, Vec<CommandSigner>)>,
    /// Set for an open cancellation, on which replaced keys still count.
    pub key_history: Option<Arc<PrincipalKeyHistory>>,
}

/// When and in which boot the outcomes were signed and logged.
#[derive(Clone, Debug)]
pub(crate) struct OutcomeLog {
    /// The candidates for `held_boot`, with the likeliest last.
    pub holding_boots: Vec<BootId>,
    pub signing_boots: Vec<BootId>,
    /// Set if its approval is absent or orphaned, and its target has only signed that it did not run: when that was first logged.
    pub unapproved_outcome_time: Option<MissionTime>,
    pub terminal_outcome_logged_at: Option<MissionTime>,
    /// Set for a cancellation or confirmation that lacks its approval: the command that it names, and how that has ended.
    pub finished_target: Option<(CommandId, OutcomeKind)>,
}

impl CommandReport {
    /// Returns the target's last word on the command, if it has arrived.
    pub fn get_terminal_outcome(&self) -> Option<OutcomeKind> {
        match self.stage {
            CommandStage::Reported(kind) if kind.is_terminal() => Some(kind),
            _ => None,
        }
    }

    /// Returns whether it has had every signature that it needed.
    pub fn was_approved(&self) -> bool {
        self.release.was_approved
    }

    /// Returns when its wait for the root can have begun, or `None` if it can have been sent without a root proof.
    pub fn find_approval_time(&self) -> Option<MissionTime> {
        self.release.approved_at.filter(|_| !self.release.was_routine)
    }

    /// Returns whether it has had all that a gate needs to admit it.
    pub fn was_deliverable(&self) -> bool {
        self.release.was_deliverable
    }

    /// Returns whether a pending operation can release it or replace the key of an outcome, so that a reader must add the
    /// governance entries.
    pub fn needs_pending_operations(&self) -> bool {
        self.release.needs_pending_operations || !self.outcomes.is_empty() || !self.replaced_key_outcomes.is_empty()
    }

    /// Returns whether a pending hazard table makes it routine, and it has no terminal outcome.
    pub fn has_pending_release(&self) -> bool {
        self.release.has_pending_table && self.get_terminal_outcome().is_none()
    }

    /// Returns whether a gateway claims to have sent it.
    pub fn has_uplink(&self) -> bool {
        self.deliveries.iter().any(|delivery| matches!(delivery.event, DeliveryEvent::Uplinked { .. }))
    }

    /// Returns whether the target refuses the order because it has lost its disk since. A recovery command is exempt.
    pub fn is_for_earlier_incarnation(&self, state: &RootState) -> bool {
        let order = &self.command.order;
        state.is_incarnation_obsolete(order.satellite, order.incarnation) && !state.registry.is_recovery_order(order)
    }

    /// Returns whether the command is under way and waits for more than the next pass.
    pub fn expects_forecast(&self) -> bool {
        let order = &self.command.order;
        let has_condition =
            order.execute_at.is_some() || order.predecessor.is_some() || order.extensions.campaign.is_some();
        self.stage.is_under_way()
            && (self.class == CommandClass::Hazardous || has_condition || order.extensions.group.is_some())
    }

    /// Returns whether a [`crate::StatusEvidence`] other than the default can change its status.
    pub fn depends_on_gateways(&self, now: MissionTime) -> bool {
        let has_no_event = self.deliveries.is_empty() && self.outcomes.is_empty();
        let is_open = !self.get_stage_at(now).1;
        self.is_waiting(now)
            || (is_open && (has_no_event || self.command.order.list_required_commands().next().is_some()))
    }

    /// Returns whether it is under way or held, and its last start time has not passed.
    pub fn is_waiting(&self, now: MissionTime) -> bool {
        let is_held = self.stage == CommandStage::Reported(OutcomeKind::Held);
        (self.stage.is_under_way() || is_held) && now <= self.command.order.get_start_deadline()
    }

    /// Returns the order's owner if the owner has signed it. For an order without one, returns the first signer.
    pub fn find_author(&self) -> Option<&CommandSigner> {
        self.signers
            .iter()
            .find(|signer| self.command.order.extensions.owner.is_none_or(|owner| owner == signer.principal))
    }

    /// Lists the principals whose signatures verify.
    pub fn list_signers(&self) -> Vec<PrincipalId> {
        self.signers.iter().map(|signer| signer.principal).collect()
    }

    /// Returns the first cancellation that has authority over the command. Such a command must not be approved.
    pub fn find_authorized_cancellation(&self) -> Option<&CommandRequest> {
        self.cancellations.iter().find(|cancellation| cancellation.is_authorized)
    }

    /// Returns the authorized cancellation that is on its way to the target, or that the target has applied.
    pub fn find_effective_cancellation(&self) -> Option<&CommandRequest> {
        self.find_open_cancellation().filter(|request| request.is_authorized)
    }

    /// Lists the confirmations that name `held_boot`.
    pub fn list_current_confirmations(&self) -> impl Iterator<Item = &CommandRequest> {
        self.confirmations.iter().filter(|request| {
            matches!(request.command.order.action, CommandAction::Confirm { boot, .. } if Some(boot) == self.held_boot)
        })
    }

    /// Returns the cancellation that may still stop the command: one with authority, or else one that awaits approval.
    pub fn find_open_cancellation(&self) -> Option<&CommandRequest> {
        if self.is_terminal {
            return None;
        }
        let awaits_approval =
            |request: &&CommandRequest| request.stage == CommandStage::AwaitingApproval && !request.is_voided;
        let effective = self.cancellations.iter().find(|request| request.is_effective());
        effective.or_else(|| self.cancellations.iter().find(awaits_approval))
    }
}
