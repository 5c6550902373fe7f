use super::model::*;
use orbital_faulty_disk::FaultyDisk;
use orbital_fixtures::{LogPeer, find_first_difference, request_chunk};
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use orbital_storage::EntryLog;
use orbital_transfer::*;
use rand::RngExt;

/// Returns a log that first differs from `original` at `fork_index`, and has at least `min_size` entries.
pub fn create_fork(original: &Model, fork_index: u64, min_size: u64) -> Model {
    let mut fork = original.clone();
    fork.records.retain(|record| record.first_index <= fork_index);
    let record = fork.records.last_mut().unwrap();
    let entry = Entry::OperatorAction { bytes: fork.random.random::<[u8; 8]>().to_vec() };
    record.signed.submission.entries[(fork_index - record.first_index) as usize] = entry;
    fork.grow_to_size(min_size);
    fork
}

pub fn fetch_branch(log: &mut EntryLog, peer: &mut impl LogPeer, winner: &Checkpoint) -> Result<(), TransferError> {
    while log.get_size() < winner.size {
        let chunk = request_chunk(peer, log.get_size(), winner.size)?;
        let expected = chunk.extend_frontier(log.get_frontier(), winner)?;
        log.append_records(&chunk.records, b"", |frontier| *frontier == expected).unwrap();
    }
    Ok(())
}

#[test]
fn resolve_repeated_forks_and_keep_losing_branches_readable() {
    for seed in 0..12 {
        let disk = FaultyDisk::new(seed);
        let mut active = Model::create_with_size(seed, 3000);
        let mut log = create_log(&disk, &active);
        let mut losers = Vec::new();
        for round in 0..3 {
            let size = active.get_size();
            let fork_index =
                [active.random.random_range(0..size), 0, size - 1, 256.min(size - 1)][(seed as usize * round) % 4];
            let min_size = active.random.random_range(300..5000);
            let winner = create_fork(&active, fork_index, min_size);
            let mut peer = create_peer(&winner);
            let checkpoint = winner.compute_checkpoint(winner.get_size());
            assert_eq!(find_first_difference(&log.get_reader(), &mut peer, &checkpoint).unwrap(), Some(fork_index));

            let old_reader = log.get_reader();
            log.detach_branch(fork_index).unwrap();
            fetch_branch(&mut log, &mut peer, &checkpoint).unwrap();
            active.assert_matches(&old_reader);
            winner.assert_matches(&log.get_reader());
            log.get_syncer().sync_log().unwrap();
            losers.push((fork_index, std::mem::replace(&mut active, winner)));
        }
        disk.cycle_power();
        let log = open_log(&disk);
        active.assert_matches(&log.get_reader());
        assert_eq!(log.get_orphaned_branches().len(), losers.len());
        for (branch, (fork_index, loser)) in log.get_orphaned_branches().iter().zip(losers) {
            assert_eq!(branch.fork_index, fork_index);
            loser.assert_matches(&branch.reader);
        }
    }
}

#[test]
fn find_no_difference_between_prefixes() {
    let long = Model::create_with_size(0, 2000);
    let mut short = long.clone();
    short.truncate_to_size(1000);
    for (local, remote) in [(&long, &short), (&short, &long), (&Model::new(0), &long)] {
        let checkpoint = remote.compute_checkpoint(remote.get_size());
        assert_eq!(find_first_difference(&create_peer(local).0, &mut create_peer(remote), &checkpoint).unwrap(), None);
    }
}

#[test]
fn fetch_winner_that_extends_last_common_submission() {
    let loser = Model::create_with_size(5, 1000);
    let mut winner = loser.clone();
    winner.records.truncate(4);
    let fork_index = winner.get_size();
    winner.records[3].signed.submission.entries.extend([Entry::Closing, Entry::Closing]);
    // The anchor ends inside that submission.
    let mut peer = create_peer(&winner);
    let checkpoint = winner.compute_checkpoint(fork_index + 1);
    let mut log = create_log(&FaultyDisk::new(0), &loser);
    assert_eq!(find_first_difference(&log.get_reader(), &mut peer, &checkpoint).unwrap(), Some(fork_index));
    log.detach_branch(fork_index).unwrap();
    fetch_branch(&mut log, &mut peer, &checkpoint).unwrap();
    winner.assert_matches(&log.get_reader());
}

/// Answers from a third branch, once `honest_count` requests have been answered from the winner.
struct LyingPeer {
    winner: HonestPeer,
    other: HonestPeer,
    honest_count: usize,
}

impl LogPeer for LyingPeer {
    fn send_request(&mut self, request: &LogRequest) -> LogResponse {
        let source = if self.honest_count > 0 { &mut self.winner } else { &mut self.other };
        self.honest_count = self.honest_count.saturating_sub(1);
        source.send_request(request)
    }
}

