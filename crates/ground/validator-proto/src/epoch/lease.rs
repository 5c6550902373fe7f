//! Decides whether this validator's log and root head are recent enough to answer reads whose answer can change.
//!
//! A peer *confirms* time `t` if it echoed this validator's heartbeat from `t` and reported a state that this validator
//! has reached. If a quorum, this validator included, confirms `t`, nothing that a quorum knew before `t` is missing.
//! The times come from the local [`crate::Clocks::lease_time`],
//! so messages that waited in a socket during a pause confirm nothing recent.

use crate::Heartbeat;
use orbital_protocol::{ValidatorId, compute_quorum_size};
use std::time::Duration;

/// The most by which an answer can be out of date.
pub const LEASE_DURATION: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default)]
struct PeerReport {
    confirmed_at: Option<Duration>,
    /// A report that is ahead of this validator. Under load every newest report is, so the oldest is kept.
    unreached: Option<Heartbeat>,
}

pub(super) struct Lease {
    peers: Vec<PeerReport>,
}

impl Lease {
    pub fn new(validator_count: usize) -> Self {
        Self { peers: vec![PeerReport::default(); validator_count] }
    }

    pub fn record_heartbeat(&mut self, now: Duration, sender: ValidatorId, heartbeat: Heartbeat) {
        let is_useful = |heartbeat: &Heartbeat| {
            get_echoed_time(heartbeat).is_some_and(|time| time <= now && now < time + LEASE_DURATION)
        };
        let peer = &mut self.peers[sender.get_index()];
        peer.unreached = peer.unreached.filter(is_useful).or(Some(heartbeat).filter(is_useful));
    }

    /// Returns the end of the lease, given this validator's own state.
    pub fn compute_end(&mut self, log_size: u64, head_position: (u32, u64), root_final_size: u64) -> Option<Duration> {
        for peer in &mut self.peers {
            let is_reached = |report: &mut Heartbeat| {
                report.log_size <= log_size
                    && report.head_position <= head_position
                    && report.root_final_size <= root_final_size
            };
            let confirmed_at = peer.unreached.take_if(is_reached).as_ref().and_then(get_echoed_time);
            peer.confirmed_at = peer.confirmed_at.max(confirmed_at);
        }
        let mut times: Vec<_> = self.peers.iter().filter_map(|peer| peer.confirmed_at).collect();
        times.sort_by(|left, right| right.cmp(left));
        Some(*times.get(compute_quorum_size(self.peers.len()) - 2)? + LEASE_DURATION)
    }
}

fn get_echoed_time(heartbeat: &Heartbeat) -> Option<Duration> {
    heartbeat.echoed_us.map(Duration::from_micros)
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::Hash;

    const HEAD: (u32, u64) = (0, 5);
    const ROOT_FINAL_SIZE: u64 = 3;

    fn record_heartbeats(
        lease: &mut Lease,
        now_ms: u64,
        senders: std::ops::RangeInclusive<u8>,
        echoed_ms: u64,
        log_size: u64,
    ) {
        let echoed_us = Some(echoed_ms * 1000);
        let heartbeat = Heartbeat {
            sent_at_us: 0,
            echoed_us,
            requests_echo: false,
            log_size,
            head_position: HEAD,
            registry_hash: Hash::default(),
            root_final_size: ROOT_FINAL_SIZE,
        };
        senders
            .for_each(|sender| lease.record_heartbeat(Duration::from_millis(now_ms), ValidatorId(sender), heartbeat));
    }

    #[test]
    fn require_four_confirming_peers() {
        let mut lease = Lease::new(7);
        record_heartbeats(&mut lease, 100, 2..=4, 90, 10);
        assert_eq!(lease.compute_end(10, HEAD, ROOT_FINAL_SIZE), None);
        record_heartbeats(&mut lease, 100, 5..=5, 40, 10);
        assert_eq!(lease.compute_end(10, HEAD, ROOT_FINAL_SIZE), Some(Duration::from_millis(540)));
    }

    #[test]
    fn withhold_lease_until_log_and_head_reach_reports() {
        let mut lease = Lease::new(7);
        record_heartbeats(&mut lease, 100, 2..=7, 90, 10);
        record_heartbeats(&mut lease, 200, 2..=7, 190, 20);
        assert_eq!(lease.compute_end(9, HEAD, ROOT_FINAL_SIZE), None);
        assert_eq!(lease.compute_end(10, (0, 4), ROOT_FINAL_SIZE), None);
        assert_eq!(lease.compute_end(10, HEAD, ROOT_FINAL_SIZE - 1), None);
        assert_eq!(lease.compute_end(10, HEAD, ROOT_FINAL_SIZE), Some(Duration::from_millis(590)));
    }

    #[test]
    fn ignore_heartbeats_buffered_during_pause() {
        let mut lease = Lease::new(7);
        record_heartbeats(&mut lease, 5_000, 2..=7, 90, 10);
        assert_eq!(lease.compute_end(10, HEAD, ROOT_FINAL_SIZE), None);
    }

    /// A known bug: a host that stops both clocks of its guest leaves it the rest of the lease, however long the pause.
    #[test]
    #[should_panic(expected = "the lease has outlasted the pause")]
    fn end_lease_during_pause_that_stops_the_clocks() {
        let mut lease = Lease::new(7);
        record_heartbeats(&mut lease, 100, 2..=7, 90, 10);
        let resumed_at = Duration::from_millis(100);
        assert!(lease.compute_end(10, HEAD, ROOT_FINAL_SIZE) <= Some(resumed_at), "the lease has outlasted the pause");
    }

    #[test]
    fn keep_lease_despite_two_peers_that_overstate() {
        let mut lease = Lease::new(7);
        record_heartbeats(&mut lease, 100, 2..=3, 90, u64::MAX);
        record_heartbeats(&mut lease, 100, 4..=7, 90, 10);
        assert_eq!(lease.compute_end(10, HEAD, ROOT_FINAL_SIZE), Some(Duration::from_millis(590)));
    }
}
