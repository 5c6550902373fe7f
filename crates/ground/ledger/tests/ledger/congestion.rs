//! The send window, refusal and the detection of a slow leader, on links with a cap or a delay, in virtual time.

use crate::network::*;
use orbital_fixtures::TestFleet;
use orbital_ledger::{Outcome, *};
use orbital_protocol::*;
use std::{collections::BTreeMap, time::Duration};

/// 200 Mbit/s.
const NS_PER_BYTE: u64 = 40;
const OPERATOR: PrincipalId = FleetSpec::FIRST_OPERATOR;

/// Clients that submit at fixed intervals, and reuse the sequence number of a refused submission.
struct Load {
    network: Network,
    /// The index is the sequence number.
    submit_times: BTreeMap<PrincipalId, Vec<Duration>>,
    latencies: BTreeMap<PrincipalId, Vec<Duration>>,
}

impl Load {
    fn new(ns_per_byte: u64) -> Self {
        let mut network = Network::start(1);
        network.links.iter_mut().for_each(|link| link.ns_per_byte = ns_per_byte);
        Self { network, submit_times: BTreeMap::new(), latencies: BTreeMap::new() }
    }

    fn submit_entries(&mut self, id: ValidatorId, client: PrincipalId, entries: Vec<Entry>) {
        let network = &mut self.network;
        let times = self.submit_times.entry(client).or_default();
        network.submit_at(id, network.sign_submission(client, times.len() as u64, entries));
        if network.replies.pop_if(|reply| reply.outcome == Outcome::Rejected(Rejection::Overloaded)).is_none() {
            times.push(network.now);
        }
    }

    /// Submits `byte_count` at each of `origins` per `interval_ms`, and a command at the first one per 100 ms.
    fn run_load(&mut self, duration_ms: u64, origins: &[ValidatorId], byte_count: usize, interval_ms: u64) {
        self.latencies.clear();
        for time_ms in 0..duration_ms {
            if time_ms % interval_ms == 0 {
                for (id, client) in origins.iter().zip(ALL_CLIENTS) {
                    let entries = vec![Entry::OperatorAction { bytes: vec![1; byte_count / 4] }; 4];
                    self.submit_entries(*id, PrincipalId(client), entries);
                }
            }
            if time_ms % 100 == 50 {
                let command = SignedCommand::create_unsigned(TestFleet::create_order(NodeId(1), BURN_APID, 1));
                self.submit_entries(origins[0], OPERATOR, vec![Entry::Command(Box::new(command))]);
            }
            self.network.advance_time(1);
            for Reply { submission, outcome, .. } in self.network.replies.drain(..) {
                assert!(is_committed(&outcome), "outcome is {outcome:?}");
                let submit_time = self.submit_times[&submission.get_client()][submission.get_sequence() as usize];
                self.latencies.entry(submission.get_client()).or_default().push(self.network.now - submit_time);
            }
        }
    }

    fn get_max_latency_ms(&self, client: PrincipalId) -> u128 {
        self.latencies[&client].iter().max().unwrap().as_millis()
    }

    fn get_view(&self) -> u64 {
        self.network.get_status(ValidatorId(4)).view
    }
}

#[test]
fn fill_capped_links_fairly_and_keep_view_and_command_latency_under_sudden_overload() {
    let mut load = Load::new(NS_PER_BYTE);
    load.run_load(500, &VALIDATORS, 10_000, 10);
    load.run_load(2_000, &VALIDATORS, 10_000, 1);
    assert_eq!(load.get_view(), 1);
    assert!(load.get_max_latency_ms(OPERATOR) < 50, "latencies are {:?}", load.latencies[&OPERATOR]);
    for client in ALL_CLIENTS.map(PrincipalId) {
        // A link carries 833 submissions in 2 s.
        let commit_count = load.latencies[&client].len();
        let latency_ms = load.get_max_latency_ms(client);
        assert!(commit_count > 550 && latency_ms < 400, "commit_count is {commit_count}, latency_ms is {latency_ms}");
    }
}

