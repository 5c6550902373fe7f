//! The configurations for a committee with witness votes.

use super::{
    CENTER_COUNT, check_model,
    log_change::{LogItem::*, *},
    search::{Coverage, Properties},
    shape::{BlockKind, BlockKind::*, BlockSpec, Shape, ShapeSpace},
    tree::{ModelTree, create_forge},
};
use crate::{forge::Forge, network::create_spec};
use orbital_protocol::{FinalityMode, FleetSpec, LockRule};
use std::sync::LazyLock;

const ALL_KINDS: &[BlockKind] = &[Closing, Rejoin, CommitteeChange, EpochStart];
static FORGE: LazyLock<Forge> = LazyLock::new(|| create_forge(&create_spec(4, CENTER_COUNT, LockRule::Unlock)));

/// The parent, the view number, the kind and the change of one log.
type BlockRow = (usize, u16, BlockKind, LogChange);

fn check_listed_trees(center_index: u16, properties: Properties, trees: &[&[BlockRow]]) -> Coverage {
    check_shapes(properties, &create_shapes(center_index, trees))
}

fn create_shapes(center_index: u16, trees: &[&[BlockRow]]) -> Vec<Shape> {
    let create_spec = |&(parent, view_number, kind, change): &BlockRow| {
        let mut changes: [LogChange; 2] = Default::default();
        changes[usize::from(center_index)] = change;
        BlockSpec { parent, view_number, kind, changes }
    };
    trees.iter().map(|rows| Shape(rows.iter().map(create_spec).collect())).collect()
}

fn check_shapes(properties: Properties, shapes: &[Shape]) -> Coverage {
    let coverage = check_model(&FORGE, properties, shapes);
    assert!(coverage.witnessed_tree_count > 0, "no tree had a witnessed anchor");
    coverage
}

/// The trees of this test and the next three are the smallest in which a wrong rule breaks safety.
#[test]
fn finalize_one_branch_despite_rival_anchors() {
    let trees: &[&[BlockRow]] = &[
        &[(0, 1, Plain, &[Anchor("a")]), (0, 1, Plain, &[Anchor("b")])],
        &[(0, 1, Plain, &[Anchor("a")]), (0, 2, Plain, &[Anchor("b")])],
        &[(0, 1, Plain, &[Anchor("aa")]), (0, 2, Plain, &[Anchor("a")]), (2, 2, Plain, &[Anchor("aa")])],
        &[(0, 1, Plain, &[Anchor("aa")]), (0, 2, Plain, &[Anchor("a")]), (2, 2, Plain, &[Anchor("ab")])],
        &[(0, 2, Plain, &[Anchor("a")]), (0, 3, Plain, &[Anchor("b")]), (1, 4, Plain, &[])],
    ];
    check_listed_trees(FORKED_CENTER_INDEX, Properties::Safety, trees);
}

#[test]
fn finalize_one_branch_despite_false_claims() {
    let trees: &[&[BlockRow]] = &[
        &[(0, 1, Plain, &[Anchor("a")]), (0, 2, Plain, &[Claims(&["b"])])],
        &[(0, 1, Plain, &[Anchor("a")]), (0, 2, Plain, &[Claims(&["b"])]), (2, 2, Plain, &[Resolution])],
        &[(0, 1, Plain, &[Anchor("a")]), (0, 2, Plain, &[Claims(&["b"])]), (2, 3, Plain, &[Resolution])],
        &[(0, 1, Plain, &[Anchor("b")]), (0, 1, Plain, &[Anchor("a")]), (2, 2, Plain, &[Claims(&["aa"])])],
    ];
    check_listed_trees(FORKED_CENTER_INDEX, Properties::Safety, trees);
}

#[test]
fn keep_root_final_checkpoint_across_closing_and_committee_change() {
    let trees: &[&[BlockRow]] = &[
        &[(0, 1, Plain, &[Anchor("a")]), (0, 2, Closing, &[])],
        &[(0, 1, Plain, &[Anchor("a")]), (0, 2, Closing, &[Claims(&["a", "b"])])],
        &[(0, 1, Closing, &[]), (0, 2, Plain, &[Anchor("a")]), (1, 3, Plain, &[])],
        &[(0, 1, Plain, &[Anchor("a")]), (0, 2, CommitteeChange, &[])],
    ];
    let coverage = check_listed_trees(FORKED_CENTER_INDEX, Properties::SafetyAndResumption, trees);
    assert_eq!(coverage.ruled_tree_count, 1);
}

