//! The report of one command, derived from the entries of all centers.

mod deadlines;
mod derivation;
mod requests;

pub use requests::CommandRequest;

use crate::authorization::Authorization;
use crate::{CommandRefusal, CommandSigner, CommandStage};
use orbital_protocol::*;
use serde::Serialize;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The first satellite software that judges a cancellation against every authorized copy of its command.
pub(crate) const ANY_COPY_SOFTWARE_VERSION: u8 = 4;

/// What a report needs of the entries that do not name its command.
#[derive(Clone, Copy)]
pub(crate) struct ChainQueries<'a> {
    /// Returns whether the hash chain connects a link to a statement under a valid key.
    pub is_chained: &'a dyn Fn(&ChainLink) -> bool,
    pub find_software_version: &'a dyn Fn(NodeId) -> Option<u8>,
    pub operations: &'a BTreeMap<EntryLocation, LoggedOperation>,
}

/// Everything that the centers have logged about a command.
#[derive(Clone, Debug, Serialize)]
pub struct CommandReport {
    pub id: CommandId,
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
    pub deliveries: Vec<Delivery>,
    /// Verified against the target's key. The last one determines the stage.
    pub outcomes: Vec<Outcome>,
    /// Signed only with a key that had been replaced when they were logged, and not confirmed by the target's hash chain.
    /// They may be forged, and set no stage.
    pub replaced_key_outcomes: Vec<Outcome>,
    /// While the command may be held: the boot that a confirmation must name.
    pub held_boot: Option<BootId>,
    /// The centers that were not read to the end. They may have logged more about the command.
    pub unread_centers: Vec<NodeId>,
    /// The centers whose logs were closed before its order was created.
    #[serde(skip)]
    pub(crate) closed_centers: Vec<NodeId>,
    /// Whether a gate may have admitted it.
    #[serde(skip)]
    was_deliverable: bool,
    /// Whether it has had every signature that it needed, so that gateways may yet send it and its target answer.
    #[serde(skip)]
    pub(crate) was_approved: bool,
    /// Whether the newest registry authorizes one of its copies.
    #[serde(skip)]
    pub(crate) has_valid_copy: bool,
    /// Its first start time, or 0 for a recovery command, which a gate without a confirmed time starts at once.
    #[serde(skip)]
    pub(crate) earliest_run_time: MissionTime,
    /// The candidates for `held_boot`, with the likeliest last.
    #[serde(skip)]
    holding_boots: Vec<BootId>,
    /// Set for a cancellation or confirmation that lacks its approval: the command that it names, and how that has ended.
    #[serde(skip)]
    pub(crate) finished_target: Option<(CommandId, OutcomeKind)>,
    /// Why its campaign can no longer be approved. See [`Self::apply_campaign_refusals`].
    #[serde(skip)]
    pub(crate) campaign_refusal: Option<CommandRefusal>,
    /// The other authorized copies, whose signers may cancel it too. Empty if its target's software is known to disagree.
    #[serde(skip)]
    pub(crate) other_copies: Vec<(SignedCommand, Vec<CommandSigner>)>,
    /// Whether no statement shows that its target's software accepts the cancellations that matter: those by the signers of
    /// its other authorized copies, while it has no outcome, and those with a replaced key.
    #[serde(skip)]
    pub needs_software_version: bool,
    /// Set for an open cancellation, unless its target's software is known to reject replaced keys.
    #[serde(skip)]
    pub(crate) key_history: Option<Arc<PrincipalKeyHistory>>,
    /// Set if it was authorized when it was logged, and is not under the newest registry.
    #[serde(skip)]
    former_authorization: Option<Authorization>,
    /// Set if its approval is absent or orphaned, and its target has only signed that it did not run: when that was first logged.
    #[serde(skip)]
    unapproved_outcome_time: Option<MissionTime>,
    #[serde(skip)]
    terminal_outcome_logged_at: Option<MissionTime>,
    /// Whether no center that was read has an approval that can release it, so that an unread center may hide one.
    #[serde(skip)]
    pub(crate) may_have_unseen_approval: bool,
    /// Whether such an approval needs a second fault: no uplink is logged, and mirrors copy an approval before its anchor.
    #[serde(skip)]
    pub(crate) is_unseen_approval_unlikely: bool,
    /// Whether its entry was orphaned before it could be sent.
    #[serde(skip)]
    pub(crate) is_abandoned: bool,
    /// Whether only its class keeps it from being sent, so that its report depends on the pending governance operations.
    #[serde(skip)]
    pub needs_pending_operations: bool,
    /// Whether one of those was logged by its last start time, and makes it routine.
    #[serde(skip)]
    pub has_pending_release: bool,
    /// Whether it would end at its last start time, and a center may yet commit an entry that is dated by then.
    #[serde(skip)]
    pub(crate) awaits_watermark: bool,
}

impl CommandReport {
    /// Returns the target's last word on the command, if it has arrived.
    pub fn get_terminal_outcome(&self) -> Option<OutcomeKind> {
        match self.stage {
            CommandStage::Reported(kind) if kind.is_terminal() => Some(kind),
            _ => None,
        }
    }

    /// Returns whether it has had all that a gate needs to admit it.
    pub fn was_deliverable(&self) -> bool {
        self.was_deliverable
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
        self.stage.is_under_way() && (self.class == CommandClass::Hazardous || has_condition)
    }

    /// Returns whether gateways may know more than its entries show: an uplink, a limit that keeps it from its gate, or
    /// a pending operation that voids it.
    pub fn depends_on_gateways(&self, now: MissionTime) -> bool {
        self.is_waiting(now) || self.needs_uplink_evidence(now)
    }

    /// Returns whether it is under way or held, and its last start time has not passed.
    pub(crate) fn is_waiting(&self, now: MissionTime) -> bool {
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
