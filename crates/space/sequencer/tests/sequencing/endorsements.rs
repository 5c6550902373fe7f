//! Which anchors and endorsements a block holds.

use crate::network::Network;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_root::{Item, Proposal, Replica};

fn create_network() -> Network {
    Network::from_spec(&FleetSpec { finality: FinalityMode::Endorsed, ..FleetSpec::new(4, 6) }, 0)
}

fn sign_endorsement(network: &Network, endorsers: &Endorsers, anchor: &Item) -> Item {
    Item::Endorsement(network.fleet.sign_endorsement(endorsers, *anchor.as_anchor().unwrap().get_checkpoint()).into())
}

fn submit_endorsement(network: &mut Network, anchor: &Item) {
    let endorsement = sign_endorsement(network, network.fleet.genesis.registry.get_endorsers(), anchor);
    network.submit_item(&endorsement);
}

/// Lists the size of the first log in each block, and whether it is endorsed.
fn list_records(network: &Network) -> Vec<(u64, bool)> {
    let blocks = network.list_running().last().unwrap().root.list_tip_chain();
    blocks
        .map(|(block, _)| &block.state.chain.logs[&TestFleet::LOG])
        .map(|log| (log.get_size(), log.is_endorsed))
        .collect()
}

#[test]
fn propose_endorsed_checkpoint_and_the_anchors_after_it_without_an_interval() {
    let [endorsed, unendorsed] = [2, 0].map(|endorsed_count| {
        let mut network = create_network();
        let anchors = [0; 3].map(|center_index| network.create_anchor(center_index));
        anchors.iter().for_each(|anchor| network.submit_item(anchor));
        anchors[..endorsed_count].iter().for_each(|anchor| submit_endorsement(&mut network, anchor));
        network.run_for(4_000);
        let records = list_records(&network);
        network.run_for(60_000);
        assert_eq!((list_records(&network), network.get_leader()), (records.clone(), (0, 1)));
        records
    });
    assert_eq!(endorsed, [(2048, true), (3072, false)]);
    assert_eq!(unendorsed, [(3072, false)]);
}

#[test]
fn split_no_block_before_format_5() {
    let spec = FleetSpec { finality: FinalityMode::Endorsed, format: FleetFormat::V4, ..FleetSpec::new(4, 6) };
    let mut network = Network::from_spec(&spec, 0);
    let anchors = [0; 2].map(|center_index| network.create_anchor(center_index));
    anchors.iter().for_each(|anchor| network.submit_item(anchor));
    submit_endorsement(&mut network, &anchors[0]);
    network.run_for(60_000);
    assert_eq!((list_records(&network), network.get_leader()), (vec![(2048, false)], (0, 1)));
}

#[test]
fn take_every_anchor_before_a_closing_although_only_an_earlier_one_is_endorsed() {
    let mut network = create_network();
    let anchors = [0; 2].map(|center_index| network.create_anchor(center_index));
    anchors.iter().for_each(|anchor| network.submit_item(anchor));
    submit_endorsement(&mut network, &anchors[0]);
    let closing = network.fleet.sign_governance(0, vec![GovernanceAction::CloseEpoch { log: TestFleet::LOG }]);
    network.submit_item(&Item::Governance(closing.into()));
    network.run_for(60_000);
    assert_eq!(list_records(&network), [(2048, false)]);
}

/// No block becomes final, so the center's interval grows, and the blocks of endorsements reach their limit.
#[test]
fn propose_anchors_at_the_same_times_whether_endorsements_are_late_or_absent() {
    let [late_sizes, absent_sizes] = [true, false].map(|is_endorsed| {
        let mut network = create_network();
        let mut anchored_sizes = Vec::new();
        for _ in 0..50 {
            let anchor = network.create_anchor(0);
            network.submit_item(&anchor);
            for step in 0..12 {
                network.run_for(4_000);
                anchored_sizes.push(list_records(&network).last().unwrap().0);
                if is_endorsed && step == 7 {
                    submit_endorsement(&mut network, &anchor);
                }
            }
        }
        assert_eq!(list_records(&network).iter().any(|(_, is_endorsed)| *is_endorsed), is_endorsed);
        assert_eq!(network.get_leader(), (0, 1));
        anchored_sizes
    });
    assert_eq!(late_sizes, absent_sizes);
}

