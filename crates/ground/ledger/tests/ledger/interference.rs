//! Faulty clients and followers that use up the quotas of honest validators, delay blocks or discredit the leader.

use crate::network::*;
use orbital_bft::Message as ConsensusMessage;
use orbital_ledger::*;
use orbital_protocol::*;
use std::{ops::Range, time::Duration};

const LARGE_BYTES: usize = 60_000;
const LEADER: ValidatorId = ValidatorId(1);
const FAULTY_VALIDATORS: [ValidatorId; 2] = [ValidatorId(6), ValidatorId(7)];
const HONEST_CLIENT: PrincipalId = PrincipalId(10);

fn create_large_submissions(network: &Network, client: PrincipalId, sequences: Range<u64>) -> Vec<SharedSubmission> {
    sequences.map(|sequence| network.create_submission(client, sequence, LARGE_BYTES)).collect()
}

fn create_invalid_submission(network: &Network, client: PrincipalId) -> SharedSubmission {
    let mut signed = SignedSubmission::clone(&network.create_submission(client, 0, 8));
    signed.signature.0[0] ^= 1;
    SharedSubmission::new(signed)
}

fn deliver_message(network: &mut Network, sender: ValidatorId, recipient: ValidatorId, message: Message) {
    network.update_ledger(recipient, |ledger| ledger.handle_message(sender, message));
}

fn assert_commit_without_timeout(network: &mut Network) {
    network.replies.clear();
    network.submit_at(ValidatorId(2), network.create_submission(HONEST_CLIENT, 0, LARGE_BYTES));
    network.advance_time(40);
    let commit_count = network.replies.iter().filter(|reply| is_committed(&reply.outcome)).count();
    network.advance_time(1_000);
    assert_eq!((commit_count, network.get_status(LEADER).view), (1, 1));
}

#[test]
fn serve_honest_client_while_faulty_peer_forwards_submissions_without_predecessor() {
    let mut network = Network::start(1);
    for (follower, first_sequence) in VALIDATORS[1..6].iter().zip((1..).step_by(200)) {
        let submissions = create_large_submissions(&network, CLIENTS[0], first_sequence..first_sequence + 200);
        deliver_message(&mut network, ValidatorId(7), *follower, Message::Forward(submissions));
    }
    network.filter =
        Box::new(|sender, _, message| (sender.0 != 7 || !matches!(message, Message::Forward(_))).then_some(message));
    network.advance_time(100);
    assert!(network.links.iter().all(|link| link.sent_bytes < LARGE_BYTES), "a validator has relayed a submission");
    assert_commit_without_timeout(&mut network);
}

#[test]
fn serve_honest_client_after_another_has_sent_successors_of_an_invalid_submission() {
    let mut network = Network::start(2);
    // Small submissions bridge the gap to each large one, so the client stays within its share of the queue.
    for last_sequence in 1..250 {
        network.submit_at(ValidatorId(2), create_invalid_submission(&network, CLIENTS[0]));
        for sequence in 1..=last_sequence {
            let entry_bytes = if sequence == last_sequence { LARGE_BYTES } else { 1 };
            let entry_count = if sequence < 44 { 4 } else { 1 };
            let entries = vec![Entry::OperatorAction { bytes: vec![1; entry_bytes] }; entry_count];
            network.submit_at(ValidatorId(2), network.sign_submission(CLIENTS[0], sequence, entries));
        }
        network.advance_time(5);
    }
    assert_commit_without_timeout(&mut network);
}

#[test]
fn discard_rejected_successors_of_an_invalid_submission() {
    // The seed decides whether the successors are verified before or after the invalid submission.
    for seed in 0..20 {
        let mut network = Network::start(seed);
        network.submit_at(ValidatorId(2), create_invalid_submission(&network, CLIENTS[0]));
        for submission in create_large_submissions(&network, CLIENTS[0], 1..6) {
            network.submit_at(ValidatorId(2), submission);
        }
        network.advance_time(10);
        network.submit_and_run(ValidatorId(2), network.create_submission(CLIENTS[0], 0, 8));
        assert_eq!(network.get_status(LEADER).size, 1, "seed {seed}");
    }
}

