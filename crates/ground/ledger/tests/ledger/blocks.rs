//! A faulty leader: what followers refuse to vote for, and how they replace it.

use crate::network::*;
use orbital_bft::{Authenticator, Block, CommitteeKeys, Phase, Statement, Vote};
use orbital_ledger::*;
use orbital_protocol::*;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

const LEADER: ValidatorId = ValidatorId(1);

/// Makes the leader propose a changed block, with a valid vote of its own, in place of each of its blocks.
fn change_proposals(network: &mut Network, change_block: impl Fn(&mut Block<Batch>) + 'static) {
    let context = network.fleet.context.clone();
    let signer = network.fleet.create_signer(KeyOwner::Validator(LOG, LEADER));
    let instance = compute_consensus_instance(&context, LOG);
    let keys = CommitteeKeys { context, signer, member_keys: Vec::new() };
    network.filter = Box::new(move |sender, _, message| match message {
        Message::Consensus(orbital_bft::Message::Proposal { view, mut block, .. }) if sender == LEADER => {
            change_block(Arc::make_mut(&mut block));
            let vote = Vote { phase: Phase::Prepare, view, block: block.compute_id() };
            let signature = keys.sign_statement(&Statement::Vote { instance, vote });
            Some(Message::Consensus(orbital_bft::Message::Proposal { view, block, signature }))
        }
        message => Some(message),
    });
}

/// Returns whether the followers commit the leader's changed block for a client's second submission.
fn is_change_accepted(create_change: impl FnOnce(&Network) -> Box<dyn Fn(&mut Block<Batch>)>) -> bool {
    let mut network = Network::start(1);
    network.submit_and_run(ValidatorId(2), network.create_submission(CLIENTS[0], 0, 8));
    let change_block = create_change(&network);
    change_proposals(&mut network, change_block);
    network.submit_at(ValidatorId(2), network.create_submission(CLIENTS[0], 1, 8));
    network.run_for(Duration::from_millis(50));
    let is_accepted = network.get_status(ValidatorId(2)).size > 1;
    network.run_for(Duration::from_secs(10));
    assert!(
        is_accepted || network.replies.iter().any(|reply| is_committed(&reply.outcome)),
        "the leader was not replaced"
    );
    is_accepted
}

fn is_extra_submission_accepted(create_submission: impl FnOnce(&Network) -> SharedSubmission) -> bool {
    is_change_accepted(|network| {
        let submission = create_submission(network);
        Box::new(move |block| {
            block.position += submission.get_entry_count();
            block.payload.submissions.push(submission.clone());
        })
    })
}

#[test]
fn accept_changed_block_that_is_valid() {
    assert!(is_extra_submission_accepted(|network| network.create_submission(CLIENTS[1], 0, 8)));
}

#[test]
fn refuse_block_with_forged_signature() {
    assert!(!is_extra_submission_accepted(|network| {
        let mut forged = SignedSubmission::clone(&network.create_submission(CLIENTS[1], 0, 8));
        forged.submission.entries.push(forged.submission.entries[0].clone());
        SharedSubmission::new(forged)
    }));
}

#[test]
fn refuse_block_that_continues_another_stream() {
    for is_continuation in [false, true] {
        let stream = SubmissionStream { id: 5, is_continuation, has_id_in_leaves: true };
        let is_accepted = is_extra_submission_accepted(|network| network.create_stream_submission(1, stream, 2));
        assert_eq!(is_accepted, !is_continuation);
    }
}

#[test]
fn commit_one_of_two_rival_streams_without_view_change() {
    for (first_validator, second_validator) in [(1, 2), (2, 1), (2, 3), (2, 2)] {
        let mut network = Network::start(1);
        let view = network.get_status(ValidatorId(4)).view;
        for (id, validator, length) in [(5, first_validator, 1), (6, second_validator, 3)] {
            for sequence in 0..length {
                let stream = SubmissionStream { id, is_continuation: sequence > 0, has_id_in_leaves: true };
                network.submit_at(ValidatorId(validator), network.create_stream_submission(id as u8, stream, sequence));
            }
        }
        network.run_for(Duration::from_secs(5));
        let status = network.get_status(ValidatorId(4));
        let committed_count = network.replies.iter().filter(|reply| is_committed(&reply.outcome)).count() as u64;
        let streams = network.replies.iter().filter(|reply| is_committed(&reply.outcome));
        let streams: BTreeSet<_> = streams.map(|reply| reply.submission.get_stream().id).collect();
        assert_eq!((network.replies.len(), streams.len(), status.view, status.size), (4, 1, view, committed_count));
    }
}

#[test]
fn refuse_block_that_repeats_or_skips_sequence_number() {
    for sequence in [0, 1, 3] {
        assert!(!is_extra_submission_accepted(|network| network.create_submission(CLIENTS[0], sequence, 8)));
    }
}

