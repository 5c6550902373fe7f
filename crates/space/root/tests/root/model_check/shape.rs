//! Enumerates the trees of blocks that the model check explores.

use super::{log_change::LogChange, tree::ModelTree};
use crate::forge::Forge;
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::{collections::HashSet, fmt};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlockKind {
    /// Only changes logs.
    Plain,
    /// Closes the forked log.
    Closing,
    /// Holds the request that the wiped satellite signs after its wipe, so it cannot exist before.
    Rejoin,
    /// Holds a request of the same satellite from an earlier loss of its disk.
    EarlierRejoin,
    CommitteeChange,
    /// A child of a committee change in the new epoch.
    EpochStart,
}

#[derive(Debug, Clone, Copy)]
pub struct BlockSpec {
    pub parent: usize,
    pub view_number: u16,
    pub kind: BlockKind,
    /// By center index. They precede the item of `kind`.
    pub changes: [LogChange; 2],
}

/// Block 0 is genesis, and entry `i` is block `i + 1`. A block's index is greater than those of its ancestors.
#[derive(Clone, Default)]
pub struct Shape(pub Vec<BlockSpec>);

impl fmt::Debug for Shape {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.0.iter().map(|spec| (spec.parent, spec.view_number, spec.kind, spec.changes));
        formatter.debug_list().entries(rows).finish()
    }
}

impl Shape {
    /// Lists `block` and its ancestors, down to genesis.
    pub fn list_ancestry(&self, block: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(block), |&block| Some(self.get_spec(block)?.parent))
    }

    /// Returns whether `block` is `ancestor` or descends from it.
    pub fn is_ancestor(&self, ancestor: usize, block: usize) -> bool {
        self.list_ancestry(block).any(|block| block == ancestor)
    }

    pub fn get_max_view_number(&self) -> u16 {
        self.0.iter().map(|spec| spec.view_number).max().unwrap()
    }

    pub fn get_spec(&self, block: usize) -> Option<BlockSpec> {
        Some(self.0[block.checked_sub(1)?])
    }

    /// Returns whether `block` or one of its ancestors is of `kind`.
    pub fn has_ancestor(&self, block: usize, kind: BlockKind) -> bool {
        self.list_ancestry(block).filter_map(|block| self.get_spec(block)).any(|spec| spec.kind == kind)
    }

    pub fn has_any_kind(&self, kinds: &[BlockKind]) -> bool {
        self.0.iter().any(|spec| kinds.contains(&spec.kind))
    }

    /// A wipe or a new epoch returns a satellite to the first view, so the satellites cannot enter each view together.
    pub fn has_joint_view_changes(&self) -> bool {
        self.0.iter().all(|spec| matches!(spec.kind, BlockKind::Plain | BlockKind::Closing))
    }

    /// Lists the blocks that can be added, without their changes. Views may decrease along a chain, which a replica
    /// must refuse. Such a block cannot be executed, so `rules.rs` tests that instead.
    fn list_next_blocks(&self, max_view_number: u16, kinds: &[BlockKind]) -> Vec<BlockSpec> {
        let mut specs = Vec::new();
        for parent in 0..=self.0.len() {
            let parent_spec = self.get_spec(parent);
            for &kind in [BlockKind::Plain].iter().chain(kinds) {
                let min_view_number = match kind {
                    BlockKind::EpochStart
                        if parent_spec.is_some_and(|spec| spec.kind == BlockKind::CommitteeChange) =>
                    {
                        1
                    }
                    BlockKind::EpochStart => continue,
                    BlockKind::CommitteeChange if self.has_ancestor(parent, kind) => continue,
                    BlockKind::Rejoin | BlockKind::EarlierRejoin if self.has_any_kind(super::REJOIN_KINDS) => continue,
                    _ => parent_spec.map_or(1, |spec| spec.view_number),
                };
                let create_spec = |view_number| BlockSpec { parent, view_number, kind, changes: Default::default() };
                specs.extend((min_view_number..=max_view_number).map(create_spec));
            }
        }
        specs
    }

    fn append_block(&self, spec: BlockSpec) -> Self {
        Self([&self.0[..], &[spec]].concat())
    }

    /// Returns the same text for isomorphic subtrees.
    fn describe_subtree(&self, block: usize) -> String {
        let children = self.0.iter().zip(1..).filter(|(child, _)| child.parent == block);
        let describe_child = |(child, index): (&BlockSpec, _)| {
            format!("{}{:?}{:?}({})", child.view_number, child.kind, child.changes, self.describe_subtree(index))
        };
        let mut children: Vec<_> = children.map(describe_child).collect();
        children.sort();
        children.concat()
    }

    fn has_fork(&self) -> bool {
        self.0.iter().enumerate().any(|(index, spec)| spec.parent != index)
    }

    /// A view without a block only adds states that an adjacent view also has. With witness votes the first view is an
    /// exception, since it needs no certificate and allows no claims.
    fn has_view_gap(&self, forge: &Forge) -> bool {
        let first_view_number = 1 + u16::from(forge.genesis.registry.committee.has_witness_votes());
        let is_view_empty = |view_number| self.0.iter().all(|spec| spec.view_number != view_number);
        self.0.iter().any(|spec| spec.view_number > first_view_number && is_view_empty(spec.view_number - 1))
    }

    fn is_valid(&self, forge: &Forge) -> bool {
        ModelTree::build(forge, self.clone()).is_some()
    }
}

