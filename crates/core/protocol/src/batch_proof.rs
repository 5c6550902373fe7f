//! One proof for many entries of a log.
//!
//! The left siblings in an entry's inclusion proof commit to every earlier leaf. A batch opens them at the leaves that
//! it discloses, so each further entry costs about two hashes and no signature verification.

use crate::{derive::*, *};
use orbital_merkle::{CompactRange, MerkleError, hash_children, hash_leaf};
use std::collections::HashMap;

/// Proves entries that have one status. They need not be consecutive.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchProof {
    pub last_entry: EntryProof,
    /// Covers exactly the indexes below that of `last_entry`, or is empty.
    pub runs: Vec<LeafRun>,
}

/// Undisclosed leaves, and the disclosed ones that follow them.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeafRun {
    pub gap: CompactRange,
    /// Encoded [`Leaf`] values.
    pub leaves: Vec<Vec<u8>>,
}

impl EntryProof {
    /// Returns the lowest index from which the earlier entries of the proof's tree have the same status.
    pub fn get_status_start_index(&self) -> u64 {
        match self.verdict {
            Verdict::RootFinal {} => 0,
            Verdict::Orphaned { winner: Some(_), .. } => self.index,
            Verdict::GroundFinal { .. }
            | Verdict::Contested { .. }
            | Verdict::Undecided { .. }
            | Verdict::Orphaned { winner: None, .. } => self.root_record.record.checkpoint.size,
        }
    }
}

impl BatchProof {
    /// `leaves` are all encoded leaves between the frontier `gap` and `last_entry`, each with whether to disclose it.
    pub fn new(last_entry: EntryProof, mut gap: CompactRange, leaves: impl Iterator<Item = (Vec<u8>, bool)>) -> Self {
        let mut runs = Vec::<LeafRun>::new();
        for (leaf, is_disclosed) in leaves {
            if !is_disclosed {
                gap.append_leaf(hash_leaf(&leaf));
                continue;
            }
            let next_gap = CompactRange::create_empty(gap.get_end() + 1);
            match runs.last_mut() {
                Some(run) if gap.get_hashes().is_empty() => run.leaves.push(leaf),
                _ => runs.push(LeafRun { gap, leaves: vec![leaf] }),
            }
            gap = next_gap;
        }
        assert_eq!(gap.get_end(), last_entry.index, "leaves must end at the index of last_entry");
        if !runs.is_empty() {
            runs.push(LeafRun { gap, leaves: Vec::new() });
        }
        Self { last_entry, runs }
    }

    /// Lists the index and the encoded leaf of each entry, in log order. It verifies nothing.
    pub fn list_leaves(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let earlier = self.runs.iter().flat_map(|run| (run.gap.get_end()..).zip(run.leaves.iter().map(Vec::as_slice)));
        earlier.chain([(self.last_entry.index, &self.last_entry.leaf_bytes[..])])
    }

    /// Returns the entries in log order.
    pub fn verify(&self, verifier: &RootVerifier) -> Result<Vec<VerifiedEntry>, ProofError> {
        let VerifiedEntry { status, log, head, is_witnessed, .. } = self.last_entry.verify(verifier)?;
        self.verify_runs()?;
        let decode_entry =
            |(index, bytes)| Ok(VerifiedEntry { status, log, index, head, is_witnessed, leaf: codec::decode(bytes)? });
        self.list_leaves().map(decode_entry).collect()
    }

    /// Checks the earlier entries against `last_entry`, which the caller has verified.
    pub fn verify_runs(&self) -> Result<(), ProofError> {
        if self.runs.is_empty() {
            return Ok(());
        }
        let last = &self.last_entry;
        let create_error = |reason| Err(ProofError::WrongStatus { status: last.verdict.get_status(), reason });
        let frontier = self.compute_frontier(|_, _, _| {})?;
        let left_siblings = list_siblings(last).filter_map(|(is_left, hash)| is_left.then_some(hash));
        if frontier.get_end() != last.index || !left_siblings.eq(frontier.get_hashes().iter().rev()) {
            return create_error("the leaves of the batch do not precede its last entry");
        }
        if self.list_leaves().any(|(index, _)| index < last.get_status_start_index()) {
            return create_error("the verdict does not cover the first entry of the batch");
        }
        Ok(())
    }

