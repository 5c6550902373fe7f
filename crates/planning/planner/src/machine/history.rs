//! What the planner remembers of its inputs. The ledger and the gateways have all but the oldest days of it.

use super::{BookingAction, BookingReason, DAY_MS, Decision, HOUR_MS, PlannerInput};
use orbital_contact_plan::Pass;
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

#[derive(Debug, Default)]
pub(super) struct History {
    now: MissionTime,
    /// The start of the period that `started_passes` covers.
    start: MissionTime,
    started_passes: BTreeSet<Pass>,
    /// The end and the result of each reported pass, by its satellite, center and start.
    results: BTreeMap<(NodeId, NodeId, MissionTime), (MissionTime, PassResult)>,
    last_heard_times: BTreeMap<NodeId, MissionTime>,
    /// The centers whose gateways answered the last time.
    reporting_centers: BTreeSet<NodeId>,
    unreachable_since: BTreeMap<NodeId, MissionTime>,
    /// When and why each pass was booked. Of other instances' bookings, it has only the urgent ones.
    bookings: BTreeMap<Pass, (MissionTime, BookingReason)>,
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
        self.reporting_centers.clear();
        for (&center, report) in input.reports {
            match report {
                Some(report) => self.record_report(center, report),
                None => {
                    self.unreachable_since.entry(center).or_insert(now);
                }
            }
        }
        if now.get_ms_since(self.start) > ACCOUNTING_PERIOD_MS + HOUR_MS {
            self.start = MissionTime(now.0 - ACCOUNTING_PERIOD_MS);
            self.started_passes.retain(|pass| pass.start >= self.start);
            self.bookings.retain(|pass, _| pass.start >= self.start);
            self.results.retain(|_, (end, _)| *end >= self.start);
        }
    }

    fn record_report(&mut self, center: NodeId, report: &LinkReport) {
        self.unreachable_since.remove(&center);
        self.reporting_centers.insert(center);
        let observations = report.passes.iter().rev().take(LinkReport::MAX_PASS_COUNT);
        // A report replaces the results of its period, so that a faulty gateway cannot accumulate invented ones.
        let first_end = observations.clone().map(|pass| pass.end).min().unwrap_or(MissionTime::MAX);
        self.results.retain(|key, (end, _)| key.1 != center || *end < first_end);
        for pass in observations.filter(|pass| pass.end <= self.now.add_ms(HOUR_MS)) {
            self.results.insert((pass.satellite, center, pass.start), (pass.end, pass.result));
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

    pub fn get_booking(&self, pass: &Pass) -> Option<(MissionTime, BookingReason)> {
        self.bookings.get(pass).copied()
    }

    pub fn get_result(&self, pass: &Pass) -> Option<PassResult> {
        let keys = (pass.satellite, pass.peer, MissionTime::ZERO)..(pass.satellite, pass.peer, pass.end);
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

    /// Lists none while most gateways do not answer, because the fault may then be in the planner's own network.
    pub fn list_unreachable_stations(&self) -> Vec<NodeId> {
        if self.reporting_centers.len() < self.unreachable_since.len() {
            return Vec::new();
        }
        let expired = self.unreachable_since.iter().filter(|(_, time)| time.add_ms(GATEWAY_TIMEOUT_MS) <= self.now);
        expired.map(|(center, _)| *center).collect()
    }
}
