//! The newest root head whose anchor the log holds.
//!
//! Normally that is the newest head. If the end of the log is lost, no entry can be proven against the newest anchor,
//! because the proof needs hashes of the lost entries. The older head still proves the entries that it made final.

use super::get_epoch_directory_name;
use orbital_finality::{Prover, RootKnowledge};
use orbital_protocol::{Hash, LogId, RootSnapshot, RootVerifier, codec};
use orbital_storage::{Directory, LogReader, StateStore, StorageError, StoredState};
use parking_lot::{Mutex, RwLock};
use std::{path::Path, sync::Arc};

const FORMAT_VERSION: u8 = 1;
const STATE_NAME: &str = "matching-head";

pub(crate) struct MatchingHead {
    genesis_hash: Hash,
    log: LogId,
    /// `None` until the log holds an anchor.
    prover: RwLock<Option<Arc<Prover>>>,
    /// The store, and the anchor size of the head that this process last wrote to it.
    store: Mutex<(StateStore, u64)>,
}

impl MatchingHead {
    /// Selects the better of the stored matching head and `newest_stored_head`, which is verified.
    pub(super) fn open(
        directory: &Directory,
        verifier: &RootVerifier,
        reader: &LogReader,
        newest_stored_head: Arc<RootSnapshot>,
    ) -> anyhow::Result<Self> {
        let (store, stored) = StateStore::open(directory, STATE_NAME)?;
        let (genesis_hash, log) = (verifier.get_context().genesis_hash, reader.get_log_id());
        let matching_head = Self { genesis_hash, log, prover: RwLock::default(), store: Mutex::new((store, 0)) };
        let stored_head = decode_head(stored)?.filter(|head| verifier.verify_snapshot(head).is_ok());
        for head in stored_head.map(Arc::new).into_iter().chain([newest_stored_head]) {
            let anchor = head.state.chain.logs.get(&log).map(|state| state.get_checkpoint(log));
            if anchor.is_some_and(|anchor| reader.holds_checkpoint(&anchor).unwrap_or(false)) {
                matching_head.adopt_head(head);
            }
        }
        Ok(matching_head)
    }

    pub fn get_prover(&self) -> Option<Arc<Prover>> {
        self.prover.read().clone()
    }

    /// Returns the number of entries that this validator can prove as root-final.
    pub fn get_size(&self) -> u64 {
        self.prover.read().as_deref().map_or(0, get_anchor_size)
    }

    /// Takes a verified head whose anchor the log holds, if that anchor is larger.
    pub fn adopt_head(&self, head: Arc<RootSnapshot>) {
        let mut prover = self.prover.write();
        let anchor_size = head.state.chain.logs.get(&self.log).map_or(0, |state| state.get_size());
        if anchor_size > prover.as_deref().map_or(0, get_anchor_size) {
            *prover = Prover::new(self.genesis_hash, self.log, RootKnowledge::from_snapshot(head)).map(Arc::new);
        }
    }

    /// Stores the head of `prover`, unless `newest_head`, which the caller stores next, proves the same entries.
    pub(super) fn store_head(
        &self,
        prover: Option<Arc<Prover>>,
        newest_head: &RootSnapshot,
    ) -> Result<(), StorageError> {
        let Some(prover) = prover else { return Ok(()) };
        let (size, (store, written_size)) = (get_anchor_size(&prover), &mut *self.store.lock());
        if *written_size < size && size < newest_head.state.chain.logs[&self.log].get_size() {
            store.write_state(&codec::encode_versioned(FORMAT_VERSION, &prover.get_knowledge().snapshot))?;
            *written_size = size;
        }
        Ok(())
    }
}

fn get_anchor_size(prover: &Prover) -> u64 {
    prover.get_record().record.checkpoint.size
}

fn decode_head(stored: StoredState) -> anyhow::Result<Option<RootSnapshot>> {
    let StoredState::Intact { payload, .. } = stored else { return Ok(None) };
    Ok(Some(codec::decode_versioned(FORMAT_VERSION, &payload)?))
}

/// Returns an unverified head whose anchor the log held when it lacked the anchor of a newer one. Without such a head,
/// use [`super::read_stored_head`]. It writes nothing.
pub fn read_matching_head(data_directory: &Path, log: LogId) -> anyhow::Result<Option<RootSnapshot>> {
    let path = data_directory.join(get_epoch_directory_name(log));
    if path.is_dir() { decode_head(StateStore::read_state(&Directory::open(path)?, STATE_NAME)?) } else { Ok(None) }
}

/// Replaces the epoch's matching head. The caller holds the lock on `data_directory`.
pub fn write_matching_head(data_directory: &Path, log: LogId, head: &RootSnapshot) -> anyhow::Result<()> {
    let directory = Directory::open(data_directory.join(get_epoch_directory_name(log)))?;
    Ok(StateStore::open(&directory, STATE_NAME)?.0.write_state(&codec::encode_versioned(FORMAT_VERSION, head))?)
}
