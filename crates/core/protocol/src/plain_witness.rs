//! Denials and rulings of a committee with witness votes and no endorsers, which a fleet of release a96668e5 can have until
//! it migrates. They leave a tail undecided if two branches can be root-final.
//!
//! A quorum that denies a checkpoint shares an honest satellite with any quorum of witness votes, so that checkpoint is
//! not root-final. A [`PlainRuling`] keeps one branch, and shows that a quorum denies each checkpoint outside it. The quorums
//! can differ from checkpoint to checkpoint. It also shows that the kept branch is no extension of the closed log that its
//! validators have signed since.

use crate::{codec::Statement, derive::*, *};
use std::collections::HashMap;

/// The most checkpoints that a denial lists beside its lock.
pub const MAX_COSIGNED_COUNT: usize = 32;
/// The same for the denials of a whole committee, so that a ruling fits in a block.
const MAX_TOTAL_COSIGNED_COUNT: usize = 1024;

/// A satellite's statement, after the closing of a disputed log is final, about what its witness votes can have made
/// root-final beyond the closing checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PlainDenial {
    pub log: LogId,
    /// `None` denies the whole tail.
    pub exception: Option<DenialException>,
}

impl Statement for PlainDenial {
    const DOMAIN: &'static str = "orbital/1/tail-denial";
}

/// A checkpoint is denied unless it is a prefix of `lock` and is in `cosigned`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DenialException {
    pub lock: AnchorCertificate,
    /// The checkpoints that the satellite has witness-voted for, other than those that a final head has excluded since.
    /// `None` if they exceed [`PlainDenial::get_max_cosigned_count`].
    pub cosigned: Option<Vec<AnchorCertificate>>,
}

impl PlainDenial {
    pub fn get_max_cosigned_count(committee: &Committee) -> usize {
        MAX_COSIGNED_COUNT.min(MAX_TOTAL_COSIGNED_COUNT / committee.members.len())
    }

    pub fn get_lock(&self) -> Option<&AnchorCertificate> {
        self.exception.as_ref().map(|exception| &exception.lock)
    }

    /// Lists the lock and the cosigned checkpoints.
    pub fn list_certificates(&self) -> impl Iterator<Item = &AnchorCertificate> {
        self.get_lock().into_iter().chain(self.get_cosigned())
    }

    /// Checks everything but the signatures, for `log` with a closing checkpoint of `closing_size`.
    pub fn check_structure(&self, committee: &Committee, log: LogId, closing_size: u64) -> Result<(), DisputeError> {
        let mut checkpoints = self.list_certificates().map(|certificate| &certificate.statement.checkpoint);
        let cosigned = self.get_cosigned();
        let is_valid = self.log == log
            && cosigned.len() <= Self::get_max_cosigned_count(committee)
            && cosigned.is_sorted_by(|left, right| dispute::get_claim_order(left) < dispute::get_claim_order(right))
            && checkpoints.all(|checkpoint| checkpoint.log == log && checkpoint.size > closing_size);
        is_valid.then_some(()).ok_or(DisputeError::InvalidDenial(log))
    }

    fn get_cosigned(&self) -> &[AnchorCertificate] {
        self.exception.as_ref().and_then(|exception| exception.cosigned.as_deref()).unwrap_or_default()
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedPlainDenial {
    pub denial: PlainDenial,
    pub signer: NodeId,
    pub signature: Ed25519Signature,
}

impl SignedPlainDenial {
    pub fn verify(&self, context: &CryptoContext, committee: &Committee) -> Result<(), CertificateError> {
        committee.verify_member_signature(context, self.signer, &self.denial, &self.signature)
    }
}

/// What the well-formed denials of distinct satellites show about the checkpoints outside one branch.
pub struct DenialTally<'a> {
    /// How many of them deny a checkpoint that none lists.
    denial_count: usize,
    /// Each listed checkpoint, with the number of those denials that do not deny it.
    exceptions: HashMap<Checkpoint, (&'a AnchorCertificate, usize)>,
}

impl<'a> DenialTally<'a> {
    /// The branch consists of the consecutive `anchors`.
    pub fn new(denials: impl IntoIterator<Item = &'a SignedPlainDenial>, anchors: &[Anchor]) -> Self {
        let is_on_branch = |certificate: &AnchorCertificate| {
            anchors.iter().any(|anchor| *anchor.get_checkpoint() == certificate.statement.checkpoint)
        };
        let mut tally = Self { denial_count: 0, exceptions: HashMap::new() };
        for signed in denials {
            let exceptions: &[_] = match &signed.denial.exception {
                None => &[],
                Some(DenialException { lock, .. }) if is_on_branch(lock) => &[],
                Some(DenialException { cosigned: Some(cosigned), .. }) => cosigned,
                // Any checkpoint can be a prefix of its lock.
                Some(DenialException { cosigned: None, .. }) => continue,
            };
            tally.denial_count += 1;
            for certificate in exceptions.iter().filter(|certificate| !is_on_branch(certificate)) {
                tally.exceptions.entry(certificate.statement.checkpoint).or_insert((certificate, 0)).1 += 1;
            }
        }
        tally
    }

    /// Lists, in no order, the listed checkpoints that fewer than a quorum deny.
    pub fn list_undenied(&self, committee: &Committee) -> impl Iterator<Item = &'a AnchorCertificate> {
        let quorum_size = committee.get_quorum_size();
        let undenied = self.exceptions.values().filter(move |(_, count)| self.denial_count - count < quorum_size);
        undenied.map(|(certificate, _)| *certificate)
    }

    /// Returns whether no checkpoint outside the branch can be root-final.
    pub fn is_decided(&self, committee: &Committee) -> bool {
        self.denial_count >= committee.get_quorum_size() && self.list_undenied(committee).next().is_none()
    }
}

/// Ends the undecided tail of a closed log: `anchors` become root-final, and every other entry is orphaned.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PlainRuling {
    pub log: LogId,
    /// Consecutive from the closing checkpoint. Empty if the whole tail is orphaned.
    pub anchors: Vec<Anchor>,
    /// Consecutive from the last of `anchors`, which they link to a claim or to larger locks. Their entries are orphaned.
    pub links: Vec<Anchor>,
    /// In strictly ascending order of signer.
    pub denials: Vec<SignedPlainDenial>,
    /// The committee of the dispute. It may be absent while that is the current one.
    pub committee: Option<Hashed<Committee>>,
}

