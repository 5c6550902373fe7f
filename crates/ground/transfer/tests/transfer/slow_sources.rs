//! Faulty sources whose every answer is valid.

use crate::network::{Role, *};
use orbital_fixtures::MemoryLog;
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use orbital_transfer::*;
use std::{cell::RefCell, ops::RangeInclusive, rc::Rc, time::Duration};

/// The time in which an honest source reads and sends a whole chunk, beyond the round trip.
const CHUNK_DELAY: Duration = Duration::from_millis(20);
/// Enough for a whole turn of every source.
const CHUNK_COUNT: u64 = 120;

#[derive(Clone, Copy)]
enum Answer {
    /// With the delay in milliseconds.
    WholeChunk(u64),
    OneRecord(u64),
    Silence,
}

/// Takes the number of earlier requests for records to the same source.
type Strategy = fn(u64) -> Answer;

const STRATEGIES: [(&str, Strategy); 8] = [
    ("short chunks", |_| Answer::OneRecord(0)),
    ("short chunks just before the deadline", |_| Answer::OneRecord(135)),
    ("whole chunks just before the deadline", |_| Answer::WholeChunk(125)),
    ("whole chunks just after the deadline", |_| Answer::WholeChunk(250)),
    ("silence", |_| Answer::Silence),
    ("gradual slowdown", |count| Answer::WholeChunk(count * 15)),
    ("prompt, then short", |count| if count < 5 { Answer::WholeChunk(0) } else { Answer::OneRecord(0) }),
    ("alternately prompt and late", |count| Answer::WholeChunk(count % 2 * 900)),
];

fn create_filter(log: Rc<RefCell<MemoryLog>>, faulty_numbers: &'static [u8], strategy: Strategy) -> ResponseFilter {
    let mut request_counts = [0; 8];
    Box::new(move |number, mut response| {
        let LogResponse::Records(chunk) = &mut response else { return Some((Duration::ZERO, response)) };
        if !faulty_numbers.contains(&number) {
            return Some((CHUNK_DELAY, response));
        }
        let answer = strategy(request_counts[usize::from(number)]);
        request_counts[usize::from(number)] += 1;
        let delay_ms = match answer {
            Answer::WholeChunk(delay_ms) => delay_ms,
            Answer::OneRecord(delay_ms) => {
                **chunk = chunk.request.read_limited_chunk(&*log.borrow(), 1).unwrap();
                delay_ms
            }
            Answer::Silence => return None,
        };
        Some((Duration::from_millis(delay_ms), response))
    })
}

/// Each chunk has four submissions.
fn create_long_log(chunk_count: u64) -> MemoryLog {
    let entries = vec![Entry::OperatorAction { bytes: vec![0; 4_000] }; 50];
    Network::new(Role::Mirror).append_submissions(&MemoryLog::default(), 4 * chunk_count, &entries)
}

#[derive(Clone, Copy, Debug)]
enum TransferKind {
    Mirror,
    MirrorOfRevokedClient,
    CatchUp,
    Repair,
    ForkResolution,
}

fn start_transfer(kind: TransferKind, log: &MemoryLog) -> Network {
    let is_mirror = matches!(kind, TransferKind::Mirror | TransferKind::MirrorOfRevokedClient);
    let mut network = Network::new(if is_mirror { Role::Mirror } else { Role::Member });
    network.set_logs(1..=7, log);
    match kind {
        TransferKind::Mirror => {}
        TransferKind::MirrorOfRevokedClient => {
            network.finalize_action(GovernanceAction::RevokePrincipal { id: CLIENT })
        }
        TransferKind::CatchUp => {
            network.replicator.handle_catch_up_target(network.now, 0, Some(compute_checkpoint(log)))
        }
        TransferKind::Repair => {
            network.replicator.handle_damage(network.now, CompactRange::default(), compute_checkpoint(log))
        }
        TransferKind::ForkResolution => {
            network.local.log = network.extend_log(&MemoryLog::default(), 10, 1);
            network.finalize_log(log);
            network.finalize_action(GovernanceAction::CloseEpoch { log: LOG });
        }
    }
    network
}

/// Returns the virtual time of the transfer.
fn finish_transfer(network: &mut Network, log: &MemoryLog) -> Duration {
    while network.local.log.get_size() < log.get_size() && network.repairs.is_empty() {
        network.run_for(Duration::from_millis(100));
        assert!(network.now < Duration::from_secs(600), "the transfer is starved");
    }
    network.now
}

