//! Signs, verifies and relays the statements on which changes of the voters wait.

use super::{
    Replica, Verdict, VotingStatus,
    receive::{Outcome, check_batch_size},
    send::collect_batch,
};
use crate::{
    HOUR_MS, Message, ReadinessBatch,
    admission::{compute_admission_hour, is_recent_hour},
    item::ItemKey,
    summary::Knowledge,
};
use orbital_protocol::*;
use std::sync::Arc;

impl Replica {
    pub(super) fn advance_readiness(&mut self) {
        let admission = ReadinessSubject::Admission { hour: compute_admission_hour(self.now) };
        if let Some(signer) = self.find_admission_signer()
            && !self.pool.readiness.has_signature(admission, self.config.node)
        {
            self.sign_readiness(admission, &*signer);
        }
        if let Some(voting_signer) = self.get_voting_signer() {
            let operations = self.list_waiting_operations().map(|(id, signed)| (id, Arc::clone(signed)));
            for (id, signed) in Vec::from_iter(operations) {
                let next_keys = signed.operation.list_next_keys(self.get_committee());
                let own_keys = next_keys.iter().find(|satellite| satellite.id == self.config.node);
                // Its operator may discard the voting key once the operation is in effect, so that key must not confirm it.
                let next_signer = own_keys.and_then(|satellite| self.find_key_signer(&satellite.keys));
                let (subject, signer) = match next_signer.filter(|signer| self.may_prove_key(&**signer)) {
                    Some(next_signer) => (ReadinessSubject::NextKey(id), next_signer),
                    None => (ReadinessSubject::VotingKey(id), voting_signer.clone()),
                };
                if !self.pool.readiness.has_signature(subject, self.config.node) {
                    self.sign_readiness(subject, &*signer);
                }
            }
        }
        let committee = &self.tree.get_snapshot().state.registry.committee;
        self.pool.readiness.update_admission(self.now, committee, self.tree.get_tip().state);
    }

    /// Returns when the round of the admission ends, or this candidate signs again.
    pub(super) fn get_readiness_deadline(&self) -> Option<MissionTime> {
        let next_hour = self.find_admission_signer().map(|_| MissionTime((self.now.0 / HOUR_MS + 1) * HOUR_MS));
        self.pool.readiness.admission.get_round_end().into_iter().chain(next_hour).filter(|time| *time > self.now).min()
    }

    pub(super) fn receive_readiness(&mut self, ReadinessBatch { readiness, signatures }: &ReadinessBatch) -> Outcome {
        check_batch_size(signatures.len())?;
        if let Err(verdict) = self.check_epoch(readiness.committee_epoch) {
            return Ok(verdict);
        }
        let subject = readiness.subject;
        let mut signatures = signatures.clone();
        signatures.retain(|(signer, _)| !self.pool.readiness.has_signature(subject, *signer));
        if signatures.is_empty() {
            return Ok(Verdict::Ignored);
        }
        let Some(eligible) = self.list_eligible_signers(subject) else { return Ok(Verdict::Ignored) };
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
            let is_useful = match subject {
                ReadinessSubject::Admission { hour } => is_recent_hour(self.now, hour),
                ReadinessSubject::VotingKey(id) | ReadinessSubject::NextKey(id) => {
                    peer.items.contains(&ItemKey::Governance(id))
                }
            };
            if !is_useful {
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
        self.find_key_signer(self.get_committee().get_candidate_keys(self.config.node)?)
    }

    /// A satellite that must rejoin could not vote, so it enters the committee only afterwards.
    fn find_admission_signer(&self) -> Option<Arc<dyn Signer>> {
        let signer = self.find_candidate_signer().filter(|signer| self.may_prove_key(&**signer));
        signer.filter(|_| self.get_voting_status() != VotingStatus::Rejoining)
    }

    /// A voter must not move its vote to a key that it may lack after a restart. A satellite without a vote deletes no key.
    fn may_prove_key(&self, signer: &dyn Signer) -> bool {
        !signer.is_expiring() || self.get_committee().get_index(self.config.node).is_none()
    }

    /// Lists the pending operations that wait for signatures.
    fn list_waiting_operations(&self) -> impl Iterator<Item = (OperationId, &Arc<SignedGovernance>)> {
        let registry = &self.get_final_state().registry;
        self.pool.list_operations().filter(|(_, signed)| signed.operation.needs_readiness(registry))
    }

    /// Lists who may sign for `subject`, with which keys. Returns `None` for an operation that does not wait here, or an
    /// hour that is not recent.
    fn list_eligible_signers(&self, subject: ReadinessSubject) -> Option<Vec<Satellite>> {
        let committee = self.get_committee();
        let find_operation = |id| Some(&self.list_waiting_operations().find(|waiting| waiting.0 == id)?.1.operation);
        match subject {
            ReadinessSubject::Admission { hour } => {
                is_recent_hour(self.now, hour).then(|| committee.candidates.clone())
            }
            ReadinessSubject::VotingKey(id) => find_operation(id).map(|_| committee.members.clone()),
            ReadinessSubject::NextKey(id) => find_operation(id).map(|operation| operation.list_next_keys(committee)),
        }
    }

    fn sign_readiness(&mut self, subject: ReadinessSubject, signer: &dyn Signer) {
        let signature = self.context.sign_bls(signer, &Readiness { committee_epoch: self.get_epoch(), subject });
        self.insert_readiness(subject, vec![(self.config.node, signature)]);
    }

    fn insert_readiness(&mut self, subject: ReadinessSubject, signatures: Vec<(NodeId, BlsSignature)>) {
        self.pool.readiness.insert_signatures(self.now, subject, signatures);
        self.pool.update_tip(&self.context, self.now, self.tree.get_tip());
        self.revision += 1;
    }
}
