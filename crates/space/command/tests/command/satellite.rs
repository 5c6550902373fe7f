//! A gate with a disk and a clock, and flight software that always succeeds.

use crate::ledger::*;
use orbital_command::courier::{Briefing, CommandList, Courier};
use orbital_command::{
    ExecutionRequest, ExecutionResult, Gate, GateConfig, GateError, GateInputs, GateLimits, GateState, GateWrite,
};
use orbital_protocol::*;
use std::collections::BTreeMap;
use std::sync::Arc;

pub const GATEWAY: NodeId = NodeId::FIRST_CENTER;
pub const OTHER_GATEWAY: NodeId = NodeId(1002);

pub struct TestSatellite {
    pub ledger: Ledger,
    pub gate: Gate,
    first_write: Option<GateWrite>,
    verifier: RootVerifier,
    pub past_executions: BTreeMap<CommandId, MissionTime>,
    pub disk: Vec<u8>,
    pub counter: Option<u64>,
    pub boot: BootId,
    limits: GateLimits,
    boot_time: MissionTime,
    /// The true time.
    pub now: MissionTime,
    pub clock_offset_ms: i64,
    pub witnessed_block: Option<WitnessedBlock>,
    pub is_suspended: bool,
    pub is_rejoining_with_chain: bool,
    pub has_returned_outcomes: bool,
    pub image: Option<orbital_command::Blob>,
    pub executed: Vec<CommandId>,
    pub outcomes: Vec<Outcome>,
}

/// The record limit is small enough for a test to reach.
const LIMITS: GateLimits = GateLimits { max_pending_count: 256, max_record_count: 4096 };

fn create_config(boot: BootId, limits: GateLimits) -> GateConfig {
    GateConfig { satellite: TARGET, boot, clock_speed: 1.0, limits }
}

impl TestSatellite {
    pub fn new() -> Self {
        Self::with_counter(Some(0))
    }

    pub fn with_counter(counter: Option<u64>) -> Self {
        Self::from_ledger(Ledger::new(), counter)
    }

    pub fn from_ledger(ledger: Ledger, counter: Option<u64>) -> Self {
        let boot = BootId([0; 16]);
        let now = MissionTime::ZERO;
        let (gate, first_write) =
            Gate::new(now, create_config(boot, LIMITS), GateState::create_provisioned(counter), counter);
        Self {
            gate,
            first_write: Some(first_write),
            verifier: ledger.keys.create_verifier(),
            past_executions: BTreeMap::new(),
            ledger,
            disk: codec::encode(&GateState::create_provisioned(counter)),
            counter,
            boot,
            limits: LIMITS,
            boot_time: now,
            now,
            clock_offset_ms: 0,
            witnessed_block: None,
            is_suspended: false,
            is_rejoining_with_chain: false,
            has_returned_outcomes: true,
            image: None,
            executed: Vec::new(),
            outcomes: Vec::new(),
        }
    }

    pub fn with_limits(limits: GateLimits) -> Self {
        let mut satellite = Self { limits, ..Self::new() };
        satellite.restart_gate();
        satellite
    }

    pub fn restart_gate(&mut self) {
        self.boot = BootId::derive(&Hash::compute(&self.boot.0).0);
        self.boot_time = self.now;
        let config = create_config(self.boot, self.limits);
        let (gate, first_write) =
            Gate::new(self.read_clock(), config, codec::decode(&self.disk).unwrap(), self.counter);
        self.gate = gate;
        self.first_write = Some(first_write);
    }

    /// The satellite is off from the current time until `now`.
    pub fn restart_gate_at(&mut self, now: MissionTime) {
        self.now = now;
        self.restart_gate();
        self.run_gate_at(now);
    }

    pub fn poll_request(&mut self) -> Option<ExecutionRequest> {
        self.update_clock();
        self.write_state();
        let request = self.call_gate(Gate::poll_request);
        self.write_state();
        self.outcomes.extend(self.gate.take_outcomes());
        request
    }

    pub fn run_gate_at(&mut self, now: MissionTime) {
        self.now = now;
        while let Some(ExecutionRequest::Run(execution)) = self.poll_request() {
            self.executed.push(execution.command);
            self.gate.handle_result(execution.command, ExecutionResult::Succeeded);
        }
        assert!(self.gate.get_deadline() > self.read_clock(), "an idle gate has a deadline that is not after {now}");
    }

    /// Polls only at the gate's own deadlines, and then at `end`.
    pub fn run_gate_until(&mut self, end: MissionTime) {
        self.run_gate_at(self.now);
        while self.now < end {
            self.run_gate_at(self.now.add_ms(self.gate.get_deadline().get_ms_since(self.read_clock())).min(end));
        }
    }

    /// Returns the briefing of a peer with a correct clock, the newest head and no cancellation.
    pub fn create_briefing(&self) -> Briefing {
        Briefing {
            time: self.now,
            head_position: self.ledger.head.head.header.get_position(),
            commands: CommandList::Cancelled(Vec::new()),
            open_commands: Vec::new(),
        }
    }