#[test]
fn propose_anchor_after_a_pending_change_of_the_endorsers() {
    let mut network = create_network();
    let selection = GovernanceAction::SetEndorsers { centers: vec![NodeId(1001), NodeId(1002)], threshold: 2 };
    network.submit_item(&Item::Governance(network.fleet.sign_governance(0, vec![selection]).into()));
    network.run_for(30_000);
    let anchor = network.create_anchor(0);
    network.submit_item(&anchor);
    submit_endorsement(&mut network, &anchor);
    network.run_for(60_000);
    assert_eq!((list_records(&network), network.get_leader()), (vec![(0, false), (1024, false)], (0, 1)));
}

#[test]
fn propose_anchor_without_waiting_and_its_late_endorsement_in_the_next_block() {
    let mut network = create_network();
    let anchor = network.create_anchor(0);
    network.submit_item(&anchor);
    network.run_for(4_000);
    assert_eq!(list_records(&network), [(1024, false)]);
    submit_endorsement(&mut network, &anchor);
    network.run_for(21_000);
    assert_eq!(list_records(&network), [(1024, false), (1024, true)]);
    network.run_for(60_000);
    assert_eq!((list_records(&network).len(), network.get_leader()), (2, (0, 1)));
}

#[test]
fn await_the_long_interval_of_a_large_fleet_for_an_anchor_but_not_for_a_late_endorsement() {
    let mut network = Network::from_spec(&FleetSpec { finality: FinalityMode::Endorsed, ..FleetSpec::new(70, 6) }, 0);
    let is_proposed = |network: &mut Network, item: &Item, duration_ms| {
        let block_count = list_records(network).len();
        network.submit_item(item);
        network.run_for(duration_ms);
        list_records(network).len() > block_count
    };
    for _ in 0..6 {
        let anchor = network.create_anchor(0);
        assert!(is_proposed(&mut network, &anchor, 660_000));
    }
    let anchor = network.create_anchor(0);
    assert!(is_proposed(&mut network, &anchor, 30_000));
    let endorsement = sign_endorsement(&network, network.fleet.genesis.registry.get_endorsers(), &anchor);
    assert!(is_proposed(&mut network, &endorsement, 30_000));
    let anchor = network.create_anchor(1);
    assert!(!is_proposed(&mut network, &anchor, 120_000));
}

#[test]
fn drop_endorsement_of_other_endorsers_but_not_its_anchor() {
    let mut network = create_network();
    let anchor = network.create_anchor(0);
    network.submit_item(&anchor);
    let endorsers = network.fleet.genesis.registry.get_endorsers().clone();
    let subset = Endorsers { members: endorsers.members[..2].to_vec(), threshold: 2, ..endorsers.clone() };
    for other_endorsers in [Endorsers { epoch: 1, ..endorsers }, subset] {
        network.submit_item(&sign_endorsement(&network, &other_endorsers, &anchor));
    }
    network.run_for(60_000);
    assert_eq!(list_records(&network), [(1024, false)]);
}

#[test]
fn refuse_proposal_that_strips_an_endorsement() {
    for anchor_count in [1, 2] {
        let mut network = create_network();
        let anchors = Vec::from_iter((0..anchor_count).map(|_| network.create_anchor(0)));
        let merged = anchors
            .iter()
            .map(|item| item.as_anchor().unwrap().clone())
            .reduce(|left, right| left.merge(&right).unwrap());
        let items = [Item::Anchor(merged.unwrap().into())];
        let context = network.fleet.context.clone();
        let build_proposal = move |now, root: &Replica| {
            let block = orbital_root::Block::build(&context, root.get_tip(), root.get_view(), items.clone());
            root.build_sequencer_proposal(now).map(|_| Proposal::Block(block))
        };
        network.faulty_leader = Some((0, Box::new(build_proposal)));
        anchors.iter().for_each(|anchor| network.submit_item(anchor));
        submit_endorsement(&mut network, anchors.last().unwrap());
        network.run_for(15_000);
        assert_eq!((list_records(&network), network.get_leader().0), (vec![(1024 * anchor_count, true)], 1));
    }
}
