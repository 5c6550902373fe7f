//! The completeness check and the signatures of outcome chains.

use orbital_fixtures::{TestFleet, create_stand_in_signer};
use orbital_protocol::{UnprovenCause::*, codec::Statement, *};

const SATELLITE: NodeId = NodeId(1);
const HEARTBEAT: ChainEvent = ChainEvent::Heartbeat { oldest_incarnation: 0, oldest_sequence: 0 };

/// Appends one link per element of `times`, of which the first starts `boot`.
fn append_boot(chain: &[ChainLink], boot: u8, is_disk_current: bool, times: &[u64]) -> Vec<ChainLink> {
    let mut chain = chain.to_vec();
    for (index, time) in times.iter().enumerate() {
        chain.push(ChainLink {
            satellite: SATELLITE,
            incarnation: 0,
            boot: BootId([boot; 16]),
            sequence: chain.len() as u64,
            previous: chain.last().map(Statement::compute_hash).unwrap_or_default(),
            final_count: 0,
            time: MissionTime(*time),
            event: if index == 0 {
                ChainEvent::Start { is_disk_current, disk_time: MissionTime::ZERO }
            } else {
                HEARTBEAT
            },
        });
    }
    chain
}

fn create_head(last: &ChainLink, time: u64) -> ChainHead {
    let ChainLink { satellite, incarnation, boot, sequence, .. } = *last;
    let hash = last.compute_hash();
    let time = MissionTime(time);
    ChainHead { satellite, incarnation, boot, link_count: sequence + 1, hash, final_count: 0, time }
}

/// Checks the period from 15 to 95.
fn check_links<'a>(links: impl IntoIterator<Item = &'a ChainLink>, heads: &[ChainHead]) -> ChainReport {
    let points = links.into_iter().map(ChainPoint::from_link).chain(heads.iter().map(ChainPoint::from_head));
    check_chain(points, MissionTime(15)..=MissionTime(95))
}

fn list_periods(report: &ChainReport) -> Vec<(u64, u64, UnprovenCause)> {
    report.unproven_periods.iter().map(|period| (period.from.0, period.until.0, period.cause)).collect()
}

#[test]
fn accept_only_the_subset_with_every_link_and_the_head() {
    let chain = append_boot(&[], 1, false, &[10, 20, 30, 40, 50]);
    let head = create_head(&chain[4], 100);
    for subset in 0..64 {
        let links = chain.iter().filter(|link| subset >> link.sequence & 1 == 1);
        let report = check_links(links.clone().rev().chain(links), (subset >= 32).then_some(head).as_slice());
        assert_eq!(report.is_complete(), subset == 63, "subset {subset:06b}: {report:?}");
    }
}

#[test]
fn name_missing_links_before_a_link_and_before_the_head() {
    let chain = append_boot(&[], 1, false, &[10, 20, 30, 40, 50]);
    let report = check_links([&chain[0], &chain[3]], &[create_head(&chain[4], 90)]);
    let gaps: Vec<_> = report.gaps.iter().map(|gap| (gap.first_sequence, gap.last_sequence)).collect();
    assert_eq!(gaps, [(1, 2), (4, 4)]);
    assert_eq!(list_periods(&report), [(15, 40, Gap), (40, 90, Gap), (90, 95, AfterLastPoint)]);
}

#[test]
fn ignore_missing_links_outside_the_period() {
    let chain = append_boot(&[], 1, false, &[1, 2, 10, 50, 100, 110, 120]);
    assert!(check_links(&chain[2..5], &[create_head(&chain[6], 130)]).is_complete());
}

#[test]
fn report_a_start_from_an_old_disk_whichever_links_survive() {
    let lost = append_boot(&[], 1, false, &[10, 20, 30, 40]);
    let restored = append_boot(&lost[..2], 2, false, &[60]);
    let head = create_head(&restored[2], 100);
    assert_eq!(list_periods(&check_links(&restored, &[head])), [(20, 60, Restart)]);
    for survivor in &lost[2..] {
        let report = check_links(restored.iter().chain([survivor]), &[head]);
        assert_eq!(Vec::from_iter(report.branches.iter().map(|branch| branch.sequence)), [2]);
    }
    assert_eq!(check_links(&restored, &[head, create_head(&lost[2], 35)]).branches.len(), 1);
}

#[test]
fn report_one_period_for_two_long_branches() {
    let lost = append_boot(&[], 1, false, &[10, 20, 30, 40, 50]);
    let restored = append_boot(&lost[..2], 2, false, &[60, 70, 80]);
    let report = check_links(lost.iter().chain(&restored), &[create_head(&restored[4], 100)]);
    let mut periods = list_periods(&report);
    periods.retain(|(_, _, cause)| *cause == Branch);
    assert!(matches!(periods[..], [(..=30, 80.., _)]), "{periods:?}");
}

