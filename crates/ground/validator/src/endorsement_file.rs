//! The endorsement record in the data directory.

use orbital_storage::{Directory, StateStore, StoredState};
use orbital_validator_proto::EndorsementStore;
use parking_lot::Mutex;
use std::io;

const STORE_NAME: &str = "endorsements";

pub(crate) struct EndorsementFile {
    data_directory: Directory,
    /// `None` before the first write and after a failed one.
    store: Mutex<Option<StateStore>>,
}

impl EndorsementFile {
    pub fn new(data_directory: &Directory) -> Self {
        Self { data_directory: data_directory.clone(), store: Mutex::default() }
    }
}

impl EndorsementStore for EndorsementFile {
    /// Opening the store syncs what a killed process has left, so no share rests on a record that a power loss can undo.
    fn read_record(&self) -> io::Result<Option<Vec<u8>>> {
        match StateStore::open(&self.data_directory, STORE_NAME).map_err(io::Error::other)?.1 {
            StoredState::Intact { payload, .. } => Ok(Some(payload)),
            StoredState::Empty => Ok(None),
            StoredState::Corrupt => {
                tracing::error!("every copy of the endorsement record is corrupt; it counts as lost");
                Ok(None)
            }
        }
    }

    fn write_record(&self, bytes: &[u8]) -> io::Result<()> {
        let mut cached_store = self.store.lock();
        let mut store = match cached_store.take() {
            Some(store) => store,
            None => StateStore::open(&self.data_directory, STORE_NAME).map_err(io::Error::other)?.0,
        };
        store.write_state(bytes).map_err(io::Error::other)?;
        *cached_store = Some(store);
        Ok(())
    }
}