#[test]
fn refuse_block_with_entry_outside_client_roles() {
    assert!(!is_extra_submission_accepted(|network| network.sign_submission(CLIENTS[1], 0, vec![Entry::Closing])));
}

#[test]
fn refuse_block_with_submission_for_another_epoch() {
    assert!(!is_extra_submission_accepted(|network| {
        let submission = network.create_submission(CLIENTS[1], 0, 8).submission.clone();
        let signer = network.fleet.create_signer(KeyOwner::Principal(CLIENTS[1]));
        let log = LogId { epoch: 1, ..LOG };
        SharedSubmission::new(Submission { log, ..submission }.sign(&network.fleet.context, &*signer))
    }));
}

#[test]
fn refuse_closing_entry_in_open_epoch() {
    let closing = SharedSubmission::new(SignedSubmission::create_closing(LOG));
    assert!(!is_extra_submission_accepted(|_| closing.clone()));
    assert!(!is_change_accepted(|_| Box::new(move |block| block.payload.submissions = vec![closing.clone()])));
}

#[test]
fn refuse_block_with_wrong_position_or_time() {
    assert!(!is_change_accepted(|_| Box::new(|block| block.position += 1)));
    assert!(!is_change_accepted(|_| Box::new(|block| block.payload.time.0 += 60_000)));
    assert!(!is_change_accepted(|_| Box::new(|block| block.payload.time.0 -= 10_000)));
}

#[test]
fn count_rejected_block_with_its_reason() {
    let assert_reason = |change_block: fn(&mut Block<Batch>), expected: BlockRejection| {
        let mut network = Network::start(1);
        change_proposals(&mut network, change_block);
        network.submit_and_run(ValidatorId(2), network.create_submission(CLIENTS[0], 0, 8));
        let expected = RejectedBlocks { count: 1, last_view: 1, last_reason: Some(expected) };
        assert_eq!(*network.ledgers[&ValidatorId(3)].get_rejected_blocks(), expected);
    };
    assert_reason(|block| block.position += 1, BlockRejection::WrongPosition { position: 2, expected_position: 1 });
    assert_reason(|block| block.payload.submissions.clear(), BlockRejection::Empty);
    assert_reason(
        |block| block.payload.submissions.extend_from_within(..),
        BlockRejection::WrongSequence { client: CLIENTS[0], sequence: 0, expected_sequence: 1 },
    );
    assert_reason(
        |block| {
            let mut forged = SignedSubmission::clone(&block.payload.submissions[0]);
            forged.signature.0[0] ^= 1;
            block.payload.submissions[0] = SharedSubmission::new(forged);
        },
        BlockRejection::InvalidSubmission(Rejection::InvalidSignature),
    );
}

#[test]
fn replace_leader_that_censors_one_client_while_serving_others() {
    let mut network = Network::start(2);
    network.filter = Box::new(|_, recipient, message| match message {
        Message::Forward(mut submissions) if recipient == LEADER => {
            submissions.retain(|submission| submission.get_client() != CLIENTS[0]);
            Some(Message::Forward(submissions))
        }
        message => Some(message),
    });
    network.submit_at(ValidatorId(5), network.create_submission(CLIENTS[0], 0, 8));
    for sequence in 0..300 {
        network.submit_at(ValidatorId(3), network.create_submission(CLIENTS[1], sequence, 8));
        network.advance_time(10);
    }
    assert!(network.replies.iter().any(|reply| reply.address == ValidatorId(5) && is_committed(&reply.outcome)));
    assert_eq!(network.get_status(ValidatorId(5)).view, 2);
}

#[test]
fn keep_honest_leader_when_peer_shows_submissions_only_to_followers() {
    let mut network = Network::start(3);
    let submissions = vec![network.create_submission(CLIENTS[0], 0, 8), network.create_submission(CLIENTS[1], 5, 8)];
    for id in &VALIDATORS[1..6] {
        network
            .update_ledger(*id, |ledger| ledger.handle_message(ValidatorId(7), Message::Forward(submissions.clone())));
    }
    network.run_until_idle();
    assert_eq!((network.get_status(LEADER).view, network.get_status(LEADER).size), (1, 1));
}

