//! Compares certificates from elsewhere with the local log.

use orbital_merkle::{MerkleError, PrefixProof};
use orbital_protocol::*;
use std::collections::BTreeMap;

/// Twice the receipts that a gateway sends at the start of a connection, when the local log may be behind all of them.
const MAX_HELD_COUNT: usize = 8192;

/// Holds verified certificates until the local log is long enough to confirm or contradict them.
#[derive(Default)]
pub(crate) struct ForkDetector {
    held: BTreeMap<(u64, Hash), CheckpointCertificate>,
}

impl ForkDetector {
    pub(crate) fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub(crate) fn is_held(&self, checkpoint: &Checkpoint) -> bool {
        self.held.contains_key(&(checkpoint.size, checkpoint.root))
    }

    pub(crate) fn get_largest(&self) -> Option<&CheckpointCertificate> {
        self.held.values().next_back()
    }

    /// Past the limit it keeps the smallest sizes, which the local log reaches first.
    pub(crate) fn hold_certificate(&mut self, certificate: CheckpointCertificate) {
        let Checkpoint { size, root, .. } = *certificate.get_checkpoint();
        self.held.insert((size, root), certificate);
        if self.held.len() > MAX_HELD_COUNT {
            self.held.pop_last();
        }
    }

    /// Releases the next certificate that `local`, a certificate of the local log, covers.
    pub(crate) fn compare_next(
        &mut self,
        view: &dyn LogView,
        local: &CheckpointCertificate,
    ) -> Result<Option<Comparison>, MerkleError> {
        let local_size = local.get_checkpoint().size;
        let Some(held) = self.held.first_entry().filter(|held| held.key().0 <= local_size) else { return Ok(None) };
        let Checkpoint { size, root, .. } = *held.get().get_checkpoint();
        let proof = PrefixProof::read(view, size, local_size)?;
        // Fails if the local log is corrupt, which must not look like either a fork or a match.
        let local_root = proof.compute_prefix_root(size, local_size, local.get_checkpoint().root)?;
        let certificate = held.remove();
        if local_root == root {
            return Ok(Some(Comparison::Match(certificate)));
        }
        let prefix = (size < local_size).then_some(proof);
        Ok(Some(Comparison::Fork(Box::new(ForkEvidence { smaller: certificate, larger: local.clone(), prefix }))))
    }
}

pub(crate) enum Comparison {
    Match(CheckpointCertificate),
    Fork(Box<ForkEvidence>),
}
