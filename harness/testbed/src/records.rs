//! Shows the observer what the processes of a finished run have written to their log files.

use crate::context::Context;
use orbital_cluster::{Cluster, ProcessId};
use orbital_config::NodeFiles;
use orbital_contact_plan::ContactPlan;
use orbital_emulator::{read_pass_records, read_schedule_updates};
use orbital_protocol::{MissionTime, NodeId};
use orbital_relay::NodeEvent;
use orbital_relay::driver::read_events;
use orbital_satellite::read_executions;
use orbital_scenario::{BookingKind, FaultKind, Observer, Scenario};
use orbital_workload::measure_allocated_bytes;
use std::collections::BTreeMap;

/// The records that a process writes with one clock offset. A clock that steps back shows a time twice, so only the
/// position of a record gives its true time.
pub(crate) struct ClockPeriod {
    pub offset_ms: i64,
    first_event_index: usize,
    first_execution_index: usize,
}

impl ClockPeriod {
    /// The process must not be running.
    pub fn start_now(cluster: &Cluster, id: ProcessId, offset_ms: i64) -> anyhow::Result<Self> {
        let directory = get_log_directory(cluster, id);
        let events = read_events(&directory)?;
        let executions = read_executions(&directory)?;
        Ok(Self { offset_ms, first_event_index: events.len(), first_execution_index: executions.len() })
    }
}

/// Observes what the emulator's stations have accepted from the planner service, at the times of their answers.
pub(crate) fn observe_bookings(context: &Context) -> anyhow::Result<()> {
    if context.scenario.planner.is_none() {
        return Ok(());
    }
    let mut observer = context.observer.lock();
    let mut plan = context.scenario.plan.clone();
    for update in read_schedule_updates(&context.cluster.get_data_directory(ProcessId::Emulator))? {
        for (kind, passes) in [(BookingKind::Cancel, &update.cancelled), (BookingKind::Book, &update.booked)] {
            for pass in passes.iter().map(|booking| booking.pass) {
                observer.observe_booking(update.time, kind, pass.start..pass.end, pass.get_nodes());
            }
        }
        let [cancelled, booked] = [update.cancelled, update.booked].map(ContactPlan::from_bookings);
        plan = plan.subtract_overlapping(&cancelled).merge_plan(&booked);
    }
    observer.replace_contacts(context.scenario.select_actual_contacts(&plan));
    Ok(())
}

/// Observes the bytes of each pass, and returns the number of passes in which each node could transmit.
pub(crate) fn observe_passes(context: &Context) -> anyhow::Result<BTreeMap<NodeId, u32>> {
    let mut observer = context.observer.lock();
    let mut pass_counts = BTreeMap::new();
    for pass in read_pass_records(&context.cluster.get_data_directory(ProcessId::Emulator))? {
        observer.observe_pass(MissionTime(pass.start_ms), NodeId(pass.sender), pass.sent_bytes);
        *pass_counts.entry(NodeId(pass.sender)).or_default() += 1;
    }
    Ok(pass_counts)
}

/// Observes the heads, views, gate decisions and executions of every honest satellite and gateway.
pub(crate) fn observe_nodes(
    context: &Context,
    clock_periods: &BTreeMap<ProcessId, Vec<ClockPeriod>>,
) -> anyhow::Result<()> {
    let scenario = &context.scenario;
    let mut observer = context.observer.lock();
    observe_faults(scenario, &mut observer);
    let mut views = Vec::new();
    for id in context.cluster.get_process_ids() {
        let (ProcessId::Satellite(node) | ProcessId::Gateway(node)) = id else { continue };
        let log_directory = get_log_directory(&context.cluster, id);
        let list_periods = || clock_periods.get(&id).into_iter().flatten();
        // A node that is Byzantine for a part of the run is observed outside that part.
        let get_honest_time = |node_time: MissionTime, period: Option<&ClockPeriod>| {
            let time = MissionTime(node_time.0.saturating_add_signed(period.map_or(0, |period| -period.offset_ms)));
            (!scenario.compute_conditions(time).is_node_byzantine(node)).then_some(time)
        };
        let mut current_epoch = 0;
        for (index, event) in read_events(&log_directory)?.into_iter().enumerate() {
            let period = list_periods().rfind(|period| period.first_event_index <= index);
            match event {
                NodeEvent::Head { time, committee_epoch, height, hash, .. } => {
                    let Some(time) = get_honest_time(time, period) else { continue };
                    current_epoch = committee_epoch;
                    observer.observe_head_hash(time, (committee_epoch, height), hash);
                }
                NodeEvent::Witnessed { .. } => {}
                NodeEvent::View { time, view } => {
                    views.extend(get_honest_time(time, period).map(|_| (current_epoch, view)))
                }
                NodeEvent::Outcome(outcome) => {
                    let Some(time) = get_honest_time(outcome.time, period) else { continue };
                    observer.observe_decision(time, &outcome);
                }
            }
        }
        for (index, execution) in read_executions(&log_directory)?.into_iter().enumerate() {
            let period = list_periods().rfind(|period| period.first_execution_index <= index);
            let Some(time) = get_honest_time(execution.time, period) else { continue };
            observer.observe_execution(time, node, execution.command);
        }
        if node.is_satellite() && scenario.is_node_honest(node) {
            observer.observe_storage(measure_allocated_bytes(&context.cluster.get_data_directory(id)));
        }
    }
    views.sort_unstable();
    views.into_iter().for_each(|(committee_epoch, view)| observer.observe_view(committee_epoch, view));
    Ok(())
}

/// Shows the observer each lost disk, and each start: the testbed restarts a node to change its software or its clock.
fn observe_faults(scenario: &Scenario, observer: &mut Observer) {
    for fault in &scenario.faults {
        for &node in fault.kind.get_nodes() {
            match fault.kind {
                FaultKind::SatelliteWipe { .. } => {
                    observer.observe_disk_loss(fault.get_start(), node, MissionTime::ZERO)
                }
                FaultKind::SatelliteRollback { .. } => {
                    observer.observe_disk_loss(fault.get_start(), node, fault.get_backup_time());
                }
                FaultKind::SatelliteBitFlip { .. } | FaultKind::ValidatorDown { .. } | FaultKind::CenterFork { .. } => {
                    continue;
                }
                _ => {}
            }
            fault.get_end().into_iter().chain([fault.get_start()]).for_each(|time| observer.observe_start(time, node));
        }
    }
}

fn get_log_directory(cluster: &Cluster, id: ProcessId) -> std::path::PathBuf {
    cluster.get_process_directory(id).join(NodeFiles::get_default_log_directory())
}
