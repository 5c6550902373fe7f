//! An honest validator that meets the other branch of a forked center. Two networks with the same keys are the branches.

use crate::network::*;
use orbital_fixtures::MemoryLog;
use orbital_ledger::*;
use orbital_merkle::SourceError;
use orbital_protocol::*;
use orbital_transfer::RecordSource;
use std::time::Duration;

const HONEST: ValidatorId = ValidatorId(7);

/// Returns two branches of size 2: the first has one block, and the second has two blocks of `client` and lacks `HONEST`.
fn create_branches(client: PrincipalId) -> (Network, Network) {
    let mut first = Network::start(1);
    let mut second = Network::start(2);
    let entries = vec![Entry::OperatorAction { bytes: vec![2; 8] }; 2];
    assert!(is_committed(&first.submit_and_run(HONEST, first.sign_submission(CLIENTS[0], 0, entries))));
    second.stop_validator(HONEST);
    for sequence in 0..2 {
        assert!(is_committed(&second.submit_and_run(ValidatorId(2), second.create_submission(client, sequence, 8))));
    }
    // `HONEST` sees no conflicting receipt, and must skip the first two blocks.
    second.filter = Box::new(|_, recipient, message| match message {
        Message::Receipt(_) if recipient == HONEST => None,
        Message::Consensus(orbital_bft::Message::Report(mut report)) if recipient == HONEST => {
            report.pruned_height = 2;
            Some(Message::Consensus(orbital_bft::Message::Report(report)))
        }
        message => Some(message),
    });
    second.now = second.now.max(first.now);
    (first, second)
}

/// Lets `HONEST` fetch the first two blocks too. It still sees no conflicting receipt.
fn serve_all_blocks(network: &mut Network) {
    network.filter = Box::new(|_, recipient, message| {
        (recipient != HONEST || !matches!(message, Message::Receipt(_))).then_some(message)
    });
}

/// Connects `HONEST` to the other validators of `network`, which then commit submission `sequence` of `client`.
fn extend_branch(network: &mut Network, client: PrincipalId, sequence: u64) {
    for peer in VALIDATORS.into_iter().filter(|peer| *peer != HONEST) {
        for is_connected in [false, true] {
            network.update_ledger(peer, |ledger| ledger.set_peer_connected(HONEST, is_connected));
            network.update_ledger(HONEST, |ledger| ledger.set_peer_connected(peer, is_connected));
        }
    }
    network.run_for(Duration::from_secs(5));
    network.submit_at(ValidatorId(2), network.create_submission(client, sequence, 8));
    network.run_for(Duration::from_secs(5));
    assert_eq!(network.get_status(ValidatorId(2)).size, 3);
}

#[test]
fn append_no_block_of_other_branch_whose_position_fits() {
    let (mut first, mut second) = create_branches(CLIENTS[1]);
    // The third block of the second branch is valid after either branch.
    second.ledgers.insert(HONEST, first.ledgers.remove(&HONEST).unwrap());
    second.disks.insert(HONEST, first.disks.remove(&HONEST).unwrap());
    extend_branch(&mut second, CLIENTS[2], 0);
    assert_eq!(second.get_status(HONEST).size, 2);
}

#[test]
#[should_panic(expected = "DivergentBlock")]
fn report_divergence_if_sequence_number_of_other_branch_does_not_fit() {
    let (first, mut second) = create_branches(CLIENTS[0]);
    serve_all_blocks(&mut second);
    // Without its write-ahead log, the validator does not know which blocks its entries came from.
    second.disks.insert(HONEST, Disk::from_log(first.ledgers[&HONEST].get_log().clone()));
    second.start_validator(HONEST);
    extend_branch(&mut second, CLIENTS[0], 2);
}

