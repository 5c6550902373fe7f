//! The report of one command, derived from the entries of all centers.

use crate::authorization::{Authorization, LoggedCopy, RegistryScope};
use crate::stage::get_precedence;
use crate::statement::{KeyValidity, verify_statement};
use crate::{CommandSigner, CommandStage, FleetKeys, LoggedEntry};
use orbital_protocol::*;
use serde::Serialize;
use std::collections::BTreeSet;

/// How long after the window a terminal outcome is overdue. Delivery to the target ends at the same time.
const OUTCOME_TIMEOUT_MS: u64 = 2 * 86_400_000;

/// Everything that the centers have logged about a command.
#[derive(Clone, Debug, Serialize)]
pub struct CommandReport {
    pub id: CommandId,
    pub stage: CommandStage,
    /// Whether nothing further is expected. An outcome that arrives late can still make the stage more definite.
    pub is_terminal: bool,
    pub class: CommandClass,
    /// Whether it has every signature that its class needs.
    pub is_authorized: bool,
    /// The `governance_sequence` of the registry under which `class` and `is_authorized` hold: the newest while the
    /// command is on its way, and that of its time afterwards.
    pub registry_sequence: u64,
    /// False if a governance operation was not found, so that a former key or name may be unknown.
    pub is_registry_history_complete: bool,
    /// The logged copy that has come furthest.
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
    /// Signed only with a key that had been replaced when they were logged. They may be forged, and set no stage.
    pub replaced_key_outcomes: Vec<Outcome>,
    /// While the command is held: the boot that a confirmation must name.
    pub held_boot: Option<BootId>,
    /// The centers that were not read to the end. They may have logged more about the command.
    pub unread_centers: Vec<NodeId>,
    /// Whether a gate may have admitted it.
    #[serde(skip)]
    was_deliverable: bool,
    /// Set if it was authorized when it was logged, and is not under the newest registry.
    #[serde(skip)]
    former_authorization: Option<Authorization>,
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
}

impl CommandRequest {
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
        let overdue_ms = now.get_ms_since(self.command.order.not_after);
        match self.stage {
            _ if overdue_ms == 0 || self.is_terminal => (self.stage, self.is_terminal),
            _ if self.was_deliverable && overdue_ms > OUTCOME_TIMEOUT_MS => (CommandStage::OutcomeUnknown, true),
            CommandStage::Withdrawn | CommandStage::Contested | CommandStage::Orphaned => {
                (self.stage, !self.was_deliverable)
            }
            _ => (CommandStage::WindowEnded, !self.was_deliverable),
        }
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

    /// Returns whether a command without a terminal outcome may have run by `now`, for all that the centers have logged.
    pub fn may_have_run(&self, now: MissionTime) -> bool {
        let may_be_on_board =
            !(self.deliveries.is_empty() && self.outcomes.is_empty() && self.unread_centers.is_empty());
        self.was_deliverable && may_be_on_board && now >= self.command.order.get_start_time()
    }

    /// Returns whether the target refuses the order because it has lost its disk since. A recovery command is exempt.
    pub fn is_for_earlier_incarnation(&self, state: &RootState) -> bool {
        let order = &self.command.order;
        order.incarnation < state.get_incarnation(order.satellite) && !state.registry.is_recovery_order(order)
    }

    /// Returns whether the command is under way and waits for more than the next pass.
    pub fn expects_forecast(&self) -> bool {
        let order = &self.command.order;
        let has_condition =
            order.execute_at.is_some() || order.predecessor.is_some() || order.extensions.campaign.is_some();
        self.stage.is_under_way() && (self.class == CommandClass::Hazardous || has_condition)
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
        let is_effective = |request: &&CommandRequest| {
            let is_applied = request.stage == CommandStage::Reported(OutcomeKind::Executed);
            request.is_authorized && (request.stage.is_under_way() || is_applied)
        };
        let awaits_approval = |request: &&CommandRequest| request.stage == CommandStage::AwaitingApproval;
        self.cancellations.iter().find(is_effective).or_else(|| self.cancellations.iter().find(awaits_approval))
    }

