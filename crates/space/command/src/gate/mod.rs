//! The on-board gate: the only path from a command to the flight software.
//!
//! A command has at most one record, which moves from pending through started to finished and never back. A record
//! is created only from a bundle that verifies, so a forged or incomplete bundle leaves no trace that could block
//! the genuine one. A command whose record may have been pruned is rejected, whatever the clock shows.
//!
//! The disk may be an old copy; see [`disk`]. A command that the missing records could have started or cancelled is held
//! until operators confirm it. The clock may be wrong too; see [`clock`].

mod catch_up;
mod clock;
mod control;
mod decision;
mod disk;
mod state;

pub use state::{GateState, GateStateV1};
pub(crate) use state::{get_command, get_order};

use crate::courier::{Briefing, Tag};
use crate::{Execution, ExecutionRequest, ExecutionResult};
use catch_up::CatchUp;
use clock::GateClock;
use control::{Authority, TARGET_TIMEOUT_MS};
use decision::Decision;
use disk::DiskStatus;
use orbital_protocol::*;
use state::{Category, Record, Stage, compute_runnable_time, get_creation_time, get_issue_time};
use std::collections::{BTreeMap, btree_map};
use std::sync::Arc;

/// A gate writes its time this often, so that the next boot can tell whether its clock is plausible.
const TIME_WRITE_INTERVAL_MS: u64 = 600_000;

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
    #[error("the signers of this copy have no authority, or no more than those of the pending copy")]
    NoAuthority,
    #[error(transparent)]
    Command(#[from] CommandError),
}

#[derive(Clone)]
pub struct GateConfig {
    pub satellite: NodeId,
    pub verifier: RootVerifier,
    pub boot: BootId,
    /// Mission time per wall time.
    pub clock_speed: f64,
}

impl std::fmt::Debug for GateConfig {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("GateConfig")
            .field("satellite", &self.satellite)
            .field("boot", &self.boot)
            .finish_non_exhaustive()
    }
}

/// What the rest of the satellite knows when the gate decides.
pub struct GateInputs<'a> {
    /// The newest final state.
    pub root: &'a RootState,
    /// [`BlockHeader::get_position`] of the head with that state.
    pub head_position: (u32, u64),
    /// The state of the newest witnessed block above that head.
    pub witnessed_state: Option<&'a RootState>,
    /// The satellite is rejoining or lacks its registered key. Only accepted and recovery commands start.
    pub is_suspended: bool,
    /// A live peer has returned this satellite's own outcomes since the boot.
    pub has_returned_outcomes: bool,
    /// Returns the bytes of a software image once they are all on board.
    pub read_image: &'a dyn Fn(BlobId) -> Option<Vec<u8>>,
    /// See [`crate::courier::Courier::list_void_copies`].
    pub list_void_copies: &'a dyn Fn(CommandId) -> Vec<Tag>,
}

/// A state to make durable.
pub struct GateWrite {
    pub state: GateState,
    /// The monotonic counter must be incremented once `state` is durable.
    pub is_counter_increment_due: bool,
}

/// What this boot has decided about a pending command's need for a confirmation.
#[derive(Debug, Clone, Copy)]
enum Hold {
    Since(MissionTime),
    /// Operators have confirmed the command, or a current disk shows it as accepted.
    Released,
}

/// The caller must complete the result of [`Gate::take_write`], with its increment of the counter, before it sends an
/// outcome or dispatches a request.
#[derive(Debug, Clone)]
pub struct Gate {
    config: GateConfig,
    state: GateState,
    clock: GateClock,
    catch_up: CatchUp,
    disk_status: DiskStatus,
    /// The value of the monotonic counter.
    counter: Option<u64>,
    /// The gate decides nothing before the first write of a boot; see [`disk`].
    is_first_write_due: bool,
    /// In such a pass no peer can return outcomes, so the gate does not wait for them.
    has_had_one_way_pass: bool,
    holds: BTreeMap<CommandId, Hold>,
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
    pub fn new(now: MissionTime, config: GateConfig, mut state: GateState, counter: Option<u64>) -> Self {
        let disk_status = DiskStatus::from_state(&state, counter);
        if disk_status == DiskStatus::Old {
            tracing::warn!(?counter, disk_counter = ?state.counter, "the disk may be old, so earlier commands are held");
            state.revoke_acceptances(now);
        }
        let last_write_time = (disk_status != DiskStatus::Old).then_some(state.written_at);
        let accepted_records =
            state.records.iter().filter(|(_, record)| record.get_acceptance_time() >= Some(state.complete_after));
        Self {
            clock: GateClock::new(now, config.clock_speed, last_write_time),
            config,
            catch_up: CatchUp::default(),
            disk_status,
            counter,
            is_first_write_due: true,
            holds: accepted_records.map(|(command, _)| (*command, Hold::Released)).collect(),
            state,
            has_had_one_way_pass: false,
            past_executions: BTreeMap::new(),
            has_changed_records: false,
            poll_time: MissionTime::ZERO,
            write_time: MissionTime::ZERO,
            running_command: None,
            registry_hash: None,
            new_outcomes: Vec::new(),
        }
    }

