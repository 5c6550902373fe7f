//! Catching up with a root state that exceeds one message and one pass.

use crate::{HOUR_MS, forge::*, network::create_spec};
use orbital_fixtures::add_test_principals;
use orbital_protocol::*;
use orbital_root::*;
use std::sync::Arc;

const SATELLITE: NodeId = NodeId(1);
const GATEWAYS: [NodeId; 2] = [NodeId(1001), NodeId(1002)];
const PASS_BYTES: usize = 200_000;

#[derive(Clone, Copy, PartialEq)]
enum Link {
    TwoWay,
    OneWay,
    /// The receiver does not know the sender's key, and sends only its request for the head.
    Unauthenticated,
    Wan,
}

struct Fleet {
    forge: Forge,
    head: RootSnapshot,
    gateways: [Replica; 2],
    satellite: Replica,
    now: MissionTime,
}

impl Fleet {
    /// The gateways have a state of 1.2 MB, and the satellite has genesis.
    fn start() -> Self {
        let forge = Forge::new(&create_spec(4, 2, LockRule::Unlock));
        let start = |node| Replica::new(forge.create_config(node), StoredState::Provisioned, MissionTime::ZERO);
        let (gateways, satellite) = (GATEWAYS.map(start), start(SATELLITE));
        let head = forge.genesis.create_snapshot();
        let mut fleet = Self { forge, head, gateways, satellite, now: MissionTime::ZERO };
        fleet.add_principals(20_000);
        fleet
    }

    fn add_principals(&mut self, count: u32) {
        self.head = self.forge.fleet.finalize_block(&self.head, |state| add_test_principals(state, count));
        let jump = Message::Jump(Arc::new(self.head.create_update(None)));
        self.gateways.iter_mut().for_each(|gateway| gateway.handle_unauthenticated_message(self.now, &jump));
    }

    fn has_caught_up(&self) -> bool {
        **self.satellite.get_snapshot() == self.head
    }

    /// Returns the bytes that the gateway has sent. Only the WAN carries more than [`PASS_BYTES`].
    fn run_pass(&mut self, gateway_index: usize, link: Link) -> usize {
        self.now = self.now.add_ms(HOUR_MS);
        let (now, id) = (self.now, GATEWAYS[gateway_index]);
        let (gateway, satellite) = (&mut self.gateways[gateway_index], &mut self.satellite);
        let kind = if link == Link::Wan { SessionKind::Wan } else { SessionKind::Pass };
        gateway.open_session(now, SATELLITE, kind);
        match link {
            Link::TwoWay | Link::Wan => satellite.open_session(now, id, kind),
            Link::OneWay => gateway.mark_session_one_way(SATELLITE),
            Link::Unauthenticated => gateway.handle_message(now, SATELLITE, satellite.create_head_request()),
        }
        gateway.handle_timeout(now);
        let mut byte_count = 0;
        loop {
            while let Some(message) = satellite.poll_message(now, id) {
                gateway.handle_message(now, SATELLITE, message);
            }
            // The WAN takes all that is ready, before any answer.
            let max_count = if link == Link::Wan { usize::MAX } else { 1 };
            let messages = Vec::from_iter(std::iter::from_fn(|| gateway.poll_message(now, SATELLITE)).take(max_count));
            byte_count += messages.iter().map(codec::get_encoded_size).sum::<usize>();
            if messages.is_empty() || (link != Link::Wan && byte_count > PASS_BYTES) {
                break;
            }
            for message in messages {
                if link == Link::Unauthenticated {
                    satellite.handle_unauthenticated_message(now, &message);
                } else {
                    satellite.handle_message(now, id, codec::decode(&codec::encode(&message)).unwrap());
                }
            }
        }
        gateway.close_session(SATELLITE);
        satellite.close_session(id);
        println!("byte_count {byte_count}");
        byte_count
    }

    /// Alternates between the gateways, and returns the number of passes.
    fn catch_up(&mut self, link: Link, mut run_between_passes: impl FnMut(&mut Self)) -> usize {
        for pass_count in 1..=100 {
            run_between_passes(self);
            self.run_pass(pass_count % 2, link);
            if self.has_caught_up() {
                assert_eq!(self.satellite.get_status().invalid_message_count, 0);
                println!("pass_count {pass_count}");
                return pass_count;
            }
        }
        panic!("the satellite has not caught up in 100 passes");
    }
}

#[test]
fn resume_with_another_gateway_while_the_registry_changes_and_a_peer_sends_false_chunks() {
    let pass_count = Fleet::start().catch_up(Link::TwoWay, |fleet| {
        fleet.add_principals(1);
        let (update, chunks) = fleet.head.split_update(fleet.head.create_update(None), 0);
        fleet.satellite.handle_message(fleet.now, NodeId(2), Message::Jump(Arc::new(update)));
        for chunk in chunks {
            let false_chunk = StateChunk(chunk.0.iter().map(|byte| !byte).collect());
            fleet.satellite.handle_message(fleet.now, NodeId(2), Message::Chunk(false_chunk));
        }
    });
    assert!((6..=8).contains(&pass_count), "pass_count is {pass_count}");
}

#[test]
fn catch_up_over_passes_without_a_request() {
    for link in [Link::OneWay, Link::Unauthenticated] {
        Fleet::start().catch_up(link, |_| {});
    }
}

#[test]
fn send_a_registry_change_in_under_one_kilobyte() {
    let mut fleet = Fleet::start();
    fleet.catch_up(Link::TwoWay, |_| {});
    let idle_bytes = fleet.run_pass(0, Link::TwoWay);
    fleet.add_principals(1);
    let byte_count = fleet.run_pass(0, Link::TwoWay) - idle_bytes;
    assert!(fleet.has_caught_up() && byte_count < 1_000, "the change took {byte_count} bytes");
}

#[test]
fn send_only_the_changed_chunks_after_a_restart_of_the_sender() {
    for link in [Link::TwoWay, Link::Wan] {
        let mut fleet = Fleet::start();
        fleet.catch_up(link, |_| {});
        fleet.add_principals(1);
        let record = codec::encode(&StoredState::Restored(fleet.gateways[0].take_durable_state().unwrap()));
        let config = fleet.forge.create_config(GATEWAYS[0]);
        fleet.gateways[0] = Replica::new(config, codec::decode(&record).unwrap(), fleet.now);
        let byte_count = fleet.run_pass(0, link);
        assert!(fleet.has_caught_up() && byte_count < 40_000, "the change took {byte_count} bytes");
    }
}
