//! What the planner remembers of its inputs. The ledger and the gateways have all but the oldest days of it.

use super::{BookingAction, BookingReason, DAY_MS, Decision, HOUR_MS, OpenCommand, PlannerInput};
use orbital_contact_plan::Pass;
use orbital_forecast::{count_phases, get_current_sweep};
use orbital_protocol::{LinkReport, MissionTime, NodeId, PassResult};
use std::collections::{BTreeMap, BTreeSet};

/// The budget counts the passes of this period.
const ACCOUNTING_PERIOD_MS: u64 = 7 * DAY_MS;
/// A new instance reads this much of the past from the plan. Older plan changes have expired.
const RECOVERED_PERIOD_MS: u64 = 47 * HOUR_MS;
/// A pass in which the satellite has not answered after this time is replaced before it has ended.
const ANSWER_TIMEOUT_MS: u64 = 3 * 60_000;
/// A gateway that restarts within this time keeps its passes.
const GATEWAY_TIMEOUT_MS: u64 = 5 * 60_000;
/// A station is flapping while its last two outages have both ended within this time.
const FLAP_PERIOD_MS: u64 = 2 * HOUR_MS;

#[derive(Debug, Default)]
pub(super) struct History {
    now: MissionTime,
    /// The start of the period that `started_passes` covers.
    start: MissionTime,
    started_passes: BTreeSet<Pass>,
    /// The end and the result of each reported pass, by its center, satellite and start.
    results: BTreeMap<(NodeId, NodeId, MissionTime), (MissionTime, PassResult)>,
    last_heard_times: BTreeMap<NodeId, MissionTime>,
    /// The centers whose gateways answered the last time.
    reporting_centers: BTreeSet<NodeId>,
    unreachable_since: BTreeMap<NodeId, MissionTime>,
    /// Per center, the ends of its gateway's last two outages, oldest first.
    outage_ends: BTreeMap<NodeId, [Option<MissionTime>; 2]>,
    /// When and why each pass was booked. Of other instances' bookings, it has only the urgent ones.
    bookings: BTreeMap<Pass, (MissionTime, BookingReason)>,
    /// The crosslinks that should have relayed a vote and have not. No gateway reports a crosslink.
    missed_crosslinks: BTreeSet<Pass>,
    /// The open commands, by center, target and the time of their entry.
    commands: BTreeMap<(NodeId, NodeId, MissionTime), CommandRecord>,
}

#[derive(Clone, Copy, Debug)]
struct CommandRecord {
    first_seen_at: MissionTime,
    /// The sweeps that its proof needs or has needed.
    phase_count: usize,
    /// When it was first seen with its proof.
    final_at: Option<MissionTime>,
}

fn get_command_key(command: &OpenCommand) -> (NodeId, NodeId, MissionTime) {
    (command.center, command.target, command.logged_at)
}

impl History {
    pub fn record_input(&mut self, input: &PlannerInput<'_>) {
        let now = input.now;
        let recoverable_start = MissionTime(now.0.saturating_sub(RECOVERED_PERIOD_MS));
        if !(recoverable_start..=now).contains(&self.now) {
            *self = Self { now: recoverable_start, start: recoverable_start, ..Self::default() };
        }
        let contacts = input.plan.get_contacts_from(self.now).iter().take_while(|contact| contact.start < now);
        self.started_passes.extend(contacts.map(Pass::from).filter(|pass| pass.satellite.is_satellite()));
        self.now = now;
        for &(pass, time) in input.urgent_bookings {
            if self.get_booking(&pass).is_none_or(|(known_time, _)| known_time < time) {
                self.bookings.insert(pass, (time, BookingReason::Deadline));
            }
        }
        self.record_commands(input);
        self.reporting_centers.clear();
        for (&center, report) in input.reports {
            match report {
                Some(report) => self.record_report(center, report),
                None => {
                    self.unreachable_since.entry(center).or_insert(now);
                }
            }
        }
        self.infer_missed_crosslinks(input);
        if now.get_ms_since(self.start) > ACCOUNTING_PERIOD_MS + HOUR_MS {
            self.start = MissionTime(now.0 - ACCOUNTING_PERIOD_MS);
            self.started_passes.retain(|pass| pass.start >= self.start);
            self.missed_crosslinks.retain(|pass| pass.start >= self.start);
            self.bookings.retain(|pass, _| pass.start >= self.start);
            self.results.retain(|_, (end, _)| *end >= self.start);
        }
    }

