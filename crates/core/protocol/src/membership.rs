//! Which satellites of the registry vote.
//!
//! Governance registers a key, and the committee counts on it only after it has signed a [`Readiness`]. Likewise, voters
//! leave only once a quorum of those that remain has signed one. `docs/root-protocol.md` specifies both rules.

use crate::{codec::Statement, derive::*, *};
use std::{collections::BTreeMap, fmt};

/// The part of a satellite in the root's quorum.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Membership {
    Voter,
    /// It takes commands, and is outside the quorum until it has proven its key.
    Candidate,
    /// It votes with its previous key until it has proven the registered one.
    Rekeying,
    /// It has left the registry, or was never in it.
    Retired,
}

impl fmt::Display for Membership {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// The committee change that a [`Readiness`] is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum ReadinessSubject {
    /// Candidates sign it, with their registered keys.
    Admission,
    /// A pending operation that retires voters. Members sign it, with their voting keys.
    Retirement(OperationId),
}

/// A satellite's statement that it has the head of `committee_epoch`, and will vote after the change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Readiness {
    pub committee_epoch: u32,
    pub subject: ReadinessSubject,
}

impl Statement for Readiness {
    const DOMAIN: &'static str = "orbital/1/readiness";
}

/// The aggregate of the signatures of one [`Readiness`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadinessCertificate {
    /// Indexes [`Committee::get_readiness_signers`].
    pub signers: Bitmap,
    pub signature: BlsSignature,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MembershipError {
    #[error("{ready_count} of the remaining voters have signed for the retirement, expected {quorum_size}")]
    UnconfirmedRetirement { ready_count: usize, quorum_size: usize },
}

impl ReadinessCertificate {
    /// Does not verify `signatures`. Returns `None` if there is none, or a signer may not sign `subject`.
    pub fn aggregate(
        context: &CryptoContext,
        committee: &Committee,
        subject: ReadinessSubject,
        signatures: &BTreeMap<NodeId, BlsSignature>,
    ) -> Option<Self> {
        let eligible = committee.get_readiness_signers(subject);
        let indexes: Vec<_> = signatures.keys().map(|id| find_satellite(eligible, *id).ok()).collect::<Option<_>>()?;
        let signature = context.scheme.aggregate_bls(&Vec::from_iter(signatures.values().copied()))?;
        Some(Self { signers: Bitmap::from_indexes(eligible.len(), indexes), signature })
    }

    /// Returns the signers, in ascending order.
    fn verify(
        &self,
        context: &CryptoContext,
        committee: &Committee,
        subject: ReadinessSubject,
    ) -> Result<Vec<NodeId>, CertificateError> {
        let signers = self.signers.select_members(committee.get_readiness_signers(subject))?;
        check_signer_count(signers.len(), 1)?;
        let message = context.compute_message(&Readiness { committee_epoch: committee.epoch, subject });
        let group = BlsGroup { keys: signers.iter().map(|signer| &signer.keys.bls).collect(), message };
        if !context.scheme.verify_bls_aggregate(&[group], &self.signature) {
            return Err(CertificateError::InvalidSignature);
        }
        Ok(signers.iter().map(|signer| signer.id).collect())
    }
}

/// Returns the index of `id` in the sorted `satellites`, or else the index at which to insert it.
pub(crate) fn find_satellite(satellites: &[Satellite], id: NodeId) -> Result<usize, usize> {
    satellites.binary_search_by_key(&id, |satellite| satellite.id)
}

fn insert_satellite(satellites: &mut Vec<Satellite>, satellite: Satellite) {
    match find_satellite(satellites, satellite.id) {
        Ok(index) => satellites[index] = satellite,
        Err(index) => satellites.insert(index, satellite),
    }
}

impl Committee {
    /// Returns the registered keys of a satellite, whether or not they vote.
    pub fn get_satellite_keys(&self, satellite: NodeId) -> Option<&NodeKeys> {
        self.get_candidate_keys(satellite).or_else(|| self.get_keys(satellite))
    }

