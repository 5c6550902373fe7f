//! Operators confirm a held command only if nothing shows or could hide a run.

use orbital_fixtures::TestFleet;
use orbital_protocol::{codec::Statement, *};
use orbital_scenario::Operators;

const SATELLITE: NodeId = NodeId(1);
const HOUR_MS: u64 = 3_600_000;

fn create_order() -> CommandOrder {
    TestFleet::create_order(SATELLITE, BURN_APID, 1)
}

/// Returns one link per (boot, outcome). Without an outcome, the link starts its boot.
fn create_chain(events: &[(u8, Option<OutcomeKind>)]) -> Vec<ChainLink> {
    let mut chain = Vec::<ChainLink>::new();
    let command = create_order().compute_id();
    let time = MissionTime::ZERO;
    for &(boot, kind) in events {
        let event = kind.map_or(ChainEvent::Start { is_disk_current: false, disk_time: MissionTime::ZERO }, |kind| {
            ChainEvent::Outcome {
                outcome: Outcome { command, center: NodeId::FIRST_CENTER, satellite: SATELLITE, kind, time },
                copy: None,
            }
        });
        let sequence = chain.len() as u64;
        let previous = chain.last().map(Statement::compute_hash).unwrap_or_default();
        let satellite = SATELLITE;
        let boot = BootId([boot; 16]);
        chain.push(ChainLink { satellite, incarnation: 0, boot, sequence, previous, final_count: 0, time, event });
    }
    chain
}

fn create_operators<'a>(links: impl IntoIterator<Item = &'a ChainLink>) -> Operators {
    let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes());
    let mut operators = Operators::default();
    operators.record_order(0, create_order());
    for link in links {
        let signed = link.clone().sign(&fleet.context, &*fleet.create_signer(KeyOwner::Satellite(SATELLITE)));
        operators.record_leaf(&fleet.create_verifier(), &TestFleet::create_leaf(link.time, signed.into()));
    }
    operators
}

fn get_answer(operators: &mut Operators, hours: u64, has_run: bool) -> Option<CommandAction> {
    operators.answer_hold(MissionTime(hours * HOUR_MS), 0, |_| has_run).map(|order| order.action)
}

fn create_cancellation() -> Option<CommandAction> {
    Some(CommandAction::Cancel { order_hash: create_order().compute_hash() })
}

fn create_held_chain() -> Vec<ChainLink> {
    create_chain(&[(1, None), (2, None), (2, Some(OutcomeKind::Held))])
}

#[test]
fn confirm_newest_hold_and_repeat_only_after_interval() {
    let chain = create_chain(&[(1, None), (1, Some(OutcomeKind::Held)), (2, None), (2, Some(OutcomeKind::Held))]);
    let mut operators = create_operators(chain.iter().rev());
    let expected = Some(CommandAction::Confirm { order_hash: create_order().compute_hash(), boot: BootId([2; 16]) });
    assert_eq!([0, 11, 12].map(|hours| get_answer(&mut operators, hours, false)), [expected.clone(), None, expected]);
}

#[test]
fn ignore_hold_of_command_that_ledger_shows_as_run() {
    let lost_branch = create_chain(&[(1, None), (1, Some(OutcomeKind::Executed))]);
    assert_eq!(get_answer(&mut create_operators(lost_branch.iter().chain(&create_held_chain())), 0, false), None);
}

#[test]
fn cancel_hold_on_branch_or_if_telemetry_shows_run() {
    let lost_branch = create_chain(&[(1, None), (1, Some(OutcomeKind::Accepted))]);
    let chain = create_held_chain();
    assert_eq!(get_answer(&mut create_operators(lost_branch.iter().chain(&chain)), 0, false), create_cancellation());
    assert_eq!(get_answer(&mut create_operators(&chain), 0, true), create_cancellation());
}

#[test]
fn cancel_hold_behind_gap_after_timeout() {
    let mut operators = create_operators(create_held_chain().iter().filter(|link| link.sequence != 1));
    assert_eq!([0, 23, 24].map(|hours| get_answer(&mut operators, hours, false)), [None, None, create_cancellation()]);
}

#[test]
fn confirm_hold_that_is_signed_after_a_rejoin_from_an_old_disk() {
    let start = ChainLink { incarnation: 1, ..create_chain(&[(3, None)]).remove(0) };
    let held = create_chain(&[(3, None), (3, Some(OutcomeKind::Held))]).remove(1);
    let held = ChainLink { incarnation: 1, previous: start.compute_hash(), ..held };
    let mut operators = create_operators(create_held_chain().iter().chain([&start, &held]));
    let expected = CommandAction::Confirm { order_hash: create_order().compute_hash(), boot: BootId([3; 16]) };
    assert_eq!(get_answer(&mut operators, 0, false), Some(expected));
}
