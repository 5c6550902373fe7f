//! What is fetched, and how soon.

use crate::network::{Role, *};
use orbital_fixtures::MemoryLog;
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use orbital_transfer::*;
use std::{sync::Arc, time::Duration};

const SETTLING_TIME: Duration = Duration::from_secs(60);

/// Grows the sources' log every 100 ms for a minute, and returns the largest age of an entry that was not mirrored.
fn measure_largest_lag(network: &mut Network) -> Duration {
    let mut log = MemoryLog::default();
    let mut largest_lag = Duration::ZERO;
    let step = Duration::from_millis(100);
    for _ in 0..600 {
        log = network.extend_log(&log, 1, 0);
        network.set_logs(1..=7, &log);
        network.run_for(step);
        let certified_size = network.receipt.as_ref().map_or(0, |receipt| receipt.checkpoint.size);
        let lag = step * ((log.get_size() - certified_size) / 4) as u32;
        assert!(
            network.replicator.compute_lag(network.now).is_none_or(|bound| lag <= bound),
            "the reported lag is below {lag:?}"
        );
        largest_lag = largest_lag.max(lag);
    }
    network.run_for(SETTLING_TIME);
    assert!(list_records(&network.local.log) == list_records(&log));
    largest_lag
}

#[test]
fn stay_within_five_seconds_of_a_growing_log_despite_two_faulty_sources() {
    type Fault = fn(LogResponse) -> Option<(Duration, LogResponse)>;
    const PROMPT: Duration = Duration::ZERO;
    let faults: [(&str, Fault); 8] = [
        ("none", |response| Some((PROMPT, response))),
        ("silent", |_| None),
        ("slow", |response| Some((Duration::from_millis(900), response))),
        ("stale receipts", |_| Some((PROMPT, LogResponse::Summary(LogSummary::default())))),
        ("withheld records", |response| matches!(response, LogResponse::Summary(_)).then_some((PROMPT, response))),
        ("overstated size", |response| match response {
            LogResponse::Summary(summary) => {
                Some((PROMPT, LogResponse::Summary(LogSummary { size: u64::MAX, ..summary })))
            }
            _ => None,
        }),
        ("forged receipts", |mut response| {
            if let LogResponse::Summary(LogSummary { receipt: Some(receipt), .. }) = &mut response {
                Arc::make_mut(receipt).signatures.truncate(2);
            }
            Some((PROMPT, response))
        }),
        ("altered times", |mut response| {
            if let LogResponse::Records(chunk) = &mut response {
                chunk.records.iter_mut().for_each(|record| record.time = record.time.add_ms(1));
            }
            Some((PROMPT, response))
        }),
    ];
    for (name, apply_fault) in faults {
        let mut network = Network::new(Role::Mirror);
        network.filter = Box::new(
            move |number, response| if number <= 2 { apply_fault(response) } else { Some((PROMPT, response)) },
        );
        let lag = measure_largest_lag(&mut network);
        println!("{name}: largest lag {lag:?}, {} requests", network.request_count);
        assert!(lag < Duration::from_secs(5), "{name}: {lag:?}");
    }
}

#[test]
fn ignore_a_branch_that_two_validators_certify_alone() {
    let mut network = Network::new(Role::Mirror);
    network.set_logs(1..=2, &network.extend_log(&MemoryLog::default(), 5, 0));
    network.filter = Box::new(|_, mut response| {
        if let LogResponse::Summary(LogSummary { receipt: Some(receipt), .. }) = &mut response {
            Arc::make_mut(receipt).signatures.truncate(2);
        }
        Some((Duration::ZERO, response))
    });
    network.run_for(SETTLING_TIME);
    assert_eq!((network.local.log.get_size(), &network.receipt), (0, &None));
    assert!(matches!(network.faults[0], (1, SourceFault::Certificate(_))), "{:?}", network.faults);
}

/// Returns the losing and the winning branch, which differ from index 40 on.
fn create_branches(network: &Network) -> [MemoryLog; 2] {
    let prefix = network.extend_log(&MemoryLog::default(), 10, 0);
    [network.extend_log(&prefix, 30, 1), network.extend_log(&prefix, 10, 2)]
}