#[test]
fn keep_root_final_checkpoint_across_rejoin_in_dispute() {
    let trees: &[&[BlockRow]] = &[
        &[(0, 1, Plain, &[Anchor("a")]), (0, 2, Rejoin, &[Claims(&["b"])]), (2, 2, Plain, &[Resolution])],
        &[(0, 1, Plain, &[Anchor("a")]), (0, 2, Rejoin, &[Claims(&["b"])]), (2, 2, Closing, &[])],
    ];
    check_listed_trees(FORKED_CENTER_INDEX, Properties::Safety, trees);
}

/// These are the smallest trees in which a wrong proof, denial or ruling orphans a root-final checkpoint.
#[test]
fn keep_endorsed_checkpoint_in_every_ruling() {
    const CLAIMS: LogChange = &[Claims(&["ab"])];
    let trees: &[&[BlockRow]] = &[
        &[(0, 1, Plain, &[UnendorsedAnchor("a")]), (1, 1, Plain, &[Endorsement]), (0, 2, Closing, CLAIMS)],
        &[(0, 1, Plain, &[Anchor("a")]), (1, 1, Plain, &[UnendorsedAnchor("aa")]), (0, 2, Closing, CLAIMS)],
        &[(0, 1, Plain, &[Anchor("aa")]), (0, 2, Plain, &[]), (2, 2, Plain, &[Anchor("b")]), (2, 3, Closing, CLAIMS)],
        &[(0, 1, Plain, &[Anchor("a")]), (1, 2, Plain, &[UnendorsedAnchor("aa")]), (0, 3, Closing, CLAIMS)],
    ];
    assert_eq!(check_listed_trees(FORKED_CENTER_INDEX, Properties::Safety, trees).ruled_tree_count, trees.len());
}

/// One honest endorser leaves the rival branch unendorsed. No claim covers the endorsed one.
#[test]
fn rule_on_every_fork_with_one_honest_endorser() {
    const CLAIMS: LogChange = &[Claims(&["ab"])];
    let trees: &[&[BlockRow]] = &[
        &[(0, 1, Plain, &[Anchor("aa")]), (0, 1, Plain, &[UnendorsedAnchor("b")]), (0, 2, Closing, CLAIMS)],
        &[(0, 1, Plain, &[Anchor("a")]), (0, 1, Plain, &[Anchor("aa")]), (0, 2, Closing, CLAIMS)],
    ];
    let coverage = check_listed_trees(FORKED_CENTER_INDEX, Properties::SafetyAndSampledResumption, trees);
    assert_eq!(coverage.ruled_tree_count, trees.len());
}

#[test]
fn keep_root_final_checkpoint_across_closing_without_endorsers() {
    let spec = FleetSpec { finality: FinalityMode::Witness, ..create_spec(4, CENTER_COUNT, LockRule::Unlock) };
    let trees: &[&[BlockRow]] = &[&[(0, 1, Plain, &[Anchor("a")]), (0, 2, Closing, &[Claims(&["a", "b"])])]];
    let shapes = create_shapes(FORKED_CENTER_INDEX, trees);
    assert_eq!(check_model(&create_forge(&spec), Properties::SafetyAndResumption, &shapes).ruled_tree_count, 1);
}

/// These are the smallest trees in which a wrong rule halts the root or the honest log.
#[test]
fn resume_honest_log_after_equivocation() {
    let trees: &[&[BlockRow]] = &[
        &[(0, 1, Plain, &[Anchor("a")]), (0, 1, Plain, &[Anchor("aa")])],
        &[(0, 1, Plain, &[Anchor("a")]), (0, 2, Plain, &[Claims(&["aa"])])],
        &[(0, 1, Plain, &[Anchor("a")]), (0, 1, CommitteeChange, &[])],
        &[(0, 1, Plain, &[Anchor("a")]), (0, 2, CommitteeChange, &[])],
        &[(0, 1, Rejoin, &[]), (1, 1, Plain, &[Anchor("a")])],
    ];
    for properties in [Properties::SafetyAndResumption, Properties::SafetyAndSampledResumption] {
        check_listed_trees(HONEST_CENTER_INDEX, properties, trees);
    }
}

