//! Which satellites of the registry vote.
//!
//! Governance registers a key, and the committee counts on it only after it has signed a [`Readiness`]. An operation
//! that retires or rekeys voters waits until a quorum of the next committee has signed one. `docs/protocol/root-protocol.md` specifies both rules.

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
    /// Candidates sign it, with their registered keys, again in each hour of mission time until they vote.
    Admission { hour: u32 },
    /// A member signs it with its voting key for a pending operation, unless it signs the next subject.
    VotingKey(OperationId),
    /// A member signs it with the key that the operation gives it.
    NextKey(OperationId),
}

impl ReadinessSubject {
    pub fn get_operation(self) -> Option<OperationId> {
        match self {
            Self::Admission { .. } => None,
            Self::VotingKey(id) | Self::NextKey(id) => Some(id),
        }
    }
}

/// The result of [`GovernanceOperation::find_awaited_readiness`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum AwaitedReadiness {
    /// The signatures of a quorum of the next committee.
    Quorum,
    /// Those, and a voter's proof of its new key.
    NextKey,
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
    /// Indexes the candidates, the members or [`GovernanceOperation::list_next_keys`], as the subject says.
    pub signers: Bitmap,
    pub signature: BlsSignature,
}

/// The signatures of the candidates that a block admits, by the `hour` of their [`ReadinessSubject::Admission`].
pub type AdmissionCertificate = BTreeMap<u32, ReadinessCertificate>;

/// The signatures with which a block takes an operation that retires or rekeys voters.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OperationReadiness {
    pub voting_keys: Option<ReadinessCertificate>,
    pub next_keys: Option<ReadinessCertificate>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{ready_count} voters of the next committee have signed for the operation, expected {quorum_size}")]
pub struct UnconfirmedOperation {
    pub ready_count: usize,
    pub quorum_size: usize,
}

impl ReadinessCertificate {
    /// Does not verify `signatures`. Returns `None` if there is none, or a signer is not among the sorted `eligible`.
    pub fn aggregate(
        context: &CryptoContext,
        eligible: &[Satellite],
        signatures: &BTreeMap<NodeId, BlsSignature>,
    ) -> Option<Self> {
        let indexes: Vec<_> = signatures.keys().map(|id| find_satellite(eligible, *id).ok()).collect::<Option<_>>()?;
        let signature = context.scheme.aggregate_bls(&Vec::from_iter(signatures.values().copied()))?;
        Some(Self { signers: Bitmap::from_indexes(eligible.len(), indexes), signature })
    }

