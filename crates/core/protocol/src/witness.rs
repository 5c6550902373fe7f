//! Checkpoints that a quorum of witness votes has made root-final before, or without, their block.
//!
//! A witnessed header is never a head or a handover: its block may be abandoned. It proves only the checkpoints of the
//! logs whose [`DisputeStatus`] is `Undisputed`, and nothing about their status or the registry. If its committee has
//! endorsers, the checkpoint must also be endorsed.

use crate::{derive::*, *};
use orbital_merkle::check_root;
use std::{collections::BTreeMap, sync::Arc};

/// A block with a witness certificate, and its state.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WitnessedBlock {
    pub head: CertifiedHeader,
    pub state: RootState,
}

impl WitnessedBlock {
    /// Returns how many entries of `log` this block makes root-final.
    pub fn get_anchored_size(&self, log: LogId) -> u64 {
        self.get_log_state(log).map_or(0, LogState::get_size)
    }

    /// Returns `None` if this block makes no entry of `log` root-final.
    pub fn get_anchor(&self, log: LogId) -> Option<RootAnchor> {
        let state = self.get_log_state(log)?.clone();
        Some(RootAnchor { proof: Arc::new(self.state.prove_record(&self.head, log)?), state })
    }

    fn get_log_state(&self, log: LogId) -> Option<&LogState> {
        let committee = &self.state.registry.committee;
        self.state.chain.logs.get(&log).filter(|state| state.get_witnessed_certificate(committee).is_some())
    }
}

/// A root-final anchor of one log, with its proof against a final head or a witnessed header.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootAnchor {
    pub proof: Arc<RecordProof>,
    /// Under a witnessed header, `status` is not final.
    pub state: LogState,
}

impl RootAnchor {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.proof.record.checkpoint
    }

    pub fn get_size(&self) -> u64 {
        self.get_checkpoint().size
    }

    /// `verifier` must have verified the head of `registry`.
    pub fn verify(&self, verifier: &RootVerifier, registry: &Registry) -> Result<(), ProofError> {
        let EpochRecord { checkpoint, status, dispute, is_endorsed, .. } = &self.proof.record;
        let validators = registry.get_validators(checkpoint.log);
        let validators = validators.ok_or(CertificateError::Malformed("the final head lacks the anchor's log"))?;
        if self.state.get_checkpoint(checkpoint.log) != *checkpoint
            || self.state.get_size() != checkpoint.size
            || self.state.status != *status
            || self.state.dispute.get_status() != *dispute
            || self.state.is_endorsed != *is_endorsed
        {
            return Err(CertificateError::Malformed("the anchor's state does not match its record").into());
        }
        check_root(self.state.frontier.compute_root()?, checkpoint.root)?;
        self.proof.verify_anchor(verifier)?;
        if let Some(certificate) = &self.state.certificate {
            certificate.verify(verifier.get_context(), validators)?;
        }
        Ok(())
    }
}

/// The largest witnessed anchor of each log, until a final head reaches it. A later head or witnessed header can
/// dispute the log at a smaller size, so the newest header does not replace these anchors.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WitnessedAnchors(BTreeMap<LogId, RootAnchor>);

impl WitnessedAnchors {
    /// Returns the largest root-final anchor of `log`. Its proof is against the final `head` if that has reached it.
    pub fn get_newest_anchor(&self, head: &RootSnapshot, log: LogId) -> Option<RootAnchor> {
        let state = head.state.chain.logs.get(&log)?;
        match self.0.get(&log) {
            Some(anchor) if anchor.state.get_size() > state.get_size() => Some(anchor.clone()),
            _ => Some(RootAnchor { proof: Arc::new(head.prove_record(log)?), state: state.clone() }),
        }
    }

    /// Returns the size of [`Self::get_newest_anchor`], or 0.
    pub fn get_root_final_size(&self, head: &RootSnapshot, log: LogId) -> u64 {
        let witnessed_size = self.0.get(&log).map_or(0, |anchor| anchor.state.get_size());
        witnessed_size.max(head.state.get_log_size(log))
    }