#[test]
fn report_the_other_branch_and_follow_the_root_while_the_epoch_is_open() {
    let mut network = Network::new(Role::Mirror);
    let [loser, winner] = create_branches(&network);
    network.set_logs(1..=6, &loser);
    network.run_for(SETTLING_TIME);
    network.set_logs([7], &winner);
    network.run_for(SETTLING_TIME);
    assert_eq!(compute_checkpoint(&network.local.log), compute_checkpoint(&loser));
    assert_eq!(network.conflicting_receipts[0].checkpoint, compute_checkpoint(&winner));

    // The only holder of the winner proves the difference and then withholds the records. Validator 1 offers a part of
    // the losing branch that is shorter than the anchor.
    network.set_logs([1], &loser.copy_prefix(60));
    network.filter = Box::new(|number, response| {
        (number != 7 || !matches!(response, LogResponse::Records(_))).then_some((Duration::ZERO, response))
    });
    network.finalize_log(&winner);
    network.run_for(SETTLING_TIME);
    assert_eq!((&network.fork_indexes[..], network.local.log.get_size()), (&[40][..], 36));

    network.filter = Box::new(|_, response| Some((Duration::ZERO, response)));
    network.run_for(SETTLING_TIME);
    assert_eq!(network.fork_indexes, [40]);
    assert_eq!(network.receipt.unwrap().checkpoint, compute_checkpoint(&winner));
}

#[test]
fn keep_a_member_on_its_branch_until_the_root_closes_the_epoch() {
    let mut network = Network::new(Role::Member);
    let [loser, winner] = create_branches(&network);
    network.local.log = loser;
    network.set_logs(1..=6, &winner);
    network.finalize_log(&winner);
    network.run_for(SETTLING_TIME);
    assert_eq!((network.request_count, network.replicator.get_deadline()), (0, None));

    network.finalize_action(GovernanceAction::CloseEpoch { log: LOG });
    assert!(!network.replicator.is_settled());
    network.run_for(SETTLING_TIME);
    assert_eq!(network.fork_indexes, [40]);
    assert!(network.replicator.is_settled() && list_records(&network.local.log) == list_records(&winner));
}

#[test]
fn leave_a_losing_branch_whose_damaged_span_no_source_has() {
    let mut network = Network::new(Role::Member);
    let [winner, loser] = create_branches(&network);
    network.replicator.handle_damage(network.now, CompactRange::default(), compute_checkpoint(&loser));
    network.local.log = loser;
    network.set_logs(1..=6, &winner);
    network.finalize_log(&winner);
    network.finalize_action(GovernanceAction::CloseEpoch { log: LOG });
    network.run_for(SETTLING_TIME);
    assert!(list_records(&network.local.log) == list_records(&winner));
    network.faults.clear();
    network.run_for(SETTLING_TIME);
    assert!(network.faults.is_empty(), "{:?}", network.faults);
}

#[test]
fn fetch_a_partly_lost_epoch_with_the_head_that_proves_it() {
    let mut network = Network::new(Role::Successor);
    let anchored = network.extend_log(&MemoryLog::default(), LONG_SUBMISSION_COUNT, 0);
    let restored = network.extend_log(&anchored, 3, 0);
    network.finalize_log(&anchored);
    let older_head = Arc::new(network.head.clone());
    network.finalize_log(&network.extend_log(&restored, 3, 0));
    network.finalize_action(GovernanceAction::CloseEpoch { log: LOG });
    // Validator 1 offers a head that the root never signed.
    let mut forged_head = network.fleet.finalize_log(&older_head, &restored, LOG);
    forged_head.head.certificate.clone_from(&older_head.head.certificate);
    network.sources.insert(1, Replica { log: restored.clone(), matching_head: Some(Arc::new(forged_head)) });
    network.sources.insert(4, Replica { log: restored.clone(), matching_head: Some(older_head.clone()) });
    network.run_for(SETTLING_TIME);
    assert!(list_records(&network.local.log) == list_records(&restored));
    assert!(network.local.matching_head == Some(older_head));
    assert!(network.replicator.is_settled() && !network.replicator.holds_anchor());
    assert_eq!(network.receipt.unwrap().checkpoint, compute_checkpoint(&restored));
}

#[test]
fn report_a_growing_lag_while_only_two_sources_answer() {
    let mut network = Network::new(Role::Mirror);
    network.run_for(SETTLING_TIME);
    assert!(network.replicator.compute_lag(network.now).unwrap() < Duration::from_secs(1));
    network.sources.retain(|number, _| *number <= 2);
    network.run_for(SETTLING_TIME);
    assert!(network.replicator.compute_lag(network.now).unwrap() >= SETTLING_TIME);
}

#[test]
fn report_no_lag_bound_until_a_restarted_mirror_has_caught_up() {
    let mut network = Network::new(Role::Mirror);
    network.set_logs(1..=7, &network.extend_log(&MemoryLog::default(), LONG_SUBMISSION_COUNT, 0));
    network.filter = Box::new(|_, response| Some((Duration::from_secs(2), response)));
    network.run_for(Duration::from_secs(5));
    assert_eq!(network.replicator.compute_lag(network.now), None);
    network.run_for(SETTLING_TIME);
    assert!(network.replicator.compute_lag(network.now).unwrap() < Duration::from_secs(5));
}
