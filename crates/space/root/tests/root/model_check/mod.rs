//! Explores every interleaving of three honest replicas against a Byzantine satellite, Byzantine proposers and a
//! hostile network, for every tree of blocks up to a size. It checks these properties in every reachable state.
//!
//! - Safety: no two conflicting blocks are final. With witness votes, at most one branch of a log is root-final, no
//!   closing or ruling orphans a root-final checkpoint, and each final head of a later view covers or disputes it.
//! - Resumption: once the adversary falls silent, an honest proposer finalizes every pending item. If its first view
//!   fails, a deadline makes every honest satellite complain. It also rules on a closed log, if the endorsed checkpoints
//!   beyond the closing lie on one branch, as one honest endorser ensures.
//!
//! The honest satellites and that proposer run the production state machine. The adversary may deliver any block,
//! restart any replica from its disk, and present any certificate or justification with as many signers as the
//! signatures so far allow; the replica decides whether that is enough. In a tree with a rejoin request it may also
//! wipe the disk of one satellite, at any time. With witness votes it holds the keys of one center's validators,
//! and those of every endorser.

mod automaton;
mod log_change;
mod readmission;
mod resumption;
mod root_finality;
mod ruling;
mod search;
mod shape;
mod tree;
mod two_phase;
mod witness;

use crate::{forge::Forge, network::map_in_parallel};
use search::{Coverage, Model, Properties};
use shape::{BlockKind, Shape};
use tree::ModelTree;

/// Without witness votes, each block of a tree holds an anchor of another center. The last center resumes the root.
const CENTER_COUNT: u16 = 5;
const REJOIN_KINDS: &[BlockKind] = &[BlockKind::Rejoin, BlockKind::EarlierRejoin];
const COMMITTEE_KINDS: &[BlockKind] = &[BlockKind::CommitteeChange, BlockKind::EpochStart];

fn check_model(forge: &Forge, properties: Properties, shapes: &[Shape]) -> Coverage {
    assert!(!shapes.is_empty(), "the configuration has no shape");
    let coverages = map_in_parallel(shapes, |shape| {
        let tree = ModelTree::build(forge, shape.clone()).unwrap_or_else(|| panic!("{shape:?} has an invalid block"));
        Model::new(&tree, properties).explore_states()
    });
    let coverage = coverages.into_iter().fold(Coverage::default(), Coverage::add_coverage);
    println!("{} trees: {coverage:?}", shapes.len());
    coverage
}
