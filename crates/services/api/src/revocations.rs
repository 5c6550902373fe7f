//! Keeps the pending revocations across restarts, since the only center that has one may not answer afterwards.

use orbital_finality::PendingOperations;
use orbital_protocol::{CryptoContext, Hashed, Registry, RootSnapshot, SignedGovernance};
use orbital_storage::{Directory, RevocationStore, StorageError};
use std::path::PathBuf;
use std::sync::Arc;

pub(crate) struct PendingRevocations {
    directory: PathBuf,
    operations: PendingOperations,
    /// Whether the file and `operations` have been merged since the start, and since the last new revocation.
    is_merged: bool,
}

impl PendingRevocations {
    pub fn open_store(directory: PathBuf, context: CryptoContext, head: Arc<RootSnapshot>) -> Self {
        let mut store = Self { directory, operations: PendingOperations::new(context, head.clone()), is_merged: false };
        store.add_revocations(head, &[]);
        store
    }

    /// Returns the registry of `head` without the revoked principals.
    pub fn get_client_registry(&mut self, head: Arc<RootSnapshot>) -> Hashed<Registry> {
        self.operations.set_head(head);
        self.operations.get_client_registry().clone()
    }

    /// Uses the disk only for a new revocation, and after a failure.
    pub fn add_revocations(&mut self, head: Arc<RootSnapshot>, revocations: &[SignedGovernance]) {
        self.operations.set_head(head.clone());
        let was_merged = self.is_merged;
        self.insert_operations(revocations);
        if !self.is_merged {
            match self.merge_with_disk(&head.state.registry) {
                Ok(()) => self.is_merged = true,
                Err(error) if was_merged => tracing::warn!(%error, "cannot save the pending revocations"),
                Err(error) => tracing::debug!(%error, "cannot save the pending revocations"),
            }
        }
    }

    fn insert_operations(&mut self, revocations: &[SignedGovernance]) {
        for signed in revocations {
            match self.operations.insert_operation(signed) {
                Ok(is_new) => self.is_merged &= !is_new,
                Err(error) => tracing::debug!(%error, "ignored a pending revocation"),
            }
        }
    }

    fn merge_with_disk(&mut self, registry: &Registry) -> Result<(), StorageError> {
        let store = RevocationStore::open(&Directory::open(&self.directory)?, "pending")?;
        self.insert_operations(&store.list_revocations());
        store.update_store(&Vec::from_iter(self.operations.list_operations().cloned()), registry)
    }
}
