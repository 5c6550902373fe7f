//! A command starts at most once, on its target, inside its window, and never after a cancellation or revocation.

use super::Observer;
use super::commands::{OrderReceipt, OrderRecord};
use super::passes::is_center_reachable;
use crate::{CommandKind, Fault, FaultKind};
use orbital_protocol::*;

const HOUR_MS: u64 = 3_600_000;
/// A satellite that was off for longer than this must hear a peer before it runs an older command.
const MAX_RESTART_MS: u64 = HOUR_MS;
/// A satellite may forget a gateway's time after this long.
pub(super) const CLOCK_REPORT_LIFETIME_MS: u64 = 24 * HOUR_MS;
/// A clock error is not measurable below the transit time of a report: this much mission time and wall time.
const TRANSIT_MS: u64 = 5_000;
const TRANSIT_WALL_MS: f64 = 500.0;
/// The specified default, repeated here so that a change of the product's constant is noticed.
const TOLERANCE_MS: u64 = 60_000;

/// One call of the flight software.
#[derive(Clone, Copy)]
pub(super) struct Execution {
    pub time: MissionTime,
    pub satellite: NodeId,
    pub command: CommandId,
}

impl Observer {
    /// Returns why `execution` was not allowed.
    pub(super) fn check_execution(&self, execution: Execution) -> Result<(), String> {
        let record = &self.orders[&execution.command];
        let Some(command) = &record.command else { return Ok(()) };
        let has_entry = !record.receipts.is_empty() || self.final_logs.command_entries.contains_key(&execution.command);
        let mut registries = self.final_logs.registries.iter();
        if !has_entry && registries.all(|(.., registry)| command.order.needs_two_signers(registry)) {
            return Err("it is hazardous and was never logged".to_owned());
        }
        self.check_start_time(execution, &command.order)?;
        let is_earlier_refusal = |(time, kind): &&(MissionTime, OutcomeKind)| {
            *time < execution.time && kind.is_terminal() && !matches!(kind, OutcomeKind::Executed | OutcomeKind::Failed)
        };
        if let Some((time, kind)) = record.decisions.iter().find(is_earlier_refusal) {
            return Err(format!("the satellite had signed {kind:?} at {time}"));
        }
        if let Some(predecessor) = command.order.predecessor {
            let mut runs = self.orders.get(&predecessor).into_iter().flat_map(|record| &record.executions);
            // The runs of Byzantine software are not observed.
            if !runs.any(|run| run.time <= execution.time) && !self.is_compromised(execution.satellite, execution.time)
            {
                return Err("its predecessor had not run".to_owned());
            }
        }
        if !self.have_prerequisites_run(&command.order, execution.time) {
            return Err("its prerequisite had not run".to_owned());
        }
        self.check_authorization(execution, command)?;
        self.list_cancellations(record).try_for_each(|receipt| self.check_cancellation(execution, command, receipt))
    }

    /// Lists the logged copies of cancellations whose signers may cancel the command of `record` under some registry.
    pub(super) fn list_cancellations(&self, record: &OrderRecord) -> impl Iterator<Item = &OrderReceipt> {
        let receipts = record.cancellations.iter().flat_map(|id| &self.orders[id].receipts);
        receipts.filter(|receipt| {
            let mut registries = self.final_logs.registries.iter();
            record.command.as_ref().is_some_and(|target| {
                registries
                    .any(|(.., registry)| receipt.command.may_cancel(target, self.verifier.get_context(), registry))
            })
        })
    }

    fn check_start_time(&self, execution: Execution, order: &CommandOrder) -> Result<(), String> {
        let window = compute_start_window(order);
        if self.list_plausible_times(execution.satellite, execution.time).any(|time| window.contains(&time)) {
            return Ok(());
        }
        Err(format!("it may start only from {} to {}", window.start(), window.end()))
    }

    /// Tests whether `order` could still start at `time`.
    pub(super) fn is_refusal_early(&self, order: &CommandOrder, time: MissionTime) -> bool {
        self.list_plausible_times(order.satellite, time).all(|time| time < *compute_start_window(order).end())
    }

    /// Lists `time`, and each wrong reading of its clock that `satellite` had no means to detect.
    fn list_plausible_times(&self, satellite: NodeId, time: MissionTime) -> impl Iterator<Item = MissionTime> {
        let conditions = self.list_conditions(self.find_boot_time(satellite, time), time).iter();
        let offsets_ms = conditions.map(move |conditions| conditions.get_clock_offset_ms(satellite));
        let offsets_ms = offsets_ms.filter(move |&ms| !self.is_clock_error_detectable(satellite, time, ms));
        [0].into_iter().chain(offsets_ms).map(move |offset_ms| MissionTime(time.0.saturating_add_signed(offset_ms)))
    }

