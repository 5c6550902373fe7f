//! In a catalog with a share limit, a flood evicts only the oldest entries of its own principal.

use orbital_fixtures::TestFleet;
use orbital_history::{CommandCatalog, LoggedEntry};
use orbital_protocol::*;

#[test]
fn evict_only_oldest_orders_of_flooder() {
    let (flooder, other_operator, log) = (FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR, TestFleet::LOG);
    let add_order = |catalog: &mut CommandCatalog, index, client, order| {
        let entry = Entry::Command(Box::new(SignedCommand::create_unsigned(order)));
        let leaf = Leaf { client, ..TestFleet::create_leaf(MissionTime(index), entry) };
        catalog.add_entry(LoggedEntry {
            location: EntryLocation { log, index },
            status: EntryStatus::GroundFinal,
            leaf,
        });
    };
    let (mut catalog, burn) =
        (CommandCatalog::with_share_limit(20_000), TestFleet::create_order(NodeId(1), BURN_APID, 0));
    // Reading an entry again takes no further part of the share.
    (0..100).for_each(|_| add_order(&mut catalog, 0, other_operator, burn.clone()));
    assert!(catalog.get_evicted_principals().is_empty());
    for nonce in 1..=200 {
        add_order(&mut catalog, nonce.into(), flooder, burn.create_cancellation([nonce; 16]));
    }
    let count_entries = |order: &CommandOrder| catalog.list_entries(&order.compute_id()).count();
    assert_eq!(count_entries(&burn), 1);
    assert_eq!([1, 200].map(|nonce| count_entries(&burn.create_cancellation([nonce; 16]))), [0, 1]);
    assert!((5..=10).contains(&catalog.list_requests(&burn.compute_id()).count()));
    assert_eq!(*catalog.get_evicted_principals(), [(log, [flooder].into())].into());
}