    pub fn get_candidate_keys(&self, satellite: NodeId) -> Option<&NodeKeys> {
        Some(&self.candidates[find_satellite(&self.candidates, satellite).ok()?].keys)
    }

    pub fn get_membership(&self, satellite: NodeId) -> Membership {
        match (self.get_keys(satellite), self.get_candidate_keys(satellite)) {
            (Some(_), None) => Membership::Voter,
            (None, Some(_)) => Membership::Candidate,
            (Some(_), Some(_)) => Membership::Rekeying,
            (None, None) => Membership::Retired,
        }
    }

    /// Lists every satellite with its registered keys, in ascending order.
    pub fn list_satellites(&self) -> Vec<&Satellite> {
        let members = self.members.iter().filter(|member| self.get_candidate_keys(member.id).is_none());
        let mut satellites = Vec::from_iter(members.chain(&self.candidates));
        satellites.sort_by_key(|satellite| satellite.id);
        satellites
    }

    /// Lists the satellites that have no vote, in ascending order.
    pub fn list_non_voters(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.candidates.iter().map(|candidate| candidate.id).filter(|id| self.get_index(*id).is_none())
    }

    /// Returns the satellites that may sign for `subject`, with the keys that they sign with.
    pub fn get_readiness_signers(&self, subject: ReadinessSubject) -> &[Satellite] {
        match subject {
            ReadinessSubject::Admission => &self.candidates,
            ReadinessSubject::Retirement(_) => &self.members,
        }
    }

    /// Registers `satellite` or its new keys. In format 3 they vote at once.
    pub(crate) fn register_satellite(&mut self, satellite: Satellite, format: FleetFormat) {
        if format == FleetFormat::V3 {
            insert_satellite(&mut self.members, satellite);
        } else if self.get_keys(satellite.id) == Some(&satellite.keys) {
            self.candidates.retain(|candidate| candidate.id != satellite.id);
        } else {
            insert_satellite(&mut self.candidates, satellite);
        }
    }

    pub(crate) fn remove_satellite(&mut self, id: NodeId) {
        self.members.retain(|member| member.id != id);
        self.candidates.retain(|candidate| candidate.id != id);
    }

    /// Gives the vote to the keys of the selected candidates. Whoever selects them may have chosen only Byzantine ones.
    fn admit_candidates(&mut self, is_selected: impl Fn(NodeId) -> bool) {
        let byzantine_count = self.get_byzantine_count();
        let member_count = self.members.len();
        for candidate in self.candidates.extract_if(.., |candidate| is_selected(candidate.id)) {
            insert_satellite(&mut self.members, candidate);
        }
        let byzantine_count = byzantine_count + (self.members.len() - member_count);
        let excess_count = byzantine_count - compute_fault_count(self.members.len());
        self.excess_fault_count = excess_count.try_into().unwrap_or(u16::MAX);
        self.limit_excess_fault_count();
    }

    /// Less than a third of all satellites are Byzantine, and a quorum cannot exceed the members.
    pub(crate) fn limit_excess_fault_count(&mut self) {
        let member_count = self.members.len();
        let max_byzantine_count =
            compute_fault_count(member_count + self.list_non_voters().count()).min(member_count.saturating_sub(1));
        let max_excess_count = max_byzantine_count - compute_fault_count(member_count);
        self.excess_fault_count = self.excess_fault_count.min(max_excess_count.try_into().unwrap_or(u16::MAX));
    }
}

impl Registry {
    /// Returns the keys under which the statements of a satellite count, whether or not it votes.
    pub fn get_satellite_keys(&self, satellite: NodeId) -> Option<&NodeKeys> {
        self.committee.get_satellite_keys(satellite)
    }

    pub fn has_satellite(&self, satellite: NodeId) -> bool {
        self.get_satellite_keys(satellite).is_some()
    }

    /// Lists every satellite, whether or not it votes, in ascending order.
    pub fn list_satellites(&self) -> Vec<NodeId> {
        self.committee.list_satellites().into_iter().map(|satellite| satellite.id).collect()
    }

