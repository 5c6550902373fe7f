//! In a catalog with a share limit, a flood evicts only the oldest entries of its own principal.

use crate::ledger::{APPROVER, HOME, Ledger, OPERATOR};
use orbital_fixtures::TestFleet;
use orbital_history::{CommandCatalog, LoggedEntry};
use orbital_protocol::*;

#[test]
fn evict_only_oldest_orders_of_flooder() {
    let flooder = FleetSpec::FIRST_OPERATOR;
    let other_operator = FleetSpec::SECOND_OPERATOR;
    let log = TestFleet::LOG;
    let add_order = |catalog: &mut CommandCatalog, index, client, order| {
        let entry = Entry::Command(Box::new(SignedCommand::create_unsigned(order)));
        let leaf = Leaf { client, ..TestFleet::create_leaf(MissionTime(index), entry) };
        catalog.add_entry(LoggedEntry {
            location: EntryLocation { log, index },
            status: EntryStatus::GroundFinal,
            leaf,
        });
    };
    let mut catalog = CommandCatalog::with_share_limit(20_000);
    let burn = TestFleet::create_order(NodeId(1), BURN_APID, 0);
    // Reading an entry again takes no further part of the share.
    (0..100).for_each(|_| add_order(&mut catalog, 0, other_operator, burn.clone()));
    assert!(catalog.get_evictions().is_empty());
    for nonce in 1..=200 {
        add_order(&mut catalog, nonce.into(), flooder, burn.create_cancellation([nonce; 16]));
    }
    let count_entries = |order: &CommandOrder| catalog.list_entries(&order.compute_id()).count();
    assert_eq!(count_entries(&burn), 1);
    assert_eq!([1, 200].map(|nonce| count_entries(&burn.create_cancellation([nonce; 16]))), [0, 1]);
    assert!((5..=10).contains(&catalog.list_requests(&burn.compute_id()).count()));
    assert_eq!(catalog.get_evictions()[&log].principals, [flooder].into());
}

const GATEWAY: PrincipalId = PrincipalId(900);

/// Logs an order as `author` and its outcome, at both centers, as `GATEWAY`.
fn log_executed_command(ledger: &mut Ledger, author: PrincipalId) -> CommandId {
    let order = ledger.create_order(HOUSEKEEPING_APID);
    let first_index = ledger.entries.len();
    ledger.log_order(HOME, &order, &[author]);
    ledger.log_outcome(&order, OutcomeKind::Executed);
    for (entry, client) in ledger.entries[first_index..].iter_mut().zip([author, GATEWAY, GATEWAY]) {
        entry.leaf.client = client;
    }
    order.compute_id()
}

#[test]
fn evict_outcomes_with_their_order_and_keep_those_of_other_operators() {
    let mut ledger = Ledger::new();
    let other_command = log_executed_command(&mut ledger, APPROVER);
    // The outcomes are read before their order.
    ledger.entries.reverse();
    let flood: Vec<_> = (0..200).map(|_| log_executed_command(&mut ledger, OPERATOR)).collect();
    let mut catalog = CommandCatalog::with_share_limit(20_000);
    ledger.entries.into_iter().for_each(|entry| catalog.add_entry(entry));
    assert_eq!(catalog.list_entries(&other_command).count(), 3);
    let mut entry_counts: Vec<_> = flood.iter().map(|command| catalog.list_entries(command).count()).collect();
    assert!(entry_counts.iter().sum::<usize>() <= 30);
    entry_counts.dedup();
    assert_eq!(entry_counts, [0, 3]);
}

#[test]
fn bound_outcomes_that_a_gateway_invents() {
    let mut ledger = Ledger::new();
    let command = log_executed_command(&mut ledger, OPERATOR);
    let invented = ledger.create_order(HOUSEKEEPING_APID);
    (0..500).for_each(|_| ledger.log_outcome(&invented, OutcomeKind::Executed));
    ledger.entries[1..].iter_mut().for_each(|entry| entry.leaf.client = GATEWAY);
    let mut catalog = CommandCatalog::with_share_limit(20_000);
    ledger.entries.into_iter().for_each(|entry| catalog.add_entry(entry));
    assert_eq!(catalog.list_entries(&command).count(), 3);
    assert!(catalog.list_entries(&invented.compute_id()).count() < 100);
    assert!(catalog.get_evictions()[&HOME].principals.contains(&GATEWAY));
}

#[test]
fn name_center_as_unread_only_for_commands_that_are_not_newer_than_an_evicted_entry() {
    let mut ledger = Ledger::new();
    let log_burn = |ledger: &mut Ledger| {
        let burn = ledger.create_order(BURN_APID);
        ledger.log_order(HOME, &burn, &[APPROVER]);
        ledger.entries.last_mut().unwrap().leaf.client = APPROVER;
        burn.compute_id()
    };
    let old_burn = log_burn(&mut ledger);
    for _ in 0..50 {
        log_executed_command(&mut ledger, OPERATOR);
    }
    let new_burn = log_burn(&mut ledger);
    let catalog = ledger.fill_catalog(CommandCatalog::with_share_limit(20_000));
    let results = [old_burn, new_burn].map(|id| {
        let mut report = catalog.get_report(id).unwrap().clone();
        report.set_unread_centers(&[]);
        (ledger.derive_status(&report, ledger.now).is_run_unknown, report.unread_centers)
    });
    assert_eq!(results, [(true, vec![HOME.center]), (false, vec![])]);
}
