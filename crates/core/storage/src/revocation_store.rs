//! Keeps the pending revocations through a restart, since the only center that has logged one may not answer afterwards.

use crate::{Directory, FORMAT_VERSION, StateStore, StorageError, StoredState};
use orbital_protocol::{Registry, SignedGovernance, codec};
use parking_lot::Mutex;

/// Unverified governance operations in a [`StateStore`]. Its readers never wait for the disk.
pub struct RevocationStore {
    directory: Directory,
    name: &'static str,
    stored_revocations: Mutex<Vec<SignedGovernance>>,
    write_lock: Mutex<()>,
}

impl RevocationStore {
    /// Writes nothing. A store without an intact copy counts as empty, since other nodes repeat their revocations.
    pub fn open(directory: &Directory, name: &'static str) -> Result<Self, StorageError> {
        let path = directory.get_path().join(name);
        let revocations = match StateStore::read_state(directory, name)? {
            StoredState::Empty | StoredState::Corrupt => Vec::new(),
            StoredState::Intact { payload, .. } => {
                codec::decode_versioned(FORMAT_VERSION, &payload).map_err(|_| match payload.first() {
                    Some(&version) if version != FORMAT_VERSION => StorageError::UnsupportedVersion { path, version },
                    _ => StorageError::Corrupt { path, offset: 0 },
                })?
            }
        };
        Ok(Self {
            directory: directory.clone(),
            name,
            stored_revocations: Mutex::new(revocations),
            write_lock: Mutex::default(),
        })
    }

    pub fn list_revocations(&self) -> Vec<SignedGovernance> {
        self.stored_revocations.lock().clone()
    }

    /// Returns whether all `revocations` are durable.
    pub fn contains_revocations(&self, revocations: &[SignedGovernance]) -> bool {
        let stored = self.stored_revocations.lock();
        revocations.iter().all(|signed| stored.contains(signed))
    }

    /// Adds `pending`, and removes the revocations that `durable_registry`, which a restart would find, has superseded.
    pub fn update_store(&self, pending: &[SignedGovernance], durable_registry: &Registry) -> Result<(), StorageError> {
        let _guard = self.write_lock.lock();
        let stored = self.list_revocations();
        let known = stored.iter().chain(pending.iter().filter(|signed| !stored.contains(signed)));
        let is_needed = |signed: &&SignedGovernance| !signed.operation.compute_id().is_superseded(durable_registry);
        let revocations = Vec::from_iter(known.filter(is_needed).cloned());
        if stored != revocations {
            let (mut store, _) = StateStore::open(&self.directory, self.name)?;
            store.write_state(&codec::encode_versioned(FORMAT_VERSION, &revocations))?;
            *self.stored_revocations.lock() = revocations;
        }
        Ok(())
    }
}
