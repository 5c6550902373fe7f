//! Enumerates the trees of blocks that the model check explores.

use std::collections::HashSet;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlockKind {
    /// Holds an anchor, or nothing if it follows a committee change in the same epoch.
    Plain,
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
}

/// Block 0 is genesis, and entry `i` is block `i + 1`. A block's index is greater than those of its ancestors.
#[derive(Debug, Clone, Default)]
pub struct Shape(pub Vec<BlockSpec>);

impl Shape {
    /// Lists `block` and its ancestors, down to genesis.
    pub fn list_ancestry(&self, block: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(block), |&block| Some(self.get_spec(block)?.parent))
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
        self.0.iter().all(|spec| spec.kind == BlockKind::Plain)
    }

    /// Views may decrease along a chain, which a replica must refuse. Such a block cannot be executed, so `rules.rs`
    /// tests that instead.
    fn list_extensions(&self, max_view_number: u16, kinds: &[BlockKind]) -> Vec<Self> {
        let mut shapes = Vec::new();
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
                let append_block =
                    |view_number| Self([&self.0[..], &[BlockSpec { parent, view_number, kind }]].concat());
                shapes.extend((min_view_number..=max_view_number).map(append_block));
            }
        }
        shapes
    }

    /// Returns the same text for isomorphic subtrees.
    fn describe_subtree(&self, block: usize) -> String {
        let children = self.0.iter().zip(1..).filter(|(child, _)| child.parent == block);
        let describe_child = |(child, index): (&BlockSpec, _)| {
            format!("{}{:?}({})", child.view_number, child.kind, self.describe_subtree(index))
        };
        let mut children: Vec<_> = children.map(describe_child).collect();
        children.sort();
        children.concat()
    }

    fn has_fork(&self) -> bool {
        self.0.iter().enumerate().any(|(index, spec)| spec.parent != index)
    }

    /// A view without a block only adds states that an adjacent view also has.
    fn has_view_gap(&self) -> bool {
        self.0
            .iter()
            .any(|spec| spec.view_number > 1 && self.0.iter().all(|other| other.view_number != spec.view_number - 1))
    }
}

/// Lists the trees of `block_count` blocks that have a fork, once per isomorphism class. Unless `kinds` is empty, each
/// has a block of one of `kinds`.
pub fn list_shapes(block_count: usize, max_view_number: u16, kinds: &[BlockKind]) -> Vec<Shape> {
    let mut shapes = vec![Shape::default()];
    for _ in 0..block_count {
        let mut descriptions = HashSet::new();
        shapes = shapes.iter().flat_map(|shape| shape.list_extensions(max_view_number, kinds)).collect();
        shapes.retain(|shape| descriptions.insert(shape.describe_subtree(0)));
    }
    shapes.retain(|shape| shape.has_fork() && !shape.has_view_gap() && (kinds.is_empty() || shape.has_any_kind(kinds)));
    shapes
}
