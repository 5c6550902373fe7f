//! The root head in an epoch's directory, for tools that work on a validator's data.

use super::{EpochState, STATE_FORMAT_VERSION, STATE_NAME, get_epoch_directory_name};
use orbital_finality::RootKnowledge;
use orbital_protocol::{LogId, RootSnapshot, codec};
use orbital_storage::{Directory, StateStore, StoredState};
use std::{path::Path, sync::Arc};

/// Returns the unverified head, if the epoch has an intact one. It writes nothing.
pub fn read_stored_head(data_directory: &Path, log: LogId) -> anyhow::Result<Option<RootSnapshot>> {
    let path = data_directory.join(get_epoch_directory_name(log));
    if !path.is_dir() {
        return Ok(None);
    }
    let StoredState::Intact { payload, .. } = StateStore::read_state(&Directory::open(path)?, STATE_NAME)? else {
        return Ok(None);
    };
    let state: EpochState = codec::decode_versioned(STATE_FORMAT_VERSION, &payload)?;
    Ok(Some(Arc::unwrap_or_clone(state.knowledge.snapshot)))
}

/// Replaces the epoch's head. The caller holds the lock on `data_directory`.
pub fn write_stored_head(data_directory: &Path, log: LogId, snapshot: RootSnapshot) -> anyhow::Result<()> {
    let state = EpochState { knowledge: RootKnowledge::from_snapshot(Arc::new(snapshot)), receipts: Vec::new() };
    let directory = Directory::open(data_directory.join(get_epoch_directory_name(log)))?;
    Ok(StateStore::open(&directory, STATE_NAME)?
        .0
        .write_state(&codec::encode_versioned(STATE_FORMAT_VERSION, &state))?)
}
