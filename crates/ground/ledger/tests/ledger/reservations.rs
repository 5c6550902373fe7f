//! A command that competes for sequence numbers with a busy process of the same key.

use crate::network::*;
use orbital_ledger::{Outcome, *};
use orbital_protocol::*;

const OPERATOR: PrincipalId = FleetSpec::FIRST_OPERATOR;
const BUSY_VALIDATOR: ValidatorId = ValidatorId(2);
const COMMAND_VALIDATOR: ValidatorId = ValidatorId(5);

/// `number` distinguishes the entries.
fn create_urgent_submission(network: &Network, sequence: u64, number: u64) -> SharedSubmission {
    let operation = SignedGovernance::create_unsigned(GovernanceOperation { sequence: number, actions: Vec::new() });
    network.sign_submission(OPERATOR, sequence, vec![Entry::Governance(Box::new(operation))])
}

fn get_next_sequence(network: &Network) -> u64 {
    network.ledgers[&BUSY_VALIDATOR].get_log().get_next_sequence(OPERATOR)
}

/// Runs a process that signs its next submission as soon as it has a reply. Returns the other replies.
fn run_busy_process(network: &mut Network, duration_ms: u64) -> Vec<Outcome> {
    let mut outcomes = Vec::new();
    for _ in 0..duration_ms {
        network.advance_time(1);
        for reply in std::mem::take(&mut network.replies) {
            match reply.address {
                BUSY_VALIDATOR => {
                    let sequence = get_next_sequence(network);
                    let submission = match reply.submission.submission.entries[0] {
                        Entry::Governance(_) if is_committed(&reply.outcome) => {
                            create_urgent_submission(network, sequence, sequence + 1)
                        }
                        _ => network.sign_submission(OPERATOR, sequence, reply.submission.submission.entries.clone()),
                    };
                    network.submit_at(BUSY_VALIDATOR, submission);
                }
                _ => outcomes.push(reply.outcome),
            }
        }
    }
    outcomes
}

fn start_busy_center(logs_commands: bool) -> Network {
    let mut network = Network::start(1);
    let first = if logs_commands {
        create_urgent_submission(&network, 0, 1)
    } else {
        network.create_submission(OPERATOR, 0, 8)
    };
    network.submit_at(BUSY_VALIDATOR, first);
    run_busy_process(&mut network, 100);
    network
}

/// Submits a command whose signer needs 50 ms from learning the sequence number to sending it.
fn submit_slowly(network: &mut Network) -> (SharedSubmission, Outcome) {
    let submission = create_urgent_submission(network, get_next_sequence(network), 0);
    run_busy_process(network, 50);
    network.submit_at(COMMAND_VALIDATOR, submission.clone());
    (submission, run_busy_process(network, 50).remove(0))
}

#[test]
fn commit_command_beside_busy_process_at_second_attempt() {
    check_second_attempt(false);
}

#[test]
fn commit_command_beside_process_that_logs_commands() {
    check_second_attempt(true);
}

fn check_second_attempt(logs_commands: bool) {
    let mut network = start_busy_center(logs_commands);
    assert!(matches!(submit_slowly(&mut network).1, Outcome::SequenceUsed { .. }));
    assert!(is_committed(&submit_slowly(&mut network).1));

    let sequence = get_next_sequence(&network);
    run_busy_process(&mut network, 100);
    assert!(get_next_sequence(&network) > sequence + 5, "the busy process did not resume");
    assert_eq!(network.get_status(BUSY_VALIDATOR).view, 1);
}

#[test]
fn hold_busy_process_once_for_each_lost_command_and_never_for_replay() {
    let mut network = start_busy_center(false);
    let (lost, _) = submit_slowly(&mut network);
    let sequence = get_next_sequence(&network);
    run_busy_process(&mut network, 2_000);
    assert!(get_next_sequence(&network) > sequence, "the reservation did not end");

    submit_slowly(&mut network);
    let (committed, outcome) = submit_slowly(&mut network);
    assert!(is_committed(&outcome));
    let mut forged = SignedSubmission::clone(&create_urgent_submission(&network, committed.get_sequence() + 1, 7));
    forged.signature.0[0] ^= 1;
    let replays = Message::Forward(vec![lost, committed, SharedSubmission::new(forged)]);
    network.update_ledger(BUSY_VALIDATOR, |ledger| ledger.handle_message(ValidatorId(7), replays));
    let sequence = get_next_sequence(&network);
    run_busy_process(&mut network, 100);
    assert!(get_next_sequence(&network) > sequence + 5, "a replay has stopped the busy process");
}