#[test]
fn keep_view_under_overload_with_largest_submissions() {
    for (ns_per_byte, min_commit_count) in [(NS_PER_BYTE, 20), (2 * NS_PER_BYTE, 10)] {
        let mut load = Load::new(ns_per_byte);
        load.run_load(5_000, &VALIDATORS, 256_000, 30);
        assert_eq!(load.get_view(), 1, "ns_per_byte is {ns_per_byte}");
        assert!(ALL_CLIENTS.map(PrincipalId).all(|client| load.latencies[&client].len() > min_commit_count));
    }
}

#[test]
fn keep_throughput_on_links_that_are_slower_than_timeouts_expect() {
    // The links have 67 and 25 Mbit/s, and carry at most 379 and 607 submissions.
    for (ns_per_byte, byte_count, interval_ms, min_commit_count) in [(120, 256_000, 85, 320), (320, 60_000, 20, 380)] {
        let mut load = Load::new(ns_per_byte);
        load.run_load(10_000, &VALIDATORS, byte_count, interval_ms);
        let commit_count: usize = ALL_CLIENTS.map(|client| load.latencies[&PrincipalId(client)].len()).sum();
        assert!(commit_count > min_commit_count, "commit_count is {commit_count} at ns_per_byte {ns_per_byte}");
    }
}

#[test]
fn open_window_although_network_is_slower_than_target_latency() {
    let mut load = Load::new(0);
    load.network.links.iter_mut().for_each(|link| link.extra_delay = Duration::from_millis(8));
    load.run_load(2_000, &VALIDATORS[2..3], 10_000, 1);
    load.run_load(1_000, &VALIDATORS[2..3], 10_000, 1);
    assert!(load.latencies[&CLIENTS[0]].len() > 900, "commit_count is {}", load.latencies[&CLIENTS[0]].len());
    assert_eq!(load.get_view(), 1);
}

#[test]
fn reopen_window_that_uncommittable_submissions_have_filled() {
    let mut network = Network::start(2);
    let mut forged = SignedSubmission::clone(&network.create_submission(CLIENTS[0], 0, 60_000));
    forged.signature.0[0] ^= 1;
    network.submit_at(ValidatorId(2), SharedSubmission::new(forged));
    for sequence in [1, 2, 3, 4, 0] {
        network.submit_at(ValidatorId(2), network.create_submission(CLIENTS[0], sequence, 60_000));
    }
    network.run_until_idle();
    assert_eq!(network.get_status(ValidatorId(2)).size, 5);
}

#[test]
fn replace_slow_leader_within_two_seconds() {
    for (delay_ms, origins, byte_count) in
        [(25, &VALIDATORS[..], 1_000), (25, &VALIDATORS[2..3], 1_000), (50, &VALIDATORS[..], 10_000)]
    {
        let mut load = Load::new(0);
        load.network.links[0].extra_delay = Duration::from_millis(delay_ms);
        load.run_load(1_900, origins, byte_count, 10);
        assert_eq!(load.get_view(), 2, "delay_ms is {delay_ms}, origins are {origins:?}");
    }
}

#[test]
fn keep_leader_while_all_disks_cores_and_links_are_slow() {
    for max_delay_us in [10_000, 40_000] {
        let mut load = Load::new(0);
        load.network.max_delay_us = max_delay_us;
        load.run_load(4_000, &VALIDATORS, 1_000, 10);
        assert_eq!(load.get_view(), 1, "max_delay_us is {max_delay_us}");
    }
}

