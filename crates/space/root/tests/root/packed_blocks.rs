//! The packed blocks and certificates of a large fleet, and the batches in which a satellite verifies them.

use crate::direct_passes::{SATELLITE, list_uplink, start_gateway};
use crate::forge::*;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_root::*;
use std::sync::{Arc, Mutex};

/// Records the size of each batch of aggregates.
struct RecordingScheme(Arc<dyn SignatureScheme>, Mutex<Vec<usize>>);

impl SignatureScheme for RecordingScheme {
    fn create_signer(&self, seed: [u8; 32]) -> Arc<dyn Signer> {
        self.0.create_signer(seed)
    }
    fn verify_ed25519(&self, claims: &[Ed25519Claim]) -> bool {
        self.0.verify_ed25519(claims)
    }
    fn verify_bls(&self, claims: &[BlsClaim]) -> bool {
        self.0.verify_bls(claims)
    }
    fn verify_bls_aggregate(&self, groups: &[BlsGroup<'_>], signature: &BlsSignature) -> bool {
        self.1.lock().unwrap().push(1);
        self.0.verify_bls_aggregate(groups, signature)
    }
    fn verify_bls_aggregates(&self, batch: &[(BlsGroup<'_>, BlsSignature)]) -> bool {
        self.1.lock().unwrap().push(batch.len());
        self.0.verify_bls_aggregates(batch)
    }
    fn aggregate_bls(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        self.0.aggregate_bls(signatures)
    }
    fn verify_node_keys(&self, keys: &NodeKeys) -> bool {
        self.0.verify_node_keys(keys)
    }
    fn verify_ed25519_key(&self, key: &Ed25519PublicKey) -> bool {
        self.0.verify_ed25519_key(key)
    }
}

fn create_forge() -> Forge {
    Forge::new(&FleetSpec { finality: FinalityMode::Endorsed, ..FleetSpec::new(4, 3) })
}

/// Each block has `anchor_count` endorsed anchors, of the centers in turn.
fn build_endorsed_chain(forge: &Forge, block_count: usize, anchor_count: usize) -> Vec<TestBlock> {
    let mut logs = (0..forge.genesis.registry.centers.len() as u16).map(get_log).cycle();
    let mut chain = vec![forge.get_genesis_block()];
    for _ in 0..block_count {
        let parent = chain.last().unwrap();
        let items = logs.by_ref().take(anchor_count).flat_map(|log| {
            let size = parent.state.get_log_size(log);
            let anchor = forge.create_anchor(log, size, size + (7 << 20)).as_anchor().unwrap().clone();
            forge.endorse_anchor(&parent.state, anchor)
        });
        chain.push(forge.build_block(parent, 0, items.collect()));
    }
    chain.split_off(1)
}

/// Returns a direct pass with `chain`, and the certificate of each phase for the block with that index.
fn list_certified_uplink(forge: &Forge, chain: &[TestBlock], certificates: &[(Phase, usize)]) -> Vec<Message> {
    let mut gateway = start_gateway(forge, chain);
    let (context, committee) = (&forge.fleet.context, &forge.genesis.registry.committee);
    for &(phase, index) in certificates {
        let voted = &chain[index..];
        let voters = (2..).take(committee.get_quorum_size()).zip(voted.iter().cycle());
        let votes = Vec::from_iter(voters.flat_map(|(voter, block)| forge.sign_votes(phase, block, &[voter])));
        let certificate =
            QuorumCertificate::aggregate(context, committee, voted.iter().map(|block| &block.header), &votes);
        deliver(&mut gateway, Message::Certificate(Arc::new(certificate.unwrap())));
    }
    list_uplink(&gateway, 0, true)
}

fn receive_pass(config: ReplicaConfig, messages: &[Message]) -> Replica {
    let mut satellite = Replica::new(config, StoredState::Provisioned, MissionTime::ZERO);
    messages.iter().for_each(|message| deliver(&mut satellite, message.clone()));
    satellite
}

/// Replaces `signature` in `messages` with another.
fn damage_signature(messages: &[Message], signature: &BlsSignature) -> Vec<Message> {
    let mut bytes = codec::encode(&messages);
    let start = bytes.windows(signature.0.len()).position(|window| window == signature.0).unwrap();
    bytes[start] ^= 1;
    codec::decode(&bytes).unwrap()
}

#[test]
fn pack_blocks_only_in_format_4_and_restore_them_in_any_order() {
    for (format, expected_count) in [(FleetFormat::V3, 0), (FleetFormat::V4, 3)] {
        let forge = Forge::new(&FleetSpec { format, ..FleetSpec::new(4, 3) });
        let mut chain = forge.build_chain(&forge.get_genesis_block(), 0, 2);
        // A block with an anchor of over 2^32 entries keeps its full encoding.
        chain.push(forge.build_block(&chain[1], 0, vec![forge.create_anchor(get_log(1), 0, 1 << 33)]));
        chain.push(forge.build_block(&chain[2], 0, vec![forge.create_anchor(get_log(2), 0, 1001)]));
        let gateway = start_gateway(&forge, &chain);
        let messages = list_uplink(&gateway, 0, true);
        assert_eq!(
            messages.iter().filter(|message| matches!(message, Message::PackedBlock(_))).count(),
            expected_count
        );
        let saved_bytes =
            codec::get_encoded_size(&list_uplink(&gateway, 0, false)) - codec::get_encoded_size(&messages);
        assert!(saved_bytes >= 110 * expected_count, "{saved_bytes} bytes");
        let mut satellite = forge.start_voter(StoredState::Provisioned);
        messages.into_iter().rev().for_each(|message| deliver(&mut satellite, message));
        assert_eq!((satellite.get_tip().id, satellite.get_status().invalid_message_count), (chain[3].get_id(), 0));
    }
}

#[test]
fn accept_no_other_block_from_a_damaged_packed_one() {
    let forge = create_forge();
    let chain = build_endorsed_chain(&forge, 1, 1);
    let messages = list_uplink(&start_gateway(&forge, &chain), 0, true);
    let bytes = codec::encode(messages.iter().find(|message| matches!(message, Message::PackedBlock(_))).unwrap());
    let satellite = forge.start_voter(StoredState::Provisioned);
    for index in 0..bytes.len() {
        let (mut satellite, mut damaged) = (satellite.clone(), bytes.clone());
        damaged[index] ^= 1;
        codec::decode(&damaged).into_iter().for_each(|message| deliver(&mut satellite, message));
        assert_eq!(satellite.get_status().tip_height, 0, "byte {index}");
    }
}

#[test]
fn verify_pass_in_two_batches_without_items_below_prepare_certificate() {
    let forge = create_forge();
    let chain = build_endorsed_chain(&forge, 10, 2);
    let messages = list_certified_uplink(&forge, &chain, &[(Phase::Prepare, 3), (Phase::Witness, 8)]);
    let scheme = Arc::new(RecordingScheme(Arc::clone(&forge.fleet.context.scheme), Mutex::default()));
    let satellite = receive_pass(ReplicaConfig { scheme: scheme.clone(), ..forge.create_config(SATELLITE) }, &messages);
    // A heartbeat, a certificate, 4 authorizations, 6 authorizations with 4 items each, and a certificate.
    assert_eq!(*scheme.1.lock().unwrap(), [1, 1, 4, 30, 1]);
    assert_eq!(satellite.get_certified(Phase::Witness), chain[8].get_id());
    let votes = Phase::ALL.map(|phase| find_own_vote(&satellite, phase));
    assert_eq!(votes, [9, 3, 9].map(|index| Some(chain[index].get_id())));
}

/// The proposer has signed the invalid item, so only its own signature reveals it.
#[test]
fn vote_only_below_invalid_item_unless_quorum_has_prepared_it() {
    let forge = create_forge();
    for item_index in [0, 1] {
        let mut chain = build_endorsed_chain(&forge, 3, 1);
        let mut items = chain.pop().unwrap().block.unwrap().items;
        match &mut items[item_index] {
            Item::Anchor(anchor) => Arc::make_mut(anchor).certificate.signature.0[0] ^= 1,
            Item::Endorsement(endorsement) => Arc::make_mut(endorsement).signature.0[0] ^= 1,
            item => panic!("unexpected {item:?}"),
        }
        chain.push(forge.build_block(&chain[1], 0, items));
        // A gateway verifies no item of a stored block.
        let mut gateway = start_gateway(&forge, &chain[..2]);
        let mut bytes = codec::encode(&StoredState::Restored(gateway.take_durable_state().unwrap()));
        let blocks =
            Vec::from_iter(chain.iter().map(|block| codec::encode(&forge.sign_block(block, None))[1..].to_vec()));
        let [stored, extended] =
            [2u32, 3].map(|count| [codec::encode(&count), blocks[..count as usize].concat()].concat());
        let start = bytes.windows(stored.len()).position(|window| window == stored).unwrap();
        bytes.splice(start..start + stored.len(), extended);
        let blocks = list_uplink(&forge.start_node(NodeId(1002), codec::decode(&bytes).unwrap()), 0, true);
        let last_index = blocks.iter().rposition(|message| matches!(message, Message::PackedBlock(_))).unwrap();
        // The summary names a higher tip, so the batch stays open.
        let summary = list_uplink(&start_gateway(&forge, &build_endorsed_chain(&forge, 4, 1)), 0, true).remove(0);
        let blocks = [&[summary], &blocks[1..=last_index]].concat();
        for (phase, block_index, voters, expected_height) in [
            (Phase::Prepare, 1, &[2, 3, 4][..], 2),
            (Phase::Prepare, 2, &[2, 3], 2),
            (Phase::Witness, 2, &[2, 3, 4], 2),
            (Phase::Prepare, 2, &[2, 3, 4], 3),
        ] {
            let certificate = forge.create_certificate(phase, &chain[block_index], voters);
            let mut satellite = receive_pass(forge.create_config(SATELLITE), &[&blocks[..], &[certificate]].concat());
            satellite.handle_timeout(MissionTime::from_seconds(60));
            let height = satellite.list_newest_votes(Phase::Prepare).map(|vote| vote.statement.block.height).next();
            assert_eq!(
                height,
                Some(expected_height),
                "item {item_index}, {phase:?} of {voters:?} for block {block_index}"
            );
        }
    }
}

#[test]
fn reject_invalid_authorization_below_prepare_certificate() {
    let forge = create_forge();
    let chain = build_endorsed_chain(&forge, 5, 1);
    let Message::Block(signed) = forge.sign_block(&chain[1], None) else { unreachable!() };
    let (Authorization::Sequencer { signature, .. } | Authorization::Node(signature)) = &signed.authorization;
    let messages = damage_signature(&list_certified_uplink(&forge, &chain, &[(Phase::Prepare, 3)]), signature);
    let status = receive_pass(forge.create_config(SATELLITE), &messages).get_status();
    assert_eq!((status.tip_height, status.certified_height, status.invalid_message_count), (1, 0, 1));
}

#[test]
fn keep_blocks_of_pass_that_ends_within_batch() {
    let forge = create_forge();
    let chain = build_endorsed_chain(&forge, 5, 1);
    let mut messages = list_certified_uplink(&forge, &chain, &[]);
    messages.pop();
    let mut satellite = receive_pass(forge.create_config(SATELLITE), &messages);
    assert_eq!((satellite.get_status().tip_height, find_own_vote(&satellite, Phase::Prepare)), (0, None));
    satellite.close_session(PEER);
    while satellite.get_deadline() <= MissionTime::from_seconds(30) {
        satellite.handle_timeout(satellite.get_deadline());
    }
    assert_eq!(find_own_vote(&satellite, Phase::Prepare), Some(chain[3].get_id()));
}

/// Prints the time in which a satellite of 648 verifies and votes, with real signatures, for passes of several sizes.
#[test]
#[ignore = "a benchmark"]
fn measure_pass_with_real_signatures() {
    for (center_count, block_count, anchor_count) in [(6, 20, 2), (6, 34, 4), (42, 34, 9)] {
        let spec = FleetSpec { finality: FinalityMode::Endorsed, ..FleetSpec::new(648, center_count) };
        let forge = Forge::from_fleet(TestFleet::create_standard(&spec));
        let chain = build_endorsed_chain(&forge, block_count, anchor_count);
        let certificates = [Phase::Prepare, Phase::Witness].map(|phase| (phase, block_count / 2));
        let messages = list_certified_uplink(&forge, &chain, &certificates);
        let measure_pass = |_| {
            let start = std::time::Instant::now();
            let satellite = receive_pass(forge.create_config(SATELLITE), &messages);
            assert_eq!(satellite.get_status().tip_height, block_count as u64);
            start.elapsed()
        };
        let duration = (0..9).map(measure_pass).min().unwrap();
        println!("{center_count} centers, {block_count} blocks of {anchor_count} endorsed anchors: {duration:?}");
    }
}