    fn record_commands(&mut self, input: &PlannerInput<'_>) {
        let create_record = |command: &OpenCommand| {
            let key = get_command_key(command);
            let new_record = CommandRecord { first_seen_at: input.now, phase_count: input.phase_count, final_at: None };
            let mut record = self.commands.get(&key).copied().unwrap_or(new_record);
            if command.progress.is_final {
                record.final_at.get_or_insert(input.now);
            } else {
                record.phase_count = count_phases(&command.progress);
                record.final_at = None;
            }
            (key, record)
        };
        self.commands = input.commands.iter().map(create_record).collect();
    }

    /// A crosslink is missed if one of its satellites has a ground pass and has voted on a command, and the other has not.
    fn infer_missed_crosslinks(&mut self, input: &PlannerInput<'_>) {
        let now = self.now;
        let started = self.started_passes.iter().rev().take_while(|pass| pass.start.add_ms(HOUR_MS) > now);
        let recent = Vec::from_iter(started.filter(|pass| pass.end.add_ms(ANSWER_TIMEOUT_MS) > now).copied());
        let is_voting = |satellite: NodeId| {
            let mut reports = input.reports.values().flatten();
            input.registry.committee.get_index(satellite).is_some()
                && !reports.any(|report| report.non_voting_satellites.contains(&satellite))
        };
        for (crosslink, pass) in itertools::iproduct!(recent.iter().filter(|pass| pass.is_crosslink()), &recent) {
            let start = crosslink.start.max(pass.start);
            let is_relay = crosslink.has_node(pass.satellite)
                && !pass.is_crosslink()
                && self.get_result(pass) == Some(PassResult::Heard);
            if !is_relay || start.add_ms(ANSWER_TIMEOUT_MS) > now.min(crosslink.end).min(pass.end) {
                continue;
            }
            let satellite = if crosslink.satellite == pass.satellite { crosslink.peer } else { crosslink.satellite };
            let earlier = input.commands.iter().filter(|command| command.logged_at.add_ms(ANSWER_TIMEOUT_MS) < start);
            let lacks_vote = earlier.map(|command| &command.progress).any(|progress| {
                let (voters, _) = get_current_sweep(progress);
                let is_first_sweep = progress.has_witness_votes || !progress.is_prepared;
                is_first_sweep && voters.contains(&pass.satellite) && !voters.contains(&satellite)
            });
            if lacks_vote && is_voting(satellite) {
                self.missed_crosslinks.insert(*crosslink);
            } else {
                self.missed_crosslinks.remove(crosslink);
            }
        }
    }

    /// Returns the sweeps that the proof of `command` needs, and when it was first seen with that proof.
    pub fn get_command_record(&self, command: &OpenCommand) -> (usize, Option<MissionTime>) {
        let record = self.commands[&get_command_key(command)];
        (record.phase_count, command.progress.is_final.then(|| record.final_at.unwrap_or(self.now)))
    }

    pub fn is_command_new(&self, command: &OpenCommand, since: MissionTime) -> bool {
        self.commands[&get_command_key(command)].first_seen_at > since
    }