/// The busiest validator of a center at its everyday load sends 0.7 MB of weight per second.
#[test]
fn sustain_everyday_rate_while_all_cores_are_contended() {
    for delays_us in [[40_000, 40_000], [20_000, 60_000]] {
        let mut load = Load::new(0);
        let mut max_latency_ms = 0;
        for max_delay_us in delays_us.into_iter().cycle().take(16) {
            load.network.max_delay_us = max_delay_us;
            load.run_load(600, &VALIDATORS[2..3], 3_000, 5);
            if load.latencies.contains_key(&CLIENTS[0]) {
                max_latency_ms = max_latency_ms.max(load.get_max_latency_ms(CLIENTS[0]));
            }
        }
        assert_eq!(load.submit_times[&CLIENTS[0]].len(), 16 * 600 / 5, "delays_us are {delays_us:?}");
        assert!(max_latency_ms < 700, "max_latency_ms is {max_latency_ms} at delays_us {delays_us:?}");
    }
}

/// The abstainers answer probes at once, so the round time hides the slow follower that every block needs.
#[test]
fn bound_view_changes_while_every_leader_is_late() {
    let mut load = Load::new(0);
    load.network.links[4].extra_delay = Duration::from_millis(40);
    load.network.filter = Box::new(|sender, _, message| match message {
        Message::Consensus(orbital_bft::Message::Vote { .. }) if sender.0 >= 6 => None,
        message => Some(message),
    });
    load.run_load(10_000, &VALIDATORS[..3], 1_000, 20);
    let first_view = load.get_view();
    load.run_load(10_000, &VALIDATORS[..3], 1_000, 20);
    assert!(load.get_view() - first_view <= 4, "the view rose from {first_view} to {}", load.get_view());
}

#[test]
fn keep_leader_beside_two_slow_followers() {
    let mut load = Load::new(0);
    load.network.links[5..].iter_mut().for_each(|link| link.extra_delay = Duration::from_millis(50));
    load.run_load(4_000, &VALIDATORS, 1_000, 10);
    assert_eq!(load.get_view(), 1);
}

#[test]
fn open_window_although_unloaded_latency_is_near_target_latency() {
    for delay_us in (4_000..=6_500).step_by(500) {
        let mut load = Load::new(0);
        load.network.links.iter_mut().for_each(|link| link.extra_delay = Duration::from_micros(delay_us));
        load.run_load(2_000, &VALIDATORS[2..3], 10_000, 1);
        load.run_load(1_000, &VALIDATORS[2..3], 10_000, 1);
        let commit_count = load.latencies[&CLIENTS[0]].len();
        assert!(commit_count > 900, "commit_count is {commit_count} at delay_us {delay_us}");
    }
}

/// Each submission waits for the block in flight, which nearly doubles its latency.
#[test]
fn open_window_of_the_only_origin() {
    // The leader has index 0.
    for (origin_index, delay_us, max_delay_us) in
        [(0, 3_000, 1_000), (0, 7_000, 1_000), (2, 11_000, 1_000), (0, 14_700, 2_000)]
    {
        let mut load = Load::new(2);
        load.network.max_delay_us = max_delay_us;
        load.network.links.iter_mut().for_each(|link| link.extra_delay = Duration::from_micros(delay_us));
        load.run_load(2_000, &VALIDATORS[origin_index..][..1], 10_000, 1);
        load.run_load(1_000, &VALIDATORS[origin_index..][..1], 10_000, 1);
        let commit_count = load.latencies[&CLIENTS[0]].len();
        assert!(commit_count > 900, "commit_count is {commit_count} at delay_us {delay_us}");
    }
}

#[test]
fn open_window_although_unloaded_latency_is_far_above_target_latency() {
    let mut load = Load::new(0);
    load.network.links.iter_mut().for_each(|link| link.extra_delay = Duration::from_millis(20));
    load.run_load(6_000, &VALIDATORS[2..3], 10_000, 2);
    load.run_load(1_000, &VALIDATORS[2..3], 10_000, 2);
    let commit_count = load.latencies[&CLIENTS[0]].len();
    assert!(commit_count > 450, "commit_count is {commit_count}");
}