    /// Calls `visit_node(level, index, hash)` for each node that the runs contain or determine.
    fn compute_frontier(&self, mut visit_node: impl FnMut(u32, u64, &Hash)) -> Result<CompactRange, MerkleError> {
        let mut frontier = CompactRange::default();
        for LeafRun { gap, leaves } in &self.runs {
            if gap.get_start() != frontier.get_end() {
                return Err(MerkleError::NotAdjacent { start: gap.get_start(), expected_start: frontier.get_end() });
            }
            let leaf_nodes = leaves.iter().zip(gap.get_end()..).map(|(leaf, index)| (0, index, hash_leaf(leaf)));
            for (level, index, hash) in gap.list_subtrees().chain(leaf_nodes) {
                visit_node(level, index, &hash);
                frontier.append_subtree(level, hash, &mut visit_node);
            }
        }
        Ok(frontier)
    }
}

/// Lists the inclusion proof from the leaf up, each hash with whether it is a left sibling. Above the level at which
/// the path joins the tree's right border, all are.
fn list_siblings(proof: &EntryProof) -> impl Iterator<Item = (bool, &Hash)> {
    let inner_level_count = u64::BITS - (proof.index ^ proof.tree_size.saturating_sub(1)).leading_zeros();
    let is_left = move |level| level >= inner_level_count || proof.index >> level & 1 == 1;
    (0..).map(is_left).zip(&proof.inclusion)
}

/// Derives the proof file of any entry of a verified batch.
pub struct BatchProver {
    last_entry: EntryProof,
    /// The key is a node's level and index.
    node_hashes: HashMap<(u32, u64), Hash>,
}

impl BatchProver {
    pub fn new(batch: &BatchProof) -> Result<Self, MerkleError> {
        let mut node_hashes = HashMap::new();
        batch.compute_frontier(|level, index, hash| {
            node_hashes.insert((level, index), *hash);
        })?;
        Ok(Self { last_entry: batch.last_entry.clone(), node_hashes })
    }

    /// Returns `None` unless the batch has `leaf_bytes` at `index`.
    pub fn prove_entry(&self, index: u64, leaf_bytes: Vec<u8>) -> Option<EntryProof> {
        let last = &self.last_entry;
        if (index, &leaf_bytes) == (last.index, &last.leaf_bytes) {
            return Some(last.clone());
        }
        if self.node_hashes.get(&(0, index)) != Some(&hash_leaf(&leaf_bytes)) {
            return None;
        }
        // At this level, the ancestors of the two entries are siblings. Above it, their inclusion proofs are equal.
        let sibling_level = (index ^ last.index).checked_ilog2()?;
        let get_sibling = |level| self.node_hashes.get(&(level, (index >> level) ^ 1)).copied();
        let mut inclusion: Vec<_> = (0..sibling_level).map(get_sibling).collect::<Option<_>>()?;
        let mut lower_left_count = (last.index % (1 << sibling_level)).count_ones();
        let mut last_ancestor = hash_leaf(&last.leaf_bytes);
        let mut last_siblings = list_siblings(last);
        loop {
            match last_siblings.next()? {
                (false, right) => last_ancestor = hash_children(&last_ancestor, right),
                (true, _) if lower_left_count == 0 => break,
                (true, left) => {
                    last_ancestor = hash_children(left, &last_ancestor);
                    lower_left_count -= 1;
                }
            }
        }
        inclusion.push(last_ancestor);
        inclusion.extend(last_siblings.map(|(_, hash)| hash));
        Some(EntryProof { leaf_bytes, index, inclusion, ..last.clone() })
    }
}
