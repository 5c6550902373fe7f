//! Checks the checkpoints that the adversary can prove as root-final with the signatures of one state.
//!
//! The production verifier decides which votes prove a checkpoint, and the production state which denials make a ruling.

use super::{
    automaton::{History, count_signers},
    log_change::*,
    ruling::{Denials, list_rulings},
    tree::*,
};
use crate::{branch::is_consistent, forge::*};
use orbital_protocol::*;
use std::collections::{BTreeSet, HashMap};

pub struct FinalityCheck<'a> {
    tree: &'a ModelTree<'a>,
    proofs: Vec<AnchorProof>,
    /// The branches at which a ruling can end the forked log, by closing block.
    ruled_branches: HashMap<(usize, Denials), BTreeSet<&'static str>>,
    pub has_witnessed_anchor: bool,
}

/// The fewest votes of one phase with which the verifier accepts the anchor of `log` in `block`.
#[derive(Debug, Clone, Copy)]
struct AnchorProof {
    block: usize,
    log: LogId,
    branch: &'static str,
    phase: Phase,
    signer_count: usize,
}

impl<'a> FinalityCheck<'a> {
    pub fn new(tree: &'a ModelTree<'a>) -> Self {
        let proofs = if tree.has_witness_votes() { list_anchor_proofs(tree) } else { Vec::new() };
        Self { tree, proofs, ruled_branches: HashMap::new(), has_witnessed_anchor: false }
    }

    pub fn has_ruling(&self) -> bool {
        self.ruled_branches.values().any(|branches| !branches.is_empty())
    }

    /// Returns the violated property and the blocks that violate it.
    pub fn check_histories(&mut self, histories: [&History; 3]) -> Result<(), String> {
        let proofs = self.list_available_proofs(histories);
        self.has_witnessed_anchor |= proofs.iter().any(|proof| proof.phase == Phase::Witness);
        for proof in &proofs {
            let is_conflict =
                |other: &&AnchorProof| other.log == proof.log && !is_consistent(other.branch, proof.branch);
            if let Some(other) = proofs.iter().find(is_conflict) {
                return Err(format!("two branches are root-final: {proof:?} and {other:?}"));
            }
            let blocks = 1..self.tree.blocks.len();
            for block in blocks.filter(|&block| count_signers(histories, Phase::Commit, block) >= QUORUM_SIZE) {
                let TestBlock { header, state, .. } = &self.tree.blocks[block];
                self.check_head(proof, header, state).map_err(|error| format!("final block {block} {error}"))?;
                if !state.chain.logs[&proof.log].is_tail_undecided() {
                    continue;
                }
                let entry = self.ruled_branches.entry((block, histories.map(|history| history.denials.clone())));
                let branches = entry.or_insert_with_key(|(_, denials)| list_rulings(self.tree, state, denials));
                if let Some(branch) = branches.iter().find(|branch| !branch.starts_with(proof.branch)) {
                    return Err(format!("a ruling for {branch:?} after final block {block} orphans {proof:?}"));
                }
            }
        }
        Ok(())
    }

    /// Checks a final head that an honest proposer has reached from a state with `histories`.
    pub fn check_resumed_head(&self, histories: [&History; 3], head: &RootSnapshot) -> Result<(), String> {
        let mut proofs = self.list_available_proofs(histories).into_iter();
        let result = proofs.try_for_each(|proof| self.check_head(&proof, &head.head.header, &head.state));
        result.map_err(|error| format!("the final head after the resumption {error}"))
    }

    /// Checks a block after a readmission from `base`. It must keep each checkpoint of `reported_blocks` that a child of
    /// `base` can keep. Outside the chain of `base`, a child of the `certified` block must be able to keep it too.
    pub fn check_readmitted_block(
        &self,
        histories: [&History; 3],
        reported_blocks: &[usize],
        base: usize,
        certified: Option<usize>,
        header: &BlockHeader,
        state: &RootState,
    ) -> Result<(), String> {
        let mut proofs = self.list_available_proofs(histories);
        // The header of genesis is of no later view, so `base` may omit the checkpoint.
        proofs.retain(|proof| {
            let blocks = &self.tree.blocks;
            let can_keep = |block: usize| self.check_head(proof, &blocks[0].header, &blocks[block].state).is_ok();
            reported_blocks.contains(&proof.block)
                && can_keep(base)
                && (self.tree.shape.is_ancestor(proof.block, base) || certified.is_none_or(can_keep))
        });
        proofs.iter().try_for_each(|proof| self.check_head(proof, header, state))
    }

    fn list_available_proofs(&self, histories: [&History; 3]) -> Vec<AnchorProof> {
        let proofs = self.proofs.iter().copied();
        proofs.filter(|proof| count_signers(histories, proof.phase, proof.block) >= proof.signer_count).collect()
    }

    fn check_head(&self, proof: &AnchorProof, header: &BlockHeader, state: &RootState) -> Result<(), String> {
        let branch = get_branch(state, proof.log);
        let log_state = &state.chain.logs[&proof.log];
        let BlockHeader { committee_epoch, view, .. } = self.tree.blocks[proof.block].header;
        let violation = if branch.starts_with(proof.branch) {
            return Ok(());
        } else if !proof.branch.starts_with(branch) {
            "conflicts with"
        } else if log_state.is_tail_orphaned() {
            "orphans"
        } else if state.registry.committee.epoch > committee_epoch && log_state.status.is_active() {
            "changes the committee without"
        } else if (header.committee_epoch, header.view) > (committee_epoch, view) && !log_state.is_disputed() {
            "is of a later view and omits"
        } else {
            return Ok(());
        };
        Err(format!("{violation} {proof:?}"))
    }
}

fn list_anchor_proofs(tree: &ModelTree<'_>) -> Vec<AnchorProof> {
    let mut proofs = Vec::new();
    for block in 1..tree.blocks.len() {
        let TestBlock { header, state, .. } = &tree.blocks[block];
        let verifier = tree.forge.fleet.create_verifier();
        if header.committee_epoch > 0 {
            verifier.verify_handovers(&[tree.create_handover(block)]).unwrap();
        }
        for log in [FORKED_CENTER_INDEX, HONEST_CENTER_INDEX].map(get_log) {
            let branch = get_branch(state, log);
            if branch.is_empty() {
                continue;
            }
            for phase in Phase::ALL {
                let is_accepted = |&signer_count: &usize| {
                    let head = tree.certify_header(phase, block, INTACT_SATELLITE, signer_count);
                    let snapshot = RootSnapshot::new(Vec::new(), head, state.clone());
                    snapshot.prove_record(log).unwrap().verify_anchor(&verifier).is_ok()
                };
                let signer_count = (1..=SATELLITE_COUNT).find(is_accepted);
                proofs.extend(signer_count.map(|signer_count| AnchorProof { block, log, branch, phase, signer_count }));
            }
        }
    }
    proofs
}