#[test]
fn begin_the_period_of_a_restart_at_the_last_write_of_its_disk() {
    for (disk_time, expected_start) in [(0, 30), (55, 55), (60, 60), (61, 30)] {
        let mut chain = append_boot(&append_boot(&[], 1, true, &[20, 30]), 2, false, &[60]);
        chain[2].event = ChainEvent::Start { is_disk_current: false, disk_time: MissionTime(disk_time) };
        let report = check_links(&chain, &[create_head(&chain[2], 100)]);
        assert_eq!(list_periods(&report), [(expected_start, 60, Restart)], "disk_time {disk_time}");
    }
}

#[test]
fn accept_a_restart_with_a_monotonic_counter_unless_it_has_interrupted_a_command() {
    for (disk_time, expected) in [(35, vec![]), (0, vec![(30, 60, Restart)])] {
        let mut chain = append_boot(&append_boot(&[], 1, true, &[20, 30]), 2, true, &[60]);
        chain[2].event = ChainEvent::Start { is_disk_current: true, disk_time: MissionTime(disk_time) };
        let report = check_links(&chain, &[create_head(&chain[2], 100)]);
        assert_eq!((report.is_complete(), list_periods(&report)), (expected.is_empty(), expected));
    }
}

#[test]
fn report_the_period_between_two_incarnations() {
    let first = append_boot(&[], 1, false, &[10]).remove(0);
    let second = ChainLink { incarnation: 1, ..append_boot(&[], 2, true, &[70]).remove(0) };
    let report = check_links([&first, &second], &[create_head(&first, 40), create_head(&second, 100)]);
    assert_eq!((list_periods(&report), report.gaps), (vec![(40, 70, NewIncarnation)], vec![]));
}

#[test]
fn limit_the_time_of_a_head_to_that_of_its_leaf() {
    let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes());
    let chain = append_boot(&[], 1, false, &[10]);
    let signer = fleet.create_signer(KeyOwner::Satellite(SATELLITE));
    let signed = create_head(&chain[0], 1000).sign(&fleet.context, &*signer);
    let received = ReceivedChainHead { signed, received_at: MissionTime(49) };
    assert_eq!(received.get_clock_offset_ms(), 951);
    let leaf = TestFleet::create_leaf(MissionTime(50), Entry::ChainHead(Box::new(received)));
    let points = [ChainPoint::from_link(&chain[0]), ChainPoint::from_leaf(&leaf).unwrap().1];
    assert_eq!(list_periods(&check_chain(points, MissionTime(15)..=MissionTime(95))), [(50, 95, AfterLastPoint)]);
}

#[test]
fn verify_links_of_rekeyed_and_retired_satellites() {
    let fleet = TestFleet::create_stand_in(&FleetSpec::new(7, 1).with_witness_votes());
    let verifier = fleet.create_verifier();
    let verify_link = |satellite: u16, signer: u16| {
        let link = ChainLink { satellite: NodeId(satellite), ..append_boot(&[], 1, false, &[10]).remove(0) };
        link.sign(&fleet.context, &*fleet.create_signer(KeyOwner::Satellite(NodeId(signer)))).verify(&verifier)
    };
    let actions = vec![
        GovernanceAction::SetSatellite { id: NodeId(6), keys: create_stand_in_signer([6; 32]).get_node_keys() },
        GovernanceAction::RetireSatellite { id: NodeId(7) },
    ];
    let governance = fleet.sign_governance(0, actions);
    let apply_governance = |state: &mut RootState| state.apply_governance(&fleet.context, &governance).unwrap();
    verifier.verify_snapshot(&fleet.finalize_block(&fleet.genesis.create_snapshot(), apply_governance)).unwrap();
    assert_eq!(verify_link(5, 5), Ok(KeyStatus::Current));
    assert_eq!(verify_link(6, 6), Ok(KeyStatus::Replaced));
    assert_eq!(verify_link(7, 7), Ok(KeyStatus::Retired));
    assert_eq!(verify_link(5, 7), Err(ChainError::InvalidSignature(NodeId(5))));
    assert_eq!(verify_link(8, 7), Err(ChainError::UnknownSatellite(NodeId(8))));
}

#[test]
fn reject_a_link_with_the_outcome_of_another_satellite() {
    let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes());
    let command = Hash::default();
    let center = NodeId::FIRST_CENTER;
    let time = MissionTime::ZERO;
    let outcome = Outcome { command, center, satellite: NodeId(2), kind: OutcomeKind::Executed, time };
    let event = ChainEvent::Outcome { outcome, copy: None };
    let link = ChainLink { event, ..append_boot(&[], 1, false, &[10]).remove(0) };
    let signed = link.sign(&fleet.context, &*fleet.create_signer(KeyOwner::Satellite(SATELLITE)));
    let expected = ChainError::ForeignOutcome { signer: SATELLITE, satellite: NodeId(2) };
    assert_eq!(signed.verify(&fleet.create_verifier()), Err(expected));
}
