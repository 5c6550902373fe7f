//! The gate with its disk, counter, clock and peers, and the events that act on them.

use super::MINUTE_MS;
use super::groups::MEMBERS;
use super::properties::{History, Verdict};
use crate::{ledger::*, satellite::*};
use orbital_command::courier::{Briefing, CommandList, Tag};
use orbital_command::{
    ExecutionRequest, ExecutionResult, Gate, GateConfig, GateInputs, GateLimits, GateState, GateWrite,
};
use orbital_protocol::{
    BlockId, BootId, CommandBundle, CommandClass, CommandId, CommandOrder, GovernanceAction, GroupLink, GroupMember,
    MissionTime, NodeId, PrincipalId, RootState, RootVerifier,
};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

/// The times at which events happen: long and shortly before the burn, within its tolerance, and after it.
const EVENT_MINUTES: [u64; 6] = [107 * 60, 109 * 60 + 30, 109 * 60 + 50, 110 * 60 + 10, 110 * 60 + 30, 111 * 60];
const MAX_BOOT_COUNT: u8 = 16;
const OTHER_APPROVER: PrincipalId = PrincipalId(901);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    /// Time passes until the next of [`EVENT_MINUTES`].
    Advance,
    Uplink(Order),
    /// The burn arrives with the signature of another approver.
    UplinkSecondCopy,
    /// The satellite learns that the approver of the burn's first copy is revoked.
    RevokeApprover,
    /// The satellite begins a rejoin that does not end.
    Suspend,
    /// Like [`Self::Suspend`], with an outcome chain on the disk.
    SuspendWithChain,
    /// A copy of the burn's one cancellation arrives.
    Cancel(Signer),
    /// Operators confirm the burn if it is held, has not run and was not cancelled.
    Confirm,
    ReplayConfirmation,
    /// Like [`Self::Confirm`], for another member of the burn's group.
    ConfirmMember(Order),
    /// A selection of this member arrives, or of none. Both have one revision.
    Select(Option<Order>),
    Brief(Peer),
    /// The satellite's clock steps to this offset in milliseconds.
    SetClock(i64),
    PowerOff,
    Restart,
    /// Restarts with limits under which one waiting command fills its operator's share. It counts as no fault.
    ShrinkLimits,
    CopyDisk,
    /// Swaps the disk and its copy, and restarts.
    RestartFromCopy,
    /// Applies to the next write that increments the counter.
    LosePowerBefore(WriteStep),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Order {
    /// Its window ends four days before the burn.
    Predecessor,
    Burn,
    /// Untimed, and issued five minutes before the first of [`EVENT_MINUTES`].
    Unrelated,
    /// These three are in the burn's group.
    EarlyReplacement,
    LateReplacement,
    Alternative,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Signer {
    Unrelated,
    Approver,
    Owner,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Peer {
    /// It has the true time, and knows no cancellation and no outcome.
    Gateway,
    Neighbor,
    /// The gateway has this copy of the cancellation, and lacks the burn.
    GatewayWithCopy(Signer),
    /// These two have the time source of the satellite, and so its error.
    GatewayWithSharedClock,
    NeighborWithSharedClock,
    /// It reports a time with this offset in milliseconds, and a cancellation that does not exist.
    HackedGateway(i64),
    /// The gateway's one-way pass of 20 minutes ago.
    Recording,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriteStep {
    Write,
    Increment,
    Dispatch,
}

/// In the order in which a satellite offers them to its gate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum BundleName {
    Command(Order),
    SecondCopy,
    Cancellation(Signer),
    Confirmation { order: Order, boot_number: u8 },
    Selection(Option<Order>),
}

/// What all states share.
pub struct Fixture {
    head: BlockId,
    root: RootState,
    root_after_revocation: RootState,
    verifier: RootVerifier,
    bundles: BTreeMap<BundleName, Arc<CommandBundle>>,
    orders: BTreeMap<CommandId, Order>,
    burn_tag: Tag,
}

impl Fixture {
    pub fn new() -> Self {
        let mut ledger = Ledger::new();
        ledger.add_third_operator();
        ledger.add_principal(OTHER_APPROVER, orbital_protocol::Role::Approver);
        let burn = create_order(Order::Burn);
        let mut bundles = BTreeMap::new();
        let names = [&[Order::Predecessor, Order::Unrelated][..], &MEMBERS].concat();
        for &name in &names {
            bundles.insert(BundleName::Command(name), ledger.finalize_order(&create_order(name)));
        }
        let [owner, approver] = BOTH_OPERATORS;
        for (signer, id) in [(Signer::Owner, owner), (Signer::Approver, approver), (Signer::Unrelated, THIRD_OPERATOR)]
        {
            bundles
                .insert(BundleName::Cancellation(signer), ledger.log_order(&burn.create_cancellation([0; 16]), &[id]));
        }
        for order in MEMBERS {
            for boot_number in 0..MAX_BOOT_COUNT {
                let confirmation = create_order(order).create_confirmation(
                    [0; 16],
                    BootId([boot_number; 16]),
                    CommandClass::Hazardous,
                );
                bundles.insert(
                    BundleName::Confirmation { order, boot_number },
                    ledger.log_order(&confirmation, &BOTH_OPERATORS),
                );
            }
        }
        for choice in [Some(Order::Alternative), None] {
            let id = choice.map(|name| create_order(name).compute_id());
            let order =
                create_order(Order::LateReplacement).create_selection([0; 16], GroupMember::from_order(&burn), 3, id);
            bundles.insert(BundleName::Selection(choice), ledger.log_order(&order, &BOTH_OPERATORS));
        }
        let second_copy = ledger.log_order(&burn, &[owner, OTHER_APPROVER]);
        bundles.insert(BundleName::SecondCopy, ledger.finalize_bundle(&second_copy));
        let root = ledger.head.state.clone();
        ledger.apply_governance(GovernanceAction::RevokePrincipal { id: approver });
        Self {
            verifier: ledger.keys.create_verifier(),
            head: ledger.head.head.header.compute_id(),
            root,
            root_after_revocation: ledger.head.state,
            bundles,
            orders: names.into_iter().map(|name| (create_order(name).compute_id(), name)).collect(),
            burn_tag: Tag::from_order(&burn),
        }
    }
}

fn create_config(boot_number: u8, limits: GateLimits) -> GateConfig {
    GateConfig { satellite: TARGET, boot: BootId([boot_number; 16]), clock_speed: 1.0, limits }
}

fn create_order(name: Order) -> CommandOrder {
    let (start, end) = name.get_window().into_inner();
    let mut order = match name {
        Order::Predecessor | Order::Unrelated => CommandOrder { not_before: start, ..create_routine(1) },
        Order::Burn => CommandOrder {
            predecessor: Some(create_order(Order::Predecessor).compute_id()),
            ..create_timed_burn(2, start, Some(end.get_ms_since(start)))
        },
        Order::EarlyReplacement | Order::LateReplacement | Order::Alternative => {
            let mut order = create_timed_burn(3, start, Some(end.get_ms_since(start)));
            let rivals =
                Vec::from_iter(name.list_rivals().iter().map(|rival| GroupMember::from_order(&create_order(*rival))));
            let is_alternative = name == Order::Alternative;
            let revision = 1 + u32::from(is_alternative);
            order.set_group_link(GroupLink { first: Some(rivals[0]), revision, is_alternative, rivals });
            order
        }
    };
    order.not_after = end;
    order.extensions.issued_at = Some(order.not_before);
    order.extensions.owner = Some(BOTH_OPERATORS[0]);
    order
}

#[derive(Debug, Clone)]
pub struct World {
    now: MissionTime,
    clock_offset_ms: i64,
    /// Absent while the power is off.
    gate: Option<Gate>,
    first_write: Option<GateWrite>,
    boot_number: u8,
    boot_time: MissionTime,
    limits: GateLimits,
    /// What the courier holds. A restart loses it.
    inbox: BTreeSet<BundleName>,
    /// As in a satellite, a change of the inbox or of the root makes a poll due.
    has_new_input: bool,
    has_live_peer: bool,
    disk: GateState,
    disk_copy: GateState,
    counter: Option<u64>,
    power_loss: Option<WriteStep>,
    confirmation: Option<BundleName>,
    history: History,
}

impl World {
    pub fn new(counter: Option<u64>) -> Self {
        let disk = GateState::create_provisioned(counter);
        let (gate, first_write) =
            Gate::new(MissionTime::ZERO, create_config(0, GateLimits::default()), disk.clone(), counter);
        Self {
            now: MissionTime::ZERO,
            clock_offset_ms: 0,
            gate: Some(gate),
            first_write: Some(first_write),
            boot_number: 0,
            boot_time: MissionTime::ZERO,
            limits: GateLimits::default(),
            inbox: BTreeSet::new(),
            has_new_input: false,
            has_live_peer: false,
            disk_copy: disk.clone(),
            disk,
            counter,
            power_loss: None,
            confirmation: None,
            history: History::default(),
        }
    }

    /// The debug format covers every private field of the gate.
    pub fn compute_hash(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(format!("{self:?}"))
    }

    /// Returns how often the burn has run.
    pub fn run_to_end(mut self, fixture: &Fixture) -> Result<usize, String> {
        if self.gate.is_none() {
            self.apply_event(fixture, Event::Restart)?;
        }
        for _ in EVENT_MINUTES {
            self.advance_time(fixture)?;
        }
        Ok(usize::from(self.history.has_run(Order::Burn)))
    }

    pub fn apply_event(&mut self, fixture: &Fixture, event: Event) -> Verdict {
        match event {
            Event::Advance => return self.advance_time(fixture),
            Event::Uplink(order) => self.receive_bundle(Some(BundleName::Command(order))),
            Event::UplinkSecondCopy => self.receive_bundle(Some(BundleName::SecondCopy)),
            Event::RevokeApprover => {
                self.history.is_approver_revoked = true;
                self.has_new_input = true;
            }
            Event::Suspend | Event::SuspendWithChain => {
                self.history.is_suspended = true;
                self.history.is_rejoining_with_chain = matches!(event, Event::SuspendWithChain);
            }
            Event::Cancel(signer) => self.receive_bundle(Some(BundleName::Cancellation(signer))),
            Event::Confirm if !self.history.may_confirm_burn() || !self.history.may_confirm(Order::Burn, self.now) => {}
            Event::ConfirmMember(order) if !self.history.may_confirm(order, self.now) => {}
            Event::ConfirmMember(order) => {
                self.receive_bundle(Some(BundleName::Confirmation { order, boot_number: self.boot_number }));
            }
            Event::Select(choice) => self.receive_bundle(Some(BundleName::Selection(choice))),
            Event::Confirm => {
                self.confirmation =
                    Some(BundleName::Confirmation { order: Order::Burn, boot_number: self.boot_number });
                self.receive_bundle(self.confirmation);
            }
            Event::ReplayConfirmation => self.receive_bundle(self.confirmation),
            Event::Brief(peer) => self.receive_briefing(fixture, peer),
            Event::SetClock(offset_ms) => self.clock_offset_ms = offset_ms,
            Event::PowerOff => self.cut_power(),
            Event::Restart => self.restart_gate(self.counter.is_none()),
            Event::ShrinkLimits => {
                self.limits.max_pending_count = 2;
                self.restart_gate(false);
                self.history.group.has_fault = false;
            }
            Event::CopyDisk => self.disk_copy = self.disk.clone(),
            Event::RestartFromCopy => {
                std::mem::swap(&mut self.disk, &mut self.disk_copy);
                self.restart_gate(true);
            }
            Event::LosePowerBefore(step) => self.power_loss = Some(step),
        }
        self.run_gate(fixture)
    }

    /// Polls at the gate's own deadlines, except during the idle days before the first event.
    fn advance_time(&mut self, fixture: &Fixture) -> Verdict {
        let Some(end) = EVENT_MINUTES.into_iter().map(from_minutes).find(|time| *time > self.now) else {
            return Ok(());
        };
        if self.now == MissionTime::ZERO {
            self.history.expire_briefings();
        }
        while self.now < end {
            let deadline = self.gate.as_ref().map_or(MissionTime::MAX, Gate::get_deadline);
            let next_time = self.now.add_ms(deadline.get_ms_since(self.read_clock(self.clock_offset_ms)));
            self.now = next_time.clamp(from_minutes(EVENT_MINUTES[0]), end);
            self.run_gate(fixture)?;
        }
        Ok(())
    }

    fn receive_bundle(&mut self, name: Option<BundleName>) {
        if self.gate.is_some() {
            self.inbox.extend(name);
            self.has_new_input = true;
        }
    }

    fn receive_briefing(&mut self, fixture: &Fixture, peer: Peer) {
        let (node, offset_ms, cancelled) = match peer {
            Peer::Gateway => (GATEWAY, 0, vec![]),
            Peer::Neighbor => (NodeId(1), 0, vec![]),
            Peer::GatewayWithCopy(signer) => (GATEWAY, 0, vec![fixture.burn_tag, Tag(signer as u64)]),
            Peer::GatewayWithSharedClock => (GATEWAY, self.clock_offset_ms, vec![]),
            Peer::NeighborWithSharedClock => (NodeId(1), self.clock_offset_ms, vec![]),
            Peer::HackedGateway(offset_ms) => (OTHER_GATEWAY, offset_ms, vec![fixture.burn_tag]),
            Peer::Recording => (GATEWAY, -20 * MINUTE_MS, vec![]),
        };
        let time = self.read_clock(offset_ms);
        let Some(gate) = &mut self.gate else { return };
        let commands = CommandList::Cancelled(cancelled);
        let is_fresh = peer != Peer::Recording;
        gate.handle_briefing(
            node,
            Briefing { time, head_position: (0, 0), commands, open_commands: vec![] },
            is_fresh,
            0,
        );
        self.has_live_peer |= is_fresh;
        self.history.record_briefing(peer, offset_ms);
    }

    fn cut_power(&mut self) {
        self.gate = None;
        self.inbox.clear();
        self.has_live_peer = false;
    }

    fn restart_gate(&mut self, may_be_old: bool) {
        self.cut_power();
        self.boot_number += 1;
        self.boot_time = self.now;
        let config = create_config(self.boot_number, self.limits);
        let (gate, first_write) =
            Gate::new(self.read_clock(self.clock_offset_ms), config, self.disk.clone(), self.counter);
        self.gate = Some(gate);
        self.first_write = Some(first_write);
        self.history.record_boot(self.now, self.clock_offset_ms, may_be_old);
    }

    /// Acts as the satellite's driver until the gate is idle or the power fails.
    fn run_gate(&mut self, fixture: &Fixture) -> Verdict {
        let reading = self.read_clock(self.clock_offset_ms);
        while let Some(gate) = &mut self.gate {
            self.history.record_inputs(self.clock_offset_ms, &self.inbox);
            self.history.group.record_inputs(self.now, &self.inbox);
            gate.handle_time(reading, self.now.get_ms_since(self.boot_time));
            let has_void_copy = self.inbox.contains(&BundleName::Cancellation(Signer::Unrelated));
            let root = if self.history.is_approver_revoked { &fixture.root_after_revocation } else { &fixture.root };
            let inputs = GateInputs {
                verifier: &fixture.verifier,
                root,
                key_history: &orbital_protocol::PrincipalKeyHistory::default(),
                witnessed_state: root,
                witnessed_block: fixture.head,
                head_position: (0, 0),
                is_suspended: self.history.is_suspended,
                is_rejoining_with_chain: self.history.is_rejoining_with_chain,
                has_returned_outcomes: self.has_live_peer,
                past_executions: &BTreeMap::new(),
                read_image: &|_| None,
                list_void_copies: &|_| Vec::from_iter(has_void_copy.then_some(Tag(Signer::Unrelated as u64))),
                list_command_copies: &|_| Vec::new(),
                holds_bundle: &|_, _| false,
                is_cancelled: &|_, _| false,
                has_unproven_success: &|_| false,
                evaluate_prerequisites: &|order| order.evaluate_prerequisites(|_| None),
            };
            for name in &self.inbox {
                let _ignored = gate.handle_bundle(&inputs, &fixture.bundles[name], true);
            }
            let is_poll_due = self.first_write.is_none() && (self.has_new_input || reading >= gate.get_deadline());
            self.has_new_input = false;
            let request = if is_poll_due { gate.poll_request(&inputs) } else { None };
            if let Some(write) = self.first_write.take().or_else(|| gate.take_write(false)) {
                let power_loss = if write.is_counter_increment_due { self.power_loss.take() } else { None };
                let is_completed = |step| power_loss.is_none_or(|lost_step| lost_step > step);
                if is_completed(WriteStep::Write) {
                    self.disk = write.state;
                }
                if write.is_counter_increment_due && is_completed(WriteStep::Increment) {
                    self.counter = self.counter.map(|counter| counter + 1);
                }
                if power_loss.is_some() {
                    self.cut_power();
                    return Ok(());
                }
            }
            for outcome in gate.take_outcomes() {
                if let Some(order) = fixture.orders.get(&outcome.command) {
                    self.history.check_outcome(*order, outcome.kind)?;
                }
            }
            match request {
                Some(ExecutionRequest::Run(execution)) => {
                    self.history.check_run(self.now, fixture.orders[&execution.command])?;
                    gate.handle_result(execution.command, ExecutionResult::Succeeded);
                }
                Some(ExecutionRequest::Recover(command)) => gate.handle_result(command, ExecutionResult::Failed),
                None if reading >= gate.get_deadline() => {}
                None => return self.history.check_idle_gate(self.now, &self.inbox, self.boot_number),
            }
        }
        Ok(())
    }

    fn read_clock(&self, offset_ms: i64) -> MissionTime {
        MissionTime(self.now.0.saturating_add_signed(offset_ms))
    }
}