    pub fn receive_briefing(&mut self, peer: NodeId, briefing: Briefing, is_fresh: bool) {
        self.update_clock();
        self.gate.handle_briefing(peer, briefing, is_fresh, 0);
        self.run_gate_at(self.now);
    }

    pub fn open_ground_pass(&mut self) {
        self.receive_briefing(GATEWAY, self.create_briefing(), true);
    }

    pub fn receive_bundle(&mut self, bundle: &Arc<CommandBundle>) -> Result<(), GateError> {
        self.update_clock();
        self.call_gate(|gate, inputs| gate.handle_bundle(inputs, bundle, true))
    }

    /// Gives the gate what its own `courier` holds, as the satellite node does.
    pub fn admit_from_courier(&mut self, courier: &mut Courier) {
        let mut bundles =
            Vec::from_iter(courier.list_bundles(TARGET).map(|(command, bundle)| (*command, bundle.clone())));
        bundles.sort_by_key(|(_, bundle)| (bundle.get_command().unwrap().order.action.is_control(), bundle.index));
        for (command, bundle) in bundles {
            if self.gate.is_new_copy(&command, bundle.get_command().unwrap()) && self.receive_bundle(&bundle).is_ok() {
                courier.record_admission(&bundle);
            }
        }
    }

    pub fn uplink_bundle(&mut self, bundle: &Arc<CommandBundle>) -> Result<(), GateError> {
        let result = self.receive_bundle(bundle);
        self.run_gate_at(self.now);
        result
    }

    pub fn uplink_order(&mut self, order: &CommandOrder) -> CommandId {
        let bundle = self.ledger.finalize_order(order);
        self.uplink_bundle(&bundle).unwrap();
        order.compute_id()
    }

    /// Uplinks the order with only a receipt.
    pub fn uplink_signed_order(&mut self, order: &CommandOrder, signers: &[PrincipalId]) -> CommandId {
        let bundle = self.ledger.log_order(order, signers);
        self.uplink_bundle(&bundle).unwrap();
        order.compute_id()
    }

    /// Returns `order` as issued now, with a window of one day.
    pub fn issue_order(&self, order: CommandOrder) -> CommandOrder {
        let extensions = OrderExtensions { issued_at: Some(self.now), ..order.extensions };
        CommandOrder { not_before: self.now, not_after: self.now.add_ms(from_hours(24).0), extensions, ..order }
    }

    pub fn list_outcomes(&self, command: CommandId) -> Vec<OutcomeKind> {
        self.outcomes.iter().filter(|outcome| outcome.command == command).map(|outcome| outcome.kind).collect()
    }

    #[track_caller]
    pub fn assert_ignored(&mut self, bundle: &Arc<CommandBundle>, expected: impl Into<GateError>) {
        let previous = (self.executed.clone(), self.outcomes.clone());
        assert_eq!(self.uplink_bundle(bundle), Err(expected.into()));
        assert_eq!((self.executed.clone(), self.outcomes.clone()), previous);
    }

    fn call_gate<T>(&mut self, call_method: impl FnOnce(&mut Gate, &GateInputs) -> T) -> T {
        let witnessed = self.witnessed_block.as_ref();
        let inputs = GateInputs {
            verifier: &self.verifier,
            root: &self.ledger.head.state,
            key_history: &self.ledger.key_history,
            head_position: self.ledger.head.head.header.get_position(),
            witnessed_state: witnessed.map_or(&self.ledger.head.state, |block| &block.state),
            witnessed_block: witnessed.map_or(&self.ledger.head.head, |block| &block.head).header.compute_id(),
            is_suspended: self.is_suspended,
            is_rejoining_with_chain: self.is_rejoining_with_chain,
            has_returned_outcomes: self.has_returned_outcomes,
            past_executions: &self.past_executions,
            read_image: &|_| self.image.as_ref(),
            list_void_copies: &|_| Vec::new(),
            list_command_copies: &|_| Vec::new(),
            holds_bundle: &|_, _| false,
            is_cancelled: &|_, _| false,
            has_unproven_success: &|_| false,
            evaluate_prerequisites: &|order| order.evaluate_prerequisites(|_| None),
        };
        call_method(&mut self.gate, &inputs)
    }

    fn write_state(&mut self) {
        if let Some(write) = self.first_write.take().or_else(|| self.gate.take_write(false)) {
            self.disk = codec::encode(&write.state);
            self.counter = self.counter.map(|counter| counter + u64::from(write.is_counter_increment_due));
        }
    }

    fn read_clock(&self) -> MissionTime {
        MissionTime(self.now.0.saturating_add_signed(self.clock_offset_ms))
    }

    fn update_clock(&mut self) {
        self.gate.handle_time(self.read_clock(), self.now.get_ms_since(self.boot_time));
    }
}

pub fn create_timed_burn(nonce: u128, execute_at: MissionTime, tolerance_ms: Option<u64>) -> CommandOrder {
    let extensions = OrderExtensions { tolerance_ms, ..Default::default() };
    CommandOrder { execute_at: Some(execute_at), extensions, ..create_burn(nonce) }
}

pub const fn from_minutes(minute_count: u64) -> MissionTime {
    MissionTime::from_seconds(minute_count * 60)
}
