//! Records whether a data directory is the first one of its validator's key.
//!
//! The first one takes over from the replaced validators.

use crate::epoch::decode_stored;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{LogId, codec};
use orbital_storage::{Directory, LogReader, StateStore, StorageError};
use orbital_validator_proto::NodeView;
use parking_lot::Mutex;
use std::collections::BTreeSet;

const STORE_NAME: &str = "disk-origin";
const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum DiskOrigin {
    /// The validator has not learned the root's state since its first start on this directory.
    Unknown,
    /// No epoch of its key had an anchor then. That holds at a quorum of each new set of keys, since an anchor needs one.
    First { awaits_predecessors: bool },
    /// The key may have run on another directory before.
    Replacement,
}

pub(crate) struct DiskOriginStore {
    data_directory: Directory,
    /// It is not locked during I/O.
    origin: Mutex<DiskOrigin>,
    stored_origin: Mutex<Option<DiskOrigin>>,
    /// The logs that awaited no replaced validator at their last sync.
    complete_logs: Mutex<BTreeSet<LogId>>,
}

impl DiskOriginStore {
    pub fn open(data_directory: &Directory) -> anyhow::Result<Self> {
        let mut stored_origin = decode_stored(FORMAT_VERSION, StateStore::read_state(data_directory, STORE_NAME)?)?;
        // Earlier releases stored none.
        if stored_origin.is_none() && crate::has_write_ahead_log(data_directory.get_path()).unwrap_or(false) {
            stored_origin = Some(DiskOrigin::Replacement);
        }
        let store = Self {
            data_directory: data_directory.clone(),
            origin: Mutex::new(stored_origin.unwrap_or(DiskOrigin::Unknown)),
            stored_origin: Mutex::new(stored_origin),
            complete_logs: Mutex::default(),
        };
        if let Err(error) = store.write_origin() {
            tracing::warn!(%error, "cannot record that the data directory is new");
        }
        Ok(store)
    }

    pub fn get_origin(&self) -> DiskOrigin {
        *self.origin.lock()
    }

    /// Takes every view, and performs no I/O.
    pub fn handle_view(&self, view: &NodeView<LogReader>) {
        let mut origin = self.origin.lock();
        if *origin == DiskOrigin::Unknown {
            *origin = match view.has_anchor_of_own_key() {
                None => DiskOrigin::Unknown,
                Some(false) => DiskOrigin::First { awaits_predecessors: true },
                Some(true) => DiskOrigin::Replacement,
            };
        }
    }

    /// Call it once `log` is durable as `view` shows it. The handover ends when no log awaits a replaced validator.
    pub fn record_synced_log(&self, view: &NodeView<LogReader>, log: LogId) {
        let mut complete_logs = self.complete_logs.lock();
        if view.find_awaited_predecessors(log).is_none() {
            complete_logs.insert(log);
        } else {
            complete_logs.remove(&log);
        }
        let is_complete = |log: &LogId| complete_logs.contains(log) && view.find_awaited_predecessors(*log).is_none();
        if let DiskOrigin::First { awaits_predecessors } = &mut *self.origin.lock()
            && view.has_opened_every_log()
            && view.copies.keys().all(is_complete)
        {
            *awaits_predecessors = false;
        }
    }

    /// Uses the disk only after a change.
    pub fn write_origin(&self) -> Result<(), StorageError> {
        let mut stored_origin = self.stored_origin.lock();
        let origin = self.get_origin();
        if *stored_origin != Some(origin) {
            let (mut store, _) = StateStore::open(&self.data_directory, STORE_NAME)?;
            store.write_state(&codec::encode_versioned(FORMAT_VERSION, &origin))?;
            *stored_origin = Some(origin);
        }
        Ok(())
    }
}
