//! The on-board gate: the only path from a command to the flight software.
//!
//! A command has at most one record, which moves from pending through started to finished and never back. A record
//! is created only from a bundle that verifies, so a forged or incomplete bundle leaves no trace that could block
//! the genuine one. A record is pruned only once the gate's clock, which never decreases, rejects its command.

use crate::{EXPIRY_GRACE_MS, Execution, ExecutionRequest, ExecutionResult, HOUR_MS};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Per [`Category`], so that routine commands cannot displace hazardous ones or cancellations. One operator gets half.
const MAX_PENDING_COUNT: usize = 256;
const MAX_RECORD_COUNT: usize = 4096;
/// An idle gate persists its clock this often.
const CLOCK_PERSIST_INTERVAL_MS: u64 = HOUR_MS;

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

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Category {
    Cancellation,
    Command(CommandClass),
    /// Learned from a peer, by [`Gate::adopt_outcome`].
    Adopted,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Stage {
    /// `accepted_at` is set once the command has had to wait.
    Pending {
        bundle: Arc<CommandBundle>,
        accepted_at: Option<MissionTime>,
    },
    Started,
    Finished {
        kind: OutcomeKind,
        time: MissionTime,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Record {
    center: NodeId,
    category: Category,
    operator: Option<PrincipalId>,
    not_after: MissionTime,
    stage: Stage,
}

/// What the gate must find again after a restart. Cloning copies no records.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GateState {
    /// The greatest time that the clock has shown.
    latest_time: MissionTime,
    records: Arc<BTreeMap<CommandId, Record>>,
}

/// What to do with a pending command now.
enum Decision {
    Wait,
    Refuse(OutcomeKind),
    Start { image: Option<Vec<u8>> },
}

/// The caller must make the result of [`Gate::take_state`] durable before it signs an outcome or dispatches a request.
pub struct Gate {
    satellite: NodeId,
    verifier: RootVerifier,
    state: GateState,
    persisted_time: MissionTime,
    is_dirty: bool,
    /// The command whose result the gate is waiting for.
    running_command: Option<CommandId>,
    /// The registry under which all pending commands were last authorized.
    registry_hash: Option<Hash>,
    new_outcomes: Vec<Outcome>,
}

impl Gate {
    /// `state` may be the default only for an incarnation that has never run a command.
    pub fn new(satellite: NodeId, verifier: RootVerifier, state: GateState) -> Self {
        let persisted_time = state.latest_time;
        Self {
            satellite,
            verifier,
            state,
            persisted_time,
            is_dirty: false,
            running_command: None,
            registry_hash: None,
            new_outcomes: Vec::new(),
        }
    }

    pub fn has_record(&self, command: &CommandId) -> bool {
        self.state.records.contains_key(command)
    }

    /// Verifies `bundle` under `root`, the newest final state, and records its command as pending. A repeat is ignored.
    pub fn handle_bundle(
        &mut self,
        now: MissionTime,
        root: &RootState,
        bundle: &Arc<CommandBundle>,
    ) -> Result<(), GateError> {
        self.advance_clock(now);
        let order = &bundle.get_command()?.order;
        let command = order.compute_id();
        let current_incarnation = root.get_incarnation(self.satellite);
        if order.satellite != self.satellite {
            return Err(GateError::WrongSatellite(order.satellite));
        }
        if self.has_record(&command) {
            return Ok(());
        }
        if self.is_forgotten(order.not_after) {
            return Err(GateError::Forgotten(order.not_after));
        }
        if order.incarnation > current_incarnation {
            return Err(GateError::FutureIncarnation { incarnation: order.incarnation, current_incarnation });
        }
        let max_validity_ms = root.registry.parameters.max_command_validity_ms;
        // This bounds the life of a record.
        if order.not_before.get_ms_since(now) > max_validity_ms {
            return Err(GateError::TooEarly(order.not_before));
        }
        let class = bundle.verify(&self.verifier, root)?;
        let operator = Some(bundle.get_command()?.find_operator(self.verifier.get_context(), &root.registry)?);
        let is_cancellation = order.compute_cancelled_id().is_some();
        let category = if is_cancellation { Category::Cancellation } else { Category::Command(class) };
        if !self.has_capacity(category, operator) {
            return Err(GateError::Full);
        }
        let stage = Stage::Pending { bundle: bundle.clone(), accepted_at: None };
        let center = bundle.get_checkpoint().log.center;
        self.insert_record(command, Record { center, category, operator, not_after: order.not_after, stage });
        Ok(())
    }

    /// Takes over an outcome that this satellite once signed, as returned by a peer. If the disk was rolled back to
    /// before that outcome, the command is not run again. The caller must have verified the signature.
    pub fn adopt_outcome(&mut self, root: &RootState, outcome: &Outcome) {
        if outcome.satellite != self.satellite || !outcome.kind.is_terminal() {
            return;
        }
        let stage = Stage::Finished { kind: outcome.kind, time: outcome.time };
        let record = match self.state.records.get(&outcome.command) {
            Some(Record { stage: Stage::Finished { .. }, .. }) => return,
            Some(record) => Record { stage, ..*record },
            // A command starts only inside its window, which therefore ends within the longest validity.
            None => {
                let not_after = outcome.time.add_ms(root.registry.parameters.max_command_validity_ms);
                Record { center: outcome.center, category: Category::Adopted, operator: None, not_after, stage }
            }
        };
        if !self.is_forgotten(record.not_after) {
            self.insert_record(outcome.command, record);
        }
    }

    /// Applies cancellations, refuses what can no longer run, and starts the next command that is due.
    ///
    /// `read_image` returns the bytes of a software image once they are all on board.
    pub fn poll_request(
        &mut self,
        now: MissionTime,
        root: &RootState,
        read_image: impl Fn(BlobId) -> Option<Vec<u8>>,
    ) -> Option<ExecutionRequest> {
        self.advance_clock(now);
        self.refuse_unauthorized_commands(now, root);
        let mut request = self.recover_interrupted_command();
        // A refusal or cancellation can decide the successors of its command, so repeat until nothing changes.
        let mut has_finished_command = true;
        while std::mem::take(&mut has_finished_command) {
            for (command, bundle) in self.list_pending_commands() {
                if !matches!(self.state.records[&command].stage, Stage::Pending { .. }) {
                    continue;
                }
                let order = get_order(&bundle);
                match (self.decide_command(now, root, &bundle, &read_image), order.compute_cancelled_id()) {
                    (Decision::Wait, _) => continue,
                    (Decision::Refuse(kind), _) => self.finish_command(now, command, kind),
                    (Decision::Start { .. }, Some(target)) => self.apply_cancellation(now, command, target),
                    (Decision::Start { image }, None) => {
                        self.set_stage(command, Stage::Started);
                        self.running_command = Some(command);
                        let execution = Execution { command, order: order.clone(), image, time: now };
                        request = Some(ExecutionRequest::Run(Box::new(execution)));
                        continue;
                    }
                }
                has_finished_command = true;
            }
        }
        if self.running_command.is_none() {
            self.announce_waiting_commands(now);
        }
        request
    }

    pub fn handle_result(&mut self, now: MissionTime, command: CommandId, result: ExecutionResult) {
        if self.running_command.take_if(|running| *running == command).is_some() {
            let kind = if result == ExecutionResult::Succeeded { OutcomeKind::Executed } else { OutcomeKind::Failed };
            self.finish_command(now, command, kind);
        }
    }

    /// Records `now`, so that a later step back revives nothing.
    pub fn advance_clock(&mut self, now: MissionTime) {
        self.state.latest_time = self.state.latest_time.max(now);
        self.is_dirty |= self.state.latest_time.get_ms_since(self.persisted_time) >= CLOCK_PERSIST_INTERVAL_MS;
    }

    /// Returns the first time after `now` at which [`Self::poll_request`] has work without other input.
    pub fn get_deadline(&self, now: MissionTime) -> MissionTime {
        let orders = self.list_pending_bundles().map(|bundle| get_order(bundle));
        let times = orders.flat_map(|order| [get_start_time(order), order.not_after.add_ms(1)]);
        let persist_time = self.persisted_time.add_ms(CLOCK_PERSIST_INTERVAL_MS);
        times.filter(|time| *time > now).fold(persist_time, MissionTime::min)
    }

    /// Returns the state if it has changed, or if `is_forced`.
    pub fn take_state(&mut self, is_forced: bool) -> Option<GateState> {
        (std::mem::take(&mut self.is_dirty) || is_forced).then(|| {
            self.prune_records();
            self.persisted_time = self.state.latest_time;
            self.state.clone()
        })
    }

    /// Returns the decisions since the last call.
    pub fn take_outcomes(&mut self) -> Vec<Outcome> {
        std::mem::take(&mut self.new_outcomes)
    }

    /// Lists the current outcome of each remembered command.
    pub fn list_outcomes(&self) -> impl Iterator<Item = Outcome> + '_ {
        self.state.records.iter().filter_map(|(command, record)| self.create_outcome(*command, record))
    }

    pub fn list_pending_bundles(&self) -> impl Iterator<Item = &Arc<CommandBundle>> {
        self.state.records.values().filter_map(Record::get_pending_bundle)
    }

    fn decide_command(
        &self,
        now: MissionTime,
        root: &RootState,
        bundle: &CommandBundle,
        read_image: impl Fn(BlobId) -> Option<Vec<u8>>,
    ) -> Decision {
        let order = get_order(bundle);
        if order.incarnation != root.get_incarnation(self.satellite) {
            return Decision::Refuse(OutcomeKind::WrongIncarnation);
        }
        if self.state.latest_time > order.not_after {
            return Decision::Refuse(OutcomeKind::Expired);
        }
        match order.predecessor.map(|predecessor| self.state.records.get(&predecessor).map(|record| &record.stage)) {
            None | Some(Some(Stage::Finished { kind: OutcomeKind::Executed, .. })) => {}
            Some(Some(Stage::Finished { .. })) => return Decision::Refuse(OutcomeKind::PredecessorFailed),
            Some(_) => return Decision::Wait,
        }
        // A cancellation has the window of its target, and must take effect before that window opens.
        let is_due = match order.action {
            CommandAction::Cancel { .. } => order.execute_at.is_none_or(|time| time <= now),
            _ => get_start_time(order) <= now && self.running_command.is_none(),
        };
        if !is_due {
            return Decision::Wait;
        }
        let image = match order.action {
            CommandAction::SoftwareLoad { image } => {
                match read_image(image).filter(|bytes| BlobId::from_bytes(bytes) == Some(image)) {
                    None => return Decision::Wait,
                    bytes => bytes,
                }
            }
            _ => None,
        };
        if !self.is_still_authorized(root, bundle) {
            return Decision::Refuse(OutcomeKind::Unauthorized);
        }
        Decision::Start { image }
    }

    /// Frees the quota of a revoked operator, and tells the ground at once that a waiting command will not run.
    fn refuse_unauthorized_commands(&mut self, now: MissionTime, root: &RootState) {
        if self.registry_hash.replace(root.registry.get_hash()) != Some(root.registry.get_hash()) {
            for (command, bundle) in self.list_pending_commands() {
                if !self.is_still_authorized(root, &bundle) {
                    self.finish_command(now, command, OutcomeKind::Unauthorized);
                }
            }
        }
    }

    /// Keys, classes and epochs may have changed since the bundle was accepted.
    fn is_still_authorized(&self, root: &RootState, bundle: &CommandBundle) -> bool {
        match bundle.verify(&self.verifier, root) {
            // The receipt verified at acceptance, and a planned change of validators keeps every entry.
            Err(CommandError::EpochNotOpen(log)) => (root.chain.logs.get(&log))
                .is_some_and(|state| state.status == EpochStatus::Closed && bundle.index < state.get_size()),
            result => result.is_ok(),
        }
    }

    fn apply_cancellation(&mut self, now: MissionTime, cancellation: CommandId, target: CommandId) {
        let kind = match self.state.records.get(&target).map(|record| &record.stage) {
            Some(Stage::Started | Stage::Finished { kind: OutcomeKind::Executed | OutcomeKind::Failed, .. }) => {
                OutcomeKind::CancelledTooLate
            }
            Some(Stage::Finished { .. }) => OutcomeKind::Executed,
            stage => {
                if stage.is_none() {
                    // The target has the same `not_after` as its cancellation, so it is blocked for its whole window.
                    self.insert_record(target, self.state.records[&cancellation].clone());
                }
                self.finish_command(now, target, OutcomeKind::Cancelled);
                OutcomeKind::Executed
            }
        };
        self.finish_command(now, cancellation, kind);
    }

    fn recover_interrupted_command(&mut self) -> Option<ExecutionRequest> {
        if self.running_command.is_some() {
            return None;
        }
        let (command, _) = self.state.records.iter().find(|(_, record)| record.stage == Stage::Started)?;
        self.running_command = Some(*command);
        Some(ExecutionRequest::Recover(*command))
    }

    fn announce_waiting_commands(&mut self, now: MissionTime) {
        for (command, bundle) in self.list_pending_commands() {
            if matches!(self.state.records[&command].stage, Stage::Pending { accepted_at: None, .. }) {
                self.set_stage(command, Stage::Pending { bundle, accepted_at: Some(now) });
            }
        }
    }

    /// Cancellations first, then by execution time, then in ledger order.
    fn list_pending_commands(&self) -> Vec<(CommandId, Arc<CommandBundle>)> {
        let records = self.state.records.iter();
        let mut pending: Vec<_> =
            records.filter_map(|(command, record)| Some((*command, record.get_pending_bundle()?.clone()))).collect();
        pending.sort_by_key(|(_, bundle)| {
            let order = get_order(bundle);
            let is_cancellation = matches!(order.action, CommandAction::Cancel { .. });
            let due_time = order.execute_at.unwrap_or(bundle.leaf.time);
            (!is_cancellation, due_time, bundle.get_checkpoint().log, bundle.index)
        });
        pending
    }

    fn has_capacity(&self, category: Category, operator: Option<PrincipalId>) -> bool {
        let records: Vec<_> = self.state.records.values().filter(|record| record.category == category).collect();
        let own_records: Vec<_> = records.iter().copied().filter(|record| record.operator == operator).collect();
        [(records, 1), (own_records, 2)].into_iter().all(|(records, divisor)| {
            let pending_count = records.iter().filter_map(|record| record.get_pending_bundle()).count();
            pending_count < MAX_PENDING_COUNT / divisor && records.len() < MAX_RECORD_COUNT / divisor
        })
    }

    fn prune_records(&mut self) {
        let mut records = std::mem::take(&mut self.state.records);
        let is_needed =
            |record: &Record| !matches!(record.stage, Stage::Finished { .. }) || !self.is_forgotten(record.not_after);
        if !records.values().all(is_needed) {
            Arc::make_mut(&mut records).retain(|_, record| is_needed(record));
        }
        self.state.records = records;
    }

    fn is_forgotten(&self, not_after: MissionTime) -> bool {
        self.state.latest_time > not_after.add_ms(EXPIRY_GRACE_MS)
    }

    fn finish_command(&mut self, time: MissionTime, command: CommandId, kind: OutcomeKind) {
        self.set_stage(command, Stage::Finished { kind, time });
    }

    fn set_stage(&mut self, command: CommandId, stage: Stage) {
        let record = Record { stage, ..self.state.records[&command] };
        self.new_outcomes.extend(self.create_outcome(command, &record));
        self.insert_record(command, record);
    }

    fn insert_record(&mut self, command: CommandId, record: Record) {
        Arc::make_mut(&mut self.state.records).insert(command, record);
        self.is_dirty = true;
    }

    fn create_outcome(&self, command: CommandId, record: &Record) -> Option<Outcome> {
        let (kind, time) = match record.stage {
            Stage::Pending { accepted_at, .. } => (OutcomeKind::Accepted, accepted_at?),
            Stage::Started => return None,
            Stage::Finished { kind, time } => (kind, time),
        };
        Some(Outcome { command, center: record.center, satellite: self.satellite, kind, time })
    }
}

impl Record {
    fn get_pending_bundle(&self) -> Option<&Arc<CommandBundle>> {
        match &self.stage {
            Stage::Pending { bundle, .. } => Some(bundle),
            _ => None,
        }
    }
}

fn get_start_time(order: &CommandOrder) -> MissionTime {
    order.execute_at.unwrap_or(order.not_before)
}

/// Returns the order of a bundle that has been verified.
pub(crate) fn get_order(bundle: &CommandBundle) -> &CommandOrder {
    &bundle.get_command().expect("a verified bundle holds a command").order
}
