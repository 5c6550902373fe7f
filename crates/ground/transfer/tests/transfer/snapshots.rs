//! The rule for the offers of snapshots.

use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_transfer::{LogSnapshot, SnapshotOffers};

/// Each offer is the index of the sender's center, its index there, the size and the state.
fn evaluate_offers(offers: &[(u16, usize, u64, u8)]) -> (Option<u64>, Option<u64>) {
    let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 2));
    let registry = &fleet.genesis.registry;
    let mut tally = SnapshotOffers::new(TestFleet::LOG);
    for &(center_index, index, size, state) in offers {
        let log = LogId { center: NodeId(NodeId::FIRST_CENTER.0 + center_index), epoch: 0 };
        let tree = Checkpoint { log: TestFleet::LOG, size, root: Hash::default() };
        let sender = registry.get_validators(log).unwrap().members[index].ed25519;
        tally.add_offer(sender, LogSnapshot { tree, state: vec![state] });
    }
    (tally.find_common_size(registry), tally.find_agreed_snapshot(registry).map(|snapshot| snapshot.tree.size))
}

#[test]
fn require_five_equal_offers_of_one_center() {
    let four_offers = Vec::from_iter((0..4).map(|index| (0, index, 90, 0)));
    let add_offers = |offers: &[_]| evaluate_offers(&[&four_offers, offers].concat());
    assert_eq!(add_offers(&[(0, 3, 90, 0), (1, 4, 90, 0)]), (None, None));
    assert_eq!(add_offers(&[(0, 4, 90, 1)]), (Some(90), None));
    assert_eq!(add_offers(&[(0, 4, 70, 0), (0, 5, 1, 0)]), (Some(70), None));
    assert_eq!(add_offers(&[(0, 4, 90, 0), (0, 5, u64::MAX, 0)]), (Some(90), Some(90)));
}
