//! Keeps the pending revocations through a restart. One that another center has logged may be in no local log.

use crate::epoch::decode_stored;
use orbital_protocol::{Registry, SignedGovernance, codec};
use orbital_storage::{Directory, StateStore, StorageError};
use parking_lot::Mutex;

const STORE_NAME: &str = "revocations";
const FORMAT_VERSION: u8 = 1;

pub(crate) struct RevocationStore {
    data_directory: Directory,
    stored_revocations: Mutex<Vec<SignedGovernance>>,
}

impl RevocationStore {
    /// A damaged store counts as empty, since peers repeat their revocations.
    pub fn open(data_directory: &Directory) -> anyhow::Result<Self> {
        let stored = decode_stored(FORMAT_VERSION, StateStore::read_state(data_directory, STORE_NAME)?)?;
        Ok(Self { data_directory: data_directory.clone(), stored_revocations: Mutex::new(stored.unwrap_or_default()) })
    }

    /// They are not verified.
    pub fn list_revocations(&self) -> Vec<SignedGovernance> {
        self.stored_revocations.lock().clone()
    }

    /// Adds `pending`, and removes the revocations that `durable_registry`, which a restart would find, has superseded.
    pub fn update_store(&self, pending: &[SignedGovernance], durable_registry: &Registry) -> Result<(), StorageError> {
        let mut stored = self.stored_revocations.lock();
        let known = stored.iter().chain(pending.iter().filter(|signed| !stored.contains(signed)));
        let is_needed = |signed: &&SignedGovernance| !signed.operation.compute_id().is_superseded(durable_registry);
        let revocations = Vec::from_iter(known.filter(is_needed).cloned());
        if *stored != revocations {
            let (mut store, _) = StateStore::open(&self.data_directory, STORE_NAME)?;
            store.write_state(&codec::encode_versioned(FORMAT_VERSION, &revocations))?;
            *stored = revocations;
        }
        Ok(())
    }
}
