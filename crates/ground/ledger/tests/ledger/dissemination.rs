//! Compact proposals, and origins, clients and leaders that withhold or falsify what they refer to.

use crate::network::*;
use orbital_bft::Message as ConsensusMessage;
use orbital_ledger::{Outcome, *};
use orbital_protocol::*;
use std::{cell::RefCell, rc::Rc, time::Duration};

const LARGE_BYTES: usize = 60_000;
const LEADER: ValidatorId = ValidatorId(1);

fn count_sent_copies(network: &mut Network) -> [usize; 7] {
    network.links.each_mut().map(|link| std::mem::take(&mut link.sent_bytes) / LARGE_BYTES)
}

fn create_large_submission(network: &Network, sequence: u64) -> SharedSubmission {
    network.create_submission(CLIENTS[0], sequence, LARGE_BYTES)
}

#[test]
fn send_payload_from_origin_only() {
    let mut network = Network::start(1);
    assert!(is_committed(&network.submit_and_run(ValidatorId(3), create_large_submission(&network, 0))));
    assert_eq!(count_sent_copies(&mut network), [0, 0, 6, 0, 0, 0, 0]);
    network.check_logs();
}

#[test]
fn prepare_append_of_block_that_arrives_after_its_certificate() {
    let mut network = Network::start(1);
    let lagging_id = ValidatorId(7);
    network.filter = Box::new(move |_, recipient, message| match message {
        Message::Disseminate(_) if recipient == lagging_id => None,
        message => Some(message),
    });
    assert!(is_committed(&network.submit_and_run(ValidatorId(3), create_large_submission(&network, 0))));
    network.check_logs();
    assert_eq!(network.ledgers[&lagging_id].get_log().get_prepared_index(), Some(0));
}

#[test]
fn keep_acknowledged_payload_through_power_loss_without_origin_and_leader() {
    for seed in 0..20 {
        let mut network = Network::start(seed);
        network.submit_at(ValidatorId(2), create_large_submission(&network, 0));
        while network.replies.is_empty() {
            network.run_for(Duration::from_micros(10));
        }
        assert!(is_committed(&network.replies[0].outcome));
        VALIDATORS.iter().for_each(|id| network.stop_validator(*id));
        VALIDATORS[2..].iter().for_each(|id| network.start_validator(*id));
        network.run_for(Duration::from_secs(10));
        network.check_logs();
    }
}

#[test]
fn propose_inline_after_origin_has_withheld_submission_from_followers() {
    let mut network = Network::start(2);
    let request_count = Rc::new(RefCell::new(0));
    let counter = request_count.clone();
    network.filter = Box::new(move |_, recipient, message| {
        *counter.borrow_mut() += usize::from(matches!(message, Message::RunRequest { .. }));
        Some(message).filter(|message| recipient == LEADER || !matches!(message, Message::Disseminate(_)))
    });
    for sequence in 0..3 {
        network.submit_at(ValidatorId(2), create_large_submission(&network, sequence));
        network.run_for(Duration::from_millis(50));
        assert_eq!(network.get_status(ValidatorId(7)).size, sequence + 1);
        assert_eq!(*request_count.borrow(), 5);
    }
    network.run_until_idle();
    assert_eq!(network.get_status(LEADER).view, 1);
    network.check_logs();
}

#[test]
fn keep_leader_from_which_origin_withholds_submission() {
    for is_watched in [false, true] {
        let mut network = Network::start(3);
        let [first, second] = [0, 1].map(|sequence| vec![create_large_submission(&network, sequence)]);
        for id in &VALIDATORS[2..] {
            let messages = is_watched.then(|| Message::Forward(second.clone()));
            for message in messages.into_iter().chain([Message::Disseminate(first.clone())]) {
                network.update_ledger(*id, |ledger| ledger.handle_message(ValidatorId(2), message));
            }
        }
        network.run_until_idle();
        let status = network.get_status(LEADER);
        assert_eq!((status.view, status.size), (1, if is_watched { 2 } else { 0 }));
    }
}

