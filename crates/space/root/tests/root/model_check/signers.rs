//! The signers of the certificates that the adversary can present.
//!
//! In a tree with a joint change, each satellite belongs to other quorums, so its certificates have the true signers.

use super::{automaton::History, shape::BlockKind, tree::*};
use orbital_protocol::*;

/// It is the same in every committee.
pub const BYZANTINE_SATELLITE: NodeId = NodeId(SATELLITE_COUNT as u16);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Signers {
    /// Any satellites other than the receiver.
    Count(usize),
    /// The satellites with a bit in `mask`, as far as `voters` has them.
    Listed { mask: u8, voters: CertificateVoters },
}

/// The first committee alone, both, and the next committee alone. The production code decides which fits a block.
const CERTIFICATE_VOTERS: [CertificateVoters; 3] = [
    CertificateVoters { epoch_offset: 0, is_joint: false },
    CertificateVoters { epoch_offset: 0, is_joint: true },
    CertificateVoters { epoch_offset: 1, is_joint: false },
];

/// Counts the Byzantine satellite too.
pub fn count_signers(histories: [&History; 3], phase: Phase, block: usize) -> usize {
    compute_signer_mask(histories, phase, block, true).count_ones() as usize
}

/// Has the bit of each satellite's number, or with `is_anonymous` of its index in `histories`.
fn compute_signer_mask(histories: [&History; 3], phase: Phase, block: usize, is_anonymous: bool) -> u8 {
    let signers = (1..).zip(histories).filter(|(_, history)| history.has_vote(phase, block));
    let numbers = signers.map(|(index, history)| if is_anonymous { index } else { history.node.0 });
    numbers.chain([BYZANTINE_SATELLITE.0]).map(|number| 1 << number).sum()
}

impl ModelTree<'_> {
    pub fn has_joint_change(&self) -> bool {
        self.shape.0.iter().any(|spec| matches!(spec.kind, BlockKind::Admission | BlockKind::Retirement(_)))
    }

    /// Lists the largest sets of signers that `histories` allow. Those of the next committee alone need a handover.
    pub fn list_available_signers(&self, histories: [&History; 3], phase: Phase, block: usize) -> Vec<Signers> {
        if !self.has_joint_change() {
            return vec![Signers::Count(count_signers(histories, phase, block).min(QUORUM_SIZE))];
        }
        let mask = compute_signer_mask(histories, phase, block, false);
        let has_handover = || {
            let blocks = (1..self.blocks.len()).filter(|&other| self.get_committee(other) == self.get_committee(block));
            let is_committed = |other| {
                let mask = compute_signer_mask(histories, Phase::Commit, other, false);
                self.is_final(other, Signers::Listed { mask, voters: CERTIFICATE_VOTERS[1] })
            };
            self.get_committee(block).epoch > 0 && blocks.into_iter().any(is_committed)
        };
        let voters = CERTIFICATE_VOTERS.into_iter().filter(|voters| voters.epoch_offset == 0 || has_handover());
        voters.map(|voters| Signers::Listed { mask, voters }).collect()
    }

    /// Lists every result of [`Self::list_available_signers`].
    pub fn list_possible_signers(&self) -> Vec<Signers> {
        if !self.has_joint_change() {
            return (1..=QUORUM_SIZE).map(Signers::Count).collect();
        }
        let masks = (0..8).map(|honest_mask| honest_mask << 1 | 1 << BYZANTINE_SATELLITE.0);
        masks.flat_map(|mask| CERTIFICATE_VOTERS.map(|voters| Signers::Listed { mask, voters })).collect()
    }

    /// Returns whether the production verifier accepts the commit votes of `signers` for `block`.
    pub fn is_final(&self, block: usize, signers: Signers) -> bool {
        let head = self.certify_header(Phase::Commit, block, INTACT_SATELLITE, signers);
        self.verifiers[block].verify_head(&head).is_ok()
    }

    pub fn get_committee(&self, block: usize) -> &Hashed<Committee> {
        &self.blocks[block].state.registry.committee
    }

    pub fn certify_listed_signers(
        &self,
        phase: Phase,
        block: usize,
        mask: u8,
        voters: CertificateVoters,
    ) -> QuorumCertificate {
        let committee = self.get_committee(if voters.epoch_offset == 0 { 0 } else { block });
        let eligible =
            committee.list_joint_voters().take(if voters.is_joint { usize::MAX } else { committee.members.len() });
        let eligible = Vec::from_iter(eligible.map(|satellite| satellite.id));
        let indexes = Vec::from_iter((0..eligible.len()).filter(|&index| mask >> eligible[index].0 & 1 == 1));
        let statement = VoteStatement { phase, block: self.blocks[block].get_id() };
        let signatures =
            Vec::from_iter(indexes.iter().map(|&index| self.sign_statement(0, eligible[index], &statement)));
        let certificate = self.forge.certify_block(phase, &self.blocks[block], &[1]);
        QuorumCertificate {
            groups: vec![SignerGroup { offset: 0, signers: Bitmap::from_indexes(eligible.len(), indexes) }],
            signature: self.forge.fleet.context.scheme.aggregate_bls(&signatures).unwrap_or(certificate.signature),
            voters,
            ..certificate
        }
    }
}