    /// After the window no gate judges the command any more, so the newest registry has no bearing on it.
    fn get_former_authorization_at(&self, now: MissionTime) -> Option<Authorization> {
        if now > self.command.order.not_after { self.former_authorization } else { None }
    }

    /// Derives the report of command `id` from the `entries` that name it. Returns `None` if none holds its order.
    pub(crate) fn from_entries(keys: FleetKeys<'_>, id: CommandId, mut entries: Vec<&LoggedEntry>) -> Option<Self> {
        entries.sort_by_key(|entry| (entry.leaf.time, entry.location));
        let (statements, replaced_key_statements) = list_satellite_statements(keys, &entries);
        let ledger_entries = entries.iter().filter(|entry| matches!(entry.leaf.entry, Entry::Command(_)));
        let copies: Vec<_> =
            ledger_entries.chain(&statements).filter_map(|entry| LoggedCopy::from_entry(entry)).collect();
        let order = &copies.first()?.command.order;
        let issued_at = copies.iter().map(|copy| copy.logged_at).min()?;
        let (outcomes, boots): (Vec<_>, Vec<_>) = sort_outcomes(&statements, order.satellite).into_iter().unzip();
        let replaced_key_outcomes = sort_outcomes(&replaced_key_statements, order.satellite)
            .into_iter()
            .map(|(outcome, _)| outcome)
            .filter(|outcome| !outcomes.contains(outcome))
            .collect();
        let deliveries = list_deliveries(&entries, order);
        let (copy, authorization, former_authorization) = judge_copies(keys, copies, !outcomes.is_empty())?;

        let Authorization { class, is_authorized, registry_sequence } = authorization;
        let status = copy.entry.status;
        let last_kind = outcomes.last().map(|outcome| outcome.kind);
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
        Some(Self {
            id,
            stage,
            is_terminal: is_abandoned || last_kind.is_some_and(OutcomeKind::is_terminal),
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
            held_boot: if last_kind == Some(OutcomeKind::Held) { boots.last().copied().flatten() } else { None },
            unread_centers: Vec::new(),
            was_deliverable: was_released || last_kind.is_some(),
            former_authorization,
        })
    }

    /// Derives the report of a cancellation or confirmation of this command. Anyone can log a copy of a cancellation
    /// under their own signature, so copies without authority count only if there is no other.
    pub(crate) fn derive_request(
        &self,
        keys: FleetKeys<'_>,
        id: CommandId,
        mut entries: Vec<&LoggedEntry>,
    ) -> Option<Self> {
        let judge_copy = |entry: &LoggedEntry| {
            let copy = LoggedCopy::from_entry(entry)?;
            Some(entry.status != EntryStatus::Orphaned && self.is_cancellable_by(keys, copy.command, copy.logged_at))
        };
        if entries.iter().any(|entry| judge_copy(entry) == Some(true)) {
            entries.retain(|entry| judge_copy(entry) != Some(false) || entry.leaf.entry.get_outcome().is_some());
        }
        Self::from_entries(keys, id, entries)
    }

    fn is_cancellable_by(&self, keys: FleetKeys<'_>, request: &SignedCommand, logged_at: MissionTime) -> bool {
        let registry = keys.registries.get_registry_at(logged_at);
        request.order.compute_cancelled_id().is_some()
            && request.may_cancel(&self.command, keys.verifier.get_context(), registry)
    }

    /// Adds a cancellation or confirmation of this command. One that nobody has validly signed is ignored.
    pub(crate) fn add_request(&mut self, keys: FleetKeys<'_>, report: Self) {
        let Self { id, stage, is_authorized, signers, issued_at, logged_at, command, location, status, .. } = report;
        if signers.is_empty() {
            return;
        }
        let mut request = CommandRequest { id, stage, is_authorized, signers, issued_at, command, location };
        if request.command.order.compute_cancelled_id().is_none() {
            return self.confirmations.push(request);
        }
        let is_executed = stage == CommandStage::Reported(OutcomeKind::Executed);
        // Once its command has ended, a cancellation ends as executed whoever has signed it.
        request.is_authorized &= (is_executed || status != EntryStatus::Orphaned)
            && self.is_cancellable_by(keys, &request.command, logged_at);
        if request.is_authorized && self.stage == CommandStage::AwaitingApproval {
            self.stage = CommandStage::Withdrawn;
        }
        self.cancellations.push(request);
    }
}

