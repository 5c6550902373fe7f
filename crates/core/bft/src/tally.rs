//! Collects the votes of one view into certificates.

use std::collections::BTreeMap;

use crate::{Authenticator, BlockId, Certificate, Config, MemberIndex, Phase, Signature, Statement, Vote};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Verification {
    Unverified,
    Valid,
    Invalid,
}

#[derive(Clone, Debug, Hash)]
struct Ballot {
    block: BlockId,
    signature: Signature,
    verification: Verification,
}

/// Holds each member's first vote per height and phase. The caller bounds the heights.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Tally {
    ballots: BTreeMap<(u64, Phase), BTreeMap<MemberIndex, Ballot>>,
}

impl Tally {
    /// Counts a vote, and returns a certificate if this vote completes the quorum.
    ///
    /// Signatures are verified in one batch when a quorum matches. Later votes are never verified.
    pub fn add_vote(
        &mut self,
        config: &Config,
        authenticator: &dyn Authenticator,
        signer: MemberIndex,
        vote: Vote,
        signature: Signature,
    ) -> Option<Certificate> {
        let ballots = self.ballots.entry((vote.block.height, vote.phase)).or_default();
        if ballots.contains_key(&signer) {
            return None;
        }
        let verification = if signer == config.own_index { Verification::Valid } else { Verification::Unverified };
        ballots.insert(signer, Ballot { block: vote.block, signature, verification });

        let is_counted = |ballot: &Ballot| ballot.block == vote.block && ballot.verification != Verification::Invalid;
        let mut counted: Vec<_> = ballots.iter_mut().filter(|(_, ballot)| is_counted(ballot)).collect();
        if counted.len() != config.get_quorum_size() {
            return None;
        }
        let signatures = counted.iter().map(|(signer, ballot)| (**signer, ballot.signature)).collect();
        counted.retain(|(_, ballot)| ballot.verification == Verification::Unverified);
        let batch: Vec<_> = counted.iter().map(|(signer, ballot)| (**signer, ballot.signature)).collect();
        let statement = Statement::Vote { instance: config.instance, vote };
        if authenticator.verify_signatures(&statement, &batch) {
            return Some(Certificate { vote, signatures });
        }
        for ((_, ballot), signed) in counted.into_iter().zip(batch) {
            let is_valid = authenticator.verify_signatures(&statement, &[signed]);
            ballot.verification = if is_valid { Verification::Valid } else { Verification::Invalid };
        }
        None
    }

    /// Yields the phase, block and signature of each vote of `signer`.
    pub fn get_votes(&self, signer: MemberIndex) -> impl Iterator<Item = (Phase, BlockId, Signature)> {
        self.ballots.iter().filter_map(move |((_, phase), ballots)| {
            ballots.get(&signer).map(|ballot| (*phase, ballot.block, ballot.signature))
        })
    }

    /// Forgets the votes at or below `committed_height`.
    pub fn prune_votes(&mut self, committed_height: u64) {
        self.ballots.retain(|(height, _), _| *height > committed_height);
    }
}
