//! The pass protocol of `orbital-link` over the channel model. `--nocapture` prints the figures of
//! `journal/earlier-measurements.md`.

use orbital_config::LinkConditions;
use orbital_contact_plan::ContactPlan;
use orbital_emulator::{Channel, ChannelEvent};
use orbital_link::{EncryptedFrame, Endpoint, Event, FrameError, LinkSecret, MAX_MESSAGE_SIZE};
use orbital_protocol::{MissionTime, NodeId, X25519PublicKey};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{HashSet, VecDeque};

const TWO_WAY_PLAN: &str = "a contact +0 +480 0 1 2000\na contact +0 +480 1 0 2000";
const ONE_WAY_PLAN: &str = "a contact +0 +480 0 1 2000";
const PASS_CAPACITY: usize = 480 * 2000;
const SECRET: LinkSecret = LinkSecret { own_key: X25519PublicKey([9; 32]), shared_secret: [1; 32] };

struct Node {
    endpoint: Endpoint,
    outbox: VecDeque<Vec<u8>>,
    received: Vec<Vec<u8>>,
    fresh_count: usize,
    last_receive_ms: u64,
    /// `Some(is_two_way)` for each opened session, `None` for each closed one.
    session_events: Vec<Option<bool>>,
    sent_frames: Vec<Vec<u8>>,
}

/// Nodes 0 and 1 and the channel between them.
struct Pair {
    channel: Channel,
    nodes: [Node; 2],
    now: MissionTime,
    /// Each wake-up is late by a random time up to this value.
    max_jitter_ms: u64,
    random: ChaCha8Rng,
}

impl Node {
    fn new(id: u16, instance_seed: u128) -> Self {
        let mut endpoint = Endpoint::new(NodeId(id), [0; 32], instance_seed);
        endpoint.set_peer_secrets(NodeId(1 - id), &[SECRET]);
        Self {
            endpoint,
            outbox: VecDeque::new(),
            received: Vec::new(),
            fresh_count: 0,
            last_receive_ms: 0,
            session_events: Vec::new(),
            sent_frames: Vec::new(),
        }
    }

    fn collect_events(&mut self, now: MissionTime) {
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                Event::SessionOpened { is_two_way, .. } => self.session_events.push(Some(is_two_way)),
                Event::SessionClosed { .. } => self.session_events.push(None),
                Event::Message { bytes, is_fresh, .. } => {
                    self.received.push(bytes);
                    self.fresh_count += usize::from(is_fresh);
                    self.last_receive_ms = now.0;
                }
            }
        }
    }

    fn count_sent_bytes(&self) -> usize {
        self.sent_frames.iter().map(Vec::len).sum()
    }

    fn count_received_bytes(&self) -> usize {
        self.received.iter().map(Vec::len).sum()
    }
}

impl Pair {
    fn new(plan: &str, loss: f64, seed: u64) -> Self {
        Self::with_conditions(plan, LinkConditions { delay_ms: 20, loss, bit_error_rate: 1e-6 }, seed)
    }

