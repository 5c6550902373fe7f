//! Lets a validator prove the records that it holds of a tree whose end it has not fetched yet.

use crate::{ChunkRequest, RecordChunk, RecordSource};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::{CompactRange, MerkleError};
use orbital_protocol::{CheckpointCertificate, Leaf, Receipt};
use std::sync::Arc;

/// Records with the certificate of the tree toward which they are proven.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedChunk {
    pub certificate: Arc<CheckpointCertificate>,
    pub chunk: RecordChunk,
}

impl CertifiedChunk {
    /// Answers [`crate::LogRequest::CertifiedRecords`] from a log, its newest receipt and its newest extension.
    pub fn read_chunk(
        source: &impl RecordSource,
        receipt: Option<&Receipt>,
        extension: Option<&TreeExtension>,
        from_index: u64,
    ) -> Option<Self> {
        let Some(receipt) = receipt.filter(|receipt| from_index < receipt.checkpoint.size) else {
            return extension?.read_chunk(source, from_index).ok();
        };
        let chunk = ChunkRequest { from_index, tree_size: receipt.checkpoint.size }.read_chunk(source).ok()?;
        Some(Self { certificate: Arc::new(CheckpointCertificate::Receipt(receipt.clone())), chunk })
    }
}

/// The hashes that extend the first `size` entries of a log to a certified tree.
#[derive(Clone, Debug)]
pub struct TreeExtension {
    certificate: Arc<CheckpointCertificate>,
    size: u64,
    /// This field and the next are those of the chunk that ended at `size`.
    successor: Option<Leaf>,
    suffix: CompactRange,
}

impl TreeExtension {
    /// `chunk` is verified against the tree of `certificate`.
    pub(crate) fn new(certificate: Arc<CheckpointCertificate>, chunk: &RecordChunk) -> Self {
        let size = chunk.get_end_index().min(certificate.get_checkpoint().size);
        Self { certificate, size, successor: chunk.successor.clone(), suffix: chunk.suffix.clone() }
    }

    fn read_chunk(&self, source: &impl RecordSource, from_index: u64) -> Result<CertifiedChunk, MerkleError> {
        let mut chunk = ChunkRequest { from_index, tree_size: self.size }.read_chunk(source)?;
        chunk.request.tree_size = self.certificate.get_checkpoint().size;
        match (&chunk.successor, &self.successor) {
            (_, None) => {}
            (None, Some(_)) => {
                chunk.successor = self.successor.clone();
                chunk.suffix = self.suffix.clone();
            }
            (Some(_), Some(leaf)) => {
                chunk.suffix.append_leaf(leaf.compute_hash());
                chunk.suffix.append_range(&self.suffix)?;
            }
        }
        Ok(CertifiedChunk { certificate: self.certificate.clone(), chunk })
    }
}
