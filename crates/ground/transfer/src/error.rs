//! Why a transfer step failed.

use orbital_merkle::MerkleError;
use orbital_protocol::{CertificateError, ProofError};

/// Why the answer of one source was not used. Another source may succeed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SourceFault {
    #[error("the source did not supply the requested data")]
    Unavailable,
    #[error("the response does not answer the request")]
    UnexpectedResponse,
    #[error("the response does not match the tree of size {tree_size}")]
    TreeMismatch { tree_size: u64 },
    #[error("a record has an invalid signature, and no key has ever changed")]
    ForgedSignature,
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Proof(#[from] ProofError),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    #[error(transparent)]
    Source(#[from] SourceFault),
    #[error("cannot read the local tree: {0}")]
    LocalTree(#[from] MerkleError),
}
