//! A command ends without a run only if it could not have run, and is held only after the start of an old disk.

use super::Observer;
use super::commands::OrderRecord;
use super::executions::{CLOCK_REPORT_LIFETIME_MS, compute_start_window};
use crate::{CommandKind, ScenarioCommand};
use orbital_protocol::*;
use std::collections::BTreeMap;

/// A clock needs no confirmation after an outage of up to this length. The specified hour counts from the last write.
const SHORT_OUTAGE_MS: u64 = 30 * 60_000;

impl Observer {
    /// Returns the first decision about the command with `index` that no fault explains.
    pub(super) fn find_unexplained_decision(&self, index: usize) -> Option<(MissionTime, String)> {
        let command = &self.scenario.commands[index];
        let record = self.get_order_record(index)?;
        record.decisions.iter().find_map(|&(time, kind)| {
            let fact = match kind {
                OutcomeKind::Held if self.find_old_disk_start(command.satellite, time).is_none() => {
                    "its target's disk was current".to_owned()
                }
                OutcomeKind::Missed | OutcomeKind::Expired | OutcomeKind::EffectUnknown
                    if record.executions.is_empty() =>
                {
                    format!("it could have run at {}", self.find_possible_start(index, record, time)?)
                }
                _ => return None,
            };
            Some((time, format!("command {index} is {kind:?}, but {fact}")))
        })
    }

    /// Returns the first time before `end` at which nothing kept the command with `index` from starting.
    pub(super) fn find_possible_start(
        &self,
        index: usize,
        record: &OrderRecord,
        end: MissionTime,
    ) -> Option<MissionTime> {
        let command = &self.scenario.commands[index];
        let window = compute_start_window(&record.command.as_ref()?.order);
        let mut first_time = self.find_delivery_time(index, record)?.max(*window.start());
        if let Some(predecessor) = command.predecessor {
            first_time = first_time.max(self.get_order_record(predecessor)?.executions.first()?.time);
        }
        // A gateway withholds a command as soon as it knows a cancellation.
        let cancel_times = record.cancellations.iter().filter_map(|id| Some(self.orders[id].receipt?.0));
        let end = cancel_times.fold(end.min(*window.end()), MissionTime::min);
        let pass_ends = self.list_usable_passes(command.satellite).iter().map(|pass| pass.end);
        let mut times = [first_time].into_iter().chain(pass_ends.filter(|time| *time > first_time));
        times.find(|&time| time.add_ms(self.get_startup_ms()) < end && self.is_gate_ready(command, record, time))
    }

    /// Returns when the command with `index`, and its image, were on board or a pass could have delivered them.
    fn find_delivery_time(&self, index: usize, record: &OrderRecord) -> Option<MissionTime> {
        let ScenarioCommand { kind, center, satellite, submit_time, .. } = self.scenario.commands[index];
        let acceptance = record.decisions.iter().find(|(_, kind)| !kind.is_terminal()).map(|(time, _)| *time);
        let release_time = match kind {
            CommandKind::Routine => record.receipt.map(|(time, _)| time),
            _ => self.find_root_final_time(index),
        };
        let mut pass_end = release_time.and_then(|time| Some(self.find_delivery_pass(satellite, center, time)?.end));
        // A center releases nothing that has expired by its clock, and a faulty one may release nothing at all.
        let not_after = record.command.as_ref()?.order.not_after;
        pass_end.take_if(|end| {
            let conditions = self.list_conditions(submit_time, *end);
            conditions.iter().any(|state| end.0.saturating_add_signed(state.get_clock_offset_ms(center)) > not_after.0)
        });
        pass_end.take_if(|end| self.scenario.has_forked_by(center, *end));
        // A rejoining target accepts nothing.
        pass_end.take_if(|end| acceptance.is_none() && self.has_lost_disk(satellite, MissionTime::ZERO..=*end));
        if kind != CommandKind::SoftwareLoad {
            return acceptance.into_iter().chain(pass_end).min();
        }
        // The operators upload the image once, to their own gateway.
        pass_end.filter(|&end| {
            let conditions = self.list_conditions(submit_time, end);
            !self.has_lost_disk(center, submit_time..=end)
                && conditions.iter().all(|conditions| !conditions.is_node_byzantine(center))
        })
    }