    fn record_report(&mut self, center: NodeId, report: &LinkReport) {
        self.unreachable_since.remove(&center);
        self.reporting_centers.insert(center);
        let observations = report.passes.iter().rev().take(LinkReport::MAX_PASS_COUNT);
        // A report replaces the results of its period, so that a faulty gateway cannot accumulate invented ones.
        let first_end = observations.clone().map(|pass| pass.end).min().unwrap_or(MissionTime::MAX);
        let keys = (center, NodeId(0), MissionTime::ZERO)..=(center, NodeId(u16::MAX), MissionTime::MAX);
        self.results.extract_if(keys, |_, (end, _)| *end >= first_end).for_each(drop);
        for pass in observations.filter(|pass| pass.end <= self.now.add_ms(HOUR_MS)) {
            self.results.insert((center, pass.satellite, pass.start), (pass.end, pass.result));
        }
        for (&satellite, &time) in &report.last_heard_at {
            for node in [satellite, center] {
                let last_time = self.last_heard_times.entry(node).or_default();
                *last_time = time.min(self.now).max(*last_time);
            }
        }
    }

    pub fn record_decision(&mut self, now: MissionTime, decision: &Decision) {
        let bookings = decision.changes.iter().filter(|change| change.action == BookingAction::Book);
        self.bookings.extend(bookings.map(|change| (change.pass, (now, change.reason))));
    }

    pub fn get_start(&self) -> MissionTime {
        self.start
    }

    pub fn list_started_passes(&self) -> impl DoubleEndedIterator<Item = &Pass> {
        self.started_passes.iter()
    }

    /// Lists the starts of the ground passes of `node` since it was last heard, latest first.
    pub fn list_unheard_starts(&self, node: NodeId) -> impl Iterator<Item = MissionTime> {
        let unheard = self.started_passes.iter().rev().take_while(move |pass| !self.is_heard_after(node, pass.start));
        unheard.filter(move |pass| pass.has_node(node) && !pass.is_crosslink()).map(|pass| pass.start)
    }

    pub fn get_booking(&self, pass: &Pass) -> Option<(MissionTime, BookingReason)> {
        self.bookings.get(pass).copied()
    }

    pub fn get_result(&self, pass: &Pass) -> Option<PassResult> {
        if pass.is_crosslink() {
            return self.missed_crosslinks.contains(pass).then_some(PassResult::Missed);
        }
        let keys = (pass.peer, pass.satellite, MissionTime::ZERO)..(pass.peer, pass.satellite, pass.end);
        let (_, &(end, result)) = self.results.range(keys).next_back()?;
        (pass.start < end).then_some(result)
    }

    /// Returns whether a gateway should have heard the satellite of `pass` by now, and has not.
    pub fn is_lost(&self, pass: &Pass) -> bool {
        match self.get_result(pass) {
            Some(result) => result != PassResult::Heard,
            None => self.reporting_centers.contains(&pass.peer) && pass.start.add_ms(ANSWER_TIMEOUT_MS) <= self.now,
        }
    }

    pub fn find_last_lost_pass(&self) -> Option<Pass> {
        let mut recent = self.started_passes.iter().rev().take_while(|pass| pass.start.add_ms(DAY_MS) > self.now);
        recent.find(|pass| self.is_lost(pass)).copied()
    }

    pub fn is_heard_after(&self, node: NodeId, time: MissionTime) -> bool {
        self.last_heard_times.get(&node).is_some_and(|&heard_at| heard_at > time)
    }

    pub fn record_outage_end(&mut self, center: NodeId) {
        let ends = self.outage_ends.entry(center).or_default();
        *ends = [ends[1], Some(self.now)];
    }

    pub fn is_flapping(&self, node: NodeId) -> bool {
        self.outage_ends.get(&node).and_then(|ends| ends[0]).is_some_and(|end| end.add_ms(FLAP_PERIOD_MS) > self.now)
    }

    /// Lists none while most gateways do not answer, because the fault may then be in the planner's own network.
    pub fn list_unreachable_stations(&self) -> Vec<NodeId> {
        if self.reporting_centers.len() < self.unreachable_since.len() {
            return Vec::new();
        }
        let expired = self.unreachable_since.iter().filter(|(_, time)| time.add_ms(GATEWAY_TIMEOUT_MS) <= self.now);
        expired.map(|(center, _)| *center).collect()
    }
}