#[test]
fn keep_reported_finality_and_resume_after_readmission() {
    let forked_trees: &[&[BlockRow]] = &[
        &[(0, 1, Plain, &[Anchor("a")]), (0, 1, Plain, &[Anchor("b")])],
        &[(0, 1, Plain, &[Anchor("a")]), (0, 2, Plain, &[Anchor("b")])],
        &[(0, 1, Plain, &[Anchor("a")]), (0, 2, Plain, &[Claims(&["b"])])],
        &[(0, 2, Plain, &[Claims(&["a"])]), (1, 2, Plain, &[Resolution])],
    ];
    let coverage = check_listed_trees(FORKED_CENTER_INDEX, Properties::SafetyAndReadmission, forked_trees);
    assert!(coverage.second_draft_count > 0, "no base was refused");
    let honest_trees: &[&[BlockRow]] = &[&[(0, 1, Plain, &[Anchor("a")]), (0, 2, Plain, &[Anchor("aa")])]];
    check_listed_trees(HONEST_CENTER_INDEX, Properties::SafetyAndReadmission, honest_trees);
}

fn list_two_block_shapes(forked_changes: &'static [LogChange]) -> Vec<Shape> {
    let mut shapes = Vec::new();
    for changes in [[forked_changes, NO_CHANGES], [NO_CHANGES, HONEST_CHANGES]] {
        for kinds in [&[], ALL_KINDS] {
            shapes.extend(ShapeSpace { block_count: 2, view_count: 2, kinds, changes }.list_shapes(&FORGE));
        }
    }
    shapes
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn resume_from_every_state_in_two_blocks() {
    check_shapes(Properties::SafetyAndResumption, &list_two_block_shapes(FORKED_CHANGES));
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn check_complaints_and_witness_certificates_in_two_blocks() {
    check_shapes(Properties::SafetyAndSampledResumption, &list_two_block_shapes(BASIC_FORKED_CHANGES));
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn check_forked_log_in_three_blocks() {
    let space = ShapeSpace { block_count: 3, view_count: 3, kinds: &[], changes: [BASIC_FORKED_CHANGES, NO_CHANGES] };
    check_shapes(Properties::Safety, &space.list_forked_shapes(&FORGE));
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn check_rulings_in_three_blocks() {
    let space =
        ShapeSpace { block_count: 3, view_count: 3, kinds: &[Closing], changes: [ENDORSEMENT_CHANGES, NO_CHANGES] };
    let mut shapes = space.list_forked_shapes(&FORGE);
    shapes.retain(|shape| ModelTree::build(&FORGE, shape.clone()).is_some_and(|tree| tree.has_contested_tail()));
    check_shapes(Properties::SafetyAndSampledResumption, &shapes);
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn check_every_operation_in_three_blocks() {
    let changes = [MINIMAL_FORKED_CHANGES, NO_CHANGES];
    let space = ShapeSpace { block_count: 3, view_count: 2, kinds: ALL_KINDS, changes };
    check_shapes(Properties::Safety, &space.list_forked_shapes(&FORGE));
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn check_two_logs_in_three_sampled_blocks() {
    let changes = [FORKED_CHANGES, HONEST_CHANGES];
    let space = ShapeSpace { block_count: 3, view_count: 3, kinds: ALL_KINDS, changes };
    check_shapes(Properties::SafetyAndSampledResumption, &space.draw_shapes(&FORGE, 500));
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn check_two_logs_in_four_sampled_blocks() {
    let changes = [FORKED_CHANGES, HONEST_CHANGES];
    let space = ShapeSpace { block_count: 4, view_count: 3, kinds: ALL_KINDS, changes };
    check_shapes(Properties::SafetyAndSampledResumption, &space.draw_shapes(&FORGE, 60));
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn check_readmission_in_two_blocks_and_three_sampled_blocks() {
    let mut shapes = Vec::new();
    for kinds in [&[][..], &[Closing]] {
        for changes in [[BASIC_FORKED_CHANGES, NO_CHANGES], [NO_CHANGES, HONEST_CHANGES]] {
            shapes.extend(ShapeSpace { block_count: 2, view_count: 2, kinds, changes }.list_shapes(&FORGE));
        }
        let space =
            ShapeSpace { block_count: 3, view_count: 3, kinds, changes: [BASIC_FORKED_CHANGES, HONEST_CHANGES] };
        shapes.extend(space.draw_shapes(&FORGE, 40));
    }
    check_shapes(Properties::SafetyAndReadmission, &shapes);
}
