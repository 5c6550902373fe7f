//! The report of one command, derived from the entries of all centers.

use crate::authorization::{Authorization, LoggedCopy, RegistryScope};
use crate::outcomes::{OutcomeSequence, SatelliteStatements};
use crate::unread_centers::list_closed_centers;
use crate::{CommandRefusal, CommandSigner, CommandStage, FleetKeys, LoggedEntry};
use orbital_protocol::*;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// How long after the window a terminal outcome is overdue. Delivery to the target ends at the same time.
const OUTCOME_TIMEOUT_MS: u64 = 2 * 86_400_000;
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
}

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
    /// Advances the stage of a command whose window ended before `now`. No entry records that reliably, and the library
    /// has no clock of its own.
    pub fn apply_time(&mut self, now: MissionTime) {
        (self.stage, self.is_terminal) = self.get_stage_at(now);
        if let Some(authorization) = self.get_former_authorization_at(now) {
            Authorization {
                class: self.class,
                is_authorized: self.is_authorized,
                registry_sequence: self.registry_sequence,
            } = authorization;
        }
    }

    /// Returns what `stage` and `is_terminal` are after [`Self::apply_time`].
    pub fn get_stage_at(&self, now: MissionTime) -> (CommandStage, bool) {
        self.get_stage_given(&self.unread_centers, now)
    }

    /// Does what [`Self::get_stage_at`] does for a report of a catalog, which names no `unread_centers` itself.
    pub fn get_stage_given(&self, unread_centers: &[NodeId], now: MissionTime) -> (CommandStage, bool) {
        let unread_centers = &self.select_unread_centers(unread_centers);
        if self.is_abandoned {
            let has_unread_center = self.has_other_center(unread_centers);
            let end_time = if has_unread_center { self.get_outcome_deadline() } else { self.get_orphaned_end_time() };
            let is_terminal = (self.is_terminal && !has_unread_center) || (now > end_time && !self.has_pending_release);
            return (self.stage, is_terminal);
        }
        let order = &self.command.order;
        let last_time = if self.was_approved { order.not_after } else { order.get_start_deadline() };
        if now <= last_time || self.is_terminal {
            return (self.stage, self.is_terminal);
        }
        // A target answers the cancellation of a command that it never had, and an unread center may have an approval.
        let is_withdrawn = !self.was_approved && self.was_withdrawn();
        let may_get_outcome = self.was_approved || is_withdrawn || !unread_centers.is_empty();
        let is_terminal = (!may_get_outcome || now > self.get_outcome_deadline()) && !self.has_pending_release;
        match self.stage {
            _ if self.was_approved && is_terminal => (CommandStage::OutcomeUnknown, true),
            CommandStage::Withdrawn | CommandStage::Contested | CommandStage::Orphaned => (self.stage, is_terminal),
            _ if is_withdrawn => (CommandStage::Withdrawn, is_terminal),
            _ => (CommandStage::WindowEnded, is_terminal),
        }
    }

    /// An orphaned command that was never sent stays open until its last start time, since it can be logged again or
    /// cancelled. The target answers even a cancellation without authority, when that expires.
    fn get_orphaned_end_time(&self) -> MissionTime {
        let start_deadline = self.command.order.get_start_deadline();
        let may_get_outcome = match self.cancellations.first() {
            Some(earliest) => earliest.issued_at <= start_deadline,
            None => self.outcomes.iter().any(|outcome| outcome.kind == OutcomeKind::Cancelled),
        };
        if may_get_outcome { self.get_outcome_deadline() } else { start_deadline }
    }

    fn get_outcome_deadline(&self) -> MissionTime {
        self.command.order.not_after.add_ms(OUTCOME_TIMEOUT_MS)
    }

    /// Returns what `class` is after [`Self::apply_time`].
    pub fn get_class_at(&self, now: MissionTime) -> CommandClass {
        self.get_former_authorization_at(now).map_or(self.class, |authorization| authorization.class)
    }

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

    /// After the window no gate judges the command any more, so the newest registry has no bearing on it.
    fn get_former_authorization_at(&self, now: MissionTime) -> Option<Authorization> {
        if now > self.command.order.not_after { self.former_authorization } else { None }
    }

    /// Derives the report of command `id` from the `entries` that name it. Returns `None` if none holds its order.
    pub(crate) fn from_entries(
        keys: FleetKeys<'_>,
        id: CommandId,
        mut entries: Vec<&LoggedEntry>,
        chains: ChainQueries<'_>,
    ) -> Option<Self> {
        entries.sort_by_key(|entry| (entry.leaf.time, entry.location));
        let statements = SatelliteStatements::from_entries(keys, &entries, chains.is_chained);
        let ledger_entries = entries.iter().filter(|entry| matches!(entry.leaf.entry, Entry::Command(_)));
        let mut copies: Vec<_> =
            ledger_entries.chain(&statements.authentic).filter_map(|entry| LoggedCopy::from_entry(entry)).collect();
        let order = &copies.first()?.command.order;
        let issued_at = copies.iter().map(|copy| copy.logged_at).min()?;
        let sequence = OutcomeSequence::from_statements(&statements.authentic, order.satellite);
        let outcomes = sequence.list_outcomes();
        let mut replaced_key_outcomes =
            OutcomeSequence::from_statements(&statements.unproven, order.satellite).list_outcomes();
        replaced_key_outcomes.retain(|outcome| !outcomes.contains(outcome));
        let deliveries = list_deliveries(&entries, order);
        let has_uplink = deliveries.iter().any(|delivery| matches!(delivery.event, DeliveryEvent::Uplinked { .. }));
        sort_copies(&mut copies);
        let last_kind = outcomes.last().map(|outcome| outcome.kind);
        let has_ended = last_kind.is_some_and(OutcomeKind::is_terminal);
        let is_open_cancellation = !has_ended && matches!(order.action, CommandAction::Cancel { .. });
        let accepts_replaced_keys = is_open_cancellation
            && (chains.find_software_version)(order.satellite)
                .is_none_or(|version| version >= LASTING_CANCELLATION_SOFTWARE_VERSION);
        let head_scope = if accepts_replaced_keys { RegistryScope::HeadWithReplacedKeys } else { RegistryScope::Head };
        let has_only_refusals = outcomes
            .iter()
            .all(|outcome| matches!(outcome.kind, OutcomeKind::Cancelled | OutcomeKind::Expired | OutcomeKind::Missed));
        // A gateway sends a copy for as long as the operation that voids it is pending, also if that was logged first.
        let former_scope = if has_uplink { RegistryScope::Closest } else { RegistryScope::Logging };
        let end_time = order.get_start_deadline().max(issued_at);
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
        let stage = match (last_kind, status) {
            (Some(kind), _) => CommandStage::Reported(kind),
            (None, EntryStatus::Orphaned) => CommandStage::Orphaned,
            (None, EntryStatus::Contested) => CommandStage::Contested,
            _ if !is_authorized => CommandStage::AwaitingApproval,
            _ if deliveries.iter().any(|delivery| delivery.event == DeliveryEvent::Expired) => {
                CommandStage::WindowEnded
            }
            _ if !has_finality(class) => CommandStage::AwaitingRoot,
            _ if deliveries.is_empty() => CommandStage::AwaitingUplink,
            _ => CommandStage::Uplinked,
        };
        let release = former_authorization.unwrap_or(authorization);
        let was_released = release.is_authorized && has_finality(release.class);
        // A command on board outlives its entry, and the entry of its uplink can be late, or lost with the same center.
        let is_abandoned = stage == CommandStage::Orphaned && !was_released;
        let is_unreleased = !release.is_authorized || (status == EntryStatus::Orphaned && !was_released);
        let needs_pending_operations = is_unreleased && has_only_refusals && class == CommandClass::Hazardous;
        let has_pending_release =
            needs_pending_operations && keys.has_pending_release(chains.operations.values(), &copies, end_time);
        // A gateway can hold a root proof or a hazard table that this reader's head lacks.
        let was_uplinked = (release.is_authorized || has_pending_release) && has_uplink;
        let mut other_copies = Vec::<(SignedCommand, _)>::new();
        if outcomes.is_empty() || sequence.find_software_version() >= Some(ANY_COPY_SOFTWARE_VERSION) {
            for other in copies.iter().filter(|other| !is_orphaned(other) && other.command != copy.command) {
                let is_new = other_copies.iter().all(|(known, _)| known != other.command);
                if is_new
                    && other.command.authorize(keys.verifier.get_context(), keys.registries.get_head_registry()).is_ok()
                {
                    other_copies.push((other.command.clone(), keys.list_signers(other)));
                }
            }
        }
        let unapproved_outcome_time = match is_unreleased && has_only_refusals {
            true => statements.authentic.first().map(|entry| entry.leaf.time),
            false => None,
        };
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
            claimed_location: copy.claimed_location,
            issued_at,
            logged_at: copy.logged_at,
            cancellations: Vec::new(),
            confirmations: Vec::new(),
            deliveries,
            outcomes,
            replaced_key_outcomes,
            held_boot: holding_boots.last().copied(),
            unread_centers: Vec::new(),
            closed_centers: list_closed_centers(
                keys.registries,
                order.extensions.issued_at.unwrap_or_default().min(issued_at),
            ),
            was_deliverable: !is_abandoned && (was_released || was_uplinked || last_kind.is_some()),
            was_approved: release.is_authorized || last_kind.is_some(),
            has_valid_copy,
            earliest_run_time: if is_recovery { MissionTime::ZERO } else { order.get_start_time() },
            holding_boots,
            finished_target: None,
            campaign_refusal: None,
            needs_software_version: (last_kind.is_none() && !other_copies.is_empty())
                || (is_open_cancellation && keys.has_replaced_key(copy.command)),
            key_history: accepts_replaced_keys.then(|| keys.registries.get_key_history().clone()),
            other_copies,
            former_authorization,
            unapproved_outcome_time,
            terminal_outcome_logged_at: (statements.authentic.iter())
                .find(|entry| entry.leaf.entry.get_outcome().is_some_and(|outcome| outcome.kind.is_terminal()))
                .map(|entry| entry.leaf.time),
            may_have_unseen_approval,
            is_unseen_approval_unlikely: !has_uplink && keys.registries.get_head_registry().parameters.has_wan,
            is_abandoned,
            needs_pending_operations,
            has_pending_release,
        })
    }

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
            let copy = LoggedCopy::from_entry(entry)?;
            Some(self.is_cancellable_by(keys, copy.command, copy.logged_at))
        };
        if entries.iter().any(|entry| judge_copy(entry) == Some(true)) {
            entries.retain(|entry| judge_copy(entry) != Some(false) || entry.leaf.entry.get_outcome().is_some());
        }
        let mut request = Self::from_entries(keys, id, entries, chains)?;
        request.apply_target(self);
        Some(request)
    }

    /// Ends this cancellation or confirmation if it lacks its approval, and `target`, which it names, has ended.
    pub(crate) fn apply_target(&mut self, target: &Self) {
        if let Some(kind) = target.get_terminal_outcome()
            && !self.was_approved
            && !self.is_terminal
        {
            let has_expired_first = target.terminal_outcome_logged_at > Some(self.command.order.get_start_deadline());
            self.stage = if has_expired_first { CommandStage::WindowEnded } else { CommandStage::Withdrawn };
            self.is_terminal = true;
            self.finished_target = Some((target.id, kind));
        }
    }

    /// An operation takes effect hours after it is logged, so the registry that a gate applies to `request` can be older
    /// than `logged_at`. Whether its signers are still valid is part of its own authorization.
    fn is_cancellable_by(&self, keys: FleetKeys<'_>, request: &SignedCommand, logged_at: MissionTime) -> bool {
        let context = keys.verifier.get_context();
        let mut registries = keys.registries.list_registries_around(logged_at);
        let signed_registry = registries.find(|registry| request.authorize(context, registry).is_ok());
        let registry = signed_registry.unwrap_or(keys.registries.get_registry_at(logged_at));
        let mut copies = std::iter::once(&self.command).chain(self.other_copies.iter().map(|(copy, _)| copy));
        request.order.compute_cancelled_id().is_some() && copies.any(|copy| request.may_cancel(copy, context, registry))
    }

    /// Adds a cancellation or confirmation of this command. One that nobody has validly signed is ignored.
    pub(crate) fn add_request(&mut self, keys: FleetKeys<'_>, report: Self) {
        let is_signed_under =
            |registry: &Hashed<Registry>| report.command.authorize(keys.verifier.get_context(), registry).is_ok();
        let has_lost_signature = !report.has_valid_copy
            && report.get_terminal_outcome().is_none()
            && keys.registries.list_registries_until(report.logged_at).any(is_signed_under);
        self.needs_software_version |= !self.is_terminal && keys.has_replaced_key(&report.command);
        let Self { id, stage, is_authorized, signers, issued_at, logged_at, command, location, key_history, .. } =
            report;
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
            key_history,
        };
        if let CommandAction::Confirm { boot, .. } = request.command.order.action {
            // The target has refuted that boot, which a clock that was behind may have put in the last position.
            if stage == CommandStage::Reported(OutcomeKind::WrongBoot) && self.holding_boots.len() > 1 {
                self.holding_boots.retain(|other| *other != boot);
                self.held_boot = self.holding_boots.last().copied();
            }
            return self.confirmations.push(request);
        }
        // Once its command has ended, a cancellation ends as executed whoever has signed it. A gate applies an orphaned one too.
        let had_authority = self.is_cancellable_by(keys, &request.command, logged_at);
        request.is_authorized &= had_authority;
        request.is_voided = had_authority && has_lost_signature;
        if self.stage == CommandStage::AwaitingApproval && request.is_authorized && self.is_withdrawn_by(&request) {
            self.stage = CommandStage::Withdrawn;
        }
        self.cancellations.push(request);
    }

    /// A command without an approval has ended at its last start time, so a later cancellation does not change its stage.
    fn is_withdrawn_by(&self, cancellation: &CommandRequest) -> bool {
        let is_voided = self.former_authorization.is_some();
        (cancellation.is_authorized || cancellation.is_voided)
            && (is_voided || cancellation.issued_at <= self.command.order.get_start_deadline())
    }

    /// A voided cancellation counts, because no entry shows whether its operation took effect before the command ended.
    fn was_withdrawn(&self) -> bool {
        self.cancellations.iter().any(|request| self.is_withdrawn_by(request))
    }

    /// Restores the terminal stage that a command without an approval had before its target answered its cancellation.
    /// Call it after the last [`Self::add_request`].
    pub(crate) fn restore_unapproved_end(&mut self) {
        let (stage, end_time) = match self.was_withdrawn() {
            _ if self.status == EntryStatus::Orphaned => (CommandStage::Orphaned, self.get_orphaned_end_time()),
            true => (CommandStage::Withdrawn, self.get_outcome_deadline()),
            false => (CommandStage::WindowEnded, self.command.order.get_start_deadline()),
        };
        if self.unapproved_outcome_time.is_some_and(|time| time > end_time) && !self.has_pending_release {
            self.stage = stage;
            self.was_approved = false;
            self.was_deliverable = false;
        }
    }
}

/// Lists the distinct claims of gateways. A claim that the window ended counts only if the ledger's time agrees.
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

fn is_orphaned(copy: &LoggedCopy<'_>) -> bool {
    copy.entry.status == EntryStatus::Orphaned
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