#[test]
fn sign_no_checkpoint_of_other_branch_after_power_loss() {
    let (mut first, mut second) = create_branches(CLIENTS[1]);
    let get_checkpoint = |network: &Network| Checkpoint::read(network.ledgers[&HONEST].get_log(), LOG, 2).ok();
    let signed_checkpoint = get_checkpoint(&first);
    first.stop_validator(HONEST);
    second.disks.insert(HONEST, first.disks.remove(&HONEST).unwrap());
    second.start_validator(HONEST);
    extend_branch(&mut second, CLIENTS[2], 0);
    assert_eq!(get_checkpoint(&second), Some(signed_checkpoint.unwrap()));
}

#[test]
fn append_no_block_of_other_branch_without_write_ahead_log() {
    let (first, mut second) = create_branches(CLIENTS[1]);
    second.disks.insert(HONEST, Disk::from_log(first.ledgers[&HONEST].get_log().clone()));
    second.start_validator(HONEST);
    extend_branch(&mut second, CLIENTS[2], 0);
    assert_eq!(second.get_status(HONEST).size, 2);
}

#[test]
fn append_no_block_of_other_branch_after_fetching_its_earlier_blocks() {
    let (first, mut second) = create_branches(CLIENTS[1]);
    serve_all_blocks(&mut second);
    second.failures = Some(Vec::new());
    second.disks.insert(HONEST, Disk::from_log(first.ledgers[&HONEST].get_log().clone()));
    second.start_validator(HONEST);
    extend_branch(&mut second, CLIENTS[2], 0);
    assert!(matches!(second.failures.as_deref().unwrap(), [(HONEST, LedgerError::DivergentBlock { .. })]));
    assert_eq!(second.disks[&HONEST].log.get_size(), 2);
}

/// A commit is durable before its block is compared, so a restart finds it within the log.
#[test]
fn append_no_block_of_other_branch_after_replaying_its_earlier_blocks() {
    let (first, mut second) = create_branches(CLIENTS[1]);
    serve_all_blocks(&mut second);
    second.start_validator(HONEST);
    second.run_for(Duration::from_secs(5));
    assert_eq!(second.get_status(HONEST).size, 2);
    second.stop_validator(HONEST);
    second.failures = Some(Vec::new());
    second.disks.get_mut(&HONEST).unwrap().log = first.ledgers[&HONEST].get_log().clone();
    second.start_validator(HONEST);
    extend_branch(&mut second, CLIENTS[2], 0);
    assert!(matches!(second.failures.as_deref().unwrap(), [(HONEST, LedgerError::DivergentBlock { .. })]));
    assert_eq!(second.disks[&HONEST].log.get_size(), 2);
}

#[test]
fn append_no_block_of_other_branch_whose_sequence_number_does_not_fit() {
    let (first, mut second) = create_branches(CLIENTS[0]);
    second.disks.insert(HONEST, Disk::from_log(first.ledgers[&HONEST].get_log().clone()));
    second.start_validator(HONEST);
    extend_branch(&mut second, CLIENTS[0], 2);
    assert_eq!(second.get_status(HONEST).size, 2);
}

/// A log whose entries are all released, so that only its last root can be read.
struct ReleasedLog(MemoryLog);

impl LedgerLog for ReleasedLog {
    fn get_view(&self) -> &dyn LogView {
        &self.0
    }

    fn is_archived(&self, _size: u64) -> bool {
        true
    }

    fn get_last_time(&self) -> MissionTime {
        self.0.get_last_time()
    }

    fn get_next_sequence(&self, client: PrincipalId) -> u64 {
        LedgerLog::get_next_sequence(&self.0, client)
    }

    fn get_last_stream(&self, client: PrincipalId) -> SubmissionStream {
        self.0.get_last_stream(client)
    }

    fn append_batch(
        &mut self,
        time: MissionTime,
        submissions: &[SharedSubmission],
    ) -> Result<AppendedBatch, SourceError> {
        self.0.append_batch(time, submissions)
    }

    fn append_records(&mut self, _: &[orbital_transfer::LogRecord]) -> Result<Option<AppendedBatch>, SourceError> {
        unreachable!("a replay appends only blocks")
    }
}

