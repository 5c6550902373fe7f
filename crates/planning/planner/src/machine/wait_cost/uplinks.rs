//! The ways in which a schedule lets data from the ground reach one satellite.

use crate::fleet::TRANSFER_MARGIN_MS;
use crate::search::{Problem, Schedule, Slot};

/// A satellite has received a plan change this long after the start of an exchange. Changes go after all other data.
const PLAN_TRANSFER_MS: u32 = 120_000;
/// From the start of a missed pass until a replacement can start, beside the stations' lead time.
const DETECTION_MS: u32 = 300_000;
const MARGIN_MS: u32 = TRANSFER_MARGIN_MS as u32;

/// A ground pass, a crosslink during the peer's ground pass, or a crosslink with a peer that had a ground pass earlier.
/// Times are seconds from the start of the search's period.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Uplink {
    pub start_s: f32,
    /// It takes the data that the ground has before this time.
    pub cutoff_s: f32,
    pub failure_probability: f32,
    /// The slot of the ground pass. Uplinks that share one fail together.
    pub ground_slot: u32,
    /// Whether the satellite's answer returns at once.
    pub is_exchange: bool,
}

pub(in crate::machine) struct LinkModel {
    /// Per slot.
    pub failure_probabilities: Vec<f32>,
    /// Per slot, when its plan change is logged. `None`: its satellites are known to have it.
    pub announcement_times_ms: Vec<Option<u32>>,
    /// Per satellite, the start and the end of its last exchange before the passes that may change.
    pub last_exchanges_ms: Vec<[u32; 2]>,
    /// Per satellite, an exchange that is assumed to follow the period, so that every wait ends.
    pub continuation_times_s: Vec<f32>,
    pub lead_ms: u32,
}

pub(in crate::machine) fn convert_to_seconds(time_ms: u32) -> f32 {
    time_ms as f32 / 1000.0
}

impl LinkModel {
    /// Replaces `uplinks` by those of `satellite`, ordered by start. The last one is the continuation.
    pub(super) fn list_uplinks(
        &self,
        schedule: &Schedule<'_>,
        satellite: u16,
        includes_carriers: bool,
        uplinks: &mut Vec<Uplink>,
    ) {
        let satellite_count = schedule.problem.satellite_count;
        let create_uplink = |pass: &Slot, last_hop: &Slot, failure_probability: f32| Uplink {
            start_s: convert_to_seconds(pass.start_ms.max(last_hop.start_ms)),
            cutoff_s: convert_to_seconds(pass.end_ms.min(last_hop.end_ms) - MARGIN_MS),
            failure_probability: failure_probability.min(1.0),
            ground_slot: pass.index,
            is_exchange: pass.can_relay(last_hop),
        };
        let get_failure_probability = |slot: &Slot| self.failure_probabilities[slot.index as usize];
        uplinks.clear();
        let passes = schedule.get_bookings(satellite).iter().filter(|pass| pass.can_relay(pass));
        uplinks.extend(passes.map(|pass| create_uplink(pass, pass, get_failure_probability(pass))));
        let radio = satellite + satellite_count;
        for crosslink in schedule.get_bookings(radio).iter().filter(|crosslink| crosslink.can_relay(crosslink)) {
            let peer = crosslink.get_other_radio(radio) - satellite_count;
            let mut passes = schedule.get_bookings(peer).iter().rev();
            let Some(pass) = passes.find(|pass| pass.start_ms + MARGIN_MS < crosslink.end_ms && pass.can_relay(pass))
            else {
                continue;
            };
            // A gateway gives a command to a carrier only if it knows of the crosslink by then.
            let announced_ms = self.announcement_times_ms[crosslink.index as usize].unwrap_or(0);
            if !(pass.can_relay(crosslink) || includes_carriers && announced_ms + PLAN_TRANSFER_MS < pass.end_ms) {
                continue;
            }
            // The peer's crosslinks are left out, so that a move affects only the neighbors of its satellites.
            let peer_passes = schedule.get_bookings(peer).iter().filter(|pass| pass.can_relay(pass));
            let peer_uplinks = peer_passes.map(|pass| create_uplink(pass, pass, get_failure_probability(pass)));
            if let Some(own_risk) = self.compute_announcement_risk(satellite, uplinks.iter().copied(), crosslink)
                && let Some(peer_risk) = self.compute_announcement_risk(peer, peer_uplinks, crosslink)
            {
                let risk = get_failure_probability(pass) + get_failure_probability(crosslink) + own_risk + peer_risk;
                uplinks.push(create_uplink(pass, crosslink, risk));
            }
        }
        uplinks.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
        uplinks.push(Uplink {
            start_s: self.continuation_times_s[usize::from(satellite)],
            cutoff_s: f32::INFINITY,
            failure_probability: 0.0,
            ground_slot: u32::MAX,
            is_exchange: true,
        });
    }

    /// Returns the probability that none of its `uplinks` tells `satellite` of `crosslink` in time, or `None` if none can.
    fn compute_announcement_risk(
        &self,
        satellite: u16,
        uplinks: impl Iterator<Item = Uplink>,
        crosslink: &Slot,
    ) -> Option<f32> {
        let Some(announced_ms) = self.announcement_times_ms[crosslink.index as usize] else { return Some(0.0) };
        let [announced_s, start_s, transfer_s] =
            [announced_ms, crosslink.start_ms, PLAN_TRANSFER_MS].map(convert_to_seconds);
        let carries_change = |[arrival_s, cutoff_s]: [f32; 2]| {
            announced_s + transfer_s <= cutoff_s && arrival_s.max(announced_s) + transfer_s <= start_s
        };
        if carries_change(self.last_exchanges_ms[usize::from(satellite)].map(convert_to_seconds)) {
            return Some(0.0);
        }
        let informing = uplinks.filter(|uplink| carries_change([uplink.start_s, uplink.cutoff_s]));
        informing.map(|uplink| uplink.failure_probability).reduce(|left, right| left * right)
    }

    /// Returns the first ground pass that a later search could book for `satellite`, once it has missed `uplink`.
    pub(super) fn find_replacement_s(&self, problem: &Problem<'_>, satellite: u16, uplink: &Uplink) -> Option<f32> {
        let first_start_s = uplink.start_s + convert_to_seconds(DETECTION_MS + self.lead_ms);
        let mut starts_s = problem.get_limits(satellite).slots.iter().map(|slot| convert_to_seconds(slot.start_ms));
        starts_s.find(|start_s| *start_s >= first_start_s)
    }
}

/// Returns the one of a satellite's `uplinks` in which it votes on a block that the ground has at `time_s`.
pub(super) fn find_vote(uplinks: &[Uplink], time_s: f32) -> &Uplink {
    let vote = uplinks.iter().find(|uplink| uplink.is_exchange && uplink.cutoff_s > time_s);
    vote.expect("the continuation has no cutoff")
}
