//! The on-board gate: the only path from a command to the flight software.
//!
//! A command has at most one record, which moves from pending through started to finished. Only a start that was
//! never dispatched moves back; see [`Gate::handle_pause`]. A record
//! is created only from a bundle that verifies, so a forged or incomplete bundle leaves no trace that could block
//! the genuine one. A command whose record may have been pruned is rejected, whatever the clock shows.
//!
//! The disk may be an old copy; see [`disk`]. A command that the missing records could have started or cancelled is held
//! until operators confirm it. The clock may be wrong too; see [`clock`].

mod admission;
mod clock;
mod control;
mod countersignature;
mod decision;
mod disk;
mod group;
mod predecessor;
mod records;
mod state;

pub use disk::GateWrite;
pub use state::{GateChanges, GateLimits, GateState, GateStateV1};
pub(crate) use state::{get_command, get_order};

use crate::courier::{Briefing, ChainConfig, Tag};
use crate::{ExecutionRequest, ExecutionResult};
use admission::CapacityClaim;
use clock::GateClock;
use control::{Authority, TARGET_TIMEOUT_MS};
use decision::Decision;
use disk::{DiskStatus, UnmarkedRejoin};
use orbital_protocol::*;
use predecessor::GroundPasses;
use state::{Category, QueuePosition, Record, Stage, compute_runnable_time, get_creation_time, get_issue_time};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Why a bundle was ignored. The gate signs nothing and remembers nothing about it.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GateError {
    #[error("command is for satellite {0}")]
    WrongSatellite(NodeId),
    #[error("command is for incarnation {incarnation}, and the root has only reached {current_incarnation}")]
    FutureIncarnation { incarnation: u32, current_incarnation: u32 },
    #[error("command expired at {0}, too long ago for the gate to remember whether it ran")]
    Forgotten(MissionTime),
    #[error("command is not valid before {0}, which is more than max_command_validity_ms ahead")]
    TooEarly(MissionTime),
    #[error("the gate or the outcome chain holds too many commands of this class or operator")]
    Full,
    #[error("the signers of this copy have no authority, or no more than those of the pending copy")]
    NoAuthority,
    #[error(transparent)]
    Command(#[from] CommandError),
}

#[derive(Debug, Clone)]
pub struct GateConfig {
    pub satellite: NodeId,
    pub boot: BootId,
    /// Mission time per wall time.
    pub clock_speed: f64,
    pub limits: GateLimits,
}

/// What the rest of the satellite knows when the gate decides.
pub struct GateInputs<'a> {
    pub verifier: &'a RootVerifier,
    /// The newest final state.
    pub root: &'a RootState,
    /// Ends with the registry of `root`.
    pub key_history: &'a PrincipalKeyHistory,
    /// [`BlockHeader::get_position`] of the head with that state.
    pub head_position: (u32, u64),
    /// The state of the newest witnessed block above that head, or else `root`.
    pub witnessed_state: &'a RootState,
    /// The block with `witnessed_state`.
    pub witnessed_block: BlockId,
    /// The satellite is rejoining or lacks its registered key. Only accepted and recovery commands start.
    pub is_suspended: bool,
    /// The satellite is rejoining, and its disk has an outcome chain. Unlike a wiped one, it holds and accepts commands.
    pub is_rejoining_with_chain: bool,
    /// A live peer has returned this satellite's own outcomes since the boot.
    pub has_returned_outcomes: bool,
    /// See [`crate::FlightSoftware::list_past_executions`].
    pub past_executions: &'a BTreeMap<CommandId, MissionTime>,
    /// Returns the bytes of a software image once they are all on board.
    pub read_image: &'a dyn Fn(BlobId) -> Option<&'a crate::Blob>,
    /// See [`crate::courier::Courier::list_void_copies`].
    pub list_void_copies: &'a dyn Fn(CommandId) -> Vec<Tag>,
    /// See [`crate::courier::Courier::list_command_copies`].
    pub list_command_copies: &'a dyn Fn(CommandId) -> Vec<SignedCommand>,
    /// See [`crate::courier::Courier::holds_bundle`].
    pub holds_bundle: &'a dyn Fn(CommandId, &CommandBundle) -> bool,
    /// See [`crate::courier::Courier::is_cancelled`].
    pub is_cancelled: &'a dyn Fn(CommandId, &SignedCommand) -> bool,
    /// See [`crate::courier::Courier::has_unproven_success`].
    pub has_unproven_success: &'a dyn Fn(CommandId) -> bool,
    /// See [`crate::courier::Courier::evaluate_prerequisites`].
    pub evaluate_prerequisites: &'a dyn Fn(&CommandOrder) -> PrerequisiteState,
}

