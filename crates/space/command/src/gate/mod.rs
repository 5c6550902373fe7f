//! The on-board gate: the only path from a command to the flight software.
//!
//! A command has at most one record, which moves from pending through started to finished and never back. A record
//! is created only from a bundle that verifies, so a forged or incomplete bundle leaves no trace that could block
//! the genuine one. A command whose record may have been pruned is rejected, whatever the clock shows.
//!
//! The disk may be older than the last boot. A command that could have started before this boot is therefore held
//! until operators confirm it, unless a monotonic counter proves that the disk is current. The clock may be wrong too;
//! see [`clock`].

mod catch_up;
mod clock;
mod control;
mod decision;
mod state;

pub use state::{GateState, GateStateV1};
pub(crate) use state::{get_command, get_order};

use crate::courier::{Attestation, Briefing};
use crate::{Execution, ExecutionRequest, ExecutionResult};
use catch_up::CatchUp;
use clock::GateClock;
use decision::{Decision, HoldCause};
use orbital_protocol::*;
use state::{Category, Record, Stage, compute_runnable_time, get_issue_time};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A gate writes its time this often, so that it can tell a restart from an outage, and bound what an old disk can lack.
const TIME_WRITE_INTERVAL_MS: u64 = 600_000;
/// A command that lacks an attestation is held this long after the first briefing of a gateway.
const ATTESTATION_TIMEOUT_MS: u64 = 60_000;
/// Without a ground pass, it is held at this uptime.
const GROUND_PASS_TIMEOUT_MS: u64 = 12 * crate::HOUR_MS;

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
    #[error("the gate holds too many pending or unexpired commands of this class or operator")]
    Full,
    #[error(transparent)]
    Command(#[from] CommandError),
}

pub struct GateConfig {
    pub satellite: NodeId,
    pub verifier: RootVerifier,
    pub boot: BootId,
    /// Mission time per wall time.
    pub clock_speed: f64,
}

/// What the rest of the satellite knows when the gate decides.
pub struct GateInputs<'a> {
    /// The newest final state.
    pub root: &'a RootState,
    /// [`BlockHeader::get_position`] of the head with that state.
    pub head_position: (u32, u64),
    /// The satellite is rejoining or lacks its registered key. Only recovery commands start.
    pub is_suspended: bool,
    /// A live peer has returned this satellite's own outcomes since the boot.
    pub has_returned_outcomes: bool,
    /// Returns the bytes of a software image once they are all on board.
    pub read_image: &'a dyn Fn(BlobId) -> Option<Vec<u8>>,
}

/// A state to make durable.
pub struct GateWrite {
    pub state: GateState,
    /// The monotonic counter must be incremented before the write. A crash between the two leaves a disk that counts as
    /// old. In the opposite order, two different states could carry one value.
    pub is_counter_increment_due: bool,
}

/// The caller must make the result of [`Gate::take_write`] durable before it sends an outcome or dispatches a request.
pub struct Gate {
    config: GateConfig,
    state: GateState,
    clock: GateClock,
    catch_up: CatchUp,
    /// [`GateState::written_at`] of the state that this boot found.
    disk_time: MissionTime,
    /// [`GateState::complete_after`] of that state, if the monotonic counter has proven it current.
    proven_complete_after: Option<MissionTime>,
    /// The monotonic counter has advanced since that state was written.
    is_disk_stale: bool,
    /// In such a pass no peer can return outcomes, so the gate does not wait for them.
    has_had_one_way_pass: bool,
    /// The pending commands that this boot has reported as held, with the time of the report.
    holds: BTreeMap<CommandId, (MissionTime, HoldCause)>,
    /// The uptime from which a command that lacks an attestation is held.
    attestation_deadline_ms: u64,
    /// The pending commands that operators have confirmed for this boot.
    confirmed_commands: BTreeSet<CommandId>,
    /// The commands that the flight software remembers to have executed before this boot, with their times.
    past_executions: BTreeMap<CommandId, MissionTime>,
    has_changed_records: bool,
    /// The gate's time at which [`Self::poll_request`] has work without other input.
    poll_time: MissionTime,
    /// The gate's time at which the state is written although no record has changed.
    write_time: MissionTime,
    /// The command whose result the gate is waiting for.
    running_command: Option<CommandId>,
    /// The registry under which all pending commands were last authorized.
    registry_hash: Option<Hash>,
    new_outcomes: Vec<Outcome>,
}

