//! Explores every interleaving of three honest replicas against a Byzantine satellite, Byzantine proposers and a
//! hostile network, for every tree of blocks up to a size. It checks two properties in every reachable state.
//!
//! - Safety: no two conflicting blocks are final.
//! - Resumption: once the adversary falls silent, one view of an honest proposer finalizes a new block.
//!
//! The honest satellites and that proposer run the production state machine. The adversary may deliver any block,
//! restart any replica from its disk, and present any certificate or justification with as many signers as the
//! signatures so far allow; the replica decides whether that is enough. In a tree with a rejoin request it may also
//! wipe the disk of one satellite, at any time.

mod automaton;
mod resumption;
mod search;
mod shape;
mod tree;

use crate::network::{create_spec, map_in_parallel};
use orbital_protocol::{FinalityMode, FleetSpec, LockRule};
use search::{Model, Properties};
use shape::{BlockKind, Shape, list_shapes};
use tree::ModelTree;

/// Each block of a tree, and the block that resumes the root, holds an anchor of another center.
const CENTER_COUNT: u16 = 5;
const REJOIN_KINDS: &[BlockKind] = &[BlockKind::Rejoin, BlockKind::EarlierRejoin];
const COMMITTEE_KINDS: &[BlockKind] = &[BlockKind::CommitteeChange, BlockKind::EpochStart];

fn create_two_phase_fleet(lock_rule: LockRule) -> FleetSpec {
    FleetSpec { finality: FinalityMode::TwoPhase, ..create_spec(4, CENTER_COUNT, lock_rule) }
}

fn check_model(spec: &FleetSpec, properties: Properties, shapes: Vec<Shape>) {
    let forge = tree::create_forge(spec);
    let trees: Vec<_> = shapes.into_iter().filter_map(|shape| ModelTree::build(&forge, shape)).collect();
    assert!(!trees.is_empty(), "no shape yields a tree");
    let counts = map_in_parallel(&trees, |tree| {
        let coverage = Model::new(tree, properties).explore_states();
        let final_count = coverage.final_blocks.len();
        assert_eq!(final_count, tree.blocks.len(), "some block of shape {:?} is final in no execution", tree.shape);
        [coverage.state_count, coverage.resumption_count]
    });
    let [state_count, resumption_count] =
        std::array::from_fn(|index| counts.iter().map(|count| count[index]).sum::<usize>());
    println!(
        "{:?}: {} trees, {state_count} states, {resumption_count} resumptions",
        spec.parameters.lock_rule,
        trees.len()
    );
}

#[test]
fn find_no_conflict_in_three_blocks_under_reports() {
    check_model(&create_two_phase_fleet(LockRule::Reports), Properties::SafetyAndResumption, list_shapes(3, 3, &[]));
}

#[test]
fn find_no_conflict_in_three_blocks_under_unlock() {
    check_model(&create_two_phase_fleet(LockRule::Unlock), Properties::SafetyAndResumption, list_shapes(3, 3, &[]));
}

#[test]
fn check_rejoin_in_two_blocks() {
    list_all_fleets()
        .for_each(|spec| check_model(&spec, Properties::SafetyAndResumption, list_shapes(2, 2, REJOIN_KINDS)));
}

#[test]
fn check_committee_change_in_two_blocks() {
    list_all_fleets()
        .for_each(|spec| check_model(&spec, Properties::SafetyAndResumption, list_shapes(2, 2, COMMITTEE_KINDS)));
}

fn list_all_fleets() -> impl Iterator<Item = FleetSpec> {
    [LockRule::Unlock, LockRule::Reports].map(create_two_phase_fleet).into_iter()
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn check_rejoin_in_three_blocks() {
    for spec in list_all_fleets() {
        check_model(&spec, Properties::SafetyAndSampledResumption, list_shapes(3, 2, REJOIN_KINDS));
    }
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn check_committee_change_in_three_blocks() {
    list_all_fleets().for_each(|spec| {
        check_model(&spec, Properties::SafetyAndSampledResumption, list_shapes(3, 2, COMMITTEE_KINDS))
    });
}

#[test]
#[ignore = "takes about 30 CPU-minutes; run after a change to the rules"]
fn check_four_blocks() {
    for lock_rule in [LockRule::Unlock, LockRule::Reports] {
        check_model(&create_two_phase_fleet(lock_rule), Properties::Safety, list_shapes(4, 4, &[]));
    }
}