/// What this boot has decided about a pending command's need for a confirmation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Hold {
    Reported,
    /// Operators have confirmed the command, or a current disk shows it as accepted.
    Released,
    /// Operators have confirmed the command while its predecessor had only an unproven success.
    ReleasedFromPredecessor,
}

/// The caller must complete the result of [`Gate::take_write`], with its increment of the counter, before it sends an
/// outcome or dispatches a request.
#[derive(Debug, Clone)]
pub struct Gate {
    config: GateConfig,
    state: GateState,
    clock: GateClock,
    /// The newest briefing of each peer since the boot, and whether it is fresh.
    briefings: BTreeMap<NodeId, (Briefing, bool)>,
    /// A gateway's briefing of a one-way pass was ignored as a recording, as each is while the clock is far ahead.
    has_ignored_gateway: bool,
    ground_passes: GroundPasses,
    disk_status: DiskStatus,
    unmarked_rejoin: Option<UnmarkedRejoin>,
    /// The value of the monotonic counter.
    counter: Option<u64>,
    has_changed_records: bool,
    holds: BTreeMap<CommandId, Hold>,
    /// The routine commands that this boot has found pending on its disk. Any of them may be a recovery command.
    restored_commands: BTreeSet<CommandId>,
    /// The gate's time at which [`Self::poll_request`] has work without other input.
    poll_time: MissionTime,
    /// The command that an earlier boot left started, until the gate has asked for its result.
    interrupted_command: Option<CommandId>,
    /// The command that this boot has started last, with its record from before that.
    last_started: Option<(CommandId, Record)>,
    /// The registry under which all pending commands were last authorized.
    registry_hash: Option<Hash>,
    /// The root head and the [completeness time](Self::get_completeness_time) under which the accepted commands of sequences that
    /// are not due were last examined. Only those or a briefing, which resets this, can end or hold such a command.
    review_key: Option<((u32, u64), Option<MissionTime>)>,
    /// The claims that have exceeded a limit since the last poll. To verify each further bundle of a flood, at each poll, would
    /// take longer than the link's timeouts.
    refused_claims: BTreeSet<CapacityClaim>,
    new_outcomes: Vec<Outcome>,
}

impl Gate {
    /// `now` is the clock's reading at an uptime of zero. `state` may be of any age. The caller must complete the returned
    /// write before it calls [`Self::poll_request`]; see [`disk`].
    pub fn new(now: MissionTime, config: GateConfig, mut state: GateState, counter: Option<u64>) -> (Self, GateWrite) {
        let disk_status = DiskStatus::from_state(&state, counter);
        if disk_status == DiskStatus::Old {
            tracing::warn!(?counter, disk_counter = ?state.counter, "the disk may be old, so earlier commands are held");
            state.revoke_acceptances(now);
        }
        let last_write_time = (disk_status != DiskStatus::Old).then_some(state.written_at);
        let accepted_records =
            state.records.iter().filter(|(_, record)| record.get_acceptance_time() >= Some(state.complete_after));
        let mut gate = Self {
            clock: GateClock::new(now, config.clock_speed, last_write_time),
            config,
            briefings: BTreeMap::new(),
            has_ignored_gateway: false,
            ground_passes: GroundPasses::default(),
            disk_status,
            unmarked_rejoin: UnmarkedRejoin::from_state(&state, counter),
            counter,
            has_changed_records: true,
            interrupted_command: state.records.find_started_command(),
            holds: accepted_records.map(|(command, _)| (*command, Hold::Released)).collect(),
            restored_commands: state.list_pending_routine_commands().collect(),
            state,
            poll_time: MissionTime::ZERO,
            last_started: None,
            registry_hash: None,
            review_key: None,
            refused_claims: BTreeSet::new(),
            new_outcomes: Vec::new(),
        };
        let first_write = gate.create_write(true);
        (gate, first_write)
    }

