//! Denials: how satellites resolve conflicting fast locks after every gateway has equivocated.

use crate::view_change::{aggregate_signatures, verify_signers};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{codec::Statement, *};
use std::collections::BTreeMap;

/// A satellite's report on one block: the satellite has left the block's view, and its fast lock is neither the block
/// nor a descendant of it.
#[derive(Clone, Copy, BorshSerialize)]
pub struct Denial(pub BlockId);

impl Statement for Denial {
    const DOMAIN: &'static str = "orbital/1/denial";
}

/// Signatures on the [`Denial`] of one block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Denials {
    pub block: BlockId,
    pub signatures: Vec<(NodeId, BlsSignature)>,
}

/// Proves that neither `block` nor a descendant in its view has a fast certificate, or ever will.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReleaseCertificate {
    pub block: BlockId,
    pub signers: Bitmap,
    pub signature: BlsSignature,
}

impl ReleaseCertificate {
    /// Does not verify the signatures. Returns `None` if a signer is not a member.
    pub fn aggregate(
        context: &CryptoContext,
        committee: &Committee,
        block: BlockId,
        signatures: &BTreeMap<NodeId, BlsSignature>,
    ) -> Option<Self> {
        let (signers, signature) = aggregate_signatures(context, committee, signatures)?;
        Some(Self { block, signers, signature })
    }

    pub(crate) fn verify(&self, context: &CryptoContext, committee: &Committee) -> Result<(), CertificateError> {
        let release_size =
            committee.get_release_size().ok_or(CertificateError::Malformed("the committee has no fast quorum"))?;
        verify_signers(context, committee, &Denial(self.block), (&self.signers, &self.signature), release_size)
    }
}
