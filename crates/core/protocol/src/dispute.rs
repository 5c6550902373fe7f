//! Disputes: how the root proceeds while it cannot tell which checkpoints of a log witness votes have made root-final.
//!
//! [`Claims`] stop a log at its checkpoint. A [`Resolution`] shows that they lie on one branch, and resumes the log. If
//! the log closes first, its tail is undecided until a [`Ruling`].

use crate::{codec::Statement, derive::*, *};
use orbital_merkle::{CompactRange, NodeSource};

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Dispute {
    #[default]
    Undisputed,
    /// Entries beyond the log's checkpoint may be root-final, even beyond every claim.
    Disputed {
        /// The committee whose members can hold locks on the log.
        committee_hash: Hash,
        /// Not empty, and in strictly ascending order of size and root.
        claims: Vec<AnchorCertificate>,
    },
    /// A [`Ruling`] has set the checkpoint of the closed log. Only a final head proves it.
    Ruled,
}

/// A [`Dispute`] as proofs state it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DisputeStatus {
    #[default]
    Undisputed,
    Disputed,
    Ruled,
}

impl Dispute {
    pub fn get_status(&self) -> DisputeStatus {
        match self {
            Self::Undisputed => DisputeStatus::Undisputed,
            Self::Disputed { .. } => DisputeStatus::Disputed,
            Self::Ruled => DisputeStatus::Ruled,
        }
    }

    pub fn get_claims(&self) -> &[AnchorCertificate] {
        match self {
            Self::Disputed { claims, .. } => claims,
            Self::Undisputed | Self::Ruled => &[],
        }
    }
}

/// Disputes an active log, or replaces its claims. Only a view's first block may hold it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claims {
    pub log: LogId,
    pub certificates: Vec<AnchorCertificate>,
}

impl Claims {
    /// Orders `certificates`, and keeps one per checkpoint.
    pub fn new(log: LogId, certificates: impl IntoIterator<Item = AnchorCertificate>) -> Self {
        let mut certificates = Vec::from_iter(certificates);
        certificates.sort_by_key(get_claim_order);
        certificates.dedup_by_key(|certificate| get_claim_order(certificate));
        Self { log, certificates }
    }
}

fn get_claim_order(certificate: &AnchorCertificate) -> (u64, Hash) {
    (certificate.statement.checkpoint.size, certificate.statement.checkpoint.root)
}

/// Asks every holder of a log for the ranges between its claims.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResolutionRequest {
    /// The size at which the log is disputed.
    pub start_size: u64,
    pub claims: Claims,
}

impl ResolutionRequest {
    /// Links the claims that lie on the branch in `source`. Returns `None` if there is none. Verifies no signature.
    pub fn read_resolution(&self, source: &(impl NodeSource + ?Sized)) -> Option<Resolution> {
        let log = self.claims.log;
        let mut anchors = Vec::new();
        let mut start_size = self.start_size;
        for certificate in &self.claims.certificates {
            let checkpoint = certificate.statement.checkpoint;
            if checkpoint.size > start_size && Checkpoint::read(source, log, checkpoint.size) == Ok(checkpoint) {
                let range = CompactRange::read(source, start_size, checkpoint.size).ok()?;
                anchors.push(Anchor { certificate: certificate.clone(), range });
                start_size = checkpoint.size;
            }
        }
        (!anchors.is_empty()).then_some(Resolution { log, anchors })
    }
}

/// Consecutive anchors from the checkpoint of a disputed log. It applies if their certificates are exactly the claims.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resolution {
    pub log: LogId,
    pub anchors: Vec<Anchor>,
}

/// A satellite's statement after the closing of a disputed log is final: beyond the closing checkpoint, its witness votes
/// can have made nothing root-final except `exception` and its prefixes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Denial {
    pub log: LogId,
    /// The satellite's lock, if that is larger than the closing checkpoint.
    pub exception: Option<AnchorCertificate>,
}

impl Statement for Denial {
    const DOMAIN: &'static str = "orbital/1/tail-denial";
}

impl Denial {
    /// Returns whether it denies every checkpoint outside the branch that ends with `anchors`.
    pub fn supports_branch(&self, anchors: &[Anchor]) -> bool {
        self.exception.is_none() || anchors.iter().any(|anchor| self.has_exception(anchor.get_checkpoint()))
    }