/// The valid trees of `block_count` blocks. Unless `kinds` is empty, each has a block of one of `kinds`.
pub struct ShapeSpace {
    pub block_count: usize,
    pub view_count: u16,
    pub kinds: &'static [BlockKind],
    /// What a block can do to each log, by center index.
    pub changes: [&'static [LogChange]; 2],
}

impl ShapeSpace {
    /// Lists one tree of each isomorphism class.
    pub fn list_shapes(&self, forge: &Forge) -> Vec<Shape> {
        let mut shapes = vec![Shape::default()];
        for _ in 0..self.block_count {
            let mut descriptions = HashSet::new();
            shapes = shapes.iter().flat_map(|shape| self.list_extensions(shape)).collect();
            shapes.retain(|shape| descriptions.insert(shape.describe_subtree(0)) && shape.is_valid(forge));
        }
        shapes.retain(|shape| self.is_selected(forge, shape));
        shapes
    }

    pub fn list_forked_shapes(&self, forge: &Forge) -> Vec<Shape> {
        self.list_shapes(forge).into_iter().filter(Shape::has_fork).collect()
    }

    /// Draws `shape_count` trees from a fixed seed.
    pub fn draw_shapes(&self, forge: &Forge, shape_count: usize) -> Vec<Shape> {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let draw_shape = || {
            let mut shape = Shape::default();
            while shape.0.len() < self.block_count {
                let spec = *shape.list_next_blocks(self.view_count, self.kinds).choose(&mut random).unwrap();
                let changes = self.changes.map(|changes| *changes.choose(&mut random).unwrap());
                let extension = shape.append_block(BlockSpec { changes, ..spec });
                if extension.is_valid(forge) {
                    shape = extension;
                }
            }
            shape
        };
        std::iter::repeat_with(draw_shape).filter(|shape| self.is_selected(forge, shape)).take(shape_count).collect()
    }

    fn list_extensions(&self, shape: &Shape) -> Vec<Shape> {
        let mut shapes = Vec::new();
        for spec in shape.list_next_blocks(self.view_count, self.kinds) {
            for &first in self.changes[0] {
                let create_spec = |&second| BlockSpec { changes: [first, second], ..spec };
                shapes.extend(self.changes[1].iter().map(create_spec).map(|spec| shape.append_block(spec)));
            }
        }
        shapes
    }

    fn is_selected(&self, forge: &Forge, shape: &Shape) -> bool {
        !shape.has_view_gap(forge) && (self.kinds.is_empty() || shape.has_any_kind(self.kinds))
    }
}
