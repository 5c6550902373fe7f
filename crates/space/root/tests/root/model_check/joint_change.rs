//! The configurations with a joint change of the committee. Satellite 4 is Byzantine.

use super::{
    CENTER_COUNT, check_model,
    log_change::{LogItem::*, *},
    search::{Coverage, Properties},
    shape::{BlockKind, BlockKind::*, Shape, ShapeSpace},
    tree::create_forge,
    witness::{BlockRow, create_shapes},
};
use crate::{forge::Forge, network::create_spec};
use orbital_protocol::LockRule;

/// The members of genesis, whose other satellites are candidates, and their change.
type Configuration = (&'static [u16], &'static [BlockKind; 1]);

/// A quorum of one committee shares no honest satellite with some quorum of the other.
const DISJOINT_QUORUMS: [Configuration; 2] = [(&[1, 2, 3, 4], &[Retirement(&[1, 2])]), (&[1, 4], &[Admission])];
/// Both committees keep a quorum once the adversary is silent.
const HONEST_QUORUMS: [Configuration; 2] = [(&[1, 2, 3, 4], &[Retirement(&[4])]), (&[1, 2], &[Admission])];

fn create_joint_forge(members: &[u16]) -> Forge {
    create_forge(&create_spec(4, CENTER_COUNT, LockRule::Unlock)).select_members(members)
}

/// The trees have a [`CommitteeChange`] for the change of each configuration.
fn check_listed_trees(
    configurations: [Configuration; 2],
    center_index: u16,
    properties: Properties,
    trees: &[&[BlockRow]],
) -> Coverage {
    let check_configuration = |(members, &[change]): Configuration| {
        let mut shapes = create_shapes(center_index, trees);
        let specs = shapes.iter_mut().flat_map(|shape| &mut shape.0);
        specs.filter(|spec| spec.kind == CommitteeChange).for_each(|spec| spec.kind = change);
        check_model(&create_joint_forge(members), properties, &shapes)
    };
    let coverage =
        configurations.map(check_configuration).into_iter().fold(Coverage::default(), Coverage::add_coverage);
    assert!(coverage.witnessed_tree_count > 0, "no tree had a witnessed anchor");
    coverage
}

/// These are the smallest trees in which a certificate of one committee alone breaks safety.
#[test]
fn finalize_one_branch_across_joint_change() {
    let trees: &[&[BlockRow]] = &[
        &[(0, 1, CommitteeChange, &[Anchor("a")]), (0, 1, Plain, &[Anchor("b")])],
        &[(0, 1, CommitteeChange, &[Anchor("a")]), (0, 2, Plain, &[Anchor("b")])],
        &[(0, 1, CommitteeChange, &[Anchor("a")]), (0, 2, CommitteeChange, &[Anchor("b")])],
        &[(0, 1, CommitteeChange, &[]), (1, 1, Plain, &[Anchor("a")]), (1, 1, Plain, &[Anchor("b")])],
        &[(0, 1, CommitteeChange, &[]), (1, 1, Plain, &[Anchor("a")]), (1, 2, Plain, &[Anchor("b")])],
        &[(0, 1, CommitteeChange, &[Anchor("a")]), (0, 2, Plain, &[Anchor("b")]), (2, 2, CommitteeChange, &[])],
    ];
    check_listed_trees(DISJOINT_QUORUMS, FORKED_CENTER_INDEX, Properties::Safety, trees);
}

#[test]
fn keep_root_final_checkpoint_in_dispute_and_ruling_across_joint_change() {
    const CLAIMS: LogChange = &[Claims(&["b"])];
    let trees: &[&[BlockRow]] = &[
        &[(0, 1, Plain, &[Anchor("a")]), (0, 1, CommitteeChange, &[]), (2, 2, Plain, CLAIMS)],
        &[(0, 1, CommitteeChange, &[]), (1, 1, Plain, &[Anchor("a")]), (0, 2, Closing, CLAIMS)],
        &[(0, 1, CommitteeChange, &[]), (1, 1, Plain, &[Anchor("a")]), (1, 2, Closing, CLAIMS)],
        &[(0, 1, Plain, &[Anchor("a")]), (0, 2, Closing, CLAIMS), (2, 2, CommitteeChange, &[])],
    ];
    let coverage = check_listed_trees(DISJOINT_QUORUMS, FORKED_CENTER_INDEX, Properties::Safety, trees);
    assert_eq!(coverage.ruled_tree_count, 6);
}

#[test]
fn resume_honest_log_across_joint_change() {
    let trees: &[&[BlockRow]] = &[
        &[(0, 1, CommitteeChange, &[]), (1, 1, Plain, &[Anchor("a")])],
        &[(0, 1, Plain, &[Anchor("a")]), (0, 1, CommitteeChange, &[])],
        &[(0, 1, CommitteeChange, &[Anchor("a")]), (0, 2, Plain, &[Claims(&["aa"])])],
        &[(0, 1, CommitteeChange, &[]), (1, 1, Plain, &[Anchor("a")]), (1, 1, Plain, &[Anchor("aa")])],
    ];
    check_listed_trees(HONEST_QUORUMS, HONEST_CENTER_INDEX, Properties::SafetyAndSampledResumption, trees);
}

fn check_shape_spaces(
    configurations: [Configuration; 2],
    properties: Properties,
    list_shapes: impl Fn(&Forge, &'static [BlockKind]) -> Vec<Shape>,
) {
    for (members, &[change]) in configurations {
        let forge = create_joint_forge(members);
        let mut shapes = list_shapes(&forge, [change, Closing].to_vec().leak());
        shapes.retain(|shape| shape.has_any_kind(&[change]));
        check_model(&forge, properties, &shapes);
    }
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn check_joint_change_in_three_blocks() {
    check_shape_spaces(DISJOINT_QUORUMS, Properties::Safety, |forge, kinds| {
        let changes = [MINIMAL_FORKED_CHANGES, NO_CHANGES];
        ShapeSpace { block_count: 3, view_count: 2, kinds, changes }.list_forked_shapes(forge)
    });
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn check_joint_change_in_four_sampled_blocks() {
    check_shape_spaces(DISJOINT_QUORUMS, Properties::Safety, |forge, kinds| {
        let changes = [BASIC_FORKED_CHANGES, NO_CHANGES];
        ShapeSpace { block_count: 4, view_count: 3, kinds, changes }.draw_shapes(forge, 200)
    });
}

#[test]
#[ignore = "takes many CPU-minutes; run after a change to the rules"]
fn resume_across_joint_change_in_three_sampled_blocks() {
    check_shape_spaces(HONEST_QUORUMS, Properties::SafetyAndSampledResumption, |forge, kinds| {
        let changes = [BASIC_FORKED_CHANGES, HONEST_CHANGES];
        ShapeSpace { block_count: 3, view_count: 3, kinds, changes }.draw_shapes(forge, 200)
    });
}
