//! Signs, verifies and relays the statements on which admissions and retirements wait.

use super::{
    Replica, Verdict, VotingStatus,
    receive::{Outcome, check_batch_size},
    send::collect_batch,
};
use crate::{Message, ReadinessBatch, item::ItemKey, summary::Knowledge};
use orbital_protocol::*;
use std::sync::Arc;

impl Replica {
    pub(super) fn advance_readiness(&mut self) {
        if let Some(signer) = self.find_admission_signer() {
            self.sign_readiness(ReadinessSubject::Admission, &*signer);
        }
        if let Some(signer) = self.get_voting_signer() {
            for subject in Vec::from_iter(self.list_retirements()) {
                self.sign_readiness(subject, &*signer);
            }
        }
        let committee = &self.tree.get_snapshot().state.registry.committee;
        self.pool.readiness.update_admission(self.now, committee, self.tree.get_tip().state);
    }

    /// Returns the end of the wait for further candidates, unless that has passed.
    pub(super) fn get_readiness_deadline(&self) -> Option<MissionTime> {
        self.pool.readiness.get_batch_end().filter(|end| *end > self.now)
    }

    pub(super) fn receive_readiness(&mut self, ReadinessBatch { readiness, signatures }: &ReadinessBatch) -> Outcome {
        check_batch_size(signatures.len())?;
        if let Err(verdict) = self.check_epoch(readiness.committee_epoch) {
            return Ok(verdict);
        }
        let subject = readiness.subject;
        let mut signatures = signatures.clone();
        signatures.retain(|(signer, _)| !self.pool.readiness.has_signature(subject, *signer));
        let is_relevant = subject == ReadinessSubject::Admission || self.list_retirements().any(|own| own == subject);
        if signatures.is_empty() || !is_relevant {
            return Ok(Verdict::Ignored);
        }
        let eligible = self.get_committee().get_readiness_signers(subject);
        let mut claims = Vec::new();
        for (id, signature) in &signatures {
            let signer = eligible.iter().find(|signer| signer.id == *id).ok_or(CertificateError::InvalidSigner)?;
            claims.push(self.context.create_claim(&signer.keys.bls, readiness, signature));
        }
        if !self.context.scheme.verify_bls(&claims) {
            return Err(CertificateError::InvalidSignature.into());
        }
        self.insert_readiness(subject, signatures);
        Ok(Verdict::Accepted)
    }

    /// The signatures for an operation follow that operation.
    pub(super) fn select_readiness(&self, peer: &Knowledge) -> Option<Message> {
        self.pool.readiness.list_signatures().find_map(|(subject, signatures)| {
            if matches!(subject, ReadinessSubject::Retirement(id) if !peer.items.contains(&ItemKey::Governance(id))) {
                return None;
            }
            let missing = signatures.iter().filter(|(signer, _)| !peer.readiness.contains(&(subject, **signer)));
            let signatures = collect_batch(missing.map(|(signer, signature)| (*signer, *signature)))?;
            let readiness = Readiness { committee_epoch: self.get_epoch(), subject };
            Some(Message::Readiness(ReadinessBatch { readiness, signatures }))
        })
    }

    /// Returns the signer whose keys the final head lists as a candidate.
    pub(super) fn find_candidate_signer(&self) -> Option<Arc<dyn Signer>> {
        let keys = self.get_committee().get_candidate_keys(self.config.node)?;
        self.config.signers.iter().find(|signer| signer.get_node_keys() == *keys).cloned()
    }

    /// A satellite that must rejoin could not vote, so it enters the committee only afterwards.
    fn find_admission_signer(&self) -> Option<Arc<dyn Signer>> {
        let is_signed = self.pool.readiness.has_signature(ReadinessSubject::Admission, self.config.node);
        if is_signed || self.get_voting_status() == VotingStatus::Rejoining {
            return None;
        }
        self.find_candidate_signer()
    }

    fn list_retirements(&self) -> impl Iterator<Item = ReadinessSubject> {
        let registry = &self.get_final_state().registry;
        let operations = self.pool.list_operations().filter(|(_, signed)| signed.operation.needs_readiness(registry));
        operations.map(|(id, _)| ReadinessSubject::Retirement(id))
    }

    fn sign_readiness(&mut self, subject: ReadinessSubject, signer: &dyn Signer) {
        if !self.pool.readiness.has_signature(subject, self.config.node) {
            let signature = self.context.sign_bls(signer, &Readiness { committee_epoch: self.get_epoch(), subject });
            self.insert_readiness(subject, vec![(self.config.node, signature)]);
        }
    }

    fn insert_readiness(&mut self, subject: ReadinessSubject, signatures: Vec<(NodeId, BlsSignature)>) {
        self.pool.readiness.insert_signatures(self.now, subject, signatures);
        self.pool.update_tip(&self.context, self.now, self.tree.get_tip());
        self.revision += 1;
    }
}
