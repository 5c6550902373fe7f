//! Checks the promises against what a harness sees from outside the nodes, and assembles the report.
//!
//! The observer trusts no node: it verifies every proof and head from genesis. Each `observe_*` method takes the true
//! mission time, not a node's skewed clock. Report only honest nodes, except where a method filters them itself.

mod accounting;
mod commands;
mod compromises;
mod entries;
mod executions;
mod final_logs;
mod groups;
mod heads;
mod membership;
mod misses;
mod passes;
mod prerequisites;
mod reports;
mod statuses;
mod timelines;

use crate::{
    BookingKind, BookingReport, CommandKind, CommandReport, PassByteTotals, Promise, Punctuality, Report, Scenario,
    Violation,
};
use accounting::DiskLoss;
use commands::{CommandRecord, OrderRecord};
pub use entries::EntryKey;
use entries::TrackedEntry;
use final_logs::FinalLogs;
use heads::RootRecords;
use orbital_protocol::{CommandId, LogId, MissionTime, NodeId, PrincipalId, RootVerifier};
use passes::UsablePass;
pub use statuses::{ForecastReading, StatusCounts, StatusReading};
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use timelines::{ConditionTimeline, ContactIndex};

/// One defect usually breaks many checks, so the report lists only the first violations.
const MAX_VIOLATION_COUNT: usize = 1000;

#[derive(Clone)]
pub struct Observer {
    scenario: Scenario,
    conditions: Arc<ConditionTimeline>,
    /// Of `scenario.actual`.
    contact_index: OnceCell<ContactIndex>,
    verifier: RootVerifier,
    entries: BTreeMap<EntryKey, TrackedEntry>,
    /// The sequence number and position of each entry, in which order a client's entries must appear.
    client_orders: BTreeMap<(LogId, PrincipalId), BTreeMap<EntryKey, (u64, u16)>>,
    /// The entries that are neither root-final nor orphaned yet.
    unsettled_entries: BTreeSet<EntryKey>,
    commands: Vec<CommandRecord>,
    orders: BTreeMap<CommandId, OrderRecord>,
    final_logs: FinalLogs,
    /// Each start of a satellite or gateway.
    starts: BTreeSet<(NodeId, MissionTime)>,
    /// The periods in which no gateway reaches the validators that give a center's receipts.
    gateway_partitions: Vec<(NodeId, std::ops::RangeInclusive<MissionTime>)>,
    /// When each node first held a root state in which an epoch had ended.
    known_epoch_ends: BTreeMap<NodeId, BTreeMap<LogId, MissionTime>>,
    membership: membership::MembershipRecords,
    disk_losses: Vec<DiskLoss>,
    has_monotonic_counters: bool,
    /// Mission time per wall time. It is 0 on virtual time, where processing takes no time.
    clock_speed: f64,
    /// Computed by the checks of the report, for the satellites that need it.
    usable_passes: BTreeMap<NodeId, OnceCell<Vec<UsablePass>>>,
    root: RootRecords,
    reports: reports::ReportRecords,
    statuses: statuses::StatusRecords,
    pass_bytes: Vec<f64>,
    total_pass_bytes: PassByteTotals,
    bookings: Vec<BookingReport>,
    satellite_storage_max_bytes: Option<u64>,
    workload: Option<serde_json::Value>,
    violations: Vec<Violation>,
}

impl Observer {
    /// `verifier` must not be shared with a node, whose cache it would then trust.
    pub fn new(scenario: &Scenario, verifier: RootVerifier) -> Self {
        let genesis_registry = verifier.get_genesis_registry().clone();
        let mut observer = Self {
            scenario: scenario.clone(),
            conditions: Arc::new(ConditionTimeline::new(scenario)),
            contact_index: OnceCell::new(),
            verifier,
            entries: BTreeMap::new(),
            client_orders: BTreeMap::new(),
            unsettled_entries: BTreeSet::new(),
            commands: vec![CommandRecord::default(); scenario.commands.len()],
            orders: BTreeMap::new(),
            final_logs: FinalLogs::default(),
            starts: BTreeSet::new(),
            gateway_partitions: Vec::new(),
            known_epoch_ends: BTreeMap::new(),
            membership: Default::default(),
            disk_losses: Vec::new(),
            has_monotonic_counters: true,
            clock_speed: 0.0,
            usable_passes: scenario.fleet.get_satellites().map(|satellite| (satellite, OnceCell::new())).collect(),
            root: RootRecords::default(),
            reports: Default::default(),
            statuses: Default::default(),
            pass_bytes: Vec::new(),
            total_pass_bytes: PassByteTotals::default(),
            bookings: Vec::new(),
            satellite_storage_max_bytes: None,
            workload: None,
            violations: Vec::new(),
        };
        observer.observe_membership(MissionTime::ZERO, &genesis_registry);
        observer
    }

    /// Declares all contacts that occur, from the start of the run.
    pub fn replace_contacts(&mut self, contacts: orbital_contact_plan::ContactPlan) {
        self.scenario.actual = contacts;
        self.contact_index = OnceCell::new();
        self.usable_passes.values_mut().for_each(|passes| *passes = OnceCell::new());
    }