#[test]
fn commit_retry_whose_first_copy_reached_only_one_follower() {
    for retry_bytes in [LARGE_BYTES, LARGE_BYTES + 1] {
        let mut network = Network::start(4);
        let message = Message::Disseminate(vec![create_large_submission(&network, 0)]);
        network.update_ledger(ValidatorId(3), |ledger| ledger.handle_message(ValidatorId(2), message));
        network.run_for(Duration::from_millis(5));
        let outcome = network.submit_and_run(ValidatorId(3), network.create_submission(CLIENTS[0], 0, retry_bytes));
        assert_eq!(matches!(outcome, Outcome::SequenceUsed { .. }), retry_bytes != LARGE_BYTES);
        assert_eq!(network.get_status(LEADER).size, 1);
    }
}

#[test]
fn cast_no_vote_and_replace_leader_that_withholds_or_falsifies_runs() {
    for is_falsified in [false, true] {
        let mut network = Network::start(5);
        let other = network.create_submission(CLIENTS[0], 0, 8);
        network.filter = Box::new(move |sender, _, message| match message {
            Message::Runs { block, .. } if is_falsified => {
                Some(Message::Runs { block, runs: vec![(0, vec![other.clone()])] })
            }
            Message::CompactProposal(ref proposal) if proposal.runs[0].is_reference() => Some(message),
            Message::Consensus(ConsensusMessage::Vote { .. }) if sender != LEADER => {
                panic!("validator {sender} voted without the payload")
            }
            Message::Consensus(ConsensusMessage::Report(_)) | Message::Probe { .. } | Message::Echo { .. } => {
                Some(message)
            }
            _ => None,
        });
        network.submit_at(LEADER, create_large_submission(&network, 0));
        network.run_for(Duration::from_millis(100));
        // The leader's own complaint would hide whether the followers complain.
        network.stop_validator(LEADER);
        network.run_for(Duration::from_millis(150));
        assert_eq!((network.get_status(ValidatorId(2)).view, network.get_status(ValidatorId(2)).size), (2, 0));
    }
}

#[test]
fn commit_one_of_two_disseminated_versions_without_waiting_for_a_timeout() {
    for seed in 0..20 {
        let mut network = Network::start(seed);
        network.submit_at(ValidatorId(2), create_large_submission(&network, 0));
        network.submit_at(ValidatorId(3), network.create_submission(CLIENTS[0], 0, LARGE_BYTES + 1));
        network.run_for(Duration::from_millis(20));
        assert_eq!(network.replies.len(), 2, "seed {seed}");
        assert_eq!(network.replies.iter().filter(|reply| is_committed(&reply.outcome)).count(), 1);
        network.check_logs();
    }
}

#[test]
fn serve_each_run_once_per_follower() {
    let mut network = Network::start(6);
    let (sender, blocks) = std::sync::mpsc::channel();
    network.filter = Box::new(move |_, _, message| {
        if let Message::CompactProposal(proposal) = &message {
            sender.send(proposal.id).unwrap();
        }
        Some(message)
    });
    network.submit_and_run(ValidatorId(2), create_large_submission(&network, 0));
    let request = Message::RunRequest { block: blocks.recv().unwrap(), run_indexes: vec![0, 0, 9] };
    for _ in 0..5 {
        network.update_ledger(LEADER, |ledger| ledger.handle_message(ValidatorId(7), request.clone()));
    }
    assert_eq!(count_sent_copies(&mut network)[0], 1);
}

#[test]
fn bound_submissions_of_all_peers_and_keep_a_reserve_for_each() {
    let mut network = Network::start(7);
    let mut ledger = network.ledgers.remove(&ValidatorId(7)).unwrap();
    let mut accepted_mib = Vec::new();
    for (peer, client) in VALIDATORS[..5].iter().zip(ALL_CLIENTS.map(PrincipalId)) {
        let submissions = (0..200).map(|sequence| network.create_submission(client, sequence, LARGE_BYTES));
        ledger.handle_message(*peer, Message::Disseminate(submissions.collect()));
        let mut weight = 0;
        while let Some(Effect::Verify(job)) = ledger.poll_effect().unwrap() {
            weight += job.get_weight();
            ledger.handle_verified(job.verify_submissions());
        }
        accepted_mib.push((weight + (1 << 19)) >> 20);
    }
    assert_eq!(accepted_mib, [10, 10, 4, 2, 2]);
}
