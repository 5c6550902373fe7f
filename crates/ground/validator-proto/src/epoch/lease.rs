//! Decides whether this validator's log and root head are recent enough to answer reads whose answer can change.
//!
//! A peer *confirms* time `t` if it echoed this validator's heartbeat from `t` and reported a state that this validator
//! has reached. If a quorum, this validator included, confirms `t`, nothing that a quorum knew before `t` is missing.
//! The times come from the local [`crate::Clocks::lease_time`],
//! so messages that waited in a socket during a pause confirm nothing recent.
//!
//! A read needs a confirmed time that is not before its own arrival. That relies only on the order of local times, so it
//! holds although a host stops the clocks. Reads that arrive during a round of heartbeats share the next one.

use crate::Heartbeat;
use orbital_protocol::{ValidatorId, compute_quorum_size};
use std::time::Duration;

/// How long a confirmation lets a validator report being ready, and answer a read that has waited since before it.
pub(crate) const LEASE_DURATION: Duration = Duration::from_millis(500);
/// How long an unconfirmed round of heartbeats delays the next one.
const ROUND_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default)]
struct PeerReport {
    confirmed_at: Option<Duration>,
    /// A report that is ahead of this validator. Under load every newest report is, so the oldest is kept too.
    unreached: Option<Heartbeat>,
    newest: Option<Heartbeat>,
}

pub(super) struct Lease {
    peers: Vec<PeerReport>,
    confirmed_at: Option<Duration>,
    /// The latest time whose confirmation a read waits for, until a round covers it.
    requested_time: Option<Duration>,
    /// The time in the heartbeats of the last round.
    round_time: Option<Duration>,
}

impl Lease {
    pub fn new(validator_count: usize) -> Self {
        let peers = vec![PeerReport::default(); validator_count];
        Self { peers, confirmed_at: None, requested_time: None, round_time: None }
    }

    pub fn record_heartbeat(&mut self, now: Duration, sender: ValidatorId, heartbeat: Heartbeat) {
        let is_useful = |heartbeat: &Heartbeat| {
            get_echoed_time(heartbeat).is_some_and(|time| time <= now && now < time + LEASE_DURATION)
        };
        let peer = &mut self.peers[sender.get_index()];
        let previous = std::mem::replace(&mut peer.newest, Some(heartbeat).filter(is_useful));
        peer.unreached = peer.unreached.filter(is_useful).or(previous.filter(is_useful));
    }

    /// Returns the latest time that a quorum confirms, given this validator's own state.
    pub fn update_confirmed_time(
        &mut self,
        log_size: u64,
        head_position: (u32, u64),
        root_final_size: u64,
    ) -> Option<Duration> {
        let is_reached = |report: &mut Heartbeat| {
            report.log_size <= log_size
                && report.head_position <= head_position
                && report.root_final_size <= root_final_size
        };
        for peer in &mut self.peers {
            for report in [&mut peer.unreached, &mut peer.newest] {
                let confirmed_at = report.take_if(is_reached).as_ref().and_then(get_echoed_time);
                peer.confirmed_at = peer.confirmed_at.max(confirmed_at);
            }
        }
        let mut times: Vec<_> = self.peers.iter().filter_map(|peer| peer.confirmed_at).collect();
        times.sort_by(|left, right| right.cmp(left));
        self.confirmed_at = times.get(compute_quorum_size(self.peers.len()) - 2).copied();
        self.confirmed_at
    }

    pub fn request_confirmation(&mut self, time: Duration) {
        self.requested_time = self.requested_time.max(Some(time));
    }

    /// Returns whether to send every peer a heartbeat that requests an echo.
    pub fn poll_round(&mut self, now: Duration) -> bool {
        let is_running = |time: &Duration| self.confirmed_at < Some(*time) && now < *time + ROUND_TIMEOUT;
        let running_round_time = self.round_time.filter(is_running);
        self.requested_time.take_if(|time| Some(*time) <= running_round_time.max(self.confirmed_at));
        if running_round_time.is_some() || self.requested_time.is_none() {
            return false;
        }
        self.round_time = Some(Duration::from_micros(now.as_micros() as u64));
        self.requested_time.take_if(|time| Some(*time) <= self.round_time);
        true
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
        assert_eq!(lease.update_confirmed_time(10, HEAD, ROOT_FINAL_SIZE), None);
        record_heartbeats(&mut lease, 100, 5..=5, 40, 10);
        assert_eq!(lease.update_confirmed_time(10, HEAD, ROOT_FINAL_SIZE), Some(Duration::from_millis(40)));
    }

    #[test]
    fn withhold_lease_until_log_and_head_reach_reports() {
        let mut lease = Lease::new(7);
        record_heartbeats(&mut lease, 100, 2..=7, 90, 10);
        record_heartbeats(&mut lease, 200, 2..=7, 190, 20);
        assert_eq!(lease.update_confirmed_time(9, HEAD, ROOT_FINAL_SIZE), None);
        assert_eq!(lease.update_confirmed_time(10, (0, 4), ROOT_FINAL_SIZE), None);
        assert_eq!(lease.update_confirmed_time(10, HEAD, ROOT_FINAL_SIZE - 1), None);
        assert_eq!(lease.update_confirmed_time(10, HEAD, ROOT_FINAL_SIZE), Some(Duration::from_millis(90)));
    }

    #[test]
    fn ignore_heartbeats_buffered_during_pause() {
        let mut lease = Lease::new(7);
        record_heartbeats(&mut lease, 5_000, 2..=7, 90, 10);
        assert_eq!(lease.update_confirmed_time(10, HEAD, ROOT_FINAL_SIZE), None);
    }

    #[test]
    fn share_the_next_round_among_the_reads_that_arrive_during_one() {
        let mut lease = Lease::new(7);
        for (time_ms, expected) in [(100, true), (101, false), (102, false)] {
            lease.request_confirmation(Duration::from_millis(time_ms));
            assert_eq!(lease.poll_round(Duration::from_millis(time_ms)), expected);
        }
        record_heartbeats(&mut lease, 103, 2..=5, 100, 10);
        lease.update_confirmed_time(10, HEAD, ROOT_FINAL_SIZE);
        assert!(lease.poll_round(Duration::from_millis(103)));
        assert!(!lease.poll_round(Duration::from_secs(1)));
    }

    #[test]
    fn confirm_a_round_whose_echoes_follow_unreached_reports() {
        let mut lease = Lease::new(7);
        record_heartbeats(&mut lease, 100, 2..=7, 90, 10);
        record_heartbeats(&mut lease, 101, 2..=7, 100, 11);
        assert_eq!(lease.update_confirmed_time(11, HEAD, ROOT_FINAL_SIZE), Some(Duration::from_millis(100)));
    }

    #[test]
    fn keep_lease_despite_two_peers_that_overstate() {
        let mut lease = Lease::new(7);
        record_heartbeats(&mut lease, 100, 2..=3, 90, u64::MAX);
        record_heartbeats(&mut lease, 100, 4..=7, 90, 10);
        assert_eq!(lease.update_confirmed_time(10, HEAD, ROOT_FINAL_SIZE), Some(Duration::from_millis(90)));
    }
}