    /// Records that the planner booked or cancelled the pass of `nodes` in `period`.
    pub fn observe_booking(
        &mut self,
        now: MissionTime,
        action: BookingKind,
        period: std::ops::Range<MissionTime>,
        nodes: [NodeId; 2],
    ) {
        let [time_s, start_s, end_s] = [now, period.start, period.end].map(MissionTime::to_fractional_seconds);
        self.bookings.push(BookingReport { action, time_s, start_s, end_s, nodes });
    }

    /// Declares that mission time runs `clock_speed` times faster than wall time, on real processes.
    pub fn set_clock_speed(&mut self, clock_speed: f64) {
        self.clock_speed = clock_speed;
    }

    /// Declares that the satellites have no monotonic counter, so that each start is one from an old disk.
    pub fn remove_monotonic_counters(&mut self) {
        self.has_monotonic_counters = false;
    }

    /// Records that the process of a satellite or gateway started.
    pub fn observe_start(&mut self, now: MissionTime, node: NodeId) {
        self.starts.insert((node, now));
    }

    /// Records that `satellite` lost all that it had written since `backup_time`, which is 0 for a wipe.
    pub fn observe_disk_loss(&mut self, now: MissionTime, satellite: NodeId, backup_time: MissionTime) {
        self.disk_losses.push(DiskLoss { satellite, backup_time, time: now });
    }

    /// Records the bytes of one direction of a pass that started at `start`, unless the sender was off or is ever
    /// Byzantine.
    pub fn observe_pass(&mut self, start: MissionTime, sender: NodeId, sent_bytes: u64) {
        let had_power = sent_bytes > 0 || self.get_conditions(start).is_node_online(sender);
        if had_power && self.scenario.is_node_honest(sender) {
            self.pass_bytes.push(sent_bytes as f64);
            let PassByteTotals { gateways, satellites } = &mut self.total_pass_bytes;
            *(if sender.is_center() { gateways } else { satellites }) += sent_bytes;
        }
    }

    /// Records the size of one satellite's stored state.
    pub fn observe_storage(&mut self, stored_bytes: u64) {
        self.satellite_storage_max_bytes = self.satellite_storage_max_bytes.max(Some(stored_bytes));
    }

    /// Includes a workload report, whose failed checks are violations of the run.
    pub fn observe_workload(&mut self, now: MissionTime, report: serde_json::Value) {
        use Promise::{P1, P4};
        let checks =
            [(P1, "lost_count"), (P1, "duplicate_count"), (P1, "reordered_count"), (P4, "invalid_proof_count")];
        for (promise, field) in checks {
            if report[field] != 0 {
                self.record_violation(now, promise, format!("the workload reports {field} {}", report[field]));
            }
        }
        self.workload = Some(report);
    }

    /// Records a violation that the harness found by a check of its own.
    pub fn record_violation(&mut self, now: MissionTime, promise: Promise, description: String) {
        let is_repeated = |known: &Violation| known.promise == promise && known.description == description;
        if self.violations.len() < MAX_VIOLATION_COUNT && !self.violations.iter().any(is_repeated) {
            self.violations.push(Violation { promise, time_s: now.to_fractional_seconds(), description });
        }
    }

    pub fn get_violations(&self) -> &[Violation] {
        &self.violations
    }

    fn compute_punctuality(&self, reports: &[CommandReport], kind: CommandKind) -> Punctuality {
        let due_commands = self.scenario.commands.iter().zip(reports).filter(|(command, _)| {
            let deadline = command.execute_time.map(|time| time.add_ms(orbital_protocol::DEFAULT_TOLERANCE_MS));
            command.kind == kind
                && command.cancel_time.is_none()
                && deadline.is_some_and(|time| time <= self.scenario.duration)
        });
        due_commands.map(|(_, report)| report.executed_s.is_some()).collect()
    }

    /// Runs the checks that need the whole record, and returns the report.
    pub fn create_report(mut self) -> Report {
        self.check_commands();
        self.check_predictions();
        let (telemetry_root_wait_s, telemetry_never_final_count) = self.compute_sample_waits();
        let commands = Vec::from_iter((0..self.commands.len()).map(|index| self.create_command_report(index)));
        let is_awaited = |command: &&CommandReport| {
            command.accepted_s.is_some() || self.scenario.commands[command.index].cancel_time.is_none()
        };
        let awaited_commands = commands.iter().filter(is_awaited);
        Report {
            command_root_wait_s: commands.iter().map(|command| command.compute_wait_s(command.root_final_s)).collect(),
            command_acceptance_wait_s: awaited_commands
                .map(|command| command.compute_wait_s(command.accepted_s))
                .collect(),
            timed_burns: self.compute_punctuality(&commands, CommandKind::Burn),
            timed_routine_commands: self.compute_punctuality(&commands, CommandKind::Routine),
            commands,
            recovered_command_count: self.count_recovered_commands(),
            satellites: self.list_satellite_reports(),
            telemetry_root_wait_s,
            telemetry_never_final_count,
            violations: self.violations,
            view_change_count: self.root.views.len(),
            pass_bytes: self.pass_bytes.into_iter().collect(),
            total_pass_bytes: self.total_pass_bytes,
            forks: self.root.forks.into_values().collect(),
            bookings: self.bookings,
            root_height: self.root.height,
            witnessed_header_count: self.root.witnessed_headers.len(),
            satellite_storage_max_bytes: self.satellite_storage_max_bytes,
            workload: self.workload,
            ..Report::default()
        }
    }
}
