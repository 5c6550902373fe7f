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
fn rejoin_only_from_a_stored_fast_lock_above_the_final_head() {
    let (forge, mut replica, block) = start_satellite();
    let mut record = codec::encode(&StoredState::Restored(replica.take_durable_state().unwrap()));
    record[0] = RECORD_TAGS[1];
    let final_block = forge.get_genesis_block();
    for (lock, expected) in [(&block, VotingStatus::Rejoining), (&final_block, VotingStatus::Voting)] {
        // The last fast vote, the fast lock, the last endorsed block, and the numbers of endorsements and releases.
        let fast_path = codec::encode(&(Some(lock.get_id()), Some(lock.get_id()), None::<BlockId>, 0u32, 0u32));
        let replica = forge.start_voter(codec::decode(&[&record[..], &fast_path].concat()).unwrap());
        assert_eq!(replica.get_voting_status(), expected);
    }
}

#[test]
fn accept_a_fast_certificate_as_a_final_head() {
    let (forge, mut replica, block) = start_satellite();
    deliver(&mut replica, forge.create_certificate(Phase::Fast, &block, &[1, 2, 3]));
    assert_eq!((replica.get_final_height(), replica.get_voting_status()), (1, VotingStatus::Voting));
}

#[test]
fn send_and_store_no_witness_vote_before_governance_enables_them() {
    let (forge, mut replica, block) = start_satellite();
    deliver(&mut replica, Message::Votes(forge.sign_votes(Phase::Witness, &block, QUORUM)));
    deliver(&mut replica, forge.create_certificate(Phase::Witness, &block, QUORUM));
    assert_eq!((replica.list_newest_votes(Phase::Witness).count(), replica.get_witnessed_block()), (0, None));
    assert!(RECORD_TAGS.contains(&codec::encode(&StoredState::Restored(replica.take_durable_state().unwrap()))[0]));
}