fn assert_half_rate(kind: TransferKind, chunk_count: u64) {
    assert_half_rate_of_holders(kind, chunk_count, 1..=7);
}

/// Compares `honest_numbers` alone with the same sources while validators 1 and 2 hold the log and are faulty.
fn assert_half_rate_of_holders(kind: TransferKind, chunk_count: u64, honest_numbers: RangeInclusive<u8>) {
    let log = create_long_log(chunk_count);
    let measure_duration = |faulty_numbers: &'static [u8], strategy| {
        let mut network = start_transfer(kind, &log);
        network.sources.retain(|number, _| honest_numbers.contains(number) || faulty_numbers.contains(number));
        network.filter = create_filter(Rc::new(RefCell::new(log.clone())), faulty_numbers, strategy);
        finish_transfer(&mut network, &log)
    };
    let honest_duration = measure_duration(&[], STRATEGIES[0].1);
    for (name, strategy) in STRATEGIES {
        let rate = honest_duration.div_duration_f64(measure_duration(&[1, 2], strategy));
        println!("{kind:?}, {name}: {rate:.2} of the rate without faults, which takes {honest_duration:?}");
        assert!(rate >= 0.5, "{kind:?}, {name}: rate {rate:.2}");
    }
}

#[test]
fn mirror_at_half_rate_or_more_despite_two_slow_sources() {
    assert_half_rate(TransferKind::Mirror, CHUNK_COUNT);
}

#[test]
fn confirm_copies_at_half_rate_or_more_despite_two_slow_sources() {
    assert_half_rate(TransferKind::MirrorOfRevokedClient, CHUNK_COUNT / 3);
}

#[test]
fn catch_up_at_half_rate_or_more_despite_two_slow_sources() {
    assert_half_rate(TransferKind::CatchUp, CHUNK_COUNT);
}

#[test]
fn repair_at_half_rate_or_more_despite_two_slow_sources() {
    assert_half_rate(TransferKind::Repair, CHUNK_COUNT);
}

#[test]
fn resolve_a_fork_at_half_rate_or_more_despite_two_slow_sources() {
    assert_half_rate(TransferKind::ForkResolution, CHUNK_COUNT);
}

#[test]
fn fetch_at_half_rate_or_more_from_one_or_two_honest_holders() {
    for honest_numbers in [7..=7, 6..=7] {
        assert_half_rate_of_holders(TransferKind::Mirror, CHUNK_COUNT / 3, honest_numbers);
    }
}

#[test]
fn request_few_chunks_twice_on_a_slow_link() {
    let log = create_long_log(CHUNK_COUNT);
    let mut network = start_transfer(TransferKind::Mirror, &log);
    network.filter = Box::new(|_, response| {
        let delay_s = if matches!(response, LogResponse::Records(_)) { 3 } else { 0 };
        Some((Duration::from_secs(delay_s), response))
    });
    finish_transfer(&mut network, &log);
    println!("{} requests for {CHUNK_COUNT} chunks", network.chunk_request_count);
    assert!(network.chunk_request_count <= CHUNK_COUNT + 5);
}

/// The center logs one chunk per second for 60 s, as at 20,000 entries per second. The root finalizes the log, and 5 s
/// later the center is destroyed.
#[test]
fn lose_no_root_final_entry_despite_sources_with_short_chunks() {
    let entries = vec![Entry::OperatorAction { bytes: vec![0; 3_900] }; 4];
    for faulty_numbers in [&[][..], &[7], &[6, 7]] {
        let mut network = Network::new(Role::Mirror);
        let log = Rc::new(RefCell::new(MemoryLog::default()));
        network.filter = create_filter(Rc::clone(&log), faulty_numbers, |_| Answer::OneRecord(0));
        for _ in 0..60 {
            let extended = network.append_submissions(&log.borrow(), 50, &entries);
            network.set_logs(1..=7, &extended);
            log.replace(extended);
            network.run_for(Duration::from_secs(1));
        }
        network.finalize_log(&*log.borrow());
        network.run_for(Duration::from_secs(5));
        network.sources.clear();
        network.run_for(Duration::from_secs(60));
        assert_eq!(network.local.log.get_size(), log.borrow().get_size(), "faulty_numbers {faulty_numbers:?}");
    }
}