    /// Tests whether a gateway has told the satellite the time since its start, and none has confirmed its error.
    fn is_clock_error_detectable(&self, satellite: NodeId, time: MissionTime, offset_ms: i64) -> bool {
        let boot_time = self.find_boot_time(satellite, time);
        let oldest_time = boot_time.max(MissionTime(time.0.saturating_sub(CLOCK_REPORT_LIFETIME_MS)));
        let passes = self.list_usable_passes(satellite).iter();
        let passes: Vec<_> = passes.filter(|pass| pass.start >= oldest_time && pass.end <= time).collect();
        let has_confirmed_error = |center| {
            self.list_skews(center).any(|(fault, center_offset_ms)| {
                let end = fault.get_end().unwrap_or(MissionTime::MAX);
                center_offset_ms.signum() == offset_ms.signum()
                    && fault.get_start() <= time
                    && end >= oldest_time
                    && !passes.iter().any(|pass| pass.center == center && pass.start >= end)
            })
        };
        // One gateway against the satellite's clock and a neighbor's could be the faulty one.
        let is_outvoted =
            passes.iter().all(|pass| {
                pass.center == passes[0].center && self.get_conditions(pass.start).get_clock_offset_ms(satellite) != 0
            }) && self.list_contacts(satellite, oldest_time, time).any(|contact| self.may_report_wrong_time(contact));
        offset_ms.unsigned_abs() > self.get_transit_ms()
            && !is_outvoted
            && !passes.is_empty()
            && !self.scenario.fleet.get_centers().any(has_confirmed_error)
    }

    pub(super) fn get_transit_ms(&self) -> u64 {
        TRANSIT_MS + (TRANSIT_WALL_MS * self.clock_speed) as u64
    }

    /// Checks `command` under the newest registry that a pass could have delivered, and under every later one.
    fn check_authorization(&self, execution: Execution, command: &SignedCommand) -> Result<(), String> {
        for (final_time, center, registry) in self.final_logs.registries.iter().rev() {
            let Err(error) = command.authorize(self.verifier.get_context(), registry) else { break };
            if let Some(start) = self.find_earlier_pass(execution, *center, *final_time) {
                return Err(format!("the pass at {start} could have delivered a registry that refuses it: {error}"));
            }
        }
        Ok(())
    }

    /// Returns the start of a pass before `execution` that could have delivered what `center` knew at `known_time`.
    fn find_earlier_pass(&self, execution: Execution, center: NodeId, known_time: MissionTime) -> Option<MissionTime> {
        let pass = self.list_delivery_passes(execution.satellite, center, known_time).next()?;
        (pass.end <= execution.time).then_some(pass.start)
    }

    fn check_cancellation(
        &self,
        execution: Execution,
        target: &SignedCommand,
        receipt: &OrderReceipt,
    ) -> Result<(), String> {
        let Execution { time, satellite, .. } = execution;
        let OrderReceipt { time: logged_time, log, command: ref cancellation, .. } = *receipt;
        let lacks_authority = |registry| !cancellation.may_cancel(target, self.verifier.get_context(), registry);
        if self.get_registry().is_some_and(lacks_authority) {
            return Ok(());
        }
        if let Some(start) = self.find_earlier_pass(execution, log.center, logged_time) {
            return Err(format!("the pass at {start} could have delivered its cancellation of {logged_time}"));
        }
        let mut passes = self.list_usable_passes(satellite).iter().filter(|pass| pass.end <= time);
        if let Some(pass) = passes.find(|pass| self.has_kept_cancellation(pass.center, receipt, pass.start)) {
            return Err(format!("the gateway of the pass at {} held its cancellation of {logged_time}", pass.start));
        }
        if self.precedes_every_uplink(execution, receipt) {
            return Err(format!("every gateway held its cancellation of {logged_time} before it was root-final"));
        }
        let boot_time = self.find_boot_time(satellite, time);
        let follows_outage = boot_time.0.checked_sub(MAX_RESTART_MS + 1).is_some_and(|start_ms| {
            let conditions = self.list_conditions(MissionTime(start_ms), MissionTime(boot_time.0 - 1));
            conditions.iter().all(|conditions| !conditions.is_node_online(satellite))
        });
        if follows_outage && logged_time < boot_time && self.list_contacts(satellite, boot_time, time).next().is_none()
        {
            return Err(format!("it was cancelled at {logged_time}, and no contact followed the satellite's outage"));
        }
        Ok(())
    }

