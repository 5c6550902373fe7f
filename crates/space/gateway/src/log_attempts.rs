//! Chooses the centers to which one entry of the outbox is submitted until a receipt arrives.

use orbital_protocol::{MissionTime, NodeId, RootState};
use orbital_relay::NodeSetup;
use std::collections::BTreeSet;

/// After this much wall time without a receipt, the entry also goes to the next center. Each round over all centers
/// doubles it.
const RECEIPT_TIMEOUT_MS: f64 = 3000.0;
const MAX_TIMEOUT_DOUBLING_COUNT: usize = 2;

#[derive(Clone, Default)]
pub struct LogAttempts {
    attempt_count: usize,
    /// When the current timeout started. `None`: the next attempt is due.
    waiting_since: Option<MissionTime>,
    /// The centers whose result has not arrived. None gets a second request meanwhile.
    pending_centers: BTreeSet<NodeId>,
}

impl LogAttempts {
    /// The first attempt follows two timeouts after `now`, in which another gateway can try two centers.
    pub fn create_delayed(now: MissionTime) -> Self {
        Self { waiting_since: Some(now), ..Self::default() }
    }

    /// Returns the one of `centers` that is due for an attempt, if any.
    pub fn poll_center(&mut self, now: MissionTime, centers: &[NodeId], clock_speed: f64) -> Option<NodeId> {
        self.waiting_since = self.waiting_since.min(Some(now));
        if now < self.get_deadline(centers, clock_speed)? {
            return None;
        }
        self.waiting_since = Some(now);
        loop {
            let center = centers[self.attempt_count % centers.len()];
            self.attempt_count += 1;
            let is_new = self.pending_centers.insert(center);
            if is_new {
                return Some(center);
            }
        }
    }

    /// Returns `None` while each of `centers` has a request.
    pub fn get_deadline(&self, centers: &[NodeId], clock_speed: f64) -> Option<MissionTime> {
        if centers.iter().all(|center| self.pending_centers.contains(center)) {
            return None;
        }
        let doubling_count = match self.attempt_count {
            0 => 1,
            attempt_count => ((attempt_count - 1) / centers.len()).min(MAX_TIMEOUT_DOUBLING_COUNT),
        };
        let timeout_ms = ((RECEIPT_TIMEOUT_MS * clock_speed.max(1.0)) as u64) << doubling_count;
        Some(self.waiting_since.map_or(MissionTime::ZERO, |time| time.add_ms(timeout_ms)))
    }

    pub fn record_failure(&mut self, center: NodeId) {
        self.pending_centers.remove(&center);
    }
}

/// Lists the centers with an open log that the gateway can reach: `preferred_center`, its own, then the others.
pub fn rank_centers(root: &RootState, setup: &NodeSetup, preferred_center: NodeId) -> Vec<NodeId> {
    let is_open =
        |center| root.registry.get_current_log(center).and_then(|log| root.get_active_validators(log)).is_some();
    let is_reachable = |center| root.registry.parameters.has_wan || center == setup.node;
    let mut centers = Vec::from_iter(root.registry.list_active_centers());
    centers.retain(|&center| is_open(center) && is_reachable(center));
    centers.sort_by_key(|&center| (center != preferred_center, center != setup.node));
    centers
}

#[cfg(test)]
mod tests {
    use super::*;

    const CENTERS: [NodeId; 2] = [NodeId(1002), NodeId(1001)];

    #[test]
    fn add_next_center_after_timeout_and_repeat_only_failed_requests() {
        let mut attempts = LogAttempts::default();
        let polled = [0, 2999, 3000, 99_000].map(|time| attempts.poll_center(MissionTime(time), &CENTERS, 1.0));
        assert_eq!(polled, [Some(CENTERS[0]), None, Some(CENTERS[1]), None]);
        attempts.record_failure(CENTERS[1]);
        assert_eq!(attempts.poll_center(MissionTime(99_000), &CENTERS, 1.0), Some(CENTERS[1]));
    }

    #[test]
    fn restart_timeout_after_clock_steps_back() {
        let mut attempts = LogAttempts::create_delayed(MissionTime(99_000));
        let polled = [0, 6000].map(|time| attempts.poll_center(MissionTime(time), &CENTERS, 1.0));
        assert_eq!(polled, [None, Some(CENTERS[0])]);
    }
}
