//! How the root decides the tail of a log that closed during a dispute.
//!
//! Each satellite's [`Denial`] names at most one checkpoint, which covers every root-final one that it has cosigned. A
//! quorum of denials includes an honest cosigner of each root-final checkpoint, so a [`Ruling`] that links all their
//! checkpoints keeps it. That needs no honest endorser. One honest endorser ensures that the links exist.

use crate::{codec::Statement, derive::*, *};
use orbital_merkle::CompactRange;

/// A ruling without a quorum must add this many denials to the progress. As many ranges fit in any block.
pub const MIN_PART_DENIAL_COUNT: usize = 8;

/// An anchor with the endorsement of its checkpoint. In a denial or a ruling, its range starts at the closing checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EndorsedAnchor {
    pub anchor: Anchor,
    pub endorsement: Endorsement,
}

impl EndorsedAnchor {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        self.anchor.get_checkpoint()
    }

    /// Checks that the anchor extends `log` in `state`, and that it is endorsed. Returns its frontier.
    pub fn verify(&self, context: &CryptoContext, state: &RootState, log: LogId) -> Result<CompactRange, StateError> {
        let (log_state, validators) = state.get_log(log)?;
        let checkpoint = self.get_checkpoint();
        if checkpoint.log != log
            || checkpoint.size <= log_state.get_size()
            || checkpoint != self.endorsement.get_checkpoint()
        {
            return Err(DisputeError::InvalidDenial(log).into());
        }
        let frontier = self.anchor.extend_frontier(&log_state.frontier)?;
        self.anchor.certificate.verify(context, validators)?;
        state.registry.verify_past_endorsement(context, &self.endorsement)?;
        Ok(frontier)
    }
}

/// A satellite's statement, after the closing of a disputed log is final, that its witness votes have made no entry of
/// the tail root-final, except those under `exception`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Denial {
    pub log: LogId,
    pub exception: Option<Checkpoint>,
}

impl Statement for Denial {
    const DOMAIN: &'static str = "orbital/1/denial";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedDenial {
    pub log: LogId,
    /// The signature covers only its checkpoint. The rest shows that a ruling can keep it.
    pub exception: Option<EndorsedAnchor>,
    pub signer: NodeId,
    pub signature: BlsSignature,
}

impl SignedDenial {
    pub fn get_denial(&self) -> Denial {
        Denial { log: self.log, exception: self.exception.as_ref().map(|exception| *exception.get_checkpoint()) }
    }

    /// Does not verify `exception`.
    pub fn verify_signature(&self, context: &CryptoContext, committee: &Committee) -> Result<(), CertificateError> {
        let keys = committee.get_keys(self.signer).ok_or(CertificateError::InvalidSigner)?;
        let is_valid = context.verify_bls(&keys.bls, &self.get_denial(), &self.signature);
        is_valid.then_some(()).ok_or(CertificateError::InvalidSignature)
    }
}

/// The range to the next checkpoint of a ruling, and the satellites whose denials name that checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RulingStep {
    pub range: CompactRange,
    /// Empty only for the checkpoint of a [`RulingProgress`].
    pub signers: Bitmap,
}

/// Denials whose checkpoints lie on one branch. With a quorum, `kept` becomes root-final and every other entry is
/// orphaned. With fewer it is a *part*, which only advances the [`RulingProgress`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ruling {
    pub log: LogId,
    /// The satellites whose denials name no checkpoint. Every bitmap indexes the committee of the dispute.
    pub signers: Bitmap,
    /// Consecutive from the closing checkpoint.
    pub steps: Vec<RulingStep>,
    /// The checkpoint of the last step, if any.
    pub kept: Option<EndorsedAnchor>,
    /// The aggregate of all denials.
    pub signature: BlsSignature,
    /// From the current committee to that of the dispute, unless they are the same.
    pub committee_difference: Option<Difference>,
}

/// What the parts of a ruling that exceeds a block have shown so far.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RulingProgress {
    /// The denial of each of them names nothing, or a prefix of `kept`.
    pub signers: Bitmap,
    pub kept: Option<EndorsedAnchor>,
}

impl RulingProgress {
    pub fn get_checkpoint(&self) -> Option<Checkpoint> {
        self.kept.as_ref().map(|kept| *kept.get_checkpoint())
    }
}

impl Ruling {
    /// Returns each denial with its signers: first the one that names nothing, and then one for each step.
    fn list_denials(&self, closing_frontier: &CompactRange) -> Result<Vec<(Denial, &Bitmap)>, StateError> {
        let log = self.log;
        let mut frontier = closing_frontier.clone();
        let mut denials = vec![(Denial { log, exception: None }, &self.signers)];
        for RulingStep { range, signers } in &self.steps {
            if range.get_end() <= range.get_start() {
                return Err(DisputeError::InvalidRuling(log).into());
            }
            frontier.append_range(range)?;
            let checkpoint = Checkpoint { log, size: frontier.get_end(), root: frontier.compute_root()? };
            denials.push((Denial { log, exception: Some(checkpoint) }, signers));
        }
        Ok(denials)
    }
}