    /// At the start: returns what the outcome chain reports about this boot and its disk.
    pub fn create_chain_config(&self) -> ChainConfig {
        let disk_time = match self.interrupted_command {
            Some(_) => MissionTime::ZERO,
            None => self.state.written_at.max(MissionTime(1)),
        };
        ChainConfig { boot: self.config.boot, is_disk_current: self.disk_status != DiskStatus::Old, disk_time }
    }

    /// Returns whether [`Self::handle_bundle`] could admit the copy `signed` of `command`.
    pub fn is_new_copy(&self, command: &CommandId, signed: &SignedCommand) -> bool {
        match self.state.get_stage(command) {
            None => true,
            Some(Stage::Pending { bundle: known, .. }) => get_command(known) != signed,
            Some(Stage::Started | Stage::Group(_)) => false,
            Some(Stage::Finished { kind, .. }) => !signed.order.is_ended_by(*kind),
        }
    }

    /// Returns the satellite's time, without the steps of its clock that peers have not confirmed.
    pub fn get_time(&self) -> MissionTime {
        self.clock.get_time()
    }

    /// Sets the time for the calls that follow. `uptime_ms` is the mission time since the boot, by a monotonic clock.
    pub fn handle_time(&mut self, now: MissionTime, uptime_ms: u64) {
        let has_stepped = self.clock.handle_reading(now, uptime_ms);
        if has_stepped {
            self.poll_time = MissionTime::ZERO;
        }
    }

    /// Reports that the node has read no input for a long time, up to the last [`Self::handle_time`]. Commands that have
    /// fallen due then wait as after a start. `undispatched` was returned as [`ExecutionRequest::Run`], and waits again.
    pub fn handle_pause(&mut self, undispatched: Option<CommandId>) {
        self.clock.record_pause();
        self.poll_time = MissionTime::ZERO;
        if let Some((command, record)) = self.last_started.take_if(|(command, _)| Some(*command) == undispatched)
            && self.state.get_stage(&command) == Some(&Stage::Started)
        {
            self.insert_record(command, record);
        }
    }

    /// `is_fresh`: the message cannot be a recording from before this boot. It is then at most `max_delay_ms` old.
    pub fn handle_briefing(&mut self, peer: NodeId, mut briefing: Briefing, is_fresh: bool, max_delay_ms: u64) {
        tracing::debug!(satellite = %self.config.satellite, now = %self.get_time(), %peer, ?briefing, is_fresh);
        let is_delayed = is_fresh && self.clock.detect_delay(peer, briefing.time, max_delay_ms);
        self.clock.handle_report(peer, briefing.time, is_fresh && !is_delayed);
        if is_fresh || briefing.time >= self.clock.get_latest_boot_time() {
            // Any head that the peer has had since the boot shows the revocations that it knew of during the outage.
            if let Some((previous, _)) = self.briefings.get(&peer)
                && !self.clock.precedes_pause_end(previous.time)
            {
                briefing.head_position = briefing.head_position.min(previous.head_position);
            }
            self.briefings.insert(peer, (briefing, is_fresh));
            if peer.is_center() {
                self.ground_passes.record_briefing(self.clock.get_time());
            }
        } else {
            self.has_ignored_gateway |= peer.is_center();
        }
        self.review_key = None;
        self.poll_time = MissionTime::ZERO;
    }

