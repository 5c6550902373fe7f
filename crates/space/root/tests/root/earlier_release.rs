//! A satellite in a committee that release 10e8ad4 has started with a fast quorum.

use crate::{forge::*, network::create_spec};
use orbital_protocol::*;
use orbital_root::*;

const QUORUM: &[u16] = &[2, 3, 4];
/// The tags of a stored record without and with the state of the fast path.
const RECORD_TAGS: [u8; 2] = [2, 3];

/// Returns a satellite that has prepare-voted for a block of view 1.
fn start_satellite() -> (Forge, Replica, TestBlock) {
    let forge = Forge::new(&FleetSpec {
        finality: FinalityMode::Fast(FastQuorum::Low),
        proposers: vec![NodeId(4)],
        ..create_spec(4, 2, LockRule::Unlock)
    });
    let mut replica = forge.start_voter(StoredState::Provisioned);
    let block = forge.build_child(&forge.get_genesis_block(), 1, 0);
    deliver(&mut replica, forge.sign_block(&block, None));
    (forge, replica, block)
}

#[test]
fn honor_stored_fast_lock_until_a_certificate_conflicts_with_it() {
    let (forge, mut replica, locked) = start_satellite();
    let mut record = codec::encode(&StoredState::Restored(replica.take_durable_state().unwrap()));
    record[0] = RECORD_TAGS[1];
    // The last fast vote, the fast lock, the last endorsed block, and the numbers of endorsements and releases.
    record.extend(codec::encode(&(Some(locked.get_id()), Some(locked.get_id()), None::<BlockId>, 0u32, 0u32)));
    let mut replica = forge.start_voter(codec::decode(&record).unwrap());

    let rival = forge.build_child(&forge.get_genesis_block(), 2, 1);
    let child = forge.build_child(&rival, 2, 1);
    deliver(&mut replica, forge.certify_view(2, QUORUM));
    [&rival, &child].into_iter().for_each(|block| deliver(&mut replica, forge.sign_block(block, None)));
    assert_eq!(find_own_vote(&replica, Phase::Prepare), None);
    deliver(&mut replica, forge.create_certificate(Phase::Prepare, &rival, QUORUM));
    assert_eq!(find_own_vote(&replica, Phase::Prepare), Some(child.get_id()));
}

#[test]
fn ignore_fast_path_messages_without_penalty_and_accept_fast_certificates() {
    let (forge, mut replica, block) = start_satellite();
    let votes = forge.sign_votes(Phase::Fast, &block, QUORUM);
    let signature = votes[0].signature;
    for bytes in [
        codec::encode(&(12u8, block.get_id(), signature)),
        codec::encode(&(13u8, block.get_id(), signature)),
        codec::encode(&(14u8, block.get_id(), vec![(NodeId(2), signature)])),
        codec::encode(&(15u8, block.get_id(), Bitmap::create_empty(4), signature)),
        codec::encode(&Message::Votes(votes)),
    ] {
        deliver(&mut replica, codec::decode(&bytes).unwrap());
    }
    deliver(&mut replica, forge.create_certificate(Phase::Fast, &block, QUORUM));
    assert_eq!((replica.get_final_height(), replica.get_status().invalid_message_count), (1, 0));
}

#[test]
fn send_and_store_no_witness_vote_before_governance_enables_them() {
    let (forge, mut replica, block) = start_satellite();
    deliver(&mut replica, Message::Votes(forge.sign_votes(Phase::Witness, &block, QUORUM)));
    deliver(&mut replica, forge.create_certificate(Phase::Witness, &block, QUORUM));
    assert_eq!((replica.list_newest_votes(Phase::Witness).count(), replica.get_witnessed_block()), (0, None));
    assert!(RECORD_TAGS.contains(&codec::encode(&StoredState::Restored(replica.take_durable_state().unwrap()))[0]));
}
