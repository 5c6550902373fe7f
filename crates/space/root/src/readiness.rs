//! The signatures of [`Readiness`] that a node holds, and the items that it builds from them.

use crate::{HOUR_MS, Item, summary::create_signer_bitmap};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::{collections::BTreeMap, sync::Arc};

/// The admission stops waiting for the other candidates once none has signed for this long. A satellite
/// that proposes gets signatures only in its passes, and with 3 hours it needed twice as many committee changes.
const BATCH_IDLE_TIMEOUT_MS: u64 = 6 * HOUR_MS;
/// Bounds the delay from Byzantine candidates that sign one after the other.
const MAX_BATCH_DURATION_MS: u64 = 24 * HOUR_MS;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadinessBatch {
    pub readiness: Readiness,
    pub signatures: Vec<(NodeId, BlsSignature)>,
}

/// Holds verified signatures of the final head's committee epoch: for the admission, and for each pending operation.
#[derive(Clone, Default)]
pub(crate) struct ReadinessTable {
    signatures: BTreeMap<ReadinessSubject, BTreeMap<NodeId, BlsSignature>>,
    /// The arrivals of the first and of the last signature for the admission.
    arrivals: Option<[MissionTime; 2]>,
    /// Since when a child of the tip must hold the admission.
    admission_due_time: Option<MissionTime>,
}

impl ReadinessTable {
    pub fn has_signature(&self, subject: ReadinessSubject, signer: NodeId) -> bool {
        self.signatures.get(&subject).is_some_and(|known| known.contains_key(&signer))
    }

    /// Returns whether `voter` has signed for `operation` with either of its keys.
    pub fn is_ready(&self, operation: OperationId, voter: NodeId) -> bool {
        self.has_signature(ReadinessSubject::VotingKey(operation), voter)
            || self.has_signature(ReadinessSubject::NextKey(operation), voter)
    }

    pub fn insert_signatures(
        &mut self,
        now: MissionTime,
        subject: ReadinessSubject,
        signatures: impl IntoIterator<Item = (NodeId, BlsSignature)>,
    ) {
        self.signatures.entry(subject).or_default().extend(signatures);
        if subject == ReadinessSubject::Admission {
            self.arrivals.get_or_insert([now; 2])[1] = now;
        }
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

    pub fn clamp_times(&mut self, now: MissionTime) {
        self.arrivals = self.arrivals.map(|times| times.map(|time| time.min(now)));
        self.admission_due_time = self.admission_due_time.min(Some(now));
    }

    pub fn get_admission_due_time(&self) -> Option<MissionTime> {
        self.admission_due_time
    }

    /// Returns when the admission stops waiting for further candidates.
    pub fn get_batch_end(&self) -> Option<MissionTime> {
        let [first, last] = self.arrivals?;
        Some(last.add_ms(BATCH_IDLE_TIMEOUT_MS).min(first.add_ms(MAX_BATCH_DURATION_MS)))
    }

    /// Decides whether a child of `tip` must hold the admission. `committee` is that of the final head.
    pub fn update_admission(&mut self, now: MissionTime, committee: &Committee, tip: &RootState) {
        let Some(signatures) = self.signatures.get(&ReadinessSubject::Admission) else { return };
        let is_batch_complete = signatures.len() == committee.candidates.len() || self.get_batch_end() <= Some(now);
        let applies = tip.registry.committee.epoch == committee.epoch && tip.list_active_disputes().next().is_none();
        self.admission_due_time = (is_batch_complete && applies).then(|| self.admission_due_time.unwrap_or(now));
    }

    /// Returns the admission if it is due.
    pub fn build_admission(&self, context: &CryptoContext, committee: &Committee) -> Option<Item> {
        self.admission_due_time?;
        let certificate = self.build_certificate(context, &committee.candidates, ReadinessSubject::Admission)?;
        Some(Item::Admission(Arc::new(certificate)))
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