impl Gate {
    /// `now` is the clock's reading at an uptime of zero. `state` may be of any age.
    pub fn new(now: MissionTime, config: GateConfig, state: GateState, counter: Option<u64>) -> Self {
        let is_disk_current = counter.is_some() && counter == state.counter;
        let is_disk_stale = counter.zip(state.counter).is_some_and(|(counter, written)| counter != written);
        // The next start finds the counter equal to the disk's, and must still catch up.
        let written_at = if is_disk_stale { MissionTime::ZERO } else { state.written_at };
        Self {
            clock: GateClock::new(now, config.clock_speed),
            config,
            catch_up: CatchUp::default(),
            disk_time: state.written_at,
            proven_complete_after: is_disk_current.then_some(state.complete_after),
            is_disk_stale,
            state: GateState { counter, written_at, ..state },
            has_had_one_way_pass: false,
            holds: BTreeMap::new(),
            attestation_deadline_ms: GROUND_PASS_TIMEOUT_MS,
            confirmed_commands: BTreeSet::new(),
            past_executions: BTreeMap::new(),
            has_changed_records: false,
            poll_time: MissionTime::ZERO,
            write_time: if counter.is_some() { MissionTime::ZERO } else { MissionTime::MAX },
            running_command: None,
            registry_hash: None,
            new_outcomes: Vec::new(),
        }
    }

    /// See [`crate::FlightSoftware::list_past_executions`]. They change what the gate reports, never what it starts.
    pub fn set_past_executions(&mut self, executions: Vec<(CommandId, MissionTime)>) {
        self.past_executions = executions.into_iter().collect();
    }

    /// Returns whether the monotonic counter has proven that no record is missing from the disk.
    pub fn is_disk_current(&self) -> bool {
        self.proven_complete_after.is_some()
    }

    /// At the start: returns a time before which every command that ran has an outcome on this disk.
    pub fn get_reported_disk_time(&self) -> MissionTime {
        let has_interrupted_command = self.state.records.values().any(|record| record.stage == Stage::Started);
        if has_interrupted_command { MissionTime::ZERO } else { self.disk_time }
    }