    /// Returns the signers, in the order of `eligible`.
    fn verify(
        &self,
        context: &CryptoContext,
        eligible: &[Satellite],
        readiness: Readiness,
    ) -> Result<Vec<Satellite>, CertificateError> {
        let signers = self.signers.select_members(eligible)?;
        check_signer_count(signers.len(), 1)?;
        let keys = signers.iter().map(|signer| &signer.keys.bls).collect();
        let group = BlsGroup { keys, message: context.compute_message(&readiness) };
        if !context.scheme.verify_bls_aggregate(&[group], &self.signature) {
            return Err(CertificateError::InvalidSignature);
        }
        Ok(signers.into_iter().cloned().collect())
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

    /// Gives the vote to the candidates among `signers`. Whoever selects them may have chosen only Byzantine ones.
    fn admit_candidates(&mut self, signers: &[Satellite]) {
        let byzantine_count = self.get_byzantine_count();
        let member_count = self.members.len();
        for candidate in self.candidates.extract_if(.., |candidate| signers.contains(candidate)) {
            insert_satellite(&mut self.members, candidate);
        }
        self.set_byzantine_count(byzantine_count + (self.members.len() - member_count));
    }

    /// Provides for `max_count` Byzantine members, as far as those are less than a third of all satellites.
    pub(crate) fn set_byzantine_count(&mut self, max_count: usize) {
        let member_count = self.members.len();
        let byzantine_count = max_count.min(compute_fault_count(member_count + self.list_non_voters().count()));
        let excess_count = byzantine_count.saturating_sub(compute_fault_count(member_count));
        self.excess_fault_count = excess_count.try_into().expect("a NodeId has 16 bits");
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

    /// Returns whether the registries differ only by admissions and endorsers, which depend on more than the operations.
    pub fn is_equal_except_admissions(&self, other: &Self) -> bool {
        self.governance_sequence == other.governance_sequence && self.erase_admissions() == other.erase_admissions()
    }

    /// Returns the registry as it follows from the governance operations alone. In format 4, every satellite is then a
    /// member, the committee epoch is 0, and there is no set of endorsers.
    pub(crate) fn erase_admissions(&self) -> Self {
        if self.get_format() == FleetFormat::V3 {
            return self.clone();
        }
        let members = self.committee.list_satellites().into_iter().cloned().collect();
        let committee = Hashed::new(Committee::new(0, self.committee.finality, members));
        let mut registry = Self { committee, ..self.clone() };
        registry.extensions.endorser_sets.clear();
        registry
    }
}

impl GovernanceOperation {
    /// Returns whether the root may need an [`OperationReadiness`] to take this operation on top of `registry`. A
    /// readmission must not wait for one, since the satellites that it names cannot sign before it.
    pub fn needs_readiness(&self, registry: &Registry) -> bool {
        let changes_voter = |action: &GovernanceAction| match action {
            GovernanceAction::SetSatellite { id, .. } | GovernanceAction::RetireSatellite { id } => {
                registry.committee.get_index(*id).is_some()
            }
            _ => false,
        };
        registry.get_format() >= FleetFormat::V4
            && self.actions.iter().any(changes_voter)
            && self.list_readmissions().next().is_none()
    }

    /// Returns what the root waits for before it takes this operation on top of `registry`. Either wait can last for good.
    pub fn find_awaited_readiness(&self, registry: &Registry) -> Option<AwaitedReadiness> {
        let committee = &registry.committee;
        let mut next_keys = self.list_next_keys(committee);
        next_keys.retain(|satellite| committee.get_keys(satellite.id) != Some(&satellite.keys));
        let retires_voter = |action: &GovernanceAction| matches!(action, GovernanceAction::RetireSatellite { id } if committee.get_index(*id).is_some());
        if !self.needs_readiness(registry) {
            None
        } else if self.list_required_key_proofs().any(|id| find_satellite(&next_keys, id).is_ok()) {
            Some(AwaitedReadiness::NextKey)
        } else {
            (!next_keys.is_empty() || self.actions.iter().any(retires_voter)).then_some(AwaitedReadiness::Quorum)
        }
    }

    /// Checks that no revocation would wait with this operation for a quorum of the next committee.
    pub(crate) fn check_revocations_do_not_wait(&self, registry: &Registry) -> Result<(), GovernanceError> {
        if self.has_revocation() && self.needs_readiness(registry) {
            return Err(GovernanceError::WaitingRevocation);
        }
        Ok(())
    }

    /// Lists the satellites of the operation's [`GovernanceAction::RequireProvenKey`] actions.
    pub fn list_required_key_proofs(&self) -> impl Iterator<Item = NodeId> {
        self.actions.iter().filter_map(|action| match action {
            GovernanceAction::RequireProvenKey { id } => Some(*id),
            _ => None,
        })
    }

    /// Lists the members of `committee` that the operation sets keys for, with those keys, in ascending order.
    pub fn list_next_keys(&self, committee: &Committee) -> Vec<Satellite> {
        let mut satellites = Vec::new();
        for action in &self.actions {
            if let GovernanceAction::SetSatellite { id, keys } = action
                && committee.get_index(*id).is_some()
            {
                insert_satellite(&mut satellites, Satellite { id: *id, keys: keys.clone() });
            }
        }
        satellites
    }
}

impl RootState {
    /// Starts a committee epoch in which the signers of `certificate` vote.
    pub fn apply_admission(
        &mut self,
        context: &CryptoContext,
        certificate: &AdmissionCertificate,
    ) -> Result<(), StateError> {
        // The next committee holds no locks.
        if let Some((log, _)) = self.list_active_disputes().next() {
            return Err(DisputeError::CommitteeChange(log).into());
        }
        let committee = &self.registry.committee;
        let mut signers = Vec::new();
        for (&hour, certificate) in certificate {
            let readiness =
                Readiness { committee_epoch: committee.epoch, subject: ReadinessSubject::Admission { hour } };
            let hour_signers = certificate.verify(context, &committee.candidates, readiness)?;
            // This bounds the verifications by the number of candidates.
            if hour_signers.iter().any(|signer| signers.contains(signer)) {
                return Err(CertificateError::InvalidSigner.into());
            }
            signers.extend(hour_signers);
        }
        check_signer_count(signers.len(), 1)?;
        self.admit_signers(committee.epoch + 1, &signers);
        Ok(())
    }

    /// Applies `governance` as a block does. The voters that have signed with their next keys vote with those at once.
    pub fn apply_confirmed_governance(
        &mut self,
        context: &CryptoContext,
        governance: &SignedGovernance,
        readiness: &OperationReadiness,
    ) -> Result<(), StateError> {
        self.registry.get_format().require_format(FleetFormat::V4, "a readiness").map_err(GovernanceError::from)?;
        let committee = self.registry.committee.clone();
        let id = governance.operation.compute_id();
        let verify_signers = |certificate: &Option<ReadinessCertificate>, eligible: &[Satellite], subject| {
            let statement = Readiness { committee_epoch: committee.epoch, subject };
            certificate.as_ref().map_or(Ok(Vec::new()), |certificate| certificate.verify(context, eligible, statement))
        };
        let voters = verify_signers(&readiness.voting_keys, &committee.members, ReadinessSubject::VotingKey(id))?;
        let next_keys = governance.operation.list_next_keys(&committee);
        let rekeyed = verify_signers(&readiness.next_keys, &next_keys, ReadinessSubject::NextKey(id))?;
        let has_signed = |subject, voter| {
            find_satellite(if subject == ReadinessSubject::NextKey(id) { &rekeyed } else { &voters }, voter).is_ok()
        };
        self.apply_governance_if_ready(context, governance, has_signed)?;
        let next_epoch = self.registry.committee.epoch;
        if next_epoch != committee.epoch {
            self.admit_signers(next_epoch, &rekeyed);
        }
        Ok(())
    }

    /// Applies `governance`, unless it changes the voters or their keys, and no quorum of the next committee `has_signed`, or
    /// a voter has not proven a key as [`GovernanceAction::RequireProvenKey`] requires.
    pub fn apply_governance_if_ready(
        &mut self,
        context: &CryptoContext,
        governance: &SignedGovernance,
        has_signed: impl Fn(ReadinessSubject, NodeId) -> bool,
    ) -> Result<(), StateError> {
        if !governance.operation.needs_readiness(&self.registry) {
            return self.apply_governance(context, governance);
        }
        let id = governance.operation.compute_id();
        let has_next_key = |voter| has_signed(ReadinessSubject::NextKey(id), voter);
        let is_ready = |voter| has_signed(ReadinessSubject::VotingKey(id), voter) || has_next_key(voter);
        let mut next = self.clone();
        next.apply_governance(context, governance)?;
        let committee = &next.registry.committee;
        let ready_count = committee.members.iter().filter(|member| is_ready(member.id)).count();
        let quorum_size = committee.get_quorum_size();
        // A refused or overridden operation leaves the committee unchanged.
        if *committee != self.registry.committee && ready_count < quorum_size {
            return Err(UnconfirmedOperation { ready_count, quorum_size }.into());
        }
        let lacks_proof = |&voter: &NodeId| {
            committee.get_membership(voter) == Membership::Rekeying
                && committee.get_satellite_keys(voter) != self.registry.get_satellite_keys(voter)
                && !has_next_key(voter)
        };
        if let Some(voter) = governance.operation.list_required_key_proofs().find(lacks_proof) {
            return Err(StateError::UnprovenKey(voter));
        }
        *self = next;
        Ok(())
    }

    fn admit_signers(&mut self, epoch: u32, signers: &[Satellite]) {
        let mut committee = Committee { epoch, ..Committee::clone(&self.registry.committee) };
        committee.admit_candidates(signers);
        assert!(
            committee.get_fault_count() >= self.registry.committee.get_fault_count(),
            "the admission in committee epoch {epoch} must not lower the number of voters that may fail"
        );
        self.registry = Hashed::new(Registry { committee: Hashed::new(committee), ..Registry::clone(&self.registry) });
    }
}