/// Returns the first entry of each distinct outcome statement whose signature verifies. The second list has those that
/// were logged after their key was replaced.
fn list_satellite_statements<'a>(
    keys: FleetKeys<'_>,
    entries: &[&'a LoggedEntry],
) -> (Vec<&'a LoggedEntry>, Vec<&'a LoggedEntry>) {
    let mut encodings = BTreeSet::new();
    let mut statements = Vec::new();
    let mut replaced_key_statements = Vec::new();
    for entry in entries {
        let Some(outcome) = entry.leaf.entry.get_outcome() else { continue };
        let is_new = encodings.insert(codec::encode(&entry.leaf.entry));
        if !is_new {
            continue;
        }
        let Ok(status) = entry.leaf.entry.verify_satellite_signature(keys.verifier) else { continue };
        if status != KeyStatus::Replaced
            || verify_statement(keys, outcome.satellite, &entry.leaf) == Some(KeyValidity::Valid)
        {
            statements.push(*entry);
        } else {
            replaced_key_statements.push(*entry);
        }
    }
    (statements, replaced_key_statements)
}

/// Returns the distinct outcomes that `target` signed, each with its boot, and the decisive one last.
///
/// Boots are ordered by their first entry and the outcomes of a boot by sequence number, so neither a replay nor the
/// satellite's clock can reorder them.
fn sort_outcomes(statements: &[&LoggedEntry], target: NodeId) -> Vec<(Outcome, Option<BootId>)> {
    let mut boots = Vec::new();
    let mut ranked = Vec::<(_, &Outcome, _)>::new();
    for entry in statements.iter().map(|entry| &entry.leaf.entry) {
        let Some(outcome) = entry.get_outcome().filter(|outcome| outcome.satellite == target) else { continue };
        let (boot, sequence) = entry.get_link().map(|signed| (signed.link.boot, signed.link.sequence)).unzip();
        if !boots.contains(&boot) {
            boots.push(boot);
        }
        let boot_index = boots.iter().position(|known| *known == boot);
        ranked.push(((get_precedence(outcome.kind), boot_index, sequence), outcome, boot));
    }
    ranked.sort_by_key(|(rank, ..)| std::cmp::Reverse(*rank));
    ranked.dedup_by_key(|(_, outcome, _)| *outcome);
    ranked.into_iter().rev().map(|(_, outcome, boot)| (outcome.clone(), boot)).collect()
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

/// Selects the copy that has come furthest. Returns it, its authorization, and the authorization that it has lost.
fn judge_copies<'a>(
    keys: FleetKeys<'_>,
    mut copies: Vec<LoggedCopy<'a>>,
    has_outcome: bool,
) -> Option<(LoggedCopy<'a>, Authorization, Option<Authorization>)> {
    let is_orphaned = |copy: &LoggedCopy<'_>| copy.entry.status == EntryStatus::Orphaned;
    copies.sort_by_key(|copy| {
        (copy.claimed_location.is_some(), is_orphaned(copy), copy.entry.status != EntryStatus::RootFinal)
    });
    if has_outcome {
        let (copy, authorization) = keys.select_copy(&copies, RegistryScope::Closest)?;
        return Some((copy, authorization, None));
    }
    if !copies.iter().all(is_orphaned) {
        copies.retain(|copy| !is_orphaned(copy));
    }
    let (copy, authorization) = keys.select_copy(&copies, RegistryScope::Head)?;
    if !authorization.is_authorized
        && let Some((former_copy, former)) = keys.select_copy(&copies, RegistryScope::Logging)
        && former.is_authorized
    {
        return Some((former_copy, authorization, Some(former)));
    }
    Some((copy, authorization, None))
}