#[test]
fn accept_next_submission_of_a_client_from_peer_whose_reserve_is_full() {
    let mut network = Network::start(3);
    for (peer, client) in FAULTY_VALIDATORS.into_iter().chain([ValidatorId(2)]).zip(CLIENTS) {
        let submissions = create_large_submissions(&network, client, 1..200);
        deliver_message(&mut network, peer, LEADER, Message::Disseminate(submissions));
    }
    network.advance_time(100);
    assert_commit_without_timeout(&mut network);
}

#[test]
fn keep_leader_while_faulty_peer_forwards_long_queues() {
    for (client_count, byte_count, queue_length) in
        [(1, LARGE_BYTES, 120), (6, LARGE_BYTES, 20), (1, 8, 2_000), (6, 8, 500)]
    {
        let mut network = Network::start(4);
        network.links.iter_mut().for_each(|link| link.extra_delay = Duration::from_millis(2));
        let mut sent_counts = vec![0; client_count];
        for _ in 0..250 {
            for (client, sent_count) in ALL_CLIENTS.map(PrincipalId).zip(&mut sent_counts) {
                let committed_count = LedgerLog::get_next_sequence(network.ledgers[&LEADER].get_log(), client);
                let end = committed_count + queue_length;
                let sequences = std::mem::replace(sent_count, end)..end;
                let submissions =
                    Vec::from_iter(sequences.map(|sequence| network.create_submission(client, sequence, byte_count)));
                for follower in &VALIDATORS[1..6] {
                    deliver_message(&mut network, ValidatorId(7), *follower, Message::Forward(submissions.clone()));
                }
            }
            network.advance_time(10);
        }
        assert_eq!(network.get_status(LEADER).view, 1, "client_count is {client_count}, byte_count is {byte_count}");
        network.run_until_idle();
        assert_eq!(network.get_status(LEADER).size, sent_counts.iter().sum::<u64>());
    }
}

#[test]
fn keep_latency_while_two_validators_abstain_and_withhold_from_one_follower() {
    let mut network = Network::start(5);
    network.filter = Box::new(|sender, recipient, message| match message {
        _ if !FAULTY_VALIDATORS.contains(&sender) => Some(message),
        Message::Consensus(ConsensusMessage::Vote { .. }) => None,
        Message::Disseminate(_) | Message::Forward(_) if recipient == ValidatorId(5) => None,
        _ => Some(message),
    });
    let start_time = network.now;
    for sequence in 0..30 {
        let entries = vec![Entry::OperatorAction { bytes: vec![1; LARGE_BYTES] }; 4];
        let client = PrincipalId(ALL_CLIENTS.start + sequence as u32 % 6);
        let message = Message::Disseminate(vec![network.sign_submission(client, sequence / 6, entries)]);
        for recipient in VALIDATORS.into_iter().filter(|id| id.0 != 5) {
            let sender = FAULTY_VALIDATORS[usize::from(recipient.0 != 7)];
            deliver_message(&mut network, sender, recipient, message.clone());
        }
        network.advance_time(2);
        network.submit_at(ValidatorId(2), network.create_submission(HONEST_CLIENT, sequence, 8));
        while network.replies.pop().is_none_or(|reply| !is_committed(&reply.outcome)) {
            assert!(network.now < start_time + Duration::from_secs(60), "sequence {sequence} did not commit");
            network.advance_time(1);
        }
    }
    let mean_latency = (network.now - start_time) / 30;
    assert!(mean_latency < Duration::from_millis(15), "mean_latency is {mean_latency:?}");
}

#[test]
fn keep_leader_while_one_client_sends_another_version_to_each_validator() {
    let mut network = Network::start(6);
    network.links.iter_mut().for_each(|link| link.ns_per_byte = 8);
    let mut sent_count = 0;
    for _ in 0..300 {
        let end = LedgerLog::get_next_sequence(network.ledgers[&LEADER].get_log(), CLIENTS[0]) + 6;
        for sequence in std::mem::replace(&mut sent_count, end)..end {
            for id in VALIDATORS {
                network.submit_at(id, network.create_submission(CLIENTS[0], sequence, LARGE_BYTES + id.get_index()));
            }
        }
        network.replies.clear();
        network.advance_time(10);
    }
    let status = network.get_status(LEADER);
    assert!(status.view == 1 && status.size > 300, "status is {status:?}");
}