#[test]
fn reject_lying_peer_at_every_step() {
    let loser = Model::create_with_size(6, 5000);
    let winner = create_fork(&loser, 1234, 5000);
    let other = create_fork(&winner, 1233, 6000);
    let checkpoint = winner.compute_checkpoint(winner.get_size());
    let create_lying_peer =
        |honest_count| LyingPeer { winner: create_peer(&winner), other: create_peer(&other), honest_count };
    let mut log = create_log(&FaultyDisk::new(0), &loser);
    for honest_count in 0..4 {
        let result = find_first_difference(&log.get_reader(), &mut create_lying_peer(honest_count), &checkpoint);
        assert!(matches!(result, Err(TransferError::Source(SourceFault::TreeMismatch { .. }))), "{result:?}");
    }
    log.detach_branch(1233).unwrap();
    let size = log.get_size();
    for checkpoint in [checkpoint, winner.compute_checkpoint(1234)] {
        assert!(matches!(
            fetch_branch(&mut log, &mut create_lying_peer(0), &checkpoint),
            Err(TransferError::Source(SourceFault::TreeMismatch { .. }))
        ));
        assert!(log.get_size() <= 1233 && log.get_size() >= size);
    }
    fetch_branch(&mut log, &mut create_peer(&winner), &checkpoint).unwrap();
    winner.assert_matches(&log.get_reader());
}

#[test]
fn reject_chunk_with_truncated_last_submission() {
    // Its leaves are a true prefix of the winner, but the rest of the submission could never be appended.
    let winner = Model::create_with_size(11, 1000);
    let reader = create_peer(&winner).0;
    let checkpoint = winner.compute_checkpoint(winner.get_size());
    let last = winner.records.iter().position(|record| record.signed.submission.entries.len() > 1).unwrap();
    let mut records = winner.records[..=last].to_vec();
    records[last].signed.submission.entries.pop();
    let end_index = records[last].get_indexes().end;
    let request = ChunkRequest { from_index: 0, tree_size: checkpoint.size };
    for (successor, suffix_start) in [(None, end_index), (reader.read_leaf(end_index).ok(), end_index + 1)] {
        let suffix = CompactRange::read(&reader, suffix_start, checkpoint.size).unwrap();
        let chunk = RecordChunk { request, records: records.clone(), successor, suffix };
        let expected = SourceFault::TreeMismatch { tree_size: checkpoint.size };
        assert_eq!(chunk.extend_frontier(&CompactRange::default(), &checkpoint), Err(expected));
    }
}

#[test]
fn fetch_branch_in_several_chunks() {
    let winner = Model::create_with_size(12, 70_000);
    let mut log = open_log(&FaultyDisk::new(0));
    let checkpoint = winner.compute_checkpoint(winner.get_size());
    fetch_branch(&mut log, &mut create_peer(&winner), &checkpoint).unwrap();
    assert_eq!(log.get_reader().compute_checkpoint(), checkpoint);
}

#[test]
fn report_withheld_winner_as_unavailable() {
    let loser = Model::create_with_size(7, 1000);
    let checkpoint = create_fork(&loser, 500, 1000).compute_checkpoint(900);
    let result = find_first_difference(&create_peer(&loser).0, &mut create_peer(&Model::new(0)), &checkpoint);
    assert!(matches!(result, Err(TransferError::Source(SourceFault::Unavailable))));
}

#[test]
fn answer_out_of_range_requests_as_unavailable() {
    let mut peer = create_peer(&Model::create_with_size(8, 1000));
    for request in [
        LogRequest::Prefix { prefix_size: u64::MAX, tree_size: 1 },
        LogRequest::Prefix { prefix_size: 1, tree_size: u64::MAX },
        LogRequest::Nodes { level: 255, first_index: 0, count: 1 },
        LogRequest::Nodes { level: 63, first_index: u64::MAX - 1, count: u16::MAX },
        LogRequest::Records(ChunkRequest { from_index: 5, tree_size: 5 }),
        LogRequest::Records(ChunkRequest { from_index: 0, tree_size: u64::MAX }),
    ] {
        assert_eq!(peer.send_request(&request), LogResponse::Unavailable, "{request:?}");
    }
}

#[test]
fn detach_branch_atomically_under_power_loss() {
    let loser = Model::create_with_size(9, 2000);
    let mut prefix = loser.clone();
    prefix.truncate_to_size(1499);
    for seed in 0..48 {
        let disk = FaultyDisk::new(seed);
        let mut log = create_log(&disk, &loser);
        disk.schedule_power_loss(seed % 24);
        let is_acknowledged = log.detach_branch(1500).is_ok();
        disk.cycle_power();
        let log = open_log(&disk);
        match log.get_orphaned_branches() {
            [] if !is_acknowledged => loser.assert_matches(&log.get_reader()),
            [branch] => {
                loser.assert_matches(&branch.reader);
                prefix.assert_matches(&log.get_reader());
            }
            _ => panic!("seed {seed}: an acknowledged rollback was lost"),
        }
    }
}

#[test]
fn detach_branch_without_reading_or_rewriting_it() {
    let disk = FaultyDisk::new(0);
    let loser = Model::create_with_size(10, 60_000);
    let mut log = create_log(&disk, &loser);
    let transferred_bytes = disk.get_transferred_bytes();
    log.detach_branch(1000).unwrap();
    assert!(disk.get_transferred_bytes() - transferred_bytes < 200_000);
}
