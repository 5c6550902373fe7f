//! Which anchors of its blocks a satellite returns to the ground when a final head overtakes them.

use crate::forge::*;
use orbital_protocol::*;
use orbital_root::*;

const QUORUM: &[u16] = &[2, 3, 4];

/// Returns the sizes of the certificates that a satellite with `blocks` returns once `head` is final.
fn list_returned_sizes(forge: &Forge, blocks: &[TestBlock], head: &TestBlock) -> Vec<u64> {
    let mut replica = forge.start_voter(StoredState::Provisioned);
    blocks.iter().for_each(|block| deliver(&mut replica, forge.sign_block(block, None)));
    deliver(&mut replica, forge.create_jump(head, QUORUM));
    assert_eq!(replica.get_final_height(), head.header.height);
    replica.take_pruned_certificates().iter().map(|certificate| certificate.statement.checkpoint.size).collect()
}

fn build_first_block(forge: &Forge, log_size: u64) -> TestBlock {
    forge.build_block(&forge.get_genesis_block(), 1, vec![forge.create_anchor(get_log(0), 0, log_size)])
}

#[test]
fn return_last_overtaken_anchor_of_abandoned_blocks() {
    let forge = Forge::create_small(LockRule::Unlock);
    let chain = forge.build_chain(&forge.get_genesis_block(), 1, 3);
    for (final_size, expected_size) in [(30, 24), (12, 16)] {
        assert_eq!(list_returned_sizes(&forge, &chain, &build_first_block(&forge, final_size)), [expected_size]);
    }
}

#[test]
fn return_anchor_of_sibling_of_final_block() {
    let forge = Forge::create_small(LockRule::Unlock);
    let siblings = [30, 8].map(|log_size| build_first_block(&forge, log_size));
    assert_eq!(list_returned_sizes(&forge, &siblings, &siblings[0]), [8]);
}

#[test]
fn return_no_anchor_of_ancestor_or_descendant_of_final_block() {
    let forge = Forge::create_small(LockRule::Unlock);
    let chain = forge.build_chain(&forge.get_genesis_block(), 1, 3);
    assert!(list_returned_sizes(&forge, &chain, &chain[1]).is_empty());
}
