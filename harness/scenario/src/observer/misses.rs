//! A command ends without a run only if it could not have run, and is held only after the start of an old disk.

use super::Observer;
use super::commands::OrderRecord;
use super::executions::{CLOCK_REPORT_LIFETIME_MS, compute_start_window};
use super::passes::{UsablePass, is_center_reachable};
use crate::{CommandKind, Conditions, ScenarioCommand};
use orbital_contact_plan::Contact;
use orbital_protocol::*;
use std::collections::BTreeMap;

/// A clock needs no confirmation after an outage of up to this length. The specified hour counts from the last write, and
/// the gate writes every 10 minutes.
const SHORT_OUTAGE_MS: u64 = 49 * 60_000;
/// A step forward of up to this size may be a freeze that has stopped the uptime.
const MAX_FREEZE_MS: i64 = 30 * 86_400_000;
/// A start or refusal is prompt if it follows the first opportunity by at most this much.
const MAX_START_DELAY_MS: u64 = 60_000;

fn get_due_time(command: &ScenarioCommand) -> MissionTime {
    command.execute_time.unwrap_or(command.submit_time)
}

impl Observer {
    /// Returns the first decision about the command with `index` that no fault explains.
    pub(super) fn find_unexplained_decision(&self, index: usize) -> Option<(MissionTime, String)> {
        let record = self.get_order_record(index)?;
        record.decisions.iter().find_map(|&(time, kind)| {
            let fact = match kind {
                OutcomeKind::Held | OutcomeKind::EffectUnknown if !self.may_lack_record(index, record, time) => {
                    "its target's disk was current since its issue".to_owned()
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

    /// Lists the decisions of the target about the command with `index`, in time order.
    pub fn list_decisions(&self, index: usize) -> &[(MissionTime, OutcomeKind)] {
        self.get_order_record(index).map_or(&[], |record| &record.decisions)
    }

    /// Returns a time before `end` at which the command with `index` could have started, and was left waiting.
    pub fn find_missed_start(&self, index: usize, end: MissionTime) -> Option<MissionTime> {
        let record = self.get_order_record(index)?;
        let terminal_times = record.decisions.iter().filter(|(_, kind)| kind.is_terminal()).map(|(time, _)| *time);
        let end = terminal_times.fold(end, MissionTime::min);
        let start = self.find_possible_start(index, record, MissionTime(end.0.saturating_sub(MAX_START_DELAY_MS)))?;
        let satellite = self.scenario.commands[index].satellite;
        (!self.is_compromised(satellite, start.add_ms(MAX_START_DELAY_MS))).then_some(start)
    }

    /// Tests whether the target has started from an old disk by `time`, and cannot tell that the command with `index` is newer.
    fn may_lack_record(&self, index: usize, record: &OrderRecord, time: MissionTime) -> bool {
        self.may_lack_records_at(self.scenario.commands[index].satellite, self.find_creation_time(index, record), time)
    }

    /// Tests whether `satellite` has started from an old disk by `time`, and cannot tell that `event_time` is later.
    pub(super) fn may_lack_records_at(&self, satellite: NodeId, event_time: MissionTime, time: MissionTime) -> bool {
        let Some(first_start) = self.find_old_disk_start(satellite, time) else { return false };
        let last_start = self.find_last_unconfirmed_start(satellite, first_start, time);
        event_time <= last_start.add_ms(self.get_transit_ms())
            || self.list_conditions(first_start, time).iter().any(|state| state.get_clock_offset_ms(satellite) > 0)
            || self
                .list_contacts(satellite, first_start, time)
                .any(|contact| self.may_report_offset(contact, i64::is_positive))
    }

    /// Only a pass tells the gate when it started, so a disk that is old at `first_start` stays old at each start before that.
    pub(super) fn find_last_unconfirmed_start(
        &self,
        satellite: NodeId,
        first_start: MissionTime,
        time: MissionTime,
    ) -> MissionTime {
        let first_pass = self.list_usable_passes(satellite).iter().find(|pass| pass.start >= first_start);
        self.find_boot_time(satellite, first_pass.map_or(time, |pass| pass.start.min(time)))
    }

    /// Returns the earlier of the times at which the operator's clock and the center's show the command with `index`. The
    /// gate cannot tell which of the two is wrong.
    fn find_creation_time(&self, index: usize, record: &OrderRecord) -> MissionTime {
        let ledger_times = record.receipts.iter().map(|receipt| receipt.ledger_time);
        ledger_times.fold(self.scenario.commands[index].submit_time, MissionTime::min)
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
        if self.scenario.commands.iter().any(|other| other.get_rival().is_some()) {
            first_time = first_time.max(self.find_group_release(index, end)?);
        }
        first_time = first_time.max(self.find_prerequisite_arrival(index, OutcomeKind::is_success)?);
        if let Some(predecessor) = command.predecessor {
            let run_time = self.get_order_record(predecessor)?.executions.first()?.time;
            first_time = first_time.max(run_time);
            // The gate must remember that run.
            let mut losses = self.disk_losses.iter().filter(|loss| loss.satellite == command.satellite);
            if losses.any(|loss| (loss.backup_time..=loss.time).contains(&run_time) && loss.time <= end) {
                return None;
            }
        }
        // A gateway withholds a command as soon as it knows a cancellation.
        let cancel_times = self.list_cancellations(record).map(|receipt| receipt.time);
        let end = cancel_times.fold(end.min(*window.end()), MissionTime::min);
        let pass_ends = self.list_usable_passes(command.satellite).iter().map(|pass| pass.end);
        let mut times = [first_time].into_iter().chain(pass_ends.filter(|time| *time > first_time));
        times.find(|&time| time.add_ms(self.get_startup_ms()) < end && self.is_gate_ready(index, record, time))
    }

    /// Returns when the center of the command with `index` gave it to the gateways.
    fn find_release_time(&self, index: usize, record: &OrderRecord) -> Option<MissionTime> {
        match self.scenario.commands[index].kind {
            CommandKind::Routine => Some(record.receipts.first()?.time.max(self.commands[index].partition_end)),
            _ => self.find_root_final_time(index),
        }
    }

    /// Returns when the command with `index`, and its image, were on board or a pass could have delivered them.
    fn find_delivery_time(&self, index: usize, record: &OrderRecord) -> Option<MissionTime> {
        let ScenarioCommand { kind, center, satellite, submit_time, .. } = self.scenario.commands[index];
        let acceptance = record.decisions.iter().find(|(_, kind)| !kind.is_terminal()).map(|(time, _)| *time);
        let receipt = record.receipts.first()?;
        let release_time = self.find_release_time(index, record);
        let order = &receipt.command.order;
        // A center sends nothing that has expired by its clock, and nothing to a retired satellite.
        let mut passes = release_time.into_iter().flat_map(|time| self.list_delivery_passes(satellite, center, time));
        let pass = passes.find(|pass| {
            let is_expired = |state: &Conditions| {
                let offset_ms = state.get_clock_offset_ms(center).max(state.get_clock_offset_ms(pass.center));
                pass.end.0.saturating_add_signed(offset_ms) > order.not_after.0
            };
            !self.list_conditions(pass.start, pass.end).iter().any(is_expired)
                && self.find_registry(pass.end).is_none_or(|registry| registry.has_satellite(satellite))
        });
        // The root's ruling on a fork voids the receipts of its epoch, at each node that has learned of it.
        let is_receipt_void = |pass: &&UsablePass| {
            kind == CommandKind::Routine
                && self.has_log_forked(receipt.log, pass.end)
                && [pass.center, satellite].iter().any(|node| self.may_know_epoch_end(*node, receipt.log, pass.end))
        };
        let mut pass_end = pass.filter(|pass| !is_receipt_void(pass)).map(|pass| pass.end);
        // A rejoining target accepts nothing, and afterwards only what names its new incarnation.
        pass_end.take_if(|end| acceptance.is_none() && self.count_rejoins(satellite, *end) > order.incarnation);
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

    /// Counts the starts of `satellite` up to `time` that follow a disk loss, or interrupt the rejoin that such a start began.
    fn count_rejoins(&self, satellite: NodeId, time: MissionTime) -> u32 {
        let mut rejoin_count = 0;
        let mut previous_start = MissionTime::ZERO;
        for &(_, start) in self.starts.range((satellite, MissionTime::ZERO)..=(satellite, time)) {
            let final_time = self.final_logs.find_incarnation_time(satellite, rejoin_count);
            let has_rejoined = rejoin_count == 0
                || final_time.is_some_and(|(final_time, center)| {
                    self.list_delivery_passes(satellite, center, final_time).any(|pass| pass.end <= start)
                });
            if !has_rejoined || self.has_lost_disk(satellite, previous_start.add_ms(1)..=start) {
                rejoin_count += 1;
            }
            previous_start = start;
        }
        rejoin_count
    }

    fn is_gate_ready(&self, index: usize, record: &OrderRecord, time: MissionTime) -> bool {
        let command = &self.scenario.commands[index];
        let satellite = command.satellite;
        let boot_time = self.find_boot_time(satellite, time);
        let conditions = self.list_conditions(MissionTime(time.0.saturating_sub(self.get_startup_ms())), time);
        let is_confirmed_since = |start: MissionTime| {
            let mut decisions = record.confirmations.iter().flat_map(|id| &self.orders[id].decisions);
            decisions
                .any(|(decision_time, kind)| *kind == OutcomeKind::Executed && (start..time).contains(decision_time))
        };
        conditions.iter().all(|conditions| conditions.is_node_online(satellite))
            && (self.has_caught_up(index, record, boot_time, time)
                || (get_due_time(command) >= boot_time
                    && self.has_plausible_clock(satellite, boot_time)
                    && !self.follows_overdue_command(command, boot_time, time)))
            && (self.find_old_disk_start(satellite, time))
                .map(|start| self.find_last_unconfirmed_start(satellite, start, time))
                .is_none_or(|start| start < self.find_creation_time(index, record) || is_confirmed_since(start))
            && self.do_peers_agree_on_time(satellite, time)
            && !(self.may_suspect_freeze(satellite, boot_time, time)
                && self.is_late_by_own_clock(record, satellite, time))
    }

    /// Tests whether `command` is untimed, and must not overtake one that fell due before `boot_time` and still waits for
    /// the peers at `time`. All commands of a scenario have the same operator.
    fn follows_overdue_command(&self, command: &ScenarioCommand, boot_time: MissionTime, time: MissionTime) -> bool {
        let commands = &self.scenario.commands;
        let awaits_peers = |index: usize| {
            // A command is due only once each predecessor on board is due.
            let find_predecessor =
                |index: &usize| commands[*index].predecessor.filter(|index| self.is_on_board(*index, time));
            let mut chain = std::iter::successors(Some(index), find_predecessor);
            self.is_on_board(index, time)
                && chain.all(|index| get_due_time(&commands[index]) < boot_time)
                && (self.get_order_record(index))
                    .is_some_and(|record| !self.has_caught_up(index, record, boot_time, time))
        };
        command.execute_time.is_none()
            && (0..commands.len()).any(|index| commands[index].satellite == command.satellite && awaits_peers(index))
    }

    /// Tests whether the target has accepted the command with `index` by `time`, and has not ended it.
    pub(super) fn is_on_board(&self, index: usize, time: MissionTime) -> bool {
        let decision = self.list_decisions(index).iter().rfind(|(decision_time, _)| *decision_time <= time);
        decision.is_some_and(|(_, kind)| *kind == OutcomeKind::Accepted)
    }

    fn is_late_by_own_clock(&self, record: &OrderRecord, satellite: NodeId, time: MissionTime) -> bool {
        let offset_ms = self.get_conditions(time).get_clock_offset_ms(satellite);
        let get_deadline = |command: &SignedCommand| *compute_start_window(&command.order).end();
        record
            .command
            .as_ref()
            .map(get_deadline)
            .is_some_and(|deadline| time.0.saturating_add_signed(offset_ms) > deadline.0)
    }

    /// Tests whether a gateway could tell the target between `start` and `end` that the command with `index` is not cancelled.
    /// A gateway needs the command to see that a cancellation has no authority.
    fn has_caught_up(&self, index: usize, record: &OrderRecord, start: MissionTime, end: MissionTime) -> bool {
        let ScenarioCommand { center, satellite, .. } = self.scenario.commands[index];
        let copies = record.cancellations.iter().flat_map(|id| &self.orders[id].receipts);
        let copy_time = copies.map(|receipt| receipt.time).min().unwrap_or(MissionTime::MAX);
        let release_time = self.find_release_time(index, record).unwrap_or(MissionTime::MAX);
        let arrival_time = release_time.add_ms(MAX_START_DELAY_MS);
        let has_kept_command = |pass: &UsablePass| {
            self.find_boot_time(pass.center, pass.end) < release_time
                && (self.list_conditions(release_time, arrival_time).iter())
                    .all(|state| is_center_reachable(state, pass.center, center))
        };
        let mut passes =
            self.list_usable_passes(satellite).iter().filter(|pass| pass.start >= start && pass.end <= end);
        passes.any(|pass| {
            end < copy_time
                || (pass.end > arrival_time && (pass.connected_centers.contains(&center) || has_kept_command(pass)))
        })
    }

    /// Returns the last start of `satellite` up to `time` at which no counter proved its disk current.
    pub(super) fn find_old_disk_start(&self, satellite: NodeId, time: MissionTime) -> Option<MissionTime> {
        if !self.has_monotonic_counters {
            return Some(self.find_boot_time(satellite, time));
        }
        let losses = self.disk_losses.iter().filter(|loss| loss.satellite == satellite && loss.time <= time);
        let loss_time = losses.map(|loss| loss.time).max()?;
        self.starts.range((satellite, loss_time)..=(satellite, time)).next().map(|(_, start)| *start)
    }

    /// Tests whether a satellite or gateway lost its disk, or got an old one, in `period`.
    pub fn has_lost_disk(&self, node: NodeId, period: std::ops::RangeInclusive<MissionTime>) -> bool {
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

    pub(super) fn can_know_time(&self, satellite: NodeId, time: MissionTime) -> bool {
        !self.may_suspect_freeze(satellite, self.find_boot_time(satellite, time), time)
            && self.do_peers_agree_on_time(satellite, time)
    }

    /// Tests whether the peers that `satellite` remembers agree with its correct clock: at least half of them, and of the
    /// gateways among several. Once it has believed a wrong clock, that takes a gateway and more than half.
    fn do_peers_agree_on_time(&self, satellite: NodeId, time: MissionTime) -> bool {
        let boot_time = self.find_boot_time(satellite, time);
        // By peer, the end of its last contact and whether it told the correct time.
        let mut reports = BTreeMap::new();
        for contact in self.list_contacts(satellite, boot_time, time) {
            if self.may_report_wrong_time(contact) {
                reports.insert(contact.sender, (contact.end, false));
            } else if contact.start >= boot_time && contact.end <= time && self.delivers_briefing(contact) {
                reports.retain(|_, (end, _)| contact.start.get_ms_since(*end) <= CLOCK_REPORT_LIFETIME_MS);
                reports.remove(&contact.sender);
                if time.get_ms_since(contact.start) < CLOCK_REPORT_LIFETIME_MS {
                    reports.insert(contact.sender, (contact.end, true));
                }
            }
        }
        let list_votes = |is_selected: fn(NodeId) -> bool| {
            Vec::from_iter(
                reports.iter().filter(|(peer, _)| is_selected(**peer)).map(|(_, (_, is_correct))| *is_correct),
            )
        };
        let gateway_votes = list_votes(|peer| peer.is_center());
        let compute_margin =
            |votes: &[bool]| votes.iter().map(|is_correct| if *is_correct { 1 } else { -1 }).sum::<i32>();
        let peer_margin = compute_margin(&list_votes(|_| true));
        let is_correct = |conditions: &Conditions| conditions.get_clock_offset_ms(satellite) == 0;
        let may_have_stepped =
            self.list_contacts(satellite, boot_time, time).any(|contact| self.may_confirm_step(contact, time));
        if is_correct(self.get_conditions(boot_time)) && !may_have_stepped {
            return peer_margin >= 0 && (gateway_votes.len() < 2 || compute_margin(&gateway_votes) >= 0);
        }
        is_correct(self.get_conditions(time)) && peer_margin > 0 && compute_margin(&gateway_votes) > 0
    }

    /// The gate ignores the briefings of a retired peer.
    fn delivers_briefing(&self, contact: &Contact) -> bool {
        let is_registered = |registry: &Registry| registry.get_node_keys(contact.sender).is_some();
        self.is_two_way_contact(contact) && self.find_registry(contact.end).is_none_or(is_registered)
    }

    /// Tests whether the clock of `satellite` is ahead at `time` as after a freeze, and no peer has refuted that step.
    fn may_suspect_freeze(&self, satellite: NodeId, boot_time: MissionTime, time: MissionTime) -> bool {
        let offset_ms = self.get_conditions(time).get_clock_offset_ms(satellite);
        let is_refutation = |contact: &Contact| {
            let follows_step = |state: &Conditions| state.get_clock_offset_ms(satellite) == offset_ms;
            contact.start >= boot_time
                && contact.end <= time
                && self.delivers_briefing(contact)
                && !self.may_report_wrong_time(contact)
                && self.list_conditions(contact.start, time).iter().all(follows_step)
        };
        (1..=MAX_FREEZE_MS).contains(&offset_ms) && !self.list_contacts(satellite, boot_time, time).any(is_refutation)
    }

    /// Tests whether the receiver's clock was wrong, in the direction of the time that the sender reported in `contact`, before
    /// `time` and before the sender's next report. The gate follows a step of its clock only toward the time of its peers.
    fn may_confirm_step(&self, contact: &Contact, time: MissionTime) -> bool {
        let Contact { sender, receiver, start, end, .. } = *contact;
        if !self.may_report_wrong_time(contact) {
            return false;
        }
        let is_next_report =
            |next: &&Contact| next.sender == sender && next.start >= end && self.is_two_way_contact(next);
        let next_report = self.list_contacts(receiver, end, time).find(is_next_report);
        let own_conditions = self.list_conditions(start, next_report.map_or(time, |next| next.end.min(time)));
        let mut own_signs = own_conditions.iter().map(|state| state.get_clock_offset_ms(receiver).signum());
        own_signs.any(|sign| {
            let is_shared = |state: &Conditions| {
                state.is_node_byzantine(sender) || state.get_clock_offset_ms(sender).signum() == sign
            };
            sign != 0 && self.list_conditions(start, end).iter().any(is_shared)
        })
    }

    pub(super) fn may_report_wrong_time(&self, contact: &Contact) -> bool {
        self.may_report_offset(contact, |offset_ms| offset_ms != 0)
    }

    fn may_report_offset(&self, contact: &Contact, is_selected: fn(i64) -> bool) -> bool {
        let peer = contact.sender;
        self.list_conditions(contact.start, contact.end).iter().any(|state| {
            state.is_node_online(peer)
                && (state.is_node_byzantine(peer) || is_selected(state.get_clock_offset_ms(peer)))
        })
    }
}