impl RootSnapshot {
    /// Returns the committee of the dispute, if the tail of `log` is undecided.
    pub fn find_denying_committee(&self, verifier: &RootVerifier, log: LogId) -> Option<Hashed<Committee>> {
        let committee_hash = self.state.get_undecided_tail(log).ok()?.1;
        if self.state.registry.committee.get_hash() == committee_hash {
            return Some(self.state.registry.committee.clone());
        }
        let handover =
            self.handovers.iter().find(|handover| handover.head.header.state.committee_hash == committee_hash);
        let epoch = handover.map_or(0, Handover::get_next_epoch);
        if verifier.get_committee(epoch).is_err() {
            verifier.verify_handovers(&self.handovers).ok()?;
        }
        verifier.get_committee(epoch).ok().filter(|committee| committee.get_hash() == committee_hash)
    }
}

impl RootState {
    pub fn apply_ruling(&mut self, context: &CryptoContext, ruling: &Ruling) -> Result<(), StateError> {
        let log = ruling.log;
        let (state, committee_hash) = self.get_undecided_tail(log)?;
        let committee = self.build_denying_committee(ruling).filter(|committee| committee.get_hash() == committee_hash);
        let committee = committee.filter(|committee| committee.has_endorsers());
        let committee = &committee.ok_or(DisputeError::WrongCommittee(log))?;
        let progress = state.dispute.get_progress();
        let earlier_checkpoint = progress.and_then(RulingProgress::get_checkpoint);

        let denials = ruling.list_denials(&state.frontier)?;
        let kept_checkpoint = ruling.kept.as_ref().map(|kept| *kept.get_checkpoint());
        if denials.last().and_then(|(denial, _)| denial.exception) != kept_checkpoint {
            return Err(DisputeError::InvalidRuling(log).into());
        }
        let mut signers = Bitmap::create_empty(committee.members.len());
        let mut groups = Vec::new();
        for (denial, group) in &denials {
            let keys = Vec::from_iter(group.select_members(&committee.members)?.iter().map(|member| &member.keys.bls));
            if group.list_indexes().any(|index| signers.contains_index(index)) {
                return Err(CertificateError::InvalidSigner.into());
            }
            group.list_indexes().for_each(|index| signers.insert_index(index));
            if !keys.is_empty() {
                groups.push(BlsGroup { keys, message: context.compute_message(denial) });
            } else if denial.exception.is_some_and(|checkpoint| Some(checkpoint) != earlier_checkpoint) {
                return Err(DisputeError::InvalidRuling(log).into());
            }
        }
        let covers_progress = denials.iter().any(|(denial, _)| denial.exception == earlier_checkpoint);
        if let Some(progress) = progress.filter(|_| covers_progress) {
            progress.signers.list_indexes().for_each(|index| signers.insert_index(index));
        }
        let denial_count = signers.count_indexes();
        let earlier_count = progress.map_or(0, |progress| progress.signers.count_indexes());
        let expected_count = committee.get_quorum_size().min(earlier_count + MIN_PART_DENIAL_COUNT);
        if denial_count < expected_count {
            return Err(DisputeError::TooFewDenials { log, denial_count, expected_count }.into());
        }
        if !context.scheme.verify_bls_aggregate(&groups, &ruling.signature) {
            return Err(CertificateError::InvalidSignature.into());
        }

        let mut ruled = LogState { dispute: Dispute::Ruled, ..state.clone() };
        if let Some(kept) = &ruling.kept {
            ruled.frontier = kept.verify(context, self, log)?;
            ruled.certificate = Some(kept.anchor.certificate.clone());
        }
        let next = if denial_count >= committee.get_quorum_size() {
            ruled
        } else {
            let progress = Box::new(RulingProgress { signers, kept: ruling.kept.clone() });
            LogState { dispute: Dispute::PartlyRuled { committee_hash, progress }, ..state.clone() }
        };
        self.chain.logs.insert(log, next);
        Ok(())
    }

    /// Returns the state of `log`, and the hash of the committee of its dispute.
    pub(crate) fn get_undecided_tail(&self, log: LogId) -> Result<(&LogState, Hash), DisputeError> {
        let state = self.chain.logs.get(&log).filter(|state| !state.status.is_active());
        state
            .and_then(|state| Some((state, state.dispute.get_committee_hash()?)))
            .ok_or(DisputeError::NoUndecidedTail(log))
    }

    fn build_denying_committee(&self, ruling: &Ruling) -> Option<Hashed<Committee>> {
        let current = &self.registry.committee;
        let Some(difference) = &ruling.committee_difference else { return Some(current.clone()) };
        codec::decode(&difference.apply(&codec::encode(current))?).ok()
    }
}