    /// See [`crate::FlightSoftware::list_past_executions`].
    pub fn set_past_executions(&mut self, executions: Vec<(CommandId, MissionTime)>) {
        self.past_executions = executions.into_iter().collect();
    }

    /// Returns whether the monotonic counter has proven that no record is missing from the disk.
    pub fn is_disk_current(&self) -> bool {
        self.disk_status != DiskStatus::Old
    }

    /// At the start: returns a time before which every command that ran has an outcome on this disk.
    pub fn get_reported_disk_time(&self) -> MissionTime {
        let has_interrupted_command = self.state.records.values().any(|record| record.stage == Stage::Started);
        if has_interrupted_command { MissionTime::ZERO } else { self.state.written_at }
    }

    /// Returns whether [`Self::handle_bundle`] could admit `bundle`, which holds `command`.
    pub fn is_new_bundle(&self, command: &CommandId, bundle: &Arc<CommandBundle>) -> bool {
        let Ok(signed) = bundle.get_command() else { return false };
        match self.state.get_stage(command) {
            None => true,
            Some(Stage::Pending { bundle: known, .. }) => get_command(known) != signed,
            Some(Stage::Started) => false,
            Some(Stage::Finished { kind, .. }) => !signed.order.is_ended_by(*kind),
        }
    }

    fn has_record(&self, command: &CommandId) -> bool {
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
        tracing::debug!(satellite = %self.config.satellite, now = %self.get_time(), %peer, ?briefing, is_fresh);
        self.clock.handle_report(peer, briefing.time, is_fresh);
        self.has_had_one_way_pass |= !is_fresh;
        if is_fresh || briefing.time >= self.clock.get_boot_bounds().latest {
            self.catch_up.insert_briefing(peer, briefing);
        }
        self.poll_time = MissionTime::ZERO;
    }