impl PlainRuling {
    /// Returns whether the last of `anchors`, if any, is a prefix of one of the closing's `claims`, or of a checkpoint that an
    /// honest satellite has cosigned. Up to `f` denials can name checkpoints that were signed after the closing.
    pub fn predates_closing(&self, committee: &Committee, claims: &[AnchorCertificate]) -> bool {
        let Some(last_anchor) = self.anchors.last() else { return true };
        let is_linked = |certificate: &AnchorCertificate| {
            self.links
                .iter()
                .chain([last_anchor])
                .any(|anchor| *anchor.get_checkpoint() == certificate.statement.checkpoint)
        };
        let cosigners = self.denials.iter().filter(|signed| signed.denial.list_certificates().any(is_linked));
        claims.iter().any(is_linked) || cosigners.count() > committee.get_byzantine_count()
    }

    /// Checks everything but the signatures and the ranges.
    fn check_support(&self, committee: &Committee, closing_size: u64) -> Result<(), StateError> {
        if !self.denials.is_sorted_by(|left, right| left.signer < right.signer) {
            return Err(CertificateError::InvalidSigner.into());
        }
        self.denials.iter().try_for_each(|signed| signed.denial.check_structure(committee, self.log, closing_size))?;
        if !DenialTally::new(&self.denials, &self.anchors).is_decided(committee) {
            return Err(DisputeError::UndeniedCheckpoint(self.log).into());
        }
        let is_listed = |anchor: &Anchor| {
            let mut certificates = self.denials.iter().flat_map(|signed| signed.denial.list_certificates());
            certificates.any(|certificate| certificate.statement.checkpoint == *anchor.get_checkpoint())
        };
        if !self.anchors.iter().all(is_listed) {
            return Err(DisputeError::UnlistedAnchor(self.log).into());
        }
        Ok(())
    }
}

impl RootState {
    pub fn apply_plain_ruling(&mut self, context: &CryptoContext, ruling: &PlainRuling) -> Result<(), StateError> {
        let (state, validators) = self.get_log(ruling.log)?;
        let (_, committee_hash) = self.get_undecided_tail(ruling.log)?;
        let committee = ruling.committee.as_ref().unwrap_or(&self.registry.committee);
        if committee.get_hash() != committee_hash || committee.has_endorsers() {
            return Err(DisputeError::WrongCommittee(ruling.log).into());
        }
        ruling.check_support(committee, state.get_size())?;
        if !ruling.predates_closing(committee, state.dispute.get_claims()) {
            return Err(DisputeError::UnclaimedAnchor(ruling.log).into());
        }
        ruling.denials.iter().try_for_each(|signed| signed.verify(context, committee))?;
        let mut next = LogState { dispute: Dispute::Ruled, ..state.clone() };
        for anchor in &ruling.anchors {
            next.frontier = anchor.extend_frontier(&next.frontier)?;
        }
        ruling.links.iter().try_fold(next.frontier.clone(), |frontier, link| link.extend_frontier(&frontier))?;
        if let Some(anchor) = ruling.anchors.last() {
            anchor.certificate.verify(context, validators)?;
            next.certificate = Some(anchor.certificate.clone());
        }
        self.chain.logs.insert(ruling.log, next);
        Ok(())
    }
}
