//! Measures the core's CPU time per block: 7 replicas on one thread, with no network, disk or validation.
//!
//! `cargo run --release -p orbital-bft --example measure_core`

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use orbital_bft::{CommitteeKeys, Config, Effect, Replica};
use orbital_fixtures::TestFleet;
use orbital_protocol::{FleetSpec, KeyOwner, ValidatorId};

const MEMBER_COUNT: u8 = 7;
const BLOCK_COUNT: u64 = 2_000;
const NOW: Duration = Duration::ZERO;

fn create_replica(fleet: &TestFleet, own_index: u8) -> Replica<Vec<u8>> {
    let validators = fleet.genesis.registry.get_validators(TestFleet::LOG).expect("the first center exists");
    let keys = CommitteeKeys {
        context: fleet.context.clone(),
        signer: fleet.create_signer(KeyOwner::Validator(TestFleet::LOG, ValidatorId(own_index + 1))),
        member_keys: validators.members.iter().map(|member| member.ed25519).collect(),
    };
    let config = Config::new([0; 32], MEMBER_COUNT, own_index);
    Replica::new(NOW, config, Arc::new(keys), own_index.into(), [], 0).expect("the default configuration is valid")
}

/// Processes effects until none is left, and returns the number of messages.
fn deliver_messages(replicas: &mut [Replica<Vec<u8>>]) -> u64 {
    let mut message_count = 0;
    let mut queue: VecDeque<_> = (0..MEMBER_COUNT).map(|member| (member, None)).collect();
    while let Some((member, input)) = queue.pop_front() {
        let replica = &mut replicas[usize::from(member)];
        if let Some((sender, message)) = input {
            message_count += 1;
            replica.handle_message(NOW, sender, message);
        }
        while let Some(effect) = replica.poll_effect() {
            match effect {
                Effect::Send { recipient, message } => queue.push_back((recipient, Some((member, message)))),
                Effect::Broadcast(message) => {
                    let peers = (0..MEMBER_COUNT).filter(|peer| *peer != member);
                    queue.extend(peers.map(|peer| (peer, Some((member, message.clone())))));
                }
                Effect::Sync(sync_id) => replica.handle_synced(NOW, sync_id),
                Effect::Validate { id, .. } => replica.handle_validated(NOW, id, true),
                Effect::Append(_) | Effect::Commit { .. } | Effect::CatchUp { .. } => {}
            }
        }
    }
    message_count
}

fn main() {
    let spec = FleetSpec::new(4, 1);
    for (scheme, fleet) in
        [("Ed25519", TestFleet::create_standard(&spec)), ("stand-in", TestFleet::create_stand_in(&spec))]
    {
        let mut replicas: Vec<_> = (0..MEMBER_COUNT).map(|own_index| create_replica(&fleet, own_index)).collect();
        deliver_messages(&mut replicas);
        let started_at = Instant::now();
        let mut message_count = 0;
        for position in 1..=BLOCK_COUNT {
            replicas[0].propose(NOW, vec![0; 32], position).expect("member 0 leads view 1");
            message_count += deliver_messages(&mut replicas);
        }
        let microseconds = started_at.elapsed().as_secs_f64() * 1e6 / (BLOCK_COUNT * u64::from(MEMBER_COUNT)) as f64;
        assert!(replicas.iter().all(|replica| replica.get_status().committed.position == BLOCK_COUNT));
        println!(
            "{scheme}: {microseconds:.1} µs per block and replica, {} messages per block",
            message_count / BLOCK_COUNT
        );
    }
}