    /// Returns the state of `log` in the final `head`, with the largest root-final anchor in place of the head's.
    pub fn get_log_state(&self, head: &RootSnapshot, log: LogId) -> Option<LogState> {
        let mut state = head.state.chain.logs.get(&log)?.clone();
        if let Some(anchor) = self.0.get(&log).filter(|anchor| anchor.get_size() > state.get_size()) {
            state.frontier = anchor.state.frontier.clone();
            state.certificate = anchor.state.certificate.clone();
            state.is_endorsed = anchor.state.is_endorsed && state.dispute == Dispute::Undisputed;
        }
        Some(state)
    }

    pub fn get_anchor(&self, log: LogId) -> Option<&RootAnchor> {
        self.0.get(&log)
    }

    pub fn list_anchors(&self) -> impl Iterator<Item = &RootAnchor> {
        self.0.values()
    }

    /// Returns whether `anchor`, if it is valid, makes further entries root-final.
    pub fn is_new_anchor(&self, head: &RootSnapshot, anchor: &RootAnchor) -> bool {
        anchor.get_size() > self.get_root_final_size(head, anchor.get_checkpoint().log)
    }

    /// Verifies and keeps `anchor` if it makes further entries root-final, and returns whether it does.
    /// `verifier` must have verified `head`.
    pub fn insert_anchor(
        &mut self,
        verifier: &RootVerifier,
        head: &RootSnapshot,
        anchor: RootAnchor,
    ) -> Result<bool, ProofError> {
        if !self.is_new_anchor(head, &anchor) {
            return Ok(false);
        }
        anchor.verify(verifier, &head.state.registry)?;
        self.0.insert(anchor.get_checkpoint().log, anchor);
        Ok(true)
    }

    /// Keeps and returns the anchors of the verified `block` that make further entries root-final.
    pub fn insert_block(&mut self, head: &RootSnapshot, block: &WitnessedBlock) -> Vec<RootAnchor> {
        let logs = block.state.chain.logs.keys().copied();
        let advanced_logs = logs.filter(|&log| block.get_anchored_size(log) > self.get_root_final_size(head, log));
        let anchors: Vec<_> = advanced_logs.filter_map(|log| block.get_anchor(log)).collect();
        self.0.extend(anchors.iter().map(|anchor| (anchor.get_checkpoint().log, anchor.clone())));
        anchors
    }

    /// Drops the anchors that the final `head` has reached.
    pub fn prune_anchors(&mut self, head: &RootSnapshot) {
        self.0.retain(|log, anchor| anchor.state.get_size() > head.state.get_log_size(*log));
    }
}

impl RootState {
    /// Returns whether a witnessed anchor of `log` can exceed the one in this final state.
    pub fn may_have_witnessed_anchor(&self, log: LogId) -> bool {
        self.registry.committee.has_witness_votes()
            && self.chain.logs.get(&log).is_some_and(|state| !state.is_tail_orphaned())
    }
}

impl CertifiedHeader {
    /// Returns whether the certificate consists of witness votes, so that the header is no final head.
    pub fn is_witnessed(&self) -> bool {
        self.certificate.as_ref().is_some_and(|certificate| certificate.phase == Phase::Witness)
    }
}

impl RecordProof {
    pub fn is_witnessed(&self) -> bool {
        self.head.is_witnessed()
    }

    /// Checks that the record's checkpoint is root-final, under a final head or a witnessed header. Unlike
    /// [`Self::verify`], it does not prove the record's status.
    pub fn verify_anchor(&self, verifier: &RootVerifier) -> Result<(), ProofError> {
        if !self.is_witnessed() {
            return self.verify(verifier);
        }
        if self.record.dispute != DisputeStatus::Undisputed || self.record.checkpoint.size == 0 {
            return Err(CertificateError::Malformed("witness votes cover only the anchors of undisputed logs").into());
        }
        if !verifier.get_committee(self.head.header.committee_epoch)?.can_witness_anchor(self.record.is_endorsed) {
            return Err(
                CertificateError::Malformed("this committee's witness votes cover only endorsed anchors").into()
            );
        }
        self.verify_record_inclusion()?;
        Ok(verifier.verify_witnessed_header(&self.head)?)
    }
}
