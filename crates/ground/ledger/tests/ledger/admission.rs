//! Retries, rejections, fairness and the end of an epoch.

use crate::network::*;
use orbital_ledger::{Outcome, *};
use orbital_protocol::*;
use std::time::Duration;

#[test]
fn commit_once_when_submitted_at_every_validator() {
    let mut network = Network::start(1);
    let submission = network.create_submission(CLIENTS[0], 0, 8);
    VALIDATORS.into_iter().for_each(|id| network.submit_at(id, submission.clone()));
    network.run_until_idle();
    assert_eq!(network.replies.iter().filter(|reply| is_committed(&reply.outcome)).count(), 7);
    assert_eq!(network.get_status(ValidatorId(1)).size, 1);
    network.check_logs();
    assert!(matches!(network.submit_and_run(ValidatorId(3), submission), Outcome::SequenceUsed { .. }));
}

#[test]
fn commit_one_of_two_submissions_with_one_sequence_number() {
    let mut network = Network::start(2);
    network.submit_at(ValidatorId(2), network.create_submission(CLIENTS[0], 0, 8));
    network.submit_at(ValidatorId(3), network.create_submission(CLIENTS[0], 0, 9));
    network.run_until_idle();
    let outcomes: Vec<_> = network.replies.iter().map(|reply| &reply.outcome).collect();
    assert_eq!(outcomes.iter().filter(|outcome| is_committed(outcome)).count(), 1);
    assert_eq!(outcomes.iter().filter(|outcome| matches!(outcome, Outcome::SequenceUsed { .. })).count(), 1);
    network.check_logs();
}

#[test]
fn reject_successors_of_invalid_submission() {
    let mut network = Network::start(3);
    let mut forged = SignedSubmission::clone(&network.create_submission(CLIENTS[0], 0, 8));
    forged.signature.0[0] ^= 1;
    network.submit_at(ValidatorId(2), SharedSubmission::new(forged));
    network.submit_at(ValidatorId(2), network.create_submission(CLIENTS[0], 1, 8));
    network.run_until_idle();
    let outcomes: Vec<_> = network.replies.iter().map(|reply| reply.outcome.clone()).collect();
    let expected = [Rejection::InvalidSignature, Rejection::SequenceGap { expected_sequence: 0 }];
    assert_eq!(outcomes, expected.map(Outcome::Rejected));
    assert_eq!((network.get_status(ValidatorId(1)).size, network.get_status(ValidatorId(1)).view), (0, 1));
}

#[test]
fn serve_quiet_client_before_busy_client_has_drained() {
    let mut network = Network::start(4);
    for sequence in 0..100 {
        network.submit_at(ValidatorId(1), network.create_submission(CLIENTS[0], sequence, 60_000));
    }
    let overloaded = Outcome::Rejected(Rejection::Overloaded);
    assert_eq!(network.replies.iter().filter(|reply| reply.outcome == overloaded).count(), 31);
    network.submit_at(ValidatorId(1), network.create_submission(CLIENTS[1], 0, 8));
    network.run_until_idle();
    network.check_logs();
    let log = network.ledgers[&ValidatorId(1)].get_log();
    let index = log.list_submissions().position(|(_, _, submission)| submission.get_client() == CLIENTS[1]).unwrap();
    assert!(index < 35, "the quiet client's submission has index {index} of 70");
}

#[test]
fn drop_pending_submission_of_revoked_client() {
    let mut network = Network::start(5);
    let mut registry = Registry::clone(&network.fleet.genesis.registry);
    registry.principals.remove(&CLIENTS[0]);
    network.submit_at(ValidatorId(2), network.create_submission(CLIENTS[0], 0, 8));
    for id in VALIDATORS {
        network.update_ledger(id, |ledger| ledger.set_registry(Hashed::new(registry.clone())));
    }
    network.run_until_idle();
    let outcome = network.submit_and_run(ValidatorId(2), network.create_submission(CLIENTS[0], 0, 8));
    assert_eq!(outcome, Outcome::Rejected(SubmissionError::UnknownClient(CLIENTS[0]).into()));
    assert_eq!(network.get_status(ValidatorId(1)).size, 0);
}

#[test]
fn commit_after_leader_proposes_under_key_that_only_its_peers_know_as_replaced() {
    let mut network = Network::start(5);
    let leader = network.get_status(ValidatorId(2)).leader.unwrap();
    let follower = VALIDATORS.into_iter().rfind(|id| *id != leader).unwrap();
    let mut registry = Registry::clone(&network.fleet.genesis.registry);
    registry.principals.get_mut(&CLIENTS[0]).unwrap().key = registry.principals[&CLIENTS[2]].key;
    for id in VALIDATORS.into_iter().filter(|id| *id != leader) {
        network.update_ledger(id, |ledger| ledger.set_registry(Hashed::new(registry.clone())));
    }
    network.submit_at(leader, network.create_submission(CLIENTS[0], 0, 8));
    network.run_for(Duration::from_millis(50));
    let reason = network.ledgers[&follower].get_rejected_blocks().last_reason.clone();
    assert_eq!(reason, Some(BlockRejection::InvalidSubmission(Rejection::InvalidSignature)));

    network.submit_at(follower, network.create_submission(CLIENTS[1], 0, 8));
    network.run_for(Duration::from_secs(1));
    assert!(network.replies.iter().any(|reply| is_committed(&reply.outcome)));
    for ledger in network.ledgers.values() {
        let clients = ledger.get_log().list_submissions().map(|(_, _, submission)| submission.get_client());
        assert_eq!(Vec::from_iter(clients), [CLIENTS[1]]);
    }
}

#[test]
fn commit_closing_entry_only_once_quorum_knows_of_replacement() {
    let mut network = Network::start(6);
    let first_submission = network.create_submission(CLIENTS[0], 0, 8);
    assert!(is_committed(&network.submit_and_run(ValidatorId(2), first_submission.clone())));
    VALIDATORS[..4].iter().for_each(|id| network.update_ledger(*id, Ledger::begin_closing));
    network.run_for(Duration::from_millis(100));
    assert!(!network.get_status(ValidatorId(1)).is_closed);

    network.submit_at(ValidatorId(6), network.create_submission(CLIENTS[0], 1, 8));
    network.update_ledger(ValidatorId(5), Ledger::begin_closing);
    network.run_until_idle();
    assert_eq!(network.replies.pop().unwrap().outcome, Outcome::Rejected(Rejection::Closed));
    assert!(VALIDATORS.iter().all(|id| network.get_status(*id).is_closed && network.get_status(*id).size == 2));
    assert!(matches!(network.submit_and_run(ValidatorId(7), first_submission), Outcome::SequenceUsed { .. }));
}
