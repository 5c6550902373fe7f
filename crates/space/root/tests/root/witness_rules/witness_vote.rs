//! When a satellite casts a witness vote, and what a quorum of them proves.

use super::*;

#[test]
fn make_checkpoints_root_final_but_not_the_block() {
    let (mut replica, block) = start_locked("a");
    deliver(&mut replica, Message::Votes(FORGE.sign_votes(Phase::Prepare, &block, QUORUM)));
    deliver(&mut replica, Message::Votes(FORGE.sign_votes(Phase::Witness, &block, &[2])));
    assert_eq!(replica.get_witnessed_block(), None);
    deliver(&mut replica, Message::Votes(FORGE.sign_votes(Phase::Witness, &block, &[3])));
    assert_eq!(replica.get_final_height(), 0);

    let replica = restart_satellite(&mut replica);
    let anchor = replica.get_witnessed_block().unwrap().get_anchor(LOG).unwrap();
    let verifier = FORGE.fleet.create_verifier();
    assert_eq!(*anchor.get_checkpoint(), compute_checkpoint(LOG, "a"));
    assert_eq!(WitnessedAnchors::default().insert_anchor(&verifier, replica.get_snapshot(), anchor.clone()), Ok(true));
    assert!(verifier.verify_head(&anchor.proof.head).is_err());
}

#[test]
fn wait_for_a_certificate_of_the_view() {
    let (mut replica, locked) = start_locked("a");
    let first = build_anchor(&locked, 2, "aa");
    let second = build_anchor(&first, 2, "aaa");
    deliver_blocks(&mut replica, &[&first, &second]);
    assert!(has_voted(&replica, Phase::Prepare, &second) && has_voted(&replica, Phase::Witness, &locked));
    deliver_certificate(&mut replica, Phase::Prepare, &first);
    assert!(has_voted(&replica, Phase::Witness, &second));
}

#[test]
fn stop_before_a_committee_change() {
    let (mut replica, locked) = start_locked("a");
    let change = build_item(&locked, 1, create_committee_change());
    deliver_blocks(&mut replica, &[&change]);
    assert!(has_voted(&replica, Phase::Prepare, &change) && has_voted(&replica, Phase::Witness, &locked));
}

#[test]
fn wait_until_the_opening_of_an_anchored_log_is_final() {
    let (mut replica, locked) = start_locked("a");
    let log = LogId { epoch: 1, ..LOG };
    let validators = FORGE.fleet.fleet.create_validator_set(log, 7);
    let action = GovernanceAction::ReplaceValidators { center: log.center, validators };
    let opening = build_item(&locked, 1, sign_actions(vec![action]));
    let anchored = build_item(&opening, 1, FORGE.create_anchor(log, 0, 8));
    deliver_blocks(&mut replica, &[&opening, &anchored]);
    assert!(has_voted(&replica, Phase::Witness, &opening));
    deliver_certificate(&mut replica, Phase::Commit, &opening);
    assert!(has_voted(&replica, Phase::Witness, &anchored));
}

#[test]
fn stop_while_complaining() {
    let (mut replica, locked) = start_locked("a");
    let child = build_anchor(&locked, 1, "aa");
    deliver_blocks(&mut replica, &[&build_anchor(&FORGE.get_genesis_block(), 1, "b"), &child]);
    assert!(has_voted(&replica, Phase::Prepare, &child) && has_voted(&replica, Phase::Witness, &locked));
}

#[test]
fn keep_a_witnessed_revocation_across_a_restart() {
    let id = FleetSpec::FIRST_OPERATOR;
    let block = build_item(&FORGE.get_genesis_block(), 1, sign_actions(vec![GovernanceAction::RevokePrincipal { id }]));
    let mut replica = FORGE.start_voter(StoredState::Provisioned);
    deliver_blocks(&mut replica, &[&block]);
    let state_at_vote = replica.take_durable_state().unwrap();
    deliver_certificate(&mut replica, Phase::Witness, &block);
    let replica = FORGE.start_voter(StoredState::Restored(replica.take_durable_state().unwrap_or(state_at_vote)));
    assert!(replica.get_witnessed_block().is_some_and(|block| block.state.registry.get_client(id).is_none()));
}

#[test]
fn prove_an_endorsed_log_beside_an_unendorsed_one() {
    let (mut replica, endorsed) = start_locked("a");
    let block = FORGE.build_child(&endorsed, 1, 1);
    deliver_blocks(&mut replica, &[&block]);
    assert!(has_voted(&replica, Phase::Witness, &block));
    deliver(&mut replica, Message::Votes(FORGE.sign_votes(Phase::Witness, &block, &[2, 3])));
    let witnessed = replica.get_witnessed_block().unwrap();
    assert_eq!([LOG, get_log(1)].map(|log| witnessed.get_anchored_size(log)), [1, 0]);
}