    fn is_gate_ready(&self, command: &ScenarioCommand, record: &OrderRecord, time: MissionTime) -> bool {
        let satellite = command.satellite;
        let boot_time = self.find_boot_time(satellite, time);
        let conditions = self.list_conditions(MissionTime(time.0.saturating_sub(self.get_startup_ms())), time);
        let fell_due_before_boot = command.execute_time.unwrap_or(command.submit_time) < boot_time;
        let is_confirmed_since = |start: MissionTime| {
            let mut decisions = record.confirmations.iter().flat_map(|id| &self.orders[id].decisions);
            decisions
                .any(|(decision_time, kind)| *kind == OutcomeKind::Executed && (start..time).contains(decision_time))
        };
        conditions.iter().all(|conditions| conditions.is_node_online(satellite))
            && (self.has_usable_pass(satellite, boot_time, time)
                || (!fell_due_before_boot && self.has_plausible_clock(satellite, boot_time)))
            && (self.find_old_disk_start(satellite, time))
                .is_none_or(|start| start < command.submit_time || is_confirmed_since(start))
            && self.can_know_time(satellite, time)
    }

    /// Returns the last start of `satellite` up to `time` at which no counter proved its disk current.
    fn find_old_disk_start(&self, satellite: NodeId, time: MissionTime) -> Option<MissionTime> {
        if !self.has_monotonic_counters {
            return Some(self.find_boot_time(satellite, time));
        }
        let losses = self.disk_losses.iter().filter(|loss| loss.satellite == satellite && loss.time <= time);
        let loss_time = losses.map(|loss| loss.time).max()?;
        self.starts.range((satellite, loss_time)..=(satellite, time)).next().map(|(_, start)| *start)
    }

    fn has_lost_disk(&self, node: NodeId, period: std::ops::RangeInclusive<MissionTime>) -> bool {
        self.disk_losses.iter().any(|loss| loss.satellite == node && period.contains(&loss.time))
    }

    fn has_usable_pass(&self, satellite: NodeId, start: MissionTime, end: MissionTime) -> bool {
        self.list_usable_passes(satellite).iter().any(|pass| pass.start >= start && pass.end <= end)
    }

    /// Tests whether only short outages lie between the start at `boot_time` and a pass, or the start of the run.
    fn has_plausible_clock(&self, satellite: NodeId, boot_time: MissionTime) -> bool {
        if self.find_old_disk_start(satellite, boot_time) == Some(boot_time) {
            return false;
        }
        let Some(previous_time) = boot_time.0.checked_sub(1).map(MissionTime) else { return true };
        let conditions = self.list_conditions(MissionTime(boot_time.0.saturating_sub(SHORT_OUTAGE_MS)), previous_time);
        let previous_boot_time = self.find_boot_time(satellite, previous_time);
        conditions.iter().any(|conditions| conditions.is_node_online(satellite))
            && self.can_know_time(satellite, previous_time)
            && (self.has_usable_pass(satellite, previous_boot_time, previous_time)
                || self.has_plausible_clock(satellite, previous_boot_time))
    }

    /// Tests whether `satellite` started with a correct clock, and at most half of the peers that it remembers, and of the
    /// gateways among several, may have told it a wrong time.
    fn can_know_time(&self, satellite: NodeId, time: MissionTime) -> bool {
        let boot_time = self.find_boot_time(satellite, time);
        if self.scenario.compute_conditions(boot_time).get_clock_offset_ms(satellite) != 0 {
            return false;
        }
        let mut is_peer_correct = BTreeMap::new();
        for contact in self.scenario.actual.get_contacts() {
            if contact.receiver != satellite || contact.start > time || contact.end < boot_time {
                continue;
            }
            let peer = contact.sender;
            let conditions = self.list_conditions(contact.start, contact.end);
            if conditions.iter().any(|state| state.is_node_byzantine(peer) || state.get_clock_offset_ms(peer) != 0) {
                is_peer_correct.insert(peer, false);
            } else if contact.start >= boot_time && contact.end <= time && self.is_two_way_contact(contact) {
                is_peer_correct.remove(&peer);
                if time.get_ms_since(contact.start) < CLOCK_REPORT_LIFETIME_MS {
                    is_peer_correct.insert(peer, true);
                }
            }
        }
        let gateways = is_peer_correct.iter().filter(|(peer, _)| peer.is_center());
        let gateway_votes: Vec<_> = gateways.map(|(_, is_correct)| *is_correct).collect();
        let peer_votes: Vec<_> = is_peer_correct.into_values().collect();
        let is_half_correct = |votes: &[bool]| 2 * votes.iter().filter(|vote| **vote).count() >= votes.len();
        is_half_correct(&peer_votes) && (gateway_votes.len() < 2 || is_half_correct(&gateway_votes))
    }
}