    /// Verifies `bundle` and records its command as pending. It replaces a pending copy that has less [`Authority`].
    /// `has_chain_capacity`: the outcome chain can keep the outcomes of this order.
    ///
    /// A cancellation entry that is not admitted still cancels its pending commands. It gets its own outcome once it is admitted.
    pub fn handle_bundle(
        &mut self,
        inputs: &GateInputs,
        bundle: &Arc<CommandBundle>,
        has_chain_capacity: bool,
    ) -> Result<(), GateError> {
        let signed = bundle.get_command()?;
        let command = signed.order.compute_id();
        if signed.order.satellite != self.config.satellite {
            return Err(GateError::WrongSatellite(signed.order.satellite));
        }
        if !self.is_new_copy(&command, signed) {
            return Ok(());
        }
        let result = self.admit_bundle(inputs, command, bundle, has_chain_capacity);
        if result.is_err() {
            self.cancel_pending_targets(inputs, command, bundle);
        }
        result
    }

    fn admit_bundle(
        &mut self,
        inputs: &GateInputs,
        command: CommandId,
        bundle: &Arc<CommandBundle>,
        has_chain_capacity: bool,
    ) -> Result<(), GateError> {
        let root = inputs.root;
        let signed = get_command(bundle);
        let order = &signed.order;
        let bounds = self.clock.get_bounds();
        let is_recovery = root.registry.is_recovery_order(order);
        let is_exempt = self.is_exempt_from_limits(inputs, bundle);
        if !is_recovery && !is_exempt {
            let current_incarnation = root.get_incarnation(self.config.satellite);
            if order.incarnation > current_incarnation && !order.action.is_cancellation() {
                return Err(GateError::FutureIncarnation { incarnation: order.incarnation, current_incarnation });
            }
            // This bounds the life of a record.
            if order.not_before.get_ms_since(bounds.latest) > root.registry.parameters.max_command_validity_ms {
                return Err(GateError::TooEarly(order.not_before));
            }
        }
        if order.not_after <= self.state.pruned_until && !is_exempt {
            return Err(GateError::Forgotten(order.not_after));
        }
        let category = Category::from_command(signed, &root.registry);
        let priority = self.compute_admission_priority(inputs, command, bundle);
        let claim = CapacityClaim::new(bundle, category, priority);
        let needs_capacity = !is_exempt && !self.state.records.contains_key(&command);
        if (!is_exempt && !has_chain_capacity) || (needs_capacity && self.refused_claims.contains(&claim)) {
            return Err(GateError::Full);
        }
        inputs.verify_bundle(command, bundle)?;
        let known = self.state.records.get(&command);
        let known_authority = self.state.get_pending_bundle(&command).map(|known| self.check_authority(inputs, known));
        let is_countersigned = self.is_countersigned(inputs, command, bundle);
        if self.check_authority(inputs, bundle) <= known_authority.unwrap_or(Authority::Insufficient)
            && !is_countersigned
        {
            self.keep_queue_position(inputs, command, Some(QueuePosition::from_bundle(bundle)));
            return Err(GateError::NoAuthority);
        }
        let runnable_from = compute_runnable_time(bundle, is_recovery);
        let operator = signed.find_operator(inputs.verifier.get_context(), &inputs.resolve_registry(root, signed))?;
        let record = Record {
            center: bundle.get_checkpoint().log.center,
            category,
            operator: Some(operator),
            not_after: order.not_after,
            stage: Stage::Pending { bundle: bundle.clone(), accepted_at: known.and_then(Record::get_acceptance_time) },
            runnable_from: known.map_or(runnable_from, |known| known.runnable_from.min(runnable_from)),
            queue_position: None,
        };
        let known_position = known.and_then(Record::get_queue_position);
        // Pruning cannot be undone, so the satellite, its peers, an operator and a center must all have reached the time.
        let agreed_time = bounds.earliest.min(get_creation_time(bundle)).min(order.not_after);
        if needs_capacity
            && !self.state.reserve_capacity(agreed_time, &record, self.config.limits.add_reserves(category, priority))
        {
            self.refused_claims.insert(claim);
            return Err(GateError::Full);
        }
        self.insert_record(command, record);
        self.keep_queue_position(inputs, command, known_position);
        self.join_group(command, order);
        if is_countersigned {
            self.report_countersignature(command);
        }
        Ok(())
    }