/// A pipelined block is validated even if its parent is invalid, so the parent's sequence numbers are untrusted.
#[test]
fn refuse_child_of_block_with_maximum_sequence_number() {
    let mut network = Network::start(4);
    network.submit_and_run(ValidatorId(2), network.create_submission(CLIENTS[0], 0, 8));
    let submission = network.create_submission(CLIENTS[1], u64::MAX, 8);
    let proposals = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let recorded_proposals = proposals.clone();
    network.filter = Box::new(move |_, _, message| match message {
        Message::Consensus(orbital_bft::Message::Proposal { view, block, signature }) => {
            recorded_proposals.borrow_mut().push((view, block, signature));
            None
        }
        message => Some(message),
    });
    network.submit_at(ValidatorId(2), network.create_submission(CLIENTS[0], 1, 8));
    network.run_for(Duration::from_millis(20));

    let (view, mut block, signature) = proposals.borrow()[0].clone();
    Arc::make_mut(&mut block).payload.submissions = vec![submission];
    let child = Block { parent: block.compute_id(), position: block.position + 1, payload: block.payload.clone() };
    for block in [block, Arc::new(child)] {
        let proposal = Message::Consensus(orbital_bft::Message::Proposal { view, block, signature });
        network.update_ledger(ValidatorId(2), |ledger| ledger.handle_message(LEADER, proposal));
    }
    network.filter = Box::new(|_, _, message| Some(message));
    network.run_for(Duration::from_secs(10));
    assert_eq!(network.get_status(ValidatorId(2)).size, 2);
}

#[test]
fn keep_one_small_block_in_flight() {
    let mut network = Network::start(1);
    network.max_delay_us = 200;
    let (sender, commit_votes) = std::sync::mpsc::channel();
    network.filter = Box::new(move |source, recipient, message| {
        if let (1, 2, Message::Consensus(orbital_bft::Message::Vote { vote, .. })) = (source.0, recipient.0, &message)
            && vote.phase == orbital_bft::Phase::Commit
        {
            sender.send(()).unwrap();
        }
        Some(message)
    });
    let mut sequences = 0..;
    // With one block in flight, 200 ms hold at most 33 blocks at a delay of 2 ms.
    for (delay_ms, expected_counts) in [(2, 27..34), (6, 8..12)] {
        network.links.iter_mut().for_each(|link| link.extra_delay = Duration::from_millis(delay_ms));
        for sequence in sequences.by_ref().take(3) {
            network.submit_and_run(LEADER, network.create_submission(CLIENTS[0], sequence, 8));
        }
        assert_eq!(commit_votes.try_iter().count(), 3);
        for sequence in sequences.by_ref().take(100) {
            network.submit_at(LEADER, network.create_submission(CLIENTS[0], sequence, 8));
            network.run_for(Duration::from_millis(2));
        }
        let block_count = commit_votes.try_iter().count();
        assert!(expected_counts.contains(&block_count), "{block_count} blocks at a delay of {delay_ms} ms");
        network.run_until_idle();
        commit_votes.try_iter().for_each(drop);
    }
    network.check_logs();
}

#[test]
fn keep_watermark_at_time_of_block_until_it_commits() {
    let list_watermarks = |network: &Network| {
        VALIDATORS.map(|id| {
            network.ledgers[&id].get_block_times().compute_watermark(&Limits::default(), network.get_mission_time())
        })
    };
    let mut network = Network::start(1);
    network.advance_time(60_000);
    network.filter = Box::new(|_, _, message| match &message {
        Message::Consensus(orbital_bft::Message::Vote { vote, .. }) if vote.phase == Phase::Commit => None,
        _ => Some(message),
    });
    network.submit_at(LEADER, network.create_submission(CLIENTS[0], 0, 8));
    network.advance_time(120_000);
    assert_eq!(network.get_status(LEADER).size, 0);
    let watermarks = list_watermarks(&network);
    network.filter = Box::new(|_, _, message| Some(message));
    network.run_until_idle();
    let block_time = network.ledgers[&LEADER].get_block_times().last_committed;
    assert!(network.get_mission_time().get_ms_since(block_time) > 100_000);
    assert_eq!(watermarks, [block_time; 7]);
    assert_eq!(list_watermarks(&network), [MissionTime(network.get_mission_time().0 - 30_000); 7]);
}

#[test]
fn keep_watermark_at_time_of_committed_block_until_it_has_a_receipt() {
    let get_watermark = |network: &Network| {
        network.ledgers[&LEADER].get_block_times().compute_watermark(&Limits::default(), network.get_mission_time())
    };
    let mut network = Network::start(1);
    network.advance_time(60_000);
    network.filter = Box::new(|_, _, message| (!matches!(message, Message::Share(_))).then_some(message));
    let block_times = [0, 1].map(|sequence| {
        network.submit_at(LEADER, network.create_submission(CLIENTS[0], sequence, 8));
        network.advance_time(60_000);
        network.ledgers[&LEADER].get_block_times().last_committed
    });
    assert!(block_times[0] < block_times[1]);
    assert_eq!(get_watermark(&network), block_times[0]);
    network.filter = Box::new(|_, _, message| Some(message));
    network.advance_time(60_000);
    assert_eq!(get_watermark(&network), MissionTime(network.get_mission_time().0 - 30_000));
}