/// Replays the second branch, with a third block of `last_client`, onto the released entries of the first.
/// The write-ahead log lacks the first `omitted_count` blocks and, as that of an earlier release does, their frontier.
fn replay_onto_released_entries(
    client: PrincipalId,
    last_client: PrincipalId,
    sequence: u64,
    omitted_count: u64,
) -> Result<(), LedgerError> {
    let (first, mut second) = create_branches(client);
    assert!(is_committed(&second.submit_and_run(ValidatorId(2), second.create_submission(last_client, sequence, 8))));
    let mut log = ReleasedLog(first.ledgers[&HONEST].get_log().clone());
    let mut records = second.disks[&ValidatorId(2)].wal.clone();
    records.retain(|record| !matches!(record, WalRecord::Block(block) if block.parent.height < omitted_count));
    records.retain(|record| omitted_count == 0 || !matches!(record, WalRecord::Application(_)));
    replay_committed_blocks(&mut log, &records, true, drop)
}

#[test]
fn report_divergence_after_released_entries_if_sequence_number_does_not_fit() {
    let result = replay_onto_released_entries(CLIENTS[0], CLIENTS[0], 2, 2);
    assert!(matches!(result, Err(LedgerError::DivergentBlock { height: 3, size: 2 })), "{result:?}");
    let result = replay_onto_released_entries(CLIENTS[0], CLIENTS[0], 2, 0);
    assert!(matches!(result, Err(LedgerError::DivergentBlock { height: 2, size: 2 })), "{result:?}");
}

#[test]
fn append_no_block_of_branch_that_differs_only_in_released_entries() {
    assert!(
        replay_onto_released_entries(CLIENTS[1], CLIENTS[2], 0, 0).is_err(),
        "appended a block of the other branch"
    );
}

/// The write-ahead log of an earlier release holds no hash of the entries before its first block.
#[test]
fn append_no_block_of_branch_that_differs_only_before_the_write_ahead_log_of_an_earlier_release() {
    assert!(
        replay_onto_released_entries(CLIENTS[1], CLIENTS[2], 0, 2).is_err(),
        "appended a block of the other branch"
    );
}

/// The input differs from that of the previous test only in hashes of omitted blocks, and the root knows no fork.
#[test]
fn append_block_of_own_branch_from_the_write_ahead_log_of_an_earlier_release() {
    let (_, mut network) = create_branches(CLIENTS[1]);
    let mut log = ReleasedLog(network.ledgers[&ValidatorId(2)].get_log().clone());
    assert!(is_committed(&network.submit_and_run(ValidatorId(2), network.create_submission(CLIENTS[2], 0, 8))));
    let mut records = network.disks[&ValidatorId(2)].wal.clone();
    records.retain(|record| match record {
        WalRecord::Block(block) => block.parent.height >= 2,
        record => !matches!(record, WalRecord::Application(_)),
    });
    replay_committed_blocks(&mut log, &records, false, drop).unwrap();
    assert_eq!(log.0.get_size(), 3);
}

#[test]
fn append_no_block_of_branch_that_differs_only_before_the_write_ahead_log() {
    let mut network = Network::start(1);
    let mut records = Vec::new();
    let mut replaced_count = 0;
    for sequence in 0..3 {
        assert!(is_committed(&network.submit_and_run(HONEST, network.create_submission(CLIENTS[0], sequence, 8))));
        if sequence == 0 {
            records = network.ledgers[&HONEST].create_wal_snapshot();
            replaced_count = network.disks[&HONEST].wal.len();
        }
    }
    records.extend_from_slice(&network.disks[&HONEST].wal[replaced_count..]);
    for is_other_branch in [false, true] {
        let mut held = network.ledgers[&HONEST].get_log().read_chunk_records(0, usize::MAX).unwrap();
        if is_other_branch {
            held[0].signed.submission.entries[0] = Entry::OperatorAction { bytes: vec![1] };
        }
        let mut log = MemoryLog::default();
        log.append_records(&held[..2]).unwrap().unwrap();
        assert_eq!(replay_committed_blocks(&mut ReleasedLog(log), &records, false, drop).is_err(), is_other_branch);
    }
}