    /// Takes over an outcome that this satellite once signed, as returned by a peer. If the disk was rolled back to
    /// before that outcome, the command needs no hold. The caller must have verified the signature.
    pub fn adopt_outcome(&mut self, root: &RootState, outcome: &Outcome) {
        if outcome.satellite != self.config.satellite || !outcome.kind.is_terminal() {
            return;
        }
        let stage = Stage::Finished { kind: outcome.kind, time: outcome.time };
        // A window opens within the longest validity of any outcome, and lasts at most as long.
        let not_after = outcome.time.add_ms(root.registry.parameters.max_command_validity_ms.saturating_mul(2));
        let record = match self.state.records.get(&outcome.command) {
            Some(Record { stage: Stage::Finished { kind, .. }, .. })
                if !kind.may_conceal_outcome() || outcome.kind.may_conceal_outcome() =>
            {
                return;
            }
            Some(record) => Record { stage, ..*record },
            None if not_after <= self.state.pruned_until => return,
            None => Record {
                center: outcome.center,
                category: Category::Adopted,
                operator: None,
                not_after,
                stage,
                runnable_from: MissionTime::ZERO,
                queue_position: None,
            },
        };
        self.insert_record(outcome.command, record);
    }

    /// Applies cancellations and confirmations, refuses what can no longer run, and starts the next command that is due.
    pub fn poll_request(&mut self, inputs: &GateInputs) -> Option<ExecutionRequest> {
        self.refused_claims.clear();
        let review_key = Some((inputs.head_position, self.get_completeness_time()));
        let is_reviewed = std::mem::replace(&mut self.review_key, review_key) == review_key;
        let horizon = if is_reviewed { self.clock.get_bounds().latest } else { MissionTime::MAX };
        self.end_void_commands(inputs, horizon);
        let mut request = self.interrupted_command.take().map(ExecutionRequest::Recover);
        let is_idle = self.state.records.find_started_command().is_none();
        // An outcome can decide the successors of its command, so repeat until none is added.
        let mut waiting_commands = loop {
            let previous_outcome_count = self.new_outcomes.len();
            let mut waiting_commands = Vec::new();
            for command in self.state.records.list_pending_commands(horizon) {
                let Some(bundle) = self.state.get_pending_bundle(&command).cloned() else { continue };
                let decision = if get_order(&bundle).action.is_control() {
                    self.apply_control_order(inputs, command, &bundle)
                } else {
                    self.update_group(inputs, command, get_order(&bundle));
                    if self.state.get_pending_bundle(&command).is_none() {
                        continue;
                    }
                    self.decide_command(inputs, command, &bundle)
                };
                match decision {
                    Decision::Start(execution) if is_idle && request.is_none() => {
                        self.last_started = Some((command, self.state.records[&command].clone()));
                        self.insert_record(command, Record { stage: Stage::Started, ..self.state.records[&command] });
                        request = Some(ExecutionRequest::Run(execution));
                    }
                    Decision::Hold if self.holds.get(&command) != Some(&Hold::Reported) => {
                        self.holds.insert(command, Hold::Reported);
                        self.report_outcome(command, OutcomeKind::Held);
                        self.repeat_acceptances(command, get_order(&bundle));
                    }
                    Decision::Start(_) | Decision::Hold | Decision::Defer => {}
                    Decision::Wait if self.state.is_accepted(&command) => {}
                    Decision::Wait => waiting_commands.push((bundle.get_checkpoint().log, bundle.index, command)),
                    Decision::Refuse(kind) => self.refuse_command(command, kind),
                    Decision::Finish(kind) => self.report_outcome(command, kind),
                }
            }
            if self.new_outcomes.len() == previous_outcome_count {
                break waiting_commands;
            }
        };
        if is_idle && request.is_none() {
            // In ledger order, the commands of one sequence share a link.
            waiting_commands.sort_unstable();
            waiting_commands.into_iter().for_each(|(.., command)| self.report_outcome(command, OutcomeKind::Accepted));
        }
        self.schedule_poll();
        request
    }

