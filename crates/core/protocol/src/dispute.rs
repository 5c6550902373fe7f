//! Disputes: how the root proceeds while it cannot tell which checkpoints of a log witness votes have made root-final.
//!
//! [`Claims`] stop a log at its checkpoint. A [`Resolution`] shows that they lie on one branch, and resumes the log. If
//! the log closes first, its tail is undecided until a [`Ruling`].

use crate::{derive::*, *};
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
    /// The log has closed during a dispute, and its ruling spans several blocks.
    PartlyRuled { committee_hash: Hash, progress: Box<RulingProgress> },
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
            Self::Disputed { .. } | Self::PartlyRuled { .. } => DisputeStatus::Disputed,
            Self::Ruled => DisputeStatus::Ruled,
        }
    }

    pub fn get_claims(&self) -> &[AnchorCertificate] {
        match self {
            Self::Disputed { claims, .. } => claims,
            Self::Undisputed | Self::Ruled | Self::PartlyRuled { .. } => &[],
        }
    }

    /// Returns the hash of the committee whose members can hold locks on the log.
    pub fn get_committee_hash(&self) -> Option<Hash> {
        match self {
            Self::Disputed { committee_hash, .. } | Self::PartlyRuled { committee_hash, .. } => Some(*committee_hash),
            Self::Undisputed | Self::Ruled => None,
        }
    }

    pub fn get_progress(&self) -> Option<&RulingProgress> {
        if let Self::PartlyRuled { progress, .. } = self { Some(progress) } else { None }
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

pub(crate) fn get_claim_order(certificate: &AnchorCertificate) -> (u64, Hash) {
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
    /// The request for a closed log lists one claim and one lock per satellite, and some of their cosigned checkpoints.
    pub fn get_max_claim_count(committee: &Committee) -> usize {
        2 * committee.members.len() + MAX_COSIGNED_COUNT
    }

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
    #[error("the ruling on {0} lacks the committee of the dispute, or is of another finality mode")]
    WrongCommittee(LogId),
    #[error(
        "a denial is not of {0}, lists too many checkpoints, or names one that is outside the log's tail or not the endorsed one"
    )]
    InvalidDenial(LogId),
    #[error(
        "the ruling on {0} has a step that no denial names, or keeps another checkpoint than that of its last step"
    )]
    InvalidRuling(LogId),
    #[error("the ruling on {log} reaches denial_count {denial_count}, expected at least {expected_count}")]
    TooFewDenials { log: LogId, denial_count: usize, expected_count: usize },
    #[error("the ruling on {0} orphans a checkpoint that fewer than a quorum of its denials deny")]
    UndeniedCheckpoint(LogId),
    #[error("the ruling on {0} has an anchor that none of its denials lists")]
    UnlistedAnchor(LogId),
    #[error("the ruling on {0} links its last anchor neither to a claim nor to the locks of enough satellites")]
    UnclaimedAnchor(LogId),
}

impl DisputeError {
    /// Returns whether a [`Ruling`] with this error can be valid before or after a committee change or a part of a ruling.
    pub fn depends_on_head(&self) -> bool {
        matches!(self, Self::WrongCommittee(_) | Self::InvalidRuling(_) | Self::TooFewDenials { .. })
    }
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
        self.chain.logs.insert(*log, LogState { dispute, is_endorsed: false, ..state.clone() });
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
}