    fn with_conditions(plan: &str, conditions: LinkConditions, seed: u64) -> Self {
        Self {
            channel: Channel::new(&ContactPlan::parse(plan).unwrap(), conditions, seed),
            nodes: [Node::new(0, 10), Node::new(1, 11)],
            now: MissionTime(0),
            max_jitter_ms: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Queues messages of random size and content, and returns them.
    fn queue_messages(&mut self, node: usize, total_size: usize) -> Vec<Vec<u8>> {
        let mut messages = Vec::new();
        let mut remaining_size = total_size;
        while remaining_size > 0 {
            let size = self.random.random_range(8..3000).min(remaining_size);
            messages.push((0..size).map(|_| self.random.random()).collect());
            remaining_size -= size;
        }
        self.nodes[node].outbox.extend(messages.clone());
        messages
    }

    fn restart_node(&mut self, node: u16) {
        self.nodes[usize::from(node)] = Node::new(node, self.random.random::<u64>().into());
        self.nodes[usize::from(node)].endpoint.handle_carriers(&self.channel.get_carriers(NodeId(node)));
    }

    fn run_until(&mut self, end_ms: u64) {
        loop {
            while let Some(event) = self.channel.poll_event(self.now) {
                match event {
                    ChannelEvent::Carrier { node, peer, bytes_per_s } => {
                        self.nodes[usize::from(node.0)].endpoint.handle_carrier(peer, bytes_per_s);
                    }
                    ChannelEvent::Datagram { sender, receiver, datagram } => {
                        let endpoint = &mut self.nodes[usize::from(receiver.0)].endpoint;
                        let _routine_error = endpoint.handle_datagram(self.now, sender, &datagram);
                    }
                    ChannelEvent::PassEnded(_) => {}
                }
            }
            for (id, node) in (0..).zip(&mut self.nodes) {
                node.endpoint.handle_timeout(self.now);
                node.collect_events(self.now);
                while let Some(transmit) = node.endpoint.poll_transmit(self.now, |_| node.outbox.pop_front()) {
                    node.sent_frames.push(transmit.datagram.clone());
                    self.channel.send_datagram(self.now, NodeId(id), transmit.peer, transmit.datagram);
                }
            }
            let deadlines = self.nodes.iter().map(|node| node.endpoint.get_deadline());
            let Some(deadline) = deadlines.chain([self.channel.get_deadline()]).flatten().min() else { return };
            assert!(deadline > self.now, "deadline {deadline:?} is not after {:?}", self.now);
            if deadline.0 > end_ms {
                self.now = self.now.max(MissionTime(end_ms));
                return;
            }
            self.now = MissionTime(deadline.0 + self.random.random_range(0..=self.max_jitter_ms));
        }
    }

    fn run_to_end(&mut self) {
        self.run_until(u64::MAX);
    }
}

fn is_subsequence(received: &[Vec<u8>], sent: &[Vec<u8>]) -> bool {
    let mut sent = sent.iter();
    received.iter().all(|message| sent.any(|candidate| candidate == message))
}

#[test]
fn deliver_all_messages_in_order_despite_loss_and_jitter() {
    for (loss, max_jitter_ms, max_overhead) in [(0.0, 0, 1.10), (0.02, 0, 1.15), (0.15, 0, 1.36), (0.02, 6_000, 1.15)] {
        let mut sent_bytes = 0;
        let mut duration_ms = 0;
        for seed in 0..20 {
            let mut pair = Pair::new(TWO_WAY_PLAN, loss, seed);
            pair.max_jitter_ms = max_jitter_ms;
            let sent = [pair.queue_messages(0, 50_000), pair.queue_messages(1, 50_000)];
            pair.run_to_end();
            for (node, expected) in pair.nodes.iter().zip(sent.iter().rev()) {
                assert!(node.received == *expected, "loss {loss}, jitter {max_jitter_ms} ms, seed {seed}");
                assert_eq!(node.fresh_count, expected.len());
                sent_bytes += node.count_sent_bytes();
                duration_ms += node.last_receive_ms;
            }
        }
        let overhead = sent_bytes as f64 / (40.0 * 50_000.0);
        println!(
            "50 kB each way, loss {loss}, jitter {max_jitter_ms} ms: {overhead:.3}x bytes, {} ms",
            duration_ms / 40
        );
        assert!(overhead < max_overhead);
    }
}

#[test]
fn fill_pass_and_deliver_prefix_at_cut() {
    for (loss, max_jitter_ms, min_share) in [(0.02, 0, 0.9), (0.15, 0, 0.75), (0.02, 6_000, 0.85)] {
        let mut pair = Pair::new(TWO_WAY_PLAN, loss, 1);
        pair.max_jitter_ms = max_jitter_ms;
        let sent = pair.queue_messages(0, 2 * PASS_CAPACITY);
        pair.run_until(480_100);
        assert!(sent.starts_with(&pair.nodes[1].received));
        let share = pair.nodes[1].count_received_bytes() as f64 / PASS_CAPACITY as f64;
        println!("saturated, loss {loss}, jitter {max_jitter_ms} ms: {share:.3} of capacity");
        assert!(share > min_share);
        // Messages that could not be sent were never pulled.
        assert!(pair.nodes[0].outbox.iter().map(Vec::len).sum::<usize>() > PASS_CAPACITY);
    }
}

#[test]
fn deliver_only_whole_messages_at_any_cut() {
    for cut_ms in 1..1_500 {
        let end_s = f64::from(cut_ms) / 1000.0;
        let plan = format!(
            "a contact +0 +{end_s} 0 1 1000\na contact +0 +{end_s} 1 0 1000\n\
             a contact +100 +200 0 1 1000\na contact +100 +200 1 0 1000"
        );
        let mut pair = Pair::new(&plan, 0.0, 1);
        let sent = [vec![1; 100], vec![2; 1000], vec![3; 100]];
        pair.nodes[0].outbox.extend(sent.clone());
        pair.run_until(99_000);
        assert!(sent.starts_with(&std::mem::take(&mut pair.nodes[1].received)));
        pair.nodes[0].outbox = sent.clone().into();
        pair.run_to_end();
        assert!(pair.nodes[1].received == sent, "cut at {cut_ms} ms");
    }
}

#[test]
fn deliver_without_return_path() {
    for loss in [0.02, 0.15] {
        let mut sent_count = 0;
        let mut received_count = 0;
        for seed in 0..20 {
            let mut pair = Pair::new(ONE_WAY_PLAN, loss, seed);
            let sent = pair.queue_messages(0, 100_000);
            pair.run_to_end();
            assert!(is_subsequence(&pair.nodes[1].received, &sent));
            assert_eq!((&pair.nodes[0].session_events[..], pair.nodes[1].fresh_count), (&[Some(false), None][..], 0));
            assert!(pair.nodes[0].count_sent_bytes() < 160_000);
            sent_count += sent.len();
            received_count += pair.nodes[1].received.len();
        }
        println!("one-way 100 kB, loss {loss}: {received_count} of {sent_count} messages");
        assert!(received_count * 100 >= sent_count * 98);
    }
}

#[test]
fn repeat_short_one_way_transfer_against_heavy_loss() {
    let is_delivered = |seed: &u64| {
        let mut pair = Pair::new(ONE_WAY_PLAN, 0.4, *seed);
        let sent = pair.queue_messages(0, 3_000);
        pair.run_to_end();
        pair.nodes[1].received == sent
    };
    let delivered_count = (0..100).filter(is_delivered).count();
    assert!(delivered_count >= 95, "delivered_count {delivered_count}");
}

#[test]
fn deliver_in_one_way_pass_after_peer_stalled_in_earlier_pass() {
    let mut pair = Pair::new(&format!("{TWO_WAY_PLAN}\na contact +5000 +5480 0 1 2000"), 0.0, 1);
    // At 400 times real time, this is a stall of up to 200 ms.
    pair.max_jitter_ms = 80_000;
    pair.run_until(1_000_000);
    pair.max_jitter_ms = 0;
    let sent = pair.queue_messages(0, 2_000);
    pair.run_until(5_040_000);
    assert!(pair.nodes[1].received == sent);
}

#[test]
fn wait_longer_for_silent_peer_on_accelerated_clock() {
    let mut pair = Pair::new(ONE_WAY_PLAN, 0.0, 1);
    pair.nodes[0].endpoint = Node::new(0, 1).endpoint.with_clock_speed(600.0);
    pair.run_until(120_000);
    assert_eq!(pair.nodes[0].session_events, []);
    pair.run_until(140_000);
    assert_eq!(pair.nodes[0].session_events, [Some(false)]);
}

#[test]
fn deliver_on_asymmetric_slow_fast_and_distant_links() {
    for (forward_rate, return_rate, delay_ms, size) in [
        (2000, 50, 20, 500_000),
        (100, 2000, 20, 15_000),
        (u32::MAX, u32::MAX, 20, 3_000_000),
        (2000, 2000, 20_000, 100_000),
    ] {
        let plan = format!("a contact +0 +480 0 1 {forward_rate}\na contact +0 +480 1 0 {return_rate}");
        let mut pair = Pair::with_conditions(&plan, LinkConditions { delay_ms, loss: 0.02, bit_error_rate: 0.0 }, 1);
        pair.run_until(150_000);
        assert_eq!(pair.nodes[0].session_events.last(), Some(&Some(true)));
        let sent = pair.queue_messages(0, size);
        pair.run_to_end();
        assert!(pair.nodes[1].received == sent, "rates {forward_rate} and {return_rate}, delay {delay_ms} ms");
    }
}

#[test]
fn reopen_session_on_both_sides_when_return_path_comes_back() {
    let plan = "a contact +0 +480 0 1 2000\na contact +0 +10 1 0 2000\na contact +200 +480 1 0 2000";
    let mut pair = Pair::new(plan, 0.0, 1);
    let sent = pair.queue_messages(0, 600_000);
    pair.run_to_end();
    assert_eq!(pair.nodes[0].session_events, [Some(true), None, Some(false), None, Some(true), None]);
    assert!(pair.nodes[1].session_events.ends_with(&[Some(true), None]));
    assert!(is_subsequence(&pair.nodes[1].received, &sent));
    assert!(pair.nodes[1].received.len() + 2 >= sent.len());
}

#[test]
fn report_peer_restart_and_resume_delivery() {
    for seed in 0..50 {
        let mut pair = Pair::new(TWO_WAY_PLAN, 0.15, seed);
        pair.queue_messages(0, 200_000);
        pair.run_until(30_000 + seed * 100);
        pair.nodes[0].outbox.clear();
        pair.nodes[0].session_events.clear();
        pair.restart_node(1);
        pair.run_until(150_000);
        assert!(pair.nodes.iter().all(|node| node.session_events.last() == Some(&Some(true))), "seed {seed}");
        pair.nodes[1].received.clear();
        let sent = [pair.queue_messages(0, 20_000), pair.queue_messages(1, 20_000)];
        pair.run_to_end();
        assert!(pair.nodes[1].received == sent[0] && pair.nodes[0].received == sent[1], "seed {seed}");
    }
}

#[test]
fn never_deliver_replayed_frames_as_fresh() {
    let mut pair = Pair::new(TWO_WAY_PLAN, 0.0, 1);
    pair.queue_messages(0, 5_000);
    pair.run_until(50_000);
    let recording = pair.nodes[0].sent_frames.clone();
    let replay_frames = |pair: &mut Pair| -> Vec<_> {
        recording.iter().map(|frame| pair.nodes[1].endpoint.handle_datagram(pair.now, NodeId(0), frame)).collect()
    };
    assert!(replay_frames(&mut pair).iter().all(|result| *result == Err(FrameError::Replayed)));

    // A restarted receiver cannot recognize the recording, but does not take it for a live peer.
    pair.restart_node(1);
    assert!(replay_frames(&mut pair).iter().all(Result::is_ok));
    pair.nodes[1].collect_events(pair.now);
    assert_eq!((pair.nodes[1].fresh_count, &pair.nodes[1].session_events[..]), (0, &[][..]));

    // The recording of an earlier instance does not disturb a session with the current one.
    pair.restart_node(0);
    pair.run_until(100_000);
    assert!(replay_frames(&mut pair).iter().all(|result| *result == Err(FrameError::Replayed)));
    pair.run_until(200_000);
    assert_eq!(pair.nodes[1].session_events, [Some(true)]);
}

#[test]
fn communicate_only_with_common_secret() {
    let old = SECRET;
    let new = LinkSecret { shared_secret: [2; 32], ..SECRET };
    for plan in [TWO_WAY_PLAN, ONE_WAY_PLAN] {
        for (sender_secrets, receiver_secrets, is_delivery_expected) in [
            (&[new, old][..], &[old][..], true),
            (&[old], &[new, old], true),
            (&[old], &[new], false),
            (&[old], &[], false),
        ] {
            let mut pair = Pair::new(plan, 0.0, 1);
            pair.nodes[0].endpoint.set_peer_secrets(NodeId(1), sender_secrets);
            pair.nodes[1].endpoint.set_peer_secrets(NodeId(0), receiver_secrets);
            let sent = pair.queue_messages(0, 5_000);
            pair.run_to_end();
            assert!(pair.nodes[1].received == if is_delivery_expected { sent } else { Vec::new() });
        }
    }
}

#[test]
fn continue_pass_after_peer_has_replaced_secret_in_use() {
    let new = LinkSecret { shared_secret: [2; 32], ..SECRET };
    let mut pair = Pair::new(TWO_WAY_PLAN, 0.0, 1);
    pair.nodes[0].endpoint.set_peer_secrets(NodeId(1), &[SECRET, new]);
    pair.run_until(60_000);
    pair.nodes[1].endpoint.set_peer_secrets(NodeId(0), &[new]);
    let sent = pair.queue_messages(0, 5_000);
    pair.run_to_end();
    assert!(pair.nodes[1].received == sent);
}

#[test]
fn switch_idle_peer_to_new_secret_before_its_next_message() {
    let new = LinkSecret { shared_secret: [2; 32], ..SECRET };
    let mut pair = Pair::new(TWO_WAY_PLAN, 0.0, 1);
    pair.nodes[0].endpoint.set_peer_secrets(NodeId(1), &[SECRET, new]);
    pair.run_until(60_000);
    pair.nodes[1].endpoint.set_peer_secrets(NodeId(0), &[new]);
    pair.run_until(61_000);
    let sent = pair.queue_messages(0, 8);
    let frame_count = pair.nodes[0].sent_frames.len();
    pair.run_to_end();
    assert!(pair.nodes[1].received == sent);
    assert_eq!(pair.nodes[0].sent_frames.len(), frame_count + 1);
}

#[test]
fn answer_other_endpoint_of_peer_with_its_secret() {
    let new = LinkSecret { shared_secret: [2; 32], ..SECRET };
    let mut pair = Pair::new(TWO_WAY_PLAN, 0.0, 1);
    pair.nodes[0].endpoint.set_peer_secrets(NodeId(1), &[SECRET, new]);
    pair.run_until(60_000);
    pair.nodes[1] = Node::new(1, 99);
    pair.nodes[1].endpoint.set_peer_secrets(NodeId(0), &[new]);
    pair.nodes[1].endpoint.handle_carrier(NodeId(0), Some(2_000));
    pair.run_until(70_000);
    assert_eq!(pair.nodes[1].session_events.last(), Some(&Some(true)));
}

#[test]
fn carry_empty_and_largest_message_but_not_larger() {
    let mut pair = Pair::new("a contact +0 +480 0 1 9000\na contact +0 +480 1 0 9000", 0.02, 1);
    pair.nodes[0].outbox.extend([vec![], vec![1; MAX_MESSAGE_SIZE], vec![2; MAX_MESSAGE_SIZE + 1], vec![3]]);
    pair.run_to_end();
    assert!(pair.nodes[1].received == [vec![], vec![1; MAX_MESSAGE_SIZE], vec![3]]);
}

#[test]
fn keep_sending_after_clock_steps_back() {
    let mut endpoint = Node::new(0, 1).endpoint;
    endpoint.handle_carrier(NodeId(1), Some(2000));
    assert!(endpoint.poll_transmit(MissionTime(5_000_000), |_| None).is_some());
    endpoint.handle_timeout(MissionTime(1_000));
    assert!(endpoint.get_deadline().unwrap() < MissionTime(2_000));
}

#[test]
fn send_no_plaintext_and_repeat_no_nonce_across_restarts() {
    for plan in [TWO_WAY_PLAN, ONE_WAY_PLAN] {
        let mut pair = Pair::new(plan, 0.02, 1);
        let mut nonces = HashSet::new();
        let message = b"ignition".repeat(500);
        for start_count in 1..=6 {
            pair.restart_node(0);
            pair.nodes[0].outbox.push_back(message.clone());
            pair.run_until(start_count * 70_000);
            assert!(std::mem::take(&mut pair.nodes[1].received) == [message.clone()]);
            for frame in &pair.nodes[0].sent_frames {
                assert!(frame.windows(8).all(|window| window != b"ignition"));
                let is_new = nonces.insert(EncryptedFrame::parse(frame).unwrap().nonce);
                assert!(is_new, "start {start_count} repeats a nonce");
            }
        }
    }
}