    /// Returns the end of a pass after which the command with `index` still waited on board, although that pass could have
    /// delivered its cancellation.
    pub fn find_ignored_cancellation(&self, index: usize, end: MissionTime) -> Option<MissionTime> {
        let satellite = self.scenario.commands[index].satellite;
        let record = self.get_order_record(index)?;
        let (acceptance_time, _) = *record.decisions.first()?;
        let terminal_times = record.decisions.iter().filter(|(_, kind)| kind.is_terminal()).map(|(time, _)| *time);
        let end = terminal_times.fold(end, MissionTime::min);
        let (target, registry) = (record.command.as_ref()?, self.get_registry()?);
        let receipts = (self.list_cancellations(record))
            .filter(|receipt| receipt.command.may_cancel(target, self.verifier.get_context(), registry));
        let passes = receipts.flat_map(|receipt| {
            self.list_delivery_passes(satellite, receipt.log.center, receipt.time.max(acceptance_time)).next()
        });
        passes.map(|pass| pass.end).min().filter(|&pass_end| {
            pass_end.add_ms(TOLERANCE_MS) < end
                && !self.has_lost_disk(satellite, acceptance_time..=pass_end)
                && !self.is_compromised(satellite, pass_end)
        })
    }

    /// Tests whether `gateway` received the cancellation with `receipt`, and has had no fault from then until `time`.
    fn has_kept_cancellation(&self, gateway: NodeId, receipt: &OrderReceipt, time: MissionTime) -> bool {
        let arrival_time = receipt.time.add_ms(TOLERANCE_MS + self.get_startup_ms());
        arrival_time <= time
            && self.find_boot_time(gateway, time) < receipt.time
            && !self.scenario.has_forked_by(receipt.log.center, arrival_time)
            && !self.is_withheld_from_gateways(receipt.log.center, receipt.time, arrival_time)
            && !self.is_compromised(gateway, time)
            && (self.list_conditions(receipt.time, arrival_time).iter()).all(|state| {
                is_center_reachable(state, gateway, receipt.log.center)
                    && state.get_clock_offset_ms(receipt.log.center) == 0
            })
            && (self.list_conditions(receipt.time, time).iter())
                .all(|state| state.is_node_online(gateway) && state.get_clock_offset_ms(gateway) == 0)
    }

    /// Tests whether every gateway held the cancellation with `receipt` from before it could send the hazardous command.
    fn precedes_every_uplink(&self, execution: Execution, receipt: &OrderReceipt) -> bool {
        let index = self.commands.iter().position(|record| record.id == Some(execution.command));
        let index = index.filter(|index| self.scenario.commands[*index].kind != CommandKind::Routine);
        let Some(release_time) = index.and_then(|index| self.find_root_final_time(index)) else { return false };
        let centers = self.scenario.fleet.get_centers();
        centers.filter(|gateway| self.scenario.ground.wan || *gateway == receipt.log.center).all(|gateway| {
            [release_time, execution.time].iter().all(|time| self.has_kept_cancellation(gateway, receipt, *time))
        })
        // Gateways send the command once its target has signed for the cancellation.
        && !self.has_lost_disk(execution.satellite, receipt.time..=execution.time)
        && !self.is_compromised(execution.satellite, execution.time)
    }

    /// Lists the `clock-skew` faults of `node` with their offsets in milliseconds.
    pub(super) fn list_skews(&self, node: NodeId) -> impl Iterator<Item = (&Fault, i64)> {
        self.scenario.faults.iter().filter_map(move |fault| match &fault.kind {
            FaultKind::ClockSkew { nodes, offset_s } if nodes.contains(&node) => Some((fault, (offset_s * 1e3) as i64)),
            _ => None,
        })
    }

    pub(super) fn get_registry(&self) -> Option<&Registry> {
        self.final_logs.registries.last().map(|(.., registry)| &**registry)
    }
}

pub(super) fn compute_start_window(order: &CommandOrder) -> std::ops::RangeInclusive<MissionTime> {
    let tolerance_ms = order.extensions.tolerance_ms.unwrap_or(TOLERANCE_MS);
    match order.execute_at {
        Some(start) => start..=start.add_ms(tolerance_ms).min(order.not_after),
        None => order.not_before..=order.not_after,
    }
}
