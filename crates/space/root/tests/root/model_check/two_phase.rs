//! The configurations for a committee without witness votes.

use super::{
    CENTER_COUNT, COMMITTEE_KINDS, REJOIN_KINDS, check_model,
    log_change::NO_CHANGES,
    search::Properties,
    shape::{BlockKind, ShapeSpace},
    tree::create_forge,
};
use crate::network::create_spec;
use orbital_protocol::{FinalityMode, FleetSpec, LockRule};

const LOCK_RULES: &[LockRule] = &[LockRule::Unlock, LockRule::Reports];

const fn create_space(block_count: usize, view_count: u16, kinds: &'static [BlockKind]) -> ShapeSpace {
    ShapeSpace { block_count, view_count, kinds, changes: [NO_CHANGES; 2] }
}

fn check_forked_trees(lock_rules: &[LockRule], properties: Properties, space: ShapeSpace) {
    for &lock_rule in lock_rules {
        let spec = FleetSpec { finality: FinalityMode::TwoPhase, ..create_spec(4, CENTER_COUNT, lock_rule) };
        let forge = create_forge(&spec);
        check_model(&forge, properties, &space.list_forked_shapes(&forge));
    }
}

#[test]
fn find_no_conflict_in_three_blocks_under_reports() {
    check_forked_trees(&[LockRule::Reports], Properties::SafetyAndResumption, create_space(3, 3, &[]));
}

#[test]
fn find_no_conflict_in_three_blocks_under_unlock() {
    check_forked_trees(&[LockRule::Unlock], Properties::SafetyAndResumption, create_space(3, 3, &[]));
}

#[test]
fn check_rejoin_in_two_blocks() {
    check_forked_trees(LOCK_RULES, Properties::SafetyAndResumption, create_space(2, 2, REJOIN_KINDS));
}

#[test]
fn check_committee_change_in_two_blocks() {
    check_forked_trees(LOCK_RULES, Properties::SafetyAndResumption, create_space(2, 2, COMMITTEE_KINDS));
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn check_rejoin_in_three_blocks() {
    check_forked_trees(LOCK_RULES, Properties::SafetyAndSampledResumption, create_space(3, 2, REJOIN_KINDS));
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn check_committee_change_in_three_blocks() {
    check_forked_trees(LOCK_RULES, Properties::SafetyAndSampledResumption, create_space(3, 2, COMMITTEE_KINDS));
}

#[test]
#[ignore = "takes about 30 CPU-minutes; run after a change to the rules"]
fn check_four_blocks() {
    check_forked_trees(LOCK_RULES, Properties::Safety, create_space(4, 4, &[]));
}
