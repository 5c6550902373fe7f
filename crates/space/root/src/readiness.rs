//! The signatures of [`Readiness`] that a node holds, and the items that it builds from them.

use crate::{
    Item,
    admission::{AdmissionRounds, is_recent_hour},
    summary::create_signer_bitmap,
};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::{collections::BTreeMap, sync::Arc};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadinessBatch {
    pub readiness: Readiness,
    pub signatures: Vec<(NodeId, BlsSignature)>,
}

/// Holds verified signatures of the final head's committee epoch: for the admission, and for each pending operation.
#[derive(Clone, Default)]
pub(crate) struct ReadinessTable {
    signatures: BTreeMap<ReadinessSubject, BTreeMap<NodeId, BlsSignature>>,
    pub admission: AdmissionRounds,
}

impl ReadinessTable {
    /// A signature for the admission stands for those of earlier hours too.
    pub fn has_signature(&self, subject: ReadinessSubject, signer: NodeId) -> bool {
        let last_subject = match subject {
            ReadinessSubject::Admission { .. } => ReadinessSubject::Admission { hour: u32::MAX },
            _ => subject,
        };
        self.signatures.range(subject..=last_subject).any(|(_, known)| known.contains_key(&signer))
    }

    pub fn insert_signatures(
        &mut self,
        now: MissionTime,
        subject: ReadinessSubject,
        signatures: Vec<(NodeId, BlsSignature)>,
    ) {
        if let ReadinessSubject::Admission { hour } = subject {
            for (candidate, _) in &signatures {
                self.admission.record_signature(now, *candidate, hour);
                self.signatures.range_mut(..subject).for_each(|(_, earlier)| _ = earlier.remove(candidate));
            }
            self.signatures.retain(|_, known| !known.is_empty());
        }
        self.signatures.entry(subject).or_default().extend(signatures);
    }

    pub fn list_signatures(&self) -> impl Iterator<Item = (ReadinessSubject, &BTreeMap<NodeId, BlsSignature>)> {
        self.signatures.iter().map(|(subject, signatures)| (*subject, signatures))
    }

    /// Lists the signers for a summary.
    pub fn list_signers(&self) -> Vec<(ReadinessSubject, Bitmap)> {
        self.list_signatures().map(|(subject, known)| (subject, create_signer_bitmap(known.keys().copied()))).collect()
    }

    pub fn retain_operations(&mut self, is_pending: impl Fn(OperationId) -> bool) {
        self.signatures.retain(|subject, _| subject.get_operation().is_none_or(&is_pending));
    }

    /// A signature from the future would stand for every one until then.
    pub fn clamp_times(&mut self, now: MissionTime) {
        self.signatures.retain(
            |subject, _| !matches!(subject, ReadinessSubject::Admission { hour } if !is_recent_hour(now, *hour)),
        );
        self.admission = AdmissionRounds::default();
    }

    /// Decides whether a child of `tip` must hold the admission. `committee` is that of the final head.
    pub fn update_admission(&mut self, now: MissionTime, committee: &Committee, tip: &RootState) {
        let is_applicable =
            tip.registry.committee.epoch == committee.epoch && tip.list_active_disputes().next().is_none();
        self.admission.advance_time(now, committee.candidates.len(), is_applicable);
    }

    /// Returns the admission if it is due.
    pub fn build_admission(&self, context: &CryptoContext, committee: &Committee) -> Option<Item> {
        self.admission.get_due_time()?;
        let certificates = self.list_signatures().filter_map(|(subject, signatures)| {
            let ReadinessSubject::Admission { hour } = subject else { return None };
            let mut signatures = signatures.clone();
            self.admission.retain_admitted(&mut signatures);
            Some((hour, ReadinessCertificate::aggregate(context, &committee.candidates, &signatures)?))
        });
        Some(Item::Admission(Arc::new(certificates.collect())))
    }

    /// Adds to an operation the signatures for it, if there are any.
    pub fn confirm_item(&self, context: &CryptoContext, committee: &Committee, item: Item) -> Item {
        let Item::Governance(signed) = &item else { return item };
        let id = signed.operation.compute_id();
        let next_keys = signed.operation.list_next_keys(committee);
        let readiness = OperationReadiness {
            voting_keys: self.build_certificate(context, &committee.members, ReadinessSubject::VotingKey(id)),
            next_keys: self.build_certificate(context, &next_keys, ReadinessSubject::NextKey(id)),
        };
        if readiness == OperationReadiness::default() {
            return item;
        }
        Item::ConfirmedGovernance(Arc::clone(signed), Arc::new(readiness))
    }

    fn build_certificate(
        &self,
        context: &CryptoContext,
        eligible: &[Satellite],
        subject: ReadinessSubject,
    ) -> Option<ReadinessCertificate> {
        ReadinessCertificate::aggregate(context, eligible, self.signatures.get(&subject)?)
    }
}
