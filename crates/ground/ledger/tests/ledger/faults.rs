//! Lost messages, power loss, lost disks, and peers that lie about shares.

use crate::network::*;
use orbital_ledger::{Outcome, *};
use orbital_protocol::*;
use rand::RngExt;
use std::{cell::Cell, rc::Rc, time::Duration};

/// Each client sends its oldest unacknowledged submissions to a random validator, over and over.
fn run_random_schedule(seed: u64, byte_counts: &[usize]) {
    const SUBMISSION_COUNT: u64 = 30;
    let mut network = Network::start(seed);
    network.loss = [0.0, 0.02, 0.2][seed as usize % 3];
    let get_next_sequence = |network: &Network, client| {
        let is_final = |reply: &&Reply<_>| !matches!(reply.outcome, Outcome::Rejected(_));
        let replies = network.replies.iter().filter(|reply| reply.submission.get_client() == client);
        replies.filter(is_final).map(|reply| reply.submission.get_sequence() + 1).max().unwrap_or(0)
    };
    let mut old_disk = Disk::default();
    for step in 0.. {
        assert!(step < 2_000, "seed {seed}: no progress");
        if CLIENTS.iter().all(|client| get_next_sequence(&network, *client) == SUBMISSION_COUNT) {
            break;
        }
        for client in CLIENTS {
            let id = VALIDATORS[network.random.random_range(0..7)];
            let first_sequence = get_next_sequence(&network, client);
            for sequence in first_sequence..SUBMISSION_COUNT.min(first_sequence + 3) {
                let byte_count = byte_counts[sequence as usize % byte_counts.len()];
                network.submit_at(id, network.create_submission(client, sequence, byte_count));
            }
        }
        let duration_ms = if step < 60 { network.random.random_range(0..20) } else { 200 };
        network.run_for(Duration::from_millis(duration_ms));
        // Only validators 6 and 7 ever lose a disk.
        let restarted = match network.random.random_range(0..30) {
            _ if step >= 60 => &[][..],
            0 => &VALIDATORS[..],
            1 | 2 => &VALIDATORS[5..],
            index @ 3..10 => &VALIDATORS[index - 3..=index - 3],
            _ => &[],
        };
        restarted.iter().for_each(|id| network.stop_validator(*id));
        if restarted.len() == 2 {
            network.disks.remove(&ValidatorId(6));
            old_disk = network.disks.insert(ValidatorId(7), old_disk).unwrap();
        }
        restarted.iter().for_each(|id| network.start_validator(*id));
    }
    network.loss = 0.0;
    network.run_until_idle();
    // One more block reaches the validators that lost every message about the last one.
    network.submit_at(ValidatorId(1), network.create_submission(FleetSpec::FIRST_OPERATOR, 0, 8));
    network.run_until_idle();
    network.check_logs();
    assert_eq!(network.get_status(ValidatorId(7)).size, 3 * SUBMISSION_COUNT + 1, "seed {seed}");
}

#[test]
fn lose_and_duplicate_nothing_under_random_faults() {
    let seed_count = std::env::var("ORBITAL_SEED_COUNT").map_or(60, |count| count.parse().unwrap());
    for byte_counts in [&[8][..], &[6_000, 6_000, 8, 40_000, 8]] {
        (0..seed_count).for_each(|seed| run_random_schedule(seed, byte_counts));
    }
}

#[test]
fn assemble_receipt_despite_two_validators_with_invalid_shares() {
    let mut network = Network::start(1);
    network.filter = Box::new(|sender, _, mut message| {
        if let (1 | 2, Message::Share(share)) = (sender.0, &mut message) {
            share.signature.0[0] ^= 1;
        }
        Some(message)
    });
    let Outcome::Committed { receipt, .. } =
        network.submit_and_run(ValidatorId(7), network.create_submission(CLIENTS[0], 0, 8))
    else {
        panic!("the submission was not committed");
    };
    assert_eq!(receipt.signatures.iter().map(|(id, _)| id.0).collect::<Vec<_>>(), [3, 4, 5, 6, 7]);
}

#[test]
fn sign_no_checkpoint_beyond_committed_log() {
    let mut network = Network::start(2);
    network.submit_and_run(ValidatorId(2), network.create_submission(CLIENTS[0], 0, 8));
    let signed_sizes = Rc::new(Cell::new(0));
    let largest_size = signed_sizes.clone();
    network.filter = Box::new(move |_, _, message| {
        if let Message::Share(share) = &message {
            largest_size.set(largest_size.get().max(share.size));
        }
        // The next block is proposed and never committed.
        Some(message).filter(|message| !matches!(message, Message::Consensus(orbital_bft::Message::Vote { .. })))
    });
    network.submit_at(ValidatorId(2), network.create_submission(CLIENTS[0], 1, 8));
    network.run_for(Duration::from_millis(20));
    for size in [1, 2] {
        network.update_ledger(ValidatorId(1), |ledger| {
            ledger.handle_message(ValidatorId(7), Message::ShareRequest { size })
        });
    }
    assert_eq!(signed_sizes.get(), 1);
}

/// Returns a center whose validator 7 is down and lacks more than the others retain as blocks.
fn start_center_with_long_log() -> Network {
    let mut network = Network::start(3);
    network.stop_validator(ValidatorId(7));
    for sequence in 0..150 {
        let entries = vec![Entry::OperatorAction { bytes: vec![1; 60_000] }; 4];
        network.submit_at(ValidatorId(1), network.sign_submission(CLIENTS[0], sequence, entries));
        network.run_for(Duration::from_millis(20));
    }
    network
}

#[test]
fn catch_up_when_own_vote_is_needed_for_any_receipt() {
    let mut network = start_center_with_long_log();
    VALIDATORS[..6].iter().for_each(|id| network.stop_validator(*id));
    VALIDATORS[2..].iter().for_each(|id| network.start_validator(*id));
    network.run_for(Duration::from_secs(10));
    network.submit_at(ValidatorId(7), network.create_submission(CLIENTS[1], 0, 8));
    network.run_for(Duration::from_secs(10));
    assert!(network.chunk_count > 0 && is_committed(&network.replies.last().unwrap().outcome));
    assert_eq!(network.get_status(ValidatorId(7)).size, 601);
    network.check_logs();
}