    /// Verifies `bundle` under `root`, the newest final state, and records its command as pending. A repeat is ignored.
    pub fn handle_bundle(&mut self, root: &RootState, bundle: &Arc<CommandBundle>) -> Result<(), GateError> {
        let signed = bundle.get_command()?;
        let order = &signed.order;
        let command = order.compute_id();
        let bounds = self.clock.get_bounds();
        if order.satellite != self.config.satellite {
            return Err(GateError::WrongSatellite(order.satellite));
        }
        if !self.is_new_bundle(&command, bundle) {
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
        let category = if order.action.is_control() { Category::Control } else { Category::Command(class) };
        let known = self.state.records.get(&command);
        let known_authority = known.and_then(Record::get_pending_bundle).map(|known| self.check_authority(root, known));
        if self.check_authority(root, bundle) <= known_authority.unwrap_or(Authority::Insufficient) {
            return Err(GateError::NoAuthority);
        }
        let record = Record {
            center: bundle.get_checkpoint().log.center,
            category,
            operator,
            not_after: order.not_after,
            stage: Stage::Pending { bundle: bundle.clone(), accepted_at: known.and_then(Record::get_acceptance_time) },
            runnable_from: known
                .map_or(MissionTime::MAX, |known| known.runnable_from)
                .min(compute_runnable_time(bundle)),
        };
        // Pruning cannot be undone, so the satellite, its peers, an operator and a center must all have reached the time.
        let agreed_time = bounds.earliest.min(get_creation_time(bundle)).min(order.not_after);
        if known.is_none() && !self.state.reserve_capacity(agreed_time, &record) {
            return Err(GateError::Full);
        }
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
                let runnable_from = MissionTime::ZERO;
                Record {
                    center: outcome.center,
                    category: Category::Adopted,
                    operator: None,
                    not_after,
                    stage,
                    runnable_from,
                }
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
        if self.is_first_write_due {
            return None;
        }
        self.catch_up.set_head_position(inputs.head_position);
        self.adopt_past_executions();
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
                        let order = get_order(&bundle).clone();
                        let execution = Execution { command, order, image, time: self.clock.get_time(), max_delay_ms };
                        request = Some(ExecutionRequest::Run(Box::new(execution)));
                    }
                    Decision::Start { .. } | Decision::Defer => {}
                    Decision::Wait => waiting_commands.push(command),
                    Decision::Hold => self.report_hold(command, bundle),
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
        self.running_command = None;
        self.poll_time = MissionTime::ZERO;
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
        let is_first_write = std::mem::take(&mut self.is_first_write_due);
        let needs_next_value = self.has_changed_records || is_first_write;
        // The records that this boot found may come from an interrupted write, so they count as a change too.
        self.has_changed_records = is_first_write;
        let is_counter_increment_due = needs_next_value && self.counter.is_some();
        self.counter = self.counter.map(|counter| counter + u64::from(needs_next_value));
        // An old disk stays old until the time of this boot is known.
        let completeness_time = self.get_completeness_time();
        let disk_counter = completeness_time.and(self.counter);
        let now = self.clock.get_time();
        let written_at = self.clock.get_undisputed_time().unwrap_or(self.state.written_at);
        let has_learned_time = disk_counter != self.state.counter
            || !(self.state.written_at..=self.state.written_at.add_ms(TIME_WRITE_INTERVAL_MS)).contains(&written_at);
        if !(needs_next_value || is_forced || has_learned_time || now >= self.write_time) {
            return None;
        }
        self.state.counter = disk_counter;
        self.state.complete_after = completeness_time.unwrap_or(self.state.complete_after);
        self.state.written_at = written_at;
        self.write_time = now.add_ms(TIME_WRITE_INTERVAL_MS);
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

    fn adopt_past_executions(&mut self) {
        for (command, _) in self.state.list_pending_commands() {
            if let Some(&time) = self.past_executions.get(&command) {
                self.set_stage(command, Stage::Finished { kind: OutcomeKind::Executed, time });
            }
        }
    }

    /// Frees the quota of a revoked operator, and tells the ground at once that a waiting command will not run.
    fn refuse_unauthorized_commands(&mut self, root: &RootState) {
        let previous_hash = self.registry_hash.replace(root.registry.get_hash());
        if previous_hash == self.registry_hash {
            return;
        }
        for (command, bundle) in self.state.list_pending_commands() {
            if self.is_still_authorized(root, &bundle) {
                continue;
            }
            if get_order(&bundle).action.is_control() {
                // An outcome would also end the copies of other signers.
                Arc::make_mut(&mut self.state.records).remove(&command);
            } else {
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
        let now = self.clock.get_time();
        let bounds = self.clock.get_bounds();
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
        let control_records = self.state.records.values().filter(|record| record.category == Category::Control);
        let timeouts =
            control_records.filter_map(|record| Some(record.get_acceptance_time()?.add_ms(TARGET_TIMEOUT_MS)));
        let delays_ms = delays_ms.chain(timeouts.map(|time| time.get_ms_since(now)));
        self.poll_time = now.add_ms(delays_ms.filter(|delay_ms| *delay_ms > 0).min().unwrap_or(u64::MAX));
    }

    fn report_acceptance(&mut self, command: CommandId) {
        if let Stage::Pending { bundle, accepted_at: None } = self.state.records[&command].stage.clone() {
            self.set_stage(command, Stage::Pending { bundle, accepted_at: Some(self.clock.get_time()) });
        }
    }

    fn report_hold(&mut self, command: CommandId, bundle: Arc<CommandBundle>) {
        if let btree_map::Entry::Vacant(entry) = self.holds.entry(command) {
            entry.insert(Hold::Since(self.clock.get_time()));
            self.set_stage(command, Stage::Pending { bundle, accepted_at: None });
        }
    }

    /// A refusal states that the command never ran, so one that may have run ends as [`OutcomeKind::EffectUnknown`].
    fn refuse_command(&mut self, command: CommandId, kind: OutcomeKind) {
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
        let record = &self.state.records[&command];
        let is_forward =
            matches!((&record.stage, &stage), (Stage::Pending { .. }, _) | (Stage::Started, Stage::Finished { .. }));
        assert!(is_forward, "command {command} cannot move from {:?} to {stage:?}", record.stage);
        assert!(!self.is_first_write_due, "command {command} moved to {stage:?} before the first write of the boot");
        self.insert_record(command, Record { stage, runnable_from: self.get_runnable_time(command), ..*record });
        self.new_outcomes.extend(self.create_outcome(command));
    }

    fn insert_record(&mut self, command: CommandId, record: Record) {
        if matches!(record.stage, Stage::Finished { .. }) {
            self.holds.remove(&command);
        }
        Arc::make_mut(&mut self.state.records).insert(command, record);
        self.has_changed_records = true;
        self.poll_time = MissionTime::ZERO;
    }

    fn create_outcome(&self, command: CommandId) -> Option<Outcome> {
        let record = &self.state.records[&command];
        let (kind, time) = match (&record.stage, self.holds.get(&command)) {
            (Stage::Pending { .. }, Some(Hold::Since(time))) => (OutcomeKind::Held, *time),
            (Stage::Pending { accepted_at, .. }, _) => (OutcomeKind::Accepted, (*accepted_at)?),
            (Stage::Started, _) => return None,
            (Stage::Finished { kind, time }, _) => (*kind, *time),
        };
        Some(Outcome { command, center: record.center, satellite: self.config.satellite, kind, time })
    }
}