    fn has_exception(&self, checkpoint: &Checkpoint) -> bool {
        self.exception.as_ref().is_some_and(|certificate| certificate.statement.checkpoint == *checkpoint)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedDenial {
    pub denial: Denial,
    pub signer: NodeId,
    pub signature: Ed25519Signature,
}

impl SignedDenial {
    pub fn verify(&self, context: &CryptoContext, committee: &Committee) -> Result<(), CertificateError> {
        committee.verify_member_signature(context, self.signer, &self.denial, &self.signature)
    }
}

/// Ends the undecided tail of a closed log: `anchors` become root-final, and every other entry is orphaned.
///
/// A quorum of denials shares an honest satellite with any quorum of witness votes, so `anchors` cover every checkpoint
/// that is root-final already.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ruling {
    pub log: LogId,
    /// Consecutive from the closing checkpoint. Empty if the whole tail is orphaned.
    pub anchors: Vec<Anchor>,
    /// In strictly ascending order of signer. Each exception is one of `anchors`.
    pub denials: Vec<SignedDenial>,
    /// The committee of the dispute. It may be absent while that is the current one.
    pub committee: Option<Hashed<Committee>>,
}

impl Ruling {
    /// Checks everything but the signatures and the ranges.
    pub fn check_support(&self, committee: &Committee, claims: &[AnchorCertificate]) -> Result<(), StateError> {
        if !self.denials.is_sorted_by(|left, right| left.signer < right.signer) {
            return Err(CertificateError::InvalidSigner.into());
        }
        check_quorum(self.denials.len(), committee.members.len())?;
        let denials = || self.denials.iter().map(|signed| &signed.denial);
        if !denials().all(|denial| denial.log == self.log && denial.supports_branch(&self.anchors)) {
            return Err(DisputeError::UncoveredException(self.log).into());
        }
        let is_named = |anchor: &Anchor, min_exception_count: usize| {
            let checkpoint = anchor.get_checkpoint();
            claims.iter().any(|claim| claim.statement.checkpoint == *checkpoint)
                || denials().filter(|denial| denial.has_exception(checkpoint)).count() >= min_exception_count
        };
        // The last anchor must be older than the closing, or faulty validators could still extend their log.
        if !self.anchors.iter().all(|anchor| anchor.get_checkpoint().log == self.log && is_named(anchor, 1))
            || self.anchors.last().is_some_and(|anchor| !is_named(anchor, committee.get_fault_count() + 1))
        {
            return Err(DisputeError::UnclaimedAnchor(self.log).into());
        }
        Ok(())
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DisputeError {
    #[error("a committee without witness votes has no disputes")]
    NoWitnessVotes,
    #[error("claim_count is {claim_count}, expected 1..={member_count}")]
    InvalidClaimCount { claim_count: usize, member_count: usize },
    #[error("a claim on {0} is of another log, out of order, or not larger than the log's checkpoint")]
    InvalidClaim(LogId),
    #[error("{0} is disputed")]
    Disputed(LogId),
    #[error("the committee cannot change while {0} is active and disputed")]
    CommitteeChange(LogId),
    #[error("the resolution's certificates are not the claims on {0}")]
    WrongClaims(LogId),
    #[error("{0} has no undecided tail")]
    NoUndecidedTail(LogId),
    #[error("the ruling on {0} lacks the committee of the dispute")]
    WrongCommittee(LogId),
    #[error("a denial in the ruling on {0} is of another log, or has an exception that is not among the anchors")]
    UncoveredException(LogId),
    #[error("an anchor in the ruling on {0} is neither a claim nor the exception of enough denials")]
    UnclaimedAnchor(LogId),
}

impl RootState {
    /// Lists the logs that wait for a [`Resolution`].
    pub fn list_active_disputes(&self) -> impl Iterator<Item = (LogId, &LogState)> {
        let logs = self.chain.logs.iter().map(|(log, state)| (*log, state));
        logs.filter(|(_, state)| state.is_disputed() && state.status.is_active())
    }

    /// The caller checks that the block is the first of its view.
    pub fn apply_claims(&mut self, context: &CryptoContext, claims: &Claims) -> Result<(), StateError> {
        let Claims { log, certificates } = claims;
        let committee = &self.registry.committee;
        let (state, validators) = self.get_log(*log)?;
        if !committee.has_witness_votes() {
            return Err(DisputeError::NoWitnessVotes.into());
        }
        if !state.status.is_active() {
            return Err(StateError::EpochClosed(*log));
        }
        let member_count = committee.members.len();
        if !(1..=member_count).contains(&certificates.len()) {
            return Err(DisputeError::InvalidClaimCount { claim_count: certificates.len(), member_count }.into());
        }
        let mut checkpoints = certificates.iter().map(|certificate| &certificate.statement.checkpoint);
        if !checkpoints.all(|checkpoint| checkpoint.log == *log && checkpoint.size > state.get_size())
            || !certificates.is_sorted_by(|left, right| get_claim_order(left) < get_claim_order(right))
        {
            return Err(DisputeError::InvalidClaim(*log).into());
        }
        certificates.iter().try_for_each(|certificate| certificate.verify(context, validators))?;
        let dispute = Dispute::Disputed { committee_hash: committee.get_hash(), claims: certificates.clone() };
        self.chain.logs.insert(*log, LogState { dispute, ..state.clone() });
        Ok(())
    }

    /// Advances the log to its largest claim, and clears the claims.
    pub fn apply_resolution(&mut self, Resolution { log, anchors }: &Resolution) -> Result<(), StateError> {
        let (state, _) = self.get_log(*log)?;
        if !state.is_disputed() || !anchors.iter().map(|anchor| &anchor.certificate).eq(state.dispute.get_claims()) {
            return Err(DisputeError::WrongClaims(*log).into());
        }
        let mut next = LogState { dispute: Dispute::Undisputed, ..state.clone() };
        for anchor in anchors {
            next = next.compute_anchored_state(anchor)?;
        }
        self.chain.logs.insert(*log, next);
        Ok(())
    }

    pub fn apply_ruling(&mut self, context: &CryptoContext, ruling: &Ruling) -> Result<(), StateError> {
        let (state, validators) = self.get_log(ruling.log)?;
        let (Dispute::Disputed { committee_hash, claims }, false) = (&state.dispute, state.status.is_active()) else {
            return Err(DisputeError::NoUndecidedTail(ruling.log).into());
        };
        let committee = ruling.committee.as_ref().unwrap_or(&self.registry.committee);
        if committee.get_hash() != *committee_hash {
            return Err(DisputeError::WrongCommittee(ruling.log).into());
        }
        ruling.check_support(committee, claims)?;
        ruling.denials.iter().try_for_each(|signed| signed.verify(context, committee))?;
        let mut next = LogState { dispute: Dispute::Ruled, ..state.clone() };
        for anchor in &ruling.anchors {
            next.frontier = anchor.extend_frontier(&next.frontier)?;
        }
        if let Some(anchor) = ruling.anchors.last() {
            anchor.certificate.verify(context, validators)?;
            next.certificate = Some(anchor.certificate.clone());
        }
        self.chain.logs.insert(ruling.log, next);
        Ok(())
    }
}
