//! Takes passes away from nodes that are unavailable, and probes those that may return at any time.

use super::step::Step;
use super::{BookingReason, HOUR_MS};
use orbital_contact_plan::Pass;
use orbital_forecast::NodeState;
use orbital_protocol::{MissionTime, NodeId};
use std::collections::BTreeMap;

const MAX_STATION_PROBE_INTERVAL_MS: u64 = HOUR_MS;
const MAX_SATELLITE_PROBE_INTERVAL_MS: u64 = 6 * HOUR_MS;
const SITE_PROBE_INTERVAL_MS: u64 = HOUR_MS / 2;
const MAX_CHANCE_MISS_COUNT: usize = 3;

impl Step<'_> {
    pub fn is_in_declared_outage(&self, pass: &Pass) -> bool {
        self.input.outages.iter().any(|outage| outage.affects_pass(pass))
    }

    fn find_down_site(&self, pass: &Pass) -> Option<u16> {
        if self.down_sites.is_empty() {
            return None;
        }
        let index = self.input.opportunities.get_sites().find_site_index(pass)?;
        self.down_sites.get(&index)?.is_none_or(|heard_at| heard_at < pass.start).then_some(index)
    }

    /// Returns whether a node or the site of `pass` is down, and has not been heard since the pass started.
    pub fn has_down_node(&self, pass: &Pass) -> bool {
        let is_down = |node| self.down_nodes.contains(&node) && !self.history.is_heard_after(node, pass.start);
        is_down(pass.satellite) || is_down(pass.peer) || self.find_down_site(pass).is_some()
    }

    pub fn cancel_declared_outages(&mut self) {
        let coming = self.draft.list_passes(self.input.now..MissionTime::MAX);
        for pass in Vec::from_iter(coming.filter(|pass| self.is_in_declared_outage(pass) && self.is_cancellable(pass)))
        {
            self.draft.cancel_pass(pass, BookingReason::Outage);
        }
    }

    /// Later passes stay booked, so a node that returns has them even if no planner runs by then.
    pub fn avoid_down_nodes(&mut self) {
        let period = self.get_rebooking_period();
        // Only a pass that is offered can be booked again, as a probe or once its node has returned.
        let is_lost = |pass: &Pass| {
            self.has_down_node(pass) && self.is_cancellable(pass) && self.opportunities.binary_search(pass).is_ok()
        };
        let mut lost = Vec::from_iter(self.draft.list_passes(period.clone()).filter(is_lost));
        // The first pass of a working satellite in each interval stays, as the probe of a site.
        let mut probes = BTreeMap::new();
        let first_start = MissionTime(period.start.0 / SITE_PROBE_INTERVAL_MS * SITE_PROBE_INTERVAL_MS);
        for pass in
            self.draft.list_passes(first_start..period.end).filter(|pass| !self.down_nodes.contains(&pass.satellite))
        {
            if let Some(site) = self.find_down_site(&pass) {
                probes.entry((site, pass.start.0 / SITE_PROBE_INTERVAL_MS)).or_insert(pass);
            }
        }
        lost.retain(|pass| !probes.values().any(|probe| probe == pass));
        for pass in lost {
            self.draft.cancel_pass(pass, BookingReason::Outage);
        }
        // An unreachable station needs no probe: its gateway answers once it has returned.
        for node in self.down_nodes.clone() {
            if self.health.get_node(node).state == NodeState::Down
                && let Some(probe) = self.find_probe(node)
            {
                for pass in self.draft.list_displaced_passes(probe) {
                    self.draft.cancel_pass(pass, BookingReason::Probe);
                }
                self.draft.book_pass(probe, BookingReason::Probe);
            }
        }
    }

    /// The interval between probes is half of the silence so far, because most silences are short.
    fn find_probe(&self, node: NodeId) -> Option<Pass> {
        let is_attempt = |pass: &Pass| pass.has_node(node) && !pass.is_crosslink();
        let period = self.get_rebooking_period();
        if self
            .draft
            .list_overlapping_passes(self.input.now..period.start)
            .any(|pass| is_attempt(&pass) && !self.history.is_lost(&pass))
        {
            return None;
        }
        let attempt_times = Vec::from_iter(self.history.list_unheard_starts(node));
        let [last, first] = [attempt_times.first(), attempt_times.last()].map(|time| time.copied().unwrap_or_default());
        let max_interval_ms =
            if node.is_center() { MAX_STATION_PROBE_INTERVAL_MS } else { MAX_SATELLITE_PROBE_INTERVAL_MS };
        // Two or three misses in a row are often chance, so the probe of a command's target is due at once, and may
        // displace a pass that its satellite has beyond its minimum.
        let may_displace = attempt_times.len() <= MAX_CHANCE_MISS_COUNT
            && self.input.commands.iter().any(|command| command.target == node);
        let interval_ms = if may_displace { 0 } else { (last.get_ms_since(first) / 2).min(max_interval_ms) };
        let due_time = last.add_ms(interval_ms);
        let limits = may_displace.then(|| self.create_rebooking_limits(period.end));
        let is_displaceable = |other: Pass| {
            let victim = self.fleet.get_index(other.satellite);
            limits.as_ref().zip(victim).is_some_and(|(limits, index)| limits.has_surplus_pass(index))
                && self.is_cancellable(&other)
                && !self.is_urgent(&other)
                && !self.has_down_node(&other)
        };
        let is_free = |pass: &Pass| self.draft.list_displaced_passes(*pass).into_iter().all(is_displaceable);
        let candidates =
            self.list_bookable_passes(due_time.max(period.start)..period.end).filter(is_attempt).filter(is_free);
        // The miss of a silent satellite says nothing about a station, and would keep it down. A pass between two nodes that
        // are down is the last resort.
        candidates.min_by_key(|pass| {
            let satellite = self.health.get_node(pass.satellite);
            let is_doubly_down = self.down_nodes.contains(&pass.satellite) && self.down_nodes.contains(&pass.peer);
            (is_doubly_down, satellite.last_heard_at.is_none(), satellite.consecutive_miss_count)
        })
    }
}
