//! Complaints, view certificates, and the reports that justify the base of a new view.

use crate::{
    BlockError, HOUR_MS, Parent, Position,
    proposer::{MAX_RANK_STEP, verify_groups},
    tree::BlockTree,
};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{codec::Statement, *};
use std::collections::BTreeMap;

/// Complaints match if they name the same period of this length.
const COMPLAINT_PERIOD_MS: u64 = 4 * HOUR_MS;

/// A satellite's wish to enter `target`. It binds nothing: the satellite keeps voting in its view.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Complaint {
    pub committee_epoch: u32,
    pub target: View,
    /// Keeps complaints from different incidents from adding up to a quorum.
    pub period: u64,
}

impl Statement for Complaint {
    const DOMAIN: &'static str = "orbital/1/complaint";
}

impl Complaint {
    pub fn compute_period(time: MissionTime) -> u64 {
        time.0 / COMPLAINT_PERIOD_MS
    }

    /// Returns whether an honest satellite in `view` could sign this target.
    pub(crate) fn is_reachable_from(&self, view: View) -> bool {
        let View { term, rank } = self.target;
        (term == view.term && rank > view.rank && rank - view.rank <= MAX_RANK_STEP)
            || (term.checked_sub(1) == Some(view.term) && rank == 0)
    }
}

/// Signatures on one complaint.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Complaints {
    pub complaint: Complaint,
    pub signatures: Vec<(NodeId, BlsSignature)>,
}

/// A quorum of matching complaints. It never expires.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViewCertificate {
    pub complaint: Complaint,
    pub signers: Bitmap,
    pub signature: BlsSignature,
}

impl ViewCertificate {
    /// Does not verify the signatures. Returns `None` if a signer is not a member.
    pub fn aggregate(
        context: &CryptoContext,
        committee: &Committee,
        complaint: Complaint,
        signatures: &BTreeMap<NodeId, BlsSignature>,
    ) -> Option<Self> {
        let (signers, signature) = aggregate_signatures(context, committee, signatures)?;
        Some(Self { complaint, signers, signature })
    }

    pub(crate) fn verify(&self, context: &CryptoContext, committee: &Committee) -> Result<(), CertificateError> {
        let aggregate = (&self.signers, &self.signature);
        verify_signers(context, committee, &self.complaint, aggregate, committee.get_quorum_size())
    }
}

/// Aggregates the `signatures` of one statement. Returns `None` if a signer is not a member of `committee`.
pub(crate) fn aggregate_signatures(
    context: &CryptoContext,
    committee: &Committee,
    signatures: &BTreeMap<NodeId, BlsSignature>,
) -> Option<(Bitmap, BlsSignature)> {
    let indexes: Vec<_> = signatures.keys().map(|&signer| committee.get_index(signer)).collect::<Option<_>>()?;
    let signature = context.scheme.aggregate_bls(&signatures.values().copied().collect::<Vec<_>>())?;
    Some((Bitmap::from_indexes(committee.members.len(), indexes), signature))
}

/// Checks that at least `quorum_size` members of `committee` have signed `statement`.
pub(crate) fn verify_signers(
    context: &CryptoContext,
    committee: &Committee,
    statement: &impl Statement,
    (signers, signature): (&Bitmap, &BlsSignature),
    quorum_size: usize,
) -> Result<(), CertificateError> {
    let members = signers.select_members(&committee.members)?;
    check_signer_count(members.len(), quorum_size)?;
    let keys = members.iter().map(|member| &member.keys.bls).collect();
    verify_groups(context, &[BlsGroup { keys, message: context.compute_message(statement) }], signature)
}

/// A satellite's lock after it entered `view`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub committee_epoch: u32,
    pub view: View,
    /// The certified blocks of one view lie on one chain, so a position identifies the lock.
    pub lock: Position,
    pub incarnation: u32,
}

impl Statement for Report {
    const DOMAIN: &'static str = "orbital/1/report";
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedReport {
    pub report: Report,
    pub signer: NodeId,
    pub signature: BlsSignature,
}

/// Shows that a view's base is certified and at least as high as the locks of a quorum.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Justification {
    /// Of either phase. Absent if the base is the base of the committee epoch.
    pub base_certificate: Option<QuorumCertificate>,
    /// Each reporter and its lock, in strictly ascending order of reporter.
    pub locks: Vec<(NodeId, Position)>,
    pub signature: BlsSignature,
}

impl Justification {
    /// Does not verify `reports`, which must be in ascending order of signer.
    pub fn aggregate(
        context: &CryptoContext,
        base_certificate: Option<QuorumCertificate>,
        reports: &[SignedReport],
    ) -> Option<Self> {
        Some(Self {
            base_certificate,
            locks: reports.iter().map(|signed| (signed.signer, signed.report.lock)).collect(),
            signature: context
                .scheme
                .aggregate_bls(&reports.iter().map(|signed| signed.signature).collect::<Vec<_>>())?,
        })
    }

    fn find_base<'a>(&self, tree: &'a BlockTree) -> Option<Parent<'a>> {
        let Some(certificate) = &self.base_certificate else {
            return Some(tree.get_root()).filter(Parent::is_epoch_base);
        };
        let block = certificate.compute_block_id();
        tree.get_parent(&block.hash).filter(|base| base.id == block)
    }

    /// Returns the base, which must be in `tree`.
    pub(crate) fn verify(&self, context: &CryptoContext, tree: &BlockTree, view: View) -> Result<BlockId, BlockError> {
        let committee = &tree.get_root().state.registry.committee;
        let base = self.find_base(tree).ok_or(BlockError::UnjustifiedBase(view))?;
        if self.locks.iter().any(|&(_, lock)| lock > base.id.into()) {
            return Err(BlockError::UnjustifiedBase(view));
        }
        if !self.locks.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(CertificateError::InvalidSigner.into());
        }
        check_signer_count(self.locks.len(), committee.get_quorum_size())?;
        let mut reporters: BTreeMap<Report, Vec<&BlsPublicKey>> = BTreeMap::new();
        for &(signer, lock) in &self.locks {
            let incarnation = base.state.get_incarnation(signer);
            let keys = committee.get_keys(signer).ok_or(CertificateError::InvalidSigner)?;
            let report = Report { committee_epoch: committee.epoch, view, lock, incarnation };
            reporters.entry(report).or_default().push(&keys.bls);
        }
        let groups =
            reporters.into_iter().map(|(report, keys)| BlsGroup { keys, message: context.compute_message(&report) });
        verify_groups(context, &groups.collect::<Vec<_>>(), &self.signature)?;
        self.base_certificate.iter().try_for_each(|certificate| certificate.verify(context, committee))?;
        Ok(base.id)
    }
}
