//! A tree that keeps every node in memory.

use crate::{CompactRange, Hash, NodeSource, SourceError};

/// For small trees: it uses 64 bytes per leaf.
#[derive(Debug, Clone, Default)]
pub struct MemoryTree {
    levels: Vec<Vec<Hash>>,
    frontier: CompactRange,
}

impl MemoryTree {
    pub fn append_leaf(&mut self, leaf_hash: Hash) {
        self.append_leaves(&[leaf_hash]);
    }

    pub fn append_leaves(&mut self, leaf_hashes: &[Hash]) {
        self.frontier.append_leaves(leaf_hashes, |level, hashes| {
            if self.levels.len() == level as usize {
                self.levels.push(Vec::new());
            }
            self.levels[level as usize].extend_from_slice(hashes);
        });
    }

    pub fn get_size(&self) -> u64 {
        self.frontier.get_end()
    }

    pub fn compute_root(&self) -> Hash {
        self.frontier.fold_hashes()
    }
}

impl FromIterator<Hash> for MemoryTree {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaf_hashes: I) -> Self {
        let mut tree = Self::default();
        tree.append_leaves(&Vec::from_iter(leaf_hashes));
        tree
    }
}

impl NodeSource for MemoryTree {
    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, SourceError> {
        let hash = self.levels.get(level as usize).and_then(|hashes| hashes.get(usize::try_from(index).ok()?));
        hash.copied().ok_or_else(|| {
            SourceError(format!("subtree at level {level}, index {index} is beyond tree_size {}", self.get_size()))
        })
    }
}