    pub fn handle_result(&mut self, command: CommandId, result: ExecutionResult) {
        match result {
            // A peer may have returned the outcome of an interrupted command in the meantime.
            _ if self.state.get_stage(&command) != Some(&Stage::Started) => {}
            ExecutionResult::Succeeded => self.report_outcome(command, OutcomeKind::Executed),
            ExecutionResult::Forwarded => self.report_outcome(command, OutcomeKind::Forwarded),
            ExecutionResult::Failed => self.report_outcome(command, OutcomeKind::Failed),
            ExecutionResult::Missed => self.refuse_command(command, OutcomeKind::Missed),
        }
    }

    /// Returns the clock reading from which the gate has work although its inputs are the same as last time.
    pub fn get_deadline(&self) -> MissionTime {
        self.clock.convert_to_reading(self.poll_time.min(self.get_write_deadline()))
    }

    /// Returns the decisions since the last call.
    pub fn take_outcomes(&mut self) -> Vec<Outcome> {
        std::mem::take(&mut self.new_outcomes)
    }

    /// Lists the stored outcome of each remembered command.
    pub fn list_outcomes(&self) -> impl Iterator<Item = Outcome> + '_ {
        self.state.records.iter().filter_map(|(&command, record)| match record.stage {
            Stage::Finished { kind, time } => Some(self.create_outcome(command, kind, time)),
            _ => Some(self.create_outcome(command, OutcomeKind::Accepted, record.get_acceptance_time()?)),
        })
    }

    pub fn list_pending_bundles(&self) -> impl Iterator<Item = &Arc<CommandBundle>> {
        self.state.records.list_pending_records().filter_map(|(_, record)| record.get_pending_bundle())
    }

    /// Ends the pending commands that the flight software has run already, or that a new registry does not authorize.
    /// Also restores the lost record of a predecessor or a cancelled command that the flight software has run.
    fn end_void_commands(&mut self, inputs: &GateInputs, horizon: MissionTime) {
        let previous_hash = self.registry_hash.replace(inputs.root.registry.get_hash());
        for command in self.state.records.list_pending_commands(horizon) {
            let record = self.state.records[&command].clone();
            let Some(bundle) = record.get_pending_bundle() else { continue };
            let is_unauthorized = previous_hash != self.registry_hash && !inputs.is_authorized(inputs.root, bundle);
            if let Some(predecessor) = get_order(bundle).predecessor {
                self.restore_past_execution(inputs, predecessor, record.center);
            }
            for target in get_order(bundle).list_cancelled_ids() {
                let outcome = self.restore_past_execution(inputs, target, record.center);
                self.new_outcomes.extend(outcome);
            }
            if let Some(&time) = inputs.past_executions.get(&command) {
                let outcome = self.create_outcome(command, OutcomeKind::Executed, time);
                self.adopt_outcome(inputs.root, &outcome);
                self.new_outcomes.push(outcome);
            } else if is_unauthorized && record.category == Category::Control {
                // An outcome would also end the copies of other signers.
                self.state.set_record(command, None);
            } else if is_unauthorized {
                self.refuse_command(command, OutcomeKind::Unauthorized);
            } else if previous_hash != self.registry_hash && inputs.root.registry.is_recovery_order(get_order(bundle)) {
                let runnable_from = compute_runnable_time(bundle, true).min(record.runnable_from);
                self.state.set_record(command, Some(Record { runnable_from, ..record }));
            }
        }
    }

    /// Returns the outcome of `command` if it had no record, and now has that of a run that the flight software remembers.
    fn restore_past_execution(&mut self, inputs: &GateInputs, command: CommandId, center: NodeId) -> Option<Outcome> {
        if self.state.records.contains_key(&command) {
            return None;
        }
        let time = *inputs.past_executions.get(&command)?;
        let outcome = Outcome { command, center, satellite: self.config.satellite, kind: OutcomeKind::Executed, time };
        self.adopt_outcome(inputs.root, &outcome);
        self.state.records.contains_key(&command).then_some(outcome)
    }

    /// Sets the next poll to when either time bound reaches a time that a pending order names.
    fn schedule_poll(&mut self) {
        let now = self.clock.get_time();
        let bounds = self.clock.get_bounds();
        let next_due_time = self.state.records.find_next_due_time(bounds.latest);
        let mut delays_ms = Vec::from_iter(next_due_time.map(|time| time.get_ms_since(bounds.latest)));
        for command in self.state.records.list_pending_commands(bounds.latest) {
            let Stage::Pending { bundle, accepted_at } = &self.state.records[&command].stage else { continue };
            let order = get_order(bundle);
            let expiry_times = [order.get_start_deadline(), order.not_after].map(|time| time.add_ms(1));
            for time in [get_issue_time(bundle), order.get_start_time()].into_iter().chain(expiry_times) {
                delays_ms.extend([time.get_ms_since(bounds.earliest), time.get_ms_since(bounds.latest)]);
            }
            delays_ms.extend(accepted_at.map(|time| time.add_ms(TARGET_TIMEOUT_MS).get_ms_since(now)));
        }
        self.poll_time = now.add_ms(delays_ms.into_iter().filter(|delay_ms| *delay_ms > 0).min().unwrap_or(u64::MAX));
    }

    /// A refusal states that the command never ran, so one that may have run ends as [`OutcomeKind::EffectUnknown`].
    fn refuse_command(&mut self, command: CommandId, kind: OutcomeKind) {
        if kind.is_effect_unknown() || !self.may_lack_records_at(self.get_runnable_time(command)) {
            return self.report_outcome(command, kind);
        }
        tracing::warn!(%command, reason = ?kind, "refused a command that an earlier boot may have run");
        self.report_outcome(command, OutcomeKind::EffectUnknown);
    }

    fn create_outcome(&self, command: CommandId, kind: OutcomeKind, time: MissionTime) -> Outcome {
        Outcome { command, center: self.state.records[&command].center, satellite: self.config.satellite, kind, time }
    }

    /// Moves the record of `command` to the stage that `kind` reports. A repeated acceptance is ignored.
    fn report_outcome(&mut self, command: CommandId, kind: OutcomeKind) {
        let time = self.clock.get_time();
        let mut record = self.state.records[&command].clone();
        match (&mut record.stage, kind) {
            (Stage::Pending { accepted_at: Some(_), .. }, OutcomeKind::Accepted) => return,
            (Stage::Pending { accepted_at, .. }, OutcomeKind::Accepted) => *accepted_at = Some(time),
            (Stage::Pending { accepted_at, .. }, OutcomeKind::Held) => *accepted_at = None,
            (Stage::Finished { kind: known, .. }, _) => panic!("command {command} is {kind:?} after {known:?}"),
            (stage, _) => *stage = Stage::Finished { kind, time },
        }
        self.new_outcomes.push(self.create_outcome(command, kind, time));
        self.insert_record(command, record);
    }

    fn insert_record(&mut self, command: CommandId, mut record: Record) {
        // Only the bundle names the predecessor, so a record without it keeps the time that it has inherited.
        if record.get_pending_bundle().is_none() && self.state.get_pending_bundle(&command).is_some() {
            record.runnable_from = self.get_runnable_time(command);
            self.record_member_change(command, &record);
        }
        record.queue_position = record.get_pending_bundle().and(record.queue_position);
        if matches!(record.stage, Stage::Finished { .. }) {
            self.holds.remove(&command);
        }
        self.state.set_record(command, Some(record));
        self.has_changed_records = true;
        self.poll_time = MissionTime::ZERO;
    }
}