    pub fn has_record(&self, command: &CommandId) -> bool {
        self.state.records.contains_key(command)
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
            self.write_time = self.write_time.min(self.clock.get_time().add_ms(TIME_WRITE_INTERVAL_MS));
        }
    }

    /// `is_fresh`: the message cannot be a recording from before this boot.
    pub fn handle_briefing(&mut self, peer: NodeId, briefing: Briefing, is_fresh: bool) {
        self.clock.handle_report(peer, briefing.time, is_fresh);
        self.has_had_one_way_pass |= !is_fresh;
        if is_fresh || briefing.time >= self.clock.get_boot_bounds().latest {
            if peer.is_center() {
                let pending =
                    self.list_tagged_bundles().map(|(tag, bundle)| (bundle.get_checkpoint().log.center, tag)).collect();
                self.catch_up.retain_synchronized(pending, &briefing);
                self.catch_up.insert_gateway_list(peer, briefing.time, briefing.commands.clone(), is_fresh);
                let deadline_ms = self.clock.get_uptime_ms() + self.clock.get_margin_ms() + ATTESTATION_TIMEOUT_MS;
                self.attestation_deadline_ms = self.attestation_deadline_ms.min(deadline_ms);
            }
            self.catch_up.insert_briefing(peer, briefing);
        }
        if self.lacks_reported_cancellation() {
            self.write_time = MissionTime::ZERO;
        }
        self.poll_time = MissionTime::ZERO;
    }

    /// The caller must have verified the signature of `attestation`. One from before this boot is ignored.
    pub fn handle_attestation(&mut self, Attestation { gateway, satellite, time, commands }: Attestation) {
        if satellite == self.config.satellite && time >= self.clock.get_boot_bounds().latest {
            self.catch_up.insert_gateway_list(gateway, time, commands, false);
            self.poll_time = MissionTime::ZERO;
        }
        if self.lacks_reported_cancellation() {
            self.write_time = MissionTime::ZERO;
        }
    }

    /// Verifies `bundle` under `root`, the newest final state, and records its command as pending. A repeat is ignored.
    pub fn handle_bundle(&mut self, root: &RootState, bundle: &Arc<CommandBundle>) -> Result<(), GateError> {
        let signed = bundle.get_command()?;
        let (order, command, bounds) = (&signed.order, signed.order.compute_id(), self.clock.get_bounds());
        if order.satellite != self.config.satellite {
            return Err(GateError::WrongSatellite(order.satellite));
        }
        if self.has_record(&command) {
            return Ok(());
        }
        if !root.registry.is_recovery_order(order) {
            let current_incarnation = root.get_incarnation(self.config.satellite);
            if order.incarnation > current_incarnation && order.compute_cancelled_id().is_none() {
                return Err(GateError::FutureIncarnation { incarnation: order.incarnation, current_incarnation });
            }
            // This bounds the life of a record.
            if order.not_before.get_ms_since(bounds.latest) > root.registry.parameters.max_command_validity_ms {
                return Err(GateError::TooEarly(order.not_before));
            }
        }
        if order.not_after <= self.state.pruned_until {
            return Err(GateError::Forgotten(order.not_after));
        }
        let class = bundle.verify(&self.config.verifier, root)?;
        let operator = Some(signed.find_operator(self.config.verifier.get_context(), &root.registry)?);
        // Pruning cannot be undone, so the satellite, its peers, an operator and a center must all have reached the time.
        self.state
            .prune_records(bounds.earliest.min(get_issue_time(bundle)).min(bundle.leaf.time).min(order.not_after));
        let category = if order.action.is_control() { Category::Control } else { Category::Command(class) };
        if !self.state.has_capacity(category, operator) {
            return Err(GateError::Full);
        }
        let record = Record {
            center: bundle.get_checkpoint().log.center,
            category,
            operator,
            not_after: order.not_after,
            stage: Stage::Pending { bundle: bundle.clone(), accepted_at: None },
            runnable_from: compute_runnable_time(bundle).max(self.get_runnable_time(order.predecessor)),
        };
        self.insert_record(command, record);
        Ok(())
    }

    /// Takes over an outcome that this satellite once signed, as returned by a peer. If the disk was rolled back to
    /// before that outcome, the command needs no hold. The caller must have verified the signature.
    pub fn adopt_outcome(&mut self, root: &RootState, outcome: &Outcome) {
        if outcome.satellite != self.config.satellite || !outcome.kind.is_terminal() {
            return;
        }
        let stage = Stage::Finished { kind: outcome.kind, time: outcome.time };
        let record = match self.state.records.get(&outcome.command) {
            Some(Record { stage: Stage::Finished { kind, .. }, .. })
                if *kind != OutcomeKind::EffectUnknown || outcome.kind.is_effect_unknown() =>
            {
                return;
            }
            Some(record) => Record { stage, ..*record },
            None => {
                // A window opens within the longest validity of any outcome, and lasts at most as long.
                let max_validity_ms = root.registry.parameters.max_command_validity_ms;
                let not_after = outcome.time.add_ms(max_validity_ms).add_ms(max_validity_ms);
                if not_after <= self.state.pruned_until {
                    return;
                }
                let (center, category, runnable_from) = (outcome.center, Category::Adopted, MissionTime::ZERO);
                Record { center, category, operator: None, not_after, stage, runnable_from }
            }
        };
        self.insert_record(outcome.command, record);
    }

    /// Returns whether [`Self::poll_request`] may have work although its inputs are the same as last time.
    pub fn is_poll_due(&self) -> bool {
        self.clock.get_time() >= self.poll_time
    }

    /// Applies cancellations and confirmations, refuses what can no longer run, and starts the next command that is due.
    pub fn poll_request(&mut self, inputs: &GateInputs<'_>) -> Option<ExecutionRequest> {
        self.catch_up.set_head_position(inputs.head_position);
        self.catch_up.set_centers(inputs.root.registry.centers.keys().copied());
        self.refuse_unauthorized_commands(inputs.root);
        let mut request = self.recover_interrupted_command();
        let mut waiting_commands = Vec::new();
        // A refusal or cancellation can decide the successors of its command, so repeat until nothing changes.
        let mut has_finished_command = true;
        while std::mem::take(&mut has_finished_command) {
            waiting_commands.clear();
            for (command, bundle) in self.state.list_pending_commands() {
                let record = &self.state.records[&command];
                let decision = match (&record.stage, record.category) {
                    (Stage::Started | Stage::Finished { .. }, _) => continue,
                    (_, Category::Control) => {
                        self.apply_control_order(inputs, command, &bundle).map_or(Decision::Wait, Decision::Refuse)
                    }
                    _ => self.decide_command(inputs, command, &bundle),
                };
                match decision {
                    Decision::Start { image, max_delay_ms } if self.running_command.is_none() => {
                        self.set_stage(command, Stage::Started);
                        self.running_command = Some(command);
                        let (order, time) = (get_order(&bundle).clone(), self.clock.get_time());
                        let execution = Execution { command, order, image, time, max_delay_ms };
                        request = Some(ExecutionRequest::Run(Box::new(execution)));
                    }
                    Decision::Start { .. } | Decision::Defer => {}
                    Decision::Wait => waiting_commands.push(command),
                    Decision::Hold(cause) => self.report_hold(command, cause),
                    Decision::Refuse(kind) => {
                        self.refuse_command(command, kind);
                        has_finished_command = true;
                    }
                }
            }
        }
        if self.running_command.is_none() {
            waiting_commands.into_iter().for_each(|command| self.report_acceptance(command));
        }
        self.schedule_timers();
        request
    }

    pub fn handle_result(&mut self, command: CommandId, result: ExecutionResult) {
        if self.running_command != Some(command) {
            return;
        }
        (self.running_command, self.poll_time) = (None, MissionTime::ZERO);
        let kind = match result {
            ExecutionResult::Succeeded => OutcomeKind::Executed,
            ExecutionResult::Forwarded => OutcomeKind::Forwarded,
            ExecutionResult::Failed => OutcomeKind::Failed,
            ExecutionResult::Missed if self.may_have_run(command) => OutcomeKind::EffectUnknown,
            ExecutionResult::Missed => OutcomeKind::Missed,
        };
        // A peer may have returned the outcome of an interrupted command in the meantime.
        if self.state.get_stage(&command) == Some(&Stage::Started) {
            self.finish_command(command, kind);
        }
    }

    /// Returns the clock reading at which the gate has work without other input.
    pub fn get_deadline(&self) -> MissionTime {
        self.clock.convert_to_reading(self.poll_time.min(self.write_time))
    }

    /// Returns the state if a write is due, or if `is_forced`.
    pub fn take_write(&mut self, is_forced: bool) -> Option<GateWrite> {
        let (has_changed_records, now) = (std::mem::take(&mut self.has_changed_records), self.clock.get_time());
        if !(has_changed_records || is_forced || now >= self.write_time) {
            return None;
        }
        self.state.counter = self.state.counter.map(|counter| counter + u64::from(has_changed_records));
        self.state.complete_after = self.get_completeness_time();
        // A second start must not take an outage for a restart or a wrong clock for a checked one, nor forget a briefing.
        if self.lacks_reported_cancellation() {
            self.state.written_at = MissionTime::ZERO;
        } else if self.is_restart() || self.has_caught_up() {
            self.state.written_at = now;
        }
        self.write_time = now.add_ms(TIME_WRITE_INTERVAL_MS);
        let is_counter_increment_due = has_changed_records && self.state.counter.is_some();
        Some(GateWrite { state: self.state.clone(), is_counter_increment_due })
    }

    /// Returns the decisions since the last call.
    pub fn take_outcomes(&mut self) -> Vec<Outcome> {
        std::mem::take(&mut self.new_outcomes)
    }

    /// Lists the current outcome of each remembered command.
    pub fn list_outcomes(&self) -> impl Iterator<Item = Outcome> + '_ {
        self.state.records.keys().filter_map(|command| self.create_outcome(*command))
    }

    pub fn list_pending_bundles(&self) -> impl Iterator<Item = &Arc<CommandBundle>> {
        self.state.records.values().filter_map(Record::get_pending_bundle)
    }

    /// Frees the quota of a revoked operator, and tells the ground at once that a waiting command will not run.
    fn refuse_unauthorized_commands(&mut self, root: &RootState) {
        let previous_hash = self.registry_hash.replace(root.registry.get_hash());
        if previous_hash == self.registry_hash {
            return;
        }
        for (command, bundle) in self.state.list_pending_commands() {
            if !self.is_still_authorized(root, &bundle) {
                self.refuse_command(command, OutcomeKind::Unauthorized);
            }
        }
    }

    fn recover_interrupted_command(&mut self) -> Option<ExecutionRequest> {
        if self.running_command.is_some() {
            return None;
        }
        let (command, _) = self.state.records.iter().find(|(_, record)| record.stage == Stage::Started)?;
        self.running_command = Some(*command);
        Some(ExecutionRequest::Recover(*command))
    }

    /// Sets the next poll to when either time bound reaches a time that a pending order names.
    fn schedule_timers(&mut self) {
        let (now, bounds) = (self.clock.get_time(), self.clock.get_bounds());
        let times = self.list_pending_bundles().flat_map(|bundle| {
            let order = get_order(bundle);
            [
                get_issue_time(bundle),
                order.get_start_time(),
                order.get_start_deadline().add_ms(1),
                order.not_after.add_ms(1),
            ]
        });
        let delays_ms = times.flat_map(|time| [time.get_ms_since(bounds.earliest), time.get_ms_since(bounds.latest)]);
        let attestation_delay_ms = self.attestation_deadline_ms.saturating_sub(self.clock.get_uptime_ms());
        let delays_ms = delays_ms.chain(self.list_pending_bundles().next().map(|_| attestation_delay_ms));
        self.poll_time = now.add_ms(delays_ms.filter(|delay_ms| *delay_ms > 0).min().unwrap_or(u64::MAX));
        if self.write_time == MissionTime::MAX && self.list_pending_bundles().next().is_some() {
            self.write_time = now;
        }
    }

    fn report_acceptance(&mut self, command: CommandId) {
        let is_released = matches!(self.holds.get(&command), Some((_, HoldCause::MissingAttestation)));
        if let Stage::Pending { bundle, accepted_at } = self.state.records[&command].stage.clone()
            && (accepted_at.is_none() || is_released)
        {
            if is_released {
                self.holds.remove(&command);
            }
            self.set_stage(command, Stage::Pending { bundle, accepted_at: Some(self.clock.get_time()) });
        }
    }

    fn report_hold(&mut self, command: CommandId, cause: HoldCause) {
        if let Some(&time) = self.past_executions.get(&command) {
            self.set_stage(command, Stage::Finished { kind: OutcomeKind::Executed, time });
        } else if let Some((_, known_cause)) = self.holds.get_mut(&command) {
            *known_cause = cause;
        } else {
            self.holds.insert(command, (self.clock.get_time(), cause));
            self.new_outcomes.extend(self.create_outcome(command));
        }
    }

    /// A refusal states that the command never ran, so one that may have run ends as [`OutcomeKind::EffectUnknown`].
    fn refuse_command(&mut self, command: CommandId, kind: OutcomeKind) {
        if let Some(&time) = self.past_executions.get(&command) {
            return self.set_stage(command, Stage::Finished { kind: OutcomeKind::Executed, time });
        }
        let is_control = self.state.records[&command].category == Category::Control;
        if is_control || kind.is_effect_unknown() || !self.may_have_run(command) {
            return self.finish_command(command, kind);
        }
        tracing::warn!(%command, reason = ?kind, "refused a command that an earlier boot may have run");
        self.finish_command(command, OutcomeKind::EffectUnknown);
    }

    fn finish_command(&mut self, command: CommandId, kind: OutcomeKind) {
        assert!(kind.is_terminal(), "command {command} cannot finish as {kind:?}");
        self.set_stage(command, Stage::Finished { kind, time: self.clock.get_time() });
    }

    fn set_stage(&mut self, command: CommandId, stage: Stage) {
        let (record, previous_outcome) = (&self.state.records[&command], self.create_outcome(command));
        let is_forward =
            matches!((&record.stage, &stage), (Stage::Pending { .. }, _) | (Stage::Started, Stage::Finished { .. }));
        assert!(is_forward, "command {command} cannot move from {:?} to {stage:?}", record.stage);
        self.insert_record(command, Record { stage, ..*record });
        self.new_outcomes
            .extend(self.create_outcome(command).filter(|outcome| Some(outcome) != previous_outcome.as_ref()));
    }

    fn insert_record(&mut self, command: CommandId, record: Record) {
        if matches!(record.stage, Stage::Finished { .. }) {
            self.holds.remove(&command);
            self.confirmed_commands.remove(&command);
        }
        Arc::make_mut(&mut self.state.records).insert(command, record);
        (self.has_changed_records, self.poll_time) = (true, MissionTime::ZERO);
    }

    fn create_outcome(&self, command: CommandId) -> Option<Outcome> {
        let record = &self.state.records[&command];
        let held_at = self.holds.get(&command).filter(|_| !self.confirmed_commands.contains(&command));
        let (kind, time) = match (&record.stage, held_at) {
            (Stage::Pending { .. }, Some((time, _))) => (OutcomeKind::Held, *time),
            (Stage::Pending { accepted_at, .. }, None) => (OutcomeKind::Accepted, (*accepted_at)?),
            (Stage::Started, _) => return None,
            (Stage::Finished { kind, time }, _) => (*kind, *time),
        };
        Some(Outcome { command, center: record.center, satellite: self.config.satellite, kind, time })
    }
}