    /// Returns whether the registries differ only by admissions, which no governance operation makes.
    pub fn is_equal_except_admissions(&self, other: &Self) -> bool {
        self.governance_sequence == other.governance_sequence && self.erase_admissions() == other.erase_admissions()
    }

    /// Returns the registry as it follows from the governance operations alone. In format 4, every satellite is then a
    /// member, and the committee epoch is 0.
    pub(crate) fn erase_admissions(&self) -> Self {
        if self.get_format() == FleetFormat::V3 {
            return self.clone();
        }
        let members = self.committee.list_satellites().into_iter().cloned().collect();
        Self { committee: Hashed::new(Committee::new(0, self.committee.finality, members)), ..self.clone() }
    }
}

impl GovernanceOperation {
    /// Returns whether the root may need a [`ReadinessCertificate`] to take this operation on top of `registry`. A
    /// readmission must not wait for one, since the satellites that it names cannot sign before it.
    pub fn needs_readiness(&self, registry: &Registry) -> bool {
        let retires_voter = |action: &GovernanceAction| matches!(action, GovernanceAction::RetireSatellite { id } if registry.committee.get_index(*id).is_some());
        registry.get_format() >= FleetFormat::V4
            && self.actions.iter().any(retires_voter)
            && self.list_readmissions().next().is_none()
    }
}

impl RootState {
    /// Starts a committee epoch in which the signers of `certificate` vote.
    pub fn apply_admission(
        &mut self,
        context: &CryptoContext,
        certificate: &ReadinessCertificate,
    ) -> Result<(), StateError> {
        // The next committee holds no locks.
        if let Some((log, _)) = self.list_active_disputes().next() {
            return Err(DisputeError::CommitteeChange(log).into());
        }
        let signers = certificate.verify(context, &self.registry.committee, ReadinessSubject::Admission)?;
        let mut committee = Committee::clone(&self.registry.committee);
        committee.admit_candidates(|id| signers.binary_search(&id).is_ok());
        committee.epoch += 1;
        assert!(
            committee.get_fault_count() >= self.registry.committee.get_fault_count(),
            "the admission of {signers:?} must not lower the number of voters that may fail"
        );
        self.registry = Hashed::new(Registry { committee: Hashed::new(committee), ..Registry::clone(&self.registry) });
        Ok(())
    }

    /// Applies `governance` as a block does. `certificate` is for the voters that it retires, if any.
    pub fn apply_confirmed_governance(
        &mut self,
        context: &CryptoContext,
        governance: &SignedGovernance,
        certificate: Option<&ReadinessCertificate>,
    ) -> Result<(), StateError> {
        let mut signers = Vec::new();
        if let Some(certificate) = certificate {
            self.registry.get_format().require_format(FleetFormat::V4, "a readiness").map_err(GovernanceError::from)?;
            let subject = ReadinessSubject::Retirement(governance.operation.compute_id());
            signers = certificate.verify(context, &self.registry.committee, subject)?;
        }
        self.apply_governance_if_ready(context, governance, |id| signers.binary_search(&id).is_ok())
    }

    /// Like [`Self::apply_confirmed_governance`], for a caller that has verified the signature of each voter that `is_ready`.
    pub fn apply_governance_if_ready(
        &mut self,
        context: &CryptoContext,
        governance: &SignedGovernance,
        is_ready: impl Fn(NodeId) -> bool,
    ) -> Result<(), StateError> {
        if !governance.operation.needs_readiness(&self.registry) {
            return self.apply_governance(context, governance);
        }
        let mut next = self.clone();
        next.apply_governance(context, governance)?;
        let committee = &next.registry.committee;
        let ready_count = committee.members.iter().filter(|member| is_ready(member.id)).count();
        let quorum_size = committee.get_quorum_size();
        // A refused or overridden retirement leaves the members unchanged.
        if committee.members != self.registry.committee.members && ready_count < quorum_size {
            return Err(MembershipError::UnconfirmedRetirement { ready_count, quorum_size }.into());
        }
        *self = next;
        Ok(())
    }
}
